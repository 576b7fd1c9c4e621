//! Turns a SQLite database, in whatever state, into a file that is consistent and does not change.
//!
//! | State of the database | Method |
//! |---|---|
//! | The main file is complete | Read in place, under a read transaction that keeps it unchanged |
//! | The write-ahead log has frames | SQLite's backup API, from one read transaction |
//! | Hot journal, or WAL mode without a log and index that this process may create | Copy the files, recover the copy |
//!
//! No method writes to the database, its log or its journal.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefill_format::TenantName;
use pagefill_scratch::VerifiedFile;
use pagefill_sqlite::TemporaryDatabase;
use pagefill_storage::{BackupReport, Progress, import_database, import_temporary_database};
use pagefill_store::Store;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::check::{CheckOptions, check_database, rebuild_full_text_indexes};
use crate::cutover::{WAL_WRITE_VERSION, WRITE_VERSION_OFFSET, fence::is_fenced};

pub const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes that SQLite's `unix` VFS read-locks for a SHARED lock.
const SHARED_LOCK_OFFSET: libc::off_t = 0x4000_0002;
const SHARED_LOCK_LENGTH: libc::off_t = 510;
pub const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
const COPY_BUFFER_BYTES: usize = 256 << 10;
pub const FILE_SUFFIXES: [&str; 3] = TemporaryDatabase::FILE_SUFFIXES;

/// A plain SQLite file that stays unchanged while this value exists.
pub enum StableImage {
    Original {
        path: PathBuf,
        /// Holds a lock. Declared before the connection, which can remove its empty log only once that is released.
        file: File,
        connection: Connection,
    },
    Copy(TemporaryDatabase),
}

