//! Hrana streams that stay open between requests.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::RequestId;
use pagefill_hrana::keys::RECEIPT_HEARTBEAT_ALLOWANCE;
use pagefill_sqlite::Connection;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    error::{ErrorKind, RequestError},
    execution::{keys::MAX_RECORDED_RESPONSE_BYTES, stream_connection::StreamConnection},
    message::{baton::Baton, idempotency::IdempotencyKey},
    options::NodeOptions,
    peers::request_lease::RequestLease,
    replication::commit::get_upload_allowance,
};

const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_STREAM_COUNT: usize = 256;
/// A tenant may have this many however much memory it holds, so that it can free some.
const MIN_STREAM_COUNT: usize = 4;
/// A handover expires no transaction that is younger than this.
const TRANSACTION_GRACE_PERIOD: Duration = Duration::from_secs(5);

pub(crate) fn report_expired_stream() -> RequestError {
    ErrorKind::StreamExpired.with_message(
        "the stream has expired, through idleness, a change of server or an I/O error; \
         this request was not run, and no transaction is open any more",
    )
}

/// A cursor that has committed cannot run again, so a handover waits for it as for a transaction.
fn is_unfinished(connection: &Connection) -> bool {
    connection.session.is_in_transaction() || connection.session.has_spool()
}

/// Both fields are unset while the transaction's first request runs.
#[derive(Default)]
pub(crate) struct TransactionStart {
    /// When that request was answered.
    answered_at: OnceLock<Instant>,
    /// Identifies the transaction within its session.
    begin_time: OnceLock<std::time::Instant>,
}

impl TransactionStart {
    fn is_recent(&self) -> bool {
        (self.answered_at.get()).is_none_or(|start| start.elapsed() < TRANSACTION_GRACE_PERIOD)
    }
}

/// What shows that the client of a stream is still there.
#[derive(Clone)]
pub(crate) struct StreamClient {
    /// Of the request or copy that got the stream's baton.
    pub lease: Arc<RequestLease>,
    /// If present, another copy can get the baton after that one is cancelled.
    key_name: Option<u64>,
    pub heartbeat_timeout: Option<Duration>,
    /// The time of the response, or of the last heartbeat.
    pub heard_at: Instant,
}

impl StreamClient {
    pub fn new(lease: &Arc<RequestLease>, key: Option<&IdempotencyKey>) -> Self {
        Self {
            lease: lease.clone(),
            key_name: key.map(|key| key.copy.key.id.name),
            heartbeat_timeout: key.and_then(|key| key.heartbeat_timeout),
            heard_at: Instant::now(),
        }
    }

    /// Returns whether no client will ever get the baton.
    pub fn has_left(&self) -> bool {
        self.key_name.is_none() && self.lease.is_cancelled()
    }
}

struct Stream {
    connection: StreamConnection,
    /// Its id before its last request, if that had only queries and was outside a transaction.
    previous_id: Option<RequestId>,
    transaction_start: Option<Arc<TransactionStart>>,
    /// The response that holds its baton, for a retry of that request.
    response: Option<Bytes>,
    client: Option<StreamClient>,
    /// Whether its client has already used the baton, for a read that got no response.
    is_restored: bool,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct Streams {
    suspended: Mutex<BTreeMap<RequestId, Stream>>,
    /// The resumed streams that may be suspended again with the same baton, until the token is cancelled.
    reserved: Mutex<BTreeMap<RequestId, CancellationToken>>,
    /// Each request that is running in an interactive transaction holds a clone.
    running_transactions: Arc<()>,
    /// Of each open transaction, and of each running request that may open one.
    transaction_starts: Mutex<Vec<Weak<TransactionStart>>>,
    /// Each caller of `expire_writers` holds a clone.
    writer_expiries: Arc<()>,
    pub lock_holder_suspended: Notify,
}

impl Streams {
    /// Takes the connection of `baton`, if it has one.
    pub fn resume(&self, baton: &Baton) -> Result<Option<StreamConnection>, RequestError> {
        let Some(stream_id) = baton.get_stream_id() else {
            return Ok(None);
        };
        let stream = self.suspended.lock().remove(&stream_id);
        let stream = stream.filter(|stream| {
            !self.is_expired_writer(stream) && !stream.connection.session.is_damaged()
        });
        Ok(Some(stream.ok_or_else(report_expired_stream)?.connection))
    }

    /// Like `resume`, but first waits for an earlier request that has reserved the stream. Outside a
    /// transaction, it reserves the stream until the guard is dropped.
    pub async fn resume_and_reserve(
        &self,
        baton: &Baton,
    ) -> Result<(Option<StreamConnection>, Option<(RequestId, DropGuard)>), RequestError> {
        let Some(stream_id) = baton.get_stream_id() else {
            return Ok((None, None));
        };
        loop {
            let earlier_token = {
                let mut reserved = self.reserved.lock();
                reserved.retain(|_, token| !token.is_cancelled());
                match reserved.entry(stream_id) {
                    Entry::Occupied(entry) => entry.get().clone(),
                    Entry::Vacant(entry) => {
                        let connection = self.resume(baton)?;
                        let guard = (connection.as_ref())
                            .filter(|connection| !is_unfinished(connection))
                            .map(|_| entry.insert(CancellationToken::new()).clone().drop_guard());
                        return Ok((connection, Some(stream_id).zip(guard)));
                    }
                }
            };
            earlier_token.cancelled().await;
        }
    }

