//! Reads the pages of a WAL-mode database that is in use, and delays its writers only for the WAL.
//!
//! A read transaction stays open throughout. While it does, every page that changes in the database
//! file is also in the WAL, so the file as read at any time, overlaid with the WAL, is the database.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagefill_format::page_checksum::{has_checksum_trailer, has_page_checksums};
use pagefill_format::{PageNumber, PageSize};
use roaring::RoaringBitmap;
use rusqlite::{Connection, OpenFlags, config::DbConfig, ffi};

use super::fence::is_fenced;
use crate::checksums::PageSink;
use crate::stable_image::{BUSY_TIMEOUT, append_suffix};

const WAL_HEADER_BYTES: usize = 32;
const WAL_SALTS_OFFSET: usize = 16;
const WAL_FRAME_HEADER_BYTES: usize = 24;
/// SQLite never writes the page at this offset.
const LOCK_BYTE_OFFSET: u32 = 1 << 30;
const READ_BUFFER_BYTES: usize = 256 << 10;
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(1);

pub struct LiveDatabase {
    /// Holds the read transaction.
    pub reader: Connection,
    path: PathBuf,
    page_size: PageSize,
    /// Declared after the connection, whose POSIX locks end when any descriptor of the file closes.
    _file: File,
}

pub fn open_database(path: &Path) -> Result<Connection> {
    // SQLite would open the file read-only, and leave a WAL that its owner cannot write.
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).context("cannot write to it")?;
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    let mode: String = connection.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
    ensure!(
        mode == "wal",
        "its journal_mode is {mode}, but a cutover needs WAL"
    );
    Ok(connection)
}

/// Reads page 1 of the database file through the descriptor of `connection`, since closing another
/// descriptor would release the POSIX locks of this process.
fn read_first_file_page(connection: &Connection) -> Result<Vec<u8>> {
    let page_size: i32 = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let mut page = vec![0u8; page_size as usize];
    let mut file: *mut ffi::sqlite3_file = std::ptr::null_mut();
    // SAFETY: only this thread uses the connection. SQLITE_FCNTL_FILE_POINTER stores a pointer to its
    // main file, which lives as long as the connection, and `page` has room for `page_size` bytes.
    let status = unsafe {
        let (operation, argument) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument);
        let read = (file.as_ref().and_then(|file| file.pMethods.as_ref()?.xRead))
            .context("its file is not open")?;
        read(file, page.as_mut_ptr().cast(), page_size, 0)
    };
    ensure!(
        status == ffi::SQLITE_OK,
        "cannot read page 1: {}",
        ffi::Error::new(status)
    );
    Ok(page)
}

/// Returns the last committed version of page 1 in the WAL. Returns `None` if there is none, or if the
/// WAL restarts meanwhile, which follows a complete checkpoint.
fn read_first_wal_page(path: &Path, page_size: u32) -> Result<Option<Vec<u8>>> {
    let read_page = || {
        let (wal, salts, frame_count) = open_wal(&fs::canonicalize(path)?)?;
        let wal = wal.into_inner();
        let frame_bytes = WAL_FRAME_HEADER_BYTES as u64 + u64::from(page_size);
        for index in (0..u64::from(frame_count)).rev() {
            let offset = WAL_HEADER_BYTES as u64 + index * frame_bytes;
            let mut page_number = [0; 4];
            wal.read_exact_at(&mut page_number, offset)?;
            if PageNumber::from_be_bytes(page_number) == 1 {
                let (mut page, mut current_salts) = (vec![0; page_size as usize], [0; 8]);
                wal.read_exact_at(&mut page, offset + WAL_FRAME_HEADER_BYTES as u64)?;
                wal.read_exact_at(&mut current_salts, WAL_SALTS_OFFSET as u64)?;
                return Ok((u64::from_be_bytes(current_salts) == salts).then_some(page));
            }
        }
        anyhow::Ok(None)
    };
    read_page().or_else(ignore_truncated_wal)
}

/// Returns the default value if the WAL is empty, or a checkpoint has truncated it.
fn ignore_truncated_wal<T: Default>(error: anyhow::Error) -> Result<T> {
    match error.downcast_ref().map(io::Error::kind) {
        Some(io::ErrorKind::UnexpectedEof) => Ok(T::default()),
        _ => Err(error),
    }
}

/// Returns whether the WAL has every page of the database, as after a `VACUUM`.
fn has_all_pages_in_wal(path: &Path, connection: &Connection, page_size: u32) -> Result<bool> {
    let page_count = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    let (wal, _, frame_count) = open_wal(&fs::canonicalize(path)?)?;
    let frame_bytes = WAL_FRAME_HEADER_BYTES as u64 + u64::from(page_size);
    let mut page_numbers = RoaringBitmap::from([LOCK_BYTE_OFFSET / page_size + 1]);
    for index in 0..u64::from(frame_count) {
        let (offset, mut page_number) = (WAL_HEADER_BYTES as u64 + index * frame_bytes, [0; 4]);
        wal.get_ref().read_exact_at(&mut page_number, offset)?;
        page_numbers.insert(PageNumber::from_be_bytes(page_number));
    }
    Ok(page_numbers.contains_range(1..=page_count))
}

