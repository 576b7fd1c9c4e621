//! Chooses, from samples of their leaves, which trees of a layer get sketches and of which columns.

use std::collections::{BTreeMap, HashSet};

use rayon::prelude::*;

use crate::{
    PageNumber,
    btree::{BtreePage, iter_columns},
    key_columns::find_key_columns,
    layout::TreeReader,
    schema::SchemaEntry,
    sketch::{ColumnMask, MAX_TREE_COUNT, PrefixLengths, PrefixSampler, encode_chunk},
};

const SAMPLE_LEAF_COUNT: usize = 64;
/// Larger chunks compress better, and a lookup decodes half of one.
const VALUES_PER_CHUNK: usize = 1536;
/// Conditions often test a flag, a state or a small counter. A column with so few values costs little.
const MAX_SMALL_DOMAIN_LENGTH: usize = 24;
const MIN_ROWS_PER_SMALL_DOMAIN_VALUE: usize = 4;

/// In the order in which trees get the budget.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// A unique index, or one with several rows for a key, as that of a foreign key.
    LookupIndex,
    Table,
    /// Most such indexes order their rows, and are seldom searched for one key.
    OtherIndex,
}

pub(super) struct TreePlan {
    pub root: PageNumber,
    pub leaves: Vec<PageNumber>,
    pub mask: ColumnMask,
    pub leaves_per_chunk: usize,
}

struct TreeSample<'a> {
    entry: &'a SchemaEntry,
    leaves: Vec<PageNumber>,
    pages: Vec<(PageNumber, Vec<u8>)>,
    reader: &'a TreeReader<'a>,
}

impl TreeSample<'_> {
    fn iter_pages(&self) -> impl Iterator<Item = (PageNumber, BtreePage<'_>)> {
        (self.pages.iter()).filter_map(|(number, page)| {
            Some((
                *number,
                BtreePage::parse(*number, page, self.reader.usable_size)?,
            ))
        })
    }

    fn iter_records(&self) -> impl Iterator<Item = &[u8]> {
        (self.iter_pages()).flat_map(|(_, page)| page.iter_cells().map(|cell| cell.local_payload))
    }

    /// Returns the key columns and those with few values, or `None` if the table stores no key.
    fn choose_table_columns(&self, entries: &[SchemaEntry]) -> Option<ColumnMask> {
        let (mut mask, mut domains) = (
            find_key_columns(self.entry, entries),
            Vec::<(HashSet<_>, usize)>::new(),
        );
        let mut has_key = false;
        for (index, column) in self
            .iter_records()
            .flat_map(|record| iter_columns(record).enumerate())
        {
            has_key |= mask.contains(index) && column.serial_type != 0;
            domains.resize_with(domains.len().max(index + 1), Default::default);
            // Only the rows whose leaf holds the column count.
            let (values, row_count) = &mut domains[index];
            *row_count += 1;
            if values.len() <= MAX_SMALL_DOMAIN_LENGTH {
                values.insert((column.serial_type, column.bytes));
            }
        }
        for (index, (values, row_count)) in domains.iter().enumerate() {
            if values.len()
                <= MAX_SMALL_DOMAIN_LENGTH.min(row_count / MIN_ROWS_PER_SMALL_DOMAIN_VALUE)
            {
                mask.insert(index);
            }
        }
        has_key.then_some(mask)
    }

    fn rank_tree(&self) -> Rank {
        let keys = Vec::from_iter(
            self.iter_records()
                .map(|record| iter_columns(record).next()),
        );
        let key_count = keys.chunk_by(|left, right| left == right).count();
        // A key that fills whole leaves is a state, and not a reference to a row.
        let has_groups = 3 * key_count <= 2 * keys.len() && key_count > self.pages.len() / 2;
        match self.entry.is_index {
            true if self.entry.is_unique() || has_groups => Rank::LookupIndex,
            true => Rank::OtherIndex,
            false => Rank::Table,
        }
    }

    /// Returns the plan with its rank and estimated bytes.
    fn plan_tree(
        self,
        entries: &[SchemaEntry],
        prefix_lengths: &PrefixLengths,
    ) -> Option<(Rank, u64, TreePlan)> {
        let mask = match self.entry.is_index {
            true => ColumnMask::ALL,
            false => self.choose_table_columns(entries)?,
        };
        let value_count: usize = self
            .iter_records()
            .map(|record| iter_columns(record).count() + 1)
            .sum();
        let leaves_per_chunk = (VALUES_PER_CHUNK * self.pages.len())
            .div_ceil(value_count.max(1))
            .max(1);
        let pages = Vec::from_iter(self.iter_pages());
        let measure_chunk = |pages: &[_]| {
            encode_chunk(self.reader, pages.iter().copied(), mask, prefix_lengths).len()
        };
        let sample_bytes: usize = pages.chunks(leaves_per_chunk).map(measure_chunk).sum();
        let byte_count = (sample_bytes * self.leaves.len()).checked_div(pages.len())?;
        let (rank, root) = (self.rank_tree(), self.entry.root);
        Some((
            rank,
            byte_count as u64,
            TreePlan {
                root,
                leaves: self.leaves,
                mask,
                leaves_per_chunk,
            },
        ))
    }
}

/// Returns the trees whose sketches fit in about `budget_bytes`, the most useful first, and the
/// prefix lengths. Those are `older_prefix_lengths`, if an older layer has chosen them.
pub(super) fn plan_sketches(
    reader: &TreeReader,
    entries: &[SchemaEntry],
    mut leaves_by_root: BTreeMap<PageNumber, Vec<PageNumber>>,
    older_prefix_lengths: Option<PrefixLengths>,
    mut budget_bytes: u64,
) -> (Vec<TreePlan>, PrefixLengths) {
    let read_sample = |entry| {
        let entry: &SchemaEntry = entry;
        let leaves = leaves_by_root
            .remove(&entry.root)
            .filter(|leaves| !leaves.is_empty())?;
        let sample = leaves
            .iter()
            .step_by(leaves.len().div_ceil(SAMPLE_LEAF_COUNT));
        let pages = sample
            .filter_map(|leaf| Some((*leaf, reader.source.read_page(*leaf).ok()?)))
            .collect();
        Some(TreeSample {
            entry,
            leaves,
            pages,
            reader,
        })
    };
    let samples = Vec::from_iter(entries.iter().filter_map(read_sample));
    let prefix_lengths = older_prefix_lengths.unwrap_or_else(|| {
        let mut sampler = PrefixSampler::default();
        for (tree_index, sample) in samples.iter().enumerate() {
            let index_pages = sample.iter_pages().filter(|(_, page)| !page.is_table());
            index_pages.for_each(|(_, page)| sampler.observe_leaf(tree_index, page));
        }
        sampler.choose_lengths()
    });
    let plan_tree = |sample: TreeSample| sample.plan_tree(entries, &prefix_lengths);
    let mut candidates: Vec<_> = samples.into_par_iter().filter_map(plan_tree).collect();
    candidates.sort_by_key(|(rank, byte_count, _)| (*rank, *byte_count));
    let take_budget = |(_, byte_count, plan)| {
        budget_bytes = budget_bytes.checked_sub(byte_count)?;
        Some(plan)
    };
    let plans = candidates
        .into_iter()
        .filter_map(take_budget)
        .take(MAX_TREE_COUNT)
        .collect();
    (plans, prefix_lengths)
}
