//! Attributes each error to the workload, or to a fault whose effect on that request the manual
//! allows. Any other error is a violation.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use crate::{
    fault_timeline::{Effect, FaultTimeline},
    workload::SHORT_REQUEST_TIMEOUT,
};

pub(crate) const ROLLBACK_MESSAGE: &str = "rolled back by the client";
pub(crate) const CLOSED_STREAM_MESSAGE: &str = "the server closed the stream";
/// In `docs/sql.md`, the wait for the write lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(8);
/// No timeout of a server interrupts a statement sooner.
const MIN_INTERRUPT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ErrorKind {
    ClientRollback,
    Constraint,
    Aborted,
    Busy,
    ConnectionRefused,
    NoResponse,
    StreamExpired,
    CursorFailed,
    OutcomeUnknown,
    Overloaded,
    Unavailable,
    DiskFull,
    Io,
    Timeout,
}

/// The text by which each kind is recognized in a `HranaError`.
const ERROR_MARKERS: [(&str, ErrorKind); 16] = [
    ("connection failed: ", ErrorKind::ConnectionRefused),
    ("no response: ", ErrorKind::NoResponse),
    (CLOSED_STREAM_MESSAGE, ErrorKind::StreamExpired),
    ("\"STREAM_EXPIRED\"", ErrorKind::StreamExpired),
    ("\"CURSOR_FAILED\"", ErrorKind::CursorFailed),
    ("\"OUTCOME_UNKNOWN\"", ErrorKind::OutcomeUnknown),
    ("\"OVERLOADED\"", ErrorKind::Overloaded),
    ("\"UNAVAILABLE\"", ErrorKind::Unavailable),
    ("\"SQLITE_FULL\"", ErrorKind::DiskFull),
    ("\"SQLITE_IOERR", ErrorKind::Io),
    ("\"SQLITE_INTERRUPT\"", ErrorKind::Timeout),
    ("\"TRANSACTION_TIMEOUT\"", ErrorKind::Timeout),
    (ROLLBACK_MESSAGE, ErrorKind::ClientRollback),
    ("\"SQLITE_CONSTRAINT", ErrorKind::Constraint),
    ("\"SQLITE_BUSY", ErrorKind::Busy),
    ("\"TRANSACTION_ABORTED\"", ErrorKind::Aborted),
];

fn parse_error_kind(error: &str) -> Option<ErrorKind> {
    let mut markers = ERROR_MARKERS.iter();
    (markers.find(|(marker, _)| error.contains(marker))).map(|(_, kind)| *kind)
}

/// Returns whether neither the workload nor any fault can cause `error`, as with `INTERNAL`.
pub fn is_defect(error: &str) -> bool {
    parse_error_kind(error).is_none()
}

/// The way by which a request reached its tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Directly to the server with this index.
    Server(usize),
    /// Through the Rust driver or the proxy, which may use any server.
    FailoverClient,
    /// A command of the command line, which reads the bucket and may call any server.
    Command,
}

/// The properties of a request on which the manual makes an error depend.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestProperties {
    /// It spans several round trips on one stream.
    pub has_stream_state: bool,
    pub is_cursor: bool,
    /// It is an admin action, which does not continue on a later owner.
    pub is_action: bool,
    pub may_commit: bool,
    /// It has read after a plain `BEGIN`, so its first write can conflict.
    pub may_conflict: bool,
    pub has_invalid_statement: bool,
    /// An earlier statement of its transaction has failed, which may have aborted it.
    pub has_earlier_error: bool,
}

#[derive(Clone, Debug)]
pub struct FailedRequest {
    /// `None` for a command that concerns a tenant without a recorded group, or several tenants.
    pub tenant: Option<String>,
    pub route: Route,
    pub properties: RequestProperties,
    pub period: Range<Instant>,
    pub error: String,
}

impl FailedRequest {
    /// Returns the effects of which one must explain the error, or `None` if the workload does.
    fn list_required_effects(&self) -> Option<&'static [Effect]> {
        use {Effect::*, ErrorKind::*};
        if self.route == Route::Command {
            return Some(&[Outage]);
        }
        let (request, duration) = (self.properties, self.period.end - self.period.start);
        let is_direct = self.route != Route::FailoverClient;
        let Some(kind) = parse_error_kind(&self.error) else {
            return Some(&[]);
        };
        Some(match kind {
            ClientRollback => return None,
            Constraint if request.has_invalid_statement => return None,
            Aborted if request.has_earlier_error => return None,
            Busy if duration >= LOCK_TIMEOUT => &[Outage],
            Busy if request.may_conflict => return None,
            NoResponse if duration >= SHORT_REQUEST_TIMEOUT => &[Disconnection, Outage],
            ConnectionRefused | NoResponse if is_direct => &[Disconnection],
            StreamExpired if request.has_stream_state => &[Takeover],
            CursorFailed if request.is_cursor => &[Takeover, DiskError],
            // A server that forwards a stream cannot tell whether its next request commits.
            OutcomeUnknown if is_direct && (request.may_commit || request.has_stream_state) => {
                &[Takeover]
            }
            // Drivers and the proxy repeat a write under its key until they reach the tenant.
            OutcomeUnknown if request.may_commit => &[Outage],
            // No request queues that long for the CPU, so this one has waited for the write lock.
            Overloaded if is_direct && duration >= LOCK_TIMEOUT => &[Outage],
            Overloaded => &[Outage, CpuShortage],
            Unavailable if request.is_action => &[Takeover],
            Unavailable => &[Outage],
            DiskFull => &[DiskError],
            Io => &[StoreError, DiskError],
            Timeout if duration >= MIN_INTERRUPT_DELAY => &[StoreError, DiskError],
            _ => &[],
        })
    }

    pub fn is_explained_by(&self, timeline: &FaultTimeline) -> bool {
        self.list_required_effects()
            .is_none_or(|effects| timeline.has_effect(effects, self))
    }
}

#[cfg(test)]
mod tests;
