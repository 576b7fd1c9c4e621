//! Keeps a candidate that was cut off from a replicated group from fencing it when the partition ends.
//!
//! Such a candidate has reached no member, so it has stored no seal and revoked none of them.
//! Closing its replica ends the candidacy.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::{Epoch, NodeIdentity, TenantName};
use tokio::time::{sleep, timeout};

use crate::{
    peers::failure_detector::FAILURE_TIMEOUT,
    replication::{Replication, group::GroupDriver},
    transport::PING_TIMEOUT,
};

const PING_INTERVAL: Duration = Duration::from_millis(100);

impl GroupDriver {
    /// Returns for how long a seal has waited for the first member's entries.
    fn get_missing_tail_age(&self) -> Option<Duration> {
        let state = self.state.lock();
        let age = state.seals.first()?.started_at.elapsed();
        state.machine.get_status().is_tail_missing.then_some(age)
    }
}

impl Replication {
    /// Returns whether `peer` can serve a tenant. A ping that the partition holds has to time out first.
    async fn is_working(&self, peer: &NodeIdentity) -> bool {
        let wait_for_load = async {
            while !self.registry.has_other_process(peer) {
                match self.peers.probe(peer, FAILURE_TIMEOUT).await {
                    None => sleep(PING_INTERVAL).await,
                    load => return load,
                }
            }
            None
        };
        let load = timeout(PING_TIMEOUT + FAILURE_TIMEOUT, wait_for_load).await;
        matches!(load, Ok(Some(load)) if !load.is_store_unreachable && !load.is_draining)
    }

    /// Returns whether to send the fence of `epoch` to `member` now. Ends a stale candidacy.
    pub(super) async fn check_candidacy(
        self: &Arc<Self>,
        tenant: &TenantName,
        epoch: Epoch,
        member: &NodeIdentity,
    ) -> bool {
        let driver = self.get_driver(tenant);
        if driver.get_missing_tail_age().is_none() || driver.get_status().epoch != epoch {
            return true;
        }
        // A connection would deliver the fence when the partition ends.
        if self.peers.probe(member, FAILURE_TIMEOUT).await.is_none() {
            return false;
        }
        let is_stale = || driver.get_missing_tail_age() > Some(FAILURE_TIMEOUT);
        let Some(replica) = self.replicas.find_replica(tenant) else {
            return false;
        };
        if is_stale() {
            let route = replica.get_route();
            let peers = [route.get_owner(), route.get_standby()]
                .into_iter()
                .flatten();
            let checks: FuturesUnordered<_> = peers.map(|peer| self.is_working(peer)).collect();
            if checks.any(std::future::ready).await && is_stale() {
                tracing::info!(%tenant, "the group is reachable again; ending the takeover");
                self.spawn_closure(replica);
                return false;
            }
        }
        driver.get_status().is_sealing
    }
}
