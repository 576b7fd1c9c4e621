//! Attributes each error to a fault. An error that no active fault explains fails the schedule.

use std::{cell::RefCell, collections::BTreeMap, fmt::Debug, time::Duration};

use anyhow::{Result, bail};
pub use pagefill_checker::MAX_RECOVERY_TIME;
use pagefill_cluster::{ErrorKind, RequestError};
use pagefill_format::TenantName;
use pagefill_storage::StorageError;

use crate::{process::get_time, trace::record_maximum};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A server is stopping, down or starting.
    ServerStop,
    /// A server is paused or suspended.
    Stall,
    Network,
    Store,
    Disk,
    /// A deletion or a restore in place, which ends the tenant's streams.
    Replacement,
}

#[derive(Debug, Default)]
struct Activity {
    open_fault_count: usize,
    last_end: Duration,
}

/// An error that a lost tail causes, and that no recent fault explains. The loss of two members'
/// logs has no recovery time, and only the audit determines whether it occurred.
struct DeferredError {
    tenant: TenantName,
    started_at: Duration,
    report: String,
}

thread_local! {
    static DEFERRED_ERRORS: RefCell<Vec<DeferredError>> = RefCell::default();
    static ACTIVITIES: RefCell<BTreeMap<Cause, Activity>> = RefCell::default();
}

fn update_activity(cause: Cause, update: impl FnOnce(&mut Activity)) {
    ACTIVITIES.with_borrow_mut(|activities| update(activities.entry(cause).or_default()));
}

/// Records a fault that starts now and lasts until `end`.
pub fn record_fault(cause: Cause, end: Duration) {
    update_activity(cause, |activity| {
        activity.last_end = activity.last_end.max(end)
    });
}

/// A fault that lasts until this is dropped.
pub struct OpenFault(Cause);

pub fn begin_fault(cause: Cause) -> OpenFault {
    update_activity(cause, |activity| activity.open_fault_count += 1);
    OpenFault(cause)
}

impl Drop for OpenFault {
    fn drop(&mut self) {
        update_activity(self.0, |activity| activity.open_fault_count -= 1);
        record_fault(self.0, get_time());
    }
}

/// Returns the faults that can cause the error `code`.
fn list_causes(code: &str) -> &'static [Cause] {
    use Cause::*;
    match code {
        "CURSOR_FAILED" | "SQLITE_FULL" => &[Disk],
        "SQLITE_IOERR" => &[Store, Disk],
        "CONNECTION_LOST" => &[ServerStop, Disk],
        "OUTCOME_UNKNOWN" | "STREAM_EXPIRED" | "UNAVAILABLE" | "OVERLOADED" => {
            &[ServerStop, Stall, Network, Store, Disk, Replacement]
        }
        "SQLITE_BUSY" | "SQLITE_INTERRUPT" | "TRANSACTION_TIMEOUT" => {
            &[Stall, Network, Store, Disk]
        }
        _ => &[],
    }
}

/// Returns the tenant for which `message` suggests `accept-data-loss`.
fn parse_missing_tail_tenant(message: &str) -> Option<TenantName> {
    let (_, suffix) = message.split_once("`pagefill accept-data-loss ")?;
    suffix.split_once('`')?.0.parse().ok()
}

/// Accepts the deferred errors of the requests to `tenant` that were sent from `logs_lost_at` on.
pub fn attribute_to_lost_tail(tenant: &TenantName, logs_lost_at: Duration) {
    DEFERRED_ERRORS.with_borrow_mut(|errors| {
        errors.retain(|error| error.tenant != *tenant || error.started_at < logs_lost_at)
    });
}

pub fn has_deferred_error(tenant: &TenantName) -> bool {
    DEFERRED_ERRORS.with_borrow(|errors| errors.iter().any(|error| error.tenant == *tenant))
}

/// Fails if a deferred error remains that `attribute_to_lost_tail` has not accepted.
pub fn check_deferred_errors() -> Result<()> {
    match DEFERRED_ERRORS.take().first() {
        Some(error) => bail!("{}", error.report),
        None => Ok(()),
    }
}

