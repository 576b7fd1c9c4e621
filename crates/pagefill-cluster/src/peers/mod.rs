//! Calls to other servers, and the pings that feed the `FailureDetector`.
//!
//! Detection is on demand: a peer is pinged often only while something waits on it, so an idle
//! cluster is nearly silent and a busy one notices a failure within a few milliseconds.

pub(crate) mod failure_detector;
pub(crate) mod outage;
pub(crate) mod request_lease;

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{Either, select};
use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub(crate) use crate::peers::failure_detector::FAILURE_TIMEOUT;
use crate::{
    ErrorKind, Node, RequestError, VersionRange,
    membership::registry::Registry,
    message::{
        Reply, Request,
        wire::{Header, LEASE_VERSION, Message, Rejection, Response, encode_message},
    },
    peers::{
        failure_detector::{FailureDetector, Liveness, PeerHealth},
        request_lease::{LeaseOffer, LeaseTable, LeaseTerm},
    },
    placement::{Candidate, Load, are_partners},
    shared_wait::SharedWaits,
};

/// A reply that takes longer than this, and than a small part of the threshold, starts the pings.
const FIRST_PING_DELAY: Duration = Duration::from_millis(1);
/// The time between pings of a peer that something waits on, once it has answered one.
const PING_INTERVAL: Duration = Duration::from_millis(20);
/// The time between pings of a peer that is down, or whose rack may be.
const DOWN_PING_INTERVAL: Duration = Duration::from_millis(100);
const MIN_SILENCE_TICK: Duration = Duration::from_millis(3);
/// After this the peer's connections are closed, so that no call waits out TCP's retransmission backoff.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// Each lane has its own connection, so that pings never queue behind large messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Data,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    NotSent,
    /// The request may have been delivered.
    Lost,
}

/// Delivers each message at most once, to `Node::handle_message` of the server at an address.
#[async_trait]
pub trait Transport: Send + Sync {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError>;
    /// Fails the calls in flight to `address`.
    fn disconnect(&self, address: &str);
}

#[derive(Default)]
struct Detection {
    detector: FailureDetector,
    /// Copies of the detector's state, for the peers that something waits on.
    watches: HashMap<u64, watch::Sender<PeerHealth>>,
}

pub(crate) struct Peers {
    pub identity: NodeIdentity,
    versions: VersionRange,
    node: Weak<Node>,
    transport: Arc<dyn Transport>,
    pub registry: Arc<Registry>,
    pub leases: Arc<LeaseTable>,
    detection: Mutex<Detection>,
    /// Keyed by incarnation and threshold.
    silence_waits: SharedWaits<(u64, Duration)>,
    /// The waits of healthy groups for a defect of a peer, keyed by incarnation.
    pub defect_waits: SharedWaits<u64>,
    /// The protocol version of each incarnation that does not support this server's highest.
    lower_versions: Mutex<HashMap<u64, u32>>,
}

impl Peers {
    pub fn new(
        identity: NodeIdentity,
        versions: VersionRange,
        node: Weak<Node>,
        transport: Arc<dyn Transport>,
        registry: Arc<Registry>,
    ) -> Arc<Self> {
        Arc::new(Self {
            identity,
            versions,
            node,
            transport,
            registry,
            leases: LeaseTable::new(),
            detection: Mutex::default(),
            silence_waits: SharedWaits::default(),
            defect_waits: SharedWaits::default(),
            lower_versions: Mutex::default(),
        })
    }

    pub fn is_self(&self, peer: &NodeIdentity) -> bool {
        *peer == self.identity
    }

    /// Returns the highest protocol version that `peer` has not rejected.
    pub fn get_version(&self, peer: &NodeIdentity) -> u32 {
        let lower_version = self.lower_versions.lock().get(&peer.incarnation).copied();
        lower_version.unwrap_or(self.versions.max)
    }

    pub fn may_support_leases(&self, peer: &NodeIdentity) -> bool {
        self.get_version(peer) >= LEASE_VERSION
    }

    /// Sends `message` to another server, in the highest version that both support.
    pub async fn exchange(
        &self,
        peer: &NodeIdentity,
        message: &Message,
        lane: Lane,
    ) -> Result<Result<Response, Rejection>, CallError> {
        self.exchange_with_lease(peer, message, lane, None).await
    }

