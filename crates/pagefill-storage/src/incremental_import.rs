//! Creates a tenant from a local file that keeps changing.
//!
//! The layers accumulate in the pending manifest. No server opens a pending tenant, so no client
//! can read or write it before `activate`. Each process puts a nonce of its own in the manifest and
//! checks it in every change, which fences a process that another has superseded.

use std::{sync::Arc, time::Duration};

use pagefill_format::{
    Epoch, LayerId, LayerKind, LogState, Manifest, PageSize, TenantLifecycle, TenantName,
    envelope::Envelope,
};
use pagefill_scratch::VerifiedFile;
use pagefill_store::{Priority, Store};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{
    BackupReport, InitialSettings, Layer, LayerStack, Progress, StorageError, TenantBucket,
    activation_fence::{UNANNOUNCED_TXID, announce_activation},
    creation::{activate_tenant, reserve_name},
    finish_deletion,
    image::Image,
};

/// An upload delays a cutover, so it rewrites no more than this of earlier change files...
const MAX_MERGE_BYTES: u64 = 32 << 20;
/// ...unless the tenant would have more layers than this.
const MAX_LAYER_COUNT: usize = 16;
/// Each part of an upload is a layer, and reads are fastest from few layers.
const MAX_PART_COUNT: u32 = 4;
const MIN_PART_BYTES: usize = MAX_MERGE_BYTES as usize;
/// No other kind of creation can take the name for this long after a checkpoint.
pub const IMPORT_RESERVATION_TIMEOUT: Duration = Duration::from_secs(20 * 60);
pub(crate) const CHECKPOINT_NAME: &str = "import";

/// The position in the source that a stack of layers reflects. It is ignored unless `layer_id` is
/// the manifest's newest layer, so it need not be written atomically with the manifest.
#[derive(Serialize, Deserialize)]
struct ImportCheckpoint {
    layer_id: LayerId,
    source_position: Vec<u8>,
}

impl Envelope for ImportCheckpoint {
    const NAME: &'static str = "import checkpoint";
    const MAGIC: [u8; 4] = *b"PFIC";
    const VERSION: u8 = 1;
}

/// Returns whether `manifest` is that of an import with a checkpoint from which it can resume.
fn has_checkpoint(manifest: &Manifest) -> bool {
    manifest.lifecycle == TenantLifecycle::Pending && !manifest.layers.is_empty()
}

pub(crate) fn is_reserved_by_import(manifest: &Manifest, now_ms: u64) -> bool {
    let age = Duration::from_millis(now_ms.saturating_sub(manifest.state.timestamp_ms));
    has_checkpoint(manifest) && age < IMPORT_RESERVATION_TIMEOUT
}

/// Returns the nonce of the process that activated the tenant, unless `history` has dropped it.
fn find_creator_nonce(state: &LogState) -> Option<u64> {
    if state.position.epoch == state.first_epoch {
        return Some(state.epoch_nonce);
    }
    (state.history.iter())
        .find(|end| end.seal_position.epoch == state.first_epoch)
        .map(|end| end.mark.epoch_nonce)
}

/// A database file in `TMPDIR`, and the pages in which it differs from the uploaded layers.
pub struct ChangedFile<'a> {
    pub file: &'a Arc<VerifiedFile>,
    pub page_size: PageSize,
    pub page_count: u32,
    /// Includes every page that a growth of the file has added.
    pub changed_pages: &'a RoaringBitmap,
}

impl ChangedFile<'_> {
    fn open_image(&self, pages: RoaringBitmap) -> Image {
        let mut image = Image::new(self.file.clone(), &std::env::temp_dir(), self.page_size);
        (image.page_count, image.pages) = (self.page_count, pages);
        image
    }
}

pub struct IncrementalImport {
    pub(crate) bucket: TenantBucket,
    reservation: LogState,
    stack: LayerStack,
}

