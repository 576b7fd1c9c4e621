//! Downloads the regions of the layers in which one request keeps missing, whatever its access pattern.

mod regions;

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use pagefill_format::{LayerId, PageNumber};
use pagefill_storage::{BulkRead, Layer};
use pagefill_store::Priority;
use roaring::RoaringBitmap;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::regions::{
    BYTES_PER_ROUND_TRIP, MissCost, Regions, SUSTAINED_BYTES_PER_ROUND_TRIP, measure_distance,
};
use crate::{
    Volume, VolumeError,
    fetch::{BULK_GAP_BYTES, MAX_READ_BYTES, has_layer, sum_lengths},
};

/// The round trips in which a download plans its reads and opens the store's window.
const STARTUP_ROUND_TRIP_COUNT: u64 = 24;
/// The round trips after its end that are left to single misses. A pass would repeat the whole request.
const FINAL_ROUND_TRIP_COUNT: u64 = 8;
const MAX_SAMPLE_COUNT: usize = 256;
/// A miss this close to a recent one probably belongs to the same chain, freelist or tree.
const NEARBY_BYTES: u64 = 4 << 20;
const RECENT_MISS_COUNT: usize = 8;

/// Byte ranges of one layer, to be read from `origin` outward.
struct Region {
    layer: Arc<Layer>,
    ranges: Vec<Range<u64>>,
    origin: u64,
}

#[derive(Default)]
struct Progress {
    copied_bytes: AtomicU64,
    /// The regions that are not planned yet, and the reads that have not ended.
    pending_count: AtomicUsize,
}

struct DownloadTask {
    regions: mpsc::UnboundedSender<Region>,
    progress: Arc<Progress>,
    _task: AbortOnDropHandle<()>,
}

/// The misses of one request, and the download that they have caused. It ends when this is dropped.
pub struct RegionDownload {
    volume: Arc<Volume>,
    cost: MissCost,
    /// Recently missed pages outside `regions`, oldest first.
    samples: Vec<PageNumber>,
    regions: Regions<LayerId>,
    /// The round trips and the copied bytes when the download last had nothing to do.
    idle_mark: (u64, u64),
    /// The round trips until the last miss that a running download has covered.
    covered_round_trip_count: Option<u64>,
    task: Option<DownloadTask>,
}

