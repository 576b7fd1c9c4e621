//! The SQLite VFS: all of the crate's foreign-function code.
//!
//! It forwards the main database file, its journals and each temporary file to a `DatabaseFile`.

mod temporary_database;

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
    ptr, slice,
    sync::{Arc, LazyLock},
    time::Duration,
};

use pagefill_runtime::panic_scope::catch_panic;
use pagefill_sql::{Fault, record_fault};
use pagefill_volume::VolumeError;
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags, ffi};

use crate::{
    journal::{DiscardedJournal, Journal},
    temporary_file::create_temporary_file,
};

pub use temporary_database::TemporaryDatabase;

const VFS_NAME: &CStr = c"pagefill";
const MAX_BUSY_RETRY_COUNT: i32 = 1;

#[derive(Clone, Debug, thiserror::Error)]
pub enum FileError {
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error(
        "another transaction has committed a change to what this one may have read; roll back and try again, or use BEGIN IMMEDIATE"
    )]
    StaleSnapshot,
    #[error("another transaction has held the write lock for {0:?}")]
    LockTimeout(Duration),
    #[error("the statement has run past statement-timeout, and has lost the write lock")]
    Overdue,
    #[error("the statement has been reading pages past statement-timeout or schema-change-timeout")]
    ReadOverdue,
    #[error("this server does not own the tenant")]
    NotOwner,
    #[error("{0}")]
    Refused(String),
    #[error(
        "the transaction, or the request with all its transactions, changes more than max-transaction-size, {0} bytes"
    )]
    TransactionTooLarge(u64),
    #[error(
        "the request's transactions hold twice --page-memory, {0} bytes; send fewer in one request"
    )]
    RequestTooLarge(u64),
    #[error("{0}")]
    Cancelled(&'static str),
    #[error("the transaction was rolled back, as its pages could not be uploaded: {0}")]
    Upload(String),
    #[error(
        "the transaction would grow the database past the tenant's size quota of {0} bytes; delete data or raise the quota"
    )]
    QuotaExceeded(u64),
    #[error("no space is left for temporary files")]
    TemporarySpaceFull,
    #[error("{0}")]
    TemporaryLimit(String),
    #[error("cannot use a temporary file: {0}")]
    TemporaryFile(String),
    #[error("SQLite made an unsupported call: {0}")]
    Unsupported(&'static str),
    #[error("the request has missed a page, and will run again")]
    Aborted,
    #[error("run-ahead has reached a limit")]
    SpeculationEnded,
    #[error("cannot open a connection: {0}")]
    Open(String),
    #[error("cannot open a connection: the tenant has used its share of max-sqlite-heap-size")]
    HeapFull,
    #[error("the server has failed on a bug; its log has the panic")]
    Panicked,
}

impl FileError {
    /// Returns whether a write has met a limit, which SQLite reports as `SQLITE_FULL`.
    pub(crate) fn is_full(&self) -> bool {
        matches!(
            self,
            Self::TransactionTooLarge(_)
                | Self::RequestTooLarge(_)
                | Self::QuotaExceeded(_)
                | Self::TemporarySpaceFull
                | Self::TemporaryLimit(_)
                | Self::Volume(VolumeError::ScratchFull(_))
        )
    }
}

/// What SQLite asks of a file. The defaults are those of a file with one user, which needs no locks.
pub(crate) trait DatabaseFile: Send {
    fn begin_read(&mut self) -> Result<(), FileError> {
        Ok(())
    }
    fn begin_write(&mut self) -> Result<(), FileError> {
        Ok(())
    }
    /// The write transaction, a VACUUM, is going to replace every page.
    fn begin_overwrite(&mut self) {}
    /// Returns false, and leaves `buffer` alone, when `offset` is past the end of the file.
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError>;
    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError>;
    fn truncate(&mut self, length: u64) -> Result<(), FileError>;
    fn get_length(&self) -> u64;
    fn commit(&mut self) -> Result<(), FileError> {
        Ok(())
    }
    /// Drops uncommitted writes, and unless the argument is true also the snapshot.
    fn unlock(&mut self, _keeps_read: bool) {}
    fn record_error(&mut self, _error: FileError) {}
}

/// SQLite reads 16 bytes here at the start of each transaction, and keeps its page cache if they are unchanged.
pub(crate) const CHANGE_COUNTER_OFFSET: u64 = 24;

