//! The checker accepts correct histories and names the fault in each kind of bad one.

use std::time::Duration;

use pagefill_faults::{
    checker::{ViolationKind, ViolationKind::*, check_history},
    history::{History, Operation, Outcome, Read, Register, Write},
    recreation::{Incarnation, check_incarnations},
    schema::{self, AccessPath},
};
use pagefill_testkit::HranaError;

const KEY: i64 = 3;

fn build_operation(interval_ms: (u64, u64), write_ids: &[i64], outcome: Outcome) -> Operation {
    Operation {
        description: String::new(),
        invoked_at: Duration::from_millis(interval_ms.0),
        completed_at: Duration::from_millis(interval_ms.1),
        is_backup_read: false,
        reads: Vec::new(),
        writes: write_ids.iter().map(|&id| Write { id, key: KEY }).collect(),
        outcome,
    }
}

fn build_acknowledged(
    interval_ms: (u64, u64),
    write_ids: &[i64],
    sequences: &[usize],
) -> Operation {
    build_operation(
        interval_ms,
        write_ids,
        Outcome::Acknowledged {
            sequences: sequences.to_vec(),
        },
    )
}

fn build_unknown(interval_ms: (u64, u64), write_ids: &[i64]) -> Operation {
    build_operation(
        interval_ms,
        write_ids,
        Outcome::Unknown {
            error: "no response: timeout".into(),
            has_response: false,
        },
    )
}

fn build_refused(write_ids: &[i64], code: &str) -> Operation {
    build_operation(
        (0, 1),
        write_ids,
        Outcome::Refused {
            error: format!("statement failed with code {code:?}"),
        },
    )
}

/// Returns a read of `KEY` that is consistent with the writes `visible_ids`.
fn build_read(interval_ms: (u64, u64), visible_ids: &[i64]) -> Operation {
    let value = visible_ids
        .iter()
        .fold(KEY, |value, &id| schema::apply_write(value, id));
    let mut operation = build_acknowledged(interval_ms, &[], &[]);
    operation.reads.push(Read {
        access_path: AccessPath::Key,
        range: KEY..KEY + 1,
        completed_at: operation.completed_at,
        newest_event: Some((visible_ids.len(), visible_ids.last().copied().unwrap_or(0))),
        registers: vec![Register {
            key: KEY,
            value,
            payload_hash: schema::hash_payload(&schema::compute_payload(value)),
        }],
    });
    operation
}

#[track_caller]
fn assert_violations(
    operations: &[Operation],
    final_ids: &[i64],
    expected_kinds: &[ViolationKind],
) {
    let final_events = final_ids.iter().map(|&id| Write { id, key: KEY }).collect();
    let violations = check_history(&History {
        row_count: 10,
        operations: operations.to_vec(),
        final_events,
    });
    let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected_kinds, "{violations:#?}");
}

#[test]
fn concurrent_operations_may_take_either_order() {
    let operations = [
        build_acknowledged((0, 10), &[1], &[2]),
        build_acknowledged((1, 11), &[2], &[1]),
        build_read((2, 30), &[]),
        build_read((3, 4), &[2, 1]),
    ];
    assert_violations(&operations, &[2, 1], &[]);
}

#[test]
fn write_without_a_response_may_be_absent_or_apply_after_a_read() {
    let operations = [
        build_unknown((0, 1), &[1]),
        build_unknown((0, 1), &[2]),
        build_read((5, 6), &[]),
        build_read((7, 8), &[2]),
    ];
    assert_violations(&operations, &[2], &[]);
}

#[test]
fn read_after_outcome_unknown_settles_the_write() {
    let error = HranaError::Status {
        status: 500,
        body: r#"{"code":"OUTCOME_UNKNOWN"}"#.into(),
    };
    let write = build_operation((0, 1), &[1], Outcome::from_error(&error, true));
    let operations = [write, build_read((5, 6), &[])];
    assert_violations(&operations, &[], &[]);
    assert_violations(&operations, &[1], &[UnsettledWrite]);
}

#[test]
fn missing_acknowledged_write_is_rejected() {
    assert_violations(&[build_acknowledged((0, 1), &[1], &[1])], &[], &[LostWrite]);
}

#[test]
fn write_applied_twice_is_rejected() {
    assert_violations(&[build_unknown((0, 1), &[1])], &[1, 1], &[DuplicateWrite]);
}

#[test]
fn applied_write_with_definite_error_is_rejected() {
    assert_violations(
        &[build_refused(&[1], "SQLITE_IOERR")],
        &[1],
        &[RefusedWriteApplied],
    );
}

#[test]
fn write_that_no_client_sent_is_rejected() {
    assert_violations(&[], &[9], &[UnsentWriteApplied]);
}

#[test]
fn partial_or_interleaved_transaction_is_rejected() {
    let operations = [build_unknown((0, 1), &[1, 2]), build_unknown((0, 1), &[3])];
    assert_violations(&operations, &[1], &[TornTransaction]);
    assert_violations(&operations, &[1, 3, 2], &[TornTransaction]);
}

#[test]
fn acknowledgement_from_another_execution_is_rejected() {
    let operations = [
        build_unknown((0, 1), &[1]),
        build_acknowledged((0, 1), &[2], &[1]),
    ];
    assert_violations(&operations, &[1, 2], &[WrongSequence]);
}

#[test]
fn lost_update_is_rejected() {
    let transaction = Operation {
        reads: build_read((0, 2), &[]).reads,
        ..build_acknowledged((0, 9), &[2], &[2])
    };
    assert_violations(
        &[build_acknowledged((3, 4), &[1], &[1]), transaction],
        &[1, 2],
        &[BrokenIsolation],
    );
}

