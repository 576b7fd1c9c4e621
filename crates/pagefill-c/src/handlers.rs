//! Waits for a request, and meanwhile serves `sqlite3_interrupt` and the program's busy and progress handlers.

use std::ffi::{c_int, c_void};
use std::time::Duration;

use libsqlite3_sys as ffi;
use tokio::time::timeout;

use crate::error::{Error, Result};
use crate::executor::Executor;
use crate::handle::run_without_access;

const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub type BusyHandler = unsafe extern "C" fn(*mut c_void, c_int) -> c_int;
pub type ProgressHandler = unsafe extern "C" fn(*mut c_void) -> c_int;

/// What a request may do.
#[derive(Clone, Copy)]
pub struct RequestTraits {
    pub is_interruptible: bool,
    pub may_wait_for_lock: bool,
}

pub struct Handlers {
    database: *mut ffi::sqlite3,
    executor: &'static Executor,
    pub busy_handler: Option<(BusyHandler, *mut c_void)>,
    pub progress_handler: Option<(ProgressHandler, *mut c_void)>,
    /// Whether the connection counts in [`Executor::count_writers`].
    is_writer: bool,
}

impl Handlers {
    /// `database` must outlive the result.
    pub unsafe fn new(database: *mut ffi::sqlite3, executor: &'static Executor) -> Self {
        Self {
            database,
            executor,
            busy_handler: None,
            progress_handler: None,
            is_writer: false,
        }
    }

    /// Returns whether the connection may have the tenant's write lock.
    pub fn is_writer(&self) -> bool {
        self.is_writer
    }

    pub fn set_writer(&mut self, is_writer: bool) {
        let was_writer = std::mem::replace(&mut self.is_writer, is_writer);
        (self.executor).add_writers(isize::from(is_writer) - isize::from(was_writer));
    }

    /// The handlers run outside the runtime, which other threads need meanwhile.
    pub fn await_request<T: Send>(
        &mut self,
        request: impl Future<Output = pagefill_client::Result<T>> + Send,
        traits: RequestTraits,
    ) -> Result<T> {
        let mut busy_handler =
            (self.busy_handler).filter(|_| traits.may_wait_for_lock && !self.is_writer);
        self.set_writer(self.is_writer || traits.may_wait_for_lock);
        let (executor, database) = (self.executor, self.database);
        let (mut request, mut busy_count) = (Box::pin(request), 0);
        loop {
            // The lock's holder may be a thread that can continue only while the handler sleeps, as in
            // Ruby. Other processes need no such help, and a handler's sleep would delay each write.
            let handler = busy_handler.filter(|_| executor.count_writers() > 1);
            let interval = handler.map_or(INTERRUPT_POLL_INTERVAL, |_| BUSY_POLL_INTERVAL);
            if let Ok(result) = executor.block_on(async { timeout(interval, &mut request).await }) {
                return Ok(result?);
            }
            // SAFETY: `database` outlives `self`, and the program has registered each handler with its data.
            let is_interrupted = unsafe {
                if let Some((handler, data)) = handler {
                    // The request may be slow for another reason, so only the server ends the wait.
                    busy_handler.take_if(|_| {
                        run_without_access(database, || handler(data, busy_count)) == 0
                    });
                    busy_count += 1;
                }
                let call_handler = |(handler, data): (ProgressHandler, _)| {
                    run_without_access(database, || handler(data)) != 0
                };
                traits.is_interruptible
                    && (ffi::sqlite3_is_interrupted(database) != 0
                        || self.progress_handler.is_some_and(call_handler))
            };
            if is_interrupted {
                executor.block_on(async move { drop(request) });
                return Err(Error::new(ffi::SQLITE_INTERRUPT, "interrupted"));
            }
        }
    }
}

impl Drop for Handlers {
    fn drop(&mut self) {
        self.set_writer(false);
    }
}
