//! The lookup hints of the base's snapshot.

use pagefill_format::{
    PageNumber, PageSource,
    btree::{BtreePage, list_siblings},
    hint::Fingerprint,
};
use roaring::RoaringBitmap;

use crate::Volume;

impl Volume {
    pub fn has_lookup_hints(&self) -> bool {
        self.state.read().base.stack.layers[0].has_local_hints()
    }

    /// Returns the leaves that the snapshot's hints name for the keys of `leaf` with `fingerprints`, which ascend.
    pub fn find_hinted_leaves(
        &self,
        leaf: PageNumber,
        fingerprints: &[Fingerprint],
    ) -> Vec<PageNumber> {
        let hints = self.get_base_stack().layers[0].find_hints(leaf, fingerprints);
        hints.into_iter().flat_map(|hint| hint.leaves).collect()
    }

    fn find_snapshot_parent(&self, leaf: PageNumber) -> Option<PageNumber> {
        let snapshot = &self.get_base_stack().layers[0];
        snapshot.find_subtree_root(snapshot.locate_page(leaf)?.start)
    }

    /// Returns the siblings of a leaf, if its parent in the snapshot is local and still has it.
    pub fn find_siblings(&self, leaf: PageNumber) -> Option<Vec<PageNumber>> {
        let parent = self.find_snapshot_parent(leaf)?;
        let page = self.read_page(parent).ok()?;
        let children = BtreePage::parse(parent, &page, page.len())?.list_children();
        Some(list_siblings(
            &children,
            children.iter().position(|child| *child == leaf)?,
        ))
    }

    /// Returns `leaves` and their parents in the snapshot, as far as they need a fetch.
    pub fn list_hinted_fetches(
        &self,
        leaves: impl IntoIterator<Item = PageNumber>,
    ) -> Vec<PageNumber> {
        let add_parent = |leaf| self.find_snapshot_parent(leaf).into_iter().chain([leaf]);
        let pages = RoaringBitmap::from_iter(leaves.into_iter().flat_map(add_parent));
        let state = self.state.read();
        pages
            .iter()
            .filter(|page| state.needs_fetch(*page))
            .collect()
    }
}
