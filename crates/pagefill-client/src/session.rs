//! One Hrana stream that outlives its servers: a new stream gets its settings, and replays its transaction.
//!
//! Invariants:
//!
//! - A baton denotes the stream as of the response that returned it. One that has a transaction is
//!   valid for a single request.
//! - A request of a transaction that fails or is dropped loses that transaction. Until a rollback,
//!   every other statement is refused, so no part of it commits.
//! - A transaction is replayed only if no copy of its last request can have committed, and only while
//!   the application has seen a response to each earlier one.
//! - If a request may have committed without a response, the state that it has created counts as lost.
//! - A keyed request never continues a stream in a tenant that was created after that stream got state.
//!   No transaction is replayed in one that was created or restored in place since it began.

use std::sync::Arc;

use hyper::header::HeaderValue;
use pagefill_hrana::StreamRequest;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::codec::{Failure, Remedy, Reply};
use crate::connection_state::ConnectionState;
use crate::effects::{Effects, TransactionFacts};
use crate::lost_transaction::LostTransaction;
use crate::request::{BatonInspector, Payload, Request, RequestKind};
use crate::routing::{Heartbeats, Router, Safety};
use crate::transcript::Transcript;
use crate::{Error, Result};

/// How often one request may find its stream expired, and continue on a new one.
const MAX_RESTART_COUNT: usize = 3;
const CLOSE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

/// A request that [`Session::prepare_request`] has checked and encoded.
pub(crate) struct PreparedRequest {
    request: Request,
    next_state: ConnectionState,
    /// Whether the request's failure becomes the cause of a lost transaction.
    may_lose_transaction: bool,
    pub application_key: Option<HeaderValue>,
}

struct OpenTransaction {
    baton: String,
    facts: TransactionFacts,
    /// The stream's state as of the transaction's last response.
    state: ConnectionState,
    transcript: Option<Transcript>,
    _heartbeats: Option<Heartbeats>,
}

/// Records what a request may have done if it is dropped, or fails with an unknown outcome. That
/// cannot precede the request, during which a replay must restore the earlier state.
struct PendingRequest<'a> {
    session: &'a mut Session,
    effects: &'a Effects,
    next_state: &'a ConnectionState,
    is_in_doubt: bool,
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        if self.is_in_doubt && self.effects.may_commit {
            (self.session).record_unknown_outcome(self.effects, self.next_state);
        }
    }
}

pub(crate) struct Session {
    pub router: Router,
    /// The last baton that had no transaction. Without other state, it only holds the counters and
    /// is valid for ever.
    baton: Option<String>,
    /// The state that `baton` stands for. In a transaction, its temporary objects are those that a rollback keeps.
    state: ConnectionState,
    /// Whether the stream of `baton` may lack `state`.
    needs_restoration: bool,
    transaction: Option<OpenTransaction>,
    /// Can be present without `transaction`, if the server has ended that or never reported it.
    pub lost_transaction: Option<LostTransaction>,
    /// Whether the request that may have committed `transaction` may also have created state.
    has_state_in_doubt: bool,
    /// The tenant's epoch when the stream got its state or its transaction.
    stream_epoch: Option<u64>,
    may_have_written: bool,
    /// Whether a stream that had written has expired on a server that cannot pass its counters on.
    has_lost_counters: bool,
    /// A `PRAGMA auto_vacuum` that may wait for a `VACUUM`. It cannot be read back, and so not restored.
    has_pending_auto_vacuum: bool,
    has_lost_auto_vacuum: bool,
    /// Whether a server may keep the stream's connection although `state` is empty again.
    has_modified_connection: bool,
    /// Even after a rollback, the server may then take a write for one to a temporary table.
    pub has_created_temporary_object: bool,
    /// Held by a request of a stream with temporary objects, and then by its settlement.
    settlement_lock: Arc<Mutex<()>>,
}

impl Session {
    /// `baton` must have no other state than counters.
    pub fn new(router: Router, baton: Option<String>) -> Self {
        Self {
            router,
            baton,
            state: ConnectionState::default(),
            needs_restoration: false,
            transaction: None,
            lost_transaction: None,
            has_state_in_doubt: false,
            stream_epoch: None,
            may_have_written: false,
            has_lost_counters: false,
            has_pending_auto_vacuum: false,
            has_lost_auto_vacuum: false,
            has_modified_connection: false,
            has_created_temporary_object: false,
            settlement_lock: Arc::default(),
        }
    }

