//! The state of one Hrana stream: its baton and its transaction.
//!
//! Invariants:
//!
//! - A baton denotes the stream as of the response that returned it. One that has a transaction is
//!   valid for a single request, so a request that carries it can be repeated and runs at most once.
//! - Before the first `await` of a request, the state is set to what a lost response would leave.
//!   Dropping the future is therefore the same as losing the response.
//! - After a request of a transaction has failed, the transaction's baton is used only to close the
//!   stream. Every statement is refused until the application rolls back, which needs no server.

use std::time::Duration;

use pagefill_hrana::{Batch, Error as WireError, StreamRequest};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::codec::{Failure, Reply, RequestResult};
use crate::connection_state::ConnectionState;
use crate::effects::{Effects, TransactionFacts};
use crate::request::Request;
use crate::routing::Router;
use crate::{Error, ErrorKind, Result, TransactionMode};

/// By default, the server itself rolls back a transaction that has been idle this long.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often one request may find its stream expired, and continue on a new one.
const MAX_RESTART_COUNT: usize = 3;

/// The transaction that the application expects.
#[derive(Clone)]
enum Transaction {
    None,
    /// Its BEGIN goes with the next statement.
    Queued(TransactionMode),
    Open {
        baton: String,
        facts: TransactionFacts,
    },
    /// It cannot commit. `baton` is present if the server has kept the stream for a ROLLBACK.
    Aborted {
        baton: Option<String>,
        error: Error,
    },
}

impl Transaction {
    fn abort(baton: Option<String>, cause: &Error) -> Self {
        let error = match cause.kind() {
            ErrorKind::OutcomeUnknown => Error::new(
                "OUTCOME_UNKNOWN",
                format!(
                    "the transaction may have committed; roll back to continue. The cause: {}",
                    cause.message()
                ),
            ),
            _ => Error::new(
                "TRANSACTION_ABORTED",
                format!("the transaction cannot commit; roll back to continue. The cause: {cause}"),
            ),
        };
        Self::Aborted { baton, error }
    }
}

pub(crate) enum Payload {
    Pipeline(Vec<StreamRequest>),
    Cursor(Batch),
}

pub(crate) struct Stream {
    router: Router,
    /// The last baton that had no transaction. Without other state, it only holds the counters and
    /// is valid for ever.
    baton: Option<String>,
    transaction: Transaction,
    state: ConnectionState,
    /// Whether the stream of `baton` may lack `state`.
    needs_restoration: bool,
    /// The baton of a transaction that may still hold the write lock.
    abandoned_baton: Option<String>,
    /// Returns the baton after the ROLLBACK of a dropped transaction.
    background_rollback: Option<JoinHandle<Option<String>>>,
    may_have_written: bool,
    /// Whether a stream that had written has expired on a server that cannot pass its counters on.
    has_lost_counters: bool,
    /// A `PRAGMA auto_vacuum` that may wait for a `VACUUM`. It cannot be read back, and so not restored.
    has_pending_auto_vacuum: bool,
    has_lost_auto_vacuum: bool,
}

impl Stream {
    pub fn new(router: Router) -> Self {
        Self {
            router,
            baton: None,
            transaction: Transaction::None,
            state: ConnectionState::default(),
            needs_restoration: false,
            abandoned_baton: None,
            background_rollback: None,
            may_have_written: false,
            has_lost_counters: false,
            has_pending_auto_vacuum: false,
            has_lost_auto_vacuum: false,
        }
    }

    /// Returns a stream with the same settings that shares no state on the server with this one.
    pub fn duplicate(&self, router: Router) -> Self {
        let cause = Error::new("MISUSE", "the transaction belongs to another process");
        let mut stream = Self::new(router);
        stream.transaction = match self.transaction {
            Transaction::None | Transaction::Queued(_) => self.transaction.clone(),
            _ => Transaction::abort(None, &cause),
        };
        stream.has_lost_counters = self.may_have_written || self.has_lost_counters;
        stream.has_lost_auto_vacuum = self.has_pending_auto_vacuum;
        (stream.state, stream.needs_restoration) = (self.state.clone(), true);
        stream
    }

    pub fn get_router(&self) -> &Router {
        &self.router
    }

    pub fn is_in_transaction(&self) -> bool {
        !matches!(self.transaction, Transaction::None)
    }

    pub fn get_abort_error(&self) -> Option<&Error> {
        match &self.transaction {
            Transaction::Aborted { error, .. } => Some(error),
            _ => None,
        }
    }

