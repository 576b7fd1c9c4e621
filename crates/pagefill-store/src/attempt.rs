//! One HTTP exchange with the store, with a check of the reply.

use std::{
    ops::Range,
    sync::{Arc, Weak, atomic::Ordering},
};

use bytes::Bytes;
use futures::StreamExt;
use metrics::counter;
use object_store::{GetOptions, ObjectStore, PutMode, path::Path};
use tokio::time::Instant;

use crate::{
    Object, Version,
    error::Failure,
    request::{Operation, Request},
    scheduler::{Permit, SMALL_REQUEST_BYTES},
};

/// Once a larger reply begins, the other copies of the request are cancelled: their bytes would
/// cost more than their connections.
const MAX_REDUNDANT_REPLY_BYTES: u64 = 256 << 10;

/// One copy of a request, admitted by the scheduler.
pub(crate) struct Attempt {
    pub request: Arc<Request>,
    /// Released when the call returns, even if this copy is still in flight.
    pub permit: Weak<Permit>,
}

impl Attempt {
    pub fn get_path(&self) -> &Path {
        &self.request.path
    }

    /// Returns whether another copy has already answered the caller.
    pub fn is_superseded(&self) -> bool {
        self.request.is_finished.load(Ordering::Relaxed)
    }

    /// Counts one HTTP request and returns the backend to send it with.
    pub fn start_request(&self, method: &'static str) -> &dyn ObjectStore {
        let priority = self.request.priority.as_str();
        counter!("pagefill_store_requests_total", "priority" => priority, "method" => method)
            .increment(1);
        let backends = &self.request.client.backends;
        match self.request.operation {
            Operation::Delete => &*backends.single_delete,
            _ => &*backends.main,
        }
    }

    /// Awaits one part of a reply, whose arrival postpones the next hedge.
    pub async fn await_progress<T>(&self, step: impl Future<Output = T>) -> T {
        let output = step.await;
        *self.request.progressed_at.lock() = Instant::now();
        output
    }

    /// Reads the object, or exactly `range` of it, unless it has `known_version`.
    pub async fn read_object(
        &self,
        range: Option<Range<u64>>,
        known_version: Option<Version>,
    ) -> Result<Object, Failure> {
        let (client, sent_at) = (&self.request.client, Instant::now());
        let sampling = client.scheduler.plan_sampling();
        let options = GetOptions::new()
            .with_range(range.clone())
            .with_if_none_match(known_version.map(|version| version.0));
        let reply = self.start_request("get").get_opts(self.get_path(), options);
        let reply = tokio::select! {
            biased;
            reply = reply => reply?,
            () = self.request.large_reply_started.notified() => {
                return Err(Failure::Transient("another copy is being received".to_owned()));
            }
        };
        *self.request.progressed_at.lock() = Instant::now();
        if self.request.operation == Operation::Get {
            if reply.range.end - reply.range.start > MAX_REDUNDANT_REPLY_BYTES {
                self.request.large_reply_started.notify_waiters();
            }
            let latency = sent_at.elapsed();
            client.scheduler.record_latency(latency, sampling);
            client.hedging.lock().record_latency(false, latency);
            if let Some(permit) = self.permit.upgrade() {
                permit.record_first_byte(latency);
            }
        }
        let version = require_version(reply.meta.e_tag.clone())?;
        let expected = range.unwrap_or(0..reply.meta.size);
        if expected.end > reply.meta.size {
            return Err(Failure::Permanent(format!(
                "range {expected:?} exceeds the object size {}",
                reply.meta.size
            )));
        }
        let (actual, modified) = (reply.range.clone(), reply.meta.last_modified.into());
        let expected_length = expected.end - expected.start;
        let (mut chunks, mut length) = (Vec::new(), 0);
        let mut stream = reply.into_stream();
        while length <= expected_length
            && let Some(chunk) = self.await_progress(stream.next()).await
        {
            let chunk = chunk?;
            length += chunk.len() as u64;
            chunks.push(chunk);
            let mut longest_body = self.request.longest_body.lock();
            if longest_body.is_none_or(|(longest, _)| longest < length) {
                *longest_body = Some((length, Instant::now()));
            }
            if length > SMALL_REQUEST_BYTES {
                client.reachability.lock().record_progress();
            }
        }
        (self.request).increment_counter("pagefill_store_read_bytes_total", length);
        let (key, operation) = (self.get_path().as_ref(), self.request.operation);
        tracing::trace!(key, ?operation, length, "object store download");
        if actual != expected || length != expected_length {
            return Err(Failure::Transient(format!(
                "expected range {expected:?}, received {length} bytes as range {actual:?}"
            )));
        }
        // Always a copy: a chunk would pin the connection's much larger receive buffer.
        let bytes = chunks.concat().into();
        Ok(Object {
            bytes,
            version,
            modified,
        })
    }

    /// Writes the object. Returns `None` if the store reports a failed condition or a conflict.
    pub async fn write_object(
        &self,
        bytes: Bytes,
        mode: PutMode,
    ) -> Result<Option<Version>, Failure> {
        use object_store::Error::{AlreadyExists, Precondition};
        let sent_at = Instant::now();
        let size = bytes.len() as u64;
        (self.request).increment_counter("pagefill_store_written_bytes_total", size);
        let reply =
            (self.start_request("put")).put_opts(self.get_path(), bytes.into(), mode.into());
        match reply.await {
            Ok(result) => {
                if size <= SMALL_REQUEST_BYTES {
                    (self.request.client.hedging.lock()).record_latency(true, sent_at.elapsed());
                }
                require_version(result.e_tag).map(Some)
            }
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

/// A successful reply without an ETag comes from something other than the store.
fn require_version(e_tag: Option<String>) -> Result<Version, Failure> {
    (e_tag.map(Version)).ok_or_else(|| Failure::Transient("the reply has no ETag".to_owned()))
}
