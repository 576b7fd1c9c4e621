//! Copies the layers and log records that a manifest of the copy is going to reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use pagefill_format::{
    ForkPin, LayerDescriptor, LogRecord, LogState, Manifest, PageSize, Position, SEGMENT_BYTES,
    Slot, TenantLifecycle, Timeline,
    envelope::{CHECKSUM_BYTES, Envelope},
};
use pagefill_store::{ListEntry, Priority, Store, StoreError};
use tokio::sync::Semaphore;

use super::{BucketCopy, lineage::find_next_position};
use crate::{
    Layer, StorageError, TenantBucket,
    fork::group_pins,
    reachability::Reachability,
    replay::{MAX_CLOCK_ERROR_MS, read_corrected_record},
    task::to_unix_time_ms,
    verification::verify_layer,
};

const RECORD_CONCURRENCY: usize = 128;
const SEGMENT_CONCURRENCY: usize = 32;
const MAX_RECORD_BYTES_IN_FLIGHT: u32 = 128 << 20;
/// More than the records that an owner has in flight, which can follow the seal of its epoch.
const MAX_SEAL_SEARCH_SLOT_COUNT: usize = 64;

/// Bounds the memory of all tenants together.
pub(super) struct Permits {
    segments: Semaphore,
    verifications: Semaphore,
    record_bytes: Semaphore,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            segments: Semaphore::new(SEGMENT_CONCURRENCY),
            verifications: Semaphore::new(4),
            record_bytes: Semaphore::new(MAX_RECORD_BYTES_IN_FLIGHT as usize),
        }
    }
}

fn list_segment_keys(bucket: &TenantBucket, layer: &LayerDescriptor) -> Vec<String> {
    let origin = layer.origin.as_ref().unwrap_or(&bucket.tenant);
    let origin = TenantBucket::new(&bucket.store, origin);
    (0..layer.length.div_ceil(SEGMENT_BYTES))
        .map(|number| origin.format_segment_key(layer.id, number))
        .collect()
}

/// Returns each layer that `manifest` lists, with the page size of its tenant.
fn list_layers(manifest: &Manifest) -> Vec<(&LayerDescriptor, PageSize)> {
    let deleted = (manifest.deleted_tenants.iter())
        .map(|deleted| (&deleted.timeline.restore_points, deleted.timeline.page_size));
    let mut layers = Vec::new();
    // The floor of an active tenant is one of the copy's restore points.
    for (points, page_size) in deleted.chain([(&manifest.restore_points, manifest.page_size)]) {
        let descriptors = points.iter().flat_map(|point| &point.layers);
        layers.extend(descriptors.map(|layer| (layer, page_size)));
    }
    layers.sort_by_key(|(layer, _)| layer.id);
    layers.dedup();
    layers
}

/// An undeleted tenant's timeline can enclose another one, so this looks at each replayed range.
fn is_in_timeline(timeline: &Timeline, position: Position) -> bool {
    (timeline.restore_points.iter().enumerate())
        .any(|(index, point)| (point.position..timeline.find_replay_end(index)).contains(&position))
}

