//! Finds out whether a disk takes writes, without blocking on one that has stalled.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TIMEOUT: Duration = Duration::from_secs(1);

/// The directory and the start of each probe that has not returned.
static PENDING_PROBES: Mutex<Vec<(PathBuf, Instant)>> = Mutex::new(Vec::new());

/// Returns whether a new file in `directory` takes a write within `TIMEOUT`. While an earlier probe
/// is overdue it returns false at once, so a stalled disk holds few threads.
pub fn is_directory_writable(directory: &Path) -> bool {
    let probe = (directory.to_owned(), Instant::now());
    {
        let mut probes = PENDING_PROBES.lock();
        if (probes.iter()).any(|(path, start)| path == directory && start.elapsed() >= TIMEOUT) {
            return false;
        }
        probes.push(probe.clone());
    }
    let (sender, receiver) = mpsc::channel();
    let remove_probe = |probe: &(PathBuf, Instant)| PENDING_PROBES.lock().retain(|p| p != probe);
    let thread = std::thread::Builder::new().spawn({
        let probe = probe.clone();
        move || {
            let result =
                tempfile::tempfile_in(&probe.0).and_then(|file| file.write_all_at(&[1], 0));
            remove_probe(&probe);
            _ = sender.send(result.is_ok());
        }
    });
    let Ok(thread) = thread else {
        remove_probe(&probe);
        return false;
    };
    (receiver.recv_timeout(TIMEOUT)).is_ok_and(|is_writable| thread.join().is_ok() && is_writable)
}
