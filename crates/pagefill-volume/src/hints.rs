//! The lookup hints of the base's snapshot.

use pagefill_format::{PageNumber, hint::Fingerprint};
use roaring::RoaringBitmap;

use crate::Volume;

impl Volume {
    pub fn has_lookup_hints(&self) -> bool {
        self.state.read().base.stack.layers[0].has_local_hints()
    }

    /// Returns the table leaves to which the keys with `fingerprints`, which ascend, pointed from
    /// `index_leaf` in the snapshot.
    pub fn find_hinted_leaves(
        &self,
        index_leaf: PageNumber,
        fingerprints: &[Fingerprint],
    ) -> Vec<PageNumber> {
        let hints = self.get_base_stack().layers[0].find_hints(index_leaf, fingerprints);
        hints
            .into_iter()
            .flat_map(|hint| hint.table_leaves)
            .collect()
    }

    /// Returns `leaves` and their parents in the snapshot, as far as they need a fetch.
    pub fn list_hinted_fetches(
        &self,
        leaves: impl IntoIterator<Item = PageNumber>,
    ) -> Vec<PageNumber> {
        let snapshot = self.get_base_stack().layers[0].clone();
        let add_parent = |leaf| {
            let parent = (snapshot.locate_page(leaf))
                .and_then(|frame| snapshot.find_subtree_root(frame.start));
            parent.into_iter().chain([leaf])
        };
        let pages = RoaringBitmap::from_iter(leaves.into_iter().flat_map(add_parent));
        let state = self.state.read();
        pages
            .iter()
            .filter(|page| state.needs_fetch(*page))
            .collect()
    }
}