    /// Like `exchange`, and grants `offer` if the peer's version has leases.
    pub async fn exchange_with_lease(
        &self,
        peer: &NodeIdentity,
        message: &Message,
        lane: Lane,
        offer: Option<LeaseOffer>,
    ) -> Result<Result<Response, Rejection>, CallError> {
        let term = offer.map(|offer| self.leases.create_term(peer.incarnation, offer));
        let mut header = Header {
            receiver_incarnation: peer.incarnation,
            sender_incarnation: self.identity.incarnation,
            version: self.get_version(peer),
        };
        loop {
            let bytes = match header.version >= LEASE_VERSION {
                true => encode_message(&(header, message, &term, message.get_token_key_id())),
                false => encode_message(&(header, message)),
            };
            let bytes = self.transport.call(&peer.address, lane, bytes).await?;
            let (result, trailer) =
                postcard::take_from_bytes(&bytes).map_err(|_| CallError::Lost)?;
            match result {
                Ok(_) if let Ok(time) = postcard::from_bytes(trailer) => {
                    self.leases.record_peer_time(peer.incarnation, time)
                }
                Err(Rejection::UnsupportedVersion(supported))
                    if let Some(version) = self.versions.negotiate(supported)
                        && version < header.version =>
                {
                    header.version = version;
                    self.lower_versions.lock().insert(peer.incarnation, version);
                    continue;
                }
                Err(Rejection::OtherBucket) => {
                    self.registry.set_excluded(peer.incarnation, true);
                    self.update_health(peer, |detector, now| {
                        detector.record_silence(peer.incarnation, Duration::MAX, now)
                    });
                }
                _ => {}
            }
            return Ok(result);
        }
    }

    /// Sends `message` to `peer`, which may be this server.
    pub async fn send(&self, peer: &NodeIdentity, message: Message) -> Result<Response, CallError> {
        if self.is_self(peer) {
            return self.send_to_self(message, None).await;
        }
        let result = self.exchange(peer, &message, Lane::Data).await?;
        result.map_err(|_| CallError::NotSent)
    }

    pub async fn send_to_self(
        &self,
        message: Message,
        term: Option<LeaseTerm>,
    ) -> Result<Response, CallError> {
        let node = self.node.upgrade().ok_or(CallError::NotSent)?;
        let arrival = request_lease::Arrival {
            sender: node.identity.incarnation,
            index: self.leases.count_arrival(),
        };
        (node.dispatch_message(arrival, message, term).await).map_err(|_| CallError::NotSent)
    }

    /// Like `send`, but gives up when the peer fails.
    pub async fn send_live(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        message: Message,
    ) -> Result<Response, RequestError> {
        let response = tokio::select! {
            biased;
            response = self.send(peer, message) => response.ok(),
            () = self.wait_for_failure(peer, 2 * FAILURE_TIMEOUT) => None,
        };
        match response {
            Some(Response::Reply(Reply::Failed(error))) => Err(error),
            Some(response) => Ok(response),
            None => {
                Err(ErrorKind::Unavailable
                    .with_message(format!("server {} does not answer", peer.id)))
            }
        }
    }

    /// Calls `peer`, which may be this server. The peer finishes the request even if the call is dropped.
    pub async fn call(&self, peer: &NodeIdentity, request: Request) -> Result<Reply, CallError> {
        (self.send(peer, Message::Request(request)).await?).into_reply()
    }

    /// Like `call`, but gives up when the peer fails, and turns every failure into an error.
    pub async fn call_live(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        request: Request,
    ) -> Result<Reply, RequestError> {
        match self.send_live(peer, Message::Request(request)).await? {
            Response::Reply(reply) => Ok(reply),
            response => Err(response.report_unexpected(peer)),
        }
    }

    fn get_health(&self, peer: &NodeIdentity) -> PeerHealth {
        self.detection.lock().detector.get_health(peer.incarnation)
    }

    fn watch_health(&self, peer: &NodeIdentity) -> watch::Receiver<PeerHealth> {
        let Detection { detector, watches } = &mut *self.detection.lock();
        let create_watch = || watch::Sender::new(detector.get_health(peer.incarnation));
        let watch = watches.entry(peer.incarnation).or_insert_with(create_watch);
        watch.subscribe()
    }

    fn update_health<T>(
        &self,
        peer: &NodeIdentity,
        update: impl FnOnce(&mut FailureDetector, Instant) -> T,
    ) -> T {
        let Detection { detector, watches } = &mut *self.detection.lock();
        let result = update(detector, Instant::now());
        if let Some(watch) = watches.get(&peer.incarnation) {
            watch.send_replace(detector.get_health(peer.incarnation));
        }
        result
    }

