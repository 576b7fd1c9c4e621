//! The lease model's transition relation.

use stateright::{Model, Property};

use super::{Commit, Epoch, LeaseModel, Listing, Mutation, Node, Ownership, PIPELINE_DEPTH};
use super::{State, Step, properties};
use crate::bit_set::BitSet;

impl Model for LeaseModel {
    type State = State;
    /// A node index and its step.
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.epochs.push(Epoch {
            owner: Some(state.get_incarnation(0)),
            standby: Some(state.get_incarnation(1)),
            ..Epoch::default()
        });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for node in 0..self.node_count {
            self.list_steps(state, node, |step| actions.push((node, step)));
        }
    }

    fn next_state(&self, state: &State, (node, step): Self::Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_step(&mut next_state, node, step)?;
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}

impl LeaseModel {
    fn list_steps(&self, state: &State, node: u8, mut emit: impl FnMut(Step)) {
        let incarnation = Some(state.get_incarnation(node));
        let local = state.get_node(node);
        let peers = (0..self.node_count).filter(|&peer| peer != node);
        let standbys = peers.map(Some).chain([None]);
        if state.get_last_epoch() + 1 < self.epoch_count {
            standbys
                .clone()
                .for_each(|standby| emit(Step::Seal { standby }));
            emit(Step::Release);
        }
        if state.nodes.iter().map(|node| node.generation).sum::<u8>() < self.restart_count {
            emit(Step::Restart);
        }
        for (epoch, record) in (0..).zip(&state.epochs) {
            if record.owner != incarnation {
                continue;
            }
            if record.has_notice {
                emit(Step::DeleteNotice { epoch });
            }
            if !local.retired_epochs.contains(epoch) {
                emit(Step::ListNotices);
                if local.ownership.is_none() {
                    emit(Step::Activate { epoch });
                }
            }
        }

        let Some(ownership) = &local.ownership else {
            return;
        };
        let pending_commits = &ownership.pending_commits;
        let pending_standbys = pending_commits.iter().map(|commit| commit.standby);
        for standby in pending_standbys.chain([ownership.standby]).flatten() {
            let is_refused = state
                .get_node(standby.node)
                .refused_epochs
                .contains(ownership.epoch);
            if state.is_running(standby) && !is_refused {
                emit(Step::RequestGrant {
                    standby: standby.node,
                });
            }
        }
        if ownership.awaited_epoch.is_some() {
            emit(Step::FinishNoticeWait);
        }
        for epoch in ownership.unsettled.iter() {
            let Epoch { owner, standby, .. } = state.get_epoch(epoch);
            if owner == incarnation {
                emit(Step::SettleAsOwner { epoch });
                continue;
            }
            let was_standby = standby.is_some_and(|standby| standby.node == node);
            if standby == incarnation
                || was_standby && self.has_mutation(Mutation::IgnoreIncarnation)
            {
                emit(Step::SettleAsStandby { epoch });
            }
            if owner.is_some_and(|owner| state.is_running(owner)) {
                emit(Step::SettleByMessage { epoch });
            }
            if ownership.awaited_epoch.is_none() {
                emit(Step::CreateNotice { epoch });
            }
        }
        let is_settled =
            ownership.unsettled.is_empty() || self.has_mutation(Mutation::SkipSettlement);
        if is_settled
            && state.commit_count < self.commit_count
            && pending_commits.len() < PIPELINE_DEPTH
        {
            emit(Step::SubmitCommit);
            if state.standby_change_count < self.standby_change_count {
                standbys.for_each(|standby| emit(Step::SubmitStandbyChange { standby }));
            }
        }
        if ownership.epoch == state.get_last_epoch()
            && pending_commits.iter().any(|commit| !commit.is_in_log)
        {
            emit(Step::StoreCommit);
        }
        if pending_commits
            .first()
            .is_some_and(|commit| commit.is_in_log)
        {
            emit(Step::ConfirmCommit);
        }
    }

