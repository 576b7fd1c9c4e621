//! The execution of one call: admission, duplicates, retries and timeouts.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use metrics::counter;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Priority, StoreError, Tuning,
    attempt::Attempt,
    backend::Backends,
    budget::Budgets,
    congestion::MINIMUM_STREAM_BYTES_PER_S,
    error::Failure,
    scheduler::{Lane, Permit, SMALL_REQUEST_BYTES, Scheduler, Waiter},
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
    pub backends: Backends,
    /// Empty, or ends with a slash.
    pub key_prefix: String,
    pub scheduler: Scheduler,
    pub budgets: Mutex<Budgets>,
    pub tuning: Tuning,
    pub is_warm: AtomicBool,
    pub has_bulk_delete: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Get,
    List,
    ConditionalPut,
    Put,
    Delete,
    BulkDelete,
}

impl Operation {
    /// Prefixes `cause` with the name of the operation in the S3 API.
    fn describe_failure(self, cause: &str) -> String {
        let name = match self {
            Self::Get => "GetObject",
            Self::List => "ListObjectsV2",
            Self::ConditionalPut => "conditional PutObject",
            Self::Put => "PutObject",
            Self::Delete => "DeleteObject",
            Self::BulkDelete => "DeleteObjects",
        };
        format!("{name}: {cause}")
    }
}

