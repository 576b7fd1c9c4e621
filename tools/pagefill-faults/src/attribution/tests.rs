use super::*;
use crate::fault::Fault;

const STREAM: RequestProperties = RequestProperties {
    has_stream_state: true,
    ..READ
};
const WRITE: RequestProperties = RequestProperties {
    may_commit: true,
    ..READ
};
const READ: RequestProperties = RequestProperties {
    has_stream_state: false,
    is_cursor: false,
    is_action: false,
    may_commit: false,
    may_conflict: false,
    has_invalid_statement: false,
    has_earlier_error: false,
};

/// Tenant `a` has the group 0, 1, 2, and `b` has 3, 4, 5. Server 6 is in no group.
struct Fixture {
    origin: Instant,
    timeline: FaultTimeline,
}

impl Fixture {
    /// The fault lasts from 10 to 20 s.
    fn new(fault: Fault, server_indexes: &[usize], is_machine_busy: bool) -> Self {
        let origin = Instant::now();
        let timeline = FaultTimeline::new(origin, is_machine_busy);
        let mut fixture = Self { origin, timeline };
        fixture.record_recovery(1);
        let (started_at, ended_at) = (fixture.get_time(10), fixture.get_time(20));
        (fixture.timeline).record_fault(fault, server_indexes, started_at);
        fixture.timeline.record_end_of_faults(ended_at);
        fixture
    }

    fn get_time(&self, seconds: u64) -> Instant {
        self.origin + Duration::from_secs(seconds)
    }

    fn record_recovery(&mut self, seconds: u64) {
        let groups = [("a".into(), Some([0, 1, 2])), ("b".into(), Some([3, 4, 5]))];
        (self.timeline).record_recovery(groups.into(), self.get_time(seconds));
    }

    /// Returns a request of `a` through server 6 that fails with `code` during the fault.
    fn build_request(&self, code: &str, properties: RequestProperties) -> FailedRequest {
        FailedRequest {
            tenant: Some("a".into()),
            route: Route::Server(6),
            properties,
            period: self.get_time(12)..self.get_time(13),
            error: format!("\"{code}\""),
        }
    }
}

#[test]
fn fault_explains_only_the_errors_of_its_effects() {
    use Fault::*;
    let cases: [(Fault, &[usize], &str, RequestProperties, bool); 20] = [
        (Kill, &[0], "STREAM_EXPIRED", STREAM, true),
        (Kill, &[0], "STREAM_EXPIRED", READ, false),
        (Kill, &[0], "OUTCOME_UNKNOWN", WRITE, true),
        (Kill, &[0], "OUTCOME_UNKNOWN", READ, false),
        (Kill, &[0], "UNAVAILABLE", READ, false),
        (Kill, &[0], "SQLITE_IOERR", READ, false),
        (Kill, &[0], "connection failed: ", READ, false),
        (Kill, &[1], "STREAM_EXPIRED", STREAM, false),
        (Kill, &[3], "STREAM_EXPIRED", STREAM, false),
        (Kill, &[6], "connection failed: ", READ, true),
        (KillMembers, &[0, 1], "UNAVAILABLE", READ, true),
        (KillMembers, &[3, 4], "UNAVAILABLE", READ, false),
        (Terminate, &[6], "UNAVAILABLE", READ, false),
        (ClockSkew, &[0], "STREAM_EXPIRED", STREAM, false),
        (FullDisk, &[0], "SQLITE_FULL", WRITE, true),
        (FullDisk, &[3], "SQLITE_FULL", WRITE, false),
        (StoreDown, &[], "SQLITE_IOERR", READ, true),
        (StoreDown, &[], "SQLITE_FULL", WRITE, false),
        (StoreDown, &[], "SQLITE_BUSY", STREAM, false),
        (StoreDown, &[], "TRANSACTION_ABORTED", STREAM, false),
    ];
    for (fault, server_indexes, code, properties, expected) in cases {
        let fixture = Fixture::new(fault, server_indexes, false);
        let request = fixture.build_request(code, properties);
        let is_explained = request.is_explained_by(&fixture.timeline);
        assert_eq!(is_explained, expected, "{fault} {server_indexes:?} {code}");
    }
}

#[test]
fn fault_explains_errors_from_its_start_to_the_recovery() {
    // Without an earlier recovery, the limit is 11 s after the fault's end.
    for (recovery_s, period_s, expected) in [
        (22, 2..9, false),
        (22, 2..10, true),
        (22, 22..40, true),
        (22, 23..40, false),
        (50, 31..40, true),
        (50, 32..40, false),
    ] {
        let mut fixture = Fixture::new(Fault::StoreDown, &[], false);
        fixture.record_recovery(recovery_s);
        let mut request = fixture.build_request("UNAVAILABLE", READ);
        request.period = fixture.get_time(period_s.start)..fixture.get_time(period_s.end);
        let is_explained = request.is_explained_by(&fixture.timeline);
        assert_eq!(is_explained, expected, "{recovery_s} {period_s:?}");
    }
}

#[test]
fn conflict_does_not_explain_a_wait_for_the_write_lock() {
    let fixture = Fixture::new(Fault::Kill, &[3], false);
    let mut request = fixture.build_request("SQLITE_BUSY", STREAM);
    request.properties.may_conflict = true;
    assert!(request.is_explained_by(&fixture.timeline));
    request.period.end = request.period.start + LOCK_TIMEOUT;
    assert!(!request.is_explained_by(&fixture.timeline));
}

#[test]
fn takeover_does_not_explain_an_unknown_outcome_of_a_driver() {
    let fixture = Fixture::new(Fault::Kill, &[0], false);
    let mut request = fixture.build_request("OUTCOME_UNKNOWN", WRITE);
    request.route = Route::FailoverClient;
    assert!(!request.is_explained_by(&fixture.timeline));
}

#[test]
fn busy_machine_explains_only_the_errors_of_a_short_stall() {
    let fixture = Fixture::new(Fault::Kill, &[3], true);
    for (code, expected) in [
        ("STREAM_EXPIRED", true),
        ("OVERLOADED", true),
        ("UNAVAILABLE", false),
        ("SQLITE_IOERR", false),
        ("no response: ", false),
    ] {
        let request = fixture.build_request(code, STREAM);
        assert_eq!(
            request.is_explained_by(&fixture.timeline),
            expected,
            "{code}"
        );
    }
}

#[test]
fn busy_machine_does_not_explain_a_timeout_of_the_write_lock() {
    for (server_index, expected) in [(3, false), (0, true)] {
        let fixture = Fixture::new(Fault::Kill, &[server_index], true);
        let mut request = fixture.build_request("OVERLOADED", WRITE);
        request.period.end = request.period.start + LOCK_TIMEOUT;
        assert_eq!(request.is_explained_by(&fixture.timeline), expected);
    }
}
