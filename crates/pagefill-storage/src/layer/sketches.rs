//! Copies the leaf sketches of chosen trees to the disk, and searches that copy. A search never makes a request.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pagefill_format::{
    PageNumber,
    page_index::BLOCK_BYTES,
    sketch::{
        LeafSketch, MAX_DIRECTORY_BLOCK_COUNT, STREAM_BYTES_PER_BLOCK, SketchDirectory,
        SketchedTree, decode_leaf, read_block_stream,
    },
};
use pagefill_store::Priority;
use parking_lot::Mutex;

use super::{Layer, SectionDownload};
use crate::{StorageError, reads::coalesce_ranges};

/// Neighbouring trees are downloaded together up to this size.
const MAX_SHARED_DOWNLOAD_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct LocalSketches {
    /// Empty if the layer has no sketches.
    directory: OnceLock<Arc<SketchDirectory>>,
    roots: Mutex<BTreeSet<PageNumber>>,
    /// Whether `keep_sketches` has ever finished.
    is_chosen: AtomicBool,
}

/// Returns the indexes of the blocks that hold `range` of the stream.
fn locate_blocks(range: &Range<u64>) -> Range<u64> {
    range.start / STREAM_BYTES_PER_BLOCK..range.end.div_ceil(STREAM_BYTES_PER_BLOCK)
}

impl Layer {
    /// Returns the part of the layer that holds the sketch blocks with `indexes`.
    fn get_sketch_range(&self, indexes: Range<u64>) -> Range<u64> {
        let block_count = self.sketches.get_length() / BLOCK_BYTES;
        let [start, end] = [indexes.start, indexes.end]
            .map(|index| self.sketches.range.start + index.min(block_count) * BLOCK_BYTES);
        start..end.max(start)
    }

    fn get_directory_range(&self) -> Range<u64> {
        let block_count = self.sketches.get_length() / BLOCK_BYTES;
        self.get_sketch_range(block_count.saturating_sub(MAX_DIRECTORY_BLOCK_COUNT)..block_count)
    }

    /// Returns the directory of the sketches, if it has been read.
    pub fn get_sketch_directory(&self) -> Option<&Arc<SketchDirectory>> {
        self.local_sketches.directory.get()
    }

    /// Reads the directory from the local copy, or else from the bucket.
    pub async fn read_sketch_directory(
        &self,
        priority: Priority,
    ) -> Result<&SketchDirectory, StorageError> {
        if let Some(directory) = self.get_sketch_directory() {
            return Ok(directory);
        }
        let range = self.get_directory_range();
        let first_index = (range.start - self.sketches.range.start) / BLOCK_BYTES;
        let is_intact = |bytes: &_| {
            self.sketches
                .verify_blocks(self.get_id(), first_index, bytes)
                .is_ok()
        };
        let bytes = match self.read_local_blocks(range.clone()) {
            Some(bytes) if is_intact(&bytes) => bytes,
            _ if range.is_empty() => Default::default(),
            _ => self.read_blocks(&self.sketches, range, priority).await?,
        };
        let stream = Vec::from_iter(
            bytes
                .chunks(BLOCK_BYTES as usize)
                .filter_map(read_block_stream),
        )
        .concat();
        let directory = SketchDirectory::parse_stream_end(&stream).unwrap_or_default();
        Ok(self
            .local_sketches
            .directory
            .get_or_init(|| directory.into()))
    }

    /// Like `read_sketch_directory`, but it asks the peer first, and keeps a copy for other servers.
    pub async fn download_sketch_directory(
        &self,
        download: SectionDownload<'_>,
    ) -> Result<(), StorageError> {
        if self.get_sketch_directory().is_none() {
            self.download_range(&self.sketches, self.get_directory_range(), download)
                .await?;
        }
        self.read_sketch_directory(download.priority)
            .await
            .map(drop)
    }

    pub fn iter_sketched_trees(&self) -> impl Iterator<Item = &SketchedTree> {
        self.get_sketch_directory()
            .into_iter()
            .flat_map(|directory| &directory.trees)
    }

