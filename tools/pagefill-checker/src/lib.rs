//! Checks one tenant's history against `docs/guarantees.md`: writes are atomic and applied at most
//! once, transactions are linearizable, and a read settles a write whose outcome is unknown.
//!
//! A workload appends each write to a table, so the final database gives the order of the writes.
//! *State* `n` is the database after `n` of them. The caller knows the schema, and says which states
//! explain each read. No search is needed: taking the earliest possible state for each read is optimal.
//!
//! The crate shares no code with the product.

mod history;
mod real_time;
mod state_set;
mod violation;

use std::{collections::HashMap, fmt::Debug, hash::Hash, time::Duration};

pub use history::{Outcome, Read, Time, Transaction};
use real_time::{Step, check_real_time_order};
pub use state_set::StateSet;
pub use violation::{Violation, ViolationKind};

/// A request that starts this long after the end of a fault may still fail from it. This is the
/// longest recovery time in `docs/operations.md`.
pub const MAX_RECOVERY_TIME: Duration = Duration::from_secs(11);

/// Returns every violation of `transactions`, given the applied writes in their final order.
pub fn check_history<W: Eq + Hash + Debug>(
    transactions: &[Transaction<W>],
    applied_writes: &[W],
) -> Vec<Violation> {
    let mut violations = Vec::new();
    let sequences = number_writes(transactions, applied_writes, &mut violations);
    let mut steps = Vec::new();
    for transaction in transactions {
        let applied = (transaction.writes.iter()).filter_map(|write| sequences.get(write).copied());
        let applied = Vec::from_iter(applied);
        if let Some(kind) = find_write_violation(transaction, &applied) {
            violations.push(transaction.report(kind, format_args!("final sequences {applied:?}")));
        }
        let first_step_index = steps.len();
        steps.extend((transaction.reads.iter()).map(|read| Step::for_read(transaction, read)));
        steps.extend(Step::for_commit(transaction, &applied));
        let start_states = steps[first_step_index..].iter().map(Step::get_start_states);
        let common_states = start_states.clone().cloned().reduce(StateSet::intersect);
        if common_states.is_some_and(|states| states.is_empty()) {
            let start_states = Vec::from_iter(start_states);
            let detail = format_args!("statements started from states {start_states:?}");
            violations.push(transaction.report(ViolationKind::BrokenIsolation, detail));
        }
    }
    violations.extend(check_real_time_order(steps));
    violations
}

/// Returns the one-based sequence number of each applied write.
fn number_writes<'a, W: Eq + Hash + Debug>(
    transactions: &[Transaction<W>],
    applied_writes: &'a [W],
    violations: &mut Vec<Violation>,
) -> HashMap<&'a W, usize> {
    let mut senders = HashMap::new();
    for transaction in transactions {
        senders.extend(transaction.writes.iter().map(|write| (write, transaction)));
    }
    let mut sequences = HashMap::new();
    for (write, sequence) in applied_writes.iter().zip(1..) {
        let first_sequence = *sequences.entry(write).or_insert(sequence);
        match senders.get(write) {
            None => violations.push(Violation {
                kind: ViolationKind::UnsentWriteApplied,
                evidence: format!("{write:?} at sequence {sequence}"),
            }),
            Some(sender) if first_sequence != sequence => {
                let detail = format_args!("{write:?} at sequences {first_sequence} and {sequence}");
                violations.push(sender.report(ViolationKind::DuplicateWrite, detail));
            }
            Some(_) => {}
        }
    }
    sequences
}

/// `applied` has the sequence number of each write of `transaction` that was applied.
fn find_write_violation<W>(
    transaction: &Transaction<W>,
    applied: &[usize],
) -> Option<ViolationKind> {
    let is_whole = applied.len() == transaction.writes.len();
    let is_consecutive = applied.windows(2).all(|pair| pair[0] + 1 == pair[1]);
    match &transaction.outcome {
        Outcome::Acknowledged { .. } if !is_whole => Some(ViolationKind::LostWrite),
        _ if applied.is_empty() => None,
        Outcome::Refused => Some(ViolationKind::RefusedWriteApplied),
        _ if !is_whole || !is_consecutive => Some(ViolationKind::TornTransaction),
        Outcome::Acknowledged {
            sequences: Some(returned),
            ..
        } if returned != applied => Some(ViolationKind::WrongSequence),
        _ => None,
    }
}
