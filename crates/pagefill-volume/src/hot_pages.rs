//! Passes an owner's hot set to its standby.

use pagefill_format::{PageNumber, Txid};

use crate::{PageBatch, Volume, peer::MAX_BATCH_BYTES};

impl Volume {
    pub fn record_hot_pages(&self, pages: impl IntoIterator<Item = PageNumber>) {
        self.hot_set.lock().record_pages(pages);
    }

    /// Like `record_hot_pages`, for the pages that a transaction has read here. It also counts them.
    pub fn record_page_reads(&self, pages: &[PageNumber]) {
        self.hot_set.lock().record_reads(pages);
    }

    pub fn list_hot_pages(&self) -> Vec<PageNumber> {
        Vec::from_iter(self.hot_set.lock().list_recent_pages())
    }

    /// Makes later batches cover all recent pages, for a new standby.
    pub fn reset_hot_page_reports(&self) {
        let mut hot_set = self.hot_set.lock();
        hot_set.unreported = hot_set.list_recent_pages();
        hot_set.initial = hot_set.unreported.clone();
        hot_set.sent.clear();
    }

    pub fn has_unreported_hot_pages(&self) -> bool {
        !self.hot_set.lock().unreported.is_empty()
    }

    pub async fn wait_for_unreported_hot_pages(&self) {
        let report_due = self.hot_set.lock().report_due.clone();
        while !self.has_unreported_hot_pages() {
            report_due.notified().await;
        }
    }

    /// Returns some of the hot pages that no earlier batch held, and whether some of those
    /// from the last `reset_hot_page_reports` are still due. It reads the disk.
    pub fn take_hot_page_batch(&self) -> (PageBatch, bool) {
        self.record_hot_siblings();
        let ((new_pages, reused_pages), has_more) = {
            let (state, max_count) = (self.state.read(), MAX_BATCH_BYTES / self.page_size.get());
            let is_changed = |page| state.find_version(page, Txid::MAX).is_some();
            let mut hot_set = self.hot_set.lock();
            let pages = hot_set.take_unreported(max_count, is_changed).into_iter();
            let pages = pages.partition(|page| hot_set.sent.insert(*page));
            (pages, !hot_set.initial.is_empty())
        };
        let mut batch = self.read_page_batch(new_pages);
        batch.add_page_numbers(reused_pages);
        (batch, has_more)
    }

    /// Adds the pages to the hot set, and installs each absent one that is provably the base version here.
    pub fn accept_hot_pages(&self, batch: PageBatch) {
        {
            let mut hot_set = self.hot_set.lock();
            hot_set.record_pages(batch.iter_page_numbers());
            hot_set.unreported.clear();
        }
        self.stage_page_batch(batch);
    }
}
