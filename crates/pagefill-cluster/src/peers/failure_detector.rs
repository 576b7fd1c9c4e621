//! What a server concludes about its peers from their pings. It performs no I/O and reads no clock.
//!
//! A wrong conclusion costs time and never a wrong answer.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

use crate::placement::{Liveness, Load};

/// The reply delay after which a peer is `Dead`.
pub(crate) const FAILURE_TIMEOUT: Duration = Duration::from_millis(400);
/// On a quiet network, the reply delay after which an owner is replaced for the sake of a write.
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(45);
const MIN_SUSPICION_TIMEOUT: Duration = Duration::from_millis(4);
const MAX_SUSPICION_TIMEOUT: Duration = Duration::from_millis(12);
/// The suspicion timeout of a peer whose pings stay slow rises up to this.
const MAX_SLOW_PEER_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_JITTER: Duration = Duration::from_millis(250);
/// One stall raises the margin to this at most. A write fetches its pages meanwhile, so it loses little.
const MAX_SINGLE_STALL_JITTER: Duration = Duration::from_millis(40);
const JITTER_HALF_LIFE: Duration = Duration::from_secs(10);
/// A peer's takeover timeout is at least this multiple of its recurring stall, since its next stall
/// may be longer, and a reply also passes other threads of its machine.
const STALL_TIMEOUT_FACTOR: u32 = 3;
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a refused connection is a quarter of the time since the peer failed, up to this.
const MAX_REFUSAL_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerHealth {
    /// How long the peer has left a ping unanswered. `Duration::MAX` once a ping has failed.
    pub unresponsive_duration: Duration,
    pub finished_ping_count: u64,
    /// What the peer last reported.
    pub load: Option<Load>,
    pub failing_since: Option<Instant>,
    /// Until then a call fails without a connection attempt.
    backoff_end: Option<Instant>,
    /// The moving mean of its round trips, which one stall hardly moves.
    mean_round_trip: Duration,
    is_pinging: bool,
    last_ping_start: Option<Instant>,
    /// Whether the current unresponsive duration or failure has been reported as a probable outage.
    is_reported: bool,
}

impl PeerHealth {
    /// Returns the last reported load, unless a ping has failed or met `threshold` without a reply since.
    /// A busy server reads the outcome of a ping late, when the next one may be slightly overdue.
    pub fn get_load_unless_unresponsive(&self, threshold: Duration) -> Option<Load> {
        self.load.filter(|_| self.unresponsive_duration < threshold)
    }

    pub fn is_backing_off(&self, now: Instant) -> bool {
        self.backoff_end.is_some_and(|end| now < end)
    }

    pub fn get_liveness(&self) -> Liveness {
        match self.unresponsive_duration {
            Duration::ZERO => Liveness::Alive,
            unresponsive_duration if unresponsive_duration < FAILURE_TIMEOUT => Liveness::Suspect,
            _ => Liveness::Dead,
        }
    }
}

/// Peers are identified by incarnation.
#[derive(Default)]
pub(crate) struct FailureDetector {
    peers: HashMap<u64, PeerHealth>,
    /// The two longest recent reply delays that did not overlap, the longest first, and when each ended.
    longest_reply_delays: [Option<(Duration, Instant)>; 2],
    /// The moving mean of the round trips of answered pings.
    mean_round_trip: Duration,
}

impl FailureDetector {
    pub fn get_health(&self, peer: u64) -> PeerHealth {
        self.peers.get(&peer).copied().unwrap_or_default()
    }

    fn get_decayed_delays(&self, now: Instant) -> [Duration; 2] {
        self.longest_reply_delays.map(|delay| {
            delay.map_or(Duration::ZERO, |(duration, time)| {
                duration.mul_f64(0.5f64.powf((now - time).div_duration_f64(JITTER_HALF_LIFE)))
            })
        })
    }

