//! Applies the ordinary timeout to the time in which no server is running a schema change.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::server::Server;
use crate::Config;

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

    pub fn record_copy(&mut self) {
        self.copy_sent_at = Instant::now();
    }

    /// Returns false once the request has timed out. `open_servers` have a copy, and are pinged.
    pub fn check_progress(&mut self, open_servers: &[Arc<Server>]) -> bool {
        self.checked_at = Instant::now();
        open_servers.iter().for_each(Server::start_recovery);
        // A server that cannot run a copy holds it for a while before it says so.
        if self.copy_sent_at.elapsed() >= self.timeout / 3
            && (open_servers.iter()).any(|server| server.get_failure_time().is_none())
        {
            self.running_at = self.checked_at;
        }
        self.checked_at < self.running_at + self.timeout
    }
}
