//! Retains deleted tenants, and removes them and abandoned creations.
//!
//! The sweep request is a separate object, so it can race with a change of the manifest. Whoever
//! deletes it reads the manifest afterwards, and restores it if it is needed.
//! `repair_listings` undoes a deletion that arrives later still.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use pagefill_format::{
    DeletedTenant, Epoch, ForkPin, LayerId, LogState, Manifest, TenantLifecycle, TenantName,
};
use pagefill_store::{Priority, Store};
use tokio::time::sleep;

use crate::{
    Log, StorageError, TenantBucket,
    collection::{Inventory, PIN_CONCURRENCY, find_released_pins, release_objects},
    incremental_import::CHECKPOINT_NAME,
    reachability::Reachability,
    retention::Expiry,
    tokens::compute_revocation_time_ms,
    undeletion::is_orphaned_undeletion,
};

/// A creation that is still pending after this long is cancelled. If it is alive, it fails.
const CREATION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const LATE_LAYER_CHECK_COUNT: u32 = 8;

/// Removes the tenants that `tombstone` has ended from the listing, and deletes the name's caches.
pub(crate) async fn unregister_tenant(
    bucket: &TenantBucket,
    tombstone: &Manifest,
) -> Result<(), StorageError> {
    let mut keys = bucket.list_ended_entry_keys(tombstone).await?;
    keys.extend(bucket.list_expired_key_archives().await?.0);
    keys.push(bucket.format_deletion_intent_key(tombstone.state.first_epoch));
    keys.extend(["boot", CHECKPOINT_NAME].map(|name| bucket.format_key(name)));
    Ok(bucket.store.delete(&keys, Priority::Commit).await?)
}

/// Returns whether the manifest keeps objects that only a sweep will release.
pub(crate) fn needs_later_sweep(manifest: &Manifest) -> bool {
    !manifest.deleted_tenants.is_empty()
        || match manifest.lifecycle {
            TenantLifecycle::Pending => true,
            TenantLifecycle::Active => false,
            TenantLifecycle::Deleted => !manifest.pins.is_empty(),
        }
}

/// Withdraws the request to sweep, unless `swept` or a later manifest needs one.
pub(crate) async fn withdraw_sweep_request(
    bucket: &TenantBucket,
    swept: &Manifest,
) -> Result<(), StorageError> {
    if needs_later_sweep(swept) {
        return Ok(());
    }
    let key = bucket.format_deletion_key();
    bucket.store.delete(&[key], Priority::Commit).await?;
    let is_swept = |manifest: &Manifest| {
        manifest.revision == swept.revision
            || (manifest.lifecycle == TenantLifecycle::Active && !needs_later_sweep(manifest))
    };
    match bucket.read_existing_manifest(Priority::Commit).await {
        Ok(manifest) if is_swept(&manifest) => Ok(()),
        result => bucket.request_sweep().await.and(result.map(drop)),
    }
}

/// Moves the active tenant, whose log ends in the state `end`, to `deleted_tenants`. The settings for
/// which that has no field stay in the manifest, until the name's next activation replaces them.
fn retain_deleted_tenant(manifest: &mut Manifest, end: &LogState, store: &Store) {
    let deleted = DeletedTenant {
        deleted_at_ms: store.get_time_bounds().latest_ms,
        tokens_valid_from_ms: manifest.tokens_valid_from_ms,
        size_quota_bytes: manifest.size_quota_bytes.take(),
        durability: end.durability,
        timeline: manifest.get_timeline(end),
    };
    // This tenant's tokens must open neither a later tenant of the name nor an undeleted earlier one.
    manifest.tokens_valid_from_ms = compute_revocation_time_ms(manifest, store);
    for earlier in &mut manifest.deleted_tenants {
        earlier.tokens_valid_from_ms = manifest.tokens_valid_from_ms;
    }
    manifest.deleted_tenants.push(deleted);
}

