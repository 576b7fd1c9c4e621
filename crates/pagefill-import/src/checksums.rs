//! The checksum that proves a copy equal to its source, and the page checksums of SQLite's checksum VFS.

use std::os::unix::fs::FileExt;

use anyhow::Result;
use crc_fast::{CrcAlgorithm, Digest};
use pagefill_format::btree::{DATABASE_HEADER_BYTES, DatabaseHeader};
use pagefill_format::page_checksum::{has_page_checksums, set_page_checksum};
use pagefill_format::{PageNumber, PageSize};
use pagefill_scratch::VerifiedFile;

/// Receives the pages of a database.
pub trait PageSink {
    /// Added pages are zeros. A change of `page_size` discards all pages first.
    fn resize(&mut self, page_size: PageSize, page_count: u32) -> Result<()>;
    fn write_page(&mut self, page_number: PageNumber, page: &[u8]) -> Result<()>;
}

#[derive(Default)]
pub struct PageChecksums {
    page_size: Option<PageSize>,
    checksums: Vec<[u8; 8]>,
}

fn compute_page_checksum(page: &[u8]) -> [u8; 8] {
    crc_fast::crc64_nvme(page).to_be_bytes()
}

impl PageSink for PageChecksums {
    fn resize(&mut self, page_size: PageSize, page_count: u32) -> Result<()> {
        if self.page_size.replace(page_size) != Some(page_size) {
            self.checksums.clear();
        }
        let zero_page_checksum = compute_page_checksum(&vec![0; page_size.get()]);
        self.checksums
            .resize(page_count as usize, zero_page_checksum);
        Ok(())
    }

    fn write_page(&mut self, page_number: PageNumber, page: &[u8]) -> Result<()> {
        self.checksums[page_number as usize - 1] = compute_page_checksum(page);
        Ok(())
    }
}

impl PageChecksums {
    /// Returns the checksum of all pages but `excluded_pages`, as 16 hex digits.
    pub fn combine_checksums(&self, excluded_pages: &[PageNumber]) -> String {
        let mut checksums = self.checksums.clone();
        for page_number in excluded_pages {
            if let Some(checksum) = checksums.get_mut(*page_number as usize - 1) {
                *checksum = [0; 8];
            }
        }
        // With the pages' own polynomial, two changes could cancel each other.
        let mut digest = Digest::new(CrcAlgorithm::Crc64Xz);
        digest.update(checksums.as_flattened());
        format!("{:016x}", digest.finalize())
    }
}

/// Recomputes the checksums of SQLite's checksum VFS, if the database `file` has them. A
/// connection without that VFS has written to it.
pub fn update_page_checksums(file: &VerifiedFile) -> Result<()> {
    let mut header = [0; DATABASE_HEADER_BYTES];
    if file.get_length() == 0 {
        return Ok(());
    }
    file.read_exact_at(&mut header, 0)?;
    let mut page = vec![0; DatabaseHeader::parse(&header)?.page_size.get()];
    file.read_exact_at(&mut page, 0)?;
    if has_page_checksums(&page) {
        for offset in (0..file.get_length()).step_by(page.len()) {
            file.read_exact_at(&mut page, offset)?;
            set_page_checksum(&mut page);
            file.write_all_at(&page, offset)?;
        }
    }
    Ok(())
}
