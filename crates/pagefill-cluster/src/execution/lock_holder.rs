//! Takes the write lock from an idle transaction whose client or router is unresponsive, once another writer asks.

use std::{sync::Arc, time::Duration};

use pagefill_storage::run_blocking;
use tokio::time::sleep;

use crate::{execution::streams::StreamClient, peers::Peers, replication::owner::Owner};

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// After a copy is cancelled, its client has this long to get the baton through another.
const REPEAT_TIMEOUT: Duration = Duration::from_millis(100);

impl StreamClient {
    /// Returns whether the client is known to be gone, or its router does not answer a ping.
    async fn is_unresponsive(&self, peers: &Arc<Peers>) -> bool {
        let idle_duration = self.heard_at.elapsed();
        let timeout = match self.heartbeat_timeout {
            Some(timeout) => timeout,
            None if self.lease.is_cancelled() => REPEAT_TIMEOUT,
            None => {
                return idle_duration >= CHECK_INTERVAL && !self.lease.probe_router(peers).await;
            }
        };
        if idle_duration < timeout + peers.get_jitter_margin() {
            return false;
        }
        // After a pause of this server, a heartbeat may be waiting in its socket.
        sleep(CHECK_INTERVAL).await;
        true
    }
}

impl Owner {
    pub async fn run_lock_holder_checks(self: Arc<Self>, peers: Arc<Peers>) {
        let streams = &self.get_sessions().streams;
        loop {
            streams.lock_holder_suspended.notified().await;
            sleep(CHECK_INTERVAL).await;
            while let Some((stream_id, client)) = streams.find_lock_holder() {
                if self.write_access.has_waiter()
                    && client.is_unresponsive(&peers).await
                    && let Some(connection) = streams.take_if_silent(stream_id, client.heard_at)
                {
                    metrics::counter!("pagefill_abandoned_transactions_total").increment(1);
                    run_blocking(move || drop(connection)).await;
                }
                sleep(CHECK_INTERVAL).await;
            }
        }
    }
}
