//! Attributes each error to a fault. An error that no active fault explains fails the schedule.

use std::{cell::RefCell, collections::BTreeMap, fmt::Debug, time::Duration};

use pagefill_cluster::{ErrorKind, RequestError};

use crate::{process::get_time, trace::record_maximum};

/// A request that starts this long after the end of a fault may still fail from it. This is the
/// longest recovery time in `docs/operations.md`.
pub const MAX_RECOVERY_TIME: Duration = Duration::from_secs(11);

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

thread_local! {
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

/// Panics unless a fault explains the error `code` of a request that was sent at `started_at`.
pub fn check_error(code: &str, started_at: Duration, error: &dyn Debug) {
    ACTIVITIES.with_borrow(|activities| {
        let compute_delay = |cause| {
            let activity: &Activity = activities.get(cause)?;
            let delay = started_at.saturating_sub(activity.last_end);
            Some(if activity.open_fault_count > 0 { Duration::ZERO } else { delay })
        };
        let delay = list_causes(code).iter().filter_map(compute_delay).min();
        let Some(delay) = delay.filter(|delay| *delay <= MAX_RECOVERY_TIME) else {
            panic!(
                "unexplained error: {error:?}; sent at {started_at:?}, failed at {:?}, faults {activities:?}",
                get_time()
            );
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
