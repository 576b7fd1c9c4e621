//! What the scheduler needs of an HTTP request before its body is parsed.

use std::time::Duration;

use axum::http::HeaderMap;
use memchr::memmem;
use pagefill_hrana::TIMEOUT_HEADER;
use tokio::time::Instant;

use crate::ApiError;

pub(super) const MAX_TIMEOUT_MS: u64 = 24 * 3600 * 1000;

/// Returns the deadline that the client has set.
pub(super) fn parse_deadline(headers: &HeaderMap) -> Result<Option<Instant>, ApiError> {
    let Some(value) = headers.get(TIMEOUT_HEADER) else {
        return Ok(None);
    };
    match value
        .to_str()
        .ok()
        .and_then(|text| text.parse::<u64>().ok())
    {
        Some(timeout_ms @ 1..) => Ok(Some(
            Instant::now() + Duration::from_millis(timeout_ms.min(MAX_TIMEOUT_MS)),
        )),
        _ => Err(ApiError::invalid_request(format!(
            "invalid Pagefill-Timeout-Ms {value:?}: expected a positive whole number of milliseconds"
        ))),
    }
}

/// Returns whether the request is certain to begin a stream. Any other may hold the write lock.
pub(super) fn may_refuse_unparsed(json: &[u8]) -> bool {
    const KEY: &[u8] = br#""baton""#;
    let is_null = |index: usize| {
        let value = json[index + KEY.len()..]
            .trim_ascii_start()
            .strip_prefix(b":");
        value.is_some_and(|value| value.trim_ascii_start().starts_with(b"null"))
    };
    memmem::find_iter(json, KEY).all(is_null)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_with_a_baton_is_never_refused_unparsed() {
        for (json, expected) in [
            (r#"{"requests":[]}"#, true),
            (r#"{"baton" : null,"requests":[]}"#, true),
            (r#"{"requests":[],"baton":"AAAA"}"#, false),
        ] {
            assert_eq!(may_refuse_unparsed(json.as_bytes()), expected);
        }
    }
}
