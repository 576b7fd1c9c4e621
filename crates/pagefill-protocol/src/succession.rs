//! Ends an epoch with a seal, as its owner or as a candidate to succeed it.
//!
//! Invariants:
//! - The seal of a replicated epoch holds every acknowledged entry that is not before it in the log.
//! - One restarted member's log, which may be an old copy, decides the end of a replicated epoch
//!   only with an operator's consent, and after both other members have answered or been given up.
//! - A seal holds an entry that no peer has only after the group is fenced.
//! - A candidate's own entries reach the bucket only inside its seal, until that has won.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use pagefill_format::{Position, Slot};

use crate::{
    Action, Entry, Group, Head, MemberId, RETRY_DELAY, Reply, SealMode, machine::Step,
    member::Member,
};

/// A standby waits this long for the witness, which a failover makes busy. Doing without it costs
/// two more store round trips.
const WITNESS_TIMEOUT: Duration = Duration::from_millis(100);
/// It waits this many mean round trips more, as the servers of a busy cluster answer later still.
const WITNESS_ROUND_TRIP_COUNT: u32 = 16;
const MAX_WITNESS_TIMEOUT: Duration = Duration::from_millis(300);
/// The witness gets requests only once the standby is suspected too.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(25);
/// A write that fetches pages for several round trips still commits in the seal.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(400);

