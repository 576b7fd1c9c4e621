//! Decides whether a [`History`] is strictly serializable, which for one tenant is linearizability
//! of whole transactions.
//!
//! No search is needed: the final `event` table fixes the order of the writes, and each read
//! identifies the prefix that it saw, directly or through its values. The history is correct if every
//! read equals the state after its prefix and that order agrees with real time.

use std::{collections::HashMap, ops::RangeInclusive, time::Duration};

use crate::{
    attribution::{Cause, classify_error},
    history::{History, Operation, Outcome, Read, Register},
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

/// The promise that a history breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    LostWrite,
    DuplicateWrite,
    RefusedWriteApplied,
    UnsentWriteApplied,
    /// A transaction's writes are applied in part, or not consecutively.
    TornTransaction,
    /// A write is at another position than the one that its acknowledgement named.
    WrongSequence,
    /// A transaction's reads and writes do not start from one state.
    BrokenIsolation,
    /// A read saw a write that is not in the final order at that position.
    UncommittedRead,
    /// A read returned rows that differ from the state that it claims to have seen.
    WrongRows,
    /// An operation is ordered before one that completed before it was invoked.
    RealTimeOrder,
    CorruptionError,
    /// Neither the workload nor a fault explains an error.
    UnexplainedError,
    /// A write was acknowledged while its tenant was deleted, or outlived its tenant's deletion.
    DeletionIgnored,
    /// A tenant's creation or deletion took effect although its error said otherwise.
    RefusedLifecycleChangeApplied,
}

/// One broken promise with its evidence.
#[derive(Clone, Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub evidence: String,
}

/// A read or a committed transaction, located both in time and in the order of events.
struct Step<'a> {
    operation: &'a Operation,
    completed_at: Duration,
    /// The most events that can precede the step.
    event_count_before: usize,
    /// The fewest events that exist after it.
    event_count_after: usize,
}

struct Checker<'a> {
    history: &'a History,
    sequence_by_write_id: HashMap<i64, usize>,
    /// For each written key, the `(sequence, value)` after each of its writes.
    versions_by_key: HashMap<i64, Vec<(usize, i64)>>,
    key_by_lookup: Vec<i64>,
    steps: Vec<Step<'a>>,
    violations: Vec<Violation>,
}

/// Returns every violation in `history`.
pub fn check_history(history: &History) -> Vec<Violation> {
    let mut key_by_lookup: Vec<i64> = (0..history.row_count).collect();
    key_by_lookup.sort_by_key(|&key| schema::compute_lookup(key, history.row_count));
    let mut checker = Checker {
        history,
        sequence_by_write_id: HashMap::new(),
        versions_by_key: HashMap::new(),
        key_by_lookup,
        steps: Vec::new(),
        violations: Vec::new(),
    };
    checker.replay_events();
    for operation in &history.operations {
        checker.check_operation(operation);
    }
    checker.check_real_time_order();
    checker.violations
}

fn intersect_ranges(ranges: impl Iterator<Item = RangeInclusive<usize>>) -> RangeInclusive<usize> {
    ranges.fold(0..=usize::MAX, |common, range| {
        *common.start().max(range.start())..=*common.end().min(range.end())
    })
}

pub(crate) fn describe_operation(operation: &Operation) -> String {
    let Operation {
        description,
        invoked_at,
        completed_at,
        writes,
        outcome,
        ..
    } = operation;
    format!("[{description}, {invoked_at:?} to {completed_at:?}, {writes:?}, {outcome:?}]")
}

impl<'a> Checker<'a> {
    fn report_violation(&mut self, kind: ViolationKind, operation: &Operation, detail: String) {
        let evidence = format!("{detail}: {}", describe_operation(operation));
        self.violations.push(Violation { kind, evidence });
    }

    fn replay_events(&mut self) {
        let senders: HashMap<_, _> = (self.history.operations.iter())
            .flat_map(|operation| {
                operation
                    .writes
                    .iter()
                    .map(move |write| ((write.id, write.key), operation))
            })
            .collect();
        for (write, sequence) in self.history.final_events.iter().zip(1..) {
            let first_sequence = *self
                .sequence_by_write_id
                .entry(write.id)
                .or_insert(sequence);
            match senders.get(&(write.id, write.key)) {
                None => self.violations.push(Violation {
                    kind: ViolationKind::UnsentWriteApplied,
                    evidence: format!("{write:?} at sequence {sequence}"),
                }),
                Some(operation) if first_sequence != sequence => {
                    let detail = format!("{write:?} at sequences {first_sequence} and {sequence}");
                    self.report_violation(ViolationKind::DuplicateWrite, operation, detail);
                }
                Some(_) => {}
            }
            let versions = self.versions_by_key.entry(write.key).or_default();
            let value = versions.last().map_or(write.key, |&(_, value)| value);
            versions.push((sequence, schema::apply_write(value, write.id)));
        }
    }

