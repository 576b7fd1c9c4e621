//! Counts and logs the requests of refused drivers, within bounds on labels and on log lines.

use std::collections::HashMap;
use std::time::Duration;

use pagefill_format::TenantName;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::refused_drivers::RefusedDriver;

/// Further pairs of tenant and driver have an empty tenant label, and share one log line.
const MAX_LABELED_PAIR_COUNT: usize = 1_000;
const LOG_INTERVAL: Duration = Duration::from_secs(60);

type Labels = (Option<TenantName>, RefusedDriver);

/// Holds the time of the latest log line for each set of labels.
#[derive(Default)]
pub(crate) struct RefusalLog(Mutex<HashMap<Labels, Instant>>);

impl RefusalLog {
    pub(super) fn record_refusal(&self, tenant: &TenantName, driver: RefusedDriver) {
        let ((tenant_label, _), is_log_due) = self.select_labels(tenant, driver);
        let tenant_label = tenant_label.map_or_else(String::new, |tenant| tenant.to_string());
        let labels = [
            ("tenant", tenant_label),
            ("driver", driver.get_name().to_owned()),
        ];
        metrics::counter!("pagefill_refused_client_requests_total", &labels).increment(1);
        if is_log_due {
            tracing::warn!(%tenant, error = %driver.create_error(), "refused a client");
        }
    }

    /// Returns the labels of a refusal, and whether to log it.
    fn select_labels(&self, tenant: &TenantName, driver: RefusedDriver) -> (Labels, bool) {
        let (mut log_times, mut labels) = (self.0.lock(), (Some(tenant.clone()), driver));
        if log_times.len() >= MAX_LABELED_PAIR_COUNT && !log_times.contains_key(&labels) {
            labels.0 = None;
        }
        let is_log_due = (log_times.get(&labels)).is_none_or(|time| time.elapsed() >= LOG_INTERVAL);
        if is_log_due {
            log_times.insert(labels.clone(), Instant::now());
        }
        (labels, is_log_due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn labels_and_log_lines_are_bounded() {
        let log = RefusalLog::default();
        let refuse_tenant = |index: usize| {
            let tenant = format!("tenant-{index}").parse().unwrap();
            let ((label, _), is_log_due) = log.select_labels(&tenant, RefusedDriver::Libsql);
            (label.is_some(), is_log_due)
        };
        assert!((0..MAX_LABELED_PAIR_COUNT).all(|index| refuse_tenant(index) == (true, true)));
        assert_eq!(refuse_tenant(0), (true, false));
        assert_eq!(refuse_tenant(MAX_LABELED_PAIR_COUNT), (false, true));
        assert_eq!(refuse_tenant(MAX_LABELED_PAIR_COUNT + 1), (false, false));
        tokio::time::advance(LOG_INTERVAL).await;
        assert_eq!(refuse_tenant(0), (true, true));
    }
}