    fn apply_step(&self, state: &mut State, node: u8, step: Step) -> Option<()> {
        match step {
            Step::Seal { standby } => {
                let next_epoch = Epoch {
                    owner: Some(state.get_incarnation(node)),
                    standby: standby.map(|standby| state.get_incarnation(standby)),
                    ..Epoch::default()
                };
                self.seal_epoch(state, node, next_epoch);
            }
            Step::Release => self.seal_epoch(state, node, Epoch::default()),
            Step::Activate { epoch } => {
                let Epoch {
                    standby, unsettled, ..
                } = state.get_epoch(epoch);
                let ownership = Ownership {
                    epoch,
                    standby,
                    unsettled,
                    ..Ownership::default()
                };
                state.get_node_mut(node).ownership = Some(ownership);
            }
            Step::ListNotices => {
                let mut listing = Listing::default();
                let owner = Some(state.get_incarnation(node));
                for (epoch, record) in (0..).zip(&state.epochs) {
                    if record.owner == owner && record.has_notice {
                        listing.revoked_epochs.insert(epoch);
                    }
                }
                state.get_node_mut(node).listing = Some(listing);
            }
            Step::DeleteNotice { epoch } => {
                self.drop_epoch(state, node, epoch, Mutation::DeleteNoticeWithoutRetiring);
                state.epochs[usize::from(epoch)].has_notice = false;
            }
            Step::RequestGrant { standby } => {
                state.get_ownership_mut(node)?.grantors.insert(standby)
            }
            Step::SettleAsOwner { epoch } => settle_epoch(state, node, epoch)?,
            Step::SettleAsStandby { epoch } => {
                let record = state.get_epoch(epoch);
                // An incarnation remembers only the grants that it issued itself.
                let has_waited = record.standby == Some(state.get_incarnation(node))
                    && !self.has_mutation(Mutation::SkipGrantWait);
                if let Some(holder) = state.get_ownership_mut(record.owner?.node)
                    && holder.epoch == epoch
                    && has_waited
                {
                    holder.grantors.remove(node);
                }
                settle_epoch(state, node, epoch)?;
            }
            Step::SettleByMessage { epoch } => {
                let owner = state.get_epoch(epoch).owner?;
                self.drop_epoch(state, owner.node, epoch, Mutation::ConfirmWithoutRetiring);
                settle_epoch(state, node, epoch)?;
            }
            Step::CreateNotice { epoch } => {
                state.epochs[usize::from(epoch)].has_notice = true;
                state.get_ownership_mut(node)?.awaited_epoch = Some(epoch);
                let owner = state.get_epoch(epoch).owner?;
                if let Some(listing) = &mut state.get_node_mut(owner.node).listing {
                    listing.later_waiters.insert(node);
                }
            }
            Step::FinishNoticeWait => {
                let epoch = state.get_ownership_mut(node)?.awaited_epoch?;
                if !self.has_mutation(Mutation::SkipNoticeWait) {
                    for holder in &mut state.nodes {
                        holder
                            .listing
                            .take_if(|listing| listing.later_waiters.contains(node));
                    }
                }
                settle_epoch(state, node, epoch)?;
            }
            Step::SubmitCommit => {
                let standby = state.get_ownership_mut(node)?.get_submitted_standby();
                self.submit_commit(
                    state,
                    node,
                    Commit {
                        standby,
                        changes_standby: false,
                        is_in_log: false,
                    },
                )?;
            }
            Step::SubmitStandbyChange { standby } => {
                let standby = standby.map(|standby| state.get_incarnation(standby));
                state.standby_change_count += 1;
                self.submit_commit(
                    state,
                    node,
                    Commit {
                        standby,
                        changes_standby: true,
                        is_in_log: false,
                    },
                )?;
            }
            Step::StoreCommit => {
                let pending_commits = &mut state.get_ownership_mut(node)?.pending_commits;
                let commit = pending_commits
                    .iter_mut()
                    .find(|commit| !commit.is_in_log)?;
                commit.is_in_log = true;
                let standby = commit.standby;
                let record = state.epochs.last_mut()?;
                record.standby = standby;
                record.has_commit = true;
            }
            Step::ConfirmCommit => {
                let ownership = state.get_ownership_mut(node)?;
                let commit = ownership.pending_commits.remove(0);
                if commit.changes_standby {
                    ownership.standby = commit.standby;
                    ownership.is_standby_suspended &= !self
                        .has_mutation(Mutation::UseSupersededStandby)
                        && ownership
                            .pending_commits
                            .iter()
                            .any(|commit| commit.changes_standby);
                }
            }
            Step::Restart => {
                cancel_wait(state, node);
                let generation = state.get_node(node).generation + 1;
                *state.get_node_mut(node) = Node {
                    generation,
                    ..Node::default()
                };
            }
        }
        Some(())
    }

