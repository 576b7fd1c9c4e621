//! The admin API, the health check and metrics.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use metrics_exporter_prometheus::PrometheusHandle;
use pagefill_cluster::{Node, NodeStatus, Operation, TenantStatus};
use pagefill_format::{Durability, Epoch, TenantName};
use serde::{Deserialize, Serialize};

use crate::admin_settings::build_settings_route;
use crate::admin_usage::deserialize_size_quota;
use crate::request_body::read_body;
use crate::{ApiError, Authenticator, Permission, get_bearer_token};

const MAX_BODY_BYTES: usize = 2 << 20;
const OPERATIONS: [(&str, Operation); 6] = [
    ("checkpoint", Operation::Checkpoint),
    ("compact", Operation::Compact),
    ("snapshot", Operation::Snapshot),
    ("gc", Operation::Gc),
    ("fill/pause", Operation::PauseFill),
    ("fill/resume", Operation::ResumeFill),
];

pub(crate) type NodeState = State<Arc<Node>>;
pub(crate) type JsonResult<T> = Result<Json<T>, ApiError>;

/// Returns the endpoints for operators. All except `/health` require an admin token.
pub fn build_admin_router(
    node: Arc<Node>,
    authenticator: Authenticator,
    metrics: PrometheusHandle,
) -> Router {
    let mut router = Router::new();
    for (name, operation) in OPERATIONS {
        let handler = move |node, tenant| run_operation(node, tenant, operation);
        router = router.route(
            &format!("/admin/v1/tenants/{{tenant}}/{name}"),
            post(handler),
        );
    }
    router
        .route("/admin/v1/tenants", get(list_tenants))
        .route(
            "/admin/v1/tenants/{tenant}",
            get(get_tenant)
                .put(create_tenant)
                .patch(update_tenant)
                .delete(delete_tenant),
        )
        .route(
            "/admin/v1/tenants/{tenant}/accept-data-loss",
            post(accept_data_loss),
        )
        .route("/admin/v1/settings", build_settings_route())
        .route("/admin/v1/nodes", get(list_nodes))
        .route("/admin/v1/nodes/{node_id}/drain", post(drain_node))
        .merge(crate::admin_undo::build_router())
        .merge(crate::admin_usage::build_router())
        .merge(crate::credentials::build_router())
        .route("/metrics", get(async move || metrics.render()))
        .route_layer(from_fn_with_state(authenticator, require_admin_token))
        .route("/health", get(check_health))
        .with_state(node)
}

async fn require_admin_token(
    State(authenticator): State<Authenticator>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let required = if request.method().is_safe() {
        Permission::ReadOnly
    } else {
        Permission::ReadWrite
    };
    let (parts, body) = request.into_parts();
    let authorize = || authenticator.authorize_admin(get_bearer_token(&parts.headers), required);
    authorize()?;
    let body = read_body(body, MAX_BODY_BYTES, |_| Ok(())).await?;
    authorize()?;
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

/// The validated `{tenant}` segment of a path.
pub(crate) struct TenantPath(pub TenantName);

impl<S: Send + Sync> FromRequestParts<S> for TenantPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = Path::<String>::from_request_parts(parts, state).await;
        let Path(name) = path.map_err(ApiError::invalid_request)?;
        name.parse().map(Self).map_err(ApiError::invalid_request)
    }
}

/// A fleet's list is tens of megabytes of JSON, too much to encode on an async worker thread.
pub(crate) async fn encode_large_json(value: impl Serialize + Send + 'static) -> Response {
    let encoding = tokio::task::spawn_blocking(|| Json(value).into_response());
    encoding.await.expect("encoding JSON does not panic")
}

