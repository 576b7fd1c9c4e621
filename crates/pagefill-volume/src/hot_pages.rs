//! Passes hot pages from an owner to its standby, which saves a store request for each.

use bytes::Bytes;
use pagefill_format::{HistoryMark, PageNumber, Txid};
use serde::{Deserialize, Serialize};

use crate::Volume;

const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HotPage {
    page_number: PageNumber,
    /// The page did not change between this txid and the batch's.
    unchanged_since: Txid,
    /// Empty if the sender does not have the page.
    contents: Bytes,
}

/// Recently used pages, as they were at one durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotPageBatch {
    mark: HistoryMark,
    pages: Vec<HotPage>,
}

impl Volume {
    pub fn record_hot_pages(&self, pages: impl IntoIterator<Item = PageNumber>) {
        self.hot_set.lock().record_pages(pages);
    }

    /// Makes later batches cover the whole hot set, for a new standby.
    pub fn reset_hot_page_reports(&self) {
        let mut hot_set = self.hot_set.lock();
        hot_set.unreported = hot_set.list_pages();
    }

    pub fn has_unreported_hot_pages(&self) -> bool {
        !self.hot_set.lock().unreported.is_empty()
    }

    /// Returns some of the hot pages that no earlier batch held. It reads the disk.
    pub fn take_hot_page_batch(&self) -> HotPageBatch {
        let page_numbers = {
            let (state, max_count) = (self.state.read(), MAX_BATCH_BYTES / self.page_size.get());
            let is_changed = |page| state.find_version(page, Txid::MAX).is_some();
            self.hot_set.lock().take_unreported(max_count, is_changed)
        };
        // The lock keeps checkpoints out, so every page is read at the same base.
        let _file = self.file_lock.lock();
        let (base, base_revision) = {
            let state = self.state.read();
            (state.base.clone(), state.base_revision)
        };
        let read_page = |page_number: PageNumber| {
            let (mut page, state) = (vec![0; self.page_size.get()], self.state.read());
            let is_exact = state.base_revision == base_revision
                && state.find_version(page_number, Txid::MAX).is_none();
            let is_read = is_exact
                && matches!(
                    self.read_local_page(state, page_number, base.mark.txid, &mut page),
                    Ok(Some(_))
                );
            let unchanged_since = base
                .stack
                .find_layer(page_number)
                .map_or(Txid::MAX, |layer| layer.get_id().last_txid);
            HotPage {
                page_number,
                unchanged_since,
                contents: if is_read { page.into() } else { Bytes::new() },
            }
        };
        HotPageBatch {
            mark: base.mark,
            pages: page_numbers.into_iter().map(read_page).collect(),
        }
    }

    /// Adds the pages to the hot set, and installs each absent one that is provably the base version here.
    pub fn accept_hot_pages(&self, batch: HotPageBatch) {
        {
            let mut hot_set = self.hot_set.lock();
            hot_set.record_pages(batch.pages.iter().map(|page| page.page_number));
            hot_set.unreported.clear();
        }
        if !self.log.lock_head().state.descends_from(batch.mark) {
            return;
        }
        let mut state = self.state.write();
        let base = state.base.clone();
        for HotPage {
            page_number,
            unchanged_since,
            contents,
        } in batch.pages
        {
            // Whichever of the two bases is later, its layers show that the page has not changed since the other.
            let is_same_version = |id: &pagefill_format::LayerId| {
                unchanged_since <= base.mark.txid && id.last_txid <= batch.mark.txid
            };
            let layer_id = base
                .stack
                .find_layer(page_number)
                .map(|layer| layer.get_id())
                .filter(is_same_version);
            if contents.len() == self.page_size.get()
                && layer_id.is_some_and(|id| state.accepts_page(id, page_number))
            {
                state.staged.insert_pages([(page_number, contents)]);
            }
        }
        drop(state);
        self.announce_staged_pages();
    }
}
