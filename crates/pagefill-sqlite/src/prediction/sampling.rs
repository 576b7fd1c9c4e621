//! Chooses the requests to learn from. They come in periods, as a rule needs consecutive statements.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

const MIN_PERIOD_LENGTH: i64 = 256;
const MAX_PERIOD_LENGTH: i64 = 4096;
/// With many clients, one sequence spans many requests.
const MIN_PERIOD_DURATION: Duration = Duration::from_millis(100);
/// The requests that are skipped for each observed one. It grows while no new shape appears.
const SKIP_FACTORS: [i64; 3] = [4, 16, 64];

#[derive(Default)]
struct Period {
    started_at: Option<Instant>,
    request_count: i64,
    /// The periods since the last new shape.
    stable_count: usize,
}

#[derive(Default)]
pub(super) struct Sampler {
    skip_count: AtomicI64,
    period: Mutex<Period>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Sample {
    Skipped,
    Observed,
    /// The request is skipped, and is the first after a period.
    PeriodEnded,
}

impl Sampler {
    pub fn sample_request(&self) -> Sample {
        if self.skip_count.fetch_sub(1, Relaxed) > 0 {
            return Sample::Skipped;
        }
        let mut period = self.period.lock();
        let duration = period.started_at.get_or_insert_with(Instant::now).elapsed();
        let length = match duration < MIN_PERIOD_DURATION {
            true => MAX_PERIOD_LENGTH,
            false => MIN_PERIOD_LENGTH,
        };
        if period.request_count < length {
            period.request_count += 1;
            return Sample::Observed;
        }
        let factor = SKIP_FACTORS[period.stable_count.min(SKIP_FACTORS.len() - 1)];
        self.skip_count
            .store(factor * period.request_count, Relaxed);
        *period = Period {
            stable_count: period.stable_count + 1,
            ..Period::default()
        };
        Sample::PeriodEnded
    }

    /// Extends the period, as the rest of a new sequence is about to follow.
    pub fn record_new_shape(&self) {
        *self.period.lock() = Period::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stable_workload_is_observed_in_under_3_percent_of_its_requests() {
        let sampler = Sampler::default();
        let samples = (0..2_000_000).map(|_| sampler.sample_request());
        let count = samples.filter(|sample| *sample == Sample::Observed).count();
        assert!((25_000..60_000).contains(&count), "{count}");
    }
}
