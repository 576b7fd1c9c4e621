//! Paces the rounds of one request, and bounds their time.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use pagefill_format::TenantName;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ErrorKind, RequestError},
    placement::Liveness,
    routing::Router,
};

/// The limit with the time that was spent on former owners.
pub(crate) const MAX_ROUTING_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const ROUTING_TIMEOUT: Duration = Duration::from_secs(15);
/// Replaces what is left of `ROUTING_TIMEOUT` once `Router::is_routing_futile` holds.
const STOPPED_ROUTING_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(20);

impl Router {
    /// Returns whether this server has stopped, and lacks the store or any peer that could take a tenant.
    /// Its last requests then only delay its exit.
    fn is_routing_futile(&self) -> bool {
        let has_available_peer = || {
            let members = self.registry.get_members();
            (self.peers.list_candidates(&members).iter()).any(|candidate| {
                *candidate.identity != self.process.identity
                    && candidate.liveness != Liveness::Dead
                    && !candidate.load.is_some_and(|load| load.is_draining)
            })
        };
        self.process.stopping.is_cancelled()
            && (self.has_stopped_without_store.load(Relaxed) || !has_available_peer())
    }
}

/// Paces the rounds of one request, and ends them at a deadline.
pub(super) struct Rounds {
    started_at: Instant,
    timeout: Duration,
    count: u32,
    /// The start of the first round in which `Router::is_routing_futile` held.
    stopped_at: Option<Instant>,
}

impl Rounds {
    pub(super) fn new() -> Self {
        Self {
            started_at: Instant::now(),
            timeout: ROUTING_TIMEOUT,
            count: 0,
            stopped_at: None,
        }
    }

    /// Does not count a call that was sent at `sent_at` and redirected to a later epoch. Its server
    /// may have held it throughout a handover or an open, which can outlast `ROUTING_TIMEOUT`.
    pub(super) fn exclude_call(&mut self, sent_at: Instant) {
        self.timeout = (self.timeout + sent_at.elapsed()).min(MAX_ROUTING_TIMEOUT);
    }

    /// The first few rounds follow routes at once; later ones back off.
    pub(super) async fn start_next(
        &mut self,
        router: &Router,
        tenant: &TenantName,
    ) -> Result<(), RequestError> {
        self.count += 1;
        if self.count > 5 {
            sleep(RETRY_DELAY * (self.count - 5).min(10)).await;
        }
        // `is_cancelled` takes a shared lock, which a first round avoids.
        if self.count > 1
            && router.is_routing_futile()
            && self.stopped_at.get_or_insert_with(Instant::now).elapsed() >= STOPPED_ROUTING_TIMEOUT
        {
            return Err(ErrorKind::Unavailable.with_message(format!(
                "this server is shutting down, and no other took a request for tenant {tenant} within {STOPPED_ROUTING_TIMEOUT:?}"
            )));
        }
        let message =
            || format!("no server took a request for tenant {tenant} within {ROUTING_TIMEOUT:?}");
        (self.started_at.elapsed() < self.timeout)
            .then_some(())
            .ok_or_else(|| ErrorKind::Unavailable.with_message(message()))
    }
}