/// One call of the API.
pub(crate) struct Request {
    pub client: Arc<Client>,
    key: String,
    pub path: Path,
    pub operation: Operation,
    pub priority: Priority,
    /// Bytes to transfer, or zero if unknown.
    size: u64,
    pub lane: Lane,
    flow: u64,
    /// Admits the first attempt, for a part of a divided read.
    permit: Mutex<Option<Permit>>,
    pub is_finished: AtomicBool,
    /// Whether a copy of the current attempt has taken a token for a retry after a stall.
    pub has_stall_retry: AtomicBool,
    pub large_reply_started: Notify,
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
            has_stall_retry: AtomicBool::new(false),
            large_reply_started: Notify::new(),
            permit: Mutex::new(None),
        }))
    }

    pub fn enqueue(&self, size: u64) -> Waiter {
        self.client
            .scheduler
            .enqueue_request(self.lane, self.flow, size)
    }

    /// Returns the request for the part of this read that `permit` admits.
    pub fn create_part(&self, permit: Permit) -> Arc<Self> {
        Arc::new(Self {
            client: self.client.clone(),
            key: self.key.clone(),
            path: self.path.clone(),
            size: permit.size,
            permit: Mutex::new(Some(permit)),
            is_finished: AtomicBool::new(false),
            has_stall_retry: AtomicBool::new(false),
            large_reply_started: Notify::new(),
            ..*self
        })
    }

    /// Waits until `waiter` is admitted for `size` bytes or, if `is_divisible`, for a part of them.
    ///
    /// A long wait is normal for background work, so it fails only during an outage of the store.
    pub async fn acquire_permit(
        &self,
        waiter: &Waiter,
        size: u64,
        is_divisible: bool,
    ) -> Result<Permit, StoreError> {
        let started_at = Instant::now();
        loop {
            if let Ok(permit) = timeout(
                self.get_timeout(),
                waiter.acquire_permit(size, is_divisible),
            )
            .await
            {
                return Ok(permit);
            }
            let outage = self
                .client
                .budgets
                .lock()
                .get_outage_cause(BACKGROUND_TIMEOUT / 2);
            if outage.is_some() || self.priority.is_foreground() {
                return Err(self.report_timeout(started_at, outage));
            }
        }
    }

    async fn admit_attempt(&self, is_retry: bool) -> Result<Permit, StoreError> {
        if let Some(permit) = self.permit.lock().take() {
            return Ok(permit);
        }
        // A retry has already waited in the queue. As a flow of its own, it starts at the front of the queue.
        let flow = if is_retry {
            fastrand::u64(..)
        } else {
            self.flow
        };
        let waiter = self
            .client
            .scheduler
            .enqueue_request(self.lane, flow, self.size);
        self.acquire_permit(&waiter, self.size, false).await
    }

    /// Runs `work` as a task, so that a caller that stops polling holds no permit and distorts no
    /// latency sample. Dropping the future aborts the task.
    pub async fn run_task<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        match AbortOnDropHandle::new(tokio::spawn(work)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(self.reject("the runtime is shutting down".to_owned())),
        }
    }

    /// Runs `send` until an attempt succeeds or the timeout expires.
    pub async fn execute<T, F>(
        self: Arc<Self>,
        send: impl Fn(Attempt) -> F + Send + Sync + 'static,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let (request, started_at) = (self.clone(), Instant::now());
        let result = self.run_task(async move { request.retry(send).await });
        let result = result.await;
        tracing::trace!(
            key = self.key,
            operation = ?self.operation,
            priority = self.priority.as_str(),
            size = self.size,
            elapsed_ms = started_at.elapsed().as_secs_f64() * 1000.0,
            "object store call"
        );
        result
    }

    async fn retry<T, F>(self: &Arc<Self>, send: impl Fn(Attempt) -> F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let started_at = Instant::now();
        let mut deadline = started_at + self.get_timeout() + self.get_transfer_allowance();
        let mut stall_timeout = INITIAL_STALL_TIMEOUT;
        let mut backoff = INITIAL_BACKOFF;
        let mut last_cause = None;
        'attempts: loop {
            let queued_at = Instant::now();
            let admission = self.admit_attempt(last_cause.is_some());
            let permit = if self.priority.is_foreground() || last_cause.is_some() {
                let Ok(permit) = tokio::time::timeout_at(deadline, admission).await else {
                    break;
                };
                permit?
            } else {
                let permit = admission.await?;
                deadline += queued_at.elapsed();
                permit
            };
            let sent_at = Instant::now();
            self.has_stall_retry.store(false, Ordering::Relaxed);
            let race = self.race_duplicates(permit, stall_timeout, &send);
            let result = tokio::time::timeout_at(deadline, race).await;
            if stall_timeout > INITIAL_STALL_TIMEOUT
                && sent_at.elapsed() < INITIAL_STALL_TIMEOUT / 2
                && matches!(result, Ok(Ok(_) | Err(Failure::NotFound)))
            {
                self.client.budgets.lock().record_stall_recovery();
            }
            let cause = match result {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(Failure::NotFound)) => {
                    let key = self.key.clone();
                    return Err(StoreError::NotFound { key });
                }
                Ok(Err(Failure::Permanent(cause))) => return Err(self.reject(cause)),
                Ok(Err(Failure::NotModified)) => return Err(self.reject("HTTP 304".to_owned())),
                Ok(Err(Failure::Throttled(cause) | Failure::Transient(cause))) => cause,
                Err(_) => break,
            };
            tracing::debug!(key = self.key, cause, "object store request failed");
            self.client.budgets.lock().record_failure(&cause);
            last_cause = Some(cause);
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
        Err(self.report_timeout(started_at, last_cause))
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
        for _ in 0..self.count_immediate_duplicates() {
            let permit =
                self.acquire_duplicate(|budgets| budgets.take_immediate_duplicate(self.flow));
            attempts.extend(permit.map(start_attempt));
        }
        if self.priority == Priority::PipelinedCommit {
            let permit = self.acquire_duplicate(|budgets| budgets.allows_duplicates());
            attempts.extend(permit.map(start_attempt));
        }
        let transfer_time = Duration::from_secs_f64(self.size as f64 / MINIMUM_STREAM_BYTES_PER_S);
        let late_threshold = self.client.budgets.lock().get_late_threshold();
        let late_timer = sleep(late_threshold + transfer_time);
        tokio::pin!(late_timer);
        let mut has_late_duplicate = false;
        let queue_threshold = self.client.budgets.lock().get_queue_threshold();
        let queue_timer = sleep(queue_threshold + transfer_time);
        tokio::pin!(queue_timer);
        let mut is_queued = false;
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
                // Copies only add to a queue that they all wait in.
                () = &mut queue_timer, if !is_queued && attempts.len() > 1 => {
                    is_queued = true;
                    self.client.budgets.lock().record_queue();
                }
                () = &mut late_timer, if !has_late_duplicate => {
                    let permit = self.acquire_duplicate(Budgets::take_late_duplicate);
                    has_late_duplicate = permit.is_some();
                    late_timer.as_mut().reset(Instant::now() + late_threshold / 2);
                    if attempts.len() == 1 {
                        queue_timer.as_mut().reset(Instant::now() + queue_threshold + transfer_time);
                    }
                    attempts.extend(permit.map(start_attempt));
                }
            }
        }
    }

    /// A tenant's first small reads get a third copy. In a failover they are the serial round
    /// trips of its first request: the log slot, the manifest and each level of missing pages.
    fn count_immediate_duplicates(&self) -> usize {
        let has_third_copy = self.priority == Priority::Urgent
            && self.operation == Operation::Get
            && self.size <= SMALL_REQUEST_BYTES
            && self.client.budgets.lock().take_third_copy(self.flow);
        self.priority.count_immediate_duplicates() + usize::from(has_third_copy)
    }

    fn acquire_duplicate(&self, take_token: impl FnOnce(&mut Budgets) -> bool) -> Option<Permit> {
        // The slower copy of an unconditional write could undo the caller's next write.
        if matches!(
            self.operation,
            Operation::Put | Operation::Delete | Operation::BulkDelete
        ) || self.client.tuning.duplicates_disabled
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

    fn get_timeout(&self) -> Duration {
        if self.priority.is_foreground() {
            FOREGROUND_TIMEOUT
        } else {
            BACKGROUND_TIMEOUT
        }
    }

    fn report_timeout(&self, started_at: Instant, cause: Option<String>) -> StoreError {
        self.increment_counter("pagefill_store_timeouts_total", 1);
        StoreError::Unavailable {
            key: self.key.clone(),
            elapsed: started_at.elapsed(),
            cause: (self.operation).describe_failure(cause.as_deref().unwrap_or("timeout")),
        }
    }

    pub fn get_transfer_allowance(&self) -> Duration {
        Duration::from_secs_f64(self.size as f64 / MINIMUM_BYTES_PER_S)
    }

    fn reject(&self, cause: String) -> StoreError {
        let key = self.key.clone();
        let cause = self.operation.describe_failure(&cause);
        StoreError::Rejected { key, cause }
    }

    pub fn increment_counter(&self, name: &'static str, count: u64) {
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
