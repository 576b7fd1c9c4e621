//! The one background task of a volume, which schedules its checkpoints, flushes and syncs.

use std::{sync::Arc, time::Duration};

use pagefill_storage::run_blocking;
use tokio::time::{sleep, timeout};

use crate::{Volume, VolumeError};

pub(crate) const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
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
                let max_txid = self.fetch_replaced_pages().await;
                let write = self.run_write(move |volume| volume.checkpoint_within_budget(max_txid));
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

    async fn run_syncs(self: &Arc<Self>) {
        loop {
            self.sync_due.notified().await;
            sleep(SYNC_INTERVAL).await;
            self.resize_hot_set();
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
        );
    }
}
