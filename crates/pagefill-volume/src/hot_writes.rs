//! Adds to the hot set what the next write of a hot key needs, beyond what the last one read: the
//! pages that it created, and the siblings with which SQLite splits or merges its leaves.

use pagefill_format::{
    PageNumber, PageSource,
    btree::{BtreePage, list_siblings},
};

use crate::Volume;

impl Volume {
    /// Records the `pages` of a commit. `parents` are the interior pages that it may have read.
    pub fn record_hot_write(
        &self,
        pages: impl Iterator<Item = PageNumber> + Clone,
        parents: &[PageNumber],
    ) {
        self.hot_set.lock().record_write(pages, parents);
    }

    /// Records the siblings of the newly written pages. It reads the disk, so no commit waits for it.
    pub(crate) fn record_hot_siblings(&self) {
        let writes = std::mem::take(&mut self.hot_set.lock().new_writes);
        for parent in writes.parents {
            let page = self.read_page(parent).unwrap_or_default();
            let children = BtreePage::parse(parent, &page, page.len())
                .map_or_else(Vec::new, |page| page.list_children());
            let indexes =
                (0..children.len()).filter(|index| writes.pages.contains(children[*index]));
            let siblings =
                Vec::from_iter(indexes.flat_map(|index| list_siblings(&children, index)));
            self.record_hot_pages(siblings);
        }
    }
}
