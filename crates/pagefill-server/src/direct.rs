//! Serves pipelines and pings without the axum `Router`, whose matching, layers and extractors cost more than a
//! point read does. The router has the same handlers, and serves every request that is not matched here.

use std::sync::OnceLock;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use metrics::Histogram;
use pagefill_format::TenantName;

use crate::AppState;
use crate::client_routes::answer_ping;
use crate::middleware::{add_close_header, find_origin_error, get_histogram, log_request};
use crate::sql::answer_pipeline_request;

struct Endpoint {
    /// The router's name for it.
    route: &'static str,
    /// The path below the tenant's base URL.
    path: &'static str,
    success_histogram: OnceLock<Histogram>,
}

static ENDPOINTS: [Endpoint; 3] = [
    Endpoint {
        route: "/t/{tenant}/v3/keyed/pipeline",
        path: "/v3/keyed/pipeline",
        success_histogram: OnceLock::new(),
    },
    Endpoint {
        route: "/t/{tenant}/v3/pipeline",
        path: "/v3/pipeline",
        success_histogram: OnceLock::new(),
    },
    Endpoint {
        route: "/t/{tenant}/v2/pipeline",
        path: "/v2/pipeline",
        success_histogram: OnceLock::new(),
    },
];

/// The clients of a slow server send several pings for each request.
static PING_ENDPOINT: Endpoint = Endpoint {
    route: "/ping",
    path: "/ping",
    success_histogram: OnceLock::new(),
};

pub(crate) struct DirectRoute {
    /// `None` for a ping.
    tenant: Option<TenantName>,
    endpoint: &'static Endpoint,
}

impl DirectRoute {
    /// Returns `None` unless `request` is a pipeline or a ping that needs no CORS headers.
    pub fn match_request(state: &AppState, request: &Request) -> Option<Self> {
        if state.backend.get_local().is_none()
            || request.headers().contains_key(header::ORIGIN)
            || find_origin_error(state, request.headers()).is_some()
        {
            return None;
        }
        let path = request.uri().path();
        let (tenant, endpoint) = match *request.method() {
            Method::GET if path == PING_ENDPOINT.path => (None, &PING_ENDPOINT),
            Method::POST => {
                let path = path.strip_prefix("/t/")?;
                let (tenant, path) = path.split_at(path.find('/')?);
                let endpoint = ENDPOINTS.iter().find(|endpoint| endpoint.path == path)?;
                (Some(tenant.parse().ok()?), endpoint)
            }
            _ => return None,
        };
        Some(Self { tenant, endpoint })
    }

    pub async fn serve_request(self, state: &AppState, mut request: Request) -> Response {
        let (Self { tenant, endpoint }, start_time) = (self, Instant::now());
        // As in a nested router.
        let uri = std::mem::replace(request.uri_mut(), Uri::from_static(endpoint.path));
        let method = request.method().clone();
        let mut response = match tenant {
            Some(tenant) => answer_pipeline_request(state, tenant, request).await,
            None => answer_ping(state, uri.query()).await.into_response(),
        };
        add_close_header(state, &mut response);
        let duration = start_time.elapsed();
        log_request(&method, &uri, &response, duration);
        let find_histogram = || get_histogram(endpoint.route, response.status());
        match response.status() {
            StatusCode::OK => {
                (endpoint.success_histogram.get_or_init(find_histogram)).record(duration)
            }
            _ => find_histogram().record(duration),
        }
        response
    }
}
