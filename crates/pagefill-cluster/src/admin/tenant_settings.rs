//! Settings in a tenant's manifest, which any server changes and the tenant's group enforces.

use std::{iter::zip, time::Duration};

use futures::future::join_all;
use pagefill_format::{
    CpuQuota, NodeIdentity, Ownership, StandbyCachePercent, StatementTimeout, TenantName,
};
use pagefill_storage::{
    COLLECTION_GRACE, InitialSettings, Log, MAX_ISSUER_CLOCK_SKEW, MAX_STORE_CLOCK_SKEW,
    StorageError, TenantBucket,
};
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    admin::tenants::TenantCommands,
    error::{ErrorKind, RequestError},
    message::wire::Message,
};

/// Longer than a group of a large cluster takes to replace and fence a failed member.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(15);
const NOTICE_TIMEOUT: Duration = Duration::from_secs(10);
/// A change does not wait longer for a server that is to watch the manifest.
const WATCH_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(500);

fn check_size_quota(size_quota_bytes: Option<u64>) -> Result<(), RequestError> {
    if size_quota_bytes == Some(0) {
        return Err(ErrorKind::InvalidRequest.with_message(
                "a size quota of 0 is ambiguous: use 1 to stop all growth, or `none` (null in JSON) to remove the quota",
            ));
    }
    Ok(())
}

impl TenantCommands {
    pub fn check_initial_settings(&self, settings: InitialSettings) -> Result<(), RequestError> {
        check_size_quota(settings.size_quota_bytes)
    }

