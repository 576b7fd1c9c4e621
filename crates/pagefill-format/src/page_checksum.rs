//! The checksum that SQLite's checksum VFS (`cksumvfs`) keeps in the last bytes of each page.

const RESERVED_BYTE_COUNT_OFFSET: usize = 20;
const CHECKSUM_BYTES: usize = 8;

/// Returns whether the database of `first_page` reserves exactly the bytes of a checksum.
pub fn has_checksum_trailer(first_page: &[u8]) -> bool {
    usize::from(first_page[RESERVED_BYTE_COUNT_OFFSET]) == CHECKSUM_BYTES
}

/// Returns whether the database of `first_page` also uses those bytes.
pub fn has_page_checksums(first_page: &[u8]) -> bool {
    has_checksum_trailer(first_page) && !first_page.ends_with(&[0; CHECKSUM_BYTES])
}

pub fn set_page_checksum(page: &mut [u8]) {
    let (contents, trailer) = page.split_at_mut(page.len() - CHECKSUM_BYTES);
    let (mut first_sum, mut second_sum) = (0u32, 0u32);
    for [first, second] in contents.as_chunks().0.as_chunks().0 {
        first_sum = (first_sum.wrapping_add(u32::from_le_bytes(*first))).wrapping_add(second_sum);
        second_sum = (second_sum.wrapping_add(u32::from_le_bytes(*second))).wrapping_add(first_sum);
    }
    trailer.copy_from_slice([first_sum, second_sum].map(u32::to_le_bytes).as_flattened());
}
