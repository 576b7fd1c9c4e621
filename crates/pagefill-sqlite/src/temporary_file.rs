//! SQLite's temporary files: in `TMPDIR`, or beside the database for the writes of a large one.

use std::{
    cell::RefCell,
    io::{self, ErrorKind},
    path::PathBuf,
    sync::Arc,
};

use pagefill_runtime::inline;
use pagefill_scratch::DataDiskSpace;
use pagefill_sql::{TemporaryFile, record_temporary_file_error};
use pagefill_volume::{ScratchFile, Volume, VolumeError};
use parking_lot::Mutex;

use crate::vfs::{DatabaseFile, FileError, SharedFile};

/// The files beside a database count toward `--max-temporary-size` once they are this many times as large.
const LARGE_FILE_SIZE_RATIO: u64 = 4;

thread_local! {
    /// SQLite does not say which connection opens a temporary file.
    static LARGE_FILE_SPACE: RefCell<Option<LargeFileSpace>> = const { RefCell::new(None) };
}

#[derive(Clone)]
struct LargeFileSpace {
    directory: PathBuf,
    allowance_bytes: u64,
}

/// Makes this thread create its files beside `volume`, if its database of `database_bytes` is large.
/// The copy of a VACUUM, the sort of an index and a journal all grow with the database.
pub(crate) fn allow_large_files(volume: &Volume, database_bytes: u64) {
    if database_bytes > volume.get_spill_threshold() {
        LARGE_FILE_SPACE.set(Some(LargeFileSpace {
            directory: volume.get_scratch_directory().to_owned(),
            allowance_bytes: LARGE_FILE_SIZE_RATIO * database_bytes,
        }));
    }
}

/// Makes this thread create its files in `TMPDIR`.
pub(crate) fn forbid_large_files() {
    LARGE_FILE_SPACE.set(None);
}

/// Returns whether the disk of [`create_temporary_file`] takes writes. It can block.
pub(crate) fn can_create_temporary_file() -> bool {
    let space = LARGE_FILE_SPACE.with_borrow(Clone::clone);
    pagefill_scratch::is_directory_writable(
        &space.map_or_else(std::env::temp_dir, |space| space.directory),
    )
}

pub(crate) fn create_temporary_file() -> SharedFile {
    match LARGE_FILE_SPACE.with_borrow(Clone::clone) {
        Some(space) => Arc::new(Mutex::new(LargeFile {
            space: DataDiskSpace::new(space.allowance_bytes),
            file: ScratchFile::new(&space.directory),
        })),
        None => Arc::new(Mutex::new(TemporaryFile::default())),
    }
}

fn convert_error(error: io::Error) -> FileError {
    match error.kind() {
        ErrorKind::QuotaExceeded | ErrorKind::StorageFull => FileError::TemporarySpaceFull,
        _ => FileError::TemporaryFile(error.to_string()),
    }
}

impl DatabaseFile for TemporaryFile {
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
}

struct LargeFile {
    space: DataDiskSpace,
    file: ScratchFile,
}

fn report_error(error: VolumeError) -> FileError {
    record_temporary_file_error(error.to_string());
    error.into()
}

impl LargeFile {
    /// Returns the file, if it may have `length` bytes.
    fn prepare_file(&mut self, length: u64) -> Result<&mut ScratchFile, FileError> {
        if inline::deny_blocking() {
            return Err(FileError::Aborted);
        }
        if let Err(error) = self.space.extend_to(length) {
            record_temporary_file_error(error.to_string());
            return Err(FileError::TemporarySpaceFull);
        }
        Ok(&mut self.file)
    }
}

impl DatabaseFile for LargeFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        let length = self.file.read_at(offset, buffer).map_err(report_error)?;
        buffer[length..].fill(0);
        Ok(length > 0)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        let file = self.prepare_file(offset + data.len() as u64)?;
        file.write_at(offset, data).map_err(report_error)
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        self.prepare_file(length)?.set_length(length);
        Ok(())
    }

    fn get_length(&self) -> u64 {
        self.file.get_length()
    }
}
