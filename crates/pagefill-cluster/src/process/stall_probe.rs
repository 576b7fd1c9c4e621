//! Measures the stalls of the thread that answers pings. Ping replies report them, so that no peer
//! has to learn them from a false failover. See `journal/stalling-servers.md`.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::{placement::StallReport, process::Process};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// A report covers `PERIOD_COUNT` periods of this many samples, or about one minute.
const SAMPLES_PER_PERIOD: u32 = 200;
const PERIOD_COUNT: usize = 12;
/// A longer delay counts as this in the mean, so that one pause of the process hardly moves it.
const MAX_MEAN_SAMPLE: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Period {
    sample_count: u32,
    total_delay: Duration,
    longest_delay: Duration,
}

/// The newest period is first.
#[derive(Default)]
pub(crate) struct StallHistory(VecDeque<Period>);

impl StallHistory {
    /// Records that a timer was late by `delay`.
    pub fn record_delay(&mut self, delay: Duration) {
        if (self.0.front()).is_none_or(|period| period.sample_count == SAMPLES_PER_PERIOD) {
            self.0.truncate(PERIOD_COUNT - 1);
            self.0.push_front(Period::default());
        }
        let period = &mut self.0[0];
        period.sample_count += 1;
        period.total_delay += delay.min(MAX_MEAN_SAMPLE);
        period.longest_delay = period.longest_delay.max(delay);
    }

    pub fn create_report(&self) -> StallReport {
        let (mut longest_stall, mut recurring_stall) = (Duration::ZERO, Duration::ZERO);
        for period in &self.0 {
            recurring_stall = recurring_stall.max(period.longest_delay.min(longest_stall));
            longest_stall = longest_stall.max(period.longest_delay);
        }
        let sample_count: u32 = self.0.iter().map(|period| period.sample_count).sum();
        let total_delay: Duration = self.0.iter().map(|period| period.total_delay).sum();
        StallReport {
            recurring_stall,
            mean_delay: total_delay / sample_count.max(1),
        }
    }
}

impl Process {
    /// Must run on the runtime that answers pings.
    pub async fn run_stall_probe(self: Arc<Self>) {
        loop {
            let due_at = Instant::now() + SAMPLE_INTERVAL;
            sleep_until(due_at).await;
            self.stall_history.lock().record_delay(due_at.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one period with a single stall, and returns the recurring stall in milliseconds.
    fn record_period(history: &mut StallHistory, stall_ms: u64) -> u128 {
        history.record_delay(Duration::from_millis(stall_ms));
        (1..SAMPLES_PER_PERIOD).for_each(|_| history.record_delay(Duration::ZERO));
        history.create_report().recurring_stall.as_millis()
    }

    #[test]
    fn stall_counts_once_it_recurs_and_until_it_leaves_the_history() {
        let mut history = StallHistory::default();
        assert_eq!(history.create_report(), StallReport::default());
        assert_eq!(record_period(&mut history, 7000), 0);
        assert_eq!(record_period(&mut history, 150), 150);
        assert_eq!(history.create_report().mean_delay.as_micros(), 1000);
        for _ in 2..PERIOD_COUNT {
            assert_eq!(record_period(&mut history, 2), 150);
        }
        assert_eq!(record_period(&mut history, 2), 2);
    }
}
