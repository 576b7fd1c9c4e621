//! At-most-once execution of one forwarded write across takeovers.
//!
//! The log is one atomic sequence. Deposed owners keep executing requests, attempts are delayed
//! without bound, responses are lost, and owners discard old receipts at any time. The transport
//! delivers each attempt at most once.

use stateright::{Model, Property};

use crate::bit_set::BitSet;

/// The log holds at most one commit of the request.
pub const AT_MOST_ONCE: &str = "no write is applied twice";
/// The log holds the request once the router has reported success.
pub const NO_LOST_WRITE: &str = "no acknowledged write is lost";

/// Bounds of the model.
#[derive(Clone, Copy, Debug)]
pub struct RetryModel {
    pub epoch_count: u8,
    pub attempt_count: u8,
    /// Commits of other requests in all epochs together.
    pub other_commit_count: u8,
    pub mutation: Option<Mutation>,
}

/// A deliberate protocol bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The owner executes every retry.
    SkipReceipts,
    /// The owner executes a retry whose receipt it may have discarded.
    SkipCoverageCheck,
    /// The router retries in an epoch that may have received an earlier attempt.
    RetryInSameEpoch,
    /// An owner executes an attempt that is addressed to an earlier epoch.
    AcceptEarlierEpoch,
    /// The router's txid comes from a commit that is submitted but not durable.
    UseSubmittedTxid,
    /// The router updates its txid after an attempt that may have been delivered.
    RefreshTxid,
    /// A refused retry makes the router forget the earlier attempts.
    ResetAfterRefusal,
    /// A deposed owner refuses an attempt that it has already submitted.
    RefuseAfterSubmission,
    AcknowledgeBeforeUpload,
}

/// A sequence of commits with txids `1..=last_txid`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct History {
    last_txid: u8,
    /// The commits that executed the request.
    request_txids: BitSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// Includes submitted commits.
    history: History,
    durable_txid: u8,
    /// The receipts of commits up to this txid are discarded.
    receipt_floor: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Attempt {
    InFlight {
        epoch: u8,
        /// For a retry, a txid that precedes the first attempt.
        after_txid: Option<u8>,
    },
    /// The owner of `epoch` reports success once `txid` is durable.
    Accepted {
        epoch: u8,
        txid: u8,
        is_replay: bool,
    },
    Refused,
    OutcomeUnknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Indexed by epoch. The durable part of the last owner's history is the log.
    owners: Vec<Owner>,
    other_commit_count: u8,
    attempts: Vec<Attempt>,
    /// The txid that the router sends with a retry.
    known_txid: u8,
    /// The epoch of the attempt whose response the router awaits.
    awaited_epoch: Option<u8>,
    /// The last epoch that may have executed an attempt.
    uncertain_epoch: Option<u8>,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Seal,
    SubmitOtherCommit {
        epoch: u8,
    },
    /// The last epoch's next commit becomes durable.
    StoreCommit,
    DiscardReceipt {
        epoch: u8,
    },
    LearnTxid {
        epoch: u8,
    },
    SendAttempt {
        epoch: u8,
    },
    DeliverAttempt {
        index: usize,
        epoch: u8,
    },
    /// The addressee does not hold the epoch, or the connection fails before the first byte.
    RefuseAttempt {
        index: usize,
    },
    ReceiveResponse,
    TimeOut,
}

impl Owner {
    fn get_durable_history(&self) -> History {
        History {
            last_txid: self.durable_txid,
            request_txids: self.history.request_txids.take_below(self.durable_txid + 1),
        }
    }
}

impl State {
    fn count_executions(&self) -> usize {
        let log = self.owners.last().map(Owner::get_durable_history);
        log.unwrap_or_default().request_txids.iter().count()
    }

    fn get_owner_mut(&mut self, epoch: u8) -> &mut Owner {
        &mut self.owners[usize::from(epoch)]
    }

    fn count_accepted_attempts(&self, expected_is_replay: bool) -> usize {
        let attempts = self.attempts.iter();
        attempts.filter(|attempt| matches!(attempt, Attempt::Accepted { is_replay, .. } if *is_replay == expected_is_replay)).count()
    }
}

