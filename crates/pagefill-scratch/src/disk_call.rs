//! Waits for a call on a disk with a timeout. A stalled call cannot be interrupted, so it runs on
//! another thread, which the caller abandons.
//!
//! Invariant: no call begins while an abandoned one of its directory and kind is running. So a stalled
//! disk holds few threads, and a late write never follows a newer one.

use std::{
    cell::RefCell,
    io,
    path::{Path, PathBuf},
    rc::{Rc, Weak},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// For how long a disk may stall a caller that others wait for.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a caller that nobody waits for.
const MAX_STALL_DURATION: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A frozen file system stalls only its writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Read,
    Write,
}

struct AbandonedCall {
    directory: PathBuf,
    kind: CallKind,
    started_at: Instant,
    thread: JoinHandle<()>,
}

static ABANDONED_CALLS: Mutex<Vec<AbandonedCall>> = Mutex::new(Vec::new());

type StallCheck = dyn Fn(Duration) -> bool;

thread_local! {
    /// Weak, since the scopes of coroutines that share a thread end in any order.
    static STALL_CHECK: RefCell<Option<Weak<StallCheck>>> = const { RefCell::new(None) };
}

/// Decides when this thread abandons a call, until it is dropped.
pub struct StallScope {
    _check: Rc<StallCheck>,
    outer_check: Option<Weak<StallCheck>>,
}

impl StallScope {
    /// `should_abandon` gets the duration of the stall, which may have begun before the call.
    pub fn enter(should_abandon: impl Fn(Duration) -> bool + 'static) -> Self {
        let check: Rc<StallCheck> = Rc::new(should_abandon);
        Self {
            outer_check: STALL_CHECK.replace(Some(Rc::downgrade(&check))),
            _check: check,
        }
    }
}

impl Drop for StallScope {
    fn drop(&mut self) {
        // The destructor of another thread-local value may drop a coroutine.
        _ = STALL_CHECK.try_with(|check| check.replace(self.outer_check.take()));
    }
}

/// Fails once this thread must stop waiting for a stall that began at `started_at`.
fn check_stall(kind: CallKind, started_at: Instant) -> io::Result<()> {
    let duration = started_at.elapsed();
    let should_abandon = match STALL_CHECK
        .try_with(|check| check.borrow().as_ref()?.upgrade())
        .ok()
        .flatten()
    {
        Some(should_abandon) => should_abandon(duration),
        // The rollback of a dropped connection holds the write lock.
        None => kind == CallKind::Write && duration >= STALL_TIMEOUT,
    };
    if !should_abandon && duration < MAX_STALL_DURATION {
        return Ok(());
    }
    let message = format!("the disk has stalled for {duration:.0?}");
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}

/// Returns when the oldest abandoned call that is still running began.
pub(crate) fn find_stall_start(directory: &Path, kind: CallKind) -> Option<Instant> {
    let mut calls = ABANDONED_CALLS.lock();
    calls.retain(|call| !call.thread.is_finished());
    (calls.iter())
        .filter(|call| call.kind == kind && call.directory == directory)
        .map(|call| call.started_at)
        .min()
}

/// Runs `call`, which uses the disk of `directory`. After `ErrorKind::TimedOut` it may still take effect.
pub(crate) fn run_disk_call<T: Send + 'static>(
    directory: &Path,
    kind: CallKind,
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    while let Some(started_at) = find_stall_start(directory, kind) {
        check_stall(kind, started_at)?;
        thread::sleep(POLL_INTERVAL);
    }
    let (started_at, (sender, receiver)) = (Instant::now(), mpsc::channel());
    let name = thread::current().name().unwrap_or("disk-call").to_owned();
    let thread = (thread::Builder::new().name(name)).spawn(move || _ = sender.send(call()))?;
    loop {
        match receiver.recv_timeout(POLL_INTERVAL) {
            Ok(result) => return result,
            Err(RecvTimeoutError::Disconnected) => return Err(io::Error::other("it has panicked")),
            Err(RecvTimeoutError::Timeout) => {}
        }
        if let Err(error) = check_stall(kind, started_at) {
            ABANDONED_CALLS.lock().push(AbandonedCall {
                directory: directory.to_owned(),
                kind,
                started_at,
                thread,
            });
            return Err(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_begins_until_the_abandoned_one_has_ended() {
        let (directory, (resume, resumed)) = (Path::new("stalled"), mpsc::channel::<()>());
        let scope = StallScope::enter(|_| true);
        let stalled = run_disk_call(directory, CallKind::Write, move || Ok(resumed.recv()));
        assert_eq!(stalled.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let later = run_disk_call(directory, CallKind::Write, || Ok(()));
        assert_eq!(later.unwrap_err().kind(), io::ErrorKind::TimedOut);
        drop(scope);
        run_disk_call(directory, CallKind::Read, || Ok(())).unwrap();
        run_disk_call(Path::new("other"), CallKind::Write, || Ok(())).unwrap();
        drop(resume);
        run_disk_call(directory, CallKind::Write, || Ok(())).unwrap();
    }
}
