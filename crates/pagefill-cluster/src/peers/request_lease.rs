//! Lets a request change something only while its sender waits for the result.
//!
//! A message can be delivered long after its sender has given up, and a request can wait or run for
//! minutes. So each request that changes something carries a lease: a deadline on the receiver's
//! clock, which the sender renews while it waits. Before the sender answers for a request with a
//! lost reply, it waits until the last deadline has passed.
//!
//! The clocks need not agree. Each response carries a reading of the receiver's clock, from which
//! the sender computes a lower bound of its present value.

mod challenge;
mod confirmation;
pub(crate) mod lost_client;
pub(crate) mod registered_writes;

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, FutureExt, OptionFuture};
use pagefill_format::{NodeIdentity, RequestId};
use pagefill_protocol::lease::{Arrival, Lease};
use pagefill_storage::LeaseStart;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    error::{ErrorCause, RequestError},
    message::{
        Reply, Request,
        envelope::MessageFields,
        wire::{LeaseTerm, Message, Response, ReturnPath},
    },
    peers::{
        Peers,
        failure_detector::FAILURE_TIMEOUT,
        request_lease::{
            challenge::Challenges, confirmation::RouterProbe, lost_client::Repetitions,
            registered_writes::WriteRegistration,
        },
    },
    transport::{CallError, Lane, PING_TIMEOUT},
};

const LEASE_DURATION: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// A sender polls for challenges once it has waited this long for a reply.
const CHALLENGE_POLL_DELAY: Duration = Duration::from_millis(20);

/// What a sender grants with one message.
#[derive(Clone, Debug)]
pub(crate) struct LeaseOffer {
    pub request_id: RequestId,
    /// On the sender's clock.
    pub expires_at: Instant,
    return_path: ReturnPath,
}

/// The time since the server's start, including any suspension of its host. It never decreases.
struct LeaseClock(Mutex<(LeaseStart, Duration)>);

impl LeaseClock {
    pub(super) fn read_time(&self) -> Duration {
        let (last_reading, time) = &mut *self.0.lock();
        *time += std::mem::replace(last_reading, LeaseStart::now()).get_age();
        *time
    }
}

/// A reading of a peer's `LeaseClock`, and when it arrived.
#[derive(Clone, Copy)]
struct ClockReading(Duration, Instant);

impl ClockReading {
    /// Returns a value that the peer's clock has reached at `instant`.
    fn get_min_time(self, instant: Instant) -> Duration {
        // The rates of two clocks differ by less than 10%.
        self.0 + instant.saturating_duration_since(self.1) * 9 / 10
    }
}

/// A server's clock, its readings of other servers' clocks, and the leases of its running requests.
pub(crate) struct LeaseTable {
    clock: LeaseClock,
    /// Keyed by incarnation.
    readings: Mutex<HashMap<u64, ClockReading>>,
    leases: Mutex<HashMap<RequestId, Weak<RequestLease>>>,
    arrival_count: AtomicU64,
    /// One for each return path of a lease.
    probes: Mutex<Vec<Weak<RouterProbe>>>,
    pub challenges: Challenges,
}

