//! Calls to other servers, and failure detection.
//!
//! Detection is on demand: a peer is pinged only while something waits on it, so an idle cluster
//! is nearly silent and a busy one notices a failure within a few milliseconds.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    ErrorKind, Node,
    message::{Reply, Request},
    placement::Load,
};

/// A reply that takes longer than this, and than a small part of the threshold, starts the pings.
const FIRST_PING_DELAY: Duration = Duration::from_millis(1);
/// The time between pings of a peer that something waits on, once it has answered one.
const PING_INTERVAL: Duration = Duration::from_millis(20);
const DOWN_PING_INTERVAL: Duration = Duration::from_millis(100);
const MIN_SILENCE_TICK: Duration = Duration::from_millis(3);
/// After this the peer's connections are closed, so that no call waits out TCP's retransmission backoff.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// Silence after which a peer is avoided.
pub(crate) const FAILURE_SILENCE: Duration = Duration::from_millis(400);

/// On a quiet network, the silence after which an owner is replaced for the sake of a write.
const MIN_TAKEOVER_SILENCE: Duration = Duration::from_millis(45);
const MIN_SUSPICION_SILENCE: Duration = Duration::from_millis(4);
const MAX_SUSPICION_SILENCE: Duration = Duration::from_millis(12);
const MAX_JITTER: Duration = Duration::from_millis(250);
const JITTER_HALF_LIFE: Duration = Duration::from_secs(10);

/// Each lane has its own connection, so that pings and leases never queue behind large messages.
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

#[derive(Clone, Copy, Debug, Default)]
struct Health {
    /// How long the peer has left a ping unanswered. `Duration::MAX` once a ping has failed.
    silence: Duration,
    is_pinging: bool,
    finished_ping_count: u64,
    last_ping_start: Option<Instant>,
    failing_since: Option<Instant>,
    load: Load,
}

pub(crate) struct Peers {
    identity: NodeIdentity,
    node: Weak<Node>,
    transport: Arc<dyn Transport>,
    health: Mutex<HashMap<u64, watch::Sender<Health>>>,
    /// The slowest recent ping that was answered, and when.
    slowest_ping: Mutex<(Duration, Instant)>,
    /// The moving mean of the round trips of answered pings.
    mean_round_trip: Mutex<Duration>,
}

pub(crate) fn encode_message(message: &impl serde::Serialize) -> Bytes {
    postcard::to_stdvec(message)
        .expect("serializing to memory cannot fail")
        .into()
}

impl Peers {
    pub fn new(
        identity: NodeIdentity,
        node: Weak<Node>,
        transport: Arc<dyn Transport>,
    ) -> Arc<Self> {
        Arc::new(Self {
            identity,
            node,
            transport,
            health: Mutex::default(),
            slowest_ping: (Duration::ZERO, Instant::now()).into(),
            mean_round_trip: Mutex::default(),
        })
    }

    /// Calls `peer`, which may be this server. The peer finishes the request even if the call is dropped.
    pub async fn call(&self, peer: &NodeIdentity, request: Request) -> Result<Reply, CallError> {
        if *peer == self.identity {
            let node = self.node.upgrade().ok_or(CallError::NotSent)?;
            return node
                .spawn_handler(request)
                .await
                .map_err(|_| CallError::Lost);
        }
        let (lane, message) = (
            request.get_lane(),
            encode_message(&(peer.incarnation, request)),
        );
        match postcard::from_bytes(&self.transport.call(&peer.address, lane, message).await?) {
            Ok(Reply::WrongIncarnation) => Err(CallError::NotSent),
            Ok(reply) => Ok(reply),
            Err(_) => Err(CallError::Lost),
        }
    }

