//! Processing common to all requests.

use std::net::IpAddr;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::{ApiError, AppState};

/// Records each request's duration, and logs it without its query, headers or body.
pub(crate) async fn record_request(request: Request, next: Next) -> Response {
    let start_time = Instant::now();
    let route = request
        .extensions()
        .get::<MatchedPath>()
        .map_or("unmatched", MatchedPath::as_str);
    let (route, method, uri) = (
        route.to_owned(),
        request.method().clone(),
        request.uri().clone(),
    );
    let response = next.run(request).await;

    let (duration, status) = (start_time.elapsed(), response.status().as_u16());
    let (path, duration_ms) = (uri.path(), duration.as_millis() as u64);
    match response.extensions().get::<ApiError>() {
        Some(error) if error.status.is_server_error() => {
            let error = &error.message;
            tracing::warn!(%method, path, status, duration_ms, error, "request failed");
        }
        _ => tracing::debug!(%method, path, status, duration_ms, "request served"),
    }
    let labels = [("route", route), ("status", status.to_string())];
    metrics::histogram!("pagefill_http_request_duration_seconds", &labels).record(duration);
    response
}

/// Tells clients not to reuse their connection once shutdown has begun.
pub(crate) async fn close_on_shutdown(
    State(state): State<AppState>,
    mut response: Response,
) -> Response {
    if state.shutdown.is_cancelled() && response.status() != StatusCode::SWITCHING_PROTOCOLS {
        response
            .headers_mut()
            .insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Without authentication, refuses requests that a browser sends for a page from another machine.
/// Any web site could otherwise run SQL on its visitor's loopback address.
pub(crate) async fn check_origin(
    State(state): State<AppState>,
    request: Request,
    next: Next,
) -> Response {
    match request.headers().get(header::ORIGIN) {
        Some(origin) if state.authenticator.is_disabled() && !is_loopback_origin(origin) => {
            let message = format!("with --no-auth, origin {origin:?} must be a loopback address");
            ApiError::new(StatusCode::FORBIDDEN, "FORBIDDEN", message).into_response()
        }
        _ => next.run(request).await,
    }
}

fn is_loopback_origin(origin: &HeaderValue) -> bool {
    let uri = Uri::try_from(origin.as_bytes()).unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host.rsplit('.').next() == Some("localhost")
        || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
