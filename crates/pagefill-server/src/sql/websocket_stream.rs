//! The task that runs the requests of one WebSocket stream, in order, as backend pipelines.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pagefill_cluster::Grant;
use pagefill_hrana::{
    Access, Batch, Error, StreamRequest, StreamResponse, answer_rollback, find_discarded_state,
};
use tokio::io::AsyncBufReadExt;
use tokio::sync::mpsc;

use super::stream::{BackendStream, Cursor, RawResult, report_spool_error};
use super::websocket::Responder;

/// Shorter than the time after which the backend expires an idle stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// How long a statement that only sets up its stream waits for a `close_stream` that was sent with it.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);
const CLOSE_RESPONSE: &str = r#"{"type":"close_stream"}"#;
const MAX_PIPELINE_LENGTH: usize = 64;
/// A `fetch_cursor` response ends with the entry that reaches this size.
const FETCH_BYTES: usize = 1 << 20;

pub(super) enum Operation {
    Pipeline(StreamRequest),
    OpenCursor(Batch),
    FetchCursor { max_count: usize },
    CloseCursor,
}

pub(super) struct Job {
    pub operation: Operation,
    pub grant: Grant,
    pub responder: Responder,
}

/// Runs `jobs` until their sender is dropped, and then closes the stream.
/// Holds a strong reference to `transactions` while a transaction is open.
pub(super) async fn serve_stream(
    stream: BackendStream,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    transactions: Weak<()>,
) {
    let mut task = StreamTask {
        stream,
        cursor: None,
        transactions,
        transaction: None,
        failure: None,
    };
    let mut grant = Grant::from(Access::ReadOnly);
    let mut queued_jobs = Vec::new();
    loop {
        match tokio::time::timeout(
            KEEPALIVE_INTERVAL,
            jobs.recv_many(&mut queued_jobs, MAX_PIPELINE_LENGTH),
        )
        .await
        {
            Ok(0) => break,
            Ok(_) => {}
            Err(_) => task.send_keepalive(grant).await,
        }
        if let [
            Job {
                operation: Operation::Pipeline(request),
                ..
            },
        ] = &queued_jobs[..]
            && is_setting(request)
        {
            let receive = jobs.recv_many(&mut queued_jobs, MAX_PIPELINE_LENGTH);
            _ = tokio::time::timeout(CLOSE_TIMEOUT, receive).await;
        }
        // Clients send a statement and `close_stream` together. In one pipeline they take one
        // round trip, and any server can answer a read.
        let mut pipeline = Vec::new();
        for job in queued_jobs.drain(..) {
            if job.grant != grant || !matches!(job.operation, Operation::Pipeline(_)) {
                task.run_pipeline(std::mem::take(&mut pipeline), grant)
                    .await;
                grant = job.grant;
            }
            let result = match job.operation {
                Operation::Pipeline(request) => {
                    pipeline.push((request, job.responder));
                    continue;
                }
                Operation::OpenCursor(batch) => task.open_cursor(batch, grant).await,
                Operation::FetchCursor { max_count } => task.fetch_cursor(max_count).await,
                Operation::CloseCursor => {
                    task.cursor = None;
                    Ok(r#"{"type":"close_cursor"}"#.to_owned())
                }
            };
            job.responder.send_result(result.as_deref()).await;
        }
        task.run_pipeline(pipeline, grant).await;
    }
    task.stream.close(grant).await;
}

/// A BEGIN does not wait, as that would delay every transaction.
fn is_setting(request: &StreamRequest) -> bool {
    find_discarded_state(std::slice::from_ref(request)).is_some_and(|state| state.is_setting)
}

struct StreamTask {
    stream: BackendStream,
    cursor: Option<Cursor>,
    transactions: Weak<()>,
    transaction: Option<Arc<()>>,
    /// Once a pipeline has failed, so does every later request until ROLLBACK: otherwise the rest
    /// of a lost transaction could run in autocommit mode.
    failure: Option<Error>,
}

impl StreamTask {
    async fn run_pipeline(&mut self, pipeline: Vec<(StreamRequest, Responder)>, grant: Grant) {
        let mut pipeline = pipeline.into_iter();
        while let Some(error) = &self.failure
            && let Some((request, responder)) = pipeline.next()
        {
            if request == StreamRequest::Close {
                responder.send_result(Ok(CLOSE_RESPONSE)).await;
            } else if let Some(response) = answer_rollback(&request) {
                if !matches!(request, StreamRequest::Describe(_)) {
                    self.stream.close(grant).await;
                    self.failure = None;
                }
                let json = serde_json::to_string(&response).expect("a response is valid JSON");
                responder.send_result(Ok(&json)).await;
            } else {
                responder.send_result(Err(error)).await;
            }
        }
        let (mut requests, mut responders): (Vec<_>, Vec<_>) = pipeline.unzip();
        let (close_responder, discarded_state) = match &requests[..] {
            [] => return,
            [requests @ .., StreamRequest::Close] => {
                (responders.pop(), find_discarded_state(requests))
            }
            _ => {
                requests.push(StreamRequest::GetAutocommit);
                (None, None)
            }
        };
        // Closing an unused stream needs no backend call.
        if !responders.is_empty() || self.stream.baton.is_some() {
            let results = match self.stream.execute(requests, grant).await {
                Ok(mut results) => {
                    self.set_autocommit(close_responder.is_some() || is_autocommit(results.pop()));
                    if let Some(state) = discarded_state {
                        results[state.request_index] = state.error.into();
                    }
                    results
                }
                Err(error) => {
                    let error = self.record_failure(error.into());
                    responders.iter().map(|_| error.clone().into()).collect()
                }
            };
            for (responder, result) in responders.into_iter().zip(results) {
                let result = result.into_result();
                let json = result.as_ref().map(|response| response.get());
                responder.send_result(json).await;
            }
        }
        if let Some(responder) = close_responder {
            responder.send_result(Ok(CLOSE_RESPONSE)).await;
        }
    }

    fn set_autocommit(&mut self, is_autocommit: bool) {
        self.transaction = self.transactions.upgrade().filter(|_| !is_autocommit);
    }

    /// Keeps an idle stream from expiring, unless it is in a transaction. Ignores errors: if the
    /// stream is lost, its next request reports that.
    async fn send_keepalive(&mut self, grant: Grant) {
        if self.transaction.is_none()
            && self.failure.is_none()
            && self.stream.baton.is_some()
            && let Ok(mut results) = self
                .stream
                .execute(vec![StreamRequest::GetAutocommit], grant)
                .await
        {
            self.set_autocommit(is_autocommit(results.pop()));
        }
    }

    async fn open_cursor(&mut self, batch: Batch, grant: Grant) -> Result<String, Error> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let result = self
            .stream
            .open_cursor(StreamRequest::SpoolBatch { batch }, grant)
            .await;
        self.cursor = Some(result.map_err(|error| self.record_failure(error.into()))?);
        // The batch may have ended a transaction. The next keepalive finds out.
        self.set_autocommit(true);
        Ok(r#"{"type":"open_cursor"}"#.to_owned())
    }

    async fn fetch_cursor(&mut self, max_count: usize) -> Result<String, Error> {
        let Cursor {
            lines: cursor,
            commit_state,
        } = self
            .cursor
            .as_mut()
            .ok_or_else(|| Error::new("CURSOR_NOT_OPEN", "the cursor failed to open"))?;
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
        Ok(format!(
            r#"{{"type":"fetch_cursor","entries":[{entries}],"done":{is_done}}}"#
        ))
    }

    fn record_failure(&mut self, error: Error) -> Error {
        self.set_autocommit(true);
        self.failure.insert(error).clone()
    }
}

/// Returns whether `result` is that of `get_autocommit` outside a transaction.
fn is_autocommit(result: Option<RawResult>) -> bool {
    let response =
        result.and_then(|result| serde_json::from_str(result.into_result().ok()?.get()).ok());
    response
        == Some(StreamResponse::GetAutocommit {
            is_autocommit: true,
        })
}