impl LeaseTable {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            clock: LeaseClock((LeaseStart::now(), Duration::ZERO).into()),
            readings: Mutex::default(),
            leases: Mutex::default(),
            arrival_count: AtomicU64::new(0),
            probes: Mutex::default(),
            challenges: Challenges::default(),
        })
    }

    pub fn read_time(&self) -> Duration {
        self.clock.read_time()
    }

    pub fn record_peer_time(&self, incarnation: u64, time: Duration) {
        let (mut readings, now) = (self.readings.lock(), Instant::now());
        let known = readings.get(&incarnation);
        if known.is_none_or(|known| known.get_min_time(now) <= time) {
            readings.insert(incarnation, ClockReading(time, now));
        }
    }

    pub fn retain_peers(&self, is_retained: impl Fn(u64) -> bool) {
        (self.readings.lock()).retain(|incarnation, _| is_retained(*incarnation));
        self.challenges.remove_unused_states();
    }

    /// Without a reading of the receiver's clock, the term has expired and waits for a renewal.
    pub fn create_term(&self, incarnation: u64, offer: LeaseOffer) -> LeaseTerm {
        let reading = self.readings.lock().get(&incarnation).copied();
        let reading = reading.filter(|reading| reading.1 < offer.expires_at);
        LeaseTerm {
            request_id: offer.request_id,
            deadline: reading.map_or(Duration::ZERO, |reading| {
                reading.get_min_time(offer.expires_at)
            }),
            return_path: Some(offer.return_path),
        }
    }

    pub fn find_lease(&self, request_id: RequestId) -> Option<Arc<RequestLease>> {
        self.leases.lock().get(&request_id)?.upgrade()
    }

    /// Returns the next `Arrival::index`.
    pub fn count_arrival(&self) -> u64 {
        self.arrival_count.fetch_add(1, Relaxed)
    }

    fn create_lease(self: &Arc<Self>, request_id: Option<RequestId>) -> Arc<RequestLease> {
        Arc::new(RequestLease {
            table: self.clone(),
            request_id,
            state: watch::Sender::default(),
            registration: Mutex::default(),
            renewed_key_deadline: Mutex::default(),
            must_stop_write: false.into(),
            has_stop_timer: false.into(),
            repetitions: Mutex::default(),
        })
    }

    fn get_or_create_lease(self: &Arc<Self>, request_id: RequestId) -> Arc<RequestLease> {
        let mut leases = self.leases.lock();
        let entry = leases.entry(request_id).or_default();
        let lease = (entry.upgrade()).unwrap_or_else(|| self.create_lease(Some(request_id)));
        *entry = Arc::downgrade(&lease);
        lease
    }

    /// Returns the lease of `request_id`, and keeps it until the term of an overtaken attempt has ended.
    fn retain_lease(self: &Arc<Self>, request_id: RequestId) -> Arc<RequestLease> {
        let lease = self.get_or_create_lease(request_id);
        let retained = lease.clone();
        tokio::spawn(sleep(LEASE_DURATION).map(|()| drop(retained)));
        lease
    }

    /// Registers the arrival of a request. Its attempts share one lease. Without `term`, as for
    /// a request that changes nothing, the lease lasts as long as the result.
    pub fn begin_delivery(self: &Arc<Self>, arrival: Arrival, term: Option<LeaseTerm>) -> Delivery {
        let lease = match &term {
            Some(term) => self.get_or_create_lease(term.request_id),
            None => self.create_lease(None),
        };
        let deadline = term.as_ref().map_or(Duration::MAX, |term| term.deadline);
        let probe = term.and_then(|term| Some(self.get_probe(term.return_path?)));
        lease.state.send_modify(|state| {
            if state.lease.begin_delivery(arrival, deadline) {
                state.probe = probe;
            }
        });
        Delivery(lease, arrival.index)
    }

    pub fn renew_lease(&self, term: LeaseTerm) {
        if let Some(lease) = self.find_lease(term.request_id) {
            (lease.state).send_modify(|state| state.lease.renew(term.deadline));
        }
    }

    pub fn cancel_lease(self: &Arc<Self>, request_id: RequestId) {
        (self.retain_lease(request_id).state).send_modify(|state| state.lease.cancel());
    }

    /// Ends the attempts that `end` follows, as the closing of their connection would.
    pub fn end_deliveries(self: &Arc<Self>, end: Arrival, request_id: RequestId) {
        (self.retain_lease(request_id).state).send_modify(|state| state.lease.end_deliveries(end));
    }
}

#[derive(Default)]
struct LeaseState {
    lease: Lease,
    /// For the return path of the last attempt, if it has one.
    probe: Option<Arc<RouterProbe>>,
}

