//! Sets and clears the write version in a database's header, as part of a transaction.
//!
//! SQLite refuses every write to a file whose write version is above 2, and a connection that has
//! seen one stays read-only. No SQL changes that byte. A connection of this module's VFS reads it as
//! 2, so it can write, and the byte is changed in the connection's cached page 1 before the commit.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::Path;
use std::ptr;
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};

use crate::stable_image::{BUSY_TIMEOUT, DATABASE_MAGIC};

pub const WRITE_VERSION_OFFSET: usize = 18;
pub const WAL_WRITE_VERSION: u8 = 2;
/// Far above any version that SQLite may define.
pub const READ_ONLY_WRITE_VERSION: u8 = 255;
const MIN_PAGE_BYTES: usize = 512;
const VFS_NAME: &CStr = c"pagefill-write-version";
/// SQLite's own busy handler sleeps for up to 100 ms, and misses the gaps between the transactions
/// of a writer that never pauses.
const LOCK_RETRY_DELAY: Duration = Duration::from_micros(1);

thread_local! {
    /// The buffer into which this thread's connection has last read page 1.
    static FIRST_PAGE: Cell<*mut u8> = const { Cell::new(ptr::null_mut()) };
    static LOCK_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// A copy of a file's methods with another `xRead`. `methods` is first, so a file points to the whole.
#[repr(C)]
struct WrappedMethods {
    methods: ffi::sqlite3_io_methods,
    original: ffi::sqlite3_io_methods,
}

unsafe extern "C" fn read_file(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: only `open_file` installs this method, in a `WrappedMethods` that is never freed.
    // SQLite passes a buffer of `length` bytes, which a successful read has initialized.
    unsafe {
        let original = &(*(*file).pMethods.cast::<WrappedMethods>()).original;
        let status = original.xRead.expect("a file has xRead")(file, buffer, length, offset);
        let length = length as usize;
        if status == ffi::SQLITE_OK && length >= MIN_PAGE_BYTES && length.is_power_of_two() {
            let page = std::slice::from_raw_parts_mut(buffer.cast::<u8>(), length);
            if page.starts_with(DATABASE_MAGIC) {
                if page[WRITE_VERSION_OFFSET] == READ_ONLY_WRITE_VERSION {
                    page[WRITE_VERSION_OFFSET] = WAL_WRITE_VERSION;
                }
                FIRST_PAGE.set(buffer.cast());
            }
        }
        status
    }
}

fn find_unix_vfs() -> *mut ffi::sqlite3_vfs {
    // SAFETY: the name is a C string.
    unsafe { ffi::sqlite3_vfs_find(c"unix".as_ptr()) }
}

unsafe extern "C" fn open_file(
    _vfs: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    static DATABASE_METHODS: OnceLock<WrappedMethods> = OnceLock::new();
    static WAL_METHODS: OnceLock<WrappedMethods> = OnceLock::new();
    // SAFETY: the arguments are SQLite's, for a VFS with the file size of `unix`. That VFS gives all
    // databases one static table of methods, and all WALs another.
    unsafe {
        let vfs = find_unix_vfs();
        let status = (*vfs).xOpen.expect("a VFS has xOpen")(vfs, name, file, flags, output_flags);
        let wrapped = match flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) {
            ffi::SQLITE_OPEN_MAIN_DB if status == ffi::SQLITE_OK => &DATABASE_METHODS,
            ffi::SQLITE_OPEN_WAL if status == ffi::SQLITE_OK => &WAL_METHODS,
            _ => return status,
        };
        let original = *(*file).pMethods;
        let methods = ffi::sqlite3_io_methods {
            xRead: Some(read_file),
            ..original
        };
        let wrapped = wrapped.get_or_init(|| WrappedMethods { methods, original });
        (*file).pMethods = ptr::from_ref(wrapped).cast();
        status
    }
}

static VFS_REGISTRATION: LazyLock<c_int> = LazyLock::new(|| {
    // SAFETY: the bundled SQLite has the `unix` VFS, and the registered copy is never freed.
    unsafe {
        let vfs = ffi::sqlite3_vfs {
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            ..*find_unix_vfs()
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0)
    }
});

fn retry_lock(_attempt_count: i32) -> bool {
    std::thread::sleep(LOCK_RETRY_DELAY);
    (LOCK_DEADLINE.get()).is_some_and(|deadline| Instant::now() < deadline)
}

/// Takes the write lock of the WAL-mode database at `path`, whatever its write version.
fn begin_write_transaction(path: &Path, lock_timeout: Duration) -> rusqlite::Result<Connection> {
    LazyLock::force(&VFS_REGISTRATION);
    FIRST_PAGE.set(ptr::null_mut());
    LOCK_DEADLINE.set(Some(Instant::now() + lock_timeout));
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE;
    let mut connection = Connection::open_with_flags_and_vfs(path, flags, VFS_NAME)?;
    connection.busy_handler(Some(retry_lock))?;
    // A checkpoint through this VFS would copy page 1 without its write version.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.execute_batch(
        "PRAGMA wal_autocheckpoint = 0; PRAGMA mmap_size = 0; PRAGMA synchronous = FULL;
         BEGIN IMMEDIATE",
    )?;
    Ok(connection)
}

/// Returns whether another connection holds the write lock of the WAL-mode database at `path`.
pub fn is_write_locked(path: &Path) -> Result<bool> {
    match begin_write_transaction(path, Duration::ZERO) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => Ok(true),
        result => Ok(result.map(|_| false)?),
    }
}

/// Runs `change` in a transaction on the WAL-mode database at `path`, whatever its write version.
/// If the transaction changes the schema, the write version is `write_version` afterwards.
pub fn commit_transaction(
    path: &Path,
    write_version: u8,
    change: impl FnOnce(&Connection) -> Result<()>,
) -> Result<()> {
    let connection = begin_write_transaction(path, BUSY_TIMEOUT)?;
    change(&connection)?;
    let first_page = (ptr::NonNull::new(FIRST_PAGE.get()))
        .filter(|_| !connection.is_autocommit())
        .context("the transaction does not hold page 1")?;
    // SAFETY: this thread has no other connection of the VFS, and the connection reads pages only
    // into its cache. Page 1 is pinned there throughout a transaction, so the buffer of its last read
    // is allocated, and no SQLite call is running that could access it.
    unsafe { first_page.add(WRITE_VERSION_OFFSET).write(write_version) };
    Ok(connection.execute_batch("COMMIT")?)
}
