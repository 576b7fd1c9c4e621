//! Pipelines of Hrana 2 and 3.

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use pagefill_cluster::{ParsedPipeline, Suspicion};
use pagefill_format::TenantName;
use pagefill_hrana::keys::KEY_HEADER;
use pagefill_hrana::route::SUSPECT_HEADER;
use pagefill_hrana::{PipelineRequest, PipelineResponse, StreamRequest, StreamResult};
use pagefill_sql::{ClientProfile, find_discarded_state};
use tokio::time::Instant;

use super::authorized::Authorized;
use super::create_json_response;
use super::expired_stream::{answer_expired_rollback, report_stream_error};
use super::keys::{
    KEYED_PIPELINE_PATH, add_origin_headers, create_time_response, is_token_accepted,
};
use crate::buffer_budget::attach_reservation;
use crate::client_routes::{RouteQuery, add_liveness_header, parse_suspicion};
use crate::sql::buffered_backend::find_baton;
use crate::sql::client_state::ClientState;
use crate::sql::stream::report_invalid_response;
use crate::sql::tenant::Tenant;
use crate::{ApiError, AppState};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Endpoint {
    Hrana2,
    Hrana3,
    /// That of drivers and proxies.
    Keyed,
}

pub(super) async fn serve_pipeline(
    ClientState(state): ClientState,
    Tenant(tenant): Tenant,
    request: Request,
) -> Response {
    answer_pipeline_request(&state, tenant, request).await
}

pub(crate) async fn answer_pipeline_request(
    state: &AppState,
    tenant: TenantName,
    request: Request,
) -> Response {
    let endpoint = match request.uri().path() {
        KEYED_PIPELINE_PATH => Endpoint::Keyed,
        path if path.ends_with("/v2/pipeline") => Endpoint::Hrana2,
        _ => Endpoint::Hrana3,
    };
    let keyed_tenant = (endpoint == Endpoint::Keyed).then(|| tenant.clone());
    let route_query = RouteQuery::from_request(state, &tenant, request.headers());
    let route_query = match route_query {
        Ok(query) => query,
        Err(error) => return error.into_response(),
    };
    let suspicion = parse_suspicion(request.headers());
    let has_key = request.headers().contains_key(KEY_HEADER);
    if keyed_tenant.is_some() && !has_key && request.body().is_end_stream() {
        return create_time_response(state, &tenant);
    }
    let (mut response, is_authorized) = match Authorized::read_request(state, tenant, request).await
    {
        Ok(request) => {
            let (deadline, is_revocable) =
                (request.grant.deadline, request.grant.issued_at_ms.is_some());
            let mut response = execute_pipeline(state, request, endpoint, suspicion)
                .await
                .into_response();
            let (is_authorized, status) = (is_token_accepted(&response), response.status());
            // The route lets a client that still waits try a server other than its seeds. But these
            // errors do not show whether a token is revoked.
            let may_retry = !is_revocable
                && (status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS)
                && deadline.is_none_or(|deadline| Instant::now() < deadline);
            if let Some(query) = route_query.filter(|_| is_authorized || may_retry) {
                query.add_route(&mut response);
            }
            (response, is_authorized)
        }
        Err(error) => (Err::<(), _>(error).into_response(), false),
    };
    if let Some(tenant) = keyed_tenant {
        add_origin_headers(state, &tenant, is_authorized, &mut response);
    }
    response
}

/// Says whether the client's suspect is alive. The pipeline is never executed.
pub(super) async fn serve_prefetch(
    State(state): State<AppState>,
    headers: HeaderMap,
    request: Authorized<PipelineRequest>,
) -> Result<HeaderMap, ApiError> {
    let (suspicion, backend) = (parse_suspicion(&headers).zip(state.backend.get_local()))
        .ok_or_else(|| {
            ApiError::invalid_request(format!(
                "a prefetch must go to a server, with a member's id in {SUSPECT_HEADER}"
            ))
        })?;
    reject_internal_requests(&request.body)?;
    let pipeline = ParsedPipeline::new(request.body, request.grant.profile).await?;
    let probe = backend.probe_with_prefetch(&request.tenant, &pipeline, suspicion.member_id);
    let mut headers = HeaderMap::new();
    add_liveness_header(&mut headers, probe.await);
    Ok(headers)
}

fn reject_internal_requests(body: &PipelineRequest) -> Result<(), ApiError> {
    match body.requests.iter().position(StreamRequest::is_internal) {
        Some(index) => Err(ApiError::invalid_request(format!(
            "request {index} has an unknown type"
        ))),
        None => Ok(()),
    }
}

async fn execute_pipeline(
    state: &AppState,
    Authorized {
        tenant,
        grant,
        key,
        body,
        _reservations,
    }: Authorized<PipelineRequest>,
    endpoint: Endpoint,
    suspicion: Option<Suspicion>,
) -> Result<Response, ApiError> {
    reject_internal_requests(&body)?;
    let (closes_stream, discarded_state) = match &body.requests[..] {
        [requests @ .., StreamRequest::Close] => (true, find_discarded_state(requests)),
        _ => (false, None),
    };
    let baton = body.baton.clone();
    // A native client continues with the restart baton, and a proxy answers its own client.
    let expired_answer = (baton.as_deref())
        .filter(|_| grant.profile == ClientProfile::Hrana && endpoint != Endpoint::Keyed)
        .and_then(|baton| {
            answer_expired_rollback(baton, &body.requests, endpoint == Endpoint::Hrana2)
        });
    let tracked_request =
        (state.http_drain).track_request(&tenant, baton.as_deref(), closes_stream);
    let result = state
        .backend
        .execute(&tenant, body, grant, key, suspicion)
        .await;
    let next_baton = result.as_ref().map(|(json, _)| find_baton(json));
    tracked_request.finish_request(next_baton).await;
    let json = match (result, discarded_state) {
        (Ok((json, reservation)), None) => attach_reservation(json, reservation),
        (Ok((json, reservation)), Some(state)) => {
            let mut response: PipelineResponse =
                serde_json::from_slice(&json).map_err(report_invalid_response)?;
            if let result @ StreamResult::Ok { .. } = &mut response.results[state.request_index] {
                *result = Err(state.error).into();
            }
            attach_reservation(encode_response(&response), reservation)
        }
        (Err(error), _) => match expired_answer
            .filter(|_| matches!(error.code, "STREAM_EXPIRED" | "TRANSACTION_ABORTED"))
        {
            Some(answer) => encode_response(&answer),
            None => return Ok(report_stream_error(error, baton.as_deref())),
        },
    };
    Ok(create_json_response(json))
}

fn encode_response(response: &PipelineResponse) -> Bytes {
    serde_json::to_vec(response)
        .expect("a response is valid JSON")
        .into()
}
