//! Closes idle tenants, so that they cost no memory, timer, message or failover.
//!
//! The owner ends its epoch with a seal that names no owner. It and its standby keep their files,
//! and routers remember them, so the next request opens the tenant where its pages are.

use std::{cmp::Reverse, sync::Arc};

use derive_new::new;
use futures::{StreamExt, stream};
use pagefill_format::{Seal, Successor};
use pagefill_storage::CompactionGoal;
use tokio::time::sleep;

use crate::{
    error::RequestError,
    failover::handover::Handovers,
    maintenance::{collection::Collector, compaction::Compactions},
    message::Reply,
    process::Process,
    replication::{Replication, owner::Owner, replica::Replica, replica_table::ReplicaTable},
    routing::Router,
};

/// This many of the large tenants stay open however long they are idle, the most recently used first.
/// A standby saves each of them store round trips after a failure, and so few cost little.
const RETAINED_TENANT_COUNT: usize = 128;
const MIN_RETAINED_TENANT_BYTES: u64 = 8 << 20;
const CLOSURE_CONCURRENCY: usize = 16;

#[derive(new)]
pub(crate) struct IdleClosure {
    process: Arc<Process>,
    replicas: Arc<ReplicaTable>,
    router: Arc<Router>,
    replication: Arc<Replication>,
    compactions: Arc<Compactions>,
    collector: Arc<Collector>,
    handovers: Arc<Handovers>,
}

impl IdleClosure {
    /// Returns whether neither a client nor background work has a use for the tenant.
    fn is_idle(&self, replica: &Replica, owner: &Owner) -> bool {
        let (streams, status) = (&owner.get_sessions().streams, replica.driver.get_status());
        let last_txid = owner.commits.lock().last_txid;
        replica.active_at.lock().elapsed() >= self.process.options.tenant_idle_timeout
            && !replica.has_running_operation()
            && streams.is_empty()
            && !streams.has_open_transaction()
            && !status.is_sealing
            // A write may be waiting for that, and the next owner would begin the wait again.
            && status.is_predecessor_fenced
            && status.unstored_count == 0
            // A large commit has no entry during its upload, which can outlast its request.
            && last_txid <= *owner.durable_txid.borrow()
            && owner.compactor.is_idle()
            && !owner.standby_feed.is_move_planned()
            && replica.volume.count_missing_pages() == 0
            && self.process.is_ready()
    }

    async fn close_tenant(
        &self,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
    ) -> Result<(), RequestError> {
        // Sweeps take time, and the closure must not delay a request that has come since.
        if !self.is_idle(replica, owner)
            || self.compactions.start_due_snapshot(owner, replica).await
        {
            return Ok(());
        }
        let _permit = self.process.repair_budget.admit_background_work().await;
        let peers = replica.get_peers();
        {
            self.handovers.wait_for_store(owner, replica).await?;
            let Ok(_stream_guard) = owner.get_sessions().stream_gate.try_write() else {
                return Ok(());
            };
            let _write_guard = owner.write_access.lock().await?;
            if !self.is_idle(replica, owner) {
                return Ok(());
            }
            let seal = Seal::new(Successor::Released);
            let write_seal = (self.handovers).write_final_seal(owner, replica, seal, None, None);
            if !matches!(write_seal.await, Reply::Done) {
                return Ok(());
            }
        }
        metrics::counter!("pagefill_idle_closures_total").increment(1);
        (self.router).announce_route_with_peers(&replica.tenant, replica.get_route(), &peers);
        // A seal in the tail would cost the next open a round trip.
        let result = (self
            .compactions
            .compact(owner, replica, CompactionGoal::Tail))
        .await;
        self.collector.spawn_due_collection(owner, replica);
        self.replication.close_released_replica(replica).await;
        result
    }

    pub async fn run_closures(self: Arc<Self>) {
        loop {
            sleep(self.process.options.get_activity_interval()).await;
            let mut owners = self.replicas.list_owners();
            owners.sort_by_cached_key(|(replica, _)| Reverse(*replica.active_at.lock()));
            let mut large_count = 0;
            owners.retain(|(replica, _)| {
                let is_large = replica.get_size() >= MIN_RETAINED_TENANT_BYTES;
                large_count += usize::from(is_large);
                !is_large || large_count > RETAINED_TENANT_COUNT
            });
            let close = async |(replica, owner): (Arc<Replica>, Arc<Owner>)| {
                if let Err(error) = self.close_tenant(&replica, &owner).await {
                    tracing::warn!(tenant = %replica.tenant, %error, "cannot close an idle tenant");
                }
            };
            (stream::iter(owners).for_each_concurrent(CLOSURE_CONCURRENCY, close)).await;
        }
    }
}
