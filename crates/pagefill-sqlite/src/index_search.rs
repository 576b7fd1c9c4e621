//! Recognizes a scan that only a placeholder causes.
//!
//! When a write does not find the entry to delete in an index on an expression or a virtual column,
//! SQLite searches the whole index for it. That follows a placeholder for the index leaf, which lacks
//! the entry, and one for the row, whose key is in no leaf.

use std::collections::BTreeSet;

use pagefill_format::PageNumber;

use crate::tree_tracker::Location;

/// A seek or a balance at the start of an index reads only the children before this one.
const FIRST_SCANNED_CHILD_INDEX: usize = 3;

#[derive(Default)]
pub(crate) struct IndexSearchDetector {
    searched_roots: BTreeSet<PageNumber>,
    /// The parent and child index of the last read.
    last_read: (PageNumber, usize),
}

impl IndexSearchDetector {
    /// Returns whether the page is in an index that this pass has begun to search from its start.
    /// `has_placeholder` says whether the pass has read one before.
    pub fn observe_read(&mut self, location: &Location, has_placeholder: bool) -> bool {
        if location
            .parent
            .parse()
            .is_none_or(|parent| parent.is_table())
        {
            return false;
        }
        let (root, parent) = (location.get_root(), location.parent.page_number);
        let last_read = std::mem::replace(&mut self.last_read, (parent, location.child_index));
        if location.child_index == FIRST_SCANNED_CHILD_INDEX
            && last_read == (parent, FIRST_SCANNED_CHILD_INDEX - 1)
            && (location.iter_ancestry().skip(1)).all(|ancestor| ancestor.child_index == 0)
            && has_placeholder
        {
            self.searched_roots.insert(root);
        }
        self.searched_roots.contains(&root)
    }
}
