//! Reads a request's body within a limit on its size.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::TryStreamExt;
use hyper::body::{Frame, SizeHint};
use tokio::time::timeout;

use crate::ApiError;
use crate::sql::BodyBudget;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns `None` at the end of the body. One that is cut short is an error.
pub(crate) async fn read_chunk(chunks: &mut BodyDataStream) -> Result<Option<Bytes>, ApiError> {
    chunks.try_next().await.map_err(|error| {
        let message = format!("cannot read the request body: {error}");
        match error.into_inner().downcast::<io::Error>() {
            Ok(error) if error.kind() == io::ErrorKind::TimedOut => {
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "REQUEST_TIMEOUT", message)
            }
            _ => ApiError::invalid_request(message),
        }
    })
}

/// Reads and drops up to `max_bytes` of the body of a refused request. A socket that is closed with
/// unread bytes is reset, and its client could not tell the refusal from a lost response.
pub(crate) async fn discard_chunks(chunks: &mut BodyDataStream, max_bytes: usize) {
    let discard = async {
        let mut byte_count = 0;
        while byte_count <= max_bytes
            && let Ok(Some(chunk)) = chunks.try_next().await
        {
            byte_count += chunk.len();
        }
    };
    _ = timeout(DISCARD_TIMEOUT, discard).await;
}

/// A body whose unread part goes to `discard_chunks` when it is dropped, without delaying the response.
pub(crate) struct LingeringBody(pub Body);

impl HttpBody for LingeringBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for LingeringBody {
    fn drop(&mut self) {
        if !self.0.is_end_stream() {
            let mut chunks = std::mem::take(&mut self.0).into_data_stream();
            tokio::spawn(async move { discard_chunks(&mut chunks, usize::MAX).await });
        }
    }
}

/// Extends `budget` to the length of the body so far, whenever that grows.
///
/// This takes as long as the client chooses, so the caller must check its token again afterwards.
pub(crate) async fn read_body(
    body: Body,
    max_bytes: usize,
    mut budget: Option<&mut BodyBudget<'_>>,
) -> Result<Bytes, ApiError> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    loop {
        let Some(chunk) = read_chunk(&mut chunks).await? else {
            return Ok(bytes.into());
        };
        if bytes.len() + chunk.len() > max_bytes {
            return Err(ApiError::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "REQUEST_TOO_LARGE",
                format!("the request body exceeds {max_bytes} bytes"),
            ));
        }
        if let Some(budget) = &mut budget
            && let Err(error) = budget.extend_to(bytes.len() + chunk.len()).await
        {
            drop(bytes);
            budget.reservations.clear();
            discard_chunks(&mut chunks, max_bytes).await;
            return Err(error);
        }
        bytes.extend_from_slice(&chunk);
    }
}
