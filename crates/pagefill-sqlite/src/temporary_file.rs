//! Presents a [`TemporaryFile`] to the VFS.

use std::io::{self, ErrorKind};

use pagefill_sql::TemporaryFile;

use crate::vfs::{DatabaseFile, FileError};

fn convert_error(error: io::Error) -> FileError {
    match error.kind() {
        ErrorKind::QuotaExceeded | ErrorKind::StorageFull => FileError::TemporarySpaceFull,
        _ => FileError::TemporaryFile(error.to_string()),
    }
}

/// The file has one user, so it needs no locks or snapshots.
impl DatabaseFile for TemporaryFile {
    fn begin_read(&mut self) -> Result<(), FileError> {
        Ok(())
    }

    fn begin_write(&mut self) -> Result<(), FileError> {
        Ok(())
    }

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        let length = self.read_at(offset, buffer).map_err(convert_error)?;
        buffer[length..].fill(0);
        Ok(length > 0)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        self.write_at(offset, data).map_err(convert_error)
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        self.set_length(length).map_err(convert_error)
    }

    fn get_length(&self) -> u64 {
        TemporaryFile::get_length(self)
    }

    fn commit(&mut self) -> Result<(), FileError> {
        Ok(())
    }

    fn unlock(&mut self, _keeps_read: bool) {}
}
