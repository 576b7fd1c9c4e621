//! The admin API, the health check and metrics.

mod credentials;
mod nodes;
mod openapi;
mod request;
mod settings;
mod tenant_fields;
mod tenants;
mod transfer;
mod undo;
mod usage;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use metrics_exporter_prometheus::PrometheusHandle;
use pagefill_cluster::Node;
use pagefill_sql::Limits;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;

use crate::request_body::read_body;
use crate::{ApiError, Authenticator, Permission, get_bearer_token};

const MAX_BODY_BYTES: usize = 2 << 20;

/// Returns the endpoints for operators. All except `/health` and the OpenAPI document require an admin token.
pub fn build_admin_router(
    node: Arc<Node>,
    authenticator: Authenticator,
    metrics: PrometheusHandle,
    limits: Limits,
) -> Router {
    let (router, generated_document) = OpenApiRouter::new()
        .merge(credentials::build_router())
        .merge(nodes::build_router())
        .merge(settings::build_router())
        .merge(tenants::build_router())
        .merge(undo::build_router())
        .merge(usage::build_router())
        .route("/metrics", get(async move || metrics.render()))
        .route_layer(from_fn_with_state(
            authenticator.clone(),
            require_admin_token,
        ))
        .route_layer(Extension(authenticator.clone()))
        .merge(transfer::build_router(authenticator, limits))
        .split_for_parts();
    let document = Json(Arc::new(openapi::build_document(generated_document)));
    router
        .route("/admin/v1/openapi.json", get(async move || document))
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
    let body = read_body(body, MAX_BODY_BYTES, None).await?;
    // A reload may retire the key of its own token, and must still reach every server.
    let needs_key = !parts.method.is_safe() && parts.uri.path() != credentials::RELOAD_PATH;
    let key_id = authorize()?.filter(|_| needs_key);
    let handler = next.run(Request::from_parts(parts, body.into()));
    (authenticator.run_until_key_retirement(key_id, handler)).await
}

/// A read-only admin token can read no tenant, and so none of their SQL.
fn may_read_statements(authenticator: &Authenticator, headers: &HeaderMap) -> bool {
    (authenticator.authorize_admin(get_bearer_token(headers), Permission::ReadWrite)).is_ok()
}

/// A fleet's list is tens of megabytes of JSON, too much to encode on an async worker thread.
async fn encode_large_json(value: impl Serialize + Send + 'static) -> Response {
    let encoding = tokio::task::spawn_blocking(|| Json(value).into_response());
    encoding.await.expect("encoding JSON does not panic")
}

async fn check_health(State(node): State<Arc<Node>>) -> Result<&'static str, StatusCode> {
    node.is_ready()
        .then_some("ok\n")
        .ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::{Body, Bytes};
    use axum::routing::post;
    use tower::ServiceExt;

    use super::*;
    use crate::{Claims, RootKey};

    #[tokio::test]
    async fn change_stops_when_the_key_of_its_token_is_retired() {
        let [old_key, new_key] = [b"old secret", b"new secret"].map(|s| RootKey::from_secret(s));
        let claims = Claims {
            admin_permission: Some(Permission::ReadWrite),
            ..Claims::default()
        };
        let authorization = format!("Bearer {}", old_key.sign_token(&claims).unwrap());
        for (path, keys, expected_status) in [
            ("/restore", vec![&new_key, &old_key], 200),
            ("/restore", vec![&new_key], 500),
            (credentials::RELOAD_PATH, vec![&new_key], 200),
        ] {
            let authenticator = Authenticator::new(&old_key);
            let keys = Vec::from_iter(keys.iter().map(|key| key.derive_cluster_key()));
            let middleware = from_fn_with_state(authenticator.clone(), require_admin_token);
            let handler = async move || {
                authenticator.replace_keys(&keys);
                tokio::task::yield_now().await;
                assert_eq!(expected_status, 200, "the handler ran after the retirement");
            };
            let router = Router::new().route(path, post(handler));
            let request = Request::post(path).header("authorization", &authorization);
            let request = request.body(Body::empty()).unwrap();
            let response = router.route_layer(middleware).oneshot(request).await;
            assert_eq!(response.unwrap().status(), expected_status);
        }
    }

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
