//! The log of slow requests.

use std::time::Duration;

use pagefill_sqlite::MissStatistics;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replication::replica::Replica;

const SLOW_REQUEST_LOG_INTERVAL: Duration = Duration::from_secs(5);
const SLOW_REQUEST_THRESHOLD: Duration = Duration::from_millis(200);

fn to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// When a tenant's last slow request was logged.
#[derive(Default)]
struct LastLogTime(Mutex<Option<Instant>>);

/// Logs where the time of a slow request went, and at debug level that of every request.
pub(crate) fn log_slow_request(
    replica: &Replica,
    role: &str,
    [arrived_at, started_at, executed_at]: [Instant; 3],
    misses: MissStatistics,
) {
    if misses.wait_count > 0 {
        metrics::histogram!("pagefill_page_wait_seconds").record(misses.wait_time);
    }
    let is_due = || {
        let mut last_log = replica.extensions.get::<LastLogTime>().0.lock();
        let is_due = last_log.is_none_or(|time| time.elapsed() >= SLOW_REQUEST_LOG_INTERVAL);
        if is_due {
            *last_log = Some(Instant::now());
        }
        is_due
    };
    if tracing::enabled!(tracing::Level::DEBUG)
        || (arrived_at.elapsed() >= SLOW_REQUEST_THRESHOLD && is_due())
    {
        let miss_time = misses.wait_time + misses.run_ahead_time;
        tracing::info!(
            tenant = %replica.tenant,
            role,
            total_ms = to_ms(arrived_at.elapsed()),
            before_sql_ms = to_ms(started_at - arrived_at),
            sql_ms = to_ms((executed_at - started_at).saturating_sub(miss_time)),
            run_ahead_ms = to_ms(misses.run_ahead_time),
            page_wait_count = misses.wait_count,
            page_wait_ms = to_ms(misses.wait_time),
            gate_ms = to_ms(executed_at.elapsed()),
            missing_page_count = replica.volume.count_missing_pages(),
            "slow request"
        );
    }
}
