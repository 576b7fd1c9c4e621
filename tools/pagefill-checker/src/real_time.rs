//! Checks that the order of the states agrees with real time.

use std::collections::BTreeMap;

use crate::{Outcome, Read, StateSet, Time, Transaction, Violation, ViolationKind};

/// A read, or the commit of a transaction that was applied.
pub(crate) struct Step<'a, W> {
    transaction: &'a Transaction<'a, W>,
    start_states: StateSet,
    write_count: usize,
    /// When a client learned of the state after this step, or else from when a read settles it.
    completed_at: Option<Time>,
    is_outcome_unknown: bool,
}

impl<'a, W> Step<'a, W> {
    pub fn for_read(transaction: &'a Transaction<W>, read: &Read) -> Self {
        Self {
            transaction,
            start_states: read.states.clone(),
            write_count: 0,
            completed_at: Some(read.completed_at),
            is_outcome_unknown: false,
        }
    }

    /// `applied` has the sequence number of each write of `transaction` that was applied.
    pub fn for_commit(transaction: &'a Transaction<W>, applied: &[usize]) -> Option<Self> {
        let (start_state, end_state) = (applied.iter().min()? - 1, applied.iter().max()?);
        Some(Self {
            transaction,
            start_states: (start_state..=start_state).into(),
            write_count: end_state - start_state,
            completed_at: match transaction.outcome {
                Outcome::Acknowledged { completed_at, .. } => Some(completed_at),
                Outcome::Refused => None,
                Outcome::Unknown { settled_from } => settled_from,
            },
            is_outcome_unknown: matches!(transaction.outcome, Outcome::Unknown { .. }),
        })
    }

    pub fn get_start_states(&self) -> &StateSet {
        &self.start_states
    }
}

/// The latest state that some steps have reached, with its step's index.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Bound {
    state: usize,
    step_index: usize,
}

/// Requires each step to start from a state that includes every step that completed before its
/// transaction was invoked.
pub(crate) fn check_real_time_order<W>(mut steps: Vec<Step<W>>) -> Vec<Violation> {
    steps.sort_by_key(|step| step.transaction.invoked_at);
    let mut violations = Vec::new();
    // The end state of each running step, by its completion time and index.
    let mut running = BTreeMap::<(Time, usize), usize>::new();
    let (mut exposed, mut settled) = (Bound::default(), Bound::default());
    for (index, step) in steps.iter().enumerate() {
        while let Some(entry) = running.first_entry()
            && entry.key().0 < step.transaction.invoked_at
        {
            let ((_, step_index), state) = entry.remove_entry();
            let bound = match steps[step_index].is_outcome_unknown {
                true => &mut settled,
                false => &mut exposed,
            };
            *bound = Bound { state, step_index }.max(*bound);
        }
        // Only a read of SQL settles a write. A transaction that only writes promises nothing.
        let is_settling = !step.transaction.is_backup_read && step.write_count == 0;
        let (bound, kind) = match step.start_states.find_first(exposed.state) {
            Some(_) if is_settling && settled > exposed => (settled, ViolationKind::UnsettledWrite),
            _ => (exposed, ViolationKind::RealTimeOrder),
        };
        let Some(start_state) = step.start_states.find_first(bound.state) else {
            let detail = format_args!(
                "state {} follows from {:?}, but only states {:?} explain the later",
                bound.state, steps[bound.step_index].transaction.description, step.start_states
            );
            violations.push(step.transaction.report(kind, detail));
            continue;
        };
        if let Some(completed_at) = step.completed_at {
            running.insert((completed_at, index), start_state + step.write_count);
        }
    }
    violations
}
