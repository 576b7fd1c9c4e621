//! Shows that the client of an idle transaction is alive. Without that, its write lock passes to the
//! next writer well before the idle timeout, so the loss of an application's host delays no other.
//!
//! While a response arrives or is decoded, its stream is not idle, so those heartbeats also restart the idle timeout.

use std::time::Duration;

use pagefill_hrana::keys::{Heartbeat, RECEIPT_HEARTBEAT_ALLOWANCE};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use super::delivery::Delivery;
use super::{Router, Safety};
use crate::request::Request;

pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(600);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the heartbeats of a transaction that its application has forgotten, if its server reports no expiry.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(600);

/// Other runtimes run no task between two calls of a blocking connection.
pub(super) fn can_send_heartbeats() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
}

/// Dropping it ends the heartbeats.
pub struct Heartbeats(AbortHandle);

impl Drop for Heartbeats {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Router {
    pub fn start_heartbeats(&self, baton: &str) -> Option<Heartbeats> {
        can_send_heartbeats().then(|| self.spawn_heartbeats(baton, false, HEARTBEAT_TIMEOUT))
    }

    /// `baton` is that of a response that has not been decoded yet. Any runtime runs tasks during a call.
    pub fn start_receipt_heartbeats(&self, baton: &str) -> Heartbeats {
        // The answers queue behind that response on a slow link.
        self.spawn_heartbeats(baton, true, RECEIPT_HEARTBEAT_ALLOWANCE)
    }

    fn spawn_heartbeats(&self, baton: &str, is_receiving: bool, timeout: Duration) -> Heartbeats {
        let (router, baton, started_at) = (self.clone(), baton.to_owned(), Instant::now());
        let task = tokio::spawn(async move {
            let heartbeat = Heartbeat {
                baton,
                is_receiving,
            };
            while started_at.elapsed() < MAX_IDLE_DURATION {
                sleep(HEARTBEAT_INTERVAL).await;
                let (request, deadline) =
                    (Request::heartbeat(&heartbeat), Instant::now() + timeout);
                let body = request.encode_body(None);
                let result = Box::pin(
                    Delivery::new(&router, &request, body, Safety::default(), deadline).run(),
                )
                .await;
                if result.is_err_and(|failure| failure.error.code() == "STREAM_EXPIRED") {
                    return;
                }
            }
        });
        Heartbeats(task.abort_handle())
    }
}
