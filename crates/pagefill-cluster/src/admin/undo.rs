//! Restores in place, undeletion and purges, on the calling side and on the owner.

use std::sync::Arc;

use pagefill_format::{Commit, Epoch, Receipt, RequestId, Seal, Successor, TenantName, Txid};
use pagefill_storage::{
    PreparedRestore, RestorePointListing, RestoreTarget, StorageError, TenantBucket,
    list_restore_points, purge_deleted_tenants, undelete_tenant,
};
use pagefill_store::Priority;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    ErrorKind, Node, RequestError,
    failover::takeover::TakeoverCause,
    message::{Attempt, Reply, Retry, TenantRequest},
    peers::request_lease::RequestLease,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner, Quiescence},
        replica::Replica,
    },
};

/// Each manifest that a compaction publishes can release the layers that an attempt has planned.
const MAX_RESTORE_RETRY_COUNT: usize = 7;

/// The result of a restore in place. Restoring `previous_txid` undoes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// The new transaction, which has the restored state.
    pub txid: Txid,
    pub previous_txid: Txid,
    /// The transaction whose state was restored. `None` if that has expired already.
    pub restored_txid: Option<Txid>,
}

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
        self.find_receipt(request_id, retry)?;
        let state = &self.log.lock_head().state;
        if state.restored_txid <= retry.durable_txid {
            return Ok(None);
        }
        // The receipt is in a commit without pages, just before the restore.
        let receipt = state.receipts.iter().find(|(id, _)| *id == request_id);
        receipt.map(|(_, txid)| Some(txid.next())).ok_or_else(|| {
            ErrorKind::OutcomeUnknown.with_message(format!(
                "the owner failed; the restore points of tenant {} show whether it was restored",
                self.tenant
            ))
        })
    }
}

impl Owner {
    /// Stops writes, and returns the seal that ends `epoch` in the state at `target`.
    /// Returns `None` if the epoch has ended or is ending.
    async fn stage_restore(
        &self,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
        epoch: Epoch,
        target: RestoreTarget,
    ) -> Result<Option<(Seal, Quiescence<'_>)>, RequestError> {
        let shipping = timeout(DURABILITY_TIMEOUT, self.ship_commits(replica)).await;
        if !matches!(shipping, Ok(Ok(()))) {
            return Ok(None);
        }
        let mut previous_messages = Vec::new();
        loop {
            let error = match PreparedRestore::new(&replica.log, epoch, target).await {
                Ok(restore) => {
                    let quiescence = self.quiesce(node, replica).await?;
                    // The seal of an earlier restore may be in flight, and needs the layers that it staged.
                    if self.stepped_down.is_cancelled() {
                        return Ok(None);
                    }
                    match restore.stage(&replica.log).await {
                        Ok(successor) => return Ok(Some((Seal::new(successor), quiescence))),
                        Err(StorageError::Superseded(_)) => return Ok(None),
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            // The refreshed manifest names no released object, so one that is missing twice is lost.
            let message = error.to_string();
            if !error.is_object_missing()
                || previous_messages.contains(&message)
                || previous_messages.len() == MAX_RESTORE_RETRY_COUNT
            {
                return Err(error.into());
            }
            previous_messages.push(message);
            replica.log.refresh_manifest(Priority::Commit).await?;
        }
    }
}

impl Node {
    /// Returns the time of the store's clock, which labels commits.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.store.get_unix_time_ms()
    }

    pub async fn list_restore_points(
        &self,
        tenant: &TenantName,
        target: RestoreTarget,
        limit: usize,
    ) -> Result<RestorePointListing, RequestError> {
        Ok(list_restore_points(&TenantBucket::new(&self.store, tenant), target, limit).await?)
    }

    pub async fn undelete_tenant(
        &self,
        tenant: &TenantName,
        epoch: Option<Epoch>,
    ) -> Result<Txid, RequestError> {
        let report = undelete_tenant(&TenantBucket::new(&self.store, tenant), epoch).await?;
        Ok(report.txid)
    }

    pub async fn purge_tenant(self: &Arc<Self>, tenant: &TenantName) -> Result<(), RequestError> {
        let result = purge_deleted_tenants(&TenantBucket::new(&self.store, tenant)).await;
        let result = result.map(|purge| drop(self.spawn(purge.delete_late_layers())));
        result.map_err(|error| match error {
            StorageError::DeletedTenantNotFound { .. } => error.into(),
            _ => ErrorKind::OutcomeUnknown.with_message(format!(
                "the purge of tenant {tenant} may be incomplete, and can be repeated: {error}"
            )),
        })
    }

    pub async fn restore_tenant(
        &self,
        tenant: &TenantName,
        target: RestoreTarget,
    ) -> Result<Restoration, RequestError> {
        let create_request = |attempt| TenantRequest::Restore(attempt, target);
        match self.route_to_owner(tenant, create_request).await? {
            Reply::Restored(restoration) => Ok(restoration),
            reply => Err(ErrorKind::OutcomeUnknown
                .with_message(format!("the owner answered a restore with {reply:?}"))),
        }
    }

    pub(crate) async fn perform_restore(
        self: &Arc<Self>,
        tenant: &TenantName,
        attempt: Attempt,
        target: RestoreTarget,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let Attempt {
            epoch, request_id, ..
        } = attempt;
        let (replica, owner) = match self.find_owner_of_epoch(tenant, epoch) {
            Ok(found) => found,
            Err(reply) => return Ok(*reply),
        };
        if let Some(retry) = &attempt.retry
            && let Some(txid) = replica.find_restore(request_id, retry)?
        {
            return Ok(Reply::Restored(replica.describe_restoration(txid)));
        }
        let (mut seal, quiescence) = match owner.stage_restore(self, &replica, epoch, target).await
        {
            Ok(Some(staged)) => staged,
            Ok(None) => return Ok(Reply::Refused),
            // An earlier attempt may still be running here.
            Err(_)
                if attempt
                    .retry
                    .is_some_and(|retry| retry.first_epoch == epoch) =>
            {
                return Ok(Reply::Interrupted);
            }
            Err(error) => return Err(error),
        };
        let Successor::Restored { txid } = seal.successor else {
            return Ok(Reply::Refused);
        };
        seal.commits.push(Commit {
            receipts: vec![Receipt {
                request_id,
                response: None,
            }],
            ..Commit::default()
        });
        let reply = owner
            .write_final_seal(&replica, seal, Some(epoch), Some((&self.peers, lease)))
            .await;
        drop(quiescence);
        let Reply::Done = reply else { return Ok(reply) };
        let restoration = replica.describe_restoration(txid);
        tracing::info!(%tenant, ?restoration, "restored in place");
        // This server has most of the restored pages, so it should stay the owner.
        let (node, epoch) = (self.clone(), epoch.next());
        self.spawn(async move {
            _ = (node.acquire_ownership(&replica, TakeoverCause::Succession { epoch })).await;
        });
        Ok(Reply::Restored(restoration))
    }
}
