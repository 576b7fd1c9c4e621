//! A client of one backend stream, which keeps track of its baton.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use axum::http::StatusCode;
use pagefill_cluster::Grant;
use pagefill_format::TenantName;
use pagefill_hrana::{CommitState, CursorChunk, Error, LostResult, PipelineRequest, StreamRequest};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::AsyncBufRead;

use super::cursor_file::CursorFile;
use crate::{ApiError, Backend, ErrorKind, RequestError};

/// A cursor's entries, one JSON object on each line.
type CursorLines = Box<dyn AsyncBufRead + Send + Unpin>;

pub(super) struct Cursor {
    pub lines: CursorLines,
    pub commit_state: CommitState,
}

/// A `StreamResult` whose rows are left encoded.
#[derive(Deserialize)]
pub(super) struct RawResult {
    response: Option<Box<RawValue>>,
    error: Option<Error>,
}

impl From<Error> for RawResult {
    fn from(error: Error) -> Self {
        Self {
            response: None,
            error: Some(error),
        }
    }
}

impl RawResult {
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
    pub backend: Arc<dyn Backend>,
    pub tenant: TenantName,
    pub baton: Option<String>,
}

impl BackendStream {
    pub async fn execute(
        &mut self,
        requests: Vec<StreamRequest>,
        grant: Grant,
    ) -> Result<Vec<RawResult>, ApiError> {
        let request = PipelineRequest {
            baton: self.baton.clone(),
            requests,
        };
        let json = self.backend.execute(&self.tenant, request, grant).await?;
        let response: RawResponse =
            serde_json::from_slice(&json).map_err(report_invalid_response)?;
        self.baton = response.baton;
        Ok(response.results)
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
        let chunk = self.fetch_chunk(request, grant).await?;
        let commit_state = chunk.commit_state;
        match self.collect_chunks(chunk, grant).await {
            Ok(lines) => Ok(Cursor {
                lines,
                commit_state,
            }),
            Err(lost) => {
                // The client never gets the stream's new baton, so it could not end a transaction.
                self.close(grant).await;
                Err(convert_cursor_error(lost.into_error(commit_state)))
            }
        }
    }

    async fn collect_chunks(
        &mut self,
        mut chunk: CursorChunk,
        grant: Grant,
    ) -> Result<CursorLines, LostResult> {
        if chunk.is_last {
            return Ok(Box::new(io::Cursor::new(chunk.lines)));
        }
        let file = CursorFile::create(&self.tenant).await;
        let mut file = file.map_err(report_spool_error)?;
        loop {
            file.append(chunk.lines).await.map_err(report_spool_error)?;
            if chunk.is_last {
                return Ok(Box::new(file.into_reader()));
            }
            let next_chunk = self.fetch_chunk(StreamRequest::ReadSpool, grant).await;
            chunk = next_chunk.map_err(|error| LostResult::new(error.into()))?;
        }
    }

    async fn fetch_chunk(
        &mut self,
        request: StreamRequest,
        grant: Grant,
    ) -> Result<CursorChunk, ApiError> {
        let result = self.execute(vec![request], grant).await?.pop();
        let result = result.ok_or_else(|| report_invalid_response("it has no result"))?;
        let response = result.into_result().map_err(convert_cursor_error)?;
        serde_json::from_str(response.get()).map_err(report_invalid_response)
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
    ApiError::from(RequestError {
        kind: ErrorKind::OutcomeUnknown,
        message: format!("the response of the tenant's server is invalid: {cause}"),
    })
}

fn convert_cursor_error(error: Error) -> ApiError {
    let kind = match error.code.as_str() {
        "OUTCOME_UNKNOWN" => ErrorKind::OutcomeUnknown,
        "STREAM_EXPIRED" => ErrorKind::StreamExpired,
        "OVERLOADED" => ErrorKind::Overloaded,
        "UNAVAILABLE" => ErrorKind::Unavailable,
        _ => return ApiError::new(StatusCode::BAD_REQUEST, "CURSOR_FAILED", error.message),
    };
    let message = error.message;
    RequestError { kind, message }.into()
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        Self::new(error.code, error.message)
    }
}
