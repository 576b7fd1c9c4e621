//! Version 1 of Hrana over HTTP, in which each request has a stream of its own.

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use pagefill_hrana::{Batch, Error, Stmt, StreamRequest};
use pagefill_sql::{BufferedWrites, find_discarded_state, make_transaction_atomic};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::http::Authorized;
use super::stream::{BackendStream, report_invalid_response};
use crate::buffer_budget::{Reservation, attach_reservation};
use crate::{ApiError, AppState};

#[derive(Deserialize)]
pub(super) struct ExecuteRequest {
    #[serde(deserialize_with = "deserialize_with_blobs")]
    stmt: Stmt,
}

#[derive(Deserialize)]
pub(super) struct BatchRequest {
    #[serde(deserialize_with = "deserialize_with_blobs")]
    batch: Batch,
}

pub(super) async fn serve_execute(
    State(state): State<AppState>,
    request: Authorized<ExecuteRequest>,
) -> Result<Response, ApiError> {
    let result = run_request(state, request, |ExecuteRequest { stmt }| {
        StreamRequest::Execute { stmt }
    });
    Ok(create_response(result.await?))
}

pub(super) async fn serve_batch(
    State(state): State<AppState>,
    mut request: Authorized<BatchRequest>,
) -> Result<Response, ApiError> {
    let writes = BufferedWrites::add_guards(&mut request.body.batch);
    // `django-libsql-backend` sends its transactions without conditions, and ignores step errors.
    let is_atomic = make_transaction_atomic(&mut request.body.batch);
    let result = run_request(state, request, |BatchRequest { batch }| {
        StreamRequest::Batch { batch }
    });
    let (mut result, reservation) = match result.await? {
        Ok(result) => result,
        error => return Ok(create_response(error)),
    };
    let mut errors = result["step_errors"]
        .as_array()
        .into_iter()
        .flatten()
        .enumerate();
    let failure = errors.find_map(|(index, error)| Some((index, Error::deserialize(error).ok()?)));
    let is_fatal = |(_, error): &(_, Error)| is_atomic || error.code == "STREAM_STATE_DISCARDED";
    if let Some((index, error)) = failure.filter(is_fatal) {
        return Ok(
            match writes.and_then(|writes| writes.convert_error(index, &error)) {
                // The driver raises `IntegrityError` for a status of 400 that names a constraint.
                Some(error) => (StatusCode::CONFLICT, Json(error)).into_response(),
                None => create_response(Err(error)),
            },
        );
    }
    let guard_indexes = writes
        .map(|writes| writes.guard_indexes)
        .unwrap_or_default();
    for field in ["step_results", "step_errors"] {
        if let Some(steps) = result[field].as_array_mut() {
            let mut is_original = (0..).map(|index| guard_indexes.binary_search(&index).is_err());
            steps.retain(|_| is_original.next() == Some(true));
        }
    }
    Ok(create_response(Ok((result, reservation))))
}

/// Returns the `result` field of the request's response.
async fn run_request<T>(
    state: AppState,
    request: Authorized<T>,
    convert_body: impl FnOnce(T) -> StreamRequest,
) -> Result<Result<(Value, Option<Reservation>), Error>, ApiError> {
    let mut stream = BackendStream {
        backend: state.backend,
        tenant: request.tenant,
        baton: None,
    };
    let requests = vec![convert_body(request.body), StreamRequest::Close];
    let discarded_state = find_discarded_state(&requests[..1]);
    let result = stream
        .execute(requests, request.grant)
        .await?
        .into_iter()
        .next();
    let mut result = result.ok_or_else(|| report_invalid_response("it has no result"))?;
    let reservation = result.reservation.take();
    match result.into_result() {
        Ok(_) if let Some(state) = discarded_state => Ok(Err(state.error)),
        Ok(json) => {
            let mut response: Value =
                serde_json::from_str(json.get()).map_err(report_invalid_response)?;
            Ok(Ok((response["result"].take(), reservation)))
        }
        Err(error) => Ok(Err(error)),
    }
}

fn create_response(result: Result<(Value, Option<Reservation>), Error>) -> Response {
    match result {
        Ok((mut result, reservation)) => {
            copy_blob_fields(&mut result, "base64", "value");
            let json = json!({"result": result}).to_string().into();
            let headers = [(header::CONTENT_TYPE, "application/json")];
            (headers, attach_reservation(json, reservation)).into_response()
        }
        Err(error) => (StatusCode::BAD_REQUEST, Json(error)).into_response(),
    }
}

fn deserialize_with_blobs<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    let mut json = Value::deserialize(deserializer)?;
    copy_blob_fields(&mut json, "value", "base64");
    serde_json::from_value(json).map_err(D::Error::custom)
}

/// Copies the encoding of each blob, padded, from its field `source` to `target`. Hrana has it in
/// `base64`, but `django-libsql-backend` uses `value`, and reads a blob without that as NULL.
fn copy_blob_fields(json: &mut Value, source: &str, target: &str) {
    if json["type"] == "blob"
        && let Some(text) = json[source].as_str()
    {
        let padding = "=".repeat(text.len().next_multiple_of(4) - text.len());
        json[target] = format!("{text}{padding}").into();
    }
    let copy_fields = |child| copy_blob_fields(child, source, target);
    match json {
        Value::Array(items) => items.iter_mut().for_each(copy_fields),
        Value::Object(fields) => fields.values_mut().for_each(copy_fields),
        _ => {}
    }
}
