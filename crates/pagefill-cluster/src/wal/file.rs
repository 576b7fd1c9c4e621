//! The write-ahead log on disk: numbered batches in two files that take turns.
//!
//! A file starts with a snapshot of every entry that is still needed, so the other file is free
//! from then on. One batch is written at a time, and starts on a block boundary. A crash can
//! therefore tear only the last batch, and a gap in the numbers proves damage.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use pagefill_format::{Epoch, TenantName, envelope::Envelope};
use serde::{Deserialize, Serialize};

use crate::group::LogEntry;

const BLOCK_BYTES: usize = 4096;
const LENGTH_BYTES: usize = 8;

/// Consecutive entries of one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    pub tenant: TenantName,
    pub epoch: Epoch,
    pub first_index: u64,
    pub entries: Vec<LogEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Batch {
    /// Random, so that no client's data can pass for a batch.
    pub log_id: u64,
    pub sequence: u64,
    /// Present in a snapshot: the processes of which the log has lost no entry.
    pub incarnations: Option<Vec<u64>>,
    pub runs: Vec<Run>,
}

impl Envelope for Batch {
    const NAME: &'static str = "write-ahead log batch";
    const MAGIC: [u8; 4] = *b"PFWL";
    const VERSION: u8 = 1;
}

/// Returns the valid batches of `log_id` in `contents`, current and stale.
fn parse_batches(contents: &[u8], log_id: u64) -> Vec<Batch> {
    let parse_batch = |bytes: &[u8]| {
        let (length, bytes) = bytes.split_first_chunk::<LENGTH_BYTES>()?;
        let bytes = bytes.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
        let batch = bytes
            .starts_with(&Batch::MAGIC)
            .then(|| Batch::decode(bytes))?;
        batch.ok().filter(|batch| batch.log_id == log_id)
    };
    let offsets = (0..contents.len()).step_by(BLOCK_BYTES);
    offsets
        .filter_map(|offset| parse_batch(&contents[offset..]))
        .collect()
}

pub(super) struct LogFiles {
    paths: [PathBuf; 2],
    pub log_id: u64,
    file_bytes: u64,
    /// The number of the last batch that was written, or was attempted.
    pub sequence: u64,
    /// The file that holds the last durable snapshot.
    active_index: usize,
    /// That file, its end, and the length at which it is replaced. `None` after an error.
    active: Option<(File, u64, u64)>,
    is_reserved: bool,
}

impl LogFiles {
    /// Also returns the batches from the last snapshot on, unless some are missing.
    pub fn open(directory: &Path, log_id: u64, byte_count: u64) -> (Self, Option<Vec<Batch>>) {
        let paths = [0, 1].map(|index| directory.join(format!("{log_id:016x}.{index}")));
        let (mut batches, mut is_readable) = (BTreeMap::new(), true);
        for (index, path) in paths.iter().enumerate() {
            let contents = fs::read(path).unwrap_or_else(|error| {
                is_readable &= error.kind() == io::ErrorKind::NotFound;
                Vec::new()
            });
            let parsed = parse_batches(&contents, log_id).into_iter();
            batches.extend(parsed.map(|batch| (batch.sequence, (index, batch))));
        }
        let sequence = batches
            .last_key_value()
            .map_or(0, |(sequence, _)| *sequence);
        let snapshot = (batches.values().rev()).find(|(_, batch)| batch.incarnations.is_some());
        let (active_index, first_sequence) =
            snapshot.map_or((0, 0), |(index, batch)| (*index, batch.sequence));
        let batches = batches.split_off(&first_sequence);
        let is_intact = is_readable
            && first_sequence > 0
            && first_sequence + batches.len() as u64 == sequence + 1;
        let files = Self {
            paths,
            log_id,
            file_bytes: byte_count / 2,
            sequence,
            active_index,
            active: None,
            is_reserved: false,
        };
        let batches = batches.into_values().map(|(_, batch)| batch);
        (files, is_intact.then(|| batches.collect()))
    }

    /// Returns whether the next batch must be a snapshot.
    pub fn needs_snapshot(&self) -> bool {
        (self.active.as_ref()).is_none_or(|(_, length, max_length)| length >= max_length)
    }