    pub fn has_local_sketches(&self, root: PageNumber) -> bool {
        self.local_sketches.roots.lock().contains(&root)
    }

    pub fn measure_local_sketches(&self) -> u64 {
        let trees = self
            .iter_sketched_trees()
            .filter(|tree| self.has_local_sketches(tree.root));
        trees
            .map(SketchedTree::get_length)
            .fold(0, u64::saturating_add)
    }

    /// Returns whether `download_index` and `keep_sketches` have both run.
    pub fn has_local_sections(&self) -> bool {
        self.is_index_local()
            && (self.sketches.range.is_empty() || self.local_sketches.is_chosen.load(Relaxed))
    }

    /// Makes the local sketches those of the trees with `roots`.
    pub async fn keep_sketches(
        &self,
        roots: &BTreeSet<PageNumber>,
        download: SectionDownload<'_>,
    ) -> Result<(), StorageError> {
        let local_roots = &self.local_sketches.roots;
        for tree in self
            .iter_sketched_trees()
            .filter(|tree| !roots.contains(&tree.root))
        {
            if local_roots.lock().remove(&tree.root) {
                // The first and last block may also hold another tree.
                let indexes = locate_blocks(&tree.stream_range);
                let range = self.get_sketch_range(indexes.start + 1..indexes.end.saturating_sub(1));
                self.sketches.discard_range(range).await;
            }
        }
        let locate_tree =
            |tree: &SketchedTree| self.get_sketch_range(locate_blocks(&tree.stream_range));
        let is_new = |tree: &&SketchedTree| {
            roots.contains(&tree.root) && !self.has_local_sketches(tree.root)
        };
        let new_trees = Vec::from_iter(self.iter_sketched_trees().filter(is_new));
        let ranges = new_trees.iter().copied().map(locate_tree).collect();
        // A tree is usable once it is there, and a failure does not repeat its download.
        for range in coalesce_ranges(ranges, 0, MAX_SHARED_DOWNLOAD_BYTES) {
            (self.download_range(&self.sketches, range.clone(), download)).await?;
            let is_copied = |tree: &&&SketchedTree| {
                let Range { start, end } = locate_tree(tree);
                range.start <= start && end <= range.end
            };
            (local_roots.lock()).extend(new_trees.iter().filter(is_copied).map(|tree| tree.root));
        }
        self.local_sketches.is_chosen.store(true, Relaxed);
        Ok(())
    }

    /// Returns the sketch of the version of `leaf` in this layer, if it is local. It reads the disk.
    pub fn read_sketch(&self, leaf: PageNumber, usable_size: usize) -> Option<LeafSketch> {
        self.iter_sketched_trees().next()?;
        let frame_offset = match self.find_subtree(leaf) {
            Some(subtree) => subtree.start,
            None => self.locate_page(leaf)?.start,
        };
        let tree = self
            .iter_sketched_trees()
            .find(|tree| tree.frame_offsets.contains(&frame_offset))?;
        self.has_local_sketches(tree.root).then_some(())?;
        // The last steps of a binary search read the same block.
        let mut last_block = None;
        let read_stream = |range: Range<u64>| {
            let mut bytes = Vec::new();
            for index in locate_blocks(&range) {
                if last_block
                    .as_ref()
                    .is_none_or(|(last_index, _)| *last_index != index)
                {
                    last_block =
                        Some((index, self.sketches.read_local_block(self.get_id(), index)?));
                }
                let [start, end] = [range.start, range.end].map(|offset| {
                    offset
                        .saturating_sub(index * STREAM_BYTES_PER_BLOCK)
                        .min(STREAM_BYTES_PER_BLOCK) as usize
                });
                bytes.extend(read_block_stream(&last_block.as_ref()?.1)?.get(start..end)?);
            }
            Some(bytes)
        };
        decode_leaf(
            &tree.find_chunk(frame_offset, read_stream)?,
            leaf,
            usable_size,
        )
    }
}
