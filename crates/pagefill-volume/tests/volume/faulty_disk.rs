//! Fails or stalls the writes and syncs of chosen directories, by interposing the C library's functions.

use std::{
    collections::BTreeMap,
    ffi::{CStr, c_char, c_int, c_void},
    path::{Path, PathBuf},
    sync::{Condvar, Mutex},
    time::Duration,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskFault {
    /// Writes fail with this error number.
    Write(c_int),
    /// Syncs fail with this error number.
    Sync(c_int),
    /// Writes take this many nanoseconds for each byte.
    Slow(u64),
    /// Writes wait until the fault ends.
    Stall,
    /// Renames wait until the fault ends.
    StallRename,
    /// The removal of a directory's entries waits until the fault ends.
    StallUnlink,
}

static FAULTS: Mutex<BTreeMap<PathBuf, DiskFault>> = Mutex::new(BTreeMap::new());
static FAULT_ENDED: Condvar = Condvar::new();
/// The paths of all calls that have stalled.
static STALLED_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Ends its fault when it is dropped.
pub struct FaultGuard(PathBuf);

pub fn inject_fault(directory: &Path, fault: DiskFault) -> FaultGuard {
    FAULTS.lock().unwrap().insert(directory.into(), fault);
    FaultGuard(directory.into())
}

impl FaultGuard {
    pub async fn wait_for_stalled_call(&self) {
        self.wait_for_stalled_calls(1).await
    }

    pub async fn wait_for_stalled_calls(&self, call_count: usize) {
        let is_own = |path: &&PathBuf| path.starts_with(&self.0);
        while STALLED_PATHS.lock().unwrap().iter().filter(is_own).count() < call_count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

impl Drop for FaultGuard {
    fn drop(&mut self) {
        FAULTS.lock().unwrap().remove(&self.0);
        FAULT_ENDED.notify_all();
    }
}

/// Waits while `path` has the fault `stall`, and returns any other fault of it.
fn wait_for_path(path: &Path, stall: DiskFault) -> Option<DiskFault> {
    let find =
        |faults: &BTreeMap<_, _>| path.ancestors().find_map(|path| faults.get(path)).copied();
    let mut faults = FAULTS.lock().unwrap();
    while find(&faults) == Some(stall) {
        STALLED_PATHS.lock().unwrap().push(path.into());
        faults = FAULT_ENDED.wait(faults).unwrap();
    }
    find(&faults)
}

fn find_fault(descriptor: c_int) -> Option<DiskFault> {
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    // Concurrent tests share `TMPDIR`, so a thread whose name is a path has that path's faults in unlinked files.
    let (thread, is_unlinked) = (
        std::thread::current(),
        path.to_string_lossy().ends_with(" (deleted)"),
    );
    let thread_path = thread
        .name()
        .filter(|name| is_unlinked && name.starts_with('/'));
    wait_for_path(thread_path.map_or(&path, Path::new), DiskFault::Stall)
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
    let fault = find_fault(descriptor);
    if let Some(DiskFault::Slow(nanoseconds)) = fault {
        std::thread::sleep(Duration::from_nanos(nanoseconds * length as u64));
    }
    match fault {
        Some(DiskFault::Write(error_number)) => report_error(error_number) as isize,
        // SAFETY: the caller passes a buffer of `length` bytes, as the C function requires.
        _ => unsafe {
            libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize
        },
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(old_path: *const c_char, new_path: *const c_char) -> c_int {
    // SAFETY: the caller passes two C strings, as the C function requires.
    unsafe {
        let path = CStr::from_ptr(old_path).to_string_lossy();
        wait_for_path(Path::new(&*path), DiskFault::StallRename);
        libc::renameat(libc::AT_FDCWD, old_path, libc::AT_FDCWD, new_path)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlinkat(directory: c_int, name: *const c_char, flags: c_int) -> c_int {
    if let Ok(path) = std::fs::read_link(format!("/proc/self/fd/{directory}")) {
        wait_for_path(&path, DiskFault::StallUnlink);
    }
    // SAFETY: the caller passes a C string, as the C function requires.
    unsafe { libc::syscall(libc::SYS_unlinkat, directory, name, flags) as c_int }
}
