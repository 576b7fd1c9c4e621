//! A file whose reads return what was written, or fail.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, IoSliceMut, Read, Write},
    mem::ManuallyDrop,
    os::unix::fs::FileExt,
    sync::{Arc, LazyLock},
};

use crc_fast::crc32_iscsi;
use parking_lot::RwLock;
use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// Each block has one checksum. A write to a part of a block reads and verifies the rest.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// Checksums are allocated in groups, so that a sparse file needs little memory.
const BLOCKS_PER_GROUP: u64 = 64;

/// Pads `block` with zeros to `BLOCK_BYTES`. The result for a block of zeros is 0.
fn compute_block_checksum(block: &[u8]) -> u32 {
    static ZERO_CHECKSUM: LazyLock<u32> = LazyLock::new(|| crc32_iscsi(&[0; BLOCK_BYTES]));
    if block.len() == BLOCK_BYTES {
        return crc32_iscsi(block) ^ *ZERO_CHECKSUM;
    }
    let mut padded_block = [0; BLOCK_BYTES];
    padded_block[..block.len()].copy_from_slice(block);
    compute_block_checksum(&padded_block)
}

/// Returns the index of the block that contains `offset`, and the offset within that block.
pub(crate) fn split_offset(offset: u64) -> (u64, usize) {
    let block_bytes = BLOCK_BYTES as u64;
    (offset / block_bytes, (offset % block_bytes) as usize)
}

/// Fills a buffer from an offset of a file.
type ReadBytes = fn(&File, &mut [u8], u64) -> io::Result<()>;

/// Fails with `ErrorKind::WouldBlock` if the file system reports that the bytes are not in the kernel's cache.
fn read_without_waiting(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    match preadv2(
        file,
        &mut [IoSliceMut::new(bytes)],
        offset,
        ReadWriteFlags::NOWAIT,
    ) {
        Ok(length) if length == bytes.len() => Ok(()),
        Ok(_) | Err(Errno::AGAIN) => Err(io::ErrorKind::WouldBlock.into()),
        // Such as tmpfs and overlayfs, which refuse the flag.
        Err(_) => file.read_exact_at(bytes, offset),
    }
}

/// What the file must contain.
#[derive(Default)]
struct ExpectedContents {
    length: u64,
    checksum_groups: BTreeMap<u64, Box<[u32; BLOCKS_PER_GROUP as usize]>>,
}

impl ExpectedContents {
    fn get_checksum(&self, block_index: u64) -> u32 {
        let group = self.checksum_groups.get(&(block_index / BLOCKS_PER_GROUP));
        group.map_or(0, |group| group[(block_index % BLOCKS_PER_GROUP) as usize])
    }

    fn set_checksum(&mut self, block_index: u64, checksum: u32) {
        let group = (self.checksum_groups.entry(block_index / BLOCKS_PER_GROUP))
            .or_insert_with(|| Box::new([0; BLOCKS_PER_GROUP as usize]));
        group[(block_index % BLOCKS_PER_GROUP) as usize] = checksum;
    }

    fn clear_checksums_from(&mut self, block_index: u64) {
        let group_index = block_index / BLOCKS_PER_GROUP;
        self.checksum_groups.split_off(&(group_index + 1));
        if let Some(group) = self.checksum_groups.get_mut(&group_index) {
            group[(block_index % BLOCKS_PER_GROUP) as usize..].fill(0);
        }
    }

