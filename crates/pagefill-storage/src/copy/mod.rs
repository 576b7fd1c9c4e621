//! Keeps a consistent copy of a cluster's backups in a second bucket.
//!
//! A round first copies every tenant, and then collects in the copy. Nothing else writes to the
//! copy: its settings name the one process that may, and the first server to start there ends it.

mod cutovers;
mod fence;
mod lineage;
mod objects;
mod tenant;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use pagefill_format::{
    ClusterSettings, CopyState, FormatError, LayerId, Manifest, TenantLifecycle, TenantName,
};
use pagefill_store::{Priority, Store};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    COLLECTION_GRACE, Garbage, RestoreTarget, StorageError, TenantBucket,
    bucket::{report_corruption, retry_corrupt_read},
    collection::{Inventory, find_released_pins},
    deletion::{unregister_tenant, withdraw_sweep_request},
    list_all_names, list_deleted_tenants,
    reachability::Reachability,
    read_cluster_settings,
    restore::retry_collected,
    update_cluster_settings,
};

pub(crate) use lineage::{is_copied_floor, may_be_copied_tombstone};

const TENANT_CONCURRENCY: usize = 256;
/// The write version and the retired keys, which `pagefill-cluster` defines.
const CLUSTER_RECORD_KEYS: [&str; 2] = ["cluster/version", "cluster/keys"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    #[error("the source has no tenants and no server has run on it")]
    EmptySource,
    #[error(
        "the destination holds tenants and is not a copy, or a server has started on it; copy to an empty bucket or prefix"
    )]
    NotACopy,
    #[error("the destination is a copy of {actual}, not of {expected}")]
    OtherSource { expected: String, actual: String },
    #[error("another process has taken over this copy")]
    OtherWriter,
    #[error(
        "tenant {0} in the source does not continue the history of its copy, which is left unchanged"
    )]
    Diverged(TenantName),
    #[error(
        "--store is a copy of {0}, which only `pagefill copy` may change until a server has started on it"
    )]
    ReadOnlyCopy(String),
    #[error(
        "`copy` could not read the record of cutover {0:016x} in the original bucket, so that cutover may have created a tenant or been undone"
    )]
    IncompleteCutoverRecord(u64),
}

/// The outcome of one round. A tenant that failed keeps its previous copy.
#[derive(Debug, Default)]
pub struct CopyReport {
    /// Counts names, those of deleted tenants included.
    pub tenant_count: usize,
    pub changed_count: usize,
    pub copied_bytes: u64,
    pub failures: Vec<(TenantName, StorageError)>,
}

pub struct BucketCopy {
    source: Store,
    destination: Store,
    /// `Latest` or `Shipped`.
    target: RestoreTarget,
    writer_nonce: u64,
    permits: objects::Permits,
    copied_bytes: Mutex<u64>,
    /// The layers that this round has read back, which several forks may share.
    verified_layers: Mutex<BTreeSet<LayerId>>,
    /// Hashes of the listing entries of records whose checksums matched, so that a retry does not
    /// compare them again. A tenant's set is removed once its copy succeeds.
    compared_records: Mutex<BTreeMap<TenantName, BTreeSet<u64>>>,
    cutover_merges: cutovers::CutoverMerges,
}

/// Waits until a writer that has checked the settings just before they changed has finished its write.
async fn wait_for_fence(store: &Store, settings: &ClusterSettings) {
    let remaining_ms = (settings.copy_fence_ms).saturating_sub(store.get_unix_time_ms());
    sleep(Duration::from_millis(remaining_ms).min(2 * COLLECTION_GRACE)).await;
}

/// Replaces `settings.copy`, and starts a fence if that takes the copy from a writer.
fn replace_copy_state(store: &Store, settings: &mut ClusterSettings, state: Option<CopyState>) {
    let previous = std::mem::replace(&mut settings.copy, state);
    if previous != settings.copy && previous.is_some_and(|copy| copy.writer_nonce.is_some()) {
        settings.copy_fence_ms = store.get_unix_time_ms() + COLLECTION_GRACE.as_millis() as u64;
    }
}

/// Turns a copy into a cluster's own bucket, which stops the process that maintains it for good.
/// A server calls this before it opens a tenant.
pub async fn end_copy(store: &Store) -> Result<(), StorageError> {
    let clear_copy = |settings: &mut ClusterSettings| {
        replace_copy_state(store, settings, None);
        Ok::<_, StorageError>(())
    };
    wait_for_fence(store, &update_cluster_settings(store, clear_copy).await?).await;
    Ok(())
}

