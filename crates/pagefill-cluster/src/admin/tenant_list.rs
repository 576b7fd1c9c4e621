//! Lists all tenants. It asks the servers, since reading every tenant's log would cost too much.

use std::collections::BTreeMap;

use futures::future::join_all;
use pagefill_storage::{StorageError, list_existing_tenants};
use tokio::time::timeout;

use crate::{
    admin::tenant_status::{CONFIRMATION_TIMEOUT, StatusReports},
    error::RequestError,
    message::{
        Reply, Request,
        status::{TenantListEntry, TenantStatus},
    },
};

impl StatusReports {
    /// Describes the tenants for which this server can confirm that it is still the owner.
    pub(crate) async fn list_owned_tenants(&self) -> Vec<TenantStatus> {
        let owners = self.replicas.list_owners();
        let statuses = owners.iter().map(|(replica, owner)| async move {
            let result = timeout(CONFIRMATION_TIMEOUT, owner.confirm_ownership(replica)).await;
            matches!(result, Ok(Ok(()))).then(|| self.describe_tenant(replica, owner))
        });
        join_all(statuses).await.into_iter().flatten().collect()
    }

    /// Returns the reports of the members that answer, in ascending order of epoch.
    async fn collect_owner_reports(&self) -> Result<Vec<TenantStatus>, StorageError> {
        let members = self.registry.read_members().await?;
        let request_list = |member| self.peers.call_live(member, Request::ListOwnedTenants);
        let mut reports = Vec::new();
        for reply in join_all(members.iter().map(request_list)).await {
            if let Ok(Reply::Tenants(statuses)) = reply {
                reports.extend(statuses);
            }
        }
        reports.sort_by_key(|status| status.epoch);
        Ok(reports)
    }

    /// Lists every tenant by name, with its status if an owner has confirmed one.
    pub async fn list_tenants(&self) -> Result<Vec<TenantListEntry>, RequestError> {
        let (names, reports) = tokio::try_join!(biased; list_existing_tenants(&self.process.store), self.collect_owner_reports())?;
        let mut entries = BTreeMap::new();
        for name in names {
            entries.insert(name.clone(), TenantListEntry::NoOwnerReported { name });
        }
        for status in reports {
            entries.insert(status.name.clone(), status.into());
        }
        Ok(entries.into_values().collect())
    }
}
