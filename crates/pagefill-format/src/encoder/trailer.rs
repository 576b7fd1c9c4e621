//! Writes what follows a layer's frames and sketches: the index, the boot frames and the summary.

use std::{collections::HashMap, ops::Range};

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::LayerEncoder;
use crate::{
    Divisions, FormatError, PageNumber, Subtree,
    division::{DivisionInput, Extent, divide_trees, join_ranges},
    envelope::Envelope,
    frame::get_pages_per_frame,
    page_index::{encode_index, pack_entry, unpack_entry},
};

/// An index of at most this many entries is in the trailer.
const MAX_RESIDENT_ENTRY_COUNT: usize = 8192;
/// The index locates overflow chains if at least one page in this many has any.
const PAGES_PER_INDEXED_CHAIN: usize = 50;
const MAX_INDEXED_CHAIN_BYTES: u64 = 256 << 10;

impl LayerEncoder {
    /// Returns the frame of the first copy of a page, or an empty range.
    pub(super) fn locate_first_copy(&self, page_number: PageNumber) -> Range<u64> {
        let pages = &self.summary.pages;
        unpack_entry(match self.first_entries.get(&page_number) {
            Some(entry) => *entry,
            None if !pages.contains(page_number) => 0,
            None => self.index_entries[pages.rank(page_number) as usize - 1],
        })
    }

    /// Returns the frames of the overflow chains of a page, or an empty range.
    fn locate_chains(&self, page_number: PageNumber) -> Range<u64> {
        let ends = self.chain_ends.get(&page_number).into_iter().flatten();
        ends.fold(0..0, |range, page| {
            join_ranges(&range, &self.locate_first_copy(*page))
        })
    }

    fn divide_trees(&self) -> Divisions {
        let mut end = 0;
        let mut take_range = |length| {
            end += length;
            end - length..end
        };
        let locate_subtree = |subtree: &Subtree| {
            let (tree, overflow) = (
                take_range(subtree.leaf_length),
                take_range(subtree.overflow_length),
            );
            (subtree.root, Extent { tree, overflow })
        };
        let subtrees: HashMap<_, _> = self.summary.subtrees.iter().map(locate_subtree).collect();
        let input = DivisionInput {
            reader: self.get_tree_reader(),
            boot_pages: self.layout.boot_pages.iter().collect(),
            locate_page: &|page_number| Extent {
                tree: self.locate_first_copy(page_number),
                overflow: self.locate_chains(page_number),
            },
            locate_subtree: &|root| subtrees.get(&root).cloned().unwrap_or_default(),
            older_divisions: &self.older_divisions,
            frame_bytes: self.get_offset() - self.summary.sketch_length,
        };
        divide_trees(input, &self.layout.trees)
    }

    /// Returns the second half of the index, which is empty if few pages have overflow chains.
    fn list_chain_entries(&self) -> Vec<u64> {
        if self.chain_ends.len() * PAGES_PER_INDEXED_CHAIN < self.index_entries.len() {
            return Vec::new();
        }
        let pack_chains = |range: Range<u64>| match range.end - range.start {
            length @ 1..=MAX_INDEXED_CHAIN_BYTES => pack_entry(range.start, length as usize),
            _ => 0,
        };
        let pages = self.summary.pages.iter();
        pages
            .map(|page| pack_chains(self.locate_chains(page)))
            .collect()
    }

    pub(super) fn encode_trailer(&mut self) -> Result<(), FormatError> {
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
        self.summary.divisions = self.divide_trees();
        self.summary.index_offset = self.get_offset();
        let chain_entries = self.list_chain_entries();
        let mut entries = std::mem::take(&mut self.index_entries);
        entries.extend(chain_entries);
        encode_index(self.descriptor.id, &entries, &mut self.output);
        self.summary.boot_offset = self.get_offset();
        for pages in self.boot_pages.chunks(get_pages_per_frame(self.page_size)) {
            self.output.extend(self.encode_pages(pages)?.0);
        }
        self.descriptor.summary_offset = self.get_offset();
        self.output.extend(self.summary.encode());
        self.descriptor.length = self.get_offset();
        self.descriptor.trailer_offset = match entries.len() <= MAX_RESIDENT_ENTRY_COUNT {
            true => self.summary.index_offset,
            false => self.summary.boot_offset,
        };
        let trailer_start = (self.descriptor.trailer_offset - self.output_offset) as usize;
        self.trailer = Some(Bytes::copy_from_slice(&self.output[trailer_start..]));
        Ok(())
    }
}
