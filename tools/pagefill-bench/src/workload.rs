//! The background traffic of the `overload` scenario.

use std::ops::Range;
use std::sync::Arc;

use pagefill_testkit::TenantStatus;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::tenant::{RequestKind, Tenant};
use crate::traffic::{PlannedRequest, generate_arrivals};

/// The rate, per second, below which no active tenant's reads or writes fall.
const MIN_TENANT_RATE: f64 = 0.1;

#[derive(Clone, Debug, clap::Args)]
pub struct TrafficOptions {
    /// Writes per second of the hottest tenant; the others write 0.1 to 1 times a second
    #[arg(long, default_value_t = 100.0)]
    pub hottest_write_rate: f64,
    /// Reads per second of the hottest tenant; the others follow Zipf's law
    #[arg(long, default_value_t = 100.0)]
    pub hottest_read_rate: f64,
    /// Multiplies every background rate; 0 turns background traffic off
    #[arg(long, default_value_t = 1.0)]
    pub rate_scale: f64,
    /// Zipf exponent of the popularity of keys within a tenant
    #[arg(long, default_value_t = 1.2)]
    pub key_exponent: f64,
}

impl TrafficOptions {
    fn get_write_rate(&self, tenant: &Tenant) -> f64 {
        let rate = match tenant.rank {
            0 => self.hottest_write_rate,
            rank => (rank as f64).powf(-0.5),
        };
        rate.max(MIN_TENANT_RATE) * self.rate_scale
    }

    /// Plans Zipf-distributed indexed reads and writes from `start` to `end`.
    pub fn plan_background(
        &self,
        tenants: &[Arc<Tenant>],
        start: Instant,
        end: Instant,
    ) -> Vec<PlannedRequest> {
        let mut schedule = Vec::new();
        for tenant in tenants {
            let read_rate = self.hottest_read_rate / (tenant.rank + 1) as f64;
            let read_rate = read_rate.max(MIN_TENANT_RATE) * self.rate_scale;
            for (kind, rate) in [
                (RequestKind::IndexedRead, read_rate),
                (RequestKind::Write, self.get_write_rate(tenant)),
            ] {
                let times = generate_arrivals(start, rate).take_while(|&time| time < end);
                schedule.extend(times.map(|time| self.plan_popular_request(time, tenant, kind)));
            }
        }
        schedule
    }

    /// Draws the key's rank from the bounded power law, by inversion.
    fn plan_popular_request(
        &self,
        send_time: Instant,
        tenant: &Arc<Tenant>,
        kind: RequestKind,
    ) -> PlannedRequest {
        let key_count = tenant.template.dataset.ordinal_count();
        let (limit, uniform) = ((key_count + 1) as f64, fastrand::f64());
        let power = 1.0 - self.key_exponent;
        let key_rank = match power.abs() < 1e-6 {
            true => limit.powf(uniform),
            false => (1.0 + uniform * (limit.powf(power) - 1.0)).powf(power.recip()),
        };
        plan_ranked_request(send_time, tenant, kind, key_rank as u64)
    }
}

/// Plans a request about the key whose popularity has the one-based `key_rank`.
fn plan_ranked_request(
    send_time: Instant,
    tenant: &Arc<Tenant>,
    kind: RequestKind,
    key_rank: u64,
) -> PlannedRequest {
    let number = xxh3_64_with_seed(&key_rank.to_le_bytes(), tenant.rank as u64);
    PlannedRequest {
        send_time,
        tenant: tenant.clone(),
        kind,
        ordinal: tenant.template.dataset.select_live_ordinal(number),
    }
}

/// Plans cold reads by primary key on those of `tenants` in which at least 4 rows in 5 are a miss.
pub fn plan_misses<'a>(
    tenants: impl Iterator<Item = (&'a Arc<Tenant>, &'a TenantStatus)>,
    interval: Range<Instant>,
    rate: f64,
) -> Vec<PlannedRequest> {
    let is_sparse = |status: &TenantStatus| {
        (status.missing_page_count).is_some_and(|count| count * 5 > status.page_count * 4)
    };
    let tenants: Vec<_> = tenants.filter(|(_, status)| is_sparse(status)).collect();
    generate_arrivals(interval.start, rate)
        .take_while(|time| *time < interval.end)
        .map_while(|time| {
            let (tenant, _) = fastrand::choice(&tenants)?;
            Some(PlannedRequest::with_cold_key(
                time,
                tenant,
                RequestKind::RowidRead,
            ))
        })
        .collect()
}
