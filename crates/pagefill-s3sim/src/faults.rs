//! Fault rules and their effect on response bodies.

use std::{
    io,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::header::HeaderValue;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::reply::{Chunk, Payload};

const OVERLONG_SUFFIX: &[u8] = &[0xa5; 64];

/// What a fault does to a request. Body faults apply to successful reads with a non-empty body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FaultKind {
    /// Closes the connection without executing the request.
    Down,
    /// Holds the request until the faults are replaced, then executes it.
    Stall,
    /// Adds `delay_ms` to the first-byte latency.
    Slow { delay_ms: u32 },
    /// Answers 503 `SlowDown` without executing the request.
    Unavailable,
    /// Answers 500 `InternalError` without executing the request.
    InternalError,
    /// Answers 403 `AccessDenied` without executing the request.
    AccessDenied,
    /// Answers with `status` and an HTML body, as a proxy does, without executing the request.
    BareStatus { status: u16 },
    /// Answers DeleteObjects with 501 `NotImplemented`.
    NoBulkDelete,
    /// Checks the condition of a write on arrival, and writes unconditionally at least 5 ms later.
    CheckThenWrite,
    /// Adds `offset_s` to the `Date` header of a successful response, and to the modification time
    /// of a written object.
    ShiftDate { offset_s: i32 },
    /// Answers a conditional write with 409 `ConditionalRequestConflict` without executing it.
    Conflict,
    /// Executes a write, then closes the connection without a response.
    LoseReply,
    /// Closes the connection of a write without a response, and executes it `delay_ms` later.
    ApplyLate { delay_ms: u32 },
    /// Executes the request as if it had no conditional headers.
    IgnoreConditions,
    /// Closes the connection after half of the body.
    CutBody,
    /// Holds the second half of the body until the faults are replaced.
    StallBody,
    /// Sends half of the body, with a matching `Content-Length`.
    ShortBody,
    /// Appends 64 bytes to the body, with a matching `Content-Length`.
    OverlongBody,
    /// Inverts one random bit of the body.
    CorruptBody,
}

/// A fault and the requests that it selects. Every filter that is set must match.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    #[serde(flatten)]
    pub kind: FaultKind,
    /// Fraction of the matching requests, from 0 to 1.
    pub probability: Option<f64>,
    /// Substring of the object key or LIST prefix.
    pub key_contains: Option<String>,
    /// Source IP, access key id, or `SOURCE_IP/ACCESS_KEY_ID`.
    pub client: Option<String>,
    /// `GET`, `HEAD`, `LIST`, `PUT` (also COPY and multipart) or `DELETE` (also bulk delete).
    pub method: Option<String>,
    /// Number of requests left to select, on each shard.
    pub count: Option<u64>,
}

impl Fault {
    /// Returns a fault that selects every request to which `kind` applies.
    pub fn new(kind: FaultKind) -> Self {
        Self {
            kind,
            probability: None,
            key_contains: None,
            client: None,
            method: None,
            count: None,
        }
    }

    pub fn with_probability(self, probability: f64) -> Self {
        Self {
            probability: Some(probability),
            ..self
        }
    }

    pub fn with_key_contains(self, substring: impl Into<String>) -> Self {
        Self {
            key_contains: Some(substring.into()),
            ..self
        }
    }

    pub fn with_client(self, client: impl Into<String>) -> Self {
        Self {
            client: Some(client.into()),
            ..self
        }
    }

    pub fn with_method(self, method: impl Into<String>) -> Self {
        Self {
            method: Some(method.into()),
            ..self
        }
    }

    pub fn with_count(self, count: u64) -> Self {
        Self {
            count: Some(count),
            ..self
        }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        const METHODS: [&str; 5] = ["GET", "HEAD", "LIST", "PUT", "DELETE"];
        if let Some(probability) = self.probability {
            ensure!(
                (0.0..=1.0).contains(&probability),
                "probability {probability} is not between 0 and 1"
            );
        }
        if let FaultKind::BareStatus { status } = self.kind {
            ensure!(
                (200..600).contains(&status),
                "status {status} is not between 200 and 599"
            );
        }
        if let Some(method) = &self.method {
            ensure!(
                METHODS.contains(&method.to_uppercase().as_str()),
                "method {method:?} is not one of {METHODS:?}"
            );
        }
        Ok(())
    }

