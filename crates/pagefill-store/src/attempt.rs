//! One HTTP exchange with the store, with a stall timeout and a check of the reply.

use std::{
    ops::Range,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use metrics::counter;
use object_store::{GetOptions, ObjectStore, PutMode, path::Path};
use tokio::time::{Instant, timeout};

use crate::{
    Object, Version,
    error::Failure,
    request::{Operation, Request},
    scheduler::{Permit, SMALL_REQUEST_BYTES},
};

/// Once a larger reply begins, the other copies of the request are cancelled: their bytes would
/// cost more than their connections.
const MAX_REDUNDANT_REPLY_BYTES: u64 = 256 << 10;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One copy of a request, admitted by the scheduler.
pub(crate) struct Attempt {
    pub request: Arc<Request>,
    pub permit: Arc<Permit>,
    pub stall_timeout: Duration,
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

    /// Awaits one step of a reply under the stall timeout, and beyond it while the budget has no retry.
    pub async fn await_progress<T>(&self, step: impl Future<Output = T>) -> Result<T, Failure> {
        let mut step = pin!(step);
        let mut result = await_within(self.stall_timeout, &mut step).await;
        while result.is_err() && !self.is_superseded() && !self.acquire_stall_retry() {
            if let Ok(output) = timeout(STALL_POLL_INTERVAL, &mut step).await {
                result = Ok(output);
            }
        }
        result
    }

    /// All copies share one token: the retry is sent only once each of them has failed.
    fn acquire_stall_retry(&self) -> bool {
        let has_token = &self.request.has_stall_retry;
        let is_acquired = has_token.load(Ordering::Relaxed)
            || self.request.client.budgets.lock().take_stall_retry();
        has_token.store(is_acquired, Ordering::Relaxed);
        is_acquired
    }

    /// Reads the object, or exactly `range` of it, unless it has `known_version`.
    pub async fn read_object(
        &self,
        range: Option<Range<u64>>,
        known_version: Option<Version>,
    ) -> Result<Object, Failure> {
        let sent_at = Instant::now();
        let options = GetOptions::new()
            .with_range(range.clone())
            .with_if_none_match(known_version.map(|version| version.0));
        let reply = self.start_request("get").get_opts(self.get_path(), options);
        let reply = tokio::select! {
            biased;
            reply = self.await_progress(reply) => reply??,
            () = self.request.large_reply_started.notified() => {
                return Err(Failure::Transient("another copy is being received".to_owned()));
            }
        };
        if self.request.operation == Operation::Get {
            if reply.range.end - reply.range.start > MAX_REDUNDANT_REPLY_BYTES {
                self.request.large_reply_started.notify_waiters();
            }
            self.permit.record_first_byte();
            self.record_latency(sent_at);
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
            && let Some(chunk) = self.await_progress(stream.next()).await?
        {
            let chunk = chunk?;
            length += chunk.len() as u64;
            chunks.push(chunk);
        }
        (self.request).increment_counter("pagefill_store_read_bytes_total", length);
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
        // An upload reports no progress, so its timeout includes half of the transfer allowance.
        let limit = self.stall_timeout + self.request.get_transfer_allowance() / 2;
        match await_within(limit, reply).await? {
            Ok(result) => {
                if size <= SMALL_REQUEST_BYTES {
                    self.record_latency(sent_at);
                }
                require_version(result.e_tag).map(Some)
            }
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn record_latency(&self, sent_at: Instant) {
        (self.request.client.budgets.lock()).record_latency(sent_at.elapsed());
    }
}

/// A successful reply without an ETag comes from something other than the store.
fn require_version(e_tag: Option<String>) -> Result<Version, Failure> {
    (e_tag.map(Version)).ok_or_else(|| Failure::Transient("the reply has no ETag".to_owned()))
}

async fn await_within<T>(limit: Duration, step: impl Future<Output = T>) -> Result<T, Failure> {
    let describe_stall = |_| Failure::Transient(format!("no progress for {limit:.1?}"));
    timeout(limit, step).await.map_err(describe_stall)
}
