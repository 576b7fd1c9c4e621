//! The admin API's endpoints that create, inspect, configure and delete tenants.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, header::LINK};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use pagefill_cluster::{Node, Operation, TenantListEntry, TenantStatus};
use pagefill_format::{Epoch, TenantName};
use pagefill_storage::RestoreTarget;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::request::{AdminRequest, JsonResult, NoFields, TenantPath};
use super::tenant_fields::TenantFields;
use super::undo::{Creation, resolve_target};
use super::{encode_large_json, may_read_statements};
use crate::{ApiError, Authenticator};

/// Defines the handler of an operation that the tenant's owner performs.
macro_rules! define_operation {
    ($handler:ident, $operation:ident, $path:tt, $summary:tt) => {
        #[utoipa::path(post, path = $path, summary = $summary,
                    responses((status = 200, description = "Success", body = TenantStatus)))]
        async fn $handler(
            TenantPath(tenant): TenantPath,
            request: AdminRequest,
        ) -> JsonResult<TenantStatus> {
            run_operation(&request.node, &tenant, Operation::$operation).await
        }
    };
}

define_operation!(
    checkpoint_tenant,
    Checkpoint,
    "/admin/v1/tenants/{tenant}/checkpoint",
    "Writes every acknowledged commit to the owner's local file."
);
define_operation!(
    compact_tenant,
    Compact,
    "/admin/v1/tenants/{tenant}/compact",
    "Merges the backup's change files."
);
define_operation!(
    snapshot_tenant,
    Snapshot,
    "/admin/v1/tenants/{tenant}/snapshot",
    "Rewrites the backup as one snapshot."
);
define_operation!(
    collect_garbage,
    Gc,
    "/admin/v1/tenants/{tenant}/gc",
    "Deletes the objects that nothing needs."
);
define_operation!(
    cancel_schema_change,
    CancelSchemaChange,
    "/admin/v1/tenants/{tenant}/cancel",
    "Stops a running schema change or VACUUM, which is rolled back."
);
define_operation!(
    pause_fill,
    PauseFill,
    "/admin/v1/tenants/{tenant}/fill/pause",
    "Stops the background fill."
);
define_operation!(
    resume_fill,
    ResumeFill,
    "/admin/v1/tenants/{tenant}/fill/resume",
    "Restarts the background fill."
);

pub(super) fn build_router() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_tenants))
        .routes(routes!(
            get_tenant,
            create_tenant,
            update_tenant,
            delete_tenant
        ))
        .routes(routes!(checkpoint_tenant))
        .routes(routes!(compact_tenant))
        .routes(routes!(snapshot_tenant))
        .routes(routes!(collect_garbage))
        .routes(routes!(cancel_schema_change))
        .routes(routes!(pause_fill))
        .routes(routes!(resume_fill))
        .routes(routes!(accept_data_loss))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ListParameters {
    #[param(value_type = Option<String>)]
    after: Option<TenantName>,
    #[param(value_type = Option<u64>)]
    limit: Option<NonZeroUsize>,
}

/// Lists the tenants by name. With `limit`, the `Link` header has the next page.
#[utoipa::path(get, path = "/admin/v1/tenants",
    params(ListParameters), responses((status = 200, description = "Success", body = Vec<TenantStatus>)))]
