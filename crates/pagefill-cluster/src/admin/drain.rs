//! Moves every tenant off this server.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use derive_new::new;
use futures::{StreamExt, future::join_all, stream};
use pagefill_format::{Seal, Successor};
use pagefill_storage::CompactionGoal;
use tokio::time::{Instant, sleep};

use crate::{
    balancing::group_selection::GroupSelector,
    error::RequestError,
    execution::cancellation::CancellationCause,
    failover::{
        group_change::GroupChanges, handover::Handovers, store_access::StoreAccess,
        takeover::Takeovers,
    },
    maintenance::compaction::Compactions,
    message::Reply,
    placement::GroupPeers,
    process::Process,
    replication::{owner::Owner, replica::Replica, replica_table::ReplicaTable},
};

const HANDOVER_CONCURRENCY: usize = 64;
const MAX_DRAIN_ROUND_COUNT: usize = 4;
const STORE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const STORE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(new)]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub(crate) struct Drain {
    process: Arc<Process>,
    replicas: Arc<ReplicaTable>,
    compactions: Arc<Compactions>,
    selector: Arc<GroupSelector>,
    store_access: Arc<StoreAccess>,
    handovers: Arc<Handovers>,
    takeovers: Arc<Takeovers>,
    group_changes: Arc<GroupChanges>,
}

impl Drain {
    /// Hands a tenant to its standby or another server. With none left, the tenant is closed.
    async fn release_tenant(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        owner: &Owner,
    ) -> Result<(), RequestError> {
        if self.process.is_slow.load(Relaxed)
            && self.process.speed_probe.history.lock().lacks_cpu()
            && self.handovers.abandon_tenant(owner, replica).await
        {
            return Ok(());
        }
        if let Some(successor) = self.store_access.choose_drain_successor(replica).await
            && self
                .handovers
                .hand_over(owner, replica, &successor)
                .await
                .is_ok()
        {
            return Ok(());
        }
        if owner.stepped_down.is_cancelled() {
            return Ok(());
        }
        let peers = self
            .selector
            .find_group(&replica.tenant, replica.get_size(), &GroupPeers::default())
            .await;
        if let Some(successor) = peers.standby {
            return self.handovers.hand_over(owner, replica, &successor).await;
        }
        let cause = (self.process.draining.is_cancelled()).then_some(CancellationCause::Drain);
        let _quiescence = self.handovers.quiesce(owner, replica, cause).await?;
        if !matches!(
            self.handovers
                .write_final_seal(owner, replica, Seal::new(Successor::Released), None, None)
                .await,
            Reply::Done
        ) {
            return Ok(());
        }
        // A seal in the tail would cost the next open a round trip.
        self.compactions
            .compact(owner, replica, CompactionGoal::Tail)
            .await
    }

    pub async fn release_tenants(self: &Arc<Self>) -> Result<(), RequestError> {
        self.process.draining.cancel();
        self.hand_over_tenants().await
    }

    fn is_in_replicated_group(&self) -> bool {
        let identity = &self.process.identity;
        (self.replicas.list_replicas().iter())
            .filter_map(|replica| replica.get_route().ownership)
            .any(|group| {
                group.is_replicated && group.iter_members().any(|member| member == identity)
            })
    }

    /// Returns once the store has answered no write for `STORE_OUTAGE_TIMEOUT`. A shutdown then skips
    /// what needs the store: its tenants fail over as after a crash, which loses no acknowledged write.
    ///
    /// A replicated group works without the store only while it is whole, so its members wait for
    /// the store until `group_deadline`.
    pub async fn wait_for_store_outage(&self, group_deadline: Instant) {
        let store = &self.process.bucket_lease.probe_store;
        loop {
            sleep(STORE_PROBE_INTERVAL).await;
            let probe = async {
                while store.probe_write("probes/access-check").await.is_err() {
                    sleep(STORE_PROBE_INTERVAL).await;
                }
            };
            let wait_for_timeout = async {
                sleep(STORE_OUTAGE_TIMEOUT).await;
                while Instant::now() < group_deadline && self.is_in_replicated_group() {
                    sleep(STORE_PROBE_INTERVAL).await;
                }
            };
            tokio::select! { biased; () = probe => {}, () = wait_for_timeout => break }
        }
        tracing::warn!("the object store does not answer; shutting down without it");
    }

    pub fn has_tenants(&self) -> bool {
        !self.replicas.list_owners().is_empty()
    }

    /// The caller has made this server refuse new tenants.
    pub async fn hand_over_tenants(self: &Arc<Self>) -> Result<(), RequestError> {
        let mut result = Ok(());
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            // A takeover that began before the drain finishes first.
            let replicas = self.replicas.list_replicas();
            join_all(
                replicas
                    .iter()
                    .map(|replica| self.takeovers.wait_for_role(replica)),
            )
            .await;
            let release = |(replica, owner): (Arc<Replica>, Arc<Owner>)| async move {
                self.release_tenant(&replica, &owner).await
            };
            let results: Vec<_> = stream::iter(self.replicas.list_owners())
                .map(release)
                .buffer_unordered(HANDOVER_CONCURRENCY)
                .collect()
                .await;
            result = results.into_iter().collect();
            if result.is_ok() {
                break;
            }
        }
        self.group_changes.leave_groups().await;
        result
    }
}
