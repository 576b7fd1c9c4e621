//! Leaf sketches: small, lossy copies of B-tree leaves, on which run-ahead finds every page of a request at once.
//!
//! A sketch keeps what leads to other pages: rowids, key columns and the first overflow page. It
//! selects what is fetched, and never what a page contains, so a stale or false one costs only a read.

mod chunk;
mod prefix;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::{chunk::encode_chunk, prefix::PrefixSampler};
pub use self::{
    chunk::{ColumnMask, LeafSketch, decode_leaf},
    prefix::PrefixLengths,
};
use crate::{PageNumber, envelope::Envelope, page_index::BLOCK_PAYLOAD_BYTES};

/// The first block of the sketches has this number in its checksum.
pub const FIRST_SKETCH_BLOCK_NUMBER: u64 = 1 << 32;
/// Starts each block. The section once held lookup hints, and a reader of those sees a block that has none.
pub(crate) const BLOCK_MARKER: [u8; 4] = [0xff; 4];
/// The bytes of the section's stream in each block.
pub const STREAM_BYTES_PER_BLOCK: u64 = (BLOCK_PAYLOAD_BYTES - BLOCK_MARKER.len()) as u64;
/// The leaves of so small a change file use the sketches of their older versions.
pub const MAX_UNSKETCHED_CHANGE_PAGE_COUNT: u64 = 256;
/// The directory is within this many blocks of the end.
pub const MAX_DIRECTORY_BLOCK_COUNT: u64 = 4;
/// Keeps the directory within those blocks.
pub(crate) const MAX_TREE_COUNT: usize = 320;
/// The frame offset of a chunk's first leaf, and the end of the chunk.
pub(crate) const CHUNK_ENTRY_BYTES: u64 = 16;
const MAX_CHUNK_BYTES: u64 = 256 << 10;

/// Locates the sketches of one B-tree: its chunks, and then an entry for each chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SketchedTree {
    pub root: PageNumber,
    /// The offsets in the layer of the frames of its leaves.
    pub frame_offsets: Range<u64>,
    /// Its bytes in the section's stream.
    pub stream_range: Range<u64>,
    pub(crate) chunk_count: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SketchDirectory {
    pub prefix_lengths: PrefixLengths,
    /// Those that the schema suggests are most useful come first.
    pub trees: Vec<SketchedTree>,
}

impl Envelope for SketchDirectory {
    const NAME: &'static str = "sketch directory";
    const MAGIC: [u8; 4] = *b"PFSD";
    const VERSION: u8 = 1;
}

/// Returns the part of the stream in a verified block, or `None` if that is a block of lookup hints.
pub fn read_block_stream(block: &[u8]) -> Option<&[u8]> {
    block
        .get(..BLOCK_PAYLOAD_BYTES)?
        .strip_prefix(&BLOCK_MARKER)
}

impl SketchDirectory {
    /// Parses the end of the section's stream.
    pub fn parse_stream_end(stream: &[u8]) -> Option<Self> {
        let (stream, length) = stream.split_last_chunk()?;
        let start = stream
            .len()
            .checked_sub(u32::from_le_bytes(*length) as usize)?;
        Self::decode(&stream[start..]).ok()
    }

    /// Returns the end of a stream whose trees end at `stream_length`. It fills the last block.
    pub(crate) fn encode_stream_end(&self, stream_length: u64) -> Vec<u8> {
        let directory = self.encode();
        let end = stream_length + directory.len() as u64 + 4;
        let mut bytes = vec![0; (end.next_multiple_of(STREAM_BYTES_PER_BLOCK) - end) as usize];
        bytes.extend(&directory[..]);
        bytes.extend((directory.len() as u32).to_le_bytes());
        bytes
    }
}

impl SketchedTree {
    pub fn get_length(&self) -> u64 {
        self.stream_range
            .end
            .saturating_sub(self.stream_range.start)
    }

    /// Returns the chunk that holds the sketch of the leaf at `frame_offset`, if there is one.
    pub fn find_chunk(
        &self,
        frame_offset: u64,
        mut read_stream: impl FnMut(Range<u64>) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let chunk_count = u64::from(self.chunk_count);
        let table_start = (self.stream_range.end).checked_sub(chunk_count * CHUNK_ENTRY_BYTES)?;
        let (mut indexes, mut chunk_start, mut chunk_end) =
            (0..chunk_count, self.stream_range.start, 0);
        let mut read_entry = |index: u64| {
            let start = table_start + index * CHUNK_ENTRY_BYTES;
            let entry = read_stream(start..start + CHUNK_ENTRY_BYTES)?;
            let fields: &[[u8; 8]; 2] = entry.as_chunks().0.first_chunk()?;
            Some(fields.map(u64::from_le_bytes))
        };
        // Finds the last chunk that starts at or before `frame_offset`.
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            match read_entry(index)? {
                [offset, end] if offset <= frame_offset => {
                    (indexes.start, chunk_end) = (index + 1, end)
                }
                _ => indexes.end = index,
            }
        }
        if let Some(previous_index) = indexes.start.checked_sub(2) {
            chunk_start = read_entry(previous_index)?[1];
        }
        (chunk_end.checked_sub(chunk_start)? <= MAX_CHUNK_BYTES).then_some(())?;
        read_stream(chunk_start..chunk_end)
    }
}