    /// Returns a session with the same settings that shares no state on the server with this one.
    pub fn duplicate(&self, router: Router) -> Self {
        Self {
            has_lost_counters: self.may_have_written || self.has_lost_counters,
            has_lost_auto_vacuum: self.has_pending_auto_vacuum,
            state: self.get_state().clone(),
            needs_restoration: true,
            ..Self::new(router, None)
        }
    }

    pub fn get_state(&self) -> &ConnectionState {
        (self.transaction.as_ref()).map_or(&self.state, |transaction| &transaction.state)
    }

    /// Returns the facts of the transaction that may be open on the server.
    pub fn get_facts(&self) -> Option<TransactionFacts> {
        Some(self.transaction.as_ref()?.facts)
    }

    pub fn start_receipt_heartbeats(&self) -> Option<Heartbeats> {
        Some((self.router).start_receipt_heartbeats(&self.transaction.as_ref()?.baton))
    }

    /// Returns whether a new stream can continue this one, or none is needed.
    pub fn is_usable(&self) -> bool {
        !self.needs_restoration || self.get_state().create_restoration().is_ok()
    }

    /// Returns the baton of a stream outside a transaction that has state on a server.
    pub fn get_stateful_baton(&self) -> Option<&str> {
        self.baton
            .as_deref()
            .filter(|_| !self.state.is_empty() || self.has_modified_connection)
    }

    /// Forgets the transaction, and returns its baton. The stream counts as lost until [`Self::resume`].
    pub fn abandon_transaction(&mut self) -> Option<String> {
        let OpenTransaction {
            baton, mut state, ..
        } = self.transaction.take()?;
        state.may_have_temporary_objects = self.state.may_have_temporary_objects;
        (self.state, self.needs_restoration) = (state, true);
        self.has_state_in_doubt = false;
        Some(baton)
    }

    /// Fails, and releases the write lock, if a ROLLBACK request would continue without state that a
    /// commit in doubt has created. A server cannot tell that from the transaction's earlier baton.
    pub async fn check_state_in_doubt(&self) -> Result<()> {
        let Some(transaction) = (self.transaction.as_ref()).filter(|_| self.has_state_in_doubt)
        else {
            return Ok(());
        };
        close_stream(&self.router, &transaction.baton).await;
        let message = "the transaction may have committed, and the pragmas and temporary objects of its \
                       last request are lost; open a new stream";
        Err(Error::new("OUTCOME_UNKNOWN", message))
    }

    /// Continues with the baton that the rollback of an abandoned transaction has returned.
    pub fn resume(&mut self, baton: String) {
        (self.baton, self.needs_restoration) = (Some(baton), false);
    }

    /// Continues on a new stream with the counters of `baton`, which is that of a stream that is gone.
    pub fn restart(&mut self, baton: String) {
        (self.baton, self.needs_restoration) = (Some(baton), true);
    }

    /// `state` is [`Self::get_state`], with the SQL that `payload` stores. `opens_transaction` means that
    /// the application expects a transaction even if the request fails.
    ///
    /// The transaction counts as lost from here until [`Self::send_request`] has a reply.
    pub fn prepare_request(
        &mut self,
        mut payload: Payload,
        effects: &Effects,
        state: ConnectionState,
        baton_inspector: Option<BatonInspector>,
        opens_transaction: bool,
    ) -> Result<PreparedRequest> {
        if let Some(lost) = &self.lost_transaction
            && (effects.needs_transaction || self.transaction.is_none())
        {
            return Err(lost.error.clone());
        }
        self.check_lost_state(effects)?;
        let (next_state, mut has_probe) = (state.predict(effects), false);
        if let Payload::Pipeline(requests) = &mut payload
            && let Some(batch) = next_state.create_probe().filter(|_| !effects.closes_stream)
        {
            requests.push(StreamRequest::Batch { batch });
            has_probe = true;
        }
        let mut request = Request::new(payload, baton_inspector)?;
        request.has_probe = has_probe;
        let may_lose_transaction =
            self.lost_transaction.is_none() && (opens_transaction || self.transaction.is_some());
        if may_lose_transaction {
            let cause = Failure::possibly_run(Error::new("CANCELLED", "a request was cancelled"));
            self.lost_transaction = Some(LostTransaction::new(&cause.into_error(effects), false));
        }
        Ok(PreparedRequest {
            request,
            next_state,
            may_lose_transaction,
            application_key: None,
        })
    }

