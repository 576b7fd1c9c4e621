//! Creates tenants.
//!
//! A creation first reserves the name with a pending manifest. That keeps collection away from its
//! uploads and pins, and lets a later creation of the same name supersede one that died.

use std::{fs::File, future::ready, os::unix::fs::FileExt, path::Path, sync::Arc, time::Duration};

use futures::TryStreamExt;
use pagefill_format::{
    CpuQuota, Durability, Epoch, FormatError, LayerId, LayerKind, LogState, Manifest, Position,
    Slot, StandbyCachePercent, StatementTimeout, TenantLifecycle, TenantName, Txid,
    btree::{DATABASE_HEADER_BYTES, DatabaseHeader, create_empty_database},
};
use pagefill_scratch::VerifiedFile;
use pagefill_store::{Priority, Store, Version};

use crate::{
    BackupReport, Layer, LayerStack, MEMBER_RECORD_PREFIX, Progress, StorageError, TenantBucket,
    activation_fence::{announce_activation, is_announced},
    compaction::MIN_TAIL_LENGTH_HINT,
    deletion::{withdraw_sweep_request, write_tombstone},
    finish_deletion,
    image::{Image, create_unlinked_file},
    incremental_import::is_reserved_by_import,
    list_deleted_tenants, list_registered_tenants,
    reachability::END_OF_LOG,
    tokens::{inherit_revocation_time_ms, wait_for_token_validity},
};

/// A superseded creation waits this long for the other to finish.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(5);
const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Every server but those of release 0.1.0 writes it before it serves.
const CLUSTER_VERSION_KEY: &str = "cluster/version";

/// The settings that a tenant has from its activation on.
#[derive(Clone, Copy, Debug, Default)]
pub struct InitialSettings {
    /// By default `bucket`, or for a fork the level of its source.
    pub durability: Option<Durability>,
    pub size_quota_bytes: Option<u64>,
    pub cpu_quota: Option<CpuQuota>,
    pub standby_cache_percent: StandbyCachePercent,
    pub statement_timeout: Option<StatementTimeout>,
}

impl InitialSettings {
    pub(crate) fn apply_to_manifest(self, manifest: &mut Manifest) -> Result<(), StorageError> {
        manifest.state.durability = self.durability.unwrap_or(manifest.state.durability);
        manifest.size_quota_bytes = self.size_quota_bytes;
        manifest.cpu_quota = self.cpu_quota;
        manifest.statement_timeout = self.statement_timeout;
        manifest.set_standby_cache_percent(self.standby_cache_percent);
        Ok(())
    }
}

/// Fails if the bucket's servers are of release 0.1.0, which cannot read the manifests that a creation writes.
async fn check_server_release(store: &Store) -> Result<(), StorageError> {
    if (store.get(CLUSTER_VERSION_KEY, Priority::Commit).await?).is_some() {
        return Ok(());
    }
    // The key of a member record is `INCARNATION/NODE_ID,FORMAT,RECORD`.
    let records = store.list(MEMBER_RECORD_PREFIX, Priority::Commit).await?;
    match (records.iter()).any(|record| record.key.split(',').nth(1) == Some("1")) {
        true => Err(StorageError::Version1Cluster),
        false => Ok(()),
    }
}

/// Returns whether a server has run on `store`, or a creation has begun in it.
pub async fn is_store_in_use(store: &Store) -> Result<bool, StorageError> {
    Ok(
        (store.get(CLUSTER_VERSION_KEY, Priority::Commit).await?).is_some()
            || !list_deleted_tenants(store).await?.is_empty()
            || !list_registered_tenants(store).await?.is_empty(),
    )
}

/// Returns the error of a creation whose reservation another has taken. That one may yet fail, so
/// the tenant exists only once it is active.
async fn report_successor(bucket: &TenantBucket) -> StorageError {
    let deadline = tokio::time::Instant::now() + SUCCESSOR_TIMEOUT;
    loop {
        let manifest = bucket.read_existing_manifest(Priority::Commit).await;
        match manifest.map(|manifest| manifest.lifecycle) {
            Ok(TenantLifecycle::Active) => {
                return StorageError::TenantExists(bucket.tenant.clone());
            }
            Ok(TenantLifecycle::Pending) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(SUCCESSOR_POLL_INTERVAL).await;
            }
            _ => return StorageError::CreationSuperseded(bucket.tenant.clone()),
        }
    }
}

/// Returns whether the name has any log record. An interrupted copy can lack the first one.
async fn has_records(bucket: &TenantBucket) -> Result<bool, StorageError> {
    let pages = bucket.list_record_entries(Position::default()..END_OF_LOG, Priority::Commit);
    pages.try_any(|records| ready(!records.is_empty())).await
}

