//! What a server holds and promises as a member of the newest epoch that it has heard of.
//!
//! Invariants:
//! - After a promise, a member accepts no entry and grants no lease in that epoch.
//! - A member grants leases only under its bucket lease. It answers queries, and makes grants that
//!   count without the third member, only under its majority lease too.
//! - Entries are contiguous, and are dropped only once they are in the bucket or their epoch has ended.

use std::{collections::VecDeque, ops::Range, time::Duration};

use pagefill_format::{Epoch, Txid};

use crate::{
    Action, Entry, Grant, MemberId, READ_LEASE, Reply, Tail, add_clock_margin, machine::Step,
};

/// Stored entries are kept this long, for a standby whose log head is a moment behind.
const STORED_ENTRY_RETENTION: Duration = Duration::from_secs(1);
/// Longer than a live owner leaves an entry unshipped.
const OWNER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Promise {
    #[default]
    None,
    /// Only this candidate can have committed in a later epoch.
    To(MemberId),
    /// Several candidates asked, one revoked this member's part, or this server's own seal may
    /// change what its volume does not show.
    ToUnknown,
}

/// An `Append` that is answered once its entries are persisted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct DeferredReply {
    token: u64,
    entry_count: u64,
    grant: Grant,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Member<P> {
    pub epoch: Epoch,
    pub promise: Promise,
    /// The last ones of `entry_count`.
    entries: VecDeque<Entry<P>>,
    pub entry_count: u64,
    pub stored_count: u64,
    pub durable_txid: Txid,
    /// The entries before this index have been passed to the write-ahead log.
    logged_count: u64,
    /// The write-ahead log has reported on the entries before this index.
    reported_count: u64,
    persisted_count: u64,
    deferred_replies: Vec<DeferredReply>,
    /// The end of the last lease that this server granted, in any epoch.
    grant_end: Duration,
    /// When to drop the entries before an index.
    trim: Option<(Duration, u64)>,
    owner_deadline: Option<Duration>,
}