/// A request's right to change something, on the server that runs it.
pub(crate) struct RequestLease {
    table: Arc<LeaseTable>,
    /// Its key in `table`, if it has a term.
    request_id: Option<RequestId>,
    state: watch::Sender<LeaseState>,
    /// Of the last run that a read could settle.
    registration: Mutex<Option<Weak<WriteRegistration>>>,
    /// The latest deadline to which the client has renewed the request's key, on the table's clock.
    renewed_key_deadline: Mutex<Duration>,
    /// Applies to the run of `registration`.
    must_stop_write: AtomicBool,
    has_stop_timer: AtomicBool,
    repetitions: Mutex<Repetitions>,
}

impl Drop for RequestLease {
    fn drop(&mut self) {
        if let Some(request_id) = self.request_id
            && let Entry::Occupied(entry) = self.table.leases.lock().entry(request_id)
            && entry.get().strong_count() == 0
        {
            entry.remove();
        }
    }
}

impl RequestLease {
    fn get_remaining_time(&self) -> Duration {
        let deadline = self.state.borrow().lease.get_deadline();
        deadline.saturating_sub(self.table.read_time())
    }

    pub fn is_valid(&self) -> bool {
        !self.get_remaining_time().is_zero()
    }

    /// Returns whether the sender has stopped waiting for good, as when its client has disconnected.
    pub fn is_cancelled(&self) -> bool {
        self.state.borrow().lease.is_cancelled()
    }

    pub fn check_validity(&self) -> Result<(), RequestError> {
        self.is_valid()
            .then_some(())
            .ok_or_else(|| ErrorCause::LeaseExpired.into())
    }

    /// Returns whether the lease is valid. One that has expired, as during the transfer of a large
    /// request, first gets time for a renewal.
    pub async fn wait_until_valid(&self) -> bool {
        let mut state = self.state.subscribe();
        let is_decided = |state: &LeaseState| {
            state.lease.is_cancelled() || state.lease.get_deadline() > self.table.read_time()
        };
        _ = timeout(LEASE_DURATION, state.wait_for(is_decided)).await;
        self.is_valid()
    }

    /// Returns once the lease is cancelled, or the connections of all attempts have closed.
    pub async fn wait_for_abandonment(&self) {
        let is_abandoned = |state: &LeaseState| state.lease.is_abandoned();
        _ = self.state.subscribe().wait_for(is_abandoned).await;
    }

    async fn wait_until_invalid(&self) {
        let mut state = self.state.subscribe();
        while let delay = self.get_remaining_time().min(LEASE_DURATION)
            && !delay.is_zero()
        {
            _ = timeout(delay, state.changed()).await;
        }
    }

    /// Returns once the lease is not valid, and no renewal has come in time.
    pub async fn wait_for_expiry(&self) -> RequestError {
        while self.wait_until_valid().await {
            self.wait_until_invalid().await;
        }
        ErrorCause::LeaseExpired.into()
    }
}

/// One attempt of a request, until it is answered or its connection closes.
pub(crate) struct Delivery(pub Arc<RequestLease>, u64);

impl Drop for Delivery {
    fn drop(&mut self) {
        (self.0.state).send_modify(|state| state.lease.end_delivery(self.1));
    }
}

/// Sends the attempts of one request, and renews their leases. Dropping it cancels those that have
/// not been answered.
pub(crate) struct LeaseGrantor {
    peers: Arc<Peers>,
    pub request_id: RequestId,
    /// On a relay, the lease that it has received. No lease that it grants lasts longer.
    received: Option<Arc<RequestLease>>,
    /// The receivers of the attempts that may be running or on their way, by call index.
    receivers: Mutex<BTreeMap<u64, NodeIdentity>>,
    call_count: AtomicU64,
    last_expiry: Mutex<Instant>,
    /// Whether this server was the relay of an attempt. `last_expiry` omits that relay's offers.
    has_local_relay: AtomicBool,
    /// Whether an attempt was given up without an answer. A reply that arrives later does not clear it.
    has_lost_attempt: AtomicBool,
    /// Whether its drop lets the leases expire, as a crash would, instead of cancelling them.
    is_detached: AtomicBool,
}