impl IncrementalImport {
    /// Takes over the pending import of `tenant`, or else reserves the name.
    pub async fn start(store: &Store, tenant: &TenantName) -> Result<Self, StorageError> {
        let bucket = TenantBucket::new(store, tenant);
        let previous = (bucket.read_manifest(Priority::Commit).await?).filter(has_checkpoint);
        let (reservation, page_size, descriptors) = match previous {
            None => (reserve_name(&bucket).await?, PageSize::DEFAULT, Vec::new()),
            Some(previous) => {
                let nonce = fastrand::u64(..);
                let replace_nonce = |manifest: &mut Manifest| {
                    if manifest.lifecycle != TenantLifecycle::Pending
                        || manifest.state.first_epoch != previous.state.first_epoch
                    {
                        return Err(bucket.report_superseded());
                    }
                    (manifest.state.epoch_nonce, manifest.state.txid) = (nonce, UNANNOUNCED_TXID);
                    manifest.state.timestamp_ms = store.get_unix_time_ms();
                    Ok(())
                };
                let manifest = bucket.update_manifest(replace_nonce).await?;
                (manifest.state, manifest.page_size, manifest.layers)
            }
        };
        // If the import is abandoned, a sweep deletes its uploads.
        bucket.request_sweep().await?;
        let stack =
            LayerStack::load(&bucket, page_size, &descriptors, &[], &[], Priority::Bulk).await?;
        Ok(Self {
            bucket,
            reservation,
            stack,
        })
    }

    /// Writes what has been uploaded to the empty `file` in `TMPDIR`, and returns its page size and the
    /// `source_position` of the last checkpoint, if that is known. Returns `None` if nothing has been.
    pub async fn download(
        &self,
        file: Arc<VerifiedFile>,
        progress: Progress<'_>,
    ) -> Result<Option<(PageSize, Option<Vec<u8>>)>, StorageError> {
        let Some(newest_layer) = self.stack.layers.last() else {
            return Ok(None);
        };
        let mut image = Image::new(file, &std::env::temp_dir(), self.stack.page_size);
        image.apply(&self.stack, Priority::Bulk, progress).await?;
        image.check_completeness()?;
        let key = self.bucket.format_key(CHECKPOINT_NAME);
        let checkpoint = (self.bucket).read_object::<ImportCheckpoint>(&key, Priority::Commit);
        let source_position = (checkpoint.await?)
            .filter(|(checkpoint, _)| checkpoint.layer_id == newest_layer.get_id())
            .map(|(checkpoint, _)| checkpoint.source_position);
        Ok(Some((self.stack.page_size, source_position)))
    }

    fn check_reservation(&self, manifest: &Manifest) -> Result<(), StorageError> {
        let identify = |state: &LogState| (state.first_epoch, state.epoch_nonce);
        (manifest.lifecycle == TenantLifecycle::Pending
            && identify(&manifest.state) == identify(&self.reservation))
        .then_some(())
        .ok_or_else(|| self.bucket.report_superseded())
    }

    /// Uploads the changes as one layer, and returns the resulting stack. If `merges_layers`, that
    /// layer replaces the newest change files of a similar size.
    async fn upload_changes(
        &self,
        file: &ChangedFile<'_>,
        merges_layers: bool,
        progress: Progress<'_>,
    ) -> Result<LayerStack, StorageError> {
        let (mut stack, mut pages) = (self.stack.clone(), file.changed_pages.clone());
        if pages.is_empty() && stack.get_page_count() == file.page_count {
            return Ok(stack);
        }
        if pages.len() == u64::from(file.page_count) {
            (stack.page_size, stack.layers) = (file.page_size, Vec::new());
        }
        while merges_layers && let [_, .., newest] = &stack.layers[..] {
            let merged_bytes = file.page_size.to_byte_count(newest.pages.union_len(&pages));
            let is_similar = newest.pages.len() <= 2 * pages.len();
            if stack.layers.len() < MAX_LAYER_COUNT
                && (!is_similar || merged_bytes > MAX_MERGE_BYTES)
            {
                break;
            }
            pages |= &newest.pages;
            stack.layers.pop();
        }
        let all_pages = RoaringBitmap::from_iter(1..=file.page_count);
        // A layer cannot be empty, which it would be after a truncation alone.
        pages.insert(1);
        let mut image = file.open_image(pages & &all_pages);
        // A part of an upload has fewer pages than its file.
        let file_page_count = (file.file.get_length() / file.page_size.get() as u64) as u32;
        let file_pages = RoaringBitmap::from_iter(1..=file_page_count);
        image.layout_hint = Some(Arc::new(file.open_image(file_pages)));
        image.older_divisions = stack.list_divisions();
        image.older_prefix_lengths = stack.read_prefix_lengths(Priority::Bulk).await;
        let (epoch, txid) = (self.reservation.first_epoch, stack.get_txid().next());
        let id = LayerId::generate(LayerKind::Merge, epoch, txid);
        let layer = (image.upload(&self.bucket, id, txid, Priority::Bulk, progress)).await?;
        (stack.layers).push(Layer::new(&self.bucket, file.page_size, layer)?);
        Ok(stack)
    }

