//! Hrana over HTTP.

use std::io;
use std::pin::pin;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use pagefill_cluster::{BatonIssuer, Grant, create_expired_baton, has_autocommit_flag};
use pagefill_format::TenantName;
use pagefill_hrana::{
    Batch, CLIENT_HEADER, CommitState, CursorEntry, Error, PipelineRequest, PipelineResponse,
    StreamRequest, StreamResponse, StreamResult,
};
use pagefill_sql::{
    ClientProfile, ServerlessRequestKind, answer_expired_stream, answer_rollback,
    classify_serverless_cursor, classify_serverless_pipeline, find_discarded_state,
    has_comma_limit, reads_last_insert_rowid, restrict_lone_setting, strip_commit_semicolon,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::MAX_REQUEST_BYTES;
use super::json::parse_json;
use super::stream::{BackendStream, Cursor, report_invalid_response};
use super::tenant::Tenant;
use crate::buffer_budget::{Reservation, attach_reservation};
use crate::request_body::read_body;
use crate::{ApiError, AppState, ErrorKind, RequestError, get_bearer_token};

const JSON_HEADERS: [(HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];
const BODY_CHUNK_BYTES: usize = 64 << 10;
/// Follows a baton that was returned with `OUTCOME_UNKNOWN`. The backend never sees it.
const UNKNOWN_OUTCOME_SUFFIX: &str = ".unknown";
/// The baton of a stream with zero counters and no other state, also from `2c31e40`.
const INITIAL_BATON: &str = "AAAAAAA";
/// Exceeds the size of a request that only has a baton and a ROLLBACK.
const MAX_ROLLBACK_BYTES: usize = 1 << 10;
/// Bounds the wait for such a body without a valid token, because a shutdown waits for every request.
const UNAUTHORIZED_BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// A request whose token was checked before and after its body was read.
pub(super) struct Authorized<T> {
    pub tenant: TenantName,
    pub grant: Grant,
    pub body: T,
    _reservations: Vec<Reservation>,
}

impl<T: DeserializeOwned + Send + 'static> FromRequest<AppState> for Authorized<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &AppState) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let Tenant(tenant) = Tenant::from_request_parts(&mut parts, state).await?;
        let authorize =
            || (state.authenticator).authorize_tenant(get_bearer_token(&parts.headers), &tenant);
        authorize()?;
        let (mut reservations, mut reserved_bytes) = (Vec::new(), 0);
        let json = read_body(body, MAX_REQUEST_BYTES, |length| {
            let buffers = &state.backend.buffers;
            if let Some(reservation) = buffers.reserve_if_large(&tenant, length - reserved_bytes)? {
                reservations.push(reservation);
                reserved_bytes = length;
            }
            Ok(())
        });
        let body = parse_json(json.await?).await?;
        let grant = Grant {
            profile: select_profile(&parts.headers),
            ..authorize()?
        };
        Ok(Self {
            tenant,
            grant,
            body,
            _reservations: reservations,
        })
    }
}

fn select_profile(headers: &HeaderMap) -> ClientProfile {
    match headers.contains_key(CLIENT_HEADER) {
        true => ClientProfile::Native,
        false => ClientProfile::Hrana,
    }
}

/// Returns whether the client is the Python, Rust or Node.js `libsql` package.
fn is_libsql_package(headers: &HeaderMap) -> bool {
    (headers.get("x-libsql-client-version"))
        .is_some_and(|version| version.as_bytes().starts_with(b"libsql-remote-"))
}

fn is_python_package(headers: &HeaderMap) -> bool {
    (headers.get("x-libsql-client-version")).is_some_and(|version| {
        version
            .as_bytes()
            .starts_with(b"libsql-remote-libsql-python")
    })
}

