//! Reads an index together with the table leaves to which its entries point.

use rayon::prelude::*;
use roaring::RoaringBitmap;

use crate::{
    PageNumber,
    btree::{BtreePage, Cell, Column, iter_columns},
    hint::{Fingerprint, Hint, MAX_LEAVES_PER_HINT},
    layout::TreeReader,
};

const SAMPLE_LEAF_COUNT: usize = 16;
/// How many of an index's last columns may be the first column of its table's key.
const MAX_KEY_COLUMN_COUNT: usize = 4;
const MAX_KEY_BYTES: usize = 48;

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
pub(super) struct TableDirectory {
    leaves: Vec<(PageNumber, Option<RowKey>)>,
    is_descending: bool,
    /// Whether statements name a row by the key of its tree, and not by that of an index.
    pub is_key_visible: bool,
}

impl TableDirectory {
    pub fn new(reader: &TreeReader, tree: (PageNumber, usize)) -> Self {
        let leaves = list_leaves(reader, tree, read_row_key);
        // An `INTEGER PRIMARY KEY` is stored as NULL, and is nearly always the first column.
        let has_visible_key = |page: BtreePage| {
            let column = page
                .get_cell(0)
                .and_then(|cell| iter_columns(cell.local_payload).next());
            !page.is_table() || column.is_some_and(|column| column.serial_type == 0)
        };
        Self {
            is_key_visible: (leaves.first())
                .and_then(|(leaf, _)| reader.with_page(*leaf, has_visible_key))
                == Some(true),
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

pub(super) struct IndexLeaf {
    pub page_number: PageNumber,
    /// The record of the interior cell after the leaf.
    divider: Option<Vec<u8>>,
    /// Its index among the leaves, in key order.
    leaf_index: usize,
}

/// One entry of an index.
pub(super) struct IndexedRow {
    pub table_leaf: PageNumber,
    /// Those of the row's key in its table, and of the entry's first column.
    pub row_key: Fingerprint,
    pub index_key: Fingerprint,
    pub index_leaf: PageNumber,
}

pub(super) struct IndexReader<'a> {
    pub leaves: Vec<IndexLeaf>,
    reader: &'a TreeReader<'a>,
    table: &'a TableDirectory,
    /// The position of the table's key in an entry, counted from its end.
    key_position: usize,
}

impl<'a> IndexReader<'a> {
    /// Returns `None` if a sample of the index does not lead to its rows.
    pub fn new(
        reader: &'a TreeReader,
        table: &'a TableDirectory,
        tree: (PageNumber, usize),
    ) -> Option<Self> {
        let leaves = list_leaves(reader, tree, |_, cell| cell.local_payload.to_vec());
        let create_leaf = |(leaf_index, (page_number, divider))| IndexLeaf {
            page_number,
            divider,
            leaf_index,
        };
        let mut index = Self {
            leaves: leaves.into_iter().enumerate().map(create_leaf).collect(),
            reader,
            table,
            key_position: 0,
        };
        while 2 * index.estimate_sum(|leaf| index.locates_rows(leaf).into()) <= index.leaves.len() {
            index.key_position =
                Some(index.key_position + 1).filter(|position| *position < MAX_KEY_COLUMN_COUNT)?;
        }
        Some(index)
    }

    /// Extrapolates the sum of `measure` over all leaves from a sample.
    pub fn estimate_sum(&self, measure: impl Fn(&IndexLeaf) -> usize) -> usize {
        let sample = (self.leaves.iter()).step_by(self.leaves.len() / SAMPLE_LEAF_COUNT + 1);
        let sample_count = sample.len().max(1);
        sample.map(measure).sum::<usize>() * self.leaves.len() / sample_count
    }

    pub fn estimate_row_count(&self) -> usize {
        self.estimate_sum(|leaf| self.with_entries(leaf, |entries| entries.len()))
    }

    pub fn list_rows(&self) -> Vec<IndexedRow> {
        let list_leaf_rows = |leaf: &IndexLeaf| {
            let read_entry = |entry: &Vec<Column>| {
                Some(IndexedRow {
                    table_leaf: self.find_row(entry)?.1,
                    row_key: Fingerprint::from_column(*entry.iter().nth_back(self.key_position)?),
                    index_key: Fingerprint::from_column(*entry.first()?),
                    index_leaf: leaf.page_number,
                })
            };
            self.with_entries(leaf, |entries| {
                Vec::from_iter(entries.iter().filter_map(read_entry))
            })
        };
        self.leaves
            .par_iter()
            .flat_map_iter(list_leaf_rows)
            .collect()
    }

    /// Calls `read` with the columns of each entry of `leaf`.
    fn with_entries<T: Default>(
        &self,
        leaf: &IndexLeaf,
        read: impl FnOnce(&[Vec<Column>]) -> T,
    ) -> T {
        let read_page = |page: BtreePage| {
            let records = page.iter_cells().map(|cell| cell.local_payload);
            let records = records.chain(leaf.divider.as_deref());
            read(&Vec::from_iter(
                records.map(|record| iter_columns(record).collect()),
            ))
        };
        self.reader
            .with_page(leaf.page_number, read_page)
            .unwrap_or_default()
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

    /// Counts the leaves next to `leaf` in which every entry starts with `prefix`, up to `MAX_LEAVES_PER_HINT` on each side.
    fn count_covered_leaves(&self, leaf: &IndexLeaf, prefix: &[Column]) -> usize {
        let has_prefix = |leaf: &&IndexLeaf| {
            let columns = iter_columns(leaf.divider.as_deref().unwrap_or_default());
            columns.take(prefix.len()).eq(prefix.iter().copied())
        };
        // A leaf is covered if the dividers on both of its sides have the prefix.
        let count_leaves = |leaves: &mut dyn Iterator<Item = &IndexLeaf>| {
            let dividers = leaves.take(MAX_LEAVES_PER_HINT).take_while(has_prefix);
            dividers.count().saturating_sub(1)
        };
        let (earlier_leaves, later_leaves) = self.leaves.split_at(leaf.leaf_index);
        count_leaves(&mut earlier_leaves.iter().rev()) + count_leaves(&mut later_leaves.iter())
    }

    /// Groups `entries` by one column, and those of a group that is too large by the next. A group's
    /// size includes its rows in other leaves: a small leaf holds few rows even of a constant column.
    fn add_hints(
        &self,
        leaf: &IndexLeaf,
        leaf_row_count: usize,
        entries: &[Vec<Column>],
        column_index: usize,
        hints: &mut Vec<Hint>,
    ) {
        for group in
            entries.chunk_by(|left, right| left.get(column_index) == right.get(column_index))
        {
            if column_index + 1 >= group[0].len() {
                continue;
            }
            let covered_count = self.count_covered_leaves(leaf, &group[0][..=column_index]);
            if group.len() + covered_count * leaf_row_count > MAX_LEAVES_PER_HINT {
                self.add_hints(leaf, leaf_row_count, group, column_index + 1, hints);
                continue;
            }
            let rows = group.iter().filter_map(|entry| self.find_row(entry));
            let mut leaves = Vec::from_iter(rows.map(|(_, leaf)| leaf));
            leaves.sort_unstable();
            leaves.dedup();
            hints.push(Hint {
                fingerprint: Fingerprint::from_column(group[0][column_index]),
                leaves,
            });
        }
    }

    pub fn list_hints(&self, leaf: &IndexLeaf) -> Vec<Hint> {
        let mut hints = Vec::new();
        self.with_entries(leaf, |entries| {
            self.add_hints(leaf, entries.len(), entries, 0, &mut hints)
        });
        hints
    }
}
