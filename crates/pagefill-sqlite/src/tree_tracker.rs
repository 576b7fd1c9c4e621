//! Works out, from the pages that a connection has read, where in its B-tree the next page is.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use pagefill_format::{
    PageNumber,
    btree::{BtreePage, Cell, Column, MAX_TREE_HEIGHT, iter_columns, list_siblings},
};

use crate::full_text::is_first_full_text_leaf;

/// More than SQLite's page cache holds, so the parent of any page that it asks for is still known.
const MAX_NODE_COUNT: usize = 1024;
const MAX_RECENT_NODE_COUNT: usize = 16;
const RECENT_LEAVES_PER_TREE: usize = 2;

/// An interior page that the connection has read.
pub(crate) struct Node {
    pub page_number: PageNumber,
    pub children: Vec<PageNumber>,
    pub location: Option<Location>,
    page: Vec<u8>,
}

/// A page's position among the children of its parent.
#[derive(Clone)]
pub(crate) struct Location {
    pub parent: Arc<Node>,
    pub child_index: usize,
}

impl Node {
    pub fn parse(&self) -> Option<BtreePage<'_>> {
        BtreePage::parse(self.page_number, &self.page, self.page.len())
    }
}

impl Location {
    /// Returns this location, and then that of each ancestor below the root.
    pub fn iter_ancestry(&self) -> impl Iterator<Item = &Location> {
        std::iter::successors(Some(self), |location| location.parent.location.as_ref())
    }

    /// Returns the interior cell after the page if `cell_offset` is 0, and that before it if it is 1.
    pub fn find_divider(&self, cell_offset: usize) -> Option<Cell<'_>> {
        self.iter_ancestry().find_map(|location| {
            (location.parent.parse()?).get_cell(location.child_index.checked_sub(cell_offset)?)
        })
    }

    pub fn list_siblings(&self) -> Vec<PageNumber> {
        list_siblings(&self.parent.children, self.child_index)
    }

    pub fn get_root(&self) -> PageNumber {
        self.iter_ancestry()
            .last()
            .unwrap_or(self)
            .parent
            .page_number
    }

    /// Returns the pages from the root down to the parent.
    pub fn list_path(&self) -> Vec<PageNumber> {
        let mut path: Vec<_> = self
            .iter_ancestry()
            .map(|location| location.parent.page_number)
            .collect();
        path.reverse();
        path
    }
}

#[derive(Default)]
pub(crate) struct TreeTracker {
    /// Most recently used first.
    nodes: VecDeque<Arc<Node>>,
    /// By root page, the leaves that were read last.
    recent_leaves: BTreeMap<PageNumber, VecDeque<(PageNumber, Vec<u8>)>>,
    /// By root page, an opaque record from the leaf of that table that was read last.
    sample_records: HashMap<PageNumber, Vec<u8>>,
    full_text_roots: BTreeSet<PageNumber>,
}

/// Returns the first records of a table page, as far as they are those of a virtual table's
/// storage: a NULL for the rowid, a blob, and at most one integer.
pub(crate) fn iter_opaque_records(page: BtreePage<'_>) -> impl Iterator<Item = &[u8]> {
    let is_opaque = |cell: &Cell| {
        let mut columns = iter_columns(cell.local_payload).enumerate();
        let is_expected = |(index, column): (usize, Column)| {
            column.is_blob_or_null() || (index == 2 && column.to_integer().is_some())
        };
        cell.first_overflow_page.is_none() && columns.all(is_expected)
    };
    page.iter_cells()
        .take_while(is_opaque)
        .map(|cell| cell.local_payload)
}

impl TreeTracker {
    pub fn get_sample_record(&self, location: &Location) -> Option<&[u8]> {
        self.sample_records
            .get(&location.get_root())
            .map(Vec::as_slice)
    }

    pub fn is_in_full_text_index(&self, location: &Location) -> bool {
        self.full_text_roots.contains(&location.get_root())
    }

