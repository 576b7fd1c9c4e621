//! Orders the copies of a request with an idempotency key, on one owner.
//!
//! Invariants:
//! - One copy at a time holds a key's lock, from its lookup until its commit is submitted.
//! - A submitted record stays in the table until the log head has it.
//! - An outcome without a commit binds only this owner. If a copy could commit on a later one,
//!   the outcome is recorded in the log before a client that has sent several copies gets it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pagefill_format::{
    IdempotencyRecord, KeyLookup, KeyOutcome, LogState, RequestId, RequestKey, Txid,
};
use serde::{Deserialize, Serialize};

/// An unrecorded outcome is kept for this long, unless newer ones take `MAX_UNRECORDED_BYTES`.
const UNRECORDED_RETENTION: Duration = Duration::from_secs(10);
const MAX_UNRECORDED_BYTES: usize = 4 << 20;
/// The approximate size of an entry without its response.
const ENTRY_BYTES: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyKind {
    /// The client had sent no other copy.
    First,
    Repeat,
    /// It never runs. Unless a copy has committed, none does afterwards.
    Settle,
}

/// One delivery of a request with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyCopy {
    pub key: RequestKey,
    pub kind: CopyKind,
    /// Whether the request may commit on any owner. One that continues a stream cannot.
    pub may_commit_anywhere: bool,
}

impl KeyCopy {
    /// Returns whether an outcome without a commit must be durable before this copy's client gets it.
    pub fn needs_record(&self) -> bool {
        self.may_commit_anywhere && self.kind != CopyKind::First
    }

    /// Returns whether earlier records of the log must be read before this copy gets `lookup` in `state`.
    pub fn needs_search(&self, lookup: &KeyLookup, state: &LogState) -> bool {
        match lookup {
            // A first copy's client replaces its key sooner, if a later position would decide that.
            KeyLookup::Undecidable => {
                self.kind != CopyKind::First || state.idempotency_floor_txid >= state.txid
            }
            KeyLookup::Found { position, .. } => position.is_none() && self.key.origin.is_some(),
            _ => false,
        }
    }
}