/// Fails if `store` is a copy. A command calls this before it changes a bucket without a server.
pub async fn check_not_copy(store: &Store) -> Result<(), StorageError> {
    match read_cluster_settings(store, Priority::Commit).await?.copy {
        Some(copy) => Err(CopyError::ReadOnlyCopy(copy.source).into()),
        None => Ok(()),
    }
}

impl BucketCopy {
    /// Becomes the only writer of `destination`, which must be empty or a copy of `source_name`.
    pub async fn claim(
        source: Store,
        source_name: &str,
        destination: Store,
        target: RestoreTarget,
    ) -> Result<Self, StorageError> {
        let source_settings = read_cluster_settings(&source, Priority::Commit).await?;
        if source_settings.revision == 0 && list_all_names(&source).await?.is_empty() {
            return Err(CopyError::EmptySource.into());
        }
        destination.check_requirements().await?;
        let (has_tenants, writer_nonce) = (
            !list_all_names(&destination).await?.is_empty(),
            fastrand::u64(..),
        );
        let claim_copy = |settings: &mut ClusterSettings| {
            match &settings.copy {
                None if has_tenants || settings.revision > 0 => {
                    return Err(CopyError::NotACopy.into());
                }
                Some(copy) if copy.source != source_name => {
                    let (expected, actual) = (source_name.to_owned(), copy.source.clone());
                    return Err(CopyError::OtherSource { expected, actual }.into());
                }
                _ => {}
            }
            let state = CopyState {
                source: source_name.to_owned(),
                writer_nonce: Some(writer_nonce),
            };
            replace_copy_state(&destination, settings, Some(state));
            Ok::<_, StorageError>(())
        };
        let settings = update_cluster_settings(&destination, claim_copy).await?;
        wait_for_fence(&destination, &settings).await;
        Ok(Self {
            source,
            destination,
            target,
            writer_nonce,
            permits: Default::default(),
            copied_bytes: Mutex::default(),
            verified_layers: Mutex::default(),
            compared_records: Mutex::default(),
            cutover_merges: Default::default(),
        })
    }

    fn check_writer(&self, settings: &ClusterSettings) -> Result<(), StorageError> {
        match &settings.copy {
            Some(copy) if copy.writer_nonce == Some(self.writer_nonce) => Ok(()),
            Some(_) => Err(CopyError::OtherWriter.into()),
            None => Err(CopyError::NotACopy.into()),
        }
    }

    /// Fails unless this is still the copy's writer.
    async fn check_claim(&self) -> Result<(), StorageError> {
        self.check_writer(&read_cluster_settings(&self.destination, Priority::Commit).await?)
    }

    /// Lets the next writer or server start without waiting for this one.
    pub async fn release(self) -> Result<(), StorageError> {
        let clear_writer = |settings: &mut ClusterSettings| {
            if let (Ok(()), Some(copy)) = (self.check_writer(settings), &mut settings.copy) {
                copy.writer_nonce = None;
            }
            Ok(())
        };
        (update_cluster_settings(&self.destination, clear_writer).await).map(drop)
    }

    /// Takes the source's retention. A source that has lost its objects gets the default one, so a
    /// shorter retention counts only if an operator has set it and `is_source_intact`.
    async fn copy_retention(&self, is_source_intact: bool) -> Result<(), StorageError> {
        let source = read_cluster_settings(&self.source, Priority::Commit).await?;
        let copy_retention = |settings: &mut ClusterSettings| {
            self.check_writer(settings)?;
            if source.retention_ms >= settings.retention_ms
                || (is_source_intact && source.is_retention_explicit)
            {
                settings.retention_ms = source.retention_ms;
                settings.is_retention_explicit = source.is_retention_explicit;
            }
            Ok(())
        };
        (update_cluster_settings(&self.destination, copy_retention).await).map(drop)
    }

    /// The object has no checksum, so it is written only if two replies of the source agree.
    async fn copy_object(&self, key: &str) -> Result<(), StorageError> {
        let (source, copied) = tokio::try_join!(
            biased;
            self.source.get(key, Priority::Commit),
            self.destination.get(key, Priority::Commit),
        )?;
        let (copied_bytes, version) = copied.map(|copied| (copied.bytes, copied.version)).unzip();
        if let Some(source) = source.filter(|source| Some(&source.bytes) != copied_bytes.as_ref()) {
            let confirmation = self.source.get(key, Priority::Commit).await?;
            if confirmation.is_none_or(|confirmation| confirmation.bytes != source.bytes) {
                let cause = FormatError::malformed("cluster record", "two reads of it differ");
                return Err(report_corruption(key)(cause));
            }
            self.check_claim().await?;
            (self
                .destination
                .replace(key, source.bytes, version.as_ref(), Priority::Commit))
            .await?;
        }
        Ok(())
    }