impl LeaseGrantor {
    pub fn new(peers: &Arc<Peers>) -> Self {
        Self {
            peers: peers.clone(),
            request_id: RequestId::generate(),
            received: None,
            receivers: Mutex::default(),
            call_count: AtomicU64::new(0),
            last_expiry: Instant::now().into(),
            has_local_relay: false.into(),
            has_lost_attempt: false.into(),
            is_detached: false.into(),
        }
    }

    pub fn for_relay(peers: &Arc<Peers>, received: Arc<RequestLease>) -> Self {
        let mut grantor = Self::new(peers);
        grantor.request_id = received.request_id.unwrap_or(grantor.request_id);
        grantor.received = Some(received);
        grantor
    }

    fn create_offer(&self) -> LeaseOffer {
        // Read first, so that a pause in between shortens a relay's offer.
        let now = Instant::now();
        let duration = self.received.as_ref().map_or(LEASE_DURATION, |received| {
            received.get_remaining_time().min(LEASE_DURATION)
        });
        *self.last_expiry.lock() = now + duration;
        let received_probe = self.received.as_ref().and_then(|lease| lease.get_probe());
        LeaseOffer {
            return_path: ReturnPath::new(&self.peers.process.identity, received_probe.as_deref()),
            request_id: self.request_id,
            expires_at: now + duration,
        }
    }

    fn create_fields(&self, peer: &NodeIdentity) -> MessageFields {
        MessageFields {
            lease_term: Some(
                self.peers
                    .leases
                    .create_term(peer.incarnation, self.create_offer()),
            ),
            ..MessageFields::default()
        }
    }

    async fn renew_leases<T>(&self, peer: &NodeIdentity) -> T {
        let first_renewal = Instant::now() + RENEWAL_INTERVAL;
        sleep(CHALLENGE_POLL_DELAY).await;
        self.peers.start_challenge_poll(peer);
        sleep_until(first_renewal).await;
        loop {
            self.peers.start_challenge_poll(peer);
            let fields = self.create_fields(peer);
            let renewal = (self.peers).exchange_with_fields(
                peer,
                &Message::RenewLease,
                Lane::Control,
                &fields,
            );
            _ = tokio::join!(biased; timeout(RENEWAL_INTERVAL, renewal), sleep(RENEWAL_INTERVAL));
        }
    }

    /// Like `Peers::call`, except that `peer` changes nothing for `request` once its lease has ended.
    pub async fn call(&self, peer: &NodeIdentity, request: Request) -> Result<Reply, CallError> {
        let call_index = self.call_count.fetch_add(1, Relaxed);
        self.receivers.lock().insert(call_index, peer.clone());
        let (message, peers) = (Message::Request(request), &self.peers);
        let response = if peers.is_self(peer) {
            let is_relay = matches!(message, Message::Request(Request::Relay(..)));
            self.has_local_relay.fetch_or(is_relay, Relaxed);
            // The lease ends when this call is dropped.
            let lease_term = Some(LeaseTerm {
                request_id: self.request_id,
                deadline: Duration::MAX,
                return_path: None,
            });
            let fields = MessageFields {
                lease_term,
                ..MessageFields::default()
            };
            peers.send_to_self(message, fields).await
        } else {
            let fields = self.create_fields(peer);

            tokio::select! {
                biased;
                result = peers.exchange_with_fields(peer, &message, Lane::Data, &fields) => {
                    result.and_then(|result| result.map_err(|_| CallError::NotSent))
                }
                never = self.renew_leases(peer) => never,
            }
        };
        let result = response.and_then(Response::into_reply);
        if matches!(result, Ok(Reply::Response { .. })) {
            // The owner's request table or its epoch excludes the earlier attempts. They share this
            // one's lease, so cancelling them would end the stream that the response leaves open.
            // A later attempt can be in flight if this response is late, and it is not excluded.
            self.receivers.lock().retain(|index, _| *index > call_index);
        } else if !matches!(result, Ok(Reply::Interrupted) | Err(CallError::Lost)) {
            self.receivers.lock().remove(&call_index);
        }
        result
    }

