//! The task that runs the requests of one WebSocket stream, in order, as backend pipelines.

use std::time::Duration;

use pagefill_cluster::Grant;
use pagefill_hrana::{Access, Batch, Error, StreamRequest, StreamResponse};
use tokio::io::AsyncBufReadExt;
use tokio::sync::mpsc;

use super::create_internal_error;
use super::stream::{BackendStream, CursorLines, RawResult};
use super::websocket::{Responder, convert_error};
use crate::ApiError;

/// Shorter than the time after which the backend expires an idle stream.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(3);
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
pub(super) async fn serve_stream(stream: BackendStream, mut jobs: mpsc::UnboundedReceiver<Job>) {
    let mut task = StreamTask {
        stream,
        cursor: None,
        is_autocommit: true,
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
    if task.stream.baton.is_some() {
        // If this fails, the backend expires the stream.
        let _ = task.stream.execute(vec![StreamRequest::Close], grant).await;
    }
}

struct StreamTask {
    stream: BackendStream,
    cursor: Option<CursorLines>,
    is_autocommit: bool,
    /// Once a pipeline has failed, so does every later request: otherwise the rest of a lost
    /// transaction could run in autocommit mode.
    failure: Option<Error>,
}

impl StreamTask {
    async fn run_pipeline(&mut self, pipeline: Vec<(StreamRequest, Responder)>, grant: Grant) {
        let (mut requests, mut responders): (Vec<_>, Vec<_>) = pipeline.into_iter().unzip();
        let close_responder = match requests.last() {
            None => return,
            Some(StreamRequest::Close) => responders.pop(),
            Some(_) => {
                requests.push(StreamRequest::GetAutocommit);
                None
            }
        };
        // Closing an unused stream needs no backend call.
        if self.failure.is_none() && (!responders.is_empty() || self.stream.baton.is_some()) {
            match self.stream.execute(requests, grant).await {
                Ok(mut results) => {
                    self.is_autocommit = is_autocommit(results.pop());
                    for (responder, result) in responders.drain(..).zip(results) {
                        responder
                            .send_result(
                                result.into_result().as_ref().map(|response| response.get()),
                            )
                            .await;
                    }
                }
                Err(error) => drop(self.record_failure(error)),
            }
        }
        if let Some(error) = &self.failure {
            for responder in responders {
                responder.send_result(Err(error)).await;
            }
        }
        if let Some(responder) = close_responder {
            responder
                .send_result(Ok(r#"{"type":"close_stream"}"#))
                .await;
        }
    }

    /// Keeps an idle stream from expiring, unless it is in a transaction. Ignores errors: if the
    /// stream is lost, its next request reports that.
    async fn send_keepalive(&mut self, grant: Grant) {
        if self.is_autocommit
            && self.failure.is_none()
            && self.stream.baton.is_some()
            && let Ok(mut results) = self
                .stream
                .execute(vec![StreamRequest::GetAutocommit], grant)
                .await
        {
            self.is_autocommit = is_autocommit(results.pop());
        }
    }

    async fn open_cursor(&mut self, batch: Batch, grant: Grant) -> Result<String, Error> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let result = self.stream.open_cursor(batch, grant).await;
        self.cursor = Some(result.map_err(|error| self.record_failure(error))?);
        // The batch may have ended a transaction. The next keepalive finds out.
        self.is_autocommit = true;
        Ok(r#"{"type":"open_cursor"}"#.to_owned())
    }

    async fn fetch_cursor(&mut self, max_count: usize) -> Result<String, Error> {
        let cursor = self
            .cursor
            .as_mut()
            .ok_or_else(|| Error::new("CURSOR_NOT_OPEN", "the cursor failed to open"))?;
        let convert_io_error = |error| convert_error(create_internal_error(error));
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

    fn record_failure(&mut self, error: ApiError) -> Error {
        self.failure.insert(convert_error(error)).clone()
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
