//! The request rate limits of each prefix and bucket, as a generic cell rate algorithm.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Config,
    s3::{get_prefix, split_path},
};

/// The limits on reads, or on writes.
pub struct RateLimits {
    prefix: Option<Throttle>,
    bucket: Option<Throttle>,
}

impl RateLimits {
    pub fn new(config: &Config, is_write: bool) -> Self {
        let (prefix_rate, bucket_rate) = match is_write {
            true => (config.prefix_writes_per_s, config.bucket_writes_per_s),
            false => (config.prefix_reads_per_s, config.bucket_reads_per_s),
        };
        Self {
            prefix: Throttle::new(prefix_rate),
            bucket: Throttle::new(bucket_rate.div_ceil(config.shards.len().max(1) as u32)),
        }
    }

    /// Counts one request for `BUCKET/KEY`, and returns whether both limits admit it.
    pub fn admit_request(&self, path: &str) -> bool {
        [
            (&self.prefix, get_prefix(path)),
            (&self.bucket, split_path(path).0),
        ]
        .into_iter()
        .filter_map(|(throttle, scope)| Some((throttle.as_ref()?, scope)))
        .all(|(throttle, scope)| throttle.admit_request(scope, Instant::now()))
    }
}

struct Throttle {
    interval: Duration,
    /// The burst is a tenth of a second's requests, and at least one.
    burst_duration: Duration,
    /// For each prefix, the time at which its burst allowance is full again.
    refill_times: Mutex<HashMap<String, Instant>>,
}

impl Throttle {
    /// Returns `None` if `requests_per_s` is 0.
    fn new(requests_per_s: u32) -> Option<Self> {
        let interval = Duration::from_secs(1).checked_div(requests_per_s)?;
        Some(Self {
            interval,
            burst_duration: interval * (requests_per_s / 10).max(1),
            refill_times: Mutex::default(),
        })
    }

    /// Counts one request to `prefix` at `now`, unless it would exceed the limit.
    fn admit_request(&self, prefix: &str, now: Instant) -> bool {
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
                    .filter(|_| throttle.admit_request(prefix, start))
                    .count(),
                350
            );
        }
        let arrivals = (1..=10_000).map(|index| start + Duration::from_micros(100) * index);
        assert_eq!(
            arrivals
                .filter(|&now| throttle.admit_request("a", now))
                .count(),
            3500
        );
    }
}
