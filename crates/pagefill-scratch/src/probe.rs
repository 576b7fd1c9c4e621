//! Finds out whether a disk takes writes, without blocking on one that has stalled.

use std::{os::unix::fs::FileExt, path::Path, time::Duration};

use crate::disk_call::{CallKind, StallScope, find_stall_start, run_disk_call};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether a new file in `directory` takes a write within `TIMEOUT`. While an earlier write
/// is overdue it returns false at once, so a stalled disk holds few threads.
pub fn is_directory_writable(directory: &Path) -> bool {
    let (_scope, path) = (
        StallScope::enter(|duration| duration >= TIMEOUT),
        directory.to_owned(),
    );
    let write = move || tempfile::tempfile_in(path)?.write_all_at(&[1], 0);
    run_disk_call(directory, CallKind::Write, write).is_ok()
}

/// Returns for how long an abandoned write in `directory`, such as a probe, has been running. It never blocks.
pub fn measure_write_stall(directory: &Path) -> Option<Duration> {
    find_stall_start(directory, CallKind::Write).map(|started_at| started_at.elapsed())
}
