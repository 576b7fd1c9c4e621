//! Holds a tenant to its CPU quota, by the generic cell rate algorithm.

use std::time::Duration;

use pagefill_format::CpuQuota;
use pagefill_runtime::LimitScope;
use tokio::time::Instant;

use crate::execution::scheduler::{Refusal, RefusalCause};

/// An idle tenant saves up its quota for this long.
const BURST_INTERVAL: Duration = Duration::from_secs(1);
/// A new request that would wait longer for the quota is refused.
const MAX_QUOTA_DELAY: Duration = Duration::from_millis(75);

/// Holds the quota, and the time by which the tenant has earned all that it has used.
#[derive(Default)]
pub(super) struct QuotaBucket(Option<(CpuQuota, Option<Instant>)>);

impl QuotaBucket {
    /// A change of the quota cancels any debt.
    pub fn set_quota(&mut self, quota: Option<CpuQuota>) {
        if quota != self.0.map(|(quota, _)| quota) {
            self.0 = quota.map(|quota| (quota, None));
        }
    }

    pub fn charge_cpu_time(&mut self, cpu_time: Duration) {
        if let Some((quota, earned_at)) = &mut self.0 {
            let now = Instant::now();
            *earned_at = Some(earned_at.unwrap_or(now).max(now) + quota.compute_interval(cpu_time));
        }
    }

    /// Charges the part of `cpu_time` that leaves half of the burst to other requests, but at least
    /// what the tenant earns in `min_interval`. Returns the rest.
    pub fn charge_spare_time(&mut self, cpu_time: Duration, min_interval: Duration) -> Duration {
        let Some((quota, earned_at)) = self.0 else {
            return Duration::ZERO;
        };
        let debt = earned_at.map_or(Duration::ZERO, |time| time - Instant::now());
        let spare_interval = (BURST_INTERVAL / 2).saturating_sub(debt).max(min_interval);
        let charged_time = match quota.compute_interval(cpu_time) {
            interval if interval <= spare_interval => cpu_time,
            interval => cpu_time.mul_f64(spare_interval.div_duration_f64(interval)),
        };
        self.charge_cpu_time(charged_time);
        cpu_time.saturating_sub(charged_time)
    }

    /// Returns whether `cpu_time` fits into a third of the burst, as three passes can be uncharged at once.
    pub fn has_spare_time(&self, cpu_time: Duration) -> bool {
        self.0.is_none_or(|(quota, earned_at)| {
            let debt = earned_at.map_or(Duration::ZERO, |time| time - Instant::now());
            debt + 3 * quota.compute_interval(cpu_time) <= BURST_INTERVAL
        })
    }

    /// Returns how long the tenant must wait before it uses more.
    pub fn get_delay(&self) -> Duration {
        let earned_at = self.0.and_then(|(_, earned_at)| earned_at);
        earned_at.map_or(Duration::ZERO, |time| {
            (time - Instant::now()).saturating_sub(BURST_INTERVAL)
        })
    }

    pub fn check_delay(&self) -> Result<(), Refusal> {
        match (self.0, self.get_delay()) {
            (Some((quota, _)), delay) if delay > MAX_QUOTA_DELAY => Err(Refusal {
                cause: RefusalCause::Quota(quota),
                scope: LimitScope::Tenant,
                delay,
            }),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn schema_change_uses_the_spare_quota_and_delays_no_request() {
        let (mut bucket, tick) = (QuotaBucket::default(), Duration::from_millis(25));
        bucket.set_quota("0.01".parse().ok());
        let mut unpaid_time = Duration::from_secs(1);
        for _ in 0..400 {
            unpaid_time = bucket.charge_spare_time(unpaid_time, tick / 2);
            assert!(bucket.get_delay().is_zero());
            bucket.charge_cpu_time(Duration::from_micros(50));
            tokio::time::advance(tick).await;
        }
        // In 10 s the tenant earns 100 ms and half a burst, of which the requests take 20 ms.
        assert_eq!(unpaid_time.as_millis(), 915);
    }

    #[tokio::test(start_paused = true)]
    async fn spare_time_is_a_third_of_the_unused_burst() {
        let mut bucket = QuotaBucket::default();
        let check_times = |bucket: &QuotaBucket| {
            [50, 100, 101].map(|time_ms| bucket.has_spare_time(Duration::from_millis(time_ms)))
        };
        assert_eq!(check_times(&bucket), [true; 3]);
        bucket.set_quota("0.301".parse().ok());
        assert_eq!(check_times(&bucket), [true, true, false]);
        bucket.charge_cpu_time(Duration::from_millis(100));
        assert_eq!(check_times(&bucket), [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn tenant_gets_its_quota_and_one_burst() {
        let (mut bucket, mut used_ms) = (QuotaBucket::default(), 0);
        bucket.set_quota("0.1".parse().ok());
        for _ in 0..10_000 {
            if bucket.get_delay().is_zero() {
                bucket.charge_cpu_time(Duration::from_millis(1));
                used_ms += 1;
            }
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert_eq!(used_ms, 1100);
        bucket.charge_cpu_time(Duration::from_millis(10));
        assert!(bucket.check_delay().is_err());
        bucket.set_quota(None);
        assert!(bucket.check_delay().is_ok());
    }
}
