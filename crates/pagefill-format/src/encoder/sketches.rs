//! Writes the leaf sketches of a layer, a batch at a time, so that memory does not grow with the database.

use std::collections::{HashMap, VecDeque};

use rayon::prelude::*;

use super::{
    LayerEncoder,
    sketch_plan::{TreePlan, plan_sketches},
};
use crate::{
    LayerKind, PageNumber, Txid,
    btree::BtreePage,
    page_index::encode_block,
    sketch::{
        BLOCK_MARKER, FIRST_SKETCH_BLOCK_NUMBER, MAX_UNSKETCHED_CHANGE_PAGE_COUNT,
        STREAM_BYTES_PER_BLOCK, SketchDirectory, SketchedTree, encode_chunk,
    },
};

/// A standby holds a database of this size whole.
const MAX_UNSKETCHED_SNAPSHOT_PAGE_COUNT: u64 = 1024;
/// The sketches of a snapshot are at most this share of its pages, or `MIN_BUDGET_BYTES`. A change
/// file is mostly index leaves, and has no limit.
const MAX_BUDGET_PERCENT: u64 = 6;
const MIN_BUDGET_BYTES: u64 = 4 << 20;
/// Wide rows in a `WITHOUT ROWID` table make more interior pages than a standby can hold. Below this
/// fan-out the lowest ones get sketches too.
const MIN_UNSKETCHED_FAN_OUT: usize = 32;
const CHUNKS_PER_BATCH: usize = 256;

#[derive(Default)]
pub(super) struct SketchWriter {
    plans: VecDeque<TreePlan>,
    /// The leaves of the first plan that are written, and the entries of their chunks.
    written_leaf_count: usize,
    chunk_entries: Vec<[u64; 2]>,
    directory: SketchDirectory,
    /// The offset of each subtree, by which the sketch of its root is found.
    subtree_offsets: HashMap<PageNumber, u64>,
    /// The end of the stream, which does not fill a block yet.
    pending_bytes: Vec<u8>,
    block_count: u64,
}

impl SketchWriter {
    fn get_stream_length(&self) -> u64 {
        self.block_count * STREAM_BYTES_PER_BLOCK + self.pending_bytes.len() as u64
    }
}

impl LayerEncoder {
    fn plan_sketch_writer(&mut self) -> SketchWriter {
        let (page_count, is_snapshot) = (
            self.summary.pages.len(),
            self.descriptor.first_txid == Txid::FIRST,
        );
        let (max_unsketched_count, budget_bytes) = match is_snapshot {
            true => {
                let share_bytes =
                    self.page_size.to_byte_count(page_count) * MAX_BUDGET_PERCENT / 100;
                (
                    MAX_UNSKETCHED_SNAPSHOT_PAGE_COUNT,
                    share_bytes.max(MIN_BUDGET_BYTES),
                )
            }
            false => (MAX_UNSKETCHED_CHANGE_PAGE_COUNT, u64::MAX),
        };
        // A client waits for the layer of a commit.
        if page_count <= max_unsketched_count
            || (self.descriptor.id.kind == LayerKind::Commit && !is_snapshot)
        {
            return SketchWriter::default();
        }
        let mut leaves_by_root = std::mem::take(&mut self.leaves_by_root);
        let mut end = 0;
        let subtree_offsets = HashMap::from_iter(self.summary.subtrees.iter().map(|subtree| {
            let length = subtree.leaf_length + subtree.overflow_length;
            end += length;
            (subtree.root, end - length)
        }));
        for (tree_root, pages) in &mut leaves_by_root {
            let first_root = pages
                .iter()
                .find(|page| *page != tree_root && subtree_offsets.contains_key(page));
            let is_narrow = first_root.is_some_and(|root| {
                self.get_tree_reader().list_children(*root).len() < MIN_UNSKETCHED_FAN_OUT
            });
            pages.retain(|page| {
                !self.summary.skeleton_pages.contains(*page)
                    || (is_narrow && subtree_offsets.contains_key(page))
            });
        }
        let (entries, prefix_lengths) = (
            &self.layout.schema_entries,
            self.older_prefix_lengths.clone(),
        );
        let (plans, prefix_lengths) = plan_sketches(
            &self.get_tree_reader(),
            entries,
            leaves_by_root,
            prefix_lengths,
            budget_bytes,
        );
        SketchWriter {
            plans: plans.into(),
            directory: SketchDirectory {
                prefix_lengths,
                trees: Vec::new(),
            },
            subtree_offsets,
            ..SketchWriter::default()
        }
    }

