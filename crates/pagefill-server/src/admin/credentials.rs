//! The admin endpoints for keys, tokens and versions.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json};
use pagefill_cluster::{KeyStatus, Node, VersionStatus};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, JsonResult, TenantPath};
use crate::{ApiError, Authenticator, Claims, ErrorKind, Permission};

pub(super) const RELOAD_PATH: &str = "/admin/v1/keys/reload";

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Revocation {
    issued_before_ms: Option<u64>,
}

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_keys))
        .routes(routes!(reload_keys))
        .routes(routes!(issue_token))
        .routes(routes!(revoke_tokens))
        .routes(routes!(get_versions))
}

/// Lists the keys that each server has loaded.
#[utoipa::path(get, path = "/admin/v1/keys",
    responses((status = 200, description = "Success", body = Vec<KeyStatus>)))]
async fn list_keys(request: AdminRequest) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(request.node.keys.list_keys(false).await?))
}

/// Makes every server read its key file again.
#[utoipa::path(post, path = RELOAD_PATH,
    responses((status = 200, description = "Success", body = Vec<KeyStatus>)))]
async fn reload_keys(request: AdminRequest) -> JsonResult<Vec<KeyStatus>> {
    Ok(Json(request.node.keys.list_keys(true).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TokenRequest {
    #[serde(default)]
    read_only: bool,
    /// A duration such as `90d`. By default the token does not expire.
    expires_in: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct IssuedToken {
    token: String,
    claims: Claims,
}

/// Issues a token for a tenant's SQL endpoints.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/tokens",
    request_body = Option<TokenRequest>, responses((status = 200, description = "Success", body = IssuedToken)))]
async fn issue_token(
    TenantPath(tenant): TenantPath,
    Extension(authenticator): Extension<Authenticator>,
    AdminRequest { node, body, .. }: AdminRequest<TokenRequest>,
) -> JsonResult<IssuedToken> {
    let parse_lifetime = |text: String| {
        pagefill_format::parse_duration(&text).map_err(|error| {
            ApiError::invalid_request(format!("invalid expires_in {text:?}: {error}"))
        })
    };
    let lifetime = body.expires_in.map(parse_lifetime).transpose()?;
    let issued_at_ms = node.tenants.read_token_issue_time_ms(&tenant).await?;
    let lifetime_start = Duration::from_millis(issued_at_ms.max(node.get_unix_time_ms()));
    let claims = Claims {
        tenant: Some(tenant.to_string()),
        tenant_permission: Some(match body.read_only {
            true => Permission::ReadOnly,
            false => Permission::ReadWrite,
        }),
        admin_permission: None,
        expiry_unix_seconds: lifetime
            .map(|lifetime| lifetime_start.saturating_add(lifetime).as_secs()),
        issued_at_unix_seconds: Some(issued_at_ms as f64 / 1000.0),
    };
    let key_id = node.keys.select_signing_key().await;
    let token = (authenticator.sign_token(&claims, key_id))
        .map_err(|error| ErrorKind::Internal.with_message(error))?;
    tracing::info!(%tenant, body.read_only, ?lifetime, "issued a token");
    Ok(Json(IssuedToken { token, claims }))
}

/// Revokes the tokens of a tenant, also a deleted one, that were issued before a time, by default all.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/revoke",
    request_body = Option<Revocation>, responses((status = 200, description = "Success", body = Revocation)))]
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

/// Shows the versions that the servers support.
#[utoipa::path(get, path = "/admin/v1/versions",
    responses((status = 200, description = "Success", body = VersionStatus)))]
async fn get_versions(request: AdminRequest) -> JsonResult<VersionStatus> {
    Ok(Json(request.node.versions.get_version_status().await?))
}
