//! Lookup hints: for a leaf and one of its keys, the leaves of other trees that are needed next.
//!
//! Those of an index leaf name the table leaves of a key's rows, and those of a table leaf the index
//! leaves of a row's entries. So a search or an update takes one round trip in place of two. A hint
//! selects what is fetched, and never what a page contains: a stale or false one costs only a read.

use crate::{
    PageNumber,
    btree::{Column, read_u32},
    compute_checksum,
    page_index::BLOCK_PAYLOAD_BYTES,
};

/// The first block of the hints has this number in its checksum.
pub const FIRST_HINT_BLOCK_NUMBER: u64 = 1 << 32;
/// A key with more rows in one index leaf has no hint.
pub(crate) const MAX_LEAVES_PER_HINT: usize = 64;
/// The source leaf (4) and the length of its hints (2).
const RECORD_HEADER_BYTES: usize = 6;
const HAS_COUNT_FLAG: u16 = 1 << 15;

/// A 15-bit hash of a key. It ignores ASCII case, zero bytes and the difference between an integer
/// and its decimal text, so that it survives the usual collations, affinities and encodings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint(u16);

impl Fingerprint {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let bytes = bytes.iter().filter(|byte| **byte != 0);
        let checksum = compute_checksum(&[&Vec::from_iter(bytes.map(u8::to_ascii_lowercase))]);
        Self(checksum as u16 & !HAS_COUNT_FLAG)
    }

    pub fn from_integer(value: i64) -> Self {
        Self::from_bytes(value.to_string().as_bytes())
    }

    pub fn from_column(column: Column) -> Self {
        (column.to_integer()).map_or_else(|| Self::from_bytes(column.bytes), Self::from_integer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    pub fingerprint: Fingerprint,
    pub leaves: Vec<PageNumber>,
}

/// Encodes and searches the payloads of hint blocks.
#[derive(Clone, Copy)]
pub struct HintCodec {
    page_number_bytes: usize,
}

impl HintCodec {
    pub fn new(database_page_count: u32) -> Self {
        let bit_count = u32::BITS - database_page_count.leading_zeros();
        Self {
            page_number_bytes: bit_count.div_ceil(8).max(1) as usize,
        }
    }

    pub(crate) fn measure_hint(self, leaf_count: usize) -> usize {
        2 + usize::from(leaf_count != 1) + leaf_count * self.page_number_bytes
    }

    /// Appends the hints of `source_leaf` to `payloads`. Leaves must come in ascending order.
    pub(crate) fn encode_hints(
        self,
        source_leaf: PageNumber,
        hints: &[Hint],
        payloads: &mut Vec<u8>,
    ) {
        let mut record_start = None;
        for hint in hints {
            let header_bytes = record_start.map_or(RECORD_HEADER_BYTES, |_| 0);
            let block_end = payloads.len().next_multiple_of(BLOCK_PAYLOAD_BYTES);
            if payloads.len() + header_bytes + self.measure_hint(hint.leaves.len()) > block_end {
                payloads.resize(block_end, 0);
                record_start = None;
            }
            let start = *record_start.get_or_insert_with(|| {
                payloads.extend(source_leaf.to_be_bytes().into_iter().chain([0; 2]));
                payloads.len()
            });
            match hint.leaves.len() {
                1 => payloads.extend(hint.fingerprint.0.to_be_bytes()),
                leaf_count => {
                    payloads.extend((hint.fingerprint.0 | HAS_COUNT_FLAG).to_be_bytes());
                    payloads.push(leaf_count as u8);
                }
            }
            for leaf in &hint.leaves {
                payloads.extend(&leaf.to_be_bytes()[4 - self.page_number_bytes..]);
            }
            let length = (payloads.len() - start) as u16;
            payloads[start - 2..start].copy_from_slice(&length.to_be_bytes());
        }
    }

    /// Returns the source leaf of a block's first record.
    pub fn read_first_leaf(payload: &[u8]) -> Option<PageNumber> {
        read_u32(payload, 0)
    }

    /// Returns the hints in one block that belong to `source_leaf` and have one of `fingerprints`, which ascend.
    pub fn find_hints(
        self,
        mut payload: &[u8],
        source_leaf: PageNumber,
        fingerprints: &[Fingerprint],
    ) -> Vec<Hint> {
        let take_u16 =
            |bytes: &mut &[u8]| Some(u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?));
        let mut records = std::iter::from_fn(|| {
            let leaf = read_u32(payload.split_off(..4)?, 0).filter(|leaf| *leaf != 0)?;
            let length = usize::from(take_u16(&mut payload)?);
            Some((leaf, payload.split_off(..length)?))
        });
        let (_, mut record) = records
            .find(|(leaf, _)| *leaf == source_leaf)
            .unwrap_or_default();
        let entries = std::iter::from_fn(|| {
            let field = take_u16(&mut record)?;
            let leaf_count = match field & HAS_COUNT_FLAG {
                0 => 1,
                _ => usize::from(*record.split_off_first()?),
            };
            let leaves = record.split_off(..leaf_count * self.page_number_bytes)?;
            Some((Fingerprint(field & !HAS_COUNT_FLAG), leaves))
        });
        let parse_leaf = |bytes: &[u8]| {
            bytes
                .iter()
                .fold(0, |leaf, byte| leaf << 8 | u32::from(*byte))
        };
        entries
            .filter(|(fingerprint, _)| fingerprints.binary_search(fingerprint).is_ok())
            .map(|(fingerprint, leaves)| Hint {
                fingerprint,
                leaves: leaves
                    .chunks(self.page_number_bytes)
                    .map(parse_leaf)
                    .collect(),
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_round_trip_across_blocks_and_damage_causes_no_panic() {
        let (codec, mut payloads) = (HintCodec::new(100_000), Vec::new());
        let create_hint = |key: u16| Hint {
            fingerprint: Fingerprint(key),
            leaves: Vec::from_iter((0..=u32::from(key % 3)).map(|index| 99_000 + index)),
        };
        let hints = Vec::from_iter((0..700).map(create_hint));
        let fingerprints = Vec::from_iter((0..700).map(Fingerprint));
        (5..50).for_each(|leaf| codec.encode_hints(leaf, &hints, &mut payloads));
        let find_hints = |payloads: &[u8], leaf| -> Vec<_> {
            let blocks = payloads.chunks(BLOCK_PAYLOAD_BYTES);
            (blocks.flat_map(|block| codec.find_hints(block, leaf, &fingerprints))).collect()
        };
        for leaf in 4..=50 {
            let expected = if (5..50).contains(&leaf) {
                &hints[..]
            } else {
                &[]
            };
            assert_eq!(find_hints(&payloads, leaf), expected);
        }
        payloads
            .iter_mut()
            .skip(4)
            .step_by(7)
            .for_each(|byte| *byte ^= 0x81);
        assert_ne!(find_hints(&payloads, 5), hints);
    }
}
