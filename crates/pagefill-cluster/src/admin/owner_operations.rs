//! Performs an operator's commands on the tenant's owner.

use std::{sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::{Seal, Successor, TenantName};
use pagefill_storage::{CompactionGoal, Log, finish_deletion};
use pagefill_store::Priority;
use tokio::time::{sleep, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    execution::cancellation::CancellationCause,
    failover::{group_change::GroupChanges, handover::Handovers, takeover::Takeovers},
    maintenance::{collection::Collector, compaction::Compactions},
    message::{Attempt, Operation, Reply},
    peers::request_lease::RequestLease,
    process::Process,
    replication::{
        Replication,
        owner::{DURABILITY_TIMEOUT, SteppedDown},
        replica_table::ReplicaTable,
    },
};

const READER_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, the tenant's status still shows the cancelled statement.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The delays between the reads of a watched manifest double from 1 s, so it is watched for two minutes.
const WATCH_READ_COUNT: u32 = 7;

#[derive(new)]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub(crate) struct OwnerOperations {
    pub(super) process: Arc<Process>,
    pub(super) replicas: Arc<ReplicaTable>,
    pub(super) replication: Arc<Replication>,
    pub(super) compactions: Arc<Compactions>,
    pub(super) collector: Arc<Collector>,
    pub(super) handovers: Arc<Handovers>,
    pub(super) takeovers: Arc<Takeovers>,
    pub(super) group_changes: Arc<GroupChanges>,
}

impl OwnerOperations {
    pub async fn perform_operation(
        self: &Arc<Self>,
        tenant: &TenantName,
        operation: Operation,
        lease: &RequestLease,
    ) -> Result<Reply, RequestError> {
        let Some((replica, owner)) = self.replicas.find_owner(tenant) else {
            return Ok(Reply::Refused);
        };
        let _activity = replica.keep_active();
        let perform = async {
            // An operation on the backup or the file covers every acknowledged commit.
            match timeout(DURABILITY_TIMEOUT, owner.ship_commits(&replica)).await {
                Ok(Ok(())) => {}
                Ok(Err(SteppedDown)) => return Ok(Reply::Refused),
                Err(_) => return Err(ErrorKind::Unavailable.with_message(format!("the object store has not taken the last commits of tenant {tenant} in {DURABILITY_TIMEOUT:?}"))),
            }
            if !lease.is_valid() {
                return Ok(Reply::Refused);
            }
            let compact = |goal| self.compactions.compact(&owner, &replica, goal);
            match operation {
                Operation::Checkpoint => replica.volume.checkpoint_fully(READER_TIMEOUT).await?,
                Operation::Compact => compact(CompactionGoal::ChangeFiles).await?,
                Operation::Snapshot => compact(CompactionGoal::Snapshot).await?,
                Operation::Ship => {}
                Operation::Gc => _ = owner.collect_garbage().await?,
                Operation::PauseFill => owner.pause_fill().await,
                Operation::ResumeFill => _ = owner.get_fill().is_paused.send_replace(false),
                Operation::CancelSchemaChange => {
                    let schema_changes = &owner.get_sessions().schema_changes;
                    _ = timeout(CANCELLATION_TIMEOUT, schema_changes.cancel_requests()).await
                }
                Operation::SetDurability(level) => {
                    return Ok(self
                        .group_changes
                        .set_durability(&owner, &replica, level, lease)
                        .await);
                }
            }
            Ok(Reply::Done)
        };
        owner
            .stepped_down
            .run_until_cancelled(perform)
            .await
            .unwrap_or(Ok(Reply::Refused))
    }

    pub async fn perform_deletion(
        self: &Arc<Self>,
        tenant: &TenantName,
        attempt: Attempt,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let (replica, owner) = match self.replication.find_owner_of_epoch(tenant, attempt.epoch) {
            Ok(found) => found,
            Err(reply) => return Ok(*reply),
        };
        let _activity = replica.keep_active();
        if let Some(retry) = &attempt.retry {
            replica.find_idempotency_record(attempt.request_id, retry)?;
        }
        let bucket = replica.log.bucket.clone();
        let prepare = async {
            let cause = Some(CancellationCause::DeletionOrRestore);
            let quiescence = self.handovers.quiesce(&owner, &replica, cause).await?;
            // No reader would reach a seal after a lost record, and the deletion discards this copy.
            let end = replica.log.lock_head().get_known_end();
            if let Some(gap) = Log::find_gap(&bucket, end).await {
                return Err(gap.into());
            }
            let first_epoch = replica.log.lock_head().state.first_epoch;
            bucket.announce_deletion(first_epoch).await?;
            Ok::<_, RequestError>((quiescence, end))
        };
        let (_quiescence, end) = match prepare.await {
            // An earlier attempt may still be running here.
            Err(_) if attempt.retry.is_some() => return Ok(Reply::Interrupted),
            result => result?,
        };
        let reply = self
            .handovers
            .write_final_seal(
                &owner,
                &replica,
                Seal::new(Successor::Deleted),
                None,
                Some(lease),
            )
            .await;
        if let Reply::Done = reply {
            // The tombstone unlists the tenant and revokes its tokens, so success needs it.
            let tombstone = match finish_deletion(&bucket).await {
                // The name has a new tenant already, or the seal follows a lost record.
                Ok(false) => Log::find_gap(&bucket, end).await.map_or(Ok(()), Err),
                result => result.map(drop),
            };
            self.replication.close_replica(&replica, false).await;
            self.process
                .spawn(self.collector.clone().complete_deletion(tenant.clone()));
            if let Err(error) = tombstone {
                return Err(ErrorKind::OutcomeUnknown.with_message(format!(
                    "tenant {tenant} is deleted, but its manifest does not record that yet: {error}"
                )));
            }
        }
        Ok(reply)
    }

    pub async fn refresh_manifest(&self, tenant: &TenantName) -> Result<(), RequestError> {
        // An open that is in progress may have read the previous manifest.
        drop(self.replicas.lock_directory(tenant).await);
        match self.replicas.find_replica(tenant) {
            Some(replica) => Ok(replica.log.refresh_manifest(Priority::Commit).await?),
            None => Ok(()),
        }
    }

    /// Reads the manifest of `tenant` a few more times while it is open here.
    pub fn watch_manifest(&self, tenant: TenantName) {
        let replicas = self.replicas.clone();
        self.process.spawn(async move {
            for exponent in 0..WATCH_READ_COUNT {
                sleep(Duration::from_secs(1 << exponent)).await;
                if let Some(replica) = replicas.find_replica(&tenant) {
                    _ = replica.log.refresh_manifest(Priority::Commit).await;
                }
            }
        });
    }
}
