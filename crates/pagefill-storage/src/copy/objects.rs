//! Copies the layers and log records that a manifest of the copy is going to reach.

use std::{collections::BTreeSet, ops::Range};

use futures::{TryStreamExt, stream};
use pagefill_format::{
    ForkPin, LayerDescriptor, Manifest, PageSize, Position, SEGMENT_BYTES, TenantLifecycle,
    envelope::Envelope,
};
use pagefill_store::{Priority, StoreError};
use tokio::sync::Semaphore;

use super::BucketCopy;
use crate::{
    Layer, StorageError, TenantBucket, fork::group_pins, reachability::Reachability,
    replay::read_corrected_record, verification::verify_layer,
};

const RECORD_CONCURRENCY: usize = 128;
const SEGMENT_CONCURRENCY: usize = 32;

/// Bounds the memory of all tenants together.
pub(super) struct Permits {
    segments: Semaphore,
    verifications: Semaphore,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            segments: Semaphore::new(SEGMENT_CONCURRENCY),
            verifications: Semaphore::new(4),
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

impl BucketCopy {
    async fn copy_segment(&self, key: String) -> Result<(), StorageError> {
        let _permit = self.permits.segments.acquire().await;
        let object = self.source.get(&key, Priority::Bulk).await?;
        let bytes = (object.ok_or_else(|| StoreError::NotFound { key: key.clone() })?).bytes;
        *self.copied_bytes.lock() += bytes.len() as u64;
        Ok(self.destination.put(&key, bytes, Priority::Bulk).await?)
    }

    /// Reads a layer back from the copy. A damaged one is deleted, so that the next round copies it again.
    async fn verify_copied_layer(
        &self,
        destination: &TenantBucket,
        descriptor: &LayerDescriptor,
        page_size: PageSize,
    ) -> Result<(), StorageError> {
        let is_large = descriptor.length > SEGMENT_BYTES;
        let _permit = match is_large {
            true => self.permits.verifications.acquire().await,
            false => self.permits.segments.acquire().await,
        };
        if self.verified_layers.lock().contains(&descriptor.id) {
            return Ok(());
        }
        let verify = async {
            let layer =
                Layer::load(destination, page_size, descriptor, None, Priority::Bulk).await?;
            verify_layer(&layer, |_| {}).await
        };
        let result = verify.await;
        match result {
            Ok(()) => _ = self.verified_layers.lock().insert(descriptor.id),
            Err(StorageError::Corrupt { .. } | StorageError::Format(_)) => {
                let keys = list_segment_keys(destination, descriptor);
                self.destination.delete(&keys, Priority::Bulk).await?;
            }
            Err(_) => {}
        }
        result
    }

    /// Pins a fork's layers in the copy of their origin, which may not have been copied yet.
    async fn pin_in_copy(&self, origin: &TenantBucket, pin: ForkPin) -> Result<(), StorageError> {
        self.check_claim().await?;
        let add_pin = |manifest: Option<Manifest>| {
            let mut manifest = manifest.unwrap_or_else(Manifest::new_tombstone);
            if !manifest.pins.contains(&pin) {
                manifest.pins.push(pin.clone());
            }
            Ok(manifest)
        };
        match origin.replace_manifest(add_pin).await?.lifecycle {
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

    /// Copies the records in `range` that an earlier attempt has not.
    async fn copy_record_range(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        range: Range<Position>,
    ) -> Result<(), StorageError> {
        let present = destination
            .list_records(range.clone(), Priority::Bulk)
            .try_concat()
            .await?;
        let copy_record = async |position| {
            let bytes = read_corrected_record(source.clone(), position)
                .await?
                .encode();
            *self.copied_bytes.lock() += bytes.len() as u64;
            let key = destination.format_record_key(position);
            Ok::<_, StorageError>(self.destination.put(&key, bytes, Priority::Bulk).await?)
        };
        let mut pages = source.list_records(range, Priority::Bulk);
        while let Some(records) = pages.try_next().await? {
            let positions = records.into_iter().map(|(position, _)| position);
            let is_absent = |position: &Position| {
                (present.binary_search_by_key(position, |(position, _)| *position)).is_err()
            };
            stream::iter(positions.filter(is_absent).map(Ok))
                .try_for_each_concurrent(RECORD_CONCURRENCY, &copy_record)
                .await?;
        }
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
            self.copy_record_range(source, destination, range.clone())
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
