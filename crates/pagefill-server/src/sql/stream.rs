//! A client of one backend stream, which keeps track of its baton.

use std::io::Cursor;
use std::sync::Arc;

use axum::http::StatusCode;
use pagefill_cluster::Grant;
use pagefill_format::TenantName;
use pagefill_hrana::{Batch, CursorChunk, PipelineRequest, StreamRequest, TemporarySpace};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::fs::File;
use tokio::io::{AsyncBufRead, AsyncSeekExt, AsyncWriteExt, BufReader};
use tokio_util::io::InspectReader;

use super::create_internal_error;
use crate::{ApiError, Backend};

/// A cursor's entries, one JSON object on each line.
pub(super) type CursorLines = Box<dyn AsyncBufRead + Send + Unpin>;

/// A `StreamResult` whose rows are left encoded.
#[derive(Deserialize)]
pub(super) struct RawResult {
    response: Option<Box<RawValue>>,
    error: Option<pagefill_hrana::Error>,
}

impl RawResult {
    pub fn into_result(self) -> Result<Box<RawValue>, pagefill_hrana::Error> {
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
        let response: RawResponse = serde_json::from_slice(&json).map_err(create_internal_error)?;
        self.baton = response.baton;
        Ok(response.results)
    }

    /// Runs `batch` and collects its entries, in an unlinked file if they exceed one chunk.
    ///
    /// All chunks are fetched first, because an HTTP cursor starts with the stream's final baton,
    /// and so that a slow client holds nothing on the tenant's owner.
    pub async fn open_cursor(
        &mut self,
        batch: Batch,
        grant: Grant,
    ) -> Result<CursorLines, ApiError> {
        let mut chunk = self
            .fetch_chunk(StreamRequest::SpoolBatch { batch }, grant)
            .await?;
        if chunk.is_last {
            return Ok(Box::new(Cursor::new(chunk.lines)));
        }
        let convert_error =
            |error| create_internal_error(format!("cannot spool the cursor: {error}"));
        let mut file = File::from_std(tempfile::tempfile().map_err(convert_error)?);
        let (mut space, mut length) = (TemporarySpace::default(), 0);
        loop {
            length += chunk.lines.len() as u64;
            space
                .extend_to(length)
                .map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, "CURSOR_FAILED", error))?;
            file.write_all(chunk.lines.as_bytes())
                .await
                .map_err(convert_error)?;
            if chunk.is_last {
                file.flush().await.map_err(convert_error)?;
                file.rewind().await.map_err(convert_error)?;
                // The closure holds the space for as long as the reader holds the file.
                let file = InspectReader::new(file, move |_| _ = &space);
                return Ok(Box::new(BufReader::with_capacity(256 << 10, file)));
            }
            chunk = self.fetch_chunk(StreamRequest::ReadSpool, grant).await?;
        }
    }

    async fn fetch_chunk(
        &mut self,
        request: StreamRequest,
        grant: Grant,
    ) -> Result<CursorChunk, ApiError> {
        let result = self.execute(vec![request], grant).await?.pop();
        match result
            .ok_or_else(|| create_internal_error("the pipeline returned no result"))?
            .into_result()
        {
            Ok(response) => serde_json::from_str(response.get()).map_err(create_internal_error),
            Err(error) => Err(ApiError::new(
                StatusCode::BAD_REQUEST,
                "CURSOR_FAILED",
                error,
            )),
        }
    }
}
