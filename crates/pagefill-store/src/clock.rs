//! The current time according to the store, which all servers share.

use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The resolution of the HTTP `Date` header.
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// Hosts of one store may differ by this much. A reply that is further off needs confirmation.
const MAX_UNCONFIRMED_STEP: Duration = Duration::from_secs(1);
/// This many replies in a row must agree before the clock makes a larger step, unless the host's clock does.
pub(crate) const CONFIRMING_REPLY_COUNT: usize = 8;
/// Deadlines disregard a large step back for this long, which exceeds the delay of any request.
const STEP_BACK_DELAY: Duration = Duration::from_secs(600);
/// A smaller step back may be the correction of a monotonic clock's drift.
const MIN_SUSPECT_STEP: Duration = Duration::from_secs(60);

/// A clock that advances with the monotonic clock, and agrees with the latest reply's `Date`.
///
/// The wall clock supplies the initial value, and its later jumps alone have no effect. A correct
/// initial value satisfies every reply and keeps its precision. A wrong one is within a second and
/// a round trip after the first reply, and converges to within a round trip.
///
/// After the first reply, no single one moves it far. What cannot be undone uses `get_time_bounds`.
#[derive(Debug)]
pub struct StoreClock(Mutex<State>);

#[derive(Debug)]
struct State {
    reading: Reading,
    is_synchronized: bool,
    /// The time on which the latest replies agree, if `reading` does not, and their number.
    dissent: Option<(Reading, usize)>,
    /// The latest clock that a large step back has left, as of that step.
    abandoned: Option<Reading>,
    /// The clock on which the store and the host agreed, while the store is far from it.
    agreed: Option<Reading>,
}

impl State {
    fn get_abandoned_time(&self, now: Instant) -> Option<Duration> {
        let reading = self
            .abandoned
            .filter(|reading| now - reading.taken_at < STEP_BACK_DELAY);
        Some(reading?.extrapolate(now))
    }
}

#[derive(Clone, Copy, Debug)]
struct Reading {
    taken_at: Instant,
    unix_time: Duration,
}

impl Reading {
    fn extrapolate(&self, now: Instant) -> Duration {
        self.unix_time + (now - self.taken_at)
    }
}

/// The earlier and the later of the store's clock and this host's wall clock. The true time is
/// between them while either is correct.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    /// Both clocks have reached this time. An expiry that deletes data is tested against it.
    pub earliest_ms: u64,
    /// Neither clock has passed this time. A retention period starts at it.
    pub latest_ms: u64,
}

fn read_wall_clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Default for StoreClock {
    /// Starts at the time of the wall clock.
    fn default() -> Self {
        Self::new(read_wall_clock_ms())
    }
}

impl StoreClock {
    pub fn new(unix_time_ms: u64) -> Self {
        let reading = Reading {
            taken_at: Instant::now(),
            unix_time: Duration::from_millis(unix_time_ms),
        };
        Self(Mutex::new(State {
            reading,
            is_synchronized: false,
            dissent: None,
            abandoned: None,
            agreed: None,
        }))
    }

