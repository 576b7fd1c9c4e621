//! Tells clients which servers to call for a tenant, and whether those are alive.

use axum::extract::{RawQuery, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::Response;
use pagefill_cluster::{ClientRoutes, Suspicion};
use pagefill_format::TenantName;
use pagefill_hrana::route::{
    CLUSTER_HEADER, HEDGE_HEADER, PEER_ALIVE_HEADER, ROUTE_HEADER, RouteTag, SUSPECT_ALIVE_CODE,
    SUSPECT_HEADER,
};

use crate::{ApiError, AppState};

/// A client's wish to hear of a route that differs from its copy.
pub(crate) struct RouteQuery<'a> {
    routes: &'a ClientRoutes,
    tenant: TenantName,
    known_tag: Option<RouteTag>,
}

impl<'a> RouteQuery<'a> {
    /// Fails if the client's route is that of another cluster, whose server had this address.
    pub fn from_request(
        state: &'a AppState,
        tenant: &TenantName,
        headers: &HeaderMap,
    ) -> Result<Option<Self>, ApiError> {
        let Some((routes, text)) = state.routes.as_ref().zip(headers.get(ROUTE_HEADER)) else {
            return Ok(None);
        };
        let known_tag = text.to_str().ok().and_then(RouteTag::parse);
        if known_tag.is_some_and(|tag| tag.cluster_id != routes.cluster_id) {
            let message = format!("the header {ROUTE_HEADER} names another cluster");
            return Err(ApiError::new(
                StatusCode::MISDIRECTED_REQUEST,
                "OTHER_CLUSTER",
                message,
            ));
        }
        let tenant = tenant.clone();
        Ok(Some(Self {
            routes,
            tenant,
            known_tag,
        }))
    }

    /// `response` must be that to a request whose token the tenant has accepted, or that needs none.
    pub fn add_route(&self, response: &mut Response) {
        let route = self.routes.find_route(&self.tenant, self.known_tag);
        if let Some(value) = route.and_then(|route| HeaderValue::try_from(route.to_string()).ok()) {
            response.headers_mut().insert(ROUTE_HEADER, value);
        }
    }
}

/// A suspicion affects only speed, so an invalid one is ignored.
pub(crate) fn parse_suspicion(headers: &HeaderMap) -> Option<Suspicion> {
    Some(Suspicion {
        member_id: u64::from_str_radix(headers.get(SUSPECT_HEADER)?.to_str().ok()?, 16).ok()?,
        is_hedge: headers.contains_key(HEDGE_HEADER),
    })
}

pub(crate) fn report_live_suspect() -> ApiError {
    let message =
        format!("the member in {SUSPECT_HEADER} is alive, so the hedge was not sent to it");
    ApiError::new(StatusCode::CONFLICT, SUSPECT_ALIVE_CODE, message)
}

pub(crate) fn add_liveness_header(headers: &mut HeaderMap, is_alive: bool) {
    let value = HeaderValue::from_static(if is_alive { "true" } else { "false" });
    headers.insert(PEER_ALIVE_HEADER, value);
}

/// Needs no token, so that a client can identify a server before it sends one. A member's id is
/// random, and known only from a route.
pub(crate) async fn serve_ping(
    State(state): State<AppState>,
    RawQuery(query): RawQuery,
) -> HeaderMap {
    answer_ping(&state, query.as_deref()).await
}

pub(crate) async fn answer_ping(state: &AppState, query: Option<&str>) -> HeaderMap {
    let mut headers = HeaderMap::new();
    if let Some(routes) = &state.routes {
        let cluster_id = HeaderValue::try_from(format!("{:x}", routes.cluster_id));
        headers.insert(CLUSTER_HEADER, cluster_id.expect("it is ASCII"));
        let parse_id = |query: &str| u64::from_str_radix(query.strip_prefix("peer=")?, 16).ok();
        if let Some(id) = query.and_then(parse_id) {
            add_liveness_header(&mut headers, routes.probe_member(id).await);
        }
    }
    headers
}
