//! The admin API's endpoints that create, inspect, configure and delete tenants.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::http::{StatusCode, header::LINK};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytesize::ByteSize;
use pagefill_cluster::{Node, Operation, TenantStatus};
use pagefill_format::{
    CpuQuota, Durability, Epoch, StandbyCachePercent, StatementTimeout, TenantName, Txid,
};
use pagefill_storage::{InitialSettings, RestoreTarget};
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::Value;

use super::encode_large_json;
use super::request::{AdminRequest, JsonResult, NoFields, TenantPath};
use super::undo::resolve_target;
use crate::ApiError;

const OPERATIONS: [(&str, Operation); 6] = [
    ("checkpoint", Operation::Checkpoint),
    ("compact", Operation::Compact),
    ("snapshot", Operation::Snapshot),
    ("gc", Operation::Gc),
    ("fill/pause", Operation::PauseFill),
    ("fill/resume", Operation::ResumeFill),
];

pub(super) fn build_router() -> Router<Arc<Node>> {
    const TENANT_PATH: &str = "/admin/v1/tenants/{tenant}";
    let mut router = Router::new();
    for (name, operation) in OPERATIONS {
        let handler = async move |TenantPath(tenant), request: AdminRequest| {
            run_operation(&request.node, &tenant, operation).await
        };
        router = router.route(&format!("{TENANT_PATH}/{name}"), post(handler));
    }
    let tenant_methods = get(get_tenant)
        .put(create_tenant)
        .patch(update_tenant)
        .delete(delete_tenant);
    router
        .route("/admin/v1/tenants", get(list_tenants))
        .route(TENANT_PATH, tenant_methods)
        .route(
            &format!("{TENANT_PATH}/accept-data-loss"),
            post(accept_data_loss),
        )
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListParameters {
    after: Option<TenantName>,
    limit: Option<NonZeroUsize>,
}

async fn list_tenants(
    AdminRequest { node, query, .. }: AdminRequest<NoFields, ListParameters>,
) -> Result<Response, ApiError> {
    let limit = query.limit.map_or(usize::MAX, NonZeroUsize::get);
    let (entries, end) = node.status.list_tenant_page(query.after, limit).await?;
    let link = end.map(|end| [(LINK, format!(r#"<?after={end}&limit={limit}>; rel="next""#))]);
    Ok((link, encode_large_json(entries).await).into_response())
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TenantField {
    Epoch,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TenantParameters {
    field: Option<TenantField>,
}

async fn get_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, query, .. }: AdminRequest<NoFields, TenantParameters>,
) -> Result<Response, ApiError> {
    Ok(match query.field {
        Some(TenantField::Epoch) => {
            let epoch = node.status.read_tenant_epoch(&tenant).await?;
            Json(serde_json::json!({"epoch": epoch})).into_response()
        }
        None => Json(node.status.get_tenant_status(&tenant).await?).into_response(),
    })
}

/// The body of both PUT and PATCH, so that a new tenant takes every setting.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TenantFields {
    durability: Option<Durability>,
    /// `Some(None)` removes the quota.
    #[serde(default, deserialize_with = "deserialize_size_quota")]
    size_quota: Option<Option<u64>>,
    #[serde(default, deserialize_with = "deserialize_standby_cache_percent")]
    standby_cache_percent: Option<StandbyCachePercent>,
    #[serde(default, deserialize_with = "deserialize_cpu_quota")]
    cpu_quota: Option<Option<CpuQuota>>,
    #[serde(default, deserialize_with = "deserialize_statement_timeout")]
    statement_timeout: Option<Option<StatementTimeout>>,
    seed: Option<Seed>,
}

/// The tenant to fork. `type` and `name` are the spelling of Turso's API.
#[derive(Deserialize)]
#[serde(
    deny_unknown_fields,
    expecting = r#"an object such as {"tenant": "NAME"}"#
)]
struct Seed {
    #[serde(rename = "type")]
    _kind: Option<SeedKind>,
    #[serde(alias = "name")]
    tenant: TenantName,
    txid: Option<Txid>,
    timestamp: Option<Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum SeedKind {
    Database,
}

/// Accepts a number of bytes, a size such as `"1.5 GiB"`, or `null` or `"none"` for no quota.
fn deserialize_size_quota<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<u64>>, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let size_quota_bytes = match &value {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("none") => return Ok(Some(None)),
        Value::String(text) => text.trim().parse().ok().map(|size: ByteSize| size.as_u64()),
        value => value.as_u64(),
    };
    size_quota_bytes.map(|bytes| Some(Some(bytes))).ok_or_else(|| {
        D::Error::custom(format!(
            "invalid size quota {value}: expected a number of bytes, a size such as 500MB or 1.5GiB, or none"
        ))
    })
}

/// Accepts a number, a text such as `"25%"`, or `null` for the default.
fn deserialize_standby_cache_percent<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<StandbyCachePercent>, D::Error> {
    let percent = match Value::deserialize(deserializer)? {
        Value::Null => Ok(StandbyCachePercent::DEFAULT),
        Value::String(text) => text.parse(),
        Value::Number(number) => number.as_f64().unwrap_or(f64::NAN).to_string().parse(),
        value => value.to_string().parse(),
    };
    percent.map(Some).map_err(D::Error::custom)
}

/// Accepts a number of cores, a text such as `"500m"`, or `null` or `"none"` for no quota.
fn deserialize_cpu_quota<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<CpuQuota>>, D::Error> {
    let quota = match Value::deserialize(deserializer)? {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("none") => return Ok(Some(None)),
        Value::String(text) => text.parse(),
        value => value.to_string().parse(),
    };
    Ok(Some(Some(quota.map_err(D::Error::custom)?)))
}

/// Accepts a text such as `"90s"`, or `null` or `"default"` for the server's `--statement-timeout`.
fn deserialize_statement_timeout<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<StatementTimeout>>, D::Error> {
    let timeout = match Value::deserialize(deserializer)? {
        Value::Null => return Ok(Some(None)),
        Value::String(text) if text.trim().eq_ignore_ascii_case("default") => {
            return Ok(Some(None));
        }
        Value::String(text) => text.parse(),
        value => value.to_string().parse(),
    };
    Ok(Some(Some(timeout.map_err(D::Error::custom)?)))
}

async fn create_tenant(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<TenantFields>,
) -> Result<StatusCode, ApiError> {
    let settings = InitialSettings {
        durability: body.durability,
        size_quota_bytes: body.size_quota.flatten(),
        cpu_quota: body.cpu_quota.flatten(),
        statement_timeout: body.statement_timeout.flatten(),
        standby_cache_percent: body.standby_cache_percent.unwrap_or_default(),
    };
    let seed = match body.seed {
        Some(seed) => {
            let target = resolve_target(&node, seed.txid, seed.timestamp)?;
            Some((seed.tenant, target.unwrap_or(RestoreTarget::Latest)))
        }
        None => None,
    };
    node.tenants
        .create_configured_tenant(&tenant, seed.as_ref(), settings)
        .await?;
    tracing::info!(%tenant, ?seed, ?settings, "created tenant");
    Ok(StatusCode::CREATED)
}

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

async fn delete_tenant(
    TenantPath(tenant): TenantPath,
    request: AdminRequest,
) -> Result<StatusCode, ApiError> {
    request.node.tenants.delete_tenant(&tenant).await?;
    tracing::info!(%tenant, "deleted tenant");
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AcceptedLoss {
    epoch: Option<Epoch>,
}

async fn accept_data_loss(
    TenantPath(tenant): TenantPath,
    AdminRequest { node, body, .. }: AdminRequest<AcceptedLoss>,
) -> JsonResult<TenantStatus> {
    node.takeovers.accept_data_loss(&tenant, body.epoch).await?;
    Ok(Json(node.status.get_status_after_change(&tenant).await?))
}