    /// Suspends a reserved stream again, with the baton that resumed it.
    pub fn restore_stream(&self, stream_id: RequestId, connection: Connection) {
        let stream = Stream {
            connection: connection.into(),
            previous_id: None,
            transaction_start: None,
            response: None,
            client: None,
            is_restored: true,
            expires_at: Instant::now() + STREAM_IDLE_TIMEOUT,
        };
        self.suspended.lock().insert(stream_id, stream);
    }

    /// Makes `has_open_transaction` true until the result is dropped.
    pub fn track_running_transaction(&self) -> Arc<()> {
        self.running_transactions.clone()
    }

    /// Returns whether `baton` names a suspended stream.
    pub fn has_stream(&self, baton: &Baton) -> bool {
        (baton.get_stream_id()).is_some_and(|id| self.suspended.lock().contains_key(&id))
    }

    pub fn get_transaction_start(&self, baton: &Baton) -> Option<Arc<TransactionStart>> {
        let stream_id = baton.get_stream_id()?;
        self.suspended
            .lock()
            .get(&stream_id)?
            .transaction_start
            .clone()
    }

    pub fn create_transaction_start(&self) -> Arc<TransactionStart> {
        let (start, mut starts) = (Arc::default(), self.transaction_starts.lock());
        starts.retain(|start| start.strong_count() > 0);
        starts.push(Arc::downgrade(&start));
        start
    }

    /// Returns whether a transaction is about to begin, or is within `TRANSACTION_GRACE_PERIOD`.
    pub fn has_recent_transaction(&self) -> bool {
        let starts = self.transaction_starts.lock();
        starts
            .iter()
            .filter_map(Weak::upgrade)
            .any(|start| start.is_recent())
    }

    /// Until the result is dropped, a stream that holds the write lock after
    /// `TRANSACTION_GRACE_PERIOD` expires between its requests.
    pub fn expire_writers(&self) -> Arc<()> {
        self.writer_expiries.clone()
    }

    fn is_expiring_writers(&self) -> bool {
        Arc::strong_count(&self.writer_expiries) > 1
    }

    fn is_expired_writer(&self, stream: &Stream) -> bool {
        self.is_expiring_writers()
            && stream.connection.holds_write_lock()
            && !stream
                .transaction_start
                .as_ref()
                .is_some_and(|start| start.is_recent())
    }

    /// Returns the response of the request that left a stream open. If it was too large to keep,
    /// no client can continue the stream, and it expires.
    pub fn find_response(&self, request_id: RequestId) -> Option<Bytes> {
        let mut streams = self.suspended.lock();
        let stream = streams.get_mut(&request_id)?;
        if stream.response.is_none() && !stream.is_restored {
            stream.expires_at = Instant::now();
        }
        stream.response.clone()
    }

    /// Removes the streams of a request that is settled as not applied. Dropping them rolls back.
    ///
    /// Outside a transaction, the stream of `baton` stays: the request has not changed it, and its
    /// client continues with that baton. `response_stream_id` is that of a response that no client has.
    /// If the request with the key `key_name` had only queries, that stream gets `baton` again instead.
    pub fn take_settled_streams(
        &self,
        baton: &Baton,
        key_name: u64,
        response_stream_id: Option<RequestId>,
    ) -> Vec<Connection> {
        let mut streams = self.suspended.lock();
        if let Some(previous_id) = baton.get_stream_id() {
            // The key table, and so `response_stream_id`, forgets a query before its stream expires.
            let is_answered = |_: &RequestId, stream: &mut Stream| {
                stream.previous_id == Some(previous_id)
                    && (stream.client.as_ref())
                        .is_some_and(|client| client.key_name == Some(key_name))
            };
            let answered = streams.extract_if(.., is_answered).next();
            if let Some((_, mut stream)) = answered {
                (stream.previous_id, stream.response, stream.is_restored) = (None, None, true);
                streams.insert(previous_id, stream);
            }
        }
        let baton_stream_id = baton
            .get_stream_id()
            .filter(|id| (streams.get(id)).is_some_and(|stream| is_unfinished(&stream.connection)));
        ([baton_stream_id, response_stream_id]
            .into_iter()
            .flatten()
            .filter_map(|id| Some(streams.remove(&id)?.connection.into_inner())))
        .collect()
    }

    /// Returns the suspended stream that holds the write lock.
    pub fn find_lock_holder(&self) -> Option<(RequestId, StreamClient)> {
        let streams = self.suspended.lock();
        let (stream_id, stream) = streams
            .iter()
            .find(|(_, stream)| stream.connection.holds_write_lock())?;
        Some((*stream_id, stream.client.clone()?))
    }

