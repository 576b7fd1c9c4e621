//! The runtimes and sockets that all connections of one process share.
//!
//! They are never dropped. The child of a `fork` shares its parent's epoll instances, so dropping
//! an inherited socket there would remove it from the parent's runtime.

use std::collections::HashMap;
use std::sync::Mutex;

use pagefill_client::Client;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors::convert_error;

/// Locked only while the GIL is held, and so never during `os.fork`.
static EXECUTORS: Mutex<Vec<&'static Executor>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, PartialEq, Eq)]
struct ExecutorKey {
    process_id: u32,
    is_async: bool,
}

pub struct Executor {
    key: ExecutorKey,
    pub runtime: Runtime,
    /// Keyed by their root certificates.
    clients: Mutex<HashMap<Option<Vec<u8>>, Client>>,
}

impl Executor {
    /// Blocking calls run on their own threads. Async ones share one background thread.
    pub fn get(is_async: bool) -> PyResult<&'static Self> {
        let key = ExecutorKey {
            process_id: std::process::id(),
            is_async,
        };
        let mut executors = EXECUTORS.lock().unwrap();
        // A later process could reuse the id of an ancestor.
        executors.retain(|executor| executor.key.process_id == key.process_id);
        if let Some(executor) = executors.iter().find(|executor| executor.key == key) {
            return Ok(executor);
        }
        let mut builder = match is_async {
            true => Builder::new_multi_thread(),
            false => Builder::new_current_thread(),
        };
        let builder = builder.worker_threads(1).thread_name("pagefill");
        let executor = Box::leak(Box::new(Self {
            key,
            runtime: builder.enable_all().build()?,
            clients: Mutex::default(),
        }));
        executors.push(executor);
        Ok(executor)
    }

    pub fn is_async(&self) -> bool {
        self.key.is_async
    }

    pub fn is_inherited(&self) -> bool {
        self.key.process_id != std::process::id()
    }

    pub fn get_client(
        &self,
        py: Python<'_>,
        root_certificates: &Option<Vec<u8>>,
    ) -> PyResult<Client> {
        if let Some(client) = self.clients.lock().unwrap().get(root_certificates) {
            return Ok(client.clone());
        }
        let client = match root_certificates {
            Some(pem) => {
                Client::with_root_certificates(pem).map_err(|error| convert_error(py, &error))?
            }
            None => Client::new(),
        };
        (self.clients.lock().unwrap()).insert(root_certificates.clone(), client.clone());
        Ok(client)
    }
}
