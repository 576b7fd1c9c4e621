//! The owner of an epoch: announces entries to its peers, and ships them to the bucket.
//!
//! Invariants:
//! - In a group of three, an entry goes to the bucket only after a peer has it.
//! - An entry is durable once it is in the bucket or, in a replicated epoch, on all three disks.
//! - Once the owner has begun to seal its epoch, no entry outside the seal becomes durable in it.

use std::time::Duration;

use pagefill_format::{Position, Slot, Txid};

use crate::{
    Action, Entry, Grant, Group, Head, MAX_IN_FLIGHT_COUNT, MemberId, READ_LEASE, RETRY_DELAY,
    Reply, Request, machine::Step, member::Member, succession::Sealing,
};

/// With a round trip to the store, this keeps the bucket at most 10 s behind.
const SHIPPING_DELAY: Duration = Duration::from_millis(9500);
/// The most that one record or one `Append` holds, unless a single entry is larger.
const MAX_BATCH_BYTES: u64 = 4 << 20;
/// Entries go to the bucket once some member has persisted none for this long.
const PERSISTENCE_TIMEOUT: Duration = Duration::from_millis(20);
/// That timeout and the next delay grow by this many mean round trips. Queueing on busy servers is no
/// stall, and a record for each entry would add to their load.
const ROUND_TRIP_ALLOWANCE: u32 = 8;
/// A peer that no `Append` has told is told after this that an entry is durable, or stored.
const DURABLE_NOTICE_DELAY: Duration = Duration::from_millis(5);
const STORED_NOTICE_DELAY: Duration = Duration::from_secs(1);

fn add_allowance<P>(duration: Duration, step: &Step<P>) -> Duration {
    duration + ROUND_TRIP_ALLOWANCE * step.now.peer_round_trip
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Call {
    token: u64,
    sent_at: Duration,
    round: u64,
    progress: (u64, Txid),
}

/// The calls to one peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Link {
    peer: MemberId,
    /// One with entries and one without, so that leases and commits do not wait for each other.
    calls: [Option<Call>; 2],
    /// Set while the last call has failed or was refused.
    retry_at: Option<Duration>,
    is_refusing: bool,
    entry_count: u64,
    persisted_count: u64,
    /// The `stored_count` and `durable_txid` that the peer has been told.
    progress: (u64, Txid),
    notify_at: Option<Duration>,
    /// The earliest time at which to ask for the entries that the peer has received.
    poll_at: Duration,
    /// The newest round of reads that began before a call was sent, and answered.
    sent_round: u64,
    answered_round: u64,
    /// Of its grants that are `Grant::Majority`, and of all its grants.
    majority_votes: Votes,
    all_votes: Votes,
}

/// What a peer's grants prove.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Votes {
    /// The newest round of reads that began before a granted call was sent.
    round: u64,
    lease_end: Duration,
}

