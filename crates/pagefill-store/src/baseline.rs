//! The first-byte latency of idle links, against which queueing delay is measured.
//!
//! Latency measured under load includes the queue that other servers maintain. A baseline learned
//! from it rises, its server builds a longer queue, and so on without bound. So all servers halve
//! their windows during the same short calibration interval of the store's clock, and a server that
//! is filling learns only from that interval.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

const CALIBRATION_PERIOD_MS: u64 = 5000;
/// The part of the period in which windows are halved and their queue has drained.
const DRAINED_PHASE_MS: Range<u64> = 100..300;
/// The baseline is the mean of about this many samples. With fewer than half, any sample counts.
const MAXIMUM_SAMPLE_COUNT: f64 = 128.0;
/// Latency below this, in seconds, is not worth slowing a fill for.
const LATENCY_FLOOR_S: f64 = 0.02;
/// Bounds the influence of one sample from a long tail.
const INFLATION_LIMIT: f64 = 0.8;
/// A cumulative sum of inflations beyond this allowance detects a wrong baseline at the threshold.
const SHIFT_ALLOWANCE: f64 = 0.1;
const SHIFT_THRESHOLD: f64 = 4.0;
/// The threshold grows with the variance of inflations beyond this, or a long tail would often
/// discard a correct baseline, which is then learned behind the fills' queue.
const REFERENCE_VARIANCE: f64 = 0.08;
const VARIANCE_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// The replies to a burst arrive in order of latency, so those sums take requests this far apart.
const RECENT_SPACING: Duration = Duration::from_millis(4);

/// What the latency of a read says about idle links, as decided when the read is sent.
#[derive(Clone, Copy)]
pub(crate) struct Sampling {
    is_idle: bool,
    is_spaced: bool,
}

/// Latencies are logarithms of seconds.
pub(crate) struct Baseline {
    latency: f64,
    /// Estimated from the differences of successive inflations, which a queue hardly changes.
    variance: f64,
    last_inflation: f64,
    sample_count: f64,
    /// The evidence that the true value is higher, and that it is lower.
    shift_sums: [f64; 2],
    next_spaced_at: Instant,
}

fn compute_log_latency(latency: Duration) -> f64 {
    latency.as_secs_f64().max(LATENCY_FLOOR_S).ln()
}

pub(crate) fn is_calibrating(unix_time_ms: u64) -> bool {
    unix_time_ms % CALIBRATION_PERIOD_MS < DRAINED_PHASE_MS.end
}

pub(crate) fn is_drained(unix_time_ms: u64) -> bool {
    DRAINED_PHASE_MS.contains(&(unix_time_ms % CALIBRATION_PERIOD_MS))
}

impl Baseline {
    pub fn new() -> Self {
        Self {
            latency: 0.05_f64.ln(),
            variance: REFERENCE_VARIANCE,
            last_inflation: 0.0,
            sample_count: 0.0,
            shift_sums: [0.0; 2],
            next_spaced_at: Instant::now(),
        }
    }

    pub fn is_established(&self) -> bool {
        self.sample_count >= MAXIMUM_SAMPLE_COUNT / 2.0
    }

    /// Returns whether the baseline is exact enough to detect a long queue.
    pub fn has_estimate(&self) -> bool {
        self.sample_count >= MAXIMUM_SAMPLE_COUNT / 8.0
    }

    /// Returns the geometric mean of idle first-byte latency.
    pub fn get_latency_s(&self) -> f64 {
        self.latency.exp()
    }

    /// Returns the logarithm of `latency` over the baseline.
    pub fn compute_inflation(&self, latency: Duration) -> f64 {
        (compute_log_latency(latency) - self.latency).clamp(-INFLATION_LIMIT, INFLATION_LIMIT)
    }

    /// Classifies a read that is sent now. In a failover's burst it neither changes nor discards an
    /// established baseline, as a new one would include the queue.
    pub fn plan_sampling(&mut self, is_link_idle: bool, is_failover_burst: bool) -> Sampling {
        let is_spaced = !is_failover_burst && Instant::now() >= self.next_spaced_at;
        if is_spaced {
            self.next_spaced_at = Instant::now() + RECENT_SPACING;
        }
        let is_idle = (is_link_idle && !is_failover_burst) || !self.is_established();
        Sampling { is_idle, is_spaced }
    }

    /// Returns true if the samples contradict the baseline, which is then learned again.
    pub fn record_latency(&mut self, latency: Duration, sampling: Sampling) -> bool {
        if self.sample_count == 0.0 {
            self.latency = compute_log_latency(latency);
        }
        let inflation = self.compute_inflation(latency);
        if sampling.is_idle {
            self.sample_count = (self.sample_count + 1.0).min(MAXIMUM_SAMPLE_COUNT);
            self.latency += inflation / self.sample_count;
            metrics::gauge!("pagefill_store_baseline_latency_seconds").set(self.get_latency_s());
        }
        if sampling.is_spaced {
            let difference = inflation - std::mem::replace(&mut self.last_inflation, inflation);
            self.variance += (difference.powi(2) / 2.0 - self.variance) * VARIANCE_SAMPLE_WEIGHT;
        }
        if sampling.is_spaced && self.is_established() {
            let [higher, lower] = &mut self.shift_sums;
            // A queue only adds latency, so any read can show that the baseline is too high.
            *lower = (*lower - inflation - SHIFT_ALLOWANCE).max(0.0);
            if sampling.is_idle {
                *higher = (*higher + inflation - SHIFT_ALLOWANCE).max(0.0);
            }
        }
        let threshold = SHIFT_THRESHOLD * (self.variance / REFERENCE_VARIANCE).max(1.0);
        let has_shifted = self.shift_sums.iter().any(|sum| *sum > threshold);
        if has_shifted {
            *self = Self::new();
        }
        has_shifted
    }
}
