//! SQLite's rollback and statement journals, which only undo changes inside a running transaction.

use std::ffi::c_int;

use pagefill_runtime::inline;
use rusqlite::ffi;

use crate::{
    temporary_file::{can_create_temporary_file, create_temporary_file},
    vfs::{DatabaseFile, FileError, SharedFile},
};

/// What a journal of the main database keeps in memory while its disk has failed or stalled.
const MAX_BYTES_WITHOUT_DISK: usize = 256 << 20;

/// Holds the start of a journal in memory, so that an ordinary transaction needs no disk.
pub(crate) struct Journal {
    start: Vec<u8>,
    max_start_bytes: usize,
    /// Whether `max_start_bytes` is still to be raised if the disk is unusable.
    may_grow: bool,
    remainder: Option<SharedFile>,
}

impl Journal {
    /// Returns `None` unless the `xOpen` call with `flags` opens a journal.
    pub fn create(flags: c_int) -> Option<Self> {
        // A tenant has one main journal at a time, and may have the others for each stream.
        let max_start_bytes = match flags {
            _ if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 => 32 << 20,
            _ if flags & ffi::SQLITE_OPEN_SUBJOURNAL != 0 => 4 << 20,
            _ if flags & ffi::SQLITE_OPEN_TEMP_JOURNAL != 0 => 64 << 10,
            _ => return None,
        };
        Some(Self {
            start: Vec::with_capacity(16 << 10),
            max_start_bytes,
            may_grow: flags & ffi::SQLITE_OPEN_TEMP_JOURNAL == 0,
            remainder: None,
        })
    }

    /// Divides a range into its part in `start`, and the offset of the rest in `remainder`.
    fn split_range(&self, offset: u64, length: usize) -> (std::ops::Range<usize>, u64) {
        let limit = self.max_start_bytes as u64;
        let [start, end] =
            [offset, offset + length as u64].map(|offset| offset.min(limit) as usize);
        (start..end, offset.saturating_sub(limit))
    }
}

impl DatabaseFile for Journal {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        if offset + buffer.len() as u64 > self.get_length() {
            return Ok(false);
        }
        let (range, remainder_offset) = self.split_range(offset, buffer.len());
        let (start, rest) = buffer.split_at_mut(range.len());
        start.copy_from_slice(&self.start[range]);
        match &mut self.remainder {
            Some(remainder) if !rest.is_empty() => remainder.lock().read(remainder_offset, rest),
            _ => Ok(true),
        }
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        if self.may_grow && offset + data.len() as u64 > self.max_start_bytes as u64 {
            if inline::deny_blocking() {
                return Err(FileError::Aborted);
            }
            self.may_grow = false;
            if !can_create_temporary_file() {
                self.max_start_bytes = MAX_BYTES_WITHOUT_DISK;
            }
        }
        let (range, remainder_offset) = self.split_range(offset, data.len());
        let (start, rest) = data.split_at(range.len());
        self.start.resize(self.start.len().max(range.end), 0);
        self.start[range].copy_from_slice(start);
        match rest {
            [] => Ok(()),
            _ => (self.remainder.get_or_insert_with(create_temporary_file))
                .lock()
                .write(remainder_offset, rest),
        }
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        let (range, remainder_length) = self.split_range(length, 0);
        self.start.truncate(range.end);
        (self.remainder.as_mut()).map_or(Ok(()), |remainder| {
            remainder.lock().truncate(remainder_length)
        })
    }

    fn get_length(&self) -> u64 {
        let remainder_length =
            (self.remainder.as_ref()).map_or(0, |remainder| remainder.lock().get_length());
        self.start.len() as u64 + remainder_length
    }
}

/// The journal of a VACUUM, which would be a copy of the whole database. It keeps nothing.
///
/// A VACUUM has no savepoint. Its rollback fails at the first read, after which SQLite empties its
/// cache, and the main file discards the transaction's pages as always.
#[derive(Default)]
pub(crate) struct DiscardedJournal {
    length: u64,
}

impl DatabaseFile for DiscardedJournal {
    fn read(&mut self, _offset: u64, _buffer: &mut [u8]) -> Result<bool, FileError> {
        Err(FileError::Unsupported("a read of the journal of a VACUUM"))
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        self.length = self.length.max(offset + data.len() as u64);
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        self.length = length;
        Ok(())
    }

    fn get_length(&self) -> u64 {
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_operations_across_the_memory_limit_match_a_vector() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut journal = Journal::create(ffi::SQLITE_OPEN_TEMP_JOURNAL).unwrap();
        let mut model = Vec::new();
        for step in 0..2000 {
            let (offset, length) = (random.usize(..=model.len()), random.usize(1..100_000));
            if step % 20 == 0 {
                journal.truncate(offset as u64).unwrap();
                model.truncate(offset);
            } else if random.bool() {
                let data = Vec::from_iter((0..length).map(|index| (index / 7 + step) as u8));
                journal.write(offset as u64, &data).unwrap();
                model.splice(offset..model.len().min(offset + length), data);
            } else {
                let mut buffer = vec![0; length];
                let is_read = journal.read(offset as u64, &mut buffer).unwrap();
                let expected = model.get(offset..offset + length);
                assert!(is_read.then_some(&buffer[..]) == expected, "step {step}");
            }
            assert_eq!(journal.get_length(), model.len() as u64);
        }
    }
}
