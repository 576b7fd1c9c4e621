//! Deletes objects that no manifest, restore point, retained deleted tenant or fork can reach.
//!
//! A collection lists the layers first and then changes the manifest. That compare-and-swap fences
//! earlier owners and any late attempt to publish a layer, so what the listing holds and the new
//! manifest does not reach is unreachable for good. Seals are never deleted: they fence deposed owners.

use std::{collections::VecDeque, ops::Range, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{
    ClusterSettings, Epoch, EpochEnd, ForkPin, LayerId, LogRecord, LogState, Manifest, Position,
    Seal, Successor, TenantLifecycle, envelope::Envelope,
};
use pagefill_store::Priority;
use tokio::time::{Instant, sleep_until};

use crate::{
    COLLECTION_GRACE, Compactor, Log, StorageError, TenantBucket, copy::may_be_copied_tombstone,
    deletion::needs_later_sweep, reachability::Reachability, retention::Expiry,
};

/// A larger seal may hold commits. One that holds only its nonce is smaller.
const MAX_EMPTY_SEAL_BYTES: u64 = 32;
pub(crate) const PIN_CONCURRENCY: usize = 16;

/// Unreachable objects of one tenant.
#[must_use]
pub struct Garbage {
    bucket: TenantBucket,
    object_keys: Vec<String>,
    log_ranges: Vec<Range<Position>>,
    floor_epoch: Epoch,
    epoch_ends: VecDeque<EpochEnd>,
    grace_end: Instant,
    /// Whether key archives remain for a later collection, although the manifest may not change.
    pub has_retained_archives: bool,
    /// Whether layers remain that the manifest does not reach, and that may yet be published.
    has_unpublished_layers: bool,
}

/// The layer segments of a tenant, and the pins that no fork needs any more.
pub(crate) struct Inventory {
    segments: Vec<(String, LayerId)>,
    released_pins: Vec<ForkPin>,
}

/// Returns whether the fork's manifest proves that the fork will never use the pinned layers again.
async fn is_pin_released(origin: &TenantBucket, pin: &ForkPin) -> Result<bool, StorageError> {
    let bucket = TenantBucket::new(&origin.store, &pin.fork);
    let mut fork = bucket.read_existing_manifest(Priority::Maintenance).await?;
    if may_be_copied_tombstone(&fork) {
        // This fences a PUT by which a failed round of `copy` would still activate the fork.
        fork = bucket.update_manifest(|_| Ok(())).await?;
    }
    let is_created = fork.state.first_epoch > pin.fork_epoch
        || (fork.state.first_epoch == pin.fork_epoch && fork.lifecycle != TenantLifecycle::Pending);
    let has_reference = fork.iter_retained_layers().any(|layer| {
        layer.origin.as_ref() == Some(&origin.tenant) && pin.layer_ids.contains(&layer.id)
    });
    Ok(is_created && !has_reference)
}

/// A pin whose fork cannot be read is kept, and does not stop the rest of the collection.
pub(crate) async fn find_released_pins(origin: &TenantBucket, pins: &[ForkPin]) -> Vec<ForkPin> {
    let check_pin = |pin: ForkPin| async move {
        let is_released = is_pin_released(origin, &pin).await.unwrap_or_else(|error| {
            let (tenant, fork) = (&origin.tenant, &pin.fork);
            tracing::warn!(%tenant, %fork, %error, "keeping the layers of an unreadable fork");
            false
        });
        is_released.then_some(pin)
    };
    let checks = stream::iter(pins.to_vec())
        .map(check_pin)
        .buffered(PIN_CONCURRENCY);
    checks.filter_map(std::future::ready).collect().await
}

impl Inventory {
    pub async fn take(
        bucket: &TenantBucket,
        released_pins: Vec<ForkPin>,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            segments: bucket.list_segments(Priority::Maintenance).await?,
            released_pins,
        })
    }

    pub fn release_pins(&self, manifest: &mut Manifest) {
        manifest
            .pins
            .retain(|pin| !self.released_pins.contains(pin));
    }

    /// `manifest` was committed after the inventory was taken. `is_final` returns whether a layer
    /// that the manifest does not reach can never be published.
    pub async fn find_garbage(
        self,
        bucket: &TenantBucket,
        manifest: Manifest,
        is_final: impl Fn(LayerId) -> bool,
    ) -> Result<Garbage, StorageError> {
        let (key_archives, has_retained_archives) = bucket.list_expired_key_archives().await?;
        let reachability = Reachability::new(&manifest);
        let (final_segments, unpublished_segments): (Vec<_>, Vec<_>) = (self.segments.into_iter())
            .filter(|(_, id)| !reachability.keeps_layer(*id))
            .partition(|(_, id)| is_final(*id));
        Ok(Garbage {
            bucket: bucket.clone(),
            object_keys: (final_segments.into_iter().map(|(key, _)| key))
                .chain(key_archives)
                .collect(),
            has_retained_archives,
            has_unpublished_layers: !unpublished_segments.is_empty(),
            log_ranges: reachability.list_released_ranges(),
            floor_epoch: manifest.state.position.epoch,
            epoch_ends: manifest.state.history,
            // The margin covers the difference between the clock rates of two servers.
            grace_end: Instant::now() + COLLECTION_GRACE.mul_f64(1.1),
        })
    }
}