impl StableImage {
    /// Returns an image of the committed state of `source_path`. If that takes a copy, or if
    /// `is_copy_forced`, the copy is made in `TMPDIR`.
    pub fn create(source_path: &Path, is_copy_forced: bool) -> Result<Self> {
        // SQLite looks for the log and journal beside the target of a symbolic link.
        let source_path = fs::canonicalize(source_path)?;
        ensure!(source_path.is_file(), "not a regular file");
        let source_file = File::open(&source_path)?;
        if would_leave_foreign_files(&source_path, &source_file)? {
            // The lock keeps the owner's connections from removing the log and its index.
            wait_for_shared_lock(&source_file).context("cannot lock the file")?;
            let has_index = || append_suffix(&source_path, "-shm").exists();
            if !has_index() {
                let result = recover_copy(&source_path);
                // If a connection has opened the database meanwhile, SQLite can read it.
                if !has_index() {
                    return result.map(Self::Copy);
                }
            }
        }
        let result = begin_read_transaction(&source_path);
        if let Ok(connection) = &result {
            check_not_fenced(connection)?;
        }
        match result {
            Ok(connection) if is_copy_forced || has_contents(&source_path, "-wal") => {
                copy_snapshot(&connection).map(Self::Copy)
            }
            Ok(connection) => {
                acquire_shared_lock(&source_file).context("cannot lock the file")?;
                Ok(Self::Original {
                    path: source_path,
                    file: source_file,
                    connection,
                })
            }
            Err(error) if requires_write_access(&error) => {
                recover_copy(&source_path).map(Self::Copy)
            }
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => bail!(
                "the file is not a database; decrypt or decompress it, or load a SQL dump with \
                 `sqlite3 NEW.db < FILE`"
            ),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails if `check_database` does. An image with a stale full-text index is replaced by a copy
    /// in which that is rebuilt.
    pub fn check(&mut self, options: CheckOptions) -> Result<()> {
        let stale_indexes = match self {
            Self::Original { connection, .. } => check_database(connection, options),
            Self::Copy(copy) => {
                copy.use_connection(|connection| check_database(&connection, options))
            }
        }?;
        if stale_indexes.is_empty() {
            return Ok(());
        }
        let reindex = |connection: Connection| {
            rebuild_full_text_indexes(&connection, &stale_indexes)?;
            anyhow::Ok(connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
        };
        match self {
            Self::Original { connection, .. } => {
                let mut copy = copy_snapshot(connection)?;
                copy.use_connection(reindex)?;
                *self = Self::Copy(copy);
                Ok(())
            }
            Self::Copy(copy) => copy.use_connection(reindex),
        }
    }

    /// Returns the file and its length. It is valid while the image exists.
    pub fn get_file(&self) -> io::Result<(Arc<dyn FileExt + Send + Sync>, u64)> {
        Ok(match self {
            Self::Original { file, .. } => (Arc::new(file.try_clone()?), file.metadata()?.len()),
            Self::Copy(copy) => (copy.get_file(""), copy.get_file("").get_length()),
        })
    }

    /// Creates `tenant` from the image.
    pub async fn upload(
        self,
        store: &Store,
        tenant: &TenantName,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        Ok(match &self {
            Self::Original { path, .. } => import_database(store, tenant, path, progress).await?,
            Self::Copy(copy) => {
                import_temporary_database(store, tenant, copy.get_file(""), progress).await?
            }
        })
    }
}

/// A copy of a fenced database is read-only too, so this must precede any write to one.
pub(crate) fn check_not_fenced(connection: &Connection) -> Result<()> {
    ensure!(
        !is_fenced(connection)?,
        "`pagefill cutover` has made it refuse writes; import it with --cutover, or run `pagefill cutover --undo`"
    );
    Ok(())
}

/// Returns whether a log and index that this process created would stop the writes of the file's
/// owner. Only root creates them for another user, and only a writable connection removes them.
fn would_leave_foreign_files(path: &Path, file: &File) -> Result<bool> {
    let mut header = [0; WRITE_VERSION_OFFSET + 1];
    let is_wal_mode = file.read_exact_at(&mut header, 0).is_ok()
        && header.starts_with(DATABASE_MAGIC)
        && header[WRITE_VERSION_OFFSET] >= WAL_WRITE_VERSION;
    let user_id = rustix::process::geteuid();
    let is_owner = user_id.is_root() || user_id.as_raw() == file.metadata()?.uid();
    let is_writable = rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok();
    Ok(is_wal_mode && !(is_owner && is_writable))
}

/// A connection holds an exclusive lock while it closes.
fn wait_for_shared_lock(file: &File) -> nix::Result<()> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        match acquire_shared_lock(file) {
            Err(Errno::EAGAIN) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_DELAY),
            result => return result,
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

fn create_empty_copy() -> io::Result<TemporaryDatabase> {
    TemporaryDatabase::new(Arc::new(VerifiedFile::create_unlinked()?))
}

/// Copies the state that the read transaction of `source` sees.
fn copy_snapshot(source: &Connection) -> Result<TemporaryDatabase> {
    let mut database = create_empty_copy()?;
    database.use_connection(|mut copy| {
        copy.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
        let result = Backup::new(source, &mut copy)?.step(-1)?;
        ensure!(result == StepResult::Done, "the copy ended with {result:?}");
        // A backup gives its destination a schema version of its own.
        let version: i64 = source.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        Ok(copy.pragma_update(None, "schema_version", version)?)
    })?;
    Ok(database)
}

/// Copies the database with its log or journal, and lets SQLite recover the copy.
fn recover_copy(source_path: &Path) -> Result<TemporaryDatabase> {
    let mut copy = create_empty_copy()?;
    let get_versions =
        || FILE_SUFFIXES.map(|suffix| get_file_version(&append_suffix(source_path, suffix)));
    let versions = get_versions();
    for (suffix, _) in FILE_SUFFIXES
        .iter()
        .zip(versions)
        .filter(|(_, version)| version.is_some())
    {
        let source = File::open(append_suffix(source_path, suffix))?;
        let mut source = BufReader::with_capacity(COPY_BUFFER_BYTES, source);
        io::copy(&mut source, &mut &*copy.get_file(suffix))?;
    }
    ensure!(
        versions == get_versions(),
        "the database changed while it was being copied; try again"
    );
    copy.use_connection(|copy| {
        check_not_fenced(&copy)?;
        anyhow::Ok(copy.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    })?;
    Ok(copy)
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
