//! Settles a creation whose activation may still be in flight.
//!
//! An activation is a compare-and-swap of the pending manifest, which the store can apply after its
//! creator has failed. Any other change of the manifest fences it, and a running creator repeats it.
//!
//! The txid of a pending manifest counts fences and announcements. It is odd after a fence, so later
//! readers need none, and a creator makes it even again before it sends an activation.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{Manifest, TenantLifecycle, TenantName, Txid, envelope::Envelope};
use pagefill_store::{Priority, Store, Version};
use tokio::time::{Instant, sleep};

use crate::{
    StorageError, TenantBucket, copy::is_copied_floor, list_deleted_tenants,
    tenant_registry::list_registered_page,
};

/// A reader fences a pending manifest that has not changed for this long. The delay doubles with each
/// announcement after the first, so that readers do not fail every compare-and-swap of a slow creator.
const FENCE_DELAY: Duration = Duration::from_secs(2);
const MAX_DOUBLING_COUNT: u64 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SETTLEMENT_CONCURRENCY: usize = 64;

/// The txid of a pending manifest for which no activation has been announced.
pub(crate) const UNANNOUNCED_TXID: Txid = Txid::FIRST;

/// Returns whether a creator may send an activation for `manifest`.
pub(crate) fn is_announced(manifest: &Manifest) -> bool {
    manifest.lifecycle == TenantLifecycle::Pending && manifest.state.txid.get().is_multiple_of(2)
}

/// `manifest` must be pending.
pub(crate) fn announce_activation(manifest: &mut Manifest, now_ms: u64) {
    manifest.state.txid = Txid::new(manifest.state.txid.get().next_multiple_of(2));
    manifest.state.timestamp_ms = now_ms;
}

/// The age of the announcement counts too, since a request can time out before a long delay ends.
fn is_fence_due(manifest: &Manifest, waited: Duration, now_ms: u64) -> bool {
    let doubling_count = (manifest.state.txid.get() / 2).saturating_sub(1);
    let delay = FENCE_DELAY * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
    let age = Duration::from_millis(now_ms.saturating_sub(manifest.state.timestamp_ms));
    waited >= FENCE_DELAY && waited.max(age) >= delay
}

impl TenantBucket {
    /// Like `read_active_manifest`. After `TenantNotFound`, no activation that was sent before this
    /// call can be applied. After success, no write of `copy` can, so it must not be used on a
    /// bucket that is still a copy.
    pub(crate) async fn read_settled_manifest(
        &self,
        priority: Priority,
    ) -> Result<(Manifest, Version), StorageError> {
        let key = self.format_key("manifest");
        let (mut first_read, mut is_copy_fenced) = (None, false);
        while let Some((mut manifest, version)) =
            self.read_object::<Manifest>(&key, priority).await?
        {
            if manifest.lifecycle == TenantLifecycle::Active {
                if is_copy_fenced || !is_copied_floor(&manifest.state) {
                    return Ok((manifest, version));
                }
                manifest.revision += 1;
                let fence = (self.store).replace(&key, manifest.encode(), Some(&version), priority);
                if let Some(version) = fence.await? {
                    return Ok((manifest, version));
                }
                // The write that has won is a fence too.
                is_copy_fenced = true;
                continue;
            }
            let (first_revision, read_at) =
                *first_read.get_or_insert((manifest.revision, Instant::now()));
            if manifest.revision != first_revision || !is_announced(&manifest) {
                break;
            }
            if is_fence_due(&manifest, read_at.elapsed(), self.store.get_unix_time_ms()) {
                manifest.revision += 1;
                manifest.state.txid += 1;
                let fence = (self.store).replace(&key, manifest.encode(), Some(&version), priority);
                if fence.await?.is_some() {
                    break;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(StorageError::TenantNotFound(self.tenant.clone()))
    }
}

/// Like `list_registered_tenants`, without the names whose creation is unfinished. It settles those.
pub async fn list_existing_tenants(store: &Store) -> Result<Vec<TenantName>, StorageError> {
    Ok(list_tenant_page(store, None, usize::MAX).await?.names)
}

/// A part of the list of tenants.
pub struct TenantPage {
    pub names: Vec<TenantName>,
    /// The last name that this page covers, unless it is the last page.
    pub end: Option<TenantName>,
}

/// Like `list_existing_tenants`, for at most `limit` names after `after`.
pub async fn list_tenant_page(
    store: &Store,
    after: Option<&TenantName>,
    limit: usize,
) -> Result<TenantPage, StorageError> {
    let mut tenants = list_registered_page(store, after, limit.saturating_add(1)).await?;
    let is_last_page = tenants.len() <= limit;
    tenants.truncate(limit);
    let end = tenants.last().filter(|_| !is_last_page).cloned();
    // A creation requests a sweep before it registers the name, and until it has activated it.
    let mut candidates = list_deleted_tenants(store).await?;
    let registered = BTreeSet::from_iter(&tenants);
    candidates.retain(|name| registered.contains(name));
    let select_if_absent = |name: TenantName| async move {
        let bucket = TenantBucket::new(store, &name);
        match bucket.read_settled_manifest(Priority::Commit).await {
            Err(StorageError::TenantNotFound(_)) => Ok(Some(name)),
            Ok(_) | Err(StorageError::Corrupt { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let checks = stream::iter(candidates).map(select_if_absent);
    let absent: Vec<_> = (checks
        .buffer_unordered(SETTLEMENT_CONCURRENCY)
        .try_collect())
    .await?;
    let absent = BTreeSet::from_iter(absent.into_iter().flatten());
    tenants.retain(|name| !absent.contains(name));
    Ok(TenantPage {
        names: tenants,
        end,
    })
}
