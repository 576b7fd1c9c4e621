//! Hrana over HTTP.

mod authorized;
mod cursor;
mod expired_stream;
mod forwarding;
mod keys;
mod pipeline;
mod refusal_log;
mod refused_drivers;
mod running_requests;
mod scheduling;
mod v1;

use axum::Router;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::Response;
use axum::routing::{any, get, post};
use bytes::Bytes;

pub(crate) use self::forwarding::forward_driver_request;
pub(super) use self::keys::parse_limits;
pub(crate) use self::pipeline::answer_pipeline_request;
pub(crate) use self::refusal_log::RefusalLog;
pub(crate) use self::running_requests::track_running_request;
use crate::{ApiError, AppState};

/// Returns the endpoints below a tenant's base URL.
pub(super) fn build_router() -> Router<AppState> {
    Router::new()
        .route("/dump", get(cursor::serve_dump))
        .route("/v1", get(|| async { "Hrana 1 is supported\n" }))
        .route("/v1/execute", post(v1::serve_execute))
        .route("/v1/batch", post(v1::serve_batch))
        .route("/v2", get(|| async { "Hrana 2 is supported\n" }))
        .route("/v3", get(|| async { "Hrana 3 is supported\n" }))
        .route("/v2/pipeline", post(pipeline::serve_pipeline))
        .route("/v3/pipeline", post(pipeline::serve_pipeline))
        .route(keys::KEYED_PIPELINE_PATH, post(pipeline::serve_pipeline))
        .route("/v3/keyed/prefetch", post(pipeline::serve_prefetch))
        .route("/v3/keyed/heartbeat", post(keys::serve_heartbeat))
        .route(keys::RENEWAL_PATH, post(keys::serve_renewal))
        .route(keys::KEYED_CURSOR_PATH, post(cursor::serve_cursor))
        .route("/v3/cursor", post(cursor::serve_cursor))
        .route("/v3-protobuf", any(reject_protobuf))
        .route("/v3-protobuf/{*endpoint}", any(reject_protobuf))
}

/// Clients that probe for Protobuf fall back to JSON on this status.
pub(super) async fn reject_protobuf() -> ApiError {
    let message = "Hrana's Protobuf encoding is not supported; use JSON, at v2/pipeline or \
                   v3/pipeline, or with WebSocket subprotocol hrana2 or hrana3";
    ApiError::new(StatusCode::NOT_FOUND, "PROTOBUF_UNSUPPORTED", message)
}

fn create_json_response(json: Bytes) -> Response {
    let mut response = Response::new(json.into());
    let content_type = const { HeaderValue::from_static("application/json") };
    (response.headers_mut()).insert(header::CONTENT_TYPE, content_type);
    response
}
