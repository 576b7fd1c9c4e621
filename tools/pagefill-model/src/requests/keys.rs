//! One request with an idempotency key, whose copies reach two successive owners in any order.
//!
//! The owners run the product's `KeyTable` and `KeyHistory`. The log state keeps one idempotency
//! record instead of 2,048, and each run either commits or ends without a change. The second owner
//! may have a new tenant of the name, or one that was restored in place.

use bytes::Bytes;
use pagefill_format::{
    ArchivedKey, Commit, Epoch, EpochEnd, HistoryMark, IdempotencyRecord, KeyHistory, KeyId,
    KeyLookup, KeyOrigin, KeyOutcome, KeyQueue, LogRecord, LogState, OPAQUE_KEY_RETENTION_MS,
    Position, RequestId, RequestKey, Slot, Txid,
};
use pagefill_protocol::keys::{CopyKind, Decision, KeyCopy, KeyTable, Submission};

use super::Scenario;

const KEY_ID: KeyId = KeyId {
    name: 1,
    content: 1,
};
const CREATION_TIME_MS: u64 = 0;
const KEY_TIME_MS: u64 = 10_000;
const COMMITTED: KeyOutcome = KeyOutcome::Response(Bytes::from_static(b"committed"));
const UNCHANGED: KeyOutcome = KeyOutcome::Response(Bytes::from_static(b"unchanged"));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum KeyBug {
    /// A copy releases the key's lock before it runs
    RunWithoutLock,
    /// A submission leaves the table before the log has it
    ForgottenSubmission,
    /// A key that may have been evicted counts as new
    IgnoredFloor,
    /// A successor does not note that it has skipped records
    UnnotedGap,
    /// A position at the floor counts as one after it
    PositionAtFloor,
    /// Compaction stores no archive
    MissingArchive,
    /// A repeat's outcome without a commit is not recorded
    UnrecordedRepeat,
    /// The client accepts the first copy's response after it has sent another
    FinalFirstResponse,
    /// A new tenant does not know that its name had another
    IgnoredPredecessor,
    /// A deletion stores no archive
    UnarchivedDeletion,
    /// A record from before a restore counts as any other
    IgnoredRestore,
    /// A search of the log passes over a record that it has not read
    SkippedSearchRecord,
    /// An application's key runs although its tenant was created after the epoch that it states
    IgnoredEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Discontinuity {
    Recreation,
    Restore,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum CopyState {
    Unsent,
    Sent,
    Running {
        owner_index: usize,
    },
    AwaitingRecord {
        owner_index: usize,
        outcome: KeyOutcome,
    },
    Ended,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    table: KeyTable,
    history: KeyHistory,
    /// How many records of the log it has passed.
    record_count: usize,
    unstored: Vec<Submission>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyScenario {
    bug: Option<KeyBug>,
    key: RequestKey,
    copies: [(CopyKind, CopyState); 3],
    /// The last one is the current owner.
    owners: Vec<Owner>,
    /// Whether an opaque key states the first epoch, as through a proxy.
    has_epoch: bool,
    /// Each record, and whether it has a transaction.
    log: Vec<(RequestId, Option<Bytes>, bool)>,
    archive: Vec<ArchivedKey>,
    /// What has ended the first epoch, and after how many records.
    discontinuity: Option<(Discontinuity, usize)>,
    /// The second owner has reported a commit from before the discontinuity.
    has_obsolete_success: bool,
    other_commit_count: usize,
    /// What the client has reported to its application.
    final_outcome: Option<KeyOutcome>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyStep {
    Send(usize),
    Deliver {
        copy_index: usize,
        owner_index: usize,
    },
    Run {
        copy_index: usize,
        has_changes: bool,
    },
    Fail(usize),
    Answer(usize),
    Store,
    CommitOtherRequest,
    ExpireKeys,
    SearchLog,
    TakeOver {
        has_history: bool,
    },
    Discontinue(Discontinuity),
}

impl KeyScenario {
    /// Returns the first states: each kind of key, with each kind of third copy.
    pub fn list_first_states(bug: Option<KeyBug>) -> Vec<Self> {
        let origin = |position| {
            let time_ms = KEY_TIME_MS;
            Some(KeyOrigin { time_ms, position })
        };
        let txid = Txid::FIRST + u64::from(bug == Some(KeyBug::PositionAtFloor));
        let origins = [None, origin(None), origin(Some((Epoch::ZERO, txid)))];
        let create_state = |(origin, has_epoch): (Option<KeyOrigin>, bool), last_kind| {
            let first_kind = origin.map_or(CopyKind::Repeat, |_| CopyKind::First);
            Self {
                bug,
                key: RequestKey { id: KEY_ID, origin },
                copies: [first_kind, CopyKind::Repeat, last_kind]
                    .map(|kind| (kind, CopyState::Unsent)),
                owners: vec![Owner::default()],
                has_epoch,
                log: Vec::new(),
                archive: Vec::new(),
                discontinuity: None,
                has_obsolete_success: false,
                other_commit_count: 0,
                final_outcome: None,
            }
        };
        let last_kinds = [CopyKind::Repeat, CopyKind::Settle];
        (origins.into_iter().map(|origin| (origin, false)))
            .chain([(None, true)])
            .flat_map(|origin| last_kinds.map(|kind| create_state(origin, kind)))
            .collect()
    }

    fn has_bug(&self, bug: KeyBug) -> bool {
        self.bug == Some(bug)
    }

    fn get_copy(&self, copy_index: usize) -> KeyCopy {
        KeyCopy {
            key: self.key,
            kind: self.copies[copy_index].0,
            may_commit_anywhere: !self.has_bug(KeyBug::UnrecordedRepeat),
        }
    }

    fn get_log_state(&self, owner_index: usize) -> LogState {
        let record_count = self.owners[owner_index].record_count;
        let mut state = LogState {
            txid: Txid::FIRST,
            timestamp_ms: CREATION_TIME_MS,
            ..LogState::default()
        };
        let discontinuity = self.discontinuity.filter(|_| owner_index > 0);
        for index in 0..=record_count {
            if let Some((kind, _)) = discontinuity.filter(|(_, start)| *start == index) {
                self.apply_discontinuity(&mut state, kind);
            }
            let Some((request_id, _, has_changes)) = self.log[..record_count].get(index) else {
                break;
            };
            state.position = state.position.add_slots(1);
            if *has_changes {
                (state.txid, state.timestamp_ms) = (state.txid.next(), KEY_TIME_MS);
            }
            if let Some((_, txid)) = state.idempotency_records.pop_front() {
                state.idempotency_floor_txid = txid;
            }
            (state.idempotency_records).push_back((*request_id, state.txid));
        }
        state
    }

    fn apply_discontinuity(&self, state: &mut LogState, kind: Discontinuity) {
        let mark = HistoryMark {
            epoch_nonce: 0,
            txid: state.txid,
        };
        state.history.push_back(EpochEnd {
            seal_position: state.position,
            mark,
        });
        (state.position, state.timestamp_ms) = (state.position.get_next_epoch(), KEY_TIME_MS);
        match kind {
            Discontinuity::Recreation => {
                (state.txid, state.idempotency_floor_txid) = (Txid::FIRST, Txid::ZERO);
                state.idempotency_records.clear();
                if !self.has_bug(KeyBug::IgnoredPredecessor) {
                    state.first_epoch = state.position.epoch;
                }
            }
            Discontinuity::Restore => {
                state.txid = state.txid.next();
                if !self.has_bug(KeyBug::IgnoredRestore) {
                    state.restored_txid = state.txid;
                }
            }
        }
    }

    fn append_record(&mut self, record: IdempotencyRecord, has_changes: bool) {
        let position = self.get_log_state(self.owners.len() - 1).position;
        (self.log).push((record.request_id, record.response.clone(), has_changes));
        let commit = LogRecord::Commit(Commit {
            idempotency_records: vec![record],
            ..Commit::default()
        });
        let owner = self.owners.last_mut().expect("there is an owner");
        owner.history.add_record(&commit, position, KEY_TIME_MS);
        owner.record_count += 1;
    }

    fn submit_outcome(&mut self, copy_index: usize, owner_index: usize, outcome: KeyOutcome) {
        let has_changes = outcome == COMMITTED;
        let submission = Submission {
            record: self.key.create_record(&outcome),
            txid: self.get_log_state(owner_index).txid + u64::from(has_changes),
            has_changes,
        };
        let has_lock = !self.has_bug(KeyBug::RunWithoutLock);
        let owner = &mut self.owners[owner_index];
        if has_lock {
            owner.table.add_submission(KEY_ID.name, submission.clone());
            owner.table.end_copy(KEY_ID.name);
        }
        owner.unstored.push(submission);
        self.copies[copy_index].1 = CopyState::AwaitingRecord {
            owner_index,
            outcome,
        };
    }

    /// Ends a copy that holds the lock and has changed nothing.
    fn conclude_copy(&mut self, copy_index: usize, owner_index: usize, outcome: KeyOutcome) {
        if self.get_copy(copy_index).needs_record() {
            return self.submit_outcome(copy_index, owner_index, outcome);
        }
        if !self.has_bug(KeyBug::RunWithoutLock) {
            let table = &mut self.owners[owner_index].table;
            table.add_unrecorded_outcome(KEY_ID.name, outcome.clone(), Default::default());
            table.end_copy(KEY_ID.name);
        }
        self.answer_copy(copy_index, outcome);
    }

    fn answer_copy(&mut self, copy_index: usize, outcome: KeyOutcome) {
        self.copies[copy_index].1 = CopyState::Ended;
        let is_final = self.copies[copy_index].0 != CopyKind::First
            || self.copies[1].1 == CopyState::Unsent
            || self.has_bug(KeyBug::FinalFirstResponse);
        if is_final {
            self.final_outcome.get_or_insert(outcome);
        }
    }

    fn deliver_copy(&mut self, copy_index: usize, owner_index: usize) {
        let (copy, bug) = (self.get_copy(copy_index), self.bug);
        let state = self.get_log_state(owner_index);
        let is_obsolete = self.has_epoch
            && state.has_discontinuity_after(Epoch::ZERO)
            && !self.has_bug(KeyBug::IgnoredEpoch);
        let Owner { table, history, .. } = &mut self.owners[owner_index];
        table.remove_expired_entries(Default::default(), |name, txid| {
            state.txid > txid || history.has_key(name) || bug == Some(KeyBug::ForgottenSubmission)
        });
        let look_up_key = || match history.look_up_key(&copy.key, &state) {
            _ if is_obsolete => KeyLookup::Obsolete,
            KeyLookup::Undecidable if bug == Some(KeyBug::IgnoredFloor) => KeyLookup::Absent,
            lookup => lookup,
        };
        let decode = |response: &Bytes| KeyOutcome::decode(response).expect("the record is valid");
        let decision = table.begin_copy(&copy, RequestId::NIL, look_up_key);
        if bug == Some(KeyBug::RunWithoutLock) {
            table.end_copy(KEY_ID.name);
        }
        match decision {
            Decision::Run => self.copies[copy_index].1 = CopyState::Running { owner_index },
            Decision::Conclude(outcome) => self.conclude_copy(copy_index, owner_index, outcome),
            Decision::Wait => {}
            Decision::Replay(Submission { record, .. }) => {
                let outcome = decode(&record.response.expect("a key's record has a response"));
                self.copies[copy_index].1 = CopyState::AwaitingRecord {
                    owner_index,
                    outcome,
                };
            }
            Decision::Logged(KeyLookup::Found {
                response: Some(response),
                ..
            }) => {
                let start = self.discontinuity.map_or(0, |(_, start)| start);
                self.has_obsolete_success |= owner_index > 0
                    && self.log[..start]
                        .iter()
                        .any(|(id, ..)| *id == KEY_ID.into());
                self.answer_copy(copy_index, decode(&response))
            }
            Decision::Logged(KeyLookup::NeedsArchives) => {
                let (mut keys, gap_end) = (KeyQueue::default(), history.get_gap_end());
                keys.add_archive(self.archive.clone());
                history.adopt_archives(gap_end.expect("archives follow a gap"), keys);
            }
            Decision::Logged(_) | Decision::Reused => self.copies[copy_index].1 = CopyState::Ended,
        }
    }

    /// Lets the current owner read the newest record that its history lacks.
    fn search_log(&mut self) {
        let last_index = self.owners.len() - 1;
        let state = self.get_log_state(last_index);
        let start = self.discontinuity.map_or(0, |(_, start)| start);
        let is_skipped = self.has_bug(KeyBug::SkippedSearchRecord);
        let history = &mut self.owners[last_index].history;
        // The search keeps no key from expiring.
        let end = history.begin_search(0).expect("the history has room");
        let slot = end
            .slot
            .get()
            .checked_sub(1)
            .filter(|_| end.epoch == state.position.epoch);
        let Some(slot) = slot else { return };
        let (request_id, response, _) = self.log[start + slot as usize].clone();
        let record = IdempotencyRecord {
            request_id,
            response,
        };
        let commit = Commit {
            timestamp_ms: KEY_TIME_MS,
            idempotency_records: Vec::from_iter((!is_skipped).then_some(record)),
            ..Commit::default()
        };
        let position = Position {
            slot: Slot::new(slot),
            ..end
        };
        history.add_searched_records(end, &[(position, LogRecord::Commit(commit))], &state);
    }

    fn take_over(&mut self, has_history: bool) {
        let (mut history, record_count) = (self.owners[0].history.clone(), self.log.len());
        self.owners.push(Owner {
            record_count,
            ..Owner::default()
        });
        if !has_history {
            let state = self.get_log_state(1);
            let is_deletion = matches!(self.discontinuity, Some((Discontinuity::Recreation, _)));
            if !(self.has_bug(KeyBug::MissingArchive)
                || is_deletion && self.has_bug(KeyBug::UnarchivedDeletion))
            {
                self.archive = history.list_opaque_keys(Position::default(), state.position);
            }
            history = KeyHistory::default();
            if !self.has_bug(KeyBug::UnnotedGap) {
                history.skip_records(&state, KEY_TIME_MS);
            }
        }
        self.owners[1].history = history;
    }

    fn check_promises(&self) -> Result<(), &'static str> {
        let is_commit = |(request_id, _, has_changes): &&(RequestId, _, bool)| {
            *request_id == KEY_ID.into() && *has_changes
        };
        let is_in_next_tenant = match self.discontinuity {
            Some((Discontinuity::Recreation, start)) => {
                self.log[start..].iter().any(|record| is_commit(&record))
            }
            _ => false,
        };
        if is_in_next_tenant && (self.has_epoch || self.key.origin.is_some()) {
            return Err("the request was applied in a later tenant of its name");
        }
        match (
            self.log.iter().filter(is_commit).count(),
            &self.final_outcome,
        ) {
            (2.., _) => Err("the request was applied twice"),
            _ if self.has_obsolete_success => Err("a response has outlasted its tenant's state"),
            (0, Some(outcome)) if *outcome == COMMITTED => Err("an acknowledged write is lost"),
            (1, Some(outcome)) if *outcome != COMMITTED => {
                Err("the request was applied, and its client was told otherwise")
            }
            _ => Ok(()),
        }
    }
}

impl Scenario for KeyScenario {
    type Step = KeyStep;

    fn list_steps(&self) -> Vec<KeyStep> {
        let (mut steps, last_index) = (Vec::new(), self.owners.len() - 1);
        for (copy_index, (_, state)) in self.copies.iter().enumerate() {
            match state {
                CopyState::Unsent if self.final_outcome.is_none() => {
                    steps.push(KeyStep::Send(copy_index));
                    break;
                }
                CopyState::Sent => {
                    steps.extend((0..=last_index).map(|owner_index| KeyStep::Deliver {
                        copy_index,
                        owner_index,
                    }))
                }
                CopyState::Running { owner_index } => {
                    steps.push(KeyStep::Fail(copy_index));
                    // A result without a commit needs a confirmed read.
                    let choices = [true, false].into_iter();
                    let choices =
                        choices.filter(|has_changes| *has_changes || *owner_index == last_index);
                    steps.extend(choices.map(|has_changes| KeyStep::Run {
                        copy_index,
                        has_changes,
                    }));
                }
                CopyState::AwaitingRecord { owner_index, .. }
                    if self.owners[*owner_index].unstored.is_empty() =>
                {
                    steps.push(KeyStep::Answer(copy_index))
                }
                _ => {}
            }
        }
        let has_unstored = !self.owners[last_index].unstored.is_empty();
        steps.extend(has_unstored.then_some(KeyStep::Store));
        steps.extend(
            (self.other_commit_count < 1 && !has_unstored).then_some(KeyStep::CommitOtherRequest),
        );
        // An opaque key is promised only until it expires.
        steps.extend(self.key.origin.map(|_| KeyStep::ExpireKeys));
        steps.extend(self.key.origin.map(|_| KeyStep::SearchLog));
        if last_index == 0 {
            steps.extend([true, false].map(|has_history| KeyStep::TakeOver { has_history }));
            steps.extend(
                [Discontinuity::Recreation, Discontinuity::Restore].map(KeyStep::Discontinue),
            );
        }
        steps
    }

    fn take_step(&mut self, step: KeyStep) -> Result<(), &'static str> {
        let last_index = self.owners.len() - 1;
        match step {
            KeyStep::Send(copy_index) => self.copies[copy_index].1 = CopyState::Sent,
            KeyStep::Deliver {
                copy_index,
                owner_index,
            } => self.deliver_copy(copy_index, owner_index),
            KeyStep::Run { copy_index, .. }
            | KeyStep::Fail(copy_index)
            | KeyStep::Answer(copy_index) => {
                match (
                    step,
                    std::mem::replace(&mut self.copies[copy_index].1, CopyState::Ended),
                ) {
                    (
                        KeyStep::Run {
                            has_changes: true, ..
                        },
                        CopyState::Running { owner_index },
                    ) => self.submit_outcome(copy_index, owner_index, COMMITTED),
                    (KeyStep::Run { .. }, CopyState::Running { owner_index }) => {
                        self.conclude_copy(copy_index, owner_index, UNCHANGED)
                    }
                    (_, CopyState::Running { owner_index }) => {
                        self.owners[owner_index].table.end_copy(KEY_ID.name)
                    }
                    (_, CopyState::AwaitingRecord { outcome, .. }) => {
                        self.answer_copy(copy_index, outcome)
                    }
                    (_, state) => unreachable!("{step:?} is not a step of {state:?}"),
                }
            }
            KeyStep::Store => {
                let submission = self.owners[last_index].unstored.remove(0);
                self.append_record(submission.record, submission.has_changes);
            }
            KeyStep::CommitOtherRequest => {
                self.other_commit_count += 1;
                let (request_id, response) = (RequestId::NIL, None);
                self.append_record(
                    IdempotencyRecord {
                        request_id,
                        response,
                    },
                    true,
                );
            }
            KeyStep::ExpireKeys => {
                let now_ms = KEY_TIME_MS + OPAQUE_KEY_RETENTION_MS + 1;
                (self.owners[last_index].history).remove_expired_keys(Position::default(), now_ms);
            }
            KeyStep::SearchLog => self.search_log(),
            KeyStep::TakeOver { has_history } => self.take_over(has_history),
            KeyStep::Discontinue(kind) => {
                self.discontinuity = Some((kind, self.log.len()));
                self.take_over(false)
            }
        }
        self.check_promises()
    }
}
