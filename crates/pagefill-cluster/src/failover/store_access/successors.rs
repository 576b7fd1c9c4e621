//! Finds a server that has the store access which a tenant lacks here.

use std::time::Duration;

use pagefill_format::{NodeIdentity, TenantName};
use tokio::time::{Instant, sleep_until};

use super::{
    CHECK_COUNT, CHECK_INTERVAL, OWNER_PROBE_TIMEOUT, StoreAccess, probe_layer_write,
    probe_prefix_reads, probe_write,
};
use crate::{
    message::{Reply, TenantRequest},
    peers::failure_detector::FAILURE_TIMEOUT,
    placement::GroupPeers,
    replication::replica::Replica,
};

impl StoreAccess {
    async fn can_peer_write(&self, tenant: &TenantName, peer: &NodeIdentity) -> bool {
        let request = TenantRequest::ProbeWrite.address(tenant);
        matches!(self.peers.call_live(peer, request).await, Ok(Reply::Done))
    }

    async fn can_peer_read(
        &self,
        tenant: &TenantName,
        peer: &NodeIdentity,
        read_timeout: Duration,
    ) -> bool {
        let request = TenantRequest::ProbePrefixReads.address(tenant);
        let reply = self
            .peers
            .call_with_timeout(peer, request, read_timeout)
            .await;
        matches!(reply, Some(Reply::Done))
    }

    /// Returns the tenant's peers, the servers that placement prefers, and one random member, by
    /// which repeated calls reach every server.
    fn list_successor_candidates(&self, replica: &Replica) -> Vec<NodeIdentity> {
        let outsiders =
            self.selector
                .choose_group(&replica.tenant, replica.get_size(), &GroupPeers::default());
        // Until its seal has won, this server is one of the peers.
        let (peers, mut candidates) = (replica.get_peers(), Vec::new());
        for peer in peers.iter().chain(outsiders.iter()) {
            if *peer != self.process.identity && !candidates.contains(peer) {
                candidates.push(peer.clone());
            }
        }
        let mut members = self.registry.sample_peers(usize::MAX).into_iter();
        candidates.extend(members.find(|member| !candidates.contains(member)));
        candidates
    }

    async fn can_peer_accept_tenants(&self, peer: &NodeIdentity) -> bool {
        let load = self.peers.probe(peer, FAILURE_TIMEOUT).await;
        load.is_some_and(|load| load.accepts_tenants())
    }

    /// Returns a server that has the store, from the tenant's group if possible.
    pub(in crate::failover) async fn find_successor(
        &self,
        replica: &Replica,
    ) -> Option<NodeIdentity> {
        for peer in self.list_successor_candidates(replica) {
            if self.can_peer_accept_tenants(&peer).await {
                return Some(peer);
            }
        }
        None
    }

    /// Returns the standby or, if that answers and lacks the store, a server that has it.
    pub async fn choose_drain_successor(&self, replica: &Replica) -> Option<NodeIdentity> {
        let standby = replica.get_route().get_standby()?.clone();
        let load = self.peers.probe(&standby, FAILURE_TIMEOUT).await;
        match load.is_some_and(|load| !load.has_store_access) {
            true => self.find_successor(replica).await.or(Some(standby)),
            false => Some(standby),
        }
    }

    /// Like `find_successor`, but the server has just written to the tenant's prefix, and read it within any `read_timeout`.
    pub(super) async fn find_writable_successor(
        &self,
        replica: &Replica,
        read_timeout: Option<Duration>,
    ) -> Option<NodeIdentity> {
        for peer in self.list_successor_candidates(replica) {
            if self.can_peer_accept_tenants(&peer).await
                && self.can_peer_write(&replica.tenant, &peer).await
                && match read_timeout {
                    Some(duration) => self.can_peer_read(&replica.tenant, &peer, duration).await,
                    None => true,
                }
            {
                return Some(peer);
            }
        }
        None
    }

    /// Returns whether this server cannot write to the tenant's prefix, or its seal waits for reads
    /// that only `successor` gets.
    async fn lacks_prefix_access(&self, replica: &Replica, successor: &NodeIdentity) -> bool {
        let (store, tenant) = (&self.process.bucket_lease.probe_store, &replica.tenant);
        !probe_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            || (replica.driver.get_seal_age().is_some()
                && !probe_prefix_reads(store, tenant, OWNER_PROBE_TIMEOUT).await
                && self.can_peer_read(tenant, successor, CHECK_INTERVAL).await)
    }

    /// Returns a successor from which the tenant's prefix keeps taking writes, if this server lacks access to it.
    pub(in crate::failover) async fn find_successor_with_prefix(
        &self,
        replica: &Replica,
    ) -> Option<NodeIdentity> {
        let (mut last_successor, mut check_count) = (None, 0);
        while replica.is_waiting_for_store() {
            if check_count >= CHECK_COUNT && replica.is_stalled() {
                return last_successor;
            }
            let next_check = Instant::now() + CHECK_INTERVAL / 2;
            // A peer's refusal says nothing against this server's earlier failures.
            let successor = match last_successor {
                Some(peer) if self.can_peer_write(&replica.tenant, &peer).await => peer,
                _ => self.find_writable_successor(replica, None).await?,
            };
            if !self.lacks_prefix_access(replica, &successor).await {
                break;
            }
            (last_successor, check_count) = (Some(successor), check_count + 1);
            sleep_until(next_check).await;
        }
        None
    }

    /// Returns whether `peer` can store a large commit.
    async fn can_peer_write_layers(&self, tenant: &TenantName, peer: &NodeIdentity) -> bool {
        let request = TenantRequest::ProbeLayerWrite.address(tenant);
        self.can_peer_accept_tenants(peer).await
            && self.can_peer_write(tenant, peer).await
            && matches!(self.peers.call_live(peer, request).await, Ok(Reply::Done))
    }

    /// Returns whether writes wait for a layer, and this server's writes fail below `layers/` but
    /// not below `log/`. A busy link or an outage would delay both.
    async fn lacks_layer_access(&self, replica: &Replica) -> bool {
        let (store, tenant) = (&self.process.bucket_lease.probe_store, &replica.tenant);
        replica.is_waiting_for_layer()
            && !probe_layer_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            && probe_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            && replica.is_waiting_for_layer()
    }

    /// Like `find_successor_with_prefix`, if this server lacks access only to the tenant's `layers/`.
    pub(in crate::failover) async fn find_successor_with_layer_access(
        &self,
        replica: &Replica,
    ) -> Option<NodeIdentity> {
        if !self.lacks_layer_access(replica).await {
            return None;
        }
        'candidates: for peer in self.list_successor_candidates(replica) {
            for check_index in 0..CHECK_COUNT {
                let next_check = Instant::now() + CHECK_INTERVAL / 2;
                if !self.can_peer_write_layers(&replica.tenant, &peer).await {
                    continue 'candidates;
                }
                if check_index > 0 && !self.lacks_layer_access(replica).await {
                    return None;
                }
                sleep_until(next_check).await;
            }
            return Some(peer);
        }
        None
    }
}
