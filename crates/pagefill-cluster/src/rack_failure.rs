//! Tells a lost rack from a slow server, so that a takeover need not wait out the network's jitter.
//!
//! Hosts stall independently. If another host of the owner's rack falls silent with it, while a
//! host elsewhere answers, neither a stall nor this server's own link explains the silence.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::NodeIdentity;

use crate::{Liveness, Node, failure_detector::FAILURE_TIMEOUT, placement::Load};

const RACK_FAILURE_TIMEOUT: Duration = Duration::from_millis(30);
/// How many other hosts are asked, in the rack and outside it.
const SAMPLED_HOST_COUNT: usize = 2;

fn get_host(server: &NodeIdentity) -> &str {
    (server.address.rsplit_once(':')).map_or(&server.address, |(host, _)| host)
}

impl Node {
    /// Returns whether the ping of any of the first `servers` has the expected outcome within the timeout.
    async fn has_ping_outcome(
        &self,
        servers: impl Iterator<Item = &NodeIdentity>,
        is_answer_expected: bool,
    ) -> bool {
        let pings: FuturesUnordered<_> = (servers.take(SAMPLED_HOST_COUNT))
            .map(|server| self.peers.probe(server, RACK_FAILURE_TIMEOUT))
            .collect();
        pings
            .any(async |load| load.is_some() == is_answer_expected)
            .await
    }

    async fn has_rack_failed(&self, owner: &NodeIdentity) -> bool {
        let members = self.get_members();
        // Each server starts at its own index, so that the fleet does not ping the same few.
        let (before, after) =
            members.split_at(members.partition_point(|member| *member < self.identity));
        let others = || {
            (after.iter().chain(before)).filter(|member| {
                ![get_host(owner), get_host(&self.identity)].contains(&get_host(member))
            })
        };
        // A server that has been down for long says nothing about this moment.
        let is_recent = |member| match self.peers.get_silence(member) {
            Duration::MAX => self.peers.get_failure_duration(member) < FAILURE_TIMEOUT,
            silence => silence < FAILURE_TIMEOUT,
        };
        let neighbours = others().filter(|member| member.rack == owner.rack && is_recent(*member));
        let controls = others().filter(|member| {
            member.rack != owner.rack && self.peers.get_liveness(member) == Liveness::Alive
        });
        let (load, is_neighbour_silent, has_control_answered) = tokio::join!(
            biased;
            self.peers.probe(owner, RACK_FAILURE_TIMEOUT),
            self.has_ping_outcome(neighbours, false),
            self.has_ping_outcome(controls, true),
        );
        load.is_none() && is_neighbour_silent && has_control_answered
    }

    /// Pings `owner`. Returns its load, or `None` once its silence justifies a takeover.
    pub(crate) async fn probe_owner(&self, owner: &NodeIdentity) -> Option<Load> {
        tokio::select! {
            biased;
            load = self.peers.probe(owner, self.peers.get_takeover_timeout()) => load,
            true = self.has_rack_failed(owner) => {
                self.store.yield_background();
                None
            }
        }
    }
}
