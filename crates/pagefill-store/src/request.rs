//! The execution of one call: admission, hedges, retries and the timeout.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use metrics::counter;
use object_store::path::Path;
use pagefill_runtime::RetryPolicy;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Priority, StoreError,
    attempt::Attempt,
    cancellation::find_sent_flag,
    client::{Client, UploadSample},
    error::Failure,
    hedging::OVERLOAD_LATENCY,
    scheduler::{Lane, Permit, SMALL_REQUEST_BYTES, Waiter},
};

const FOREGROUND_TIMEOUT: Duration = Duration::from_secs(10);
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// A miss waits this long behind its tenant's slow reads. With less, a large query could never finish.
const SLOW_PATH_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout grows by the time that a request's bytes take at this rate.
const MINIMUM_BYTES_PER_S: f64 = 1e6;
/// The time that a request's bytes take at this rate does not count as its latency.
const TYPICAL_BYTES_PER_S: f64 = 10e6;
/// The time without progress after which a request of any kind is sent again.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between late hedges doubles up to this.
const MAXIMUM_HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// After this many failed attempts, a slow link no longer extends a call's timeout.
const MAXIMUM_SLOW_FAILURE_COUNT: u32 = 3;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
/// Bounds the delay after an outage. A call keeps its permit during a backoff, so the lanes'
/// connection limits bound the rate of retries.
const MAXIMUM_BACKOFF: Duration = Duration::from_millis(300);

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
    pub fn is_put(self) -> bool {
        matches!(self, Self::Put | Self::ConditionalPut)
    }

    /// Prefixes `cause` with the name of the operation in the S3 API.
    pub fn describe_failure(self, cause: &str) -> String {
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

fn compute_transfer_allowance(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MINIMUM_BYTES_PER_S)
}

/// Identifies the tenant that is charged for a request for `key`.
pub(crate) fn compute_flow_id(key: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    (key.split('/').take(2)).for_each(|segment| segment.hash(&mut hasher));
    hasher.finish()
}

