//! Base versions that are in memory and not in the file: a write queue, and a cache while writes fail.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagefill_format::PageNumber;
use roaring::RoaringBitmap;

use crate::memory::Charge;

pub(crate) struct StagedPages {
    /// Each with its sequence number of insertion.
    pages: BTreeMap<PageNumber, (u64, Bytes)>,
    insertion_count: u64,
    pub charge: Charge,
}

impl StagedPages {
    pub fn new(charge: Charge) -> Self {
        Self {
            pages: BTreeMap::new(),
            insertion_count: 0,
            charge,
        }
    }

    fn update_charge(&mut self) {
        let page_bytes = (self.pages.first_key_value()).map_or(0, |(_, (_, page))| page.len());
        (self.charge).set_bytes((page_bytes * self.pages.len()) as u64);
    }

    pub fn get_page(&self, page_number: PageNumber) -> Option<&Bytes> {
        self.pages.get(&page_number).map(|(_, page)| page)
    }

    pub fn iter_from(&self, start: PageNumber) -> impl Iterator<Item = (PageNumber, &Bytes)> {
        (self.pages.range(start..)).map(|(page_number, (_, page))| (*page_number, page))
    }

    pub fn insert_pages(&mut self, pages: impl IntoIterator<Item = (PageNumber, Bytes)>) {
        for (page_number, page) in pages {
            self.insertion_count += 1;
            self.pages.insert(page_number, (self.insertion_count, page));
        }
        self.update_charge();
    }

    pub fn remove_pages(&mut self, page_numbers: &RoaringBitmap) {
        if page_numbers.len() > self.pages.len() as u64 {
            (self.pages).retain(|page_number, _| !page_numbers.contains(*page_number));
        } else {
            (page_numbers.iter()).for_each(|page_number| _ = self.pages.remove(&page_number));
        }
        self.update_charge();
    }

    /// Removes the pages after `page_count`.
    pub fn truncate(&mut self, page_count: u32) {
        self.pages.split_off(&(page_count + 1));
        self.update_charge();
    }

    pub fn remove_older_half(&mut self) {
        let mut numbers = Vec::from_iter(self.pages.values().map(|(number, _)| *number));
        if let Some(last_index) = numbers.len().checked_sub(1) {
            let median = *numbers.select_nth_unstable(last_index / 2).1;
            self.pages.retain(|_, (number, _)| *number > median);
            self.update_charge();
        }
    }
}
