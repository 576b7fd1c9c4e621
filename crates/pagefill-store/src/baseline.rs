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
/// The recent minimum latency covers between one and two of these intervals.
const MINIMUM_INTERVAL: Duration = Duration::from_secs(5);
/// The ceiling's allowance for the noise of the lowest baseline, and its rise in each interval.
const CEILING_MARGIN: f64 = 0.08;
const CEILING_DRIFT: f64 = 0.003;

/// The baseline is at most this far above the recent minimum, whatever it was learned under.
const MAXIMUM_EXCESS_OVER_MINIMUM: f64 = 1.4;
/// A sample this far above the recent minimum met a queue, and says nothing about idle links.
const QUEUED_EXCESS_OVER_MINIMUM: f64 = 2.2;
/// Runs of these lengths are compared with the baseline. A short one corrects a large error soon.
const RUN_LENGTHS: [f64; 3] = [4.0, 16.0, 64.0];
/// About four standard deviations of one sample on a long-tailed store.
const RUN_MARGIN: f64 = 1.6;
/// The replies to a burst arrive in order of latency, so a run takes requests this far apart.
const RUN_SPACING: Duration = Duration::from_millis(4);

/// What else a server is reading.
#[derive(Clone, Copy)]
pub(crate) enum Load {
    /// Other servers may have a queue, which raises the baseline no higher than its ceiling.
    Idle,
    /// Reads that calibration slows down.
    Background,
    /// Enough other bytes to build a queue.
    Foreground,
}

/// What the latency of a read says about idle links, as decided when the read is sent.
#[derive(Clone, Copy)]
pub(crate) struct Sampling {
    /// No queue is expected, so the latency is a sample of the baseline.
    is_idle: bool,
    is_in_run: bool,
}

/// An upper bound on the baseline, for queues that outlast the calibration interval.
///
/// A slower store raises the minimum latency as well, and a queue that is sometimes empty does not.
/// So the baseline may exceed its lowest value only as far as the minimum has risen. All values are
/// logarithms of seconds.
struct Ceiling {
    lowest_baseline: f64,
    lowest_sample: f64,
    /// The minimum of the previous interval and of the current one.
    recent_minima: [f64; 2],
    interval_start: Instant,
}

impl Ceiling {
    fn get_recent_minimum(&self) -> f64 {
        self.recent_minima[0].min(self.recent_minima[1])
    }

    fn get_log_latency(&self) -> f64 {
        let minimum = self.get_recent_minimum();
        let rise = (minimum - self.lowest_sample).max(0.0);
        (self.lowest_baseline + CEILING_MARGIN + rise).min(minimum + MAXIMUM_EXCESS_OVER_MINIMUM)
    }
}

pub(crate) struct Baseline {
    origin: Instant,
    clock_at_origin: Duration,
    log_latency: f64,
    /// The number of samples that `log_latency` is the mean of.
    sample_count: f64,
    /// The sum and count of the inflations since the last test for a shift.
    batch: (f64, f64),
    ceiling: Ceiling,
    /// The sum and count of the logarithms in the current run of each length.
    runs: [(f64, f64); RUN_LENGTHS.len()],
    next_run_sample_at: Instant,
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
            runs: Default::default(),
            next_run_sample_at: Instant::now(),
            ceiling: Ceiling {
                lowest_baseline: f64::INFINITY,
                lowest_sample: f64::INFINITY,
                recent_minima: [f64::INFINITY; 2],
                interval_start: Instant::now(),
            },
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
        self.get_log_latency().exp()
    }

    fn get_log_latency(&self) -> f64 {
        self.log_latency.min(self.ceiling.get_log_latency())
    }

    pub fn is_precise(&self) -> bool {
        self.sample_count >= MAXIMUM_SAMPLE_COUNT
    }

    pub fn is_calibrating(&self, now: Instant) -> bool {
        self.get_phase_ms(now) < CALIBRATION_END_MS
    }

    /// Classifies a read that is sent at `now`, beside `load` from this server.
    pub fn plan_sampling(&mut self, now: Instant, load: Load) -> Sampling {
        let is_in_run = now >= self.next_run_sample_at;
        if is_in_run {
            self.next_run_sample_at = now + RUN_SPACING;
        }
        let is_drained = (DRAIN_END_MS..CALIBRATION_END_MS).contains(&self.get_phase_ms(now));
        let is_idle = match load {
            Load::Foreground => false,
            Load::Background => is_drained || !self.is_established(),
            Load::Idle => true,
        };
        Sampling { is_idle, is_in_run }
    }

    /// Returns the logarithm of `latency` over the baseline.
    pub fn compute_inflation(&self, latency: Duration) -> f64 {
        compute_inflation_over(self.get_log_latency(), latency)
    }

    /// Applies the first-byte latency of any read.
    pub fn record_latency(&mut self, latency: Duration, sampling: Sampling) {
        self.record_minimum(latency, Instant::now());
        if sampling.is_in_run {
            self.record_run_sample(latency);
        }
        let excess = compute_log_latency(latency) - self.ceiling.get_recent_minimum();
        if sampling.is_idle && excess < QUEUED_EXCESS_OVER_MINIMUM {
            self.record_sample(latency);
        }
        metrics::gauge!("pagefill_store_baseline_latency_seconds").set(self.get_latency());
    }

    /// A queue only adds latency. So a run of any reads that is significantly faster than the
    /// baseline shows that the baseline was learned behind a queue, and replaces it.
    fn record_run_sample(&mut self, latency: Duration) {
        for (run, length) in self.runs.iter_mut().zip(RUN_LENGTHS) {
            *run = (run.0 + compute_log_latency(latency), run.1 + 1.0);
            if run.1 == length {
                let mean = std::mem::take(run).0 / length;
                if mean + RUN_MARGIN / length.sqrt() < self.log_latency {
                    (self.log_latency, self.sample_count) = (mean, length);
                    self.batch = (0.0, 0.0);
                }
            }
        }
    }

    fn record_minimum(&mut self, latency: Duration, now: Instant) {
        let (ceiling, log_latency) = (&mut self.ceiling, compute_log_latency(latency));
        if now - ceiling.interval_start > MINIMUM_INTERVAL {
            ceiling.recent_minima = [ceiling.recent_minima[1], f64::INFINITY];
            ceiling.interval_start = now;
            ceiling.lowest_baseline += CEILING_DRIFT;
        }
        ceiling.recent_minima[1] = ceiling.recent_minima[1].min(log_latency);
        ceiling.lowest_sample = ceiling.lowest_sample.min(log_latency);
    }

    fn record_sample(&mut self, latency: Duration) {
        if self.sample_count == 0.0 {
            self.log_latency = compute_log_latency(latency);
        }
        let inflation = compute_inflation_over(self.log_latency, latency);
        if self.is_precise() {
            self.batch = (self.batch.0 + inflation, self.batch.1 + 1.0);
        }
        self.sample_count = (self.sample_count + 1.0).min(MAXIMUM_SAMPLE_COUNT);
        self.log_latency += inflation / self.sample_count;
        if self.is_precise() {
            self.ceiling.lowest_baseline = self.ceiling.lowest_baseline.min(self.log_latency);
        }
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

fn compute_inflation_over(log_baseline: f64, latency: Duration) -> f64 {
    (compute_log_latency(latency) - log_baseline).clamp(-INFLATION_LIMIT, INFLATION_LIMIT)
}