    /// Fills `blocks` with whole, verified blocks from `first_index` on, and with zeros past `length`.
    fn read_blocks(
        &self,
        file: &File,
        read: ReadBytes,
        first_index: u64,
        blocks: &mut [u8],
    ) -> io::Result<()> {
        let offset = first_index * BLOCK_BYTES as u64;
        let stored_length = self.length.saturating_sub(offset).min(blocks.len() as u64);
        let (stored, padding) = blocks.split_at_mut(stored_length as usize);
        read(file, stored, offset)?;
        padding.fill(0);
        for (index, block) in (first_index..).zip(blocks.chunks(BLOCK_BYTES)) {
            let (expected, actual) = (self.get_checksum(index), compute_block_checksum(block));
            if expected != actual {
                let message = format!(
                    "the disk has lost or damaged a write to a temporary file: the block at offset {} \
                     has checksum {actual:#010x}, expected {expected:#010x}",
                    index * BLOCK_BYTES as u64
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    fn read_range(
        &self,
        file: &File,
        read: ReadBytes,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        let length = (self.length.saturating_sub(offset)).min(buffer.len() as u64) as usize;
        let (first_index, start) = split_offset(offset);
        if length == 0 || (start == 0 && length.is_multiple_of(BLOCK_BYTES)) {
            self.read_blocks(file, read, first_index, &mut buffer[..length])?;
        } else {
            let mut blocks = vec![0; (start + length).next_multiple_of(BLOCK_BYTES)];
            self.read_blocks(file, read, first_index, &mut blocks)?;
            buffer[..length].copy_from_slice(&blocks[start..start + length]);
        }
        Ok(length)
    }
}

/// A file that only this value writes. Its checksums take about 0.1% of its size in memory.
///
/// Invariant: a read returns the bytes of the last successful write to that range, zeros if there
/// was none, or an error.
pub struct VerifiedFile {
    file: ManuallyDrop<Arc<File>>,
    is_unlinked: bool,
    expected: RwLock<ExpectedContents>,
}

impl Drop for VerifiedFile {
    /// Closing an unlinked file frees its blocks, which can take seconds, or stall like a write.
    fn drop(&mut self) {
        // SAFETY: nothing uses the field afterwards.
        let file = unsafe { ManuallyDrop::take(&mut self.file) };
        if self.is_unlinked {
            // Without a thread, the closure and its file are dropped here.
            _ = std::thread::Builder::new().spawn(move || drop(file));
        }
    }
}

impl VerifiedFile {
    /// `file` must be empty, and open for reading and writing.
    pub fn new(file: File) -> Self {
        Self {
            file: ManuallyDrop::new(file.into()),
            is_unlinked: false,
            expected: RwLock::default(),
        }
    }

    /// Creates an unlinked file in `TMPDIR`.
    pub fn create_unlinked() -> io::Result<Self> {
        Self::create_unlinked_in(&tempfile::env::temp_dir())
    }

    pub fn create_unlinked_in(directory: &std::path::Path) -> io::Result<Self> {
        let mut file = Self::new(tempfile::tempfile_in(directory)?);
        file.is_unlinked = true;
        Ok(file)
    }

    /// Returns the file, for calls that neither read nor change its contents, such as `fallocate`.
    pub fn get_unverified_file(&self) -> &Arc<File> {
        &self.file
    }

    pub fn get_length(&self) -> u64 {
        self.expected.read().length
    }

    pub(crate) fn is_being_written(&self) -> bool {
        self.expected.is_locked_exclusive()
    }

    /// Fails with `ErrorKind::WouldBlock` where it would wait for the disk or for a write. `bytes` lie within the file.
    pub(crate) fn read_cached_bytes(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let expected = self.expected.try_read().ok_or(io::ErrorKind::WouldBlock)?;
        (expected.read_range(&self.file, read_without_waiting, bytes, offset)).map(drop)
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        let mut expected = self.expected.write();
        let (last_index, last_length) = split_offset(length);
        let (is_truncated, mut last_block) = (length < expected.length, [0; BLOCK_BYTES]);
        if is_truncated && last_length > 0 {
            expected.read_blocks(&self.file, File::read_exact_at, last_index, &mut last_block)?;
        }
        self.file.set_len(length)?;
        if is_truncated {
            expected.clear_checksums_from(last_index);
            let checksum = compute_block_checksum(&last_block[..last_length]);
            expected.set_checksum(last_index, checksum);
        }
        expected.length = length;
        Ok(())
    }

    pub fn append(&self, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, self.get_length())
    }

    pub fn into_reader(self) -> FileReader {
        FileReader {
            file: self,
            offset: 0,
        }
    }
}

impl FileExt for VerifiedFile {
    /// Fills `buffer` up to the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        (self.expected.read()).read_range(&self.file, File::read_exact_at, buffer, offset)
    }

    /// Writes all of `data`.
    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<usize> {
        let mut expected = self.expected.write();
        let (first_index, mut start) = split_offset(offset);
        let (mut checksums, mut remainder) = (Vec::new(), data);
        while !remainder.is_empty() {
            let part;
            (part, remainder) = remainder.split_at(remainder.len().min(BLOCK_BYTES - start));
            if part.len() == BLOCK_BYTES {
                checksums.push(compute_block_checksum(part));
            } else {
                let (index, mut block) = (first_index + checksums.len() as u64, [0; BLOCK_BYTES]);
                expected.read_blocks(&self.file, File::read_exact_at, index, &mut block)?;
                block[start..start + part.len()].copy_from_slice(part);
                checksums.push(compute_block_checksum(&block));
            }
            start = 0;
        }
        self.file.write_all_at(data, offset)?;
        if !data.is_empty() {
            expected.length = expected.length.max(offset + data.len() as u64);
        }
        for (index, checksum) in (first_index..).zip(checksums) {
            expected.set_checksum(index, checksum);
        }
        Ok(data.len())
    }
}

/// Appends.
impl Write for &VerifiedFile {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.append(data).map(|()| data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads a [`VerifiedFile`] from its start.
pub struct FileReader {
    file: VerifiedFile,
    offset: u64,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_operations_match_a_vector() {
        let mut random = fastrand::Rng::with_seed(1);
        let (file, mut model) = (VerifiedFile::create_unlinked().unwrap(), Vec::new());
        let mut choose_size = |max_block_count: usize| match random.bool() {
            true => random.usize(..=max_block_count) * BLOCK_BYTES,
            false => random.usize(..=max_block_count * BLOCK_BYTES),
        };
        for step in 0..3000 {
            let (offset, length) = (choose_size(150), choose_size(20));
            if step % 20 == 0 {
                file.set_length(offset as u64).unwrap();
                model.resize(offset, 0);
            } else if step % 2 == 0 && length > 0 {
                let data = Vec::from_iter((0..length).map(|index| (index / 7 + step) as u8));
                file.write_all_at(&data, offset as u64).unwrap();
                model.resize(model.len().max(offset + length), 0);
                model[offset..offset + length].copy_from_slice(&data);
            } else {
                let mut buffer = vec![1; length];
                let read_length = file.read_at(&mut buffer, offset as u64).unwrap();
                let expected = &model[offset.min(model.len())..(offset + length).min(model.len())];
                assert!(buffer[..read_length] == *expected, "step {step}");
            }
            assert_eq!(file.get_length(), model.len() as u64);
        }
    }

    #[test]
    fn lost_write_fails_each_operation_that_depends_on_its_block() {
        for stored_byte in [0, 1] {
            let file = VerifiedFile::create_unlinked().unwrap();
            file.append(&[1; 3 * BLOCK_BYTES]).unwrap();
            let offset = BLOCK_BYTES as u64;
            file.write_all_at(&[2; BLOCK_BYTES], offset).unwrap();
            let stored_block = [stored_byte; BLOCK_BYTES];
            file.file.write_all_at(&stored_block, offset).unwrap();
            let errors = [
                file.read_exact_at(&mut [0; BLOCK_BYTES], offset),
                file.read_exact_at(&mut [0; 2], offset - 1),
                file.write_all_at(&[3], offset + 1),
                file.set_length(offset + 1),
            ];
            for error in errors {
                assert_eq!(error.unwrap_err().kind(), io::ErrorKind::InvalidData);
            }
            file.read_exact_at(&mut [0; BLOCK_BYTES], 0).unwrap();
        }
    }

    #[test]
    fn lost_length_is_an_error_and_not_the_end() {
        let file = VerifiedFile::create_unlinked().unwrap();
        file.append(&[1; 2 * BLOCK_BYTES]).unwrap();
        file.file.set_len(BLOCK_BYTES as u64).unwrap();
        assert!(file.into_reader().read_to_end(&mut Vec::new()).is_err());
    }
}
