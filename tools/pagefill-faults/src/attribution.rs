//! Attributes each error to a fault. An error that no fault explains is a violation.

use std::{ops::Range, time::Instant};

pub use pagefill_checker::MAX_RECOVERY_TIME;

pub(crate) const ROLLBACK_MESSAGE: &str = "rolled back by the client";
pub(crate) const CLOSED_STREAM_MESSAGE: &str = "the server closed the stream";

/// The errors of the workload's invalid statements, rollbacks and conflicts.
const WORKLOAD_MARKERS: [&str; 4] = [
    ROLLBACK_MESSAGE,
    "\"SQLITE_CONSTRAINT",
    "\"SQLITE_BUSY",
    "\"TRANSACTION_ABORTED\"",
];
/// The errors that the manual lists for failed servers, networks, disks and stores.
const FAULT_MARKERS: [&str; 12] = [
    "connection failed: ",
    "no response: ",
    CLOSED_STREAM_MESSAGE,
    "\"CURSOR_FAILED\"",
    "\"OUTCOME_UNKNOWN\"",
    "\"OVERLOADED\"",
    "\"SQLITE_FULL\"",
    "\"SQLITE_INTERRUPT\"",
    "\"SQLITE_IOERR",
    "\"STREAM_EXPIRED\"",
    "\"TRANSACTION_TIMEOUT\"",
    "\"UNAVAILABLE\"",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Workload,
    Fault,
    /// Neither can cause the error, as with `INTERNAL` or a malformed response.
    Defect,
}

/// Classifies the text of a `HranaError`.
pub fn classify_error(error: &str) -> Cause {
    let has_marker = |markers: &[&str]| markers.iter().any(|marker| error.contains(marker));
    if has_marker(&FAULT_MARKERS) {
        Cause::Fault
    } else if has_marker(&WORKLOAD_MARKERS) {
        Cause::Workload
    } else {
        Cause::Defect
    }
}

/// A request or command whose error needs a fault as its cause.
#[derive(Clone, Debug)]
pub struct FailedRequest {
    pub period: Range<Instant>,
    pub description: String,
}

impl FailedRequest {
    /// Returns whether the request overlaps one of `fault_periods`, or the recovery after it.
    pub fn is_explained_by(&self, fault_periods: &[Range<Instant>]) -> bool {
        fault_periods.iter().any(|fault| {
            fault.start <= self.period.end && self.period.start <= fault.end + MAX_RECOVERY_TIME
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn fault_explains_errors_from_its_start_to_the_end_of_its_recovery() {
        let origin = Instant::now();
        let build_period = |start_s, end_s| {
            origin + Duration::from_secs(start_s)..origin + Duration::from_secs(end_s)
        };
        let cases = [
            (1, 9, false),
            (1, 10, true),
            (31, 40, true),
            (32, 40, false),
        ];
        for (start_s, end_s, expected) in cases {
            let request = FailedRequest {
                period: build_period(start_s, end_s),
                description: format!("{start_s} s to {end_s} s"),
            };
            let is_explained = request.is_explained_by(&[build_period(10, 20)]);
            assert_eq!(is_explained, expected, "{}", request.description);
        }
    }
}