    fn check_operation(&mut self, operation: &'a Operation) {
        if let Some(error) = operation.outcome.get_error() {
            if CORRUPTION_MARKERS
                .iter()
                .any(|marker| error.contains(marker))
            {
                let detail = "the error reports damage or absence".into();
                self.report_violation(ViolationKind::CorruptionError, operation, detail);
            } else if classify_error(error) == Cause::Defect {
                let detail = "no fault causes this error".into();
                self.report_violation(ViolationKind::UnexplainedError, operation, detail);
            }
        }
        let mut start_states: Vec<_> = (operation.reads.iter())
            .filter_map(|read| self.check_read(operation, read))
            .collect();
        start_states.extend(self.check_writes(operation).map(|count| count..=count));
        if intersect_ranges(start_states.iter().cloned()).is_empty() {
            let detail = format!("statements started from event counts {start_states:?}");
            self.report_violation(ViolationKind::BrokenIsolation, operation, detail);
        }
    }

    /// Returns the number of events before the operation's writes, if any of them is applied.
    fn check_writes(&mut self, operation: &'a Operation) -> Option<usize> {
        let sequences: Vec<usize> = operation
            .writes
            .iter()
            .filter_map(|write| self.sequence_by_write_id.get(&write.id).copied())
            .collect();
        let is_whole = sequences.len() == operation.writes.len();
        let is_consecutive = sequences.windows(2).all(|pair| pair[0] + 1 == pair[1]);
        let kind = match &operation.outcome {
            Outcome::Acknowledged { .. } if !is_whole => Some(ViolationKind::LostWrite),
            _ if sequences.is_empty() => None,
            Outcome::Refused { .. } => Some(ViolationKind::RefusedWriteApplied),
            _ if !is_whole || !is_consecutive => Some(ViolationKind::TornTransaction),
            Outcome::Acknowledged {
                sequences: returned,
            } if *returned != sequences => Some(ViolationKind::WrongSequence),
            _ => None,
        };
        if let Some(kind) = kind {
            self.report_violation(kind, operation, format!("final sequences {sequences:?}"));
        }
        let (event_count_before, event_count_after) = (sequences.first()? - 1, *sequences.last()?);
        let is_acknowledged = matches!(operation.outcome, Outcome::Acknowledged { .. });
        let completed_at = if is_acknowledged {
            operation.completed_at
        } else {
            Duration::MAX
        };
        self.steps.push(Step {
            operation,
            completed_at,
            event_count_before,
            event_count_after,
        });
        Some(event_count_before)
    }

    /// Returns the event counts at which `read` can have happened, or `None` after a violation.
    fn check_read(
        &mut self,
        operation: &'a Operation,
        read: &Read,
    ) -> Option<RangeInclusive<usize>> {
        let event_counts = match read.newest_event {
            None => intersect_ranges(
                read.registers
                    .iter()
                    .map(|register| self.find_lifetime(register)),
            ),
            Some((event_count, newest_write_id)) => {
                let expected_write_id = match event_count.checked_sub(1) {
                    Some(index) => self.history.final_events.get(index).map(|write| write.id),
                    None => Some(0),
                };
                if expected_write_id != Some(newest_write_id) {
                    let detail = format!(
                        "event {event_count} was read as write {newest_write_id}, final {expected_write_id:?}"
                    );
                    self.report_violation(ViolationKind::UncommittedRead, operation, detail);
                    return None;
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
            self.report_violation(ViolationKind::WrongRows, operation, detail);
            return None;
        }
        self.steps.push(Step {
            operation,
            completed_at: read.completed_at,
            event_count_before: *event_counts.end(),
            event_count_after: event_count,
        });
        Some(event_counts)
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

    /// Requires each step to start from a state that includes every step completed before its invocation.
    fn check_real_time_order(&mut self) {
        let mut steps = std::mem::take(&mut self.steps);
        steps.sort_by_key(|step| step.completed_at);
        let mut newest_steps: Vec<&Step> = Vec::with_capacity(steps.len());
        for step in &steps {
            let previous = newest_steps
                .last()
                .filter(|newest| newest.event_count_after >= step.event_count_after);
            newest_steps.push(previous.copied().unwrap_or(step));
        }
        for step in &steps {
            let completed_count =
                steps.partition_point(|other| other.completed_at < step.operation.invoked_at);
            if let Some(newest) = newest_steps[..completed_count].last()
                && newest.event_count_after > step.event_count_before
            {
                let detail = format!(
                    "event {} was exposed by {}, but only {} events were seen by",
                    newest.event_count_after,
                    describe_operation(newest.operation),
                    step.event_count_before,
                );
                self.report_violation(ViolationKind::RealTimeOrder, step.operation, detail);
            }
        }
    }
}
