//! The transaction that the application expects on its session.
//!
//! A rollback needs no server. If none can be told, the transaction's baton is used only to close its
//! stream.

use std::time::Duration;

use pagefill_hrana::{Error as WireError, StreamRequest};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::codec::RequestResult;
use crate::connection_state::TRANSIENT_SETTING;
use crate::effects::{Effects, TransactionFacts};
use crate::lost_transaction::LostTransaction;
use crate::request::{Payload, Request};
use crate::routing::{Heartbeats, Router, Safety};
use crate::session::{Session, close_stream};
use crate::{Error, Result, TransactionMode};

/// By default, the server itself rolls back a transaction that has been idle this long.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(5);

/// The baton that follows a ROLLBACK.
enum RollbackOutcome {
    StreamIntact(String),
    /// The baton has only the stream's counters.
    StreamExpired(String),
}

pub(crate) struct Stream {
    session: Session,
    /// The BEGIN that goes with the next statement.
    queued_begin: Option<TransactionMode>,
    /// Whether a transaction that no server has seen has ended, which resets [`TRANSIENT_SETTING`].
    /// The reset goes with the next request.
    has_queued_reset: bool,
    /// The baton of a transaction that may still hold the write lock.
    abandoned_baton: Option<String>,
    /// The ROLLBACK of a dropped transaction.
    background_rollback: Option<JoinHandle<Option<RollbackOutcome>>>,
}

impl Stream {
    pub fn new(router: Router) -> Self {
        Self {
            session: Session::new(router, None),
            queued_begin: None,
            has_queued_reset: false,
            abandoned_baton: None,
            background_rollback: None,
        }
    }

    /// Returns a stream with the same settings that shares no state on the server with this one.
    pub fn duplicate(&self, router: Router) -> Self {
        let cause = Error::new("MISUSE", "the transaction belongs to another process");
        let mut session = self.session.duplicate(router);
        session.lost_transaction = (self.is_in_transaction() && self.queued_begin.is_none())
            .then(|| LostTransaction::new(&cause, false));
        Self {
            session,
            queued_begin: self.queued_begin,
            has_queued_reset: self.has_queued_reset,
            abandoned_baton: None,
            background_rollback: None,
        }
    }

    pub fn get_router(&self) -> &Router {
        &self.session.router
    }

    pub fn get_setting(&self, name: &str) -> Option<i64> {
        let is_reset = self.has_queued_reset && name == TRANSIENT_SETTING;
        (self.session.get_state().get_setting(name)).filter(|_| !is_reset)
    }

    pub fn has_created_temporary_object(&self) -> bool {
        self.session.has_created_temporary_object
    }

    pub fn start_receipt_heartbeats(&self) -> Option<Heartbeats> {
        self.session.start_receipt_heartbeats()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.queued_begin.is_some()
            || self.session.get_facts().is_some()
            || self.get_abort_error().is_some()
    }

    pub fn get_abort_error(&self) -> Option<&Error> {
        Some(&self.session.lost_transaction.as_ref()?.error)
    }

    pub fn is_usable(&self) -> bool {
        self.background_rollback.is_some() || self.session.is_usable()
    }

    pub fn get_queued_begin(&self) -> Option<TransactionMode> {
        self.queued_begin
    }

    pub fn queue_begin(&mut self, mode: TransactionMode) {
        if !self.is_in_transaction() {
            self.queued_begin = Some(mode);
        }
    }

    /// Returns the facts of the transaction that is open on the server.
    pub fn get_facts(&self) -> Option<TransactionFacts> {
        (self.session.get_facts()).filter(|_| self.get_abort_error().is_none())
    }

