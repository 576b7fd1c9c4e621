//! Drains this server for as long as it is much slower than the others, or its write-ahead log has failed.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use derive_new::new;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    admin::drain::Drain,
    message::wire::{Message, Response},
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    placement::slowness::{Slowness, may_shed_tenants},
    process::{Process, speed_probe::SAMPLE_INTERVAL},
};

const SAMPLED_PEER_COUNT: usize = 12;

#[derive(new)]
pub(crate) struct SlowServerWatch {
    process: Arc<Process>,
    peers: Arc<Peers>,
    drain: Arc<Drain>,
}

impl SlowServerWatch {
    async fn should_shed_tenants(&self, is_shedding: bool) -> bool {
        let slowness = (self.process.speed_probe.history.lock()).find_slowness(is_shedding);
        let Some(slowness) = slowness else {
            return false;
        };
        let peers = self.peers.registry.sample_peers(SAMPLED_PEER_COUNT);
        // This server may read the replies late, which must not end its shedding.
        let reply_timeout = FAILURE_TIMEOUT * if is_shedding { 5 } else { 1 };
        let ask_peer = |peer| {
            timeout(
                reply_timeout,
                self.peers.send(peer, Message::CheckSpeed(slowness)),
            )
        };
        let replies = join_all(peers.iter().map(ask_peer)).await;
        let healthy = (replies.iter()).filter(|reply| matches!(reply, Ok(Ok(Response::Done))));
        may_shed_tenants(healthy.count(), peers.len(), is_shedding)
    }

    pub async fn run_checks(self) {
        let mut handovers = None;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            self.process.speed_probe.record_stalled_call();
            (self.process.speed_probe.history.lock()).check_log(Instant::now());
            let was_shedding = self.process.is_slow.load(Relaxed);
            let is_shedding = self.should_shed_tenants(was_shedding).await;
            self.process.is_slow.store(is_shedding, Relaxed);
            metrics::gauge!("pagefill_slow_server").set(u8::from(is_shedding));
            if is_shedding != was_shedding {
                let history = self.process.speed_probe.history.lock();
                let sample = history.get_last_sample();
                match is_shedding {
                    true if history.find_slowness(false) == Some(Slowness::FailedLog) => {
                        tracing::error!(
                            "the write-ahead log of this server has failed; handing its tenants over"
                        )
                    }
                    true => tracing::warn!(
                        ?sample,
                        "this server is much slower than the others; handing its tenants over"
                    ),
                    false => tracing::info!(?sample, "this server takes tenants again"),
                }
            }
            // A handover is never cancelled halfway.
            handovers.take_if(|task: &mut tokio::task::JoinHandle<_>| task.is_finished());
            if is_shedding && handovers.is_none() && (!was_shedding || self.drain.has_tenants()) {
                let drain = self.drain.clone();
                handovers = Some(self.process.spawn(async move {
                    if let Err(error) = drain.hand_over_tenants().await {
                        tracing::warn!(%error, "cannot hand a slow server's tenants over");
                    }
                }));
            }
        }
    }
}
