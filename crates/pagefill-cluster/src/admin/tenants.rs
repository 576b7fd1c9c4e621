//! An operator's commands for a tenant, on the calling side.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use derive_new::new;
use futures::future::join_all;
use pagefill_format::{Epoch, TenantName, Txid};
use pagefill_storage::{
    PinBatches, RestorePointListing, RestoreTarget, StorageError, TenantBucket,
    create_empty_tenant, finish_deletion, list_restore_points, purge_deleted_tenants,
    undelete_tenant,
};
use tokio::time::timeout;

use crate::{
    error::{ErrorKind, RequestError},
    membership::registry::Registry,
    message::{Attempt, Operation, Reply, TenantRequest, status::Restoration, wire::Message},
    peers::Peers,
    process::Process,
    replication::Replication,
    routing::Router,
};

/// A purge waits no longer for a server to delete its files. Its periodic check deletes them then.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct TenantCommands {
    pub(super) process: Arc<Process>,
    pub(super) registry: Arc<Registry>,
    pub(super) peers: Arc<Peers>,
    pub(super) router: Arc<Router>,
    pub(super) replication: Arc<Replication>,
    #[new(default)]
    pub(super) pin_batches: PinBatches,
}

impl TenantCommands {
    pub async fn create_tenant(&self, tenant: &TenantName) -> Result<(), RequestError> {
        Ok(create_empty_tenant(&self.process.store, tenant)
            .await
            .map(drop)?)
    }

    pub async fn delete_tenant(&self, tenant: &TenantName) -> Result<(), RequestError> {
        match self
            .router
            .route_to_owner(tenant, TenantRequest::Delete)
            .await
        {
            // An attempt whose reply was lost has succeeded if the tenant is gone.
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                // Its owner may have failed before it wrote the tombstone.
                match finish_deletion(&TenantBucket::new(&self.process.store, tenant)).await {
                    Ok(true) => Ok(()),
                    _ => Err(error),
                }
            }
            result => result.map(drop),
        }
    }

    pub async fn run_operation(
        &self,
        tenant: &TenantName,
        operation: Operation,
    ) -> Result<(), RequestError> {
        let is_retry = AtomicBool::new(false);
        let create_request = |attempt: Attempt| {
            is_retry.store(attempt.retry.is_some(), Relaxed);
            TenantRequest::Operate(operation)
        };
        match self.router.route_to_owner(tenant, create_request).await {
            // An operation has no idempotency record, so the error of a retry says nothing about earlier attempts.
            Err(error) if is_retry.load(Relaxed) && error.kind != ErrorKind::OutcomeUnknown => {
                Err(ErrorKind::OutcomeUnknown.with_message(format!(
                    "an earlier attempt of the operation may take effect, and its retry failed: {error}"
                )))
            }
            result => result.map(drop),
        }
    }

    pub async fn list_restore_points(
        &self,
        tenant: &TenantName,
        target: RestoreTarget,
        limit: usize,
    ) -> Result<RestorePointListing, RequestError> {
        Ok(list_restore_points(
            &TenantBucket::new(&self.process.store, tenant),
            target,
            limit,
        )
        .await?)
    }

    pub async fn undelete_tenant(
        &self,
        tenant: &TenantName,
        epoch: Option<Epoch>,
    ) -> Result<Txid, RequestError> {
        let report =
            undelete_tenant(&TenantBucket::new(&self.process.store, tenant), epoch).await?;
        Ok(report.txid)
    }

    pub async fn purge_tenant(self: &Arc<Self>, tenant: &TenantName) -> Result<(), RequestError> {
        let result = purge_deleted_tenants(&TenantBucket::new(&self.process.store, tenant)).await;
        if result.is_ok() {
            // Any earlier member of a group of the name may have files.
            let members = self.registry.get_members();
            let erase =
                |server| (self.peers).send_live(server, Message::EraseFiles(tenant.clone()));
            _ = timeout(ERASURE_TIMEOUT, join_all(members.iter().map(erase))).await;
        }
        let result = result.map(|purge| drop(self.process.spawn(purge.delete_late_layers())));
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
        match self.router.route_to_owner(tenant, create_request).await? {
            Reply::Restored(restoration) => Ok(restoration),
            reply => Err(ErrorKind::OutcomeUnknown
                .with_message(format!("the owner answered a restore with {reply:?}"))),
        }
    }
}