    /// Removes a suspended stream, unless its client has been heard from after `heard_at`.
    pub fn take_if_silent(&self, stream_id: RequestId, heard_at: Instant) -> Option<Connection> {
        let mut streams = self.suspended.lock();
        (streams.get(&stream_id)?.client.as_ref()).filter(|client| client.heard_at == heard_at)?;
        Some(streams.remove(&stream_id)?.connection.into_inner())
    }

    pub fn replace_client(&self, stream_id: RequestId, client: StreamClient) {
        if let Some(stream) = self.suspended.lock().get_mut(&stream_id) {
            stream.client = Some(client);
        }
    }

    /// Returns false if the stream has expired, or a request has used its baton.
    pub fn record_heartbeat(&self, stream_id: RequestId) -> bool {
        let mut streams = self.suspended.lock();
        let Some(stream) = streams.get_mut(&stream_id) else {
            return false;
        };
        if let Some(client) = &mut stream.client {
            client.heard_at = Instant::now();
        }
        true
    }

    /// Like `record_heartbeat`, while the response with the stream's baton is still on its way. That is
    /// no idle time, until the transaction has reached its timeout.
    pub fn record_receipt(&self, stream_id: RequestId, options: &NodeOptions) -> bool {
        let (mut streams, now) = (self.suspended.lock(), Instant::now());
        let Some(stream) = streams.get_mut(&stream_id) else {
            return false;
        };
        let started_at =
            (stream.transaction_start.as_ref()).and_then(|start| start.answered_at.get());
        if started_at.is_none_or(|time| now - *time < options.limits.transaction_timeout) {
            stream.expires_at = (stream.expires_at).max(now + options.transaction_idle_timeout);
            if let Some(client) = &mut stream.client {
                client.heard_at = now + RECEIPT_HEARTBEAT_ALLOWANCE;
            }
        }
        true
    }

    /// Fails if the tenant may open no further stream.
    pub fn check_capacity(&self) -> Result<(), RequestError> {
        let streams = self.suspended.lock();
        let message = match streams.values().nth(MIN_STREAM_COUNT - 1) {
            _ if streams.len() >= MAX_STREAM_COUNT => {
                format!("the tenant has {MAX_STREAM_COUNT} open streams")
            }
            Some(stream) if stream.connection.exceeds_idle_heap_share() => format!(
                "the tenant has {} open streams, and uses half of the max-sqlite-heap-size that \
                 other tenants leave",
                streams.len()
            ),
            _ => return Ok(()),
        };
        Err(ErrorKind::Overloaded.with_message(message))
    }

    /// Keeps `connection` for the request whose baton has `stream_id`.
    pub fn suspend(
        &self,
        stream_id: RequestId,
        mut connection: StreamConnection,
        response: &Bytes,
        client: Option<StreamClient>,
        transaction_timeout: Duration,
        transaction_start: Option<Arc<TransactionStart>>,
    ) {
        let previous_id = (connection.reservation.take())
            .map(|reservation| reservation.stream_id)
            .filter(|_| !is_unfinished(&connection));
        let mut transaction_start = transaction_start.filter(|_| is_unfinished(&connection));
        if let Some(start) = &mut transaction_start {
            let begin_time = connection.session.get_transaction_begin_time();
            // The request has ended one transaction and begun another. That passes no gate, so once
            // writers expire, a new start for each would keep the write lock from a handover for good.
            if (start.begin_time.get()).is_some_and(|previous| *previous != begin_time)
                && !self.is_expiring_writers()
            {
                *start = self.create_transaction_start();
            }
            start.begin_time.get_or_init(|| begin_time);
            start.answered_at.get_or_init(Instant::now);
        }
        let timeout = if connection.session.is_in_transaction() {
            transaction_timeout
        } else {
            STREAM_IDLE_TIMEOUT
        };
        let stream = Stream {
            connection,
            previous_id,
            transaction_start,
            response: (response.len() <= MAX_RECORDED_RESPONSE_BYTES).then(|| response.clone()),
            // A client sends no heartbeat until it has the response.
            client: client.map(|client| StreamClient {
                heard_at: client.heard_at + get_upload_allowance(response.len() as u64),
                ..client
            }),
            is_restored: false,
            expires_at: Instant::now() + timeout,
        };
        let holds_write_lock = stream.connection.holds_write_lock();
        self.suspended.lock().insert(stream_id, stream);
        if holds_write_lock {
            self.lock_holder_suspended.notify_one();
        }
    }

    /// Removes the streams that have been idle too long, or whose baton is lost. Dropping them rolls back.
    pub fn take_expired(&self) -> Vec<Connection> {
        let now = Instant::now();
        self.suspended
            .lock()
            .extract_if(.., |_, stream| {
                stream.expires_at <= now
                    || (stream.client.as_ref()).is_some_and(StreamClient::has_left)
                    || self.is_expired_writer(stream)
            })
            .map(|(_, stream)| stream.connection.into_inner())
            .collect()
    }

    pub fn has_open_transaction(&self) -> bool {
        Arc::strong_count(&self.running_transactions) > 1
            || self
                .suspended
                .lock()
                .values()
                .any(|stream| stream.connection.session.is_in_transaction())
    }

    pub fn is_empty(&self) -> bool {
        self.suspended.lock().is_empty()
    }
}
