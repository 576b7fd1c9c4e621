//! Bounds the CPU time of a pass of run-ahead, and ends it with its request.
//!
//! The step budget alone cannot, as a step may take any time. The timer reads the CPU clock only once
//! tokio's clock has advanced, so it never ends a pass in a simulation.

use std::{sync::Arc, time::Duration};

use pagefill_runtime::read_thread_cpu_time;
use pagefill_sql::Pacer;
use parking_lot::Mutex;
use tokio::time::Instant;

const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// A placeholder can make a recursive query endless, and each of its steps slower than the last.
const MAX_CPU_TIME_AFTER_MISS: Duration = Duration::from_millis(100);
/// A shorter pass does not queue for a core. Its request pays for it afterwards.
const MAX_UNPACED_CPU_TIME: Duration = Duration::from_millis(10);

/// Takes the CPU time of the pass so far. It runs in SQLite's allocator too, and must not block.
pub(crate) type PassStopCondition = Box<dyn Fn(Duration) -> bool + Send + Sync>;

/// Ties a pass to its request.
#[derive(Default)]
pub(crate) struct PassControl {
    /// That of the statement on whose thread the pass runs.
    pub pacer: Option<Arc<dyn Pacer>>,
    pub should_stop: Option<PassStopCondition>,
}

struct State {
    next_check: Instant,
    /// As of the latest check.
    cpu_time: Duration,
    /// `cpu_time` at the latest new miss.
    miss_cpu_time: Option<Duration>,
    is_expired: bool,
}

/// Belongs to the thread that has started it.
pub(crate) struct PassTimer {
    control: PassControl,
    initial_cpu_time: Duration,
    max_cpu_time: Duration,
    state: Mutex<State>,
}

impl PassTimer {
    pub fn start(max_cpu_time: Duration, control: PassControl) -> Arc<Self> {
        let state = State {
            next_check: Instant::now() + CHECK_INTERVAL,
            cpu_time: Duration::ZERO,
            miss_cpu_time: None,
            is_expired: false,
        };
        Arc::new(Self {
            control,
            initial_cpu_time: read_thread_cpu_time(),
            max_cpu_time,
            state: state.into(),
        })
    }

    pub fn record_miss(&self) {
        let mut state = self.state.lock();
        state.miss_cpu_time = Some(state.cpu_time);
    }

    /// Returns true, from then on, once the pass must end. It never blocks.
    pub fn check_expiry(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if !state.is_expired && now >= state.next_check {
            let cpu_time = read_thread_cpu_time() - self.initial_cpu_time;
            (state.cpu_time, state.next_check) = (cpu_time, now + CHECK_INTERVAL);
            let PassControl { pacer, should_stop } = &self.control;
            state.is_expired = cpu_time > self.max_cpu_time
                || (state.miss_cpu_time)
                    .is_some_and(|time| cpu_time - time > MAX_CPU_TIME_AFTER_MISS)
                || pacer.as_ref().is_some_and(|pacer| pacer.is_stopped())
                || (should_stop.as_ref()).is_some_and(|should_stop| should_stop(cpu_time));
        }
        state.is_expired
    }

    /// Like `check_expiry`, but a long pass first waits for a core and for its tenant's CPU quota.
    pub fn pace_and_check_expiry(&self) -> bool {
        if let Some(pacer) = &self.control.pacer
            && self.state.lock().cpu_time > MAX_UNPACED_CPU_TIME
            && !pacer.pace()
        {
            self.state.lock().is_expired = true;
        }
        self.check_expiry()
    }

    /// Releases the core of the pass. Returns its CPU time if it has expired.
    pub fn finish_pass(&self) -> Option<Duration> {
        (self.control.pacer.iter()).for_each(|pacer| pacer.release_core());
        let state = self.state.lock();
        state.is_expired.then_some(state.cpu_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uses `cpu_time`, advances the paused clock by `elapsed_time`, and checks `timer`.
    async fn check_after(timer: &PassTimer, cpu_time: Duration, elapsed_time: Duration) -> bool {
        let end_time = read_thread_cpu_time() + cpu_time;
        while read_thread_cpu_time() <= end_time {}
        tokio::time::advance(elapsed_time).await;
        timer.check_expiry()
    }

    #[tokio::test(start_paused = true)]
    async fn timer_expires_only_once_the_clock_has_advanced() {
        let timer = PassTimer::start(CHECK_INTERVAL, PassControl::default());
        assert!(!check_after(&timer, 2 * CHECK_INTERVAL, Duration::ZERO).await);
        assert!(check_after(&timer, Duration::ZERO, CHECK_INTERVAL).await);
    }

    #[tokio::test(start_paused = true)]
    async fn each_new_miss_extends_the_pass() {
        let timer = PassTimer::start(Duration::MAX, PassControl::default());
        assert!(!check_after(&timer, MAX_CPU_TIME_AFTER_MISS, CHECK_INTERVAL).await);
        for _ in 0..3 {
            timer.record_miss();
            assert!(!check_after(&timer, MAX_CPU_TIME_AFTER_MISS / 2, CHECK_INTERVAL).await);
        }
        assert!(check_after(&timer, MAX_CPU_TIME_AFTER_MISS / 2, CHECK_INTERVAL).await);
    }
}
