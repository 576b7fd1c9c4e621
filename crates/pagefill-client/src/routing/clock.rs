//! The store's time, by which servers test a key's creation time and deadline.
//!
//! The host's wall clock is never used. If it were ahead, a delayed copy would look recent, and
//! could commit after its client had reported an unknown outcome.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use hyper::HeaderMap;
use pagefill_hrana::keys::TIME_HEADER;
use tokio::time::Instant;

const NO_READING: i64 = i64::MIN;
/// The monotonic clock runs at most one part in this many faster than the store's.
const DRIFT_DIVISOR: i64 = 1000;

/// A lower bound of the store's Unix time. A deadline that is too early is refused, and the refusal
/// corrects the clock.
pub(super) struct StoreClock {
    created_at: Instant,
    /// The store's time at `created_at`, according to the latest response.
    start_time_ms: AtomicI64,
}

impl Default for StoreClock {
    fn default() -> Self {
        Self {
            created_at: Instant::now(),
            start_time_ms: NO_READING.into(),
        }
    }
}

impl StoreClock {
    fn get_min_age_ms(&self) -> i64 {
        let age_ms = self.created_at.elapsed().as_millis() as i64;
        age_ms - age_ms / DRIFT_DIVISOR
    }

    /// Returns whether `headers` have the store's time.
    pub fn learn_from_response(&self, headers: &HeaderMap) -> bool {
        let time_ms =
            (headers.get(TIME_HEADER)).and_then(|value| value.to_str().ok()?.parse().ok());
        let Some(time_ms @ 0i64..) = time_ms else {
            return false;
        };
        (self.start_time_ms).store(time_ms - self.get_min_age_ms(), Relaxed);
        true
    }

    /// Returns `None` until a response has had the time.
    pub fn get_time_ms(&self) -> Option<u64> {
        let start_time_ms = self.start_time_ms.load(Relaxed);
        (start_time_ms != NO_READING)
            .then(|| start_time_ms.saturating_add(self.get_min_age_ms()) as u64)
    }

    /// Returns a time that the store's clock has reached at `instant`, or 0 without a reading.
    pub fn convert_instant(&self, instant: Instant) -> u64 {
        let delay_ms = (instant - Instant::now()).as_millis() as u64;
        let min_delay_ms = delay_ms - delay_ms / DRIFT_DIVISOR as u64;
        (self.get_time_ms()).map_or(0, |time_ms| time_ms.saturating_add(min_delay_ms))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn clock_follows_the_latest_response_and_allows_for_drift() {
        let (clock, mut headers) = (StoreClock::default(), HeaderMap::new());
        assert!(!clock.learn_from_response(&headers));
        assert_eq!(clock.get_time_ms(), None);
        for time_ms in [5_000_000u64, 70_000] {
            headers.insert(TIME_HEADER, time_ms.into());
            assert!(clock.learn_from_response(&headers));
            let instant = Instant::now() + Duration::from_secs(1000);
            assert_eq!(clock.convert_instant(instant), time_ms + 999_000);
            tokio::time::sleep_until(instant).await;
            assert_eq!(clock.get_time_ms(), Some(time_ms + 999_000));
        }
    }
}