async fn list_tenants(
    Extension(authenticator): Extension<Authenticator>,
    headers: HeaderMap,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, ListParameters>,
) -> Result<Response, ApiError> {
    let limit = query.limit.map_or(usize::MAX, NonZeroUsize::get);
    let (mut entries, end) = node.status.list_tenant_page(query.after, limit).await?;
    if !may_read_statements(&authenticator, &headers) {
        for entry in &mut entries {
            if let TenantListEntry::Reported(status) = entry {
                remove_sql(status);
            }
        }
    }
    let link = end.map(|end| [(LINK, format!(r#"<?after={end}&limit={limit}>; rel="next""#))]);
    Ok((link, encode_large_json(entries).await).into_response())
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TenantField {
    Epoch,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct TenantParameters {
    /// Limits the response to this field, which is read from the bucket.
    #[param(inline)]
    field: Option<TenantField>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum TenantResponse {
    Status(Box<TenantStatus>),
    Epoch { epoch: u64 },
}

/// Shows a tenant's status.
#[utoipa::path(get, path = "/admin/v1/tenants/{tenant}",
    params(TenantParameters), responses((status = 200, description = "Success", body = TenantResponse)))]
async fn get_tenant(
    Extension(authenticator): Extension<Authenticator>,
    headers: HeaderMap,
    TenantPath(tenant): TenantPath,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, TenantParameters>,
) -> JsonResult<TenantResponse> {
    Ok(Json(match query.field {
        Some(TenantField::Epoch) => TenantResponse::Epoch {
            epoch: node.status.read_tenant_epoch(&tenant).await?.get(),
        },
        None => {
            let mut status = node.status.get_tenant_status(&tenant).await?;
            if !may_read_statements(&authenticator, &headers) {
                remove_sql(&mut status);
            }
            TenantResponse::Status(status.into())
        }
    }))
}

fn remove_sql(status: &mut TenantStatus) {
    if let Some(change) = &mut status.schema_change {
        change.sql.clear();
    }
}

/// Creates a tenant, empty or as a fork of `seed`.
#[utoipa::path(put, path = "/admin/v1/tenants/{tenant}",
    request_body = Option<TenantFields>,
    responses((status = 201, description = "Created", body = Creation)))]
async fn create_tenant(
    Extension(authenticator): Extension<Authenticator>,
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<TenantFields>,
) -> Result<(StatusCode, Json<Creation>), ApiError> {
    let settings = body.to_initial_settings();
    let seed = match body.seed {
        Some(seed) => {
            let target = resolve_target(&node, seed.txid, seed.timestamp)?;
            Some((seed.tenant, target.unwrap_or(RestoreTarget::Latest)))
        }
        None => None,
    };
    let report = node
        .tenants
        .create_configured_tenant(
            &tenant,
            seed.as_ref(),
            settings,
            !authenticator.is_disabled(),
        )
        .await?;
    tracing::info!(%tenant, ?seed, ?settings, "created tenant");
    Ok((StatusCode::CREATED, Json(Creation { txid: report.txid })))
}

/// Changes a tenant's settings.
#[utoipa::path(patch, path = "/admin/v1/tenants/{tenant}",
    request_body = TenantFields, responses((status = 200, description = "Success", body = TenantStatus)))]
async fn update_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<TenantFields>,
) -> JsonResult<TenantStatus> {
    let TenantFields {
        durability,
        size_quota,
        standby_cache_percent,
        cpu_quota,
        statement_timeout,
        seed,
    } = body;
    if seed.is_some() {
        return Err(ApiError::invalid_request(
            "`seed` applies only to a new tenant; use PUT",
        ));
    }
    if durability.is_none()
        && size_quota.is_none()
        && cpu_quota.is_none()
        && statement_timeout.is_none()
        && standby_cache_percent.is_none()
    {
        return Err(ApiError::invalid_request(
            "the body must have `durability`, `size_quota`, `cpu_quota`, `statement_timeout` or `standby_cache_percent`",
        ));
    }
    if let Some(size_quota_bytes) = size_quota {
        node.tenants
            .set_size_quota(&tenant, size_quota_bytes)
            .await?;
        tracing::info!(%tenant, size_quota_bytes, "set size quota");
    }
    if let Some(cpu_quota) = cpu_quota {
        node.tenants.set_cpu_quota(&tenant, cpu_quota).await?;
        tracing::info!(%tenant, ?cpu_quota, "set CPU quota");
    }
    if let Some(timeout) = statement_timeout {
        node.tenants.set_statement_timeout(&tenant, timeout).await?;
        tracing::info!(%tenant, ?timeout, "set statement_timeout");
    }
    if let Some(percent) = standby_cache_percent {
        (node.tenants.set_standby_cache_percent(&tenant, percent)).await?;
        tracing::info!(%tenant, %percent, "set standby_cache_percent");
    }
    match durability.map(Operation::SetDurability) {
        Some(operation) => run_operation(&node, &tenant, operation).await,
        None => Ok(Json(node.status.get_status_after_change(&tenant).await?)),
    }
}

/// Deletes a tenant, which can be undeleted until retention ends.
#[utoipa::path(delete, path = "/admin/v1/tenants/{tenant}",
    responses((status = 204, description = "Success")))]
async fn delete_tenant(
    TenantPath(tenant): TenantPath,
    axum::Extension(authenticator): axum::Extension<crate::Authenticator>,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    if !authenticator.is_disabled() {
        request.node.tenants.check_host_clock_lead()?;
    }
    request.node.tenants.delete_tenant(&tenant).await?;
    tracing::info!(%tenant, "deleted tenant");
    if !authenticator.is_disabled() {
        request.node.tenants.wait_for_revocation_time(&tenant).await;
    }
    Ok(StatusCode::NO_CONTENT)
}

async fn run_operation(
    node: &Arc<Node>,
    tenant: &TenantName,
    operation: Operation,
) -> JsonResult<TenantStatus> {
    node.tenants.run_operation(tenant, operation).await?;
    tracing::info!(%tenant, ?operation, "ran operation");
    Ok(Json(node.status.get_status_after_change(tenant).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AcceptedLoss {
    #[schema(value_type = Option<u64>)]
    epoch: Option<Epoch>,
}

/// Opens a `replicated` tenant whose servers are lost, with the longest log that is left.
#[utoipa::path(post, path = "/admin/v1/tenants/{tenant}/accept-data-loss",
    request_body = Option<AcceptedLoss>, responses((status = 200, description = "Success", body = TenantStatus)))]
async fn accept_data_loss(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<AcceptedLoss>,
) -> JsonResult<TenantStatus> {
    node.takeovers.accept_data_loss(&tenant, body.epoch).await?;
    Ok(Json(node.status.get_status_after_change(&tenant).await?))
}
