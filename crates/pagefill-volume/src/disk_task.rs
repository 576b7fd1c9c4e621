//! The one background task of a volume, which schedules its checkpoints, flushes and syncs.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_storage::run_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::{Volume, VolumeError};

pub(crate) const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// A volume whose commits go on syncs this often instead. The bucket has them, so a crash costs only reads.
const BUSY_SYNC_INTERVAL: Duration = Duration::from_secs(30);
/// Longer than the time between the records of a replicated tenant.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// More than this, as in a fill, would take long to read again.
const MAX_POSTPONED_BYTES: u64 = 16 << 20;
/// A checkpoint that writes nothing for this long is skipped if the volume is over its memory budget,
/// or a read needs a newer base.
pub(crate) const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

impl Volume {
    /// Runs `write` on one of the server's disk threads. A failure is in the volume's status.
    pub(crate) async fn run_write(
        self: &Arc<Self>,
        write: impl FnOnce(&Self) -> Result<(), VolumeError> + Send + 'static,
    ) -> Result<(), VolumeError> {
        let (_thread, volume) = (self.limits.writes.acquire().await, self.clone());
        run_blocking(move || write(&volume).inspect_err(|_| volume.restore_disk_reserve())).await
    }

    fn restore_disk_reserve(&self) {
        (self.limits).restore_disk_reserve(self.file.get_parent_directory());
    }

    /// Drops `work` once neither a write of this volume nor a sync of the server has ended for `duration`.
    /// Its threads still wait for the disk.
    pub(crate) async fn run_until_stall(
        &self,
        duration: Duration,
        work: impl Future<Output = Result<(), VolumeError>>,
    ) -> Result<(), VolumeError> {
        let wait_for_stall = async {
            loop {
                let sync_count = self.limits.sync_count.load(Relaxed);
                if (timeout(duration, self.write_progress.notified()).await).is_err()
                    && sync_count == self.limits.sync_count.load(Relaxed)
                {
                    return Err(VolumeError::DiskStalled(duration));
                }
            }
        };
        tokio::select! { biased; result = work => result, result = wait_for_stall => result }
    }

    /// Checkpoints the newest durable state and expires older readers, even if the disk fails or stalls.
    pub(crate) async fn move_base_to_durable_state(self: &Arc<Self>) {
        let volume = self.clone();
        let wait_for_stall = async {
            while (timeout(CHECKPOINT_TIMEOUT, self.write_progress.notified()).await).is_ok() {}
        };
        tokio::select! {
            biased;
            _ = run_blocking(move || volume.checkpoint(true)) => {}
            () = wait_for_stall => self.skip_checkpoints(),
        }
    }

    async fn run_checkpoints(self: &Arc<Self>) {
        let skip_stalled_checkpoints = async || {
            let mut delay = CHECKPOINT_TIMEOUT;
            loop {
                let is_stalled = timeout(delay, self.write_progress.notified())
                    .await
                    .is_err();
                if is_stalled && self.is_over_memory_budget() {
                    self.skip_checkpoints();
                }
                delay = if is_stalled {
                    CHECKPOINT_INTERVAL
                } else {
                    CHECKPOINT_TIMEOUT
                };
            }
        };
        let has_checkpoint = || !self.state.read().checkpoints.is_empty();
        loop {
            self.checkpoint_due.notified().await;
            while has_checkpoint() || self.replaced_pages.lock().has_unused_file() {
                sleep(CHECKPOINT_INTERVAL).await;
                let write = self.run_write(Self::checkpoint_within_budget);
                tokio::select! { biased; _ = write => {}, () = skip_stalled_checkpoints() => {} }
            }
        }
    }

    async fn run_flushes(self: &Arc<Self>) {
        loop {
            self.flush_due.notified().await;
            sleep(CHECKPOINT_INTERVAL).await;
            while self.run_write(Self::flush_staged_pages).await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Waits until `deadline`, or until the commits end, the disk fails or many pages are unsynced.
    async fn postpone_sync(&self, deadline: Instant) {
        let mut last_commit = (self.get_head_txid(), Instant::now() - SYNC_INTERVAL);
        while Instant::now() < deadline
            && last_commit.1.elapsed() <= IDLE_TIMEOUT
            && !self.has_disk_error()
            && self
                .page_size
                .to_byte_count(self.state.read().unsynced.len())
                <= MAX_POSTPONED_BYTES
        {
            sleep(SYNC_INTERVAL).await;
            self.resize_hot_set();
            if self.get_head_txid() != last_commit.0 {
                last_commit = (self.get_head_txid(), Instant::now());
            }
        }
    }

    async fn run_syncs(self: &Arc<Self>) {
        let mut last_sync = None;
        loop {
            self.sync_due.notified().await;
            sleep(SYNC_INTERVAL).await;
            self.resize_hot_set();
            if let Some((txid, time)) = last_sync
                && txid != self.get_head_txid()
            {
                self.postpone_sync(time + BUSY_SYNC_INTERVAL).await;
            }
            last_sync = Some((self.get_head_txid(), Instant::now()));
            let (_thread, volume) = (self.limits.syncs.acquire().await, self.clone());
            let sync = move || {
                volume.restore_disk_reserve();
                volume.sync().and_then(|()| volume.probe_page_write())
            };
            if run_blocking(sync).await.is_err() {
                self.sync_due.notify_one();
            }
        }
    }

    pub(crate) async fn run_disk_task(self: Arc<Self>) {
        tokio::join!(
            biased;
            self.run_checkpoints(),
            self.run_flushes(),
            self.run_syncs(),
            self.run_replaced_page_fetches(),
        );
    }
}