    /// Returns the current time. A correction can make it lower than an earlier result.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.0
            .lock()
            .reading
            .extrapolate(Instant::now())
            .as_millis() as u64
    }

    /// Returns the time against which a request's deadline is tested. A step back would revive expired
    /// deadlines, so for `STEP_BACK_DELAY` it counts only as far as the host's wall clock agrees.
    pub fn get_deadline_time_ms(&self) -> u64 {
        let (state, now) = (self.0.lock(), Instant::now());
        let abandoned_ms = (state.get_abandoned_time(now))
            .map_or(0, |time| read_wall_clock_ms().min(time.as_millis() as u64));
        abandoned_ms.max(state.reading.extrapolate(now).as_millis() as u64)
    }

    /// Returns the date for a change that replaces a state, at which that state's retention starts.
    /// It is the store's time, except after a step back from a time that the host's wall clock shared.
    pub fn get_event_time_ms(&self) -> u64 {
        let (state, now) = (self.0.lock(), Instant::now());
        let agreed_ms = state.agreed.map_or(0, |agreed| {
            read_wall_clock_ms().min(agreed.extrapolate(now).as_millis() as u64)
        });
        agreed_ms.max(state.reading.extrapolate(now).as_millis() as u64)
    }

    /// Until a reply has had a `Date`, there is only one clock, and the bounds are equal.
    pub fn get_time_bounds(&self) -> TimeBounds {
        let store_ms = self.get_unix_time_ms();
        let host_ms = match self.is_synchronized() {
            true => read_wall_clock_ms(),
            false => store_ms,
        };
        TimeBounds {
            earliest_ms: store_ms.min(host_ms),
            latest_ms: store_ms.max(host_ms),
        }
    }

    /// Applies the `Date`, in whole seconds, of a reply that arrives now to a request of `sent_at`.
    pub fn record_date(&self, date_unix_ms: u64, sent_at: Instant) {
        let mut state = self.0.lock();
        let now = Instant::now();
        let earliest = Duration::from_millis(date_unix_ms);
        let latest = earliest + DATE_RESOLUTION + (now - sent_at);
        // Returns the nearest reading that satisfies the reply, and whether it is a small step away.
        let correct = |reading: Reading| {
            let expected = reading.extrapolate(now);
            let (taken_at, unix_time) = (now, expected.clamp(earliest, latest));
            let is_near = unix_time.abs_diff(expected) <= MAX_UNCONFIRMED_STEP;
            (
                Reading {
                    taken_at,
                    unix_time,
                },
                is_near,
            )
        };
        let (corrected, is_near) = correct(state.reading);
        let dissent = state.dissent.take();
        if is_near || !state.is_synchronized {
            (state.reading, state.is_synchronized) = (corrected, true);
            return;
        }
        let (reading, reply_count) = match dissent.map(|(reading, count)| (correct(reading), count))
        {
            Some(((reading, true), count)) => (reading, count + 1),
            _ => (corrected, 1),
        };
        let host_time = Duration::from_millis(read_wall_clock_ms());
        let (_, is_host_time) = correct(Reading {
            taken_at: now,
            unix_time: host_time,
        });
        match reply_count < CONFIRMING_REPLY_COUNT && !is_host_time {
            true => state.dissent = Some((reading, reply_count)),
            false => {
                let previous = std::mem::replace(&mut state.reading, reading);
                let is_near_host = |reading: &Reading| {
                    reading.extrapolate(now).abs_diff(host_time) <= MIN_SUSPECT_STEP
                };
                state.agreed = (Some(previous).filter(is_near_host).or(state.agreed))
                    .filter(|_| !is_near_host(&reading));
                let latest = (state.get_abandoned_time(now)).max(Some(previous.extrapolate(now)));
                if previous.extrapolate(now) > reading.unix_time {
                    state.abandoned = latest.map(|unix_time| Reading {
                        unix_time,
                        ..reading
                    });
                }
            }
        }
    }

    /// Returns whether the latest reply disagrees with the clock.
    pub(crate) fn is_disputed(&self) -> bool {
        self.0.lock().dissent.is_some()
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

    #[tokio::test(start_paused = true)]
    async fn deadlines_disregard_a_step_back_unless_the_wall_clock_agrees() {
        const HOUR_MS: u64 = 3_600_000;
        let wall_ms = read_wall_clock_ms();
        // The time before a step to an hour earlier, and the time that deadlines then have.
        for (start_ms, expected_ms) in [
            (wall_ms, wall_ms),
            (wall_ms + 2 * HOUR_MS, wall_ms + HOUR_MS),
        ] {
            let clock = StoreClock::new(start_ms);
            clock.record_date(start_ms, Instant::now());
            (0..CONFIRMING_REPLY_COUNT)
                .for_each(|_| clock.record_date(start_ms - HOUR_MS, Instant::now()));
            assert!(clock.get_deadline_time_ms().abs_diff(expected_ms) <= 1000);
            tokio::time::advance(STEP_BACK_DELAY).await;
            assert_eq!(clock.get_deadline_time_ms(), clock.get_unix_time_ms());
        }
    }

    #[tokio::test]
    async fn event_time_disregards_only_a_step_back_from_the_wall_clock() {
        const HOUR_MS: u64 = 3_600_000;
        let wall_ms = read_wall_clock_ms();
        let (past_ms, future_ms) = (wall_ms - HOUR_MS, wall_ms + HOUR_MS);
        for (dates_ms, expected_ms) in [
            (vec![wall_ms, past_ms, past_ms - HOUR_MS], wall_ms),
            (vec![wall_ms, future_ms, past_ms], wall_ms),
            (vec![wall_ms, past_ms, future_ms], future_ms),
            // A host whose clock is ahead dates nothing.
            (vec![past_ms], past_ms),
            (vec![past_ms, future_ms, past_ms], past_ms),
        ] {
            let clock = StoreClock::default();
            for date_ms in &dates_ms {
                let sent_at = Instant::now();
                (0..CONFIRMING_REPLY_COUNT).for_each(|_| clock.record_date(*date_ms, sent_at));
            }
            let error_ms = clock.get_event_time_ms().abs_diff(expected_ms);
            assert!(error_ms < 30_000, "{dates_ms:?}: {error_ms}");
        }
    }

    #[tokio::test]
    async fn one_reply_that_agrees_with_the_host_ends_a_wrong_date() {
        let clock = StoreClock::default();
        clock.record_date(read_wall_clock_ms() + 90_000_000, Instant::now());
        let bounds = clock.get_time_bounds();
        assert!(bounds.latest_ms - bounds.earliest_ms > 80_000_000);
        // The early `sent_at` allows for a stall of this thread.
        let sent_at = Instant::now() - Duration::from_secs(30);
        clock.record_date(read_wall_clock_ms(), sent_at);
        let bounds = clock.get_time_bounds();
        assert!(bounds.latest_ms - bounds.earliest_ms < 60_000);
    }

    #[tokio::test(start_paused = true)]
    async fn large_step_needs_consecutive_replies_that_agree() {
        for step_ms in [90_000_000, -90_000_000] {
            let (clock, shifted_ms) = (
                StoreClock::new(START_MS),
                START_MS.saturating_add_signed(step_ms),
            );
            let record = |time_ms: u64| clock.record_date(time_ms / 1000 * 1000, Instant::now());
            for _ in 0..3 {
                record(START_MS);
                assert!(!clock.is_disputed());
                (1..CONFIRMING_REPLY_COUNT).for_each(|_| record(shifted_ms));
                assert_eq!(
                    (clock.get_unix_time_ms(), clock.is_disputed()),
                    (START_MS, true)
                );
            }
            record(shifted_ms);
            assert!(clock.get_unix_time_ms().abs_diff(shifted_ms) <= 1000);
        }
    }
}
