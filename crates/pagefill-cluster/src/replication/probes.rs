//! Shares the reads of a log's end between a tenant's requests.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use tokio::time::Instant;

use crate::replication::replica::Replica;

/// The least time between the starts of two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_PROBED_GROWTH: u64 = 16;

type Probe = Shared<BoxFuture<'static, Result<(), StorageError>>>;

/// One probe runs at a time, and all requests that arrive meanwhile share the next. So a slow store
/// gets no more requests from a tenant, however many of its clients wait.
#[derive(Default)]
pub(super) struct Probes {
    /// Has not sent a request yet.
    next: Option<Probe>,
    last: Option<Probe>,
    last_start: Option<Instant>,
}

impl Replica {
    /// Starts a probe, after which the replica holds every commit that was durable when the call began.
    pub fn probe_log(self: &Arc<Self>) -> Probe {
        let mut probes = self.probes.lock();
        let earliest_start = probes
            .last_start
            .map(|start| start + PROBE_INTERVAL)
            .filter(|start| *start > Instant::now());
        let running = (probes.last.clone()).filter(|probe| probe.clone().now_or_never().is_none());
        probes
            .next
            .get_or_insert_with(|| self.clone().spawn_probe(running, earliest_start))
            .clone()
    }

    /// Returns once the newest probe, if there is one, has ended.
    pub async fn wait_for_last_probe(&self) {
        let probe = {
            let probes = self.probes.lock();
            probes.next.clone().or_else(|| probes.last.clone())
        };
        OptionFuture::from(probe).await;
    }

    fn spawn_probe(
        self: Arc<Self>,
        running: Option<Probe>,
        earliest_start: Option<Instant>,
    ) -> Probe {
        let task = tokio::spawn(async move {
            // Its waiters have waited through the same failure of the store.
            if let Some(Err(error @ StorageError::Store(_))) = OptionFuture::from(running).await {
                self.probes.lock().next = None;
                return Err(error);
            }
            if let Some(start) = earliest_start {
                tokio::time::sleep_until(start).await;
            }
            {
                let mut probes = self.probes.lock();
                (probes.last, probes.last_start) = (probes.next.take(), Some(Instant::now()));
            }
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
        });
        task.map(|result| result.expect("a probe does not panic"))
            .boxed()
            .shared()
    }
}
