//! The Hrana endpoints, over HTTP and WebSocket.

mod buffered_backend;
mod client_state;
mod cursor_file;
mod http;
mod json;
mod stream;
mod tenant;
#[cfg(test)]
mod tests;
mod token_confirmation;
mod websocket;

use axum::Router;
use axum::routing::{get, post};

pub(crate) use self::buffered_backend::{BufferedBackend, Upstream};
pub(crate) use self::http::{
    RefusalLog, answer_pipeline_request, forward_driver_request, track_running_request,
};
pub(crate) use self::token_confirmation::BodyBudget;
use crate::AppState;

/// The limit on an HTTP request body and on a WebSocket message.
const MAX_REQUEST_BYTES: usize = 32 << 20;

pub(crate) fn build_router() -> Router<AppState> {
    let endpoints = http::build_router();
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
