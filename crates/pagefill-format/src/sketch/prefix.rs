//! How much of a long string a sketch keeps.
//!
//! That depends only on the string's length, so a key is cut alike in every tree that holds it, and
//! the cut copies still compare equal.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::btree::{BtreePage, iter_columns};

/// Shorter strings are mostly names from a small set, which the schema may mention too.
const MIN_CUT_LENGTH: usize = 16;
/// Longer strings share the entry of this length.
const MAX_LISTED_LENGTH: usize = 255;
/// For a length that no sampled key has.
const DEFAULT_PREFIX_LENGTH: usize = 24;
const MAX_PREFIX_LENGTH: usize = 128;
/// One pair of neighbouring keys in this many may have equal prefixes.
const KEYS_PER_COLLISION: usize = 1000;
/// With fewer sampled pairs than this, a prefix gets `SMALL_SAMPLE_MARGIN` more bytes.
const MIN_PAIR_COUNT: usize = 256;
const SMALL_SAMPLE_MARGIN: usize = 2;

/// By the length of a string, the length of its prefix, or 0 for the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixLengths(Vec<u8>);

impl PrefixLengths {
    pub fn get_prefix_length(&self, length: usize) -> usize {
        match self.0.get(length.min(MAX_LISTED_LENGTH)) {
            _ if length < MIN_CUT_LENGTH => length,
            None | Some(0) => DEFAULT_PREFIX_LENGTH.min(length),
            Some(prefix_length) => usize::from(*prefix_length).min(length),
        }
    }
}

#[derive(Default)]
struct ColumnSample {
    lengths: BTreeSet<usize>,
    /// For each pair of neighbouring keys that first differ in this column, the bytes that tell them apart.
    distinguishing_lengths: Vec<usize>,
}

/// Chooses prefixes that tell apart nearly all neighbours in sampled index leaves.
#[derive(Default)]
pub(crate) struct PrefixSampler(BTreeMap<(usize, usize), ColumnSample>);

impl PrefixSampler {
    pub fn observe_leaf(&mut self, tree_index: usize, leaf: BtreePage) {
        let records = Vec::from_iter(leaf.iter_cells().map(|cell| cell.local_payload));
        for pair in records.windows(2) {
            let mut columns = iter_columns(pair[0]).zip(iter_columns(pair[1])).enumerate();
            let Some((column_index, (left, right))) =
                columns.find(|(_, (left, right))| left != right)
            else {
                continue;
            };
            if right.bytes.len() >= MIN_CUT_LENGTH {
                let sample = self.0.entry((tree_index, column_index)).or_default();
                sample
                    .lengths
                    .insert(right.bytes.len().min(MAX_LISTED_LENGTH));
                (sample.distinguishing_lengths)
                    .push(count_shared_bytes(left.bytes, right.bytes) + 1);
            }
        }
    }

    pub fn choose_lengths(self) -> PrefixLengths {
        let mut prefix_lengths = Vec::new();
        for ColumnSample {
            lengths,
            distinguishing_lengths: mut pairs,
        } in self.0.into_values()
        {
            pairs.sort_unstable();
            let margin = if pairs.len() < MIN_PAIR_COUNT {
                SMALL_SAMPLE_MARGIN
            } else {
                0
            };
            let prefix_length = pairs[pairs.len() - 1 - pairs.len() / KEYS_PER_COLLISION] + margin;
            for length in lengths {
                prefix_lengths.resize(prefix_lengths.len().max(length + 1), 0);
                prefix_lengths[length] =
                    prefix_lengths[length].max(prefix_length.min(MAX_PREFIX_LENGTH) as u8);
            }
        }
        PrefixLengths(prefix_lengths)
    }
}

pub(super) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}