    /// Returns only objects that no later round can need, because the deletion may arrive after one.
    async fn find_garbage(
        &self,
        bucket: &TenantBucket,
    ) -> Result<(Garbage, Manifest), StorageError> {
        let pins = bucket
            .read_existing_manifest(Priority::Maintenance)
            .await?
            .pins;
        let inventory = Inventory::take(bucket, find_released_pins(bucket, &pins).await).await?;
        let source = TenantBucket::new(&self.source, &bucket.tenant);
        let source =
            Reachability::new(&source.read_existing_manifest(Priority::Maintenance).await?);
        let release_pins = |manifest: &mut Manifest| {
            inventory.release_pins(manifest);
            Ok(())
        };
        let manifest = self.update_copied_manifest(bucket, release_pins).await?;
        if manifest.lifecycle == TenantLifecycle::Deleted {
            unregister_tenant(bucket, &manifest).await?;
        }
        let is_final =
            |id: LayerId| id.epoch <= manifest.state.position.epoch && !source.keeps_layer(id);
        let mut garbage = inventory
            .find_garbage(bucket, manifest.clone(), is_final)
            .await?;
        garbage.spare_records_from(lineage::find_copied_end(&manifest));
        Ok((garbage, manifest))
    }

    /// Deletes what the manifests of `tenants` in the copy no longer reach, after one grace period.
    /// The sweep requests of `failed_tenants` stay, and their errors are not reported again.
    async fn collect_garbage(
        &self,
        tenants: BTreeSet<TenantName>,
        failed_tenants: &BTreeSet<TenantName>,
    ) -> Vec<(TenantName, StorageError)> {
        let found: Vec<_> = stream::iter(tenants)
            .map(|tenant| async move {
                let bucket = TenantBucket::new(&self.destination, &tenant);
                (self.find_garbage(&bucket).await, bucket)
            })
            .buffer_unordered(TENANT_CONCURRENCY)
            .collect()
            .await;
        stream::iter(found)
            .map(|(found, bucket)| async move {
                let has_failed = failed_tenants.contains(&bucket.tenant);
                let delete = async {
                    let (garbage, manifest) = found?;
                    garbage.delete().await?;
                    match has_failed {
                        true => Ok(()),
                        false => withdraw_sweep_request(&bucket, &manifest).await,
                    }
                };
                (delete.await.err().filter(|_| !has_failed))
                    .map(|error| (bucket.tenant.clone(), error))
            })
            .buffer_unordered(TENANT_CONCURRENCY)
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    /// Brings every tenant's copy up to a state from after the start of the call.
    pub async fn run_round(&self) -> Result<CopyReport, StorageError> {
        self.copy_retention(false).await?;
        for key in CLUSTER_RECORD_KEYS {
            retry_corrupt_read(|| self.copy_object(key)).await?;
        }
        self.verified_layers.lock().clear();
        let (mut tenants, copied_tenants) = tokio::try_join!(biased; list_all_names(&self.source), list_all_names(&self.destination))?;
        tenants.extend(copied_tenants);
        // If the round is interrupted, the copy has the undos that precede its start.
        // An unreadable record must not stop the tenants' copy. The second call reports it.
        if let Err(error @ StorageError::Copy(_)) = self.copy_cutover_records().await {
            return Err(error);
        }
        let mut report = CopyReport::default();
        let mut collected = BTreeSet::new();
        let mut outcomes = stream::iter(tenants)
            .map(async |tenant| (retry_collected(|| self.copy_tenant(&tenant)).await, tenant))
            .buffer_unordered(TENANT_CONCURRENCY);
        while let Some((outcome, tenant)) = outcomes.next().await {
            report.tenant_count += 1;
            match outcome {
                Ok(outcome) => {
                    self.compared_records.lock().remove(&tenant);
                    report.changed_count += usize::from(outcome.is_changed);
                    collected.extend(outcome.has_pins.then_some(tenant));
                }
                Err(error @ StorageError::Copy(CopyError::NotACopy | CopyError::OtherWriter)) => {
                    return Err(error);
                }
                Err(error) => report.failures.push((tenant, error)),
            }
        }
        self.copy_retention(report.failures.is_empty()).await?;
        collected.extend(list_deleted_tenants(&self.destination).await?);
        let failed_tenants = report
            .failures
            .iter()
            .map(|(tenant, _)| tenant.clone())
            .collect();
        let failures = self.collect_garbage(collected, &failed_tenants).await;
        report.failures.extend(failures);
        // It is last, so that a damaged record does not stop the tenants' copy or collection.
        self.copy_cutover_records().await?;
        report.copied_bytes = std::mem::take(&mut self.copied_bytes.lock());
        Ok(report)
    }
}
