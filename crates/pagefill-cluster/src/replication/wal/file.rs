//! The write-ahead log on disk: numbered batches in two files that take turns.
//!
//! A file starts with a snapshot of every entry that is still needed, so the other file is free
//! from then on. One batch is written at a time, and starts on a block boundary. A crash can
//! therefore tear only the last batch, and a gap in the numbers proves damage. A third file names
//! the last synced batch, which tells damage to that batch from a torn write.
//!
//! A process writes only to files that it has read or created.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Write},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use pagefill_format::{Epoch, TenantName, envelope::Envelope};
use serde::{Deserialize, Serialize};

use super::mark::LogPosition;
use crate::message::LogEntry;

const BLOCK_BYTES: usize = 4096;
const LENGTH_BYTES: usize = 8;
/// A batch waits for one such step at most. Where allocation writes zeros, all steps take 50 ms or more.
const RESERVATION_STEP_BYTES: u64 = 1 << 20;
/// A batch waits for the write and the sync of one such step at most.
const ERASURE_STEP_BYTES: u64 = 1 << 20;
/// A snapshot can hold the backlogs of a store outage, so a batch is written in parts of this size.
const MAX_BUFFER_BYTES: usize = 4 << 20;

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

/// Written after the sync of the batch at its position, and not synced itself.
#[derive(Serialize, Deserialize)]
struct SyncRecord {
    /// Fixed-size encodings, so that each record overwrites the whole of the previous one.
    incarnation: [u8; 8],
    sequence: [u8; 8],
}

impl Envelope for SyncRecord {
    const NAME: &'static str = "write-ahead log sync record";
    const MAGIC: [u8; 4] = *b"PFWS";
    const VERSION: u8 = 1;
}

/// Returns `None` if the record is absent or torn, as it may be after a power loss.
fn read_synced_position(path: &Path) -> Option<LogPosition> {
    let record = SyncRecord::decode(&fs::read(path).ok()?).ok()?;
    Some(LogPosition {
        incarnation: u64::from_le_bytes(record.incarnation),
        sequence: u64::from_le_bytes(record.sequence),
    })
}

/// The device and inode number of a file.
type FileId = (u64, u64);

fn get_file_id(file: &File) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    Ok((metadata.dev(), metadata.ino()))
}

/// Returns no id and no contents if the file does not exist.
fn read_file(path: &Path) -> io::Result<(Option<FileId>, Vec<u8>)> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((None, Vec::new())),
        result => result?,
    };
    let mut contents = Vec::new();
    file.read_to_end(&mut contents)?;
    Ok((Some(get_file_id(&file)?), contents))
}

/// Writes whole blocks from `offset` on, through a `buffer` of at most `MAX_BUFFER_BYTES`.
struct BlockWriter<'a> {
    file: &'a File,
    offset: u64,
    buffer: &'a mut Vec<u8>,
}

impl Write for BlockWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == MAX_BUFFER_BYTES {
            self.flush()?;
        }
        let byte_count = bytes.len().min(MAX_BUFFER_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..byte_count]);
        Ok(byte_count)
    }

    /// Fills the last block with zeros.
    fn flush(&mut self) -> io::Result<()> {
        let length = self.buffer.len().next_multiple_of(BLOCK_BYTES);
        self.buffer.resize(length, 0);
        self.file.write_all_at(self.buffer, self.offset)?;
        self.offset += length as u64;
        self.buffer.clear();
        Ok(())
    }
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

/// The allocation of the files' space, which the first entry starts.
enum Reservation {
    NotStarted,
    /// The space before `offset` is allocated.
    Running {
        files: [File; 2],
        offset: u64,
    },
    Finished,
}

