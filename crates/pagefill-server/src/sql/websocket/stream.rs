//! The task that runs the requests of one WebSocket stream, in order, each as a backend pipeline.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagefill_cluster::Grant;
use pagefill_hrana::{Error, StreamRequest, StreamResponse};
use pagefill_sql::{
    Access, Boundary, ExpectedTransaction, LostResult, StreamEffects, answer_rollback,
    answer_savepoint_rollback, find_discarded_state, find_lone_auto_vacuum,
    track_transaction_object,
};
use tokio::io::AsyncBufReadExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::SocketState;
use super::output::Responder;
use crate::ApiError;
use crate::buffer_budget::Reservation;
use crate::sql::stream::{BackendStream, Cursor, report_spool_error};

/// Shorter than the time after which the backend expires an idle stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// How long a statement that only sets up its stream waits for a `close_stream` that was sent with it.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);
const CLOSE_RESPONSE: &str = r#"{"type":"close_stream"}"#;
/// A `fetch_cursor` response ends with the entry that reaches this size.
const FETCH_BYTES: usize = 1 << 20;

pub(super) enum Operation {
    Pipeline(StreamRequest),
    OpenCursor(StreamRequest),
    FetchCursor {
        max_count: usize,
    },
    CloseCursor,
    /// A request that must not run, and whose statements may be unknown.
    Refuse(Error),
}

impl Operation {
    /// Returns whether the operation only frees state, and so is never refused.
    pub fn is_close(&self) -> bool {
        matches!(
            self,
            Self::Pipeline(StreamRequest::Close) | Self::CloseCursor
        )
    }

    pub fn predict_effects(&self) -> StreamEffects {
        match self {
            Self::Pipeline(request) | Self::OpenCursor(request) => StreamEffects::predict(request),
            _ => StreamEffects::default(),
        }
    }
}

pub(super) struct Job {
    pub operation: Operation,
    pub effects: StreamEffects,
    pub grant: Grant,
    pub arrived_at: Instant,
    /// Why `grant` was not valid at `arrived_at`. A later `hello` does not restore it.
    pub token_error: Option<ApiError>,
    pub responder: Responder,
}

/// Runs `jobs` until their sender is dropped or the client disconnects, and then closes the stream.
pub(super) async fn serve_stream(
    stream: BackendStream,
    jobs: mpsc::UnboundedReceiver<Job>,
    socket: Arc<SocketState>,
) {
    let mut task = StreamTask {
        stream,
        socket,
        grant: Access::ReadOnly.into(),
        grant_checked_at: None,
        job_arrived_at: Instant::now(),
        cursor: None,
        unfinished_cursor: None,
        transaction: None,
        is_connection_modified: false,
        has_transaction_object: false,
        failure: None,
    };
    let disconnect = task.socket.disconnect.clone();
    tokio::select! {
        biased;
        // Dropping a backend call withdraws its request, unless that has begun to commit.
        () = disconnect.cancelled() => {}
        () = task.serve_jobs(jobs) => {}
    }
    let grant = task.socket.latest_grant.lock().unwrap_or(task.grant);
    task.stream.close(grant).await;
}

/// Once a request has been lost, every later one fails: otherwise the rest of a transaction could
/// run in autocommit mode.
struct Failure {
    error: Error,
    recovery: Recovery,
}

/// The statements that end a failure.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    /// No transaction was open, or its COMMIT or ROLLBACK has failed, and no pragma or temporary object
    /// was among the failed requests.
    BeginOrRollback,
    /// Becomes `BeginOrRollback` when a COMMIT fails, after which some clients send no ROLLBACK.
    RollbackUntilCommit,
    Rollback,
    /// The stream's pragmas or temporary objects are lost.
    Impossible,
}

struct StreamTask {
    stream: BackendStream,
    socket: Arc<SocketState>,
    /// The grant of the latest job.
    grant: Grant,
    /// When the latest backend call began that has accepted `grant` for `cursor`.
    grant_checked_at: Option<Instant>,
    /// Of the running job.
    job_arrived_at: Instant,
    cursor: Option<Cursor>,
    /// Makes a shutdown wait for the rest of `cursor`, as for a transaction.
    unfinished_cursor: Option<Arc<()>>,
    /// Present while a transaction is believed to be open.
    transaction: Option<Arc<()>>,
    /// Whether the stream cannot continue on a new connection.
    is_connection_modified: bool,
    /// Whether the latest request has come from a transaction object of `@libsql/client`.
    has_transaction_object: bool,
    failure: Option<Failure>,
}

