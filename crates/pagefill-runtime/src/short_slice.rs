//! Lets a thread that moves bytes preempt the threads that compute, without any privilege.
//!
//! On Linux a waking thread preempts one with a longer time slice, and its share of the CPU is unchanged.
//! Kernels before 6.12 ignore the request, and favour a waking thread anyway.

use std::cell::Cell;

/// The kernel's minimum.
const SHORT_SLICE_NS: u64 = 100_000;

thread_local! {
    static IS_REQUESTED: Cell<bool> = const { Cell::new(false) };
}

/// Shortens this thread's slice. Only the first call costs anything.
pub fn request_short_slice() {
    if !IS_REQUESTED.replace(true) {
        set_slice(SHORT_SLICE_NS);
    }
}

/// Undoes the short slice that a new thread has inherited. `SCHED_FLAG_RESET_ON_FORK` would reset its priority too.
pub fn request_default_slice() {
    set_slice(0);
}

fn set_slice(slice_ns: u64) {
    let size = size_of::<libc::sched_attr>();
    // SAFETY: all zeros are a valid `sched_attr`, and both calls access only its `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = slice_ns;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
