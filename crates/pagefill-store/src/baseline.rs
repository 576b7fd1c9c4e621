//! The first-byte latency of idle links, against which queueing delay is measured.
//!
//! Latency measured under load includes the queue that other servers maintain. A baseline learned
//! from it rises, its server builds a longer queue, and so on without bound. So all servers halve
//! their windows during the same short calibration interval, and learn only from that interval.
//! Clock skew between them costs latency, never correctness.

use std::time::Duration;

use tokio::time::Instant;

const CALIBRATION_PERIOD_MS: u128 = 5000;
const CALIBRATION_END_MS: u128 = 300;
/// The queue needs this part of the calibration interval to drain.
const DRAIN_END_MS: u128 = 100;
/// A baseline with fewer samples also learns outside the calibration interval.
const REQUIRED_SAMPLE_COUNT: f64 = 64.0;
const MAXIMUM_SAMPLE_COUNT: f64 = 128.0;
/// Latency below this, in seconds, is not worth slowing a fill for.
const LATENCY_FLOOR: f64 = 0.02;
/// The baseline, in seconds, until the first sample.
const ASSUMED_LATENCY: f64 = 0.05;
/// Bounds the influence of one sample from a long tail.
pub(crate) const INFLATION_LIMIT: f64 = 0.8;
/// By this time, the replies to one calibration interval's requests have arrived.
const EVALUATION_START_MS: u128 = 1000;

pub(crate) struct Baseline {
    origin: Instant,
    clock_at_origin: Duration,
    log_latency: f64,
    /// The number of samples that `log_latency` is the mean of.
    sample_count: f64,
    /// The sum and count of the inflations since the last test for a shift.
    batch: (f64, f64),
}

impl Baseline {
    /// `clock` is the current time on a clock that the servers share.
    pub fn new(clock: Duration) -> Self {
        Self {
            origin: Instant::now(),
            clock_at_origin: clock,
            log_latency: ASSUMED_LATENCY.ln(),
            sample_count: 0.0,
            batch: (0.0, 0.0),
        }
    }

    fn get_phase_ms(&self, now: Instant) -> u128 {
        (self.clock_at_origin + (now - self.origin)).as_millis() % CALIBRATION_PERIOD_MS
    }

    pub fn is_established(&self) -> bool {
        self.sample_count >= REQUIRED_SAMPLE_COUNT
    }

    /// Returns the geometric mean of idle first-byte latency, in seconds.
    pub fn get_latency(&self) -> f64 {
        self.log_latency.exp()
    }

    pub fn is_precise(&self) -> bool {
        self.sample_count >= MAXIMUM_SAMPLE_COUNT
    }

    pub fn is_calibrating(&self, now: Instant) -> bool {
        self.get_phase_ms(now) < CALIBRATION_END_MS
    }

    /// Returns whether the latency of a request sent at `now` is a sample for the baseline.
    pub fn is_sampling(&self, now: Instant) -> bool {
        !self.is_established()
            || (DRAIN_END_MS..CALIBRATION_END_MS).contains(&self.get_phase_ms(now))
    }

    /// Returns the logarithm of `latency` over the baseline.
    pub fn compute_inflation(&self, latency: Duration) -> f64 {
        (compute_log_latency(latency) - self.log_latency).clamp(-INFLATION_LIMIT, INFLATION_LIMIT)
    }

    pub fn record_sample(&mut self, latency: Duration) {
        if self.sample_count == 0.0 {
            self.log_latency = compute_log_latency(latency);
        }
        let inflation = self.compute_inflation(latency);
        if self.is_precise() {
            self.batch = (self.batch.0 + inflation, self.batch.1 + 1.0);
        }
        self.sample_count = (self.sample_count + 1.0).min(MAXIMUM_SAMPLE_COUNT);
        self.log_latency += inflation / self.sample_count;
        metrics::gauge!("pagefill_store_baseline_latency_seconds").set(self.get_latency());
    }

    /// Discards the baseline, and returns true, if the last calibration contradicts it.
    ///
    /// Only a whole batch is tested, because its replies arrive in order of latency.
    pub fn reset_if_shifted(&mut self, now: Instant) -> bool {
        if self.batch.1 < 4.0 || self.get_phase_ms(now) < EVALUATION_START_MS {
            return false;
        }
        let (sum, count) = std::mem::take(&mut self.batch);
        // About three standard errors, and no less than the window can compensate for.
        let has_shifted = (sum / count).abs() > (1.1 / count.sqrt()).max(0.15);
        if has_shifted {
            self.sample_count = 0.0;
        }
        has_shifted
    }
}

fn compute_log_latency(latency: Duration) -> f64 {
    latency.as_secs_f64().max(LATENCY_FLOOR).ln()
}