/// What a reservation needs to know about a name.
pub(crate) struct NameState {
    has_log: bool,
    manifest: Option<(Manifest, Version)>,
}

impl NameState {
    /// Takes one round trip, and changes nothing.
    pub async fn read(bucket: &TenantBucket) -> Result<Self, StorageError> {
        let (has_log, mut manifest, ()) = tokio::try_join!(
            biased;
            has_records(bucket),
            bucket.read_versioned_manifest(),
            check_server_release(&bucket.store),
        )?;
        // A concurrent creation writes its manifest before any record.
        if has_log && manifest.is_none() {
            manifest = bucket.read_versioned_manifest().await?;
        }
        Ok(Self { has_log, manifest })
    }
}

/// Reserves the name, and returns the new tenant's initial log state.
pub(crate) async fn reserve_name(bucket: &TenantBucket) -> Result<LogState, StorageError> {
    let name_state = NameState::read(bucket).await?;
    Ok(write_reservation(bucket, name_state).await?.0.state)
}

/// Returns the pending manifest.
pub(crate) async fn write_reservation(
    bucket: &TenantBucket,
    NameState { has_log, manifest }: NameState,
) -> Result<(Manifest, Version), StorageError> {
    let create_pending = |previous: Option<Manifest>| {
        let (epoch, previous) = match previous {
            // The new tenant would replay that log, and collect its layers.
            None if has_log => return Err(bucket.report_missing_manifest()),
            None => (Epoch::ZERO, Manifest::new_tombstone()),
            Some(previous) if previous.lifecycle == TenantLifecycle::Active => {
                return Err(StorageError::TenantExists(bucket.tenant.clone()));
            }
            Some(previous) => (previous.state.position.epoch.next(), previous),
        };
        let now_ms = bucket.store.get_unix_time_ms();
        if is_reserved_by_import(&previous, bucket.store.get_time_bounds().earliest_ms) {
            return Err(StorageError::ImportInProgress(bucket.tenant.clone()));
        }
        let tokens_valid_from_ms = inherit_revocation_time_ms(&previous, &bucket.store);
        Ok(Manifest {
            writer_epoch: epoch,
            lifecycle: TenantLifecycle::Pending,
            state: LogState {
                position: Position {
                    epoch,
                    slot: Slot::ZERO,
                },
                epoch_nonce: fastrand::u64(..),
                first_epoch: epoch,
                timestamp_ms: now_ms,
                history: previous.state.history,
                ..LogState::default()
            },
            layers: Vec::new(),
            tail_length_hint: MIN_TAIL_LENGTH_HINT,
            tokens_valid_from_ms,
            ..previous
        })
    };
    let reserve = |stored| bucket.swap_manifest(stored, || ready(Ok(())), create_pending);
    match reserve(manifest).await {
        Err(StorageError::TenantExists(_)) if finish_deletion(bucket).await? => {
            reserve(bucket.read_versioned_manifest().await?).await
        }
        result => result,
    }
}

/// A tenant that is active, and still has the sweep request of its creation.
#[must_use]
pub struct CreatedTenant {
    bucket: TenantBucket,
    manifest: Manifest,
    pub report: BackupReport,
}

impl CreatedTenant {
    /// Returns once the deletion of the name's previous tenant no longer revokes new tokens.
    pub async fn wait_for_revocation_time(&self) {
        wait_for_token_validity(&self.bucket.store, self.manifest.tokens_valid_from_ms).await
    }

    /// Takes two round trips, for which the tenant's clients need not wait. If this fails or never
    /// runs, the next sweep withdraws the request.
    pub async fn withdraw_sweep_request(self) -> BackupReport {
        _ = withdraw_sweep_request(&self.bucket, &self.manifest).await;
        self.report
    }
}

/// Writes the boot pack, and lists the name. The name must have a sweep request.
pub(crate) async fn prepare_activation(
    bucket: &TenantBucket,
    first_epoch: Epoch,
    stack: &LayerStack,
) -> Result<(), StorageError> {
    let boot_pack = bucket.write_boot_pack(&stack.layers);
    tokio::try_join!(biased; boot_pack, bucket.register(first_epoch)).map(drop)
}