    /// Uploads the changes of `file`, which must not change meanwhile, so that a later process can
    /// resume at `source_position`. It also restarts the timeout of the pending tenant.
    pub async fn write_checkpoint(
        &mut self,
        file: &ChangedFile<'_>,
        source_position: Vec<u8>,
        progress: Progress<'_>,
    ) -> Result<(), StorageError> {
        // A large first upload grows the pending database in parts, each of which a later process keeps.
        let part_page_count = (file.page_count.div_ceil(MAX_PART_COUNT))
            .max((MIN_PART_BYTES / file.page_size.get()) as u32);
        let total_bytes = file.page_size.to_byte_count(file.changed_pages.len());
        let (mut remaining_pages, mut done_bytes) = (file.changed_pages.clone(), 0);
        loop {
            let uploaded_page_count = match self.stack.page_size == file.page_size {
                true => self.stack.get_page_count(),
                false => 0,
            };
            let page_count = uploaded_page_count.saturating_add(part_page_count);
            let report_part =
                move |bytes, _| progress(total_bytes.min(done_bytes + bytes), total_bytes);
            let is_last = page_count >= file.page_count;
            let mut pages = remaining_pages.clone();
            pages.remove_range(page_count.saturating_add(1)..);
            let part = ChangedFile {
                page_count: page_count.min(file.page_count),
                changed_pages: &pages,
                ..*file
            };
            let stack = self.upload_changes(&part, true, &report_part).await?;
            if is_last {
                return self.publish_checkpoint(stack, source_position).await;
            }
            self.publish_checkpoint(stack, Vec::new()).await?;
            done_bytes += file.page_size.to_byte_count(pages.len());
            remaining_pages -= pages;
        }
    }

    async fn publish_checkpoint(
        &mut self,
        stack: LayerStack,
        source_position: Vec<u8>,
    ) -> Result<(), StorageError> {
        let bucket = &self.bucket;
        let publish_layers = |manifest: &mut Manifest| {
            self.check_reservation(manifest)?;
            (manifest.page_size, manifest.layers) = (stack.page_size, stack.list_descriptors());
            // An import can be pending for days, during which readers need not wait for it.
            manifest.state.txid = UNANNOUNCED_TXID;
            manifest.state.timestamp_ms = bucket.store.get_unix_time_ms();
            Ok(())
        };
        bucket.update_manifest(publish_layers).await?;
        let previous = std::mem::replace(&mut self.stack, stack).list_descriptors();
        let current = self.stack.list_descriptors();
        let checkpoint = ImportCheckpoint {
            layer_id: current.last().expect("a database has pages").id,
            source_position,
        };
        let key = bucket.format_key(CHECKPOINT_NAME);
        let write_position = bucket
            .store
            .put(&key, checkpoint.encode(), Priority::Commit);
        let replaced_keys: Vec<_> = (previous.iter().filter(|layer| !current.contains(layer)))
            .flat_map(|layer| {
                (0..layer.length.div_ceil(pagefill_format::SEGMENT_BYTES))
                    .map(|segment_number| bucket.format_segment_key(layer.id, segment_number))
            })
            .collect();
        let delete_replaced = bucket.store.delete(&replaced_keys, Priority::Commit);
        // The tenant's first collection deletes what this fails to.
        Ok(tokio::join!(write_position, delete_replaced).0?)
    }

