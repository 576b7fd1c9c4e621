//! The HTTP front end of a pagefill server.

mod admin;
mod auth;
mod backend;
mod buffer_budget;
mod client_routes;
mod client_socket;
mod client_stall;
mod direct;
mod error;
mod http_drain;
mod key;
mod listener;
mod middleware;
mod proxy;
mod request_body;
mod sql;
mod status_page;
mod timestamp;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, Uri, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use pagefill_cluster::{Baton, ClientRoutes};
use pagefill_format::TenantName;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;
use tower_http::cors::{AllowHeaders, CorsLayer};

pub use admin::build_admin_router;
pub use auth::{Authenticator, Claims, Permission, get_bearer_token};
pub use backend::Backend;
pub use error::ApiError;
pub use key::{KeyFile, RootKey, ServerKeys};
pub use listener::Listener;
pub use pagefill_cluster::{ErrorKind, RequestError};
pub use proxy::Proxy;
pub use timestamp::TimeArgument;

use crate::buffer_budget::BufferBudget;
use crate::http_drain::HttpDrain;
use crate::sql::{BufferedBackend, RefusalLog, Upstream};

/// The state shared by all connections.
#[derive(Clone)]
pub struct AppState {
    backend: BufferedBackend,
    pub authenticator: Authenticator,
    /// Cancelled when connections must finish their current requests and close.
    pub shutdown: CancellationToken,
    /// The connections, WebSockets included, that shutdown waits for.
    pub tasks: TaskTracker,
    http_drain: Arc<HttpDrain>,
    refusal_log: Arc<RefusalLog>,
    routes: Option<ClientRoutes>,
    /// Whether the cluster may take requests without a token, which no web page must be able to send.
    checks_origin: bool,
}

impl AppState {
    pub fn new(backend: Arc<dyn Backend>, authenticator: Authenticator) -> Self {
        Self {
            routes: backend.create_client_routes(),
            checks_origin: authenticator.is_disabled(),
            ..Self::with_upstream(Upstream::Local(backend), authenticator)
        }
    }

    /// The servers check each token. Only a cluster on loopback can run without them.
    pub fn for_proxy(proxy: Proxy, is_cluster_local: bool) -> Self {
        let upstream = Upstream::Proxy(proxy.into(), Arc::default());
        Self {
            checks_origin: is_cluster_local,
            ..Self::with_upstream(upstream, Authenticator::disabled())
        }
    }

    fn with_upstream(upstream: Upstream, authenticator: Authenticator) -> Self {
        let shutdown = CancellationToken::new();
        Self {
            routes: None,
            checks_origin: true,
            backend: BufferedBackend {
                upstream,
                buffers: BufferBudget::default(),
            },
            authenticator,
            http_drain: HttpDrain::new(&shutdown).into(),
            refusal_log: Arc::default(),
            shutdown,
            tasks: TaskTracker::new(),
        }
    }

    /// Gives open transactions over HTTP time to end, and then cancels `shutdown`.
    pub async fn drain_clients(&self) {
        // A proxy needs no extension, as it replays a transaction that has expired.
        let extend_transaction = |tenant: &TenantName, baton: &str| {
            if let (Upstream::Local(backend), Ok(baton)) =
                (&self.backend.upstream, Baton::decode(baton))
            {
                let (backend, tenant) = (backend.clone(), tenant.clone());
                tokio::spawn(async move { backend.send_heartbeat(&tenant, baton, true).await });
            }
        };
        self.http_drain
            .wait_for_transactions(extend_transaction)
            .await;
        self.shutdown.cancel();
    }
}

/// Returns the SQL endpoints, the status page and `admin_router`, behind the common middleware.
pub fn build_router(state: AppState, admin_router: Router) -> Router {
    let root = get(serve_root).with_state(sql::build_router().with_state(state.clone()));
    let ping = get(client_routes::serve_ping).with_state(state.clone());
    let routes = (status_page::build_asset_router().merge(admin_router)).route("/", root);
    add_sql_endpoints(state, routes.route("/ping", ping))
}

/// Returns the SQL endpoints and the health check of a proxy.
pub fn build_proxy_router(state: AppState) -> Router {
    let root = get(serve_websocket).with_state(sql::build_router().with_state(state.clone()));
    let routes = Router::new().route("/health", get(async || "ok\n"));
    add_sql_endpoints(state, routes.route("/", root))
}

fn add_sql_endpoints(state: AppState, routes: Router) -> Router {
    // The wildcard does not cover `Authorization`, so the requested headers are echoed.
    let cors = CorsLayer::permissive().allow_headers(AllowHeaders::mirror_request());
    let mut sql_router = sql::build_router().with_state(state.clone());
    if state.backend.get_local().is_none() {
        let forwarding = from_fn_with_state(state.clone(), sql::forward_driver_request);
        let tracking = from_fn_with_state(Default::default(), sql::track_running_request);
        sql_router = sql_router.route_layer(forwarding).route_layer(tracking);
    }
    routes
        .merge(sql_router)
        .fallback(reject_unknown_path)
        .method_not_allowed_fallback(reject_method)
        .layer(cors)
        .layer(from_fn_with_state(state.clone(), middleware::check_origin))
        .layer(map_response_with_state(
            state,
            middleware::close_on_shutdown,
        ))
        .layer(from_fn(middleware::record_request))
}

/// Serves the status page, or the WebSocket of a client that names its tenant in `Host`.
async fn serve_root(sql_router: State<Router>, request: Request) -> Response {
    if !request.headers().contains_key(header::SEC_WEBSOCKET_KEY) {
        return status_page::create_response();
    }
    serve_websocket(sql_router, request).await
}

async fn serve_websocket(State(sql_router): State<Router>, mut request: Request) -> Response {
    *request.uri_mut() = Uri::from_static("/ws");
    sql_router.oneshot(request).await.into_response()
}

async fn reject_unknown_path(method: Method, uri: Uri) -> ApiError {
    let path = uri.path();
    let message = format!("no endpoint {method} {path}; a tenant's base URL is /t/TENANT/");
    ApiError::new(StatusCode::NOT_FOUND, "NOT_FOUND", message)
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{} does not accept {method}", uri.path());
    ApiError::new(
        StatusCode::METHOD_NOT_ALLOWED,
        "METHOD_NOT_ALLOWED",
        message,
    )
}