    /// Returns the addition to a timeout. It grows when live peers have been slow to answer, and
    /// beyond `MAX_SINGLE_STALL_JITTER` only when that has recurred.
    pub fn get_jitter_margin(&self, now: Instant) -> Duration {
        let [longest, second] = self.get_decayed_delays(now);
        longest.min(MAX_SINGLE_STALL_JITTER).max(second)
    }

    fn record_reply_delay(&mut self, delay: Duration, now: Instant) {
        let [longest, second] = self.get_decayed_delays(now);
        let delays = &mut self.longest_reply_delays;
        // One stall delays all pings that are in flight.
        let is_new_stall = delays[0].is_none_or(|(_, end)| now - end >= delay);
        let sample = Some((delay.min(MAX_JITTER), now));
        match (delay.min(MAX_JITTER) > longest, is_new_stall) {
            (true, true) => *delays = [sample, delays[0]],
            (true, false) => delays[0] = sample,
            (false, true) if delay > second => delays[1] = sample,
            _ => {}
        }
    }

    /// Returns the reply delay after which a peer is `Suspect`.
    pub fn get_suspicion_timeout(&self) -> Duration {
        // Whole steps, so that a ping's first tick and its waiters agree although the mean moves.
        let step_count = (3 * self.mean_round_trip).div_duration_f64(MIN_SUSPICION_TIMEOUT);
        (MIN_SUSPICION_TIMEOUT * (step_count as u32 + 1)).min(MAX_SUSPICION_TIMEOUT)
    }

    /// Returns the reply delay after which a request for `peer` also goes to the next server.
    pub fn get_hedge_timeout(&self, peer: u64) -> Duration {
        let timeout = (2 * self.get_health(peer).mean_round_trip).min(MAX_SLOW_PEER_TIMEOUT);
        let step_count = timeout.div_duration_f64(MIN_SUSPICION_TIMEOUT) as u32;
        (MIN_SUSPICION_TIMEOUT * step_count).max(self.get_suspicion_timeout())
    }

    /// Returns the reply delay that justifies a takeover.
    pub fn get_takeover_timeout(&self, now: Instant) -> Duration {
        MIN_TAKEOVER_TIMEOUT + self.get_jitter_margin(now)
    }

    /// Like `get_takeover_timeout`, but longer if `peer` has reported recurring stalls.
    pub fn get_peer_takeover_timeout(&self, peer: u64, now: Instant) -> Duration {
        let stalls = self.get_health(peer).load.unwrap_or_default().stalls;
        let stall_timeout = stalls.recurring_stall.saturating_mul(STALL_TIMEOUT_FACTOR);
        (self.get_takeover_timeout(now)).max(stall_timeout.min(MAX_STALL_TIMEOUT))
    }

    /// Returns whether to send a ping: none is in flight, and none started less than `max_age` ago.
    pub fn begin_ping(&mut self, peer: u64, max_age: Duration, now: Instant) -> bool {
        let health = self.peers.entry(peer).or_default();
        let is_due = !health.is_pinging
            && (health.last_ping_start).is_none_or(|start| now - start >= max_age);
        if is_due {
            (health.is_pinging, health.last_ping_start) = (true, Some(now));
        }
        is_due
    }

    /// Records that `peer` has been unresponsive for `unresponsive_duration`, or has failed if that is `Duration::MAX`.
    /// Returns true once for each outage, when the unresponsive duration exceeds what jitter explains.
    pub fn record_unresponsive_duration(
        &mut self,
        peer: u64,
        unresponsive_duration: Duration,
        now: Instant,
    ) -> bool {
        let is_outage =
            unresponsive_duration >= MIN_SUSPICION_TIMEOUT + self.get_jitter_margin(now);
        let health = self.peers.entry(peer).or_default();
        health.unresponsive_duration = health.unresponsive_duration.max(unresponsive_duration);
        if unresponsive_duration == Duration::MAX {
            health.failing_since.get_or_insert(now);
        }
        is_outage && !std::mem::replace(&mut health.is_reported, true)
    }