impl Votes {
    fn record_grant(&mut self, call: &Call) {
        self.round = self.round.max(call.round);
        self.lease_end = self.lease_end.max(call.sent_at + READ_LEASE);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner {
    pub group: Group,
    links: Vec<Link>,
    /// The peers are asked for a grant until they have been asked in this round of reads.
    renewal_round: u64,
    /// In a replicated epoch, the entries before this index are durable.
    pub durable_count: u64,
    /// The entries before `sent_count` are in the records before `next_slot`.
    pub sent_count: u64,
    pub next_slot: Slot,
    unsent_byte_count: u64,
    /// The entries before this index are shipped without delay.
    pub flush_count: u64,
    ship_at: Option<Duration>,
    /// How many entries all members have persisted, and when a later one is overdue.
    persistence: (u64, Option<Duration>),
    /// Set while the owner replaces its group.
    pub sealing: Option<Sealing>,
}

impl Owner {
    pub fn new(group: Group, txid: Txid) -> Self {
        let create_link = |peer| Link {
            peer,
            calls: [None, None],
            retry_at: None,
            is_refusing: false,
            entry_count: 0,
            persisted_count: 0,
            progress: (0, txid),
            notify_at: None,
            poll_at: Duration::ZERO,
            sent_round: 0,
            answered_round: 0,
            majority_votes: Votes::default(),
            all_votes: Votes::default(),
        };
        Self {
            group,
            links: group.iter_peers().map(create_link).collect(),
            renewal_round: 0,
            durable_count: 0,
            sent_count: 0,
            next_slot: Slot::ZERO,
            unsent_byte_count: 0,
            // The first record tells successors that earlier groups are fenced.
            flush_count: 1,
            ship_at: None,
            persistence: (0, None),
            sealing: None,
        }
    }

    /// Returns whether a peer has promised a successor to take no more part in the epoch.
    pub fn is_refused(&self) -> bool {
        self.links.iter().any(|link| link.is_refusing)
    }

    /// Returns whether a peer may yet confirm a read.
    pub fn has_working_link(&self) -> bool {
        self.links.iter().any(|link| link.retry_at.is_none())
    }

    pub fn add_entry<P: Clone>(&mut self, entry: Entry<P>, member: &mut Member<P>) {
        self.unsent_byte_count += entry.byte_count;
        if !entry.is_resident {
            self.flush_count = member.entry_count + 1;
        }
        member.push_entry(entry);
    }

    /// Returns how many entries may be written to the bucket.
    pub fn count_announced_entries<P>(&self, member: &Member<P>) -> u64 {
        let entry_counts = self.links.iter().map(|link| link.entry_count);
        match self.group.has_witness() {
            true => entry_counts
                .fold(member.stored_count, u64::max)
                .min(member.entry_count),
            false => member.entry_count,
        }
    }

    /// Returns the best `measure` of the grants that make a quorum with this server's own vote: one
    /// peer's under majority leases, or every peer's under bucket leases.
    fn measure_quorum<P, T: Ord>(&self, step: &Step<P>, measure: impl Fn(Votes) -> T) -> Option<T> {
        let majority = (self.links.iter().map(|link| measure(link.majority_votes)))
            .max()
            .filter(|_| step.now.has_majority_lease);
        let unanimous = (self.links.iter().map(|link| measure(link.all_votes)))
            .min()
            .filter(|_| step.now.has_bucket_lease);
        majority.max(unanimous)
    }

    /// Asks for grants in `round`, unless the lease has more than half of its time left.
    pub fn renew_lease<P>(&mut self, round: u64, step: &Step<P>) {
        let lease_end = self.measure_quorum(step, |votes| votes.lease_end);
        if lease_end < Some(step.now.time + READ_LEASE / 2) {
            self.renewal_round = round;
        }
    }

    /// Returns the newest round, up to `last_round`, after whose start no successor had committed.
    pub fn find_confirmed_round<P>(&self, last_round: u64, step: &Step<P>) -> u64 {
        let find_round = |votes: Votes| match step.now.time < votes.lease_end {
            true => last_round,
            false => votes.round,
        };
        let round_with_own_vote = match self.links.is_empty() {
            true => step.now.has_bucket_lease.then_some(last_round),
            false => self.measure_quorum(step, find_round),
        };
        let round_of_peers = (self.links.iter().map(|link| link.majority_votes.round))
            .min()
            .filter(|_| self.group.has_witness());
        // No seal of a replicated epoch is written before some member has promised or restarted.
        let unanimous_round = (self.links.iter().map(|link| link.answered_round))
            .min()
            .filter(|_| self.group.is_replicated);
        (round_with_own_vote.max(round_of_peers).max(unanimous_round)).unwrap_or(0)
    }

    /// Returns the newest round at whose start no successor had executed a write. Before its seal
    /// has won, that takes the promises of both peers.
    pub fn find_unpromised_round(&self) -> u64 {
        let answered_round = self.links.iter().map(|link| link.answered_round).max();
        answered_round
            .filter(|_| self.group.has_witness())
            .unwrap_or(u64::MAX)
    }

    /// Makes the rounds of failed calls due again.
    pub fn repeat_failed_rounds(&mut self) {
        let has_failed =
            |link: &&mut Link| link.retry_at.is_some() && link.calls.iter().all(Option::is_none);
        for link in self.links.iter_mut().filter(has_failed) {
            link.sent_round = link.answered_round;
        }
    }

    pub fn record_reply<P>(&mut self, token: u64, reply: Option<&Reply<P>>, now: Duration) {
        for link in &mut self.links {
            let mut calls = link.calls.iter_mut();
            let Some(call) = calls.find_map(|call| call.take_if(|call| call.token == token)) else {
                continue;
            };
            let Some(&Reply::Appended {
                entry_count,
                persisted_count,
                grant,
            }) = reply
            else {
                link.retry_at = Some(now + RETRY_DELAY);
                link.is_refusing |= reply.is_some();
                continue;
            };
            // The two calls may be answered in either order.
            link.entry_count = link.entry_count.max(entry_count);
            link.persisted_count = link.persisted_count.max(persisted_count);
            link.progress = link.progress.max(call.progress);
            link.answered_round = link.answered_round.max(call.round);
            link.retry_at = None;
            if grant != Grant::None {
                link.all_votes.record_grant(&call);
            }
            if grant == Grant::Majority {
                link.majority_votes.record_grant(&call);
            }
        }
    }

    /// Makes the entries on all three disks durable. Returns whether a member is overdue.
    fn count_persisted_entries<P: Clone>(
        &mut self,
        member: &mut Member<P>,
        step: &mut Step<P>,
    ) -> bool {
        member.persist_entries(step);
        let persisted_counts = self.links.iter().map(|link| link.persisted_count);
        let persisted_count = persisted_counts.fold(member.get_persisted_count(), u64::min);
        let sealed_count = self
            .sealing
            .as_ref()
            .and_then(|sealing| sealing.entry_count);
        let end_index = persisted_count.min(sealed_count.unwrap_or(u64::MAX));
        self.durable_count = self.durable_count.max(member.stored_count);
        let entries = member.iter_entries(self.durable_count..end_index.max(self.durable_count));
        let last = entries.enumerate().last();
        if let Some((offset, txid)) = last.map(|(offset, entry)| (offset, entry.txid)) {
            self.durable_count += offset as u64 + 1;
            member.record_progress(0, txid, step);
        }
        if persisted_count > self.persistence.0 {
            self.persistence = (persisted_count, None);
        }
        self.durable_count < member.entry_count && {
            let has_failed_link = self.links.iter().any(|link| link.retry_at.is_some());
            let timeout = match has_failed_link {
                true => PERSISTENCE_TIMEOUT,
                false => add_allowance(PERSISTENCE_TIMEOUT, step),
            };
            let deadline = (self.persistence.1).get_or_insert(step.now.time + timeout);
            step.is_due(*deadline)
        }
    }

    fn ship_entries<P: Clone>(&mut self, head: &Head, member: &Member<P>, step: &mut Step<P>) {
        let announced_count = self.count_announced_entries(member);
        while self.sent_count < announced_count
            && self.next_slot.distance_from(head.position.slot) < MAX_IN_FLIGHT_COUNT
        {
            if self.group.is_replicated
                && self.sent_count >= self.flush_count
                && self.unsent_byte_count < MAX_BATCH_BYTES
                && !step.is_due(*self.ship_at.get_or_insert(step.now.time + SHIPPING_DELAY))
            {
                return;
            }
            let mut unsent = member.iter_entries(self.sent_count..announced_count);
            let mut entries: Vec<_> = unsent.next().cloned().into_iter().collect();
            let mut byte_count = entries[0].byte_count;
            if self.group.is_replicated && entries[0].is_resident {
                entries.extend(unsent.map_while(|entry| {
                    (entry.is_resident && byte_count < MAX_BATCH_BYTES).then(|| {
                        byte_count += entry.byte_count;
                        entry.clone()
                    })
                }));
            }
            let position = Position {
                slot: self.next_slot,
                ..head.position
            };
            self.sent_count += entries.len() as u64;
            self.unsent_byte_count = self.unsent_byte_count.saturating_sub(byte_count);
            self.next_slot += 1;
            self.ship_at.take_if(|_| self.sent_count == announced_count);
            step.emit(Action::PutCommit { position, entries });
        }
    }

    fn call_peers<P: Clone>(
        &mut self,
        last_round: u64,
        is_overdue: bool,
        member: &Member<P>,
        step: &mut Step<P>,
    ) {
        // A peer answers entries only after its sync, and they are shipped only once one has answered.
        let is_polling = is_overdue && self.count_announced_entries(member) < member.entry_count;
        let (progress, is_announcing) = (
            (member.stored_count, member.durable_txid),
            self.group.has_witness(),
        );
        for link in self.links.iter_mut().filter(|link| !link.is_refusing) {
            let first_index = match is_announcing && link.calls[1].is_none() {
                true => link.entry_count.max(member.stored_count),
                false => member.entry_count,
            };
            let call_index = usize::from(first_index < member.entry_count);
            if link.calls[call_index].is_some() {
                continue;
            }
            let is_poll_due = is_polling && step.is_due(link.poll_at);
            let mut is_notice_due = || {
                let delay = match self.group.is_replicated && link.progress.1 < progress.1 {
                    true => add_allowance(DURABLE_NOTICE_DELAY, step),
                    false => STORED_NOTICE_DELAY,
                };
                let deadline = step.now.time + delay;
                let deadline = link.notify_at.map_or(deadline, |time| time.min(deadline));
                step.is_due(*link.notify_at.insert(deadline))
            };
            let is_due = first_index < member.entry_count
                || link.sent_round < self.renewal_round
                || is_poll_due
                || (is_announcing && link.progress != progress && is_notice_due());
            if !is_due || link.retry_at.is_some_and(|time| !step.is_due(time)) {
                continue;
            }
            let request = Request::Append {
                epoch: member.epoch,
                is_replicated: self.group.is_replicated,
                tail: member.get_tail(first_index, MAX_BATCH_BYTES),
            };
            (link.sent_round, link.notify_at) = (last_round, None);
            link.poll_at = step.now.time + PERSISTENCE_TIMEOUT;
            link.calls[call_index] = Some(Call {
                token: step.call(link.peer, request),
                sent_at: step.now.time,
                round: last_round,
                progress,
            });
        }
    }

    /// `last_round` is the newest round of reads.
    pub fn advance<P: Clone>(
        &mut self,
        head: &Head,
        last_round: u64,
        member: &mut Member<P>,
        step: &mut Step<P>,
    ) {
        // A candidate may have completed entries for this owner, one in each slot.
        if head.entry_count > self.sent_count {
            (self.sent_count, self.next_slot) = (head.entry_count, head.position.slot);
        }
        let is_overdue = self.group.is_replicated && self.count_persisted_entries(member, step);
        if is_overdue {
            self.flush_count = member.entry_count;
        }
        self.call_peers(last_round, is_overdue, member, step);
        if self.sealing.is_none() {
            self.ship_entries(head, member, step);
        }
    }
}
