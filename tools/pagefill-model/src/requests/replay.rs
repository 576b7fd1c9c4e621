//! One interactive transaction, whose client hedges each request and replays it on a new stream.
//!
//! The transaction reads a counter and commits its successor. Two successive owners run the
//! product's `KeyTable`. The client follows the rules of `Delivery` and `Session` in `pagefill-client`.

use bytes::Bytes;
use pagefill_format::{KeyId, KeyLookup, KeyOutcome, RequestId, RequestKey, Txid};
use pagefill_protocol::keys::{CopyKind, Decision, KeyCopy, KeyTable, Submission};

use super::Scenario;

const MAX_COPY_COUNT: usize = 2;
const MAX_REPLAY_COUNT: u8 = 1;
const EXPIRED: KeyOutcome = KeyOutcome::Response(Bytes::from_static(b"expired"));
const COMMITTED: KeyOutcome = KeyOutcome::Response(Bytes::from_static(b"committed"));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum ReplayBug {
    /// A hedged `COMMIT` has a key of its own
    HedgeWithNewKey,
    /// The client replays when a `COMMIT` is late, and not only when its stream has expired
    ReplayAfterTimeout,
    /// The client does not compare a replay's response with the first
    UncheckedReplay,
    /// An owner reports an unknown stream before it looks the key up
    ExpiryBeforeLookup,
    /// An owner reports the stream of a later owner as expired
    ExpiryOfLaterStream,
    /// A successor answers before it has the entry that its seal completes
    LookupBeforeSeal,
}

