//! The admin endpoints for keys, tokens and versions.

use std::sync::Arc;

use axum::routing::{get, post};
use axum::{Json, Router};
use pagefill_cluster::{KeyStatus, Node, VersionStatus};
use serde::{Deserialize, Serialize};

use super::request::{AdminRequest, JsonResult, TenantPath};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Revocation {
    issued_before_ms: Option<u64>,
}

pub(super) fn build_router() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/v1/keys", get(list_keys))
        .route("/admin/v1/keys/reload", post(reload_keys))
        .route("/admin/v1/tenants/{tenant}/revoke", post(revoke_tokens))
        .route("/admin/v1/versions", get(get_versions))
}

async fn list_keys(request: AdminRequest) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(request.node.keys.list_keys(false).await?))
}

async fn reload_keys(request: AdminRequest) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(request.node.keys.list_keys(true).await?))
}

async fn revoke_tokens(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<Revocation>,
) -> JsonResult<Revocation> {
    let issued_before_ms = Some(
        node.tenants
            .revoke_tokens(&tenant, body.issued_before_ms)
            .await?,
    );
    tracing::info!(%tenant, issued_before_ms, "revoked tokens");
    Ok(Json(Revocation { issued_before_ms }))
}

async fn get_versions(request: AdminRequest) -> JsonResult<VersionStatus> {
    Ok(Json(request.node.versions.get_version_status().await?))
}
