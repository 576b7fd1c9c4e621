//! Chooses the procedure for each source, and limits how many run at once.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pagefill_format::TenantName;
use pagefill_storage::{BackupReport, Progress, StorageError, TenantBucket, finish_deletion};
use pagefill_store::Store;
use tokio::sync::Semaphore;

use crate::activation::Activator;
use crate::check::CheckOptions;
use crate::cutover::{CutoverToken, import_with_cutover};
use crate::discovery::Source;
use crate::litestream::Follower;
use crate::stable_image::StableImage;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll is a billed listing, so all replicas together are polled at most 100 times a second.
const POLL_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum ImportMethod {
    /// Takes the present state of a file or a replica.
    Snapshot { is_copy_forced: bool },
    /// Uploads a file while it is in use, and then fences it.
    Cutover,
    /// Follows a replica until it has a fence with this token.
    Follow(CutoverToken),
}

/// What the imports of one command share.
pub struct Importer<'a> {
    store: &'a Store,
    activator: &'a Activator<'a>,
    method: ImportMethod,
    options: CheckOptions,
    /// An import holds a permit until it has finished, or has begun to follow.
    permits: Semaphore,
    poll_interval: Duration,
}

impl<'a> Importer<'a> {
    pub fn new(
        store: &'a Store,
        activator: &'a Activator<'a>,
        method: ImportMethod,
        options: CheckOptions,
        job_count: NonZeroUsize,
        source_count: usize,
    ) -> Self {
        Self {
            store,
            activator,
            method,
            options,
            permits: Semaphore::new(job_count.get().min(source_count)),
            poll_interval: MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_REPLICA * source_count as u32),
        }
    }

    async fn check_tenant_absent(&self, tenant: &TenantName) -> Result<()> {
        let is_absent = finish_deletion(&TenantBucket::new(self.store, tenant)).await?;
        ensure!(is_absent, StorageError::TenantExists(tenant.clone()));
        Ok(())
    }

    async fn import_file(
        &self,
        tenant: &TenantName,
        path: PathBuf,
        is_copy_forced: bool,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        // Checking the file can take minutes.
        self.check_tenant_absent(tenant).await?;
        let (source_path, options) = (path.clone(), self.options);
        let image = tokio::task::spawn_blocking(move || {
            let mut image = StableImage::create(&source_path, is_copy_forced)?;
            image.check(options).map(|()| image)
        })
        .await?
        .with_context(|| format!("cannot import {}", path.display()))?;
        image.upload(self.store, tenant, progress).await
    }

    /// Calls `report_following` with the replica's TXID and the token once a cutover would be quick.
    pub async fn import_source(
        &self,
        tenant: &TenantName,
        source: Source,
        progress: Progress<'_>,
        report_following: impl FnOnce(u64, CutoverToken),
    ) -> Result<BackupReport> {
        let permit = self.permits.acquire().await?;
        let (store, options) = (self.store, self.options);
        let (replica, token) = match (source, self.method) {
            (Source::File(path), ImportMethod::Snapshot { is_copy_forced }) => {
                return self
                    .import_file(tenant, path, is_copy_forced, progress)
                    .await;
            }
            (Source::File(path), ImportMethod::Cutover) => {
                return import_with_cutover(store, tenant, path, options, self.activator, progress)
                    .await;
            }
            (Source::File(path), ImportMethod::Follow(_)) => bail!(
                "--follow needs a Litestream replica, but {} is not a directory or an s3:// URL; a file takes --cutover",
                path.display()
            ),
            (Source::Replica(replica), ImportMethod::Snapshot { .. }) => (replica, None),
            (Source::Replica(replica), ImportMethod::Follow(token)) => (replica, Some(token)),
            (Source::Replica(_), ImportMethod::Cutover) => {
                bail!("--cutover needs the database file; a replica takes --follow")
            }
            (Source::LegacyReplica, _) => {
                self.check_tenant_absent(tenant).await?;
                bail!(
                    "it is a replica of Litestream 0.3, which is not supported; import its database, or the file that `litestream restore` writes"
                )
            }
        };
        let mut follower =
            Follower::start(store, tenant, replica, token, options, progress).await?;
        if let Some(token) = token {
            follower.write_checkpoint(progress).await?;
            drop(permit);
            report_following(follower.get_source_txid(), token);
            follower.wait_for_fence(self.poll_interval).await?;
        }
        follower.activate(self.activator, progress).await
    }
}