    pub fn is_usable(&self) -> bool {
        !self.needs_restoration
            || self.background_rollback.is_some()
            || self.state.create_restoration().is_ok()
    }

    pub fn get_queued_begin(&self) -> Option<TransactionMode> {
        match self.transaction {
            Transaction::Queued(mode) => Some(mode),
            _ => None,
        }
    }

    pub fn queue_begin(&mut self, mode: TransactionMode) {
        if !self.is_in_transaction() {
            self.transaction = Transaction::Queued(mode);
        }
    }

    /// Returns the facts of the transaction that is open on the server.
    pub fn get_facts(&self) -> Option<TransactionFacts> {
        match self.transaction {
            Transaction::Open { facts, .. } => Some(facts),
            _ => None,
        }
    }

    /// Sends `payload`, which must start with the queued BEGIN if there is one. Returns the result
    /// of each request.
    pub async fn send_payload(
        &mut self,
        payload: Payload,
        effects: &Effects,
    ) -> Result<Vec<Result<RequestResult, WireError>>> {
        if let Some(error) = self.get_abort_error() {
            return Err(error.clone());
        }
        self.check_lost_state(effects)?;
        let mut next_state = self.state.predict(effects);
        let (request, has_probe) = match payload {
            Payload::Pipeline(mut requests) => {
                let probe = next_state.create_probe();
                let has_probe = probe.is_some();
                requests.extend(probe.map(|batch| StreamRequest::Batch { batch }));
                (Request::pipeline(requests)?, has_probe)
            }
            Payload::Cursor(batch) => (Request::cursor(batch)?, false),
        };
        // The statements after a script that leaves a transaction open must not autocommit either.
        let aborts_on_failure =
            self.is_in_transaction() || (effects.may_leave_transaction && effects.may_write);
        let report_failure = |error: Error, may_have_run: bool| match may_have_run {
            true if effects.may_commit => Error::new(
                "OUTCOME_UNKNOWN",
                format!("the commit may have been applied: {}", error.message()),
            ),
            _ => error,
        };
        let transaction_baton = self.take_transaction_baton();
        if aborts_on_failure {
            let cause = Error::new("CANCELLED", "a request was cancelled");
            self.transaction = Transaction::abort(None, &report_failure(cause, true));
        }
        if transaction_baton.is_none() {
            self.release_abandoned_transaction().await;
        }
        let deadline = Instant::now() + self.router.config.timeout;
        let result = match &transaction_baton {
            Some(baton) => {
                (self.router)
                    .send_request(&request, Some(baton), true, deadline)
                    .await
            }
            None => {
                self.send_outside_transaction(&request, effects, deadline)
                    .await
            }
        };
        let mut reply = result.map_err(|failure| {
            let error = report_failure(failure.error, failure.may_have_run);
            if aborts_on_failure {
                self.transaction = Transaction::abort(None, &error);
            }
            error
        })?;
        if has_probe && let Some(Ok(result)) = reply.results.pop() {
            next_state.apply_probe(&result);
        }
        self.may_have_written |= effects.may_write;
        if let Some(is_pending) = effects.leaves_auto_vacuum_pending {
            (self.has_pending_auto_vacuum, self.has_lost_auto_vacuum) = (is_pending, false);
        }
        (self.state, self.needs_restoration, self.abandoned_baton) = (next_state, false, None);
        self.transaction = match reply.baton {
            Some(baton) if !reply.is_autocommit => Transaction::Open {
                baton,
                facts: effects.facts,
            },
            baton => {
                self.baton = baton;
                Transaction::None
            }
        };
        Ok(reply.results)
    }

    /// Records that a statement has failed with `error`, which has rolled back the transaction
    /// that the application expects.
    pub fn record_abort(&mut self, error: &Error) {
        let baton = match std::mem::replace(&mut self.transaction, Transaction::None) {
            Transaction::Open { baton, .. } => Some(baton),
            _ => None,
        };
        self.transaction = Transaction::abort(baton, error);
    }

    /// Ends the transaction on the client, and returns its baton. The stream counts as lost until
    /// a response arrives.
    fn take_transaction_baton(&mut self) -> Option<String> {
        let baton = match std::mem::replace(&mut self.transaction, Transaction::None) {
            Transaction::Open { baton, .. } => baton,
            Transaction::Aborted { baton, .. } => baton?,
            Transaction::None | Transaction::Queued(_) => return None,
        };
        (self.abandoned_baton, self.needs_restoration) = (Some(baton.clone()), true);
        Some(baton)
    }