    fn open_file(&self, index: usize) -> io::Result<File> {
        let path = &self.paths[index];
        let directory = path.parent().expect("the path has a directory");
        fs::create_dir_all(directory)?;
        let file = File::options()
            .create(true)
            .truncate(false)
            .write(true)
            .open(path)?;
        for directory in directory.ancestors().take(2) {
            File::open(directory)?.sync_all()?;
        }
        Ok(file)
    }

    /// Allocates both files, so that a disk which fills later still takes the log.
    fn reserve_space(&mut self) -> io::Result<()> {
        for index in 0..self.paths.len() {
            let flags = rustix::fs::FallocateFlags::KEEP_SIZE;
            if let Err(error) =
                rustix::fs::fallocate(self.open_file(index)?, flags, 0, self.file_bytes)
            {
                tracing::warn!(path = %self.paths[index].display(), %error, "cannot reserve the write-ahead log's space");
            }
        }
        self.is_reserved = true;
        Ok(())
    }

    /// Writes and syncs one batch. It is a snapshot if `incarnations` is given.
    pub fn write_batch(
        &mut self,
        incarnations: Option<Vec<u64>>,
        runs: Vec<Run>,
    ) -> io::Result<()> {
        // After a failed sync the file's state is unknown, so only a snapshot in the other may follow.
        let active = self.active.take().filter(|_| incarnations.is_none());
        if !self.is_reserved && !runs.is_empty() {
            self.reserve_space()?;
        }
        self.sequence += 1;
        let batch = Batch {
            log_id: self.log_id,
            sequence: self.sequence,
            incarnations,
            runs,
        };
        let body = batch.encode();
        let length = (LENGTH_BYTES + body.len()).next_multiple_of(BLOCK_BYTES);
        let mut bytes = Vec::with_capacity(length);
        bytes.extend((body.len() as u64).to_le_bytes());
        bytes.extend_from_slice(&body);
        bytes.resize(length, 0);
        let length = length as u64;
        let (index, (file, offset, max_length)) = match active {
            Some(active) => (self.active_index, active),
            None => {
                assert!(
                    batch.incarnations.is_some(),
                    "batch {} must be a snapshot",
                    batch.sequence
                );
                let index = 1 - self.active_index;
                (
                    index,
                    (self.open_file(index)?, 0, self.file_bytes.max(4 * length)),
                )
            }
        };
        file.write_all_at(&bytes, offset)?;
        file.sync_data()?;
        (self.active_index, self.active) = (index, Some((file, offset + length, max_length)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG_ID: u64 = 7;

    /// Writes `batch_count` batches to files of four blocks, and returns the path of the last.
    fn write_batches(directory: &Path, batch_count: u64) -> PathBuf {
        let (mut files, _) = LogFiles::open(directory, LOG_ID, 8 * BLOCK_BYTES as u64);
        for _ in 0..batch_count {
            let incarnations = files.needs_snapshot().then(Vec::new);
            files.write_batch(incarnations, Vec::new()).unwrap();
        }
        files.paths[files.active_index].clone()
    }

    fn read_sequences(directory: &Path, log_id: u64) -> Option<Vec<u64>> {
        let (_, batches) = LogFiles::open(directory, log_id, 0);
        Some(batches?.iter().map(|batch| batch.sequence).collect())
    }

    #[test]
    fn damage_before_the_last_batch_is_detected() {
        for (block_index, expected) in [(0, None), (1, None), (2, Some(vec![9, 10]))] {
            let directory = tempfile::tempdir().unwrap();
            let path = write_batches(directory.path(), 11);
            assert_eq!(
                read_sequences(directory.path(), LOG_ID),
                Some(vec![9, 10, 11])
            );
            let file = File::options().write(true).open(path).unwrap();
            file.write_all_at(&[0xff], (block_index * BLOCK_BYTES + 14) as u64)
                .unwrap();
            assert_eq!(read_sequences(directory.path(), LOG_ID), expected);
        }
    }

    #[test]
    fn torn_snapshot_leaves_the_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = File::options()
            .write(true)
            .open(write_batches(directory.path(), 9));
        file.unwrap().write_all_at(&[0xff], 14).unwrap();
        assert_eq!(
            read_sequences(directory.path(), LOG_ID),
            Some(vec![5, 6, 7, 8])
        );
    }

    #[test]
    fn missing_log_is_not_an_empty_one() {
        let directory = tempfile::tempdir().unwrap();
        write_batches(directory.path(), 1);
        assert_eq!(read_sequences(directory.path(), LOG_ID + 1), None);
    }
}
