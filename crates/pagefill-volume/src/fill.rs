//! Background copying from the bucket, and the owner's fill.
//!
//! It follows the current manifest and pins nothing, so compaction and collection never wait for it.

mod order;

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream, stream::FuturesUnordered};
use pagefill_format::LayerId;
use pagefill_storage::{Layer, LayerStack, SectionDownload, plan_reads, run_blocking};
use pagefill_store::Priority;
use roaring::RoaringBitmap;
use tokio::time::Instant;

use self::order::{PlannedRead, RegionUsage};
use crate::{
    BackgroundLimits, Volume, VolumeError, WorkingSetPeer,
    fetch::{check_unassigned_pages, has_layer},
    limits::FILL_READ_COUNT,
};

const READS_PER_VOLUME: usize = 128;
const FILL_LOOKAHEAD_BYTES: u64 = 2 << 20;
/// The fill orders its reads again at intervals that double between these.
const MIN_ORDER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ORDER_INTERVAL: Duration = Duration::from_secs(16);
/// The page reads from before a fill are assumed to have taken this many seconds.
const PROFILE_AGE_S: f64 = 600.0;
const SPARSE_GAP_BYTES: u64 = 16 << 10;
const SPARSE_READ_BYTES: u64 = 1 << 20;
const PAGES_PER_SCRUB: usize = 4096;

impl Volume {
    /// Assigns the absent pages among `pages` to the layers that hold them, newest first.
    pub(crate) fn assign_absent_pages(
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

    /// Copies every absent page outside the layers `skipped_ids` in large reads, the most useful first.
    async fn copy_all_pages(
        self: &Arc<Self>,
        stack: &Arc<LayerStack>,
        skipped_ids: &[LayerId],
    ) -> Result<(), VolumeError> {
        let (mut ordered_at, mut page_read_count) = (Instant::now(), self.count_page_reads());
        let (mut assignments, unassigned_pages) =
            self.assign_absent_pages(stack, stack.list_pages());
        assignments.retain(|(layer, _)| !skipped_ids.contains(&layer.get_id()));
        let volume = self.clone();
        let writeback = &run_blocking(move || volume.create_writeback()).await?;
        let mut waiting_reads: Vec<_> =
            (plan_reads(assignments, Priority::Fill, 1).try_collect()).await?;
        // A sync of scattered pages is many times slower than one of a finished region.
        for (_, _, read) in &waiting_reads {
            writeback.start_read(read.min_page_number);
        }
        let copy_read = async |(layer, pages, read): PlannedRead| {
            let (read_permit, size) = (
                self.limits.fill_reads.acquire().await,
                read.range.end - read.range.start,
            );
            (self.copy_range(layer, pages, read.range, Priority::Fill)).await?;
            drop(read_permit);
            let _writeback = self.limits.writebacks.acquire().await;
            writeback.finish_read(read.min_page_number).await;
            Ok::<_, VolumeError>(size)
        };
        let (running_fills, store) = (self.limits.running_fills.clone(), &self.log.bucket.store);
        let (mut running_reads, mut running_bytes) = (FuturesUnordered::new(), 0);
        let (mut usage, mut interval) = (RegionUsage::default(), Duration::ZERO);
        let mut read_rate = 0.0;
        loop {
            if ordered_at.elapsed() >= interval && waiting_reads.len() > 1 {
                let (count, seconds) =
                    (self.count_page_reads(), ordered_at.elapsed().as_secs_f64());
                read_rate = match interval.is_zero() {
                    true => count as f64 / PROFILE_AGE_S,
                    false => count.saturating_sub(page_read_count) as f64 / seconds,
                };
                let (volume, base) = (self.clone(), stack.clone());
                usage = run_blocking(move || volume.measure_region_usage(&base)).await;
                usage.sort_reads(stack, &mut waiting_reads);
                (ordered_at, page_read_count) = (Instant::now(), count);
                interval = (2 * interval).clamp(MIN_ORDER_INTERVAL, MAX_ORDER_INTERVAL);
            }
            // A read that has started cannot be overtaken, so few start before the link takes them.
            let max_bytes = 2 * store.get_background_window_bytes() + FILL_LOOKAHEAD_BYTES;
            let fill_count = Arc::strong_count(&running_fills) - 1;
            let max_count = (FILL_READ_COUNT / fill_count).clamp(1, READS_PER_VOLUME);
            while running_bytes < max_bytes
                && running_reads.len() < max_count
                && let Some(planned) = waiting_reads.pop()
            {
                let (layer, _, read) = &planned;
                layer.set_fill_rank(usage.rank_read(stack, &planned, read_rate));
                running_bytes += read.range.end - read.range.start;
                running_reads.push(copy_read(planned));
            }
            match running_reads.try_next().await? {
                Some(size) => running_bytes -= size,
                None => return check_unassigned_pages(&unassigned_pages),
            }
        }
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
        self.maintain_working_pages().await?;
        if self.needs_scrub.load(Relaxed) {
            self.scrub().await?;
        }
        // A reader may keep the base on layers that are deleted. Their pages wait until it ends.
        let mut replaced_ids = Vec::new();
        while !self.is_complete() {
            let (stack, missing_page_count) = (self.get_base_stack(), self.count_missing_pages());
            if missing_page_count == 0 {
                self.checkpoint_and_sync().await?;
                continue;
            }
            replaced_ids.retain(|id| has_layer(&stack, *id));
            let copy = async {
                if replaced_ids.is_empty() {
                    self.download_indexes().await?;
                }
                self.copy_all_pages(&stack, &replaced_ids).await
            };
            // A new snapshot makes the plan useless. Smaller merges only cost their part of one pass.
            let is_replaced = async {
                while self.get_base_stack().layers[0].get_id() == stack.layers[0].get_id() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            };
            let result =
                tokio::select! { biased; result = copy => result, () = is_replaced => continue };
            match result {
                Err(error) => replaced_ids = self.list_replaced_layers(&stack, error).await?,
                Ok(()) if self.count_missing_pages() >= missing_page_count => {
                    tokio::time::sleep(Duration::from_millis(100)).await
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