impl Garbage {
    /// Spares the log records from `end` on.
    pub(crate) fn spare_records_from(&mut self, end: Position) {
        (self.log_ranges.iter_mut()).for_each(|range| range.end = range.end.min(end));
        self.log_ranges.retain(|range| !range.is_empty());
    }

    fn may_be_first_seal(&self, position: Position) -> bool {
        let ends = &self.epoch_ends;
        let index = ends.binary_search_by_key(&position.epoch, |end| end.seal_position.epoch);
        position.epoch != self.floor_epoch
            && index
                .ok()
                .is_none_or(|index| ends[index].seal_position == position)
    }

    async fn delete_keys(&self, keys: &[String]) -> Result<usize, StorageError> {
        if !keys.is_empty() {
            sleep_until(self.grace_end).await;
            self.bucket
                .store
                .delete(keys, Priority::Maintenance)
                .await?;
            metrics::counter!("pagefill_collected_objects_total").increment(keys.len() as u64);
        }
        Ok(keys.len())
    }

    /// Overwrites the seal at `position` with one that still occupies the slot and holds none of the
    /// tenant's data. Returns false if the slot holds a commit.
    async fn empty_seal(&self, position: Position) -> Result<bool, StorageError> {
        let record = Log::read_record(&self.bucket, position, Priority::Maintenance).await?;
        let Some(LogRecord::Seal(Seal { nonce, .. })) = record else {
            return Ok(record.is_none());
        };
        let seal = LogRecord::Seal(Seal {
            nonce,
            ..Seal::new(Successor::Released)
        });
        sleep_until(self.grace_end).await;
        let key = self.bucket.format_record_key(position);
        (self
            .bucket
            .store
            .put(&key, seal.encode(), Priority::Maintenance))
        .await?;
        Ok(true)
    }

    /// Deletes each page of the listing before it requests the next, so a failure loses no progress.
    async fn delete_records(&self) -> Result<usize, StorageError> {
        let mut deleted_count = 0;
        for range in &self.log_ranges {
            let mut pages = self
                .bucket
                .list_records(range.clone(), Priority::Maintenance);
            while let Some(records) = pages.try_next().await? {
                let mut keys = Vec::new();
                for (position, size) in records {
                    let is_kept = self.may_be_first_seal(position)
                        && (size <= MAX_EMPTY_SEAL_BYTES || self.empty_seal(position).await?);
                    keys.extend((!is_kept).then(|| self.bucket.format_record_key(position)));
                }
                deleted_count += self.delete_keys(&keys).await?;
            }
        }
        Ok(deleted_count)
    }

    /// Waits out the grace period, deletes the objects, and returns their number.
    pub async fn delete(self) -> Result<usize, StorageError> {
        let (segment_count, record_count) =
            tokio::join!(biased; self.delete_keys(&self.object_keys), self.delete_records());
        Ok(segment_count? + record_count?)
    }
}

/// Applies `change` to the manifest of a tenant that this process does not own, and returns the
/// result with what it does not reach. `is_final` is that of `Inventory::find_garbage`.
pub(crate) async fn release_objects(
    bucket: &TenantBucket,
    inventory: Inventory,
    change: impl Fn(&mut Manifest),
    is_final: impl Fn(&Manifest, LayerId) -> bool,
) -> Result<(Garbage, Manifest), StorageError> {
    let release_references = |manifest: &mut Manifest| {
        inventory.release_pins(manifest);
        change(manifest);
        Ok(())
    };
    let manifest = bucket.update_manifest(release_references).await?;
    let garbage = inventory.find_garbage(bucket, manifest.clone(), |id| is_final(&manifest, id));
    Ok((garbage.await?, manifest))
}

/// The result of `collect_closed_tenant`.
#[derive(Debug)]
pub struct CollectionReport {
    pub deleted_count: usize,
    pub manifest: Manifest,
    /// The revision of `manifest`, if no object is left that a later collection of it would delete.
    pub clean_revision: Option<u64>,
    /// Whether layers remain that only an owner, or the release of the tenant, can prove abandoned.
    pub has_unpublished_layers: bool,
}