/// If SQLite is reading the change counter to validate its page cache, answers with a value that no
/// header has, and returns true.
pub(crate) fn invalidate_page_cache(offset: u64, buffer: &mut [u8]) -> bool {
    if offset == CHANGE_COUNTER_OFFSET {
        buffer.fill(0xff);
    }
    offset == CHANGE_COUNTER_OFFSET
}

pub(crate) type SharedFile = Arc<Mutex<dyn DatabaseFile>>;

#[repr(C)]
struct OpenFile {
    base: ffi::sqlite3_file,
    file: SharedFile,
    /// Set from `SQLITE_FCNTL_OVERWRITE` to the end of that transaction.
    is_overwriting: bool,
}

thread_local! {
    /// Carries the file from `open_connection` to the `xOpen` call that it causes.
    static OPENING_FILE: Cell<Option<SharedFile>> = const { Cell::new(None) };
}

static REGISTRATION: LazyLock<c_int> = LazyLock::new(|| {
    // SAFETY: SQLite always has a default VFS, which lives as long as the process. The copy is
    // leaked, as registration requires. The methods that it inherits ignore their VFS argument.
    unsafe {
        let default_vfs = ffi::sqlite3_vfs_find(ptr::null());
        let vfs = ffi::sqlite3_vfs {
            szOsFile: size_of::<OpenFile>() as c_int,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(copy_path),
            ..*default_vfs
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0)
    }
});

/// Opens a connection on `file`. This reads the schema.
pub(crate) fn open_connection(file: SharedFile) -> rusqlite::Result<Connection> {
    open_configured_connection(file, |_| Ok(()))
}

