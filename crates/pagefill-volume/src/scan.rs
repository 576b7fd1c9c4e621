//! Read-ahead along a B-tree, a subtree at a time.
//!
//! Layers store subtrees in key order, so a window of them coalesces into a few large reads.

use std::{collections::HashMap, ops::Range, sync::Arc};

use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use pagefill_format::{
    PageNumber, PageSource, TreeSampler,
    btree::{BtreePage, DatabaseHeader, MAX_TREE_HEIGHT},
    list_tree_level,
};
use pagefill_storage::{Layer, LayerStack, SubtreeExtent, run_blocking};
use pagefill_store::Priority;
use roaring::RoaringBitmap;

use crate::{
    Volume, VolumeError,
    fetch::{BULK_GAP_BYTES, MAX_READ_BYTES, PendingRead},
};

/// The window is at most this many times what the scan has consumed, so a short one wastes little.
const WINDOW_GROWTH: u64 = 8;
/// What a scan counts as consumed when it is detected, at the least.
const MIN_CONSUMED_BYTES: u64 = 256 << 10;
/// About what SQLite consumes in a round trip. The window grows past it only as a sixth of the
/// bytes consumed, which bounds the waste of a long scan that stops.
const BASE_WINDOW_BYTES: u64 = 24 << 20;
const MAX_WINDOW_BYTES: u64 = 128 << 20;
/// A larger subtree is left to the miss path, which reads it in pieces.
const MAX_SUBTREE_BYTES: u64 = MAX_WINDOW_BYTES / 4;
/// Up to this size, reading all of a layer's unordered frames costs less than a round trip in each window.
const MAX_UNORDERED_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanDirection {
    Forward,
    Backward,
}

/// One statement's progress through the lowest interior pages of one tree.
pub struct Scan {
    volume: Arc<Volume>,
    usable_size: usize,
    direction: ScanDirection,
    /// In scan order, from where the scan was detected.
    subtree_roots: Vec<PageNumber>,
    /// The index of each requested subtree.
    indexes: HashMap<PageNumber, usize>,
    current_index: usize,
    /// For each requested subtree, the stored bytes of the scan up to its end.
    subtree_ends: Vec<u64>,
    includes_overflow: bool,
    reads: Vec<PendingRead>,
}

impl Scan {
    /// Starts reading ahead from the last page of `path`, a lowest interior page, whose first page is the tree's root.
    pub fn start(
        volume: &Arc<Volume>,
        usable_size: usize,
        path: &[PageNumber],
        direction: ScanDirection,
    ) -> Option<Self> {
        let level = list_tree_level(&**volume, usable_size, *path.first()?, path.len() - 1);
        Self::start_in_level(volume, usable_size, level, *path.last()?, direction)
    }

    /// Like `start`, for a lowest interior page whose tree is unknown. The trees whose roots are
    /// last in `recent_pages` are searched first.
    pub fn start_at(
        volume: &Arc<Volume>,
        subtree_root: PageNumber,
        recent_pages: &[PageNumber],
        direction: ScanDirection,
    ) -> Option<Self> {
        let usable_size = DatabaseHeader::parse(&volume.read_page(1).ok()?)
            .ok()?
            .usable_size;
        let mut tree_roots = TreeSampler::new(&**volume)?.list_roots();
        tree_roots.sort_by_key(|root| recent_pages.iter().position(|page| page == root));
        let search_tree = |tree_root| {
            for depth in 0..MAX_TREE_HEIGHT {
                let level = list_tree_level(&**volume, usable_size, tree_root, depth);
                if level.contains(&subtree_root) {
                    return Some(level);
                }
                if level
                    .first()
                    .is_none_or(|page| volume.is_subtree_root(*page))
                {
                    break;
                }
            }
            None
        };
        let level = tree_roots.into_iter().rev().find_map(search_tree)?;
        Self::start_in_level(volume, usable_size, level, subtree_root, direction)
    }

    /// `subtree_roots` are all the lowest interior pages of a tree, in key order.
    fn start_in_level(
        volume: &Arc<Volume>,
        usable_size: usize,
        mut subtree_roots: Vec<PageNumber>,
        first_root: PageNumber,
        direction: ScanDirection,
    ) -> Option<Self> {
        if direction == ScanDirection::Backward {
            subtree_roots.reverse();
        }
        subtree_roots.drain(..subtree_roots.iter().position(|root| *root == first_root)?);
        let mut scan = Self {
            volume: volume.clone(),
            usable_size,
            direction,
            indexes: HashMap::new(),
            subtree_roots,
            current_index: 0,
            subtree_ends: Vec::new(),
            includes_overflow: false,
            reads: Vec::new(),
        };
        scan.request_window();
        scan.request_unordered_layers();
        metrics::counter!("pagefill_scans_total").increment(1);
        Some(scan)
    }

