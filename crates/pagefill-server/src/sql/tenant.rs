//! Selects the tenant that a request addresses.

use std::net::IpAddr;

use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use pagefill_format::TenantName;

use crate::ApiError;

/// The tenant named by the path, else by `x-namespace`, else by the first label of `Host`.
pub(super) struct Tenant(pub TenantName);

impl<S: Send + Sync> FromRequestParts<S> for Tenant {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = <Option<Path<String>>>::from_request_parts(parts, state).await;
        let name = match path.map_err(ApiError::invalid_request)? {
            Some(Path(name)) => name,
            None => find_name_in_headers(&parts.headers).ok_or_else(|| {
                ApiError::invalid_request(
                    "the request names no tenant; use the base URL /t/TENANT/",
                )
            })?,
        };
        name.parse().map(Self).map_err(ApiError::invalid_request)
    }
}

fn find_name_in_headers(headers: &HeaderMap) -> Option<String> {
    if let Some(name) = headers.get("x-namespace") {
        return Some(String::from_utf8_lossy(name.as_bytes()).into_owned());
    }
    let authority = Authority::try_from(headers.get(header::HOST)?.as_bytes()).ok()?;
    let host = authority.host().trim_matches(['[', ']']);
    let (label, _) = host.split_once('.')?;
    host.parse::<IpAddr>().is_err().then(|| label.to_owned())
}

/// Answers clients that resolved `v2/pipeline` against `/t/TENANT` and so lost the tenant.
pub(super) async fn reject_missing_slash() -> ApiError {
    let message = "the database URL must end with a slash: use /t/TENANT/ instead of /t/TENANT";
    ApiError::new(StatusCode::BAD_REQUEST, "URL_MISSING_SLASH", message)
}
