//! Index-driven prefetch: when a table leaf is missing, fetches the rows of the neighbouring index entries.

use pagefill_format::{PageNumber, PageSource, btree::BtreePage};
use pagefill_volume::Volume;

use crate::tree_tracker::TreeTracker;

const MAX_TREE_HEIGHT: usize = 20;
const NEIGHBOUR_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct IndexPrefetch {
    tracker: TreeTracker,
}

/// Returns the first absent page on the path to `rowid`.
fn find_missing_page(volume: &Volume, root: PageNumber, rowid: i64) -> Option<PageNumber> {
    let mut page_number = root;
    for _ in 0..MAX_TREE_HEIGHT {
        let Ok(page) = volume.read_page(page_number) else {
            return Some(page_number);
        };
        let page = BtreePage::parse(page_number, &page, page.len())?;
        let child_index = page
            .iter_cells()
            .take_while(|cell| cell.rowid < rowid)
            .count();
        page_number = *page.list_children().get(child_index)?;
    }
    None
}

impl IndexPrefetch {
    pub fn observe_page(&mut self, page_number: PageNumber, page: &[u8]) {
        let location = self.tracker.locate(page_number);
        self.tracker.observe_page(page_number, page, location);
    }

    pub fn list_related_pages(
        &mut self,
        volume: &Volume,
        page_number: PageNumber,
    ) -> Vec<PageNumber> {
        let Some(location) = self.tracker.locate(page_number) else {
            return Vec::new();
        };
        if !location
            .parent
            .parse()
            .is_some_and(|parent| parent.is_table())
        {
            return Vec::new();
        }
        let root = location.list_path()[0];
        let pages: Vec<_> = self
            .tracker
            .iter_indexed_rowids()
            .filter_map(|rowid| find_missing_page(volume, root, rowid))
            .collect();
        let Some(index) = pages.iter().position(|page| *page == page_number) else {
            return Vec::new();
        };
        pages[index.saturating_sub(NEIGHBOUR_COUNT)..pages.len().min(index + NEIGHBOUR_COUNT)]
            .to_vec()
    }
}
