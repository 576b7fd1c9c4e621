//! Whether a server's requests wait for the CPU, so that background work uses only what they leave.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// The pressure is high while either mean delay exceeds this.
const MAX_DELAY: Duration = Duration::from_millis(4);
/// A longer sample counts as this, so that the pressure ends soon after a pause of the process.
const MAX_SAMPLE: Duration = Duration::from_millis(250);
/// Under high pressure, one waiter proceeds in each such interval.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// When the pressure ends, the waiters proceed this far apart, as all at once would restore it.
const RELEASE_INTERVAL: Duration = Duration::from_millis(1);

const FAILOVER_BURST_DURATION: Duration = Duration::from_millis(300);

/// A request that has waited this long for the CPU shows an overload, which is assumed for `OVERLOAD_DURATION`.
const MIN_OVERLOAD_WAIT: Duration = Duration::from_millis(200);
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// An overload slows background reads only for this long after a peer's failure. Fills may be what ends it.
const RECOVERY_DURATION: Duration = Duration::from_secs(30);
const OVERLOAD_RATE_DIVISOR: f64 = 8.0;

/// A moving mean in microseconds. It has one writer.
#[derive(Debug, Default)]
struct MeanDelay(AtomicU64);

impl MeanDelay {
    fn get_mean(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    fn record_sample(&self, delay: Duration) {
        let mean = (3 * self.get_mean() + delay.min(MAX_SAMPLE)) / 4;
        self.0.store(mean.as_micros() as u64, Relaxed);
    }
}

/// The server's scheduler records the samples. Without any, the pressure is never high.
#[derive(Debug, Default)]
pub struct CpuPressure {
    task_delay: MeanDelay,
    queue_delay: MeanDelay,
    peer_failed_at: parking_lot::Mutex<Option<Instant>>,
    overloaded_at: parking_lot::Mutex<Option<Instant>>,
    /// Its holder is the first waiter.
    queue: Mutex<()>,
}

impl CpuPressure {
    /// Records how long a ready task has waited for the async runtime or for a core.
    pub fn record_delay(&self, delay: Duration) {
        self.task_delay.record_sample(delay);
    }

    /// Records how long requests have waited in the scheduler's queues for the CPU.
    pub fn record_queue_delay(&self, delay: Duration) {
        self.queue_delay.record_sample(delay);
    }

    /// Records the longest wait of a request for any kind of CPU time since the last call.
    pub fn record_longest_wait(&self, wait: Duration) {
        if wait >= MIN_OVERLOAD_WAIT {
            *self.overloaded_at.lock() = Some(Instant::now());
        }
    }

    /// Returns the rate of background reads that have `bytes_per_second` under high pressure.
    /// It is lower while the tenants of a failed peer overload this server.
    pub fn scale_background_rate(&self, bytes_per_second: f64) -> f64 {
        let is_within =
            |time: Option<Instant>, duration| time.is_some_and(|time| time.elapsed() < duration);
        let is_overloaded = is_within(*self.overloaded_at.lock(), OVERLOAD_DURATION);
        match is_overloaded && is_within(*self.peer_failed_at.lock(), RECOVERY_DURATION) {
            true => bytes_per_second / OVERLOAD_RATE_DIVISOR,
            false => bytes_per_second,
        }
    }

    /// Returns the recent wait of a ready task, which is part of every latency that this server measures.
    pub fn get_delay(&self) -> Duration {
        self.task_delay.get_mean()
    }

    pub fn record_peer_failure(&self) {
        *self.peer_failed_at.lock() = Some(Instant::now());
    }

    /// Returns whether a peer has just failed, so that its tenants' first requests need the CPU.
    pub fn is_failover_burst(&self) -> bool {
        (self.peer_failed_at.lock()).is_some_and(|time| time.elapsed() < FAILOVER_BURST_DURATION)
    }

    pub fn is_high(&self) -> bool {
        self.get_delay().max(self.queue_delay.get_mean()) > MAX_DELAY
    }

    /// Waits until about a millisecond of background work may run. Waiters proceed in order, and
    /// timers alone release them, so none starves.
    pub async fn wait_for_spare_cpu(&self) {
        if !self.is_high() {
            return;
        }
        let _first_waiter = self.queue.lock().await;
        let due_at = Instant::now() + PROGRESS_INTERVAL;
        sleep(RELEASE_INTERVAL).await;
        while self.is_high() && Instant::now() < due_at {
            sleep((due_at - Instant::now()).min(PROGRESS_INTERVAL / 2)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn waiters_proceed_slowly_until_the_pressure_ends() {
        let (pressure, started_at) = (CpuPressure::default(), Instant::now());
        let wait = async |_| {
            pressure.wait_for_spare_cpu().await;
            started_at.elapsed().as_millis()
        };
        assert_eq!(wait(0).await, 0);
        pressure.record_queue_delay(20 * MILLISECOND);
        assert_eq!(pressure.get_delay(), Duration::ZERO);
        let end_pressure = async {
            sleep(45 * MILLISECOND).await;
            pressure.record_queue_delay(Duration::ZERO);
        };
        let (times, ()) = tokio::join!(join_all((0..5).map(wait)), end_pressure);
        assert_eq!(times, [20, 40, 51, 52, 53]);
    }

    #[tokio::test(start_paused = true)]
    async fn background_rate_falls_only_in_an_overload_soon_after_a_failure() {
        let pressure = CpuPressure::default();
        pressure.record_longest_wait(MIN_OVERLOAD_WAIT);
        assert_eq!(pressure.scale_background_rate(8.0), 8.0);
        pressure.record_peer_failure();
        for (delay_seconds, wait_ms, expected_rate) in
            [(0, 0, 1.0), (1, 150, 8.0), (1, 200, 1.0), (30, 200, 8.0)]
        {
            sleep(Duration::from_secs(delay_seconds)).await;
            pressure.record_longest_wait(wait_ms * MILLISECOND);
            assert_eq!(pressure.scale_background_rate(8.0), expected_rate);
        }
    }

    #[test]
    fn pressure_ends_soon_after_one_long_pause() {
        let pressure = CpuPressure::default();
        pressure.record_delay(Duration::from_secs(60));
        assert!(pressure.is_high());
        (0..10).for_each(|_| pressure.record_delay(Duration::ZERO));
        assert!(!pressure.is_high());
    }
}
