//! Settings in a tenant's manifest, which any server changes and the tenant's group enforces.

use futures::future::join_all;
use pagefill_format::{NodeIdentity, Ownership, TenantName};
use pagefill_storage::{Log, TenantBucket};
use pagefill_store::Priority;

use crate::{ErrorKind, Node, RequestError, wire::Message};

impl Node {
    pub(crate) async fn refresh_manifest(&self, tenant: &TenantName) -> Result<(), RequestError> {
        // An open that is in progress may have read the previous manifest.
        drop(self.lock_directory(tenant).await);
        match self.find_replica(tenant) {
            Some(replica) => Ok(replica.log.refresh_manifest(Priority::Commit).await?),
            None => Ok(()),
        }
    }

    /// Returns once every server of the tenant's group has read the manifest. An error names `change`.
    pub(crate) async fn announce_manifest(
        &self,
        tenant: &TenantName,
        change: &str,
    ) -> Result<(), RequestError> {
        let notify = async |member: &NodeIdentity| {
            let message = Message::RefreshManifest(tenant.clone());
            let error = self.peers.send_live(member, message).await.err()?;
            Some((member.clone(), error))
        };
        let failures = join_all(self.get_members().iter().map(notify)).await;
        let mut failures = failures.into_iter().flatten().peekable();
        // Any other server reads the manifest before it answers.
        if failures.peek().is_some() {
            let log = Log::open_current(TenantBucket::new(&self.store, tenant), Priority::Commit);
            let group = log.await?.lock_head().state.ownership.clone();
            let is_in_group = |member: &NodeIdentity| {
                group
                    .iter()
                    .flat_map(Ownership::iter_members)
                    .any(|other| other == member)
            };
            if let Some((member, error)) = failures.find(|(member, _)| is_in_group(member)) {
                return Err(ErrorKind::Unavailable.with_message(format!(
                    "{change} is stored, but server {} has not confirmed it ({error}); repeat the request",
                    member.id
                )));
            }
        }
        Ok(())
    }

    /// Sets or removes the tenant's size quota, and returns once its group enforces that.
    pub async fn set_size_quota(
        &self,
        tenant: &TenantName,
        size_quota_bytes: Option<u64>,
    ) -> Result<(), RequestError> {
        if size_quota_bytes == Some(0) {
            return Err(ErrorKind::InvalidRequest.with_message(
                "a size quota of 0 is ambiguous: use 1 to stop all growth, or `none` (null in JSON) to remove the quota",
            ));
        }
        (TenantBucket::new(&self.store, tenant).set_size_quota(size_quota_bytes)).await?;
        self.announce_manifest(tenant, "the size quota").await
    }
}
