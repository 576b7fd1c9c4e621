//! SQLite's allocator, with a limit that takes no lock.
//!
//! SQLite enforces its own heap limit under one process-wide mutex, which every allocation takes.
//! A failover opens dozens of connections at once, and their threads convoy on that mutex.
//!
//! A tenant's limit is proportional to the free heap, so no tenant can take the last of it.
//! Other tenants can thus lower that share below what a tenant holds. The statements by which it frees
//! memory then allocate from its reserve, a second account whose limit is proportional too.

use std::{
    alloc::{Layout, alloc, dealloc, realloc},
    cell::Cell,
    ffi::{c_int, c_void},
    hash::{BuildHasher, Hash, RandomState},
    ptr,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use pagefill_format::TenantName;
use pagefill_sql::{Fault, admit_allocation, may_use_heap_reserve, record_fault};
use rusqlite::ffi;

/// The start of each allocation.
#[derive(Clone, Copy)]
#[repr(align(8))]
struct Header {
    size: c_int,
    account: Account,
}

/// The counter to which an allocation is charged.
#[derive(Clone, Copy)]
struct Account {
    /// An index of `TENANT_BYTES`.
    tenant_index: u16,
    is_reserve: bool,
}

/// SQLite requires this alignment.
const HEADER_BYTES: usize = size_of::<Header>();
/// A tenant may use this many bytes for each that stays free, which is 7/8 of what others leave.
const TENANT_BYTES_PER_FREE_BYTE: u64 = 7;
/// Its reserve is half of the rest.
const RESERVE_BYTES_PER_FREE_BYTE: u64 = 1;

static USED_BYTES: AtomicU64 = AtomicU64::new(0);
static MAX_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
/// Indexed by a hash of the tenant's name, because an allocation can outlive its database. Tenants
/// whose hashes collide share a limit. Each element counts the share and the reserve.
static TENANT_BYTES: [[AtomicU64; 2]; 1 << u16::BITS] =
    [const { [const { AtomicU64::new(0) }; 2] }; 1 << u16::BITS];
static TENANT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

thread_local! {
    static TENANT_INDEX: Cell<u16> = const { Cell::new(0) };
}

/// Charges the new allocations of its thread to a tenant, until it is dropped.
pub(crate) struct TenantScope {
    outer_index: u16,
}

impl TenantScope {
    pub fn enter(tenant: &impl Hash) -> Self {
        Self {
            outer_index: TENANT_INDEX.replace(get_tenant_index(tenant)),
        }
    }
}

impl Drop for TenantScope {
    fn drop(&mut self) {
        TENANT_INDEX.set(self.outer_index);
    }
}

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
        // SQLite allocates this buffer whole, and its default of 64 KiB would end an inline run.
        check_code(ffi::sqlite3_config(
            ffi::SQLITE_CONFIG_STMTJRNL_SPILL,
            8 << 10,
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

/// Returns whether `tenant` holds more than half of the heap that other tenants leave.
pub(crate) fn exceeds_idle_share(tenant: &TenantName) -> bool {
    let counters = &TENANT_BYTES[usize::from(get_tenant_index(tenant))];
    let tenant_bytes: u64 = counters.iter().map(|counter| counter.load(Relaxed)).sum();
    tenant_bytes > (MAX_BYTES.load(Relaxed)).saturating_sub(USED_BYTES.load(Relaxed))
}

fn get_tenant_index(tenant: &impl Hash) -> u16 {
    TENANT_HASHER.hash_one(tenant) as u16
}

fn get_layout(size: c_int) -> Layout {
    Layout::from_size_align(HEADER_BYTES + size as usize, HEADER_BYTES)
        .expect("SQLite requests a positive size below 2 GiB")
}

impl Account {
    fn get_counters(self) -> [&'static AtomicU64; 2] {
        let counters = &TENANT_BYTES[usize::from(self.tenant_index)];
        [&USED_BYTES, &counters[usize::from(self.is_reserve)]]
    }

    /// Returns false, and charges nothing, if `byte_count` more bytes exceed the account's limit.
    fn try_charge(self, byte_count: u64) -> bool {
        let bytes_per_free_byte = match self.is_reserve {
            true => RESERVE_BYTES_PER_FREE_BYTE,
            false => TENANT_BYTES_PER_FREE_BYTE,
        };
        let is_within_limit = |[used_bytes, account_bytes]: [u64; 2]| {
            let free_bytes = MAX_BYTES
                .load(Relaxed)
                .saturating_sub(used_bytes + byte_count);
            account_bytes + byte_count <= free_bytes.saturating_mul(bytes_per_free_byte)
        };
        let counters = self.get_counters();
        // Even a brief charge of a refused allocation could fail those of other tenants.
        if !is_within_limit(counters.map(|counter| counter.load(Relaxed))) {
            return false;
        }
        let is_charged =
            is_within_limit(counters.map(|counter| counter.fetch_add(byte_count, Relaxed)));
        if !is_charged {
            self.refund(byte_count);
        }
        is_charged
    }

    fn refund(self, byte_count: u64) {
        for counter in self.get_counters() {
            counter.fetch_sub(byte_count, Relaxed);
        }
    }
}

/// Charges the growth from `header.size` to `size`, and stores the new header in the block that
/// `get_block` returns. Returns null if a limit is exceeded or the block is null.
///
/// # Safety
/// `get_block` must return null or a block of `get_layout(size)`.
unsafe fn resize(header: Header, size: c_int, get_block: impl FnOnce() -> *mut u8) -> *mut c_void {
    let (old_bytes, new_bytes) = (header.size as u64, size as u64);
    let growth = new_bytes.saturating_sub(old_bytes);
    let reserve = Account {
        is_reserve: true,
        ..header.account
    };
    let (account, charged_bytes) = if growth == 0 || header.account.try_charge(growth) {
        (header.account, growth)
    } else if may_use_heap_reserve() && reserve.try_charge(new_bytes) {
        (reserve, new_bytes)
    } else {
        record_fault(Fault::Allocation);
        return ptr::null_mut();
    };
    let block = match growth == 0 || admit_allocation(growth as usize) {
        true => get_block(),
        false => ptr::null_mut(),
    };
    if block.is_null() {
        account.refund(charged_bytes);
        record_fault(Fault::Allocation);
        return ptr::null_mut();
    }
    // The allocation has shrunk, or has moved to the reserve.
    if old_bytes + charged_bytes > new_bytes {
        header.account.refund(old_bytes + charged_bytes - new_bytes);
    }
    // SAFETY: the block is aligned, and begins with `HEADER_BYTES` bytes for the header.
    unsafe {
        block.cast::<Header>().write(Header { size, account });
        block.add(HEADER_BYTES).cast()
    }
}

/// # Safety
/// `memory` must be a live, non-null result of `resize`.
unsafe fn read_header(memory: *mut c_void) -> Header {
    // SAFETY: `resize` has written the header before `memory`.
    unsafe { memory.cast::<Header>().sub(1).read() }
}

extern "C" fn allocate(size: c_int) -> *mut c_void {
    let header = Header {
        size: 0,
        account: Account {
            tenant_index: TENANT_INDEX.get(),
            is_reserve: false,
        },
    };
    // SAFETY: the layout is that of `size`, and is never empty.
    unsafe { resize(header, size, || alloc(get_layout(size))) }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live, non-null result of `resize`, whose header gives its layout.
    unsafe {
        let (block, header) = (memory.byte_sub(HEADER_BYTES).cast(), read_header(memory));
        resize(header, size, || {
            realloc(block, get_layout(header.size), get_layout(size).size())
        })
    }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: as in `reallocate`.
    unsafe {
        let Header { size, account } = read_header(memory);
        account.refund(size as u64);
        dealloc(memory.byte_sub(HEADER_BYTES).cast(), get_layout(size));
    }
}

unsafe extern "C" fn get_size(memory: *mut c_void) -> c_int {
    // SAFETY: as in `reallocate`.
    unsafe { read_header(memory).size }
}

extern "C" fn round_up(size: c_int) -> c_int {
    (size as usize).next_multiple_of(HEADER_BYTES) as c_int
}

extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