/// Like `open_connection`, and calls `configure` before the schema is parsed.
pub(crate) fn open_configured_connection(
    file: SharedFile,
    configure: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> rusqlite::Result<Connection> {
    LazyLock::force(&REGISTRATION);
    OPENING_FILE.set(Some(file));
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs("tenant", flags, VFS_NAME);
    OPENING_FILE.take();
    let mut connection = connection?;
    configure(&connection)?;
    // `begin_write` does its own waiting. One retry lets a statement that waited take a new snapshot.
    connection.busy_handler(Some(|retry_count| retry_count < MAX_BUSY_RETRY_COUNT))?;
    connection.execute_batch("PRAGMA journal_mode = DELETE")?;
    Ok(connection)
}

unsafe extern "C" fn open_file(
    _: *mut ffi::sqlite3_vfs,
    name: ffi::sqlite3_filename,
    handle: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // No file is opened by its name, so no SQL can reach a path on the server.
    let create_file = || -> Option<SharedFile> {
        // SAFETY: the name of a main journal leads to its database's handle, which this VFS has opened.
        let is_overwriting = flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0
            && unsafe {
                (*ffi::sqlite3_database_file_object(name).cast::<OpenFile>()).is_overwriting
            };
        match Journal::create(flags) {
            Some(_) if is_overwriting => Some(Arc::new(Mutex::new(DiscardedJournal::default()))),
            Some(journal) => Some(Arc::new(Mutex::new(journal))),
            None => name.is_null().then(create_temporary_file),
        }
    };
    let file = OPENING_FILE.take().or_else(create_file);
    // SAFETY: SQLite passes `szOsFile` writable, 8-byte aligned bytes at `handle`.
    // `output_flags` is null or valid.
    unsafe {
        let Some(file) = file else {
            (*handle).pMethods = ptr::null();
            return ffi::SQLITE_CANTOPEN;
        };
        let base = ffi::sqlite3_file {
            pMethods: &IO_METHODS,
        };
        handle.cast::<OpenFile>().write(OpenFile {
            base,
            file,
            is_overwriting: false,
        });
        if let Some(output_flags) = output_flags.as_mut() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

extern "C" fn delete_file(_: *mut ffi::sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// No journal outlives its transaction, and no WAL file exists.
unsafe extern "C" fn check_access(
    _: *mut ffi::sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    result: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *result = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn copy_path(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string and `output` holds `capacity` bytes, which bounds the copy.
    unsafe { ffi::sqlite3_snprintf(capacity, output, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}

/// Calls `operation` on the file, and turns an error or a panic into a result code.
///
/// # Safety
/// `handle` must have been initialized by `open_file` with `IO_METHODS`, and not closed.
unsafe fn call_file(
    handle: *mut ffi::sqlite3_file,
    error_code: c_int,
    operation: impl FnOnce(&mut dyn DatabaseFile) -> Result<(), FileError>,
) -> c_int {
    // SAFETY: guaranteed by the caller.
    let mut file = unsafe { &(*handle.cast::<OpenFile>()).file }.lock();
    let code = match catch_panic(|| operation(&mut *file)).unwrap_or(Err(FileError::Panicked)) {
        Ok(()) => ffi::SQLITE_OK,
        Err(error) => {
            let code = match error {
                FileError::StaleSnapshot | FileError::LockTimeout(_) => ffi::SQLITE_BUSY,
                _ if error.is_full() => ffi::SQLITE_FULL,
                _ => error_code,
            };
            file.record_error(error);
            code
        }
    };
    match (code, error_code) {
        (ffi::SQLITE_OK, _) | (ffi::SQLITE_BUSY, ffi::SQLITE_IOERR_LOCK) => {}
        (_, ffi::SQLITE_IOERR_READ) => record_fault(Fault::Read),
        _ => record_fault(Fault::Write),
    }
    code
}

static IO_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn close_file(handle: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: SQLite closes an open handle once, and never uses it afterwards.
    unsafe { handle.cast::<OpenFile>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    handle: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let mut is_within_file = true;
    // SAFETY: SQLite passes an open handle and `length` writable bytes that C code allocated.
    // They are written before they are read.
    let code = unsafe {
        let buffer = slice::from_raw_parts_mut(buffer.cast(), length as usize);
        call_file(handle, ffi::SQLITE_IOERR_READ, |file| {
            file.read(offset as u64, buffer).map(|is_read| {
                is_within_file = is_read;
                if !is_read {
                    buffer.fill(0);
                }
            })
        })
    };
    if is_within_file {
        code
    } else {
        ffi::SQLITE_IOERR_SHORT_READ
    }
}

unsafe extern "C" fn write_file(
    handle: *mut ffi::sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open handle and `length` readable bytes.
    unsafe {
        call_file(handle, ffi::SQLITE_IOERR_WRITE, |file| {
            file.write(
                offset as u64,
                slice::from_raw_parts(data.cast(), length as usize),
            )
        })
    }
}

unsafe extern "C" fn truncate_file(handle: *mut ffi::sqlite3_file, length: i64) -> c_int {
    // SAFETY: SQLite passes an open handle.
    unsafe {
        call_file(handle, ffi::SQLITE_IOERR_TRUNCATE, |file| {
            file.truncate(length as u64)
        })
    }
}

/// Durability comes from the bucket, after SQLite has finished.
extern "C" fn sync_file(_: *mut ffi::sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(handle: *mut ffi::sqlite3_file, length: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open handle and a valid output pointer.
    unsafe {
        call_file(handle, ffi::SQLITE_IOERR_FSTAT, |file| {
            *length = file.get_length() as i64;
            Ok(())
        })
    }
}

unsafe extern "C" fn lock_file(handle: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    let lock = |file: &mut dyn DatabaseFile| {
        if level == ffi::SQLITE_LOCK_SHARED {
            file.begin_read()
        } else {
            file.begin_write()
        }
    };
    // SAFETY: SQLite passes an open handle.
    unsafe { call_file(handle, ffi::SQLITE_IOERR_LOCK, lock) }
}

unsafe extern "C" fn unlock_file(handle: *mut ffi::sqlite3_file, level: c_int) -> c_int {
    let unlock = |file: &mut dyn DatabaseFile| {
        file.unlock(level == ffi::SQLITE_LOCK_SHARED);
        Ok(())
    };
    // SAFETY: SQLite passes an open handle.
    unsafe {
        (*handle.cast::<OpenFile>()).is_overwriting = false;
        call_file(handle, ffi::SQLITE_IOERR_UNLOCK, unlock)
    }
}

unsafe extern "C" fn check_reserved_lock(_: *mut ffi::sqlite3_file, result: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *result = 0 };
    ffi::SQLITE_OK
}

/// SQLite sends `COMMIT_PHASETWO` after a transaction's last write and truncation, and never for a rollback.
unsafe extern "C" fn control_file(
    handle: *mut ffi::sqlite3_file,
    operation: c_int,
    _: *mut c_void,
) -> c_int {
    match operation {
        ffi::SQLITE_FCNTL_COMMIT_PHASETWO => {
            // SAFETY: SQLite passes an open handle.
            match unsafe { call_file(handle, ffi::SQLITE_IOERR_WRITE, |file| file.commit()) } {
                // The pager has closed its journal and marked its pages clean. Only these codes make
                // it discard them; after SQLITE_BUSY, SQLite would continue the transaction.
                code @ (ffi::SQLITE_OK | ffi::SQLITE_FULL) => code,
                _ => ffi::SQLITE_IOERR_WRITE,
            }
        }
        // SAFETY: SQLite passes an open handle.
        ffi::SQLITE_FCNTL_OVERWRITE => unsafe {
            let handle = &mut *handle.cast::<OpenFile>();
            handle.is_overwriting = true;
            handle.file.lock().begin_overwrite();
            ffi::SQLITE_OK
        },
        _ => ffi::SQLITE_NOTFOUND,
    }
}

extern "C" fn get_sector_size(_: *mut ffi::sqlite3_file) -> c_int {
    512
}

/// With the last two, SQLite only appends to a journal and never syncs it.
extern "C" fn get_device_characteristics(_: *mut ffi::sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
        | ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file in memory whose next commit fails with `commit_error`.
    #[derive(Default)]
    struct MemoryFile {
        committed: Vec<u8>,
        current: Vec<u8>,
        commit_error: Option<FileError>,
        should_panic: bool,
        last_error: Option<FileError>,
    }

    impl DatabaseFile for MemoryFile {
        fn begin_read(&mut self) -> Result<(), FileError> {
            Ok(())
        }

        fn begin_write(&mut self) -> Result<(), FileError> {
            Ok(())
        }

        fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
            assert!(!self.should_panic, "planted");
            let bytes = (self.current).get(offset as usize..offset as usize + buffer.len());
            Ok(bytes.map(|bytes| buffer.copy_from_slice(bytes)).is_some())
        }

        fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
            let end = offset as usize + data.len();
            self.current.resize(end.max(self.current.len()), 0);
            self.current[offset as usize..end].copy_from_slice(data);
            Ok(())
        }

        fn truncate(&mut self, length: u64) -> Result<(), FileError> {
            self.current.truncate(length as usize);
            Ok(())
        }

        fn get_length(&self) -> u64 {
            self.current.len() as u64
        }

        fn commit(&mut self) -> Result<(), FileError> {
            self.commit_error.take().map_or(Ok(()), Err)?;
            self.committed = self.current.clone();
            Ok(())
        }

        fn unlock(&mut self, _keeps_read: bool) {
            self.current = self.committed.clone();
        }

        fn record_error(&mut self, error: FileError) {
            self.last_error = Some(error);
        }
    }

    #[test]
    fn panic_in_a_read_is_recorded_as_an_error_of_the_file() {
        let file = Arc::new(Mutex::new(MemoryFile::default()));
        let connection = open_connection(file.clone()).unwrap();
        connection.execute_batch("CREATE TABLE t (id)").unwrap();
        file.lock().should_panic = true;
        connection.execute_batch("SELECT * FROM t").unwrap_err();
        assert!(matches!(file.lock().last_error, Some(FileError::Panicked)));
    }

    #[test]
    fn failed_commit_ends_the_transaction_and_discards_cached_pages_and_schema() {
        let errors = [
            FileError::LockTimeout(Duration::ZERO),
            FileError::StaleSnapshot,
            FileError::QuotaExceeded(0),
            FileError::NotOwner,
        ];
        let scripts = [
            "BEGIN; INSERT INTO t VALUES (1); CREATE TABLE audit (entry); COMMIT",
            "INSERT INTO t VALUES (1)",
        ];
        for (error, script) in errors
            .iter()
            .flat_map(|error| scripts.map(|sql| (error, sql)))
        {
            let file = Arc::new(Mutex::new(MemoryFile::default()));
            let connection = open_connection(file.clone()).unwrap();
            connection.execute_batch("CREATE TABLE t (id)").unwrap();
            file.lock().commit_error = Some(error.clone());
            connection.execute_batch(script).unwrap_err();
            assert!(connection.is_autocommit(), "{error}: {script}");
            assert!(connection.prepare("SELECT * FROM audit").is_err());
            (connection.execute_batch("INSERT INTO t VALUES (2)")).unwrap();
            let sql = "SELECT group_concat(id) FROM t";
            let ids = (open_connection(file).unwrap()).query_one(sql, [], |row| row.get(0));
            assert_eq!(ids, Ok("2".to_owned()), "{error}: {script}");
        }
    }
}