/// Panics unless a fault explains the error `code` of a request that was sent at `started_at`.
/// A `DeferredError` fails in `check_deferred_errors` instead.
pub fn check_error(code: &str, started_at: Duration, error: &dyn Debug) {
    check_or_defer_error(code, started_at, error, None);
}

/// Like `check_error`. With `tenant`, an `UNAVAILABLE` is deferred even if it names no tenant.
pub fn check_or_defer_error(
    code: &str,
    started_at: Duration,
    error: &dyn Debug,
    tenant: Option<&TenantName>,
) {
    ACTIVITIES.with_borrow(|activities| {
        let compute_delay = |cause| {
            let activity: &Activity = activities.get(cause)?;
            let delay = started_at.saturating_sub(activity.last_end);
            Some(if activity.open_fault_count > 0 { Duration::ZERO } else { delay })
        };
        let delay = list_causes(code).iter().filter_map(compute_delay).min();
        let Some(delay) = delay.filter(|delay| *delay <= MAX_RECOVERY_TIME) else {
            let report = format!(
                "unexplained error: {error:?}; sent at {started_at:?}, failed at {:?}, faults {activities:?}",
                get_time()
            );
            let tenant = tenant.cloned().or_else(|| parse_missing_tail_tenant(&report));
            let ("UNAVAILABLE", Some(tenant)) = (code, tenant) else {
                panic!("{report}");
            };
            let error = DeferredError { tenant, started_at, report };
            return DEFERRED_ERRORS.with_borrow_mut(|errors| errors.push(error));
        };
        record_maximum(&format!("ms from a fault to {code}"), delay.as_millis() as u64);
    });
}

/// Like `check_error`, for an operator's command.
pub fn check_command_error(command: &dyn Debug, started_at: Duration, error: &RequestError) {
    let code = match error.kind {
        ErrorKind::Unavailable => "UNAVAILABLE",
        ErrorKind::Overloaded => "OVERLOADED",
        ErrorKind::OutcomeUnknown => "OUTCOME_UNKNOWN",
        _ => "",
    };
    check_error(code, started_at, &(command, error));
}

/// Like `check_error`, for a restore or a fork.
pub fn check_backup_error(command: &dyn Debug, started_at: Duration, error: &StorageError) {
    let tenant = match error {
        StorageError::UnshippedTail { tenant, .. } => Some(tenant),
        _ => None,
    };
    check_or_defer_error("UNAVAILABLE", started_at, &(command, error), tenant);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: &str = "`pagefill accept-data-loss app` opens the tenant";
    const STARTED_AT: Duration = Duration::from_secs(30);

    #[test]
    fn missing_tail_error_requires_an_earlier_loss_of_its_tenants_logs() {
        for (loss, is_explained) in [
            (None, false),
            (Some(("other", 29)), false),
            (Some(("app", 31)), false),
            (Some(("app", 29)), true),
        ] {
            check_error("UNAVAILABLE", STARTED_AT, &MESSAGE);
            if let Some((tenant, seconds)) = loss {
                attribute_to_lost_tail(&tenant.parse().unwrap(), Duration::from_secs(seconds));
            }
            assert_eq!(check_deferred_errors().is_ok(), is_explained, "{loss:?}");
        }
    }

    #[test]
    fn missing_tail_error_after_the_accepted_loss_is_unexplained() {
        attribute_to_lost_tail(&"app".parse().unwrap(), Duration::ZERO);
        check_error("UNAVAILABLE", STARTED_AT, &MESSAGE);
        assert!(check_deferred_errors().is_err());
    }

    #[test]
    fn unshipped_tail_requires_the_loss_of_its_tenants_logs() {
        for (lost_tenant, is_explained) in [("other", false), ("app", true)] {
            let error = StorageError::UnshippedTail {
                tenant: "app".parse().unwrap(),
                txid: Default::default(),
            };
            check_backup_error(&"restore", STARTED_AT, &error);
            attribute_to_lost_tail(&lost_tenant.parse().unwrap(), Duration::ZERO);
            assert_eq!(check_deferred_errors().is_ok(), is_explained);
        }
    }

    #[test]
    #[should_panic(expected = "unexplained error")]
    fn other_errors_are_not_deferred() {
        check_error("UNAVAILABLE", STARTED_AT, &"cannot take over tenant app");
    }
}
