//! Builds the lookup hints of a snapshot, as far as they fit in a share of a standby's budget.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;

use super::{
    LayerEncoder,
    index_reader::{IndexLeaf, IndexReader, TableDirectory},
};
use crate::{
    PageNumber, get_standby_budget,
    hint::{Hint, HintCodec, MAX_LEAVES_PER_HINT},
    layout::TreeReader,
    page_index::BLOCK_PAYLOAD_BYTES,
};

/// The hints of a small database are at most this fraction of it.
const DATABASE_BYTES_PER_HINT_BYTE: u64 = 50;
/// The encoder holds the hints in memory, and about ten times the size of a table's row hints.
const MAX_BUDGET_BYTES: u64 = 160 << 20;
const MAX_ROW_HINT_BYTES: usize = 8 << 20;
const LEAVES_PER_BATCH: usize = 1024;

/// In the order in which they get the budget.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    UniqueIndex,
    /// An index with several rows for a key, as that of a foreign key.
    GroupingIndex,
    Rows,
    /// Most such indexes order their rows, and are seldom searched for one key.
    OtherIndex,
}

struct Table<'a> {
    directory: &'a TableDirectory,
    unique_indexes: Vec<IndexReader<'a>>,
    other_indexes: Vec<IndexReader<'a>>,
}

enum Subject<'a> {
    Index(&'a IndexReader<'a>),
    Rows(&'a Table<'a>),
}

/// Where the hints of one leaf come from.
enum HintSource<'a> {
    Index(&'a IndexReader<'a>, &'a IndexLeaf),
    Rows(Vec<Hint>),
}

impl Table<'_> {
    /// Returns what the table can have hints for, each with its rank and estimated bytes.
    fn list_candidates(&self, codec: HintCodec) -> Vec<(Rank, usize, Subject<'_>)> {
        let unique_indexes = self.unique_indexes.iter().map(|index| (index, true));
        let indexes = unique_indexes.chain(self.other_indexes.iter().map(|index| (index, false)));
        let mut candidates = Vec::from_iter(indexes.map(|(index, is_unique)| {
            let key_count = index.estimate_sum(|leaf| index.list_hints(leaf).len());
            let rank = match is_unique {
                true => Rank::UniqueIndex,
                false if 3 * key_count <= 2 * index.estimate_row_count() => Rank::GroupingIndex,
                false => Rank::OtherIndex,
            };
            let measure_hint = |hint: Hint| codec.measure_hint(hint.leaves.len());
            let byte_count = index
                .estimate_sum(|leaf| index.list_hints(leaf).into_iter().map(measure_hint).sum());
            (rank, byte_count, Subject::Index(index))
        }));
        let row_count = self
            .other_indexes
            .iter()
            .map(IndexReader::estimate_row_count)
            .max();
        let row_bytes = row_count.map(|count| count * codec.measure_hint(self.other_indexes.len()));
        let row_bytes = row_bytes.filter(|byte_count| *byte_count <= MAX_ROW_HINT_BYTES);
        candidates
            .extend(row_bytes.map(|byte_count| (Rank::Rows, byte_count, Subject::Rows(self))));
        candidates
    }

    /// Returns, by table leaf, the index leaves that a write of each row may change. A unique key
    /// seldom changes, so its index is left out.
    fn list_row_hints(&self) -> BTreeMap<PageNumber, Vec<Hint>> {
        let key_index = self
            .unique_indexes
            .first()
            .filter(|_| !self.directory.is_key_visible);
        let key_rows = key_index.into_iter().flat_map(IndexReader::list_rows);
        let keys: HashMap<_, _> = key_rows
            .map(|row| ((row.table_leaf, row.row_key), row.index_key))
            .collect();
        let mut entries = Vec::new();
        for row in self.other_indexes.iter().flat_map(IndexReader::list_rows) {
            let key = keys.get(&(row.table_leaf, row.row_key));
            entries.push((row.table_leaf, *key.unwrap_or(&row.row_key), row.index_leaf));
        }
        entries.sort_unstable();
        entries.dedup();
        let mut hints = BTreeMap::<_, Vec<_>>::new();
        let rows = entries.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1));
        // More leaves than indexes belong to several rows that share the first column of their key.
        for row in rows.filter(|row| row.len() <= self.other_indexes.len().min(MAX_LEAVES_PER_HINT))
        {
            hints.entry(row[0].0).or_default().push(Hint {
                fingerprint: row[0].1,
                leaves: row.iter().map(|(.., index_leaf)| *index_leaf).collect(),
            });
        }
        hints
    }
}