    /// Like `call`, but gives up when the peer fails, and turns every failure into an error.
    pub async fn call_live(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        request: Request,
    ) -> Result<Reply, crate::RequestError> {
        let reply = tokio::select! {
            biased;
            reply = self.call(peer, request) => reply.ok(),
            () = self.wait_for_failure(peer, 2 * FAILURE_SILENCE) => None,
        };
        match reply {
            Some(Reply::Failed(error)) => Err(error),
            Some(reply) => Ok(reply),
            None => {
                Err(ErrorKind::Unavailable
                    .with_message(format!("server {} does not answer", peer.id)))
            }
        }
    }

    /// Calls `peer` for another server, and tells it whether the request may have been delivered.
    pub fn relay<'a>(
        self: &'a Arc<Self>,
        peer: &'a NodeIdentity,
        request: Request,
    ) -> BoxFuture<'a, Reply> {
        Box::pin(async move {
            tokio::select! {
                biased;
                reply = self.call(peer, request) => match reply {
                    Ok(reply) => reply,
                    Err(CallError::NotSent) => Reply::Refused,
                    Err(CallError::Lost) => Reply::Interrupted,
                },
                () = self.wait_for_failure(peer, FAILURE_SILENCE) => Reply::Interrupted,
            }
        })
    }

    fn get_health(&self, peer: &NodeIdentity) -> watch::Sender<Health> {
        self.health
            .lock()
            .entry(peer.incarnation)
            .or_default()
            .clone()
    }

    /// Returns the silence of `peer` as of its last ping.
    pub fn get_silence(&self, peer: &NodeIdentity) -> Duration {
        // Nothing repeats a failed ping of this server, which would then never route to itself again.
        if *peer == self.identity {
            return Duration::ZERO;
        }
        self.health
            .lock()
            .get(&peer.incarnation)
            .map_or(Duration::ZERO, |health| health.borrow().silence)
    }

    fn get_jitter(&self) -> Duration {
        let (round_trip, time) = *self.slowest_ping.lock();
        round_trip.mul_f64(0.5f64.powf(time.elapsed().div_duration_f64(JITTER_HALF_LIFE)))
    }

    /// Returns the silence after which a request also goes to the next server. For a read that
    /// costs only duplicate work, and a standby that is asked to take over waits for more itself.
    pub fn get_suspicion_silence(&self) -> Duration {
        // Whole steps, so that a ping's first tick and its waiters agree although the mean moves.
        let step_count = (3 * *self.mean_round_trip.lock()).div_duration_f64(MIN_SUSPICION_SILENCE);
        (MIN_SUSPICION_SILENCE * (step_count as u32 + 1)).min(MAX_SUSPICION_SILENCE)
    }

    pub async fn wait_for_suspicion(self: &Arc<Self>, peer: &NodeIdentity) {
        self.wait_for_silence(peer, self.get_suspicion_silence())
            .await
    }

    /// Returns the addition to a silence threshold. It grows when live peers have been slow to answer.
    pub fn get_jitter_margin(&self) -> Duration {
        3 * self.get_jitter()
    }

    /// Returns the silence that justifies a takeover.
    pub fn get_takeover_silence(&self) -> Duration {
        MIN_TAKEOVER_SILENCE + self.get_jitter_margin()
    }

    /// Returns for how long every ping of `peer` has failed.
    pub fn get_failure_duration(&self, peer: &NodeIdentity) -> Duration {
        self.get_health(peer)
            .borrow()
            .failing_since
            .map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Forgets the peers that nothing has pinged for `age`.
    pub fn forget_idle_peers(&self, age: Duration) {
        let is_recent = |health: &Health| {
            health.is_pinging
                || health
                    .last_ping_start
                    .is_none_or(|start| start.elapsed() < age)
        };
        self.health
            .lock()
            .retain(|_, health| health.receiver_count() > 0 || is_recent(&health.borrow()));
    }

    /// Starts a ping unless one is in flight, or one started less than `max_age` ago.
    pub fn start_ping(self: &Arc<Self>, peer: &NodeIdentity, max_age: Duration) {
        let health = self.get_health(peer);
        let mut is_due = false;
        health.send_if_modified(|health| {
            is_due = !health.is_pinging
                && (health.last_ping_start).is_none_or(|start| start.elapsed() >= max_age);
            if is_due {
                (health.is_pinging, health.last_ping_start) = (true, Some(Instant::now()));
            }
            false
        });
        if is_due {
            tokio::spawn(self.clone().run_ping(peer.clone(), health));
        }
    }

    async fn run_ping(self: Arc<Self>, peer: NodeIdentity, health: watch::Sender<Health>) {
        let started_at = Instant::now();
        let ping = async {
            match self.call(&peer, Request::Ping).await {
                // A connection can be lost while the peer lives; a new one tells.
                Err(CallError::Lost) => self.call(&peer, Request::Ping).await,
                result => result,
            }
        };
        // Silence is counted in ticks, so that a pause of this process does not count against the peer.
        let mut silence = Duration::ZERO;
        let count_silence = async {
            // A busy runtime delays every tick, so suspicion takes only one.
            let mut tick = self.get_suspicion_silence();
            while silence < PING_TIMEOUT {
                // The timer rounds up by about a millisecond.
                sleep(tick - Duration::from_millis(1)).await;
                silence += tick;
                tick = MIN_SILENCE_TICK.max(silence / 8);
                health.send_modify(|health| health.silence = health.silence.max(silence));
            }
            self.transport.disconnect(&peer.address);
        };

        let reply =
            tokio::select! { biased; reply = ping => reply.ok(), () = count_silence => None };
        if reply.is_some() {
            self.record_round_trip(started_at.elapsed(), silence);
        }
        health.send_modify(|health| {
            health.is_pinging = false;
            health.finished_ping_count += 1;
            match reply {
                Some(Reply::Load(load)) => {
                    (health.silence, health.failing_since, health.load) =
                        (Duration::ZERO, None, load)
                }
                _ => {
                    (health.silence, health.failing_since) =
                        (Duration::MAX, health.failing_since.or(Some(Instant::now())))
                }
            }
        });
    }

    fn record_round_trip(&self, round_trip: Duration, silence: Duration) {
        let mut mean = self.mean_round_trip.lock();
        *mean = (15 * *mean + round_trip.min(MAX_SUSPICION_SILENCE)) / 16;
        if silence.min(MAX_JITTER) > self.get_jitter() {
            *self.slowest_ping.lock() = (silence.min(MAX_JITTER), Instant::now());
        }
    }

    /// Returns once `peer` has been silent for `threshold`, which its last ping may already show.
    pub async fn wait_for_silence(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) {
        if *peer == self.identity {
            return std::future::pending().await;
        }
        let mut health = self.get_health(peer).subscribe();
        let mut delay = FIRST_PING_DELAY.max(threshold / 16);
        loop {
            let started_at = Instant::now();
            let silence = health.wait_for(|health| health.silence >= threshold);
            if tokio::time::timeout(delay, silence).await.is_ok() {
                return self.start_ping(peer, DOWN_PING_INTERVAL);
            }
            // A ping that another waiter started meanwhile serves this one too.
            self.start_ping(peer, started_at.elapsed());
            delay = PING_INTERVAL.max(delay);
        }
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
        let mut health = self.get_health(peer).subscribe();
        let start_count = health.borrow().finished_ping_count;
        self.start_ping(peer, Duration::ZERO);
        let has_ended = |health: &Health| health.finished_ping_count > start_count;
        let wait_for_ping = async {
            let is_decided = |health: &Health| {
                has_ended(health) || (threshold..Duration::MAX).contains(&health.silence)
            };
            health
                .wait_for(is_decided)
                .await
                .ok()
                .filter(|health| health.silence.is_zero())
                .map(|health| health.load)
        };
        // After a failed ping the silence no longer grows, so the threshold is timed here.
        let was_down = self.get_silence(peer) == Duration::MAX;
        match was_down {
            true => tokio::time::timeout(threshold.min(MIN_TAKEOVER_SILENCE), wait_for_ping)
                .await
                .ok()
                .flatten(),
            false => wait_for_ping.await,
        }
    }
}
