//! A group of servers on one bucket.

use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::future::try_join_all;

use crate::{Server, StoreLocation};

/// Servers named `server-0`, `server-1`, ... that share a bucket. Dropping it kills them.
pub struct Cluster {
    pub servers: Vec<Server>,
    store: StoreLocation,
    directory: PathBuf,
    serve_arguments: Vec<String>,
}

impl Cluster {
    /// Creates an empty cluster whose data directories and logs go in `directory`.
    pub fn new(store: &StoreLocation, directory: &Path, serve_arguments: &[String]) -> Self {
        Self {
            servers: Vec::new(),
            store: store.clone(),
            directory: directory.to_owned(),
            serve_arguments: serve_arguments.to_vec(),
        }
    }

    /// Starts one more server for each entry of `racks` and waits until these are healthy.
    pub async fn add_servers(&mut self, racks: &[impl AsRef<str>]) -> Result<()> {
        let first_index = self.servers.len();
        for rack in racks {
            let node_id = format!("server-{}", self.servers.len());
            let mut server = Server::new(&self.store, &self.directory, &node_id, rack.as_ref());
            server.arguments = self.serve_arguments.clone();
            self.servers.push(server);
        }
        try_join_all(self.servers[first_index..].iter_mut().map(Server::start)).await?;
        Ok(())
    }

    /// Returns the index in `servers` of the server named `node_id`.
    pub fn find_server_index(&self, node_id: &str) -> Option<usize> {
        let mut servers = self.servers.iter();
        servers.position(|server| server.node_id == node_id)
    }
}
