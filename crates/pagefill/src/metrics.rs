//! A server's Prometheus recorder.

use std::time::Duration;

use anyhow::Result;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};

/// Finest between one store round trip and the failover target of 200 ms.
const DURATION_BUCKETS: [f64; 17] = [
    0.0005, 0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.5, 10.0, 60.0,
    600.0,
];
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const RARE_EVENT_COUNTERS: [&str; 17] = [
    "pagefill_abandoned_transactions_total",
    "pagefill_accepted_data_losses_total",
    "pagefill_collection_failures_total",
    "pagefill_compaction_failures_total",
    "pagefill_corrupt_reads_total",
    "pagefill_damaged_local_pages_total",
    "pagefill_evicted_connections_total",
    "pagefill_evicted_pages_total",
    "pagefill_idle_closures_total",
    "pagefill_majority_lease_lapses_total",
    "pagefill_missed_deadlines_total",
    "pagefill_missed_pages_total",
    "pagefill_planned_moves_total",
    "pagefill_reads_without_lease_total",
    "pagefill_refused_requests_total",
    "pagefill_revoked_writes_total",
    "pagefill_wal_failures_total",
];

/// Starts these series at zero. Prometheus sees no increase in a series' first sample.
fn register_rare_events() {
    for name in RARE_EVENT_COUNTERS {
        metrics::counter!(name).increment(0);
    }
    for name in [
        "pagefill_store_throttled_total",
        "pagefill_store_timeouts_total",
    ] {
        for priority in ["urgent", "commit"] {
            metrics::counter!(name, "priority" => priority).increment(0);
        }
    }
    for cause in ["seal", "bucket_lease"] {
        drop(metrics::histogram!("pagefill_failover_seconds", "cause" => cause));
    }
}

pub fn install_metrics_recorder() -> Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS)?
        .install_recorder()?;
    register_rare_events();
    // Samples accumulate until upkeep or a scrape folds them into buckets.
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    Ok(handle)
}
