//! The progress of a long, untimed step.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    description: &'static str,
    total_count: usize,
    started_at: Instant,
    /// The number of finished steps, and the time of the last log line.
    state: Mutex<(usize, Instant)>,
}

impl Progress {
    pub fn new(description: &'static str, total_count: usize) -> Self {
        Self {
            description,
            total_count,
            started_at: Instant::now(),
            state: Mutex::new((0, Instant::now())),
        }
    }

    pub fn count_step(&self) {
        let (count, logged_at) = &mut *self.state.lock();
        *count += 1;
        if logged_at.elapsed() >= LOG_INTERVAL {
            *logged_at = Instant::now();
            let remaining_ratio = self.total_count.saturating_sub(*count) as f64 / *count as f64;
            tracing::info!(
                "{}: {count} of {}, about {:.0} s remain",
                self.description,
                self.total_count,
                self.started_at.elapsed().as_secs_f64() * remaining_ratio
            );
        }
    }
}
