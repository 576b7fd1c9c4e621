//! The Hrana endpoints, over HTTP and WebSocket.

use axum::Router;

use crate::AppState;

pub(crate) fn build_router() -> Router<AppState> {
    Router::new()
}
