use std::{collections::VecDeque, sync::Arc};

use pagefill_format::PageNumber;
use roaring::{MultiOps, RoaringBitmap};
use tokio::sync::Notify;

use crate::{PageProfile, selection::Selection};

const GENERATION_COUNT: usize = 4;
/// Bounds the work of one search for siblings, and the memory of a volume without a standby.
const MAX_NEW_WRITE_PAGE_COUNT: u64 = 256;

/// Written pages whose siblings are not in the hot set yet, and interior pages that may be their parents.
#[derive(Default)]
pub(crate) struct NewWrites {
    pub pages: RoaringBitmap,
    pub parents: RoaringBitmap,
}

/// The pages that the profile selects, and in the remaining room the recently used ones, which are
/// approximated by generations of equal size.
#[derive(Default)]
pub(crate) struct HotSet {
    pub capacity: u64,
    pub profile: PageProfile,
    /// The reads that `profile` has counted since its selection.
    pub new_read_count: u64,
    /// The part of `capacity` that the selection leaves.
    recent_capacity: u64,
    current: RoaringBitmap,
    current_length: u64,
    older: VecDeque<RoaringBitmap>,
    /// Pages that entered the current generation and were not yet reported to the standby.
    pub unreported: RoaringBitmap,
    /// The pages that were hot when the standby was named, and that no batch has taken yet.
    pub initial: RoaringBitmap,
    /// Reported pages that have stayed in the set, so that the standby has their contents.
    pub sent: RoaringBitmap,
    /// Notified when pages become unreported.
    pub report_due: Arc<Notify>,
    /// Unreported pages that wait for a checkpoint, as a commit has changed them.
    deferred: RoaringBitmap,
    /// Unreported pages that have waited once.
    resumed: RoaringBitmap,
    /// The pages of the current generation that have been in `new_writes`.
    written: RoaringBitmap,
    pub new_writes: NewWrites,
}

impl HotSet {
    pub fn set_capacity(&mut self, capacity: u64) {
        self.capacity = capacity;
        self.recent_capacity = capacity - self.profile.selection.count_pages(capacity);
        let max_older_length = self.recent_capacity.saturating_sub(self.current_length);
        let mut length = 0;
        self.older.retain(|pages| {
            length += pages.len();
            // Each generation is rounded up.
            length <= max_older_length + GENERATION_COUNT as u64
        });
        if self.current_length > self.recent_capacity {
            self.current
                .remove_smallest(self.current_length - self.recent_capacity);
            self.current_length = self.recent_capacity;
        }
    }

    pub fn list_selected_groups(&self) -> Vec<RoaringBitmap> {
        self.profile.selection.list_groups(self.capacity)
    }

    pub fn set_selection(&mut self, selection: Selection) {
        self.profile.selection = selection;
        self.set_capacity(self.capacity);
    }

    /// Counts the `pages` that a transaction has read, and makes them recent.
    pub fn record_reads(&mut self, pages: &[PageNumber]) {
        for page_number in pages {
            (self.profile.frequencies).record_read(*page_number, self.capacity);
        }
        self.new_read_count += pages.len() as u64;
        self.record_pages(pages.iter().copied());
    }

    pub fn record_pages(&mut self, pages: impl IntoIterator<Item = PageNumber>) {
        if self.capacity == 0 {
            return;
        }
        for page_number in pages {
            if !self.current.insert(page_number) {
                continue;
            }
            self.unreported.insert(page_number);
            self.current_length += 1;
            if self.current_length * GENERATION_COUNT as u64 >= self.recent_capacity {
                self.older.truncate(GENERATION_COUNT - 2);
                self.older.push_front(std::mem::take(&mut self.current));
                self.current_length = 0;
                self.written.clear();
                self.sent &= self.list_pages();
            }
        }
        self.notify_reporter();
    }

    /// Records the `pages` of a commit. `parents` are the interior pages that it may have read.
    pub fn record_write(
        &mut self,
        pages: impl Iterator<Item = PageNumber> + Clone,
        parents: &[PageNumber],
    ) {
        if self.capacity > 0
            && self.new_writes.pages.len() + self.new_writes.parents.len()
                < MAX_NEW_WRITE_PAGE_COUNT
        {
            let new_pages =
                RoaringBitmap::from_iter(pages.clone().filter(|page| self.written.insert(*page)));
            if !new_pages.is_empty() {
                // A report is due even if a read has made the pages hot already.
                self.unreported |= &new_pages;
                self.new_writes.pages |= new_pages;
                self.new_writes.parents.extend(parents);
            }
        }
        self.record_pages(pages);
    }

    /// Removes up to `max_count` unreported pages, and returns those that need not wait for a checkpoint.
    ///
    /// A changed page reaches the standby with its commit. Until then it would fetch the old version.
    pub fn take_unreported(
        &mut self,
        max_count: usize,
        is_changed: impl Fn(PageNumber) -> bool,
    ) -> Vec<PageNumber> {
        // The initial pages go first, since a busy tenant adds others faster than they are reported.
        self.initial &= &self.unreported;
        let later_pages = (self.unreported.iter()).filter(|page| !self.initial.contains(*page));
        let mut pages = Vec::from_iter(self.initial.iter().chain(later_pages).take(max_count));
        let taken = RoaringBitmap::from_iter(&pages);
        self.unreported -= &taken;
        self.initial -= taken;
        pages.retain(|page| {
            let is_ready = self.resumed.remove(*page) || !is_changed(*page);
            self.deferred.extend((!is_ready).then_some(*page));
            is_ready
        });
        pages
    }

    pub fn resume_deferred_pages(&mut self) {
        self.unreported |= &self.deferred;
        self.resumed |= std::mem::take(&mut self.deferred);
        self.notify_reporter();
    }

    fn notify_reporter(&self) {
        if !self.unreported.is_empty() {
            self.report_due.notify_one();
        }
    }

    /// Returns the size that the set has once its current generation is full.
    pub fn get_reserved_length(&self) -> u64 {
        let missing_count = (GENERATION_COUNT - 1 - self.older.len()) as u64;
        self.capacity - self.recent_capacity * missing_count / GENERATION_COUNT as u64
    }

    pub fn list_pages(&self) -> RoaringBitmap {
        self.list_recent_pages() | self.list_selected_groups().union()
    }

    pub fn list_recent_pages(&self) -> RoaringBitmap {
        self.older.iter().chain([&self.current]).union()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initial_pages_are_reported_before_later_ones() {
        let mut hot_set = HotSet::default();
        hot_set.set_capacity(1000);
        hot_set.record_pages(100..104);
        hot_set.initial = hot_set.unreported.clone();
        hot_set.record_pages(1..50);
        assert_eq!(hot_set.take_unreported(3, |_| false), [100, 101, 102]);
        assert_eq!(hot_set.take_unreported(3, |_| false), [103, 1, 2]);
        assert!(hot_set.initial.is_empty());
    }

    #[test]
    fn hot_set_keeps_reused_pages_within_capacity() {
        let mut hot_set = HotSet::default();
        hot_set.set_capacity(100);
        (2..1000).for_each(|page_number| hot_set.record_pages([1, page_number]));
        let pages = hot_set.list_pages();
        assert!(
            pages.len() <= 100 && pages.contains(1) && pages.contains(999) && !pages.contains(500)
        );
    }
}