/// Fails if the checksum VFS has written the database, and so would reject the pages of a fence.
/// A database that already has a fence passes, so that its cutover can be finished.
pub fn check_no_page_checksums(path: &Path, connection: &Connection) -> Result<()> {
    if is_fenced(connection)? {
        return Ok(());
    }
    let page_size = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
    // The file is read last, so that it has the pages of a concurrent checkpoint.
    let wal_page = read_first_wal_page(path, page_size)?;
    let file_page = read_first_file_page(connection)?;
    // The VFS may compute checksums only at the checkpoint, so a new trailer counts even if it is zero.
    let has_checksums = has_page_checksums(&file_page)
        || wal_page.is_some_and(|page| {
            has_page_checksums(&page) || (has_checksum_trailer(&page) && !has_checksum_trailer(&file_page))
        })
        // The VFS accepts a file with zeroed trailers only while it reads no page from it.
        || (has_checksum_trailer(&file_page)
            && has_all_pages_in_wal(path, connection, page_size).or_else(ignore_truncated_wal)?);
    // A checkpoint without that VFS would write pages with invalid checksums.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, has_checksums)?;
    ensure!(
        !has_checksums,
        "it has the page checksums of SQLite's checksum VFS, which could not read it after a cutover; \
         stop its writers, and run `pagefill import TENANT FILE` without --cutover"
    );
    Ok(())
}

/// Returns a connection whose read transaction keeps every later commit in the WAL.
pub fn begin_read_transaction(path: &Path) -> Result<Connection> {
    let reader = open_database(path)?;
    reader.execute_batch("BEGIN")?;
    reader.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(()))?;
    Ok(reader)
}

/// The pragma reports busy, without calling the busy handler, while a writer updates the WAL index.
fn count_wal_frames(connection: &Connection) -> Result<u32> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        let frame_count: i64 =
            connection.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1))?;
        if let Ok(frame_count) = frame_count.try_into() {
            return Ok(frame_count);
        }
        ensure!(
            Instant::now() < deadline,
            "its WAL index has been locked for {BUSY_TIMEOUT:?}"
        );
        std::thread::sleep(BUSY_RETRY_DELAY);
    }
}

/// Opens the WAL of the canonical `path`, and returns it with its salts and its number of committed frames.
fn open_wal(path: &Path) -> Result<(BufReader<File>, u64, u32)> {
    let frame_count = count_wal_frames(&open_database(path)?)?;
    let wal = File::open(append_suffix(path, "-wal"))?;
    let mut wal = BufReader::with_capacity(READ_BUFFER_BYTES, wal);
    let mut header = [0; WAL_HEADER_BYTES];
    wal.read_exact(&mut header)?;
    let salts = std::array::from_fn(|index| header[WAL_SALTS_OFFSET + index]);
    Ok((wal, u64::from_be_bytes(salts), frame_count))
}

/// Returns the WAL's salts, and the offset at which its last commit ends.
pub fn read_wal_position(path: &Path) -> Result<(u64, u64)> {
    let page_size: u32 =
        open_database(path)?.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let (_, salts, frame_count) = open_wal(&fs::canonicalize(path)?)?;
    let frame_bytes = WAL_FRAME_HEADER_BYTES as u64 + u64::from(page_size);
    let end_offset = WAL_HEADER_BYTES as u64 + u64::from(frame_count) * frame_bytes;
    Ok((salts, end_offset))
}

/// Passes the pages of `file` to `sink`, up to its length at the start.
fn read_file_pages(file: &File, page_size: PageSize, sink: &mut impl PageSink) -> Result<()> {
    let page_count = (file.metadata()?.len() / page_size.get() as u64) as u32;
    sink.resize(page_size, page_count)?;
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    let mut page = vec![0; page_size.get()];
    for page_number in 1..=page_count {
        // A checkpoint has truncated the file.
        if reader.fill_buf()?.is_empty() {
            break;
        }
        reader.read_exact(&mut page)?;
        sink.write_page(page_number, &page)?;
    }
    Ok(())
}

impl LiveDatabase {
    /// Begins the read transaction, and passes the database file's pages to `sink`.
    pub fn read_file(path: &Path, sink: &mut impl PageSink) -> Result<Self> {
        // SQLite looks for the WAL beside the target of a symbolic link.
        let path = fs::canonicalize(path)?;
        let file = File::open(&path)?;
        let reader = begin_read_transaction(&path)?;
        let page_size: u32 = reader.pragma_query_value(None, "page_size", |row| row.get(0))?;
        let page_size = page_size.try_into()?;
        read_file_pages(&file, page_size, sink)?;
        Ok(Self {
            reader,
            path,
            page_size,
            _file: file,
        })
    }

    /// Brings the `sink` of `read_file` to the latest commit. The database must be fenced.
    pub fn read_wal(&self, sink: &mut impl PageSink) -> Result<()> {
        let connection = open_database(&self.path)?;
        let page_count = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
        sink.resize(self.page_size, page_count)?;
        let (mut wal, _, frame_count) = open_wal(&self.path)?;
        let (mut header, mut page) = ([0; WAL_FRAME_HEADER_BYTES], vec![0; self.page_size.get()]);
        for _ in 0..frame_count {
            wal.read_exact(&mut header)?;
            wal.read_exact(&mut page)?;
            let page_number = PageNumber::from_be_bytes(std::array::from_fn(|index| header[index]));
            if page_number <= page_count {
                sink.write_page(page_number, &page)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_count_waits_for_a_writer_that_is_updating_the_wal_index() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("source.db");
        let writer = Connection::open(&path).unwrap();
        (writer.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE items (id)")).unwrap();
        let connection = open_database(&path).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        // The two copies of the index header differ, as in the middle of a commit. Byte 4 is unused.
        let index = File::options()
            .write(true)
            .open(append_suffix(&path, "-shm"))
            .unwrap();
        index.write_all_at(&[1], 4).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(200));
                index.write_all_at(&[0], 4).unwrap();
            });
            assert_eq!(count_wal_frames(&connection).unwrap(), 2);
        });
    }
}
