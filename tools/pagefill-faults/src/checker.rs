//! Finds the states of the workload's schema that explain each read, and checks each error.
//! `pagefill_checker` judges the order of the transactions.

use std::{collections::HashMap, ops::RangeInclusive, time::Duration};

use pagefill_checker::{Time, Transaction};
pub use pagefill_checker::{Violation, ViolationKind};

use crate::{
    attribution::is_defect,
    history::{History, Operation, Outcome, Read, Register, Write},
    schema::{self, AccessPath},
};

/// Error texts that only a zeroed, stale or foreign page, or an object that was wrongly taken to be
/// absent, can cause in this workload.
const CORRUPTION_MARKERS: [&str; 5] = [
    "TENANT_NOT_FOUND",
    "SQLITE_CORRUPT",
    "SQLITE_NOTADB",
    "malformed",
    "no such table",
];

/// Every state of the `register` table.
struct States<'a> {
    events: &'a [Write],
    /// For each written key, the `(sequence, value)` after each of its writes.
    versions_by_key: HashMap<i64, Vec<(usize, i64)>>,
    key_by_lookup: Vec<i64>,
}

/// Returns every violation in `history`.
pub fn check_history(history: &History) -> Vec<Violation> {
    let states = States::new(history);
    let (mut transactions, mut violations) = (Vec::new(), Vec::new());
    for operation in &history.operations {
        let mut report_violation = |(kind, detail)| {
            let evidence = format!("{detail}: {operation:?}");
            violations.push(Violation { kind, evidence });
        };
        (check_error(operation)).unwrap_or_else(&mut report_violation);
        let reads = operation.reads.iter().filter_map(|read| {
            let event_counts = states.explain_read(read).map_err(&mut report_violation);
            Some(pagefill_checker::Read {
                completed_at: convert_time(read.completed_at),
                states: event_counts.ok()?.into(),
            })
        });
        transactions.push(Transaction {
            description: operation,
            invoked_at: convert_time(operation.invoked_at),
            is_backup_read: operation.is_backup_read,
            reads: reads.collect(),
            writes: operation.writes.clone(),
            outcome: convert_outcome(operation),
        });
    }
    violations.extend(pagefill_checker::check_history(
        &transactions,
        &history.final_events,
    ));
    violations
}

fn convert_time(time: Duration) -> Time {
    time.as_nanos() as Time
}

fn convert_outcome(operation: &Operation) -> pagefill_checker::Outcome {
    let completed_at = convert_time(operation.completed_at);
    match &operation.outcome {
        Outcome::Acknowledged { sequences } => pagefill_checker::Outcome::Acknowledged {
            completed_at,
            sequences: Some(sequences.clone()),
        },
        Outcome::Refused { .. } => pagefill_checker::Outcome::Refused,
        Outcome::Unknown { has_response, .. } => pagefill_checker::Outcome::Unknown {
            settled_from: has_response.then_some(completed_at),
        },
    }
}

fn check_error(operation: &Operation) -> Result<(), (ViolationKind, String)> {
    match operation.outcome.get_error() {
        Some(error) if (CORRUPTION_MARKERS.iter()).any(|marker| error.contains(marker)) => {
            let detail = "the error reports damage or absence";
            Err((ViolationKind::CorruptionError, detail.into()))
        }
        Some(error) if is_defect(error) => {
            let detail = "no fault causes this error";
            Err((ViolationKind::UnexplainedError, detail.into()))
        }
        _ => Ok(()),
    }
}

fn intersect_ranges(ranges: impl Iterator<Item = RangeInclusive<usize>>) -> RangeInclusive<usize> {
    ranges.fold(0..=usize::MAX, |common, range| {
        *common.start().max(range.start())..=*common.end().min(range.end())
    })
}

impl<'a> States<'a> {
    fn new(history: &'a History) -> Self {
        let mut key_by_lookup: Vec<i64> = (0..history.row_count).collect();
        key_by_lookup.sort_by_key(|&key| schema::compute_lookup(key, history.row_count));
        let mut versions_by_key = HashMap::<_, Vec<_>>::new();
        for (write, sequence) in history.final_events.iter().zip(1..) {
            let versions = versions_by_key.entry(write.key).or_default();
            let value = versions.last().map_or(write.key, |&(_, value)| value);
            versions.push((sequence, schema::apply_write(value, write.id)));
        }
        Self {
            events: &history.final_events,
            versions_by_key,
            key_by_lookup,
        }
    }

    /// Returns the event counts at which `read` can have happened.
    fn explain_read(&self, read: &Read) -> Result<RangeInclusive<usize>, (ViolationKind, String)> {
        let event_counts = match read.newest_event {
            None => intersect_ranges(
                read.registers
                    .iter()
                    .map(|register| self.find_lifetime(register)),
            ),
            Some((event_count, newest_write_id)) => {
                let expected_write_id = match event_count.checked_sub(1) {
                    Some(index) => self.events.get(index).map(|write| write.id),
                    None => Some(0),
                };
                if expected_write_id != Some(newest_write_id) {
                    let detail = format!(
                        "event {event_count} was read as write {newest_write_id}, final {expected_write_id:?}"
                    );
                    return Err((ViolationKind::UncommittedRead, detail));
                }
                event_count..=event_count
            }
        };
        // If the rows share no state, one of them differs from this state.
        let event_count = *event_counts.start();
        let expected_registers: Vec<_> = (read.range.clone())
            .map(|index| match read.access_path {
                AccessPath::Key => self.compute_register(index, event_count),
                AccessPath::Lookup => {
                    self.compute_register(self.key_by_lookup[index as usize], event_count)
                }
            })
            .collect();
        if read.registers != expected_registers {
            let difference = read
                .registers
                .iter()
                .zip(&expected_registers)
                .find(|(actual, expected)| actual != expected);
            let detail = format!(
                "{:?} {:?} after {event_count} events gave {} rows, first (actual, expected) difference {difference:?}",
                read.access_path,
                read.range,
                read.registers.len(),
            );
            return Err((ViolationKind::WrongRows, detail));
        }
        Ok(event_counts)
    }

    /// Returns the event counts from the first to the last at which the register had its value.
    /// A value that it never had gives every count.
    fn find_lifetime(&self, register: &Register) -> RangeInclusive<usize> {
        let versions = self
            .versions_by_key
            .get(&register.key)
            .map_or(&[][..], Vec::as_slice);
        let starts = [(0, register.key)]
            .into_iter()
            .chain(versions.iter().copied());
        let ends = versions
            .iter()
            .map(|&(sequence, _)| sequence - 1)
            .chain([usize::MAX]);
        (starts.zip(ends))
            .filter(|((_, value), _)| *value == register.value)
            .map(|((start, _), end)| start..=end)
            .reduce(|first, last| *first.start()..=*last.end())
            .unwrap_or(0..=usize::MAX)
    }

    fn compute_register(&self, key: i64, event_count: usize) -> Register {
        let versions = self
            .versions_by_key
            .get(&key)
            .map_or(&[][..], Vec::as_slice);
        let visible_versions =
            &versions[..versions.partition_point(|&(sequence, _)| sequence <= event_count)];
        let value = visible_versions.last().map_or(key, |&(_, value)| value);
        Register {
            key,
            value,
            payload_hash: schema::hash_payload(&schema::compute_payload(value)),
        }
    }
}
