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
