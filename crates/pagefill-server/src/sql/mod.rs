//! The Hrana endpoints, over HTTP and WebSocket.

mod http;
mod stream;
mod tenant;
#[cfg(test)]
mod tests;
mod websocket;
mod websocket_router;
mod websocket_stream;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::{any, get, post};
use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::{ApiError, AppState};

/// The limit on an HTTP request body and on a WebSocket message.
const MAX_REQUEST_BYTES: usize = 32 << 20;
/// Parsing more than this would delay the other tasks of an async worker thread.
const MAX_INLINE_PARSE_BYTES: usize = 256 << 10;

pub(crate) fn build_router() -> Router<AppState> {
    let endpoints = Router::new()
        .route("/v2", get(|| async { "Hrana 2 is supported\n" }))
        .route("/v3", get(|| async { "Hrana 3 is supported\n" }))
        .route("/v2/pipeline", post(http::serve_pipeline))
        .route("/v3/pipeline", post(http::serve_pipeline))
        .route("/v3/cursor", post(http::serve_cursor))
        .route("/v3-protobuf", any(reject_protobuf))
        .route("/v3-protobuf/{*endpoint}", any(reject_protobuf));
    Router::new()
        .nest("/t/{tenant}", endpoints.clone())
        .merge(endpoints)
        .route("/t/{tenant}", get(websocket::accept_upgrade))
        .route("/t/{tenant}/", get(websocket::accept_upgrade))
        .route("/ws", get(websocket::accept_upgrade))
        .route("/t/v2/pipeline", post(tenant::reject_missing_slash))
        .route("/t/v3/pipeline", post(tenant::reject_missing_slash))
        .route("/t/v3/cursor", post(tenant::reject_missing_slash))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

/// Clients that probe for Protobuf fall back to JSON on this status.
async fn reject_protobuf() -> ApiError {
    let message = "Hrana's Protobuf encoding is not supported; use JSON, at v2/pipeline or \
                   v3/pipeline, or with WebSocket subprotocol hrana2 or hrana3";
    ApiError::new(StatusCode::NOT_FOUND, "PROTOBUF_UNSUPPORTED", message)
}

/// Parses a client's message, whatever its `Content-Type`: several clients send none.
async fn parse_json<T: DeserializeOwned + Send + 'static>(json: Bytes) -> Result<T, ApiError> {
    let result = if json.len() <= MAX_INLINE_PARSE_BYTES {
        serde_json::from_slice(&json)
    } else {
        let task = tokio::task::spawn_blocking(move || serde_json::from_slice(&json));
        task.await.map_err(create_internal_error)?
    };
    result.map_err(|error| ApiError::invalid_request(format!("invalid Hrana message: {error}")))
}

fn create_internal_error(error: impl ToString) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "INTERNAL", error)
}
