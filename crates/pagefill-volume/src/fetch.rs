//! The miss path: fetches pages that a query needs, in as few serial round trips as possible.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared, try_join_all},
    stream,
};
use pagefill_format::{LayerId, PageNumber};
use pagefill_storage::{FrameRun, Layer, LayerStack, run_blocking};
use pagefill_store::{Priority, cancel_while_queued};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, timeout},
};

use crate::{Volume, VolumeError};

pub(crate) const MAX_READ_BYTES: u64 = 2 << 20;
/// More misses than this at once are a bulk access: they are coalesced widely and sent as prefetch.
const MAX_URGENT_PAGE_COUNT: usize = 256;
const URGENT_GAP_BYTES: u64 = 4 << 10;
/// A fetch reads overflow chains that nobody has asked for yet only up to this size in each layer.
const MAX_SPECULATIVE_CHAIN_BYTES: u64 = 512 << 10;
pub(crate) const BULK_GAP_BYTES: u64 = 64 << 10;
/// A round achieves nothing when compaction replaces a layer while it is being read.
const MAX_ROUND_COUNT: usize = 16;
/// So short a read decodes faster than a switch of threads.
const MAX_INLINE_DECODING_BYTES: u64 = 32 << 10;
/// A longer read that a client waits for is decoded in pieces of this size, on several threads.
const URGENT_DECODING_BYTES: usize = 384 << 10;
const URGENT_DECODING_THREAD_COUNT: usize = 4;
/// This many late misses are a backlog, and not the store's long tail.
const BACKLOG_READ_COUNT: usize = 4;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// Resolves once the pages of a ranged read are readable.
pub(crate) type PendingRead = Shared<BoxFuture<'static, Result<(), VolumeError>>>;

struct ListedRead {
    read: PendingRead,
    /// `None` for read-ahead, behind which no other miss waits.
    missed_at: Option<Instant>,
}

/// The layer, start and end of a read.
type ReadKey = (LayerId, u64, u64);

/// Foreground reads in flight. Fill reads are not listed: a miss never waits for one.
#[derive(Default)]
pub(crate) struct PendingReads(Mutex<BTreeMap<ReadKey, ListedRead>>);

impl PendingReads {
    /// Returns a read that covers `range`, if one starts at or just before it.
    pub fn find(&self, layer_id: LayerId, range: &Range<u64>) -> Option<PendingRead> {
        let reads = self.0.lock();
        let mut earlier_reads = reads
            .range((layer_id, 0, 0)..=(layer_id, range.start, u64::MAX))
            .rev()
            .take(4);
        earlier_reads
            .find(|((_, _, end), _)| *end >= range.end)
            .map(|(_, listed)| listed.read.clone())
    }

    /// Unlists a miss if nothing but this list holds it, and returns whether it did.
    fn remove_abandoned_miss(&self, key: &ReadKey) -> bool {
        let mut reads = self.0.lock();
        let is_abandoned = (reads.get(key)).is_some_and(|listed| {
            listed.missed_at.is_some() && listed.read.strong_count() == Some(1)
        });
        is_abandoned && reads.remove(key).is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchOptions {
    /// Bytes to read after each page. An overflow chain continues there.
    pub read_ahead_bytes: u64,
    /// Bytes to read before each page, for an access pattern that nothing has recognized.
    pub read_behind_bytes: u64,
    /// Bytes to read on each side of a page that is stored outside the subtrees, where the rest of
    /// its overflow chain may lie in any order.
    pub unordered_bytes: u64,
    /// Leaves out the children and the overflow chains of the pages, as the caller knows which of them it needs.
    pub skips_descendants: bool,
    /// The leaf whose overflow chain the page starts. Reading ahead ends with that leaf's chains.
    pub chain_owner: Option<PageNumber>,
}

/// Fails if there is a page that no layer holds.
pub(crate) fn check_unassigned_pages(pages: &RoaringBitmap) -> Result<(), VolumeError> {
    match pages.min() {
        Some(page_number) => Err(VolumeError::Fetch {
            page_number,
            cause: "no layer of the backup holds it".into(),
        }),
        None => Ok(()),
    }
}

pub(crate) fn has_layer(stack: &LayerStack, id: LayerId) -> bool {
    stack.layers.iter().any(|layer| layer.get_id() == id)
}

pub(crate) fn sum_lengths<'a>(ranges: impl IntoIterator<Item = &'a Range<u64>>) -> u64 {
    let lengths = ranges.into_iter().map(|range| range.end - range.start);
    lengths.sum()
}

/// Returns the largest gap between `frames` to read through. Those gaps add up to about the frames' own size at most.
fn choose_bulk_gap(frames: &[Range<u64>]) -> u64 {
    let mut frames = frames.to_vec();
    frames.sort_unstable_by_key(|frame| frame.start);
    frames.dedup();
    let mut gaps = Vec::from_iter(
        frames
            .windows(2)
            .map(|pair| pair[1].start.saturating_sub(pair[0].end)),
    );
    gaps.sort_unstable();
    let mut budget_bytes = sum_lengths(&frames);
    let is_over_budget = |gap: &u64| {
        let is_over_budget = *gap > budget_bytes;
        budget_bytes = budget_bytes.saturating_sub(*gap);
        is_over_budget
    };
    let first_unread_gap = gaps.into_iter().find(is_over_budget);
    first_unread_gap.map_or(BULK_GAP_BYTES, |gap| {
        (gap - 1).clamp(URGENT_GAP_BYTES, BULK_GAP_BYTES)
    })
}

impl Volume {
    pub(crate) fn get_base_stack(&self) -> Arc<LayerStack> {
        self.state.read().base.stack.clone()
    }