/// Turns `manifest` into a tombstone that holds `state`, which is as for `write_tombstone`.
pub(crate) fn apply_deletion(manifest: &mut Manifest, state: &LogState, store: &Store) {
    if manifest.lifecycle == TenantLifecycle::Active {
        retain_deleted_tenant(manifest, state, store);
    }
    (manifest.layers, manifest.trailers) = Default::default();
    (manifest.restore_points, manifest.pending_restore) = Default::default();
    manifest.lifecycle = TenantLifecycle::Deleted;
    if state.position > manifest.state.position {
        manifest.state = state.clone();
    }
}

/// Turns the manifest into a tombstone that holds `state`, unless it has moved on to another tenant.
/// `state` is the end of a deleted tenant's log, or the initial state of a pending tenant.
pub(crate) async fn write_tombstone(
    bucket: &TenantBucket,
    state: &LogState,
) -> Result<(), StorageError> {
    let clear_manifest = |manifest: &mut Manifest| {
        let is_active = manifest.lifecycle == TenantLifecycle::Active;
        if (is_active && !state.is_deleted) || manifest.state.first_epoch != state.first_epoch {
            return Err(bucket.report_superseded());
        }
        apply_deletion(manifest, state, &bucket.store);
        Ok(())
    };
    match bucket.update_manifest(clear_manifest).await {
        Ok(tombstone) => {
            let unregister = unregister_tenant(bucket, &tombstone);
            tokio::try_join!(biased; bucket.request_sweep(), unregister).map(drop)
        }
        Err(StorageError::Superseded(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Writes the tombstone of a tenant whose log ends in a deletion. Returns whether the tenant is gone.
pub async fn finish_deletion(bucket: &TenantBucket) -> Result<bool, StorageError> {
    let log = match Log::open_current(bucket.clone(), Priority::Commit).await {
        Ok(log) => log,
        Err(StorageError::TenantNotFound(_)) => return Ok(true),
        Err(error) => return Err(error),
    };
    let state = log.lock_head().state.clone();
    if state.is_deleted {
        // The tombstone's floor passes the tail.
        log.archive_keys(state.position).await?;
        write_tombstone(bucket, &state).await?;
    }
    Ok(state.is_deleted)
}

/// Returns whether `id` belongs to no tenant that can still publish it.
fn is_earlier_layer(manifest: &Manifest, id: LayerId) -> bool {
    match manifest.lifecycle {
        TenantLifecycle::Deleted => id.epoch <= manifest.state.position.epoch,
        // The name is in use again, and its owner collects the new tenant's objects.
        _ => id.epoch < manifest.state.first_epoch,
    }
}

/// Applies `change` to the manifest, deletes what the name's earlier tenants no longer need, and
/// returns the changed manifest, and whether a later sweep must delete key archives.
async fn collect_earlier_tenants(
    bucket: &TenantBucket,
    inventory: Inventory,
    change: impl Fn(&mut Manifest),
) -> Result<(Manifest, bool), StorageError> {
    let (garbage, manifest) = release_objects(bucket, inventory, change, is_earlier_layer).await?;
    garbage.delete().await?;
    // The collections of a later tenant of the name delete them too.
    let has_archives = bucket.erase_archived_responses(&manifest).await?
        && manifest.lifecycle == TenantLifecycle::Deleted;
    if !has_archives {
        withdraw_sweep_request(bucket, &manifest).await?;
    }
    Ok((manifest, has_archives))
}

/// Deletes what deleted tenants and abandoned creations of a name have left, as far as retention
/// and forks allow, and withdraws the request to sweep once nothing is left.
///
/// Returns whether the name only waits for keys to expire or for forks, none of which has released
/// its pin in this sweep.
pub async fn sweep_deleted_tenant(bucket: &TenantBucket) -> Result<bool, StorageError> {
    finish_deletion(bucket).await?;
    let manifest = bucket.read_existing_manifest(Priority::Maintenance).await?;
    let age_ms =
        (bucket.store.get_time_bounds().earliest_ms).saturating_sub(manifest.state.timestamp_ms);
    match manifest.lifecycle {
        TenantLifecycle::Deleted => unregister_tenant(bucket, &manifest).await?,
        TenantLifecycle::Pending
            if Duration::from_millis(age_ms) > CREATION_TIMEOUT
                || is_orphaned_undeletion(&manifest) =>
        {
            return write_tombstone(bucket, &manifest.state)
                .await
                .map(|()| false);
        }
        TenantLifecycle::Pending => {}
        // `repair_listings` requests a sweep for a tenant that has no entry.
        TenantLifecycle::Active => bucket.register(manifest.state.first_epoch).await?,
    }
    let expiry = Expiry::read(&bucket.store, &manifest).await?;
    let released_pins = find_released_pins(bucket, &manifest.pins).await;
    let is_unchanged = released_pins.is_empty() && !expiry.would_change(&manifest);
    if is_unchanged && !manifest.deleted_tenants.is_empty() {
        return Ok(false);
    }
    let inventory = Inventory::take(bucket, released_pins).await?;
    let (swept, has_archives) =
        collect_earlier_tenants(bucket, inventory, |manifest| expiry.apply(manifest)).await?;
    Ok(is_unchanged
        && swept.lifecycle == TenantLifecycle::Deleted
        && (has_archives || !swept.pins.is_empty()))
}

/// A purge that has deleted every object that it listed.
#[derive(Debug)]
pub struct Purge {
    store: Store,
    tenant: TenantName,
    manifest: Manifest,
}

impl Purge {
    async fn delete_released_layers(&self) -> Result<(), StorageError> {
        let bucket = TenantBucket::new(&self.store, &self.tenant);
        let reachability = Reachability::new(&self.manifest);
        let segments = bucket.list_segments(Priority::Maintenance).await?;
        let keys: Vec<_> = (segments.into_iter())
            .filter(|(_, id)| {
                is_earlier_layer(&self.manifest, *id) && !reachability.keeps_layer(*id)
            })
            .map(|(key, _)| key)
            .collect();
        Ok(self.store.delete(&keys, Priority::Maintenance).await?)
    }

    /// Deletes uploads that were in flight at the deletion as they arrive, for a few minutes.
    pub async fn delete_late_layers(self) {
        for exponent in 0..LATE_LAYER_CHECK_COUNT {
            sleep(Duration::from_secs(1 << exponent)).await;
            if let Err(error) = self.delete_released_layers().await {
                tracing::warn!(tenant = %self.tenant, %error, "cannot delete late layers");
            }
        }
    }
}

/// Cancels the unfinished forks that alone keep layers of the name's deleted tenants. Their creators
/// may have died, and one that is running fails.
async fn cancel_pending_forks(
    bucket: &TenantBucket,
    manifest: &Manifest,
) -> Result<(), StorageError> {
    let read_fork = |pin: ForkPin| async move {
        let fork = TenantBucket::new(&bucket.store, &pin.fork);
        // The pin of an unreadable fork is kept.
        let stored = fork
            .read_existing_manifest(Priority::Maintenance)
            .await
            .ok();
        let pending = stored.filter(|stored| {
            (stored.lifecycle, stored.state.first_epoch)
                == (TenantLifecycle::Pending, pin.fork_epoch)
        });
        (pin, pending.map(|pending| (fork, pending.state)))
    };
    let forks = stream::iter(manifest.pins.clone()).map(read_fork);
    let forks: Vec<_> = forks.buffered(PIN_CONCURRENCY).collect().await;
    // An undeleted tenant uses layers from before its first epoch.
    let retained_layers = (manifest.iter_retained_layers()).filter(|layer| layer.origin.is_none());
    let used_ids: BTreeSet<_> = (forks.iter().filter(|(_, pending)| pending.is_none()))
        .flat_map(|(pin, _)| pin.layer_ids.iter().copied())
        .chain(retained_layers.map(|layer| layer.id))
        .collect();
    for (pin, pending) in forks {
        let is_purged = |id: &LayerId| is_earlier_layer(manifest, *id) && !used_ids.contains(id);
        if let Some((fork, state)) = pending.filter(|_| pin.layer_ids.iter().any(is_purged)) {
            write_tombstone(&fork, &state).await?;
            // Its uploads are copies of the source's last commits.
            sweep_deleted_tenant(&fork).await?;
        }
    }
    Ok(())
}

/// Deletes the layers that other names have kept only for `purged_forks`, tenants of `bucket`.
async fn collect_origins(
    bucket: &TenantBucket,
    purged_forks: &[DeletedTenant],
) -> Result<(), StorageError> {
    let mut origins = BTreeMap::<TenantName, Vec<LayerId>>::new();
    let points = (purged_forks.iter()).flat_map(|fork| &fork.timeline.restore_points);
    for layer in points.flat_map(|point| &point.layers) {
        if let Some(origin) = layer.origin.clone().filter(|name| *name != bucket.tenant) {
            origins.entry(origin).or_default().push(layer.id);
        }
    }
    let collect_origin = |(name, layer_ids): (TenantName, Vec<LayerId>)| async move {
        let origin = &TenantBucket::new(&bucket.store, &name);
        // The owner of an active source collects that tenant's layers.
        if let Some(manifest) = origin.read_manifest(Priority::Maintenance).await?
            && layer_ids.iter().any(|id| is_earlier_layer(&manifest, *id))
        {
            let released_pins = find_released_pins(origin, &manifest.pins).await;
            let inventory = Inventory::take(origin, released_pins).await?;
            collect_earlier_tenants(origin, inventory, |_| {}).await?;
        }
        Ok(())
    };
    let collections = stream::iter(origins).map(collect_origin);
    let results: Vec<_> = collections.buffered(PIN_CONCURRENCY).collect().await;
    results.into_iter().collect()
}

/// Deletes the objects of all deleted tenants of a name, except for layers that forks use.
pub async fn purge_deleted_tenants(bucket: &TenantBucket) -> Result<Purge, StorageError> {
    finish_deletion(bucket).await?;
    let not_found = || StorageError::DeletedTenantNotFound {
        tenant: bucket.tenant.clone(),
        epoch: None,
    };
    let manifest = bucket.read_manifest(Priority::Commit).await?;
    let manifest = manifest.ok_or_else(not_found)?;
    // A manifest that retains nothing may be the result of a purge that failed and is repeated.
    if manifest.lifecycle != TenantLifecycle::Deleted && manifest.deleted_tenants.is_empty() {
        let key = bucket.format_deletion_key();
        let sweep_request = bucket.store.get(&key, Priority::Commit).await?;
        if sweep_request.is_none() || manifest.state.first_epoch == Epoch::ZERO {
            return Err(not_found());
        }
    }
    // A tenant that is deleted after this call began is retained.
    let is_later = |deleted: &DeletedTenant| deleted.timeline.end > manifest.state.position;
    let drop_deleted = |current: &mut Manifest| {
        current.deleted_tenants.retain(is_later);
        Ok(())
    };
    bucket.request_sweep().await?;
    // This comes first, because a purged tenant may hold a pin on the layers of its own name.
    let purged = bucket.update_manifest(drop_deleted).await?;
    let collect_own_objects = async {
        if is_orphaned_undeletion(&purged) {
            write_tombstone(bucket, &purged.state).await?;
        }
        cancel_pending_forks(bucket, &purged).await?;
        let released_pins = find_released_pins(bucket, &purged.pins).await;
        let inventory = Inventory::take(bucket, released_pins).await?;
        collect_earlier_tenants(bucket, inventory, |_| {}).await
    };
    // A repeat would not know the origins, so another failure does not cancel their collection.
    let origin_collection = collect_origins(bucket, &manifest.deleted_tenants);
    let (own_result, origin_result) = tokio::join!(biased; collect_own_objects, origin_collection);
    Ok(Purge {
        manifest: origin_result.and(own_result)?.0,
        store: bucket.store.clone(),
        tenant: bucket.tenant.clone(),
    })
}