    /// Calls `write_manifest`, and returns once every server that may answer for the tenant has read
    /// the manifest, or has been replaced and fenced. An error names `change`. If this call is dropped,
    /// or its server fails, the others find the change by watching the manifest.
    ///
    /// With `affects_reads`, that includes a server whose member record has expired in a partition.
    async fn change_manifest<T>(
        &self,
        tenant: &TenantName,
        change: &str,
        affects_reads: bool,
        write_manifest: impl AsyncFnOnce(TenantBucket) -> Result<T, StorageError>,
    ) -> Result<T, RequestError> {
        let watchers = self.registry.get_members();
        let request_watch =
            |server| (self.peers).send_live(server, Message::WatchManifest(tenant.clone()));
        _ = timeout(WATCH_TIMEOUT, join_all(watchers.iter().map(request_watch))).await;
        let output = write_manifest(TenantBucket::new(&self.process.store, tenant)).await?;
        let stored_at = Instant::now();
        let report_unconfirmed = |cause: String| {
            ErrorKind::Unavailable.with_message(format!(
                "{change} is stored, but {cause}; repeat the request"
            ))
        };
        let report_store_error = |error: StorageError| {
            report_unconfirmed(format!("its servers are not known ({error})"))
        };
        let mut confirmed = Vec::new();
        let members = self.registry.read_members().await;
        let members = members.map_err(report_store_error)?;
        let notices = self.send_manifest_notices(tenant, &members, &mut confirmed);
        if notices.await.is_err() || affects_reads {
            // After this, a server reads the manifest before it answers outside a group, or takes over.
            sleep_until(stored_at + COLLECTION_GRACE).await;
        }
        let deadline = Instant::now() + ANNOUNCEMENT_TIMEOUT;
        loop {
            // A voter has no member record while it shuts down, or after its peers took it for dead.
            let log = Log::open_current(
                TenantBucket::new(&self.process.store, tenant),
                Priority::Commit,
            );
            let state = match log.await {
                Ok(log) => log.lock_head().state.clone(),
                Err(StorageError::TenantNotFound(_)) => return Ok(output),
                Err(error) => return Err(report_store_error(error)),
            };
            let groups = (state.unfenced_groups.iter().map(|(_, group)| group))
                .chain(state.ownership.as_deref());
            let mut voters: Vec<_> = groups.flat_map(Ownership::iter_members).cloned().collect();
            voters.retain(|voter| !confirmed.contains(voter));
            match (self.send_manifest_notices(tenant, &voters, &mut confirmed)).await {
                Ok(()) => return Ok(output),
                Err(cause) if Instant::now() >= deadline => return Err(report_unconfirmed(cause)),
                Err(_) => {}
            }
            // An owner replaces a failed peer by itself, but an idle tenant may have no owner left.
            _ = self.router.request_owner(tenant, None, false).await;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Makes `servers` read the manifest, and adds those that did to `confirmed`. An error names one that did not.
    async fn send_manifest_notices(
        &self,
        tenant: &TenantName,
        servers: &[NodeIdentity],
        confirmed: &mut Vec<NodeIdentity>,
    ) -> Result<(), String> {
        let notify = |server| {
            let notice = (self.peers).send_live(server, Message::RefreshManifest(tenant.clone()));
            timeout(NOTICE_TIMEOUT, notice)
        };
        let mut result = Ok(());
        for (server, response) in zip(servers, join_all(servers.iter().map(notify)).await) {
            let cause = match response {
                Ok(Ok(_)) => {
                    confirmed.push(server.clone());
                    continue;
                }
                Ok(Err(error)) => error.message,
                Err(_) => format!("no response within {NOTICE_TIMEOUT:?}"),
            };
            result = Err(format!(
                "server {} has not confirmed it ({cause})",
                server.id
            ));
        }
        result
    }

    /// Sets or removes the tenant's size quota, and returns once its group enforces that.
    pub async fn set_size_quota(
        &self,
        tenant: &TenantName,
        size_quota_bytes: Option<u64>,
    ) -> Result<(), RequestError> {
        check_size_quota(size_quota_bytes)?;
        let write = async move |bucket: TenantBucket| bucket.set_size_quota(size_quota_bytes).await;
        self.change_manifest(tenant, "the size quota", false, write)
            .await
    }

    /// Sets or removes the tenant's CPU quota, and returns once its group enforces that.
    pub async fn set_cpu_quota(
        &self,
        tenant: &TenantName,
        cpu_quota: Option<CpuQuota>,
    ) -> Result<(), RequestError> {
        let write = async move |bucket: TenantBucket| bucket.set_cpu_quota(cpu_quota).await;
        self.change_manifest(tenant, "the CPU quota", false, write)
            .await
    }

    /// Sets or removes the tenant's statement timeout, and returns once its group enforces that.
    pub async fn set_statement_timeout(
        &self,
        tenant: &TenantName,
        timeout: Option<StatementTimeout>,
    ) -> Result<(), RequestError> {
        let write = async move |bucket: TenantBucket| bucket.set_statement_timeout(timeout).await;
        self.change_manifest(tenant, "statement_timeout", false, write)
            .await
    }

    /// Sets how much of the tenant its standby keeps, and returns once its group knows that.
    pub async fn set_standby_cache_percent(
        &self,
        tenant: &TenantName,
        percent: StandbyCachePercent,
    ) -> Result<(), RequestError> {
        let write =
            async move |bucket: TenantBucket| bucket.set_standby_cache_percent(percent).await;
        self.change_manifest(tenant, "standby_cache_percent", false, write)
            .await
    }

    /// A revocation covers this host's time, and cannot be taken back. This fails if that time is far
    /// ahead of the store's, unless the store has stepped back from it.
    pub fn check_host_clock_lead(&self) -> Result<(), RequestError> {
        let lead_ms = self.process.store.get_host_lead_ms();
        if Duration::from_millis(lead_ms) > MAX_STORE_CLOCK_SKEW {
            return Err(ErrorKind::Unavailable.with_message(format!(
                "the store's clock is {} s behind that of server {}, so a revocation could miss earlier tokens or refuse new ones; correct the clock, or use another server",
                lead_ms / 1000,
                self.process.identity.id
            )));
        }
        Ok(())
    }

    /// Revokes the tenant's tokens that were issued before `issued_before_ms`, by default all.
    /// Returns that time once the tenant's group enforces it, and every issuer's clock has passed it.
    pub async fn revoke_tokens(
        &self,
        tenant: &TenantName,
        issued_before_ms: Option<u64>,
    ) -> Result<u64, RequestError> {
        let now_ms = self.process.store.get_unix_time_ms();
        const { assert!(COLLECTION_GRACE.as_millis() > 2 * MAX_ISSUER_CLOCK_SKEW.as_millis()) };
        let (requested_ms, issued_before_ms) =
            (issued_before_ms, issued_before_ms.unwrap_or(now_ms));
        if Duration::from_millis(issued_before_ms.saturating_sub(now_ms)) > MAX_ISSUER_CLOCK_SKEW {
            return Err(ErrorKind::InvalidRequest.with_message(format!(
                "the revocation time {issued_before_ms} ms is in the future, and would refuse new tokens too; it is now {now_ms} ms"
            )));
        }
        let earliest_ms = self.process.store.get_time_bounds().earliest_ms;
        let lead = Duration::from_millis(issued_before_ms.saturating_sub(earliest_ms));
        if lead > MAX_STORE_CLOCK_SKEW {
            return Err(ErrorKind::Unavailable.with_message(format!(
                "the store's clock is {} s ahead of that of server {}, so the revocation could refuse new tokens too; correct the clock, or use another server",
                lead.as_secs(),
                self.process.identity.id
            )));
        }
        if requested_ms.is_none() {
            self.check_host_clock_lead()?;
        }
        let write = async move |bucket: TenantBucket| bucket.revoke_tokens(requested_ms).await;
        self.change_manifest(tenant, "the revocation", true, write)
            .await
    }
}