/// Returns how long this server waits for the other peer's vote or promise. A read is then passed to an
/// owner, and a seal is sent without the waiting write.
pub(crate) fn get_peer_timeout<P>(head: &Head, step: &Step<P>) -> Duration {
    match head
        .group
        .is_some_and(|group| group.peers[0] == Some(step.id))
    {
        true => (WITNESS_TIMEOUT + WITNESS_ROUND_TRIP_COUNT * step.now.peer_round_trip)
            .min(MAX_WITNESS_TIMEOUT),
        false => STANDBY_TIMEOUT,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Attempt {
    None,
    At(Slot),
    Claiming,
}

/// A seal on its way to the bucket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Sealing {
    pub nonce: u64,
    /// The log holds at least this many entries of the epoch once the seal has won.
    pub entry_count: Option<u64>,
    attempt: Attempt,
    /// The log holds this many of the epoch's entries, and of a candidate's own, if the last attempt
    /// wins. No earlier one can.
    pub sealed_counts: (u64, usize),
}

impl Sealing {
    pub fn new(nonce: u64, entry_count: Option<u64>) -> Self {
        Self {
            nonce,
            entry_count,
            attempt: Attempt::None,
            sealed_counts: (0, 0),
        }
    }

    /// Returns whether no attempt is undecided. One that lost its slot to a commit is repeated.
    fn is_due(&self, head: &Head) -> bool {
        match self.attempt {
            Attempt::None => true,
            Attempt::At(slot) => slot < head.position.slot,
            Attempt::Claiming => false,
        }
    }

    /// Sends the seal to `slot`, with the entries from `first_index` on and then `own_entries`.
    /// The records before `slot` hold the entries before `first_index`.
    pub fn put_seal<P: Clone>(
        &mut self,
        head: &Head,
        (slot, first_index): (Slot, u64),
        own_entries: &VecDeque<Entry<P>>,
        member: &Member<P>,
        step: &mut Step<P>,
    ) {
        let end_index = first_index.max(self.entry_count.unwrap_or(0));
        if self.is_due(head)
            && let Some(mut entries) = member.copy_entries(first_index..end_index)
        {
            entries.extend(own_entries.iter().cloned());
            self.attempt = Attempt::At(slot);
            self.sealed_counts = (end_index, own_entries.len());
            step.emit(Action::PutSeal {
                position: Position {
                    slot,
                    ..head.position
                },
                nonce: self.nonce,
                entries,
            });
        }
    }

    fn claim_slots<P>(&mut self, head: &Head, step: &mut Step<P>) {
        if self.is_due(head) {
            self.attempt = Attempt::Claiming;
            let (epoch, nonce) = (head.position.epoch, self.nonce);
            step.emit(Action::ClaimSlots { epoch, nonce });
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    pub sealing: Sealing,
    pub mode: SealMode,
    /// Whether it executes writes already, on the end of the log that a majority reported.
    pub is_active: bool,
    /// The end of the wait for a promise or, once active, for a commit.
    pub deadline: Duration,
    /// How many entries the other running peers had when they promised.
    peer_entry_count: Option<u64>,
    /// Whether the member holds the entries of a member that is still running.
    has_running_donor: bool,
    /// The restarted members whose logs the member holds.
    restarted_donors: BTreeSet<MemberId>,
    /// The members that have restarted without their logs, or that an operator has given up.
    members_without_log: BTreeSet<MemberId>,
    accepts_loss: bool,
    probe_at: Duration,
}

impl Candidate {
    pub fn new<P>(nonce: u64, mode: SealMode, head: &Head, step: &Step<P>) -> Self {
        Self {
            sealing: Sealing::new(nonce, None),
            mode,
            is_active: false,
            deadline: step.now.time + get_peer_timeout(head, step),
            peer_entry_count: None,
            has_running_donor: head.group.is_some_and(|group| group.owner == step.id),
            restarted_donors: BTreeSet::new(),
            members_without_log: BTreeSet::new(),
            accepts_loss: false,
            probe_at: step.now.time,
        }
    }

    /// Adopts the entries in the reply of `sender` to a `Fence` of the head's epoch.
    pub fn record_reply<P: Clone>(
        &mut self,
        group: &Group,
        sender: MemberId,
        reply: Reply<P>,
        member: &mut Member<P>,
        step: &mut Step<P>,
    ) {
        let (tail, is_running) = match reply {
            _ if self.sealing.entry_count.is_some() => return,
            // Another candidate may commit in the slot of an entry that no peer has.
            _ if sender == group.owner && !group.is_replicated => return,
            Reply::Promised {
                tail: Some(tail), ..
            } => (tail, true),
            Reply::RecoveredLog(tail) => (tail, false),
            Reply::LogMissing => {
                self.members_without_log.insert(sender);
                return;
            }
            _ => return,
        };
        if is_running && sender != group.owner {
            self.peer_entry_count = self.peer_entry_count.max(Some(tail.get_end_index()));
        }
        match is_running {
            true => self.has_running_donor = true,
            false => _ = self.restarted_donors.insert(sender),
        }
        member.merge_tail(tail, step);
    }

    pub fn accept_loss(&mut self, stopped_members: Vec<MemberId>) {
        self.members_without_log.extend(stopped_members);
        self.accepts_loss = true;
    }

    /// Returns whether the epoch is replicated, and too few members have supplied their entries.
    pub fn is_tail_missing(&self, head: &Head, id: MemberId) -> bool {
        let has_answered =
            |id| self.restarted_donors.contains(&id) || self.members_without_log.contains(&id);
        let has_enough_logs = |group: Group| match self.restarted_donors.len() {
            0 | 1 => self.accepts_loss && group.iter_members().all(has_answered),
            _ => true,
        };
        head.group.is_some_and(|group| {
            group.is_replicated
                && group.find_other_peer(id).is_none()
                && !self.has_running_donor
                && !has_enough_logs(group)
        })
    }

    /// Becomes active if it and the other peer have promised, and so hold every announced entry.
    fn try_activate<P: Clone>(&mut self, head: &Head, member: &Member<P>, step: &mut Step<P>) {
        let entries = member.copy_entries(head.entry_count..member.entry_count);
        // Only the seal completes the entries of a replicated epoch, and no reader may wait long for that.
        let is_replicated = head.is_replicated();
        let can_apply = |entry: &Entry<P>| {
            entry.is_resident && (!is_replicated || entry.txid <= member.durable_txid)
        };
        let is_head_behind = is_replicated && head.entry_count < member.stored_count;
        let Some(entries) =
            entries.filter(|entries| !is_head_behind && entries.iter().all(can_apply))
        else {
            self.mode = SealMode::Immediate;
            return;
        };
        (self.is_active, self.deadline) = (true, step.now.time + COMMIT_TIMEOUT);
        self.sealing.entry_count = Some(member.entry_count);
        for (offset, entry) in entries.iter().enumerate().filter(|_| !is_replicated) {
            step.emit(Action::PutCommit {
                position: head.position.add_slots(offset as u64),
                entries: vec![entry.clone()],
            });
        }
        step.apply_entries(entries);
        step.emit(Action::Activate {
            epoch: head.position.epoch.next(),
        });
    }

    fn seal_replicated_epoch<P: Clone>(
        &mut self,
        head: &Head,
        is_peer: bool,
        is_fenced: bool,
        member: &Member<P>,
        step: &mut Step<P>,
    ) {
        // A restarted member's disk may be old. The wait for the fence lets the others answer too.
        let knows_tail = is_peer || (is_fenced && !self.is_tail_missing(head, step.id));
        let entry_count = knows_tail
            .then_some(member.entry_count)
            .or(self.peer_entry_count);
        self.sealing.entry_count = self.sealing.entry_count.or(entry_count);
        match self.sealing.entry_count {
            Some(entry_count) if entry_count <= member.stored_count => {
                self.sealing.claim_slots(head, step)
            }
            Some(_) if head.entry_count >= member.stored_count => {
                let start = (head.position.slot, head.entry_count);
                self.sealing
                    .put_seal(head, start, &VecDeque::new(), member, step);
            }
            // The head is behind, or another server may end the epoch meanwhile.
            _ if step.is_due(self.probe_at) => {
                self.probe_at = step.wake_after(5 * RETRY_DELAY);
                step.emit(Action::Probe { round: 0 });
            }
            _ => {}
        }
    }

    /// `is_fenced` covers the head's epoch and all earlier ones. `own_entries` were submitted since activation.
    pub fn advance<P: Clone>(
        &mut self,
        head: &Head,
        is_fenced: bool,
        own_entries: &VecDeque<Entry<P>>,
        member: &Member<P>,
        step: &mut Step<P>,
    ) {
        if self.mode == SealMode::Final && !is_fenced {
            return;
        }
        let is_peer = (head.group).is_some_and(|group| group.find_other_peer(step.id).is_some());
        if self.mode == SealMode::WithCommit && is_peer && !self.is_active {
            match self.peer_entry_count {
                Some(_) => self.try_activate(head, member, step),
                None if step.is_due(self.deadline) => self.mode = SealMode::Immediate,
                None => return,
            }
        }
        if head.is_replicated() && !self.is_active {
            return self.seal_replicated_epoch(head, is_peer, is_fenced, member, step);
        }
        let Some(entry_count) = self.sealing.entry_count else {
            return self.sealing.claim_slots(head, step);
        };
        let start = match head.is_replicated() {
            true => (head.position.slot, head.entry_count),
            false => (Slot::new(entry_count), entry_count),
        };
        if is_fenced && !own_entries.is_empty() {
            self.sealing
                .put_seal(head, start, own_entries, member, step);
        } else if step.is_due(self.deadline) {
            self.sealing
                .put_seal(head, start, &VecDeque::new(), member, step);
        }
    }
}
