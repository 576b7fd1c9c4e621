//! Establishes that the volume holds every commit that was revealed before a read arrived.
//!
//! | Server | Proof |
//! |---|---|
//! | The owner | A read lease, or the votes of its group |
//! | A peer | The end of the log from the other peer |
//! | The owner | A free slot in the bucket, and in a group of three a peer that has not promised |
//! | Any, if the log names no owner | A free slot in the bucket |

use std::time::Duration;

use crate::{
    Action, Head, Reply, Request,
    machine::{Role, Step},
    member::Member,
    succession::get_peer_timeout,
};

/// A read waits this long for the group before it asks the bucket.
const VOTE_TIMEOUT: Duration = Duration::from_millis(25);
/// It waits this many mean round trips more. On a busy server, a probe for each late vote would add to the load.
const VOTE_ROUND_TRIP_COUNT: u32 = 4;
/// Longer than an owner takes to replace two failed peers.
const UNDECIDED_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reads {
    pub last_round: u64,
    /// The newest round that has been decided, sent to the other peer, and sent to the bucket.
    decided_round: u64,
    queried_round: u64,
    probed_round: u64,
    /// The newest round whose probe has found a free slot.
    free_slot_round: u64,
    /// The token of the query of `queried_round`, while it is in flight.
    query_token: Option<u64>,
    probe_at: Option<Duration>,
    refuse_at: Option<Duration>,
}

/// Another owner's record may be on its way to a slot that is still free. Only a seal settles that
/// write, and a client that has not found it by a read repeats it.
fn can_use_free_slot(head: &Head, role: &Role) -> bool {
    role.is_active() || head.is_deleted || head.group.is_none()
}

impl Reads {
    fn confirm_round<P>(&mut self, round: u64, step: &mut Step<P>) {
        if round > self.decided_round {
            (self.decided_round, self.probe_at, self.refuse_at) = (round, None, None);
            step.emit(Action::Confirmed { round });
        }
    }

    pub fn refuse_round<P>(&mut self, round: u64, step: &mut Step<P>) {
        if round > self.decided_round {
            (self.decided_round, self.probe_at, self.refuse_at) = (round, None, None);
            step.emit(Action::Unconfirmed { round });
        }
    }

    /// Forgets the query in flight, whose answer would be about an earlier epoch.
    pub fn cancel_query(&mut self) {
        (self.query_token, self.queried_round) = (None, self.decided_round);
    }

    pub fn has_waiting_round(&self) -> bool {
        self.decided_round < self.last_round
    }

    pub fn is_query(&self, token: u64) -> bool {
        self.query_token == Some(token)
    }

    pub fn record_query_reply<P: Clone>(
        &mut self,
        reply: Option<Reply<P>>,
        head: &Head,
        role: &Role,
        member: &mut Member<P>,
        step: &mut Step<P>,
    ) {
        self.query_token = None;
        if let Some(Reply::Tail(tail)) = reply
            && member.can_vote_for(step.id, step)
        {
            if !role.is_active() {
                member.merge_tail(tail, step);
                match member.copy_entries(head.entry_count..member.entry_count) {
                    Some(entries) if entries.iter().all(|entry| entry.is_resident) => {
                        step.apply_entries(entries)
                    }
                    _ => return self.probe_at = Some(step.now.time),
                }
            }
            return self.confirm_round(self.queried_round, step);
        }
        self.probe_at = Some(step.now.time);
    }

    pub fn record_probe(&mut self, round: u64) {
        self.free_slot_round = self.free_slot_round.max(round);
    }

    /// Returns whether a round has found a free slot, and waits for a peer's answer or for a seal.
    pub fn has_undecided_probe(&self) -> bool {
        self.decided_round < self.free_slot_round
    }

    /// Decides the rounds that have found a free slot, unless a successor's seal may be on its way
    /// there with a write.
    fn decide_probed_rounds<P>(&mut self, head: &Head, role: &Role, step: &mut Step<P>) {
        let round = self.free_slot_round;
        match role {
            Role::Owner(owner) => {
                self.confirm_round(round.min(owner.find_unpromised_round()), step)
            }
            // Its own seal decides.
            _ if role.is_active() => {}
            _ if can_use_free_slot(head, role) => self.confirm_round(round, step),
            _ => self.refuse_round(round, step),
        }
        let deadline = step.now.time + UNDECIDED_PROBE_TIMEOUT;
        if self.has_undecided_probe() && step.is_due(*self.refuse_at.get_or_insert(deadline)) {
            self.refuse_round(round, step);
        }
    }

    /// Asks the other peer if it can help. Returns whether an answer is on its way.
    fn query_other_peer<P: Clone>(
        &mut self,
        head: &Head,
        member: &Member<P>,
        step: &mut Step<P>,
    ) -> bool {
        let epoch = head.position.epoch;
        if let Some(peer) = head.group.and_then(|group| group.find_other_peer(step.id))
            && self.query_token.is_none()
            && self.queried_round < self.last_round
            && member.epoch == epoch
            && member.can_vote_for(step.id, step)
        {
            let first_index = member.entry_count;
            self.query_token = Some(step.call(peer, Request::Query { epoch, first_index }));
            self.queried_round = self.last_round;
        }
        self.query_token.is_some()
    }

    pub fn advance<P: Clone>(
        &mut self,
        head: &Head,
        role: &Role,
        member: &Member<P>,
        step: &mut Step<P>,
    ) {
        if let Role::Owner(owner) = role {
            self.confirm_round(owner.find_confirmed_round(self.last_round, step), step);
        }
        self.decide_probed_rounds(head, role, step);
        if !self.has_waiting_round() {
            return;
        }
        let expects_votes = match role {
            Role::Owner(owner) => owner.has_working_link(),
            _ => self.query_other_peer(head, member, step),
        };
        let timeout = match can_use_free_slot(head, role) {
            true => VOTE_TIMEOUT + VOTE_ROUND_TRIP_COUNT * step.now.peer_round_trip,
            false => get_peer_timeout(head, step),
        };
        if self.probed_round < self.last_round
            && (!expects_votes
                || step.is_due(*self.probe_at.get_or_insert(step.now.time + timeout)))
        {
            (self.probed_round, self.probe_at) = (self.last_round, None);
            let round = self.last_round;
            match can_use_free_slot(head, role) {
                true => step.emit(Action::Probe { round }),
                false => self.refuse_round(round, step),
            }
        }
    }
}