    /// Sends `request` on `self.baton`, or on a new stream with the same state if that has expired.
    async fn send_outside_transaction(
        &mut self,
        request: &Request,
        effects: &Effects,
        deadline: Instant,
    ) -> Result<Reply, Failure> {
        let mut restart_count = 0;
        loop {
            let attempt = async {
                self.restore_state(deadline).await?;
                self.check_lost_state(effects).map_err(Failure::not_run)?;
                let (baton, is_repeatable) = (self.baton.as_deref(), !effects.may_commit);
                (self
                    .router
                    .send_request(request, baton, is_repeatable, deadline))
                .await
            };
            let mut failure = match attempt.await {
                Err(failure) if failure.error.code() == "STREAM_EXPIRED" => failure,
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
        if self.needs_restoration && !self.state.is_empty() {
            let batch = self.state.create_restoration().map_err(Failure::not_run)?;
            let request = Request::pipeline(vec![StreamRequest::Batch { batch }]);
            let (request, baton) = (request.map_err(Failure::not_run)?, self.baton.as_deref());
            let result = self
                .router
                .send_request(&request, baton, true, deadline)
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

    /// Releases the write lock of an earlier transaction, for which the next write would wait.
    async fn release_abandoned_transaction(&mut self) {
        if let Some(task) = &mut self.background_rollback {
            let result = timeout(ROLLBACK_TIMEOUT, task).await;
            self.background_rollback = None;
            self.finish_rollback(result.ok().and_then(|baton| baton.ok()?));
        }
        if let Some(baton) = self.abandoned_baton.take() {
            close_stream(&self.router, &baton).await;
        }
    }

    /// Ends the transaction. If no server can be told, the transaction never commits either.
    pub async fn roll_back(&mut self) {
        if let Some(baton) = self.take_transaction_baton() {
            self.finish_rollback(send_rollback(&self.router, &baton).await);
        } else if self.background_rollback.is_none()
            && let Some(baton) = &self.abandoned_baton
            && close_stream(&self.router, baton).await
        {
            self.abandoned_baton = None;
        }
    }

    /// Like [`Self::roll_back`], for a destructor.
    pub fn roll_back_in_background(&mut self) {
        let transaction_baton = self.take_transaction_baton();
        let (Ok(runtime), router) = (tokio::runtime::Handle::try_current(), self.router.clone())
        else {
            return;
        };
        if let Some(baton) = transaction_baton {
            let task = runtime.spawn(async move { send_rollback(&router, &baton).await });
            self.background_rollback = Some(task);
        } else if self.background_rollback.is_none()
            && let Some(baton) = self.abandoned_baton.clone()
        {
            runtime.spawn(async move { close_stream(&router, &baton).await });
        }
    }

    fn finish_rollback(&mut self, baton: Option<String>) {
        if baton.is_some() {
            (self.baton, self.abandoned_baton, self.needs_restoration) = (baton, None, false);
        }
    }

    /// Returns whether a server holds anything for this stream.
    pub fn needs_close(&self) -> bool {
        let has_transaction = matches!(
            self.transaction,
            Transaction::Open { .. } | Transaction::Aborted { baton: Some(_), .. }
        );
        has_transaction
            || self.abandoned_baton.is_some()
            || (self.baton.is_some() && !self.state.is_empty())
    }

    /// Releases what a server holds for this stream. If that fails, the server expires it.
    pub async fn close(mut self) {
        self.take_transaction_baton();
        self.release_abandoned_transaction().await;
        if let Some(baton) = self.baton.filter(|_| !self.state.is_empty()) {
            close_stream(&self.router, &baton).await;
        }
    }
}

/// Returns the baton after the rollback, if that has succeeded.
async fn send_rollback(router: &Router, baton: &str) -> Option<String> {
    let stmt = pagefill_hrana::Stmt::new("ROLLBACK", Vec::new());
    let request = Request::pipeline(vec![StreamRequest::Execute { stmt }]).ok()?;
    let deadline = Instant::now() + router.config.timeout.min(ROLLBACK_TIMEOUT);
    let reply = router.send_request(&request, Some(baton), true, deadline);
    reply.await.ok().filter(|reply| reply.is_autocommit)?.baton
}

/// Returns whether the stream is known to be gone.
async fn close_stream(router: &Router, baton: &str) -> bool {
    let deadline = Instant::now() + router.config.timeout.min(CLOSE_TIMEOUT);
    match (router.send_request(&Request::close(), Some(baton), true, deadline)).await {
        Ok(_) => true,
        Err(failure) => failure.error.code() == "STREAM_EXPIRED",
    }
}
