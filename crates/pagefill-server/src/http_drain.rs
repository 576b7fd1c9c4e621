//! Finds a moment at which the listener can close without interrupting a transaction over HTTP.
//!
//! A client whose connection is refused cannot end its transaction, which then holds the tenant's
//! write lock until it expires. So the listener stays open while this server knows of one. The
//! response that ends a transaction is held until the closure, so that its client begins no other.
//!
//! If no such moment comes in `TRANSACTION_TIMEOUT`, and clients stay on this server, every such
//! response is held, and each transaction that was requested so far still gets its time.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagefill_cluster::Baton;
use pagefill_format::TenantName;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::ApiError;
use crate::listener::SHUTDOWN_DELAY;

/// The time that a transaction gets. One that is idle for this long has expired or uses another server.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A client begins its next transaction within this time after a response.
const REACTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait for the last transactions: their request, 8 s for the write lock, and their time.
const LAST_TRANSACTIONS_TIMEOUT: Duration = Duration::from_secs(14);
/// A transaction that is idle for this long may be waiting for a held response.
const IDLE_THRESHOLD: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
struct TransactionOrigin {
    /// When this server answered its first request.
    begun_at: Instant,
    /// Whether all of its requests came to this server.
    has_affinity: bool,
    /// Whether it was requested too late for the drain to wait for it.
    is_late: bool,
}

struct Transaction {
    tenant: TenantName,
    origin: TransactionOrigin,
    answered_at: Instant,
    /// When its idle timeout was restarted, because a response was held.
    extended_at: Option<Instant>,
    /// Each of its requests in flight holds a strong reference.
    requests: Arc<()>,
}

impl Transaction {
    fn is_recent(&self) -> bool {
        self.extended_at.unwrap_or(self.answered_at).elapsed() < TRANSACTION_TIMEOUT
    }

    fn is_waiting_for_client(&self) -> bool {
        self.is_recent() && Arc::strong_count(&self.requests) == 1
    }

    fn is_idle(&self) -> bool {
        self.is_waiting_for_client() && self.answered_at.elapsed() >= IDLE_THRESHOLD
    }

    fn has_time_left(&self) -> bool {
        let started_at = self.extended_at.unwrap_or(self.origin.begun_at);
        !self.origin.is_late && started_at.elapsed() < TRANSACTION_TIMEOUT
    }
}

pub(crate) struct HttpDrain {
    /// Once cancelled, each connection closes after its request.
    pub started: CancellationToken,
    pub listener_closed: CancellationToken,
    /// The start of the wait for the last transactions.
    overdue_at: OnceLock<Instant>,
    /// Whether another server's transaction has continued here during the drain.
    has_load_balancer: AtomicBool,
    /// Releases the responses that are held at that moment.
    release: Notify,
    /// When the first response was held since the last release.
    held_since: Mutex<Option<Instant>>,
    /// Keyed by the latest baton that this server has returned.
    transactions: Mutex<HashMap<String, Transaction>>,
    /// Each `TrackedRequest` that may begin or continue a transaction holds a strong reference.
    requests: Arc<()>,
    /// Like `requests`, for those that may begin a transaction which is not late.
    early_begins: Arc<()>,
}

pub(crate) struct TrackedRequest<'a> {
    drain: &'a HttpDrain,
    tenant: &'a TenantName,
    /// The request's baton, if that has a transaction.
    baton: Option<String>,
    /// Whether it arrived during the drain, while each open transaction had a request in flight.
    /// One without a request might have the same client, which a held response would delay.
    may_hold_response: bool,
    is_late: bool,
    references: [Option<Arc<()>>; 3],
}

impl HttpDrain {
    pub fn new(shutdown: &CancellationToken) -> Self {
        Self {
            started: shutdown.child_token(),
            listener_closed: CancellationToken::new(),
            overdue_at: OnceLock::new(),
            has_load_balancer: false.into(),
            release: Notify::new(),
            held_since: Mutex::default(),
            transactions: Mutex::default(),
            requests: Arc::default(),
            early_begins: Arc::default(),
        }
    }