/// Returns whether `request` has the form of the ROLLBACK in `transaction()` of Node.js's `libsql`,
/// or prepares one, as Kysely does.
fn is_node_rollback(headers: &HeaderMap, request: &PipelineRequest) -> bool {
    use StreamRequest::{Batch, Close, Describe, GetAutocommit};
    is_libsql_package(headers)
        && !is_python_package(headers)
        && matches!(&request.requests[..],
            [rollback @ Batch { .. }, GetAutocommit, Close] | [rollback @ Describe(_)]
            if answer_rollback(rollback).is_some())
}

/// That ROLLBACK also follows a COMMIT whose outcome is unknown, and `transaction()` throws only the
/// ROLLBACK's `error`. So that must not advise a retry. `has_baton` means that the token was valid before.
fn convert_node_rollback_error(error: ApiError, has_baton: bool) -> ApiError {
    let has_lost_access = has_baton && error.status == StatusCode::UNAUTHORIZED;
    if !has_lost_access && !matches!(error.code, "OVERLOADED" | "UNAVAILABLE") {
        return error;
    }
    ApiError::from(RequestError {
        kind: ErrorKind::OutcomeUnknown,
        message: format!(
            "the ROLLBACK was not run; if it follows a COMMIT, the transaction may have committed. \
             The cause: {error}"
        ),
    })
}

/// Fails if `batch`, from a `libsql` package, reads `last_insert_rowid()` on a new stream, where it is 0.
fn check_last_insert_rowid(baton: Option<&str>, batch: &Batch) -> Result<(), ApiError> {
    if baton.is_none_or(|baton| baton == INITIAL_BATON) && reads_last_insert_rowid(batch) {
        return Err(ApiError::new(
            StatusCode::BAD_REQUEST,
            "STREAM_STATE_DISCARDED",
            "the statement was not run: last_insert_rowid() would be 0, because the libsql package \
             closes its stream at each commit; use RETURNING, the rowid in the INSERT's result, or \
             one transaction for both statements",
        ));
    }
    Ok(())
}

fn strip_baton_suffix(baton: &str) -> String {
    baton.trim_end_matches(UNKNOWN_OUTCOME_SUFFIX).to_owned()
}

/// Removes the tag of `baton`. If this server has restarted since it added that, rolls the
/// transaction back and fails: the client may have sent a ROLLBACK meanwhile, and kept its baton.
async fn check_baton_issuer(
    state: &AppState,
    tenant: &TenantName,
    baton: &mut Option<String>,
    grant: Grant,
) -> Result<(), ApiError> {
    if !(baton.as_mut()).is_some_and(|baton| state.baton_issuer.remove_tag(baton)) {
        return Ok(());
    }
    let mut stream = BackendStream {
        backend: state.backend.clone(),
        tenant: tenant.clone(),
        baton: baton.clone(),
    };
    // `STREAM_EXPIRED` states that no transaction is open, which requires a successful close.
    stream.execute(vec![StreamRequest::Close], grant).await?;
    Err(ApiError::from(RequestError {
        kind: ErrorKind::StreamExpired,
        message: "the stream has expired, because this server restarted during its transaction; \
                  this request was not run"
            .into(),
    }))
}

