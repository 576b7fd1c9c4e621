//! The pointer maps of a database with `auto_vacuum`, which name the parent of every other page.

use crate::{
    PageNumber,
    btree::{DatabaseHeader, read_u32},
};

const ENTRY_BYTES: usize = 5;
const FREE_PAGE_TYPE: u8 = 2;
const LOCK_BYTE_OFFSET: usize = 1 << 30;

#[derive(Clone, Copy, Debug)]
pub struct PointerMaps {
    /// The distance between two maps.
    period: u32,
    lock_byte_page: PageNumber,
}

impl PointerMaps {
    /// Returns `None` for a database without `auto_vacuum`.
    pub fn new(header: &DatabaseHeader) -> Option<Self> {
        header.has_pointer_maps.then(|| Self {
            period: (header.usable_size / ENTRY_BYTES) as u32 + 1,
            lock_byte_page: (LOCK_BYTE_OFFSET / header.page_size.get()) as u32 + 1,
        })
    }

    /// Returns the map that describes a page. That of a map is the map itself.
    pub fn find_map(self, page_number: PageNumber) -> PageNumber {
        let map = page_number.saturating_sub(2) / self.period * self.period + 2;
        map + u32::from(map == self.lock_byte_page)
    }

    pub fn iter_maps(self, page_count: u32) -> impl Iterator<Item = PageNumber> {
        let pages = (2..=page_count).step_by(self.period as usize);
        pages.map(move |page_number| self.find_map(page_number))
    }

    /// Returns the page that points to `page_number` according to `map_page`, or `None` if it is free.
    pub fn read_parent(self, map_page: &[u8], page_number: PageNumber) -> Option<PageNumber> {
        let index = page_number.checked_sub(self.find_map(page_number) + 1)?;
        let offset = ENTRY_BYTES * index as usize;
        read_u32(map_page, offset + 1).filter(|_| map_page[offset] != FREE_PAGE_TYPE)
    }
}
