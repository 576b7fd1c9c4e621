//! The delay-driven window for background reads.

use std::time::Duration;

const MINIMUM_BYTES: f64 = 256e3;
const MAXIMUM_BYTES: f64 = 256e6;
const TARGET_DELAY: f64 = 0.015;
const FILTER_LENGTH: usize = 8;

/// LEDBAT's rule: queueing delay is the minimum of recent samples less the minimum of all.
pub(crate) struct Window {
    bytes: f64,
    base_latency: f64,
    recent_latencies: std::collections::VecDeque<f64>,
}

impl Window {
    pub fn new() -> Self {
        Self {
            bytes: 2e6,
            base_latency: f64::INFINITY,
            recent_latencies: Default::default(),
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub fn record_first_byte(&mut self, latency: Duration, size: u64, is_limited: bool) {
        let latency = latency.as_secs_f64();
        self.base_latency = self.base_latency.min(latency);
        self.recent_latencies.push_front(latency);
        self.recent_latencies.truncate(FILTER_LENGTH);
        let recent = self.recent_latencies.iter().fold(latency, |a, &b| a.min(b));
        let error = (1.0 - (recent - self.base_latency) / TARGET_DELAY).max(-2.0);
        if error < 0.0 || is_limited {
            self.bytes += 0.2 * error * size as f64;
            self.bytes = self.bytes.clamp(MINIMUM_BYTES, MAXIMUM_BYTES);
        }
    }

    pub fn record_throttle(&mut self, size: u64) {
        self.bytes = (self.bytes - size as f64 / 2.0).max(MINIMUM_BYTES);
    }
}
