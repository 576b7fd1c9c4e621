//! The bucket layout, and access to a tenant's manifest.

use std::{ops::Range, sync::Arc};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pagefill_format::{
    BootPack, CpuQuota, Epoch, FormatError, LayerId, Manifest, Position, StandbyCachePercent,
    StatementTimeout, TenantLifecycle, TenantName, compute_checksum, envelope::Envelope,
};
use pagefill_store::{ListEntry, Priority, ReadOutcome, Store, Version};

use crate::{Layer, StorageError};

const DELETED_PREFIX: &str = "deleted/";
/// A reply that fails verification is requested again, as the damage may have happened in transit.
const MAX_CORRUPT_READ_COUNT: usize = 4;

/// Calls `read` until it returns something other than `StorageError::Corrupt`, a few times at most.
pub(crate) async fn retry_corrupt_read<T, F: Future<Output = Result<T, StorageError>>>(
    read: impl Fn() -> F,
) -> Result<T, StorageError> {
    for _ in 1..MAX_CORRUPT_READ_COUNT {
        match read().await {
            Err(error @ StorageError::Corrupt { .. }) => {
                metrics::counter!("pagefill_corrupt_reads_total").increment(1);
                tracing::warn!(%error, "reading again");
            }
            result => return result,
        }
    }
    read().await
}

pub(crate) fn report_corruption(key: &str) -> impl Fn(FormatError) -> StorageError {
    move |cause| StorageError::Corrupt {
        key: key.to_owned(),
        cause,
    }
}

/// Reads and decodes the object at `key`, if it exists. A reply that fails its checksum is requested again.
pub async fn read_object<T: Envelope>(
    store: &Store,
    key: &str,
    priority: Priority,
) -> Result<Option<(T, Version)>, StorageError> {
    retry_corrupt_read(|| async {
        let Some(object) = store.get(key, priority).await? else {
            return Ok(None);
        };
        let value = T::decode(&object.bytes).map_err(report_corruption(key))?;
        Ok(Some((value, object.version)))
    })
    .await
}

/// Lists the tenants whose deletion may have left objects behind.
pub async fn list_deleted_tenants(store: &Store) -> Result<Vec<TenantName>, StorageError> {
    let entries = store.list(DELETED_PREFIX, Priority::Maintenance).await?;
    Ok(entries
        .iter()
        .filter_map(|entry| entry.key.strip_prefix(DELETED_PREFIX)?.parse().ok())
        .collect())
}

/// A manifest exactly as the bucket holds or has held it under `version`.
#[derive(Clone)]
pub(crate) struct StoredManifest {
    pub manifest: Arc<Manifest>,
    pub version: Version,
}

/// The part of the bucket that belongs to one tenant.
#[derive(Clone)]
pub struct TenantBucket {
    pub store: Store,
    pub tenant: TenantName,
}

impl TenantBucket {
    pub fn new(store: &Store, tenant: &TenantName) -> Self {
        Self {
            store: store.clone(),
            tenant: tenant.clone(),
        }
    }

    /// Tenants are spread over 256 first key segments, because stores limit request rates by prefix.
    pub fn format_key(&self, name: impl std::fmt::Display) -> String {
        let hash = compute_checksum(&[self.tenant.as_str().as_bytes()]) as u8;
        format!("{hash:02x}/{}/{name}", self.tenant)
    }

    pub(crate) fn format_record_key(&self, position: Position) -> String {
        self.format_key(format_args!("log/{position}"))
    }

    pub(crate) fn format_segment_key(&self, layer_id: LayerId, segment_number: u64) -> String {
        self.format_key(format_args!("layers/{layer_id}.{segment_number}"))
    }

    pub(crate) fn format_deletion_key(&self) -> String {
        format!("{DELETED_PREFIX}{}", self.tenant)
    }

    /// Asks for a later sweep of whatever a deletion leaves behind.
    pub async fn request_sweep(&self) -> Result<(), StorageError> {
        Ok(self
            .store
            .put(
                &self.format_deletion_key(),
                Default::default(),
                Priority::Commit,
            )
            .await?)
    }