impl RegionDownload {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self {
            volume,
            cost: MissCost::default(),
            samples: Vec::new(),
            regions: Regions::new(),
            idle_mark: (0, 0),
            covered_round_trip_count: None,
            task: None,
        }
    }

    fn find_active_progress(&self) -> Option<&Progress> {
        let progress = &*self.task.as_ref()?.progress;
        (progress.pending_count.load(Relaxed) > 0).then_some(progress)
    }

    /// Returns whether a download is so fast, or has ended so recently, that no other read-ahead is worthwhile.
    pub fn is_on_schedule(&self) -> bool {
        let has_just_ended = (self.covered_round_trip_count)
            .is_some_and(|count| self.cost.round_trip_count <= count + FINAL_ROUND_TRIP_COUNT);
        self.find_active_progress()
            .map_or(has_just_ended, |progress| {
                let copied_bytes = progress.copied_bytes.load(Relaxed) - self.idle_mark.1;
                self.cost.round_trip_count - self.idle_mark.0
                    <= STARTUP_ROUND_TRIP_COUNT + copied_bytes / SUSTAINED_BYTES_PER_ROUND_TRIP
            })
    }

    /// Returns whether `page_number` is stored near one of the latest misses.
    pub async fn is_near_recent_miss(&self, page_number: PageNumber) -> bool {
        let recent_pages = &self.samples[self.samples.len().saturating_sub(RECENT_MISS_COUNT)..];
        let pages = [recent_pages, &[page_number]].concat();
        let layers = self.volume.locate_stored_pages(pages).await;
        layers.iter().any(|(_, offsets)| {
            offsets.get(&page_number).is_some_and(|offset| {
                let mut others = offsets.iter().filter(|(page, _)| **page != page_number);
                others.any(|(_, other)| other.abs_diff(*offset) <= NEARBY_BYTES)
            })
        })
    }

    /// Counts `page_count` scattered pages that the request has fetched or is expected to fetch.
    pub fn add_page_count(&mut self, page_count: usize) {
        self.cost.page_count += page_count as u64;
    }

    /// Counts a round trip for `page_number`, and for the `predicted_pages` that are to be fetched with it.
    /// Returns whether the download's regions then hold most of these pages.
    pub async fn record_miss(
        &mut self,
        page_number: PageNumber,
        predicted_pages: &[PageNumber],
    ) -> bool {
        self.cost.round_trip_count += 1;
        self.add_page_count(predicted_pages.len());
        let step = predicted_pages.len().div_ceil(MAX_SAMPLE_COUNT / 2).max(1);
        let mut new_samples = Vec::from_iter(predicted_pages.iter().step_by(step).copied());
        new_samples.retain(|page| *page != page_number);
        new_samples.push(page_number);
        self.samples.extend(&new_samples);
        (self.samples).drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        if self.cost.compute_allowed_bytes() == 0 {
            return false;
        }
        // The pages of a layer that compaction has replaced must be downloaded from its successor.
        let stack = self.volume.get_base_stack();
        self.regions.retain_layers(|id| has_layer(&stack, *id));
        for (layer, offsets) in self.volume.locate_stored_pages(self.samples.clone()).await {
            let id = layer.get_id();
            self.extend_regions(layer, offsets.clone(), page_number);
            let is_covered = |offset: &u64| self.regions.contains(&id, *offset);
            (self.samples).retain(|page| !offsets.get(page).is_some_and(is_covered));
        }
        let uncovered_pages = new_samples
            .iter()
            .filter(|page| self.samples.contains(page));
        let is_covered = 2 * uncovered_pages.count() < new_samples.len();
        if is_covered && self.find_active_progress().is_some() {
            self.covered_round_trip_count = Some(self.cost.round_trip_count);
        }
        is_covered
    }

    /// Downloads the surroundings of the missed pages at `offsets`, if their cost allows it.
    fn extend_regions(
        &mut self,
        layer: Arc<Layer>,
        mut offsets: BTreeMap<PageNumber, u64>,
        latest_page: PageNumber,
    ) {
        let (id, byte_count) = (layer.get_id(), layer.get_frame_range().end);
        offsets.retain(|_, offset| !self.regions.contains(&id, *offset));
        let latest = offsets.get(&latest_page).copied();
        let offsets = Vec::from_iter(offsets.into_values());
        if let Some(ranges) = (self.regions).extend(id, byte_count, &offsets, latest, self.cost) {
            let origin = latest.unwrap_or(offsets[0]);
            self.add_region(Region {
                layer,
                ranges,
                origin,
            });
        }
    }

    fn add_region(&mut self, region: Region) {
        let is_idle = self.find_active_progress().is_none();
        let task = (self.task).get_or_insert_with(|| DownloadTask::start(self.volume.clone()));
        if is_idle {
            let copied_bytes = task.progress.copied_bytes.load(Relaxed);
            self.idle_mark = (self.cost.round_trip_count, copied_bytes);
        }
        task.progress.pending_count.fetch_add(1, Relaxed);
        _ = task.regions.send(region);
    }
}

impl DownloadTask {
    fn start(volume: Arc<Volume>) -> Self {
        metrics::counter!("pagefill_region_downloads_total").increment(1);
        let (regions, receiver) = mpsc::unbounded_channel();
        let progress = Arc::<Progress>::default();
        let task = tokio::spawn(volume.run_download(receiver, progress.clone()));
        Self {
            regions,
            progress,
            _task: AbortOnDropHandle::new(task),
        }
    }
}

impl Volume {
    /// Returns the offset of each of `pages`, by layer. It omits the pages of a layer whose index is unreadable.
    async fn locate_stored_pages(
        &self,
        pages: Vec<PageNumber>,
    ) -> Vec<(Arc<Layer>, BTreeMap<PageNumber, u64>)> {
        let (assignments, _) = self.get_base_stack().assign_pages(pages.iter().collect());
        let locate_in_layer = async |(layer, pages): (Arc<Layer>, RoaringBitmap)| {
            // The index names the second copy of a subtree's root, which is far from its leaves.
            let find_root = |page| Some((page, layer.find_subtree(page)?.start));
            let mut offsets = BTreeMap::from_iter(pages.iter().filter_map(find_root));
            let mut pages = Vec::from_iter(pages);
            pages.retain(|page| !offsets.contains_key(page));
            let frames = layer.locate_pages(&pages, Priority::Commit).await;
            let starts = frames.into_iter().flatten().map(|frame| frame.start);
            offsets.extend(pages.into_iter().zip(starts));
            (layer, offsets)
        };
        join_all(assignments.into_iter().map(locate_in_layer)).await
    }