#[test]
fn non_repeatable_read_is_rejected() {
    let mut transaction = build_read((0, 9), &[]);
    transaction.reads.extend(build_read((0, 9), &[1]).reads);
    assert_violations(
        &[build_acknowledged((3, 4), &[1], &[1]), transaction],
        &[1],
        &[BrokenIsolation],
    );
}

#[test]
fn read_of_write_that_never_became_durable_is_rejected() {
    let operations = [
        build_unknown((0, 5), &[1]),
        build_unknown((0, 5), &[2]),
        build_read((1, 2), &[1]),
    ];
    assert_violations(&operations, &[], &[UncommittedRead]);
    assert_violations(&operations, &[2], &[UncommittedRead]);
}

#[test]
fn stale_read_is_rejected() {
    assert_violations(
        &[
            build_acknowledged((0, 1), &[1], &[1]),
            build_read((2, 3), &[]),
        ],
        &[1],
        &[RealTimeOrder],
    );
}

#[test]
fn read_that_goes_back_in_time_is_rejected() {
    let operations = [
        build_unknown((0, 9), &[1]),
        build_read((1, 2), &[1]),
        build_read((0, 3), &[]),
        build_read((4, 5), &[]),
    ];
    assert_violations(&operations, &[1], &[RealTimeOrder]);
}

#[test]
fn writes_ordered_against_real_time_are_rejected() {
    let operations = [
        build_acknowledged((0, 1), &[1], &[2]),
        build_acknowledged((2, 3), &[2], &[1]),
    ];
    assert_violations(&operations, &[2, 1], &[RealTimeOrder]);
}

#[test]
fn older_zeroed_or_missing_row_is_rejected() {
    let older_register = build_read((0, 1), &[]).reads[0].registers[0];
    let zeroed_register = Register {
        payload_hash: 0,
        ..build_read((0, 1), &[1]).reads[0].registers[0]
    };
    for registers in [vec![older_register], vec![zeroed_register], vec![]] {
        let mut read = build_read((2, 3), &[1]);
        read.reads[0].registers = registers;
        assert_violations(
            &[build_acknowledged((0, 1), &[1], &[1]), read],
            &[1],
            &[WrongRows],
        );
    }
}

#[test]
fn corruption_error_is_rejected_and_io_error_is_not() {
    assert_violations(
        &[
            build_refused(&[], "SQLITE_CORRUPT"),
            build_refused(&[], "SQLITE_IOERR"),
        ],
        &[],
        &[CorruptionError],
    );
}

#[test]
fn error_that_no_fault_causes_is_a_violation() {
    for (code, expected_kinds) in [
        ("INTERNAL", &[UnexplainedError][..]),
        ("SQLITE_ERROR", &[UnexplainedError]),
        ("UNAVAILABLE", &[]),
        ("SQLITE_CONSTRAINT", &[]),
    ] {
        assert_violations(&[build_refused(&[], code)], &[], expected_kinds);
    }
}

#[test]
fn read_without_the_newest_event_is_judged_by_its_values() {
    let cases = [
        (&[1][..], &[][..]),
        (&[1, 2], &[]),
        (&[], &[RealTimeOrder]),
        (&[1, 3], &[WrongRows]),
    ];
    for (visible_ids, expected_kinds) in cases {
        let mut read = build_read((2, 3), visible_ids);
        read.reads[0].newest_event = None;
        let operations = [
            build_acknowledged((0, 1), &[1], &[1]),
            build_unknown((0, 9), &[2]),
            build_unknown((0, 9), &[3]),
            read,
        ];
        assert_violations(&operations, &[1, 2], expected_kinds);
    }
}

/// Checks `write` against two incarnations. They are created at 10 and 110 ms, read at 50 and 150 ms,
/// and deleted at 60 and 160 ms.
#[track_caller]
fn assert_recreation_violations(
    write: Operation,
    write_ids: [&[i64]; 2],
    expected_kinds: &[ViolationKind],
) {
    let incarnations = [0, 1].map(|index| {
        let get_time = |milliseconds| Duration::from_millis(100 * index as u64 + milliseconds);
        Incarnation {
            creation_invoked_at: get_time(5),
            created_at: get_time(10),
            read_invoked_at: get_time(50),
            write_ids: write_ids[index].to_vec(),
            deleted_at: get_time(60),
        }
    });
    let violations = check_incarnations(&incarnations, &[write]);
    let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected_kinds, "{violations:#?}");
}

#[test]
fn write_may_apply_in_one_incarnation_that_it_overlaps() {
    for write_ids in [[&[1][..], &[]], [&[], &[1]], [&[], &[]]] {
        assert_recreation_violations(build_acknowledged((20, 120), &[1], &[]), write_ids, &[]);
        assert_recreation_violations(build_unknown((20, 30), &[1]), write_ids, &[]);
    }
}

#[test]
fn recreation_violations_are_named() {
    let build_write = |interval_ms| build_acknowledged(interval_ms, &[1], &[]);
    assert_recreation_violations(build_write((20, 120)), [&[1], &[1]], &[DuplicateWrite]);
    assert_recreation_violations(build_write((20, 30)), [&[], &[]], &[LostWrite]);
    assert_recreation_violations(build_write((70, 80)), [&[], &[]], &[DeletionIgnored]);
    assert_recreation_violations(build_write((52, 55)), [&[], &[1]], &[DeletionIgnored]);
    assert_recreation_violations(
        build_refused(&[1], "SQLITE_BUSY"),
        [&[1], &[]],
        &[RefusedWriteApplied],
    );
    assert_recreation_violations(build_write((20, 30)), [&[1], &[2]], &[UnsentWriteApplied]);
}
