//! Builds the lookup hints of a snapshot, for as many indexes as fit in a share of a standby's budget.

use rayon::prelude::*;
use roaring::RoaringBitmap;

use super::LayerEncoder;
use crate::{
    PageNumber,
    btree::{BtreePage, Cell, Column, iter_columns},
    get_standby_budget,
    hint::{Fingerprint, Hint, HintCodec, MAX_ROWS_PER_KEY},
    layout::TreeReader,
    page_index::BLOCK_PAYLOAD_BYTES,
};

/// The hints of a small database are at most this fraction of it.
const DATABASE_BYTES_PER_HINT_BYTE: u64 = 50;
/// The encoder holds the hints in memory.
const MAX_BUDGET_BYTES: u64 = 160 << 20;
const SAMPLE_LEAF_COUNT: usize = 16;
/// How many of an index's last columns may be the first column of its table's key.
const MAX_KEY_COLUMN_COUNT: usize = 4;
const MAX_KEY_BYTES: usize = 48;
const LEAVES_PER_BATCH: usize = 1024;

/// A rowid, or the first column of a primary key.
type RowKey = (i64, Box<[u8]>);

fn to_row_key(column: Column) -> RowKey {
    let (integer, bytes) = column.get_sort_key();
    (integer, bytes[..bytes.len().min(MAX_KEY_BYTES)].into())
}

fn read_row_key(page: &BtreePage, cell: Cell) -> RowKey {
    match page.is_table() {
        true => (cell.rowid, Box::default()),
        false => (iter_columns(cell.local_payload).next())
            .map(to_row_key)
            .unwrap_or_default(),
    }
}

/// Returns the leaves of a tree in key order, each with `read_divider` of the interior cell after it.
fn list_leaves<T>(
    reader: &TreeReader,
    (root, height): (PageNumber, usize),
    read_divider: impl Fn(&BtreePage, Cell) -> T,
) -> Vec<(PageNumber, Option<T>)> {
    let mut visited = RoaringBitmap::from([root]);
    (0..height).fold(vec![(root, None)], |level, _| {
        let mut children = Vec::new();
        for (page_number, last_divider) in level {
            reader.with_page(page_number, |page| {
                let dividers = page
                    .iter_cells()
                    .map(|cell| Some(read_divider(&page, cell)));
                let pairs = page
                    .list_children()
                    .into_iter()
                    .zip(dividers.chain([last_divider]));
                children.extend(pairs.filter(|(child, _)| visited.insert(*child)));
            });
        }
        children
    })
}

/// Finds the leaf of a row by the dividers of its table.
struct TableDirectory {
    leaves: Vec<(PageNumber, Option<RowKey>)>,
    is_descending: bool,
}

impl TableDirectory {
    fn new(reader: &TreeReader, tree: (PageNumber, usize)) -> Self {
        let leaves = list_leaves(reader, tree, read_row_key);
        Self {
            is_descending: matches!(&leaves[..], [first, .., last, _] if first.1 > last.1),
            leaves,
        }
    }

    fn find_leaf(&self, key: &RowKey) -> Option<PageNumber> {
        let precedes = |divider: &RowKey| divider != key && (divider < key) != self.is_descending;
        let index =
            (self.leaves).partition_point(|(_, divider)| divider.as_ref().is_some_and(precedes));
        self.leaves.get(index).map(|(leaf, _)| *leaf)
    }
}

/// A leaf of an index, and the record of the interior cell after it.
type IndexLeaf = (PageNumber, Option<Vec<u8>>);

struct IndexReader<'a> {
    reader: &'a TreeReader<'a>,
    table: &'a TableDirectory,
    /// The position of the table's key in an entry, counted from its end.
    key_position: usize,
}

impl IndexReader<'_> {
    /// Calls `read` with the columns of each entry of `leaf`.
    fn with_entries<T: Default>(
        &self,
        leaf: &IndexLeaf,
        read: impl FnOnce(&[Vec<Column>]) -> T,
    ) -> T {
        let read_page = |page: BtreePage| {
            let records = page.iter_cells().map(|cell| cell.local_payload);
            let records = records.chain(leaf.1.as_deref());
            read(&Vec::from_iter(
                records.map(|record| iter_columns(record).collect()),
            ))
        };
        self.reader.with_page(leaf.0, read_page).unwrap_or_default()
    }

    fn find_row(&self, entry: &[Column]) -> Option<(RowKey, PageNumber)> {
        let key = to_row_key(*entry.iter().nth_back(self.key_position)?);
        self.table.find_leaf(&key).map(|leaf| (key, leaf))
    }

    /// Returns whether the first entry of `leaf` leads to its row. It does not under an unknown
    /// collation, or with the wrong `key_position`.
    fn locates_rows(&self, leaf: &IndexLeaf) -> bool {
        let row = self.with_entries(leaf, |entries| self.find_row(entries.first()?));
        row.is_some_and(|(key, table_leaf)| {
            let has_row = |page: BtreePage| {
                page.iter_cells()
                    .any(|cell| read_row_key(&page, cell) == key)
            };
            self.reader.with_page(table_leaf, has_row) == Some(true)
        })
    }

    /// Groups `entries` by one column, and those of a group that is too large by the next.
    fn add_hints(&self, entries: &[Vec<Column>], column_index: usize, hints: &mut Vec<Hint>) {
        for group in
            entries.chunk_by(|left, right| left.get(column_index) == right.get(column_index))
        {
            if column_index + 1 >= group[0].len() {
                continue;
            }
            if group.len() > MAX_ROWS_PER_KEY {
                self.add_hints(group, column_index + 1, hints);
                continue;
            }
            let rows = group.iter().filter_map(|entry| self.find_row(entry));
            let mut table_leaves = Vec::from_iter(rows.map(|(_, leaf)| leaf));
            table_leaves.sort_unstable();
            table_leaves.dedup();
            hints.push(Hint {
                fingerprint: Fingerprint::from_column(group[0][column_index]),
                table_leaves,
            });
        }
    }

    fn list_hints(&self, leaf: &IndexLeaf) -> Vec<Hint> {
        let mut hints = Vec::new();
        self.with_entries(leaf, |entries| self.add_hints(entries, 0, &mut hints));
        hints
    }
}