impl StreamTask {
    async fn serve_jobs(&mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        let mut next_job = None;
        loop {
            let Some(job) = (match next_job.take() {
                None => self.receive_job(&mut jobs).await,
                job => job,
            }) else {
                return;
            };
            next_job = tokio::select! {
                biased;
                next_job = jobs.recv() => next_job,
                () = self.wait_for_close(&job) => jobs.try_recv().ok(),
            };
            self.run_job(job, &mut next_job).await;
        }
    }

    /// Waits for the next of `jobs`, and meanwhile keeps the stream alive.
    async fn receive_job(&mut self, jobs: &mut mpsc::UnboundedReceiver<Job>) -> Option<Job> {
        if let Ok(job) = jobs.try_recv() {
            return Some(job);
        }
        let _idle_transaction =
            (self.stream.has_transaction()).then(|| self.socket.flow.track_idle_transaction());
        loop {
            match timeout(KEEPALIVE_INTERVAL, jobs.recv()).await {
                Ok(job) => return job,
                Err(_) => self.send_keepalive().await,
            }
        }
    }

    /// If `job` only prepares its stream for later statements, or is a script that leaves a transaction
    /// open, gives a `close_stream` that was sent with it the time to arrive. Clients that close after each statement use a new stream for each.
    async fn wait_for_close(&mut self, job: &Job) {
        let Operation::Pipeline(request) = &job.operation else {
            return;
        };
        let (requests, effects) = (std::slice::from_ref(request), &job.effects);
        let state = (effects.may_modify_connection || effects.may_open_transaction())
            .then(|| find_discarded_state(requests))
            .flatten();
        let is_lone_statement = state.is_some()
            || (effects.statement_count == 1 && find_lone_auto_vacuum(requests).is_some());
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        let mut expected = ExpectedTransaction::new(false);
        expected.apply_boundaries(&effects.boundaries);
        let is_unfinished_script =
            matches!(request, StreamRequest::Sequence(_)) && expected.is_opened();
        if (is_lone_statement || is_unfinished_script) && self.stream.baton.is_none() {
            self.socket.barrier.wait_for_messages(&job.responder).await;
        }
        // A BEGIN waits no longer, as that would delay every transaction.
        if state.is_some_and(|state| state.is_setting) {
            sleep_until(deadline).await;
        }
    }

