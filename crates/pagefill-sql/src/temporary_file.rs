//! SQLite's unlinked files in `TMPDIR`.

use std::cell::Cell;
use std::io;
use std::os::unix::fs::FileExt;

use pagefill_scratch::{FileCall, TemporarySpace, VerifiedFile};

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
/// It is created by its first write, and counts at its greatest length until it is dropped.
#[derive(Default)]
pub struct TemporaryFile {
    file: Option<VerifiedFile>,
    length: u64,
    space: TemporarySpace,
}

impl Drop for TemporaryFile {
    /// Closing an unlinked file frees its blocks, which can stall like a write.
    fn drop(&mut self) {
        let _call = FileCall::begin_call();
        self.file = None;
    }
}

impl TemporaryFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.length.saturating_sub(offset).min(buffer.len() as u64) as usize;
        if let Some(file) = &self.file {
            (file.read_exact_at(&mut buffer[..length], offset)).inspect_err(|error| {
                LAST_ERROR.set(Some(format!("cannot read in TMPDIR: {error}")));
            })?;
        }
        Ok(length)
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let length = self.length.max(offset + data.len() as u64);
        self.modify_file(length, |file| file.write_all_at(data, offset))
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.modify_file(length, |file| file.set_length(length))
    }

    fn modify_file(
        &mut self,
        new_length: u64,
        modify: impl FnOnce(&VerifiedFile) -> io::Result<()>,
    ) -> io::Result<()> {
        if pagefill_runtime::inline::deny_blocking() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let result = self.space.extend_to(new_length).and_then(|()| {
            let file = (self.file.take()).map_or_else(VerifiedFile::create_unlinked, Ok)?;
            modify(self.file.insert(file))
        });
        match &result {
            Ok(()) => self.length = new_length,
            Err(error) => LAST_ERROR.set(Some(format!("cannot write in TMPDIR: {error}"))),
        }
        result
    }
}
