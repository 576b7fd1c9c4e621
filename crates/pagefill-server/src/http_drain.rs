//! Finds a moment at which the listener can close without interrupting a transaction over HTTP.
//!
//! A client whose connection is refused cannot end its transaction, which then holds the tenant's
//! write lock until it expires. So the listener stays open while this server knows of one. The
//! response that ends the only one is held until the closure, so that its client begins no other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use pagefill_cluster::Baton;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::ApiError;
use crate::listener::SHUTDOWN_DELAY;

/// Bounds the drain. A transaction that is idle for this long has expired or uses another server.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A transaction that is idle for this long may be waiting for a held response.
const IDLE_THRESHOLD: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

struct Transaction {
    answered_at: Instant,
    /// Whether all of its requests came to this server.
    has_affinity: bool,
    /// Each of its requests in flight holds a strong reference.
    requests: Arc<()>,
}

impl Transaction {
    fn is_recent(&self) -> bool {
        self.answered_at.elapsed() < TRANSACTION_TIMEOUT
    }

    fn is_waiting_for_client(&self) -> bool {
        self.is_recent() && Arc::strong_count(&self.requests) == 1
    }

    fn is_idle(&self) -> bool {
        self.is_waiting_for_client() && self.answered_at.elapsed() >= IDLE_THRESHOLD
    }
}

pub(crate) struct HttpDrain {
    /// Once cancelled, each connection closes after its request.
    pub started: CancellationToken,
    pub listener_closed: CancellationToken,
    /// Releases the responses that are held at that moment.
    release: Notify,
    /// Keyed by the latest baton that this server has returned.
    transactions: Mutex<HashMap<String, Transaction>>,
    /// Each `TrackedRequest` that may begin or continue a transaction holds a strong reference.
    requests: Arc<()>,
}

pub(crate) struct TrackedRequest<'a> {
    drain: &'a HttpDrain,
    /// The request's baton, if that has a transaction.
    baton: Option<String>,
    /// Whether it arrived during the drain, while each open transaction had a request in flight.
    /// One without a request might have the same client, and expire while the response is held.
    may_hold_response: bool,
    reference: Option<Arc<()>>,
    _transaction_reference: Option<Arc<()>>,
}

impl HttpDrain {
    pub fn new(shutdown: &CancellationToken) -> Self {
        Self {
            started: shutdown.child_token(),
            listener_closed: CancellationToken::new(),
            release: Notify::new(),
            transactions: Mutex::default(),
            requests: Arc::default(),
        }
    }

    pub fn track_request(&self, baton: Option<&str>, closes_stream: bool) -> TrackedRequest<'_> {
        let baton = baton.filter(|baton| Baton::has_transaction(baton));
        let transaction_reference =
            baton.and_then(|baton| Some(self.transactions.lock().get(baton)?.requests.clone()));
        let may_hold_response = self.started.is_cancelled()
            && !(self.transactions.lock().values()).any(Transaction::is_waiting_for_client);
        TrackedRequest {
            drain: self,
            may_hold_response,
            baton: baton.map(str::to_owned),
            reference: (baton.is_some() || !closes_stream).then(|| self.requests.clone()),
            _transaction_reference: transaction_reference,
        }
    }

    /// Starts the drain, and returns once no transaction is open, or after `TRANSACTION_TIMEOUT`.
    pub async fn wait_for_transactions(&self) {
        self.started.cancel();
        let started_at = Instant::now();
        let wait = async {
            // Until idle connections have closed, a transaction can begin without the listener.
            while started_at.elapsed() < 2 * SHUTDOWN_DELAY || self.has_transaction() {
                if self.transactions.lock().values().any(Transaction::is_idle) {
                    self.release.notify_waiters();
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        _ = timeout(TRANSACTION_TIMEOUT, wait).await;
    }

    fn has_transaction(&self) -> bool {
        let transactions = self.transactions.lock();
        Arc::strong_count(&self.requests) > 1 || transactions.values().any(Transaction::is_recent)
    }

    fn insert_transaction(&self, baton: &str, has_affinity: bool) {
        let mut transactions = self.transactions.lock();
        // Nothing else removes those that ended on another server.
        if transactions.len() == transactions.capacity() {
            transactions.retain(|_, transaction| transaction.is_recent());
            let recent_count = transactions.len();
            transactions.reserve(recent_count);
        }
        let transaction = Transaction {
            answered_at: Instant::now(),
            has_affinity,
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
        let has_affinity = self.baton.map(|baton| {
            let transaction = drain.transactions.lock().remove(&baton);
            transaction.is_some_and(|transaction| transaction.has_affinity)
        });
        if let Some(baton) = next_baton {
            return drain.insert_transaction(baton, has_affinity.unwrap_or(true));
        }
        drop(self.reference);
        // A client that has used another server can end its next transaction there.
        if has_affinity == Some(true) && self.may_hold_response {
            let release = drain.release.notified();
            drain.listener_closed.run_until_cancelled(release).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefill_cluster::TransactionState;
    use pagefill_format::{Epoch, RequestId};

    use super::*;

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
        let first_baton = finish_begin(drain.track_request(None, false)).await;
        let second_baton = finish_begin(drain.track_request(None, false)).await;
        let queued_write = drain.track_request(Some(&second_baton), true);
        let commit_first = async {
            drain.started.cancelled().await;
            let commit = drain.track_request(Some(&first_baton), true);
            commit.finish_request(Ok(None)).await;
            assert!(drain.listener_closed.is_cancelled());
        };
        let commit_second = async {
            sleep(Duration::from_secs(3)).await;
            queued_write.finish_request(Ok(None)).await;
        };
        let close_listener = async {
            drain.wait_for_transactions().await;
            drain.listener_closed.cancel();
        };
        tokio::join!(commit_first, commit_second, close_listener);
    }

    #[tokio::test(start_paused = true)]
    async fn each_held_response_is_released_when_a_later_transaction_is_idle() {
        let drain = HttpDrain::new(&CancellationToken::new());
        let mut baton = finish_begin(drain.track_request(None, false)).await;
        let queued_begins = [(); 2].map(|()| drain.track_request(None, false));
        let commit_transactions = async {
            drain.started.cancelled().await;
            for (index, begin) in queued_begins.into_iter().enumerate() {
                let started_at = Instant::now();
                let commit = drain.track_request(Some(&baton), true);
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
            drain.wait_for_transactions().await;
            drain.listener_closed.cancel();
        };
        tokio::join!(commit_transactions, close_listener);
    }
}
