//! Turns pages into the byte stream of a layer, in bounded memory.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::{
    FormatError, LayerDescriptor, LayerId, LayerImage, LayerSummary, PageNumber, PageSize,
    PageSource, SEGMENT_BYTES, Subtree, Txid,
    btree::is_interior_page,
    envelope::Envelope,
    frame::{encode_frame, get_pages_per_frame},
    layout::{Layout, list_overflow_pages},
    page_index::{encode_index, pack_entry},
};

/// A layer of at most this many pages has its index in the trailer.
const MAX_RESIDENT_INDEX_PAGE_COUNT: u64 = 8192;
/// A layer of at most this many pages is not worth a walk of the lowest interior level.
const MAX_UNORDERED_PAGE_COUNT: u64 = 1024;
const FRAMES_PER_BATCH: usize = 2048;
const MIN_FRAMES_PER_THREAD: usize = 32;
const SUBTREES_PER_BATCH: usize = 64;

/// Encodes a layer whose trailer is the whole layer, to travel inside a log record.
pub fn encode_resident_layer<'a>(
    id: LayerId,
    first_txid: Txid,
    database_page_count: u32,
    page_size: PageSize,
    pages: impl IntoIterator<Item = (PageNumber, &'a [u8])>,
) -> LayerImage {
    let mut summary = LayerSummary {
        nonce: id.nonce,
        ..LayerSummary::default()
    };
    let (page_numbers, contents): (Vec<_>, Vec<_>) = pages.into_iter().unzip();
    summary.pages.extend(&page_numbers);
    let skeleton = page_numbers
        .iter()
        .zip(&contents)
        .filter(|(number, page)| **number == 1 || is_interior_page(page));
    summary
        .skeleton_pages
        .extend(skeleton.map(|(page_number, _)| page_number));

    let pages_per_frame = get_pages_per_frame(page_size);
    let frames: Vec<_> = page_numbers
        .chunks(pages_per_frame)
        .zip(contents.chunks(pages_per_frame))
        .collect();
    let encode = |(page_numbers, contents): &(&[PageNumber], &[&[u8]])| {
        encode_frame(id, page_numbers, &contents.concat())
    };
    let frames: Vec<_> = match frames.len() < 2 * MIN_FRAMES_PER_THREAD {
        true => frames.iter().map(encode).collect(),
        false => frames
            .par_iter()
            .with_min_len(MIN_FRAMES_PER_THREAD)
            .map(encode)
            .collect(),
    };
    let mut trailer = frames.concat();
    let summary_offset = trailer.len() as u64;
    trailer.extend(summary.encode());
    let length = trailer.len() as u64;
    let descriptor = LayerDescriptor {
        id,
        origin: None,
        first_txid,
        database_page_count,
        trailer_offset: 0,
        summary_offset,
        length,
    };
    LayerImage {
        descriptor,
        trailer: trailer.into(),
    }
}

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
    /// Lowest interior pages are stored twice: beside their leaves for a cold descent, and
    /// together for a standby. The index names the second copy.
    interior_pages: Vec<PageNumber>,
    /// Pages that no section has taken yet.
    unclaimed_pages: RoaringBitmap,
    next_subtree_index: usize,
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
        if pages.len() <= MAX_UNORDERED_PAGE_COUNT {
            layout.subtree_roots.clear();
        }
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
            claim_pages(&layout.subtree_roots),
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
                skeleton_pages: boot_pages.iter().collect(),
                ..LayerSummary::default()
            },
            boot_pages,
            interior_pages,
            unclaimed_pages,
            next_subtree_index: 0,
            planned_frames: VecDeque::new(),
            output: Vec::new(),
            output_offset: 0,
            encoded_page_count: 0,
            trailer: None,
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
            match self.planned_frames.is_empty() {
                true => self.encode_trailer()?,
                false => self.encode_planned_frames()?,
            }
        }
        let remainder = self
            .output
            .split_off(self.output.len().min(SEGMENT_BYTES as usize));
        let mut segment = std::mem::replace(&mut self.output, remainder);
        segment.shrink_to_fit();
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

    fn get_offset(&self) -> u64 {
        self.output_offset + self.output.len() as u64
    }

    fn plan_section(&mut self, section: Section, pages: &[PageNumber]) {
        let frames = pages
            .chunks(get_pages_per_frame(self.page_size))
            .map(|pages| (section, pages.to_vec()));
        self.planned_frames.extend(frames);
    }

    /// Plans the next frames. Returns false when every page but the boot pages is planned.
    fn plan_frames(&mut self) -> bool {
        if self.next_subtree_index < self.layout.subtree_roots.len() {
            self.plan_subtrees();
        } else if !self.unclaimed_pages.is_empty() {
            let pages: Vec<_> = self.unclaimed_pages.iter().take(FRAMES_PER_BATCH).collect();
            self.unclaimed_pages.remove_smallest(pages.len() as u64);
            self.plan_section(Section::Other, &pages);
        } else if !self.interior_pages.is_empty() {
            let pages = std::mem::take(&mut self.interior_pages);
            self.plan_section(Section::Other, &pages);
        } else {
            return false;
        }
        true
    }

    fn plan_subtrees(&mut self) {
        let roots = &self.layout.subtree_roots[self.next_subtree_index..];
        let roots = &roots[..roots.len().min(SUBTREES_PER_BATCH)];
        self.next_subtree_index += roots.len();
        let plan_subtree = |root: &PageNumber| {
            let mut leaves = self.layout.list_leaves(&*self.source, *root);
            leaves.retain(|leaf| self.unclaimed_pages.contains(*leaf));
            let mut visited = RoaringBitmap::new();
            let claim = |page| self.unclaimed_pages.contains(page) && visited.insert(page);
            let overflow_pages =
                list_overflow_pages(&*self.source, self.layout.usable_size, &leaves, claim);
            (*root, leaves, overflow_pages)
        };
        let subtrees: Vec<_> = roots.par_iter().map(plan_subtree).collect();
        for (root, mut leaves, mut overflow_pages) in subtrees {
            leaves.retain(|page| self.unclaimed_pages.remove(*page));
            if self.summary.pages.contains(root) {
                leaves.insert(0, root);
            }
            if !leaves.is_empty() {
                overflow_pages.retain(|page| self.unclaimed_pages.remove(*page));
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
            match self.summary.pages.len() <= MAX_UNORDERED_PAGE_COUNT {
                true => batch.iter().map(encode).collect(),
                false => batch
                    .par_iter()
                    .with_min_len(MIN_FRAMES_PER_THREAD)
                    .map(encode)
                    .collect(),
            };
        for ((section, _), ((frame, interior_pages), ranks)) in batch.iter().zip(frames?) {
            let entry = pack_entry(self.get_offset(), frame.len());
            ranks
                .iter()
                .for_each(|rank| self.index_entries[*rank] = entry);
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

    fn encode_trailer(&mut self) -> Result<(), FormatError> {
        // Invariant: whatever the layout walk read, every page is in a frame.
        let boot_pages: RoaringBitmap = self.boot_pages.iter().collect();
        let mut entries = self.summary.pages.iter().zip(&self.index_entries);
        if let Some((page_number, _)) =
            entries.find(|(page, entry)| **entry == 0 && !boot_pages.contains(*page))
        {
            let reason = "the layout omitted it".into();
            return Err(FormatError::UnreadablePage {
                page_number,
                reason,
            });
        }
        self.summary.index_offset = self.get_offset();
        encode_index(
            self.descriptor.id,
            &std::mem::take(&mut self.index_entries),
            &mut self.output,
        );
        self.summary.boot_offset = self.get_offset();
        for pages in self.boot_pages.chunks(get_pages_per_frame(self.page_size)) {
            self.output.extend(self.encode_pages(pages)?.0);
        }
        self.descriptor.summary_offset = self.get_offset();
        self.output.extend(self.summary.encode());
        self.descriptor.length = self.get_offset();
        self.descriptor.trailer_offset =
            match self.summary.pages.len() <= MAX_RESIDENT_INDEX_PAGE_COUNT {
                true => self.summary.index_offset,
                false => self.summary.boot_offset,
            };
        let trailer_start = (self.descriptor.trailer_offset - self.output_offset) as usize;
        self.trailer = Some(Bytes::copy_from_slice(&self.output[trailer_start..]));
        Ok(())
    }
}
