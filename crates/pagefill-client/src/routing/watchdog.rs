//! Applies the ordinary timeout to the time in which no server is running a schema change.
//!
//! The end of that timeout is also the deadline of the request's key. It moves only while the owner
//! confirms that a copy is running, and each renewal tells the owner its present value.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use pagefill_hrana::keys::Renewal;
use tokio::time::{Instant, sleep_until};

use super::delivery::Delivery;
use super::key::Key;
use super::server::Server;
use super::{Router, Safety};
use crate::Config;
use crate::codec::Failure;
use crate::request::Request;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct Watchdog {
    timeout: Duration,
    checked_at: Instant,
    copy_sent_at: Instant,
    running_at: Instant,
}

impl Watchdog {
    /// Returns `None` unless `deadline` is that of a schema change.
    pub fn new(config: &Config, deadline: Instant) -> Option<Self> {
        let now = Instant::now();
        (config.is_schema_change_timeout(deadline - now)).then_some(Self {
            timeout: config.timeout,
            checked_at: now,
            copy_sent_at: now,
            running_at: now,
        })
    }

    pub async fn wait_for_check(watchdog: Option<Self>) {
        let Some(watchdog) = watchdog else {
            return pending().await;
        };
        let interval = (watchdog.timeout / 6).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        // Every request's future has room for this one.
        Box::pin(sleep_until(watchdog.checked_at + interval)).await
    }

    pub fn get_deadline(&self) -> Instant {
        self.running_at + self.timeout
    }

    pub fn record_copy(&mut self) {
        self.copy_sent_at = Instant::now();
    }

    pub fn record_progress(&mut self) {
        self.running_at = Instant::now();
    }

    /// Counts it as progress if one of `open_servers`, which have a copy, answers pings.
    pub fn ping_servers(&mut self, open_servers: &[Arc<Server>]) {
        open_servers.iter().for_each(Server::start_recovery);
        // A server that cannot run a copy holds it for a while before it says so.
        if self.copy_sent_at.elapsed() >= self.timeout / 3
            && (open_servers.iter()).any(|server| server.get_failure_time().is_none())
        {
            self.record_progress();
        }
    }

    /// Returns false once the request has timed out.
    pub fn check_deadline(&mut self) -> bool {
        self.checked_at = Instant::now();
        self.checked_at < self.get_deadline()
    }
}

impl Router {
    /// Lets the running copy with `key` begin to commit until `deadline`. Fails if no copy is running.
    pub(super) fn renew_key(
        &self,
        key: &Key,
        deadline: Instant,
    ) -> BoxFuture<'_, Result<(), Failure>> {
        let deadline_ms = self.convert_deadline(deadline);
        let request = Request::renewal(key.text.clone(), &Renewal { deadline_ms });
        Box::pin(async move {
            let (body, deadline) = (
                request.encode_body(None),
                Instant::now() + self.config.timeout / 3,
            );
            let delivery = Delivery::new(self, &request, body, Safety::default(), deadline);
            delivery.run().await.map(drop)
        })
    }
}
