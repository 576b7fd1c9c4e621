//! Safety and reachability properties of the log model.
//!
//! A commit takes effect when it becomes part of the true log. Together the safety properties make
//! reads and writes linearizable at that instant.

use stateright::Property;

use super::{LogModel, Mutation, Position, Prefix, Process, Record, Role, State};
use crate::bit_set::BitSet;

/// Every acknowledged commit is in the true log and in a restore from the bucket.
pub const NO_LOST_WRITE: &str = "no acknowledged write is lost";
/// A restore yields the true log, and every process holds a prefix of it.
pub const ONE_HISTORY: &str = "one history";
/// No two processes own the same epoch.
pub const ONE_OWNER: &str = "one owner per epoch";
/// A read returns every commit that was in the true log when it arrived.
pub const NO_STALE_READ: &str = "no stale read";
/// A read returns a prefix of the true log.
pub const NO_UNCOMMITTED_READ: &str = "no uncommitted read";

impl LogModel {
    /// Returns the state that the read may be answered from, if any.
    fn get_read_result(&self, state: &State) -> Option<Prefix> {
        let read = state.read?;
        let local = state.processes[usize::from(read.process)];
        if let Role::Replayer(replayer) = local.role {
            return local.get_checked_prefix().filter(|_| replayer.has_probed);
        }
        let end = read.snapshot_end?;
        let is_durable =
            end <= local.prefix.end || self.has_mutation(Mutation::AnswerBeforeDurable);
        let mut commits = local.prefix.commits.take_below(end);
        commits.extend(local.prefix.end..end);
        (read.has_probed && is_durable).then_some(Prefix { end, commits })
    }

    fn restore_log(&self, state: &State) -> Prefix {
        self.replay_log(state.manifest, &state.slots)
    }

    /// Returns the first position of every owner's epoch.
    fn iter_owned_epochs(&self, state: &State) -> impl Iterator<Item = Position> {
        let owners = state.processes.iter().filter(|process| process.is_owner());
        owners.map(|owner| self.get_epoch_start(owner.prefix.end))
    }

    /// Returns whether the first records of two adjacent slots of one epoch match `predicate`.
    fn has_adjacent_records(
        &self,
        state: &State,
        predicate: fn([Option<Record>; 2]) -> bool,
    ) -> bool {
        let epochs = state.first_records.chunks(self.slot_count.into());
        epochs
            .flat_map(|epoch| epoch.array_windows())
            .any(|records| predicate(*records))
    }
}

impl Prefix {
    fn is_prefix_of(self, log: Prefix) -> bool {
        self.end <= log.end && self.commits == log.commits.take_below(self.end)
    }
}

impl Process {
    fn is_owner(&self) -> bool {
        matches!(self.role, Role::Owner { .. })
    }
}

fn is_commit(record: Option<Record>) -> bool {
    matches!(record, Some(Record::Commit { .. }))
}

fn is_seal(record: Option<Record>) -> bool {
    matches!(record, Some(Record::Seal { .. }))
}

pub(super) fn list_properties() -> Vec<Property<LogModel>> {
    vec![
        Property::always(NO_LOST_WRITE, |model: &LogModel, state: &State| {
            let logs = [model.replay_true_log(state), model.restore_log(state)];
            logs.iter()
                .all(|log| state.acknowledged.is_subset(log.commits))
        }),
        Property::always(ONE_HISTORY, |model: &LogModel, state: &State| {
            let log = model.replay_true_log(state);
            let mut prefixes = state
                .processes
                .iter()
                .filter_map(Process::get_checked_prefix);
            model.restore_log(state) == log && prefixes.all(|prefix| prefix.is_prefix_of(log))
        }),
        Property::always(ONE_OWNER, |model: &LogModel, state: &State| {
            let mut epochs = BitSet::default();
            epochs.extend(model.iter_owned_epochs(state));
            epochs.iter().count() == model.iter_owned_epochs(state).count()
        }),
        Property::always(NO_STALE_READ, |model: &LogModel, state: &State| {
            let answer = state.read.zip(model.get_read_result(state));
            answer.is_none_or(|(read, result)| read.expected_commits.is_subset(result.commits))
        }),
        Property::always(NO_UNCOMMITTED_READ, |model: &LogModel, state: &State| {
            let result = model.get_read_result(state);
            result.is_none_or(|result| result.is_prefix_of(model.replay_true_log(state)))
        }),
        Property::sometimes(
            "two epochs have acknowledged commits",
            |model: &LogModel, state: &State| {
                let mut positions = state.acknowledged.iter();
                state.acknowledged.contains(0)
                    && positions.any(|position| position >= model.slot_count)
            },
        ),
        Property::sometimes(
            "a commit is stored past a seal",
            |model: &LogModel, state: &State| {
                model.has_adjacent_records(state, |[first, second]| {
                    is_seal(first) && is_commit(second)
                })
            },
        ),
        Property::sometimes(
            "two successors' seals interleave",
            |model: &LogModel, state: &State| {
                model.has_adjacent_records(state, |[first, second]| {
                    is_seal(first) && is_seal(second) && first != second
                })
            },
        ),
        Property::sometimes(
            "three epochs have owners",
            |model: &LogModel, state: &State| model.iter_owned_epochs(state).count() >= 3,
        ),
        Property::sometimes("a seal replaces a deleted commit", |_, state: &State| {
            (0..state.manifest.end).any(|position| {
                is_commit(state.get_first_record(position)) && is_seal(state.get_slot(position))
            })
        }),
        Property::sometimes(
            "an owner's slot holds a seal although its commit is in the log",
            |_, state: &State| {
                state.processes.iter().any(|process| {
                    let position = process.prefix.end;
                    process.is_owner()
                        && state.manifest.commits.contains(position)
                        && is_seal(state.get_slot(position))
                })
            },
        ),
        Property::sometimes(
            "a replayer awaits the floor check of a false history",
            |model: &LogModel, state: &State| {
                let log = model.replay_true_log(state);
                state
                    .processes
                    .iter()
                    .any(|process| !process.prefix.is_prefix_of(log))
            },
        ),
        Property::sometimes(
            "a read returns a commit of a later epoch",
            |model: &LogModel, state: &State| {
                let result = model.get_read_result(state);
                result.is_some_and(|result| result.commits.contains(model.slot_count))
            },
        ),
    ]
}
