//! Finds a moment at which a WebSocket can close without failing a request.
//!
//! Hrana has no message that asks a client to stop sending. So the server holds its responses back
//! until the client is waiting for all of them, and then sends them in one write with the closure.
//! Responses within a transaction are not held, so each task of the client stops after its COMMIT.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;

/// A client that has sent nothing for this long has no request on its way.
pub(super) const QUIET_INTERVAL: Duration = Duration::from_millis(250);
/// Open transactions get their responses for this long, so that they can end.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that never stops sending is closed after this long.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(super) struct Drain {
    started_at: OnceLock<Instant>,
    /// Each stream with an open transaction or an unfinished cursor holds a strong reference.
    transactions: Arc<()>,
}

impl Drain {
    /// A transaction counts as open until the result is dropped.
    pub fn track_transaction(&self) -> Arc<()> {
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
        self.is_started() && (!is_in_transaction || self.has_lasted(TRANSACTION_TIMEOUT))
    }

    pub fn waits_for_transactions(&self) -> bool {
        Arc::strong_count(&self.transactions) > 1 && !self.has_lasted(TRANSACTION_TIMEOUT)
    }

    pub fn is_timed_out(&self) -> bool {
        self.has_lasted(DRAIN_TIMEOUT)
    }

    fn has_lasted(&self, duration: Duration) -> bool {
        (self.started_at.get()).is_some_and(|started_at| started_at.elapsed() > duration)
    }
}