/// One call of the API, or one part of a divided read.
pub(crate) struct Request {
    pub client: Arc<Client>,
    key: String,
    pub path: Path,
    pub operation: Operation,
    pub priority: Priority,
    /// Bytes to transfer, or zero if unknown.
    size: u64,
    pub lane: Lane,
    flow_id: u64,
    created_at: Instant,
    /// When an attempt last received a part of its reply.
    pub progressed_at: Mutex<Instant>,
    /// The most bytes of the body that any one attempt has received, and when it had them.
    pub longest_body: Mutex<Option<(u64, Instant)>>,
    pub is_finished: AtomicBool,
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
        client.reachability.lock().record_request(operation);
        let lane_priority = match priority {
            Priority::Bulk if client.tuning.is_link_shared => Priority::Maintenance,
            _ => priority,
        };
        Ok(Arc::new(Self {
            client: client.clone(),
            key: key.to_owned(),
            path: client.parse_path(key)?,
            operation,
            priority,
            size,
            lane: Lane::select(lane_priority, operation, size),
            flow_id: compute_flow_id(key),
            created_at: Instant::now(),
            progressed_at: Mutex::new(Instant::now()),
            longest_body: Mutex::default(),
            is_finished: AtomicBool::new(false),
            large_reply_started: Notify::new(),
        }))
    }

    /// Returns the request for a part of this read.
    pub fn create_part(&self, size: u64) -> Result<Arc<Self>, StoreError> {
        Self::new(&self.client, self.operation, &self.key, size, self.priority)
    }

    pub fn enqueue(&self, size: u64) -> Waiter {
        (self.client.scheduler).enqueue_request(self.lane, self.flow_id, size)
    }

    /// Returns when the call fails if no request succeeds from now on.
    ///
    /// Time in the queue counts only while the store, or the tenant's part of it, answers nothing.
    /// A caller that timed out behind other requests would retry, and lengthen the same queue.
    fn compute_deadline(&self) -> Instant {
        let outage_start = (self.client.outage.lock().as_ref()).map(|outage| outage.started_at);
        let stall_start = (self.client.scheduler).find_stall_start(self.lane, self.flow_id);
        let start = outage_start.into_iter().chain(stall_start).min();
        start.map_or_else(Instant::now, |start| start.max(self.created_at)) + self.get_timeout()
    }

    fn get_timeout(&self) -> Duration {
        match self.priority.is_foreground() {
            true => FOREGROUND_TIMEOUT,
            false => BACKGROUND_TIMEOUT,
        }
    }

    /// Waits until `waiter` is admitted for `size` bytes or, if `is_divisible`, for a part of them.
    pub async fn acquire_permit(
        &self,
        waiter: &Waiter,
        size: u64,
        is_divisible: bool,
    ) -> Result<Permit, StoreError> {
        let permit = self.wait_for_permit(waiter, size, is_divisible).await;
        permit.ok_or_else(|| self.report_timeout(None))
    }

    /// Like `acquire_permit`, but returns `None` at the timeout.
    async fn wait_for_permit(
        &self,
        waiter: &Waiter,
        size: u64,
        is_divisible: bool,
    ) -> Option<Permit> {
        loop {
            let mut deadline = self.compute_deadline();
            // Misses that arrive faster than a slow path serves them would wait without bound.
            // A read of a whole object belongs to an open or a probe, which has no other way to finish.
            if self.lane == Lane::Read
                && self.size > 0
                && self.client.scheduler.is_flow_slow(self.lane, self.flow_id)
            {
                deadline = deadline.min(self.created_at + SLOW_PATH_QUEUE_TIMEOUT);
            }
            if deadline <= Instant::now() {
                return None;
            }
            if let Ok(permit) =
                timeout_at(deadline, waiter.acquire_permit(size, is_divisible)).await
            {
                return Some(permit);
            }
        }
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

    /// Waits for admission, and runs `send` until an attempt succeeds or the timeout expires.
    pub async fn execute<T, F>(
        self: Arc<Self>,
        send: impl Fn(Attempt) -> F + Send + Sync + 'static,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        self.execute_with_permit(None, send).await
    }

    /// Like `execute`, but skips the queue if `permit` is set.
    pub async fn execute_with_permit<T, F>(
        self: Arc<Self>,
        permit: Option<Permit>,
        send: impl Fn(Attempt) -> F + Send + Sync + 'static,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let (request, has_sent) = (self.clone(), find_sent_flag());
        let work = async move {
            let permit = match permit {
                Some(permit) => permit,
                None => {
                    let waiter = request.enqueue(request.size);
                    request.acquire_permit(&waiter, request.size, false).await?
                }
            };
            has_sent.inspect(|flag| flag.store(true, Relaxed));
            request.race_attempts(Arc::new(permit), send).await
        };
        let result = self.run_task(work).await;
        tracing::trace!(
            key = self.key,
            operation = ?self.operation,
            priority = self.priority.as_str(),
            size = self.size,
            elapsed_ms = self.created_at.elapsed().as_secs_f64() * 1000.0,
            "object store call"
        );
        result
    }

    /// Sends another attempt when all earlier ones have failed or are late, and returns the first
    /// conclusive reply. A late attempt is not abandoned, since it may only be in a long queue.
    async fn race_attempts<T, F>(
        self: &Arc<Self>,
        mut permit: Arc<Permit>,
        send: impl Fn(Attempt) -> F,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let hedging = &self.client.hedging;
        *self.progressed_at.lock() = Instant::now();
        let start_attempt = |permit: &Arc<Permit>, is_late_hedge| {
            let reply = send(Attempt {
                request: self.clone(),
                permit: Arc::downgrade(permit),
            });
            let sent_at = Instant::now();
            async move { (reply.await, is_late_hedge, sent_at) }
        };
        let mut deadline = self.compute_deadline() + self.get_transfer_allowance();
        let mut attempts = FuturesUnordered::from_iter([start_attempt(&permit, false)]);
        if self.priority == Priority::Urgent
            && self.may_hedge_early()
            && hedging.lock().allows_immediate_hedge(&permit.load)
        {
            self.increment_counter("pagefill_store_duplicates_total", 1);
            attempts.push(start_attempt(&permit, false));
        }
        // Behind a long queue every request is late, and a copy would only lengthen it.
        let queue_latency = OVERLOAD_LATENCY * u32::from(permit.load.expects_long_queue);
        let late_threshold = self.get_late_threshold(permit.load.path_latency.max(queue_latency))
            + permit.load.cpu_delay;
        let mut hedge_interval = late_threshold;
        let mut next_attempt_at = Instant::now() + hedge_interval;
        let max = match self.client.is_isolated {
            true => INITIAL_BACKOFF,
            false => MAXIMUM_BACKOFF,
        };
        let mut backoff = RetryPolicy::Exponential {
            initial: INITIAL_BACKOFF,
            max,
        }
        .start_backoff();
        let (mut last_cause, mut refused_at) = (None, None);
        let (mut started_at, mut failure_count) = (Instant::now(), 0);
        let mut peak_uplink_bytes = permit.load.bytes;
        let mut is_throttled = false;
        loop {
            let reply = tokio::select! {
                biased;
                Some(reply) = attempts.next() => Some(reply),
                () = sleep_until(next_attempt_at.min(deadline)) => None,
            };
            let now = Instant::now();
            // An object of unknown size has no allowance, and a new call would start from its first byte.
            if let Some((_, time)) = (*self.longest_body.lock())
                .filter(|(length, _)| self.size == 0 && *length > SMALL_REQUEST_BYTES)
            {
                deadline = deadline.max(time + self.get_timeout());
            }
            if reply.is_none() && now < next_attempt_at.min(deadline) {
                continue;
            }
            // These calls share their link with many others, so a repetition would only slow them.
            if reply.is_none()
                && (self.priority == Priority::Bulk || self.is_bulk_upload())
                && !attempts.is_empty()
                && failure_count < MAXIMUM_SLOW_FAILURE_COUNT
            {
                if self.is_bulk_upload() {
                    peak_uplink_bytes = peak_uplink_bytes.max(self.count_uplink_bytes());
                    let allowance = compute_transfer_allowance(peak_uplink_bytes);
                    deadline = deadline.max(started_at + self.get_timeout() + allowance);
                    // Each copy slows the others, so the intervals between hedges grow.
                    let factor = attempts.len().pow(2) as u32;
                    let late_at =
                        started_at + self.get_upload_late_threshold(peak_uplink_bytes) * factor;
                    if now < late_at {
                        next_attempt_at = late_at.min(now + STALL_TIMEOUT);
                    }
                } else {
                    deadline = deadline.max(*self.progressed_at.lock() + self.get_timeout());
                }
                if now < next_attempt_at.min(deadline) {
                    continue;
                }
            }
            match reply {
                Some((result @ (Ok(_) | Err(Failure::NotFound)), is_late_hedge, sent_at)) => {
                    self.record_success(&permit, now - sent_at, peak_uplink_bytes);
                    if !attempts.is_empty() {
                        if is_late_hedge {
                            hedging.lock().record_late_hedge_win(self.size);
                        }
                        // Cancelling an HTTP/1.1 request would close its connection.
                        if self.may_hedge_early() {
                            tokio::spawn(timeout(STALL_TIMEOUT, attempts.count()));
                        }
                    }
                    let key = &self.key;
                    return result.map_err(|_| StoreError::NotFound { key: key.clone() });
                }
                Some((Err(failure @ (Failure::Permanent(_) | Failure::NotModified)), ..)) => {
                    (self.client.reachability.lock())
                        .record_failed_attempt(self.operation, self.flow_id);
                    // A rejected hedge says nothing about a write that is still in flight.
                    if attempts.is_empty() {
                        return Err(self.reject(failure.to_string()));
                    }
                    last_cause = Some(failure.to_string());
                }
                Some((Err(failure), _, sent_at)) => {
                    is_throttled = matches!(failure, Failure::Throttled(_));
                    if now - sent_at < STALL_TIMEOUT && !is_throttled {
                        refused_at = Some(now);
                    }
                    self.record_failure(&failure, &permit);
                    failure_count += 1;
                    last_cause = Some(failure.to_string());
                    if attempts.is_empty() {
                        next_attempt_at = now + backoff.next_delay();
                    }
                }
                None if now >= deadline => {
                    if !attempts.is_empty() {
                        permit.record_timeout(self.progressed_at.lock().elapsed());
                    }
                    let error = self.report_timeout(last_cause.take());
                    if !self.client.waits_for_slow_store.load(Relaxed)
                        || refused_at.is_some_and(|time| now - time < STALL_TIMEOUT)
                    {
                        return Err(error);
                    }
                    tracing::warn!(%error, "waiting for the object store");
                    attempts.clear();
                    (deadline, next_attempt_at) = (now + self.get_timeout(), now);
                }
                // In a full lane, a throttled call would hold its permit until its timeout.
                None if attempts.is_empty()
                    && is_throttled
                    && !self.client.waits_for_slow_store.load(Relaxed)
                    && permit.is_requeue_required() =>
                {
                    let waiter = self.enqueue(self.size);
                    drop(permit);
                    permit = match self.wait_for_permit(&waiter, self.size, false).await {
                        Some(permit) => Arc::new(permit),
                        None => return Err(self.report_timeout(last_cause)),
                    };
                    is_throttled = false;
                    let latest_deadline = self.compute_deadline() + self.get_transfer_allowance();
                    deadline = latest_deadline.clamp(deadline, deadline + now.elapsed());
                    *self.progressed_at.lock() = Instant::now();
                }
                None if attempts.is_empty() && !self.client.admit_retry() => {
                    next_attempt_at = now + INITIAL_BACKOFF.mul_f64(1.0 + 4.0 * fastrand::f64());
                }
                None if attempts.is_empty() => {
                    self.increment_counter("pagefill_store_retries_total", 1);
                    attempts.push(start_attempt(&permit, false));
                    (hedge_interval, started_at) = (late_threshold, now);
                    next_attempt_at = now + hedge_interval;
                }
                None => {
                    let progressed_at = *self.progressed_at.lock();
                    if progressed_at + hedge_interval > now {
                        next_attempt_at = progressed_at + hedge_interval;
                        continue;
                    }
                    self.client.record_failure(None);
                    if now - progressed_at >= late_threshold.max(OVERLOAD_LATENCY) {
                        permit.record_stall(progressed_at);
                        permit.mark_blocked();
                    }
                    // A store can be this slow for listings while it has no queue.
                    if attempts.len() > 1
                        && now - progressed_at >= OVERLOAD_LATENCY
                        && self.operation != Operation::List
                    {
                        hedging.lock().record_overload();
                    }
                    if hedging.lock().take_late_hedge(self.size) {
                        self.increment_counter("pagefill_store_duplicates_total", 1);
                        attempts.push(start_attempt(&permit, true));
                        hedge_interval = (hedge_interval * 2)
                            .min(MAXIMUM_HEDGE_INTERVAL)
                            .max(late_threshold);
                    }
                    next_attempt_at = now + hedge_interval;
                }
            }
        }
    }

    /// Returns whether the request may be sent again before it has stalled. An unconditional write
    /// may not, because its slower copy could undo the caller's next write.
    fn may_hedge_early(&self) -> bool {
        matches!(
            self.operation,
            Operation::Get | Operation::List | Operation::ConditionalPut
        ) && self.priority.is_foreground()
            && !self.client.tuning.duplicates_disabled
    }

    fn get_late_threshold(&self, path_latency: Duration) -> Duration {
        let is_write = !matches!(self.operation, Operation::Get | Operation::List);
        let threshold = match self.may_hedge_early() {
            true => self.client.hedging.lock().get_late_threshold(is_write),
            false => STALL_TIMEOUT,
        };
        let threshold = threshold.max(2 * path_latency).min(STALL_TIMEOUT);
        // An upload reports no progress.
        threshold + self.get_transfer_allowance() / 2 * u32::from(is_write)
    }

    fn get_transfer_allowance(&self) -> Duration {
        compute_transfer_allowance(self.size)
    }

    /// Returns whether the request is a large log record or a segment of a layer.
    fn is_bulk_upload(&self) -> bool {
        self.operation.is_put() && self.size > SMALL_REQUEST_BYTES
    }

    /// Returns the bytes in flight of the lanes with which this upload shares its link.
    fn count_uplink_bytes(&self) -> u64 {
        let other_lanes = [Lane::Write, Lane::Upload].into_iter();
        (other_lanes
            .filter(|lane| *lane != self.lane)
            .chain([self.lane]))
        .map(|lane| self.client.scheduler.count_bytes_in_flight(lane))
        .sum()
    }

    /// An upload reports no progress, so it is late only if it takes twice as long as the latest
    /// one predicts, or the allowance for `uplink_bytes`, the bytes of all that share its link.
    fn get_upload_late_threshold(&self, uplink_bytes: u64) -> Duration {
        // The margin spares a link at the minimum rate a hedge, which would delay the next upload too.
        let allowance = compute_transfer_allowance(uplink_bytes);
        let allowance = allowance + (allowance / 4).min(self.get_timeout() / 2);
        let Some(last) = *self.client.last_upload.lock() else {
            return allowance;
        };
        let ratio = (self.size as f64 / last.size as f64)
            .max(uplink_bytes as f64 / last.uplink_bytes as f64);
        last.transfer_time.mul_f64(2.0 * ratio).min(allowance)
    }

    fn record_success(&self, permit: &Permit, attempt_duration: Duration, uplink_bytes: u64) {
        *self.client.outage.lock() = None;
        self.is_finished.store(true, Relaxed);
        if self.is_bulk_upload() {
            let latency = self.client.hedging.lock().get_late_threshold(true);
            *self.client.last_upload.lock() = Some(UploadSample {
                transfer_time: attempt_duration.saturating_sub(latency),
                size: self.size,
                uplink_bytes: uplink_bytes.max(self.size),
            });
        }
        (self.client.reachability.lock()).record_success(self.operation, self.flow_id);
        let transfer_time = Duration::from_secs_f64(self.size as f64 / TYPICAL_BYTES_PER_S);
        permit.record_reply(attempt_duration.saturating_sub(transfer_time));
    }

    fn record_failure(&self, failure: &Failure, permit: &Permit) {
        let cause = failure.to_string();
        tracing::debug!(key = self.key, cause, "object store request failed");
        self.client.record_failure(Some(cause));
        (self.client.reachability.lock()).record_failed_attempt(self.operation, self.flow_id);
        if let Failure::Throttled(_) = failure {
            self.increment_counter("pagefill_store_throttled_total", 1);
            self.client.hedging.lock().record_throttle();
            self.client.reachability.lock().record_throttle();
            permit.record_throttle(self.operation == Operation::Get);
        } else {
            self.client.reachability.lock().record_failure();
        }
        permit.mark_blocked();
    }

    fn report_timeout(&self, cause: Option<String>) -> StoreError {
        self.increment_counter("pagefill_store_timeouts_total", 1);
        let cause = cause.or_else(|| self.client.outage.lock().as_ref()?.latest_cause.clone());
        StoreError::Unavailable {
            key: self.key.clone(),
            elapsed: self.created_at.elapsed(),
            cause: (self.operation).describe_failure(cause.as_deref().unwrap_or("no reply")),
        }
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
