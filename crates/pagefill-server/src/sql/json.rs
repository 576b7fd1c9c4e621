//! Parses the JSON messages of clients.

use axum::http::StatusCode;
use bytes::Bytes;
use pagefill_cluster::{MAX_INLINE_PARSE_BYTES, run_parser};
use pagefill_storage::run_blocking;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::ApiError;

const ESCAPE_LENGTH: usize = br"\ufffd".len();
/// `serde` buffers a tagged object as a tree, unknown fields included. These are its approximate
/// sizes for an array or object, and for each further element.
const CONTAINER_BYTES: usize = 256;
const ELEMENT_BYTES: usize = 64;
/// The limit on the trees of all large messages that are being parsed.
const MAX_TREE_BYTES: usize = 1 << 30;

static TREE_PERMITS: Semaphore = Semaphore::const_new(MAX_TREE_BYTES);

/// Parses a client's message, whatever its `Content-Type`: several clients send none.
pub(super) async fn parse_json<T: DeserializeOwned + Send + 'static>(
    json: Bytes,
) -> Result<T, ApiError> {
    let permits = match json.len() > MAX_INLINE_PARSE_BYTES {
        true => Some(acquire_tree_permits(json.clone()).await?),
        false => None,
    };
    let result = run_parser(json.len(), move || {
        let _permits = permits;
        serde_json::from_slice(&json)
            .or_else(|_| serde_json::from_slice(&replace_unpaired_surrogates(&json)))
    });
    (result.await)
        .map_err(|error| ApiError::invalid_request(format!("invalid Hrana message: {error}")))
}

async fn acquire_tree_permits(json: Bytes) -> Result<SemaphorePermit<'static>, ApiError> {
    let tree_bytes = run_blocking(move || estimate_tree_bytes(&json)).await;
    if tree_bytes > MAX_TREE_BYTES {
        return Err(ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "REQUEST_TOO_LARGE",
            format!("the message has too many JSON values to parse in {MAX_TREE_BYTES} bytes"),
        ));
    }
    let permits = TREE_PERMITS.acquire_many(tree_bytes as u32).await;
    Ok(permits.expect("the semaphore is never closed"))
}

fn estimate_tree_bytes(json: &[u8]) -> usize {
    let (mut tree_bytes, mut is_in_string, mut bytes) = (json.len(), false, json.iter());
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'[' | b'{', false) => tree_bytes += CONTAINER_BYTES,
            (b',', false) => tree_bytes += ELEMENT_BYTES,
            _ => {}
        }
    }
    tree_bytes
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

    #[tokio::test]
    async fn message_with_too_many_values_is_refused_unless_they_are_in_a_string() {
        let arrays = "[],".repeat(MAX_TREE_BYTES / CONTAINER_BYTES);
        let result = parse_json::<serde::de::IgnoredAny>(format!("[{arrays}0]").into()).await;
        assert_eq!(result.unwrap_err().code, "REQUEST_TOO_LARGE");
        let text: String = parse_json(format!(r#""\"{arrays}""#).into()).await.unwrap();
        assert_eq!(text.len(), arrays.len() + 1);
    }
}
