//! Shows that the client of an idle transaction is alive. Without that, its write lock passes to the
//! next writer well before the idle timeout, so the loss of an application's host delays no other.

use std::time::Duration;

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
pub(crate) struct Heartbeats(AbortHandle);

impl Drop for Heartbeats {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Router {
    pub fn start_heartbeats(&self, baton: &str) -> Option<Heartbeats> {
        if !can_send_heartbeats() {
            return None;
        }
        let (router, baton, started_at) = (self.clone(), baton.to_owned(), Instant::now());
        let task = tokio::spawn(async move {
            while started_at.elapsed() < MAX_IDLE_DURATION {
                sleep(HEARTBEAT_INTERVAL).await;
                let (request, deadline) =
                    (Request::heartbeat(), Instant::now() + HEARTBEAT_TIMEOUT);
                let body = request.encode_body(Some(&baton));
                let result = Box::pin(
                    Delivery::new(&router, &request, body, Safety::default(), deadline).run(),
                )
                .await;
                if result.is_err_and(|failure| failure.error.code() == "STREAM_EXPIRED") {
                    return;
                }
            }
        });
        Some(Heartbeats(task.abort_handle()))
    }
}
