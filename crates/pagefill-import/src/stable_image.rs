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
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use pagefill_format::{TenantName, btree::create_empty_database};
use pagefill_scratch::VerifiedFile;
use pagefill_sqlite::TemporaryDatabase;
use pagefill_storage::{
    BackupReport, InitialSettings, Progress, StorageError, TenantBucket, import_file, run_blocking,
};
use pagefill_store::Store;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::check::{CheckOptions, check_database, rebuild_full_text_indexes};
use crate::checksums::update_page_checksums;
use crate::cutover::{WAL_WRITE_VERSION, WRITE_VERSION_OFFSET, fence::is_fenced};

pub const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes that SQLite's `unix` VFS read-locks for a SHARED lock.
const SHARED_LOCK_OFFSET: libc::off_t = 0x4000_0002;
const SHARED_LOCK_LENGTH: libc::off_t = 510;
pub const DATABASE_MAGIC: &[u8] = b"SQLite format 3\0";
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);
const COPY_BUFFER_BYTES: usize = 256 << 10;
pub const FILE_SUFFIXES: [&str; 3] = TemporaryDatabase::FILE_SUFFIXES;

/// A plain SQLite file that stays unchanged until `check_source_unchanged` is called.
pub struct StableImage {
    source: Arc<Mutex<SourceState>>,
    /// `None` if the source's own file is the image.
    copy: Option<TemporaryDatabase>,
}

/// What shows whether the source has had a commit since its image was taken.
struct SourceState {
    path: PathBuf,
    /// Holds a lock. Declared before the connection, which can remove its empty log only once that is released.
    file: File,
    version: SourceVersion,
}

enum SourceVersion {
    /// The connection that has read the image, and its `data_version` then.
    Connection(Connection, i64),
    /// The versions of the files, which no connection had open.
    Files(FileVersions),
}

type FileVersions = [Option<(u64, SystemTime)>; 3];

impl SourceState {
    fn get_connection(&self) -> &Connection {
        match &self.version {
            SourceVersion::Connection(connection, _) => connection,
            SourceVersion::Files(_) => unreachable!("such a source is read from a copy"),
        }
    }

    /// Lets writers and checkpoints continue. In WAL mode the lock blocks neither, and it keeps the
    /// index from which the connection reads its `data_version`.
    fn end_read(&self) -> Result<()> {
        if let SourceVersion::Connection(connection, _) = &self.version {
            if !connection.is_autocommit() {
                connection.execute_batch("ROLLBACK")?;
            }
            if is_wal_mode(&self.file) {
                return Ok(());
            }
        }
        Ok(set_shared_lock(&self.file, libc::F_UNLCK as _)?)
    }

    fn check_unchanged(&self) -> Result<()> {
        self.end_read()?;
        let has_same_version = match &self.version {
            SourceVersion::Connection(connection, version) => {
                read_data_version(connection)? == *version
            }
            SourceVersion::Files(versions) => list_file_versions(&self.path) == *versions,
        };
        let is_replaced = fs::metadata(&self.path)?.ino() != self.file.metadata()?.ino();
        ensure!(
            has_same_version && !is_replaced,
            "the database has changed during the import; stop its writers and Litestream, or pass \
             --cutover, or pass --accept-missing-commits to import its earlier state"
        );
        Ok(())
    }
}

impl StableImage {
    /// Returns an image of the committed state of `source_path`. If that takes a copy, or if
    /// `is_copy_forced`, the copy is made in `TMPDIR`.
    pub fn create(source_path: &Path, is_copy_forced: bool) -> Result<Self> {
        // SQLite looks for the log and journal beside the target of a symbolic link.
        let path = fs::canonicalize(source_path)?;
        ensure!(path.is_file(), "not a regular file");
        let file = File::open(&path)?;
        let (version, copy) = read_source(&path, &file, is_copy_forced)?;
        let source = SourceState {
            path,
            file,
            version,
        };
        if let Some(copy) = &copy {
            source.end_read()?;
            update_page_checksums(&copy.get_file(""))?;
        }
        let source = Arc::new(source.into());
        Ok(Self { source, copy })
    }