struct Candidate<'a> {
    index: IndexReader<'a>,
    leaves: Vec<IndexLeaf>,
    is_unique: bool,
    estimated_bytes: u64,
}

impl<'a> Candidate<'a> {
    /// Returns `None` if a sample of the index does not lead to its rows.
    fn new(
        reader: &'a TreeReader,
        table: &'a TableDirectory,
        tree: (PageNumber, usize),
        is_unique: bool,
        codec: HintCodec,
    ) -> Option<Self> {
        let leaves = list_leaves(reader, tree, |_, cell| cell.local_payload.to_vec());
        let sample = Vec::from_iter(leaves.iter().step_by(leaves.len() / SAMPLE_LEAF_COUNT + 1));
        let create_reader = |key_position| IndexReader {
            reader,
            table,
            key_position,
        };
        let index = (0..MAX_KEY_COLUMN_COUNT).map(create_reader).find(|index| {
            2 * sample
                .iter()
                .filter(|leaf| index.locates_rows(leaf))
                .count()
                > sample.len()
        })?;
        let hints = sample.iter().flat_map(|leaf| index.list_hints(leaf));
        let sample_bytes: usize = hints.map(|hint| codec.measure_hint(&hint)).sum();
        Some(Self {
            estimated_bytes: (sample_bytes * leaves.len() / sample.len()) as u64,
            index,
            leaves,
            is_unique,
        })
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

    /// Returns the payloads of the hint blocks. Unique indexes have priority, and then small ones.
    pub(super) fn build_hints(&self) -> Vec<u8> {
        let page_count = self.descriptor.database_page_count;
        let (codec, mut budget_bytes) = (HintCodec::new(page_count), self.get_hint_budget());
        let reader = TreeReader {
            source: &*self.source,
            usable_size: self.layout.usable_size,
        };
        // A tree of one page is in the trailer.
        let trees = self.layout.schema_entries.iter().filter_map(|entry| {
            let tree = self
                .layout
                .trees
                .iter()
                .find(|(root, _)| *root == entry.root)?;
            Some((entry, *tree))
        });
        let (indexes, mut tables): (Vec<_>, Vec<_>) = trees.partition(|(entry, _)| entry.is_index);
        tables.retain(|(table, _)| {
            indexes
                .iter()
                .any(|(index, _)| index.table_name == table.name)
        });
        let tables = Vec::from_iter(
            (tables.iter()).map(|(entry, tree)| (&entry.name, TableDirectory::new(&reader, *tree))),
        );
        let mut candidates = Vec::from_iter(indexes.iter().filter_map(|(entry, tree)| {
            let (_, table) = tables.iter().find(|(name, _)| **name == entry.table_name)?;
            Candidate::new(&reader, table, *tree, entry.is_unique, codec)
        }));
        candidates.sort_by_key(|candidate| (!candidate.is_unique, candidate.estimated_bytes));
        let mut leaves = Vec::new();
        for candidate in &candidates {
            if let Some(remainder) = budget_bytes.checked_sub(candidate.estimated_bytes) {
                budget_bytes = remainder;
                leaves.extend(candidate.leaves.iter().map(|leaf| (leaf, &candidate.index)));
            }
        }
        leaves.sort_by_key(|(leaf, _)| leaf.0);
        let mut payloads = Vec::new();
        for batch in leaves.chunks(LEAVES_PER_BATCH) {
            let hints: Vec<_> = batch
                .par_iter()
                .map(|(leaf, index)| index.list_hints(leaf))
                .collect();
            for ((leaf, _), hints) in batch.iter().zip(hints) {
                codec.encode_hints(leaf.0, &hints, &mut payloads);
            }
        }
        payloads.resize(payloads.len().next_multiple_of(BLOCK_PAYLOAD_BYTES), 0);
        payloads
    }
}