/// Creates a tenant from the layers that `build_layers` uploads or pins in the given epoch.
/// `complete_manifest` is part of the change that activates it.
pub(crate) async fn create_tenant<F: Future<Output = Result<LayerStack, StorageError>>>(
    bucket: &TenantBucket,
    build_layers: impl FnOnce(Epoch) -> F,
    complete_manifest: impl Fn(&mut Manifest) -> Result<(), StorageError>,
) -> Result<CreatedTenant, StorageError> {
    let reservation = write_reservation(bucket, NameState::read(bucket).await?).await?;
    let first_epoch = reservation.0.state.first_epoch;
    let prepare = async {
        // If this process dies, a sweep deletes its uploads and releases its pins.
        let ((), stack) =
            tokio::try_join!(biased; bucket.request_sweep(), build_layers(first_epoch))?;
        prepare_activation(bucket, first_epoch, &stack).await?;
        Ok(stack)
    };
    finish_creation(bucket, reservation, prepare.await, complete_manifest).await
}

/// Activates the tenant with `prepared_stack`, or ends `reservation` if that is an error.
pub(crate) async fn finish_creation(
    bucket: &TenantBucket,
    reservation: (Manifest, Version),
    prepared_stack: Result<LayerStack, StorageError>,
    complete_manifest: impl Fn(&mut Manifest) -> Result<(), StorageError>,
) -> Result<CreatedTenant, StorageError> {
    let reserved = reservation.0.state.clone();
    let first_epoch = reserved.first_epoch;
    let stack = match prepared_stack {
        Ok(stack) => stack,
        Err(error) => {
            // If this fails as well, the name stays pending, which a later creation supersedes.
            _ = write_tombstone(bucket, &reserved).await;
            return Err(error);
        }
    };
    let activation = write_activation(
        bucket,
        Some(reservation),
        first_epoch,
        &stack,
        complete_manifest,
    );
    let manifest = match activation.await {
        Ok(manifest) => manifest,
        Err(error) => {
            // The activation may have been applied, or still be in flight. A tombstone would fence it.
            let read_outcome = async {
                write_tombstone(bucket, &reserved).await?;
                bucket.read_existing_manifest(Priority::Commit).await
            };
            let manifest = (read_outcome.await).map_err(|cause| StorageError::CreationUnknown {
                tenant: bucket.tenant.clone(),
                cause: cause.into(),
            })?;
            if (manifest.lifecycle, manifest.state.first_epoch)
                != (TenantLifecycle::Active, first_epoch)
            {
                return Err(match error {
                    StorageError::CreationSuperseded(_) => report_successor(bucket).await,
                    error => error,
                });
            }
            manifest
        }
    };
    Ok(CreatedTenant {
        bucket: bucket.clone(),
        manifest,
        report: BackupReport::new(&stack),
    })
}

/// Returns the active manifest, also if another process with the same `first_epoch` has activated it.
pub(crate) async fn activate_tenant(
    bucket: &TenantBucket,
    first_epoch: Epoch,
    stack: &LayerStack,
    complete_manifest: impl Fn(&mut Manifest) -> Result<(), StorageError>,
) -> Result<Manifest, StorageError> {
    let stored = bucket.read_versioned_manifest().await?;
    let manifest = write_activation(bucket, stored, first_epoch, stack, complete_manifest).await?;
    // If this fails, the next sweep withdraws the request.
    _ = withdraw_sweep_request(bucket, &manifest).await;
    Ok(manifest)
}

/// `stored` is the manifest as it was last read or written.
async fn write_activation(
    bucket: &TenantBucket,
    mut stored: Option<(Manifest, Version)>,
    first_epoch: Epoch,
    stack: &LayerStack,
    complete_manifest: impl Fn(&mut Manifest) -> Result<(), StorageError>,
) -> Result<Manifest, StorageError> {
    let activate = |manifest: &mut Manifest| match manifest.lifecycle {
        TenantLifecycle::Deleted => Err(bucket.report_superseded()),
        // A concurrent creation has reserved the name since.
        _ if manifest.state.first_epoch != first_epoch => {
            Err(StorageError::CreationSuperseded(bucket.tenant.clone()))
        }
        TenantLifecycle::Active => Ok(()),
        TenantLifecycle::Pending if !is_announced(manifest) => {
            announce_activation(manifest, bucket.store.get_unix_time_ms());
            Ok(())
        }
        TenantLifecycle::Pending => {
            manifest.lifecycle = TenantLifecycle::Active;
            manifest.page_size = stack.page_size;
            manifest.layers = stack.list_descriptors();
            manifest.state.txid = stack.get_txid();
            manifest.state.timestamp_ms = bucket.store.get_unix_time_ms();
            complete_manifest(manifest)
        }
    };
    let change = |manifest: Option<Manifest>| {
        let mut manifest = manifest.ok_or_else(|| bucket.report_missing_manifest())?;
        activate(&mut manifest).map(|()| manifest)
    };
    loop {
        let (manifest, version) = (bucket.swap_manifest(stored, || ready(Ok(())), change)).await?;
        if manifest.lifecycle == TenantLifecycle::Active {
            return Ok(manifest);
        }
        stored = Some((manifest, version));
    }
}

