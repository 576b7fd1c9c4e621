//! Fails the Nth read, write, allocation or progress callback of the calling thread.
//!
//! Each hook wraps the crate's own method and passes it an argument that it refuses, so the failure
//! takes the same path as a real one.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::{Once, OnceLock};

use pagefill_runtime::inline;
use pagefill_sql::Pacer;
use pagefill_sqlite::{install_allocator, set_heap_limit};
use rusqlite::ffi;

const HEAP_LIMIT: c_int = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Read,
    Write,
    Allocation,
    Progress,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// Only the Nth event fails.
    Once(Event),
    /// So does every later one.
    Persistent(Event),
    /// An inline run uses up its budget at the Nth event.
    InlineAbort(Event),
}

thread_local! {
    /// The failure, and how many events precede it. That count is negative once it has occurred.
    static PLAN: Cell<Option<(Failure, i64)>> = const { Cell::new(None) };
}

static ALLOCATOR: OnceLock<[usize; 2]> = OnceLock::new();
static FILE_METHODS: OnceLock<[ffi::sqlite3_io_methods; 2]> = OnceLock::new();
static OPEN_FILE: OnceLock<OpenFile> = OnceLock::new();

type Allocate = unsafe extern "C" fn(c_int) -> *mut c_void;
type Reallocate = unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void;
type OpenFile = unsafe extern "C" fn(
    *mut ffi::sqlite3_vfs,
    ffi::sqlite3_filename,
    *mut ffi::sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

/// Calls `run` with `failure` at the event of `index`. Also returns whether it had that many.
pub fn inject_failure<T>(failure: Failure, index: i64, run: impl FnOnce() -> T) -> (T, bool) {
    PLAN.set(Some((failure, index)));
    let result = run();
    (result, PLAN.take().is_some_and(|(_, count)| count < 0))
}

fn should_fail(event: Event) -> bool {
    let Some((failure, count)) = PLAN.get() else {
        return false;
    };
    let (Failure::Once(planned) | Failure::Persistent(planned) | Failure::InlineAbort(planned)) =
        failure;
    if planned != event {
        return false;
    }
    PLAN.set(Some((failure, count - 1)));
    match failure {
        Failure::Once(_) => count == 0,
        Failure::Persistent(_) => count <= 0,
        Failure::InlineAbort(_) => {
            if count == 0 {
                inline::deny_blocking();
            }
            false
        }
    }
}

pub struct FailingPacer;

impl Pacer for FailingPacer {
    fn pace(&self) -> bool {
        !should_fail(Event::Progress)
    }

    fn release_core(&self) {}

    fn begin_commit(&self) -> bool {
        true
    }
}

fn choose_size(size: c_int) -> c_int {
    match should_fail(Event::Allocation) {
        true => HEAP_LIMIT + size,
        false => size,
    }
}

unsafe extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: `install_allocation_hooks` has stored a function of this type.
    unsafe { std::mem::transmute::<usize, Allocate>(ALLOCATOR.wait()[0])(choose_size(size)) }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: as in `allocate`.
    unsafe {
        std::mem::transmute::<usize, Reallocate>(ALLOCATOR.wait()[1])(memory, choose_size(size))
    }
}

/// Must precede every use of SQLite.
pub fn install_allocation_hooks() {
    static INSTALLATION: Once = Once::new();
    // SAFETY: other threads wait here, and each option gets the argument that it documents.
    INSTALLATION.call_once(|| unsafe {
        install_allocator().unwrap();
        set_heap_limit(HEAP_LIMIT as u64);
        let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods);
        let allocate = methods.xMalloc.replace(allocate).unwrap();
        let reallocate = methods.xRealloc.replace(reallocate).unwrap();
        _ = ALLOCATOR.set([allocate as usize, reallocate as usize]);
        let code = ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
        assert_eq!(code, ffi::SQLITE_OK);
    });
}

unsafe extern "C" fn read_file(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let read = FILE_METHODS.wait()[0].xRead.unwrap();
    // SAFETY: each call passes a buffer of the stated length.
    unsafe {
        match should_fail(Event::Read) {
            // No read may span two pages.
            true => read(file, [0u8; 2].as_mut_ptr().cast(), 2, crate::PAGE_SIZE - 1),
            false => read(file, buffer, length, offset),
        }
    }
}

unsafe extern "C" fn write_file(
    file: *mut ffi::sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // No write may be shorter than a page.
    let length = length - c_int::from(should_fail(Event::Write));
    // SAFETY: the arguments are SQLite's, with at most its length.
    unsafe { FILE_METHODS.wait()[0].xWrite.unwrap()(file, data, length, offset) }
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: the arguments are SQLite's, and a file that has opened has methods.
    unsafe {
        let code = OPEN_FILE.wait()(vfs, name, file, flags, output_flags);
        if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let original = *(*file).pMethods;
            let hooks = ffi::sqlite3_io_methods {
                xRead: Some(read_file),
                xWrite: Some(write_file),
                ..original
            };
            (*file).pMethods = &FILE_METHODS.get_or_init(|| [original, hooks])[1];
        }
        code
    }
}

/// `open_connection` registers the VFS. Other threads must call this before they open one.
pub fn install_file_hooks(open_connection: impl FnOnce()) {
    OPEN_FILE.get_or_init(|| {
        open_connection();
        // SAFETY: the VFS is registered and never freed, and no other thread is using it.
        unsafe {
            (*ffi::sqlite3_vfs_find(c"pagefill".as_ptr()))
                .xOpen
                .replace(open_file)
        }
        .unwrap()
    });
}
