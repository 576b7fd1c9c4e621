//! Read-ahead along a B-tree, a subtree at a time.
//!
//! Layers store subtrees in key order, so a window of them coalesces into a few large reads.

use std::{collections::HashMap, sync::Arc};

use futures::future::join_all;
use pagefill_format::{PageNumber, PageSource, btree::BtreePage, list_tree_level};
use pagefill_storage::{Layer, SubtreeExtent};
use pagefill_store::Priority;

use crate::{
    Volume,
    fetch::{BULK_GAP_BYTES, MAX_READ_BYTES, PendingRead},
};

/// The window is at most this many times what the scan has consumed, so a short one wastes little.
const WINDOW_GROWTH: usize = 8;
/// About what SQLite consumes in a round trip. The window grows past it only as a fifth of the
/// bytes consumed, which bounds the waste of a long scan that stops.
const BASE_WINDOW_BYTES: u64 = 24 << 20;
const MAX_WINDOW_BYTES: u64 = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanDirection {
    Forward,
    Backward,
}

/// One statement's progress through the lowest interior pages of one tree.
pub struct Scan {
    volume: Arc<Volume>,
    usable_size: usize,
    /// In scan order, from where the scan was detected.
    subtree_roots: Vec<PageNumber>,
    indexes: HashMap<PageNumber, usize>,
    current_index: usize,
    /// Subtrees before this index have been requested.
    requested_count: usize,
    requested_bytes: u64,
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
        let mut subtree_roots =
            list_tree_level(&**volume, usable_size, *path.first()?, path.len() - 1);
        if direction == ScanDirection::Backward {
            subtree_roots.reverse();
        }
        subtree_roots.drain(
            ..subtree_roots
                .iter()
                .position(|root| Some(root) == path.last())?,
        );
        let mut scan = Self {
            volume: volume.clone(),
            usable_size,
            indexes: subtree_roots.iter().copied().zip(0..).collect(),
            subtree_roots,
            current_index: 0,
            requested_count: 0,
            requested_bytes: 0,
            includes_overflow: false,
            reads: Vec::new(),
        };
        scan.request_window();
        scan.request_unordered_layers();
        metrics::counter!("pagefill_scans_total").increment(1);
        Some(scan)
    }

    pub fn has_requested(&self, root: PageNumber) -> bool {
        self.indexes
            .get(&root)
            .is_some_and(|index| *index < self.requested_count)
    }

    /// Advances the window when the statement enters a later subtree.
    pub fn observe_read(&mut self, page_number: PageNumber) {
        if let Some(index) = self
            .indexes
            .get(&page_number)
            .filter(|index| **index > self.current_index)
        {
            self.current_index = *index;
            self.requested_count = self.requested_count.max(*index);
            self.request_window();
        }
    }

    /// Reads overflow pages from now on, as the statement has turned out to need them.
    pub fn include_overflow(&mut self) {
        if !std::mem::replace(&mut self.includes_overflow, true) {
            self.requested_count = self.current_index;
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

    fn are_leaves_local(&self, root: PageNumber) -> bool {
        let children = self.volume.read_page(root).ok().and_then(|page| {
            Some(BtreePage::parse(root, &page, self.usable_size)?.list_children())
        });
        let state = self.volume.state.read();
        children.is_some_and(|children| children.iter().all(|child| !state.needs_fetch(*child)))
    }

    fn request_ranges(&mut self, layer: &Arc<Layer>, frames: Vec<std::ops::Range<u64>>) {
        for range in layer.coalesce_frames(frames, BULK_GAP_BYTES, MAX_READ_BYTES) {
            self.requested_bytes += range.end - range.start;
            self.reads
                .push(self.volume.start_read(layer, range, 0, Priority::Prefetch));
        }
    }

    fn get_read_end(&self, extent: SubtreeExtent) -> u64 {
        match self.includes_overflow {
            true => extent.end,
            false => extent.leaf_end,
        }
    }

    /// Requests the rest of the window once a third of it is free, so that reads stay large.
    fn request_window(&mut self) {
        let stack = self.volume.get_base_stack();
        let mut window_bytes = 0;
        let max_window_bytes =
            (self.requested_bytes / 6).clamp(BASE_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let window = self.subtree_roots[self.current_index..]
            .iter()
            .take(WINDOW_GROWTH * (self.current_index + 1));
        let is_within_limit = |root: &&PageNumber| {
            let has_capacity = window_bytes < max_window_bytes;
            let mut layers = stack.layers.iter();
            let extent = layers.find_map(|layer| layer.find_subtree(**root));
            window_bytes += extent.map_or(0, |extent| self.get_read_end(extent) - extent.start);
            has_capacity
        };
        let window_length = window.take_while(is_within_limit).count();
        let end = self.current_index + window_length;
        let is_last_window = end == self.subtree_roots.len();
        if self.requested_count >= end
            || (self.requested_count - self.current_index > window_length * 2 / 3
                && !is_last_window)
        {
            return;
        }
        let mut ranges = vec![Vec::new(); stack.layers.len()];
        for &root in &self.subtree_roots[self.requested_count..end] {
            let are_leaves_local = self.are_leaves_local(root);
            for (layer, ranges) in stack.layers.iter().zip(&mut ranges) {
                let Some(extent) = layer.find_subtree(root) else {
                    continue;
                };
                let start = if are_leaves_local {
                    extent.leaf_end
                } else {
                    extent.start
                };
                let end = self.get_read_end(extent);
                // A larger extent is left to the miss path, which reads it in pieces.
                ranges.extend(
                    (start < end && end - start <= MAX_WINDOW_BYTES / 4).then_some(start..end),
                );
            }
        }
        self.requested_count = end;
        stack
            .layers
            .iter()
            .zip(ranges)
            .for_each(|(layer, ranges)| self.request_ranges(layer, ranges));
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
            let is_needed = frames.end <= 4 * MAX_READ_BYTES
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
