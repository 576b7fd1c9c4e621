//! Version 1 of Hrana over HTTP, in which each request has a stream of its own.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use pagefill_hrana::{Batch, BatchStep, Error, Stmt, StreamRequest};
use pagefill_sql::{
    Boundary, ClientProfile, StreamEffects, find_discarded_state, make_transaction_atomic,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::authorized::Authorized;
use super::create_json_response;
use crate::buffer_budget::attach_reservation;
use crate::sql::client_state::ClientState;
use crate::sql::stream::{BackendStream, report_invalid_response};
use crate::{ApiError, AppState};

#[derive(Deserialize)]
pub(super) struct ExecuteRequest {
    stmt: Stmt,
}

#[derive(Deserialize)]
pub(super) struct BatchRequest {
    batch: Batch,
}

/// A `StreamResponse` to `execute` or `batch`.
#[derive(Deserialize)]
struct ResultField<T> {
    result: T,
}

#[derive(Deserialize)]
struct StepErrors {
    step_errors: Vec<Option<Error>>,
}

pub(super) async fn serve_execute(
    ClientState(state): ClientState,
    request: Authorized<ExecuteRequest>,
) -> Result<Response, ApiError> {
    let convert_body = |ExecuteRequest { stmt }| StreamRequest::Execute { stmt };
    run_request(state, request, convert_body, false).await
}

pub(super) async fn serve_batch(
    ClientState(state): ClientState,
    mut request: Authorized<BatchRequest>,
) -> Result<Response, ApiError> {
    // A native client's statements autocommit after an `OR ROLLBACK` has ended their transaction.
    let is_atomic = make_transaction_atomic(&mut request.body.batch)
        || (request.grant.profile == ClientProfile::Hrana
            && is_never_committed(&request.body.batch));
    let convert_body = |BatchRequest { batch }| StreamRequest::Batch { batch };
    run_request(state, request, convert_body, is_atomic).await
}

/// Returns whether `batch` begins a transaction that only the stream's close ends.
fn is_never_committed(batch: &Batch) -> bool {
    let predict_effects = |step: &BatchStep| {
        StreamEffects::predict(&StreamRequest::Sequence(step.stmt.source.clone()))
    };
    (batch.steps.first())
        .is_some_and(|step| step.condition.is_none() && predict_effects(step).starts_with_begin)
        && !(batch.steps.iter())
            .any(|step| predict_effects(step).boundaries.contains(&Boundary::End))
}

/// Status 400 states that nothing was applied. So a failed step causes it only if `is_atomic_batch`.
async fn run_request<T>(
    state: AppState,
    request: Authorized<T>,
    convert_body: impl FnOnce(T) -> StreamRequest,
    is_atomic_batch: bool,
) -> Result<Response, ApiError> {
    let mut stream = BackendStream {
        backend: state.backend,
        tenant: request.tenant,
        baton: None,
    };
    let requests = vec![convert_body(request.body), StreamRequest::Close];
    let discarded_state = find_discarded_state(&requests[..1]);
    let results = stream.execute(requests, request.grant).await?;
    let mut result =
        (results.into_iter().next()).ok_or_else(|| report_invalid_response("it has no result"))?;
    let reservation = result.reservation.take();
    let response = match (result.into_result(), discarded_state) {
        (Ok(response), None) => response,
        (Ok(_), Some(state)) => return Ok(report_failure(state.error)),
        (Err(error), _) => return Ok(report_failure(error)),
    };
    let ResultField::<&RawValue> { result } =
        serde_json::from_str(response.get()).map_err(report_invalid_response)?;
    if is_atomic_batch {
        let StepErrors { step_errors } =
            serde_json::from_str(result.get()).map_err(report_invalid_response)?;
        if let Some(error) = step_errors.into_iter().flatten().next() {
            return Ok(report_failure(error));
        }
    }
    let json = format!(r#"{{"result":{result}}}"#).into();
    Ok(create_json_response(attach_reservation(json, reservation)))
}

fn report_failure(error: Error) -> Response {
    (StatusCode::BAD_REQUEST, Json(error)).into_response()
}
