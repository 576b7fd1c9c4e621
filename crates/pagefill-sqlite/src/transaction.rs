//! A snapshot and the uncommitted writes over it, addressed by byte offset as SQLite addresses a file.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_format::{
    PageNumber, PageSize,
    page_checksum::{has_page_checksums, set_page_checksum},
};
use pagefill_volume::{Snapshot, Volume, WrittenPages};

use crate::FileError;

/// The header's write and read versions, which are 2 in a database last used in WAL mode.
const FILE_FORMAT_VERSIONS: std::ops::Range<usize> = 18..20;

pub(crate) struct Transaction {
    pub snapshot: Arc<Snapshot>,
    pub page_count: u32,
    pub written_pages: WrittenPages,
    page_size: PageSize,
    /// Whether the database has the page checksums of SQLite's checksum VFS. `None` until the first write.
    has_page_checksums: Option<bool>,
}

impl Transaction {
    pub fn begin(volume: &Arc<Volume>) -> Self {
        Self::begin_on(volume, volume.begin_snapshot().into())
    }

    pub fn begin_on(volume: &Volume, snapshot: Arc<Snapshot>) -> Self {
        Self {
            page_count: snapshot.page_count,
            snapshot,
            written_pages: WrittenPages::default(),
            page_size: volume.page_size,
            has_page_checksums: None,
        }
    }

    /// Fills `buffer` from a page that the transaction wrote, or else from `read_page`.
    /// Returns false when `offset` is past the end.
    pub fn read(
        &self,
        offset: u64,
        buffer: &mut [u8],
        read_page: impl FnOnce(&Snapshot, PageNumber, &mut [u8]) -> Result<(), FileError>,
    ) -> Result<bool, FileError> {
        if offset >= self.get_length() {
            return Ok(false);
        }
        let page_size = self.page_size.get();
        let (page_number, start) = (
            (offset / page_size as u64) as PageNumber + 1,
            offset as usize % page_size,
        );
        let fill_page = |page: &mut [u8]| {
            match self.written_pages.read_page(page_number, page)? {
                true => {}
                false if page_number > self.snapshot.page_count => page.fill(0),
                false => read_page(&self.snapshot, page_number, page)?,
            }
            if page_number == 1 && page[FILE_FORMAT_VERSIONS] == [2, 2] {
                page[FILE_FORMAT_VERSIONS].fill(1);
            }
            Ok::<_, FileError>(())
        };
        if start == 0 && buffer.len() == page_size {
            fill_page(buffer)?;
        } else {
            let mut page = vec![0; page_size];
            fill_page(&mut page)?;
            buffer.copy_from_slice(
                page.get(start..start + buffer.len())
                    .ok_or(FileError::Unsupported("a read across pages"))?,
            );
        }
        Ok(true)
    }

    /// `max_bytes` limits the pages that the transaction holds.
    pub fn write(&mut self, offset: u64, data: &[u8], max_bytes: u64) -> Result<(), FileError> {
        if data.len() != self.page_size.get() || !offset.is_multiple_of(data.len() as u64) {
            return Err(FileError::Unsupported("a change of page size"));
        }
        if self
            .page_size
            .to_byte_count(self.written_pages.count_pages())
            >= max_bytes
        {
            return Err(FileError::TransactionTooLarge(max_bytes));
        }
        let page_number = (offset / data.len() as u64) as PageNumber + 1;
        let mut page = data.to_vec();
        if self.has_page_checksums.is_none() {
            let version = self.snapshot.read_page(1, &mut page)?;
            self.has_page_checksums = version.map(|_| has_page_checksums(&page));
            page.copy_from_slice(data);
        }
        if self.has_page_checksums == Some(true) {
            set_page_checksum(&mut page);
        }
        self.written_pages
            .insert_page(page_number, Bytes::from(page));
        self.page_count = self.page_count.max(page_number);
        Ok(())
    }

    pub fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        self.page_count = (length / self.page_size.get() as u64) as u32;
        self.written_pages.truncate(self.page_count);
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.page_size.to_byte_count(self.page_count)
    }

    pub fn discard_writes(&mut self) {
        self.written_pages = WrittenPages::default();
        self.page_count = self.snapshot.page_count;
    }
}

pub(crate) fn require_transaction(
    transaction: &mut Option<Transaction>,
) -> Result<&mut Transaction, FileError> {
    transaction
        .as_mut()
        .ok_or(FileError::Unsupported("file access without a lock"))
}