/// Adds the tag of `issuer` to the baton of `json`, an encoded `PipelineResponse`.
fn tag_response(json: Bytes, issuer: BatonIssuer) -> Bytes {
    let Some((baton_length, tagged_baton)) =
        find_baton(&json).and_then(|baton| Some((baton.len(), issuer.tag_baton(baton)?)))
    else {
        return json;
    };
    let (prefix, remainder) = json.split_at(br#"{"baton":""#.len());
    [prefix, tagged_baton.as_bytes(), &remainder[baton_length..]]
        .concat()
        .into()
}

/// Returns the baton that the serverless driver keeps after `error`, or `None` for an HTTP error.
/// That error makes it open a new stream, so it must be `STREAM_EXPIRED` and reach the application.
fn select_kept_baton(
    request: Option<(String, ServerlessRequestKind)>,
    error: &ApiError,
) -> Option<String> {
    use ServerlessRequestKind::{Rollback, Statement};
    let (baton, kind) = request?;
    let stripped_baton = strip_baton_suffix(&baton);
    match (kind, error.code) {
        (Rollback, "STREAM_EXPIRED") => None,
        // The transaction may still be open, and later statements must not run in it.
        (Rollback, _) => Some(create_expired_baton()),
        // Outside a transaction the driver sends no ROLLBACK, so nothing else would end the stream.
        (Statement, "STREAM_EXPIRED") if has_autocommit_flag(&stripped_baton) => None,
        (_, "OUTCOME_UNKNOWN") => Some(stripped_baton + UNKNOWN_OUTCOME_SUFFIX),
        _ => Some(baton),
    }
}

/// If `request` is that driver's ROLLBACK after `OUTCOME_UNKNOWN`, returns the response for the case
/// that it fails, as the driver would throw only the second error.
/// Its baton is expired, so the next statement reports the loss of the stream's settings.
fn answer_rollback_after_unknown_outcome(request: &PipelineRequest) -> Option<PipelineResponse> {
    (request.baton.as_ref()?).strip_suffix(UNKNOWN_OUTCOME_SUFFIX)?;
    answer_serverless_rollback(request, Some(create_expired_baton()))
}

/// If `request` is the ROLLBACK of that driver's `transaction()`, returns a success with `baton`.
fn answer_serverless_rollback(
    request: &PipelineRequest,
    baton: Option<String>,
) -> Option<PipelineResponse> {
    let [
        rollback @ StreamRequest::Sequence(_),
        StreamRequest::GetAutocommit,
    ] = &request.requests[..]
    else {
        return None;
    };
    let responses = [
        answer_rollback(rollback)?,
        StreamResponse::GetAutocommit {
            is_autocommit: true,
        },
    ];
    Some(PipelineResponse {
        baton,
        base_url: None,
        results: responses
            .map(|response| StreamResult::Ok { response })
            .into(),
    })
}

/// Answers that driver's ROLLBACK without a baton, which it drops after a network error. It throws
/// only the ROLLBACK's error, so that must state that earlier requests may have committed.
fn report_missing_transaction() -> PipelineResponse {
    let error = Error::new(
        "OUTCOME_UNKNOWN",
        "cannot rollback - no transaction is active on this new stream; if the client has lost \
         a stream, that transaction or its later statements may have committed",
    );
    let response = StreamResponse::GetAutocommit {
        is_autocommit: true,
    };
    PipelineResponse {
        baton: None,
        base_url: None,
        results: vec![Err(error).into(), StreamResult::Ok { response }],
    }
}

/// Every error of a pipeline, including that of its authorization, passes through this function.
pub(super) async fn serve_pipeline(
    State(state): State<AppState>,
    headers: HeaderMap,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let (mut parts, mut body) = request.into_parts();
    // `Authorized` does not read the body of a request whose token it rejects.
    let mut short_json = Bytes::new();
    if is_libsql_package(&headers)
        && (body.size_hint().exact()).is_some_and(|length| length <= MAX_ROLLBACK_BYTES as u64)
    {
        let mut body_read = pin!(read_body(body, MAX_ROLLBACK_BYTES, |_| Ok(())));
        short_json = match tokio::time::timeout(UNAUTHORIZED_BODY_TIMEOUT, &mut body_read).await {
            Ok(result) => result?,
            Err(_) => {
                let Tenant(tenant) = Tenant::from_request_parts(&mut parts, &state).await?;
                (state.authenticator).authorize_tenant(get_bearer_token(&headers), &tenant)?;
                body_read.await?
            }
        };
        body = short_json.clone().into();
    }
    let request = Authorized::from_request(Request::from_parts(parts, body), &state).await;
    let inspect_body =
        |body: &PipelineRequest| (is_node_rollback(&headers, body), body.baton.is_some());
    let (is_rollback, has_baton) = match &request {
        Ok(request) => inspect_body(&request.body),
        Err(_) => {
            serde_json::from_slice(&short_json).map_or((false, false), |body| inspect_body(&body))
        }
    };
    let result = async { execute_pipeline(state, headers, request?).await }.await;
    result.map_err(|error| match is_rollback {
        true => convert_node_rollback_error(error, has_baton),
        false => error,
    })
}

async fn execute_pipeline(
    state: AppState,
    headers: HeaderMap,
    Authorized {
        tenant,
        grant,
        mut body,
        _reservations,
    }: Authorized<PipelineRequest>,
) -> Result<impl IntoResponse, ApiError> {
    if let Some(index) = body.requests.iter().position(StreamRequest::is_internal) {
        return Err(ApiError::invalid_request(format!(
            "request {index} has an unknown type"
        )));
    }
    let is_libsql = is_libsql_package(&headers);
    if is_libsql
        && let [StreamRequest::Describe(source)] = &body.requests[..]
        && source.sql.as_deref().is_some_and(has_comma_limit)
    {
        return Err(ApiError::invalid_request(
            "the libsql package swaps the operands of `LIMIT offset, count`; write `LIMIT count OFFSET offset`",
        ));
    }
    if is_libsql && let [StreamRequest::Batch { batch }, ..] = &body.requests[..] {
        check_last_insert_rowid(body.baton.as_deref(), batch)?;
    }
    let may_be_serverless = grant.profile == ClientProfile::Hrana;
    if may_be_serverless
        && body.baton.is_none()
        && answer_serverless_rollback(&body, None).is_some()
    {
        let result = state.backend.execute(&tenant, body, grant).await;
        return match result {
            Err(error) if matches!(error.code, "AUTH_JWT_INVALID" | "TENANT_NOT_FOUND") => {
                Err(error)
            }
            _ => Ok((JSON_HEADERS, encode_response(&report_missing_transaction()))),
        };
    }
    let serverless_kind =
        classify_serverless_pipeline(&body.requests).filter(|_| may_be_serverless && !is_libsql);
    let serverless_request = body.baton.clone().zip(serverless_kind);
    let request_count = body.requests.len();
    let discarded_state = match &body.requests[..] {
        [requests @ .., StreamRequest::Close] => find_discarded_state(requests),
        _ => None,
    };
    let expired_answer = answer_expired_stream(&body);
    let rollback_answer = answer_rollback_after_unknown_outcome(&body);
    body.baton = body.baton.as_deref().map(strip_baton_suffix);
    if is_python_package(&headers)
        && let [StreamRequest::Batch { batch }, ..] = &mut body.requests[..]
    {
        strip_commit_semicolon(batch);
    }
    let issuer_check = check_baton_issuer(&state, &tenant, &mut body.baton, grant).await;
    let closes_stream = matches!(body.requests.last(), Some(StreamRequest::Close));
    let tracked_request = (state.http_drain).track_request(body.baton.as_deref(), closes_stream);
    let result = match issuer_check {
        Ok(()) => state.backend.execute(&tenant, body, grant).await,
        Err(error) => Err(error),
    };
    let next_baton = result.as_ref().map(|(json, _)| find_baton(json));
    tracked_request.finish_request(next_baton).await;
    let result = result.map(|(json, reservation)| match is_libsql {
        true => (tag_response(json, state.baton_issuer), reservation),
        false => (json, reservation),
    });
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
        (Err(error), _) => {
            let kept_baton = select_kept_baton(serverless_request, &error);
            encode_response(&match (rollback_answer, kept_baton) {
                (Some(answer), _) => answer,
                (None, baton @ Some(_)) => PipelineResponse {
                    baton,
                    base_url: None,
                    results: vec![Err(Error::from(error)).into(); request_count],
                },
                (None, None) => expired_answer
                    .filter(|_| error.code == "STREAM_EXPIRED")
                    .ok_or(error)?,
            })
        }
    };
    Ok((JSON_HEADERS, json))
}