    pub async fn send_request(
        &mut self,
        prepared: PreparedRequest,
        effects: &Effects,
    ) -> Result<Reply> {
        let may_lose_transaction = prepared.may_lose_transaction;
        let result = self.deliver_request(prepared, effects).await;
        let result = result.map_err(|failure| failure.into_error(effects));
        match &result {
            Ok(reply) if may_lose_transaction || reply.is_autocommit => {
                self.lost_transaction = None
            }
            Err(error) if may_lose_transaction => {
                self.lost_transaction = Some(LostTransaction::new(error, false))
            }
            _ => {}
        }
        result
    }

    /// After a failure the transaction keeps its baton, but is never replayed.
    async fn deliver_request(
        &mut self,
        prepared: PreparedRequest,
        effects: &Effects,
    ) -> Result<Reply, Failure> {
        let PreparedRequest {
            request,
            mut next_state,
            application_key,
            ..
        } = prepared;
        let timeout = (self.router.config).get_request_timeout(effects.facts.has_schema_change);
        let deadline = Instant::now() + timeout;
        let leaves_state = effects.may_leave_transaction || !next_state.is_empty();
        // Each repetition of an application's keyed request gets the same stream, in another session.
        let is_replayable = application_key.is_none();
        if self.transaction.is_none() && self.state.is_empty() {
            self.stream_epoch = None;
        }
        // The settlement of a cancelled query makes its baton valid again, and only that has the objects.
        let mut settlement_guard = None;
        if self.transaction.is_none() && self.state.may_have_temporary_objects {
            let guard = timeout_at(deadline, self.settlement_lock.clone().lock_owned()).await;
            settlement_guard = guard.ok().map(Arc::new);
        }
        let safety = Safety {
            settlement_guard,
            may_commit: effects.may_commit,
            is_in_transaction: self.transaction.is_some(),
            needs_key: effects.may_commit
                || self.transaction.is_some()
                || !self.state.is_empty()
                || (leaves_state && !effects.closes_stream),
            application_key,
            // The baton of a transaction is invalid in another tenant.
            stream_epoch: self.stream_epoch.filter(|_| self.transaction.is_none()),
            ..Safety::default()
        };
        let mut pending = PendingRequest {
            session: self,
            effects,
            next_state: &next_state,
            is_in_doubt: true,
        };
        let session = &mut *pending.session;
        let (result, transcript) = match &mut session.transaction {
            Some(transaction) => {
                let mut transcript = transaction.transcript.take();
                session.needs_restoration = true;
                let reply = session.send_in_transaction(
                    &request,
                    effects,
                    safety,
                    &mut transcript,
                    deadline,
                );
                (Box::pin(reply).await, transcript)
            }
            None => {
                let result = session
                    .send_outside_transaction(&request, effects, safety, deadline)
                    .await
                    .map_err(|failure| session.expire_refused_stream(failure));
                (result, is_replayable.then(Transcript::new))
            }
        };
        pending.is_in_doubt = result.as_ref().is_err_and(|failure| failure.may_have_run);
        drop(pending);
        let mut reply = result?;
        if request.has_probe
            && let Some(Ok(result)) = reply.results.pop()
        {
            next_state.apply_probe(&result);
        }
        next_state.update_transient_setting(reply.is_autocommit);
        self.record_effects(effects);
        self.record_possible_commit(effects, &next_state);
        if self.stream_epoch.is_none() && (!reply.is_autocommit || !next_state.is_empty()) {
            // A cursor has no key, so its epoch is that of the route.
            self.stream_epoch = (reply.epoch).or_else(|| Some(self.router.get_route_tag()?.epoch));
        }
        self.transaction = match &reply.baton {
            Some(baton) if !reply.is_autocommit => Some(OpenTransaction {
                baton: baton.clone(),
                _heartbeats: self.router.start_heartbeats(baton),
                facts: effects.facts,
                state: next_state,
                transcript: (transcript
                    .filter(|_| !effects.may_commit && !effects.may_end_transaction))
                .and_then(|transcript| {
                    transcript.append(request, &reply, self.router.get_route_tag())
                }),
            }),
            baton => {
                (self.baton, self.state) = (baton.clone(), next_state);
                None
            }
        };
        Ok(reply)
    }

