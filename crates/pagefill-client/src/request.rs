//! Encodes requests. Each of the driver's own also asks whether it has left a transaction open.

use std::sync::Arc;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use pagefill_hrana::keys::{Heartbeat, KEY_HEADER, Renewal};
use pagefill_hrana::{Batch, BatchCond, BatchStep, Stmt, StreamRequest};
use serde::Serialize;

use crate::{Error, Result};

/// The server's limit, less room for the baton. A server that refuses a body may close the socket
/// before its response can be read, which would make the outcome unknown.
const MAX_PAYLOAD_BYTES: usize = (32 << 20) - 256;

/// Returns whether a baton was issued inside a transaction.
pub type BatonInspector = fn(&str) -> bool;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    Pipeline,
    Cursor,
    Dump,
    Heartbeat,
    /// Asks for the store's time, which involves no server of the tenant.
    Time,
    Renewal,
}

pub enum Payload {
    Pipeline(Vec<StreamRequest>),
    Cursor(Batch),
}

/// A request without its baton, which can change between attempts. Cloning it is cheap.
#[derive(Clone)]
pub(crate) struct Request {
    pub kind: RequestKind,
    /// The number of a pipeline's requests, or of a cursor's steps.
    pub item_count: usize,
    /// Present if the request is relayed as it is, and its results stay encoded.
    pub baton_inspector: Option<BatonInspector>,
    /// Whether the last result that the driver has asked for reads the stream's settings.
    pub has_probe: bool,
    /// Whether a driver behind this proxy has encoded the whole body, and decodes the response.
    pub is_forwarded: bool,
    /// Sent with every copy.
    pub headers: Option<Arc<HeaderMap>>,
    payload: Bytes,
}

impl Request {
    pub fn new(payload: Payload, baton_inspector: Option<BatonInspector>) -> Result<Self> {
        let reads_autocommit = baton_inspector.is_none();
        let request = match payload {
            Payload::Pipeline(mut requests) => {
                requests.extend(reads_autocommit.then_some(StreamRequest::GetAutocommit));
                Self::encode(RequestKind::Pipeline, requests.len(), &requests)
            }
            Payload::Cursor(mut batch) => {
                let create_probe = || create_step(Some(BatchCond::IsAutocommit), "VALUES (1)");
                batch.steps.extend(reads_autocommit.then(create_probe));
                Self::encode(RequestKind::Cursor, batch.steps.len(), &batch)
            }
        };
        Ok(Self {
            baton_inspector,
            ..request?
        })
    }

    pub fn pipeline(requests: Vec<StreamRequest>) -> Result<Self> {
        Self::new(Payload::Pipeline(requests), None)
    }

    /// Returns the request that closes a stream, and so rolls back its transaction.
    pub fn close() -> Self {
        Self::encode(RequestKind::Pipeline, 1, &[StreamRequest::Close])
            .expect("the request is small")
    }

    pub fn dump() -> Self {
        Self::encode(RequestKind::Dump, 0, &()).expect("the request is small")
    }

    pub fn heartbeat(heartbeat: &Heartbeat) -> Self {
        Self::encode(RequestKind::Heartbeat, 0, heartbeat).expect("the request is small")
    }

    pub fn time() -> Self {
        Self {
            kind: RequestKind::Time,
            ..Self::dump()
        }
    }

    pub fn renewal(key: HeaderValue, renewal: &Renewal) -> Self {
        let headers = HeaderMap::from_iter([(HeaderName::from_static(KEY_HEADER), key)]);
        Self {
            headers: Some(headers.into()),
            ..Self::encode(RequestKind::Renewal, 0, renewal).expect("the request is small")
        }
    }

    pub fn forwarded(kind: RequestKind, headers: HeaderMap, body: Bytes) -> Self {
        Self {
            kind,
            is_forwarded: true,
            headers: Some(headers.into()),
            payload: body,
            ..Self::dump()
        }
    }

    pub fn is_close(&self) -> bool {
        self.payload == br#"[{"type":"close"}]"#[..]
    }

    pub fn get_byte_count(&self) -> usize {
        self.payload.len()
    }

    fn encode(kind: RequestKind, item_count: usize, payload: &impl Serialize) -> Result<Self> {
        let payload = serde_json::to_vec(payload).expect("a request is valid JSON");
        if payload.len() > MAX_PAYLOAD_BYTES {
            let message = format!(
                "the request has {} bytes, and the limit is 32 MiB",
                payload.len()
            );
            return Err(Error::new("REQUEST_TOO_LARGE", message));
        }
        Ok(Self {
            kind,
            item_count,
            baton_inspector: None,
            has_probe: false,
            is_forwarded: false,
            headers: None,
            payload: payload.into(),
        })
    }

    /// The baton is last, so that no server takes a relayed request for one of a refused driver.
    pub fn encode_body(&self, baton: Option<&str>) -> Bytes {
        let baton = serde_json::to_vec(&baton).expect("a baton is valid JSON");
        let start: &[u8] = match self.kind {
            _ if self.is_forwarded => return self.payload.clone(),
            RequestKind::Heartbeat | RequestKind::Renewal => return self.payload.clone(),
            RequestKind::Pipeline => br#"{"requests":"#,
            RequestKind::Cursor => br#"{"batch":"#,
            RequestKind::Dump | RequestKind::Time => return Bytes::new(),
        };
        ([start, &self.payload, br#","baton":"#, &baton, b"}"].concat()).into()
    }
}

pub(crate) fn create_step(condition: Option<BatchCond>, sql: &str) -> BatchStep {
    BatchStep {
        condition,
        stmt: Stmt::new(sql, Vec::new()),
    }
}

/// Returns a batch that stops at the first of `statements` that fails.
pub(crate) fn chain_statements(statements: impl IntoIterator<Item = Stmt>) -> Batch {
    let steps = (statements.into_iter().enumerate()).map(|(index, stmt)| BatchStep {
        condition: index.checked_sub(1).map(|step| BatchCond::Ok { step }),
        stmt,
    });
    Batch {
        steps: steps.collect(),
    }
}

/// Returns the condition that step `index` has failed or was skipped.
pub(crate) fn negate_success(index: usize) -> BatchCond {
    BatchCond::Not {
        cond: BatchCond::Ok { step: index }.into(),
    }
}
