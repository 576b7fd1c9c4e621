//! The runtime and the sockets that all connections of one process share.
//!
//! They are never dropped. The child of a `fork` shares its parent's epoll instance, so dropping an
//! inherited socket there would remove it from the parent's runtime.

use std::collections::HashMap;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::{mem, process, ptr};

use libsqlite3_sys as ffi;
use pagefill_client::Client;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::error::{Error, Result};

/// No lock, which another thread could hold during a `fork`.
static CURRENT: AtomicPtr<Executor> = AtomicPtr::new(ptr::null_mut());

pub struct Executor {
    process_id: u32,
    runtime: Runtime,
    /// Keyed by their root certificates.
    clients: Mutex<HashMap<Option<Vec<u8>>, Client>>,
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
        }));
        CURRENT.store(executor, Ordering::Release);
        Ok(executor)
    }

    pub fn is_inherited(&self) -> bool {
        self.process_id != process::id()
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

    /// Runs `future` on this thread. A write to a lost server's socket raises SIGPIPE, which would
    /// end a C program, so that signal is blocked meanwhile and then discarded.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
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
