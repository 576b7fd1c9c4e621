//! Removes deleted tenants and abandoned creations.
//!
//! The registry entry and the sweep request are separate objects, so they can race with a change of
//! the manifest. Whoever deletes one reads the manifest afterwards, and restores it if it is needed.

use std::{collections::BTreeSet, time::Duration};

use pagefill_format::{LogState, Manifest, TenantLifecycle};
use pagefill_store::Priority;

use crate::{Log, StorageError, TenantBucket, collection::Inventory, get_unix_time_ms};

/// A creation that is still pending after this long is cancelled. If it is alive, it fails.
const CREATION_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

async fn unregister_tenant(bucket: &TenantBucket) -> Result<(), StorageError> {
    let keys = [bucket.format_registry_key(), bucket.format_key("boot")];
    bucket.store.delete(&keys, Priority::Commit).await?;
    let manifest = bucket.read_manifest(Priority::Commit).await?;
    if manifest.is_some_and(|manifest| manifest.lifecycle != TenantLifecycle::Deleted) {
        bucket
            .store
            .put(&keys[0], Default::default(), Priority::Commit)
            .await?;
    }
    Ok(())
}

/// Withdraws the request to sweep, unless the tenant has left the active state since `revision`.
pub(crate) async fn withdraw_sweep_request(
    bucket: &TenantBucket,
    revision: u64,
) -> Result<(), StorageError> {
    bucket
        .store
        .delete(&[bucket.format_deletion_key()], Priority::Commit)
        .await?;
    match bucket.read_manifest(Priority::Commit).await? {
        Some(manifest)
            if manifest.revision > revision && manifest.lifecycle != TenantLifecycle::Active =>
        {
            bucket.request_sweep().await
        }
        _ => Ok(()),
    }
}

/// Turns the manifest into a tombstone that holds `state` and keeps only the pins of forks.
/// `state` is the end of a deleted tenant's log, or the initial state of a pending tenant.
pub(crate) async fn write_tombstone(
    bucket: &TenantBucket,
    state: &LogState,
) -> Result<(), StorageError> {
    let clear_manifest = |manifest: &mut Manifest| {
        let is_live = manifest.lifecycle == TenantLifecycle::Active && !state.is_deleted;
        if is_live || manifest.state.first_epoch != state.first_epoch {
            return Err(bucket.report_superseded());
        }
        (manifest.layers, manifest.trailers, manifest.restore_points) = Default::default();
        manifest.lifecycle = TenantLifecycle::Deleted;
        if state.position > manifest.state.position {
            manifest.state = state.clone();
        }
        Ok(())
    };
    bucket.update_manifest(clear_manifest).await?;
    tokio::try_join!(biased; bucket.request_sweep(), unregister_tenant(bucket)).map(drop)
}

/// Writes the tombstone of a tenant whose log ends in a deletion. Returns whether the tenant is gone.
pub async fn finish_deletion(bucket: &TenantBucket) -> Result<bool, StorageError> {
    let state = match Log::open_current(bucket.clone(), Priority::Commit).await {
        Ok(log) => log.lock_head().state.clone(),
        Err(StorageError::TenantNotFound(_)) => return Ok(true),
        Err(error) => return Err(error),
    };
    if state.is_deleted {
        write_tombstone(bucket, &state).await?;
    }
    Ok(state.is_deleted)
}

async fn sweep_tombstone(bucket: &TenantBucket, manifest: &Manifest) -> Result<(), StorageError> {
    unregister_tenant(bucket).await?;
    let inventory = Inventory::take(bucket, &manifest.pins).await?;
    let release_pins = |current: &mut Manifest| {
        inventory.release_pins(current);
        (current.lifecycle == TenantLifecycle::Deleted && current.state == manifest.state)
            .then_some(())
            .ok_or_else(|| bucket.report_superseded())
    };
    let manifest = bucket.update_manifest(release_pins).await?;
    let epoch = manifest.state.position.epoch;
    let garbage = inventory
        .find_garbage(bucket, &manifest, epoch, BTreeSet::new())
        .await?;
    garbage.delete().await?;
    match manifest.pins.is_empty() {
        true => withdraw_sweep_request(bucket, manifest.revision).await,
        false => Ok(()),
    }
}

/// Deletes what a deleted tenant or an abandoned creation left, and withdraws the request to sweep
/// once no fork pins a layer.
pub async fn sweep_deleted_tenant(bucket: &TenantBucket) -> Result<(), StorageError> {
    finish_deletion(bucket).await?;
    let Some(manifest) = bucket.read_manifest(Priority::Upkeep).await? else {
        return withdraw_sweep_request(bucket, 0).await;
    };
    let age = Duration::from_millis(get_unix_time_ms().saturating_sub(manifest.state.timestamp_ms));
    match manifest.lifecycle {
        TenantLifecycle::Deleted => sweep_tombstone(bucket, &manifest).await,
        TenantLifecycle::Pending if age > CREATION_TIMEOUT => {
            write_tombstone(bucket, &manifest.state).await
        }
        TenantLifecycle::Pending => Ok(()),
        // The name is in use again, and its owner collects the earlier tenant's objects.
        TenantLifecycle::Active => withdraw_sweep_request(bucket, manifest.revision).await,
    }
}