    /// Wakes the readers and the flush of newly staged pages, and enforces the memory budget.
    pub(crate) fn announce_staged_pages(&self) {
        self.limits.evict_staged_pages();
        self.page_waiters.notify_waiters();
        self.flush_due.notify_one();
    }

    /// Lets a working disk catch up, so that a scan does not evict the pages that it has read ahead.
    async fn wait_for_flush(&self) {
        loop {
            let flush = timeout(FLUSH_TIMEOUT, self.pages_flushed.notified());
            let is_waiting = self.is_flush_overdue() && !self.has_disk_error();
            if !is_waiting || flush.await.is_err() {
                return;
            }
        }
    }

    /// Decodes `frames`, and stages each page that `is_requested` selects, that is still absent, and
    /// whose base version is in this layer.
    pub(crate) fn stage_frames(
        &self,
        layer_id: LayerId,
        frames: &FrameRun,
        is_requested: impl Fn(PageNumber) -> bool,
    ) -> Result<(), VolumeError> {
        let mut pages = frames.decode(|page_number| {
            is_requested(page_number) && self.state.read().accepts_page(layer_id, page_number)
        })?;
        let mut state = self.state.write();
        pages.retain(|(page_number, _)| state.accepts_page(layer_id, *page_number));
        let page_numbers = Vec::from_iter(pages.iter().map(|(page_number, _)| *page_number));
        state.staged.insert_pages(pages);
        drop(state);
        self.limits.evict_staged_pages();
        self.page_waiters.notify_pages(&page_numbers);
        self.flush_due.notify_one();
        Ok(())
    }

    /// Starts a read, or joins one that covers `range`. If the result is dropped, the read goes on,
    /// unless it is a miss that waits long in the store client's queue.
    pub(crate) fn start_read(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<u64>,
        extra_bytes: u64,
        priority: Priority,
    ) -> PendingRead {
        self.start_charged_read(layer, range, extra_bytes, priority, None)
    }

