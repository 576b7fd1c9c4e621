//! Error responses, which have the shape of a Hrana error on every endpoint.

use std::time::Duration;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use pagefill_hrana::RETRY_AFTER_HEADER;
use pagefill_hrana::keys::FINAL_HEADER;
use serde::Serialize;

use crate::{ErrorKind, RequestError};

/// For a limit whose wait is not known.
const DEFAULT_RETRY_AFTER: Duration = Duration::from_millis(250);

/// An HTTP error response with the body `{"message": ..., "code": ...}`.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    #[serde(skip)]
    pub status: StatusCode,
    /// Set for an error of the cluster.
    #[serde(skip)]
    pub kind: Option<ErrorKind>,
    #[serde(skip)]
    pub retry_after: Option<Duration>,
    /// Whether the request has run, and every copy with its key gets this error.
    #[serde(skip)]
    pub is_final: bool,
    pub code: &'static str,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self {
            status,
            kind: None,
            retry_after: None,
            is_final: false,
            code,
            message: message.to_string(),
        }
    }

    pub fn invalid_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "INVALID_REQUEST", message)
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let (status, code) = match error.kind {
            ErrorKind::InvalidRequest => return Self::invalid_request(error.message),
            ErrorKind::TenantNotFound => (StatusCode::NOT_FOUND, "TENANT_NOT_FOUND"),
            ErrorKind::TenantExists => (StatusCode::CONFLICT, "TENANT_EXISTS"),
            ErrorKind::StreamExpired => (StatusCode::BAD_REQUEST, "STREAM_EXPIRED"),
            ErrorKind::Overloaded => (StatusCode::TOO_MANY_REQUESTS, "OVERLOADED"),
            ErrorKind::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "UNAVAILABLE"),
            // Not 502 to 504, which proxies retry: the write may have been applied.
            ErrorKind::OutcomeUnknown | ErrorKind::KeyRefused | ErrorKind::KeyObsolete => {
                (StatusCode::INTERNAL_SERVER_ERROR, "OUTCOME_UNKNOWN")
            }
            ErrorKind::Internal | ErrorKind::Unused => {
                (StatusCode::INTERNAL_SERVER_ERROR, "INTERNAL")
            }
            ErrorKind::TokenRejected => (StatusCode::UNAUTHORIZED, "AUTH_JWT_INVALID"),
            ErrorKind::KeyReused => (StatusCode::UNPROCESSABLE_ENTITY, "IDEMPOTENCY_KEY_REUSED"),
            ErrorKind::NotApplied => (StatusCode::CONFLICT, "NOT_APPLIED"),
        };
        Self {
            kind: Some(error.kind),
            retry_after: error.retry_after,
            is_final: error.is_response_lost(),
            ..Self::new(status, code, error.message)
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, challenge);
        }
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            let delay_ms = self.retry_after.unwrap_or(DEFAULT_RETRY_AFTER).as_millis() as u64;
            let headers = response.headers_mut();
            headers.insert(header::RETRY_AFTER, delay_ms.div_ceil(1000).into());
            headers.insert(RETRY_AFTER_HEADER, delay_ms.into());
        }
        if self.is_final {
            (response.headers_mut()).insert(FINAL_HEADER, HeaderValue::from_static("true"));
        }
        // The request log reads the error from here.
        response.extensions_mut().insert(self);
        response
    }
}
