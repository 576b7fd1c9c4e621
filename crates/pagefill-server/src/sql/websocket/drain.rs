//! Finds a moment at which a WebSocket can close without failing a request.
//!
//! Hrana has no message that asks a client to stop sending. So the server holds its responses back
//! until the client is waiting for all of them, and then sends them in one write with the closure.
//! Responses within a transaction are not held, so each task of the client stops after its COMMIT.
//! A client that starts a new task for each transaction never stops, and is closed between two.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A client that has sent nothing for this long has no request on its way.
pub(super) const QUIET_INTERVAL: Duration = Duration::from_millis(250);
/// Replaces `QUIET_INTERVAL` for a client that starts new tasks. It covers messages that were sent together.
const SHORT_QUIET_INTERVAL: Duration = Duration::from_millis(10);
/// A transaction that is requested this long after responses were last sent is that of a new task.
const REACTION_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many late transactions, no moment without one is expected any more.
const MAX_LATE_TRANSACTION_COUNT: usize = 10;
/// Open transactions get their responses for this long after the start of the drain, and after that
/// of the latest transaction, so that they can end.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds that wait, as in a handover: a transaction may first be queued for 8 s for the write lock.
const MAX_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(18);
/// A client that never stops sending is closed this long after the wait for transactions.
const SENDER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::sql) struct Drain {
    started_at: OnceLock<Instant>,
    /// Each stream with an open transaction or an unfinished cursor holds a strong reference.
    transactions: Arc<()>,
    /// Like `transactions`, for those that were requested too late to follow a released response.
    late_transactions: Arc<()>,
    /// How many of those have begun.
    late_transaction_count: AtomicUsize,
    latest_transaction_start: Mutex<Option<Instant>>,
    latest_transaction_request: Mutex<Option<Instant>>,
    latest_release: Mutex<Option<Instant>>,
}

impl Drain {
    /// A transaction counts as open until the result is dropped.
    pub fn track_transaction(&self, requested_at: Instant) -> Arc<()> {
        *self.latest_transaction_start.lock() = Some(Instant::now());
        *self.latest_transaction_request.lock() = Some(requested_at);
        let is_late = (self.started_at.get())
            .is_some_and(|&start| requested_at > start + TRANSACTION_TIMEOUT + REACTION_TIMEOUT);
        if is_late {
            self.late_transaction_count.fetch_add(1, Relaxed);
            return self.late_transactions.clone();
        }
        self.transactions.clone()
    }

    pub fn start(&self) {
        self.started_at.get_or_init(Instant::now);
    }

    pub fn is_started(&self) -> bool {
        self.started_at.get().is_some()
    }

    /// Returns whether to hold a response, after which its stream may have a transaction open.
    pub fn holds_response(&self, is_in_transaction: bool) -> bool {
        self.is_started() && (!is_in_transaction || self.is_overdue(Duration::ZERO))
    }

    pub fn waits_for_transactions(&self) -> bool {
        let is_open = |transactions| Arc::strong_count(transactions) > 1;
        (is_open(&self.transactions) || is_open(&self.late_transactions))
            && !self.is_overdue(Duration::ZERO)
    }

    /// Returns for how long the client must have sent nothing before the closure.
    pub fn get_quiet_interval(&self) -> Duration {
        let responded_at = (*self.latest_release.lock()).or(self.started_at.get().copied());
        match responded_at.zip(*self.latest_transaction_request.lock()) {
            Some((responded_at, requested_at))
                if requested_at > responded_at + REACTION_TIMEOUT =>
            {
                SHORT_QUIET_INTERVAL
            }
            _ => QUIET_INTERVAL,
        }
    }

    pub fn record_release(&self) {
        *self.latest_release.lock() = Some(Instant::now());
    }

    /// Returns whether held responses may be sent before the closure. Their tasks can then begin
    /// further transactions, so this must end for the last of those to get its time.
    pub fn may_release_responses(&self) -> bool {
        (self.started_at.get()).is_some_and(|start| start.elapsed() <= TRANSACTION_TIMEOUT)
    }

    pub fn is_timed_out(&self) -> bool {
        self.is_overdue(SENDER_TIMEOUT)
            || (self.late_transaction_count.load(Relaxed) >= MAX_LATE_TRANSACTION_COUNT
                && Arc::strong_count(&self.transactions) == 1)
    }

    /// Returns whether the wait for transactions has ended more than `delay` ago.
    fn is_overdue(&self, delay: Duration) -> bool {
        self.started_at.get().is_some_and(|&started_at| {
            let latest_start = (self.latest_transaction_start.lock())
                .unwrap_or(started_at)
                .max(started_at);
            let deadline =
                (latest_start + TRANSACTION_TIMEOUT).min(started_at + MAX_TRANSACTION_TIMEOUT);
            Instant::now() > deadline + delay
        })
    }
}
