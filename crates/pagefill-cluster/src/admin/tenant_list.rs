//! Lists all tenants. It asks the servers, since reading every tenant's log would cost too much.

use std::{
    collections::BTreeMap,
    ops::{
        Bound::{Excluded, Included, Unbounded},
        RangeBounds,
    },
};

use futures::future::join_all;
use pagefill_format::{NodeIdentity, TenantName};
use pagefill_storage::{TenantPage, list_tenant_page};
use tokio::time::timeout;

use crate::{
    admin::tenant_status::{CONFIRMATION_TIMEOUT, StatusReports},
    error::RequestError,
    message::{
        NameRange, Reply, Request,
        status::{TenantListEntry, TenantStatus},
    },
};

impl StatusReports {
    /// Describes the tenants for which this server can confirm that it is still the owner.
    pub(crate) async fn list_owned_tenants(
        &self,
        range: impl RangeBounds<TenantName>,
    ) -> Vec<TenantStatus> {
        let mut owners = self.replicas.list_owners();
        owners.retain(|(replica, _)| range.contains(&replica.tenant));
        let statuses = owners.iter().map(|(replica, owner)| async move {
            let result = timeout(CONFIRMATION_TIMEOUT, owner.confirm_ownership(replica)).await;
            matches!(result, Ok(Ok(()))).then(|| self.describe_tenant(replica, owner))
        });
        join_all(statuses).await.into_iter().flatten().collect()
    }

    /// Returns the reports of the members that answer, in ascending order of epoch.
    async fn collect_owner_reports(
        &self,
        members: &[NodeIdentity],
        range: &NameRange,
    ) -> Vec<TenantStatus> {
        let request_list =
            |member| (self.peers).call_live(member, Request::ListOwnedRange(range.clone()));
        let mut reports = Vec::new();
        for reply in join_all(members.iter().map(request_list)).await {
            if let Ok(Reply::Tenants(statuses)) = reply {
                reports.extend(statuses);
            }
        }
        reports.retain(|status| range.contains(&status.name));
        reports.sort_by_key(|status| status.epoch);
        reports
    }

    /// Lists every tenant by name, with its status if an owner has confirmed one.
    pub async fn list_tenants(&self) -> Result<Vec<TenantListEntry>, RequestError> {
        Ok(self.list_tenant_page(None, usize::MAX).await?.0)
    }

    /// Like `list_tenants`, for about `limit` names after `after`. Also returns the `after` of the next page.
    pub async fn list_tenant_page(
        &self,
        after: Option<TenantName>,
        limit: usize,
    ) -> Result<(Vec<TenantListEntry>, Option<TenantName>), RequestError> {
        let list_page = list_tenant_page(&self.process.store, after.as_ref(), limit);
        let (TenantPage { names, end }, members) =
            tokio::try_join!(biased; list_page, self.registry.read_members())?;
        let range = (
            after.map_or(Unbounded, Excluded),
            end.clone().map_or(Unbounded, Included),
        );
        let reports = self.collect_owner_reports(&members, &range).await;
        let mut entries = BTreeMap::new();
        for name in names {
            entries.insert(name.clone(), TenantListEntry::NoOwnerReported { name });
        }
        for status in reports {
            entries.insert(status.name.clone(), status.into());
        }
        Ok((entries.into_values().collect(), end))
    }
}