impl<P: Clone> Member<P> {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            promise: Promise::None,
            entries: VecDeque::new(),
            entry_count: 0,
            stored_count: 0,
            durable_txid: Txid::ZERO,
            logged_count: 0,
            reported_count: 0,
            persisted_count: 0,
            deferred_replies: Vec::new(),
            grant_end: Duration::ZERO,
            trim: None,
            owner_deadline: None,
        }
    }

    /// Moves to `epoch`, if it is later. The seal that began it holds every acknowledged entry.
    pub fn enter_epoch(&mut self, epoch: Epoch, step: &mut Step<P>) {
        if epoch <= self.epoch {
            return;
        }
        let previous = std::mem::replace(self, Self::new(epoch));
        self.grant_end = previous.grant_end;
        for DeferredReply { token, .. } in previous.deferred_replies {
            let reply = Reply::Refused;
            step.emit(Action::Reply { token, reply });
        }
        if previous.logged_count > 0 {
            let entry_count = 0;
            step.emit(Action::Release { epoch, entry_count });
        }
    }

    pub fn get_first_index(&self) -> u64 {
        self.entry_count - self.entries.len() as u64
    }

    /// `indexes` starts at or after `get_first_index`. Indexes past the last entry are ignored.
    pub fn iter_entries(&self, indexes: Range<u64>) -> impl Iterator<Item = &Entry<P>> {
        let end = indexes.end.min(self.entry_count);
        let offset = |index: u64| (index - self.get_first_index()) as usize;
        self.entries
            .range(offset(indexes.start.min(end))..offset(end))
    }

    /// Returns `indexes`, or `None` if some of them have been dropped.
    pub fn copy_entries(&self, indexes: Range<u64>) -> Option<Vec<Entry<P>>> {
        match indexes.is_empty() {
            true => Some(Vec::new()),
            false => (indexes.start >= self.get_first_index())
                .then(|| self.iter_entries(indexes).cloned().collect()),
        }
    }

    /// Returns the retained entries from `first_index` on, until they exceed `max_byte_count`.
    pub fn get_tail(&self, first_index: u64, max_byte_count: u64) -> Tail<P> {
        let first_index = first_index.clamp(self.get_first_index(), self.entry_count);
        let mut byte_count = 0u64;
        let entries = self
            .iter_entries(first_index..u64::MAX)
            .take_while(|entry| {
                let has_room = byte_count <= max_byte_count;
                byte_count = byte_count.saturating_add(entry.byte_count);
                has_room
            });
        Tail {
            first_index,
            entries: entries.cloned().collect(),
            stored_count: self.stored_count,
            durable_txid: self.durable_txid,
        }
    }

    pub fn push_entry(&mut self, entry: Entry<P>) {
        self.entries.push_back(entry);
        self.entry_count += 1;
    }

    /// Takes the entries of the epoch from `first_index` on.
    pub fn take_entries_from(&mut self, first_index: u64) -> VecDeque<Entry<P>> {
        let count = (first_index.min(self.entry_count)).saturating_sub(self.get_first_index());
        self.entries.split_off(count as usize)
    }

    /// Records that `stored_count` entries are in the bucket, and that `durable_txid` is durable.
    pub fn record_progress(&mut self, stored_count: u64, durable_txid: Txid, step: &mut Step<P>) {
        self.durable_txid = self.durable_txid.max(durable_txid);
        if stored_count <= self.stored_count {
            return;
        }
        if self.logged_count > self.stored_count {
            let (epoch, entry_count) = (self.epoch, stored_count);
            step.emit(Action::Release { epoch, entry_count });
        }
        (self.stored_count, self.owner_deadline) = (stored_count, None);
        if stored_count > self.entry_count {
            (self.entries, self.entry_count) = (VecDeque::new(), stored_count);
        }
    }

    /// Adds what another member of the epoch knows. Entries after a gap are ignored.
    pub fn merge_tail(&mut self, tail: Tail<P>, step: &mut Step<P>) {
        let skipped_count = tail.stored_count.min(tail.first_index);
        self.record_progress(skipped_count, Txid::ZERO, step);
        if let Some(known_count) = self.entry_count.checked_sub(tail.first_index) {
            let new_entries = tail.entries.into_iter().skip(known_count as usize);
            new_entries.for_each(|entry| self.push_entry(entry));
        }
        self.record_progress(tail.stored_count, tail.durable_txid, step);
    }

    /// Sends the entries that are neither in the bucket nor in the write-ahead log to the latter.
    pub fn persist_entries(&mut self, step: &mut Step<P>) {
        let first_index = self.logged_count.max(self.stored_count);
        if first_index < self.entry_count {
            self.logged_count = self.entry_count;
            step.emit(Action::Persist {
                epoch: self.epoch,
                first_index,
                entries: self.iter_entries(first_index..u64::MAX).cloned().collect(),
            });
        }
    }

    pub fn get_persisted_count(&self) -> u64 {
        self.persisted_count.max(self.stored_count)
    }

    pub fn record_persistence(&mut self, entry_count: u64, is_durable: bool) {
        self.reported_count = self.reported_count.max(entry_count);
        if is_durable {
            self.persisted_count = self.persisted_count.max(entry_count);
        }
    }

    pub fn handle_append(
        &mut self,
        token: u64,
        is_replicated: bool,
        tail: Tail<P>,
        step: &mut Step<P>,
    ) {
        let has_entries = !tail.entries.is_empty();
        self.merge_tail(tail, step);
        let grant = match (step.now.has_majority_lease, step.now.has_bucket_lease) {
            (true, _) => Grant::Majority,
            (false, true) => Grant::Unanimous,
            (false, false) => Grant::None,
        };
        if grant != Grant::None {
            self.grant_end = step.now.time + add_clock_margin(READ_LEASE);
        }
        if is_replicated {
            self.persist_entries(step);
        }
        self.deferred_replies.push(DeferredReply {
            token,
            entry_count: if has_entries { self.logged_count } else { 0 },
            grant,
        });
    }

    /// Returns whether this member's vote shows `reader` that no other server has committed.
    pub fn can_vote_for(&self, reader: MemberId, step: &Step<P>) -> bool {
        step.now.has_majority_lease && [Promise::None, Promise::To(reader)].contains(&self.promise)
    }

    /// Promises `candidate` to take no more part in `epoch`, which is no later than this member's.
    /// Returns the time left of the last lease that it granted.
    pub fn make_promise(&mut self, epoch: Epoch, candidate: MemberId, step: &Step<P>) -> Duration {
        if epoch == self.epoch {
            self.promise = match self.promise {
                Promise::None => Promise::To(candidate),
                promise if promise == Promise::To(candidate) => promise,
                _ => Promise::ToUnknown,
            };
        }
        self.grant_end.saturating_sub(step.now.time)
    }

    /// Sends the replies that are due, and drops the entries that are no longer needed.
    pub fn advance(&mut self, step: &mut Step<P>) {
        let (entry_count, persisted_count) = (self.entry_count, self.get_persisted_count());
        let reported_count = self.reported_count.max(self.stored_count);
        let is_due = |reply: &mut DeferredReply| reply.entry_count <= reported_count;
        for DeferredReply { token, grant, .. } in self.deferred_replies.extract_if(.., is_due) {
            let reply = Reply::Appended {
                entry_count,
                persisted_count,
                grant,
            };
            step.emit(Action::Reply { token, reply });
        }
        if let Some((_, index)) = self.trim.take_if(|(time, _)| step.is_due(*time)) {
            let count = index.saturating_sub(self.get_first_index());
            self.entries.drain(..count as usize);
            if self.entries.is_empty() {
                self.entries = VecDeque::new();
            }
        }
        if self.trim.is_none() && self.get_first_index() < self.stored_count {
            self.trim = Some((step.wake_after(STORED_ENTRY_RETENTION), self.stored_count));
        }
    }

    /// Asks for an owner whenever entries have waited too long for the bucket.
    pub fn watch_owner(&mut self, step: &mut Step<P>) {
        if self
            .owner_deadline
            .take_if(|time| step.is_due(*time))
            .is_some()
        {
            step.emit(Action::RequestOwner);
        }
        if self.owner_deadline.is_none() && self.stored_count < self.entry_count {
            self.owner_deadline = Some(step.wake_after(OWNER_TIMEOUT));
        }
    }
}
