//! Overwrites the entries that the log no longer needs, so that they do not outlive a purge.
//!
//! An erasure is a snapshot, after which `LogFiles::erase_next_part` runs between the batches.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagefill_format::{TenantLifecycle, TenantName};
use pagefill_storage::{StorageError, TenantBucket};
use pagefill_store::Priority;
use tokio::time::{sleep, timeout};

use super::{WriteAheadLog, file::Run};
use crate::replication::Replication;

/// By then the recovered entries are released. This server may have missed a purge.
const FIRST_ERASURE_DELAY: Duration = Duration::from_secs(60);
/// For the purges that do not reach this server. An erasure writes up to `--wal-size`.
const MAX_ERASURE_INTERVAL: Duration = Duration::from_secs(3600);
const MIN_ERASURE_INTERVAL: Duration = Duration::from_secs(1);

/// The tenants of which the files may hold entries.
#[derive(Default)]
struct LoggedTenants {
    names: BTreeSet<TenantName>,
    /// Set after a restart or a failed erasure.
    may_have_others: bool,
}

impl LoggedTenants {
    fn may_contain(&self, tenant: &TenantName) -> bool {
        self.may_have_others || self.names.contains(tenant)
    }
}

#[derive(Default)]
pub(super) struct Erasures {
    /// Since the last erasure began.
    logged: LoggedTenants,
    /// Before that, while it runs.
    erasing: Option<LoggedTenants>,
    is_requested: bool,
    begun_count: u64,
}

impl Erasures {
    pub fn record_unknown_entries(&mut self) {
        self.logged.may_have_others = true;
    }

    pub fn record_batch(&mut self, runs: &[Run]) {
        for run in runs.iter().filter(|run| !run.entries.is_empty()) {
            if !self.logged.names.contains(&run.tenant) {
                self.logged.names.insert(run.tenant.clone());
            }
        }
    }

    /// Returns whether an erasure begins, whose snapshot must be copied under the same lock.
    pub fn begin_requested_erasure(&mut self) -> bool {
        let is_requested = std::mem::take(&mut self.is_requested);
        if is_requested {
            self.erasing = Some(std::mem::take(&mut self.logged));
            self.begun_count += 1;
        }
        is_requested
    }
}

impl WriteAheadLog {
    pub(super) fn end_erasure(&self, result: std::io::Result<()>) {
        let erasures = &mut self.state.lock().erasures;
        if let Err(error) = result {
            tracing::warn!(%error, "cannot erase the write-ahead log's old entries");
            erasures.record_unknown_entries();
        }
        erasures.erasing = None;
        self.ended_erasure_count.send_replace(erasures.begun_count);
    }

    async fn wait_for_erasures(&self, erasure_count: u64) {
        let mut ended_count = self.ended_erasure_count.subscribe();
        _ = ended_count.wait_for(|count| *count >= erasure_count).await;
    }
}

impl Replication {
    /// Releases the entries of the name's deleted tenants, and none of a live one. It asks only the
    /// bucket, since their former owner may be stalled.
    async fn release_deleted_entries(
        self: &Arc<Self>,
        tenant: &TenantName,
    ) -> Result<(), StorageError> {
        let bucket = TenantBucket::new(&self.process.store, tenant);
        let manifest = bucket.read_existing_manifest(Priority::Commit).await?;
        let epoch = match manifest.lifecycle {
            // A deletion is a seal.
            TenantLifecycle::Deleted => manifest.state.position.epoch,
            TenantLifecycle::Pending | TenantLifecycle::Active => manifest.state.first_epoch,
        };
        self.release_ended_epochs(tenant, epoch);
        Ok(())
    }

    /// Returns once the log's files hold no entry of a deleted tenant of this name, or their erasure has failed.
    pub async fn erase_logged_entries(self: &Arc<Self>, tenant: &TenantName) {
        if self.wal.find_epoch(tenant).is_some()
            && let Err(error) = self.release_deleted_entries(tenant).await
        {
            tracing::warn!(%tenant, %error, "cannot release the log entries of a purged tenant");
        }
        let erasure_count = {
            let erasures = &self.wal.state.lock().erasures;
            if erasures.logged.may_contain(tenant) {
                self.wal.erasure_due.notify_one();
                erasures.begun_count + 1
            } else if (erasures.erasing.iter()).any(|tenants| tenants.may_contain(tenant)) {
                erasures.begun_count
            } else {
                return;
            }
        };
        self.wal.wait_for_erasures(erasure_count).await;
    }

    pub(super) async fn run_erasures(self: Arc<Self>) {
        let mut delay = FIRST_ERASURE_DELAY;
        loop {
            _ = timeout(delay, self.wal.erasure_due.notified()).await;
            delay = MAX_ERASURE_INTERVAL;
            let erasure_count = {
                let erasures = &mut self.wal.state.lock().erasures;
                if erasures.logged.names.is_empty() && !erasures.logged.may_have_others {
                    continue;
                }
                erasures.is_requested = true;
                erasures.begun_count + 1
            };
            self.wal.batch_due.notify_one();
            self.wal.wait_for_erasures(erasure_count).await;
            sleep(MIN_ERASURE_INTERVAL).await;
        }
    }
}
