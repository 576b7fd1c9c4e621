//! The status page. Its files hold no data and are public; its script calls the admin API.

use axum::Router;
use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; frame-ancestors 'none'";

pub(crate) fn create_response() -> Response {
    let headers = [(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
    (headers, Html(include_str!("status.html"))).into_response()
}

pub(crate) fn build_asset_router() -> Router {
    let serve_file =
        |content_type, text| get(async move || ([(header::CONTENT_TYPE, content_type)], text));
    Router::new()
        .route(
            "/status.css",
            serve_file("text/css", include_str!("status.css")),
        )
        .route(
            "/status.js",
            serve_file("text/javascript", include_str!("status.js")),
        )
}