async fn list_tenants(State(node): NodeState) -> Result<Response, ApiError> {
    Ok(encode_large_json(node.list_tenants().await?).await)
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TenantField {
    Epoch,
}

/// An earlier release ignores `field`, and returns the whole status.
#[derive(Deserialize)]
struct TenantParameters {
    field: Option<TenantField>,
}

async fn get_tenant(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
    parameters: Result<Query<TenantParameters>, QueryRejection>,
) -> Result<Response, ApiError> {
    Ok(match parameters.map_err(ApiError::invalid_request)?.field {
        Some(TenantField::Epoch) => {
            let epoch = node.read_tenant_epoch(&tenant).await?;
            Json(serde_json::json!({"epoch": epoch})).into_response()
        }
        None => Json(node.get_tenant_status(&tenant).await?).into_response(),
    })
}

async fn create_tenant(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
) -> Result<StatusCode, ApiError> {
    node.create_tenant(&tenant).await?;
    tracing::info!(%tenant, "created tenant");
    Ok(StatusCode::CREATED)
}

async fn delete_tenant(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
) -> Result<StatusCode, ApiError> {
    node.delete_tenant(&tenant).await?;
    tracing::info!(%tenant, "deleted tenant");
    Ok(StatusCode::NO_CONTENT)
}

async fn run_operation(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
    operation: Operation,
) -> JsonResult<TenantStatus> {
    node.run_operation(&tenant, operation).await?;
    tracing::info!(%tenant, ?operation, "ran operation");
    Ok(Json(node.get_status_after_change(&tenant).await?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TenantUpdate {
    durability: Option<Durability>,
    /// `Some(None)` removes the quota.
    #[serde(default, deserialize_with = "deserialize_size_quota")]
    size_quota: Option<Option<u64>>,
}

async fn update_tenant(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
    body: Bytes,
) -> JsonResult<TenantStatus> {
    let update: TenantUpdate = serde_json::from_slice(&body).map_err(ApiError::invalid_request)?;
    if update.durability.is_none() && update.size_quota.is_none() {
        return Err(ApiError::invalid_request(
            "the body must have `durability` or `size_quota`",
        ));
    }
    if let Some(size_quota_bytes) = update.size_quota {
        node.set_size_quota(&tenant, size_quota_bytes).await?;
        tracing::info!(%tenant, size_quota_bytes, "set size quota");
    }
    match update.durability.map(Operation::SetDurability) {
        Some(operation) => run_operation(State(node), TenantPath(tenant), operation).await,
        None => Ok(Json(node.get_status_after_change(&tenant).await?)),
    }
}

#[derive(Default, Deserialize)]
struct AcceptedLoss {
    epoch: Option<Epoch>,
}

async fn accept_data_loss(
    State(node): NodeState,
    TenantPath(tenant): TenantPath,
    body: Bytes,
) -> JsonResult<TenantStatus> {
    let loss: AcceptedLoss = match body.is_empty() {
        true => AcceptedLoss::default(),
        false => serde_json::from_slice(&body).map_err(ApiError::invalid_request)?,
    };
    node.accept_data_loss(&tenant, loss.epoch).await?;
    Ok(Json(node.get_status_after_change(&tenant).await?))
}

async fn list_nodes(State(node): NodeState) -> JsonResult<Vec<NodeStatus>> {
    Ok(Json(node.list_nodes().await?))
}

async fn drain_node(
    State(node): NodeState,
    Path(node_id): Path<String>,
) -> Result<StatusCode, ApiError> {
    node.drain_node(&node_id).await?;
    tracing::info!(node_id, "drained server");
    Ok(StatusCode::NO_CONTENT)
}

async fn check_health(State(node): NodeState) -> Result<&'static str, StatusCode> {
    node.is_ready()
        .then_some("ok\n")
        .ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::Body;
    use tower::ServiceExt;

    use super::*;
    use crate::{Claims, RootKey};

    #[tokio::test]
    async fn admin_token_is_checked_again_after_the_body() {
        let key = RootKey::from_secret(b"test secret");
        let authenticator = Authenticator::new(&key);
        let router = Router::new()
            .route("/", post(async |body: Bytes| body))
            .route_layer(from_fn_with_state(
                authenticator.clone(),
                require_admin_token,
            ));
        let claims = Claims {
            admin_permission: Some(Permission::ReadWrite),
            ..Claims::default()
        };
        let authorization = format!("Bearer {}", key.sign_token(&claims).unwrap());
        let late_body = Body::from_stream(futures::stream::once(async move {
            authenticator.replace_keys(&[]);
            Ok::<_, Infallible>("{}")
        }));
        for (body, expected_status) in [("{}".into(), 200), (late_body, 401)] {
            let request = Request::post("/").header("authorization", &authorization);
            let response = router.clone().oneshot(request.body(body).unwrap()).await;
            assert_eq!(response.unwrap().status(), expected_status);
        }
    }
}
