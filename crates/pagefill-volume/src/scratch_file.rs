//! Unlinked files on the disk of a volume, for what a large transaction cannot keep in memory.

use std::{
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use pagefill_scratch::VerifiedFile;

use crate::{BackgroundLimits, Volume, VolumeError};

/// The free space is measured once for this many written bytes.
const SPACE_CHECK_INTERVAL_BYTES: u64 = 4 << 20;

/// Its writes fail before they take the disk space that is reserved for commits and misses.
pub struct ScratchFile {
    /// `None` only during the drop.
    file: Option<VerifiedFile>,
    directory: PathBuf,
    /// What may be written before the next measurement of the free space.
    allowed_bytes: u64,
}

impl Volume {
    /// Returns the directory for the `ScratchFile`s of this volume.
    pub fn get_scratch_directory(&self) -> &Path {
        self.file.get_parent_directory()
    }
}

fn convert_error(directory: &Path, error: io::Error) -> VolumeError {
    let cause = format!("{}: {error}", directory.display());
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            VolumeError::ScratchFull(cause)
        }
        _ => VolumeError::ScratchFile(cause),
    }
}

impl ScratchFile {
    pub fn create(directory: &Path) -> Result<Self, VolumeError> {
        let file = VerifiedFile::create_unlinked_in(directory);
        Ok(Self {
            file: Some(file.map_err(|error| convert_error(directory, error))?),
            directory: directory.to_owned(),
            allowed_bytes: 0,
        })
    }

    fn get_file(&self) -> &VerifiedFile {
        self.file.as_ref().expect("only the drop takes the file")
    }

    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T, VolumeError> {
        result.map_err(|error| convert_error(&self.directory, error))
    }

    pub fn get_length(&self) -> u64 {
        self.get_file().get_length()
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize, VolumeError> {
        self.convert_result(self.get_file().read_at(buffer, offset))
    }

    pub fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), VolumeError> {
        self.convert_result(self.get_file().read_exact_at(buffer, offset))
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<(), VolumeError> {
        let byte_count = data.len() as u64;
        if byte_count > self.allowed_bytes {
            let allowed_bytes = byte_count.max(SPACE_CHECK_INTERVAL_BYTES);
            BackgroundLimits::check_disk_space(&self.directory, allowed_bytes).map_err(
                |error| VolumeError::ScratchFull(format!("{}: {error}", self.directory.display())),
            )?;
            self.allowed_bytes = allowed_bytes;
        }
        self.allowed_bytes -= byte_count;
        self.convert_result(self.get_file().write_all_at(data, offset))
    }

    pub fn set_length(&mut self, length: u64) -> Result<(), VolumeError> {
        self.convert_result(self.get_file().set_length(length))
    }
}

impl Drop for ScratchFile {
    /// Freeing the blocks of a large file takes seconds, and the caller may hold a lock.
    fn drop(&mut self) {
        let file = self.file.take();
        // Without a thread, the closure and its file are dropped here.
        _ = std::thread::Builder::new().spawn(move || drop(file));
    }
}