    /// Returns what the last pings showed of each of `members`. It sends none.
    pub fn list_candidates<'a>(&self, members: &'a [NodeIdentity]) -> Vec<Candidate<'a>> {
        let detector = &self.detection.lock().detector;
        let create_candidate = |identity: &'a NodeIdentity| {
            let health = detector.get_health(identity.incarnation);
            Candidate {
                identity,
                liveness: health.get_liveness(),
                load: health.load,
            }
        };
        members.iter().map(create_candidate).collect()
    }

    /// Returns the liveness of `peer` as of its last ping.
    pub fn get_liveness(&self, peer: &NodeIdentity) -> Liveness {
        self.get_health(peer).get_liveness()
    }

    /// Returns what `peer` reported in its last answer to a ping.
    pub fn get_load(&self, peer: &NodeIdentity) -> Option<Load> {
        self.get_health(peer).load
    }

    /// Returns the silence of `peer` as of its last ping.
    pub fn get_silence(&self, peer: &NodeIdentity) -> Duration {
        self.get_health(peer).silence
    }

    fn get_suspicion_timeout(&self) -> Duration {
        self.detection.lock().detector.get_suspicion_timeout()
    }

    /// Returns the silence after which a request also goes to the next server. For a read that
    /// costs only duplicate work, and a standby that is asked to take over waits for more itself.
    pub fn get_hedge_timeout(&self, peer: &NodeIdentity) -> Duration {
        (self.detection.lock().detector).get_hedge_timeout(peer.incarnation)
    }

    pub async fn wait_for_suspicion(self: &Arc<Self>, peer: &NodeIdentity) {
        self.wait_for_silence(peer, self.get_hedge_timeout(peer))
            .await
    }

    /// Returns the addition to a silence threshold. It grows when live peers have been slow to answer.
    pub fn get_jitter_margin(&self) -> Duration {
        (self.detection.lock().detector).get_jitter_margin(Instant::now())
    }

    /// Returns the silence that justifies a takeover.
    pub fn get_takeover_timeout(&self) -> Duration {
        (self.detection.lock().detector).get_takeover_timeout(Instant::now())
    }

    /// Returns for how long every ping of `peer` has failed.
    pub fn get_failure_duration(&self, peer: &NodeIdentity) -> Duration {
        (self.get_health(peer).failing_since).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Forgets the peers that nothing has pinged for `age`.
    pub fn forget_idle_peers(&self, age: Duration) {
        let Detection { detector, watches } = &mut *self.detection.lock();
        watches.retain(|_, watch| watch.receiver_count() > 0);
        detector.forget_idle_peers(age, Instant::now());
        let is_known = |peer| detector.get_health(peer).load.is_some();
        (self.lower_versions.lock()).retain(|peer, _| is_known(*peer));
        self.leases.retain_peers(is_known);
    }

    /// Starts a ping unless one is in flight, or one started less than `max_age` ago.
    pub fn start_ping(self: &Arc<Self>, peer: &NodeIdentity, max_age: Duration) {
        // Nothing would repeat a failed ping of this server, which would then never route to itself again.
        if *peer != self.identity
            && (self.detection.lock().detector).begin_ping(
                peer.incarnation,
                max_age,
                Instant::now(),
            )
        {
            tokio::spawn(self.clone().run_ping(peer.clone()));
        }
    }

    /// Pings on the control lane, and also on the data lane if that fails or is overdue.
    ///
    /// One lost packet stalls a connection for TCP's 200 ms, and the control thread of either
    /// server may wait for a core. Neither is a failure of the peer.
    async fn send_hedged_ping(&self, peer: &NodeIdentity) -> Option<Load> {
        let ping = |lane| self.exchange(peer, &Message::Ping, lane);
        let mut control = pin!(ping(Lane::Control));
        let result = match timeout(self.get_suspicion_timeout(), &mut control).await {
            Ok(Ok(result)) => Ok(result),
            // A connection can be lost while the peer lives; a new one tells.
            Ok(Err(_)) => ping(Lane::Control).await,
            Err(_) => match select(control, pin!(ping(Lane::Data))).await {
                Either::Left((Ok(result), _)) | Either::Right((Ok(result), _)) => Ok(result),
                Either::Left((_, other)) | Either::Right((_, other)) => match other.await {
                    Err(CallError::Lost) => ping(Lane::Control).await,
                    result => result,
                },
            },
        };
        match result {
            Ok(Ok(Response::Load(load))) => Some(load),
            _ => None,
        }
    }

    fn record_silence(self: &Arc<Self>, peer: &NodeIdentity, silence: Duration) {
        if !self.update_health(peer, |detector, now| {
            detector.record_silence(peer.incarnation, silence, now)
        }) {
            return;
        }
        self.registry.store.yield_background();
        // If the whole rack is down, a failover must not name its other servers for the new group.
        let members = self.registry.members.borrow().clone();
        for member in members.iter().filter(|member| member.rack == peer.rack) {
            if are_partners(&self.identity, member, members.len()) {
                self.start_ping(member, DOWN_PING_INTERVAL);
            }
        }
    }

    async fn run_ping(self: Arc<Self>, peer: NodeIdentity) {
        // Silence is counted in ticks, so that a pause of this process does not count against the peer.
        let mut silence = Duration::ZERO;
        let count_silence = async {
            // A busy runtime delays every tick, so suspicion takes only one.
            let mut tick = self.get_suspicion_timeout();
            while silence < PING_TIMEOUT {
                // The timer rounds up by about a millisecond.
                sleep(tick - Duration::from_millis(1)).await;
                silence += tick;
                tick = MIN_SILENCE_TICK.max(silence / 8);
                self.record_silence(&peer, silence);
            }
            self.transport.disconnect(&peer.address);
        };
        let load = tokio::select! {
            biased;
            load = self.send_hedged_ping(&peer) => load,
            () = count_silence => None,
        };
        match load {
            // A peer that was taken for one of another bucket has found this server's record after all.
            Some(load) if !load.is_draining => self.registry.set_excluded(peer.incarnation, false),
            Some(_) => {}
            None => self.record_silence(&peer, Duration::MAX),
        }
        self.update_health(&peer, |detector, now| {
            if let Some(load) = load {
                detector.record_reply(peer.incarnation, load, silence, now);
            }
            detector.end_ping(peer.incarnation);
        });
    }

    /// Returns once `peer` has been silent for `threshold`, which its last ping may already show.
    pub async fn wait_for_silence(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) {
        if *peer == self.identity {
            return std::future::pending().await;
        }
        let delay = FIRST_PING_DELAY.max(threshold / 16);
        if self.wait_or_ping(peer, threshold, delay, delay).await {
            return;
        }
        // Whole milliseconds, so that waiters agree although the jitter margin moves.
        let threshold = Duration::from_millis(threshold.as_millis() as u64);
        let create_wait = || {
            let (peers, peer, delay) = (self.clone(), peer.clone(), PING_INTERVAL.max(delay));
            async move { while !peers.wait_or_ping(&peer, threshold, delay, delay / 2).await {} }
        };
        let key = (peer.incarnation, threshold);
        self.silence_waits.join_wait(key, create_wait).await;
    }

    /// Returns true if `peer` reaches `threshold` of silence within `delay`. Otherwise pings it,
    /// unless a ping started less than `max_ping_age` ago.
    async fn wait_or_ping(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
        delay: Duration,
        max_ping_age: Duration,
    ) -> bool {
        let mut health = self.watch_health(peer);
        let silence = health.wait_for(|health| health.silence >= threshold);
        let is_silent = timeout(delay, silence).await.is_ok();
        self.start_ping(
            peer,
            if is_silent {
                DOWN_PING_INTERVAL
            } else {
                max_ping_age
            },
        );
        is_silent
    }

    /// Like `wait_for_silence`, but does not take an old failure for a current one.
    pub async fn wait_for_failure(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) {
        loop {
            self.wait_for_silence(peer, threshold).await;
            if self.probe(peer, threshold).await.is_none() {
                return;
            }
        }
    }

    /// Pings `peer` now. Returns its load, or `None` if the ping fails or meets `threshold` of silence.
    pub async fn probe(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) -> Option<Load> {
        if *peer == self.identity {
            return self.node.upgrade()?.report_load();
        }
        let mut health = self.watch_health(peer);
        let start = *health.borrow();
        self.start_ping(peer, Duration::ZERO);
        let is_decided = |health: &PeerHealth| {
            health.finished_ping_count != start.finished_ping_count
                || (threshold..Duration::MAX).contains(&health.silence)
        };
        let wait_for_ping = async {
            let health = *health.wait_for(is_decided).await.ok()?;
            health.get_load_unless_silent(threshold)
        };
        // After a failed ping the silence no longer grows, so the threshold is timed here.
        match start.silence {
            Duration::MAX => timeout(threshold.min(self.get_takeover_timeout()), wait_for_ping)
                .await
                .ok()
                .flatten(),
            _ => wait_for_ping.await,
        }
    }
}
