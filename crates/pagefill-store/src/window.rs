//! A limit on bytes in flight that holds queueing delay at a target.
//!
//! Delay is measured as inflation: the logarithm of a first-byte latency over the baseline. One
//! sample is far noisier than the delay to be detected. So each moves the window only a little, in
//! proportion to its distance from the target, and the noise averages out over the samples of one
//! server and over all servers on a link. See `journal/store-client.md`.

use std::time::Duration;

const MAXIMUM_BYTES: f64 = 256e6;
/// A round is one window of bytes, and at least this many samples.
const ROUND_SAMPLE_COUNT: f64 = 8.0;
const TARGET_INFLATION: f64 = 0.09;
/// The growth of the window's logarithm in a round trip, while there is no delay.
const RAMP_RATE: f64 = 0.4;
/// One sample stands for at most this share of a round trip in the ramp.
const MAXIMUM_RAMP_WEIGHT: f64 = 0.25;
/// A round whose mean inflation is this far below the ramp's end shows spare capacity.
const RAMP_RESUME_MARGIN: f64 = 0.05;
const MINIMUM_RAMP_SHARE: f64 = 1.0 / 64.0;
/// A window that is emptier than this does not grow.
const IN_USE_SHARE: f64 = 0.6;
const MAXIMUM_PAUSE_S: f64 = 2.0;

/// The parameters that distinguish the kinds of window.
pub(crate) struct Profile {
    minimum_bytes: f64,
    /// A window of this size has a target that is higher by 0.1, and a smaller one more so, which
    /// makes the windows of the servers on one link converge.
    convergence_bytes: f64,
    /// The share of the distance to the target that one round corrects.
    gain: f64,
    /// A round whose mean inflation is this far above the target slows the ramp.
    ramp_end_margin: f64,
    /// The ramp stops at this inflation and reverses above it.
    ramp_inflation: f64,
}

pub(crate) const BACKGROUND: Profile = Profile {
    minimum_bytes: 16e3,
    convergence_bytes: 16e3,
    gain: 0.2,
    ramp_end_margin: 0.0,
    ramp_inflation: 0.22,
};
/// For fills that start after a peer's failure. All servers ramp at once, and their overshoot
/// would shrink the windows of busy tenants' misses.
pub(crate) const RECOVERY_BACKGROUND: Profile = Profile {
    ramp_inflation: 0.15,
    ..BACKGROUND
};
/// A tenant's window has few samples and must act before the server's, so its gain is higher.
/// Its ramp ends later, or noise would leave tenants on one path with unequal shares.
pub(crate) const TENANT: Profile = Profile {
    minimum_bytes: 1e3,
    convergence_bytes: 0.0,
    gain: 0.8,
    ramp_end_margin: 0.05,
    ..BACKGROUND
};
/// For the misses of a busy tenant behind a queue. Its minimum holds a few pages.
pub(crate) const MISS: Profile = Profile {
    minimum_bytes: 24e3,
    convergence_bytes: 0.0,
    gain: 0.4,
    ..BACKGROUND
};
/// For scans after a peer's failure, when the misses of many tenants need the link.
pub(crate) const RECOVERY_PREFETCH: Profile = Profile {
    minimum_bytes: 64e3,
    ..MISS
};
/// Its minimum lets a scan take a shared link from the fills of other servers.
pub(crate) const PREFETCH: Profile = Profile {
    minimum_bytes: 8e6,
    ..BACKGROUND
};

pub(crate) struct Window {
    profile: &'static Profile,
    bytes: f64,
    /// The share of `RAMP_RATE` in effect.
    ramp_share: f64,
    round_weight: f64,
    round_inflation: f64,
}

impl Window {
    pub fn new(profile: &'static Profile, bytes: f64) -> Self {
        Self {
            profile,
            bytes: bytes.max(profile.minimum_bytes),
            ramp_share: 1.0,
            round_weight: 0.0,
            round_inflation: 0.0,
        }
    }

    pub fn get_bytes(&self) -> f64 {
        self.bytes
    }

    pub fn raise_to(&mut self, bytes: f64) {
        self.bytes = self.bytes.max(bytes);
    }

    /// Returns whether the window has settled at the link's capacity.
    pub fn is_saturated(&self) -> bool {
        self.ramp_share < 0.25
    }

    /// Returns the time until the next request, if this one exceeds the window.
    pub fn compute_pause(&self, size: u64, round_trip_s: f64) -> Option<Duration> {
        let round_trip_count = size as f64 / self.bytes;
        let pause_s = (round_trip_count * round_trip_s).min(MAXIMUM_PAUSE_S);
        (round_trip_count > 1.0).then(|| Duration::from_secs_f64(pause_s))
    }

    /// Applies the sample of a request of `size` bytes.
    pub fn record_inflation(&mut self, size: u64, inflation: f64, bytes_in_flight: u64) {
        let profile = self.profile;
        let target = TARGET_INFLATION + 0.1 * (profile.convergence_bytes / self.bytes).sqrt();
        let share = size as f64 / self.bytes;
        let weight = share.min(1.0 / ROUND_SAMPLE_COUNT);
        let ramp = self.ramp_share * RAMP_RATE * share.min(MAXIMUM_RAMP_WEIGHT);
        let step = weight * profile.gain * (target - inflation)
            + ramp * (1.0 - inflation / profile.ramp_inflation);
        if step < 0.0 || bytes_in_flight as f64 >= IN_USE_SHARE * self.bytes {
            self.bytes = (self.bytes * step.exp()).clamp(profile.minimum_bytes, MAXIMUM_BYTES);
        }

        self.round_weight += weight;
        self.round_inflation += weight * inflation;
        if self.round_weight >= 1.0 {
            let excess = self.round_inflation / self.round_weight - target;
            (self.round_inflation, self.round_weight) = (0.0, 0.0);
            if excess > profile.ramp_end_margin {
                self.ramp_share = (self.ramp_share / 4.0).max(MINIMUM_RAMP_SHARE);
            } else if excess < profile.ramp_end_margin - RAMP_RESUME_MARGIN {
                self.ramp_share = (self.ramp_share * 2.0).min(1.0);
            }
        }
    }
}
