//! Counts and logs what an operator should know about: unreachable peers, degraded groups,
//! unavailable tenants and the lag of the bucket.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagefill_format::{Durability, Txid};
use tokio::time::sleep_until;

use crate::{
    admin::tenant_status::StatusReports, placement::Liveness, replication::replica::Replica,
};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LOGGED_NAME_COUNT: usize = 10;

/// The servers or tenants that have one kind of problem.
struct Problem {
    metric: &'static str,
    description: &'static str,
    names: BTreeSet<String>,
}

impl Problem {
    fn new(metric: &'static str, description: &'static str) -> Self {
        Self {
            metric,
            description,
            names: BTreeSet::new(),
        }
    }

    fn update_names(&mut self, names: impl Iterator<Item = String>) {
        let previous = std::mem::replace(&mut self.names, names.collect());
        let (count, description) = (self.names.len(), self.description);
        metrics::gauge!(self.metric).set(count as f64);
        let new = Vec::from_iter(self.names.difference(&previous).take(MAX_LOGGED_NAME_COUNT));
        if !new.is_empty() {
            tracing::warn!(count, ?new, "{description}");
        } else if count == 0 && !previous.is_empty() {
            tracing::info!("no more {description}");
        }
    }
}

impl StatusReports {
    /// Returns whether a peer has failed, or the group is smaller or weaker than the cluster allows.
    fn is_group_degraded(&self, replica: &Replica, member_count: usize) -> bool {
        let (peers, state) = (replica.get_peers(), &replica.log.lock_head().state);
        peers
            .iter()
            .any(|peer| self.peers.get_liveness(peer) == Liveness::Dead)
            || peers.iter().count() + 1 < member_count.min(3)
            || state.durability == Durability::Replicated && !state.may_have_unshipped_tail()
    }

    pub(crate) async fn run_health_reports(self: Arc<Self>) {
        let mut unreachable_peers = Problem::new("pagefill_unreachable_peers", "unreachable peers");
        let mut degraded_groups = Problem::new("pagefill_degraded_groups", "degraded groups");
        let mut unavailable_tenants =
            Problem::new("pagefill_unavailable_tenants", "unavailable tenants");
        loop {
            let (members, owners) = (self.registry.get_members(), self.replicas.list_owners());
            let dead =
                (members.iter()).filter(|member| self.peers.get_liveness(member) == Liveness::Dead);
            unreachable_peers.update_names(dead.map(|member| member.id.clone()));
            let degraded = (owners.iter())
                .filter(|(replica, _)| self.is_group_degraded(replica, members.len()));
            degraded_groups.update_names(degraded.map(|(replica, _)| replica.tenant.to_string()));
            let unavailable = (self.replicas.list_replicas().into_iter()).filter(|replica| {
                replica.is_stalled() || replica.driver.get_status().is_tail_missing
            });
            unavailable_tenants.update_names(unavailable.map(|replica| replica.tenant.to_string()));
            let lags = (owners.iter())
                .filter_map(|(_, owner)| owner.commits.lock().get_age_after(Txid::ZERO));
            metrics::gauge!("pagefill_bucket_lag_seconds").set(lags.max().unwrap_or_default());
            drop(owners);
            sleep_until(self.process.get_next_tick(REPORT_INTERVAL)).await;
        }
    }
}
