//! The read rate limit of each prefix, as a generic cell rate algorithm.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Throttle {
    interval: Duration,
    /// The burst is a tenth of a second's reads, and at least one.
    burst_duration: Duration,
    /// For each prefix, the time at which its burst allowance is full again.
    refill_times: Mutex<HashMap<String, Instant>>,
}

impl Throttle {
    /// Returns `None` if `reads_per_s` is 0.
    pub fn new(reads_per_s: u32) -> Option<Self> {
        let interval = Duration::from_secs(1).checked_div(reads_per_s)?;
        Some(Self {
            interval,
            burst_duration: interval * (reads_per_s / 10).max(1),
            refill_times: Mutex::default(),
        })
    }

    /// Counts one read of `prefix` at `now`, unless it would exceed the limit.
    pub fn admit_read(&self, prefix: &str, now: Instant) -> bool {
        let mut refill_times = self.refill_times.lock();
        if refill_times.len() == refill_times.capacity() {
            refill_times.retain(|_, refill_time| *refill_time > now);
            refill_times.reserve(1024);
        }
        let refill_time = refill_times.entry(prefix.to_owned()).or_insert(now);
        let next_refill_time = now.max(*refill_time) + self.interval;
        let is_admitted = next_refill_time <= now + self.burst_duration;
        if is_admitted {
            *refill_time = next_refill_time;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_a_burst_of_350_then_3500_per_second_for_each_prefix() {
        let throttle = Throttle::new(3500).unwrap();
        let start = Instant::now();
        for prefix in ["a", "b"] {
            assert_eq!(
                (0..1000)
                    .filter(|_| throttle.admit_read(prefix, start))
                    .count(),
                350
            );
        }
        let arrivals = (1..=10_000).map(|index| start + Duration::from_micros(100) * index);
        assert_eq!(
            arrivals
                .filter(|&now| throttle.admit_read("a", now))
                .count(),
            3500
        );
    }
}
