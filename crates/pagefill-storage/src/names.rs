//! Finds every name that has objects in the bucket, and repairs the listings of names.
//!
//! A request to delete `deleted/NAME` can arrive at any later time, when the key is needed again, and
//! earlier releases also reuse the keys below `tenants/`. So only a name's manifest says what it holds.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{TenantLifecycle, TenantName};
use pagefill_store::{Priority, Store};

use crate::{
    StorageError, TenantBucket, deletion::needs_later_sweep, list_deleted_tenants,
    list_registered_tenants,
};

const LISTING_CONCURRENCY: usize = 64;
const REPAIR_CONCURRENCY: usize = 16;
/// For this long after a deletion, an upload that was in flight is looked for.
const LATE_UPLOAD_TIMEOUT_MS: u64 = 24 * 3600 * 1000;

/// Lists the names that have objects below those first key segments that `is_selected` accepts.
async fn list_stored_names(
    store: &Store,
    is_selected: impl Fn(&str) -> bool,
    priority: Priority,
) -> Result<BTreeSet<TenantName>, StorageError> {
    let mut segments = store.list_directories("", priority).await?;
    let is_hash = |segment: &str| segment.len() == 2 && u8::from_str_radix(segment, 16).is_ok();
    segments.retain(|segment| is_hash(segment) && is_selected(segment));
    let list_names = |segment: String| async move {
        let directories = store.list_directories(&segment, priority).await?;
        let mut names: Vec<_> = (directories.iter().filter_map(|name| name.parse().ok())).collect();
        names.retain(|name| {
            TenantBucket::new(store, name)
                .format_key("")
                .starts_with(&segment)
        });
        Ok::<_, StorageError>(names)
    };
    let listings = stream::iter(segments).map(list_names);
    let names = listings.buffer_unordered(LISTING_CONCURRENCY).try_concat();
    Ok(names.await?.into_iter().collect())
}

async fn list_listed_names(store: &Store) -> Result<BTreeSet<TenantName>, StorageError> {
    let (registered, deleted) =
        tokio::try_join!(biased; list_registered_tenants(store), list_deleted_tenants(store))?;
    Ok(registered.into_iter().chain(deleted).collect())
}

/// Lists every name that has or had a tenant, and those whose objects are lost but still listed.
pub async fn list_all_names(store: &Store) -> Result<BTreeSet<TenantName>, StorageError> {
    let stored = list_stored_names(store, |_| true, Priority::Commit);
    let (stored, listed) = tokio::try_join!(biased; stored, list_listed_names(store))?;
    // Without a manifest, such a name holds only what an interrupted copy of `2c31e40` left.
    let keep_with_manifest = |name: TenantName| async move {
        let key = TenantBucket::new(store, &name).format_key("manifest");
        Ok::<_, StorageError>(store.get(&key, Priority::Commit).await?.map(|_| name))
    };
    let checks = stream::iter(&stored - &listed).map(keep_with_manifest);
    let unlisted: Vec<_> = (checks.buffer_unordered(LISTING_CONCURRENCY).try_collect()).await?;
    Ok(listed
        .into_iter()
        .chain(unlisted.into_iter().flatten())
        .collect())
}

/// Lists a name that neither listing has, if its manifest or its layers call for that.
async fn repair_name(bucket: &TenantBucket) -> Result<(), StorageError> {
    let Some(manifest) = bucket.read_manifest(Priority::Maintenance).await? else {
        return Ok(());
    };
    let ended_at_ms = (manifest.tokens_valid_from_ms).max(manifest.state.timestamp_ms);
    let age_ms = (bucket.store.get_unix_time_ms()).saturating_sub(ended_at_ms);
    // The sweep registers an active tenant.
    let needs_sweep = manifest.lifecycle == TenantLifecycle::Active
        || needs_later_sweep(&manifest)
        || (age_ms < LATE_UPLOAD_TIMEOUT_MS
            && !(bucket.list_segments(Priority::Maintenance).await?).is_empty());
    match needs_sweep {
        true => bucket.request_sweep().await,
        false => Ok(()),
    }
}

/// Requests a sweep of the unlisted names that need one, below the first key segments that
/// `is_selected` accepts. A name that fails does not stop the others.
pub async fn repair_listings(
    store: &Store,
    is_selected: impl Fn(&str) -> bool,
) -> Result<(), StorageError> {
    let stored = list_stored_names(store, is_selected, Priority::Maintenance).await?;
    if stored.is_empty() {
        return Ok(());
    }
    let unlisted = &stored - &list_listed_names(store).await?;
    let repair = |name| async move { repair_name(&TenantBucket::new(store, &name)).await };
    let repairs = stream::iter(unlisted).map(repair);
    let results: Vec<_> = repairs.buffer_unordered(REPAIR_CONCURRENCY).collect().await;
    results.into_iter().collect()
}
