//! The pings that feed the `FailureDetector`, and the waits for its conclusions.
//!
//! Detection is on demand: a peer is pinged often only while something waits on it, so an idle
//! cluster is nearly idle and a busy one notices a failure within a few milliseconds.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use futures::future::{Either, select};
use pagefill_format::NodeIdentity;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    message::wire::{Message, Response},
    peers::{
        Peers,
        failure_detector::{FailureDetector, PeerHealth},
    },
    placement::{
        Candidate, Liveness, Load, are_partners,
        domains::{is_same_rack, parse_location},
    },
    transport::{CallError, Lane, PING_TIMEOUT},
};

/// A reply that takes longer than this, and than a small part of the threshold, starts the pings.
const FIRST_PING_DELAY: Duration = Duration::from_millis(1);
/// The time between pings of a peer that something waits on, once it has answered one.
const PING_INTERVAL: Duration = Duration::from_millis(20);
/// The time between pings of a peer that is down, or whose rack may be.
const DOWN_PING_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PING_TICK: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Detection {
    detector: FailureDetector,
    /// Copies of the detector's state, for the peers that something waits on.
    watches: HashMap<u64, watch::Sender<PeerHealth>>,
}

impl Peers {
    pub(super) fn get_health(&self, peer: &NodeIdentity) -> PeerHealth {
        self.detection.lock().detector.get_health(peer.incarnation)
    }

    fn watch_health(&self, peer: &NodeIdentity) -> watch::Receiver<PeerHealth> {
        let Detection { detector, watches } = &mut *self.detection.lock();
        let create_watch = || watch::Sender::new(detector.get_health(peer.incarnation));
        let watch = watches.entry(peer.incarnation).or_insert_with(create_watch);
        watch.subscribe()
    }