    pub fn locate(&mut self, page_number: PageNumber) -> Option<Location> {
        let node_index = self
            .nodes
            .iter()
            .position(|node| node.children.contains(&page_number))?;
        let parent = self.nodes.remove(node_index)?;
        self.nodes.push_front(parent.clone());
        Some(Location {
            child_index: parent
                .children
                .iter()
                .position(|child| *child == page_number)?,
            parent,
        })
    }

    /// `page` is the usable part of a true page.
    pub fn observe_page(
        &mut self,
        page_number: PageNumber,
        page: &[u8],
        location: Option<Location>,
    ) {
        let Some(parsed) = BtreePage::parse(page_number, page, page.len()) else {
            return;
        };
        if !parsed.is_interior() {
            let root = location.as_ref().map_or(page_number, Location::get_root);
            let leaves = self.recent_leaves.entry(root).or_default();
            leaves.truncate(RECENT_LEAVES_PER_TREE - 1);
            leaves.push_front((page_number, page.to_vec()));
        }
        if let Some(location) = location
            .as_ref()
            .filter(|_| parsed.is_table() && !parsed.is_interior())
        {
            let (root, records) = (location.get_root(), iter_opaque_records(parsed));
            let is_full_text =
                self.full_text_roots.contains(&root) || is_first_full_text_leaf(parsed);
            // The short rows of a full-text index are not segment pages. Elsewhere every rowid must fit.
            let record = match is_full_text {
                true => records.max_by_key(|record| record.len()),
                false => records.min_by_key(|record| record.len()),
            };
            if let Some(record) = record {
                self.sample_records.insert(root, record.to_vec());
                self.full_text_roots.extend(is_full_text.then_some(root));
            }
        }
        // The depth limit is SQLite's own, and keeps a cyclic tree from making a long chain.
        if parsed.is_interior()
            && location
                .as_ref()
                .is_none_or(|location| location.iter_ancestry().count() < MAX_TREE_HEIGHT)
        {
            self.nodes.truncate(MAX_NODE_COUNT - 1);
            self.nodes.push_front(Arc::new(Node {
                page_number,
                children: parsed.list_children(),
                location,
                page: page.to_vec(),
            }));
        }
    }

    /// Returns the recent leaves of every tree but that of `location`.
    fn iter_other_leaves(&self, location: &Location) -> impl Iterator<Item = BtreePage<'_>> {
        let root = location.get_root();
        let trees = self
            .recent_leaves
            .iter()
            .filter(move |(other, _)| ![1, root].contains(other));
        let leaves = trees.flat_map(|(_, leaves)| leaves);
        leaves.filter_map(|(page_number, page)| BtreePage::parse(*page_number, page, page.len()))
    }

    /// Returns the rowids that recently read index entries point to: the rows that may be looked up next.
    pub fn iter_indexed_rowids<'a>(&'a self, location: &'a Location) -> impl Iterator<Item = i64> {
        // An entry that is a divider is in an interior page.
        let interior_pages = self
            .nodes
            .iter()
            .take(MAX_RECENT_NODE_COUNT)
            .filter_map(|node| node.parse());
        (self.iter_other_leaves(location).chain(interior_pages))
            .filter(|page| !page.is_table())
            .flat_map(BtreePage::iter_cells)
            .filter_map(|cell| iter_columns(cell.local_payload).last()?.to_integer())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outermost_page_has_both_siblings_on_one_side() {
        let list_siblings = |children: &[PageNumber], child_index| {
            let parent = Arc::new(Node {
                page_number: 2,
                children: children.to_vec(),
                location: None,
                page: Vec::new(),
            });
            Location {
                parent,
                child_index,
            }
            .list_siblings()
        };
        let children = [10, 11, 12, 13];
        assert_eq!(list_siblings(&children, 0), [11, 12]);
        assert_eq!(list_siblings(&children, 2), [11, 13]);
        assert_eq!(list_siblings(&children, 3), [11, 12]);
        assert_eq!(list_siblings(&children[..2], 1), [10]);
    }
}
