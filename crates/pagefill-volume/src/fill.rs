//! Background copying: the owner's fill, and a standby's maintenance within its budget.
//!
//! Both follow the current manifest and pin nothing, so compaction and collection never wait for them.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_format::{PageSource, Txid, btree::DatabaseHeader, get_standby_budget};
use pagefill_storage::{Layer, LayerStack, SectionDownload, plan_reads, run_blocking};
use pagefill_store::Priority;
use roaring::{MultiOps, RoaringBitmap};

use crate::{BackgroundLimits, Volume, VolumeError, WorkingSetPeer, fetch::check_unassigned_pages};

const READS_PER_VOLUME: usize = 128;
const SPARSE_GAP_BYTES: u64 = 16 << 10;
const SPARSE_READ_BYTES: u64 = 1 << 20;
const MAX_SMALL_SUBTREE_BYTES: u64 = 64 << 10;
const PAGES_PER_SCRUB: usize = 4096;

fn list_all_skeleton_pages(stack: &LayerStack) -> RoaringBitmap {
    (stack.layers.iter().map(|layer| &layer.skeleton_pages)).union()
}

impl Volume {
    /// Returns how many pages a standby may keep.
    fn get_standby_page_budget(&self, stack: &LayerStack) -> u64 {
        let budget_bytes = get_standby_budget(self.page_size, stack.get_page_count());
        budget_bytes.saturating_sub(stack.layers[0].get_hint_length()) / self.page_size.get() as u64
    }

    /// Returns the pages of a standby's budget less a reserve for new commits, which the skeleton and the hot set share.
    fn get_working_set_budget(&self, stack: &LayerStack) -> u64 {
        self.get_standby_page_budget(stack) * 7 / 8
    }

    /// Returns the schema and interior pages, as far as the hot set leaves room for them.
    ///
    /// Wide rows in a `WITHOUT ROWID` table make many interior pages with few leaves each. Those are
    /// left out first: a miss reads one together with its leaves, in the same round trip.
    fn list_skeleton_pages(&self, stack: &LayerStack) -> RoaringBitmap {
        let mut pages = list_all_skeleton_pages(stack);
        let max_page_count = (self.get_working_set_budget(stack))
            .saturating_sub(self.hot_set.lock().get_reserved_length());
        let excess_count = pages.len().saturating_sub(max_page_count);
        if excess_count > 0 {
            let roots = stack
                .layers
                .iter()
                .flat_map(|layer| layer.list_subtree_roots_by_size());
            let removed_count = roots
                .filter(|root| pages.remove(*root))
                .take(excess_count as usize)
                .count();
            pages.remove_biggest(excess_count - removed_count as u64);
        }
        pages
    }

    /// Gives the hot set what the skeleton leaves. It may displace the roots of small subtrees,
    /// which save few bytes and no round trip.
    pub(crate) fn resize_hot_set(&self) {
        let stack = self.get_base_stack();
        let budget = self.get_working_set_budget(&stack);
        let small_count = stack.layers[0].count_small_subtrees(MAX_SMALL_SUBTREE_BYTES);
        let pinned_count = list_all_skeleton_pages(&stack)
            .len()
            .saturating_sub(small_count);
        self.hot_set.lock().capacity = budget - pinned_count.min(budget * 3 / 4);
    }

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
    async fn copy_pages(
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

    /// Returns the pages that every standby keeps: interior pages, schema, and what an insert allocates first.
    pub(crate) fn list_essential_pages(&self, stack: &LayerStack) -> RoaringBitmap {
        let header = self
            .read_page(1)
            .ok()
            .and_then(|page| DatabaseHeader::parse(&page).ok());
        let mut pages = self.list_skeleton_pages(stack);
        pages.extend(header.map(|header| header.first_freelist_trunk));
        pages
    }

    fn plan_download<'a>(&'a self, peer: Option<&'a dyn WorkingSetPeer>) -> SectionDownload<'a> {
        SectionDownload {
            directory: self.file.get_parent_directory(),
            peer: peer.map(|peer| peer as _),
            read_limit: &self.limits.maintenance_reads,
            priority: Priority::Maintenance,
        }
    }

    async fn copy_indexes(&self, peer: Option<&dyn WorkingSetPeer>) -> Result<(), VolumeError> {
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

    /// Copies the snapshot's index and hints to the disk. A complete volume needs them only for its peers.
    pub async fn download_snapshot_sections(&self) -> Result<(), VolumeError> {
        let (stack, download) = (self.get_base_stack(), self.plan_download(None));
        stack.layers[0].download_index(download).await?;
        Ok(stack.layers[0].download_hints(download).await?)
    }

    /// Copies what makes a miss one round trip, and then what makes misses rare.
    async fn copy_working_set(
        self: &Arc<Self>,
        stack: &LayerStack,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        if self.has_disk_error() {
            // Pages that cannot be written would only displace those that queries have staged.
            self.run_write(Self::flush_staged_pages).await?;
        }
        self.copy_indexes(peer).await?;
        self.copy_pages(stack, self.list_essential_pages(stack), peer)
            .await?;
        // Most hot pages come from the owner, in a batch or a commit, and may not be on the disk yet.
        let hot_pages = self.hot_set.lock().list_pages();
        let hot_pages = {
            let state = self.state.read();
            let is_in_memory = |page| {
                state.staged.get_page(page).is_some()
                    || state.find_version(page, Txid::MAX).is_some()
            };
            (hot_pages - &state.present)
                .iter()
                .filter(|page| !is_in_memory(*page))
                .collect()
        };
        self.copy_pages(stack, hot_pages, peer).await?;
        let download = self.plan_download(peer);
        Ok(stack.layers[0].download_hints(download).await?)
    }

    /// Brings the page indexes, interior pages, hot set and hints up to date from the bucket.
    pub async fn maintain_working_set(self: &Arc<Self>) -> Result<(), VolumeError> {
        self.maintain_working_set_from(None).await
    }

    /// Like `maintain_working_set`, but reads from the bucket only what `peer` does not supply.
    pub async fn maintain_working_set_from(
        self: &Arc<Self>,
        peer: Option<&dyn WorkingSetPeer>,
    ) -> Result<(), VolumeError> {
        let stack = self.get_base_stack();
        match self.count_missing_pages() {
            0 => Ok(()),
            _ => match self.copy_working_set(&stack, peer).await {
                Err(error) => self.recover_from_collection(&stack, error).await,
                Ok(()) => Ok(()),
            },
        }
    }

    /// Evicts every page outside the working set, if the volume exceeds a standby's budget.
    pub async fn trim_to_standby_budget(self: &Arc<Self>) -> Result<(), VolumeError> {
        let stack = self.get_base_stack();
        if self.state.read().present.len() <= self.get_standby_page_budget(&stack) * 15 / 16 {
            return Ok(());
        }
        let volume = self.clone();
        run_blocking(move || volume.evict_cold_pages(u64::MAX).map(drop)).await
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
