//! SQLite's unlinked files in `TMPDIR`.

use std::cell::Cell;
use std::io;

use pagefill_scratch::{BufferedFile, TemporarySpace};

thread_local! {
    /// SQLite reduces an error to a result code, and does not say which connection uses a file.
    static LAST_ERROR: Cell<Option<String>> = const { Cell::new(None) };
}

/// Gives the running statement's error the `cause` of a failure in another kind of temporary file.
pub fn record_temporary_file_error(cause: String) {
    LAST_ERROR.set(Some(cause));
}

/// Returns the cause of the last failed read or write of a temporary file on this thread.
pub(crate) fn take_temporary_file_error() -> Option<String> {
    LAST_ERROR.take()
}

/// A file for a VFS to give SQLite for a sort, a temporary table or a statement journal.
/// It counts at its greatest length until it is dropped.
#[derive(Default)]
pub struct TemporaryFile {
    file: BufferedFile,
    space: TemporarySpace,
}

fn record_error(action: &str, error: &io::Error) {
    LAST_ERROR.set(Some(format!("cannot {action} in TMPDIR: {error}")));
}

impl TemporaryFile {
    pub fn get_length(&self) -> u64 {
        self.file.get_length()
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        (self.file.read_at(offset, buffer)).inspect_err(|error| record_error("read", error))
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.reserve_space(offset + data.len() as u64)?;
        (self.file.write_at(offset, data)).inspect_err(|error| record_error("write", error))
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.reserve_space(length)?;
        self.file.set_length(length);
        Ok(())
    }

    fn reserve_space(&mut self, length: u64) -> io::Result<()> {
        if pagefill_runtime::inline::deny_blocking() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        (self.space.extend_to(length.max(self.get_length())))
            .inspect_err(|error| record_error("write", error))
    }
}
