//! Fails or stalls the writes and syncs of chosen directories, by interposing the C library's functions.

use std::{
    collections::BTreeMap,
    ffi::{c_int, c_void},
    path::{Path, PathBuf},
    sync::{Condvar, Mutex},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes fail with this error number.
    Write(c_int),
    /// Syncs fail with this error number.
    Sync(c_int),
    /// Writes wait until the fault ends.
    Stall,
}

static FAULTS: Mutex<BTreeMap<PathBuf, DiskFault>> = Mutex::new(BTreeMap::new());
static FAULT_ENDED: Condvar = Condvar::new();

/// Ends its fault when it is dropped.
pub struct FaultGuard(PathBuf);

pub fn inject_fault(directory: &Path, fault: DiskFault) -> FaultGuard {
    FAULTS.lock().unwrap().insert(directory.into(), fault);
    FaultGuard(directory.into())
}

impl Drop for FaultGuard {
    fn drop(&mut self) {
        FAULTS.lock().unwrap().remove(&self.0);
        FAULT_ENDED.notify_all();
    }
}

/// Waits out a stall, and returns any other fault of the file.
fn find_fault(descriptor: c_int) -> Option<DiskFault> {
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    let find =
        |faults: &BTreeMap<_, _>| path.ancestors().find_map(|path| faults.get(path)).copied();
    let is_stalled = |faults: &mut BTreeMap<_, _>| find(faults) == Some(DiskFault::Stall);
    find(&(FAULT_ENDED.wait_while(FAULTS.lock().unwrap(), is_stalled)).unwrap())
}

fn report_error(error_number: c_int) -> c_int {
    // SAFETY: the pointer is to this thread's `errno`.
    unsafe { *libc::__errno_location() = error_number };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    match find_fault(descriptor) {
        Some(DiskFault::Sync(error_number)) => report_error(error_number),
        // SAFETY: the call takes no pointer.
        _ => unsafe { libc::syscall(libc::SYS_fdatasync, descriptor) as c_int },
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    match find_fault(descriptor) {
        Some(DiskFault::Write(error_number)) => report_error(error_number) as isize,
        // SAFETY: the caller passes a buffer of `length` bytes, as the C function requires.
        _ => unsafe {
            libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize
        },
    }
}
