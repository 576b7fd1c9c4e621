//! Turns a SQLite database, in whatever state, into a file that is consistent and does not change.
//!
//! | State of the database | Method |
//! |---|---|
//! | The main file is complete | Read in place, under a read transaction that keeps it unchanged |
//! | The write-ahead log has frames | SQLite's backup API, from one read transaction |
//! | Hot journal, or a log that cannot be indexed in a read-only directory | Copy the files, recover the copy |
//!
//! No method writes to the database, its log or its journal.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::import_check::check_database;
use crate::litestream::fence::is_fenced;

pub const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes that SQLite's `unix` VFS read-locks for a SHARED lock.
const SHARED_LOCK_OFFSET: libc::off_t = 0x4000_0002;
const SHARED_LOCK_LENGTH: libc::off_t = 510;
/// The suffixes of the files that hold the contents of a database.
pub const FILE_SUFFIXES: [&str; 3] = ["", "-wal", "-journal"];

/// A plain SQLite file that stays unchanged while this value exists.
pub struct StableImage {
    pub path: PathBuf,
    /// Declared before the connection, which can remove its empty log only once this is released.
    _lock: Option<File>,
    connection: Option<Connection>,
}

impl StableImage {
    /// Returns an image of the committed state of `source_path`. If that takes a copy, or if
    /// `is_copy_forced`, the copy is made at `copy_path`.
    pub fn create(source_path: &Path, copy_path: &Path, is_copy_forced: bool) -> Result<Self> {
        // SQLite looks for the log and journal beside the target of a symbolic link.
        let source_path = fs::canonicalize(source_path)?;
        ensure!(source_path.is_file(), "not a regular file");
        let source_file = File::open(&source_path)?;
        match begin_read_transaction(&source_path) {
            Ok(connection) if is_copy_forced || has_contents(&source_path, "-wal") => {
                let mut copy = Connection::open(copy_path)?;
                copy.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
                let result = Backup::new(&connection, &mut copy)?.step(-1)?;
                ensure!(result == StepResult::Done, "the copy ended with {result:?}");
                // A backup gives its destination a schema version of its own.
                let version: i64 =
                    connection.pragma_query_value(None, "schema_version", |row| row.get(0))?;
                copy.pragma_update(None, "schema_version", version)?;
            }
            Ok(connection) => {
                acquire_shared_lock(&source_file).context("cannot lock the file")?;
                return Ok(Self {
                    path: source_path,
                    _lock: Some(source_file),
                    connection: Some(connection),
                });
            }
            Err(error) if requires_write_access(&error) => recover_copy(&source_path, copy_path)?,
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => bail!(
                "the file is not a database; decrypt or decompress it, or load a SQL dump with \
                 `sqlite3 NEW.db < FILE`"
            ),
            Err(error) => return Err(error.into()),
        }
        Ok(Self {
            path: copy_path.to_owned(),
            _lock: None,
            connection: None,
        })
    }

    /// Fails if the image is corrupt, needs an extension, or refuses writes.
    pub fn check(&self) -> Result<()> {
        let check = |connection: &Connection| {
            ensure!(
                !is_fenced(connection)?,
                "`pagefill cutover` has made it refuse writes; import it with --cutover, or run `pagefill cutover --undo`"
            );
            check_database(connection)
        };
        match &self.connection {
            Some(connection) => check(connection),
            None => check(&Connection::open(&self.path)?),
        }
    }
}

/// The transaction blocks commits in rollback mode, and checkpoints in WAL mode with an empty log.
fn begin_read_transaction(path: &Path) -> rusqlite::Result<Connection> {
    // A writable connection would roll back a journal or checkpoint a log. If neither exists it
    // is used, because only it removes the empty log and index that opening creates in WAL mode.
    let has_recovery_file = ["-wal", "-journal"]
        .iter()
        .any(|suffix| append_suffix(path, suffix).exists());
    let flags = if has_recovery_file {
        OpenFlags::SQLITE_OPEN_READ_ONLY
    } else {
        OpenFlags::SQLITE_OPEN_READ_WRITE
    };
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.execute_batch("BEGIN")?;
    connection.query_row("SELECT count(*) FROM sqlite_schema", [], |_| Ok(()))?;
    Ok(connection)
}

/// Repeats the connection's SHARED lock as an open file description lock. The connection's own is
/// a POSIX lock, which the process loses when it closes any descriptor of the file.
fn acquire_shared_lock(file: &File) -> nix::Result<()> {
    let lock = libc::flock {
        l_type: libc::F_RDLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start: SHARED_LOCK_OFFSET,
        l_len: SHARED_LOCK_LENGTH,
        l_pid: 0,
    };
    fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).map(drop)
}

fn requires_write_access(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::ReadOnly | ErrorCode::CannotOpen)
    )
}

/// Copies the database with its log or journal, and lets SQLite recover the copy.
fn recover_copy(source_path: &Path, copy_path: &Path) -> Result<()> {
    let get_versions =
        || FILE_SUFFIXES.map(|suffix| get_file_version(&append_suffix(source_path, suffix)));
    let versions = get_versions();
    for (suffix, _) in FILE_SUFFIXES
        .iter()
        .zip(versions)
        .filter(|(_, version)| version.is_some())
    {
        // `fs::copy` would make the copy of a read-only file read-only.
        let mut source = File::open(append_suffix(source_path, suffix))?;
        std::io::copy(
            &mut source,
            &mut File::create(append_suffix(copy_path, suffix))?,
        )?;
    }
    ensure!(
        versions == get_versions(),
        "the database changed while it was being copied; try again"
    );
    let copy = Connection::open(copy_path)?;
    copy.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
    Ok(())
}

fn get_file_version(path: &Path) -> Option<(u64, SystemTime)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.len(), metadata.modified().ok()?))
}

fn has_contents(path: &Path, suffix: &str) -> bool {
    get_file_version(&append_suffix(path, suffix)).is_some_and(|(length, _)| length > 0)
}

pub fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
