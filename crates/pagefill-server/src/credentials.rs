//! The admin endpoints for keys, tokens and versions.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use pagefill_cluster::{KeyStatus, Node, VersionStatus};
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::admin::{JsonResult, NodeState, TenantPath};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Revocation {
    issued_before_ms: Option<u64>,
}

pub(crate) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/v1/keys", get(list_keys))
        .route("/admin/v1/keys/reload", post(reload_keys))
        .route("/admin/v1/tenants/{tenant}/revoke", post(revoke_tokens))
        .route("/admin/v1/versions", get(get_versions))
}

async fn list_keys(State(node): NodeState) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(node.list_keys(false).await?))
}

async fn reload_keys(State(node): NodeState) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(node.list_keys(true).await?))
}

async fn revoke_tokens(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
    body: Bytes,
) -> JsonResult<Revocation> {
    let Revocation { issued_before_ms } = match body.trim_ascii() {
        [] => Revocation::default(),
        body => serde_json::from_slice(body).map_err(ApiError::invalid_request)?,
    };
    let issued_before_ms = Some(node.revoke_tokens(&tenant, issued_before_ms).await?);
    tracing::info!(%tenant, issued_before_ms, "revoked tokens");
    Ok(Json(Revocation { issued_before_ms }))
}

async fn get_versions(State(node): NodeState) -> JsonResult<VersionStatus> {
    Ok(Json(node.get_version_status().await?))
}
