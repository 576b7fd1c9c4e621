//! Carries bytes between servers that have a cluster key in common.

mod framing;
mod link;
mod listener;
mod send_queue;
pub(crate) mod socket;
pub(crate) mod tcp;
pub(crate) mod tls;

use std::{hash::Hash, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::Handle;

/// After this the peer's connections are closed, so that no call waits out TCP's retransmission backoff.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// Each lane has its own connection, so that pings never queue behind large messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Data,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    NotSent,
    /// The request may have been delivered.
    Lost,
}

/// Delivers each message at most once, to the `MessageHandler` of the server at an address.
///
/// A message may overtake those of calls that are still awaited, but not that of a call that was
/// dropped: such a message arrives before all later ones, or never.
#[async_trait]
pub trait Transport: Send + Sync {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError>;
    /// Fails the calls in flight to `address`.
    fn disconnect(&self, address: &str);
    /// Returns the runtime of the control lane, whose timers are on time while the server is saturated.
    fn get_control_runtime(&self) -> Handle {
        Handle::current()
    }
}

/// Answers the messages of `Transport::call`.
pub(crate) trait MessageHandler: Send + Sync + 'static {
    /// Called in the order in which messages arrive. The futures may be polled in any order.
    fn answer_message(&self, message: Bytes) -> impl Future<Output = Bytes> + Send + use<Self>;
}
