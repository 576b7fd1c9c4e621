//! Unlinked files on the disk of a volume, for what a large transaction cannot keep in memory.

use std::{io, path::Path};

use pagefill_scratch::BufferedFile;

use crate::{BackgroundLimits, Volume, VolumeError};

/// The free space is measured once for this many written bytes.
const SPACE_CHECK_INTERVAL_BYTES: u64 = 4 << 20;

/// Its writes fail before they take the disk space that is reserved for commits and misses.
pub struct ScratchFile {
    file: BufferedFile,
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
    pub fn new(directory: &Path) -> Self {
        Self {
            file: BufferedFile::new(directory.to_owned()),
            allowed_bytes: 0,
        }
    }

    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T, VolumeError> {
        result.map_err(|error| convert_error(self.file.get_directory(), error))
    }

    pub fn get_length(&self) -> u64 {
        self.file.get_length()
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize, VolumeError> {
        self.convert_result(self.file.read_at(offset, buffer))
    }

    pub fn read_exact_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), VolumeError> {
        match self.read_at(offset, buffer)? == buffer.len() {
            true => Ok(()),
            false => self.convert_result(Err(io::ErrorKind::UnexpectedEof.into())),
        }
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> Result<(), VolumeError> {
        let (byte_count, directory) = (data.len() as u64, self.file.get_directory());
        if byte_count > self.allowed_bytes {
            let allowed_bytes = byte_count.max(SPACE_CHECK_INTERVAL_BYTES);
            BackgroundLimits::check_disk_space(directory, allowed_bytes).map_err(|error| {
                VolumeError::ScratchFull(format!("{}: {error}", directory.display()))
            })?;
            self.allowed_bytes = allowed_bytes;
        }
        self.allowed_bytes -= byte_count;
        let result = self.file.write_at(offset, data);
        self.convert_result(result)
    }

    pub fn set_length(&mut self, length: u64) {
        self.file.set_length(length)
    }
}
