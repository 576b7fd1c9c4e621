//! Hrana over HTTP.

use std::io::Cursor;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use pagefill_cluster::Grant;
use pagefill_format::TenantName;
use pagefill_hrana::{
    Batch, PipelineRequest, PipelineResponse, StreamRequest, answer_expired_stream,
    find_discarded_state,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::MAX_REQUEST_BYTES;
use super::json::parse_json;
use super::stream::{BackendStream, report_invalid_response};
use super::tenant::Tenant;
use crate::{ApiError, AppState, ErrorKind, get_bearer_token};

const BODY_CHUNK_BYTES: usize = 64 << 10;

/// A request whose token was checked before its body was read.
pub(super) struct Authorized<T> {
    pub tenant: TenantName,
    pub grant: Grant,
    pub body: T,
}

impl<T: DeserializeOwned + Send + 'static> FromRequest<AppState> for Authorized<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &AppState) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let Tenant(tenant) = Tenant::from_request_parts(&mut parts, state).await?;
        let grant = state
            .authenticator
            .authorize_tenant(get_bearer_token(&parts.headers), &tenant)?;
        let json = Bytes::from_request(Request::from_parts(parts, body), state).await;
        let json = json.map_err(|rejection| match rejection.status() {
            status @ StatusCode::PAYLOAD_TOO_LARGE => {
                let message = format!("the request body exceeds {MAX_REQUEST_BYTES} bytes");
                ApiError::new(status, "REQUEST_TOO_LARGE", message)
            }
            _ => ApiError::invalid_request(rejection),
        })?;
        Ok(Self {
            tenant,
            grant,
            body: parse_json(json).await?,
        })
    }
}

pub(super) async fn serve_pipeline(
    State(state): State<AppState>,
    Authorized {
        tenant,
        grant,
        body,
    }: Authorized<PipelineRequest>,
) -> Result<impl IntoResponse, ApiError> {
    if let Some(index) = body.requests.iter().position(StreamRequest::is_internal) {
        return Err(ApiError::invalid_request(format!(
            "request {index} has an unknown type"
        )));
    }
    let discarded_state = match &body.requests[..] {
        [requests @ .., StreamRequest::Close] => find_discarded_state(requests),
        _ => None,
    };
    let expired_answer = answer_expired_stream(&body);
    let json = match (
        state.backend.execute(&tenant, body, grant).await,
        discarded_state,
    ) {
        (Ok(json), None) => json,
        (Ok(json), Some(state)) => {
            let mut response: PipelineResponse =
                serde_json::from_slice(&json).map_err(report_invalid_response)?;
            response.results[state.request_index] = Err(state.error).into();
            encode_response(&response)
        }
        (Err(error), _) => {
            let answer = expired_answer.filter(|_| error.kind == ErrorKind::StreamExpired);
            encode_response(&answer.ok_or(error)?)
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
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
    Authorized {
        tenant,
        grant,
        body,
    }: Authorized<CursorRequest>,
) -> Result<impl IntoResponse, ApiError> {
    let mut stream = BackendStream {
        backend: state.backend,
        tenant,
        baton: body.baton,
    };
    let request = StreamRequest::SpoolBatch { batch: body.batch };
    let entries = stream.open_cursor(request, grant).await?.lines;
    let first_line = format!(
        "{}\n",
        serde_json::json!({"baton": stream.baton, "base_url": null})
    );
    let lines =
        ReaderStream::with_capacity(Cursor::new(first_line).chain(entries), BODY_CHUNK_BYTES);
    Ok((
        [(header::CONTENT_TYPE, "application/x-ndjson")],
        Body::from_stream(lines),
    ))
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
    let text = stream
        .open_cursor(StreamRequest::SpoolDump, grant)
        .await?
        .lines;
    Ok((
        [(header::CONTENT_TYPE, "text/plain; charset=utf-8")],
        Body::from_stream(ReaderStream::with_capacity(text, BODY_CHUNK_BYTES)),
    ))
}
