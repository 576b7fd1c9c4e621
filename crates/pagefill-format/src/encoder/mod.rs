//! Turns pages into the byte stream of a layer, in bounded memory.

mod sketch_plan;
mod sketches;
mod trailer;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use rayon::prelude::*;
use roaring::RoaringBitmap;

use self::sketches::SketchWriter;
use crate::{
    Divisions, FormatError, LayerDescriptor, LayerId, LayerImage, LayerSummary, PageNumber,
    PageSize, PageSource, SEGMENT_BYTES, Subtree, Txid,
    btree::is_interior_page,
    frame::encode_frame,
    layout::{Layout, TreeReader, list_overflow_pages},
    page_index::pack_entry,
    sketch::PrefixLengths,
};

/// A layer of at most this many pages is compressed on one thread. It is in B-tree order only if
/// it has a page for every `SUBTREES_PER_ORDERED_PAGE` subtrees: a smaller one seldom holds the
/// leaf of a descent, and is not worth a walk of the lowest interior level.
const MAX_SMALL_LAYER_PAGE_COUNT: u64 = 1024;
const SUBTREES_PER_ORDERED_PAGE: u64 = 8;
/// A standby keeps whole small trees, up to a tenth of its budget of 2%.
const PAGES_PER_SMALL_TREE_PAGE: usize = 500;
/// A standby keeps at least one page in this many.
const PAGES_PER_STANDBY_PAGE: usize = 100;
/// A miss reads a whole frame, and bytes limit a rack loss. See `journal/first-answer-cost.md`.
const FRAME_BYTES: usize = 4 << 10;
const FRAMES_PER_BATCH: usize = 4096;
const MIN_FRAMES_PER_THREAD: usize = 32;
const SUBTREES_PER_BATCH: usize = 64;

#[derive(Clone, Copy)]
enum Section {
    /// The index is into `LayerSummary::subtrees`.
    Leaves(usize),
    Overflow(usize),
    Other,
}

/// Produces the segments of a layer one at a time.
pub struct LayerEncoder {
    source: Arc<dyn PageSource>,
    page_size: PageSize,
    layout: Layout,
    descriptor: LayerDescriptor,
    summary: LayerSummary,
    boot_pages: Vec<PageNumber>,
    /// Interior pages are stored twice: beside their leaves for a cold descent, and together for
    /// a standby. The index names the second copy. Pointer maps are stored with that one.
    interior_pages: Vec<PageNumber>,
    /// The index entries of the first copies.
    first_entries: HashMap<PageNumber, u64>,
    /// The first and last overflow page of each B-tree page that has any.
    chain_ends: HashMap<PageNumber, [PageNumber; 2]>,
    older_divisions: Vec<Arc<Divisions>>,
    older_prefix_lengths: Option<PrefixLengths>,
    /// The lowest interior pages and the leaves of each tree, in storage order.
    leaves_by_root: BTreeMap<PageNumber, Vec<PageNumber>>,
    /// `None` until every frame is written.
    sketch_writer: Option<SketchWriter>,
    /// Pages that no section has taken yet.
    unclaimed_pages: RoaringBitmap,
    next_subtree_index: usize,
    /// Once the subtrees are planned, the other pages whose overflow chains are not planned yet.
    chain_owners: Option<VecDeque<PageNumber>>,
    planned_frames: VecDeque<(Section, Vec<PageNumber>)>,
    index_entries: Vec<u64>,
    output: Vec<u8>,
    /// The offset of `output` in the layer.
    output_offset: u64,
    encoded_page_count: u64,
    trailer: Option<Bytes>,
}

