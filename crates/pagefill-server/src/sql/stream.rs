//! A client of one backend stream, which keeps track of its baton.

use std::fmt::Display;
use std::io;

use axum::http::StatusCode;
use pagefill_cluster::{Baton, Grant, IdempotencyKey};
use pagefill_format::TenantName;
use pagefill_hrana::{CommitState, CursorChunk, Error, PipelineRequest, StreamRequest};
use pagefill_sql::LostResult;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::AsyncBufRead;

use super::cursor_file::CursorFile;
use super::{BufferedBackend, Upstream};
use crate::buffer_budget::{Reservation, attach_reservation};
use crate::{ApiError, ErrorKind};

/// A cursor that has committed nothing runs this often if its stream is lost between its chunks.
const MAX_CURSOR_RUN_COUNT: usize = 3;

/// A cursor's entries, one JSON object on each line.
type CursorLines = Box<dyn AsyncBufRead + Send + Unpin>;

pub(super) struct Cursor {
    pub lines: CursorLines,
    pub byte_count: u64,
    pub commit_state: CommitState,
}

/// A `StreamResult` whose rows are left encoded.
#[derive(Deserialize)]
pub(super) struct RawResult {
    response: Option<Box<RawValue>>,
    error: Option<Error>,
    /// Covers the whole pipeline's response.
    #[serde(skip)]
    pub reservation: Option<Reservation>,
}

impl From<Error> for RawResult {
    fn from(error: Error) -> Self {
        Self {
            response: None,
            error: Some(error),
            reservation: None,
        }
    }
}

impl RawResult {
    pub fn get_error(&self) -> Option<&Error> {
        self.error.as_ref()
    }

    pub fn into_result(self) -> Result<Box<RawValue>, Error> {
        self.error
            .map_or(Ok(self.response.unwrap_or_default()), Err)
    }
}

#[derive(Deserialize)]
struct RawResponse {
    baton: Option<String>,
    results: Vec<RawResult>,
}

pub(super) struct BackendStream {
    pub backend: BufferedBackend,
    pub tenant: TenantName,
    pub baton: Option<String>,
}

impl BackendStream {
    pub async fn execute(
        &mut self,
        requests: Vec<StreamRequest>,
        grant: Grant,
    ) -> Result<Vec<RawResult>, ApiError> {
        self.execute_with_key(requests, grant, None).await
    }

    async fn execute_with_key(
        &mut self,
        requests: Vec<StreamRequest>,
        grant: Grant,
        key: Option<IdempotencyKey>,
    ) -> Result<Vec<RawResult>, ApiError> {
        let request = PipelineRequest {
            baton: self.baton.clone(),
            requests,
        };
        let (json, reservation) = self
            .backend
            .execute(&self.tenant, request, grant, key, None)
            .await?;
        let mut response: RawResponse =
            serde_json::from_slice(&json).map_err(report_invalid_response)?;
        self.baton = response.baton;
        for result in &mut response.results {
            result.reservation = reservation.clone();
        }
        Ok(response.results)
    }

    /// Returns whether a transaction was open after the latest request that was answered.
    pub fn has_transaction(&self) -> bool {
        self.baton.as_deref().is_some_and(Baton::has_transaction)
    }

    /// Closes the stream. If that fails, the backend expires it.
    pub async fn close(&mut self, grant: Grant) {
        if self.baton.is_some() {
            _ = self.execute(vec![StreamRequest::Close], grant).await;
            self.baton = None;
        }
    }

    /// Runs `request`, which spools, and collects its lines, in an unlinked file if they exceed one chunk.
    ///
    /// All chunks are fetched first, because an HTTP cursor starts with the stream's final baton,
    /// and so that a slow client holds nothing on the tenant's owner.
    pub async fn open_cursor(
        &mut self,
        request: StreamRequest,
        grant: Grant,
    ) -> Result<Cursor, ApiError> {
        self.open_keyed_cursor(request, grant, None).await
    }