    /// Records the reply to the ping in flight, which was delayed by `unresponsive_duration`.
    pub fn record_reply(
        &mut self,
        peer: u64,
        load: Load,
        unresponsive_duration: Duration,
        now: Instant,
    ) {
        // A peer that has been `Dead` had an outage, which no margin would have covered.
        if !unresponsive_duration.is_zero() && unresponsive_duration < FAILURE_TIMEOUT {
            self.record_reply_delay(unresponsive_duration, now);
        }
        let health = self.peers.entry(peer).or_default();
        let round_trip = now - health.last_ping_start.unwrap_or(now);
        self.mean_round_trip =
            (15 * self.mean_round_trip + round_trip.min(MAX_SUSPICION_TIMEOUT)) / 16;
        let max_sample = (3 * health.mean_round_trip).max(MAX_SUSPICION_TIMEOUT);
        health.mean_round_trip = (7 * health.mean_round_trip + round_trip.min(max_sample)) / 8;
        (health.unresponsive_duration, health.load) = (Duration::ZERO, Some(load));
        (health.failing_since, health.backoff_end, health.is_reported) = (None, None, false);
    }

    /// Records that `peer` has refused a connection, which counts only once its pings have failed.
    pub fn record_refusal(&mut self, peer: u64, now: Instant) {
        if let Some(health) = self.peers.get_mut(&peer) {
            let compute_end = |since: Instant| now + MAX_REFUSAL_BACKOFF.min((now - since) / 4);
            health.backoff_end = health.failing_since.map(compute_end);
        }
    }

    pub fn end_ping(&mut self, peer: u64) {
        let health = self.peers.entry(peer).or_default();
        health.is_pinging = false;
        health.finished_ping_count += 1;
    }

    /// Forgets the peers that were last pinged more than `age` ago.
    pub fn forget_idle_peers(&mut self, age: Duration, now: Instant) {
        self.peers.retain(|_, health| {
            health.is_pinging || (health.last_ping_start).is_some_and(|start| now - start < age)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: u64 = 7;
    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn reply_counts_until_a_later_ping_meets_the_threshold() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        detector.record_reply(PEER, Load::default(), Duration::ZERO, now);
        for (unresponsive_duration, has_load) in [
            (MIN_SUSPICION_TIMEOUT, true),
            (MIN_TAKEOVER_TIMEOUT, false),
            (Duration::MAX, false),
        ] {
            detector.record_unresponsive_duration(PEER, unresponsive_duration, now);
            let load =
                (detector.get_health(PEER)).get_load_unless_unresponsive(MIN_TAKEOVER_TIMEOUT);
            assert_eq!(load.is_some(), has_load, "{unresponsive_duration:?}");
        }
    }

    #[test]
    fn peer_passes_through_suspect_and_dead_and_is_reported_once() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        assert_eq!(detector.get_health(PEER).get_liveness(), Liveness::Alive);
        assert!(detector.begin_ping(PEER, Duration::ZERO, now));
        assert!(!detector.begin_ping(PEER, Duration::ZERO, now));
        for (unresponsive_duration, expected_liveness, is_report_expected) in [
            (4 * MILLISECOND, Liveness::Suspect, true),
            (399 * MILLISECOND, Liveness::Suspect, false),
            (400 * MILLISECOND, Liveness::Dead, false),
            (Duration::MAX, Liveness::Dead, false),
            (4 * MILLISECOND, Liveness::Dead, false),
        ] {
            let is_reported =
                detector.record_unresponsive_duration(PEER, unresponsive_duration, now);
            assert_eq!(is_reported, is_report_expected, "{unresponsive_duration:?}");
            assert_eq!(detector.get_health(PEER).get_liveness(), expected_liveness);
        }
        assert_eq!(detector.get_health(PEER).failing_since, Some(now));

        detector.record_reply(PEER, Load::default(), Duration::ZERO, now);
        assert_eq!(detector.get_health(PEER).get_liveness(), Liveness::Alive);
        assert_eq!(detector.get_health(PEER).failing_since, None);
        assert!(detector.record_unresponsive_duration(PEER, Duration::MAX, now));
    }

    #[test]
    fn hedge_timeout_follows_a_slow_peer_and_ignores_one_stall() {
        let (mut detector, mut now) = (FailureDetector::default(), Instant::now());
        let mut record_pings = |ping_count, round_trip| {
            for _ in 0..ping_count {
                detector.begin_ping(PEER, Duration::ZERO, now);
                now += round_trip * MILLISECOND;
                detector.record_reply(PEER, Load::default(), Duration::ZERO, now);
                detector.end_ping(PEER);
            }
            [PEER, PEER + 1].map(|peer| detector.get_hedge_timeout(peer).as_millis())
        };
        assert_eq!(record_pings(50, 3), [12, 12]);
        assert_eq!(record_pings(1, 300), [12, 12]);
        assert_eq!(record_pings(50, 31), [60, 12]);
        assert_eq!(record_pings(50, 300), [100, 12]);
        assert_eq!(record_pings(50, 3), [12, 12]);
    }

    #[test]
    fn late_reply_raises_the_takeover_timeout_until_it_decays() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        detector.record_reply(PEER, Load::default(), 40 * MILLISECOND, now);
        assert_eq!(detector.get_takeover_timeout(now), 85 * MILLISECOND);
        assert!(!detector.record_unresponsive_duration(PEER, 43 * MILLISECOND, now));
        let later = now + JITTER_HALF_LIFE;
        assert_eq!(detector.get_takeover_timeout(later), 65 * MILLISECOND);
    }