    /// Sends `payload`, which must start with the queued BEGIN if there is one. Returns the result
    /// of each request.
    pub async fn send_payload(
        &mut self,
        mut payload: Payload,
        effects: &Effects,
    ) -> Result<Vec<Result<RequestResult, WireError>>> {
        let mut prefix_length = 0;
        let mut state = self.session.get_state().clone();
        // A cursor only follows a pipeline's response, so it has no queued reset.
        if self.has_queued_reset
            && let Payload::Pipeline(requests) = &mut payload
        {
            let sql = format!("PRAGMA {TRANSIENT_SETTING} = OFF");
            requests.insert(0, StreamRequest::Sequence(sql.as_str().into()));
            prefix_length = 1;
            state.reset_transient_setting();
        }
        // The statements after a script that leaves a transaction open must not autocommit either.
        let opens_transaction =
            self.queued_begin.is_some() || (effects.may_leave_transaction && effects.may_write);
        let request =
            (self.session).prepare_request(payload, effects, state, None, opens_transaction)?;
        self.queued_begin = None;
        if self.session.get_facts().is_none() {
            self.release_abandoned_transaction().await;
        }
        let mut reply = self.session.send_request(request, effects).await?;
        (self.abandoned_baton, self.has_queued_reset) = (None, false);
        reply.results.drain(..prefix_length);
        Ok(reply.results)
    }

    /// Records that a statement has failed with `error`, which has rolled back the transaction
    /// that the application expects.
    pub fn record_abort(&mut self, error: &Error) {
        let is_stream_intact = self.get_facts().is_some();
        self.session.lost_transaction = Some(LostTransaction::new(error, is_stream_intact));
    }

    /// Ends the transaction on the client. Returns its baton if a ROLLBACK can keep its stream.
    fn take_transaction_baton(&mut self) -> Option<String> {
        self.has_queued_reset |=
            self.is_in_transaction() && self.get_setting(TRANSIENT_SETTING) == Some(1);
        self.queued_begin = None;
        let lost_transaction = self.session.lost_transaction.take();
        let baton = self
            .abandoned_baton
            .insert(self.session.abandon_transaction()?);
        (lost_transaction.is_none_or(|lost| lost.is_stream_intact)).then(|| baton.clone())
    }

    /// Releases the write lock of an earlier transaction, for which the next write would wait.
    async fn release_abandoned_transaction(&mut self) {
        if let Some(task) = &mut self.background_rollback {
            let result = timeout(ROLLBACK_TIMEOUT, task).await;
            self.background_rollback = None;
            self.finish_rollback(result.ok().and_then(|outcome| outcome.ok()?));
        }
        self.close_abandoned_stream().await;
    }

    async fn close_abandoned_stream(&mut self) {
        if let Some(baton) = &self.abandoned_baton {
            let baton = close_stream(self.get_router(), baton).await;
            self.finish_rollback(baton.map(RollbackOutcome::StreamExpired));
        }
    }

    /// Ends the transaction. If no server can be told, the transaction never commits either.
    pub async fn roll_back(&mut self) {
        if let Some(baton) = self.take_transaction_baton() {
            self.finish_rollback(send_rollback(self.get_router(), &baton).await);
        } else if self.background_rollback.is_none() {
            self.close_abandoned_stream().await;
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

    fn finish_rollback(&mut self, outcome: Option<RollbackOutcome>) {
        match outcome {
            Some(RollbackOutcome::StreamIntact(baton)) => self.session.resume(baton),
            Some(RollbackOutcome::StreamExpired(baton)) => self.session.restart(baton),
            None => return,
        }
        self.abandoned_baton = None;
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

/// Returns `None` if the transaction may still be open on its server.
async fn send_rollback(router: &Router, baton: &str) -> Option<RollbackOutcome> {
    let stmt = pagefill_hrana::Stmt::new("ROLLBACK", Vec::new());
    let request = Request::pipeline(vec![StreamRequest::Execute { stmt }]).ok()?;
    let deadline = Instant::now() + router.config.timeout.min(ROLLBACK_TIMEOUT);
    let reply = router.send_request(&request, Some(baton), Safety::default(), deadline);
    match reply.await {
        Ok(reply) if reply.is_autocommit => reply.baton.map(RollbackOutcome::StreamIntact),
        Ok(_) => None,
        Err(failure) => failure.restart_baton.map(RollbackOutcome::StreamExpired),
    }
}
