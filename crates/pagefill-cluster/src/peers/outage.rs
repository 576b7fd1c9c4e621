//! Tells a peer's outage from a delay, by pinging other servers at the same time.
//!
//! A missing reply counts only while a host in another rack answers: otherwise this server's own link, or
//! the whole network, may be slow. Hosts stall independently, so if all sampled hosts of the peer's rack
//! are unresponsive with it, the rack is lost, and there is no need to wait out the network's jitter.

use std::{collections::HashSet, future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::NodeIdentity;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    placement::{
        Liveness, Load, are_partners,
        domains::{find_shared_domain, is_same_rack},
    },
    transport::PING_TIMEOUT,
};

const RACK_FAILURE_TIMEOUT: Duration = Duration::from_millis(30);
/// How many hosts of other racks are asked.
const SAMPLED_HOST_COUNT: usize = 2;
/// How many other hosts of the rack are asked. Where hosts often stall, fewer would stall together by chance.
const SAMPLED_NEIGHBOUR_COUNT: usize = 3;

fn get_host(server: &NodeIdentity) -> &str {
    (server.address.rsplit_once(':')).map_or(&server.address, |(host, _)| host)
}

/// The servers whose pings explain the unresponsive duration of a peer. None is on its host or on this server's.
struct Sample<'a> {
    /// Servers of the peer's rack.
    neighbours: Vec<&'a NodeIdentity>,
    /// Servers of other racks, one from each, and outside the peer's zone if there are any.
    controls: Vec<&'a NodeIdentity>,
}

impl Peers {
    fn sample_hosts<'a>(
        &self,
        peer: &NodeIdentity,
        members: &'a [NodeIdentity],
        unresponsive_owner: Option<&NodeIdentity>,
    ) -> Sample<'a> {
        // Each server starts at its own index, so that the fleet does not ping the same few.
        let (before, after) =
            members.split_at(members.partition_point(|member| *member < self.process.identity));
        let others = (after.iter().chain(before)).filter(|member| {
            ![get_host(peer), get_host(&self.process.identity)].contains(&get_host(member))
        });
        // A server that has been down for long says nothing about this moment.
        let is_recent = |member: &NodeIdentity| match self.get_unresponsive_duration(member) {
            Duration::MAX => self.get_failure_duration(member) < FAILURE_TIMEOUT,
            unresponsive_duration => unresponsive_duration < FAILURE_TIMEOUT,
        };
        let mut neighbours: Vec<_> = (others.clone())
            .filter(|member| is_same_rack(member, peer) && is_recent(member))
            .collect();
        // A ping is also late if it needs a new connection, or if its receiver stalls often.
        neighbours.sort_by_cached_key(|member| {
            (self.get_load(member)).map_or(Duration::MAX, |load| load.stalls.mean_delay)
        });
        let mut hosts = HashSet::new();
        neighbours.retain(|member| {
            hosts.len() < SAMPLED_NEIGHBOUR_COUNT && hosts.insert(get_host(member))
        });
        let mut sample = Sample {
            neighbours,
            controls: Vec::new(),
        };
        let mut candidates: Vec<_> = others
            .filter(|member| !is_same_rack(member, peer))
            .collect();
        // A partner has an open connection.
        candidates.sort_by_cached_key(|member| {
            let is_partner = are_partners(&self.process.identity, member, members.len());
            (find_shared_domain(member, peer), !is_partner)
        });
        for member in candidates {
            if sample.controls.len() < SAMPLED_HOST_COUNT
                && !(sample.controls.iter()).any(|control| is_same_rack(control, member))
                && self.get_liveness(member) != Liveness::Dead
                && Some(member) != unresponsive_owner
            {
                sample.controls.push(member);
            }
        }
        sample
    }

    /// Returns whether any of `servers` answers a ping within `threshold`.
    async fn has_ping_reply(
        self: &Arc<Self>,
        servers: &[&NodeIdentity],
        threshold: Duration,
    ) -> bool {
        let pings: FuturesUnordered<_> = (servers.iter())
            .map(|server| self.probe(server, threshold))
            .collect();
        pings.any(async |load| load.is_some()).await
    }

    /// Returns once `peer` has been unresponsive for `threshold`, or for 30 ms together with its rack,
    /// and for twice as long as another rack took to answer. It never returns if `peer` answers sooner.
    async fn wait_for_confirmed_outage(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
        unresponsive_owner: Option<&NodeIdentity>,
    ) {
        let members = self.registry.get_members();
        let sample = self.sample_hosts(peer, &members, unresponsive_owner);
        let wait_for_control = async {
            let started_at = Instant::now();
            let limit = FAILURE_TIMEOUT + self.get_jitter_margin();
            if self.has_ping_reply(&sample.controls, limit).await {
                sleep(started_at.elapsed()).await;
            }
        };
        let has_rack_failed = async {
            while !sample.neighbours.is_empty() && !sample.controls.is_empty() {
                let next_round_at = Instant::now() + RACK_FAILURE_TIMEOUT;
                let (load, has_live_neighbour, has_live_control) = tokio::join!(
                    biased;
                    self.probe(peer, RACK_FAILURE_TIMEOUT),
                    self.has_ping_reply(&sample.neighbours, RACK_FAILURE_TIMEOUT),
                    self.has_ping_reply(&sample.controls, RACK_FAILURE_TIMEOUT),
                );
                if load.is_some() || (has_live_control && !has_live_neighbour) {
                    return load.is_none();
                }
                // The hosts of a rack may fail some milliseconds apart.
                sleep_until(next_round_at).await;
            }
            false
        };
        let wait_until_unresponsive = async {
            tokio::select! {
                biased;
                None = self.probe(peer, threshold) => {}
                true = has_rack_failed => self.process.store.yield_background(),
                else => pending().await,
            }
        };
        tokio::join!(biased; wait_until_unresponsive, wait_for_control);
    }

    /// Pings `peer`. Returns its load, or `None` once the ping fails or its unresponsive duration shows an outage.
    /// The caller has already passed over `silent_owner`, so its ping is not awaited as a control.
    pub async fn probe_for_outage(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
        unresponsive_owner: Option<&NodeIdentity>,
    ) -> Option<Load> {
        tokio::select! {
            biased;
            load = self.probe(peer, PING_TIMEOUT) => load,
            () = self.wait_for_confirmed_outage(peer, threshold, unresponsive_owner) => None,
        }
    }

    /// Returns once `peer` has an outage. Other servers are pinged only while it is suspected.
    pub async fn wait_for_outage(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        threshold: Duration,
        unresponsive_owner: Option<&NodeIdentity>,
    ) {
        loop {
            self.wait_for_suspicion(peer).await;
            if self.get_liveness(peer) == Liveness::Dead
                || self
                    .probe_for_outage(peer, threshold, unresponsive_owner)
                    .await
                    .is_none()
            {
                return;
            }
        }
    }
}