    fn matches_target(&self, target: &FaultTarget) -> bool {
        use FaultKind::*;
        let is_write = matches!(target.method, "PUT" | "DELETE");
        let is_applicable = match self.kind {
            NoBulkDelete => target.is_bulk_delete,
            Conflict | CheckThenWrite => is_write && target.is_conditional,
            LoseReply | ApplyLate { .. } => is_write,
            IgnoreConditions => target.is_conditional,
            CutBody | StallBody | ShortBody | OverlongBody | CorruptBody => {
                matches!(target.method, "GET" | "LIST")
            }
            Down | Stall | Slow { .. } | Unavailable | InternalError => true,
            AccessDenied | BareStatus { .. } | ShiftDate { .. } => true,
        };
        let matches_client = |id: &str| {
            id == target.client_id || target.client_id.splitn(2, '/').any(|part| part == id)
        };
        is_applicable
            && self.count != Some(0)
            && self
                .method
                .as_ref()
                .is_none_or(|method| method.eq_ignore_ascii_case(target.method))
            && self
                .key_contains
                .as_ref()
                .is_none_or(|substring| target.key.contains(substring))
            && self.client.as_deref().is_none_or(matches_client)
            && self
                .probability
                .is_none_or(|probability| fastrand::f64() < probability)
    }
}

/// The properties of a request that faults select on.
pub(crate) struct FaultTarget<'a> {
    pub method: &'a str,
    pub key: &'a str,
    pub client_id: &'a str,
    pub is_conditional: bool,
    pub is_bulk_delete: bool,
}

/// The active faults, and a token that is cancelled when they are replaced.
#[derive(Default)]
pub(crate) struct FaultTable(Mutex<(Vec<Fault>, CancellationToken)>);

impl FaultTable {
    pub fn set_faults(&self, faults: Vec<Fault>) {
        let (_, replaced) =
            std::mem::replace(&mut *self.0.lock(), (faults, CancellationToken::new()));
        replaced.cancel();
    }

    pub fn get_faults(&self) -> Vec<Fault> {
        self.0.lock().0.clone()
    }

    /// Returns the faults of one request, each with the token that ends a stall.
    pub fn select_faults(&self, target: &FaultTarget) -> Vec<(FaultKind, CancellationToken)> {
        let (faults, replaced) = &mut *self.0.lock();
        let selected = faults
            .iter_mut()
            .filter(|fault| fault.matches_target(target));
        selected
            .map(|fault| {
                fault.count = fault.count.map(|count| count - 1);
                (fault.kind, replaced.clone())
            })
            .collect()
    }
}

/// Returns the `Date` header for `offset_s` from now.
pub(crate) fn format_shifted_date(offset_s: i32) -> HeaderValue {
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let time = UNIX_EPOCH + Duration::from_secs(now_s.saturating_add_signed(offset_s.into()));
    HeaderValue::try_from(httpdate::fmt_http_date(time)).expect("an HTTP date is ASCII")
}

/// Applies `kind` to `payload` if it is a body fault.
pub(crate) fn damage_payload(
    payload: Payload,
    kind: FaultKind,
    replaced: CancellationToken,
) -> Payload {
    let Payload { length, chunks } = payload;
    let (fault_offset, declared_length) = match kind {
        _ if length == 0 => return Payload { length, chunks },
        FaultKind::CutBody | FaultKind::StallBody => (length / 2, length),
        FaultKind::ShortBody => (length / 2, length / 2),
        FaultKind::CorruptBody => (fastrand::u64(..length), length),
        FaultKind::OverlongBody => {
            let suffix = stream::iter([Ok(Chunk::Memory(Bytes::from_static(OVERLONG_SUFFIX)))]);
            return Payload {
                length: length + OVERLONG_SUFFIX.len() as u64,
                chunks: chunks.chain(suffix).boxed(),
            };
        }
        _ => return Payload { length, chunks },
    };
    // Yields the chunks before `fault_offset`; the last step yields the stream of the remainder.
    let sections = stream::unfold(Some((chunks, fault_offset)), move |state| {
        let replaced = replaced.clone();
        async move {
            let (mut chunks, distance) = state?;
            let chunk = chunks.next().await?.ok()?;
            if let Some(distance) = distance.checked_sub(chunk.get_length()) {
                return Some((stream::iter([Ok(chunk)]).boxed(), Some((chunks, distance))));
            }
            let mut head = Vec::from(chunk.load_bytes().await.ok()?);
            if kind == FaultKind::CorruptBody {
                head[distance as usize] ^= 1 << fastrand::u8(..8);
            }
            let tail = Chunk::Memory(head.split_off(distance as usize).into());
            let remainder = match kind {
                FaultKind::ShortBody => stream::empty().boxed(),
                FaultKind::CutBody => stream::once(async {
                    // The HTTP server discards unflushed bytes when the body fails.
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    Err(io::Error::other("injected fault cut_body"))
                })
                .boxed(),
                _ => stream::once(async move {
                    if kind == FaultKind::StallBody {
                        replaced.cancelled().await;
                    }
                    Ok(tail)
                })
                .chain(chunks)
                .boxed(),
            };
            Some((
                stream::iter([Ok(Chunk::Memory(head.into()))])
                    .chain(remainder)
                    .boxed(),
                None,
            ))
        }
    });
    Payload {
        length: declared_length,
        chunks: sections.flatten().boxed(),
    }
}