    pub fn has_requested(&self, root: PageNumber) -> bool {
        self.indexes.contains_key(&root)
    }

    /// Advances the window when the statement enters a later subtree.
    pub fn observe_read(&mut self, page_number: PageNumber) {
        if let Some(index) = self
            .indexes
            .get(&page_number)
            .filter(|index| **index > self.current_index)
        {
            self.current_index = *index;
            self.request_window();
        }
    }

    /// Reads overflow pages from now on, as the statement has turned out to need them.
    pub fn include_overflow(&mut self) {
        if !std::mem::replace(&mut self.includes_overflow, true) {
            self.subtree_ends.truncate(self.current_index);
            self.indexes.retain(|_, index| *index < self.current_index);
            self.request_window();
        }
    }

    /// Waits until the page is readable or no read of this scan is left. Returns whether it is readable.
    pub async fn wait_for_page(&mut self, page_number: PageNumber) -> bool {
        self.reads.retain(|read| read.peek().is_none());
        let pages = [page_number];
        tokio::select! {
            biased;
            () = self.volume.wait_for_pages(&pages) => true,
            _ = join_all(self.reads.clone()) => !self.volume.state.read().needs_fetch(page_number),
        }
    }

    fn request_ranges(&mut self, layer: &Arc<Layer>, frames: Vec<Range<u64>>) {
        let mut ranges = layer.coalesce_frames(frames, BULK_GAP_BYTES, MAX_READ_BYTES);
        if self.direction == ScanDirection::Backward {
            ranges.reverse();
        }
        let start_read = |range| self.volume.start_read(layer, range, 0, Priority::Prefetch);
        self.reads.extend(ranges.into_iter().map(start_read));
    }

    fn get_read_end(&self, extent: SubtreeExtent) -> u64 {
        match self.includes_overflow {
            true => extent.end,
            false => extent.leaf_end,
        }
    }

    /// Adds the absent part of the subtree of `root` to each layer's `ranges`. Returns the stored
    /// bytes of the subtree, and whether any are to be read.
    fn plan_subtree(
        &self,
        stack: &LayerStack,
        root: PageNumber,
        ranges: &mut [Vec<Range<u64>>],
    ) -> (u64, bool) {
        let is_local = self
            .volume
            .list_absent_pages(&[root], self.usable_size)
            .is_empty();
        let (mut byte_count, mut is_whole) = (0, true);
        for (layer, ranges) in stack.layers.iter().zip(ranges) {
            if let Some(extent) = layer.find_subtree(root) {
                let start = if is_local {
                    extent.leaf_end
                } else {
                    extent.start
                };
                let end = self.get_read_end(extent);
                byte_count += end - extent.start;
                is_whole &= end - start <= MAX_SUBTREE_BYTES;
                ranges.extend((is_whole && start < end).then_some(start..end));
            }
        }
        (
            byte_count.max(self.usable_size as u64),
            is_whole && !is_local,
        )
    }