    /// Reports a key that was refused with `stream_epoch` as `STREAM_EXPIRED`. The next request
    /// restores the settings in the current tenant.
    fn expire_refused_stream(&mut self, mut failure: Failure) -> Failure {
        if failure.remedy.is_some_and(Remedy::replaces_key)
            && !failure.may_have_run
            && self.stream_epoch.take().is_some()
        {
            let message = format!("the stream has expired: {}", failure.error.message());
            failure = Failure::not_run(Error::new("STREAM_EXPIRED", message));
        }
        failure
    }

    /// A rollback keeps the temporary objects that a request has committed.
    fn record_possible_commit(&mut self, effects: &Effects, next_state: &ConnectionState) {
        self.state.may_have_temporary_objects |=
            effects.may_commit && next_state.may_have_temporary_objects;
    }

    /// A commit in doubt may have been applied, and then so was the rest of its request. The client has
    /// no baton of the stream with that state.
    fn record_unknown_outcome(&mut self, effects: &Effects, next_state: &ConnectionState) {
        let state = match &mut self.transaction {
            Some(transaction) => &mut transaction.state,
            None if effects.may_write_database => &mut self.state,
            // Nothing of the request outlasts its stream, so it counts as not applied.
            None => return,
        };
        let has_lost_state =
            state.forget_settings(&effects.setting_names) || effects.creates_temporary_object;
        self.needs_restoration |= has_lost_state;
        self.has_state_in_doubt |= has_lost_state && self.transaction.is_some();
        self.has_lost_auto_vacuum |= effects.leaves_auto_vacuum_pending == Some(true);
        self.record_possible_commit(effects, next_state);
    }

    fn record_effects(&mut self, effects: &Effects) {
        self.may_have_written |= effects.may_write;
        if let Some(is_pending) = effects.leaves_auto_vacuum_pending {
            (self.has_pending_auto_vacuum, self.has_lost_auto_vacuum) = (is_pending, false);
        }
        self.has_created_temporary_object |= effects.creates_temporary_object;
        self.has_modified_connection |= effects.creates_temporary_object
            || !effects.setting_names.is_empty()
            || effects.leaves_auto_vacuum_pending.is_some();
        self.needs_restoration = false;
    }

    async fn send_in_transaction(
        &mut self,
        request: &Request,
        effects: &Effects,
        safety: Safety,
        transcript: &mut Option<Transcript>,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let sent_at = Instant::now();
        loop {
            let baton = (self.transaction.as_ref()).map(|transaction| &*transaction.baton);
            let result = self
                .router
                .send_request(request, baton, safety.clone(), deadline)
                .await;
            let mut failure = match result {
                Err(failure) if failure.is_stream_lost(effects) && effects.needs_transaction => {
                    failure
                }
                result => return result,
            };
            let Some(transcript) = transcript else {
                return Err(failure);
            };
            if request.kind == RequestKind::Cursor {
                // Only the response to a pipeline has the route and the epoch, which show a failover.
                let probe = Request::pipeline(Vec::new()).map_err(Failure::not_run)?;
                _ = (self
                    .router
                    .send_request(&probe, None, Safety::default(), deadline))
                .await;
            }
            let replay_error = loop {
                let (route_tag, epoch) = (self.router.get_route_tag(), self.router.get_epoch());
                if !transcript.begin_replay(sent_at, route_tag, epoch) {
                    return Err(failure);
                }
                match self.replay_transaction(transcript, deadline).await {
                    Err(error) if error.code() == "STREAM_EXPIRED" => {}
                    result => break result.err(),
                }
            };
            if let Some(cause) = replay_error {
                let message = format!(
                    "the transaction has lost its server and was rolled back. It could not continue on another: {}",
                    cause.message()
                );
                failure.error = Error::new("STREAM_EXPIRED", message);
                return Err(failure);
            }
        }
    }

