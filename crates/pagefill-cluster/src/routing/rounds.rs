//! Paces the rounds of one request, and bounds their time.

use std::time::Duration;

use pagefill_format::TenantName;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ErrorKind, RequestError},
    process::Process,
};

/// The limit with the time that was spent on former owners.
pub(crate) const MAX_ROUTING_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const ROUTING_TIMEOUT: Duration = Duration::from_secs(15);
/// Replaces what is left of `ROUTING_TIMEOUT` once this server has stopped, and only its requests delay its exit.
const STOPPED_ROUTING_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Paces the rounds of one request, and ends them at a deadline.
pub(super) struct Rounds {
    started_at: Instant,
    timeout: Duration,
    count: u32,
    /// The start of the first round after this server stopped.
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
        process: &Process,
        tenant: &TenantName,
    ) -> Result<(), RequestError> {
        self.count += 1;
        if self.count > 5 {
            sleep(RETRY_DELAY * (self.count - 5).min(10)).await;
        }
        // `is_cancelled` takes a shared lock, which a first round avoids.
        if self.count > 1
            && process.stopping.is_cancelled()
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
