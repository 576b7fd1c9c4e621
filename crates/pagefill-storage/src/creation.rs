//! Creates tenants: empty, from a SQLite file, or as a fork.
//!
//! A creation first reserves the name with a pending manifest. That keeps collection away from its
//! uploads and pins, and lets a later creation of the same name supersede one that died.

use std::{collections::BTreeMap, fs::File, io::Write, os::unix::fs::FileExt, path::Path};

use pagefill_format::{
    BootPack, Epoch, ForkPin, FormatError, LayerId, LayerKind, LogState, Manifest, PageSize,
    Position, Slot, TenantLifecycle, TenantName, Txid,
    btree::{DATABASE_HEADER_BYTES, DatabaseHeader, create_empty_database},
    envelope::Envelope,
};
use pagefill_store::{Priority, Store, StoreError};

use crate::{
    BackupReport, Layer, LayerStack, Progress, RestoreTarget, StorageError, TenantBucket,
    compaction::MIN_TAIL_LENGTH_HINT,
    deletion::{withdraw_sweep_request, write_tombstone},
    finish_deletion, get_unix_time_ms,
    image::Image,
    restore::{RestorePlan, retry_collected},
};

/// Reserves the name, and returns the new tenant's initial log state.
async fn reserve_name(bucket: &TenantBucket) -> Result<LogState, StorageError> {
    let create_pending = |previous: Option<Manifest>| {
        if previous
            .as_ref()
            .is_some_and(|manifest| manifest.lifecycle == TenantLifecycle::Active)
        {
            return Err(StorageError::TenantExists(bucket.tenant.clone()));
        }
        let (epoch, history, pins) = previous
            .map(|previous| {
                (
                    previous.state.position.epoch + 1,
                    previous.state.history,
                    previous.pins,
                )
            })
            .unwrap_or_default();
        Ok(Manifest {
            revision: 0,
            writer_epoch: epoch,
            lifecycle: TenantLifecycle::Pending,
            page_size: PageSize::DEFAULT,
            state: LogState {
                position: Position {
                    epoch,
                    slot: Slot::ZERO,
                },
                epoch_nonce: fastrand::u64(..),
                first_epoch: epoch,
                timestamp_ms: get_unix_time_ms(),
                history,
                ..LogState::default()
            },
            layers: Vec::new(),
            trailers: Vec::new(),
            tail_length_hint: MIN_TAIL_LENGTH_HINT,
            restore_points: Vec::new(),
            pins,
        })
    };
    match bucket.replace_manifest(create_pending).await {
        Err(StorageError::TenantExists(_)) if finish_deletion(bucket).await? => {
            bucket.replace_manifest(create_pending).await
        }
        result => result,
    }
    .map(|manifest| manifest.state)
}

/// Creates a tenant from the layers that `build_layers` uploads or pins in the given epoch.
async fn create_tenant<F: Future<Output = Result<LayerStack, StorageError>>>(
    bucket: &TenantBucket,
    build_layers: impl FnOnce(Epoch) -> F,
) -> Result<BackupReport, StorageError> {
    let reserved = reserve_name(bucket).await?;
    let create = async {
        // If this process dies, a sweep deletes its uploads and releases its pins.
        let ((), stack) =
            tokio::try_join!(biased; bucket.request_sweep(), build_layers(reserved.first_epoch))?;
        activate_tenant(bucket, reserved.first_epoch, stack).await
    };
    let result = create.await;
    if result.is_err() {
        // If this fails as well, the name stays pending, which a later creation supersedes.
        _ = write_tombstone(bucket, &reserved).await;
    }
    result
}

async fn activate_tenant(
    bucket: &TenantBucket,
    first_epoch: Epoch,
    stack: LayerStack,
) -> Result<BackupReport, StorageError> {
    let boot_pack = BootPack {
        trailers: stack
            .layers
            .iter()
            .map(|layer| (layer.get_id(), layer.trailer.clone()))
            .collect(),
    };
    let (boot_key, registry_key) = (bucket.format_key("boot"), bucket.format_registry_key());
    tokio::try_join!(
        biased;
        bucket.store.put(&boot_key, boot_pack.encode(), Priority::Commit),
        bucket.store.put(&registry_key, Default::default(), Priority::Commit),
    )?;
    let activate = |manifest: &mut Manifest| {
        if manifest.state.first_epoch != first_epoch
            || manifest.lifecycle == TenantLifecycle::Deleted
        {
            return Err(bucket.report_superseded());
        }
        if manifest.lifecycle == TenantLifecycle::Pending {
            manifest.lifecycle = TenantLifecycle::Active;
            manifest.page_size = stack.page_size;
            manifest.layers = stack
                .layers
                .iter()
                .map(|layer| layer.descriptor.clone())
                .collect();
            manifest.state.txid = stack.get_txid();
            manifest.state.timestamp_ms = get_unix_time_ms();
        }
        Ok(())
    };
    let manifest = bucket.update_manifest(activate).await?;
    // If this fails, the next sweep withdraws the request.
    _ = withdraw_sweep_request(bucket, manifest.revision).await;
    Ok(BackupReport::new(&stack))
}

