//! Reads a local file without making an async worker thread wait for the disk.

use std::{fs::File, io::IoSliceMut, os::unix::fs::FileExt};

use pagefill_runtime::inline;
use rustix::io::{ReadWriteFlags, pread, preadv2};

const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Returns whether `file` is on a tmpfs, which never waits for a disk and refuses `RWF_NOWAIT`.
pub(crate) fn is_in_memory(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|status| status.f_type as u64 == TMPFS_MAGIC)
}

/// Returns whether `buffer` was filled. Inline work gets only what the kernel has cached.
pub(crate) fn read_cached(file: &File, is_in_memory: bool, buffer: &mut [u8], offset: u64) -> bool {
    let length = buffer.len();
    if !is_in_memory && inline::is_abortable() {
        let buffers = &mut [IoSliceMut::new(buffer)];
        return preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(length);
    }
    // libc's `pread` is a cancellation point, which costs two more atomic operations.
    pread(file, &mut *buffer, offset) == Ok(length) || file.read_exact_at(buffer, offset).is_ok()
}
