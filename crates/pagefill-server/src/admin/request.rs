//! Extracts an admin request, and refuses any input that its endpoint does not apply.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use pagefill_cluster::Node;
use pagefill_format::TenantName;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::ApiError;

pub(super) type JsonResult<T> = Result<Json<T>, ApiError>;

/// An empty query, or a body that is empty or `{}`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

/// Every admin handler gets its node from this extractor. `B` and `Q` must deny unknown fields.
pub(super) struct AdminRequest<B = NoFields, Q = NoFields> {
    pub node: Arc<Node>,
    pub body: B,
    pub query: Q,
}

impl<B: DeserializeOwned, Q: DeserializeOwned + Send> FromRequest<Arc<Node>>
    for AdminRequest<B, Q>
{
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        let Query(query) = Query::try_from_uri(request.uri()).map_err(ApiError::invalid_request)?;
        let body = Bytes::from_request(request, node).await;
        Ok(Self {
            node: node.clone(),
            body: parse_body(&body.map_err(ApiError::invalid_request)?)?,
            query,
        })
    }
}

/// An empty body stands for `{}`. The content type is not checked, as `curl -d` sends that of a form.
fn parse_body<B: DeserializeOwned>(body: &[u8]) -> Result<B, ApiError> {
    let json = match body.trim_ascii() {
        [] => b"{}",
        json @ [b'{', ..] => json,
        // `serde` would assign the elements of an array to fields.
        _ => return Err(ApiError::invalid_request("the body must be a JSON object")),
    };
    serde_json::from_slice(json)
        .map_err(|error| ApiError::invalid_request(format!("invalid body: {error}")))
}

/// The validated `{tenant}` segment of a path.
pub(super) struct TenantPath(pub TenantName);

impl<S: Send + Sync> FromRequestParts<S> for TenantPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = Path::<String>::from_request_parts(parts, state).await;
        let Path(name) = path.map_err(ApiError::invalid_request)?;
        name.parse().map(Self).map_err(ApiError::invalid_request)
    }
}
