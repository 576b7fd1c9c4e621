//! Binds a proxy's state to the client of one request.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use bytes::Bytes;
use pagefill_client::relay::Sender;
use pagefill_hrana::CLIENT_HEADER;
use pagefill_hrana::keys::KEY_HEADER;

use super::Upstream;
use super::http::parse_limits;
use crate::{AppState, get_bearer_token};

/// The state of an HTTP request for SQL. In a proxy, its backend passes the request's token on.
pub(super) struct ClientState(pub AppState);

impl FromRequestParts<AppState> for ClientState {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, state: &AppState) -> Result<Self, Infallible> {
        Ok(Self::new(state.clone(), &parts.headers))
    }
}

/// The request is refused later if a limit in `headers` is invalid.
pub(super) fn create_sender(headers: &HeaderMap) -> Sender {
    Sender {
        token: get_bearer_token(headers).map(str::to_owned),
        is_native: headers.contains_key(CLIENT_HEADER),
        key: (headers.get(KEY_HEADER)).map(|key| Bytes::copy_from_slice(key.as_bytes())),
        deadline: None,
        limits: parse_limits(headers).unwrap_or_default(),
    }
}

impl ClientState {
    pub fn new(mut state: AppState, headers: &HeaderMap) -> Self {
        if let Upstream::Proxy(_, sender) = &mut state.backend.upstream {
            *sender = Arc::new(create_sender(headers).into());
        }
        Self(state)
    }
}
