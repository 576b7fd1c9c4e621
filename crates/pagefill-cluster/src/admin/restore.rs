//! Restores a tenant in place, on its owner.

use std::sync::Arc;

use pagefill_format::{
    Commit, Epoch, IdempotencyRecord, RequestId, Seal, Successor, TenantName, Txid,
};
use pagefill_storage::{PreparedRestore, RestoreTarget, StorageError};
use pagefill_store::{Priority, StoreError};
use tokio::time::timeout;

use crate::{
    admin::owner_operations::OwnerOperations,
    error::{ErrorKind, RequestError},
    execution::cancellation::CancellationCause,
    failover::{handover::Quiescence, takeover::TakeoverCause},
    message::{Attempt, Reply, Retry, status::Restoration},
    peers::request_lease::RequestLease,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

/// Each manifest that a compaction publishes can release the layers that an attempt has planned.
const MAX_RESTORE_RETRY_COUNT: usize = 7;

impl Replica {
    /// Describes the restore that committed `txid`.
    fn describe_restoration(&self, txid: Txid) -> Restoration {
        let head = self.log.lock_head();
        let point = (head.manifest.restore_points.iter()).find(|point| point.txid == txid);
        Restoration {
            txid,
            previous_txid: txid.checked_sub(1).unwrap_or_default(),
            restored_txid: point.and_then(|point| Some(point.discontinuity?.source_txid)),
        }
    }

    /// Returns the txid that an earlier attempt of a restore committed, or `None` if none did.
    fn find_restore(
        &self,
        request_id: RequestId,
        retry: &Retry,
    ) -> Result<Option<Txid>, RequestError> {
        // It fails if the name now belongs to another tenant.
        self.find_idempotency_record(request_id, retry)?;
        let state = &self.log.lock_head().state;
        if state.restored_txid <= retry.durable_txid {
            return Ok(None);
        }
        // The idempotency record is in a commit without pages, just before the restore.
        let idempotency_record = state
            .idempotency_records
            .iter()
            .find(|(id, _)| *id == request_id);
        idempotency_record
            .map(|(_, txid)| Some(txid.next()))
            .ok_or_else(|| {
                ErrorKind::OutcomeUnknown.with_message(format!(
                "the owner failed; the restore points of tenant {} show whether it was restored",
                self.tenant
            ))
            })
    }
}

impl OwnerOperations {
    pub async fn perform_restore(
        self: &Arc<Self>,
        tenant: &TenantName,
        attempt: Attempt,
        target: RestoreTarget,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let Attempt {
            epoch, request_id, ..
        } = attempt;
        let (replica, owner) = match self.replication.find_owner_of_epoch(tenant, epoch) {
            Ok(found) => found,
            Err(reply) => return Ok(*reply),
        };
        let _activity = replica.keep_active();
        if let Some(retry) = &attempt.retry
            && let Some(txid) = replica.find_restore(request_id, retry)?
        {
            return Ok(Reply::Restored(replica.describe_restoration(txid)));
        }
        let (mut seal, quiescence) = match self.stage_restore(&owner, &replica, epoch, target).await
        {
            Ok(Some(staged)) => staged,
            Ok(None) => return Ok(Reply::Refused),
            // An earlier attempt may still be running here.
            Err(_)
                if attempt
                    .retry
                    .is_some_and(|retry| retry.first_epoch == epoch || retry.attempt_count > 1) =>
            {
                return Ok(Reply::Interrupted);
            }
            Err(error) => return Err(error),
        };
        let Successor::Restored { txid } = seal.successor else {
            return Ok(Reply::Refused);
        };
        seal.commits.push(Commit {
            idempotency_records: vec![IdempotencyRecord {
                request_id,
                response: None,
            }],
            ..Commit::default()
        });
        let reply = self
            .handovers
            .write_final_seal(&owner, &replica, seal, Some(epoch), Some(lease))
            .await;
        drop(quiescence);
        let Reply::Done = reply else { return Ok(reply) };
        let restoration = replica.describe_restoration(txid);
        tracing::info!(%tenant, ?restoration, "restored in place");
        // This server has most of the restored pages, so it should stay the owner.
        let (owner_operations, epoch) = (self.clone(), epoch.next());
        let is_fill_paused = owner.get_fill().is_paused();
        let takeover = self.process.spawn(async move {
            _ = (owner_operations
                .takeovers
                .acquire_ownership(&replica, TakeoverCause::Succession { epoch }))
            .await;
            if let Some(owner) = replica.get_owner().filter(|_| is_fill_paused) {
                owner.get_fill().is_paused.send_replace(true);
            }
        });
        // Otherwise the pause could undo a `fill/resume` that follows the reply.
        if is_fill_paused {
            _ = takeover.await;
        }
        Ok(Reply::Restored(restoration))
    }

    /// Stops writes, and returns the seal that ends `epoch` in the state at `target`.
    /// Returns `None` if the epoch has ended or is ending.
    async fn stage_restore<'a>(
        self: &Arc<Self>,
        owner: &'a Owner,
        replica: &Arc<Replica>,
        epoch: Epoch,
        target: RestoreTarget,
    ) -> Result<Option<(Seal, Quiescence<'a>)>, RequestError> {
        let shipping = timeout(DURABILITY_TIMEOUT, owner.ship_commits(replica)).await;
        if !matches!(shipping, Ok(Ok(()))) {
            return Ok(None);
        }
        let mut missing_keys = Vec::new();
        loop {
            let error = match PreparedRestore::new(&replica.log, epoch, target).await {
                Ok(restore) => {
                    let cause = Some(CancellationCause::DeletionOrRestore);
                    let quiescence = self.handovers.quiesce(owner, replica, cause).await?;
                    // The seal of an earlier restore may be in flight, and needs the layers that it staged.
                    if owner.stepped_down.is_cancelled() {
                        return Ok(None);
                    }
                    // The restore's manifest skips the tail.
                    replica.log.archive_keys(replica.log.get_position()).await?;
                    match restore.stage(&replica.log).await {
                        Ok(successor) => return Ok(Some((Seal::new(successor), quiescence))),
                        Err(StorageError::Superseded(_)) => return Ok(None),
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            // The refreshed manifest names no released object, so one that is missing twice is lost.
            match error {
                StorageError::Store(StoreError::NotFound { key })
                    if !missing_keys.contains(&key)
                        && missing_keys.len() < MAX_RESTORE_RETRY_COUNT =>
                {
                    missing_keys.push(key)
                }
                error => return Err(error.into()),
            }
            replica.log.refresh_manifest(Priority::Commit).await?;
        }
    }
}
