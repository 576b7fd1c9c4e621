//! A second VFS, on which SQLite reads and writes a database in `TMPDIR` through [`VerifiedFile`]s.

use std::{
    collections::BTreeMap,
    ffi::{CStr, c_char, c_int},
    io,
    os::unix::fs::FileExt,
    ptr,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use pagefill_scratch::{TRANSFER_ACCOUNT, TemporarySpace, VerifiedFile};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rusqlite::{Connection, OpenFlags, ffi};

use super::{DatabaseFile, FileError, OPENING_FILE, OpenFile, SharedFile, copy_path};
use crate::heap::TenantScope;

const VFS_NAME: &CStr = c"pagefill-temporary";

/// The files of every `TemporaryDatabase`, by the names under which SQLite opens them.
static NAMED_FILES: Mutex<BTreeMap<String, NamedFile>> = Mutex::new(BTreeMap::new());
static NEXT_DATABASE_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Activity {
    first_error: Option<FileError>,
    written_pages: RoaringBitmap,
}

#[derive(Clone)]
struct NamedFile {
    file: Arc<VerifiedFile>,
    /// These bytes are the caller's to account for. `space` has the rest.
    initial_length: u64,
    space: Arc<Mutex<TemporarySpace>>,
    is_main_file: bool,
    activity: Arc<Mutex<Activity>>,
}

fn convert_error(error: io::Error) -> FileError {
    FileError::TemporaryFile(format!("{}: {error}", std::env::temp_dir().display()))
}

/// The database has one connection at a time, so it needs no locks.
impl DatabaseFile for NamedFile {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        Ok(self.file.read_at(buffer, offset).map_err(convert_error)? == buffer.len())
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        let added_bytes = (offset + data.len() as u64).saturating_sub(self.initial_length);
        (self.space.lock().extend_to(added_bytes))
            .map_err(|error| FileError::TemporaryLimit(error.to_string()))?;
        if self.is_main_file {
            // SQLite writes a main file one whole page at a time.
            let page_number = (offset / data.len() as u64) as u32 + 1;
            self.activity.lock().written_pages.insert(page_number);
        }
        self.file.write_all_at(data, offset).map_err(convert_error)
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        self.file.set_length(length).map_err(convert_error)
    }

    fn get_length(&self) -> u64 {
        self.file.get_length()
    }

    fn record_error(&mut self, error: FileError) {
        self.activity.lock().first_error.get_or_insert(error);
    }
}

/// A plain SQLite database in `TMPDIR`, with its write-ahead log and its journal.
pub struct TemporaryDatabase {
    name: String,
    activity: Arc<Mutex<Activity>>,
}

impl TemporaryDatabase {
    /// The suffixes of the files that hold the contents of a database.
    pub const FILE_SUFFIXES: [&str; 3] = ["", "-wal", "-journal"];

    /// The growth of the files counts toward the temporary space of this thread's tenant.
    pub fn new(main_file: Arc<VerifiedFile>) -> io::Result<Self> {
        let database = Self {
            name: format!("temporary-{}", NEXT_DATABASE_ID.fetch_add(1, Relaxed)),
            activity: Arc::default(),
        };
        for suffix in Self::FILE_SUFFIXES {
            let file = match suffix {
                "" => main_file.clone(),
                _ => VerifiedFile::create_unlinked()?.into(),
            };
            let file = NamedFile {
                initial_length: file.get_length(),
                file,
                space: Arc::default(),
                is_main_file: suffix.is_empty(),
                activity: database.activity.clone(),
            };
            (NAMED_FILES.lock()).insert(format!("{}{suffix}", database.name), file);
        }
        Ok(database)
    }

    /// `suffix` is one of `FILE_SUFFIXES`.
    pub fn get_file(&self, suffix: &str) -> Arc<VerifiedFile> {
        (NAMED_FILES.lock()[&format!("{}{suffix}", self.name)].file).clone()
    }

