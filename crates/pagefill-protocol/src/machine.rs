//! The roles of a server, and the transitions between them.

use std::{collections::VecDeque, time::Duration};

use pagefill_format::{Epoch, Txid};

use crate::{
    Action, Entry, Event, Head, MemberId, Now, Reply, Request, SealMode,
    fence::Fence,
    member::{Member, Promise},
    owner::Owner,
    reads::Reads,
    succession::{Candidate, Sealing},
};

/// The inputs and outputs of one call of `Machine::step`.
pub(crate) struct Step<P> {
    pub id: MemberId,
    pub now: Now,
    actions: Vec<Action<P>>,
    wake_at: Option<Duration>,
    last_token: u64,
    /// Whether the volume may hold transactions that are not in the head.
    has_unstored_changes: bool,
}

impl<P> Step<P> {
    pub fn emit(&mut self, action: Action<P>) {
        self.actions.push(action);
    }

    /// Returns whether `time` has come, and otherwise asks for a tick then.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if self.now.time < time {
            self.wake_at = Some(self.wake_at.map_or(time, |wake_at| wake_at.min(time)));
        }
        self.now.time >= time
    }

    /// Asks for a tick after `delay`, and returns its time.
    pub fn wake_after(&mut self, delay: Duration) -> Duration {
        self.is_due(self.now.time + delay);
        self.now.time + delay
    }

    /// Returns the token of the call.
    pub fn call(&mut self, member: MemberId, request: Request<P>) -> u64 {
        self.last_token += 1;
        let token = self.last_token;
        self.emit(Action::Call {
            token,
            member,
            request,
        });
        token
    }

    pub fn apply_entries(&mut self, entries: Vec<Entry<P>>) {
        if !entries.is_empty() {
            self.has_unstored_changes = true;
            self.emit(Action::ApplyEntries(entries));
        }
    }

    fn discard_unstored_changes(&mut self) {
        if std::mem::take(&mut self.has_unstored_changes) {
            self.emit(Action::DiscardUnstored);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower,
    /// Ending the head's epoch, which is the member's.
    Candidate(Candidate),
    /// Of the head's epoch, which is the member's.
    Owner(Owner),
}

impl Role {
    /// Returns whether this server executes writes.
    pub fn is_active(&self) -> bool {
        matches!(
            self,
            Self::Owner(_)
                | Self::Candidate(Candidate {
                    is_active: true,
                    ..
                })
        )
    }

    fn get_sealing(&self) -> Option<&Sealing> {
        match self {
            Self::Follower => None,
            Self::Candidate(candidate) => Some(&candidate.sealing),
            Self::Owner(owner) => owner.sealing.as_ref(),
        }
    }

    fn get_seal_nonce(&self) -> Option<u64> {
        self.get_sealing().map(|sealing| sealing.nonce)
    }
}

/// What the caller's policies may depend on.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    /// The newest epoch that this server has heard of.
    pub epoch: Epoch,
    /// It has promised a successor, possibly itself, to take no more part in `epoch`.
    pub has_promised: bool,
    /// A seal of this server is undecided.
    pub is_sealing: bool,
    /// It executes writes, and has fenced every epoch before its own.
    pub is_predecessor_fenced: bool,
    /// It is the owner, and a peer has promised a successor.
    pub is_refused: bool,
    /// It is a candidate, and too few members of the replicated epoch have supplied their entries.
    pub is_tail_missing: bool,
    /// A read waits for a peer's answer or for a new epoch.
    pub has_undecided_read: bool,
    /// How many entries it holds that are not known to be in the bucket.
    pub unstored_count: u64,
    /// How many entries of `epoch` it or another member has seen in the bucket.
    pub stored_count: u64,
}

/// `P` is the payload of an entry, which the machine only clones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine<P> {
    id: MemberId,
    /// `None` while the tenant is not open here.
    head: Option<Head>,
    member: Member<P>,
    role: Role,
    fence: Fence,
    /// Submitted entries that wait for a seal or for the fence.
    pending_entries: VecDeque<Entry<P>>,
    reads: Reads,
    /// The value of the last `Action::Durable`.
    durable_txid: Txid,
    last_token: u64,
    has_unstored_changes: bool,
}

impl<P: Clone> Machine<P> {
    pub fn new(id: MemberId) -> Self {
        Self {
            id,
            head: None,
            member: Member::new(Epoch::ZERO),
            role: Role::Follower,
            fence: Fence::default(),
            pending_entries: VecDeque::new(),
            reads: Reads::default(),
            durable_txid: Txid::ZERO,
            last_token: 0,
            has_unstored_changes: false,
        }
    }