    /// Returns reads that cover the absent pages of `layer`, in storage order.
    async fn plan_layer_reads(&self, layer: &Layer) -> Result<Vec<BulkRead>, VolumeError> {
        let stack = self.get_base_stack();
        let (assignments, _) = self.assign_absent_pages(&stack, layer.pages.clone());
        let mut assignments = assignments.into_iter();
        Ok(
            match assignments.find(|(other, _)| other.get_id() == layer.get_id()) {
                Some((_, pages)) => layer.locate_bulk_reads(&pages, Priority::Prefetch).await?,
                None => Vec::new(),
            },
        )
    }

    /// Reads each region as it arrives, the latest first. Failures are left to the miss path.
    async fn run_download(
        self: Arc<Self>,
        mut regions: mpsc::UnboundedReceiver<Region>,
        progress: Arc<Progress>,
    ) {
        let mut unrequested_reads = BTreeMap::<LayerId, Vec<BulkRead>>::new();
        let mut queue = VecDeque::<(Arc<Layer>, Vec<BulkRead>)>::new();
        let (mut running_reads, mut running_bytes) = (FuturesUnordered::new(), 0);
        loop {
            // A read that has started outlives the request, and a miss may have to wait for it.
            let window_bytes = self.log.bucket.store.get_prefetch_window_bytes();
            let max_bytes = 2 * window_bytes.min(BYTES_PER_ROUND_TRIP);
            while running_bytes <= max_bytes
                && let Some((layer, mut reads)) = queue.pop_front()
            {
                // The fill or another request may have read them since, or compaction replaced the layer.
                let is_needed =
                    |page: &PageNumber| self.state.read().accepts_page(layer.get_id(), *page);
                reads.retain(|read| read.sample_pages.iter().any(is_needed));
                let ranges = Vec::from_iter(reads.into_iter().map(|read| read.range));
                let byte_count = sum_lengths(&ranges);
                let ranges = layer.coalesce_frames(ranges, BULK_GAP_BYTES, 2 * MAX_READ_BYTES);
                let start_read = |range| self.start_read(&layer, range, 0, Priority::Prefetch);
                let reads = try_join_all(ranges.into_iter().map(start_read));
                running_bytes += byte_count;
                running_reads.push(async move { (byte_count, reads.await.is_ok()) });
            }
            tokio::select! {
                biased;
                Some(Region { layer, ranges, origin }) = regions.recv() => {
                    let reads = match unrequested_reads.entry(layer.get_id()) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            entry.insert(self.plan_layer_reads(&layer).await.unwrap_or_default())
                        }
                    };
                    for reads in take_region_reads(reads, &ranges, origin) {
                        progress.pending_count.fetch_add(1, Relaxed);
                        queue.push_front((layer.clone(), reads));
                    }
                }
                Some((byte_count, is_copied)) = running_reads.next() => {
                    running_bytes -= byte_count;
                    progress.copied_bytes.fetch_add(byte_count, Relaxed);
                    // Without a disk, further pages would only evict those that are in memory.
                    if !is_copied || self.has_disk_error() {
                        progress.pending_count.fetch_sub(queue.drain(..).len(), Relaxed);
                    }
                }
                else => return,
            }
            progress.pending_count.fetch_sub(1, Relaxed);
        }
    }
}

/// Removes those of `reads` that overlap `ranges`, and returns them in groups of about
/// `MAX_READ_BYTES`, the farthest from `origin` first.
fn take_region_reads(
    reads: &mut Vec<BulkRead>,
    ranges: &[Range<u64>],
    origin: u64,
) -> Vec<Vec<BulkRead>> {
    let overlaps = |read: &mut BulkRead| {
        (ranges.iter()).any(|range| range.start < read.range.end && read.range.start < range.end)
    };
    let mut groups = BTreeMap::<u64, Vec<BulkRead>>::new();
    for read in reads.extract_if(.., overlaps) {
        let index = read.range.start / MAX_READ_BYTES;
        groups.entry(index).or_default().push(read);
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|reads| std::cmp::Reverse(measure_distance(&reads[0].range, origin)));
    groups
}
