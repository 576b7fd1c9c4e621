//! Keeps long-running SQL to half of the cores, so that it cannot delay other tenants' short requests.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A request runs this many progress callbacks, roughly 100 ms, before it is paced.
const UNPACED_STEP_COUNT: u64 = 40_000;
const STEPS_PER_SLICE: u64 = 1000;
/// Unused time carries over this far, so that a request never waits while its share is free.
const MAX_CREDIT: Duration = Duration::from_millis(20);

static SCHEDULE: LazyLock<Mutex<Schedule>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
    Mutex::new(Schedule {
        core_count: core_count.div_ceil(2),
        busy_until: Instant::now(),
    })
});

/// The CPU time that paced requests have used, laid end to end over `core_count` cores.
struct Schedule {
    core_count: u32,
    busy_until: Instant,
}

impl Schedule {
    /// Returns how long a request that has just used `cpu_time` must wait.
    fn charge(&mut self, cpu_time: Duration, now: Instant) -> Duration {
        let earliest_start = now.checked_sub(MAX_CREDIT).unwrap_or(now);
        self.busy_until = self.busy_until.max(earliest_start) + cpu_time / self.core_count;
        self.busy_until - now
    }
}

/// The progress of one request, which runs on one thread.
#[derive(Default)]
pub(crate) struct Pacer {
    pub step_count: u64,
    slice_start: Option<Duration>,
}

impl Pacer {
    /// Counts one progress callback, and sleeps if long requests are over their share.
    pub fn take_step(&mut self) {
        self.step_count += 1;
        if self.step_count >= UNPACED_STEP_COUNT && self.step_count.is_multiple_of(STEPS_PER_SLICE)
        {
            // Thread CPU time leaves out waits for missing pages.
            let cpu_time =
                Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            if let Some(start) = self.slice_start.replace(cpu_time) {
                let delay = SCHEDULE
                    .lock()
                    .charge(cpu_time.saturating_sub(start), Instant::now());
                std::thread::sleep(delay);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_delays_only_requests_beyond_its_cores() {
        let (start, slice) = (Instant::now(), Duration::from_millis(4));
        let measure_delay = |request_count| {
            let mut schedule = Schedule {
                core_count: 2,
                busy_until: start,
            };
            let charges = (1..=100)
                .flat_map(|round| std::iter::repeat_n(start + slice * round, request_count));
            charges.map(|now| schedule.charge(slice, now)).max()
        };
        assert_eq!(measure_delay(2), Some(Duration::ZERO));
        assert_eq!(measure_delay(4), Some(100 * slice));
    }
}