    pub fn track_request<'a>(
        &'a self,
        tenant: &'a TenantName,
        baton: Option<&str>,
        closes_stream: bool,
    ) -> TrackedRequest<'a> {
        let baton = baton.filter(|baton| Baton::has_transaction(baton));
        let transaction_reference =
            baton.and_then(|baton| Some(self.transactions.lock().get(baton)?.requests.clone()));
        let may_hold_response = self.started.is_cancelled()
            && !(self.transactions.lock().values()).any(Transaction::is_waiting_for_client);
        let is_late = (self.overdue_at.get()).is_some_and(|time| time.elapsed() > REACTION_TIMEOUT);
        let may_begin = baton.is_none() && !closes_stream;
        TrackedRequest {
            drain: self,
            tenant,
            may_hold_response,
            is_late,
            baton: baton.map(str::to_owned),
            references: [
                (baton.is_some() || may_begin).then(|| self.requests.clone()),
                (may_begin && !is_late).then(|| self.early_begins.clone()),
                transaction_reference,
            ],
        }
    }

    /// Starts the drain, and returns when the listener may close. `extend_transaction` restarts the
    /// idle timeout of a baton's transaction.
    pub async fn wait_for_transactions(&self, extend_transaction: impl Fn(&TenantName, &str)) {
        self.started.cancel();
        let started_at = Instant::now();
        let wait_for_all = async {
            // Until idle connections have closed, a transaction can begin without the listener.
            while started_at.elapsed() < 2 * SHUTDOWN_DELAY || self.has_transaction() {
                if self.transactions.lock().values().any(Transaction::is_idle) {
                    self.extend_delayed_transactions(&extend_transaction);
                    self.release.notify_waiters();
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let wait_for_last = async {
            let overdue_at = self.overdue_at.get_or_init(Instant::now);
            while !self.has_load_balancer.load(Relaxed)
                && self.has_transaction()
                && (overdue_at.elapsed() <= REACTION_TIMEOUT || self.has_early_transaction())
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(TRANSACTION_TIMEOUT, wait_for_all).await.is_err() {
            _ = timeout(LAST_TRANSACTIONS_TIMEOUT, wait_for_last).await;
        }
        self.extend_delayed_transactions(&extend_transaction);
    }

    fn has_held_response(&self) -> bool {
        self.held_since.lock().is_some()
    }

    /// Makes up for the time that the clients of open transactions may have waited for held responses.
    /// Each baton is extended once, as it may be abandoned.
    fn extend_delayed_transactions(&self, extend_transaction: impl Fn(&TenantName, &str)) {
        let Some(held_since) = self.held_since.lock().take() else {
            return;
        };
        for (baton, transaction) in self.transactions.lock().iter_mut() {
            // No response was held for one that was idle before the hold began.
            let was_delayed = held_since < transaction.answered_at + IDLE_THRESHOLD;
            if transaction.is_waiting_for_client()
                && transaction.extended_at.is_none()
                && was_delayed
            {
                transaction.extended_at = Some(Instant::now());
                extend_transaction(&transaction.tenant, baton);
            }
        }
    }

    fn has_transaction(&self) -> bool {
        let transactions = self.transactions.lock();
        Arc::strong_count(&self.requests) > 1 || transactions.values().any(Transaction::is_recent)
    }

    /// Returns whether a transaction that is not late may still end. A release would let clients
    /// begin further ones, so one that may be waiting for a held response does not count.
    fn has_early_transaction(&self) -> bool {
        let may_end = |transaction: &Transaction| {
            transaction.has_time_left() && !(transaction.is_idle() && self.has_held_response())
        };
        let transactions = self.transactions.lock();
        Arc::strong_count(&self.early_begins) > 1 || transactions.values().any(may_end)
    }

    fn insert_transaction(&self, tenant: &TenantName, baton: &str, origin: TransactionOrigin) {
        let mut transactions = self.transactions.lock();
        // Nothing else removes those that ended on another server.
        if transactions.len() == transactions.capacity() {
            transactions.retain(|_, transaction| transaction.is_recent());
            let recent_count = transactions.len();
            transactions.reserve(recent_count);
        }
        let transaction = Transaction {
            tenant: tenant.clone(),
            origin,
            answered_at: Instant::now(),
            extended_at: None,
            requests: Arc::default(),
        };
        transactions.insert(baton.to_owned(), transaction);
    }
}

impl TrackedRequest<'_> {
    /// Records the response's baton or the request's error, and returns when that may be sent.
    pub async fn finish_request(self, result: Result<Option<&str>, &ApiError>) {
        let next_baton = match result {
            Ok(baton) => baton.filter(|baton| Baton::has_transaction(baton)),
            Err(error) if error.code == "STREAM_EXPIRED" => None,
            // The transaction may still be open.
            Err(_) => return,
        };
        let drain = self.drain;
        if self.baton.is_none() && next_baton.is_none() {
            return;
        }
        let previous = (self.baton.as_ref()).and_then(|baton| {
            drain
                .transactions
                .lock()
                .get(baton)
                .map(|transaction| transaction.origin)
        });
        let origin = previous.unwrap_or_else(|| TransactionOrigin {
            begun_at: Instant::now(),
            has_affinity: self.baton.is_none(),
            is_late: self.is_late,
        });
        if !origin.has_affinity && result.is_ok() && drain.started.is_cancelled() {
            drain.has_load_balancer.store(true, Relaxed);
        }
        // The drain must see one of the two batons at every moment.
        if let Some(baton) = next_baton {
            drain.insert_transaction(self.tenant, baton, origin);
        }
        if let Some(baton) = self.baton.filter(|baton| Some(&**baton) != next_baton) {
            drain.transactions.lock().remove(&baton);
        }
        drop(self.references);
        // A client that has used another server can end its next transaction there.
        if next_baton.is_none()
            && origin.has_affinity
            && (self.may_hold_response || drain.overdue_at.get().is_some())
        {
            let release = drain.release.notified();
            drain.held_since.lock().get_or_insert_with(Instant::now);
            drain.listener_closed.run_until_cancelled(release).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use futures::future::join_all;
    use pagefill_cluster::TransactionState;
    use pagefill_format::{Epoch, RequestId};

    use super::*;

    static TENANT: LazyLock<TenantName> = LazyLock::new(|| "acme".parse().unwrap());

    /// Answers `request` with a unique baton that has a transaction, and returns that baton.
    async fn finish_begin(request: TrackedRequest<'_>) -> String {
        let baton = Baton {
            stream: Some((Epoch::default(), RequestId::generate())),
            transaction: TransactionState::Open,
            ..Baton::default()
        }
        .encode();
        request.finish_request(Ok(Some(&baton))).await;
        baton
    }

    #[tokio::test(start_paused = true)]
    async fn request_that_queues_for_the_write_lock_does_not_release_a_held_response() {
        let drain = HttpDrain::new(&CancellationToken::new());
        let first_baton = finish_begin(drain.track_request(&TENANT, None, false)).await;
        let second_baton = finish_begin(drain.track_request(&TENANT, None, false)).await;
        let queued_write = drain.track_request(&TENANT, Some(&second_baton), true);
        let commit_first = async {
            drain.started.cancelled().await;
            let commit = drain.track_request(&TENANT, Some(&first_baton), true);
            commit.finish_request(Ok(None)).await;
            assert!(drain.listener_closed.is_cancelled());
        };
        let commit_second = async {
            sleep(Duration::from_secs(3)).await;
            queued_write.finish_request(Ok(None)).await;
        };
        let close_listener = async {
            drain.wait_for_transactions(|_, _| {}).await;
            drain.listener_closed.cancel();
        };
        tokio::join!(commit_first, commit_second, close_listener);
    }

    #[tokio::test(start_paused = true)]
    async fn each_held_response_is_released_when_a_later_transaction_is_idle() {
        let drain = HttpDrain::new(&CancellationToken::new());
        let mut baton = finish_begin(drain.track_request(&TENANT, None, false)).await;
        let queued_begins = [(); 2].map(|()| drain.track_request(&TENANT, None, false));
        let commit_transactions = async {
            drain.started.cancelled().await;
            for (index, begin) in queued_begins.into_iter().enumerate() {
                let started_at = Instant::now();
                let commit = drain.track_request(&TENANT, Some(&baton), true);
                baton = finish_begin(begin).await;
                commit.finish_request(Ok(None)).await;
                let hold_ms = started_at.elapsed().as_millis();
                assert!(
                    (2000..2010).contains(&hold_ms),
                    "expected COMMIT {index} to be held for 2000 ms, got {hold_ms} ms"
                );
            }
        };
        let close_listener = async {
            drain.wait_for_transactions(|_, _| {}).await;
            drain.listener_closed.cancel();
        };
        tokio::join!(commit_transactions, close_listener);
    }

    /// Returns how long the drain has taken.
    async fn close_listener(drain: &HttpDrain) -> Duration {
        let started_at = Instant::now();
        drain.wait_for_transactions(|_, _| {}).await;
        drain.listener_closed.cancel();
        started_at.elapsed()
    }

    /// Runs transactions of `duration` under `write_lock` until the listener closes, which must be between two.
    async fn run_writer(
        drain: &HttpDrain,
        write_lock: &tokio::sync::Mutex<()>,
        duration: Duration,
    ) {
        while !drain.listener_closed.is_cancelled() {
            let begin = drain.track_request(&TENANT, None, false);
            let guard = write_lock.lock().await;
            let baton = finish_begin(begin).await;
            sleep(duration).await;
            assert!(!drain.listener_closed.is_cancelled());
            let commit = drain.track_request(&TENANT, Some(&baton), true);
            drop(guard);
            commit.finish_request(Ok(None)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_queued_transaction_gets_its_time() {
        let (drain, write_lock) = (
            HttpDrain::new(&CancellationToken::new()),
            Default::default(),
        );
        let writers = (0..5).map(|_| run_writer(&drain, &write_lock, Duration::from_millis(1600)));
        let (_, duration) = tokio::join!(join_all(writers), close_listener(&drain));
        assert_eq!(duration.as_secs(), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn writers_end_although_a_read_transaction_is_always_open() {
        let (drain, write_lock) = (
            HttpDrain::new(&CancellationToken::new()),
            Default::default(),
        );
        let writers = (0..4).map(|_| run_writer(&drain, &write_lock, Duration::from_millis(150)));
        let run_reader = async {
            let mut previous = finish_begin(drain.track_request(&TENANT, None, false)).await;
            while !drain.listener_closed.is_cancelled() {
                let next = finish_begin(drain.track_request(&TENANT, None, false)).await;
                let commit = drain.track_request(&TENANT, Some(&previous), true);
                commit.finish_request(Ok(None)).await;
                previous = next;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (.., duration) = tokio::join!(join_all(writers), run_reader, close_listener(&drain));
        assert_eq!(duration.as_secs(), 7);
    }

    #[tokio::test(start_paused = true)]
    async fn transaction_that_waits_for_a_held_response_is_extended_once() {
        let drain = HttpDrain::new(&CancellationToken::new());
        let outer = finish_begin(drain.track_request(&TENANT, None, false)).await;
        let inner = finish_begin(drain.track_request(&TENANT, None, false)).await;
        let extended_batons = Mutex::new(Vec::new());
        let run_client = async {
            drain.started.cancelled().await;
            let query = drain.track_request(&TENANT, Some(&outer), false);
            let commit = drain.track_request(&TENANT, Some(&inner), true);
            let (outer, ()) = tokio::join!(finish_begin(query), commit.finish_request(Ok(None)));
            sleep(Duration::from_millis(4500)).await;
            assert!(!drain.listener_closed.is_cancelled());
            let commit = drain.track_request(&TENANT, Some(&outer), true);
            commit.finish_request(Ok(None)).await;
            outer
        };
        let close_listener = async {
            let extend =
                |_: &TenantName, baton: &str| extended_batons.lock().push(baton.to_owned());
            drain.wait_for_transactions(extend).await;
            drain.listener_closed.cancel();
        };
        let (outer, ()) = tokio::join!(run_client, close_listener);
        assert_eq!(*extended_batons.lock(), [outer]);
    }
}