    /// Requests the rest of the window once a sixth of it is free, so that reads stay large.
    fn request_window(&mut self) {
        let get_end = |ends: &[u64]| ends.last().copied().unwrap_or(0);
        let consumed_bytes = get_end(&self.subtree_ends[..self.current_index]);
        let (stack, first_read_index) = (self.volume.get_base_stack(), self.reads.len());
        let compute_window = |ends: &[u64]| {
            let entered_bytes = ends.get(self.current_index).copied().unwrap_or(0);
            (WINDOW_GROWTH * entered_bytes.max(MIN_CONSUMED_BYTES))
                .min((consumed_bytes / 6).clamp(BASE_WINDOW_BYTES, MAX_WINDOW_BYTES))
        };
        let count_ahead_bytes = |ends: &[u64]| get_end(ends) - consumed_bytes;
        // The subtree after the current one is always requested, or the scan would not notice it.
        let is_short = |ends: &[u64], sixth_count: u64| {
            ends.len() < self.current_index + 2
                || count_ahead_bytes(ends) < compute_window(ends) * sixth_count / 6
        };
        if !is_short(&self.subtree_ends, 5) {
            return;
        }
        let (mut ranges, mut absent_roots) = (vec![Vec::new(); stack.layers.len()], Vec::new());
        while is_short(&self.subtree_ends, 6)
            && let Some(&root) = self.subtree_roots.get(self.subtree_ends.len())
        {
            let (byte_count, is_absent) = self.plan_subtree(&stack, root, &mut ranges);
            self.indexes.insert(root, self.subtree_ends.len());
            self.subtree_ends
                .push(get_end(&self.subtree_ends) + byte_count);
            absent_roots.extend(is_absent.then_some(root));
        }
        for (layer, ranges) in stack.layers.iter().zip(ranges) {
            self.request_ranges(layer, ranges);
        }
        if !absent_roots.is_empty() {
            let reads = join_all(self.reads[first_read_index..].to_vec());
            let (volume, usable_size) = (self.volume.clone(), self.usable_size);
            let task = tokio::spawn(async move {
                reads.await.into_iter().collect::<Result<(), _>>()?;
                volume
                    .complete_subtrees(absent_roots.into(), usable_size)
                    .await
            });
            let result = task.map(|result| result.unwrap_or(Err(VolumeError::Closed)));
            self.reads.push(result.boxed().shared());
        }
    }

    /// Small layers are not grouped by subtree. Reading them whole costs less than a round trip for each page.
    fn request_unordered_layers(&mut self) {
        for layer in self
            .volume
            .get_base_stack()
            .layers
            .iter()
            .filter(|layer| !layer.has_subtrees())
        {
            let frames = layer.get_frame_range();
            let state = self.volume.state.read();
            let is_needed = frames.end <= MAX_UNORDERED_BYTES
                && !frames.is_empty()
                && layer
                    .pages
                    .iter()
                    .any(|page| state.accepts_page(layer.get_id(), page));
            drop(state);
            if is_needed {
                self.request_ranges(layer, vec![frames]);
            }
        }
    }
}

impl Volume {
    /// Returns those of `roots` that need a fetch, and the children of the others that do.
    fn list_absent_pages(&self, roots: &[PageNumber], usable_size: usize) -> RoaringBitmap {
        let mut absent_pages = RoaringBitmap::new();
        for &root in roots {
            let children = self
                .read_page(root)
                .ok()
                .and_then(|page| Some(BtreePage::parse(root, &page, usable_size)?.list_children()));
            let (pages, state) = (children.unwrap_or(vec![root]), self.state.read());
            absent_pages.extend(pages.into_iter().filter(|page| state.needs_fetch(*page)));
        }
        absent_pages
    }

    /// Fetches the pages of these subtrees that their extents did not hold: leaves that have moved
    /// to another parent, and those of a merge that did not have the parent.
    async fn complete_subtrees(
        self: Arc<Self>,
        roots: Arc<[PageNumber]>,
        usable_size: usize,
    ) -> Result<(), VolumeError> {
        // The second round is for the leaves of a root that the first one fetched.
        for _ in 0..2 {
            let (volume, roots) = (self.clone(), roots.clone());
            let pages = run_blocking(move || volume.list_absent_pages(&roots, usable_size)).await;
            if pages.is_empty() {
                break;
            }
            let (assignments, _) = self.get_base_stack().assign_pages(pages);
            let fetch_from_layer = async |(layer, pages): (Arc<Layer>, RoaringBitmap)| {
                let pages = Vec::from_iter(pages);
                let mut frames = layer.locate_pages(&pages, Priority::Prefetch).await?;
                let unordered = layer.find_unordered_range();
                if unordered.end - unordered.start <= MAX_UNORDERED_BYTES {
                    let frames = frames.iter_mut();
                    (frames.filter(|frame| unordered.contains(&frame.start)))
                        .for_each(|frame| *frame = unordered.clone());
                }
                let ranges = layer.coalesce_frames(frames, BULK_GAP_BYTES, MAX_READ_BYTES);
                let start_read = |range| self.start_read(&layer, range, 0, Priority::Prefetch);
                try_join_all(ranges.into_iter().map(start_read)).await
            };
            try_join_all(Vec::from_iter(
                assignments.into_iter().map(fetch_from_layer),
            ))
            .await?;
        }
        Ok(())
    }
}
