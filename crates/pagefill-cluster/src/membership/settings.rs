//! A server's copy of the cluster's settings. Whatever deletes objects reads the bucket's instead.

use std::{sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::ClusterSettings;
use pagefill_storage::{
    StorageError, end_copy, raise_retention, read_cluster_settings, set_retention,
};
use pagefill_store::Priority;
use tokio::{sync::watch, time::sleep_until};

use crate::{error::RequestError, process::Process};

const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct Settings {
    process: Arc<Process>,
    #[new(default)]
    current: watch::Sender<ClusterSettings>,
}

impl Settings {
    /// Replaces this server's copy with `settings`, unless the copy is newer.
    fn adopt_settings(&self, settings: &ClusterSettings) {
        self.current.send_if_modified(|current| {
            let is_newer = settings.revision > current.revision;
            if is_newer {
                current.clone_from(settings);
            }
            is_newer
        });
    }

    pub(crate) async fn join_settings(&self) -> Result<(), StorageError> {
        end_copy(&self.process.store).await?;
        let settings = raise_retention(&self.process.store, self.process.options.retention).await?;
        let retention = Duration::from_millis(settings.retention_ms.unwrap_or_default());
        if self
            .process
            .options
            .retention
            .is_some_and(|own| own < retention)
        {
            tracing::warn!(
                retention = %humantime::format_duration(retention),
                "the cluster's retention is longer than --retention and stays in effect; `pagefill settings --retention` shortens it"
            );
        }
        self.adopt_settings(&settings);
        Ok(())
    }

    /// Reads the settings from the bucket.
    pub async fn read_settings(&self) -> Result<ClusterSettings, RequestError> {
        let settings = read_cluster_settings(&self.process.store, Priority::Commit).await?;
        self.adopt_settings(&settings);
        Ok(settings)
    }

    pub async fn set_retention(&self, retention: Duration) -> Result<(), RequestError> {
        self.adopt_settings(&set_retention(&self.process.store, retention).await?);
        Ok(())
    }

    pub(crate) async fn run_settings_refresh(self: Arc<Self>) {
        loop {
            sleep_until(self.process.get_next_tick(REFRESH_INTERVAL)).await;
            if let Err(error) = self.read_settings().await {
                tracing::warn!(%error, "cannot read the cluster's settings");
            }
        }
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<ClusterSettings> {
        self.current.subscribe()
    }

    pub(crate) fn get_current(&self) -> ClusterSettings {
        self.current.borrow().clone()
    }
}