/// Names a stream: the index of its owner, and the key of the request that opened it.
type Baton = (usize, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Request {
    Begin,
    Commit { baton: Baton, value: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Response {
    Begun { baton: Baton, value: u8 },
    Committed,
    StreamExpired,
}

/// A message in the network, which may wait for any time or for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Copy { key_name: u64, request: Request },
    Response { key_name: u64, response: Response },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Commit {
    /// `None` for that of another client.
    key_name: Option<u64>,
    value: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    table: KeyTable,
    /// How many commits of the log it has.
    commit_count: usize,
    /// The key that opened the transaction which has the write lock.
    lock_holder: Option<u64>,
    unstored: Option<Commit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Client {
    request: Request,
    /// The keys of the copies of `request` that it has sent.
    key_names: Vec<u64>,
    last_key_name: u64,
    /// What the application has read.
    seen_value: Option<u8>,
    replay_count: u8,
    /// What the application has been told.
    is_committed: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplayScenario {
    bug: Option<ReplayBug>,
    /// If false, the application reads nothing, so every replay has the same response.
    is_value_returned: bool,
    client: Client,
    /// Sorted, so that states which differ only in the order of sending are equal.
    messages: Vec<Message>,
    /// The last one is the current owner.
    owners: Vec<Owner>,
    log: Vec<Commit>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReplayStep {
    SendCopy,
    AbandonCommit,
    Deliver {
        message_index: usize,
        owner_index: usize,
    },
    Store,
    ExpireStream,
    CommitOtherWrite,
    TakeOver {
        completes_entry: bool,
    },
}

fn create_key(name: u64) -> RequestKey {
    RequestKey {
        id: KeyId { name, content: 1 },
        origin: None,
    }
}

impl ReplayScenario {
    pub fn list_first_states(bug: Option<ReplayBug>) -> Vec<Self> {
        let create_state = |is_value_returned| Self {
            bug,
            is_value_returned,
            client: Client {
                request: Request::Begin,
                key_names: Vec::new(),
                last_key_name: 0,
                seen_value: None,
                replay_count: 0,
                is_committed: None,
            },
            messages: Vec::new(),
            owners: vec![Owner::default()],
            log: Vec::new(),
        };
        [true, false].map(create_state).into()
    }

    fn has_bug(&self, bug: ReplayBug) -> bool {
        self.bug == Some(bug)
    }

    fn add_message(&mut self, message: Message) {
        let index = self.messages.partition_point(|other| *other <= message);
        self.messages.insert(index, message);
    }

    fn send_copy(&mut self) {
        let is_commit = self.client.request != Request::Begin;
        if self.client.key_names.is_empty() || is_commit && self.has_bug(ReplayBug::HedgeWithNewKey)
        {
            self.client.last_key_name += 1;
        }
        let (key_name, request) = (self.client.last_key_name, self.client.request);
        self.client.key_names.push(key_name);
        self.add_message(Message::Copy { key_name, request });
    }

    fn begin_replay(&mut self) {
        let client = &mut self.client;
        (client.request, client.key_names) = (Request::Begin, Vec::new());
        match client.replay_count < MAX_REPLAY_COUNT {
            true => client.replay_count += 1,
            false => client.is_committed = Some(false),
        }
    }

    fn receive_response(&mut self, key_name: u64, response: Response) {
        if !self.client.key_names.contains(&key_name) || self.client.is_committed.is_some() {
            return;
        }
        match response {
            Response::Committed => self.client.is_committed = Some(true),
            Response::StreamExpired => self.begin_replay(),
            Response::Begun { baton, value } => {
                let seen_value = match self.is_value_returned {
                    true => *self.client.seen_value.get_or_insert(value),
                    false => value,
                };
                if seen_value != value && !self.has_bug(ReplayBug::UncheckedReplay) {
                    self.client.is_committed = Some(false);
                }
                let value = seen_value + 1;
                self.client.request = Request::Commit { baton, value };
                self.client.key_names.clear();
            }
        }
    }

    /// Runs a copy that holds its key's lock. Returns `None` if it has no outcome yet.
    fn run_request(
        &mut self,
        owner_index: usize,
        key_name: u64,
        request: Request,
    ) -> Option<KeyOutcome> {
        let is_current = owner_index + 1 == self.owners.len();
        let owner = &mut self.owners[owner_index];
        match request {
            // A result needs a confirmed read, and waits for the commits that it has used.
            Request::Begin if !is_current || owner.unstored.is_some() => None,
            Request::Begin if owner.lock_holder.is_some() => None,
            Request::Begin => {
                owner.lock_holder = Some(key_name);
                Some(KeyOutcome::Response(vec![owner.commit_count as u8].into()))
            }
            Request::Commit { baton, value }
                if Some(baton) == owner.lock_holder.map(|name| (owner_index, name)) =>
            {
                let submission = Submission {
                    record: create_key(key_name).create_record(&COMMITTED),
                    txid: Txid::FIRST,
                    has_changes: true,
                };
                owner.table.add_submission(key_name, submission);
                let key_name = Some(key_name);
                (owner.lock_holder, owner.unstored) = (None, Some(Commit { key_name, value }));
                None
            }
            Request::Commit { .. } => Some(EXPIRED),
        }
    }

    /// Returns `None` if the copy fails, or is answered once its commit is stored.
    fn answer_copy(
        &mut self,
        owner_index: usize,
        key_name: u64,
        request: Request,
    ) -> Option<Response> {
        if let Request::Commit { baton, .. } = request {
            if baton.0 > owner_index && !self.has_bug(ReplayBug::ExpiryOfLaterStream) {
                return None;
            }
            if self.has_bug(ReplayBug::ExpiryBeforeLookup)
                && self.owners[owner_index].lock_holder != Some(baton.1)
            {
                return Some(Response::StreamExpired);
            }
        }
        let copy = KeyCopy {
            key: create_key(key_name),
            kind: CopyKind::Repeat,
            may_commit_anywhere: false,
        };
        let owner = &mut self.owners[owner_index];
        let mut commits = self.log[..owner.commit_count].iter();
        let is_logged = commits.any(|commit| commit.key_name == Some(key_name));
        let look_up_key = || match is_logged {
            true => KeyLookup::Found {
                content: copy.key.id.content,
                response: None,
                position: None,
            },
            false => KeyLookup::Absent,
        };
        let outcome = match owner.table.begin_copy(&copy, RequestId::NIL, look_up_key) {
            Decision::Run => {
                let outcome = self.run_request(owner_index, key_name, request);
                let table = &mut self.owners[owner_index].table;
                if let Some(outcome) = &outcome {
                    table.add_unrecorded_outcome(key_name, outcome.clone(), Default::default());
                }
                table.end_copy(key_name);
                outcome?
            }
            Decision::Conclude(outcome) => {
                owner.table.end_copy(key_name);
                outcome
            }
            Decision::Replay(_) | Decision::Logged(_) => is_logged.then_some(COMMITTED)?,
            Decision::Wait | Decision::Reused => unreachable!("a copy runs in one step"),
        };
        Some(match (request, outcome) {
            (Request::Begin, KeyOutcome::Response(body)) => Response::Begun {
                baton: (owner_index, key_name),
                value: body[0],
            },
            (_, outcome) if outcome == COMMITTED => Response::Committed,
            _ => Response::StreamExpired,
        })
    }

    fn append_commit(&mut self, commit: Commit) -> Result<(), &'static str> {
        self.log.push(commit);
        match usize::from(commit.value) == self.log.len() {
            true => Ok(()),
            false => Err("a commit has overwritten a value that its transaction has not read"),
        }
    }

    fn check_promises(&self) -> Result<(), &'static str> {
        let commit_count = (self.log.iter().filter(|commit| commit.key_name.is_some())).count();
        match (commit_count, self.client.is_committed) {
            (2.., _) => Err("the transaction was applied twice"),
            (0, Some(true)) => Err("an acknowledged transaction is lost"),
            (1, Some(false)) => {
                Err("the transaction was applied, and its client was told otherwise")
            }
            _ => Ok(()),
        }
    }
}

impl Scenario for ReplayScenario {
    type Step = ReplayStep;

    fn list_steps(&self) -> Vec<ReplayStep> {
        let (mut steps, client) = (Vec::new(), &self.client);
        if client.is_committed.is_none() {
            let copy_count = client.key_names.len();
            steps.extend((copy_count < MAX_COPY_COUNT).then_some(ReplayStep::SendCopy));
            let is_committing = client.request != Request::Begin && copy_count > 0;
            let may_abandon = is_committing && self.has_bug(ReplayBug::ReplayAfterTimeout);
            steps.extend(may_abandon.then_some(ReplayStep::AbandonCommit));
        }
        for (message_index, message) in self.messages.iter().enumerate() {
            let receiver_count = match message {
                Message::Copy { .. } => self.owners.len(),
                Message::Response { .. } => 1,
            };
            steps.extend((0..receiver_count).map(|owner_index| ReplayStep::Deliver {
                message_index,
                owner_index,
            }));
        }
        let owner = self.owners.last().expect("there is an owner");
        match (owner.unstored, owner.lock_holder) {
            (Some(_), _) => steps.push(ReplayStep::Store),
            (_, Some(_)) => steps.push(ReplayStep::ExpireStream),
            _ if self.log.iter().any(|commit| commit.key_name.is_none()) => {}
            _ => steps.push(ReplayStep::CommitOtherWrite),
        }
        if self.owners.len() == 1 {
            let choices = [false, true].into_iter();
            let choices = choices.filter(|completes| !completes || owner.unstored.is_some());
            steps.extend(choices.map(|completes_entry| ReplayStep::TakeOver { completes_entry }));
        }
        steps
    }

    fn take_step(&mut self, step: ReplayStep) -> Result<(), &'static str> {
        let owner = self.owners.last_mut().expect("there is an owner");
        match step {
            ReplayStep::SendCopy => self.send_copy(),
            ReplayStep::AbandonCommit => self.begin_replay(),
            ReplayStep::Deliver {
                message_index,
                owner_index,
            } => match self.messages.remove(message_index) {
                Message::Response { key_name, response } => {
                    self.receive_response(key_name, response)
                }
                Message::Copy { key_name, request } => {
                    if let Some(response) = self.answer_copy(owner_index, key_name, request) {
                        self.add_message(Message::Response { key_name, response });
                    }
                }
            },
            ReplayStep::Store => {
                let commit = owner.unstored.take().expect("a commit is unstored");
                owner.commit_count += 1;
                self.append_commit(commit)?;
                self.add_message(Message::Response {
                    key_name: commit.key_name.expect("only the client's commits wait"),
                    response: Response::Committed,
                });
            }
            ReplayStep::ExpireStream => owner.lock_holder = None,
            ReplayStep::CommitOtherWrite => {
                owner.commit_count += 1;
                let (key_name, value) = (None, owner.commit_count as u8);
                self.append_commit(Commit { key_name, value })?;
            }
            ReplayStep::TakeOver { completes_entry } => {
                let known_count = owner.commit_count;
                if let Some(commit) = owner.unstored.filter(|_| completes_entry) {
                    self.append_commit(commit)?;
                }
                self.owners.push(Owner {
                    commit_count: match self.has_bug(ReplayBug::LookupBeforeSeal) {
                        true => known_count,
                        false => self.log.len(),
                    },
                    ..Owner::default()
                });
            }
        }
        self.check_promises()
    }
}