impl LayerEncoder {
    /// Prepares to encode `pages`. `source` must be exact for those; for all others it is a layout hint.
    pub fn new(
        id: LayerId,
        first_txid: Txid,
        database_page_count: u32,
        page_size: PageSize,
        mut pages: RoaringBitmap,
        source: Arc<dyn PageSource>,
    ) -> Self {
        pages.optimize();
        let mut layout = Layout::plan(&*source);
        if pages.len() <= MAX_SMALL_LAYER_PAGE_COUNT
            && pages.len() * SUBTREES_PER_ORDERED_PAGE < layout.subtree_roots.len() as u64
        {
            layout.subtree_roots.clear();
            layout.trees.clear();
        }
        let small_tree_page_count = pages.len() as usize / PAGES_PER_SMALL_TREE_PAGE;
        let small_tree_leaves = match first_txid {
            Txid::FIRST => layout.list_small_tree_leaves(&*source, small_tree_page_count),
            _ => RoaringBitmap::new(),
        };
        let mut interior_pages: Vec<_> = layout.ancestors.values().flatten().copied().collect();
        interior_pages.sort_unstable();
        interior_pages.extend(&layout.subtree_roots);
        let pointer_maps = layout.pointer_maps.iter();
        let pointer_maps =
            Vec::from_iter(pointer_maps.flat_map(|maps| maps.iter_maps(database_page_count)));
        interior_pages.extend(&pointer_maps);
        let pinned_pages: RoaringBitmap = (pointer_maps
            .iter()
            .chain(&layout.edge_leaves)
            .chain(&layout.boot_pages))
        .collect();
        // A schema may have hundreds of these. They are in the trailer, so a standby needs no copy.
        let skeleton_pages = ((small_tree_leaves | pinned_pages) - &layout.leaf_roots) & &pages;
        let mut unclaimed_pages = pages.clone();
        let mut claim_pages = |pages: &[PageNumber]| -> Vec<_> {
            pages
                .iter()
                .copied()
                .filter(|page_number| unclaimed_pages.remove(*page_number))
                .collect()
        };
        let (boot_pages, interior_pages) = (
            claim_pages(&layout.boot_pages),
            claim_pages(&interior_pages),
        );
        Self {
            source,
            page_size,
            layout,
            descriptor: LayerDescriptor {
                id,
                origin: None,
                first_txid,
                database_page_count,
                trailer_offset: 0,
                summary_offset: 0,
                length: 0,
            },
            index_entries: vec![0; pages.len() as usize],
            summary: LayerSummary {
                nonce: id.nonce,
                pages,
                skeleton_pages,
                ..LayerSummary::default()
            },
            boot_pages,
            interior_pages,
            first_entries: HashMap::new(),
            chain_ends: HashMap::new(),
            older_divisions: Vec::new(),
            older_prefix_lengths: None,
            leaves_by_root: BTreeMap::new(),
            sketch_writer: None,
            unclaimed_pages,
            next_subtree_index: 0,
            chain_owners: None,
            planned_frames: VecDeque::new(),
            output: Vec::new(),
            output_offset: 0,
            encoded_page_count: 0,
            trailer: None,
        }
    }

    /// Makes the layer divide its trees as the layers below it do. `divisions` is oldest first.
    pub fn with_older_divisions(self, divisions: Vec<Arc<Divisions>>) -> Self {
        Self {
            older_divisions: divisions,
            ..self
        }
    }

    /// Makes the sketches cut strings as those of the layers below do.
    pub fn with_older_prefix_lengths(self, older_prefix_lengths: Option<PrefixLengths>) -> Self {
        Self {
            older_prefix_lengths,
            ..self
        }
    }

    /// Returns the number of pages encoded so far, and in all.
    pub fn get_progress(&self) -> (u64, u64) {
        let page_count = self.summary.pages.len();
        (
            if self.trailer.is_some() {
                page_count
            } else {
                self.encoded_page_count.min(page_count)
            },
            page_count,
        )
    }

    /// Returns the next segment, or `None` after the last.
    pub fn encode_segment(&mut self) -> Result<Option<Bytes>, FormatError> {
        while self.trailer.is_none() && (self.output.len() as u64) < SEGMENT_BYTES {
            while self.planned_frames.len() < FRAMES_PER_BATCH && self.plan_frames() {}
            if !self.planned_frames.is_empty() {
                self.encode_planned_frames()?;
            } else if !self.encode_sketches() {
                self.encode_trailer()?;
            }
        }
        // `output` can hold two segments, and an allocator need not release the end of a shrunk block.
        let segment = self.output[..self.output.len().min(SEGMENT_BYTES as usize)].to_vec();
        self.output.drain(..segment.len());
        self.output_offset += segment.len() as u64;
        Ok((!segment.is_empty()).then(|| segment.into()))
    }