    #[test]
    fn reported_stalls_raise_only_the_takeover_timeout_of_their_peer() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        for (stall_ms, expected_ms) in [(15, 45), (120, 360), (9000, 1000), (0, 45)] {
            let mut load = Load::default();
            load.stalls.recurring_stall = stall_ms * MILLISECOND;
            detector.record_reply(PEER, load, Duration::ZERO, now);
            let get_timeout = |peer| detector.get_peer_takeover_timeout(peer, now).as_millis();
            assert_eq!([PEER, PEER + 1].map(get_timeout), [expected_ms, 45]);
        }
    }

    #[test]
    fn backoff_after_a_refusal_grows_with_the_failure_and_ends_with_a_reply() {
        let (mut detector, failed_at) = (FailureDetector::default(), Instant::now());
        detector.record_refusal(PEER, failed_at);
        assert!(!detector.get_health(PEER).is_backing_off(failed_at));
        detector.record_unresponsive_duration(PEER, Duration::MAX, failed_at);
        for (age_ms, expected_ms) in [(40, 10), (60_000, 1000)] {
            let now = failed_at + age_ms * MILLISECOND;
            detector.record_refusal(PEER, now);
            let is_backing_off =
                |ms| (detector.get_health(PEER)).is_backing_off(now + ms * MILLISECOND);
            assert_eq!(
                [expected_ms - 1, expected_ms].map(is_backing_off),
                [true, false]
            );
        }
        detector.record_reply(PEER, Load::default(), Duration::ZERO, failed_at);
        assert!(!detector.get_health(PEER).is_backing_off(failed_at));
    }

    #[test]
    fn reply_after_an_outage_leaves_the_margin() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        detector.record_reply(PEER, Load::default(), FAILURE_TIMEOUT, now);
        assert_eq!(detector.get_jitter_margin(now), Duration::ZERO);
    }

    #[test]
    fn long_stall_raises_the_margin_only_when_it_recurs() {
        let (mut detector, now) = (FailureDetector::default(), Instant::now());
        for (peer, delay_ms) in [(PEER, 200), (PEER + 1, 210), (PEER + 2, 190)] {
            detector.record_reply(peer, Load::default(), delay_ms * MILLISECOND, now);
        }
        assert_eq!(detector.get_jitter_margin(now), MAX_SINGLE_STALL_JITTER);
        let later = now + JITTER_HALF_LIFE;
        detector.record_reply(PEER, Load::default(), 150 * MILLISECOND, later);
        assert_eq!(detector.get_jitter_margin(later), 105 * MILLISECOND);
    }
}
