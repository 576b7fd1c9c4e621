//! The headers and endpoints of idempotency keys.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use pagefill_client::relay::SenderLimits;
use pagefill_cluster::{Baton, ClientAttempt, CopyKind, IdempotencyKey};
use pagefill_format::{Epoch, KeyOrigin, TenantName};
use pagefill_hrana::keys::{self, Heartbeat, Renewal};
use pagefill_sql::Access;
use tokio::time::Instant;

use super::authorized::Authorized;
use super::scheduling::MAX_TIMEOUT_MS;
use crate::request_body::read_body;
use crate::sql::json::parse_json;
use crate::sql::tenant::Tenant;
use crate::{ApiError, AppState, ErrorKind, get_bearer_token};

/// Its responses have what a client needs for a timed key.
pub(super) const KEYED_PIPELINE_PATH: &str = "/v3/keyed/pipeline";
pub(super) const KEYED_CURSOR_PATH: &str = "/v3/keyed/cursor";
pub(super) const RENEWAL_PATH: &str = "/v3/keyed/renewal";
const KEY_HEADER: HeaderName = HeaderName::from_static(keys::KEY_HEADER);
const ATTEMPT_HEADER: HeaderName = HeaderName::from_static(keys::ATTEMPT_HEADER);
const DEADLINE_HEADER: HeaderName = HeaderName::from_static(keys::DEADLINE_HEADER);
const EPOCH_HEADER: HeaderName = HeaderName::from_static(keys::EPOCH_HEADER);
const TIME_HEADER: HeaderName = HeaderName::from_static(keys::TIME_HEADER);
const POSITION_HEADER: HeaderName = HeaderName::from_static(keys::POSITION_HEADER);
const REFUSAL_HEADER: HeaderName = HeaderName::from_static(keys::KEY_REFUSED_HEADER);
const MAX_KEY_BYTES: usize = 255;
const MAX_RENEWAL_BYTES: usize = 1024;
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

/// Returns the limits that a request without a timed key states in `headers`.
pub(crate) fn parse_limits(headers: &HeaderMap) -> Result<SenderLimits, ApiError> {
    let parse_number = |name: HeaderName| {
        let parse_value = |value: &HeaderValue| {
            let number = value.to_str().ok().and_then(|text| text.parse().ok());
            number.ok_or_else(|| {
                ApiError::invalid_request(format!(
                    "invalid {name} {value:?}: expected a whole number"
                ))
            })
        };
        headers.get(&name).map(parse_value).transpose()
    };
    let limits = SenderLimits {
        deadline_ms: parse_number(DEADLINE_HEADER)?,
        epoch: parse_number(EPOCH_HEADER)?,
    };
    if limits.deadline_ms.or(limits.epoch).is_some() && headers.contains_key(ATTEMPT_HEADER) {
        return Err(ApiError::invalid_request(
            "a request with Pagefill-Attempt must not have Pagefill-Deadline or Pagefill-Epoch",
        ));
    }
    if limits.epoch.is_some() && !headers.contains_key(KEY_HEADER) {
        return Err(ApiError::invalid_request(
            "a request with Pagefill-Epoch needs an Idempotency-Key",
        ));
    }
    Ok(limits)
}

/// Returns the instant at which the store's clock reaches `deadline_ms`. A proxy passes it on instead.
pub(super) fn convert_deadline(
    state: &AppState,
    deadline_ms: Option<u64>,
) -> Result<Option<Instant>, ApiError> {
    let now = Instant::now();
    let read_clock = || state.backend.get_local()?.get_deadline_time_ms();
    let Some((deadline_ms, time_ms)) = deadline_ms.and_then(|value| Some((value, read_clock()?)))
    else {
        return Ok(None);
    };
    if deadline_ms <= time_ms {
        let message = format!(
            "Pagefill-Deadline has passed by {} ms, and nothing was applied",
            time_ms - deadline_ms
        );
        return Err(ErrorKind::Unavailable.with_message(message).into());
    }
    Ok(now.checked_add(Duration::from_millis(deadline_ms - time_ms)))
}

/// Returns the key of a request to `path` with `headers` and `body`, if it has one.
pub(super) fn parse_key(
    path: &str,
    headers: &HeaderMap,
    body: &[u8],
    access: Access,
    limits: SenderLimits,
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
    let is_supported = match attempt {
        Some(_) => path.ends_with("/pipeline") || path == KEYED_CURSOR_PATH,
        None => path.ends_with("/pipeline") || path == RENEWAL_PATH,
    };
    if !is_supported {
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
    let key = IdempotencyKey::new(text, body, access, attempt.transpose()?);
    Ok(Some(key.with_limits(
        limits.deadline_ms,
        limits.epoch.map(Epoch::new),
    )))
}

/// Returns whether the `response` of the backend proves that the tenant has accepted the token.
pub(super) fn is_token_accepted(response: &Response) -> bool {
    use ErrorKind::{KeyObsolete, KeyRefused, StreamExpired};
    let kind = (response.extensions().get::<ApiError>()).and_then(|error| error.kind);
    response.status().is_success() || matches!(kind, Some(KeyRefused | KeyObsolete | StreamExpired))
}

/// Tells the client the origin of its next key, which has a position only with `is_authorized`.
pub(super) fn add_origin_headers(
    state: &AppState,
    tenant: &TenantName,
    is_authorized: bool,
    response: &mut Response,
) {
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
    if let Some((epoch, txid)) = origin.position.filter(|_| is_authorized) {
        let value = HeaderValue::try_from(format!("{epoch}.{txid}"));
        headers.insert(
            POSITION_HEADER,
            value.expect("the text has only digits and a period"),
        );
    }
}

/// Returns the answer to a request for the store's time, which needs no token and no server of `tenant`.
pub(super) fn create_time_response(state: &AppState, tenant: &TenantName) -> Response {
    let origin = (state.backend.get_local()).and_then(|backend| backend.get_key_origin(tenant));
    let header = origin.map(|origin| [(TIME_HEADER, HeaderValue::from(origin.time_ms))]);
    (StatusCode::NO_CONTENT, header, ()).into_response()
}

/// A token's expiry does not end a request that has started, so it does not refuse that request's renewals.
pub(super) async fn serve_renewal(
    State(state): State<AppState>,
    Tenant(tenant): Tenant,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, ApiError> {
    let started_at = jsonwebtoken::get_current_timestamp().saturating_sub(MAX_TIMEOUT_MS / 1000);
    let token = get_bearer_token(&headers);
    let grant = (state.authenticator).authorize_tenant_at(token, &tenant, started_at)?;
    let json = read_body(body, MAX_RENEWAL_BYTES, None).await?;
    let key = parse_key(
        RENEWAL_PATH,
        &headers,
        &json,
        grant.access,
        SenderLimits::default(),
    )?;
    let body: Renewal = parse_json(json).await?;
    let (key, backend) = (key.zip(state.backend.get_local()))
        .ok_or_else(|| ApiError::invalid_request("a renewal needs an Idempotency-Key"))?;
    backend.renew_key(&tenant, key, body.deadline_ms).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn serve_heartbeat(
    State(state): State<AppState>,
    Authorized { tenant, body, .. }: Authorized<Heartbeat>,
) -> Result<StatusCode, ApiError> {
    let baton = Baton::decode(&body.baton)?;
    if let Some(backend) = state.backend.get_local() {
        backend
            .send_heartbeat(&tenant, baton, body.is_receiving)
            .await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
