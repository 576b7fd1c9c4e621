//! SQLite's allocator, with a limit that takes no lock.
//!
//! SQLite enforces its own heap limit under one process-wide mutex, which every allocation takes.
//! A failover opens dozens of connections at once, and their threads convoy on that mutex.

use std::{
    alloc::{Layout, alloc, dealloc, realloc},
    ffi::{c_int, c_void},
    ptr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use pagefill_hrana::admit_allocation;
use rusqlite::ffi;

/// Each allocation starts with its size. SQLite requires this alignment.
const HEADER_BYTES: usize = size_of::<u64>();

static USED_BYTES: AtomicU64 = AtomicU64::new(0);
static MAX_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Makes SQLite use Rust's global allocator. Fails if SQLite is already initialized.
///
/// # Safety
/// No other thread may call SQLite during this call.
pub unsafe fn install_allocator() -> rusqlite::Result<()> {
    let methods = ffi::sqlite3_mem_methods {
        xMalloc: Some(allocate),
        xFree: Some(free),
        xRealloc: Some(reallocate),
        xSize: Some(get_size),
        xRoundup: Some(round_up),
        xInit: Some(initialize),
        xShutdown: None,
        pAppData: ptr::null_mut(),
    };
    let check_code = |code| match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    };
    // SAFETY: each option gets the argument type that it documents, SQLite copies `methods`, and
    // the caller excludes concurrent calls.
    unsafe {
        check_code(ffi::sqlite3_config(
            ffi::SQLITE_CONFIG_MALLOC,
            &raw const methods,
        ))?;
        check_code(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0))
    }
}

/// Sets the limit of the installed allocator. Without one, `Session` sets SQLite's own limit.
pub fn set_heap_limit(max_bytes: u64) {
    MAX_BYTES.store(max_bytes, Relaxed);
}

/// Returns whether an idle connection may keep its caches. They never get over half of the heap.
pub(crate) fn has_room_for_caches() -> bool {
    USED_BYTES.load(Relaxed) <= MAX_BYTES.load(Relaxed) / 2
}

fn get_layout(size: c_int) -> Layout {
    Layout::from_size_align(HEADER_BYTES + size as usize, HEADER_BYTES)
        .expect("SQLite requests a positive size below 2 GiB")
}

/// Charges the growth from `old_size` to `size`, and stores `size` in the block that `get_block`
/// returns. Returns null if a limit is exceeded or the block is null.
///
/// # Safety
/// `get_block` must return null or a block of `get_layout(size)`.
unsafe fn resize(old_size: c_int, size: c_int, get_block: impl FnOnce() -> *mut u8) -> *mut c_void {
    // A negative growth wraps around, and so subtracts.
    let growth = i64::from(size - old_size) as u64;
    let used_bytes = USED_BYTES.fetch_add(growth, Relaxed).wrapping_add(growth);
    let is_admitted = || used_bytes <= MAX_BYTES.load(Relaxed) && admit_allocation(growth as usize);
    let block = match size <= old_size || is_admitted() {
        true => get_block(),
        false => ptr::null_mut(),
    };
    if block.is_null() {
        USED_BYTES.fetch_sub(growth, Relaxed);
        return ptr::null_mut();
    }
    // SAFETY: the block is aligned, and begins with `HEADER_BYTES` bytes for the size.
    unsafe {
        block.cast::<c_int>().write(size);
        block.add(HEADER_BYTES).cast()
    }
}

extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: the layout is that of `size`, and is never empty.
    unsafe { resize(0, size, || alloc(get_layout(size))) }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live, non-null result of `resize`, whose header gives its layout.
    unsafe {
        let (block, old_size) = (memory.byte_sub(HEADER_BYTES).cast(), get_size(memory));
        resize(old_size, size, || {
            realloc(block, get_layout(old_size), get_layout(size).size())
        })
    }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: as in `reallocate`.
    unsafe {
        let size = get_size(memory);
        USED_BYTES.fetch_sub(size as u64, Relaxed);
        dealloc(memory.byte_sub(HEADER_BYTES).cast(), get_layout(size));
    }
}

unsafe extern "C" fn get_size(memory: *mut c_void) -> c_int {
    // SAFETY: as in `reallocate`.
    unsafe { memory.byte_sub(HEADER_BYTES).cast::<c_int>().read() }
}

extern "C" fn round_up(size: c_int) -> c_int {
    (size as usize).next_multiple_of(HEADER_BYTES) as c_int
}

extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
