//! Creates tenants with settings, and moves whole databases between the bucket and temporary files.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use pagefill_format::TenantName;
use pagefill_scratch::{TemporarySpace, VerifiedFile};
use pagefill_storage::{
    BackupReport, CreatedTenant, InitialSettings, KnownEnd, Log, OwnerLink, RestoreTarget,
    StorageError, TenantBucket, create_empty_tenant_with_settings, finish_deletion,
    fork_tenant_with_settings, import_temporary_file, restore_temporary_database,
};
use tokio::time::timeout;

use crate::{
    admin::tenants::TenantCommands, error::RequestError, message::Operation,
    replication::log_ends::MemberSelection,
};

/// After this, the caller sends its request through the bucket.
const SHIP_TIMEOUT: Duration = Duration::from_secs(5);

impl OwnerLink for TenantCommands {
    fn ship_commits<'a>(&'a self, tenant: &'a TenantName) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let shipping = timeout(SHIP_TIMEOUT, self.run_operation(tenant, Operation::Ship));
            matches!(shipping.await, Ok(Ok(())))
        })
    }

    fn find_known_end(&self, tenant: &TenantName) -> Option<KnownEnd> {
        self.replication.log_ends.find_end(tenant)
    }

    fn record_member_ends<'a>(&'a self, log: &'a Log) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let ownership = log.lock_head().state.ownership.clone();
            (self
                .replication
                .record_member_ends(log, ownership.as_deref(), MemberSelection::All))
            .await
        })
    }
}

impl TenantCommands {
    /// With `uses_tokens`, a token that is issued after this returns is valid for the tenant.
    async fn complete_creation(&self, created: CreatedTenant, uses_tokens: bool) -> BackupReport {
        if uses_tokens {
            created.wait_for_revocation_time().await;
        }
        let report = created.report;
        self.process.spawn(created.withdraw_sweep_request());
        report
    }

    /// Creates `tenant`, empty or as a fork of `seed`. No request finds it without `settings`.
    pub async fn create_configured_tenant(
        &self,
        tenant: &TenantName,
        seed: Option<&(TenantName, RestoreTarget)>,
        settings: InitialSettings,
        uses_tokens: bool,
    ) -> Result<BackupReport, RequestError> {
        self.check_initial_settings(settings)?;
        let store = &self.process.store;
        let created = match seed {
            Some((source, target)) => {
                fork_tenant_with_settings(
                    store,
                    source,
                    tenant,
                    *target,
                    settings,
                    Some(self),
                    &self.pin_batches,
                )
                .await?
            }
            None => create_empty_tenant_with_settings(store, tenant, settings).await?,
        };
        Ok(self.complete_creation(created, uses_tokens).await)
    }

    pub async fn check_tenant_absent(&self, tenant: &TenantName) -> Result<(), RequestError> {
        match finish_deletion(&TenantBucket::new(&self.process.store, tenant)).await? {
            true => Ok(()),
            false => Err(StorageError::TenantExists(tenant.clone()).into()),
        }
    }

    /// Creates `tenant` from `file`, which has passed an import's checks, as `settings` has its own.
    pub async fn import_tenant(
        &self,
        tenant: &TenantName,
        file: Arc<VerifiedFile>,
        settings: InitialSettings,
        uses_tokens: bool,
    ) -> Result<BackupReport, RequestError> {
        let import = import_temporary_file(&self.process.store, tenant, file, settings, &|_, _| {});
        Ok(self.complete_creation(import.await?, uses_tokens).await)
    }

    /// Returns a SQLite file with the state at `target`, and the space that accounts for it.
    pub async fn export_tenant(
        &self,
        tenant: &TenantName,
        target: RestoreTarget,
    ) -> Result<(Arc<VerifiedFile>, TemporarySpace, BackupReport), RequestError> {
        let bucket = TenantBucket::new(&self.process.store, tenant);
        Ok(restore_temporary_database(&bucket, target, self).await?)
    }

    /// Returns the issue time for a new token of `tenant`.
    pub async fn read_token_issue_time_ms(&self, tenant: &TenantName) -> Result<u64, RequestError> {
        Ok((TenantBucket::new(&self.process.store, tenant).read_token_issue_time_ms()).await?)
    }

    /// Returns once the deletion of `tenant` no longer revokes new tokens of its name.
    pub async fn wait_for_revocation_time(&self, tenant: &TenantName) {
        (TenantBucket::new(&self.process.store, tenant).wait_for_revocation_time()).await
    }
}