    /// Appends the next chunks of the first plan to the stream, and after its last chunk their entries.
    fn encode_chunks(&self, writer: &mut SketchWriter) {
        let (plan, get_offset) = (&writer.plans[0], |leaf: &PageNumber| {
            let subtree_offset = writer.subtree_offsets.get(leaf).copied();
            subtree_offset.unwrap_or_else(|| self.locate_first_copy(*leaf).start)
        });
        let mut remainder = &plan.leaves[writer.written_leaf_count..];
        let take_run = || {
            // A chunk is found by a frame's offset, so it ends with a frame.
            let (run, rest) = remainder.split_at(plan.leaves_per_chunk.min(remainder.len()));
            let last_offset = get_offset(run.last()?);
            let extra_count = rest
                .iter()
                .take_while(|leaf| get_offset(leaf) == last_offset)
                .count();
            remainder.split_off(..run.len() + extra_count)
        };
        let runs = Vec::from_iter(std::iter::from_fn(take_run).take(CHUNKS_PER_BATCH));
        let encode_run = |leaves: &&[PageNumber]| {
            let read_leaf = |leaf: &PageNumber| Some((*leaf, self.source.read_page(*leaf).ok()?));
            let pages = Vec::from_iter(leaves.iter().filter_map(read_leaf));
            let pages = pages.iter().filter_map(|(number, page)| {
                Some((
                    *number,
                    BtreePage::parse(*number, page, self.layout.usable_size)?,
                ))
            });
            encode_chunk(
                &self.get_tree_reader(),
                pages,
                plan.mask,
                &writer.directory.prefix_lengths,
            )
        };
        let chunks: Vec<_> = runs.par_iter().map(encode_run).collect();
        for (run, chunk) in runs.iter().zip(chunks) {
            writer.pending_bytes.extend(chunk);
            writer.written_leaf_count += run.len();
            let entry = [get_offset(&run[0]), writer.get_stream_length()];
            writer.chunk_entries.push(entry);
        }
        if writer.written_leaf_count == plan.leaves.len() {
            let entries = std::mem::take(&mut writer.chunk_entries);
            (writer.pending_bytes).extend(
                entries
                    .iter()
                    .flatten()
                    .flat_map(|field| field.to_le_bytes()),
            );
            let start = writer
                .directory
                .trees
                .last()
                .map_or(0, |tree| tree.stream_range.end);
            writer.directory.trees.push(SketchedTree {
                root: plan.root,
                frame_offsets: entries[0][0]..get_offset(&plan.leaves[plan.leaves.len() - 1]) + 1,
                stream_range: start..writer.get_stream_length(),
                chunk_count: entries.len() as u32,
            });
            writer.written_leaf_count = 0;
            writer.plans.pop_front();
        }
    }

    /// Writes more of the sketches, which follow the last frame. Returns false if all are written.
    pub(super) fn encode_sketches(&mut self) -> bool {
        let mut writer = self
            .sketch_writer
            .take()
            .unwrap_or_else(|| self.plan_sketch_writer());
        let has_work = !writer.plans.is_empty();
        if has_work {
            self.encode_chunks(&mut writer);
            if writer.plans.is_empty() {
                let end = writer
                    .directory
                    .encode_stream_end(writer.get_stream_length());
                writer.pending_bytes.extend(end);
            }
        }
        let (blocks, start) = (
            writer
                .pending_bytes
                .chunks_exact(STREAM_BYTES_PER_BLOCK as usize),
            self.output.len(),
        );
        let remainder = blocks.remainder().to_vec();
        for bytes in blocks {
            let (number, payload) = (
                FIRST_SKETCH_BLOCK_NUMBER + writer.block_count,
                [&BLOCK_MARKER, bytes].concat(),
            );
            encode_block(self.descriptor.id, number, &payload, &mut self.output);
            writer.block_count += 1;
        }
        writer.pending_bytes = remainder;
        self.summary.sketch_length += (self.output.len() - start) as u64;
        self.sketch_writer = Some(writer);
        has_work
    }
}
