//! The transaction that the application expects on its session.
//!
//! Invariants:
//!
//! - Before the first `await` of a request, the state is set to what a lost response would leave.
//!   Dropping the future is therefore the same as losing the response.
//! - After a request of a transaction has failed, the transaction's baton is used only to close the
//!   stream. Every statement is refused until the application rolls back, which needs no server.

use std::time::Duration;

use pagefill_hrana::{Error as WireError, StreamRequest};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::codec::{Failure, RequestResult};
use crate::effects::{Effects, TransactionFacts};
use crate::request::{Payload, Request};
use crate::routing::{Router, Safety};
use crate::session::{Session, close_stream};
use crate::{Error, ErrorKind, Result, TransactionMode};

/// By default, the server itself rolls back a transaction that has been idle this long.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);

/// The transaction that the application expects.
#[derive(Clone)]
enum Transaction {
    None,
    /// Its BEGIN goes with the next statement.
    Queued(TransactionMode),
    Open,
    /// It cannot commit. `is_stream_intact` means that the server has kept the stream for a ROLLBACK.
    Aborted {
        is_stream_intact: bool,
        error: Error,
    },
}

impl Transaction {
    fn abort(is_stream_intact: bool, cause: &Error) -> Self {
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
        Self::Aborted {
            is_stream_intact,
            error,
        }
    }
}

pub(crate) struct Stream {
    session: Session,
    transaction: Transaction,
    /// The baton of a transaction that may still hold the write lock.
    abandoned_baton: Option<String>,
    /// Returns the baton after the ROLLBACK of a dropped transaction.
    background_rollback: Option<JoinHandle<Option<String>>>,
}

impl Stream {
    pub fn new(router: Router) -> Self {
        Self {
            session: Session::new(router, None),
            transaction: Transaction::None,
            abandoned_baton: None,
            background_rollback: None,
        }
    }

    /// Returns a stream with the same settings that shares no state on the server with this one.
    pub fn duplicate(&self, router: Router) -> Self {
        let cause = Error::new("MISUSE", "the transaction belongs to another process");
        Self {
            session: self.session.duplicate(router),
            transaction: match self.transaction {
                Transaction::None | Transaction::Queued(_) => self.transaction.clone(),
                _ => Transaction::abort(false, &cause),
            },
            abandoned_baton: None,
            background_rollback: None,
        }
    }

    pub fn get_router(&self) -> &Router {
        &self.session.router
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
        self.background_rollback.is_some() || self.session.is_usable()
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
            Transaction::Open => self.session.get_facts(),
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
        let state = self.session.get_state().clone();
        let request = self
            .session
            .prepare_request(payload, effects, state, None)?;
        // The statements after a script that leaves a transaction open must not autocommit either.
        let aborts_on_failure =
            self.is_in_transaction() || (effects.may_leave_transaction && effects.may_write);
        let is_open = matches!(self.transaction, Transaction::Open);
        if aborts_on_failure {
            let cause = Failure::possibly_run(Error::new("CANCELLED", "a request was cancelled"));
            self.transaction = Transaction::abort(false, &cause.into_error(effects));
        }
        if !is_open {
            self.release_abandoned_transaction().await;
        }
        let result = self.session.send_request(request, effects).await;
        let reply = result.map_err(|failure| {
            let error = failure.into_error(effects);
            if aborts_on_failure {
                self.transaction = Transaction::abort(false, &error);
            }
            error
        })?;
        self.transaction = match self.session.get_facts() {
            Some(_) => Transaction::Open,
            None => Transaction::None,
        };
        Ok(reply.results)
    }

    /// Records that a statement has failed with `error`, which has rolled back the transaction
    /// that the application expects.
    pub fn record_abort(&mut self, error: &Error) {
        self.transaction = Transaction::abort(matches!(self.transaction, Transaction::Open), error);
    }

    /// Ends the transaction on the client. Returns its baton if a ROLLBACK can keep its stream.
    fn take_transaction_baton(&mut self) -> Option<String> {
        let transaction = std::mem::replace(&mut self.transaction, Transaction::None);
        let baton = self
            .abandoned_baton
            .insert(self.session.abandon_transaction()?);
        let is_intact = matches!(
            transaction,
            Transaction::Open
                | Transaction::Aborted {
                    is_stream_intact: true,
                    ..
                }
        );
        is_intact.then(|| baton.clone())
    }

    /// Releases the write lock of an earlier transaction, for which the next write would wait.
    async fn release_abandoned_transaction(&mut self) {
        if let Some(task) = &mut self.background_rollback {
            let result = timeout(ROLLBACK_TIMEOUT, task).await;
            self.background_rollback = None;
            self.finish_rollback(result.ok().and_then(|baton| baton.ok()?));
        }
        if let Some(baton) = self.abandoned_baton.take() {
            close_stream(self.get_router(), &baton).await;
        }
    }

    /// Ends the transaction. If no server can be told, the transaction never commits either.
    pub async fn roll_back(&mut self) {
        if let Some(baton) = self.take_transaction_baton() {
            self.finish_rollback(send_rollback(self.get_router(), &baton).await);
        } else if self.background_rollback.is_none()
            && let Some(baton) = &self.abandoned_baton
            && close_stream(self.get_router(), baton).await
        {
            self.abandoned_baton = None;
        }
    }

    /// Like [`Self::roll_back`], for a destructor.
    pub fn roll_back_in_background(&mut self) {
        let transaction_baton = self.take_transaction_baton();
        let (Ok(runtime), router) = (
            tokio::runtime::Handle::try_current(),
            self.get_router().clone(),
        ) else {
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
        if let Some(baton) = baton {
            self.session.resume(baton);
            self.abandoned_baton = None;
        }
    }

    /// Returns whether a server holds anything for this stream.
    pub fn needs_close(&self) -> bool {
        self.session.get_facts().is_some()
            || self.abandoned_baton.is_some()
            || self.session.get_stateful_baton().is_some()
    }

    /// Releases what a server holds for this stream. If that fails, the server expires it.
    pub async fn close(mut self) {
        self.take_transaction_baton();
        self.release_abandoned_transaction().await;
        if let Some(baton) = self.session.get_stateful_baton() {
            close_stream(self.get_router(), baton).await;
        }
    }
}

/// Returns the baton after the rollback, if that has succeeded.
async fn send_rollback(router: &Router, baton: &str) -> Option<String> {
    let stmt = pagefill_hrana::Stmt::new("ROLLBACK", Vec::new());
    let request = Request::pipeline(vec![StreamRequest::Execute { stmt }]).ok()?;
    let deadline = Instant::now() + router.config.timeout.min(ROLLBACK_TIMEOUT);
    let reply = router.send_request(&request, Some(baton), Safety::default(), deadline);
    reply.await.ok().filter(|reply| reply.is_autocommit)?.baton
}
