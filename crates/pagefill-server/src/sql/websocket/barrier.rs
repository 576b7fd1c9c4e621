//! Learns whether a client has sent more, without waiting for a fixed time.
//!
//! A client answers a ping after every message that it has already sent. So a `close_stream` that it
//! sent without awaiting a response arrives before the pong, however long the network delays it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use super::output::Responder;

const PONG_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Barrier {
    ping_count: AtomicU64,
    /// A client may answer only the latest of several pings.
    answered_count: watch::Sender<u64>,
    /// Set from a timeout until the next pong, so that a client that sends none is delayed once.
    is_unanswered: AtomicBool,
}

impl Barrier {
    /// Returns once the messages that the client has sent so far have been read.
    pub async fn wait_for_messages(&self, responder: &Responder) {
        if self.is_unanswered.load(Relaxed) {
            return;
        }
        let number = self.ping_count.fetch_add(1, Relaxed) + 1;
        let exchange = async {
            responder.send_ping(number.to_be_bytes().to_vec()).await;
            let mut answered_count = self.answered_count.subscribe();
            _ = answered_count.wait_for(|count| *count >= number).await;
        };
        if timeout(PONG_TIMEOUT, exchange).await.is_err() {
            self.is_unanswered.store(true, Relaxed);
        }
    }

    pub fn record_pong(&self, payload: &[u8]) {
        if let Ok(number) = payload.try_into().map(u64::from_be_bytes) {
            self.answered_count.send_replace(number);
            self.is_unanswered.store(false, Relaxed);
        }
    }
}