    /// Uploads the changes of `file`, and returns the argument of `activate`.
    pub async fn prepare_activation(
        &self,
        file: &ChangedFile<'_>,
        progress: Progress<'_>,
    ) -> Result<LayerStack, StorageError> {
        let bucket = &self.bucket;
        let upload = async {
            let stack = self.upload_changes(file, false, progress).await?;
            let register = bucket.register(self.reservation.first_epoch);
            tokio::try_join!(bucket.write_boot_pack(&stack.layers), register)?;
            Ok(stack)
        };
        // `activate` would do this too, but the source refuses writes meanwhile.
        let announce = bucket.update_manifest(|manifest| {
            self.check_reservation(manifest)?;
            announce_activation(manifest, bucket.store.get_unix_time_ms());
            Ok(())
        });
        Ok(tokio::try_join!(upload, announce)?.0)
    }

    pub fn get_tenant(&self) -> &TenantName {
        &self.bucket.tenant
    }

    /// Returns the tenant's first epoch and this process's nonce.
    pub fn get_reservation(&self) -> (Epoch, u64) {
        (self.reservation.first_epoch, self.reservation.epoch_nonce)
    }

    /// Returns whether the process with `reservation` is known to have created the present tenant.
    pub async fn is_creator(
        bucket: &TenantBucket,
        (first_epoch, nonce): (Epoch, u64),
    ) -> Result<bool, StorageError> {
        let (manifest, _) = bucket.read_active_manifest(Priority::Commit).await?;
        let state = &manifest.state;
        Ok(state.first_epoch == first_epoch && find_creator_nonce(state) == Some(nonce))
    }

    /// Fences the process that has `reservation`, and with it an activation that is still in flight.
    /// Its checkpoint remains. Returns whether that process has created the present tenant, or fails
    /// with `TenantExists` if another creation or an undeletion may have.
    pub async fn cancel_activation(
        bucket: &TenantBucket,
        reservation: (Epoch, u64),
    ) -> Result<bool, StorageError> {
        let creator_nonce = parking_lot::Mutex::new(None);
        let replace_nonce = |manifest: &mut Manifest| {
            let state = &mut manifest.state;
            match manifest.lifecycle {
                TenantLifecycle::Active => {
                    *creator_nonce.lock() = find_creator_nonce(state);
                    Err(StorageError::TenantExists(bucket.tenant.clone()))
                }
                TenantLifecycle::Pending
                    if (state.first_epoch, state.epoch_nonce) == reservation =>
                {
                    (state.epoch_nonce, state.txid) = (fastrand::u64(..), UNANNOUNCED_TXID);
                    Ok(())
                }
                _ => Err(bucket.report_superseded()),
            }
        };
        match bucket.update_manifest(replace_nonce).await {
            Ok(_) | Err(StorageError::Superseded(_)) => Ok(false),
            Err(StorageError::TenantExists(_)) if finish_deletion(bucket).await? => Ok(false),
            Err(StorageError::TenantExists(_)) if *creator_nonce.lock() == Some(reservation.1) => {
                Ok(true)
            }
            Err(error) => Err(error),
        }
    }

    /// Makes the tenant visible to the servers.
    pub async fn activate(&self, stack: &LayerStack) -> Result<BackupReport, StorageError> {
        let bucket = &self.bucket;
        let (first_epoch, nonce) = self.get_reservation();
        let check_nonce = |manifest: &mut Manifest| match manifest.state.epoch_nonce == nonce {
            true => InitialSettings::default().apply_to_manifest(manifest),
            false => Err(bucket.report_superseded()),
        };
        let result = activate_tenant(bucket, first_epoch, stack, check_nonce).await;
        // An active manifest is the result of this call, perhaps with a lost reply, or of a takeover.
        let creator_nonce = result.and_then(|manifest| {
            find_creator_nonce(&manifest.state)
                .ok_or_else(|| StorageError::TenantExists(bucket.tenant.clone()))
        });
        match creator_nonce {
            Ok(creator_nonce) if creator_nonce == nonce => {
                // If this fails, the tenant's deletion removes the checkpoint.
                let keys = [bucket.format_key(CHECKPOINT_NAME)];
                _ = bucket.store.delete(&keys, Priority::Commit).await;
                Ok(BackupReport::new(stack))
            }
            Ok(_) | Err(StorageError::CreationSuperseded(_)) => Err(bucket.report_superseded()),
            Err(error @ StorageError::Superseded(_)) => Err(error),
            Err(cause) => Err(StorageError::CreationUnknown {
                tenant: bucket.tenant.clone(),
                cause: cause.into(),
            }),
        }
    }
}
