//! Shows other threads that a call on a temporary file has stalled. Such a call cannot be interrupted.

use std::{
    cell::RefCell,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

thread_local! {
    static MONITOR: RefCell<Option<FileCallMonitor>> = const { RefCell::new(None) };
}

/// The start time of one thread's running call. Clones share it.
#[derive(Clone, Default)]
pub struct FileCallMonitor(Arc<Mutex<Option<Instant>>>);

impl FileCallMonitor {
    /// Monitors this thread's calls during `run`.
    pub fn monitor_calls<T>(&self, run: impl FnOnce() -> T) -> T {
        struct OuterMonitor(Option<FileCallMonitor>);

        impl Drop for OuterMonitor {
            fn drop(&mut self) {
                MONITOR.set(self.0.take());
            }
        }

        let _outer = OuterMonitor(MONITOR.replace(Some(self.clone())));
        run()
    }

    /// Returns zero if no call is running.
    pub fn get_call_duration(&self) -> Duration {
        (self.0.lock()).map_or(Duration::ZERO, |started_at| started_at.elapsed())
    }
}

/// Counts as a running call until it is dropped. Calls do not nest.
pub struct FileCall(Option<FileCallMonitor>);

impl FileCall {
    pub fn begin_call() -> Self {
        // A file can be closed by the destructor of another thread-local value.
        let monitor = (MONITOR.try_with(|monitor| monitor.borrow().clone())).unwrap_or_default();
        Self(monitor.inspect(|monitor| *monitor.0.lock() = Some(Instant::now())))
    }
}

impl Drop for FileCall {
    fn drop(&mut self) {
        if let Some(monitor) = &self.0 {
            *monitor.0.lock() = None;
        }
    }
}
