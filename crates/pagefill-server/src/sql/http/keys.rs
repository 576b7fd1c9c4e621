//! The headers and endpoints of idempotency keys.

use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::Response;
use pagefill_cluster::{Baton, ClientAttempt, CopyKind, IdempotencyKey};
use pagefill_format::{KeyOrigin, TenantName};
use pagefill_sql::Access;
use serde::Deserialize;

use super::authorized::Authorized;
use crate::{ApiError, AppState, ErrorKind};

/// `0fdca77`, which ignores keys, has no such path.
pub(super) const KEYED_PIPELINE_PATH: &str = "/v3/keyed/pipeline";
const KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");
const ATTEMPT_HEADER: HeaderName = HeaderName::from_static("pagefill-attempt");
const TIME_HEADER: HeaderName = HeaderName::from_static("pagefill-time");
const POSITION_HEADER: HeaderName = HeaderName::from_static("pagefill-position");
const REFUSAL_HEADER: HeaderName = HeaderName::from_static("pagefill-key-refused");
const MAX_KEY_BYTES: usize = 255;
/// No transaction stays idle for longer by default.
const MAX_HEARTBEAT_TIMEOUT_MS: u64 = 3_600_000;

/// Unknown parameters are ignored, so that a later client can add some.
fn parse_attempt(value: &HeaderValue) -> Option<ClientAttempt> {
    let mut parts = value.to_str().ok()?.split(';').map(str::trim);
    let kind = match parts.next()? {
        "first" => CopyKind::First,
        "repeat" => CopyKind::Repeat,
        "settle" => CopyKind::Settle,
        _ => return None,
    };
    let (mut time_ms, mut position, mut heartbeat_timeout) = (None, None, None);
    let (mut deadline_ms, mut replayed_epoch) = (None, None);
    for part in parts {
        match part.split_once('=')? {
            ("time", text) => time_ms = Some(text.parse().ok()?),
            ("position", text) => {
                let (epoch, txid) = text.split_once('.')?;
                position = Some((epoch.parse().ok()?, txid.parse().ok()?));
            }
            ("deadline", text) => deadline_ms = Some(text.parse().ok()?),
            ("replay", text) => replayed_epoch = Some(Baton::decode(text).ok()?.stream?.0),
            ("heartbeat", text) => {
                let timeout_ms = MAX_HEARTBEAT_TIMEOUT_MS.min(text.parse().ok()?);
                heartbeat_timeout = Some(Duration::from_millis(timeout_ms));
            }
            _ => {}
        }
    }
    let time_ms = time_ms?;
    Some(ClientAttempt {
        kind,
        origin: KeyOrigin { time_ms, position },
        heartbeat_timeout,
        deadline_ms,
        replayed_epoch,
    })
}

/// Returns the key of a request to `path` with `headers` and `body`, if it has one.
pub(super) fn parse_key(
    path: &str,
    headers: &HeaderMap,
    body: &[u8],
    access: Access,
) -> Result<Option<IdempotencyKey>, ApiError> {
    let attempt = headers.get(ATTEMPT_HEADER);
    let mut values = headers.get_all(KEY_HEADER).iter();
    let text = match (values.next(), values.next()) {
        (None, _) if attempt.is_none() => return Ok(None),
        (Some(value), None) => value.as_bytes(),
        _ => {
            return Err(ApiError::invalid_request(
                "the request needs exactly one Idempotency-Key",
            ));
        }
    };
    if !path.ends_with("/pipeline") {
        return Err(ApiError::invalid_request(
            "Idempotency-Key is supported only on v2/pipeline and v3/pipeline",
        ));
    }
    // The header's specification quotes the key, and most clients do not.
    let text = (text
        .strip_prefix(b"\"")
        .and_then(|text| text.strip_suffix(b"\"")))
    .unwrap_or(text);
    if !(1..=MAX_KEY_BYTES).contains(&text.len()) {
        return Err(ApiError::invalid_request(format!(
            "Idempotency-Key has {} bytes; expected 1 to {MAX_KEY_BYTES}",
            text.len()
        )));
    }
    let attempt = attempt.map(|value| {
        parse_attempt(value).ok_or_else(|| {
            ApiError::invalid_request(format!(
                "Pagefill-Attempt is {value:?}; expected first, repeat or settle, and then \
                 \"; time=MS\", \"; position=EPOCH.TXID\", \"; deadline=MS\", \"; replay=BATON\" \
                 and \"; heartbeat=MS\", of which time is required"
            ))
        })
    });
    Ok(Some(IdempotencyKey::new(
        text,
        body,
        access,
        attempt.transpose()?,
    )))
}

/// Tells the client the origin of its next key.
pub(super) fn add_origin_headers(state: &AppState, tenant: &TenantName, response: &mut Response) {
    let error = response.extensions().get::<ApiError>();
    let refusal = match error.and_then(|error| error.kind) {
        Some(ErrorKind::KeyRefused) => Some("undecided"),
        Some(ErrorKind::KeyObsolete) => Some("obsolete"),
        _ => None,
    };
    let headers = response.headers_mut();
    if let Some(refusal) = refusal {
        headers.insert(REFUSAL_HEADER, HeaderValue::from_static(refusal));
    }
    let Some(origin) =
        (state.backend.get_local()).and_then(|backend| backend.get_key_origin(tenant))
    else {
        return;
    };
    headers.insert(TIME_HEADER, origin.time_ms.into());
    if let Some((epoch, txid)) = origin.position {
        let value = HeaderValue::try_from(format!("{epoch}.{txid}"));
        headers.insert(
            POSITION_HEADER,
            value.expect("the text has only digits and a period"),
        );
    }
}

#[derive(Deserialize)]
pub(super) struct Heartbeat {
    baton: String,
}

pub(super) async fn serve_heartbeat(
    State(state): State<AppState>,
    Authorized { tenant, body, .. }: Authorized<Heartbeat>,
) -> Result<StatusCode, ApiError> {
    let baton = Baton::decode(&body.baton)?;
    if let Some(backend) = state.backend.get_local() {
        backend.send_heartbeat(&tenant, baton).await;
    }
    Ok(StatusCode::NO_CONTENT)
}
