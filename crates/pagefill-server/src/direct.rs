//! Serves pipelines without the axum `Router`, whose matching, layers and extractors cost more than a
//! point read does. The router has the same handler, and serves every request that is not matched here.

use std::sync::OnceLock;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::Response;
use metrics::Histogram;
use pagefill_format::TenantName;

use crate::AppState;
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

pub(crate) struct DirectRoute {
    tenant: TenantName,
    endpoint: &'static Endpoint,
}

impl DirectRoute {
    /// Returns `None` unless `request` is a pipeline that needs no CORS headers.
    pub fn match_request(state: &AppState, request: &Request) -> Option<Self> {
        let path = request.uri().path().strip_prefix("/t/")?;
        let (tenant, path) = path.split_at(path.find('/')?);
        let endpoint = ENDPOINTS.iter().find(|endpoint| endpoint.path == path)?;
        if request.method() != Method::POST
            || state.backend.get_local().is_none()
            || request.headers().contains_key(header::ORIGIN)
            || find_origin_error(state, request.headers()).is_some()
        {
            return None;
        }
        let tenant = tenant.parse().ok()?;
        Some(Self { tenant, endpoint })
    }

    pub async fn serve_request(self, state: &AppState, mut request: Request) -> Response {
        let (Self { tenant, endpoint }, start_time) = (self, Instant::now());
        // As in a nested router.
        let uri = std::mem::replace(request.uri_mut(), Uri::from_static(endpoint.path));
        let mut response = answer_pipeline_request(state, tenant, request).await;
        add_close_header(state, &mut response);
        let duration = start_time.elapsed();
        log_request(&Method::POST, &uri, &response, duration);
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
