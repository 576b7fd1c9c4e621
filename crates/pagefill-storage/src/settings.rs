//! The cluster's settings in the bucket, and the rules by which its retention changes.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{ClusterSettings, Manifest, envelope::Envelope};
use pagefill_store::{Priority, Store};

use crate::{Log, StorageError, TenantBucket, bucket::read_object, list_registered_tenants};

const SETTINGS_KEY: &str = "cluster/settings";
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How long the servers of an upgraded cluster have to contribute their `--retention`.
const UPGRADE_PERIOD: Duration = Duration::from_secs(3600);
const READ_CONCURRENCY: usize = 128;

fn to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Returns the default value, whose `revision` is 0, if no server has run on the bucket.
pub async fn read_cluster_settings(
    store: &Store,
    priority: Priority,
) -> Result<ClusterSettings, StorageError> {
    let object = read_object(store, SETTINGS_KEY, priority).await?;
    Ok(object.map(|(settings, _)| settings).unwrap_or_default())
}

/// Applies `change` by compare-and-swap, and returns the result. It writes nothing if `change` changes nothing.
///
/// `change` may be given settings that already hold its own change, when a reply was lost.
pub async fn update_cluster_settings<E: From<StorageError>>(
    store: &Store,
    change: impl Fn(&mut ClusterSettings) -> Result<(), E>,
) -> Result<ClusterSettings, E> {
    loop {
        let object = read_object::<ClusterSettings>(store, SETTINGS_KEY, Priority::Commit).await?;
        let (current, version) = object.unzip();
        let current = current.unwrap_or_default();
        let mut settings = current.clone();
        change(&mut settings)?;
        if settings == current {
            return Ok(settings);
        }
        settings.revision = current.revision + 1;
        let bytes = settings.encode();
        let write = store.replace(SETTINGS_KEY, bytes, version.as_ref(), Priority::Commit);
        if write.await.map_err(StorageError::from)?.is_some() {
            return Ok(settings);
        }
    }
}

/// Returns whether a server has owned the tenant, or may have.
async fn was_served(bucket: TenantBucket) -> Result<bool, StorageError> {
    let Some(Manifest { state, .. }) = bucket.read_manifest(Priority::Commit).await? else {
        return Ok(true);
    };
    Ok(state.position.epoch > state.first_epoch
        || (Log::read_record(&bucket, state.position, Priority::Commit).await?).is_some())
}

/// Returns whether servers have run on a bucket without a retention, as those of 0.1.0 did.
async fn is_upgraded_bucket(store: &Store) -> Result<bool, StorageError> {
    let checks = stream::iter(list_registered_tenants(store).await?)
        .map(|tenant| was_served(TenantBucket::new(store, &tenant)))
        .buffer_unordered(READ_CONCURRENCY);
    checks.try_any(std::future::ready).await
}

/// Raises the cluster's retention to a starting server's `--retention`. A server never lowers it.
pub async fn raise_retention(
    store: &Store,
    retention: Option<Duration>,
) -> Result<ClusterSettings, StorageError> {
    let current = read_cluster_settings(store, Priority::Commit).await?;
    let expiry_start_ms = match current.retention_ms.is_none() && is_upgraded_bucket(store).await? {
        true => store.get_time_bounds().latest_ms + to_milliseconds(UPGRADE_PERIOD),
        false => 0,
    };
    update_cluster_settings(store, |settings| {
        if settings.retention_ms.is_none() {
            settings.expiry_start_ms = expiry_start_ms;
        }
        let default = (!settings.is_retention_explicit).then_some(DEFAULT_RETENTION);
        let retention_ms = retention.or(default).map(to_milliseconds);
        settings.retention_ms = settings.retention_ms.max(retention_ms);
        Ok(())
    })
    .await
}

/// Sets the cluster's retention, which may be shorter than before.
pub async fn set_retention(
    store: &Store,
    retention: Duration,
) -> Result<ClusterSettings, StorageError> {
    update_cluster_settings(store, |settings| {
        settings.retention_ms = Some(to_milliseconds(retention));
        (settings.is_retention_explicit, settings.expiry_start_ms) = (true, 0);
        // Even an unchanged value is written, which fences a delayed write of another one.
        settings.revision += 1;
        Ok(())
    })
    .await
}
