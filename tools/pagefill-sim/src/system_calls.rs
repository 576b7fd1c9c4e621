//! Replaces the C library functions through which nondeterminism enters, or which must be observed.
//!
//! The linker prefers these definitions to the C library's, so the product, tokio and the standard
//! library run unchanged. Outside a simulated process each one makes the real system call.

use std::{cell::RefCell, time::Duration};

use libc::{c_int, c_uint, c_void, clockid_t, cpu_set_t, epoll_event, pid_t, timespec};

use crate::{
    disk::{DiskFault, SyncOutcome},
    process::{self, Process},
    trace::record_event,
};

thread_local! {
    static ENTROPY: RefCell<Option<fastrand::Rng>> = const { RefCell::new(None) };
}

/// Seeds the hash maps of this thread, and tokio's order of `select!` branches and wakeups.
pub fn seed_entropy(seed: u64) {
    ENTROPY.set(Some(fastrand::Rng::with_seed(seed)));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    // SAFETY: the caller passes `length` writable bytes at `buffer`.
    ENTROPY.with_borrow_mut(|entropy| unsafe {
        let Some(entropy) = entropy else {
            return libc::syscall(libc::SYS_getrandom, buffer, length, flags) as isize;
        };
        (0..length).for_each(|index| buffer.cast::<u8>().add(index).write(entropy.u8(..)));
        length as isize
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock_id: clockid_t, output: *mut timespec) -> c_int {
    let time = Process::find_current().map(|process| match clock_id {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => process.read_wall_clock(),
        libc::CLOCK_BOOTTIME => process.read_boot_clock(),
        _ => process.read_monotonic_clock(),
    });
    // SAFETY: the caller passes a writable `timespec`.
    unsafe {
        let Some(time) = time else {
            return libc::syscall(libc::SYS_clock_gettime, clock_id, output) as c_int;
        };
        output.write(timespec {
            tv_sec: time.as_secs() as _,
            tv_nsec: time.subsec_nanos().into(),
        });
    }
    0
}

/// A tokio runtime with nothing to run calls this with the time until its next timer.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    descriptor: c_int,
    events: *mut epoll_event,
    max_event_count: c_int,
    timeout_ms: c_int,
) -> c_int {
    if Process::find_current().is_none() {
        // SAFETY: the arguments are the caller's, and a null signal mask changes nothing.
        return unsafe {
            libc::epoll_pwait(
                descriptor,
                events,
                max_event_count,
                timeout_ms,
                std::ptr::null(),
            )
        };
    }
    if timeout_ms != 0 {
        process::report_idle(u64::try_from(timeout_ms).ok().map(Duration::from_millis));
    }
    0
}

/// Reports one core, so that a seed replays on a machine of any size.
#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(pid: pid_t, size: usize, cores: *mut cpu_set_t) -> c_int {
    // SAFETY: the caller passes `size` writable bytes at `cores`, and `size` is positive.
    unsafe {
        cores.cast::<u8>().write_bytes(0, size);
        if Process::find_current().is_none() {
            return libc::syscall(libc::SYS_sched_getaffinity, pid, size, cores).min(0) as c_int;
        }
        cores.cast::<u8>().write(1);
    }
    0
}

fn set_errno(code: c_int) -> c_int {
    // SAFETY: the C library returns the address of this thread's `errno`.
    unsafe { libc::__errno_location().write(code) };
    -1
}

fn has_disk_fault(fault: DiskFault) -> bool {
    let disk = Process::find_current().and_then(|process| process.disk.as_ref());
    disk.is_some_and(|disk| disk.lock().has_fault(fault))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(
    descriptor: c_int,
    buffer: *mut c_void,
    length: usize,
    offset: libc::off64_t,
) -> isize {
    if has_disk_fault(DiskFault::Failed) {
        return set_errno(libc::EIO) as isize;
    }
    // SAFETY: the arguments are the caller's.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    mut length: usize,
    offset: libc::off64_t,
) -> isize {
    if let Some(errno) = process::find_helper_thread_errno() {
        return set_errno(errno) as isize;
    }
    if has_disk_fault(DiskFault::Failed) {
        return set_errno(libc::EIO) as isize;
    }
    if has_disk_fault(DiskFault::Full) {
        if fastrand::bool() {
            record_event("disk write failed", format_args!("{length} bytes"));
            return set_errno(libc::ENOSPC) as isize;
        }
        length = length.div_ceil(2);
    }
    // SAFETY: the arguments are the caller's, and `length` is no greater than the caller's.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let Some(process) = Process::find_current() else {
        // SAFETY: the system call takes no pointer.
        return unsafe { libc::syscall(libc::SYS_fsync, descriptor) as c_int };
    };
    match process
        .disk
        .as_ref()
        .map(|disk| process::run_outside_processes(|| disk.lock().observe_sync(descriptor)))
    {
        Some(SyncOutcome::Failed { errno }) => return set_errno(errno),
        Some(SyncOutcome::PowerLoss) => process.kill(),
        Some(SyncOutcome::Succeeded) | None => {}
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