    /// Like `open_cursor`. The record of `key` has the first chunk, and only one copy gets the others.
    pub async fn open_keyed_cursor(
        &mut self,
        request: StreamRequest,
        grant: Grant,
        key: Option<IdempotencyKey>,
    ) -> Result<Cursor, ApiError> {
        if let Upstream::Proxy(proxy, sender) = &self.backend.upstream {
            let (baton, mut sender) = (self.baton.clone(), sender.lock().clone());
            sender.deadline = grant.deadline;
            let batch = match request {
                StreamRequest::SpoolBatch { batch } => Some(batch),
                _ => None,
            };
            let response = Box::pin(proxy.send_cursor(&self.tenant, baton, batch, &sender)).await?;
            self.baton = response.baton;
            return Ok(Cursor {
                byte_count: response.content.len() as u64,
                lines: Box::new(io::Cursor::new(response.content)),
                commit_state: match response.may_have_committed {
                    true => CommitState::Committed,
                    false => CommitState::NotCommitted,
                },
            });
        }
        let (initial_baton, mut run_count) = (self.baton.clone(), 0);
        loop {
            let (chunk, reservation) = self.fetch_chunk(request.clone(), grant, key).await?;
            let commit_state = chunk.commit_state;
            let error = match self.collect_chunks(chunk, reservation, grant).await {
                Ok(cursor) => return Ok(cursor),
                Err(lost) => lost.into_error(commit_state),
            };
            // The client never gets the stream's new baton, so it could not end a transaction.
            self.close(grant).await;
            // Another run would get the same outcome, and `STREAM_EXPIRED` would speak for all copies.
            if key.is_some() && commit_state != CommitState::Committed {
                return Err(ApiError::new(
                    StatusCode::BAD_REQUEST,
                    "CURSOR_FAILED",
                    error.message,
                ));
            }
            run_count += 1;
            let is_stream_lost = matches!(&*error.code, "STREAM_EXPIRED" | "OUTCOME_UNKNOWN");
            // A baton that names state on the owner is valid once, so such a stream stays expired.
            self.baton = initial_baton.clone();
            if !is_stream_lost
                || commit_state == CommitState::Committed
                || run_count == MAX_CURSOR_RUN_COUNT
            {
                return Err(convert_cursor_error(error, key.is_some()));
            }
        }
    }

    async fn collect_chunks(
        &mut self,
        mut chunk: CursorChunk,
        reservation: Option<Reservation>,
        grant: Grant,
    ) -> Result<Cursor, LostResult> {
        let (commit_state, mut byte_count) = (chunk.commit_state, chunk.lines.len() as u64);
        let lines: CursorLines = if chunk.is_last {
            Box::new(io::Cursor::new(attach_reservation(
                chunk.lines.into(),
                reservation,
            )))
        } else {
            drop(reservation);
            let file = CursorFile::create(&self.tenant).await;
            let mut file = file.map_err(report_spool_error)?;
            loop {
                file.append(chunk.lines).await.map_err(report_spool_error)?;
                if chunk.is_last {
                    break Box::new(file.into_reader());
                }
                let next_chunk = self
                    .fetch_chunk(StreamRequest::ReadSpool, grant, None)
                    .await;
                (chunk, _) = next_chunk.map_err(|error| LostResult::new(error.into()))?;
                byte_count += chunk.lines.len() as u64;
            }
        };
        Ok(Cursor {
            lines,
            byte_count,
            commit_state,
        })
    }

    async fn fetch_chunk(
        &mut self,
        request: StreamRequest,
        grant: Grant,
        key: Option<IdempotencyKey>,
    ) -> Result<(CursorChunk, Option<Reservation>), ApiError> {
        let result = self
            .execute_with_key(vec![request], grant, key)
            .await?
            .pop();
        let mut result = result.ok_or_else(|| report_invalid_response("it has no result"))?;
        let reservation = result.reservation.take();
        let response = result
            .into_result()
            .map_err(|error| convert_cursor_error(error, key.is_some()))?;
        let chunk = serde_json::from_str(response.get()).map_err(report_invalid_response)?;
        Ok((chunk, reservation))
    }
}

pub(super) fn report_spool_error(error: io::Error) -> LostResult {
    LostResult::new(Error::new(
        "CURSOR_FAILED",
        format!("cannot spool the cursor: {error}"),
    ))
}

/// The backend has run the request, so this error cannot say that it was not applied.
pub(super) fn report_invalid_response(cause: impl Display) -> ApiError {
    ApiError::from(ErrorKind::OutcomeUnknown.with_message(format!(
        "the response of the tenant's server is invalid: {cause}"
    )))
}

/// With `has_key`, `error` follows from the outcome that is recorded for all copies.
fn convert_cursor_error(error: Error, has_key: bool) -> ApiError {
    let kind = match error.code.as_str() {
        "OUTCOME_UNKNOWN" => ErrorKind::OutcomeUnknown,
        "STREAM_EXPIRED" => ErrorKind::StreamExpired,
        "OVERLOADED" => ErrorKind::Overloaded,
        "UNAVAILABLE" => ErrorKind::Unavailable,
        _ => return ApiError::new(StatusCode::BAD_REQUEST, "CURSOR_FAILED", error.message),
    };
    ApiError {
        is_final: has_key && kind == ErrorKind::OutcomeUnknown,
        ..kind.with_message(error.message).into()
    }
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        Self::new(error.code, error.message)
    }
}