/// Expires the restore points and pins of a tenant that has no owner to do so, and deletes what is
/// unreachable. It is also safe while the tenant has one.
///
/// `clean_revision` is that of an earlier report. It saves the listings while nothing changes.
pub async fn collect_closed_tenant(
    bucket: &TenantBucket,
    clean_revision: Option<u64>,
) -> Result<CollectionReport, StorageError> {
    let previous = bucket.read_existing_manifest(Priority::Maintenance).await?;
    let report_unchanged = |manifest| CollectionReport {
        deleted_count: 0,
        manifest,
        clean_revision,
        has_unpublished_layers: false,
    };
    if previous.lifecycle != TenantLifecycle::Active {
        bucket.request_sweep().await?;
        return Ok(report_unchanged(previous));
    }
    let is_clean = clean_revision == Some(previous.revision);
    if is_clean
        && previous.restore_points.is_empty()
        && previous.pins.is_empty()
        && !needs_later_sweep(&previous)
    {
        return Ok(report_unchanged(previous));
    }
    let expiry = Expiry::read(&bucket.store, &previous).await?;
    let released_pins = find_released_pins(bucket, &previous.pins).await;
    if is_clean && released_pins.is_empty() && !expiry.would_change(&previous) {
        return Ok(report_unchanged(previous));
    }
    let inventory = Inventory::take(bucket, released_pins).await?;
    // An owner's jobs outlive its epochs. It may yet publish any layer that no manifest has
    // reached, unless the layer ends inside a current one and so can replace nothing.
    let published = Reachability::new(&previous);
    let is_misaligned = |id: LayerId| {
        (previous.layers.iter())
            .any(|layer| (layer.first_txid..layer.id.last_txid).contains(&id.last_txid))
    };
    // No owner outlives an epoch that has none. The collection fences the earlier ones, as a successor does.
    let fence_epoch = match previous.state.ownership {
        None => previous.state.position.epoch,
        Some(_) => previous.state.first_epoch,
    };
    let is_final = |_: &Manifest, id: LayerId| {
        published.keeps_layer(id)
            || id.epoch < fence_epoch
            || (id.epoch < previous.writer_epoch && is_misaligned(id))
    };
    let expire = |manifest: &mut Manifest| {
        expiry.apply(manifest);
        manifest.writer_epoch = manifest.writer_epoch.max(fence_epoch);
        (manifest.pending_restore).take_if(|pending| pending.epoch < fence_epoch);
    };
    let (garbage, manifest) = release_objects(bucket, inventory, expire, is_final).await?;
    let has_unpublished_layers = garbage.has_unpublished_layers;
    // Another change of the manifest may have released objects that the listing lacks.
    let is_clean = !has_unpublished_layers
        && !garbage.has_retained_archives
        && manifest.revision == previous.revision + 1;
    Ok(CollectionReport {
        deleted_count: garbage.delete().await?,
        clean_revision: is_clean.then_some(manifest.revision),
        manifest,
        has_unpublished_layers,
    })
}

impl TenantBucket {
    /// Returns whether the log has commits after the manifest's floor, the last of them older than
    /// `min_age`. The states that they replaced expire only once an owner has compacted them.
    pub async fn has_abandoned_commits(&self, min_age: Duration) -> Result<bool, StorageError> {
        let priority = Priority::Maintenance;
        let manifest = self.read_existing_manifest(priority).await?;
        let (floor, now_ms) = (&manifest.state, self.store.get_unix_time_ms());
        // A time that is far in the future counts too, since a collection corrects it.
        let is_old =
            |state: &LogState| Duration::from_millis(now_ms.abs_diff(state.timestamp_ms)) > min_age;
        if manifest.lifecycle != TenantLifecycle::Active
            || !is_old(floor)
            || (Log::read_record(self, floor.position, priority).await?).is_none()
        {
            return Ok(false);
        }
        let log = Log::open_current(self.clone(), priority).await?;
        let head = log.lock_head();
        Ok(head.state.txid > head.manifest.state.txid && is_old(&head.state))
    }
}

impl Compactor {
    /// Returns whether a collection would release a restore point or a deleted tenant.
    pub fn has_expired_states(&self, settings: &ClusterSettings) -> bool {
        let manifest = self.log.lock_head().manifest.clone();
        Expiry::new(settings, &self.log.bucket.store, 0).would_change(&manifest)
    }

    /// Expires restore points by the retention in the bucket, and returns what is unreachable then.
    pub async fn find_garbage(&self) -> Result<Garbage, StorageError> {
        let bucket = &self.log.bucket;
        let (manifest, _) = bucket.read_active_manifest(Priority::Maintenance).await?;
        let released_pins = find_released_pins(bucket, &manifest.pins).await;
        let inventory = Inventory::take(bucket, released_pins).await?;
        let expiry = Expiry::read(&bucket.store, &manifest).await?;
        let _publishing = self.publish_lock.lock().await;
        let epoch = self.get_epoch();
        let unpublished: Vec<_> = self.running_jobs.lock().keys().copied().collect();
        let release_references = |manifest: &mut Manifest| {
            inventory.release_pins(manifest);
            expiry.apply(manifest);
            (manifest.pending_restore).take_if(|pending| pending.epoch < epoch);
            Ok(())
        };
        let manifest = self.publish(None, release_references).await?;
        let is_final = |id: LayerId| id.epoch <= epoch && !unpublished.contains(&id);
        inventory.find_garbage(bucket, manifest, is_final).await
    }
}
