//! Slows a tenant's writers to the speed of its checkpoints, its compactions and its shipping.

use std::time::Duration;

use pagefill_format::Txid;
use pagefill_protocol::Event;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    execution::pipeline::GateError,
    replication::{
        commit::{MAX_BUCKET_LAG_BYTES, MAX_UNSTORED_AGE},
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Replica {
    /// Fails while a write could only add to pages that memory has no room for.
    pub fn check_page_memory(&self) -> Result<(), RequestError> {
        let bucket = &self.log.bucket;
        let cause = if self.volume.is_over_memory_budget() {
            // Pages leave memory only once they are in the bucket.
            self.driver.handle_event(Event::Flush);
            (self.volume.get_status().disk_error)
                .unwrap_or_else(|| "earlier commits have not reached the disk".to_owned())
        } else if self.volume.is_tail_over_memory_budget() {
            "earlier commits have not been compacted, and fill half of --page-memory".to_owned()
        } else if self
            .driver
            .is_backlog_over_budget(bucket.store.is_down(&bucket.format_key("log")))
        {
            self.driver.handle_event(Event::Flush);
            "the commits that the bucket lacks fill --page-memory on one of the tenant's servers"
                .to_owned()
        } else {
            return Ok(());
        };
        Err(ErrorKind::Unavailable.with_message(format!("the write was refused: {cause}")))
    }
}

impl Owner {
    /// Waits while checkpoints or compactions are behind, unless they cannot catch up. It refuses nothing.
    pub async fn wait_for_page_memory(&self, replica: &Replica) {
        let is_behind = || replica.check_page_memory().is_err() || replica.volume.is_tail_large();
        let wait = async {
            while is_behind() && !self.is_stalled() && !replica.has_store_error() {
                self.compaction_due.notify_waiters();
                sleep(POLL_INTERVAL).await;
            }
        };
        (self
            .stepped_down
            .run_until_cancelled(timeout(DURABILITY_TIMEOUT, wait)))
        .await;
    }

    /// Waits until the bucket lacks at most `MAX_BUCKET_LAG_BYTES` of the commits up to `txid`, which
    /// is durable. While the store fails, only the limits of `check_write_backlog` apply.
    pub async fn wait_for_shipping(&self, replica: &Replica, txid: Txid) -> Result<(), GateError> {
        let (mut stored, started_at) = (self.stored.subscribe(), Instant::now());
        let bucket = &replica.log.bucket;
        while self.commits.lock().count_unshipped_bytes(txid) > MAX_BUCKET_LAG_BYTES
            && !bucket.store.is_down(&bucket.format_key("log"))
        {
            if self.stepped_down.is_cancelled() {
                return Err(GateError::SteppedDown);
            }
            if started_at.elapsed() >= MAX_UNSTORED_AGE {
                return Err(GateError::Failed(ErrorKind::OutcomeUnknown.with_message(format!(
                    "the bucket is still over {MAX_BUCKET_LAG_BYTES} bytes behind txid {txid} after \
                     {MAX_UNSTORED_AGE:?}; the write is on the disks of its group"
                ))));
            }
            replica.driver.handle_event(Event::Flush);
            _ = timeout(5 * POLL_INTERVAL, stored.changed()).await;
        }
        Ok(())
    }
}