async fn import_file(
    bucket: &TenantBucket,
    file: File,
    path: &Path,
    progress: Progress<'_>,
) -> Result<BackupReport, StorageError> {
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
    let file_length = file.metadata().map_err(StorageError::for_path(path))?.len();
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
    create_tenant(bucket, |epoch| async move {
        let snapshot = image
            .upload(
                bucket,
                LayerId::generate(LayerKind::Merge, epoch, Txid::FIRST),
                Txid::FIRST,
                Priority::Bulk,
                progress,
            )
            .await?;
        Ok(LayerStack {
            page_size,
            layers: vec![Layer::new(bucket, page_size, snapshot)?],
        })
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
    if file
        .metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
    {
        return create_empty_tenant(store, tenant).await;
    }
    import_file(&TenantBucket::new(store, tenant), file, path, progress).await
}

pub async fn create_empty_tenant(
    store: &Store,
    tenant: &TenantName,
) -> Result<BackupReport, StorageError> {
    let directory = std::env::temp_dir();
    let mut file = tempfile::tempfile_in(&directory).map_err(StorageError::for_path(&directory))?;
    file.write_all(&create_empty_database())
        .map_err(StorageError::for_path(&directory))?;
    import_file(
        &TenantBucket::new(store, tenant),
        file,
        &directory,
        &|_, _| {},
    )
    .await
}

/// Records in the manifest of `origin` that a fork references some of its layers.
async fn pin_layers(origin: TenantBucket, pin: ForkPin) -> Result<(), StorageError> {
    let add_pin = |manifest: &mut Manifest| {
        let pinned = manifest
            .pins
            .iter()
            .flat_map(|pin| pin.layer_ids.iter().copied());
        let retained: Vec<_> = manifest
            .iter_retained_layers()
            .map(|layer| layer.id)
            .chain(pinned)
            .collect();
        if let Some(released) = pin.layer_ids.iter().find(|id| !retained.contains(id)) {
            return Err(StoreError::NotFound {
                key: origin.format_segment_key(*released, 0),
            }
            .into());
        }
        if !manifest.pins.contains(&pin) {
            manifest.pins.push(pin.clone());
        }
        Ok(())
    };
    origin.update_manifest(add_pin).await.map(drop)
}

/// Creates `tenant` at a restore point of `source`. It shares the source's layers and copies only
/// the commits that were still in the log.
pub async fn fork_tenant(
    store: &Store,
    source: &TenantName,
    tenant: &TenantName,
    target: RestoreTarget,
) -> Result<BackupReport, StorageError> {
    let (source, bucket) = (
        &TenantBucket::new(store, source),
        &TenantBucket::new(store, tenant),
    );
    source.read_active_manifest(Priority::Commit).await?;
    let build_layers = |fork_epoch| async move {
        let plan = RestorePlan::new(source, target).await?;
        let page_size = plan.base.page_size;
        let mut layers = Vec::new();
        let mut ids_by_origin = BTreeMap::<_, Vec<_>>::new();
        for layer in &plan.base.layers {
            let mut descriptor = layer.descriptor.clone();
            let origin = descriptor
                .origin
                .get_or_insert_with(|| source.tenant.clone());
            ids_by_origin
                .entry(origin.clone())
                .or_default()
                .push(descriptor.id);
            layers.push(
                Layer::load(
                    bucket,
                    page_size,
                    &descriptor,
                    Some(&layer.trailer),
                    Priority::Commit,
                )
                .await?,
            );
        }
        for (origin, layer_ids) in ids_by_origin {
            pin_layers(
                TenantBucket::new(store, &origin),
                ForkPin {
                    fork: tenant.clone(),
                    fork_epoch,
                    layer_ids,
                },
            )
            .await?;
        }
        let mut image = Image::create_scratch(&std::env::temp_dir(), page_size, u64::MAX).await?;
        let (base_txid, txid) = (plan.base.get_txid(), plan.replay(&mut image).await?);
        if txid > base_txid {
            let id = LayerId::generate(LayerKind::Merge, fork_epoch, txid);
            layers.push(Layer::new(
                bucket,
                page_size,
                image
                    .upload(bucket, id, base_txid + 1, Priority::Bulk, &|_, _| {})
                    .await?,
            )?);
        }
        Ok(LayerStack { page_size, layers })
    };
    create_tenant(bucket, |fork_epoch| {
        retry_collected(move || build_layers(fork_epoch))
    })
    .await
}
