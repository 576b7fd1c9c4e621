//! Finds out through the bucket whether a server that cannot be called is running.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use pagefill_format::NodeIdentity;
use pagefill_storage::{Notice, StorageError};
use pagefill_store::{Priority, StoreError};
use tokio::time::sleep;

use crate::peers::{Peers, failure_detector::FAILURE_TIMEOUT};

/// A server of any version empties its revocation prefix at least every 1.4 s.
const NOTICE_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

impl Peers {
    /// Returns the node ids of those of `servers` that are running on this bucket.
    ///
    /// It is for servers that cannot be called, and whose records may be copies from another bucket.
    /// So the test is whether each deletes an object that it would list in its own bucket.
    pub async fn find_running_servers(
        &self,
        servers: &[&NodeIdentity],
    ) -> Result<BTreeSet<String>, StoreError> {
        self.probe_notices(servers, NOTICE_PROBE_TIMEOUT).await
    }

    /// Returns the node ids of those of `servers` that delete a notice within `probe_timeout`.
    pub async fn probe_notices(
        &self,
        servers: &[&NodeIdentity],
        probe_timeout: Duration,
    ) -> Result<BTreeSet<String>, StoreError> {
        let nonce = fastrand::u64(..);
        let format_key = |server: &&NodeIdentity| {
            let prefix = Notice::format_prefix(server.incarnation);
            format!("{prefix}probe-{nonce}")
        };
        let keys: Vec<_> = servers.iter().map(format_key).collect();
        let is_deleted = async |key: &String| {
            (self
                .process
                .store
                .put(key, Default::default(), Priority::Commit))
            .await?;
            sleep(probe_timeout).await;
            Ok::<_, StoreError>(
                self.process
                    .store
                    .get(key, Priority::Commit)
                    .await?
                    .is_none(),
            )
        };
        let results = try_join_all(keys.iter().map(is_deleted)).await?;
        self.process.store.delete(&keys, Priority::Commit).await?;
        let running = (servers.iter().zip(results)).filter(|(_, is_running)| *is_running);
        Ok(running.map(|(server, _)| server.id.clone()).collect())
    }

    /// Returns whether `process` uses the bucket or answers a ping. It takes 4 s if `process` is registered.
    pub async fn is_process_running(
        self: Arc<Self>,
        process: NodeIdentity,
    ) -> Result<bool, StorageError> {
        let is_registered = self.registry.read_members().await?.contains(&process);
        Ok(
            (is_registered && !self.find_running_servers(&[&process]).await?.is_empty())
                || self.probe(&process, FAILURE_TIMEOUT).await.is_some(),
        )
    }
}
