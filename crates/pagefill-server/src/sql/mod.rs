//! The Hrana endpoints, over HTTP and WebSocket.

mod buffered_backend;
mod cursor_file;
mod http;
mod http_v1;
mod json;
mod stream;
mod tenant;
#[cfg(test)]
mod tests;
mod websocket;
mod websocket_barrier;
mod websocket_disconnect;
mod websocket_drain;
mod websocket_flow;
mod websocket_output;
mod websocket_router;
mod websocket_stream;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{any, get, post};

pub(crate) use self::buffered_backend::BufferedBackend;
use crate::{ApiError, AppState};

/// The limit on an HTTP request body and on a WebSocket message.
const MAX_REQUEST_BYTES: usize = 32 << 20;

pub(crate) fn build_router() -> Router<AppState> {
    let endpoints = Router::new()
        .route("/dump", get(http::serve_dump))
        .route("/v1", get(|| async { "Hrana 1 is supported\n" }))
        .route("/v1/execute", post(http_v1::serve_execute))
        .route("/v1/batch", post(http_v1::serve_batch))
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
        .route("/t/v1/execute", post(tenant::reject_missing_slash))
        .route("/t/v1/batch", post(tenant::reject_missing_slash))
        .route("/t/v2/pipeline", post(tenant::reject_missing_slash))
        .route("/t/v3/pipeline", post(tenant::reject_missing_slash))
        .route("/t/v3/cursor", post(tenant::reject_missing_slash))
}

/// Clients that probe for Protobuf fall back to JSON on this status.
async fn reject_protobuf() -> ApiError {
    let message = "Hrana's Protobuf encoding is not supported; use JSON, at v2/pipeline or \
                   v3/pipeline, or with WebSocket subprotocol hrana2 or hrana3";
    ApiError::new(StatusCode::NOT_FOUND, "PROTOBUF_UNSUPPORTED", message)
}
