//! Unlinked files in `TMPDIR`, whose total size is limited for the whole process.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytesize::ByteSize;

/// One file gets this fraction of the limit, so that a runaway sort fails before other statements do.
const FILE_SHARE_DIVISOR: u64 = 4;

static MAX_TOTAL_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static TOTAL_BYTES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// SQLite reduces an error to a result code, and does not say which connection uses a file.
    static LAST_ERROR: Cell<Option<String>> = const { Cell::new(None) };
}

/// Sets the limit, which is absent until then.
pub fn set_temporary_size_limit(limit: ByteSize) {
    MAX_TOTAL_BYTES.store(limit.as_u64(), Relaxed);
}

/// Returns the cause of the last failed write of a temporary file on this thread.
pub(crate) fn take_temporary_file_error() -> Option<String> {
    LAST_ERROR.take()
}

/// The bytes of one file that count toward the limit.
#[derive(Default)]
pub struct TemporarySpace(u64);

impl TemporarySpace {
    /// Fails with `ErrorKind::QuotaExceeded` if `length` would exceed a limit.
    pub fn extend_to(&mut self, length: u64) -> io::Result<()> {
        let (added_bytes, max_bytes) =
            (length.saturating_sub(self.0), MAX_TOTAL_BYTES.load(Relaxed));
        let add_bytes = |total: u64| Some(total + added_bytes).filter(|&total| total <= max_bytes);
        let cause = if length > max_bytes / FILE_SHARE_DIVISOR {
            "one temporary file exceeds a quarter of"
        } else if TOTAL_BYTES
            .fetch_update(Relaxed, Relaxed, add_bytes)
            .is_err()
        {
            "the server's temporary files exceed"
        } else {
            self.0 += added_bytes;
            return Ok(());
        };
        let message = format!("{cause} max-temporary-size {}", ByteSize(max_bytes));
        Err(io::Error::new(io::ErrorKind::QuotaExceeded, message))
    }
}

impl Drop for TemporarySpace {
    fn drop(&mut self) {
        TOTAL_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// A file for a VFS to give SQLite for a sort, a temporary table or a statement journal.
/// It is created by its first write, and counts at its greatest length until it is dropped.
#[derive(Default)]
pub struct TemporaryFile {
    file: Option<File>,
    length: u64,
    space: TemporarySpace,
}

impl TemporaryFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.length.saturating_sub(offset).min(buffer.len() as u64) as usize;
        if let Some(file) = &self.file {
            file.read_exact_at(&mut buffer[..length], offset)?;
        }
        Ok(length)
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let length = self.length.max(offset + data.len() as u64);
        self.modify_file(length, |file| file.write_all_at(data, offset))
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.modify_file(length, |file| file.set_len(length))
    }

    fn modify_file(
        &mut self,
        new_length: u64,
        modify: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let result = self.space.extend_to(new_length).and_then(|()| {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            modify(self.file.insert(file))
        });
        match &result {
            Ok(()) => self.length = new_length,
            Err(error) => LAST_ERROR.set(Some(format!("cannot write in TMPDIR: {error}"))),
        }
        result
    }
}
