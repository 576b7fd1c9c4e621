//! Searches the local copy of a snapshot's lookup hints. A search never makes a request.

use pagefill_format::{
    PageNumber,
    hint::{Fingerprint, Hint, HintCodec},
    page_index::{BLOCK_BYTES, BLOCK_PAYLOAD_BYTES},
};

use super::{Layer, SectionDownload};
use crate::StorageError;

impl Layer {
    pub fn get_hint_length(&self) -> u64 {
        self.hints.get_length()
    }

    pub fn has_local_hints(&self) -> bool {
        self.hints.is_downloaded()
    }

    /// Returns whether `download_index` and `download_hints` have nothing left to do.
    pub fn has_local_sections(&self) -> bool {
        self.is_index_local() && (self.has_local_hints() || self.hints.range.is_empty())
    }

    pub async fn download_hints(&self, download: SectionDownload<'_>) -> Result<(), StorageError> {
        self.download_section(&self.hints, download).await
    }

    /// Returns the hints of `source_leaf` that have one of `fingerprints`, which ascend.
    pub fn find_hints(&self, source_leaf: PageNumber, fingerprints: &[Fingerprint]) -> Vec<Hint> {
        let read_block = |block_index| {
            let block = self.hints.read_local_block(self.get_id(), block_index)?;
            let payload = block.slice(..block.len().min(BLOCK_PAYLOAD_BYTES));
            Some((HintCodec::read_first_leaf(&payload)?, payload))
        };
        let block_count = self.get_hint_length() / BLOCK_BYTES;
        // Finds the last block that starts with an earlier leaf, or else the first block.
        let (mut start, mut end) = (0, block_count);
        while start + 1 < end {
            let middle = start.midpoint(end);
            match read_block(middle) {
                Some((first_leaf, _)) if first_leaf < source_leaf => start = middle,
                _ => end = middle,
            }
        }
        let codec = HintCodec::new(self.descriptor.database_page_count);
        (start..block_count)
            .map_while(read_block)
            .take_while(|(first_leaf, _)| *first_leaf <= source_leaf)
            .flat_map(|(_, payload)| codec.find_hints(&payload, source_leaf, fingerprints))
            .collect()
    }
}
