//! Cursors and dumps, whose responses are spooled.

use std::io;

use axum::body::Body;
use axum::extract::RawQuery;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use pagefill_hrana::{Batch, StreamRequest};
use serde::Deserialize;
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use super::authorized::Authorized;
use super::expired_stream::report_stream_error;
use super::keys::{add_origin_headers, is_token_accepted};
use crate::sql::client_state::ClientState;
use crate::sql::stream::{BackendStream, Cursor};
use crate::sql::tenant::Tenant;
use crate::{ApiError, get_bearer_token};

const BODY_CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
pub(super) struct CursorRequest {
    baton: Option<String>,
    batch: Batch,
}

pub(super) async fn serve_cursor(
    ClientState(state): ClientState,
    Authorized {
        tenant,
        grant,
        key,
        body: CursorRequest { baton, batch },
        _reservations,
    }: Authorized<CursorRequest>,
) -> Response {
    let tracked_request = (state.http_drain).track_request(&tenant, baton.as_deref(), false);
    let mut stream = BackendStream {
        backend: state.backend.clone(),
        tenant: tenant.clone(),
        baton: baton.clone(),
    };
    let request = StreamRequest::SpoolBatch { batch };
    let result = stream.open_keyed_cursor(request, grant, key).await;
    let next_baton = result.as_ref().map(|_| stream.baton.as_deref());
    tracked_request.finish_request(next_baton).await;
    let first_line = serde_json::json!({"baton": stream.baton, "base_url": null});
    let mut response = match result {
        Ok(cursor) => {
            create_spooled_response("application/x-ndjson", format!("{first_line}\n"), cursor)
        }
        Err(error) => report_stream_error(error, baton.as_deref()),
    };
    if key.is_some() {
        let is_authorized = is_token_accepted(&response);
        add_origin_headers(&state, &stream.tenant, is_authorized, &mut response);
    }
    response
}

pub(super) async fn serve_dump(
    ClientState(state): ClientState,
    Tenant(tenant): Tenant,
    headers: HeaderMap,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    let grant = (state.authenticator).authorize_tenant(get_bearer_token(&headers), &tenant)?;
    if let Some(query) = query.filter(|query| !query.is_empty()) {
        return Err(ApiError::invalid_request(format!(
            "a dump takes no parameters, got {query:?}"
        )));
    }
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