    /// Runs `operation`, which must not return the connection. Closing it moves every commit into
    /// the main file. A failed read or write replaces the result, even if SQLite has ignored it.
    pub fn use_connection<T, E: From<FileError> + From<rusqlite::Error>>(
        &mut self,
        operation: impl FnOnce(Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        LazyLock::force(&REGISTRATION);
        let _scope = TenantScope::enter(&TRANSFER_ACCOUNT);
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let open_and_run = || {
            let connection = Connection::open_with_flags_and_vfs(&self.name, flags, VFS_NAME)?;
            // In this mode a write-ahead log needs no shared memory.
            connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
            operation(connection)
        };
        let result = open_and_run();
        let file_error = self.activity.lock().first_error.clone();
        file_error.map_or(result, |error| Err(error.into()))
    }

    /// Returns the pages of the main file that SQLite has written.
    pub fn list_written_pages(&self) -> RoaringBitmap {
        self.activity.lock().written_pages.clone()
    }
}

impl Drop for TemporaryDatabase {
    fn drop(&mut self) {
        for suffix in Self::FILE_SUFFIXES {
            // The file is closed after the lock is released.
            let _file = NAMED_FILES.lock().remove(&format!("{}{suffix}", self.name));
        }
    }
}

static REGISTRATION: LazyLock<c_int> = LazyLock::new(|| {
    // SAFETY: SQLite always has a default VFS, which lives as long as the process. The copy is
    // leaked, as registration requires. The methods that it inherits ignore their VFS argument.
    unsafe {
        let default_vfs = *ffi::sqlite3_vfs_find(ptr::null());
        let vfs = ffi::sqlite3_vfs {
            szOsFile: size_of::<OpenFile>() as c_int,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(copy_path),
            ..default_vfs
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0)
    }
});

/// # Safety
/// `name` must be null or a C string.
unsafe fn find_file(name: *const c_char) -> Option<NamedFile> {
    // SAFETY: guaranteed by the caller.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) })?;
    NAMED_FILES.lock().get(name.to_str().ok()?).cloned()
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    name: ffi::sqlite3_filename,
    handle: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes the arguments of `xOpen`, and both VFSs have the same `szOsFile`.
    unsafe {
        let file = find_file(name).map(|file| Arc::new(Mutex::new(file)) as SharedFile);
        // Once a journal is rolled back, SQLite deletes its super-journal if that lists no other.
        // The real one belongs to the source database, so SQLite gets an empty file.
        let is_super_journal = flags & ffi::SQLITE_OPEN_SUPER_JOURNAL != 0;
        OPENING_FILE.set(file);
        let name = if is_super_journal { ptr::null() } else { name };
        super::open_file(vfs, name, handle, flags, output_flags)
    }
}

/// An empty file counts as absent.
unsafe extern "C" fn delete_file(_: *mut ffi::sqlite3_vfs, name: *const c_char, _: c_int) -> c_int {
    // SAFETY: SQLite passes a C string.
    let Some(mut file) = (unsafe { find_file(name) }) else {
        return ffi::SQLITE_OK;
    };
    let Err(error) = file.truncate(0) else {
        return ffi::SQLITE_OK;
    };
    file.record_error(error);
    ffi::SQLITE_IOERR_DELETE
}

unsafe extern "C" fn check_access(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    flags: c_int,
    result: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a C string and a valid output pointer. The default VFS has `xAccess`.
    unsafe {
        if let Some(file) = find_file(name) {
            *result = (file.get_length() > 0).into();
            return ffi::SQLITE_OK;
        }
        // A journal is rolled back only if the super-journal that it names exists.
        let default_vfs = ffi::sqlite3_vfs_find(ptr::null());
        ((*default_vfs).xAccess).map_or(ffi::SQLITE_IOERR_ACCESS, |check_access| {
            check_access(default_vfs, name, flags, result)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type TestResult<T> = Result<T, Box<dyn std::error::Error>>;

    fn create_database(journal_mode: &str) -> TemporaryDatabase {
        let file = VerifiedFile::create_unlinked().unwrap();
        let mut database = TemporaryDatabase::new(file.into()).unwrap();
        let sql = format!(
            "PRAGMA journal_mode = {journal_mode}; CREATE TABLE t (a); INSERT INTO t VALUES ('row')"
        );
        let create = |connection: Connection| TestResult::Ok(connection.execute_batch(&sql)?);
        database.use_connection(create).unwrap();
        database
    }

    fn read_value(connection: Connection) -> TestResult<String> {
        Ok(connection.query_one("SELECT a FROM t", [], |row| row.get(0))?)
    }

    #[test]
    fn main_file_has_every_commit_after_the_connection_closes() {
        for journal_mode in ["WAL", "DELETE"] {
            let database = create_database(journal_mode);
            assert_eq!(database.list_written_pages(), [1, 2].into());
            let mut reopened = TemporaryDatabase::new(database.get_file("")).unwrap();
            assert_eq!(reopened.use_connection(read_value).unwrap(), "row");
            assert!(reopened.list_written_pages().is_empty());
        }
    }

    #[test]
    fn damaged_page_fails_an_operation_that_ignores_errors() {
        let mut database = create_database("WAL");
        let file = database.get_file("");
        file.get_unverified_file()
            .write_all_at(b"new", 8189)
            .unwrap();
        let result =
            database.use_connection(|connection| TestResult::Ok(read_value(connection).ok()));
        assert!(result.unwrap_err().to_string().contains("lost or damaged"));
    }
}
