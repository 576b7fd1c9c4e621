//! Approximate counts of how often each page is read, in about two bytes a page.

use pagefill_format::PageNumber;
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

const LEVEL_COUNT: usize = 8;
const MIN_TRACKED_PAGE_COUNT: u64 = 4 << 10;
/// Bounds the memory at about 512 KiB.
const MAX_TRACKED_PAGE_COUNT: u64 = 256 << 10;
/// All counts are halved after this many reads for each page that can be tracked.
const READS_PER_AGING: u64 = 16;

/// A page of level `n` has been read about `2^n` times. Each read promotes it with probability `2^-n`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PageFrequencies {
    pub levels: [RoaringBitmap; LEVEL_COUNT],
    /// The reads since the counts were last halved.
    recent_read_count: u64,
    /// The pages that entered level 0 since the size was last checked.
    #[serde(skip)]
    new_page_count: u64,
}

impl PageFrequencies {
    /// Counts a read. `cache_page_count` is the size of the cache whose contents the counts decide.
    pub fn record_read(&mut self, page_number: PageNumber, cache_page_count: u64) {
        match (self.levels.iter()).position(|pages| pages.contains(page_number)) {
            None => self.new_page_count += u64::from(self.levels[0].insert(page_number)),
            Some(level) if level + 1 < LEVEL_COUNT && fastrand::u32(..1 << level) == 0 => {
                self.levels[level].remove(page_number);
                self.levels[level + 1].insert(page_number);
            }
            Some(_) => {}
        }
        let max_page_count =
            (4 * cache_page_count).clamp(MIN_TRACKED_PAGE_COUNT, MAX_TRACKED_PAGE_COUNT);
        self.recent_read_count += 1;
        if self.recent_read_count >= READS_PER_AGING * max_page_count {
            self.halve_counts();
        }
        if self.new_page_count >= max_page_count / 8 {
            self.new_page_count = 0;
            self.limit_size(max_page_count);
        }
    }

    fn halve_counts(&mut self) {
        self.levels[0].clear();
        self.levels.rotate_left(1);
        self.recent_read_count = 0;
    }

    /// Forgets a random half of the pages that were read once, or else halves every count.
    fn limit_size(&mut self, max_page_count: u64) {
        let page_count: u64 = self.levels.iter().map(RoaringBitmap::len).sum();
        if page_count <= max_page_count {
            return;
        }
        match self.levels[0].len() > max_page_count / 4 {
            true => self.levels[0] = self.levels[0].iter().filter(|_| fastrand::bool()).collect(),
            false => self.halve_counts(),
        }
    }

    /// Returns the estimated number of reads of `pages`.
    pub fn count_reads(&self, pages: &RoaringBitmap) -> u64 {
        let levels = self.levels.iter().enumerate();
        (levels.map(|(level, level_pages)| level_pages.intersection_len(pages) << level)).sum()
    }

    /// Returns the pages that were read more than once.
    pub fn list_reused_pages(&self) -> RoaringBitmap {
        self.levels[1..].iter().union()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_reads_neither_displace_a_frequent_page_nor_exceed_the_size_limit() {
        let mut frequencies = PageFrequencies::default();
        (0..100).for_each(|_| frequencies.record_read(1, 0));
        (2..50_000).for_each(|page_number| frequencies.record_read(page_number, 0));
        assert_eq!(frequencies.list_reused_pages(), RoaringBitmap::from([1]));
        assert!(frequencies.levels[0].len() <= MIN_TRACKED_PAGE_COUNT * 9 / 8);
    }

    #[test]
    fn page_that_is_no_longer_read_is_forgotten() {
        let mut frequencies = PageFrequencies::default();
        (0..1000).for_each(|_| frequencies.record_read(1, 0));
        let read_count = LEVEL_COUNT as u64 * READS_PER_AGING * MIN_TRACKED_PAGE_COUNT;
        (0..read_count).for_each(|_| frequencies.record_read(2, 0));
        assert_eq!(frequencies.count_reads(&RoaringBitmap::from([1])), 0);
    }
}
