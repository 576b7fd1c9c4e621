//! Deletes objects that no manifest, restore point or fork can reach.
//!
//! A collection lists first and then changes the manifest. That compare-and-swap fences earlier
//! owners and any late attempt to publish a layer, so what the listing holds and the new manifest
//! does not reach is unreachable for good. Seals are never deleted: they fence deposed owners.

use std::collections::BTreeSet;

use pagefill_format::{
    ClusterSettings, Epoch, ForkPin, LayerId, LayerKind, LogState, Manifest, Position,
    TenantLifecycle,
};
use pagefill_store::Priority;

use crate::{
    COLLECTION_GRACE, Compactor, StorageError, TenantBucket, get_unix_time_ms,
    read_cluster_settings,
    retention::{count_expired_points, get_expiry_cutoff_ms},
};

/// Unreachable objects of one tenant.
#[must_use]
pub struct Garbage {
    bucket: TenantBucket,
    keys: Vec<String>,
}

/// The layer segments of a tenant, and the pins that no fork needs any more.
pub(crate) struct Inventory {
    segments: Vec<(String, LayerId)>,
    released_pins: Vec<ForkPin>,
}

async fn is_pin_needed(origin: &TenantBucket, pin: &ForkPin) -> Result<bool, StorageError> {
    let fork = TenantBucket::new(&origin.store, &pin.fork)
        .read_manifest(Priority::Upkeep)
        .await?;
    Ok(fork.is_some_and(|fork| {
        let has_reference = fork
            .iter_retained_layers()
            .any(|layer| layer.origin.as_ref() == Some(&origin.tenant));
        fork.state.first_epoch == pin.fork_epoch
            && (fork.lifecycle == TenantLifecycle::Pending || has_reference)
    }))
}

impl Inventory {
    pub async fn take(bucket: &TenantBucket, pins: &[ForkPin]) -> Result<Self, StorageError> {
        let prefix = bucket.format_key("layers/");
        let parse_key = |key: &str| LayerId::parse(key.strip_prefix(&prefix)?.split_once('.')?.0);
        let entries = bucket.store.list(&prefix, Priority::Upkeep).await?;
        let segments = entries
            .into_iter()
            .filter_map(|entry| parse_key(&entry.key).map(|id| (entry.key, id)))
            .collect();
        let mut released_pins = Vec::new();
        for pin in pins {
            if !is_pin_needed(bucket, pin).await? {
                released_pins.push(pin.clone());
            }
        }
        Ok(Self {
            segments,
            released_pins,
        })
    }

    pub fn release_pins(&self, manifest: &mut Manifest) {
        manifest
            .pins
            .retain(|pin| !self.released_pins.contains(pin));
    }

    /// `manifest` was committed, by the owner of `epoch`, after the inventory was taken.
    pub async fn find_garbage(
        self,
        bucket: &TenantBucket,
        manifest: &Manifest,
        epoch: Epoch,
        unpublished: BTreeSet<LayerId>,
    ) -> Result<Garbage, StorageError> {
        let oldest_point = manifest
            .restore_points
            .first()
            .cloned()
            .unwrap_or_else(|| manifest.get_floor_point());
        let mut reachable = unpublished;
        reachable.extend(manifest.iter_retained_layers().map(|layer| layer.id));
        reachable.extend(manifest.pins.iter().flat_map(|pin| &pin.layer_ids));
        let may_be_in_log = |id: &LayerId| {
            let is_current_tenant = manifest.lifecycle == TenantLifecycle::Active
                && id.epoch >= manifest.state.first_epoch;
            id.kind == LayerKind::Commit && is_current_tenant && id.last_txid > oldest_point.txid
        };
        let segments = self
            .segments
            .into_iter()
            .filter(|(_, id)| id.epoch <= epoch && !reachable.contains(id) && !may_be_in_log(id));
        let mut keys: Vec<_> = segments.map(|(key, _)| key).collect();

        let (prefix, end_key) = (
            bucket.format_key("log/"),
            bucket.format_record_key(oldest_point.position),
        );
        let records = bucket
            .store
            .list_before(&prefix, &end_key, Priority::Upkeep)
            .await?;
        let is_collectable = |key: &String| {
            key.strip_prefix(&prefix)
                .and_then(Position::parse)
                .is_some_and(|position| !may_be_first_seal(&manifest.state, position))
        };
        keys.extend(
            records
                .into_iter()
                .map(|entry| entry.key)
                .filter(is_collectable),
        );
        Ok(Garbage {
            bucket: bucket.clone(),
            keys,
        })
    }
}

fn may_be_first_seal(floor: &LogState, position: Position) -> bool {
    let end = floor
        .history
        .iter()
        .find(|end| end.seal_position.epoch == position.epoch);
    position.epoch != floor.position.epoch && end.is_none_or(|end| end.seal_position == position)
}

impl Garbage {
    /// Waits out the grace period, deletes the objects, and returns their number.
    pub async fn delete(self) -> Result<usize, StorageError> {
        if !self.keys.is_empty() {
            // The margin covers the difference between the clock rates of two servers.
            tokio::time::sleep(COLLECTION_GRACE.mul_f64(1.1)).await;
            self.bucket
                .store
                .delete(&self.keys, Priority::Upkeep)
                .await?;
            metrics::counter!("pagefill_collected_objects_total").increment(self.keys.len() as u64);
        }
        Ok(self.keys.len())
    }
}

impl Compactor {
    /// Returns whether a collection would release a restore point or may release a pin.
    pub fn has_expired_references(&self, settings: &ClusterSettings) -> bool {
        let manifest = self.log.lock_head().manifest.clone();
        let cutoff_ms = get_expiry_cutoff_ms(settings, get_unix_time_ms());
        !manifest.pins.is_empty() || count_expired_points(&manifest, cutoff_ms) > 0
    }

    /// Expires restore points by the retention in the bucket, and returns what is unreachable then.
    pub async fn find_garbage(&self) -> Result<Garbage, StorageError> {
        let bucket = &self.log.bucket;
        let inventory = Inventory::take(
            bucket,
            &bucket.read_active_manifest(Priority::Upkeep).await?.0.pins,
        )
        .await?;
        let settings = read_cluster_settings(&bucket.store, Priority::Upkeep).await?;
        let cutoff_ms = get_expiry_cutoff_ms(&settings, get_unix_time_ms());
        let (manifest, unpublished) = {
            let _publishing = self.publish_lock.lock().await;
            let unpublished = self.running_jobs.lock().keys().copied().collect();
            let release_pins = |manifest: &mut Manifest| {
                inventory.release_pins(manifest);
                manifest
                    .restore_points
                    .drain(..count_expired_points(manifest, cutoff_ms));
                Ok(())
            };
            (self.publish(None, release_pins).await?, unpublished)
        };
        inventory
            .find_garbage(bucket, &manifest, self.epoch, unpublished)
            .await
    }
}
