//! The current time according to the store, which all servers share.

use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The resolution of the HTTP `Date` header.
const DATE_RESOLUTION: Duration = Duration::from_secs(1);

/// A clock that advances with the monotonic clock, and agrees with the latest reply's `Date`.
///
/// The wall clock supplies only the initial value, so its later jumps have no effect. A correct
/// initial value satisfies every reply and keeps its precision. A wrong one is within a second and
/// a round trip after the first reply, and converges to within a round trip.
#[derive(Debug)]
pub struct StoreClock(Mutex<Reading>);

#[derive(Debug)]
struct Reading {
    taken_at: Instant,
    unix_time: Duration,
    is_synchronized: bool,
}

impl Reading {
    fn extrapolate(&self, now: Instant) -> Duration {
        self.unix_time + (now - self.taken_at)
    }
}

impl Default for StoreClock {
    /// Starts at the time of the wall clock.
    fn default() -> Self {
        Self::new(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }
}

impl StoreClock {
    pub fn new(unix_time_ms: u64) -> Self {
        Self(Mutex::new(Reading {
            taken_at: Instant::now(),
            unix_time: Duration::from_millis(unix_time_ms),
            is_synchronized: false,
        }))
    }

    /// Returns the current time. A correction can make it lower than an earlier result.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.0.lock().extrapolate(Instant::now()).as_millis() as u64
    }

    /// Applies the `Date`, in whole seconds, of a reply that arrives now to a request of `sent_at`.
    pub fn record_date(&self, date_unix_ms: u64, sent_at: Instant) {
        let mut reading = self.0.lock();
        let now = Instant::now();
        let earliest = Duration::from_millis(date_unix_ms);
        let latest = earliest + DATE_RESOLUTION + (now - sent_at);
        *reading = Reading {
            taken_at: now,
            unix_time: reading.extrapolate(now).clamp(earliest, latest),
            is_synchronized: true,
        };
    }

    pub(crate) fn is_synchronized(&self) -> bool {
        self.0.lock().is_synchronized
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_123;

    #[tokio::test(start_paused = true)]
    async fn skewed_clock_converges_and_correct_clock_is_unchanged() {
        for skew_ms in [0, 700, -700, 600_000, -86_400_000] {
            let truth = StoreClock::new(START_MS);
            let clock = StoreClock::new(START_MS.saturating_add_signed(skew_ms));
            let get_error_ms = || clock.get_unix_time_ms().abs_diff(truth.get_unix_time_ms());
            for _ in 0..40 {
                let sent_at = Instant::now();
                tokio::time::advance(Duration::from_millis(30)).await;
                let date_ms = truth.get_unix_time_ms() / 1000 * 1000;
                tokio::time::advance(Duration::from_millis(20)).await;
                clock.record_date(date_ms, sent_at);
                assert!(get_error_ms() <= skew_ms.unsigned_abs().min(1050));
            }
            assert!(get_error_ms() <= 100, "skew {skew_ms}: {}", get_error_ms());
        }
    }
}
