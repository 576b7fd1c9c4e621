//! A paced window with additive increase and multiplicative decrease on each round's mean delay.

use std::time::Duration;

use tokio::time::Instant;

const MAXIMUM_BYTES: f64 = 256e6;
/// A round is one window of bytes, and at least this many samples.
const ROUND_SAMPLE_COUNT: f64 = 8.0;
/// A round whose mean inflation is this far above the target, beyond its noise, ends the ramp.
const SATURATION_EXCESS: f64 = 0.08;
const MAXIMUM_PACING_INTERVAL_S: f64 = 2.0;

/// The parameters that distinguish the background window from the prefetch window.
pub(crate) struct Profile {
    pub minimum_bytes: f64,
    /// The growth of the window's logarithm in a round trip, while there is no delay.
    pub ramp_rate: f64,
    /// Inflation that is ignored, before and after saturation. The window that ignores more takes
    /// a shared link from the others.
    pub ignored_inflation: [f64; 2],
}

pub(crate) struct Window {
    profile: Profile,
    bytes: f64,
    /// The moving mean of a request's duration.
    round_trip_s: f64,
    next_send_at: Instant,
    /// The ramp slows down near this window, which saturated the link before.
    threshold_bytes: Option<f64>,
    round: Round,
    is_saturated: bool,
}

#[derive(Default)]
struct Round {
    weight: f64,
    sample_count: f64,
    inflation_sum: f64,
}

impl Window {
    pub fn new(profile: Profile, bytes: f64) -> Self {
        Self {
            profile,
            bytes,
            round_trip_s: 0.06,
            next_send_at: Instant::now(),
            threshold_bytes: None,
            round: Round::default(),
            is_saturated: false,
        }
    }

    pub fn get_bytes(&self) -> f64 {
        self.bytes
    }

    /// Returns whether the window has reached the link's capacity since the last restart.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    pub fn restart_ramp(&mut self, bytes: f64, threshold_bytes: Option<f64>) {
        self.bytes = bytes.max(self.profile.minimum_bytes);
        self.threshold_bytes = threshold_bytes;
        self.round = Round::default();
        self.is_saturated = false;
    }

    /// Ends the ramp, and reduces the window to `bytes` if it is larger.
    pub fn limit_bytes(&mut self, bytes: f64) {
        self.is_saturated = true;
        self.bytes = bytes.clamp(self.profile.minimum_bytes, self.bytes);
    }

    pub fn get_next_send_time(&self) -> Instant {
        self.next_send_at
    }

    /// Paces requests at one window a round trip, even where a request exceeds the window.
    pub fn record_send(&mut self, size: f64, now: Instant) {
        let interval_s = (self.round_trip_s * size / self.bytes).min(MAXIMUM_PACING_INTERVAL_S);
        self.next_send_at = advance_deadline(self.next_send_at, now, interval_s);
    }

    pub fn record_completion(&mut self, size: f64, duration_s: f64) {
        self.round_trip_s += (duration_s - self.round_trip_s) * self.compute_weight(size);
    }

    /// Returns the share of a round that a request of `size` bytes stands for.
    fn compute_weight(&self, size: f64) -> f64 {
        (size / self.bytes).min(1.0 / ROUND_SAMPLE_COUNT)
    }

    /// A smaller window tolerates more delay, which makes the windows on a shared link converge.
    fn compute_target_inflation(&self) -> f64 {
        0.09 + (0.07 * (250e3 / self.bytes).sqrt()).min(0.09)
    }

    /// Applies the sample of a request of `size` bytes. Unless `is_in_use`, the window cannot grow.
    pub fn record_inflation(&mut self, size: f64, inflation: f64, is_in_use: bool) {
        if (self
            .threshold_bytes
            .take_if(|bytes| self.bytes >= 0.7 * *bytes))
        .is_some()
        {
            self.is_saturated = true;
        }
        let inflation = inflation - self.profile.ignored_inflation[usize::from(self.is_saturated)];
        let target = self.compute_target_inflation();
        let weight = self.compute_weight(size);

        self.round.weight += weight;
        self.round.sample_count += 1.0;
        self.round.inflation_sum += inflation;
        if self.round.weight >= 1.0 {
            let round = std::mem::take(&mut self.round);
            self.finish_round(&round, target, is_in_use);
        }
    }

    fn finish_round(&mut self, round: &Round, target: f64, is_in_use: bool) {
        let excess = round.inflation_sum / round.sample_count - target;
        self.is_saturated |= excess > SATURATION_EXCESS;
        let bytes = match (excess > 0.0, is_in_use, self.is_saturated) {
            (true, _, _) => self.bytes * 0.85,
            (false, false, _) => self.bytes,
            (false, true, true) => self.bytes * 1.02 + 16e3,
            (false, true, false) => self.bytes * self.profile.ramp_rate.exp(),
        };
        self.bytes = bytes.clamp(self.profile.minimum_bytes, MAXIMUM_BYTES);
    }
}

/// Adds `interval_s` to a pacing deadline, and makes up for the lateness of a timer.
pub(crate) fn advance_deadline(deadline: Instant, now: Instant, interval_s: f64) -> Instant {
    let lateness = (now - deadline).min(Duration::from_millis(4));
    now - lateness + Duration::from_secs_f64(interval_s)
}
