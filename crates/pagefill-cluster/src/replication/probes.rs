//! Shares the reads of a log's end between a tenant's requests.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_runtime::{Flight, NextFlight};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use tokio::time::{Instant, sleep_until};

use crate::{replication::replica::Replica, routing::candidates::OWNER_RETURN_TIMEOUT};

/// The least time between the starts of two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_PROBED_GROWTH: u64 = 16;

/// A slow store gets one probe at a time from a tenant, however many of its clients wait.
pub(super) fn create_probes() -> NextFlight<(), StorageError> {
    NextFlight::new(PROBE_INTERVAL, |error| {
        matches!(error, StorageError::Store(_))
    })
}

impl Replica {
    /// Starts a probe, after which the replica holds every commit that was durable when the call began.
    pub fn probe_log(self: &Arc<Self>) -> Flight<(), StorageError> {
        self.probes.join_next(|| self.clone().run_probe())
    }

    /// Like `probe_log`, for reads that wait for a confirmation. The peers of a replicated group's owner
    /// can confirm them too, so it reports a store error only after `OWNER_RETURN_TIMEOUT`.
    pub fn probe_for_confirmation(
        self: &Arc<Self>,
    ) -> impl Future<Output = Result<(), StorageError>> + use<> {
        let (replica, probe, started_at) = (self.clone(), self.probe_log(), Instant::now());
        async move {
            let result = probe.await;
            if matches!(result, Err(StorageError::Store(_)))
                && replica.get_owner().is_some()
                && (replica.get_route().ownership).is_some_and(|group| group.is_replicated)
            {
                sleep_until(started_at + OWNER_RETURN_TIMEOUT).await;
            }
            result
        }
    }

    /// Returns once the newest probe, if there is one, has ended.
    pub async fn wait_for_last_probe(&self) {
        self.probes.wait_for_newest().await
    }

    async fn run_probe(self: Arc<Self>) -> Result<(), StorageError> {
        self.driver.record_peer_progress(&self.log);
        let start = self.log.get_position();
        self.log
            .catch_up(self.probe_window.load(Relaxed), Priority::Urgent)
            .await?;
        // The first probe reads the whole tail, which says nothing about how fast the log grows.
        let is_first = !std::mem::replace(&mut self.follower.lock().has_caught_up, true);
        let growth = self.log.get_position().slot.distance_from(start.slot);
        self.probe_window.store(
            1 + growth.min(if is_first { 1 } else { MAX_PROBED_GROWTH }),
            Relaxed,
        );
        Ok(())
    }
}
