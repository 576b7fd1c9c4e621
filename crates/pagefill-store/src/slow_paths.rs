//! The tenants whose latest reply came from behind a queue. See `journal/store-overload.md`.
//!
//! A tenant's keys share one path through the store. Its next request, in any lane, meets the same queue.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::hedging::OVERLOAD_LATENCY;

const EXPIRY: Duration = Duration::from_secs(10);

/// Both are zero unless the path is slow.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathDelay {
    /// How long the latest call waited.
    pub wait: Duration,
    /// The same, unless that call timed out: its connection may have been dead, and then a hedge helps.
    pub latency: Duration,
}

#[derive(Default)]
pub(crate) struct SlowPaths {
    /// By flow id, the delay and when it was measured.
    delays: BTreeMap<u64, (PathDelay, Instant)>,
}

impl SlowPaths {
    pub fn get_delay(&self, flow_id: u64) -> PathDelay {
        match self.delays.get(&flow_id) {
            Some((delay, time)) if time.elapsed() < EXPIRY => *delay,
            _ => PathDelay::default(),
        }
    }

    pub fn record_wait(&mut self, flow_id: u64, wait: Duration, has_reply: bool) {
        let latency = if has_reply { wait } else { Duration::ZERO };
        let entry = (PathDelay { wait, latency }, Instant::now());
        if wait < OVERLOAD_LATENCY {
            self.delays.remove(&flow_id);
        } else if self.delays.insert(flow_id, entry).is_none()
            && self.delays.len().is_power_of_two()
        {
            self.delays.retain(|_, (_, time)| time.elapsed() < EXPIRY);
        }
    }
}