    /// Runs `job`, and takes `next_job` if that is a `close_stream` which can share its pipeline.
    async fn run_job(&mut self, mut job: Job, next_job: &mut Option<Job>) {
        self.job_arrived_at = job.arrived_at;
        if job.grant != self.grant {
            (self.grant, self.grant_checked_at) = (job.grant, None);
        }
        let needs_rollback =
            job.effects.may_modify_connection || matches!(job.operation, Operation::Refuse(_));
        let result = match self.intercept_job(&job).await {
            Some(result) => result,
            None => match job.operation {
                Operation::Pipeline(StreamRequest::Close) => {
                    // Closing an unused stream needs no backend call.
                    if self.stream.baton.is_some() {
                        let close = self.stream.execute(vec![StreamRequest::Close], self.grant);
                        if let Err(error) = close.await {
                            self.record_failure(error.into());
                        }
                    }
                    self.transaction = None;
                    job.responder.send_result(Ok(CLOSE_RESPONSE)).await;
                    return;
                }
                Operation::Pipeline(request) => {
                    let is_close = |next: &mut Job| {
                        matches!(next.operation, Operation::Pipeline(StreamRequest::Close))
                    };
                    let close_responder = next_job.take_if(is_close).map(|job| job.responder);
                    (self.run_request(request, &job.effects, job.responder, close_responder)).await;
                    return;
                }
                Operation::OpenCursor(request) => self.open_cursor(request, &job.effects).await,
                Operation::FetchCursor { max_count } => {
                    let authorization = self.check_revocation(&job).await;
                    let result = self.fetch_cursor(max_count, authorization).await;
                    result.map(|(response, reservation)| {
                        job.responder.reservation = reservation;
                        response
                    })
                }
                Operation::CloseCursor => {
                    (self.cursor, self.unfinished_cursor) = (None, None);
                    Ok(r#"{"type":"close_cursor"}"#.to_owned())
                }
                Operation::Refuse(error) => {
                    self.abort_transaction(&error);
                    Err(error)
                }
            },
        };
        if needs_rollback {
            self.require_rollback();
        }
        job.responder.is_in_transaction =
            self.transaction.is_some() || self.unfinished_cursor.is_some();
        job.responder.send_result(result.as_deref()).await;
    }

    /// Fails unless the connection's token was valid when `job` arrived, and is valid now.
    fn check_token(&self, job: &Job) -> Result<(), ApiError> {
        (job.token_error.clone()).map_or_else(|| self.socket.check_token(), Err)
    }

    /// Returns the result of a job that cannot run because of the token or an earlier failure.
    async fn intercept_job(&mut self, job: &Job) -> Option<Result<String, Error>> {
        let (Operation::Pipeline(request) | Operation::OpenCursor(request)) = &job.operation else {
            return None;
        };
        if job.operation.is_close() {
            return self.failure.as_ref().map(|_| Ok(CLOSE_RESPONSE.to_owned()));
        }
        self.has_transaction_object =
            track_transaction_object(self.has_transaction_object, request);
        let effects = &job.effects;
        if let Err(error) = self.check_token(job).map_err(Error::from) {
            if effects.may_open_transaction()
                || effects.may_modify_connection
                || (effects.statement_count > 0 && self.stream.has_transaction())
            {
                self.abort_transaction(&error);
            }
            return Some(Err(error));
        }
        let failure = self.failure.as_ref()?;
        if failure.recovery == Recovery::BeginOrRollback && effects.starts_with_begin {
            if !self.stream.has_transaction() {
                self.failure = None;
            } else if let Err(error) = self.roll_back().await {
                return Some(Err(error));
            }
            return (self.failure.as_ref()).map(|failure| Err(failure.error.clone()));
        }
        let is_cursor = matches!(job.operation, Operation::OpenCursor(_));
        if let Some(response) = answer_savepoint_rollback(request).filter(|_| !is_cursor) {
            return Some(Ok(encode_response(&response)));
        }
        let Some(response) = answer_rollback(request).filter(|_| !is_cursor) else {
            let error = failure.error.clone();
            self.allow_begin_after_commit(effects);
            return Some(Err(error));
        };
        if !matches!(request, StreamRequest::Describe(_))
            && let Err(error) = self.run_client_rollback().await
        {
            return Some(Err(error));
        }
        Some(Ok(encode_response(&response)))
    }

    /// Like `roll_back`, but the later statements of a transaction object fail, as they would autocommit.
    async fn run_client_rollback(&mut self) -> Result<(), Error> {
        self.roll_back().await?;
        if self.has_transaction_object {
            let message = "the statement was not run, because its transaction was rolled back";
            self.failure.get_or_insert(Failure {
                error: Error::new("TRANSACTION_CLOSED", message),
                recovery: Recovery::BeginOrRollback,
            });
        }
        Ok(())
    }

    /// Ends the transaction of a stream that has failed, and the failure if its other state is intact.
    async fn roll_back(&mut self) -> Result<(), Error> {
        if self.stream.baton.is_some() {
            let rollback = StreamRequest::Sequence("ROLLBACK".into());
            let result = self.stream.execute(vec![rollback], self.grant).await;
            match result.map(|_| self.stream.has_transaction()) {
                Ok(false) => {}
                Err(error) if self.is_connection_modified && error.code != "STREAM_EXPIRED" => {
                    // The client has ended its transaction, so its next BEGIN repeats this rollback.
                    if let Some(failure) = &mut self.failure {
                        failure.recovery = Recovery::BeginOrRollback;
                    }
                    return Err(error.into());
                }
                Ok(true) => self.stream.close(self.grant).await,
                Err(_) => self.stream.baton = None,
            }
        }
        self.update_drain();
        self.failure = (self.is_connection_modified && self.stream.baton.is_none()).then(|| {
            let message =
                "the stream has lost its pragmas and temporary objects; open a new stream";
            Failure {
                error: Error::new("STREAM_EXPIRED", message),
                recovery: Recovery::Impossible,
            }
        });
        Ok(())
    }

    /// Runs `request`, and in the same pipeline the `close_stream` of `close_responder`. Clients send
    /// the two together. They then take one round trip, and any server can answer a read.
    async fn run_request(
        &mut self,
        request: StreamRequest,
        effects: &StreamEffects,
        mut responder: Responder,
        close_responder: Option<Responder>,
    ) {
        let was_in_transaction = self.stream.has_transaction();
        let rollback_response = (effects.boundaries == [Boundary::End])
            .then(|| answer_rollback(&request))
            .flatten();
        let is_savepoint_rollback = matches!(effects.boundaries[..], [Boundary::RollbackTo(_)]);
        let savepoint_response = (was_in_transaction && is_savepoint_rollback)
            .then(|| answer_savepoint_rollback(&request))
            .flatten();
        let mut requests = vec![request];
        let discarded_state =
            (close_responder.as_ref()).and_then(|_| find_discarded_state(&requests));
        requests.extend(close_responder.as_ref().map(|_| StreamRequest::Close));
        match self.stream.execute(requests, self.grant).await {
            Ok(mut results) => {
                let mut result = results.swap_remove(0);
                self.record_result(was_in_transaction, effects, result.get_error());
                if let Some(state) = discarded_state.filter(|_| result.get_error().is_none()) {
                    result = state.error.into();
                }
                responder.is_in_transaction = self.transaction.is_some();
                responder.reservation = result.reservation.take();
                let result = result.into_result();
                let json = result.as_ref().map(|response| response.get());
                responder.send_result(json).await;
            }
            Err(error) => {
                let error = Error::from(error);
                // After a ROLLBACK, even a failed one, the next BEGIN is not a nested one.
                if rollback_response.is_some() {
                    self.failure.get_or_insert(Failure {
                        error: error.clone(),
                        recovery: Recovery::BeginOrRollback,
                    });
                }
                self.record_failure(error.clone());
                if effects.may_modify_connection {
                    self.require_rollback();
                }
                self.allow_begin_after_commit(effects);
                // A ROLLBACK succeeds on an expired stream, and a ROLLBACK TO on any.
                let response = match rollback_response.filter(|_| error.code == "STREAM_EXPIRED") {
                    Some(response) => self.run_client_rollback().await.map(|()| response),
                    None => savepoint_response.ok_or(error),
                };
                let json = response.map(|response| encode_response(&response));
                responder.send_result(json.as_deref()).await;
            }
        }
        if let Some(responder) = close_responder {
            responder.send_result(Ok(CLOSE_RESPONSE)).await;
        }
    }

    /// Follows a request that has run. Fails the stream if the client expects a transaction that
    /// it does not have. `error` is the request's, if known.
    fn record_result(
        &mut self,
        was_in_transaction: bool,
        effects: &StreamEffects,
        error: Option<&Error>,
    ) {
        self.socket.has_accepted_request.store(true, Relaxed);
        let mut expected = ExpectedTransaction::new(was_in_transaction);
        self.is_connection_modified |= effects.may_modify_connection;
        expected.apply_boundaries(&effects.boundaries);
        self.update_drain();
        // These codes say that the transaction is gone. Some clients send no ROLLBACK after a COMMIT.
        if let Some(error) = error
            && matches!(&*error.code, "TRANSACTION_TIMEOUT" | "TRANSACTION_ABORTED")
            && self.stream.has_transaction()
            && is_lone_end(effects)
        {
            self.transaction = None;
            self.failure = Some(Failure {
                error: error.clone(),
                recovery: Recovery::BeginOrRollback,
            });
        }
        if !self.stream.has_transaction() && expected.is_opened() {
            let step_error = Error::new("SQLITE_ERROR", "a batch did not open its transaction");
            self.abort_transaction(error.unwrap_or(&step_error));
        }
    }

    /// Makes a shutdown wait for the stream while that has a transaction.
    fn update_drain(&mut self) {
        let (transaction, drain) = (self.transaction.take(), &self.socket.drain);
        let track_transaction = || drain.track_transaction(self.job_arrived_at);
        self.transaction =
            (self.stream.has_transaction()).then(|| transaction.unwrap_or_else(track_transaction));
    }

    /// Keeps an idle stream from expiring, unless it is in a transaction. Ignores errors: if the
    /// stream is lost, its next request reports that.
    async fn send_keepalive(&mut self) {
        let grant = self.socket.latest_grant.lock().unwrap_or(self.grant);
        if self.transaction.is_none()
            && !(self.failure.is_some() && self.stream.has_transaction())
            && self.stream.baton.is_some()
        {
            _ = (self
                .stream
                .execute(vec![StreamRequest::GetAutocommit], grant))
            .await;
        }
    }

    async fn open_cursor(
        &mut self,
        request: StreamRequest,
        effects: &StreamEffects,
    ) -> Result<String, Error> {
        let (started_at, was_in_transaction) = (Instant::now(), self.stream.has_transaction());
        let result = self.stream.open_cursor(request, self.grant).await;
        let result = result.map_err(Error::from);
        self.cursor = Some(result.inspect_err(|error| self.record_failure(error.clone()))?);
        self.grant_checked_at = Some(started_at);
        self.unfinished_cursor = Some(self.socket.drain.track_transaction(self.job_arrived_at));
        self.record_result(was_in_transaction, effects, None);
        Ok(r#"{"type":"open_cursor"}"#.to_owned())
    }

    /// Fails if the token was no longer valid when `job` arrived. Only the backend knows of revocations.
    async fn check_revocation(&mut self, job: &Job) -> Result<(), ApiError> {
        self.check_token(job)?;
        let BackendStream {
            backend, tenant, ..
        } = &self.stream;
        if backend.may_refuse_grant(self.grant) && self.grant_checked_at < Some(job.arrived_at) {
            let started_at = Instant::now();
            backend.send_token_probe(tenant, self.grant).await?;
            self.grant_checked_at = Some(started_at);
        }
        Ok(())
    }

    async fn fetch_cursor(
        &mut self,
        max_count: usize,
        authorization: Result<(), ApiError>,
    ) -> Result<(String, Option<Reservation>), Error> {
        let Some(Cursor {
            lines: cursor,
            commit_state,
            ..
        }) = &mut self.cursor
        else {
            authorization?;
            return Err(Error::new("CURSOR_NOT_OPEN", "the cursor has failed"));
        };
        authorization.map_err(|error| LostResult::new(error.into()).into_error(*commit_state))?;
        let convert_io_error = |error| report_spool_error(error).into_error(*commit_state);
        let mut entries = String::new();
        for _ in 0..max_count {
            if entries.len() >= FETCH_BYTES
                || cursor
                    .read_line(&mut entries)
                    .await
                    .map_err(convert_io_error)?
                    == 0
            {
                break;
            }
        }
        let entries = entries.trim_end().replace('\n', ",");
        let is_done = cursor
            .fill_buf()
            .await
            .map_err(convert_io_error)?
            .is_empty();
        self.unfinished_cursor.take_if(|_| is_done);
        let buffers = &self.stream.backend.buffers;
        let reservation = buffers.reserve_if_large(&self.stream.tenant, entries.len());
        let reservation = reservation
            .map_err(|error| LostResult::new(error.into()).into_error(*commit_state))
            // A later fetch must not skip these entries.
            .inspect_err(|_| self.cursor = None)?;
        let response =
            format!(r#"{{"type":"fetch_cursor","entries":[{entries}],"done":{is_done}}}"#);
        Ok((response, reservation))
    }

    /// Makes later requests fail, because one that they may depend on has failed with `cause`.
    fn abort_transaction(&mut self, cause: &Error) {
        let message = format!(
            "the statement was not run, because an earlier one of its stream failed; send ROLLBACK. The cause: {cause}"
        );
        self.record_failure(Error::new("TRANSACTION_ABORTED", message));
    }

    /// Lets a BEGIN end the failure, if the failed request with `effects` only ends a transaction.
    fn allow_begin_after_commit(&mut self, effects: &StreamEffects) {
        if let Some(failure) = &mut self.failure
            && failure.recovery == Recovery::RollbackUntilCommit
            && is_lone_end(effects)
        {
            failure.recovery = Recovery::BeginOrRollback;
        }
    }

    /// Keeps a BEGIN from ending the failure, as it may have been sent to follow a pragma that was lost.
    fn require_rollback(&mut self) {
        if let Some(failure) = &mut self.failure
            && failure.recovery != Recovery::Impossible
        {
            failure.recovery = Recovery::Rollback;
        }
    }

    fn record_failure(&mut self, error: Error) {
        self.transaction = None;
        let recovery = match self.stream.has_transaction() {
            // After any other error, a BEGIN may be a nested one that continues the transaction.
            true if error.code == "STREAM_EXPIRED" => Recovery::RollbackUntilCommit,
            true => Recovery::Rollback,
            false => Recovery::BeginOrRollback,
        };
        self.failure.get_or_insert(Failure { error, recovery });
    }
}

fn is_lone_end(effects: &StreamEffects) -> bool {
    effects.statement_count == 1 && effects.boundaries == [Boundary::End]
}

fn encode_response(response: &StreamResponse) -> String {
    serde_json::to_string(response).expect("a response is valid JSON")
}