    /// Like `start_read`, and holds `permit` until a new read ends.
    pub(crate) fn start_charged_read(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<u64>,
        extra_bytes: u64,
        priority: Priority,
        permit: Option<OwnedSemaphorePermit>,
    ) -> PendingRead {
        let end = (range.end + extra_bytes).min(layer.get_frame_range().end);
        let key = (layer.get_id(), range.start, end.max(range.end));
        if let Some(read) = self.pending_reads.find(key.0, &range) {
            return read;
        }
        // The lock is held until the read is listed, so that the task cannot unlist it first.
        let mut pending_reads = self.pending_reads.0.lock();
        if let Some(listed) = pending_reads.get(&key) {
            return listed.read.clone();
        }
        let (volume, layer) = (self.clone(), layer.clone());
        let task = tokio::spawn(async move {
            let _permit = permit;
            let read = async {
                let is_inline = range.end - range.start + extra_bytes <= MAX_INLINE_DECODING_BYTES;
                let frames = layer.read_frames(range, extra_bytes, priority).await?;
                if is_inline {
                    let parts = frames.split()?;
                    return parts
                        .iter()
                        .try_for_each(|part| volume.stage_frames(key.0, part, |_| true));
                }
                let (parts, thread_count) = match priority {
                    Priority::Prefetch => (frames.split()?, 1),
                    _ => (
                        frames.split_by_size(URGENT_DECODING_BYTES)?,
                        URGENT_DECODING_THREAD_COUNT,
                    ),
                };
                let stage_part = |part: FrameRun| {
                    let volume = volume.clone();
                    async move {
                        volume.wait_for_flush().await;
                        run_blocking(move || volume.stage_frames(key.0, &part, |_| true)).await
                    }
                };
                let stagings = stream::iter(parts).map(Ok);
                stagings
                    .try_for_each_concurrent(thread_count, stage_part)
                    .await
            };
            let abandon = || volume.pending_reads.remove_abandoned_miss(&key);
            let Some(result) = cancel_while_queued(read, abandon).await else {
                metrics::counter!("pagefill_cancelled_misses_total").increment(1);
                return Ok(());
            };
            volume.pending_reads.0.lock().remove(&key);
            result
        });
        let read = task
            .map(|result| result.unwrap_or(Err(VolumeError::Closed)))
            .boxed()
            .shared();
        let listed = ListedRead {
            read: read.clone(),
            missed_at: (priority != Priority::Prefetch).then(Instant::now),
        };
        pending_reads.insert(key, listed);
        read
    }

    /// Returns whether, after a peer's failure, this tenant misses so much more than its share of the
    /// link carries that its misses wait for longer than `delay`.
    pub fn has_miss_backlog(&self, delay: Duration) -> bool {
        if !self.log.bucket.store.is_link_scarce() {
            return false;
        }
        let (reads, now) = (self.pending_reads.0.lock(), Instant::now());
        let miss_times = reads.values().filter_map(|listed| listed.missed_at);
        let mut overdue_times = miss_times.filter(|time| now - *time > delay);
        overdue_times.nth(BACKLOG_READ_COUNT - 1).is_some()
    }

    /// Starts reading the overflow chains of `pages`, which a query would miss a round trip later.
    /// An older version of a page names most of the same chains, so every layer is asked.
    fn start_chain_reads(
        self: &Arc<Self>,
        stack: &LayerStack,
        pages: &RoaringBitmap,
        priority: Priority,
    ) {
        for layer in &stack.layers {
            let chains = Vec::from_iter(pages.iter().filter_map(|page| layer.locate_chains(page)));
            if sum_lengths(&chains) > MAX_SPECULATIVE_CHAIN_BYTES {
                continue;
            }
            for range in layer.coalesce_frames(chains, URGENT_GAP_BYTES, MAX_READ_BYTES) {
                drop(self.start_read(layer, range, 0, priority));
            }
        }
    }

    /// Returns whether reading the base version of a page takes a request.
    pub fn needs_fetch(&self, page_number: PageNumber) -> bool {
        self.state.read().needs_fetch(page_number)
    }

    /// Returns whether a read in flight holds the indexed copy of a page.
    pub fn is_being_read(&self, page_number: PageNumber) -> bool {
        let stack = self.get_base_stack();
        let layer = stack.find_layer(page_number);
        let find_read = |layer: &Arc<Layer>| {
            (self.pending_reads).find(layer.get_id(), &layer.locate_page(page_number)?)
        };
        layer.and_then(find_read).is_some()
    }

