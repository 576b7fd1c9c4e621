//! Applies `placement::choose_group` to this server's view of the cluster.

use std::{collections::HashMap, sync::Arc, time::Duration};

use derive_new::new;
use futures::future::join_all;
use pagefill_format::{Durability, NodeIdentity, Ownership, TenantName};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    membership::registry::Registry,
    options::Mechanism,
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    placement::{GroupPeers, Liveness, choose_group, domains::is_same_rack},
    process::Process,
};

/// A candidate must answer a ping within this, plus the delays that its earlier pings have shown.
const CANDIDATE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_ROUND_COUNT: usize = 4;
/// For about this long, the pings of a new standby do not show the tenant yet.
const UNREPORTED_CHOICE_PERIOD: Duration = Duration::from_secs(5);

#[derive(new)]
pub(crate) struct GroupSelector {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    /// The incarnation of each tenant's new standby, and when it was chosen.
    #[new(default)]
    recent_choices: Mutex<HashMap<TenantName, (u64, Instant)>>,
}

impl GroupSelector {
    /// Returns at once the peers for a tenant that this server owns, from the last pings.
    /// Each server of `kept` stays in the group unless it is dead, draining or no member.
    pub fn choose_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        kept: &GroupPeers,
    ) -> GroupPeers {
        self.choose_group_outside_rack(tenant, tenant_bytes, kept, None)
    }

    /// Like `choose_group`, but every server in the rack of `lost_server` counts as suspected. This
    /// server has pinged only a few of them since the loss.
    pub fn choose_group_outside_rack(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        kept: &GroupPeers,
        lost_server: Option<&NodeIdentity>,
    ) -> GroupPeers {
        let members = self.registry.get_members();
        let mut candidates = self.peers.list_candidates(&members);
        let unreported_counts = self.count_unreported_choices(tenant);
        for candidate in &mut candidates {
            if lost_server.is_some_and(|server| is_same_rack(candidate.identity, server)) {
                candidate.liveness = candidate.liveness.max(Liveness::Suspect);
            }
            if let Some(count) = unreported_counts.get(&candidate.identity.incarnation)
                && let Some(load) = &mut candidate.load
            {
                load.rack_standby_count = Some(load.rack_standby_count.unwrap_or(0) + count);
            }
        }
        let identity = &self.process.identity;
        let group = choose_group(identity, tenant, tenant_bytes, kept, &candidates);
        if let Some(standby) = group
            .standby
            .as_ref()
            .filter(|_| group.standby != kept.standby)
        {
            let choice = (standby.incarnation, Instant::now());
            self.recent_choices.lock().insert(tenant.clone(), choice);
        }
        group
    }

    /// Returns for each incarnation how many tenants other than `tenant` have just got it as their standby.
    fn count_unreported_choices(&self, tenant: &TenantName) -> HashMap<u64, u32> {
        let (mut counts, now) = (HashMap::new(), Instant::now());
        let mut choices = self.recent_choices.lock();
        choices.remove(tenant);
        choices.retain(|_, (_, chosen_at)| now - *chosen_at < UNREPORTED_CHOICE_PERIOD);
        for (standby, _) in choices.values() {
            *counts.entry(*standby).or_default() += 1;
        }
        counts
    }

    /// Like `choose_group`, but every server that is not in `kept` has just answered a ping.
    pub async fn find_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        kept: &GroupPeers,
    ) -> GroupPeers {
        let mut confirmed: Vec<_> = kept.iter().cloned().collect();
        let mut group = self.choose_group(tenant, tenant_bytes, kept);
        for round_index in 0..MAX_ROUND_COUNT {
            let unconfirmed: Vec<_> = (group.iter())
                .filter(|member| !confirmed.contains(member))
                .collect();
            if unconfirmed.is_empty() {
                break;
            }
            let probe = async |member| {
                let margin = self.peers.get_jitter_margin() + self.peers.get_hedge_timeout(member);
                let probe_timeout = FAILURE_TIMEOUT.min(CANDIDATE_TIMEOUT + margin);
                let load = self.peers.probe(member, probe_timeout).await?;
                load.accepts_tenants().then(|| member.clone())
            };
            let answered = join_all(unconfirmed.into_iter().map(probe)).await;
            confirmed.extend(answered.into_iter().flatten());
            // Each fresh load may change the choice, which must not use up the rounds.
            if round_index > 0 && group.iter().all(|member| confirmed.contains(member)) {
                break;
            }
            group = self.choose_group(tenant, tenant_bytes, kept);
        }
        let keep_confirmed = |role: Option<_>| role.filter(|member| confirmed.contains(member));
        let (standby, witness) = (keep_confirmed(group.standby), keep_confirmed(group.witness));
        GroupPeers {
            witness: standby.as_ref().and(witness.clone()),
            standby: standby.or(witness),
        }
    }

    pub fn is_complete_group(&self, peers: &GroupPeers) -> bool {
        (peers.measure_spread(&self.process.identity)).is_complete(&self.registry.get_members())
    }

    /// Returns a group that has more racks, servers or zones than `current`, and as many of its members as possible.
    /// It sends no ping unless there is one.
    pub async fn find_better_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        current: &GroupPeers,
    ) -> Option<GroupPeers> {
        let measure_spread = |group: &GroupPeers| group.measure_spread(&self.process.identity);
        if self.is_complete_group(current) {
            return None;
        }
        for (keeps_standby, keeps_witness) in [(true, false), (false, true), (false, false)] {
            let kept = GroupPeers {
                standby: current.standby.clone().filter(|_| keeps_standby),
                witness: current.witness.clone().filter(|_| keeps_witness),
            };
            if measure_spread(&self.choose_group(tenant, tenant_bytes, &kept))
                > measure_spread(current)
            {
                let group = self.find_group(tenant, tenant_bytes, &kept).await;
                return (measure_spread(&group) > measure_spread(current)).then_some(group);
            }
        }
        None
    }

    /// Returns the group of this server and `peers`. It is replicated only if it spans three racks.
    pub fn create_ownership(&self, peers: GroupPeers, durability: Durability) -> Ownership {
        let is_complete = (peers.measure_spread(&self.process.identity)).has_three_racks();
        let mut peers = peers.iter().cloned();
        let (standby, witness) = (peers.next(), peers.next());
        let witness = witness.filter(|_| !self.process.options.is_disabled(Mechanism::Witness));
        Ownership {
            owner: self.process.identity.clone(),
            is_replicated: durability == Durability::Replicated && is_complete && witness.is_some(),
            standby,
            witness,
        }
    }
}