    /// Runs `transcript` on a new stream, and on success gives its baton to the transaction.
    async fn replay_transaction(
        &mut self,
        transcript: &Transcript,
        deadline: Instant,
    ) -> Result<()> {
        let mut baton: Option<String> = None;
        let replayed_baton = (self.transaction.as_ref())
            .and_then(|transaction| HeaderValue::from_str(&transaction.baton).ok());
        // A cursor has no key, so it cannot name the transaction that it replays.
        let has_pipeline =
            (transcript.entries.iter()).any(|entry| entry.request.kind == RequestKind::Pipeline);
        let empty_pipeline = (!has_pipeline)
            .then(|| Request::pipeline(Vec::new()))
            .transpose()?;
        let requests = (transcript
            .entries
            .iter()
            .map(|entry| (&entry.request, Some(entry))))
        .chain(empty_pipeline.iter().map(|request| (request, None)));
        for (index, (request, entry)) in requests.enumerate() {
            let is_in_transaction = baton.is_some();
            let safety = Safety {
                is_in_transaction,
                needs_key: true,
                stream_epoch: self.stream_epoch,
                replayed_baton: replayed_baton.clone(),
                ..Safety::default()
            };
            let result = match is_in_transaction {
                true => {
                    (self
                        .router
                        .send_request(request, baton.as_deref(), safety, deadline))
                    .await
                }
                false => {
                    (self.send_outside_transaction(request, &Effects::default(), safety, deadline))
                        .await
                }
            };
            let error = match result {
                Ok(reply) => {
                    let is_same = entry.map_or(!reply.is_autocommit, |entry| entry.matches(&reply));
                    baton = reply.baton;
                    let number = index + 1;
                    let message = || format!("its request {number} has another result now");
                    (!is_same).then(|| Error::new("TRANSACTION_ABORTED", message()))
                }
                Err(failure) => Some(failure.error),
            };
            self.needs_restoration = true;
            if let Some(error) = error {
                if let Some(baton) = baton {
                    close_stream(&self.router, &baton).await;
                }
                return Err(error);
            }
        }
        if let Some((transaction, baton)) = self.transaction.as_mut().zip(baton) {
            transaction.baton = baton;
        }
        Ok(())
    }

    /// Sends `request` on `self.baton`, or on a new stream with the same state if that has expired.
    async fn send_outside_transaction(
        &mut self,
        request: &Request,
        effects: &Effects,
        safety: Safety,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let mut restart_count = 0;
        loop {
            let attempt = async {
                if self.needs_restoration {
                    Box::pin(self.restore_state(deadline)).await?;
                }
                self.check_lost_state(effects).map_err(Failure::not_run)?;
                let baton = self.baton.as_deref();
                (self
                    .router
                    .send_request(request, baton, safety.clone(), deadline))
                .await
            };
            let mut failure = match attempt.await {
                Err(failure) if failure.is_stream_lost(effects) => failure,
                result => return result,
            };
            self.baton = failure.restart_baton.take();
            self.has_lost_counters |= self.baton.is_none() && self.may_have_written;
            self.has_lost_auto_vacuum |= self.has_pending_auto_vacuum;
            (self.needs_restoration, restart_count) = (true, restart_count + 1);
            if restart_count > MAX_RESTART_COUNT {
                return Err(failure);
            }
        }
    }

    fn check_lost_state(&self, effects: &Effects) -> Result<()> {
        if self.has_lost_counters && effects.calls_counter {
            let message = "the server has lost the connection's last_insert_rowid(), changes() and \
                           total_changes(); open a new connection";
            return Err(Error::new("STATE_LOST", message));
        }
        if self.has_lost_auto_vacuum && effects.uses_earlier_auto_vacuum {
            let message = "the server has lost the connection's PRAGMA auto_vacuum; set it again";
            return Err(Error::new("STATE_LOST", message));
        }
        Ok(())
    }

    async fn restore_state(&mut self, deadline: Instant) -> Result<(), Failure> {
        if !self.state.is_empty() {
            let request = self.state.create_restoration().and_then(Request::pipeline);
            let (request, baton) = (request.map_err(Failure::not_run)?, self.baton.as_deref());
            let result = self
                .router
                .send_request(&request, baton, Safety::default(), deadline)
                .await;
            // The application's own request has not been sent.
            let reply = result.map_err(|failure| Failure {
                may_have_run: false,
                ..failure
            })?;
            self.baton = reply.baton;
            for result in reply.results {
                let errors = result.map_or_else(|error| vec![Some(error)], |ok| ok.step_errors);
                if let Some(error) = errors.into_iter().flatten().next() {
                    return Err(Failure::not_run(error.into()));
                }
            }
        }
        self.needs_restoration = false;
        Ok(())
    }
}

/// If the stream is known to be gone, returns a baton for [`Session::restart`].
pub(crate) async fn close_stream(router: &Router, baton: &str) -> Option<String> {
    let deadline = Instant::now() + router.config.timeout.min(CLOSE_TIMEOUT);
    match (router.send_request(&Request::close(), Some(baton), Safety::default(), deadline)).await {
        // The next request finds it expired, and so gets its restart baton.
        Ok(_) => Some(baton.to_owned()),
        Err(failure) => failure.restart_baton,
    }
}
