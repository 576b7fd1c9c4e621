//! The trailer index of a layer: one fixed-width frame location for each stored page.
//!
//! Entry N belongs to the page of rank N in the layer's page set. Entries are grouped in
//! checksummed blocks of equal size, so a lookup reads one block and needs no directory.
//!
//! A layer with many overflow pages has twice the entries. Those of the second half locate the
//! overflow chains of each page, and are zero for a page that has none.

use std::ops::Range;

use crate::{FormatError, LayerId, compute_checksum};

const NAME: &str = "page index block";
const ENTRY_BYTES: u64 = 8;
const CHECKSUM_BYTES: u64 = 4;
const LENGTH_BITS: u32 = 20;
pub const ENTRIES_PER_BLOCK: u64 = 512;
pub const BLOCK_PAYLOAD_BYTES: usize = (ENTRIES_PER_BLOCK * ENTRY_BYTES) as usize;
pub const BLOCK_BYTES: u64 = BLOCK_PAYLOAD_BYTES as u64 + CHECKSUM_BYTES;

pub(crate) fn pack_entry(offset: u64, length: usize) -> u64 {
    offset << LENGTH_BITS | length as u64
}

pub(crate) fn unpack_entry(entry: u64) -> Range<u64> {
    let offset = entry >> LENGTH_BITS;
    offset..offset + (entry & ((1 << LENGTH_BITS) - 1))
}

/// Returns the length of an index of `entry_count` entries.
pub fn get_index_length(entry_count: u64) -> u64 {
    entry_count * ENTRY_BYTES + entry_count.div_ceil(ENTRIES_PER_BLOCK) * CHECKSUM_BYTES
}

fn compute_block_checksum(layer_id: LayerId, block_number: u64, entries: &[u8]) -> u32 {
    compute_checksum(&[
        &layer_id.nonce.to_le_bytes(),
        &block_number.to_le_bytes(),
        entries,
    ])
}

pub(crate) fn encode_block(
    layer_id: LayerId,
    block_number: u64,
    payload: &[u8],
    output: &mut Vec<u8>,
) {
    output.extend(payload);
    output.extend(compute_block_checksum(layer_id, block_number, payload).to_le_bytes());
}

pub(crate) fn encode_index(layer_id: LayerId, entries: &[u64], output: &mut Vec<u8>) {
    for (block_number, block) in (0..).zip(entries.chunks(ENTRIES_PER_BLOCK as usize)) {
        let payload = Vec::from_iter(block.iter().flat_map(|entry| entry.to_le_bytes()));
        encode_block(layer_id, block_number, &payload, output);
    }
}

/// A block whose checksum matched its layer and position.
pub struct IndexBlock<'a>(&'a [[u8; ENTRY_BYTES as usize]]);

impl<'a> IndexBlock<'a> {
    pub fn parse(
        layer_id: LayerId,
        block_number: u64,
        bytes: &'a [u8],
    ) -> Result<Self, FormatError> {
        let (entries, checksum) = bytes
            .split_last_chunk()
            .ok_or_else(|| FormatError::malformed(NAME, "no checksum"))?;
        let actual = compute_block_checksum(layer_id, block_number, entries);
        FormatError::check_checksum(NAME, u32::from_le_bytes(*checksum), actual)?;
        Ok(Self(entries.as_chunks().0))
    }

    /// Returns the byte range of the frame that holds the page of zero-based `rank`.
    /// Frames end at or before `index_offset`.
    pub fn get_frame_range(&self, rank: u64, index_offset: u64) -> Result<Range<u64>, FormatError> {
        let entry = self
            .0
            .get((rank % ENTRIES_PER_BLOCK) as usize)
            .map_or(0, |bytes| u64::from_le_bytes(*bytes));
        let range = unpack_entry(entry);
        if range.is_empty() || range.end > index_offset {
            return Err(FormatError::malformed(
                NAME,
                format!("no valid entry for rank {rank}"),
            ));
        }
        Ok(range)
    }
}