pub(super) struct LogFiles {
    paths: [PathBuf; 2],
    /// The files at `paths` that this process has read or created.
    file_ids: [Option<FileId>; 2],
    sync_record_path: PathBuf,
    sync_record_file: Option<File>,
    /// Whether a file could not be read, and so may hold entries that were not recovered.
    pub has_read_error: bool,
    pub log_id: u64,
    /// The process that writes the batches.
    incarnation: u64,
    file_bytes: u64,
    /// The number of the last batch that was written, or was attempted.
    pub sequence: u64,
    /// The file that holds the last durable snapshot.
    active_index: usize,
    /// That file, its end, and the length at which it is replaced. `None` after an error.
    active: Option<(File, u64, u64)>,
    reservation: Reservation,
    /// The end of what has been written to each file since the last erasure began.
    written_lengths: [u64; 2],
    /// What the running erasure has yet to overwrite in each file, unless later batches do.
    unerased_ranges: [Range<u64>; 2],
    /// False until this process has synced the file at `active_index`, which the previous one may not have.
    is_active_synced: bool,
    /// That of the last batch. A new one would cost a page fault for each block.
    buffer: Vec<u8>,
}

impl LogFiles {
    /// Also returns the batches from the last snapshot on, unless some are missing.
    ///
    /// After a read error it returns none, and `write_batch` fails for as long as either file exists.
    pub fn open(
        directory: &Path,
        log_id: u64,
        byte_count: u64,
        incarnation: u64,
    ) -> (Self, Option<Vec<Batch>>) {
        let [first_path, second_path, sync_record_path] =
            ["0", "1", "synced"].map(|suffix| directory.join(format!("{log_id:016x}.{suffix}")));
        let paths = [first_path, second_path];
        let (mut batches, mut file_ids, mut is_readable) = (BTreeMap::new(), [None; 2], true);
        let mut written_lengths = [0; 2];
        for (index, path) in paths.iter().enumerate() {
            let contents;
            (file_ids[index], contents) = read_file(path).unwrap_or_else(|error| {
                tracing::error!(path = %path.display(), %error, "cannot read the write-ahead log; restart this server when the file is readable");
                is_readable = false;
                Default::default()
            });
            written_lengths[index] = contents.len() as u64;
            let parsed = parse_batches(&contents, log_id).into_iter();
            batches.extend(parsed.map(|batch| (batch.sequence, (index, batch))));
        }
        let sequence = batches
            .last_key_value()
            .map_or(0, |(sequence, _)| *sequence);
        let snapshot = (batches.values().rev()).find(|(_, batch)| batch.incarnations.is_some());
        let incarnations = snapshot.and_then(|(_, batch)| batch.incarnations.as_ref());
        let synced_sequence = read_synced_position(&sync_record_path)
            .filter(|synced| incarnations.is_some_and(|known| known.contains(&synced.incarnation)))
            .map_or(0, |synced| synced.sequence);
        let (active_index, first_sequence) =
            snapshot.map_or((0, 0), |(index, batch)| (*index, batch.sequence));
        let batches = batches.split_off(&first_sequence);
        let is_intact = is_readable
            && first_sequence > 0
            && synced_sequence <= sequence
            && first_sequence + batches.len() as u64 == sequence + 1;
        let files = Self {
            paths,
            file_ids: if is_readable { file_ids } else { [None; 2] },
            sync_record_path,
            sync_record_file: None,
            has_read_error: !is_readable,
            log_id,
            incarnation,
            file_bytes: byte_count / 2,
            sequence: sequence.max(synced_sequence),
            active_index,
            active: None,
            reservation: Reservation::NotStarted,
            written_lengths,
            unerased_ranges: Default::default(),
            is_active_synced: false,
            buffer: Vec::new(),
        };
        let batches = batches.into_values().map(|(_, batch)| batch);
        (files, is_intact.then(|| batches.collect()))
    }

    /// Returns whether the next batch must be a snapshot.
    pub fn needs_snapshot(&self) -> bool {
        (self.active.as_ref()).is_none_or(|(_, length, max_length)| length >= max_length)
    }