/// Creates a tenant from `file`, which errors name as `path`. `check_source` is awaited after the
/// last read of `file`, and its error prevents the creation.
pub async fn import_file(
    bucket: &TenantBucket,
    file: Arc<impl FileExt + Send + Sync + 'static>,
    file_length: u64,
    path: &Path,
    settings: InitialSettings,
    check_source: impl Future<Output = Result<(), StorageError>>,
    progress: Progress<'_>,
) -> Result<CreatedTenant, StorageError> {
    let reject = |cause: FormatError| StorageError::File {
        path: path.display().to_string(),
        cause: cause.to_string(),
    };
    let mut header = [0; DATABASE_HEADER_BYTES];
    let header_length = file
        .read_at(&mut header, 0)
        .map_err(StorageError::for_path(path))?;
    let DatabaseHeader {
        page_size,
        page_count,
        ..
    } = DatabaseHeader::parse(&header[..header_length]).map_err(reject)?;
    let page_count = page_count.unwrap_or(file_length.div_ceil(page_size.get() as u64) as u32);
    if file_length < page_size.to_byte_count(page_count) {
        let expected = page_size.to_byte_count(page_count) as usize;
        return Err(reject(FormatError::Truncated {
            structure: "the database",
            expected,
            actual: file_length as usize,
        }));
    }
    let mut image = Image::new(file, path, page_size);
    image.page_count = page_count;
    image.pages.insert_range(1..=page_count);
    let upload_snapshot = |epoch| async move {
        let snapshot = image
            .upload(
                bucket,
                LayerId::generate(LayerKind::Merge, epoch, Txid::FIRST),
                Txid::FIRST,
                Priority::Bulk,
                progress,
            )
            .await?;
        check_source.await?;
        Ok(LayerStack {
            page_size,
            layers: vec![Layer::new(bucket, page_size, snapshot)?],
        })
    };
    create_tenant(bucket, upload_snapshot, |manifest| {
        settings.apply_to_manifest(manifest)
    })
    .await
}

/// Creates a tenant from the SQLite file at `path`, which nothing may change meanwhile.
/// A journal or WAL beside the file is not read.
pub async fn import_database(
    store: &Store,
    tenant: &TenantName,
    path: &Path,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
    let file = File::open(path).map_err(StorageError::for_path(path))?;
    let metadata = file.metadata().map_err(StorageError::for_path(path))?;
    if metadata.is_file() && metadata.len() == 0 {
        return create_empty_tenant(store, tenant).await;
    }
    let bucket = TenantBucket::new(store, tenant);
    let settings = InitialSettings::default();
    let import = import_file(
        &bucket,
        file.into(),
        metadata.len(),
        path,
        settings,
        std::future::ready(Ok(())),
        progress,
    );
    Ok(import.await?.withdraw_sweep_request().await)
}

/// An empty `file` stands for an empty database.
pub async fn import_temporary_file(
    store: &Store,
    tenant: &TenantName,
    file: Arc<VerifiedFile>,
    settings: InitialSettings,
    progress: Progress<'_>,
) -> Result<CreatedTenant, StorageError> {
    let directory = std::env::temp_dir();
    if file.get_length() == 0 {
        (file.append(&create_empty_database())).map_err(StorageError::for_path(&directory))?;
    }
    let (bucket, length) = (TenantBucket::new(store, tenant), file.get_length());
    let check_source = std::future::ready(Ok(()));
    import_file(
        &bucket,
        file,
        length,
        &directory,
        settings,
        check_source,
        progress,
    )
    .await
}

pub async fn create_empty_tenant(
    store: &Store,
    tenant: &TenantName,
) -> Result<BackupReport, StorageError> {
    let creation = create_empty_tenant_with_settings(store, tenant, InitialSettings::default());
    Ok(creation.await?.withdraw_sweep_request().await)
}

pub async fn create_empty_tenant_with_settings(
    store: &Store,
    tenant: &TenantName,
    settings: InitialSettings,
) -> Result<CreatedTenant, StorageError> {
    let file = VerifiedFile::new(create_unlinked_file(&std::env::temp_dir()).await?);
    import_temporary_file(store, tenant, file.into(), settings, &|_, _| {}).await
}
