//! Tells a store that this process cannot reach from one that is slow. See `journal/store-overload.md`.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    Priority, Store, StoreError, Version,
    expiring_map::ExpiringMap,
    request::{Operation, Request, compute_flow_id},
    store::select_put_mode,
};

const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that throttles most requests can fail all of one process's for seconds by chance.
const THROTTLED_READ_TIMEOUT: Duration = Duration::from_secs(15);
/// The store is down once it has failed every request for this long, or has answered none for the
/// longer time. Silence alone cannot tell an outage from a store that answers late.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(8);
/// A write that the store refuses is retried well within this time.
const WRITE_FAILURE_LIFETIME: Duration = Duration::from_secs(3);

pub(crate) struct Reachability {
    /// When a request of any kind last succeeded, or received a part of its reply.
    answered_at: Instant,
    /// When the first and the last attempt since then failed, other than by throttling.
    failure_times: Option<Range<Instant>>,
    /// When a read or a listing last succeeded.
    read_at: Instant,
    /// When a write last succeeded, unless one has failed since.
    written_at: Option<Instant>,
    is_throttled: bool,
    /// When the first GET since the last successful one was requested.
    get_requested_at: Option<Instant>,
    /// By flow id: since when the tenant's writes have kept failing, with no success.
    write_failure_starts: ExpiringMap<Instant>,
}

impl Reachability {
    pub fn new() -> Self {
        Self {
            answered_at: Instant::now(),
            failure_times: None,
            read_at: Instant::now(),
            written_at: None,
            is_throttled: false,
            get_requested_at: None,
            write_failure_starts: ExpiringMap::new(WRITE_FAILURE_LIFETIME),
        }
    }

    pub fn record_request(&mut self, operation: Operation) {
        if operation == Operation::Get {
            self.get_requested_at.get_or_insert_with(Instant::now);
        }
    }

    /// Records a part of a large reply, behind which every other reply may be waiting.
    pub fn record_progress(&mut self) {
        self.answered_at = Instant::now();
    }

    pub fn record_success(&mut self, operation: Operation, flow_id: u64) {
        (self.answered_at, self.failure_times) = (Instant::now(), None);
        match operation {
            Operation::Get | Operation::List => {
                (self.read_at, self.is_throttled) = (Instant::now(), false);
                self.get_requested_at
                    .take_if(|_| operation == Operation::Get);
            }
            Operation::Put | Operation::ConditionalPut => {
                self.write_failure_starts.remove(flow_id);
                self.written_at = Some(Instant::now());
            }
            Operation::Delete | Operation::BulkDelete => {}
        }
    }

    /// Records an attempt that ended in an error of any kind. One that is only late is not passed here.
    pub fn record_failed_attempt(&mut self, operation: Operation, flow_id: u64) {
        if operation.is_put() {
            self.written_at = None;
            let start = self.write_failure_starts.remove(flow_id);
            (self.write_failure_starts).insert(flow_id, start.unwrap_or_else(Instant::now));
        }
    }

    pub fn record_failure(&mut self) {
        let now = Instant::now();
        self.failure_times.get_or_insert(now..now).end = now;
    }

    pub fn record_throttle(&mut self) {
        self.is_throttled = true;
    }
}

impl Store {
    /// Returns whether no read has succeeded for seconds, however slowly. The caller keeps sending some.
    pub fn is_unreachable(&self) -> bool {
        let reachability = self.client.reachability.lock();
        reachability.read_at.elapsed()
            >= match reachability.is_throttled {
                true => THROTTLED_READ_TIMEOUT,
                false => READ_TIMEOUT,
            }
    }

    /// Returns whether the store has an outage, or refuses all writes to the tenant of `key`. Uploads
    /// that time out while it answers other requests are merely slow. The caller keeps sending requests.
    pub fn is_down(&self, key: &str) -> bool {
        let reachability = self.client.reachability.lock();
        reachability.answered_at.elapsed() >= SILENCE_TIMEOUT
            || (reachability.write_failure_starts.get(compute_flow_id(key)))
                .is_some_and(|start| start.elapsed() >= SILENCE_TIMEOUT)
            || (reachability.failure_times.as_ref())
                .is_some_and(|times| times.end - times.start >= FAILURE_TIMEOUT)
    }

    /// Returns whether a write has succeeded less than `age` ago, and none has failed since.
    pub fn has_written_within(&self, age: Duration) -> bool {
        (self.client.reachability.lock().written_at).is_some_and(|time| time.elapsed() < age)
    }

    /// Returns the time within which nearly all small reads have been answered lately.
    pub fn get_late_read_threshold(&self) -> Duration {
        self.client.hedging.lock().get_late_threshold(false)
    }

    /// Returns whether GETs have been requested for seconds, and none has succeeded.
    pub fn has_unanswered_gets(&self) -> bool {
        let reachability = self.client.reachability.lock();
        !reachability.is_throttled
            && (reachability.get_requested_at).is_some_and(|time| time.elapsed() >= READ_TIMEOUT)
    }

    /// Returns whether a request has just been throttled, or has been late on several connections.
    pub fn is_overloaded(&self) -> bool {
        self.client.hedging.lock().is_suspended()
    }

    /// Returns once the store has answered a write to `key`. Its condition is false, so it changes nothing.
    pub async fn probe_write(&self, key: &str) -> Result<(), StoreError> {
        let operation = Operation::ConditionalPut;
        Request::new(&self.client, operation, key, 0, Priority::Commit)?
            .execute(|attempt| async move {
                let mode = select_put_mode(Some(&Version("\"probe\"".to_owned())));
                attempt.write_object(Bytes::new(), mode).await.map(drop)
            })
            .await
    }
}
