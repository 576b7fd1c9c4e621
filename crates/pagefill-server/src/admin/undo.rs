//! The admin API's endpoints for restore points, restores in place, undeletion and purges.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use pagefill_cluster::{Node, Restoration};
use pagefill_format::{DeletedTenant, Epoch, Txid};
use pagefill_storage::{RestorableState, RestoreTarget};
use serde::Deserialize;
use serde_json::{Value, json};

use super::request::{AdminRequest, JsonResult, NoFields, TenantPath};
use crate::{ApiError, TimeArgument};

const DEFAULT_LIMIT: usize = 20;
const MAX_LIMIT: usize = 10_000;

pub(super) fn build_router() -> Router<Arc<Node>> {
    let route = |name| format!("/admin/v1/tenants/{{tenant}}/{name}");
    Router::new()
        .route(&route("restore-points"), get(list_restore_points))
        .route(&route("restore"), post(restore_tenant))
        .route(&route("undelete"), post(undelete_tenant))
        .route(&route("purge"), post(purge_tenant))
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
        time.resolve(node.get_unix_time_ms()),
    )))
}

fn format_time(unix_ms: u64) -> String {
    RestoreTarget::from_unix_time_ms(unix_ms).to_string()
}

fn describe_state(state: &RestorableState) -> Value {
    json!({
        "txid": state.txid,
        "timestamp": format_time(state.timestamp_ms),
        "changed_page_count": state.changed_page_count,
        "restored_txid": state.restored_txid,
    })
}

fn describe_deleted_tenant(deleted: &DeletedTenant) -> Value {
    json!({
        "epoch": deleted.timeline.end.epoch,
        "txid": deleted.timeline.txid,
        "deleted_at": format_time(deleted.deleted_at_ms),
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListingParameters {
    txid: Option<Txid>,
    timestamp: Option<String>,
    limit: Option<usize>,
}

async fn list_restore_points(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, ListingParameters>,
) -> JsonResult<Value> {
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
    Ok(Json(json!({
        "oldest": listing.oldest.as_ref().map(describe_state),
        "restore_points": Vec::from_iter(listing.states.iter().map(describe_state)),
        "may_have_later_commits": listing.may_have_unshipped_tail,
        "deleted_tenants": Vec::from_iter(listing.deleted_tenants.iter().map(describe_deleted_tenant)),
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreRequest {
    txid: Option<Txid>,
    timestamp: Option<Value>,
}

async fn restore_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<RestoreRequest>,
) -> JsonResult<Restoration> {
    let target = resolve_target(&node, body.txid, body.timestamp)?
        .ok_or_else(|| ApiError::invalid_request("the body needs a txid or a timestamp"))?;
    Ok(Json(node.tenants.restore_tenant(&tenant, target).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UndeleteRequest {
    epoch: Option<Epoch>,
}

async fn undelete_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<UndeleteRequest>,
) -> JsonResult<Value> {
    let txid = node.tenants.undelete_tenant(&tenant, body.epoch).await?;
    tracing::info!(%tenant, %txid, "undeleted tenant");
    Ok(Json(json!({"txid": txid})))
}

async fn purge_tenant(
    TenantPath(tenant): TenantPath,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    request.node.tenants.purge_tenant(&tenant).await?;
    tracing::info!(%tenant, "purged tenant");
    Ok(StatusCode::NO_CONTENT)
}
