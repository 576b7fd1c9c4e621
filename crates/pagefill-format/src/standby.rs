//! How much of a database its standby may keep. The encoder sizes its hints by this too.

use crate::PageSize;

const BUDGET_PERCENT: u64 = 2;
const MIN_BUDGET_BYTES: u64 = 8 << 20;
/// The page index and the checksum of each page, present or not.
const OVERHEAD_BYTES_PER_PAGE: u64 = 16;

/// Returns the bytes that a standby has for pages and lookup hints.
pub fn get_standby_budget(page_size: PageSize, page_count: u32) -> u64 {
    (page_size.to_byte_count(page_count) * BUDGET_PERCENT / 100)
        .max(MIN_BUDGET_BYTES)
        .saturating_sub(u64::from(page_count) * OVERHEAD_BYTES_PER_PAGE)
}
