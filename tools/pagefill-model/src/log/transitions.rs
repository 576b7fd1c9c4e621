//! The log model's transition relation.

use stateright::{Model, Property};

use super::{LogModel, MAX_PROCESS_COUNT, Mutation, Position, Prefix, Process, Read, Reader};
use super::{Record, Replayer, Role, Slots, State, Step, properties};
use crate::bit_set::BitSet;

impl Model for LogModel {
    type State = State;
    /// A process index and its step.
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        let mut processes = [Process {
            prefix: Prefix::default(),
            role: Role::Replayer(Replayer {
                recent_floor: Some(0),
                ..Replayer::default()
            }),
            sent_commits: BitSet::default(),
            sent_seals: BitSet::default(),
        }; MAX_PROCESS_COUNT];
        processes[0].become_owner();
        vec![State {
            slots: Slots::default(),
            manifest: Prefix::default(),
            processes,
            read: None,
            first_records: Slots::default(),
            acknowledged: BitSet::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for process in 0..self.count_processes() {
            self.list_steps(state, process, |step| actions.push((process, step)));
        }
        for position in 0..state.manifest.end {
            // A DELETE is unconditional: it removes whatever replaced the commit, too.
            let was_commit = matches!(
                state.get_first_record(position),
                Some(Record::Commit { .. })
            );
            if state.get_slot(position).is_some()
                && (was_commit || self.has_mutation(Mutation::DeleteSeals))
            {
                actions.push((0, Step::DeleteSlot(position)));
            }
        }
    }

    fn next_state(&self, state: &State, (process, step): Self::Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_step(&mut next_state, process, step)?;
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}

impl LogModel {
    fn list_steps(&self, state: &State, process: u8, mut emit: impl FnMut(Step)) {
        let local = state.processes[usize::from(process)];
        for position in local.sent_commits.iter() {
            if state.get_slot(position).is_none() || self.has_mutation(Mutation::SkipFence) {
                emit(Step::ApplyPut(position, Record::Commit { process }));
            }
        }
        for position in local.sent_seals.iter() {
            if state.get_slot(position).is_none() {
                emit(Step::ApplyPut(position, Record::Seal { process }));
            }
        }
        let checked_prefix = local.get_checked_prefix();
        if self.has_compaction
            && checked_prefix.is_some_and(|prefix| prefix.end > state.manifest.end)
        {
            emit(Step::CommitManifest);
        }

        let is_follower = process > self.successor_count;
        let reader = match local.role {
            Role::Owner { next_position, .. } => {
                let sent_commits = state
                    .processes
                    .iter()
                    .flat_map(|peer| peer.sent_commits.iter());
                if next_position + 1 < self.get_epoch_end(next_position)
                    && sent_commits.count() < self.commit_count.into()
                {
                    emit(Step::SubmitCommit);
                }
                for position in local.prefix.end..next_position {
                    if state.get_slot(position) == Some(Record::Commit { process }) {
                        emit(Step::ConfirmCommit(position));
                    }
                }
                if state.read.is_some_and(|read| read.process == process) {
                    emit(Step::ProbeSlot);
                }
                Some(Reader::Owner)
            }
            Role::Replayer(replayer) => {
                emit(Step::ReadManifest);
                if !replayer.has_won {
                    emit(Step::ReadSlot);
                    let has_next_epoch = local.prefix.end / self.slot_count + 1 < self.epoch_count;
                    if !is_follower
                        && has_next_epoch
                        && !local.sent_seals.contains(local.prefix.end)
                    {
                        emit(Step::SendSealWindow);
                    }
                } else if checked_prefix.is_some() {
                    emit(Step::BecomeOwner);
                }
                is_follower.then_some(Reader::Follower)
            }
        };
        if state.read.is_none() && reader.is_some() && reader == self.reader {
            emit(Step::ReceiveRead);
        }
    }

    fn apply_step(&self, state: &mut State, process: u8, step: Step) -> Option<()> {
        let mut local = state.processes[usize::from(process)];
        match (step, &mut local.role) {
            (Step::SubmitCommit, Role::Owner { next_position, .. }) => {
                local.sent_commits.insert(*next_position);
                if self.has_mutation(Mutation::AcknowledgeBeforeUpload) {
                    state.acknowledged.insert(*next_position);
                }
                *next_position += 1;
            }
            (Step::ConfirmCommit(position), Role::Owner { confirmed, .. }) => {
                confirmed.insert(position);
                if self.has_mutation(Mutation::AcknowledgeOutOfOrder) {
                    state.acknowledged.insert(position);
                }
                while confirmed.contains(local.prefix.end) {
                    confirmed.remove(local.prefix.end);
                    state.acknowledged.insert(local.prefix.end);
                    self.append_record(&mut local.prefix, Record::Commit { process });
                }
            }
            (Step::ProbeSlot, &mut Role::Owner { next_position, .. }) => {
                let position = match self.mutation {
                    Some(Mutation::ProbeNextUnsubmittedSlot) => next_position,
                    Some(Mutation::ProbeFirstUnconfirmedSlot) => local.prefix.end,
                    _ => state.read?.snapshot_end?,
                };
                let is_sealed = matches!(state.get_slot(position), Some(Record::Seal { .. }));
                state.read.as_mut()?.has_probed |= !is_sealed;
            }
            (Step::ReceiveRead, role) => {
                let snapshot_end = match role {
                    Role::Owner { next_position, .. } => Some(*next_position),
                    Role::Replayer(replayer) => {
                        replayer.has_probed &= self.has_mutation(Mutation::ReuseEarlierProbe);
                        None
                    }
                };
                let expected_commits = self.replay_true_log(state).commits;
                state.read = Some(Read {
                    process,
                    expected_commits,
                    snapshot_end,
                    has_probed: false,
                });
            }
            (Step::SendSealWindow, _) => {
                let start = local.prefix.end;
                let earlier_seals = local
                    .sent_seals
                    .iter()
                    .filter(|&position| position >= self.get_epoch_start(start));
                // Windows of length n, 2n, 4n: each is n longer than all earlier ones together.
                let end = start + self.window_length + earlier_seals.count() as u8;
                local
                    .sent_seals
                    .extend(start..end.min(self.get_epoch_end(start)));
            }
            (Step::ReadSlot, Role::Replayer(replayer)) => {
                self.read_slot(state, process, &mut local.prefix, replayer);
                if self.has_mutation(Mutation::AcceptAnyOwnSeal) {
                    let own_seal = Some(Record::Seal { process });
                    replayer.has_won |=
                        local.prefix.end == self.slot_count && state.slots.contains(&own_seal);
                }
            }
            (Step::ReadManifest, Role::Replayer(replayer)) => {
                if state.manifest.end > replayer.first_unchecked.unwrap_or(local.prefix.end) {
                    local.prefix = state.manifest;
                    *replayer = Replayer::default();
                }
                replayer.first_unchecked = None;
                replayer.recent_floor = Some(state.manifest.end);
            }
            (Step::BecomeOwner, _) => local.become_owner(),
            (Step::ApplyPut(position, record), _) => {
                state.slots[usize::from(position)] = Some(record);
                state.first_records[usize::from(position)].get_or_insert(record);
            }
            (Step::CommitManifest, _) => state.manifest = local.prefix,
            (Step::DeleteSlot(position), _) => {
                self.delete_slot(state, position);
                return Some(());
            }
            (step, role) => unreachable!("step {step:?} is not enabled for role {role:?}"),
        }
        state.processes[usize::from(process)] = local;
        Some(())
    }

    fn read_slot(&self, state: &State, process: u8, prefix: &mut Prefix, replayer: &mut Replayer) {
        let record = state.get_slot(prefix.end);
        let is_follower = process > self.successor_count;
        if record.is_none() && !is_follower {
            return;
        }
        let is_checked = replayer
            .recent_floor
            .is_some_and(|floor| floor <= prefix.end);
        if !is_checked && !self.has_mutation(Mutation::SkipFloorCheck) {
            replayer.first_unchecked.get_or_insert(prefix.end);
        }
        replayer.has_probed = record.is_none();
        replayer.has_won = record == Some(Record::Seal { process });
        if let Some(record) = record {
            self.append_record(prefix, record);
        }
    }

    fn delete_slot(&self, state: &mut State, position: Position) {
        state.slots[usize::from(position)] = None;
        if self.has_mutation(Mutation::SkipGracePeriod) {
            return;
        }
        for process in &mut state.processes {
            if let Role::Replayer(replayer) = &mut process.role {
                replayer.recent_floor.take_if(|floor| *floor <= position);
            }
        }
    }
}

impl Process {
    fn become_owner(&mut self) {
        self.role = Role::Owner {
            next_position: self.prefix.end,
            confirmed: BitSet::default(),
        };
    }
}
