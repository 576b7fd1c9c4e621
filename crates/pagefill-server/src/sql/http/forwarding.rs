//! Lets a proxy pass on the requests of drivers, which keep their own keys, batons and transactions.

use axum::body::Body;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use pagefill_client::relay::{ForwardedRequest, ForwardedResponse, Payload, RequestKind, Sender};
use pagefill_cluster::Baton;
use pagefill_hrana::keys::RESTART_BATON_HEADER;
use pagefill_hrana::route::ROUTE_HEADER;
use pagefill_hrana::{Batch, StreamRequest};
use pagefill_sql::Access;
use serde::Deserialize;

use super::scheduling::parse_deadline;
use crate::request_body::read_body;
use crate::sql::client_state::create_sender;
use crate::sql::json::parse_json;
use crate::sql::tenant::Tenant;
use crate::sql::{BodyBudget, MAX_REQUEST_BYTES, Upstream};
use crate::{ApiError, AppState, Proxy, get_bearer_token};

/// The fields of every endpoint's body.
#[derive(Default, Deserialize)]
struct RequestBody {
    baton: Option<String>,
    requests: Option<Vec<StreamRequest>>,
    batch: Option<Batch>,
}

/// Returns the kind of `request` if a driver has sent it. A driver uses a server's batons on every
/// endpoint, and asks for the route with each request.
fn classify_request(request: &Request) -> Option<RequestKind> {
    let (parent, endpoint) = request.uri().path().rsplit_once('/')?;
    let is_from_driver =
        parent.ends_with("/v3/keyed") || request.headers().contains_key(ROUTE_HEADER);
    match endpoint {
        _ if !is_from_driver || request.method() != Method::POST => None,
        "pipeline" => Some(RequestKind::Pipeline),
        "cursor" => Some(RequestKind::Cursor),
        "heartbeat" => Some(RequestKind::Heartbeat),
        "renewal" => Some(RequestKind::Renewal),
        _ => None,
    }
}

pub(crate) async fn forward_driver_request(
    State(state): State<AppState>,
    request: Request,
    next: Next,
) -> Response {
    match (&state.backend.upstream, classify_request(&request)) {
        (Upstream::Proxy(proxy, _), Some(kind)) => {
            (forward_request(&state, proxy, kind, request).await).into_response()
        }
        _ => next.run(request).await,
    }
}

async fn forward_request(
    state: &AppState,
    proxy: &Proxy,
    kind: RequestKind,
    request: Request,
) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    let Tenant(tenant) = Tenant::from_request_parts(&mut parts, state).await?;
    let deadline = parse_deadline(&parts.headers);
    let (token, grant) = (get_bearer_token(&parts.headers), Access::ReadWrite.into());
    let mut budget = BodyBudget::new(&state.backend, &tenant, token, grant, &deadline);
    let body = read_body(body, MAX_REQUEST_BYTES, Some(&mut budget)).await?;
    let fields = match body.is_empty() {
        true => RequestBody::default(),
        false => parse_json(body.clone()).await?,
    };
    let closes_stream =
        (fields.requests.as_ref()).is_some_and(|list| list.last() == Some(&StreamRequest::Close));
    let payload = match kind {
        RequestKind::Pipeline => fields.requests.map(Payload::Pipeline),
        RequestKind::Cursor => fields.batch.map(Payload::Cursor),
        _ => None,
    };
    let baton = fields.baton.as_deref();
    let tracked_request = (payload.is_some()).then(|| {
        state
            .http_drain
            .track_request(&tenant, baton, closes_stream)
    });
    let sender = Sender {
        deadline: deadline?,
        ..create_sender(&parts.headers)
    };
    let request = ForwardedRequest {
        kind,
        headers: &parts.headers,
        body,
        payload,
        is_in_transaction: baton.is_some_and(Baton::has_transaction),
    };
    let ForwardedResponse { response, baton } =
        proxy.forward_request(&tenant, request, &sender).await?;
    // After any other error, the transaction may still be open.
    if let Some(tracked_request) = tracked_request
        && (response.status().is_success() || response.headers().contains_key(RESTART_BATON_HEADER))
    {
        tracked_request.finish_request(Ok(baton.as_deref())).await;
    }
    Ok(response.map(Body::from))
}
