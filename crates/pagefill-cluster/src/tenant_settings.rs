//! Settings in a tenant's manifest, which any server changes and the tenant's group enforces.

use std::time::Duration;

use futures::future::join_all;
use pagefill_format::{NodeIdentity, Ownership, TenantName};
use pagefill_storage::{Log, TenantBucket};
use pagefill_store::Priority;
use tokio::time::{Instant, sleep};

use crate::{ErrorKind, Node, RequestError, wire::Message};

/// Longer than a group of a large cluster takes to replace and fence a failed member.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Node {
    pub(crate) async fn refresh_manifest(&self, tenant: &TenantName) -> Result<(), RequestError> {
        // An open that is in progress may have read the previous manifest.
        drop(self.lock_directory(tenant).await);
        match self.find_replica(tenant) {
            Some(replica) => Ok(replica.log.refresh_manifest(Priority::Commit).await?),
            None => Ok(()),
        }
    }

    /// Returns once every server that may answer for the tenant has read the manifest, or has been
    /// replaced and fenced. An error names `change`.
    pub(crate) async fn announce_manifest(
        &self,
        tenant: &TenantName,
        change: &str,
    ) -> Result<(), RequestError> {
        let notify = async |member: NodeIdentity| {
            let message = Message::RefreshManifest(tenant.clone());
            let error = self.peers.send_live(&member, message).await.err()?;
            Some((member, error))
        };
        let deadline = Instant::now() + ANNOUNCEMENT_TIMEOUT;
        let mut members = self.get_members().to_vec();
        loop {
            let failures = join_all(members.into_iter().map(notify)).await;
            let failures: Vec<_> = failures.into_iter().flatten().collect();
            if failures.is_empty() {
                return Ok(());
            }
            // Any server outside the groups reads the manifest before it answers.
            let log = Log::open_current(TenantBucket::new(&self.store, tenant), Priority::Commit);
            let state = log.await?.lock_head().state.clone();
            let groups = (state.unsettled.iter().map(|(_, group)| group)).chain(&state.ownership);
            let voters: Vec<_> = groups.flat_map(Ownership::iter_members).collect();
            let Some((member, error)) =
                failures.iter().find(|(member, _)| voters.contains(&member))
            else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(ErrorKind::Unavailable.with_message(format!(
                    "{change} is stored, but server {} has not confirmed it ({error}); repeat the request",
                    member.id
                )));
            }
            // An owner replaces a failed peer by itself, but an idle tenant may have no owner left.
            _ = self.request_owner(tenant, None, false).await;
            sleep(RETRY_DELAY).await;
            members = failures.into_iter().map(|(member, _)| member).collect();
        }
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