    pub(crate) fn format_deletion_intent_key(&self, first_epoch: Epoch) -> String {
        self.format_key(format_args!("deletion-{first_epoch}"))
    }

    /// Precedes the seal that deletes the tenant with `first_epoch`. A sweep may withdraw its request
    /// while that seal is in flight, but only the tombstone removes the intent.
    pub async fn announce_deletion(&self, first_epoch: Epoch) -> Result<(), StorageError> {
        let key = self.format_deletion_intent_key(first_epoch);
        let write_intent = async {
            Ok(self
                .store
                .put(&key, Default::default(), Priority::Commit)
                .await?)
        };
        tokio::try_join!(biased; self.request_sweep(), write_intent).map(drop)
    }

    /// Returns whether a deletion of the tenant with `first_epoch` may have begun.
    pub async fn may_have_deletion(&self, first_epoch: Epoch) -> Result<bool, StorageError> {
        let key = self.format_deletion_intent_key(first_epoch);
        let read_intent = async { Ok(self.store.get(&key, Priority::Commit).await?) };
        // An owner of `0059abb1` only requests the sweep.
        let (has_request, intent) =
            tokio::try_join!(biased; self.has_sweep_request(), read_intent)?;
        Ok(has_request || intent.is_some())
    }

    pub async fn has_sweep_request(&self) -> Result<bool, StorageError> {
        let key = self.format_deletion_key();
        Ok(self.store.get(&key, Priority::Commit).await?.is_some())
    }

    pub(crate) async fn read_object<T: Envelope>(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<Option<(T, Version)>, StorageError> {
        read_object(&self.store, key, priority).await
    }

    pub(crate) async fn read_manifest(
        &self,
        priority: Priority,
    ) -> Result<Option<Manifest>, StorageError> {
        Ok(self
            .read_object(&self.format_key("manifest"), priority)
            .await?
            .map(|(manifest, _)| manifest))
    }

    /// Reads the manifest, which is not transferred if it is still `known`.
    pub(crate) async fn read_changed_manifest(
        &self,
        known: Option<StoredManifest>,
        priority: Priority,
    ) -> Result<Option<StoredManifest>, StorageError> {
        let key = self.format_key("manifest");
        retry_corrupt_read(|| async {
            let version = known.as_ref().map(|known| known.version.clone());
            match self.store.get_if_changed(&key, version, priority).await? {
                ReadOutcome::Changed(object) => Ok(Some(StoredManifest {
                    manifest: (Manifest::decode(&object.bytes).map_err(report_corruption(&key))?)
                        .into(),
                    version: object.version,
                })),
                ReadOutcome::Unchanged => Ok(known.clone()),
                ReadOutcome::Missing => Ok(None),
            }
        })
        .await
    }

    /// Reads a manifest that other objects show to exist. A manifest is never deleted.
    pub async fn read_existing_manifest(
        &self,
        priority: Priority,
    ) -> Result<Manifest, StorageError> {
        let manifest = self.read_manifest(priority).await?;
        manifest.ok_or_else(|| self.report_missing_manifest())
    }

    pub(crate) fn report_missing_manifest(&self) -> StorageError {
        StorageError::ManifestMissing {
            key: self.format_key("manifest"),
        }
    }

    /// Sets the tenant's size quota, or removes it.
    pub async fn set_size_quota(&self, size_quota_bytes: Option<u64>) -> Result<(), StorageError> {
        self.update_active_manifest(|manifest| manifest.size_quota_bytes = size_quota_bytes)
            .await
    }

    pub async fn set_cpu_quota(&self, cpu_quota: Option<CpuQuota>) -> Result<(), StorageError> {
        self.update_active_manifest(|manifest| manifest.cpu_quota = cpu_quota)
            .await
    }

    pub async fn set_statement_timeout(
        &self,
        timeout: Option<StatementTimeout>,
    ) -> Result<(), StorageError> {
        self.update_active_manifest(|manifest| manifest.statement_timeout = timeout)
            .await
    }

    pub async fn set_standby_cache_percent(
        &self,
        percent: StandbyCachePercent,
    ) -> Result<(), StorageError> {
        self.update_active_manifest(|manifest| manifest.set_standby_cache_percent(percent))
            .await
    }

    async fn update_active_manifest(
        &self,
        change: impl Fn(&mut Manifest),
    ) -> Result<(), StorageError> {
        let change_if_active = |manifest: &mut Manifest| {
            if manifest.lifecycle != TenantLifecycle::Active {
                return Err(StorageError::TenantNotFound(self.tenant.clone()));
            }
            change(manifest);
            Ok(())
        };
        self.update_manifest(change_if_active).await.map(drop)
    }

    /// Replaces the boot pack with the trailers of `layers`.
    pub(crate) async fn write_boot_pack(&self, layers: &[Arc<Layer>]) -> Result<(), StorageError> {
        let trailers = layers
            .iter()
            .map(|layer| (layer.get_id(), layer.trailer.clone()))
            .collect();
        let (key, bytes) = (self.format_key("boot"), BootPack { trailers }.encode());
        Ok(self.store.put(&key, bytes, Priority::Commit).await?)
    }

    /// Lists the layer segments that are stored under this tenant's keys.
    pub(crate) async fn list_segments(
        &self,
        priority: Priority,
    ) -> Result<Vec<(String, LayerId)>, StorageError> {
        let prefix = self.format_key("layers/");
        let parse_key = |key: &str| LayerId::parse(key.strip_prefix(&prefix)?.split_once('.')?.0);
        let entries = self.store.list(&prefix, priority).await?;
        Ok(entries
            .into_iter()
            .filter_map(|entry| parse_key(&entry.key).map(|id| (entry.key, id)))
            .collect())
    }

    /// Lists the position and size of each record in `range`, a page at a time and in order.
    pub(crate) fn list_records(
        &self,
        range: Range<Position>,
        priority: Priority,
    ) -> BoxStream<'static, Result<Vec<(Position, u64)>, StorageError>> {
        let to_size = |(position, entry): (Position, ListEntry)| (position, entry.size);
        let pages = self.list_record_entries(range, priority);
        (pages.map_ok(move |page| page.into_iter().map(to_size).collect())).boxed()
    }

