//! Lets the server share the CPU among running statements, and stop one that nobody waits for.

use std::sync::Arc;
use std::time::{Duration, Instant};

/// Progress callbacks between two calls of [`Pacer::pace`], which is some tens of microseconds.
pub(crate) const STEPS_PER_PACE: u64 = 8;
/// A progress callback or a statement this long after the last call of [`Pacer::pace`] calls it at once.
const MAX_PACE_INTERVAL: Duration = Duration::from_millis(25);

/// The default of [`Pacer::get_cancellation_cause`].
pub const CANCELLATION_CAUSE: &str = "an operator has cancelled the statement";

#[derive(Clone, Copy, Debug)]
pub enum PageAccess {
    Read,
    Write,
}

/// Controls one request on a blocking thread.
pub trait Pacer: Send + Sync {
    /// May block until the request has a core. Returns false, from then on, if it must stop.
    fn pace(&self) -> bool;
    /// Returns whether slow instructions cause more calls of [`Pacer::pace`] than their count does.
    fn is_paced_by_time(&self) -> bool {
        false
    }
    /// Called before the request waits for something else than the CPU.
    fn release_core(&self);
    /// Returns false if the request must not commit. After true, it is never stopped.
    fn begin_commit(&self) -> bool;
    /// Called before each statement that has the timeout of a schema change.
    fn begin_schema_change(&self, _sql: &str) {}
    /// Called for each page that a write transaction reads from its file or writes to it.
    fn count_page(&self, _access: PageAccess) {}
    /// Returns whether the request has been cancelled. Unlike other stops, that fails its
    /// statements one by one, also after a commit.
    fn is_cancelled(&self) -> bool {
        false
    }
    /// Returns the cause in the error of a statement for which [`Pacer::is_cancelled`] holds.
    fn get_cancellation_cause(&self) -> &'static str {
        CANCELLATION_CAUSE
    }
    /// Returns whether no further statement may start. It never blocks.
    fn is_stopped(&self) -> bool {
        self.is_cancelled()
    }
}

/// The progress of one request, which runs on one thread.
#[derive(Default)]
pub(crate) struct Progress {
    pub step_count: u64,
    pub pacer: Option<Arc<dyn Pacer>>,
    /// When the request's first statement began, or its last call of [`Pacer::pace`] ended.
    paced_at: Option<Instant>,
    is_stopped: bool,
}

impl Progress {
    pub fn reset_steps(&mut self) {
        (self.step_count, self.paced_at, self.is_stopped) = (0, None, false);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped || (self.pacer.as_ref()).is_some_and(|pacer| pacer.is_stopped())
    }

    /// Called at the time `now` before each statement, since a short one has no progress callback.
    /// Returns the time after a possible wait.
    pub fn begin_statement(&mut self, mut now: Instant) -> Instant {
        if now >= *self.paced_at.get_or_insert(now) + MAX_PACE_INTERVAL
            && let Some(pacer) = (self.pacer.as_ref()).filter(|pacer| pacer.is_paced_by_time())
        {
            // The next check of `Pacer::is_stopped` or `Pacer::begin_commit` reports a stop.
            pacer.pace();
            now = now.max(Instant::now());
            self.paced_at = Some(now);
        }
        now
    }

    /// Counts one progress callback at the time `now`, which it updates after a possible wait.
    /// Returns false if the request must stop.
    pub fn take_step(&mut self, now: &mut Option<Instant>) -> bool {
        self.step_count += 1;
        let is_overdue = (now.zip(self.paced_at))
            .is_some_and(|(now, paced_at)| now >= paced_at + MAX_PACE_INTERVAL);
        if let Some(pacer) = &self.pacer
            && (self.step_count.is_multiple_of(STEPS_PER_PACE)
                || is_overdue && pacer.is_paced_by_time())
        {
            self.is_stopped = !pacer.pace();
            *now = now.map(|now| now.max(Instant::now()));
            self.paced_at = *now;
        }
        !self.is_stopped
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[derive(Default)]
    struct CountingPacer(AtomicU32);

    impl Pacer for CountingPacer {
        fn pace(&self) -> bool {
            self.0.fetch_add(1, Relaxed);
            true
        }

        fn is_paced_by_time(&self) -> bool {
            true
        }

        fn release_core(&self) {}

        fn begin_commit(&self) -> bool {
            true
        }
    }

    #[test]
    fn each_slow_step_is_paced_and_every_eighth_fast_step() {
        for (step_time, expected_pace_count) in
            [(Duration::from_micros(5), 2), (MAX_PACE_INTERVAL, 16)]
        {
            // A start in the future keeps the real clock from affecting the result.
            let start = Instant::now() + Duration::from_secs(3600);
            let pacer = Arc::new(CountingPacer::default());
            let mut progress = Progress {
                pacer: Some(pacer.clone()),
                paced_at: Some(start),
                ..Progress::default()
            };
            assert!((1..=16).all(|index| progress.take_step(&mut Some(start + index * step_time))));
            assert_eq!(pacer.0.load(Relaxed), expected_pace_count, "{step_time:?}");
        }
    }

    #[test]
    fn statements_without_steps_are_paced_once_in_each_interval() {
        let start = Instant::now() + Duration::from_secs(3600);
        let pacer = Arc::new(CountingPacer::default());
        let mut progress = Progress {
            pacer: Some(pacer.clone()),
            ..Progress::default()
        };
        for index in 0..=15 {
            progress.begin_statement(start + index * MAX_PACE_INTERVAL / 5);
        }
        assert_eq!(pacer.0.load(Relaxed), 3);
        progress.reset_steps();
        progress.begin_statement(start + Duration::from_secs(1));
        assert_eq!(pacer.0.load(Relaxed), 3);
    }
}