    pub fn get_status(&self) -> Status {
        Status {
            epoch: self.member.epoch,
            has_promised: self.member.promise != Promise::None,
            is_sealing: self.role.get_seal_nonce().is_some(),
            is_predecessor_fenced: self.role.is_active() && self.fence.is_complete(),
            is_refused: matches!(&self.role, Role::Owner(owner) if owner.is_refused()),
            is_tail_missing: matches!((&self.role, &self.head), (Role::Candidate(candidate), Some(head))
                if candidate.is_tail_missing(head, self.id)),
            has_undecided_read: self.reads.has_undecided_probe(),
            unstored_count: self.member.entry_count - self.member.stored_count
                + self.pending_entries.len() as u64,
            stored_count: self.member.stored_count,
        }
    }

    /// Returns the entries that are not known to be in the bucket, oldest first.
    pub fn iter_unstored_entries(&self) -> impl Iterator<Item = &Entry<P>> {
        let first_index = self.head.as_ref().map_or(0, |head| head.entry_count);
        let indexes = first_index.max(self.member.get_first_index())..u64::MAX;
        self.member
            .iter_entries(indexes)
            .chain(&self.pending_entries)
    }

    /// Returns the entries of this owner that are durable, and not known to be in the bucket.
    pub fn iter_durable_entries(&self) -> impl Iterator<Item = &Entry<P>> {
        let first_index = self.member.get_first_index();
        let end_index = match &self.role {
            Role::Owner(owner) => owner.durable_count.max(first_index),
            _ => first_index,
        };
        self.member.iter_entries(first_index..end_index)
    }

    pub fn step(&mut self, event: Event<P>, now: Now) -> Vec<Action<P>> {
        let mut step = Step {
            id: self.id,
            now,
            actions: Vec::new(),
            wake_at: None,
            last_token: self.last_token,
            has_unstored_changes: self.has_unstored_changes,
        };
        self.handle_event(event, &mut step);
        self.advance(&mut step);
        (self.last_token, self.has_unstored_changes) = (step.last_token, step.has_unstored_changes);
        step.actions.extend(step.wake_at.map(Action::WakeAt));
        step.actions
    }

    fn handle_event(&mut self, event: Event<P>, step: &mut Step<P>) {
        match event {
            Event::Tick => {}
            Event::Head(head) => self.handle_head(head, step),
            Event::Closed => {
                self.step_down(step);
                self.reads.refuse_round(self.reads.last_round, step);
                self.reads.cancel_query();
                (self.head, self.durable_txid, step.has_unstored_changes) =
                    (None, Txid::ZERO, false);
            }
            Event::EpochBegun(epoch) => self.enter_epoch(epoch, step),
            Event::Revoked(epoch) => {
                self.enter_epoch(epoch, step);
                if epoch == self.member.epoch {
                    self.member.promise = Promise::ToUnknown;
                }
            }
            Event::Request {
                token,
                sender,
                request,
            } => {
                if let Some(reply) = self.handle_request(token, sender, request, step) {
                    step.emit(Action::Reply { token, reply });
                }
            }
            Event::Reply { token, reply } => self.handle_reply(token, reply, step),
            Event::Persisted {
                epoch,
                entry_count,
                is_durable,
            } => {
                if epoch == self.member.epoch {
                    self.member.record_persistence(entry_count, is_durable);
                }
            }
            Event::Probed { round } => self.reads.record_probe(round),
            Event::RevocationStored { epoch, member } => {
                self.fence.record_revocation(epoch, member, step.now.time)
            }
            Event::Suspended {
                member,
                sent_at,
                stored_at,
            } => self.fence.record_suspension(member, sent_at, stored_at),
            Event::Confirm { round } => {
                self.reads.last_round = round;
                match (&mut self.role, &self.head) {
                    (Role::Owner(owner), _) => owner.renew_lease(round, step),
                    (_, None) => self.reads.refuse_round(round, step),
                    _ => {}
                }
            }
            Event::Submit(entry) => {
                assert!(
                    self.role.is_active(),
                    "txid {} was submitted by a follower",
                    entry.txid
                );
                self.pending_entries.push_back(entry);
            }
            Event::Flush => match &mut self.role {
                Role::Owner(owner) => {
                    owner.flush_count = self.member.entry_count + self.pending_entries.len() as u64
                }
                Role::Candidate(candidate) => candidate.deadline = step.now.time,
                Role::Follower => {}
            },
            Event::Seal { epoch, nonce, mode } => self.begin_seal(epoch, nonce, mode, step),
            Event::AcceptLoss {
                epoch,
                stopped_members,
            } => {
                if let Role::Candidate(candidate) = &mut self.role
                    && epoch == self.member.epoch
                {
                    candidate.accept_loss(stopped_members);
                }
            }
        }
    }