    /// Fails if `check_database` does. An image with a stale full-text index is replaced by a copy
    /// in which that is rebuilt.
    pub fn check(&mut self, options: CheckOptions) -> Result<()> {
        let source = self.source.lock().unwrap();
        let stale_indexes = match &mut self.copy {
            None => check_database(source.get_connection(), options),
            Some(copy) => copy.use_connection(|connection| check_database(&connection, options)),
        }?;
        if stale_indexes.is_empty() {
            return Ok(());
        }
        let copy = match &mut self.copy {
            Some(copy) => copy,
            None => self.copy.insert(copy_snapshot(source.get_connection())?),
        };
        source.end_read()?;
        copy.use_connection(|connection| {
            rebuild_full_text_indexes(&connection, &stale_indexes)?;
            anyhow::Ok(connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
        })?;
        update_page_checksums(&copy.get_file(""))
    }

    /// Returns the file and its length. An empty source gives an empty database.
    pub fn get_file(&self) -> io::Result<(Arc<ImageFile>, u64)> {
        let (file, length): (Arc<dyn FileExt + Send + Sync>, _) = match &self.copy {
            Some(copy) => (copy.get_file(""), copy.get_file("").get_length()),
            None => {
                let file = &self.source.lock().unwrap().file;
                (Arc::new(file.try_clone()?), file.metadata()?.len())
            }
        };
        if length > 0 {
            return Ok((ImageFile(file).into(), length));
        }
        let file = VerifiedFile::create_unlinked()?;
        file.append(&create_empty_database())?;
        let length = file.get_length();
        Ok((ImageFile(Arc::new(file)).into(), length))
    }

    /// Fails if the source has had a commit since `create`. The result of `get_file` may change
    /// once the returned future has been polled.
    pub fn check_source_unchanged(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let source = self.source.clone();
        async move { run_blocking(move || source.lock().unwrap().check_unchanged()).await }
    }

    /// Like `check_source_unchanged`, once `tenant` has been created from the image.
    pub async fn check_created_tenant(&self, tenant: &TenantName) -> Result<()> {
        (self.check_source_unchanged().await).with_context(|| {
            format!("tenant {tenant} has been created, and may lack commits; delete it")
        })
    }

    /// Creates `tenant` from the image.
    pub async fn upload(
        self,
        store: &Store,
        tenant: &TenantName,
        accepts_missing_commits: bool,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        let path = self.source.lock().unwrap().path.clone();
        let (check, to_error) = (self.check_source_unchanged(), StorageError::for_path(&path));
        let check_source = async {
            match accepts_missing_commits {
                true => Ok(()),
                false => (check.await).map_err(|error| to_error(io::Error::other(error))),
            }
        };
        let (bucket, (file, length)) = (TenantBucket::new(store, tenant), self.get_file()?);
        let file_path = (self.copy.as_ref()).map_or_else(|| path.clone(), |_| std::env::temp_dir());
        let settings = InitialSettings::default();
        let import = import_file(
            &bucket,
            file,
            length,
            &file_path,
            settings,
            check_source,
            progress,
        );
        let report = import.await?.withdraw_sweep_request().await;
        if !accepts_missing_commits {
            self.check_created_tenant(tenant).await?;
        }
        Ok(report)
    }
}

/// The source's file or a copy, for reading.
pub struct ImageFile(Arc<dyn FileExt + Send + Sync>);

impl FileExt for ImageFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

/// Returns the version of the source that the image has, and the image unless that is `file`.
fn read_source(
    path: &Path,
    file: &File,
    is_copy_forced: bool,
) -> Result<(SourceVersion, Option<TemporaryDatabase>)> {
    if would_leave_foreign_files(path, file)? {
        // The lock keeps the owner's connections from removing the log and its index.
        wait_for_shared_lock(file).context("cannot lock the file")?;
        let has_index = || append_suffix(path, "-shm").exists();
        if !has_index() {
            let result = recover_copy(path);
            // If a connection has opened the database meanwhile, SQLite can read it.
            if !has_index() {
                return result;
            }
        }
    }
    let connection = match begin_read_transaction(path) {
        Ok(connection) => connection,
        Err(error) if requires_write_access(&error) => return recover_copy(path),
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => bail!(
            "the file is not a database; decrypt or decompress it, or load a SQL dump with \
             `sqlite3 NEW.db < FILE`"
        ),
        Err(error) => return Err(error.into()),
    };
    check_not_fenced(&connection)?;
    let data_version = read_data_version(&connection)?;
    let needs_copy = is_copy_forced || has_contents(path, "-wal");
    let copy = needs_copy.then(|| copy_snapshot(&connection)).transpose()?;
    acquire_shared_lock(file).context("cannot lock the file")?;
    Ok((SourceVersion::Connection(connection, data_version), copy))
}

fn read_data_version(connection: &Connection) -> rusqlite::Result<i64> {
    connection.pragma_query_value(None, "data_version", |row| row.get(0))
}

fn is_wal_mode(file: &File) -> bool {
    let mut header = [0; WRITE_VERSION_OFFSET + 1];
    file.read_exact_at(&mut header, 0).is_ok()
        && header.starts_with(DATABASE_MAGIC)
        && header[WRITE_VERSION_OFFSET] >= WAL_WRITE_VERSION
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
    let user_id = rustix::process::geteuid();
    let is_owner = user_id.is_root() || user_id.as_raw() == file.metadata()?.uid();
    let is_writable = rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok();
    Ok(is_wal_mode(file) && !(is_owner && is_writable))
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
    set_shared_lock(file, libc::F_RDLCK as _)
}

fn set_shared_lock(file: &File, lock_type: libc::c_short) -> nix::Result<()> {
    let lock = libc::flock {
        l_type: lock_type,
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
fn recover_copy(source_path: &Path) -> Result<(SourceVersion, Option<TemporaryDatabase>)> {
    let mut copy = create_empty_copy()?;
    let versions = list_file_versions(source_path);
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
        versions == list_file_versions(source_path),
        "the database changed while it was being copied; try again"
    );
    copy.use_connection(|copy| {
        check_not_fenced(&copy)?;
        anyhow::Ok(copy.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    })?;
    Ok((SourceVersion::Files(versions), Some(copy)))
}

fn list_file_versions(path: &Path) -> FileVersions {
    FILE_SUFFIXES.map(|suffix| get_file_version(&append_suffix(path, suffix)))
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
