//! The execution of one call: admission, duplicates, retries and timeouts.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use metrics::counter;
use object_store::{GetOptions, ObjectStore, PutMode, path::Path};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Priority, StoreError, Version,
    budget::Budgets,
    error::Failure,
    scheduler::{Lane, Permit, SMALL_REQUEST_BYTES, Scheduler},
};

const FOREGROUND_TIMEOUT: Duration = Duration::from_secs(10);
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the first attempt may make no progress. It doubles after each stall.
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Timeouts grow by the time that a request's bytes take at this rate.
const MINIMUM_BYTES_PER_S: f64 = 1e6;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(2);
const DUPLICATE_BYTES_LIMIT: u64 = 2 << 20;

/// The state that all clones of a `Store` share.
pub(crate) struct Client {
    /// Has its own connection pool, so that no miss waits for a connection.
    pub urgent_backend: Arc<dyn ObjectStore>,
    pub background_backend: Arc<dyn ObjectStore>,
    /// Empty, or ends with a slash.
    pub key_prefix: String,
    pub scheduler: Scheduler,
    pub budgets: Mutex<Budgets>,
    pub duplicates_disabled: bool,
    pub is_keepalive_running: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Get,
    List,
    ConditionalPut,
    Put,
    Delete,
}

/// One call of the API.
pub(crate) struct Request {
    client: Arc<Client>,
    key: String,
    path: Path,
    operation: Operation,
    priority: Priority,
    /// Bytes to transfer, or zero if unknown.
    size: u64,
    lane: Lane,
    flow: u64,
    is_finished: AtomicBool,
    last_failure: Mutex<Option<String>>,
}

impl Request {
    pub fn new(
        client: &Arc<Client>,
        operation: Operation,
        key: &str,
        size: u64,
        priority: Priority,
    ) -> Result<Arc<Self>, StoreError> {
        let mut hasher = DefaultHasher::new();
        (key.split('/').take(2)).for_each(|segment| segment.hash(&mut hasher));
        Ok(Arc::new(Self {
            client: client.clone(),
            key: key.to_owned(),
            path: client.parse_path(key)?,
            operation,
            priority,
            size,
            lane: Lane::select(priority, size, operation != Operation::Get),
            flow: hasher.finish(),
            is_finished: AtomicBool::new(false),
            last_failure: Mutex::new(None),
        }))
    }

    /// Runs `send` until an attempt succeeds or the timeout expires.
    ///
    /// The work is a task of its own, so a caller that stops polling holds no permit and distorts
    /// no latency sample. Dropping the future aborts the task.
    pub async fn execute<T, F>(
        self: Arc<Self>,
        send: impl Fn(Attempt) -> F + Send + Sync + 'static,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let request = self.clone();
        let task = tokio::spawn(async move { request.retry(send).await });
        match AbortOnDropHandle::new(task).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(self.reject("the runtime is shutting down".to_owned())),
        }
    }

    async fn retry<T, F>(self: &Arc<Self>, send: impl Fn(Attempt) -> F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let started_at = Instant::now();
        let is_foreground = self.priority.is_foreground();
        let mut deadline = started_at + self.get_transfer_allowance();
        deadline += [BACKGROUND_TIMEOUT, FOREGROUND_TIMEOUT][usize::from(is_foreground)];
        let mut stall_timeout = INITIAL_STALL_TIMEOUT;
        let mut backoff = INITIAL_BACKOFF;
        'attempts: loop {
            let queued_at = Instant::now();
            let admission = (self.client.scheduler).acquire_permit(self.lane, self.flow, self.size);
            let permit = if is_foreground {
                let Ok(permit) = tokio::time::timeout_at(deadline, admission).await else {
                    break;
                };
                permit
            } else {
                // Waiting for the window is normal for background work and has no timeout.
                let permit = admission.await;
                deadline += queued_at.elapsed();
                permit
            };
            let sent_at = Instant::now();
            let race = self.race_duplicates(permit, stall_timeout, &send);
            let cause = match tokio::time::timeout_at(deadline, race).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(Failure::NotFound)) => {
                    let key = self.key.clone();
                    return Err(StoreError::NotFound { key });
                }
                Ok(Err(Failure::Permanent(cause))) => return Err(self.reject(cause)),
                Ok(Err(Failure::Throttled(cause) | Failure::Transient(cause))) => cause,
                Err(_) => break,
            };
            tracing::debug!(key = self.key, cause, "object store request failed");
            *self.last_failure.lock() = Some(cause);
            if sent_at.elapsed() >= stall_timeout {
                stall_timeout *= 2;
            }
            loop {
                let delay = backoff.mul_f64(0.5 + fastrand::f64());
                backoff = (backoff * 2).min(MAXIMUM_BACKOFF);
                if Instant::now() + delay >= deadline {
                    break 'attempts;
                }
                sleep(delay).await;
                if self.client.budgets.lock().take_retry() {
                    break;
                }
            }
            self.increment_counter("pagefill_store_retries_total", 1);
        }
        self.increment_counter("pagefill_store_timeouts_total", 1);
        Err(StoreError::Unavailable {
            key: self.key.clone(),
            elapsed: started_at.elapsed(),
            cause: (self.last_failure.lock().take()).unwrap_or_else(|| "timeout".to_owned()),
        })
    }

    /// Sends one attempt and its duplicates, and returns the first conclusive reply.
    async fn race_duplicates<T, F>(
        self: &Arc<Self>,
        permit: Permit,
        stall_timeout: Duration,
        send: &impl Fn(Attempt) -> F,
    ) -> Result<T, Failure>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let start_attempt = |permit| {
            let permit = Arc::new(permit);
            let reply = send(Attempt {
                request: self.clone(),
                permit: Arc::clone(&permit),
                stall_timeout,
            });
            self.clone().observe_reply(permit, reply)
        };
        let mut attempts = FuturesUnordered::from_iter([start_attempt(permit)]);
        if self.priority == Priority::Urgent {
            let permit = self.acquire_duplicate(|b| b.take_immediate_duplicate(self.flow));
            attempts.extend(permit.map(start_attempt));
        }
        // A stream moves about 50 MB/s at the least.
        let transfer_time = Duration::from_secs_f64(self.size as f64 / 50e6);
        let late_timer = sleep(self.client.budgets.lock().get_late_threshold() + transfer_time);
        tokio::pin!(late_timer);
        let mut is_late = false;
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => {
                    if attempts.is_empty() {
                        return result;
                    }
                    // A rejected duplicate says nothing about a write that is still in flight.
                    if let Ok(_) | Err(Failure::NotFound) = result {
                        self.is_finished.store(true, Ordering::Relaxed);
                        // Cancelling an HTTP/1.1 request would close its connection.
                        tokio::spawn(timeout(stall_timeout, attempts.count()));
                        return result;
                    }
                }
                () = &mut late_timer, if !is_late => {
                    is_late = true;
                    let permit = self.acquire_duplicate(Budgets::take_late_duplicate);
                    attempts.extend(permit.map(start_attempt));
                }
            }
        }
    }

    fn acquire_duplicate(&self, take_token: impl FnOnce(&mut Budgets) -> bool) -> Option<Permit> {
        // The slower copy of an unconditional write could undo the caller's next write.
        if matches!(self.operation, Operation::Put | Operation::Delete)
            || self.client.duplicates_disabled
            || !self.priority.is_foreground()
            || self.size > DUPLICATE_BYTES_LIMIT
        {
            return None;
        }
        let permit = self.client.scheduler.try_acquire_spare_permit(self.lane)?;
        take_token(&mut self.client.budgets.lock()).then(|| {
            self.increment_counter("pagefill_store_duplicates_total", 1);
            permit
        })
    }

    async fn observe_reply<T>(
        self: Arc<Self>,
        permit: Arc<Permit>,
        reply: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let result = reply.await;
        match result {
            Ok(_) | Err(Failure::NotFound) => self.client.budgets.lock().record_success(),
            Err(Failure::Throttled(_)) => {
                self.increment_counter("pagefill_store_throttled_total", 1);
                self.client.budgets.lock().record_throttle();
                permit.record_throttle();
            }
            Err(_) => {}
        }
        result
    }

    fn get_transfer_allowance(&self) -> Duration {
        Duration::from_secs_f64(self.size as f64 / MINIMUM_BYTES_PER_S)
    }

    fn reject(&self, cause: String) -> StoreError {
        let key = self.key.clone();
        StoreError::Rejected { key, cause }
    }

    fn increment_counter(&self, name: &'static str, count: u64) {
        counter!(name, "priority" => self.priority.as_str()).increment(count);
    }
}

