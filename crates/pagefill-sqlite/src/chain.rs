//! Follows overflow chains, whose lengths say how much to read when one of their pages is missing.

use std::collections::HashMap;

use pagefill_format::{
    PageNumber,
    btree::{BtreePage, read_u32},
};
use pagefill_volume::FetchOptions;

/// A query may need only the start of a long chain, so its first read is short.
const MAX_FIRST_READ_BYTES: u64 = 256 << 10;
const MAX_READ_BYTES: u64 = 16 << 20;
/// The first chains of a pass are each read with as few other bytes as possible. More are probably a scan.
const MAX_ISOLATED_CHAIN_COUNT: usize = 32;
const FRAME_MARGIN_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug)]
struct ChainPosition {
    /// The payload bytes of the whole chain.
    length: u64,
    /// Those that precede this page.
    offset: u64,
    /// The B-tree page with the chain's cell.
    owner: PageNumber,
}

#[derive(Default)]
pub(crate) struct ChainTracker {
    /// The next unread page of each chain.
    next_pages: HashMap<PageNumber, ChainPosition>,
    /// The chain that was read last, unless it has ended. With pointer maps SQLite skips pages of it.
    current: Option<ChainPosition>,
    planned_count: usize,
}

impl ChainTracker {
    /// `page` is the usable part of a true page.
    pub fn observe_page(&mut self, page_number: PageNumber, page: &[u8]) {
        if let Some(mut position) = self.next_pages.remove(&page_number) {
            position.offset += page.len() as u64 - 4;
            let next_page = read_u32(page, 0).filter(|_| position.offset < position.length);
            // A deletion never reads the last page.
            self.current =
                Some(position).filter(|_| position.offset + (page.len() as u64) < position.length);
            self.next_pages
                .extend(next_page.map(|page| (page, position)));
        } else if let Some(page) = BtreePage::parse(page_number, page, page.len())
            && !(page.is_table() && page.is_interior())
        {
            self.next_pages.extend(page.iter_cells().filter_map(|cell| {
                let length = cell.overflow_length;
                Some((
                    cell.first_overflow_page?,
                    ChainPosition {
                        length,
                        offset: 0,
                        owner: page_number,
                    },
                ))
            }));
        }
    }

    /// Returns how to fetch a missing page with the rest of its chain, if it is in one.
    pub fn plan_fetch(&mut self, page_number: PageNumber, usable_size: usize) -> FetchOptions {
        // The placeholder of a missing page ends its chain.
        let current = self.current.take();
        let Some(&ChainPosition {
            length,
            offset,
            owner,
        }) = self.next_pages.get(&page_number).or(current.as_ref())
        else {
            return FetchOptions::default();
        };
        self.planned_count += 1;
        let is_isolated = self.planned_count <= MAX_ISOLATED_CHAIN_COUNT;
        let is_long = offset > 0 && length > MAX_FIRST_READ_BYTES;
        let max_bytes = if is_long {
            MAX_READ_BYTES
        } else {
            MAX_FIRST_READ_BYTES
        };
        let read_ahead_bytes = match (length - offset).saturating_sub(usable_size as u64) {
            0 => 0,
            // The last frame of a read counts only if it is whole, and incompressible frames grow a little.
            byte_count if is_isolated => {
                (byte_count + byte_count / 64).min(max_bytes) + usable_size.max(4096) as u64
            }
            // Rounding lets similar chains share a fetch.
            byte_count => {
                (byte_count + byte_count / 64)
                    .min(max_bytes)
                    .next_multiple_of(FRAME_MARGIN_BYTES)
                    + FRAME_MARGIN_BYTES
            }
        };
        FetchOptions {
            read_ahead_bytes,
            chain_owner: is_isolated.then_some(owner),
            unordered_bytes: if is_long {
                length.min(MAX_READ_BYTES)
            } else {
                0
            },
            ..FetchOptions::default()
        }
    }
}