/// Returns the baton of an encoded `PipelineResponse`, without parsing its results.
fn find_baton(json: &[u8]) -> Option<&str> {
    let value = json.strip_prefix(br#"{"baton":"#)?;
    Option::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok()?
}

fn encode_response(response: &PipelineResponse) -> Bytes {
    serde_json::to_vec(response)
        .expect("a response is valid JSON")
        .into()
}

#[derive(Deserialize)]
pub(super) struct CursorRequest {
    baton: Option<String>,
    batch: Batch,
}

pub(super) async fn serve_cursor(
    State(state): State<AppState>,
    headers: HeaderMap,
    Authorized {
        tenant,
        grant,
        mut body,
        _reservations,
    }: Authorized<CursorRequest>,
) -> Result<impl IntoResponse, ApiError> {
    let mut baton = body.baton.as_deref().map(strip_baton_suffix);
    check_baton_issuer(&state, &tenant, &mut baton, grant).await?;
    let is_libsql = is_libsql_package(&headers);
    if is_libsql {
        check_last_insert_rowid(baton.as_deref(), &body.batch)?;
    }
    let mut stream = BackendStream {
        backend: state.backend,
        tenant,
        baton,
    };
    let serverless_request = body.baton.zip(classify_serverless_cursor(&body.batch));
    let setting_error = match is_libsql {
        true => restrict_lone_setting(&mut body.batch),
        false => None,
    };
    if is_python_package(&headers) {
        strip_commit_semicolon(&mut body.batch);
    }
    let request = StreamRequest::SpoolBatch { batch: body.batch };
    let tracked_request = (state.http_drain).track_request(stream.baton.as_deref(), false);
    let result = stream.open_cursor(request, grant).await;
    let next_baton = result.as_ref().map(|_| stream.baton.as_deref());
    tracked_request.finish_request(next_baton).await;
    let cursor = match (result, setting_error) {
        (Ok(cursor), Some(error)) if cursor.byte_count == 0 => create_failed_cursor(error),
        (Err(error), _) => {
            stream.baton = select_kept_baton(serverless_request, &error);
            if stream.baton.is_none() {
                return Err(error);
            }
            create_failed_cursor(error.into())
        }
        (Ok(cursor), _) => cursor,
    };
    let tagged_baton = (stream.baton.as_deref().filter(|_| is_libsql))
        .and_then(|baton| state.baton_issuer.tag_baton(baton));
    let first_line = format!(
        "{}\n",
        serde_json::json!({"baton": tagged_baton.or(stream.baton), "base_url": null})
    );
    Ok(create_spooled_response(
        "application/x-ndjson",
        first_line,
        cursor,
    ))
}

/// Returns a cursor whose only entry is `error` for its first step.
fn create_failed_cursor(error: Error) -> Cursor {
    let line = format!(
        "{}\n",
        serde_json::json!(CursorEntry::StepError { step: 0, error })
    );
    Cursor {
        byte_count: line.len() as u64,
        lines: Box::new(io::Cursor::new(line)),
        commit_state: CommitState::NotCommitted,
    }
}

pub(super) async fn serve_dump(
    State(state): State<AppState>,
    Tenant(tenant): Tenant,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let grant = (state.authenticator).authorize_tenant(get_bearer_token(&headers), &tenant)?;
    let mut stream = BackendStream {
        backend: state.backend,
        tenant,
        baton: None,
    };
    let cursor = stream.open_cursor(StreamRequest::SpoolDump, grant).await?;
    Ok(create_spooled_response(
        "text/plain; charset=utf-8",
        String::new(),
        cursor,
    ))
}

/// States the body's length, without which a proxy that speaks HTTP/1.0 takes a crash for its end.
fn create_spooled_response(content_type: &str, prefix: String, cursor: Cursor) -> Response {
    let length = prefix.len() as u64 + cursor.byte_count;
    let headers = [
        (header::CONTENT_TYPE, content_type.to_owned()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    let reader = io::Cursor::new(prefix).chain(cursor.lines);
    let body = Body::from_stream(ReaderStream::with_capacity(reader, BODY_CHUNK_BYTES));
    (headers, body).into_response()
}