    async fn fetch_once(
        self: &Arc<Self>,
        stack: &LayerStack,
        pages: &[PageNumber],
        options: FetchOptions,
    ) -> Result<(), VolumeError> {
        let is_bulk = pages.len() > MAX_URGENT_PAGE_COUNT;
        let priority = match is_bulk {
            true => Priority::Prefetch,
            false => Priority::Urgent.in_round_of(pages.len()),
        };
        let mut descents = Vec::new();
        let mut indexed_pages = RoaringBitmap::new();
        for &page_number in pages {
            let is_requested = self.is_subtree_root(page_number) && self.is_being_read(page_number);
            match (!is_requested && !options.skips_descendants)
                .then(|| self.start_descent(stack, page_number))
                .flatten()
            {
                Some(reads) => descents.extend(reads),
                None => drop(indexed_pages.insert(page_number)),
            }
        }
        if !is_bulk && !options.skips_descendants {
            self.start_chain_reads(stack, &indexed_pages, priority);
        }
        let (assignments, unassigned_pages) = stack.assign_pages(indexed_pages);
        check_unassigned_pages(&unassigned_pages)?;
        let fetch_from_layer = |(layer, pages): (Arc<Layer>, RoaringBitmap)| async move {
            let frames = layer
                .locate_pages(&pages.iter().collect::<Vec<_>>(), priority)
                .await?;
            let max_gap = if is_bulk {
                choose_bulk_gap(&frames)
            } else {
                URGENT_GAP_BYTES
            };
            let ranges = layer.coalesce_frames(frames, max_gap, MAX_READ_BYTES);
            let reads: Vec<_> = ranges
                .into_iter()
                .map(|mut range| {
                    if options.read_behind_bytes > 0 {
                        range.start =
                            layer.find_boundary_before(range.start, options.read_behind_bytes);
                    }
                    let mut extra_bytes = options.read_ahead_bytes;
                    if let Some(chains) = options
                        .chain_owner
                        .and_then(|leaf| layer.locate_chains(leaf))
                        && chains.contains(&range.start)
                    {
                        extra_bytes = extra_bytes.min(chains.end.saturating_sub(range.end));
                    }
                    if let (Some(page), distance @ 1..) = (pages.min(), options.unordered_bytes)
                        && layer.find_unordered_range().contains(&range.start)
                    {
                        range.start = layer.find_unordered_boundary(page, range.start, distance);
                        extra_bytes = extra_bytes.max(distance);
                    }
                    self.start_read(&layer, range, extra_bytes, priority)
                })
                .collect();
            try_join_all(reads).await
        };
        let indexed_reads = try_join_all(assignments.into_iter().map(fetch_from_layer));
        tokio::try_join!(biased; try_join_all(descents), indexed_reads).map(drop)
    }

    /// Makes `pages` readable, or fails with the cause.
    pub async fn fetch_pages(
        self: &Arc<Self>,
        mut pages: Vec<PageNumber>,
        options: FetchOptions,
    ) -> Result<(), VolumeError> {
        metrics::counter!("pagefill_missed_pages_total").increment(pages.len() as u64);
        let mut cause = "the backup's index does not lead to it".to_owned();
        for round in 0.. {
            let stack = {
                let state = self.state.read();
                pages.retain(|page_number| state.needs_fetch(*page_number));
                state.base.stack.clone()
            };
            if pages.is_empty() {
                return Ok(());
            }
            if round == MAX_ROUND_COUNT {
                break;
            }
            let result = tokio::select! {
                biased;
                () = self.wait_for_pages(&pages) => return Ok(()),
                result = self.fetch_once(&stack, &pages, options) => result,
            };
            if let Err(error) = result
                && let Err(error) = self.recover_from_collection(&stack, error).await
            {
                cause = error.to_string();
                break;
            }
        }
        Err(VolumeError::Fetch {
            page_number: pages[0],
            cause,
        })
    }

    /// After `error` in a read from `stack`, returns the layers of `stack` that compaction has
    /// replaced. Returns `error` if that does not explain it.
    pub(crate) async fn list_replaced_layers(
        &self,
        stack: &LayerStack,
        error: VolumeError,
    ) -> Result<Vec<LayerId>, VolumeError> {
        if !matches!(&error, VolumeError::Storage(error) if error.is_object_missing()) {
            return Err(error);
        }
        self.log.refresh_manifest(Priority::Urgent).await?;
        let current = self.log.lock_head().stack.clone();
        let ids = stack.layers.iter().map(|layer| layer.get_id());
        let ids = Vec::from_iter(ids.filter(|id| !has_layer(&current, *id)));
        if ids.is_empty() { Err(error) } else { Ok(ids) }
    }

    /// After `error` in a query's read from `stack`, moves the base off the layers that compaction
    /// has replaced. That expires older readers, so a base that may have left the deleted layer stays.
    async fn recover_from_collection(
        self: &Arc<Self>,
        stack: &LayerStack,
        error: VolumeError,
    ) -> Result<(), VolumeError> {
        let replaced_ids = self.list_replaced_layers(stack, error).await?;
        let base = self.get_base_stack();
        if replaced_ids.iter().all(|id| has_layer(&base, *id)) {
            self.move_base_to_durable_state().await;
        }
        Ok(())
    }
}