impl Client {
    pub fn parse_path(&self, key: &str) -> Result<Path, StoreError> {
        Path::parse(format!("{}{key}", self.key_prefix)).map_err(|error| StoreError::Rejected {
            key: key.to_owned(),
            cause: error.to_string(),
        })
    }
}

/// One copy of a request, admitted by the scheduler.
pub(crate) struct Attempt {
    request: Arc<Request>,
    permit: Arc<Permit>,
    stall_timeout: Duration,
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
        match self.request.lane {
            Lane::Urgent => &*self.request.client.urgent_backend,
            _ => &*self.request.client.background_backend,
        }
    }

    /// Awaits one step of a reply under the stall timeout.
    pub async fn await_progress<T>(&self, step: impl Future<Output = T>) -> Result<T, Failure> {
        await_within(self.stall_timeout, step).await
    }

    /// Reads the object, or exactly `range` of it.
    pub async fn read_object(
        &self,
        range: Option<Range<u64>>,
    ) -> Result<(Bytes, Option<Version>), Failure> {
        let sent_at = Instant::now();
        let options = GetOptions::new().with_range(range.clone());
        let reply = self.start_request("get").get_opts(self.get_path(), options);
        let reply = self.await_progress(reply).await??;
        if self.request.operation == Operation::Get {
            self.permit.record_first_byte();
            self.record_latency(sent_at);
        }
        let expected = range.unwrap_or(0..reply.meta.size);
        if expected.end > reply.meta.size {
            return Err(Failure::Permanent(format!(
                "range {expected:?} exceeds the object size {}",
                reply.meta.size
            )));
        }
        let (actual, version) = (reply.range.clone(), reply.meta.e_tag.clone().map(Version));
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
        Ok((chunks.concat().into(), version))
    }

    /// Writes the object. Returns `None` if the store reports a failed condition or a conflict.
    pub async fn write_object(
        &self,
        bytes: Bytes,
        mode: PutMode,
    ) -> Result<Option<object_store::PutResult>, Failure> {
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
                Ok(Some(result))
            }
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn record_latency(&self, sent_at: Instant) {
        (self.request.client.budgets.lock()).record_latency(sent_at.elapsed());
    }
}

async fn await_within<T>(limit: Duration, step: impl Future<Output = T>) -> Result<T, Failure> {
    let describe_stall = |_| Failure::Transient(format!("no progress for {limit:.1?}"));
    timeout(limit, step).await.map_err(describe_stall)
}
