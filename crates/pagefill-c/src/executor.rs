//! The runtime and the sockets that all connections of one process share.
//!
//! They are never dropped. The child of a `fork` shares its parent's epoll instance, so dropping an
//! inherited socket there would remove it from the parent's runtime.

use std::collections::HashMap;
use std::sync::atomic::{AtomicIsize, AtomicPtr, Ordering};
use std::{mem, process, ptr, thread};

use libsqlite3_sys as ffi;
use pagefill_client::Client;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::{Error, Result};

/// No lock, which another thread could hold during a `fork`.
static CURRENT: AtomicPtr<Executor> = AtomicPtr::new(ptr::null_mut());

pub struct Executor {
    process_id: u32,
    runtime: Runtime,
    /// Keyed by their root certificates.
    clients: Mutex<HashMap<Option<Vec<u8>>, Client>>,
    writer_count: AtomicIsize,
}

impl Executor {
    pub fn get() -> Result<&'static Self> {
        // SAFETY: the pointer is null or that of a leaked box.
        let current = unsafe { CURRENT.load(Ordering::Acquire).as_ref() };
        if let Some(executor) = current.filter(|executor| !executor.is_inherited()) {
            return Ok(executor);
        }
        let runtime = Builder::new_current_thread().enable_all().build();
        let executor = Box::leak(Box::new(Self {
            process_id: process::id(),
            runtime: runtime.map_err(|error| {
                let message = format!("cannot create a runtime: {error}");
                Error::new(ffi::SQLITE_CANTOPEN, message)
            })?,
            clients: Mutex::default(),
            writer_count: AtomicIsize::new(0),
        }));
        CURRENT.store(executor, Ordering::Release);
        Ok(executor)
    }

    pub fn is_inherited(&self) -> bool {
        self.process_id != process::id()
    }

    /// Returns the number of connections that may have a write lock, or wait for one.
    pub fn count_writers(&self) -> isize {
        self.writer_count.load(Ordering::Relaxed)
    }

    pub fn add_writers(&self, count: isize) {
        self.writer_count.fetch_add(count, Ordering::Relaxed);
    }

    pub fn get_client(&self, root_certificates: Option<Vec<u8>>) -> Result<Client> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&root_certificates) {
            return Ok(client.clone());
        }
        let client = match &root_certificates {
            Some(pem) => Client::with_root_certificates(pem)?,
            None => Client::new(),
        };
        clients.insert(root_certificates, client.clone());
        Ok(client)
    }

    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        // Exit handlers and the destructors of thread keys run after the runtime's thread-locals are gone.
        match Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed()) {
            true => thread::scope(|scope| scope.spawn(|| self.run_future(future)).join().unwrap()),
            false => self.run_future(future),
        }
    }

    /// Runs `future` on this thread. A write to a lost server's socket raises SIGPIPE, which would
    /// end a C program, so that signal is blocked meanwhile and then discarded.
    fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        // SAFETY: all pointers are to initialized locals, and only this thread's mask changes.
        unsafe {
            let (mut signals, mut previous_mask) = (mem::zeroed(), mem::zeroed());
            libc::sigaddset(&mut signals, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, &mut previous_mask);
            let output = self.runtime.block_on(future);
            if libc::sigismember(&previous_mask, libc::SIGPIPE) == 0 {
                libc::sigtimedwait(&signals, ptr::null_mut(), &mem::zeroed());
                libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
            }
            output
        }
    }
}
