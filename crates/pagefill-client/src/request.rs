//! Encodes requests. Each one also asks whether it has left a transaction open.

use bytes::Bytes;
use pagefill_hrana::{Batch, BatchCond, BatchStep, Stmt, StreamRequest};
use serde::Serialize;

use crate::{Error, Result};

/// The server's limit, less room for the baton. A server that refuses a body may close the socket
/// before its response can be read, which would make the outcome unknown.
const MAX_PAYLOAD_BYTES: usize = (32 << 20) - 256;

/// A pipeline or a cursor without its baton, which can change between attempts.
pub(crate) struct Request {
    pub is_cursor: bool,
    /// The number of a pipeline's requests, or of a cursor's steps.
    pub item_count: usize,
    payload: Vec<u8>,
}

impl Request {
    pub fn pipeline(mut requests: Vec<StreamRequest>) -> Result<Self> {
        requests.push(StreamRequest::GetAutocommit);
        Self::encode(false, requests.len(), &requests)
    }

    pub fn cursor(mut batch: Batch) -> Result<Self> {
        (batch.steps).push(create_step(Some(BatchCond::IsAutocommit), "VALUES (1)"));
        Self::encode(true, batch.steps.len(), &batch)
    }

    /// Returns the request that closes a stream, and so rolls back its transaction.
    pub fn close() -> Self {
        Self::encode(false, 1, &[StreamRequest::Close]).expect("the request is small")
    }

    pub fn is_close(&self) -> bool {
        !self.is_cursor && self.item_count == 1
    }

    fn encode(is_cursor: bool, item_count: usize, payload: &impl Serialize) -> Result<Self> {
        let payload = serde_json::to_vec(payload).expect("a request is valid JSON");
        if payload.len() > MAX_PAYLOAD_BYTES {
            let message = format!(
                "the request has {} bytes, and the limit is 32 MiB",
                payload.len()
            );
            return Err(Error::new("REQUEST_TOO_LARGE", message));
        }
        Ok(Self {
            is_cursor,
            item_count,
            payload,
        })
    }

    pub fn encode_body(&self, baton: Option<&str>) -> Bytes {
        let baton = serde_json::to_vec(&baton).expect("a baton is valid JSON");
        let key: &[u8] = match self.is_cursor {
            true => br#","batch":"#,
            false => br#","requests":"#,
        };
        [br#"{"baton":"#, &baton[..], key, &self.payload, b"}"]
            .concat()
            .into()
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