    /// Becomes a follower. A seal that was sent may still win, and then names an owner that is not active.
    fn step_down(&mut self, step: &mut Step<P>) {
        let role = std::mem::replace(&mut self.role, Role::Follower);
        (self.fence, self.pending_entries) = Default::default();
        if role.is_active() {
            step.emit(Action::StepDown);
            if let Role::Candidate(_) = role {
                // Its seal may still commit entries that the volume is about to lose.
                self.member.promise = Promise::ToUnknown;
            }
            // Transactions that were executed and not yet submitted are in the volume too.
            step.has_unstored_changes = true;
            step.discard_unstored_changes();
        }
        if let Some(nonce) = role.get_seal_nonce() {
            step.emit(Action::SealEnded {
                nonce,
                has_won: false,
            });
        }
    }

    /// Acts on the news that `epoch` has begun, from anywhere but this server's own log head.
    fn enter_epoch(&mut self, epoch: Epoch, step: &mut Step<P>) {
        if epoch > self.member.epoch {
            self.step_down(step);
            self.reads.cancel_query();
            self.member.enter_epoch(epoch, step);
        }
    }

    fn handle_head(&mut self, head: Head, step: &mut Step<P>) {
        let epoch = head.position.epoch;
        let is_new_epoch =
            (self.head.as_ref()).is_some_and(|previous| previous.position.epoch != epoch);
        let nonce = self
            .role
            .get_seal_nonce()
            .filter(|nonce| is_new_epoch && *nonce == head.epoch_nonce);
        let own_group = head
            .group
            .filter(|group| nonce.is_some() && group.owner == self.id && !head.is_deleted);
        let was_active = self.role.is_active();
        if let Some(group) = own_group {
            // Entries that the seal left out were never durable, and open the new epoch. Txids do
            // not identify them, as an entry without pages has the txid of the one before it.
            let sealing = self.role.get_sealing().expect("the role has a nonce");
            let (entry_count, own_entry_count) = sealing.sealed_counts;
            self.pending_entries.drain(..own_entry_count);
            if let Role::Owner(_) = self.role {
                let mut entries = self.member.take_entries_from(entry_count);
                entries.append(&mut self.pending_entries);
                self.pending_entries = entries;
            }
            self.role = Role::Owner(Owner::new(group, head.txid));
        } else if nonce.is_some() && !was_active {
            (self.role, self.fence) = (Role::Follower, Fence::default());
        } else if is_new_epoch || head.is_deleted {
            self.step_down(step);
        }
        if is_new_epoch {
            self.reads.cancel_query();
            if !(was_active && own_group.is_some()) {
                step.discard_unstored_changes();
            }
        }
        step.emit(Action::ApplyHead);
        self.member.enter_epoch(epoch, step);
        if epoch == self.member.epoch {
            self.member
                .record_progress(head.entry_count, head.txid, step);
        }
        if let Role::Owner(owner) = &mut self.role
            && own_group.is_some()
        {
            if self.reads.has_waiting_round() {
                owner.renew_lease(self.reads.last_round, step);
            }
            if !was_active {
                step.emit(Action::Activate { epoch });
            }
        }
        if let Some(nonce) = nonce.filter(|_| own_group.is_some() || !was_active) {
            step.emit(Action::SealEnded {
                nonce,
                has_won: true,
            });
        }
        self.head = Some(head);
    }

    fn handle_request(
        &mut self,
        token: u64,
        sender: MemberId,
        request: Request<P>,
        step: &mut Step<P>,
    ) -> Option<Reply<P>> {
        self.enter_epoch(request.get_epoch(), step);
        let member = &mut self.member;
        let is_current = request.get_epoch() == member.epoch;
        Some(match request {
            Request::Append {
                is_replicated,
                tail,
                ..
            } if is_current && member.promise == Promise::None => {
                member.handle_append(token, is_replicated, tail, step);
                return None;
            }
            Request::Query { first_index, .. }
                if is_current && member.can_vote_for(sender, step) =>
            {
                Reply::Tail(member.get_tail(first_index, u64::MAX))
            }
            Request::Fence { epoch, first_index } => Reply::Promised {
                lease_duration: member.make_promise(epoch, sender, step),
                tail: is_current.then(|| member.get_tail(first_index, u64::MAX)),
            },
            _ => Reply::Refused,
        })
    }