    /// Returns the finished layer once `encode_segment` has returned `None`.
    pub fn into_image(self) -> Option<LayerImage> {
        Some(LayerImage {
            descriptor: self.descriptor,
            trailer: self.trailer?,
        })
    }

    fn get_tree_reader(&self) -> TreeReader<'_> {
        TreeReader {
            source: &*self.source,
            usable_size: self.layout.usable_size,
        }
    }

    fn get_offset(&self) -> u64 {
        self.output_offset + self.output.len() as u64
    }

    fn plan_section(&mut self, section: Section, pages: &[PageNumber]) {
        let pages_per_frame = (FRAME_BYTES / self.page_size.get()).max(1);
        let frames = pages
            .chunks(pages_per_frame)
            .map(|pages| (section, pages.to_vec()));
        self.planned_frames.extend(frames);
    }

    /// Plans the next frames. Returns false if there are none, or they depend on the planned ones.
    fn plan_frames(&mut self) -> bool {
        if self.next_subtree_index < self.layout.subtree_roots.len() {
            self.plan_subtrees();
        } else if self
            .chain_owners
            .as_ref()
            .is_none_or(|owners| !owners.is_empty())
        {
            self.plan_other_chains();
        } else if !self.unclaimed_pages.is_empty() {
            let pages: Vec<_> = self.unclaimed_pages.iter().take(FRAMES_PER_BATCH).collect();
            self.unclaimed_pages.remove_smallest(pages.len() as u64);
            self.plan_section(Section::Other, &pages);
        } else if !self.interior_pages.is_empty() && self.planned_frames.is_empty() {
            // A standby that cannot keep them all leaves out those of the smallest subtrees.
            let subtrees = self.summary.subtrees.iter();
            let lengths: HashMap<_, _> = subtrees
                .map(|subtree| (subtree.root, subtree.leaf_length))
                .collect();
            let mut pages = std::mem::take(&mut self.interior_pages);
            if pages.len() * PAGES_PER_STANDBY_PAGE > self.index_entries.len() {
                pages.sort_by_key(|page| lengths.get(page).copied().unwrap_or(u64::MAX));
            }
            self.plan_section(Section::Other, &pages);
        } else {
            return false;
        }
        true
    }

    /// Claims those of `chains`, the overflow pages of `owner`, that no section has taken.
    fn claim_chains(&mut self, owner: PageNumber, mut chains: Vec<PageNumber>) -> Vec<PageNumber> {
        chains.retain(|page| self.unclaimed_pages.remove(*page));
        if let (Some(first), Some(last)) = (chains.first(), chains.last()) {
            self.chain_ends.insert(owner, [*first, *last]);
        }
        chains
    }

    fn list_unclaimed_chains(&self, owner: PageNumber) -> Vec<PageNumber> {
        let mut visited = RoaringBitmap::new();
        let claim = |page| self.unclaimed_pages.contains(page) && visited.insert(page);
        list_overflow_pages(&*self.source, self.layout.usable_size, &[owner], claim)
    }

    /// Plans the overflow chains of some pages outside subtrees. In reused free pages, the order of
    /// a chain has nothing to do with its page numbers.
    fn plan_other_chains(&mut self) {
        // Boot pages come first: the others may be free, with stale links into live chains.
        let mut owners = self.chain_owners.take().unwrap_or_else(|| {
            let boot_pages = self.layout.boot_pages.iter().copied();
            boot_pages.chain(&self.unclaimed_pages).collect()
        });
        let mut pages = Vec::new();
        for owner in owners.drain(..owners.len().min(FRAMES_PER_BATCH)) {
            pages.extend(self.claim_chains(owner, self.list_unclaimed_chains(owner)));
        }
        self.chain_owners = Some(owners);
        self.plan_section(Section::Other, &pages);
    }

    fn plan_subtrees(&mut self) {
        let roots = &self.layout.subtree_roots[self.next_subtree_index..];
        let roots = &roots[..roots.len().min(SUBTREES_PER_BATCH)];
        let first_index = self.next_subtree_index;
        self.next_subtree_index += roots.len();
        let plan_subtree = |root: &PageNumber| {
            let mut leaves = self.layout.list_leaves(&*self.source, *root);
            leaves.retain(|leaf| self.unclaimed_pages.contains(*leaf));
            let ancestors = self.layout.ancestors.get(root).into_iter().flatten();
            let mut interior_pages: Vec<_> = ancestors.chain([root]).copied().collect();
            interior_pages.retain(|page| self.summary.pages.contains(*page));
            let list_chains = |page: &PageNumber| (*page, self.list_unclaimed_chains(*page));
            let chains: Vec<_> = interior_pages
                .iter()
                .chain(&leaves)
                .map(list_chains)
                .collect();
            (*root, interior_pages, leaves, chains)
        };
        let subtrees: Vec<_> = roots.par_iter().map(plan_subtree).collect();
        for (index, (root, interior_pages, mut leaves, chains)) in (first_index..).zip(subtrees) {
            leaves.retain(|page| self.unclaimed_pages.remove(*page));
            let tree_leaves = self.leaves_by_root.entry(self.layout.subtree_trees[index]);
            tree_leaves.or_default().extend(
                interior_pages
                    .last()
                    .filter(|page| **page == root)
                    .into_iter()
                    .chain(&leaves),
            );
            leaves.splice(..0, interior_pages);
            if !leaves.is_empty() {
                let mut overflow_pages = Vec::new();
                for (page, chains) in chains {
                    overflow_pages.extend(self.claim_chains(page, chains));
                }
                let index = self.summary.subtrees.len();
                self.summary.subtrees.push(Subtree {
                    root,
                    leaf_length: 0,
                    overflow_length: 0,
                });
                self.plan_section(Section::Leaves(index), &leaves);
                self.plan_section(Section::Overflow(index), &overflow_pages);
            }
        }
    }

    /// Returns the frame of `page_numbers`, and those of them that are interior pages.
    fn encode_pages(
        &self,
        page_numbers: &[PageNumber],
    ) -> Result<(Vec<u8>, Vec<PageNumber>), FormatError> {
        let mut page_data = Vec::with_capacity(page_numbers.len() * self.page_size.get());
        let mut interior_pages = Vec::new();
        for &page_number in page_numbers {
            let page = self.source.read_page(page_number);
            let page = page.map_err(|reason| FormatError::UnreadablePage {
                page_number,
                reason,
            })?;
            interior_pages.extend(is_interior_page(&page).then_some(page_number));
            page_data.extend(page);
        }
        Ok((
            encode_frame(self.descriptor.id, page_numbers, &page_data),
            interior_pages,
        ))
    }

    fn encode_planned_frames(&mut self) -> Result<(), FormatError> {
        let batch: Vec<_> = self
            .planned_frames
            .drain(..self.planned_frames.len().min(FRAMES_PER_BATCH))
            .collect();
        let encode = |(_, pages): &(Section, Vec<PageNumber>)| {
            let ranks: Vec<_> = pages
                .iter()
                .map(|page| self.summary.pages.rank(*page) as usize - 1)
                .collect();
            Ok((self.encode_pages(pages)?, ranks))
        };
        let frames: Result<Vec<_>, FormatError> =
            match self.summary.pages.len() <= MAX_SMALL_LAYER_PAGE_COUNT {
                true => batch.iter().map(encode).collect(),
                false => batch
                    .par_iter()
                    .with_min_len(MIN_FRAMES_PER_THREAD)
                    .map(encode)
                    .collect(),
            };
        for ((section, pages), ((frame, interior_pages), ranks)) in batch.iter().zip(frames?) {
            let entry = pack_entry(self.get_offset(), frame.len());
            for (page, rank) in pages.iter().zip(&ranks) {
                let first_entry = std::mem::replace(&mut self.index_entries[*rank], entry);
                (self.first_entries).extend((first_entry != 0).then_some((*page, first_entry)));
            }
            self.encoded_page_count += ranks.len() as u64;
            self.summary.skeleton_pages.extend(interior_pages);
            match *section {
                Section::Leaves(index) => {
                    self.summary.subtrees[index].leaf_length += frame.len() as u64
                }
                Section::Overflow(index) => {
                    self.summary.subtrees[index].overflow_length += frame.len() as u64
                }
                Section::Other => {}
            }
            self.output.extend(frame);
        }
        Ok(())
    }
}
