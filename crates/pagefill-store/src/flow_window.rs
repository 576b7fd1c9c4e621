//! The background bytes that one tenant may have in flight.
//!
//! A tenant's keys share a prefix, and so a path through the store. The server's window follows the
//! mean delay of all paths, which hides a queue on one of them, and its bytes would collect in that
//! queue. So each tenant has a window too, which follows the delay of its own reads. See
//! `journal/fill-scheduler.md`.

use tokio::time::Instant;

use crate::{
    congestion::MINIMUM_PART_BYTES,
    window::{Profile, Window},
};

/// It has few samples and must act before the server's window, so its gain is higher.
const PROFILE: Profile = Profile {
    minimum_bytes: 1e3,
    gain: 0.8,
    convergence_inflation: 0.0,
    ramp_rate: 0.35,
    ignored_inflation: [0.0, 0.0],
};
/// The server's mean inflation above this is left to the server's window.
const UNSHARED_INFLATION: f64 = 0.05;
const PARTS_PER_WINDOW: f64 = 2.5;
/// The window grows only while this share of it is in flight.
const IN_USE_SHARE: f64 = 0.8;

/// A window of this many equal shares leaves the order of the flows to the fair queue.
const TYPICAL_SHARE_FACTOR: f64 = 1.2;

pub(crate) struct FlowWindow {
    window: Window,
    bytes_in_flight: u64,
    has_sample: bool,
    paused_until: Option<Instant>,
    /// The server's window divided by its active flows.
    equal_share_bytes: f64,
}

impl Default for FlowWindow {
    fn default() -> Self {
        Self {
            window: Window::new(PROFILE, f64::INFINITY),
            bytes_in_flight: 0,
            has_sample: false,
            paused_until: None,
            equal_share_bytes: f64::INFINITY,
        }
    }
}

impl FlowWindow {
    pub fn is_full(&self) -> bool {
        self.bytes_in_flight as f64 >= self.window.get_bytes()
            || self.paused_until.is_some_and(|time| Instant::now() < time)
    }

    pub fn get_part_limit(&self) -> f64 {
        (self.window.get_bytes() / PARTS_PER_WINDOW).max(MINIMUM_PART_BYTES)
    }

    /// Until the first reply, the window is `equal_share_bytes`. A request that exceeds the window
    /// pauses the flow for as many round trips; then this returns the end of the pause.
    pub fn record_send(&mut self, size: u64, equal_share_bytes: f64) -> Option<Instant> {
        self.bytes_in_flight += size;
        self.equal_share_bytes = equal_share_bytes;
        if !self.has_sample {
            self.window.restart_ramp(equal_share_bytes, None);
        }
        let is_paced = self.window.get_bytes() < (size as f64).min(equal_share_bytes);
        self.paused_until =
            is_paced.then(|| Instant::now() + self.window.compute_send_interval(size as f64));
        self.paused_until
    }

    pub fn record_completion(&mut self, size: u64) {
        self.bytes_in_flight -= size;
    }

    /// If `is_typical`, the flow has been no slower than the others. Only noise can then have
    /// made its window smaller than theirs, so it gets an equal share again.
    pub fn record_inflation(
        &mut self,
        size: u64,
        inflation: f64,
        mean_inflation: f64,
        is_typical: bool,
    ) {
        self.has_sample = true;
        let own_inflation = inflation - (mean_inflation - UNSHARED_INFLATION).max(0.0);
        let is_in_use = self.bytes_in_flight as f64 >= IN_USE_SHARE * self.window.get_bytes();
        self.window
            .record_inflation(size as f64, own_inflation, is_in_use);
        let (bytes, typical_bytes) = (
            self.window.get_bytes(),
            TYPICAL_SHARE_FACTOR * self.equal_share_bytes,
        );
        if is_typical && bytes < typical_bytes {
            // A far smaller window may be what keeps a slow path free of a queue, so it only ramps.
            let is_near = bytes > typical_bytes / 4.0;
            self.window
                .restart_ramp(if is_near { typical_bytes } else { bytes }, None);
        }
    }
}