    /// Calls `peer` for another server, and tells it whether the request may have been delivered.
    pub fn relay<'a>(&'a self, peer: &'a NodeIdentity, request: Request) -> BoxFuture<'a, Reply> {
        let received = self.received.as_ref();
        let abandonment = OptionFuture::from(received.map(|lease| lease.wait_for_abandonment()));
        Box::pin(async move {
            tokio::select! {
                biased;
                reply = self.call(peer, request) => match reply {
                    Ok(reply) => reply,
                    Err(CallError::NotSent) => Reply::Refused,
                    Err(CallError::Lost) => Reply::Interrupted,
                },
                () = self.peers.wait_for_failure(peer, FAILURE_TIMEOUT) => Reply::Interrupted,
                Some(()) = abandonment => Reply::Interrupted,
            }
        })
    }

    /// Leaves the running attempts to a repetition of the request through another server.
    pub fn detach_attempts(&self) {
        self.is_detached.store(true, Relaxed);
    }

    pub fn record_lost_attempt(&self) {
        self.has_lost_attempt.store(true, Relaxed);
    }

    /// Returns false only if every attempt that may have been delivered was refused before it had an effect.
    pub fn may_have_run(&self) -> bool {
        self.has_lost_attempt.load(Relaxed) || !self.receivers.lock().is_empty()
    }

    /// Returns once no attempt that went unanswered can change anything any more.
    pub async fn wait_for_expiry(self) {
        let has_local_relay = self.has_local_relay.load(Relaxed);
        let is_pending = (self.receivers.lock().values())
            .any(|peer| has_local_relay || !self.peers.is_self(peer));
        let last_expiry = match has_local_relay {
            true => Instant::now() + LEASE_DURATION,
            false => *self.last_expiry.lock(),
        };
        drop(self);
        if is_pending {
            sleep_until(last_expiry).await;
        }
    }
}

impl Drop for LeaseGrantor {
    fn drop(&mut self) {
        let request_id = self.request_id;
        let message = match &self.received {
            _ if *self.is_detached.get_mut() => return,
            // A relay's sender may retry an attempt for which it still waits.
            Some(lease) if lease.is_valid() => return,
            // It may also have retried through another server, and all attempts share one lease.
            Some(lease) if !lease.is_cancelled() => Message::EndDeliveries(request_id),
            _ => Message::CancelLease(request_id),
        };
        for peer in std::mem::take(self.receivers.get_mut()).into_values() {
            let (peers, message) = (self.peers.clone(), message.clone());
            if peers.is_self(&peer) {
                // Its delivery has ended with the call.
                if let Message::CancelLease(_) = message {
                    peers.leases.cancel_lease(request_id);
                }
            } else {
                // It follows the request on the data lane.
                let cancel = async move { peers.send(&peer, message).await };
                tokio::spawn(timeout(PING_TIMEOUT, cancel));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn end_of_deliveries_applies_by_arrival_order_whichever_task_runs_first() {
        // The sender and index of an attempt, and whether an end from sender 1 with index 5 spares it.
        let cases = [(1, 4, false), (1, 6, true), (2, 4, true)];
        for (sender, index, expected) in cases {
            for is_end_first in [false, true] {
                let (table, request_id) = (LeaseTable::new(), RequestId::generate());
                let end_deliveries = || {
                    table.end_deliveries(
                        Arrival {
                            sender: 1,
                            index: 5,
                        },
                        request_id,
                    )
                };
                let term = LeaseTerm {
                    request_id,
                    deadline: Duration::MAX,
                    return_path: None,
                };
                is_end_first.then(end_deliveries);
                let delivery = table.begin_delivery(Arrival { sender, index }, Some(term));
                (!is_end_first).then(end_deliveries);
                assert_eq!(
                    delivery.0.is_valid(),
                    expected,
                    "{sender} {index} {is_end_first}"
                );
                drop(delivery);
                sleep(2 * LEASE_DURATION).await;
                assert!(table.leases.lock().is_empty());
            }
        }
    }
}