impl LayerEncoder {
    /// Returns half of what the skeleton leaves of a standby's budget, and at least a quarter of it.
    fn get_hint_budget(&self) -> u64 {
        let page_count = self.descriptor.database_page_count;
        let standby_bytes = get_standby_budget(self.page_size, page_count);
        let skeleton_bytes = self
            .page_size
            .to_byte_count(self.summary.skeleton_pages.len());
        (standby_bytes.saturating_sub(skeleton_bytes) / 2)
            .max(standby_bytes / 4)
            .min(self.page_size.to_byte_count(page_count) / DATABASE_BYTES_PER_HINT_BYTE)
            .min(MAX_BUDGET_BYTES)
    }

    /// Returns the trees of the indexes of `table_name` that are unique or not, as `is_unique` says.
    fn list_index_trees(&self, table_name: &[u8], is_unique: bool) -> Vec<(PageNumber, usize)> {
        let entries = self
            .layout
            .schema_entries
            .iter()
            .filter(|entry| entry.is_index);
        let entries =
            entries.filter(|entry| entry.table_name == table_name && entry.is_unique == is_unique);
        entries
            .filter_map(|entry| self.layout.find_tree(entry.root))
            .collect()
    }

    /// Returns the payloads of the hint blocks.
    pub(super) fn build_hints(&self) -> Vec<u8> {
        let codec = HintCodec::new(self.descriptor.database_page_count);
        let reader = TreeReader {
            source: &*self.source,
            usable_size: self.layout.usable_size,
        };
        let entries = self
            .layout
            .schema_entries
            .iter()
            .filter(|entry| !entry.is_index);
        let directories = Vec::from_iter(entries.filter_map(|entry| {
            let tree = self.layout.find_tree(entry.root)?;
            let indexes =
                [true, false].map(|is_unique| self.list_index_trees(&entry.name, is_unique));
            (indexes != [[], []]).then(|| (TableDirectory::new(&reader, tree), indexes))
        }));
        let tables = Vec::from_iter(directories.iter().map(|(directory, indexes)| {
            let open_index = |tree: &_| IndexReader::new(&reader, directory, *tree);
            let [unique_indexes, other_indexes] =
                (indexes.each_ref()).map(|trees| trees.iter().filter_map(open_index).collect());
            Table {
                directory,
                unique_indexes,
                other_indexes,
            }
        }));
        let mut candidates =
            Vec::from_iter(tables.iter().flat_map(|table| table.list_candidates(codec)));
        candidates.sort_by_key(|(rank, byte_count, _)| (*rank, *byte_count));

        let (mut budget_bytes, mut sources) = (self.get_hint_budget() as usize, BTreeMap::new());
        for (_, byte_count, subject) in candidates {
            let Some(remainder) = budget_bytes.checked_sub(byte_count) else {
                continue;
            };
            budget_bytes = remainder;
            match subject {
                Subject::Index(index) => sources.extend(
                    (index.leaves.iter())
                        .map(|leaf| (leaf.page_number, HintSource::Index(index, leaf))),
                ),
                Subject::Rows(table) => sources.extend(
                    (table.list_row_hints().into_iter())
                        .map(|(leaf, hints)| (leaf, HintSource::Rows(hints))),
                ),
            }
        }
        let mut payloads = Vec::new();
        for batch in Vec::from_iter(sources).chunks(LEAVES_PER_BATCH) {
            let list_hints = |(_, source): &(_, HintSource)| match source {
                HintSource::Index(index, leaf) => index.list_hints(leaf),
                HintSource::Rows(hints) => hints.clone(),
            };
            let hints: Vec<_> = batch.par_iter().map(list_hints).collect();
            for ((leaf, _), hints) in batch.iter().zip(hints) {
                codec.encode_hints(*leaf, &hints, &mut payloads);
            }
        }
        payloads.resize(payloads.len().next_multiple_of(BLOCK_PAYLOAD_BYTES), 0);
        payloads
    }
}
