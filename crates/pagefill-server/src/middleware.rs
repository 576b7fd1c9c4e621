//! Processing common to all requests. `direct.rs` applies it to those that bypass the router.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use metrics::Histogram;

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

    let duration = start_time.elapsed();
    log_request(&method, &uri, &response, duration);
    get_histogram(&route, response.status()).record(duration);
    response
}

pub(crate) fn log_request(method: &Method, uri: &Uri, response: &Response, duration: Duration) {
    let status = response.status().as_u16();
    let (path, duration_ms) = (uri.path(), duration.as_millis() as u64);
    match response.extensions().get::<ApiError>() {
        Some(error) if error.status.is_server_error() => {
            let error = &error.message;
            tracing::warn!(%method, path, status, duration_ms, error, "request failed");
        }
        _ => tracing::debug!(%method, path, status, duration_ms, "request served"),
    }
}

pub(crate) fn get_histogram(route: &str, status: StatusCode) -> Histogram {
    let labels = [
        ("route", route.to_owned()),
        ("status", status.as_str().to_owned()),
    ];
    metrics::histogram!("pagefill_http_request_duration_seconds", &labels)
}

pub(crate) async fn close_on_shutdown(
    State(state): State<AppState>,
    mut response: Response,
) -> Response {
    add_close_header(&state, &mut response);
    response
}

/// Tells clients not to reuse their connection once shutdown has begun.
pub(crate) fn add_close_header(state: &AppState, response: &mut Response) {
    if state.http_drain.started.is_cancelled()
        && response.status() != StatusCode::SWITCHING_PROTOCOLS
    {
        response
            .headers_mut()
            .insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
}

pub(crate) async fn check_origin(
    State(state): State<AppState>,
    request: Request,
    next: Next,
) -> Response {
    match find_origin_error(&state, request.headers()) {
        Some(error) => error.into_response(),
        None => next.run(request).await,
    }
}

/// Without authentication, refuses requests that a browser sends for a page from another machine.
/// Any web site could otherwise run SQL on its visitor's loopback address.
pub(crate) fn find_origin_error(state: &AppState, headers: &HeaderMap) -> Option<ApiError> {
    if !state.checks_origin {
        return None;
    }
    // A page whose name resolves to the loopback address sends no `Origin` with a GET.
    let message = match (headers.get(header::ORIGIN), headers.get(header::HOST)) {
        (Some(origin), _) if !is_loopback_origin(origin) => {
            format!("with --no-auth, origin {origin:?} must be a loopback address")
        }
        (_, Some(host)) if may_be_public_name(host) => {
            format!("with --no-auth, host {host:?} must be an IP address or end in localhost")
        }
        _ => return None,
    };
    Some(ApiError::new(StatusCode::FORBIDDEN, "FORBIDDEN", message))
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