    /// Fails for a file that may hold entries which this process has not recovered.
    fn open_known_file(&mut self, index: usize) -> io::Result<File> {
        let path = &self.paths[index];
        let file = match File::create_new(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                File::options().write(true).open(path)?
            }
            result => {
                let file = result?;
                self.file_ids[index] = Some(get_file_id(&file)?);
                file
            }
        };
        match self.file_ids[index] == Some(get_file_id(&file)?) {
            true => Ok(file),
            false => Err(io::Error::other(format!(
                "{} was unreadable or not mounted at this server's start, and is left unchanged; \
                 restart the server to read it",
                path.display()
            ))),
        }
    }

    /// Opens both files, since a snapshot in one would supersede the batches in the other.
    fn open_files(&mut self) -> io::Result<[File; 2]> {
        let directory = self.paths[0].parent().expect("the path has a directory");
        let directory = directory.to_owned();
        fs::create_dir_all(&directory)?;
        let files = [self.open_known_file(0)?, self.open_known_file(1)?];
        for directory in directory.ancestors().take(2) {
            File::open(directory)?.sync_all()?;
        }
        Ok(files)
    }

    fn write_sync_record(&mut self) -> io::Result<()> {
        let file = match self.sync_record_file.take() {
            Some(file) => file,
            None => File::create(&self.sync_record_path)?,
        };
        let record = SyncRecord {
            incarnation: self.incarnation.to_le_bytes(),
            sequence: self.sequence.to_le_bytes(),
        };
        (self.sync_record_file.insert(file)).write_all_at(&record.encode(), 0)
    }

    /// Returns whether `reserve_next_part` has work left.
    pub fn is_reserving(&self) -> bool {
        matches!(self.reservation, Reservation::Running { .. })
    }

    /// Allocates a part of both files, so that a disk which fills later still takes the log.
    pub fn reserve_next_part(&mut self) {
        let Reservation::Running { files, offset } = &mut self.reservation else {
            return;
        };
        let length = RESERVATION_STEP_BYTES.min(self.file_bytes - *offset);
        let flags = rustix::fs::FallocateFlags::KEEP_SIZE;
        let result =
            (files.iter()).try_for_each(|file| rustix::fs::fallocate(file, flags, *offset, length));
        *offset += length;
        if let Err(error) = result {
            tracing::warn!(path = %self.paths[0].display(), %error, "cannot reserve the write-ahead log's space");
        }
        if result.is_err() || *offset == self.file_bytes {
            self.reservation = Reservation::Finished;
        }
    }

    /// Returns whether an erasure would overwrite anything.
    pub fn has_written_bytes(&self) -> bool {
        self.written_lengths != [0; 2]
    }

    /// Makes the next batch a snapshot. Once that is durable, `erase_next_part` overwrites all earlier batches.
    pub fn begin_erasure(&mut self) {
        // One block at least, so that a step follows.
        let lengths = std::mem::take(&mut self.written_lengths);
        self.unerased_ranges = lengths.map(|length| 0..length.max(BLOCK_BYTES as u64));
        self.active = None;
    }

    /// Returns whether `erase_next_part` has work left.
    pub fn is_erasing(&self) -> bool {
        self.unerased_ranges.iter().any(|range| !range.is_empty())
    }

    /// Durably writes zeros over a part of what the files held at `begin_erasure`. The last batch must
    /// have succeeded. An error ends the erasure.
    ///
    /// A truncation would lose the reserved space, and make each later sync extend the file.
    pub fn erase_next_part(&mut self) -> io::Result<()> {
        let (_, active_length, _) = self.active.as_ref().expect("a snapshot is durable");
        let range = &mut self.unerased_ranges[self.active_index];
        range.start = range.start.max(*active_length);
        let Some(index) = (self.unerased_ranges.iter()).position(|range| !range.is_empty()) else {
            return Ok(());
        };
        let Range { start, end } = self.unerased_ranges[index];
        let result = self.open_known_file(index).and_then(|file| {
            let end = end.min(file.metadata()?.len());
            let zeros = vec![0; end.saturating_sub(start).min(ERASURE_STEP_BYTES) as usize];
            file.write_all_at(&zeros, start)?;
            file.sync_data()
        });
        self.unerased_ranges[index].start += ERASURE_STEP_BYTES;
        if result.is_err() {
            let ranges = std::mem::take(&mut self.unerased_ranges);
            for (length, range) in self.written_lengths.iter_mut().zip(ranges) {
                *length = range.end.max(*length);
            }
        }
        result
    }

    /// Writes and syncs one batch. It is a snapshot if `incarnations` is given.
    pub fn write_batch(
        &mut self,
        incarnations: Option<Vec<u64>>,
        runs: Vec<Run>,
    ) -> io::Result<()> {
        // After a failed sync the file's state is unknown, so only a snapshot in the other may follow.
        let active = self.active.take().filter(|_| incarnations.is_none());
        if matches!(self.reservation, Reservation::NotStarted) && !runs.is_empty() {
            let files = self.open_files()?;
            self.reservation = Reservation::Running { files, offset: 0 };
        }
        self.sequence += 1;
        let batch = Batch {
            log_id: self.log_id,
            sequence: self.sequence,
            incarnations,
            runs,
        };
        let body_length = batch.count_encoded_bytes();
        let length = (LENGTH_BYTES + body_length).next_multiple_of(BLOCK_BYTES) as u64;
        let (index, (file, offset, max_length)) = match active {
            Some(active) => (self.active_index, active),
            None => {
                assert!(
                    batch.incarnations.is_some(),
                    "batch {} must be a snapshot",
                    batch.sequence
                );
                let (index, max_length) = (1 - self.active_index, self.file_bytes.max(4 * length));
                let files = self.open_files()?;
                if !self.is_active_synced {
                    files[self.active_index].sync_data()?;
                    self.is_active_synced = true;
                }
                let [first_file, second_file] = files;
                let file = if index == 0 { first_file } else { second_file };
                // A backlog has grown the file, and its batches are all superseded.
                if file.metadata()?.len() > 2 * max_length {
                    file.set_len(max_length)?;
                }
                (index, (file, 0, max_length))
            }
        };
        self.written_lengths[index] = self.written_lengths[index].max(offset + length);
        self.buffer.clear();
        let mut writer = BlockWriter {
            file: &file,
            offset,
            buffer: &mut self.buffer,
        };
        writer.write_all(&(body_length as u64).to_le_bytes())?;
        batch.write_encoding(&mut writer)?;
        writer.flush()?;
        file.sync_data()?;
        (self.active_index, self.active) = (index, Some((file, offset + length, max_length)));
        // The batch is durable without it.
        if let Err(error) = self.write_sync_record() {
            tracing::debug!(path = %self.sync_record_path.display(), %error, "cannot write the sync record");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG_ID: u64 = 7;
    const INCARNATION: u64 = 11;

    /// Each file takes four blocks.
    fn open_log(directory: &Path) -> LogFiles {
        LogFiles::open(directory, LOG_ID, 8 * BLOCK_BYTES as u64, INCARNATION).0
    }

    fn write_empty_batch(files: &mut LogFiles) -> io::Result<()> {
        let incarnations = files.needs_snapshot().then(|| vec![INCARNATION]);
        files.write_batch(incarnations, Vec::new())
    }

    /// Writes `batch_count` batches, and returns the path of the last.
    fn write_batches(directory: &Path, batch_count: u64) -> PathBuf {
        let mut files = open_log(directory);
        (0..batch_count).for_each(|_| write_empty_batch(&mut files).unwrap());
        files.paths[files.active_index].clone()
    }

    /// Like `write_batches`, but the process stops before the sync of the last batch returns.
    fn write_batches_until_crash(directory: &Path, batch_count: u64) -> PathBuf {
        let mut files = open_log(directory);
        (1..batch_count).for_each(|_| write_empty_batch(&mut files).unwrap());
        let sync_record = fs::read(&files.sync_record_path).unwrap();
        write_empty_batch(&mut files).unwrap();
        fs::write(&files.sync_record_path, sync_record).unwrap();
        files.paths[files.active_index].clone()
    }

    fn read_sequences(directory: &Path, log_id: u64) -> Option<Vec<u64>> {
        let (_, batches) = LogFiles::open(directory, log_id, 0, INCARNATION + 1);
        Some(batches?.iter().map(|batch| batch.sequence).collect())
    }

    #[test]
    fn first_entry_is_written_before_the_space_is_reserved() {
        let (directory, byte_count) = (tempfile::tempdir().unwrap(), 9 * RESERVATION_STEP_BYTES);
        let mut files = LogFiles::open(directory.path(), LOG_ID, byte_count, INCARNATION).0;
        let count_allocated_bytes = |files: &LogFiles| -> u64 {
            let sizes = files.paths.iter().map(|path| fs::metadata(path).unwrap());
            sizes.map(|metadata| 512 * metadata.blocks()).sum()
        };
        write_empty_batch(&mut files).unwrap();
        assert!(!files.is_reserving());
        let run = Run {
            tenant: "app".parse().unwrap(),
            epoch: Epoch::ZERO,
            first_index: 0,
            entries: Vec::new(),
        };
        files.write_batch(None, vec![run]).unwrap();
        assert!(count_allocated_bytes(&files) < RESERVATION_STEP_BYTES);
        while files.is_reserving() {
            files.reserve_next_part();
        }
        assert!(count_allocated_bytes(&files) >= byte_count);
    }

    #[test]
    fn damage_before_the_last_batch_is_detected() {
        for (block_index, expected) in [(0, None), (1, None), (2, Some(vec![9, 10]))] {
            let directory = tempfile::tempdir().unwrap();
            let path = write_batches_until_crash(directory.path(), 11);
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
    fn damage_to_the_last_synced_batch_is_detected() {
        let damages: [fn(&File) -> io::Result<()>; 2] = [
            |file| file.write_all_at(&[0xff], (2 * BLOCK_BYTES + 14) as u64),
            |file| file.set_len(2 * BLOCK_BYTES as u64),
        ];
        for damage_file in damages {
            let directory = tempfile::tempdir().unwrap();
            let path = write_batches(directory.path(), 11);
            damage_file(&File::options().write(true).open(path).unwrap()).unwrap();
            assert_eq!(read_sequences(directory.path(), LOG_ID), None);
            write_batches(directory.path(), 1);
            assert_eq!(read_sequences(directory.path(), LOG_ID), Some(vec![12]));
        }
    }

    #[test]
    fn torn_snapshot_leaves_the_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = File::options()
            .write(true)
            .open(write_batches_until_crash(directory.path(), 9));
        file.unwrap().write_all_at(&[0xff], 14).unwrap();
        assert_eq!(
            read_sequences(directory.path(), LOG_ID),
            Some(vec![5, 6, 7, 8])
        );
    }

    #[test]
    fn older_snapshot_is_not_overwritten_before_the_recovered_one_is_synced() {
        let directory = tempfile::tempdir().unwrap();
        write_batches_until_crash(directory.path(), 9);
        let mut files = open_log(directory.path());
        let (index, older_path) = (
            files.active_index,
            files.paths[1 - files.active_index].clone(),
        );
        let older_contents = fs::read(&older_path).unwrap();
        // A sync of this device fails with EINVAL.
        files.paths[index] = "/dev/null".into();
        files.file_ids[index] = read_file(&files.paths[index]).unwrap().0;
        let result = write_empty_batch(&mut files);
        assert!(fs::read(&older_path).unwrap() == older_contents);
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }

    #[test]
    fn large_snapshot_is_written_through_a_bounded_buffer() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = open_log(directory.path());
        // Each takes 10 bytes.
        let incarnations = vec![u64::MAX; MAX_BUFFER_BYTES / 4];
        (files.write_batch(Some(incarnations.clone()), Vec::new())).unwrap();
        write_empty_batch(&mut files).unwrap();
        assert!(files.buffer.capacity() <= 2 * MAX_BUFFER_BYTES);
        let (_, batches) = LogFiles::open(directory.path(), LOG_ID, 0, INCARNATION + 1);
        let actual = batches.unwrap().into_iter().map(|batch| batch.incarnations);
        assert!(actual.eq([Some(incarnations), None]));
    }

    /// The files may take turns during an erasure, and the process may end after any step.
    #[test]
    fn erasure_removes_all_earlier_batches_and_no_later_one() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..4 {
            let directory = tempfile::tempdir().unwrap();
            let byte_count = 5 * ERASURE_STEP_BYTES;
            let mut files = LogFiles::open(directory.path(), LOG_ID, byte_count, INCARNATION).0;
            let write_batch = |files: &mut LogFiles, name: &str, run_count| {
                let run = Run {
                    tenant: name.repeat(10).parse().unwrap(),
                    epoch: Epoch::ZERO,
                    first_index: 0,
                    entries: Vec::new(),
                };
                let incarnations = files.needs_snapshot().then(|| vec![INCARNATION]);
                files
                    .write_batch(incarnations, vec![run; run_count])
                    .unwrap();
            };
            (0..40).for_each(|_| write_batch(&mut files, "purged", random.usize(..5000)));
            files.begin_erasure();
            while files.is_erasing() {
                for _ in 0..random.u8(1..8) {
                    write_batch(&mut files, "active", random.usize(..5000));
                }
                files.erase_next_part().unwrap();
                let sequences = read_sequences(directory.path(), LOG_ID).unwrap();
                assert_eq!(sequences.last(), Some(&files.sequence));
            }
            for contents in files.paths.iter().map(|path| fs::read(path).unwrap()) {
                assert!(!contents.windows(6).any(|bytes| bytes == b"purged"));
            }
        }
    }

    #[test]
    fn missing_log_is_not_an_empty_one() {
        let directory = tempfile::tempdir().unwrap();
        write_batches(directory.path(), 1);
        assert_eq!(read_sequences(directory.path(), LOG_ID + 1), None);
    }

    #[test]
    fn log_with_a_read_error_is_not_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let (path, moved_path) = (
            write_batches(directory.path(), 3),
            directory.path().join("moved"),
        );
        // Reading a directory fails with EISDIR.
        fs::rename(&path, &moved_path).unwrap();
        fs::create_dir(&path).unwrap();
        let mut files = open_log(directory.path());
        fs::remove_dir(&path).unwrap();
        fs::rename(&moved_path, &path).unwrap();
        let error = write_empty_batch(&mut files).unwrap_err();
        assert!(error.to_string().contains("left unchanged"), "{error}");
        assert_eq!(
            read_sequences(directory.path(), LOG_ID),
            Some(vec![1, 2, 3])
        );
    }

    #[test]
    fn log_that_is_mounted_after_the_start_is_not_overwritten() {
        let root = tempfile::tempdir().unwrap();
        let [directory, disk, hidden] =
            ["wal", "disk", "hidden"].map(|name| root.path().join(name));
        write_batches(&disk, 3);
        let mut files = open_log(&directory);
        write_empty_batch(&mut files).unwrap();
        fs::rename(&directory, hidden).unwrap();
        fs::rename(&disk, &directory).unwrap();
        let success_count = (0..12)
            .filter(|_| write_empty_batch(&mut files).is_ok())
            .count();
        assert_eq!(read_sequences(&directory, LOG_ID), Some(vec![1, 2, 3]));
        assert_eq!(success_count, 3);
    }

    #[test]
    fn file_that_a_backlog_has_grown_shrinks_when_it_is_reused() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = open_log(directory.path());
        let large_snapshot = vec![u64::MAX; 4 * BLOCK_BYTES];
        files.write_batch(Some(large_snapshot), Vec::new()).unwrap();
        for _ in 0..2 {
            files.write_batch(Some(Vec::new()), Vec::new()).unwrap();
        }
        let length = fs::metadata(&files.paths[files.active_index])
            .unwrap()
            .len();
        assert_eq!(length, files.file_bytes);
        assert_eq!(read_sequences(directory.path(), LOG_ID), Some(vec![3]));
    }
}