impl RetryModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn can_send_attempt(&self, state: &State, epoch: u8) -> bool {
        let is_later = |uncertain_epoch| {
            epoch > uncertain_epoch
                || epoch == uncertain_epoch && self.has_mutation(Mutation::RetryInSameEpoch)
        };
        state.awaited_epoch.is_none()
            && !state.is_acknowledged
            && state.attempts.len() < self.attempt_count.into()
            && state.uncertain_epoch.is_none_or(is_later)
    }

    fn handle_attempt(&self, owner: &mut Owner, epoch: u8, after_txid: Option<u8>) -> Attempt {
        if let Some(after_txid) = after_txid
            && !self.has_mutation(Mutation::SkipReceipts)
        {
            let mut request_txids = owner.history.request_txids.iter();
            if let Some(txid) = request_txids.find(|&txid| txid > owner.receipt_floor) {
                return Attempt::Accepted {
                    epoch,
                    txid,
                    is_replay: true,
                };
            }
            if owner.receipt_floor > after_txid && !self.has_mutation(Mutation::SkipCoverageCheck) {
                return Attempt::OutcomeUnknown;
            }
        }
        owner.history.last_txid += 1;
        let txid = owner.history.last_txid;
        owner.history.request_txids.insert(txid);
        Attempt::Accepted {
            epoch,
            txid,
            is_replay: false,
        }
    }

    /// Returns `None` if the last attempt has no response that ends the router's wait.
    fn receive_response(&self, state: &mut State) -> Option<()> {
        match *state.attempts.last()? {
            Attempt::Accepted { epoch, txid, .. } => {
                let is_deposed = usize::from(epoch) + 1 < state.owners.len();
                if !(is_deposed && self.has_mutation(Mutation::RefuseAfterSubmission)) {
                    let is_durable = txid <= state.get_owner_mut(epoch).durable_txid;
                    (is_durable || self.has_mutation(Mutation::AcknowledgeBeforeUpload))
                        .then_some(())?;
                    state.is_acknowledged = true;
                }
            }
            Attempt::Refused if self.has_mutation(Mutation::ResetAfterRefusal) => {
                state.uncertain_epoch = None
            }
            Attempt::Refused => {}
            Attempt::InFlight { .. } | Attempt::OutcomeUnknown => return None,
        }
        state.awaited_epoch = None;
        Some(())
    }
}

impl Model for RetryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            owners: vec![Owner::default()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.owners.len() < self.epoch_count.into() {
            actions.push(Action::Seal);
        }
        if state
            .owners
            .last()
            .is_some_and(|owner| owner.durable_txid < owner.history.last_txid)
        {
            actions.push(Action::StoreCommit);
        }
        if state.awaited_epoch.is_some() {
            actions.extend([Action::ReceiveResponse, Action::TimeOut]);
        }
        let can_learn_txid = state.awaited_epoch.is_none()
            && (state.uncertain_epoch.is_none() || self.has_mutation(Mutation::RefreshTxid));
        for (epoch, owner) in (0..).zip(&state.owners) {
            if state.other_commit_count < self.other_commit_count {
                actions.push(Action::SubmitOtherCommit { epoch });
            }
            if owner.receipt_floor < owner.history.last_txid {
                actions.push(Action::DiscardReceipt { epoch });
            }
            if can_learn_txid {
                actions.push(Action::LearnTxid { epoch });
            }
            if self.can_send_attempt(state, epoch) {
                actions.push(Action::SendAttempt { epoch });
            }
        }
        for (index, attempt) in state.attempts.iter().enumerate() {
            if let Attempt::InFlight { epoch, .. } = *attempt {
                let end_epoch = if self.has_mutation(Mutation::AcceptEarlierEpoch) {
                    state.owners.len() as u8
                } else {
                    epoch + 1
                };
                actions.extend(
                    (epoch..end_epoch).map(|epoch| Action::DeliverAttempt { index, epoch }),
                );
                actions.push(Action::RefuseAttempt { index });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Seal => {
                let history = state.owners.last()?.get_durable_history();
                state.owners.push(Owner {
                    history,
                    durable_txid: history.last_txid,
                    receipt_floor: 0,
                });
            }
            Action::SubmitOtherCommit { epoch } => {
                state.other_commit_count += 1;
                state.get_owner_mut(epoch).history.last_txid += 1;
            }
            Action::StoreCommit => state.owners.last_mut()?.durable_txid += 1,
            Action::DiscardReceipt { epoch } => state.get_owner_mut(epoch).receipt_floor += 1,
            Action::LearnTxid { epoch } => {
                let owner = *state.get_owner_mut(epoch);
                state.known_txid = if self.has_mutation(Mutation::UseSubmittedTxid) {
                    owner.history.last_txid
                } else {
                    owner.durable_txid
                };
            }
            Action::SendAttempt { epoch } => {
                let after_txid = state.uncertain_epoch.map(|_| state.known_txid);
                state.attempts.push(Attempt::InFlight { epoch, after_txid });
                state.awaited_epoch = Some(epoch);
            }
            Action::DeliverAttempt { index, epoch } => {
                let Attempt::InFlight { after_txid, .. } = state.attempts[index] else {
                    return None;
                };
                state.attempts[index] =
                    self.handle_attempt(state.get_owner_mut(epoch), epoch, after_txid);
            }
            Action::RefuseAttempt { index } => state.attempts[index] = Attempt::Refused,
            Action::ReceiveResponse => self.receive_response(&mut state)?,
            Action::TimeOut => state.uncertain_epoch = state.awaited_epoch.take(),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| {
                state.count_executions() <= 1
            }),
            Property::always(NO_LOST_WRITE, |_, state: &State| {
                !state.is_acknowledged || state.count_executions() >= 1
            }),
            Property::sometimes("a receipt is replayed", |_, state: &State| {
                state.is_acknowledged && state.count_accepted_attempts(true) > 0
            }),
            Property::sometimes(
                "a retry executes after a fenced execution",
                |_, state: &State| {
                    state.is_acknowledged && state.count_accepted_attempts(false) > 1
                },
            ),
            Property::sometimes("the outcome is unknown", |_, state: &State| {
                state.attempts.contains(&Attempt::OutcomeUnknown)
            }),
        ]
    }
}
