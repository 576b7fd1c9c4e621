//! Applies `placement::choose_group` to this server's view of the cluster.

use std::time::Duration;

use futures::future::join_all;
use pagefill_format::TenantName;

use crate::{
    Node,
    placement::{GroupPeers, choose_group},
};

const CANDIDATE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_ROUND_COUNT: usize = 4;

impl Node {
    /// Returns at once the peers for a tenant that this server owns, from the last pings.
    /// Each server of `kept` keeps its role unless it is dead, draining or no member.
    pub(crate) fn choose_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        kept: &GroupPeers,
    ) -> GroupPeers {
        let members = self.get_members();
        let candidates = self.peers.list_candidates(&members);
        choose_group(&self.identity, tenant, tenant_bytes, kept, &candidates)
    }

    /// Like `choose_group`, but every server that is not in `kept` has just answered a ping.
    pub(crate) async fn find_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        kept: &GroupPeers,
    ) -> GroupPeers {
        let mut confirmed: Vec<_> = kept.iter().cloned().collect();
        let mut group = self.choose_group(tenant, tenant_bytes, kept);
        for _ in 0..MAX_ROUND_COUNT {
            let unconfirmed: Vec<_> = (group.iter())
                .filter(|member| !confirmed.contains(member))
                .collect();
            if unconfirmed.is_empty() {
                break;
            }
            let probe = async |member| {
                let load = self.peers.probe(member, CANDIDATE_TIMEOUT).await?;
                load.accepts_tenants().then(|| member.clone())
            };
            let answered = join_all(unconfirmed.into_iter().map(probe)).await;
            confirmed.extend(answered.into_iter().flatten());
            group = self.choose_group(tenant, tenant_bytes, kept);
        }
        let keep_confirmed = |role: Option<_>| role.filter(|member| confirmed.contains(member));
        let (standby, witness) = (keep_confirmed(group.standby), keep_confirmed(group.witness));
        GroupPeers {
            witness: standby.as_ref().and(witness.clone()),
            standby: standby.or(witness),
        }
    }

    /// Returns a group that has more racks or servers than `current`, and as many of its members as possible.
    /// It sends no ping unless there is one.
    pub(crate) async fn find_better_group(
        &self,
        tenant: &TenantName,
        tenant_bytes: u64,
        current: &GroupPeers,
    ) -> Option<GroupPeers> {
        let grade = |group: &GroupPeers| group.count_racks_and_servers(&self.identity);
        if grade(current) == (3, 3) {
            return None;
        }
        for (keeps_standby, keeps_witness) in [(true, false), (false, true), (false, false)] {
            let kept = GroupPeers {
                standby: current.standby.clone().filter(|_| keeps_standby),
                witness: current.witness.clone().filter(|_| keeps_witness),
            };
            if grade(&self.choose_group(tenant, tenant_bytes, &kept)) > grade(current) {
                let group = self.find_group(tenant, tenant_bytes, &kept).await;
                return (grade(&group) > grade(current)).then_some(group);
            }
        }
        None
    }
}
