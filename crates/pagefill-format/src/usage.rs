//! What one server process has done for each tenant in one period.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{TenantName, envelope::Envelope};

/// Bucket `index` of the latency histogram ends at `2^(index / BUCKETS_PER_OCTAVE)` microseconds.
const BUCKETS_PER_OCTAVE: f64 = 4.0;

/// The cost of running SQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionCost {
    pub cpu_time_us: u64,
    pub read_row_count: u64,
    pub written_row_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub cost: ExecutionCost,
    /// Requests that failed as a whole. They are in `latency_histogram` too.
    pub failed_request_count: u64,
    pub max_latency_us: u64,
    /// The number of requests in each bucket that has any.
    latency_histogram: BTreeMap<u8, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageRecord {
    pub tenants: BTreeMap<TenantName, Usage>,
}

fn add_count(total: &mut u64, count: u64) {
    *total = total.saturating_add(count);
}

impl ExecutionCost {
    pub fn add_cost(&mut self, other: Self) {
        add_count(&mut self.cpu_time_us, other.cpu_time_us);
        add_count(&mut self.read_row_count, other.read_row_count);
        add_count(&mut self.written_row_count, other.written_row_count);
    }
}

impl Usage {
    pub fn add_request(&mut self, latency: Duration, has_failed: bool) {
        let latency_us = latency.as_micros() as u64;
        let index = ((latency_us as f64).log2() * BUCKETS_PER_OCTAVE).ceil() as u8;
        add_count(self.latency_histogram.entry(index).or_default(), 1);
        add_count(&mut self.failed_request_count, has_failed.into());
        self.max_latency_us = self.max_latency_us.max(latency_us);
    }

    pub fn add_usage(&mut self, other: &Self) {
        self.cost.add_cost(other.cost);
        add_count(&mut self.failed_request_count, other.failed_request_count);
        self.max_latency_us = self.max_latency_us.max(other.max_latency_us);
        for (index, count) in &other.latency_histogram {
            add_count(self.latency_histogram.entry(*index).or_default(), *count);
        }
    }

    pub fn count_requests(&self) -> u64 {
        (self.latency_histogram.values()).fold(0, |total, count| total.saturating_add(*count))
    }

    /// Returns an upper bound, at most 19% too high, of the latency at `quantile`. It is 0 without requests.
    pub fn estimate_latency_us(&self, quantile: f64) -> u64 {
        let rank = (self.count_requests() as f64 * quantile).ceil() as u64;
        let mut request_count = 0;
        let bucket = self.latency_histogram.iter().find(|(_, count)| {
            add_count(&mut request_count, **count);
            request_count >= rank
        });
        bucket.map_or(0, |(index, _)| {
            let bound_us = (f64::from(*index) / BUCKETS_PER_OCTAVE).exp2();
            self.max_latency_us.min(bound_us as u64)
        })
    }
}

impl UsageRecord {
    pub fn add_record(&mut self, other: &Self) {
        for (tenant, usage) in &other.tenants {
            (self.tenants.entry(tenant.clone()).or_default()).add_usage(usage);
        }
    }
}

impl Envelope for UsageRecord {
    const NAME: &'static str = "usage record";
    const MAGIC: [u8; 4] = *b"PFUS";
    const VERSION: u8 = 1;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_histograms_bound_the_exact_quantiles() {
        let mut parts = [Usage::default(), Usage::default()];
        assert_eq!(parts[0].estimate_latency_us(0.99), 0);
        for index in 0..1000 {
            parts[index as usize % 2].add_request(Duration::from_micros(index * 37), false);
        }
        let [mut usage, other] = parts;
        usage.add_usage(&other);
        assert_eq!(usage.count_requests(), 1000);
        for (quantile, exact_us) in [(0.5, 499 * 37), (0.99, 989 * 37), (1.0, 999 * 37)] {
            let estimate_us = usage.estimate_latency_us(quantile);
            let expected = exact_us..=(exact_us * 119 / 100).min(999 * 37);
            assert!(expected.contains(&estimate_us), "{quantile}: {estimate_us}");
        }
    }
}
