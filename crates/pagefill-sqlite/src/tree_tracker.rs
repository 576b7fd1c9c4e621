//! Works out, from the pages that a connection has read, where in its B-tree the next page is.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use pagefill_format::{
    PageNumber,
    btree::{BtreePage, Cell, iter_columns},
};

/// More than SQLite's page cache holds, so the parent of any page that it asks for is still known.
const MAX_NODE_COUNT: usize = 1024;
const MAX_RECENT_INDEX_PAGE_COUNT: usize = 4;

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

    /// Returns the two pages with which SQLite balances this one: its neighbours, or the nearest two.
    pub fn list_siblings(&self) -> Vec<PageNumber> {
        let children = &self.parent.children;
        let start = (self.child_index.saturating_sub(1)).min(children.len().saturating_sub(3));
        (start..children.len().min(start + 3))
            .filter(|index| *index != self.child_index)
            .map(|index| children[index])
            .collect()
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
    recent_index_pages: VecDeque<(PageNumber, Vec<u8>)>,
    /// By root page, an opaque record from the leaf of that table that was read last.
    sample_records: HashMap<PageNumber, Vec<u8>>,
}

/// Returns the longest record of a table page, if it holds blobs and NULLs only.
fn find_opaque_record(page: BtreePage<'_>) -> Option<&[u8]> {
    let is_opaque = |cell: &Cell| {
        let mut columns = iter_columns(cell.local_payload);
        cell.first_overflow_page.is_none() && columns.all(|column| column.is_blob_or_null())
    };
    let cells = page.iter_cells().take_while(is_opaque);
    cells
        .map(|cell| cell.local_payload)
        .max_by_key(|record| record.len())
}

impl TreeTracker {
    pub fn get_sample_record(&self, location: &Location) -> Option<&[u8]> {
        self.sample_records
            .get(&location.get_root())
            .map(Vec::as_slice)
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
        if !parsed.is_table() {
            self.recent_index_pages
                .truncate(MAX_RECENT_INDEX_PAGE_COUNT - 1);
            self.recent_index_pages
                .push_front((page_number, page.to_vec()));
        }
        if let Some(location) = location
            .as_ref()
            .filter(|_| parsed.is_table() && !parsed.is_interior())
            && let Some(record) = find_opaque_record(parsed)
        {
            self.sample_records
                .insert(location.get_root(), record.to_vec());
        }
        // The depth limit is SQLite's own, and keeps a cyclic tree from making a long chain.
        if parsed.is_interior()
            && location
                .as_ref()
                .is_none_or(|location| location.iter_ancestry().count() < 20)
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

    /// Returns the rowids that recently read index entries point to: the rows that may be looked up next.
    pub fn iter_indexed_rowids(&self) -> impl Iterator<Item = i64> {
        let pages = self
            .recent_index_pages
            .iter()
            .filter_map(|(page_number, page)| BtreePage::parse(*page_number, page, page.len()));
        pages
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
