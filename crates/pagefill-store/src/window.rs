//! A paced window of bytes in flight that holds queueing delay at a target.
//!
//! Delay is measured as inflation: the logarithm of a first-byte latency over the baseline. One
//! sample is far noisier than the delay to be detected. So each moves the window only a little, in
//! proportion to its distance from the target, and the noise averages out over the samples of one
//! server and over all servers on a link. See `journal/fill-scheduler.md`.

use std::time::Duration;

use tokio::time::Instant;

const MAXIMUM_BYTES: f64 = 256e6;
/// A round is one window of bytes, and at least this many samples.
const ROUND_SAMPLE_COUNT: f64 = 8.0;
/// The ramp stops at this inflation and reverses above it.
const RAMP_INFLATION: f64 = 0.22;
/// A round whose mean inflation is below this shows spare capacity.
const RAMP_RESUME_INFLATION: f64 = 0.05;
const MINIMUM_RAMP_SHARE: f64 = 1.0 / 256.0;
/// A round whose mean inflation is this far above the target, beyond its noise, ends the ramp.
const SATURATION_EXCESS: f64 = 0.08;
/// A round whose mean inflation is this far above the target causes an immediate decrease.
const SEVERE_EXCESS: f64 = 0.3;
const MAXIMUM_PACING_INTERVAL_S: f64 = 2.0;

/// The parameters that distinguish the kinds of window.
pub(crate) struct Profile {
    pub minimum_bytes: f64,
    /// The share of the distance to the target that one round corrects.
    pub gain: f64,
    /// What a window of 250 kB adds to the target. A smaller one tolerates more delay, which makes
    /// the windows on a shared link converge.
    pub convergence_inflation: f64,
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
    /// The share of `ramp_rate` in effect. It doubles in each round without delay.
    ramp_share: f64,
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
    squared_inflation_sum: f64,
}

impl Window {
    pub fn new(profile: Profile, bytes: f64) -> Self {
        Self {
            profile,
            bytes,
            round_trip_s: 0.06,
            next_send_at: Instant::now(),
            ramp_share: 1.0,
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
        self.ramp_share = 1.0;
        self.threshold_bytes = threshold_bytes;
        self.round = Round::default();
        self.is_saturated = false;
    }

    /// Ends the ramp, and reduces the window to `bytes` if it is larger.
    pub fn limit_bytes(&mut self, bytes: f64) {
        self.is_saturated = true;
        self.ramp_share = MINIMUM_RAMP_SHARE;
        self.bytes = bytes.clamp(self.profile.minimum_bytes, self.bytes);
    }

    pub fn get_next_send_time(&self) -> Instant {
        self.next_send_at
    }

    /// Paces requests at one window a round trip, even where a request exceeds the window.
    pub fn record_send(&mut self, size: f64, now: Instant) {
        let interval_s = self.compute_send_interval(size).as_secs_f64();
        self.next_send_at = advance_deadline(self.next_send_at, now, interval_s);
    }

    pub fn compute_send_interval(&self, size: f64) -> Duration {
        Duration::from_secs_f64(
            (self.round_trip_s * size / self.bytes).min(MAXIMUM_PACING_INTERVAL_S),
        )
    }

    pub fn record_completion(&mut self, size: f64, duration_s: f64) {
        self.round_trip_s += (duration_s - self.round_trip_s) * self.compute_weight(size);
    }

    /// Returns the share of a round that a request of `size` bytes stands for.
    fn compute_weight(&self, size: f64) -> f64 {
        (size / self.bytes).min(1.0 / ROUND_SAMPLE_COUNT)
    }

    fn compute_target_inflation(&self) -> f64 {
        0.09 + self.profile.convergence_inflation * (250e3 / self.bytes).sqrt()
    }

    /// Applies the sample of a request of `size` bytes. Unless `is_in_use`, the window cannot grow.
    pub fn record_inflation(&mut self, size: f64, inflation: f64, is_in_use: bool) {
        let is_near = |threshold: &mut f64| self.bytes >= 0.7 * *threshold;
        if self.threshold_bytes.take_if(is_near).is_some() {
            self.is_saturated = true;
            self.ramp_share = self.ramp_share.min(0.125);
        }
        let inflation = inflation - self.profile.ignored_inflation[usize::from(self.is_saturated)];
        let target = self.compute_target_inflation();
        let weight = self.compute_weight(size);
        let ramp = self.ramp_share * self.profile.ramp_rate * (size / self.bytes).min(0.25);
        let step = self.profile.gain * weight * (target - inflation)
            + ramp * (1.0 - inflation / RAMP_INFLATION).clamp(-2.0, 4.0);
        if is_in_use || step < 0.0 {
            self.bytes = (self.bytes * step.exp()).clamp(self.profile.minimum_bytes, MAXIMUM_BYTES);
        }

        self.round.weight += weight;
        self.round.sample_count += 1.0;
        self.round.inflation_sum += inflation;
        self.round.squared_inflation_sum += inflation * inflation;
        if self.round.weight >= 1.0 {
            let round = std::mem::take(&mut self.round);
            self.finish_round(&round, target);
        }
    }

    fn finish_round(&mut self, round: &Round, target: f64) {
        let inflation = round.inflation_sum / round.sample_count;
        let variance =
            (round.squared_inflation_sum / round.sample_count - inflation * inflation).max(0.0);
        let standard_error = (variance / (round.sample_count - 1.0)).sqrt();
        let excess = inflation - target;
        if excess > SATURATION_EXCESS.max(2.5 * standard_error) {
            let factor = if excess > SEVERE_EXCESS {
                (-excess / 2.0).exp()
            } else {
                1.0
            };
            self.limit_bytes(self.bytes * factor);
        } else if excess > 0.0 {
            let divisor = if excess > SATURATION_EXCESS { 4.0 } else { 2.0 };
            self.ramp_share = (self.ramp_share / divisor).max(MINIMUM_RAMP_SHARE);
            self.is_saturated |= self.ramp_share < 0.1;
        } else if inflation < RAMP_RESUME_INFLATION {
            self.ramp_share = (self.ramp_share * 2.0).min(1.0);
        }
    }
}

/// Adds `interval_s` to a pacing deadline, and makes up for the lateness of a timer.
pub(crate) fn advance_deadline(deadline: Instant, now: Instant, interval_s: f64) -> Instant {
    let lateness = (now - deadline).min(Duration::from_millis(4));
    now - lateness + Duration::from_secs_f64(interval_s)
}
