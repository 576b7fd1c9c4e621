//! Parses the JSON messages of clients.

use axum::http::StatusCode;
use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::ApiError;

/// Parsing more than this would delay the other tasks of an async worker thread.
const MAX_INLINE_PARSE_BYTES: usize = 256 << 10;
const ESCAPE_LENGTH: usize = br"\ufffd".len();

/// Parses a client's message, whatever its `Content-Type`: several clients send none.
pub(super) async fn parse_json<T: DeserializeOwned + Send + 'static>(
    json: Bytes,
) -> Result<T, ApiError> {
    let is_large = json.len() > MAX_INLINE_PARSE_BYTES;
    let parse = move || {
        serde_json::from_slice(&json)
            .or_else(|_| serde_json::from_slice(&replace_unpaired_surrogates(&json)))
    };
    let result = match is_large {
        true => tokio::task::spawn_blocking(parse)
            .await
            .map_err(|error| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "INTERNAL", error))?,
        false => parse(),
    };
    result.map_err(|error| ApiError::invalid_request(format!("invalid Hrana message: {error}")))
}

/// JavaScript and Python strings can hold half of a surrogate pair, and JSON can escape it. It
/// becomes U+FFFD, as it does when such a string is encoded as UTF-8 for a local database.
fn replace_unpaired_surrogates(json: &[u8]) -> Vec<u8> {
    let parse_escape = |index: usize| {
        let digits = json
            .get(index..index + ESCAPE_LENGTH)?
            .strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut output, mut index) = (json.to_vec(), 0);
    while index < json.len() {
        index += match parse_escape(index) {
            Some(0xd800..0xdc00)
                if matches!(parse_escape(index + ESCAPE_LENGTH), Some(0xdc00..0xe000)) =>
            {
                2 * ESCAPE_LENGTH
            }
            Some(0xd800..0xe000) => {
                output[index..index + ESCAPE_LENGTH].copy_from_slice(br"\ufffd");
                ESCAPE_LENGTH
            }
            _ if json[index] == b'\\' => 2,
            _ => 1,
        };
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unpaired_surrogates_become_replacement_characters() {
        let json = r#""a\ud83d \ude00 \ud83d\ud83d\ude00 \\ud83d \uD83D""#;
        let text: String = parse_json(json.into()).await.unwrap();
        assert_eq!(text, "a\u{fffd} \u{fffd} \u{fffd}😀 \\ud83d \u{fffd}");
    }
}
