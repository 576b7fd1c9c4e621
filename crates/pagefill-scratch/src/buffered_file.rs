//! A temporary file whose calls end with `ErrorKind::TimedOut` on a stalled disk.
//!
//! Each call that may wait for the disk is a `run_disk_call`. Those are few, since writes collect in
//! memory and most reads find the kernel's cache.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{
    VerifiedFile,
    disk_call::{CallKind, run_disk_call},
    verified_file::{BLOCK_BYTES, split_offset},
};

/// Writing this much takes many times as long as starting a thread.
const MAX_BUFFER_BYTES: usize = 1 << 20;

/// Blocks that supersede those of the file.
#[derive(Clone, Default)]
struct Buffer {
    /// The offset in `bytes` of each block, by its index.
    offsets: BTreeMap<u64, usize>,
    bytes: Vec<u8>,
}

impl Buffer {
    /// Makes one call for each run of blocks that are consecutive in the file and in `bytes`.
    fn write_blocks(&self, file: &VerifiedFile) -> io::Result<()> {
        let blocks = Vec::from_iter(&self.offsets);
        let runs = blocks
            .chunk_by(|left, right| (left.0 + 1, left.1 + BLOCK_BYTES) == (*right.0, *right.1));
        for run in runs {
            let bytes = &self.bytes[*run[0].1..][..run.len() * BLOCK_BYTES];
            file.write_all_at(bytes, run[0].0 * BLOCK_BYTES as u64)?;
        }
        Ok(())
    }
}

/// An unlinked file, which is created once its writes exceed `MAX_BUFFER_BYTES`.
///
/// Invariant: a byte is in `buffer`, or else in `file` if it precedes `stored_length`, or else is zero.
/// So neither a failed flush nor an abandoned one changes the contents.
pub struct BufferedFile {
    directory: PathBuf,
    file: Option<Arc<VerifiedFile>>,
    /// An abandoned flush shares it.
    buffer: Arc<Buffer>,
    stored_length: u64,
    length: u64,
}

impl Default for BufferedFile {
    /// Returns a file in `TMPDIR`.
    fn default() -> Self {
        Self::new(tempfile::env::temp_dir())
    }
}

