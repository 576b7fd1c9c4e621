//! Reads the pages of a WAL-mode database that is in use, and delays its writers only for the WAL.
//!
//! A read transaction stays open throughout. While it does, every page that changes in the database
//! file is also in the WAL, so the file as read at any time, overlaid with the WAL, is the database.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagefill_format::{PageNumber, PageSize};
use rusqlite::{Connection, OpenFlags};

use super::checksums::PageSink;
use crate::import_source::{BUSY_TIMEOUT, append_suffix};

const WAL_HEADER_BYTES: usize = 32;
const WAL_SALTS_OFFSET: usize = 16;
const WAL_FRAME_HEADER_BYTES: usize = 24;
const READ_BUFFER_BYTES: usize = 256 << 10;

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

/// Returns a connection whose read transaction keeps every later commit in the WAL.
pub fn begin_read_transaction(path: &Path) -> Result<Connection> {
    let reader = open_database(path)?;
    reader.execute_batch("BEGIN")?;
    reader.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(()))?;
    Ok(reader)
}

/// Opens the WAL of the canonical `path`, and returns it with its salts and its number of committed frames.
fn open_wal(path: &Path) -> Result<(BufReader<File>, u64, u32)> {
    let sql = "PRAGMA wal_checkpoint(NOOP)";
    let frame_count = open_database(path)?.query_row(sql, [], |row| row.get(1))?;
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