    /// Like `list_records`, with all that the listing says about each.
    pub(crate) fn list_record_entries(
        &self,
        range: Range<Position>,
        priority: Priority,
    ) -> BoxStream<'static, Result<Vec<(Position, ListEntry)>, StorageError>> {
        let (prefix, mut start_after) =
            (self.format_key("log/"), self.format_record_key(range.start));
        // Without its last digit, the key sorts before the first of `range` and at most 9 others.
        start_after.pop();
        let pages = self.store.list_pages(&prefix, Some(&start_after), priority);
        stream::try_unfold(Some(pages), move |pages| {
            let (prefix, range) = (prefix.clone(), range.clone());
            async move {
                let Some(mut pages) = pages else {
                    return Ok(None);
                };
                let Some(page) = pages.try_next().await? else {
                    return Ok(None);
                };
                let parse_key = |key: &str| Position::parse(key.strip_prefix(&prefix)?);
                let mut records: Vec<_> = (page.into_iter())
                    .filter_map(|entry| Some((parse_key(&entry.key)?, entry)))
                    .collect();
                let has_more = records.last().is_none_or(|(last, _)| *last < range.end);
                records.retain(|(position, _)| range.contains(position));
                Ok(Some((records, has_more.then_some(pages))))
            }
        })
        .boxed()
    }

    pub async fn read_active_manifest(
        &self,
        priority: Priority,
    ) -> Result<(Manifest, Version), StorageError> {
        let manifest = self
            .read_object::<Manifest>(&self.format_key("manifest"), priority)
            .await?;
        match manifest {
            Some(object) if object.0.lifecycle == TenantLifecycle::Active => Ok(object),
            _ => Err(StorageError::TenantNotFound(self.tenant.clone())),
        }
    }

    /// Replaces the manifest by compare-and-swap, and returns the new one.
    ///
    /// `change` may be given a manifest that already holds its own change, when a reply was lost.
    pub(crate) async fn replace_manifest(
        &self,
        change: impl Fn(Option<Manifest>) -> Result<Manifest, StorageError>,
    ) -> Result<Manifest, StorageError> {
        let check = || std::future::ready(Ok(()));
        self.replace_manifest_if(check, change).await
    }

    /// Like `replace_manifest`, if `check` succeeds between each read of the manifest and its write.
    pub(crate) async fn replace_manifest_if<F: Future<Output = Result<(), StorageError>>>(
        &self,
        check: impl Fn() -> F,
        change: impl Fn(Option<Manifest>) -> Result<Manifest, StorageError>,
    ) -> Result<Manifest, StorageError> {
        let (manifest, _) = self.replace_known_manifest(None, check, change).await?;
        Ok(manifest)
    }

    /// Like `replace_manifest_if`, and does not download a manifest that is still `known`.
    pub(crate) async fn replace_known_manifest<F: Future<Output = Result<(), StorageError>>>(
        &self,
        known: Option<StoredManifest>,
        check: impl Fn() -> F,
        change: impl Fn(Option<Manifest>) -> Result<Manifest, StorageError>,
    ) -> Result<(Manifest, Version), StorageError> {
        let stored = self.read_changed_manifest(known, Priority::Commit).await?;
        let stored = stored.map(|stored| (Arc::unwrap_or_clone(stored.manifest), stored.version));
        self.swap_manifest(stored, check, change).await
    }

    pub(crate) async fn read_versioned_manifest(
        &self,
    ) -> Result<Option<(Manifest, Version)>, StorageError> {
        (self.read_object(&self.format_key("manifest"), Priority::Commit)).await
    }

    /// Like `replace_manifest_if`, with the result of an earlier read or write in place of the first read.
    pub(crate) async fn swap_manifest<F: Future<Output = Result<(), StorageError>>>(
        &self,
        mut stored: Option<(Manifest, Version)>,
        check: impl Fn() -> F,
        change: impl Fn(Option<Manifest>) -> Result<Manifest, StorageError>,
    ) -> Result<(Manifest, Version), StorageError> {
        let key = self.format_key("manifest");
        loop {
            let (current, version) = stored.unzip();
            check().await?;
            let revision = current.as_ref().map_or(1, |manifest| manifest.revision + 1);
            let manifest = Manifest {
                revision,
                ..change(current)?
            };
            // No reader could open the tenant again if an invalid manifest were stored.
            manifest.validate()?;
            let write =
                (self.store).replace(&key, manifest.encode(), version.as_ref(), Priority::Commit);
            if let Some(version) = write.await? {
                return Ok((manifest, version));
            }
            stored = self.read_versioned_manifest().await?;
        }
    }

    /// Like `replace_manifest`, for a manifest that must exist.
    pub(crate) async fn update_manifest(
        &self,
        change: impl Fn(&mut Manifest) -> Result<(), StorageError>,
    ) -> Result<Manifest, StorageError> {
        self.replace_manifest(self.require_manifest(change)).await
    }

    /// Converts `change` into an argument of `replace_manifest` that fails if there is no manifest.
    pub(crate) fn require_manifest(
        &self,
        change: impl Fn(&mut Manifest) -> Result<(), StorageError>,
    ) -> impl Fn(Option<Manifest>) -> Result<Manifest, StorageError> {
        move |manifest| {
            let mut manifest =
                manifest.ok_or_else(|| StorageError::TenantNotFound(self.tenant.clone()))?;
            change(&mut manifest).map(|()| manifest)
        }
    }

    pub(crate) fn report_superseded(&self) -> StorageError {
        StorageError::Superseded(self.tenant.clone())
    }
}
