//! The rule that a read settles a write. `pagefill-faults` and `pagefill-sim` test the other rules
//! through their own schemas.

use std::ops::RangeInclusive;

use pagefill_checker::{Outcome, Read, Time, Transaction, ViolationKind, check_history};

fn create_write(id: u32, invoked_at: Time, outcome: Outcome) -> Transaction<'static, u32> {
    Transaction {
        description: &"",
        invoked_at,
        is_backup_read: false,
        reads: Vec::new(),
        writes: vec![id],
        outcome,
    }
}

fn create_unknown_write() -> Transaction<'static, u32> {
    create_write(
        1,
        0,
        Outcome::Unknown {
            settled_from: Some(10),
        },
    )
}

fn acknowledge_at(completed_at: Time) -> Outcome {
    Outcome::Acknowledged {
        completed_at,
        sequences: None,
    }
}

fn create_read(invoked_at: Time, states: RangeInclusive<usize>) -> Transaction<'static, u32> {
    let completed_at = invoked_at + 2;
    Transaction {
        reads: vec![Read {
            completed_at,
            states: states.into(),
        }],
        writes: Vec::new(),
        ..create_write(0, invoked_at, acknowledge_at(completed_at))
    }
}

fn list_kinds(transactions: &[Transaction<u32>], applied_writes: &[u32]) -> Vec<ViolationKind> {
    let violations = check_history(transactions, applied_writes);
    violations.iter().map(|violation| violation.kind).collect()
}

#[test]
fn only_a_sql_read_that_begins_after_the_error_settles_the_write() {
    let backup_read = Transaction {
        is_backup_read: true,
        ..create_read(11, 0..=0)
    };
    for (read, expected) in [
        (create_read(11, 0..=0), &[ViolationKind::UnsettledWrite][..]),
        (create_read(11, 1..=1), &[]),
        (create_read(9, 0..=0), &[]),
        (backup_read, &[]),
    ] {
        assert_eq!(list_kinds(&[create_unknown_write(), read], &[1]), expected);
    }
}

#[test]
fn read_of_other_rows_orders_the_write_before_later_ones() {
    let mut transactions = vec![
        create_unknown_write(),
        create_write(2, 20, acknowledge_at(21)),
    ];
    assert_eq!(list_kinds(&transactions, &[2, 1]), []);
    transactions.push(create_read(11, 0..=2));
    assert_eq!(list_kinds(&transactions, &[1, 2]), []);
    assert_eq!(
        list_kinds(&transactions, &[2, 1]),
        [ViolationKind::RealTimeOrder]
    );
}