    fn seal_epoch(&self, state: &mut State, node: u8, mut next_epoch: Epoch) {
        let epoch = state.get_last_epoch();
        retire_epochs(state, node, epoch);
        let first_refused = if self.has_mutation(Mutation::GrantEarlierEpochs) {
            epoch
        } else {
            0
        };
        state
            .get_node_mut(node)
            .refused_epochs
            .extend(first_refused..=epoch);

        let record = state.get_epoch(epoch);
        let is_cleared = record.has_commit || self.has_mutation(Mutation::SettleLastEpochOnly);
        next_epoch.unsettled = if is_cleared {
            BitSet::default()
        } else {
            record.unsettled
        };
        if record.owner.is_some() {
            next_epoch.unsettled.insert(epoch);
        }
        state.epochs.push(next_epoch);
    }

    /// Retires `epoch`. Under `mutation`, does so only if `node` has activated it.
    fn drop_epoch(&self, state: &mut State, node: u8, epoch: u8, mutation: Mutation) {
        let is_active = state
            .get_ownership_mut(node)
            .is_some_and(|owner| owner.epoch == epoch);
        if is_active || !self.has_mutation(mutation) {
            retire_epochs(state, node, epoch);
        }
    }

    fn submit_commit(&self, state: &mut State, node: u8, commit: Commit) -> Option<()> {
        state.commit_count += 1;
        let ownership = state.get_ownership_mut(node)?;
        ownership.pending_commits.push(commit);
        if self.has_mutation(Mutation::UseSubmittedStandby) {
            ownership.standby = commit.standby;
        } else if commit.changes_standby && !self.has_mutation(Mutation::KeepOldStandby) {
            ownership.is_standby_suspended = true;
        }
        Some(())
    }
}

impl Ownership {
    fn get_submitted_standby(&self) -> Option<super::Incarnation> {
        self.pending_commits
            .last()
            .map_or(self.standby, |commit| commit.standby)
    }
}

/// Makes `node` drop, and never activate, any epoch up to `last_epoch`.
fn retire_epochs(state: &mut State, node: u8, last_epoch: u8) {
    let local = state.get_node_mut(node);
    local.retired_epochs.extend(0..=last_epoch);
    if local
        .ownership
        .take_if(|owner| owner.epoch <= last_epoch)
        .is_some()
    {
        cancel_wait(state, node);
    }
}

fn settle_epoch(state: &mut State, node: u8, epoch: u8) -> Option<()> {
    let ownership = state.get_ownership_mut(node)?;
    ownership.unsettled.remove(epoch);
    if ownership
        .awaited_epoch
        .take_if(|awaited| *awaited == epoch)
        .is_some()
    {
        cancel_wait(state, node);
    }
    Some(())
}

fn cancel_wait(state: &mut State, waiter: u8) {
    for listing in state.nodes.iter_mut().flat_map(|node| &mut node.listing) {
        listing.later_waiters.remove(waiter);
    }
}
