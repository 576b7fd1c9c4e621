//! Limits the rate at which a server sends or receives working sets. See `journal/standby-reload.md`.
//!
//! A first load does not queue for spare CPU, since every tenant's routine steps wait there.

use std::time::Duration;

use pagefill_runtime::CpuPressure;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// Below 1 Gbit/s, so that no queue delays other messages on such a link.
const BYTES_PER_SECOND: f64 = 100e6;
const PRESSURE_BYTES_PER_SECOND: f64 = 32e6;
/// A call takes as much CPU time as this many bytes do.
const CALL_OVERHEAD_BYTES: usize = 16 << 10;
/// A timer's lateness up to this does not lower the rate, without and with CPU pressure.
const TIMER_LATENESS: Duration = Duration::from_millis(5);
const PRESSURE_TIMER_LATENESS: Duration = Duration::from_millis(100);
/// After a peer's failure, a read leaves the CPU to the first requests for this long.
const FAILOVER_PAUSE: Duration = Duration::from_millis(300);

/// Holds the time at which the next call may start.
pub(super) struct LoadPacer(Mutex<Instant>);

impl Default for LoadPacer {
    fn default() -> Self {
        Self(Instant::now().into())
    }
}

impl LoadPacer {
    pub fn is_call_due(&self) -> bool {
        *self.0.lock() <= Instant::now()
    }

    /// Waits for the calls that were charged so far, so that later ones cannot starve the caller.
    pub async fn wait_until_due(&self, pressure: &CpuPressure) {
        if pressure.is_failover_burst() {
            sleep(FAILOVER_PAUSE).await;
        }
        let due_at = *self.0.lock();
        if due_at > Instant::now() {
            sleep_until(due_at).await;
        }
    }

    /// Records a call that has carried `byte_count` bytes.
    pub fn charge_call(&self, byte_count: usize, pressure: &CpuPressure) {
        let (rate, max_lateness) = match pressure.is_high() {
            true => (
                pressure.scale_background_rate(PRESSURE_BYTES_PER_SECOND),
                PRESSURE_TIMER_LATENESS,
            ),
            false => (BYTES_PER_SECOND, TIMER_LATENESS),
        };
        let mut due_at = self.0.lock();
        let unused_time = due_at.elapsed().saturating_sub(max_lateness);
        let cost = Duration::from_secs_f64((byte_count + CALL_OVERHEAD_BYTES) as f64 / rate);
        *due_at += unused_time + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rate_falls_under_cpu_pressure() {
        for (delay_ms, expected_seconds) in [(0, 0.95..1.1), (50, 3.0..3.3)] {
            let (pacer, pressure) = (LoadPacer::default(), CpuPressure::default());
            pressure.record_delay(Duration::from_millis(delay_ms));
            sleep(Duration::from_secs(60)).await;
            let started_at = Instant::now();
            for _ in 0..100 {
                pacer.wait_until_due(&pressure).await;
                pacer.charge_call(1_000_000, &pressure);
            }
            let seconds = started_at.elapsed().as_secs_f64();
            assert!(expected_seconds.contains(&seconds), "{seconds} s");
        }
    }
}