impl BufferedFile {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            file: None,
            buffer: Arc::default(),
            stored_length: 0,
            length: 0,
        }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the file has outgrown its buffer.
    pub fn is_on_disk(&self) -> bool {
        self.file.is_some()
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// It cannot fail, as SQLite truncates a journal after its transaction has committed.
    pub fn set_length(&mut self, length: u64) {
        if length < self.length {
            let (buffer, (last_index, last_length)) =
                (Arc::make_mut(&mut self.buffer), split_offset(length));
            buffer.offsets.split_off(&(last_index + 1));
            if let Some(offset) = buffer.offsets.get(&last_index) {
                buffer.bytes[offset + last_length..offset + BLOCK_BYTES].fill(0);
            }
        }
        if length == 0 {
            (self.file, self.buffer) = Default::default();
        }
        (self.length, self.stored_length) = (length, self.stored_length.min(length));
    }

    /// Fills `bytes` as if there were no buffer.
    fn read_stored_bytes(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let length = (self.stored_length.saturating_sub(offset)).min(bytes.len() as u64) as usize;
        let (stored, remainder) = bytes.split_at_mut(length);
        remainder.fill(0);
        let Some(file) = self.file.as_ref().filter(|_| length > 0) else {
            return Ok(());
        };
        match file.read_cached_bytes(stored, offset) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return result,
        }
        let (file, mut copy) = (file.clone(), vec![0; length]);
        // The read waits for the lock of a flush that has stalled.
        let kind = match file.is_being_written() {
            true => CallKind::Write,
            false => CallKind::Read,
        };
        let read = move || file.read_exact_at(&mut copy, offset).map(|()| copy);
        stored.copy_from_slice(&run_disk_call(&self.directory, kind, read)?);
        Ok(())
    }

    /// Fills `bytes` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let length = (self.length.saturating_sub(offset)).min(bytes.len() as u64) as usize;
        let mut done_length = 0;
        while done_length < length {
            let (offset, rest) = (offset + done_length as u64, &mut bytes[done_length..length]);
            let (index, start) = split_offset(offset);
            let (part_length, buffer_offset) = match self.buffer.offsets.range(index..).next() {
                Some((&next, buffer_offset)) if next == index => {
                    ((BLOCK_BYTES - start) as u64, Some(buffer_offset + start))
                }
                Some((next, _)) => (next * BLOCK_BYTES as u64 - offset, None),
                None => (u64::MAX, None),
            };
            let part_length = part_length.min(rest.len() as u64) as usize;
            let part = &mut rest[..part_length];
            match buffer_offset {
                Some(start) => part.copy_from_slice(&self.buffer.bytes[start..][..part_length]),
                None => self.read_stored_bytes(offset, part)?,
            }
            done_length += part_length;
        }
        Ok(length)
    }

    fn flush_full_buffer(&mut self) -> io::Result<()> {
        if self.buffer.bytes.len() <= MAX_BUFFER_BYTES {
            return Ok(());
        }
        let (file, buffer) = (self.file.clone(), self.buffer.clone());
        let (directory, stored_length) = (self.directory.clone(), self.stored_length);
        let flush = move || {
            let create_file = || VerifiedFile::create_unlinked_in(&directory).map(Arc::new);
            let file = file.map_or_else(create_file, Ok)?;
            if file.get_length() > stored_length {
                file.set_length(stored_length)?;
            }
            buffer.write_blocks(&file).map(|()| file)
        };
        let file = run_disk_call(&self.directory, CallKind::Write, flush)?;
        (self.stored_length, self.file) = (file.get_length(), Some(file));
        let buffer = Arc::make_mut(&mut self.buffer);
        buffer.offsets.clear();
        buffer.bytes.clear();
        buffer.bytes.shrink_to(2 * MAX_BUFFER_BYTES);
        Ok(())
    }

    /// After an error, each byte of the range is the old or the new one. The error may be that of an earlier write.
    pub fn write_at(&mut self, mut offset: u64, mut data: &[u8]) -> io::Result<()> {
        self.flush_full_buffer()?;
        while !data.is_empty() {
            let (index, start) = split_offset(offset);
            let part;
            (part, data) = data.split_at(data.len().min(BLOCK_BYTES - start));
            if let Some(&buffer_offset) = self.buffer.offsets.get(&index) {
                let bytes = &mut Arc::make_mut(&mut self.buffer).bytes;
                bytes[buffer_offset + start..][..part.len()].copy_from_slice(part);
            } else if part.len() == BLOCK_BYTES {
                self.add_block(index, part);
            } else {
                let mut block = [0; BLOCK_BYTES];
                self.read_stored_bytes(offset - start as u64, &mut block)?;
                block[start..][..part.len()].copy_from_slice(part);
                self.add_block(index, &block);
            }
            offset += part.len() as u64;
            self.length = self.length.max(offset);
        }
        self.flush_full_buffer()
    }

    fn add_block(&mut self, index: u64, block: &[u8]) {
        let buffer = Arc::make_mut(&mut self.buffer);
        buffer.offsets.insert(index, buffer.bytes.len());
        buffer.bytes.extend_from_slice(block);
    }

    pub fn append(&mut self, data: &[u8]) -> io::Result<()> {
        self.write_at(self.length, data)
    }

    /// Returns a reader from the start of the file.
    pub fn into_reader(self) -> impl Read + Send {
        struct Reader(BufferedFile, u64);

        impl Read for Reader {
            fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
                let length = self.0.read_at(self.1, bytes)?;
                self.1 += length as u64;
                Ok(length)
            }
        }

        Reader(self, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_operations_match_a_vector_although_flushes_fail() {
        let directory = tempfile::tempdir().unwrap();
        let mut random = fastrand::Rng::with_seed(1);
        let (mut file, mut model) = (BufferedFile::default(), Vec::new());
        let mut choose_size = |max_block_count: usize| match random.bool() {
            true => random.usize(..=max_block_count) * BLOCK_BYTES,
            false => random.usize(..=max_block_count * BLOCK_BYTES),
        };
        let (mut failure_count, mut stored_count) = (0, 0);
        for step in 0..6000 {
            // A flush that must create the file fails for a part of the time.
            file.directory = directory
                .path()
                .join(["absent", "."][usize::from(step % 500 > 99)]);
            let (offset, length) = (choose_size(600), choose_size(40));
            if step % 50 == 0 {
                let length = if step % 500 == 0 { 0 } else { offset };
                file.set_length(length as u64);
                model.resize(length, 0);
            } else if step % 2 == 0 && length > 0 {
                let data = Vec::from_iter((0..length).map(|index| (index / 7 + step) as u8));
                let is_applied = file.flush_full_buffer().is_ok();
                failure_count += u32::from(file.write_at(offset as u64, &data).is_err());
                if is_applied {
                    model.resize(model.len().max(offset + length), 0);
                    model[offset..offset + length].copy_from_slice(&data);
                }
            } else {
                let mut bytes = vec![1; length];
                let read_length = file.read_at(offset as u64, &mut bytes).unwrap();
                let expected = &model[offset.min(model.len())..(offset + length).min(model.len())];
                assert!(bytes[..read_length] == *expected, "step {step}");
            }
            assert_eq!(file.get_length(), model.len() as u64);
            stored_count += u32::from(file.stored_length > 0);
        }
        assert!(failure_count > 100 && stored_count > 1000);
    }

    #[test]
    fn read_of_a_damaged_block_fails() {
        let mut file = BufferedFile::default();
        file.append(&vec![1; 2 * MAX_BUFFER_BYTES]).unwrap();
        let stored = file.file.as_ref().unwrap().get_unverified_file();
        stored.write_all_at(&[0], 1).unwrap();
        let error = io::copy(&mut file.into_reader(), &mut io::sink()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn block_that_the_kernel_has_evicted_is_read_from_the_disk() {
        let directory = std::env::current_exe().unwrap().with_file_name("");
        let (mut file, data) = (BufferedFile::new(directory), vec![7; 4 * MAX_BUFFER_BYTES]);
        file.append(&data).unwrap();
        let stored = file.file.as_ref().unwrap().get_unverified_file();
        stored.sync_data().unwrap();
        rustix::fs::fadvise(stored, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let mut actual = Vec::new();
        file.into_reader().read_to_end(&mut actual).unwrap();
        assert!(actual == data);
    }
}
