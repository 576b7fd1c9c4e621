//! The admin API's endpoints for restore points, restores in place, undeletion and purges.

use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use pagefill_cluster::{Node, Restoration};
use pagefill_format::{DeletedTenant, Epoch, Txid};
use pagefill_storage::{RestorableState, RestoreTarget};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::openapi::NumberOrText;
use super::request::{AdminRequest, JsonResult, NoFields, TenantPath};
use crate::{ApiError, TimeArgument};

const DEFAULT_LIMIT: usize = 20;
const MAX_LIMIT: usize = 10_000;

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_restore_points))
        .routes(routes!(restore_tenant))
        .routes(routes!(undelete_tenant))
        .routes(routes!(purge_tenant))
}

/// `timestamp` is a string, or a number for a Unix time.
pub(super) fn resolve_target(
    node: &Node,
    txid: Option<Txid>,
    timestamp: Option<Value>,
) -> Result<Option<RestoreTarget>, ApiError> {
    let text = match timestamp {
        None => return Ok(txid.map(RestoreTarget::Txid)),
        Some(Value::String(text)) => text,
        Some(other) => other.to_string(),
    };
    if txid.is_some() {
        return Err(ApiError::invalid_request(
            "txid and timestamp exclude each other",
        ));
    }
    let time: TimeArgument = (text.parse()).map_err(|error| {
        ApiError::invalid_request(format!("invalid timestamp {text:?}: {error}"))
    })?;
    Ok(Some(RestoreTarget::Timestamp(
        time.resolve_restore_time(node.get_unix_time_ms()),
    )))
}

fn format_time(unix_ms: u64) -> String {
    RestoreTarget::from_unix_time_ms(unix_ms).to_string()
}

#[derive(Serialize, ToSchema)]
struct RestorePoint {
    txid: u64,
    timestamp: String,
    changed_page_count: Option<u64>,
    /// The earlier transaction whose state a restore has made this one's.
    restored_txid: Option<u64>,
}

fn describe_state(state: &RestorableState) -> RestorePoint {
    RestorePoint {
        txid: state.txid.get(),
        timestamp: format_time(state.timestamp_ms),
        changed_page_count: state.changed_page_count,
        restored_txid: state.restored_txid.map(Txid::get),
    }
}

#[derive(Serialize, ToSchema)]
struct Deletion {
    epoch: u64,
    txid: u64,
    deleted_at: String,
}

fn describe_deleted_tenant(deleted: &DeletedTenant) -> Deletion {
    Deletion {
        epoch: deleted.timeline.end.epoch.get(),
        txid: deleted.timeline.txid.get(),
        deleted_at: format_time(deleted.deleted_at_ms),
    }
}

#[derive(Serialize, ToSchema)]
struct RestorePoints {
    oldest: Option<RestorePoint>,
    restore_points: Vec<RestorePoint>,
    /// Whether a `replicated` tenant may have commits that are not in the bucket.
    may_have_later_commits: bool,
    deleted_tenants: Vec<Deletion>,
}

/// A tenant that a request has created or undeleted.
#[derive(Serialize, ToSchema)]
pub(super) struct Creation {
    #[schema(value_type = u64)]
    pub txid: Txid,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ListingParameters {
    #[param(value_type = Option<u64>)]
    txid: Option<Txid>,
    timestamp: Option<String>,
    limit: Option<usize>,
}

/// Lists the states to which a tenant can be restored, up to `txid` or `timestamp`.
#[utoipa::path(get, path = "/admin/v1/tenants/{tenant}/restore-points",
    params(ListingParameters), responses((status = 200, description = "Success", body = RestorePoints)))]
async fn list_restore_points(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, ListingParameters>,
) -> JsonResult<RestorePoints> {
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    if limit > MAX_LIMIT {
        let message = format!("limit {limit} exceeds the maximum of {MAX_LIMIT}");
        return Err(ApiError::invalid_request(message));
    }
    let target = resolve_target(&node, query.txid, query.timestamp.map(Value::String))?;
    let target = target.unwrap_or(RestoreTarget::Latest);
    let listing = node
        .tenants
        .list_restore_points(&tenant, target, limit)
        .await?;
    Ok(Json(RestorePoints {
        oldest: listing.oldest.as_ref().map(describe_state),
        restore_points: listing.states.iter().map(describe_state).collect(),
        may_have_later_commits: listing.may_have_unshipped_tail,
        deleted_tenants: listing
            .deleted_tenants
            .iter()
            .map(describe_deleted_tenant)
            .collect(),
    }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RestoreRequest {
    #[schema(value_type = Option<u64>)]
    txid: Option<Txid>,
    #[schema(value_type = Option<NumberOrText>)]
    timestamp: Option<Value>,
}

/// Restores a tenant in place, as a new transaction.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/restore",
    request_body = RestoreRequest, responses((status = 200, description = "Success", body = Restoration)))]
async fn restore_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<RestoreRequest>,
) -> JsonResult<Restoration> {
    let target = resolve_target(&node, body.txid, body.timestamp)?
        .ok_or_else(|| ApiError::invalid_request("the body needs a txid or a timestamp"))?;
    Ok(Json(node.tenants.restore_tenant(&tenant, target).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UndeleteRequest {
    #[schema(value_type = Option<u64>)]
    epoch: Option<Epoch>,
}

/// Brings back a deleted tenant, by default the last of the name.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/undelete",
    request_body = Option<UndeleteRequest>, responses((status = 200, description = "Success", body = Creation)))]
async fn undelete_tenant(
    axum::Extension(authenticator): axum::Extension<crate::Authenticator>,
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<UndeleteRequest>,
) -> JsonResult<Creation> {
    let txid = node.tenants.undelete_tenant(&tenant, body.epoch).await?;
    tracing::info!(%tenant, %txid, "undeleted tenant");
    if !authenticator.is_disabled() {
        node.tenants.wait_for_revocation_time(&tenant).await;
    }
    Ok(Json(Creation { txid }))
}

/// Removes every deleted tenant of the name for good.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/purge",
    responses((status = 204, description = "Success")))]
async fn purge_tenant(
    TenantPath(tenant): TenantPath,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    request.node.tenants.purge_tenant(&tenant).await?;
    tracing::info!(%tenant, "purged tenant");
    Ok(StatusCode::NO_CONTENT)
}
