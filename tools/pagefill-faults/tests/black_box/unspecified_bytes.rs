//! Finds the bytes of a database file whose values depend on the state of SQLite's page cache.
//!
//! SQLite neither writes a page that it frees nor clears a page that it reuses. So two runs of the
//! same statements can differ in freelist leaves, past the last entry of a freelist trunk, past the
//! payload of an overflow page, and in the unallocated region of a B-tree page, and nowhere else.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use anyhow::Result;
use pagefill_faults::audit::open_immutable;

const FIRST_TRUNK_OFFSET: u64 = 32;
const FILE_HEADER_SIZE: u64 = 100;

pub struct UnspecifiedBytes {
    /// Disjoint ranges in ascending order.
    ranges: Vec<Range<u64>>,
}

impl UnspecifiedBytes {
    pub fn find_in_file(path: &Path) -> Result<Self> {
        let (file, connection) = (File::open(path)?, open_immutable(path)?);
        let read_integer = |offset: u64, size: usize| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes[8 - size..], offset)
                .map(|()| u64::from_be_bytes(bytes))
        };
        let page_size =
            u64::from(connection.query_row("PRAGMA page_size", [], |row| row.get::<_, u32>(0))?);
        let mut ranges = Vec::new();
        let mut trunk_page = read_integer(FIRST_TRUNK_OFFSET, 4)?;
        while trunk_page != 0 {
            let start = (trunk_page - 1) * page_size;
            let leaf_count = read_integer(start + 4, 4)?;
            for index in 0..leaf_count {
                let leaf_page = read_integer(start + 8 + 4 * index, 4)?;
                ranges.push((leaf_page - 1) * page_size..leaf_page * page_size);
            }
            ranges.push(start + 8 + 4 * leaf_count..start + page_size);
            trunk_page = read_integer(start, 4)?;
        }
        let mut statement =
            connection.prepare("SELECT pageno, pagetype, ncell, payload FROM dbstat")?;
        for row in statement.query_map([], |row| <(u32, String, u32, u32)>::try_from(row))? {
            let (page_number, page_type, cell_count, payload_size) = row?;
            let start = u64::from(page_number - 1) * page_size;
            ranges.push(if page_type == "overflow" {
                start + 4 + u64::from(payload_size)..start + page_size
            } else {
                let header_start = if page_number == 1 {
                    FILE_HEADER_SIZE
                } else {
                    start
                };
                let header_size = if page_type == "leaf" { 8 } else { 12 };
                // The offset 65536 is stored as 0.
                let content_offset = (read_integer(header_start + 5, 2)? + 65535) % 65536 + 1;
                header_start + header_size + 2 * u64::from(cell_count)..start + content_offset
            });
        }
        ranges.retain(|range| !range.is_empty());
        ranges.sort_by_key(|range| range.start);
        Ok(Self { ranges })
    }

    /// Zeroes the unspecified bytes in `block`, which starts at `offset` of the file.
    pub fn mask_block(&self, offset: u64, block: &mut [u8]) {
        let end = offset + block.len() as u64;
        let first_index = self.ranges.partition_point(|range| range.end <= offset);
        for range in self.ranges[first_index..]
            .iter()
            .take_while(|range| range.start < end)
        {
            block[(range.start.max(offset) - offset) as usize
                ..(range.end.min(end) - offset) as usize]
                .fill(0);
        }
    }
}
