//! Writes finished regions of a restored or filled file to the disk while later ones download, so that the
//! final sync has little left to do. It is a hint, on which neither contents nor durability depend.

use std::{collections::VecDeque, fs::File, ops::Range, os::fd::AsRawFd, sync::Arc};

use pagefill_format::{PageNumber, PageSize};
use parking_lot::Mutex;

use crate::run_blocking;

#[derive(Default)]
struct PendingReads {
    /// One for each read in flight, ascending.
    min_page_numbers: VecDeque<PageNumber>,
    /// The end of the last range that `remove` returned.
    finished_end: PageNumber,
}

impl PendingReads {
    /// Removes one read. Returns the further page numbers that no pending or later read holds.
    fn remove(&mut self, min_page_number: PageNumber) -> Option<Range<PageNumber>> {
        let index = self.min_page_numbers.binary_search(&min_page_number).ok()?;
        self.min_page_numbers.remove(index);
        let end = *self.min_page_numbers.front().unwrap_or(&min_page_number);
        let start = self.finished_end.max(1);
        self.finished_end = start.max(end);
        (start < end).then_some(start..end)
    }
}

pub struct Writeback {
    file: Arc<File>,
    page_size: PageSize,
    pending_reads: Mutex<PendingReads>,
}

impl Writeback {
    pub fn new(file: Arc<File>, page_size: PageSize) -> Self {
        Self {
            file,
            page_size,
            pending_reads: Mutex::default(),
        }
    }

    /// Registers a read. Calls must be in ascending order of `min_page_number`; reads may finish in any.
    pub fn start_read(&self, min_page_number: PageNumber) {
        let mut pending_reads = self.pending_reads.lock();
        pending_reads.min_page_numbers.push_back(min_page_number);
    }

    /// Records that the pages of a read are written, and starts the writeback of what that finishes.
    pub async fn finish_read(&self, min_page_number: PageNumber) {
        let Some(pages) = self.pending_reads.lock().remove(min_page_number) else {
            return;
        };
        let file = self.file.clone();
        let offset = self.page_size.to_byte_offset(pages.start) as i64;
        let length = self.page_size.to_byte_count(pages.end - pages.start) as i64;
        // Without a flag that waits, the call consumes no write error, so the sync still reports it.
        let flags = libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
        run_blocking(move || unsafe {
            libc::sync_file_range(file.as_raw_fd(), offset, length, flags)
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finished_ranges_end_at_the_lowest_pending_read() {
        let mut reads = PendingReads {
            min_page_numbers: [1, 1, 10, 20, 30].into(),
            ..PendingReads::default()
        };
        assert_eq!(
            [1, 10, 1, 30, 20].map(|min_page_number| reads.remove(min_page_number)),
            [None, None, Some(1..20), None, None]
        );
    }
}
