//! The first-byte latency of idle links, against which queueing delay is measured.
//!
//! Latency measured under load includes the queue that other servers maintain. A baseline learned
//! from it rises, its server builds a longer queue, and so on without bound. So all servers halve
//! their windows during the same short calibration interval of the store's clock, and an exact
//! baseline follows only that interval. A queue only adds latency, so any read can lower it.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

const CALIBRATION_PERIOD_MS: u64 = 5000;
/// The part of the period in which windows are halved and their queue has drained.
const DRAINED_PHASE_MS: Range<u64> = 100..300;
/// The baseline is the mean of about this many samples. With so many, it follows only calibrations.
const MAXIMUM_SAMPLE_COUNT: f64 = 256.0;
/// With fewer, any sample counts.
const ESTABLISHED_SAMPLE_COUNT: f64 = 64.0;
/// So many detect a long queue.
const ROUGH_SAMPLE_COUNT: f64 = 16.0;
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
/// Other servers' fills explain this much inflation outside a calibration.
const FILL_INFLATION: f64 = 0.25;
const VARIANCE_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// The replies to a burst arrive in order of latency, so those sums take requests this far apart.
const RECENT_SPACING: Duration = Duration::from_millis(4);

/// What may have delayed a read, as far as this server knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkLoad {
    /// Nothing: it is sent during a calibration.
    Drained,
    /// The fills of other servers.
    Remote,
    /// This server's own reads, or the misses of a failover.
    Busy,
}

/// What the latency of a read says about idle links, as decided when the read is sent.
#[derive(Clone, Copy)]
pub(crate) struct Sampling {
    load: LinkLoad,
    /// Whether it enters the mean. Deciding that at the reply would favour fast replies.
    is_counted: bool,
    is_spaced: bool,
}

/// The evidence that the baseline is wrong in one direction.
#[derive(Default)]
struct ShiftDetector {
    sum: f64,
    sample_count: f64,
}

impl ShiftDetector {
    /// Returns a lower bound on the error, once the evidence exceeds `threshold`.
    fn record_deviation(&mut self, deviation: f64, threshold: f64) -> Option<f64> {
        self.sum += deviation - SHIFT_ALLOWANCE;
        self.sample_count += 1.0;
        if self.sum <= 0.0 {
            *self = Self::default();
        }
        (self.sum > threshold)
            .then(|| self.sum / self.sample_count - (REFERENCE_VARIANCE / self.sample_count).sqrt())
    }
}

#[derive(Default)]
struct ShiftDetectors {
    higher: ShiftDetector,
    lower: ShiftDetector,
    /// Between calibrations, the queue that a high baseline allows would cancel this evidence.
    lower_when_drained: ShiftDetector,
}

/// Latencies are logarithms of seconds.
pub(crate) struct Baseline {
    latency: f64,
    /// Estimated from the differences of successive inflations, which a queue hardly changes.
    variance: f64,
    last_inflation: f64,
    sample_count: f64,
    /// An upper bound from the samples that discarded the previous baseline. Without it, the new
    /// one would include the queue that other servers still maintain.
    ceiling: Option<f64>,
    detectors: ShiftDetectors,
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
            ceiling: None,
            detectors: ShiftDetectors::default(),
            next_spaced_at: Instant::now(),
        }
    }

    pub fn is_established(&self) -> bool {
        self.sample_count >= ESTABLISHED_SAMPLE_COUNT
    }

    /// Returns whether the baseline is exact enough to detect a long queue.
    pub fn has_estimate(&self) -> bool {
        self.sample_count >= ROUGH_SAMPLE_COUNT || self.ceiling.is_some()
    }

    /// Returns the geometric mean of idle first-byte latency.
    pub fn get_latency_s(&self) -> f64 {
        self.latency.exp()
    }

    /// Returns the logarithm of `latency` over the baseline.
    pub fn compute_inflation(&self, latency: Duration) -> f64 {
        (compute_log_latency(latency) - self.latency).clamp(-INFLATION_LIMIT, INFLATION_LIMIT)
    }

    /// Classifies a read that is sent now.
    pub fn plan_sampling(&mut self, load: LinkLoad) -> Sampling {
        let is_spaced = Instant::now() >= self.next_spaced_at;
        if is_spaced {
            self.next_spaced_at = Instant::now() + RECENT_SPACING;
        }
        let is_counted = match load {
            LinkLoad::Drained => true,
            LinkLoad::Remote => self.sample_count < MAXIMUM_SAMPLE_COUNT,
            LinkLoad::Busy => !self.is_established(),
        };
        Sampling {
            load,
            is_counted,
            is_spaced,
        }
    }

    /// Returns a new baseline, if the samples up to this one prove that this one is wrong.
    fn detect_shift(&mut self, latency: Duration, load: LinkLoad) -> Option<Self> {
        let threshold = SHIFT_THRESHOLD * (self.variance / REFERENCE_VARIANCE).max(1.0);
        // Latency has no long tail below the baseline.
        let inflation = (compute_log_latency(latency) - self.latency).min(INFLATION_LIMIT);
        let detectors = &mut self.detectors;
        let mut fall = detectors.lower.record_deviation(-inflation, threshold);
        let rise = match load {
            LinkLoad::Drained => {
                fall =
                    fall.or((detectors.lower_when_drained).record_deviation(-inflation, threshold));
                detectors.higher.record_deviation(inflation, threshold)
            }
            LinkLoad::Remote => {
                (detectors.higher).record_deviation(inflation - FILL_INFLATION, threshold)
            }
            LinkLoad::Busy => None,
        };
        let create_lower_baseline = |fall| Self {
            latency: self.latency - fall,
            sample_count: 1.0,
            ceiling: Some(self.latency - fall),
            ..Self::new()
        };
        (fall.map(create_lower_baseline)).or_else(|| rise.map(|_| Self::new()))
    }

    /// Returns true if the samples contradict the baseline, which is then learned again.
    pub fn record_latency(&mut self, latency: Duration, sampling: Sampling) -> bool {
        if self.sample_count == 0.0 {
            self.latency = compute_log_latency(latency);
        }
        let inflation = self.compute_inflation(latency);
        if sampling.is_counted {
            self.sample_count = (self.sample_count + 1.0).min(MAXIMUM_SAMPLE_COUNT);
            self.latency += inflation / self.sample_count;
            match (sampling.load, &mut self.ceiling) {
                (LinkLoad::Drained, Some(ceiling)) => *ceiling = ceiling.max(self.latency),
                (_, Some(ceiling)) => self.latency = self.latency.min(*ceiling),
                (_, None) => {}
            }
            metrics::gauge!("pagefill_store_baseline_latency_seconds").set(self.get_latency_s());
        }
        if !sampling.is_spaced {
            return false;
        }
        let difference = inflation - std::mem::replace(&mut self.last_inflation, inflation);
        self.variance += (difference.powi(2) / 2.0 - self.variance) * VARIANCE_SAMPLE_WEIGHT;
        if self.has_estimate()
            && let Some(baseline) = self.detect_shift(latency, sampling.load)
        {
            *self = baseline;
            return true;
        }
        false
    }
}
