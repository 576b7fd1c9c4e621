//! Finds a moment at which a WebSocket can close without failing a request.
//!
//! Hrana has no message that asks a client to stop sending. So the server holds its responses back
//! until the client is waiting for all of them, and then sends them in one write with the closure.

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
    /// Each stream with an open transaction holds a strong reference.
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

    pub fn holds_responses(&self) -> bool {
        self.started_at.get().is_some_and(|started_at| {
            Arc::strong_count(&self.transactions) == 1 || started_at.elapsed() > TRANSACTION_TIMEOUT
        })
    }

    pub fn is_timed_out(&self) -> bool {
        (self.started_at.get()).is_some_and(|started_at| started_at.elapsed() > DRAIN_TIMEOUT)
    }
}
