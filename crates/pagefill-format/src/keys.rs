//! Clients' idempotency keys, and how a commit records them.

mod history;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::history::{
    ArchivedKey, KeyArchive, KeyHistory, KeyLookup, KeyQueue, OPAQUE_KEY_RETENTION_MS,
};
use crate::{Commit, Epoch, FormatError, IdempotencyRecord, RequestId, Txid};

/// A key's time is at most this far ahead of the timestamp of the commit that records it.
pub const MAX_KEY_TIME_LEAD_MS: u64 = 2000;
/// No response to a request without a key starts with this.
const MAGIC: &[u8] = b"\0PK";
/// A shorter response is recorded as it is.
const MIN_COMPRESSED_BYTES: usize = 4 << 10;
const COMPRESSION_LEVEL: i32 = 1;

/// Takes the place of the request id in the idempotency record of a request with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyId {
    /// A hash of the key.
    pub name: u64,
    /// A hash of the request.
    pub content: u32,
}

impl From<KeyId> for RequestId {
    fn from(id: KeyId) -> Self {
        let bytes = (u128::from(id.content) << 64 | u128::from(id.name)).to_le_bytes();
        Self(std::array::from_fn(|index| bytes[index]))
    }
}

impl From<RequestId> for KeyId {
    fn from(RequestId(bytes): RequestId) -> Self {
        Self {
            name: u64::from_le_bytes(std::array::from_fn(|index| bytes[index])),
            content: u32::from_le_bytes(std::array::from_fn(|index| bytes[8 + index])),
        }
    }
}

/// What a client knew before it sent the first copy of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyOrigin {
    /// Unix time on the store's clock.
    pub time_ms: u64,
    /// An epoch of the tenant, and a txid that was in its log.
    pub position: Option<(Epoch, Txid)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestKey {
    pub id: KeyId,
    /// A key with an origin is *timed*, and one without is *opaque*.
    pub origin: Option<KeyOrigin>,
}

/// What every copy of a request gets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum KeyOutcome {
    Response(Bytes),
    /// The request has run, and its response is not known.
    ResponseLost,
    /// The key was settled before any copy committed.
    NotApplied,
}

/// How to read the bytes that follow the header of a record. The order of the variants is their encoding.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Encoding {
    Plain,
    Zstd,
    ResponseLost,
    NotApplied,
}

#[derive(Serialize, Deserialize)]
struct Header {
    time_ms: Option<u64>,
    encoding: Encoding,
}

fn split_header(bytes: &[u8]) -> Option<(Header, &[u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(MAGIC)?).ok()
}

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("compressing in memory cannot fail")
}

impl RequestKey {
    pub fn create_record(&self, outcome: &KeyOutcome) -> IdempotencyRecord {
        let compressed;
        let (encoding, body) = match outcome {
            KeyOutcome::Response(body) if body.len() >= MIN_COMPRESSED_BYTES => {
                compressed = compress_bytes(body);
                (Encoding::Zstd, &compressed[..])
            }
            KeyOutcome::Response(body) => (Encoding::Plain, &body[..]),
            KeyOutcome::ResponseLost => (Encoding::ResponseLost, &[][..]),
            KeyOutcome::NotApplied => (Encoding::NotApplied, &[][..]),
        };
        let time_ms = self.origin.map(|origin| origin.time_ms);
        let mut buffer = [0; 16];
        let header = postcard::to_slice(&Header { time_ms, encoding }, &mut buffer)
            .expect("a header has at most 12 bytes");
        IdempotencyRecord {
            request_id: self.id.into(),
            response: Some([MAGIC, header, body].concat().into()),
        }
    }
}

impl KeyOutcome {
    /// Decodes the `response` of a record that `RequestKey::create_record` has made.
    pub fn decode(bytes: &Bytes) -> Result<Self, FormatError> {
        let report_error = |reason: String| FormatError::malformed("key record", reason);
        let (header, body) =
            split_header(bytes).ok_or_else(|| report_error("the header is invalid".into()))?;
        Ok(match header.encoding {
            Encoding::Plain => Self::Response(bytes.slice_ref(body)),
            Encoding::Zstd => Self::Response(
                zstd::decode_all(body)
                    .map_err(|error| report_error(error.to_string()))?
                    .into(),
            ),
            Encoding::ResponseLost => Self::ResponseLost,
            Encoding::NotApplied => Self::NotApplied,
        })
    }
}

impl IdempotencyRecord {
    fn parse_header(&self) -> Option<Header> {
        Some(split_header(self.response.as_ref()?)?.0)
    }

    pub fn has_key(&self) -> bool {
        (self.response.as_ref()).is_some_and(|response| response.starts_with(MAGIC))
    }
}

impl Commit {
    /// Raises the timestamp until no key is more than `MAX_KEY_TIME_LEAD_MS` ahead of it. An owner
    /// admits no such key, so this has an effect only if its clock has stepped back since.
    pub fn cover_key_times(mut self) -> Self {
        let times =
            (self.idempotency_records.iter()).filter_map(|record| record.parse_header()?.time_ms);
        let min_timestamp_ms = (times.max().unwrap_or(0)).saturating_sub(MAX_KEY_TIME_LEAD_MS);
        self.timestamp_ms = self.timestamp_ms.max(min_timestamp_ms);
        self
    }
}
