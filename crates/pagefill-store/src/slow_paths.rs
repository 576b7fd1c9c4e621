//! The tenants whose latest reply came from behind a queue. See `journal/store-overload.md`.
//!
//! A tenant's keys share one path through the store. Its next request, in any lane, meets the same queue.

use std::time::Duration;

use crate::{expiring_map::ExpiringMap, hedging::OVERLOAD_LATENCY};

const EXPIRY: Duration = Duration::from_secs(10);

/// Both are zero unless the path is slow.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathDelay {
    /// How long the latest call waited.
    pub wait: Duration,
    /// The same, unless that call timed out: its connection may have been dead, and then a hedge helps.
    pub latency: Duration,
}

pub(crate) struct SlowPaths(ExpiringMap<PathDelay>);

impl SlowPaths {
    pub fn new() -> Self {
        Self(ExpiringMap::new(EXPIRY))
    }

    pub fn get_delay(&self, flow_id: u64) -> PathDelay {
        self.0.get(flow_id).copied().unwrap_or_default()
    }

    pub fn record_wait(&mut self, flow_id: u64, wait: Duration, has_reply: bool) {
        let latency = if has_reply { wait } else { Duration::ZERO };
        match wait < OVERLOAD_LATENCY {
            true => _ = self.0.remove(flow_id),
            false => self.0.insert(flow_id, PathDelay { wait, latency }),
        }
    }
}