/// Returns whether the last records of `range` in the epoch of `range.end` include a seal. They must exist.
async fn has_recent_seal(
    source: &TenantBucket,
    range: Range<Position>,
) -> Result<bool, StorageError> {
    let slots = (0..range.end.slot.get())
        .rev()
        .take(MAX_SEAL_SEARCH_SLOT_COUNT);
    for slot in slots.map(Slot::new) {
        let position = Position { slot, ..range.end };
        if range.contains(&position)
            && let LogRecord::Seal(_) = read_corrected_record(source.clone(), position).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if the log has a record in `expected..position`, which the listing of `range` has omitted.
/// Returns `expected`, or the start of the next epoch if `expected` follows a seal.
async fn check_log_gap(
    source: &TenantBucket,
    state: &LogState,
    range: &Range<Position>,
    mut expected: Position,
    position: Position,
) -> Result<Position, StorageError> {
    // If `state` has dropped this epoch's end, only its records show whether the gap follows the seal.
    if position > expected
        && expected.epoch < range.end.epoch
        && find_next_position(state, expected).is_none()
        && has_recent_seal(source, range.start..expected).await?
    {
        expected = expected.get_next_epoch();
    }
    if position > expected {
        let key = source.format_record_key(expected);
        return Err(StoreError::NotFound { key }.into());
    }
    Ok(expected)
}

impl BucketCopy {
    async fn read_segment(&self, key: &str) -> Result<Bytes, StorageError> {
        let object = self.source.get(key, Priority::Bulk).await?;
        Ok((object.ok_or_else(|| StoreError::NotFound { key: key.into() })?).bytes)
    }

    async fn write_object(&self, key: &str, bytes: Bytes) -> Result<(), StorageError> {
        *self.copied_bytes.lock() += bytes.len() as u64;
        Ok(self.destination.put(key, bytes, Priority::Bulk).await?)
    }

    /// It never overwrites, because a fork or a later writer may have verified the segment meanwhile.
    async fn copy_segment(&self, key: String) -> Result<(), StorageError> {
        let _permit = self.permits.segments.acquire().await;
        let bytes = self.read_segment(&key).await?;
        *self.copied_bytes.lock() += bytes.len() as u64;
        self.destination.create(&key, bytes, Priority::Bulk).await?;
        Ok(())
    }

    /// Another tenant's copy may depend on the segment, so one reply is not enough to overwrite it.
    async fn repair_segment(&self, key: String) -> Result<(), StorageError> {
        let _permits = self.permits.segments.acquire_many(2).await;
        let (bytes, confirmation) =
            tokio::try_join!(biased; self.read_segment(&key), self.read_segment(&key))?;
        match bytes == confirmation {
            true => self.write_object(&key, bytes).await,
            false => Ok(()),
        }
    }

    /// Reads a layer back from the copy. If that fails and the source's is intact, it is copied again.
    async fn verify_copied_layer(
        &self,
        destination: &TenantBucket,
        descriptor: &LayerDescriptor,
        page_size: PageSize,
    ) -> Result<(), StorageError> {
        if self.verified_layers.lock().contains(&descriptor.id) {
            return Ok(());
        }
        match self.read_layer(destination, descriptor, page_size).await {
            Ok(()) => {}
            Err(error @ StorageError::Store(StoreError::Unavailable { .. })) => return Err(error),
            Err(_) => {
                let source = TenantBucket::new(&self.source, &destination.tenant);
                self.read_layer(&source, descriptor, page_size).await?;
                stream::iter(list_segment_keys(&source, descriptor).into_iter().map(Ok))
                    .try_for_each_concurrent(SEGMENT_CONCURRENCY, |key| self.repair_segment(key))
                    .await?;
                self.read_layer(destination, descriptor, page_size).await?;
            }
        }
        self.verified_layers.lock().insert(descriptor.id);
        Ok(())
    }

    async fn read_layer(
        &self,
        bucket: &TenantBucket,
        descriptor: &LayerDescriptor,
        page_size: PageSize,
    ) -> Result<(), StorageError> {
        let is_large = descriptor.length > SEGMENT_BYTES;
        let _permit = match is_large {
            true => self.permits.verifications.acquire().await,
            false => self.permits.segments.acquire().await,
        };
        let layer = Layer::load(bucket, page_size, descriptor, None, Priority::Bulk).await?;
        verify_layer(&layer, |_| {}).await
    }

    /// Pins a fork's layers in the copy of their origin, which may not have been copied yet.
    async fn pin_in_copy(&self, origin: &TenantBucket, pin: ForkPin) -> Result<(), StorageError> {
        let add_pin = |manifest: &mut Manifest| {
            if !manifest.pins.contains(&pin) {
                manifest.pins.push(pin.clone());
            }
            Ok(())
        };
        match self
            .update_copied_manifest(origin, add_pin)
            .await?
            .lifecycle
        {
            TenantLifecycle::Active => Ok(()),
            _ => origin.request_sweep().await,
        }
    }

    /// Copies and verifies the layers that `manifest` reaches and `copied` does not list.
    pub(super) async fn copy_layers(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        manifest: &Manifest,
        copied: &Manifest,
    ) -> Result<(), StorageError> {
        let mut layers = list_layers(manifest);
        layers.retain(|(layer, _)| copied.iter_retained_layers().all(|old| old != *layer));
        let descriptors = || layers.iter().map(|(layer, _)| *layer);
        let (source_segments, mut copied_segments) = tokio::try_join!(
            biased;
            source.list_segments(Priority::Bulk),
            destination.list_segments(Priority::Bulk),
        )?;
        for (origin, pin) in group_pins(&source.tenant, manifest.state.first_epoch, descriptors()) {
            let origin = TenantBucket::new(&self.destination, &origin);
            self.pin_in_copy(&origin, pin).await?;
            copied_segments.extend(origin.list_segments(Priority::Bulk).await?);
        }
        // Only the listing names the layers of large commits in the log.
        let reachability = Reachability::new(manifest);
        let mut keys: BTreeSet<_> = (source_segments.into_iter())
            .filter(|(_, id)| reachability.keeps_layer(*id))
            .map(|(key, _)| key)
            .chain(descriptors().flat_map(|layer| list_segment_keys(source, layer)))
            .collect();
        for (key, _) in copied_segments {
            keys.remove(&key);
        }
        stream::iter(keys.into_iter().map(Ok))
            .try_for_each_concurrent(SEGMENT_CONCURRENCY, |key| self.copy_segment(key))
            .await?;
        stream::iter(layers.iter().map(Ok))
            .try_for_each_concurrent(None, |(layer, page_size)| {
                self.verify_copied_layer(destination, layer, *page_size)
            })
            .await
    }

    /// Returns whether `copy` has the length of `original`, and was written after it. Otherwise it
    /// may be a record of a history that the source has lost.
    fn is_copy_of(&self, copy: &ListEntry, original: &ListEntry) -> bool {
        let compute_age_ms = |store: &Store, entry: &ListEntry| {
            i128::from(store.get_unix_time_ms()) - i128::from(to_unix_time_ms(entry.modified))
        };
        copy.size == original.size
            && compute_age_ms(&self.destination, copy) + 2 * i128::from(MAX_CLOCK_ERROR_MS)
                < compute_age_ms(&self.source, original)
    }

    /// Returns whether `copy` ends in the checksum of `original`, which has its length. `is_copy_of`
    /// does not imply that, since a PUT can arrive long after its bytes were read.
    async fn has_same_checksum(
        &self,
        destination: &TenantBucket,
        copy: &ListEntry,
        original: &ListEntry,
    ) -> Result<bool, StorageError> {
        let (tenant, mut hasher) = (&destination.tenant, DefaultHasher::new());
        (&copy.key, copy.size, copy.modified, original.modified).hash(&mut hasher);
        let hash = hasher.finish();
        if (self.compared_records.lock().get(tenant)).is_some_and(|hashes| hashes.contains(&hash)) {
            return Ok(true);
        }
        let range = copy.size.saturating_sub(CHECKSUM_BYTES as u64)..copy.size;
        let (actual, expected) = tokio::try_join!(
            biased;
            self.destination.get_range(&copy.key, range.clone(), Priority::Bulk),
            self.source.get_range(&original.key, range, Priority::Bulk),
        )?;
        if actual == expected {
            // By `is_copy_of`, `original` is seconds old, so a replacement has another `modified`.
            let mut compared_records = self.compared_records.lock();
            (compared_records.entry(tenant.clone()).or_default()).insert(hash);
        }
        Ok(actual == expected)
    }

    /// The layers of its large commits must have been copied. They are verified first, so that a
    /// record in the copy implies intact layers.
    ///
    /// The PUT requires the version that the slot had before the source was read, so a late one cannot
    /// replace the record of a later round. Returns `false` if the slot has another record by then.
    async fn copy_record(
        &self,
        destination: &TenantBucket,
        page_size: PageSize,
        position: Position,
        byte_count: u64,
        is_present: bool,
    ) -> Result<bool, StorageError> {
        let permit_count = byte_count.min(MAX_RECORD_BYTES_IN_FLIGHT.into()) as u32;
        let _permit = self.permits.record_bytes.acquire_many(permit_count).await;
        let source = TenantBucket::new(&self.source, &destination.tenant);
        let (store, key) = (&self.destination, destination.format_record_key(position));
        let version = match is_present {
            true => (store.get(&key, Priority::Bulk).await?).map(|object| object.version),
            false => None,
        };
        let record = read_corrected_record(source, position).await?;
        for image in (record.get_commits().iter()).filter_map(|commit| commit.layer.clone()) {
            let layer = Layer::new(destination, page_size, image)?;
            if layer.get_resident_frames().is_none() {
                self.verify_copied_layer(destination, &layer.descriptor, page_size)
                    .await?;
            }
        }
        let bytes = record.encode();
        *self.copied_bytes.lock() += bytes.len() as u64;
        let write = store.replace(&key, bytes, version.as_ref(), Priority::Bulk);
        Ok(write.await?.is_some())
    }

    /// Copies the records in `range` that an earlier attempt has not. Fails if the source lacks
    /// one that the log passed through on its way to the floor of `manifest`.
    async fn copy_record_range(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        manifest: &Manifest,
        range: Range<Position>,
    ) -> Result<(), StorageError> {
        let state = &manifest.state;
        let page_size = (manifest
            .deleted_tenants
            .iter()
            .map(|deleted| &deleted.timeline))
        .find(|timeline| is_in_timeline(timeline, range.start))
        .map_or(manifest.page_size, |timeline| timeline.page_size);
        let present = destination.list_record_entries(range.clone(), Priority::Bulk);
        let present: BTreeMap<_, _> = present.try_concat().await?.into_iter().collect();
        let mut expected = range.start;
        let mut pages = source.list_record_entries(range.clone(), Priority::Bulk);
        while let Some(records) = pages.try_next().await? {
            let mut required = Vec::new();
            for (position, entry) in records {
                expected = check_log_gap(source, state, &range, expected, position).await?;
                // Any other record follows the seal of its epoch.
                if position == expected {
                    expected = find_next_position(state, position).unwrap_or(position.add_slots(1));
                    required.push(Ok::<_, StorageError>((position, entry)));
                }
            }
            let present = &present;
            let copy_record = |(position, entry): (Position, ListEntry)| async move {
                let copy = present.get(&position);
                if let Some(copy) = copy
                    && self.is_copy_of(copy, &entry)
                    && self.has_same_checksum(destination, copy, &entry).await?
                {
                    return Ok(());
                }
                let mut is_present = copy.is_some();
                while !(self.copy_record(destination, page_size, position, entry.size, is_present))
                    .await?
                {
                    self.check_claim().await?;
                    is_present = true;
                }
                Ok(())
            };
            (stream::iter(required).try_for_each_concurrent(RECORD_CONCURRENCY, copy_record))
                .await?;
        }
        check_log_gap(source, state, &range, expected, range.end).await?;
        Ok(())
    }

    /// Copies the records that `manifest` retains and `copied` does not.
    pub(super) async fn copy_records(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        manifest: &Manifest,
        copied: &Manifest,
    ) -> Result<(), StorageError> {
        let mut ranges = Reachability::new(manifest).list_retained_ranges();
        for old in Reachability::new(copied).list_retained_ranges() {
            for range in ranges.iter_mut().filter(|range| old.contains(&range.start)) {
                range.start = old.end;
            }
        }
        ranges.retain(|range| !range.is_empty());
        for range in &ranges {
            self.copy_record_range(source, destination, manifest, range.clone())
                .await?;
        }
        Ok(())
    }
}

/// Fails if `source` has released a restore point of `manifest`, since a listing that ran meanwhile
/// may have missed its records and large commits.
pub(super) async fn check_retention(
    source: &TenantBucket,
    manifest: &Manifest,
) -> Result<(), StorageError> {
    let current = source.read_existing_manifest(Priority::Bulk).await?;
    let released = Reachability::new(&current).list_released_ranges();
    let mut ranges = Reachability::new(manifest)
        .list_retained_ranges()
        .into_iter();
    match ranges.find(|range| released.iter().any(|gap| gap.contains(&range.start))) {
        Some(range) => {
            let key = source.format_record_key(range.start);
            Err(StoreError::NotFound { key }.into())
        }
        None => Ok(()),
    }
}