    fn handle_reply(&mut self, token: u64, reply: Option<Reply<P>>, step: &mut Step<P>) {
        let Some(head) = &self.head else { return };
        if self.reads.is_query(token) {
            return self
                .reads
                .record_query_reply(reply, head, &self.role, &mut self.member, step);
        }
        let fenced = self
            .fence
            .record_reply(token, reply.as_ref(), step.now.time);
        match (&mut self.role, fenced) {
            (Role::Owner(owner), None) => owner.record_reply(token, reply.as_ref(), step.now.time),
            (Role::Candidate(candidate), Some((epoch, sender))) if epoch == head.position.epoch => {
                if let (Some(group), Some(reply)) = (&head.group, reply) {
                    candidate.record_reply(group, sender, reply, &mut self.member, step);
                }
            }
            _ => {}
        }
    }

    fn begin_seal(&mut self, epoch: Epoch, nonce: u64, mode: SealMode, step: &mut Step<P>) {
        let is_current = |head: &&Head| {
            head.position.epoch == epoch && self.member.epoch == epoch && !head.is_deleted
        };
        let head = self.head.as_ref().filter(is_current).cloned();
        let Some(head) = head.filter(|_| self.role.get_seal_nonce().is_none()) else {
            return step.emit(Action::SealEnded {
                nonce,
                has_won: false,
            });
        };
        match &mut self.role {
            Role::Owner(owner) if mode != SealMode::Final => {
                let entry_count = owner.count_announced_entries(&self.member);
                owner.sealing = Some(Sealing::new(nonce, Some(entry_count)));
            }
            _ => {
                self.step_down(step);
                self.role = Role::Candidate(Candidate::new(nonce, mode, &head, step));
                if mode == SealMode::Final {
                    // The seal itself changes what reads return, before the head shows it.
                    self.member.promise = Promise::ToUnknown;
                }
                if let Some(group) = &head.group {
                    self.fence.add_group(epoch, group, &mut self.member, step);
                }
            }
        }
    }

    fn advance_fence(&mut self, head: &Head, step: &mut Step<P>) {
        let epoch = head.position.epoch;
        if self.member.entry_count > 0 {
            self.fence.skip_epochs_before(epoch);
        }
        for (epoch, group) in &head.unfenced_groups {
            self.fence.add_group(*epoch, group, &mut self.member, step);
        }
        // A revocation would stop a healthy group that this candidate cannot succeed.
        let may_revoke = !matches!(&self.role, Role::Candidate(candidate) if candidate.is_tail_missing(head, self.id));
        self.fence
            .advance(epoch, self.member.entry_count, may_revoke, step);
    }

    /// Does whatever the state calls for, whichever event led to it.
    fn advance(&mut self, step: &mut Step<P>) {
        if matches!(self.role, Role::Owner(_)) && self.member.promise != Promise::None {
            self.step_down(step);
        }
        if let Some(head) = self.head.take() {
            if self.role != Role::Follower {
                self.advance_fence(&head, step);
            }
            let (member, is_fenced) = (&mut self.member, self.fence.is_complete());
            match &mut self.role {
                Role::Follower => {}
                Role::Candidate(candidate) => {
                    candidate.advance(&head, is_fenced, &self.pending_entries, member, step)
                }
                Role::Owner(owner) => {
                    if is_fenced && owner.sealing.is_none() {
                        (self.pending_entries.drain(..))
                            .for_each(|entry| owner.add_entry(entry, member));
                    }
                    if self.reads.has_undecided_probe() {
                        owner.repeat_failed_rounds();
                    }
                    owner.advance(&head, self.reads.last_round, member, step);
                    if let Some(sealing) = &mut owner.sealing {
                        sealing.put_seal(
                            &head,
                            (owner.next_slot, owner.sent_count),
                            &VecDeque::new(),
                            member,
                            step,
                        );
                    }
                }
            }
            self.reads.advance(&head, &self.role, member, step);
            // A later epoch's txids say nothing about the entries that are laid over the volume.
            let durable_txid = match member.epoch == head.position.epoch {
                true => member.durable_txid,
                false => head.txid,
            };
            if durable_txid != std::mem::replace(&mut self.durable_txid, durable_txid) {
                step.emit(Action::Durable(durable_txid));
            }
            self.head = Some(head);
        }
        self.member.advance(step);
        if self.role == Role::Follower {
            self.member.watch_owner(step);
        }
    }
}