    pub(super) fn update_health<T>(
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

    /// Returns the unresponsive duration of `peer` as of its last ping.
    pub fn get_unresponsive_duration(&self, peer: &NodeIdentity) -> Duration {
        self.get_health(peer).unresponsive_duration
    }

    fn get_suspicion_timeout(&self) -> Duration {
        self.detection.lock().detector.get_suspicion_timeout()
    }

    /// Returns the reply delay after which a request also goes to the next server. For a read that
    /// costs only duplicate work, and a standby that is asked to take over waits for more itself.
    pub fn get_hedge_timeout(&self, peer: &NodeIdentity) -> Duration {
        (self.detection.lock().detector).get_hedge_timeout(peer.incarnation)
    }

    pub async fn wait_for_suspicion(self: &Arc<Self>, peer: &NodeIdentity) {
        self.wait_until_unresponsive(peer, self.get_hedge_timeout(peer))
            .await
    }

    /// Returns the addition to a failure threshold. It grows when live peers have been slow to answer.
    pub fn get_jitter_margin(&self) -> Duration {
        (self.detection.lock().detector).get_jitter_margin(Instant::now())
    }

    /// Returns the reply delay that justifies a takeover.
    pub fn get_takeover_timeout(&self) -> Duration {
        (self.detection.lock().detector).get_takeover_timeout(Instant::now())
    }

    /// Like `get_takeover_timeout`, but longer if `peer` has reported recurring stalls.
    pub fn get_peer_takeover_timeout(&self, peer: &NodeIdentity) -> Duration {
        (self.detection.lock().detector).get_peer_takeover_timeout(peer.incarnation, Instant::now())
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
        if *peer != self.process.identity
            && (self.detection.lock().detector).begin_ping(
                peer.incarnation,
                max_age,
                Instant::now(),
            )
        {
            // Its ticks would be late on the workers, just when a failover saturates them.
            (self.transport.get_control_runtime()).spawn(self.clone().run_ping(peer.clone()));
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

    pub(super) fn record_unresponsive_duration(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        unresponsive_duration: Duration,
    ) {
        if !self.update_health(peer, |detector, now| {
            detector.record_unresponsive_duration(peer.incarnation, unresponsive_duration, now)
        }) {
            return;
        }
        self.registry.store.yield_background();
        self.registry.store.get_cpu_pressure().record_peer_failure();
        // If the whole rack or zone is down, a failover must not name its other servers for the new group.
        let members = self.registry.members.borrow().clone();
        let (zone, _) = parse_location(peer);
        let is_affected = |member: &&NodeIdentity| {
            is_same_rack(member, peer) || zone.is_some() && parse_location(member).0 == zone
        };
        for member in members.iter().filter(is_affected) {
            if are_partners(&self.process.identity, member, members.len()) {
                self.start_ping(member, DOWN_PING_INTERVAL);
            }
        }
    }

    async fn run_ping(self: Arc<Self>, peer: NodeIdentity) {
        // The delay is counted in ticks, so that a pause of this process does not count against the peer.
        let mut unresponsive_duration = Duration::ZERO;
        let count_ticks = async {
            // A busy runtime delays every tick, so suspicion takes only one.
            let mut tick = self.get_suspicion_timeout();
            while unresponsive_duration < PING_TIMEOUT {
                // The timer rounds up by about a millisecond.
                sleep(tick - Duration::from_millis(1)).await;
                unresponsive_duration += tick;
                tick = MIN_PING_TICK.max(unresponsive_duration / 8);
                self.record_unresponsive_duration(&peer, unresponsive_duration);
            }
            self.transport.disconnect(&peer.address);
        };
        let load = tokio::select! {
            biased;
            load = self.send_hedged_ping(&peer) => load,
            () = count_ticks => None,
        };
        match load {
            // A peer that was taken for one of another bucket has found this server's record after all.
            Some(load) if !load.is_draining => self.registry.set_excluded(peer.incarnation, false),
            Some(_) => {}
            None => self.record_unresponsive_duration(&peer, Duration::MAX),
        }
        self.update_health(&peer, |detector, now| {
            if let Some(load) = load {
                detector.record_reply(peer.incarnation, load, unresponsive_duration, now);
            }
            detector.end_ping(peer.incarnation);
        });
    }

    /// Returns once `peer` has been unresponsive for `threshold`, which its last ping may already show.
    pub async fn wait_until_unresponsive(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
    ) {
        if *peer == self.process.identity {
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
        self.unresponsive_waits.join_call(key, create_wait).await;
    }

    /// Like `wait_until_unresponsive`, but relies on the pings of other callers.
    pub async fn watch_until_unresponsive(&self, peer: &NodeIdentity, threshold: Duration) {
        let mut health = self.watch_health(peer);
        let is_unresponsive = |health: &PeerHealth| health.unresponsive_duration >= threshold;
        while health.wait_for(is_unresponsive).await.is_err() {
            health = self.watch_health(peer);
        }
    }

    /// Returns true if `peer` reaches `threshold` without a reply within `delay`. Otherwise pings it,
    /// unless a ping started less than `max_ping_age` ago.
    async fn wait_or_ping(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
        delay: Duration,
        max_ping_age: Duration,
    ) -> bool {
        let mut health = self.watch_health(peer);
        let unresponsive_duration =
            health.wait_for(|health| health.unresponsive_duration >= threshold);
        let is_unresponsive = timeout(delay, unresponsive_duration).await.is_ok();
        self.start_ping(
            peer,
            if is_unresponsive {
                DOWN_PING_INTERVAL
            } else {
                max_ping_age
            },
        );
        is_unresponsive
    }

    /// Like `wait_until_unresponsive`, but does not take an old failure for a current one.
    pub async fn wait_for_failure(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) {
        loop {
            self.wait_until_unresponsive(peer, threshold).await;
            if self.probe(peer, threshold).await.is_none() {
                return;
            }
        }
    }

    /// Pings `peer` now. Returns its load, or `None` if the ping fails or meets `threshold` without a reply.
    pub async fn probe(self: &Arc<Self>, peer: &NodeIdentity, threshold: Duration) -> Option<Load> {
        if *peer == self.process.identity {
            return self.dispatcher.upgrade()?.report_load(peer.incarnation);
        }
        let mut health = self.watch_health(peer);
        let start = *health.borrow();
        self.start_ping(peer, Duration::ZERO);
        let is_decided = |health: &PeerHealth| {
            health.finished_ping_count != start.finished_ping_count
                || (threshold..Duration::MAX).contains(&health.unresponsive_duration)
        };
        let wait_for_ping = async {
            let health = *health.wait_for(is_decided).await.ok()?;
            health.get_load_unless_unresponsive(threshold)
        };
        // After a failed ping the unresponsive duration no longer grows, so the threshold is timed here.
        match start.unresponsive_duration {
            Duration::MAX => timeout(threshold.min(self.get_takeover_timeout()), wait_for_ping)
                .await
                .ok()
                .flatten(),
            _ => wait_for_ping.await,
        }
    }
}
