//! Decides when a run has lost its client for good. `journal/lost-clients.md` lists the states.
//!
//! Each copy of a request protects the run while it waits, and for a timeout after that.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;

use crate::peers::request_lease::RequestLease;

/// For a client that has disconnected, or whose deadline has passed.
pub(super) const LOST_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// For one whose router is only silent, since a short pause must not end a run.
const SILENT_ROUTER_TIMEOUT: Duration = Duration::from_secs(5);

/// The other copies of a keyed request that wait for its run.
#[derive(Default)]
pub(super) struct Repetitions {
    waiting_count: usize,
    /// The end of the timeout of the last one that has stopped waiting.
    expires_at: Option<Instant>,
}

/// A repetition's wait for the run of another copy.
pub(crate) struct WaitingCopy<'a> {
    running: Arc<RequestLease>,
    repetition: &'a RequestLease,
}

impl Drop for WaitingCopy<'_> {
    fn drop(&mut self) {
        let expires_at = Instant::now() + self.repetition.get_loss_timeout();
        let mut repetitions = self.running.repetitions.lock();
        repetitions.waiting_count -= 1;
        repetitions.expires_at = Some(expires_at);
    }
}

impl RequestLease {
    /// Protects the run of this lease on behalf of `repetition`.
    pub fn register_waiting_copy(self: Arc<Self>, repetition: &Self) -> WaitingCopy<'_> {
        self.repetitions.lock().waiting_count += 1;
        WaitingCopy {
            running: self,
            repetition,
        }
    }

    /// Returns how long a run may continue without a valid lease.
    pub fn get_loss_timeout(&self) -> Duration {
        match self.is_cancelled() {
            true => LOST_WRITE_TIMEOUT,
            false => SILENT_ROUTER_TIMEOUT,
        }
    }

    /// Returns whether no copy protects a run whose own copy has not waited since `lost_at`.
    pub fn is_client_lost(&self, lost_at: Instant, timeout: Duration) -> bool {
        let (repetitions, now) = (self.repetitions.lock(), Instant::now());
        now >= lost_at + timeout
            && repetitions.waiting_count == 0
            && repetitions.expires_at.is_none_or(|time| now >= time)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::peers::request_lease::LeaseTable;

    #[tokio::test(start_paused = true)]
    async fn repetition_protects_a_run_for_its_own_timeout_after_its_wait() {
        for (is_cancelled, timeout) in [(true, LOST_WRITE_TIMEOUT), (false, SILENT_ROUTER_TIMEOUT)]
        {
            let (table, lost_at) = (LeaseTable::new(), Instant::now());
            let (running, repetition) = (table.create_lease(None), table.create_lease(None));
            let is_lost = || running.is_client_lost(lost_at, LOST_WRITE_TIMEOUT);
            assert!(!is_lost());
            let waiting_copy = running.clone().register_waiting_copy(&repetition);
            sleep(2 * SILENT_ROUTER_TIMEOUT).await;
            assert!(!is_lost());
            if is_cancelled {
                repetition.state.send_modify(|state| state.lease.cancel());
            }
            drop(waiting_copy);
            sleep(timeout * 9 / 10).await;
            assert!(!is_lost());
            sleep(timeout / 10).await;
            assert!(is_lost());
        }
    }
}
