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
    if state.http_drain.started.is_cancelled()
        && response.status() != StatusCode::SWITCHING_PROTOCOLS
    {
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
    if !state.authenticator.is_disabled() {
        return next.run(request).await;
    }
    // A page whose name resolves to the loopback address sends no `Origin` with a GET.
    let headers = request.headers();
    let message = match (headers.get(header::ORIGIN), headers.get(header::HOST)) {
        (Some(origin), _) if !is_loopback_origin(origin) => {
            format!("with --no-auth, origin {origin:?} must be a loopback address")
        }
        (_, Some(host)) if may_be_public_name(host) => {
            format!("with --no-auth, host {host:?} must be an IP address or end in localhost")
        }
        _ => return next.run(request).await,
    };
    ApiError::new(StatusCode::FORBIDDEN, "FORBIDDEN", message).into_response()
}

/// Returns the host of a URL or an authority, without the brackets of an IPv6 address.
fn parse_host(value: &HeaderValue) -> Option<String> {
    let uri = Uri::try_from(value.as_bytes()).ok()?;
    Some(uri.host()?.trim_matches(['[', ']']).to_ascii_lowercase())
}

fn is_localhost(host: &str) -> bool {
    host.rsplit('.').next() == Some("localhost")
}

fn is_loopback_origin(origin: &HeaderValue) -> bool {
    parse_host(origin).is_some_and(|host| {
        is_localhost(&host) || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// A name without a period, such as that of a proxy's upstream, is not in the public DNS.
fn may_be_public_name(authority: &HeaderValue) -> bool {
    parse_host(authority).is_none_or(|host| {
        host.contains('.') && !is_localhost(&host) && host.parse::<IpAddr>().is_err()
    })
}