/// A record that this owner has submitted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Submission {
    pub record: IdempotencyRecord,
    /// Of the request's last transaction. Without one, no later transaction precedes the record.
    pub txid: Txid,
    pub has_changes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum State {
    Unrecorded(KeyOutcome),
    Submitted(Submission),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    content: u32,
    /// Of the copy that has run or is running. A stream that it leaves open has this id.
    request_id: RequestId,
    is_locked: bool,
    state: Option<State>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The copy holds the lock, and runs.
    Run,
    /// The copy holds the lock, and has this outcome without running. The caller records it if the
    /// copy needs that. For `NotApplied`, it first closes the request's streams.
    Conclude(KeyOutcome),
    /// Another copy holds the lock.
    Wait,
    /// The outcome is that of this record, once it is durable.
    Replay(Submission),
    /// The key was used for another request.
    Reused,
    /// What the log says, other than `Absent`.
    Logged(KeyLookup),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyTable {
    /// By the key's name.
    entries: BTreeMap<u64, Entry>,
    /// The names of the submitted records, oldest first.
    submitted_names: VecDeque<u64>,
    /// The name, time and size of each unrecorded outcome, oldest first.
    unrecorded: VecDeque<(u64, Duration, usize)>,
    unrecorded_bytes: usize,
}

impl KeyTable {
    /// Decides what `copy`, whose own id is `request_id`, does. `look_up_key` searches the log head,
    /// which holds the entries of all earlier owners.
    pub fn begin_copy(
        &mut self,
        copy: &KeyCopy,
        request_id: RequestId,
        look_up_key: impl FnOnce() -> KeyLookup,
    ) -> Decision {
        let (id, is_settling) = (copy.key.id, copy.kind == CopyKind::Settle);
        let Some(entry) = self.entries.get_mut(&id.name) else {
            match look_up_key() {
                KeyLookup::Absent => {}
                KeyLookup::Found { content, .. } if content != id.content => {
                    return Decision::Reused;
                }
                lookup => return Decision::Logged(lookup),
            }
            let entry = Entry {
                content: id.content,
                request_id,
                is_locked: true,
                state: None,
            };
            self.entries.insert(id.name, entry);
            return match is_settling {
                true => Decision::Conclude(KeyOutcome::NotApplied),
                false => Decision::Run,
            };
        };
        match &entry.state {
            Some(_) if entry.content != id.content => Decision::Reused,
            Some(State::Submitted(submission)) if !entry.is_locked => {
                Decision::Replay(submission.clone())
            }
            Some(State::Unrecorded(outcome)) if !entry.is_locked => {
                entry.is_locked = true;
                Decision::Conclude(match is_settling {
                    true => KeyOutcome::NotApplied,
                    false => outcome.clone(),
                })
            }
            _ => Decision::Wait,
        }
    }

    /// Returns the id of the copy of the key `name` that has run or is running.
    pub fn get_request_id(&self, name: u64) -> Option<RequestId> {
        Some(self.entries.get(&name)?.request_id)
    }

    /// Returns the id of the copy that holds the lock of the key `name`. Only its deadline is renewed.
    pub fn get_running_copy(&self, name: u64) -> Option<RequestId> {
        let entry = self.entries.get(&name).filter(|entry| entry.is_locked)?;
        Some(entry.request_id)
    }

    pub fn count_submissions(&self) -> usize {
        self.submitted_names.len()
    }

    fn set_state(&mut self, name: u64, state: State) {
        let entry = self.entries.get_mut(&name);
        entry.expect("a locked entry is not removed").state = Some(state);
    }

    /// The caller holds the lock of the key `name`.
    pub fn add_submission(&mut self, name: u64, submission: Submission) {
        self.set_state(name, State::Submitted(submission));
        self.submitted_names.push_back(name);
    }

    /// Keeps an outcome that needs no record. The caller holds the lock of the key `name`.
    pub fn add_unrecorded_outcome(&mut self, name: u64, outcome: KeyOutcome, now: Duration) {
        let byte_count = match &outcome {
            KeyOutcome::Response(body) => ENTRY_BYTES + body.len(),
            _ => ENTRY_BYTES,
        };
        self.set_state(name, State::Unrecorded(outcome));
        self.unrecorded.push_back((name, now, byte_count));
        self.unrecorded_bytes += byte_count;
    }

    /// Releases the lock of the key `name`. If its copy has no outcome, another may run.
    pub fn end_copy(&mut self, name: u64) {
        match self.entries.get_mut(&name) {
            Some(entry) if entry.state.is_some() => entry.is_locked = false,
            _ => _ = self.entries.remove(&name),
        }
    }

    /// Removes old unrecorded outcomes, and the submissions for which `is_stored` holds.
    pub fn remove_expired_entries(&mut self, now: Duration, is_stored: impl Fn(u64, Txid) -> bool) {
        while let Some(name) = self.submitted_names.front()
            && let Some(entry) = self.entries.get(name)
            && let Some(State::Submitted(submission)) = &entry.state
            && !entry.is_locked
            && is_stored(*name, submission.txid)
        {
            self.entries.remove(name);
            self.submitted_names.pop_front();
        }
        while let Some(&(name, added_at, byte_count)) = self.unrecorded.front()
            && (added_at + UNRECORDED_RETENTION < now
                || self.unrecorded_bytes - byte_count > MAX_UNRECORDED_BYTES)
        {
            match self.entries.get(&name) {
                Some(entry) if entry.is_locked => break,
                Some(Entry {
                    state: Some(State::Unrecorded(_)),
                    ..
                }) => _ = self.entries.remove(&name),
                _ => {}
            }
            self.unrecorded.pop_front();
            self.unrecorded_bytes -= byte_count;
        }
    }
}
