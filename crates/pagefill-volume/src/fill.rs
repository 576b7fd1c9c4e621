//! Background copying from the bucket, and the owner's fill.
//!
//! It follows the current manifest and pins nothing, so compaction and collection never wait for it.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_storage::{Layer, LayerStack, SectionDownload, plan_reads, run_blocking};
use pagefill_store::Priority;
use roaring::RoaringBitmap;

use crate::{BackgroundLimits, Volume, VolumeError, WorkingSetPeer, fetch::check_unassigned_pages};

const READS_PER_VOLUME: usize = 128;
const SPARSE_GAP_BYTES: u64 = 16 << 10;
const SPARSE_READ_BYTES: u64 = 1 << 20;
const PAGES_PER_SCRUB: usize = 4096;

impl Volume {
    /// Assigns the absent pages among `pages` to the layers that hold them, newest first.
    fn assign_absent_pages(
        &self,
        stack: &LayerStack,
        pages: RoaringBitmap,
    ) -> (Vec<(Arc<Layer>, RoaringBitmap)>, RoaringBitmap) {
        stack.assign_pages((pages & stack.list_pages()) - &self.state.read().present)
    }

    /// Reads `range` of `layer` and writes those of `pages` that it holds to the file.
    async fn copy_range(
        self: &Arc<Self>,
        layer: Arc<Layer>,
        pages: Arc<RoaringBitmap>,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<(), VolumeError> {
        let check_space = move |volume: &Self| match priority {
            Priority::Fill => {
                BackgroundLimits::check_disk_space(volume.file.get_parent_directory(), 0)
            }
            _ => Ok(()),
        };
        check_space(self)?;
        let frames = layer.read_frames(range, 0, priority).await?;
        let (_install, volume) = (self.limits.installs.acquire().await, self.clone());
        run_blocking(move || {
            frames.split()?.iter().try_for_each(|part| {
                // Many reads were in flight at the first check.
                check_space(&volume)?;
                let decoded = part.decode(|page_number| pages.contains(page_number))?;
                volume.install_pages(layer.get_id(), decoded)
            })
        })
        .await
    }

    /// Copies the absent pages among `pages`, in reads that hold little else.
    pub(crate) async fn copy_pages(
        self: &Arc<Self>,
        stack: &LayerStack,
        pages: RoaringBitmap,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        if let Some(peer) = peer {
            self.copy_peer_pages(peer, &pages).await?;
        }
        let (assignments, unassigned_pages) = self.assign_absent_pages(stack, pages);
        let plan_layer = |(layer, pages): (Arc<Layer>, RoaringBitmap)| async move {
            let frames = layer
                .locate_pages(&pages.iter().collect::<Vec<_>>(), Priority::Maintenance)
                .await?;
            let ranges = layer.coalesce_frames(frames, SPARSE_GAP_BYTES, SPARSE_READ_BYTES);
            let pages = Arc::new(pages);
            Ok::<_, VolumeError>(stream::iter(
                ranges
                    .into_iter()
                    .map(move |range| Ok((layer.clone(), pages.clone(), range))),
            ))
        };
        let reads = stream::iter(assignments)
            .then(plan_layer)
            .try_flatten()
            .boxed();
        reads
            .try_for_each_concurrent(READS_PER_VOLUME / 4, |(layer, pages, range)| async move {
                let _bytes = (self.limits.maintenance_reads)
                    .acquire_many((range.end - range.start) as u32)
                    .await;
                self.copy_range(layer, pages, range, Priority::Maintenance)
                    .await
            })
            .await?;
        check_unassigned_pages(&unassigned_pages)
    }

    /// Copies every absent page in large reads, which advance through the file. A sync of scattered
    /// pages is many times slower than one of a finished region. See `journal/restore-speed.md`.
    async fn copy_all_pages(self: &Arc<Self>, stack: &LayerStack) -> Result<(), VolumeError> {
        let (assignments, unassigned_pages) = self.assign_absent_pages(stack, stack.list_pages());
        let volume = self.clone();
        let writeback = &run_blocking(move || volume.create_writeback()).await?;
        plan_reads(assignments, Priority::Fill, 1)
            .err_into()
            .try_for_each_concurrent(READS_PER_VOLUME, |(layer, pages, read)| {
                writeback.start_read(read.min_page_number);
                async move {
                    let read_permit = self.limits.fill_reads.acquire().await;
                    self.copy_range(layer, pages, read.range, Priority::Fill)
                        .await?;
                    drop(read_permit);
                    let _writeback = self.limits.writebacks.acquire().await;
                    writeback.finish_read(read.min_page_number).await;
                    Ok::<_, VolumeError>(())
                }
            })
            .await?;
        check_unassigned_pages(&unassigned_pages)
    }

    pub(crate) fn plan_download<'a>(
        &'a self,
        peer: Option<&'a dyn WorkingSetPeer>,
    ) -> SectionDownload<'a> {
        SectionDownload {
            directory: self.file.get_parent_directory(),
            peer: peer.map(|peer| peer as _),
            read_limit: &self.limits.maintenance_reads,
            priority: Priority::Maintenance,
        }
    }

    pub(crate) async fn copy_indexes(
        &self,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        let (stack, download) = (self.get_base_stack(), self.plan_download(peer));
        let layers = stack.layers.iter();
        try_join_all(layers.map(|layer| layer.download_index(download))).await?;
        Ok(())
    }

    /// Copies the page index of every layer to the disk.
    pub async fn download_indexes(&self) -> Result<(), VolumeError> {
        self.copy_indexes(None).await
    }

    pub fn has_snapshot_sections(&self) -> bool {
        self.state.read().base.stack.layers[0].has_local_sections()
    }

    /// Copies the snapshot's index and sketches to the disk. A complete volume needs them only for its peers.
    pub async fn download_snapshot_sections(&self) -> Result<(), VolumeError> {
        let (stack, download) = (self.get_base_stack(), self.plan_download(None));
        stack.layers[0].download_index(download).await?;
        self.copy_sketches(&stack, download).await
    }

    async fn scrub(self: &Arc<Self>) -> Result<(), VolumeError> {
        let mut pages = self.state.read().present.clone().into_iter().peekable();
        while pages.peek().is_some() {
            let batch: Vec<_> = pages.by_ref().take(PAGES_PER_SCRUB).collect();
            let (_install, volume) = (self.limits.installs.acquire().await, self.clone());
            run_blocking(move || volume.scrub_pages(batch.into_iter())).await?;
        }
        self.is_filled.store(self.file.is_named_complete(), Relaxed);
        self.needs_scrub.store(false, Relaxed);
        Ok(())
    }

    /// Copies every absent page, and returns once the file is complete. It may be dropped and called again.
    pub async fn fill(self: &Arc<Self>) -> Result<(), VolumeError> {
        self.maintain_working_set().await?;
        if self.needs_scrub.load(Relaxed) {
            self.scrub().await?;
        }
        while !self.is_complete() {
            let (stack, missing_page_count) = (self.get_base_stack(), self.count_missing_pages());
            if missing_page_count == 0 {
                self.checkpoint_and_sync().await?;
                continue;
            }
            let copy = async {
                self.download_indexes().await?;
                self.copy_all_pages(&stack).await
            };
            // A new snapshot makes the plan useless. Smaller merges only cost their part of one pass.
            let is_replaced = async {
                while self.get_base_stack().layers[0].get_id() == stack.layers[0].get_id() {
                    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                }
            };
            let result =
                tokio::select! { biased; result = copy => result, () = is_replaced => continue };
            match result {
                Err(error) => self.recover_from_collection(&stack, error).await?,
                Ok(()) if self.count_missing_pages() >= missing_page_count => {
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await
                }
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Returns once a page may have stopped being present, so that `fill` has work again.
    pub async fn wait_for_page_loss(&self) {
        self.pages_lost.notified().await;
    }
}
