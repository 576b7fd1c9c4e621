//! A cluster whose servers crash and restart, with one tenant.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use pagefill_cluster::{Node, Operation, RequestError, TenantStatus};
use pagefill_format::{Durability, TenantName};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::support::{Network, execute_sql};

/// Longer than any test runs.
pub const STALL_DURATION: Duration = Duration::from_secs(7 * 86_400);
/// Long enough for a group to form, and for its standby to load.
pub const SETTLING_TIME: Duration = Duration::from_secs(5);

pub struct Process {
    pub node: Arc<Node>,
    pub address: String,
    pub data_directory: PathBuf,
}

pub struct Cluster {
    pub network: Arc<Network>,
    /// The latest process of each server. A server's node id is its index.
    pub processes: Vec<Process>,
    pub tenant: TenantName,
    pub directory: TempDir,
}

pub fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

impl Cluster {
    /// Starts `server_count` servers, and creates a tenant with the empty table `item`.
    pub async fn start(server_count: usize, durability: Durability) -> Self {
        Self::start_on(Arc::default(), server_count, durability).await
    }

    /// Like `start`, with the server options of `network`.
    pub async fn start_on(
        network: Arc<Network>,
        server_count: usize,
        durability: Durability,
    ) -> Self {
        let mut cluster = Self {
            network,
            processes: Vec::new(),
            tenant: "app".parse().unwrap(),
            directory: tempfile::tempdir().unwrap(),
        };
        for index in 0..server_count {
            cluster.start_server(index, None).await;
        }
        cluster.create_tenant(durability).await;
        cluster
    }

    pub async fn create_tenant(&self, durability: Durability) {
        let (node, tenant) = (self.get_node(0), &self.tenant);
        node.tenants.create_tenant(tenant).await.unwrap();
        self.execute(0, "CREATE TABLE item (body)").await.unwrap();
        let change_level = node
            .tenants
            .run_operation(tenant, Operation::SetDurability(durability));
        change_level.await.unwrap();
        sleep(SETTLING_TIME).await;
    }

    /// Starts a new or crashed server. Its disk is empty, apart from a copy of `wal_directory`.
    pub async fn start_server(&mut self, index: usize, wal_directory: Option<&Path>) {
        let data_directory = tempfile::tempdir_in(self.directory.path()).unwrap().keep();
        wal_directory.inspect(|source| copy_files(source, &data_directory.join("wal")));
        self.start_server_in(index, data_directory).await;
    }

    pub async fn start_server_in(&mut self, index: usize, data_directory: PathBuf) {
        let address = format!("{index}-{}", self.network.stores.lock().len());
        let id = index.to_string();
        let start =
            (self.network).start_process(&data_directory, &id, &address, Default::default());
        let process = Process {
            node: start.await.unwrap(),
            address,
            data_directory,
        };
        match self.processes.get_mut(index) {
            Some(previous) => *previous = process,
            None => self.processes.push(process),
        }
    }

    pub fn get_node(&self, index: usize) -> &Arc<Node> {
        &self.processes[index].node
    }

    pub fn get_wal_directory(&self, index: usize) -> PathBuf {
        self.processes[index].data_directory.join("wal")
    }

    /// Delays each later store request of the server.
    pub fn set_store_delay(&self, index: usize, delay: Duration) {
        self.set_put_delay(index, delay);
        self.network.stores.lock()[&self.processes[index].address].config_mut(|config| {
            config.wait_get_per_call = delay;
            (config.wait_list_per_call, config.wait_delete_per_call) = (delay, delay);
        });
    }

    /// Delays each later PUT of the server.
    pub fn set_put_delay(&self, index: usize, delay: Duration) {
        self.network.stores.lock()[&self.processes[index].address]
            .config_mut(|config| config.wait_put_per_call = delay);
    }

    /// Cuts the server off from its peers.
    pub fn isolate_server(&self, index: usize) {
        let address = self.processes[index].address.clone();
        self.network.unresponsive_ids.lock().insert(address);
    }

    pub fn crash_servers(&self, indexes: &[usize]) {
        for &index in indexes {
            self.isolate_server(index);
            self.set_store_delay(index, STALL_DURATION);
        }
    }

    pub async fn get_status(&self, index: usize) -> TenantStatus {
        let status = self.get_node(index).status.get_tenant_status(&self.tenant);
        status.await.unwrap()
    }

    /// Returns the owner, the standby and the witness, according to the server `index`.
    pub async fn get_group(&self, index: usize) -> [usize; 3] {
        let status = self.get_status(index).await;
        [status.owner, status.standby, status.witness].map(|id| id.unwrap().parse().unwrap())
    }

    pub async fn execute(&self, index: usize, sql: &str) -> Result<String, RequestError> {
        let response = execute_sql(self.get_node(index), &self.tenant, sql).await?;
        assert!(!response.contains("error"), "{sql}: {response}");
        Ok(response)
    }

    pub async fn insert_rows(&self, index: usize, row_count: usize) {
        for _ in 0..row_count {
            let insert = self.execute(index, "INSERT INTO item VALUES (1)");
            insert.await.unwrap();
        }
    }

    pub async fn count_rows(&self, index: usize) -> Result<u64, RequestError> {
        let response = self.execute(index, "SELECT count(*) FROM item").await?;
        let response: serde_json::Value = serde_json::from_str(&response).unwrap();
        let value = &response["results"][0]["response"]["result"]["rows"][0][0]["value"];
        Ok(value.as_str().unwrap().parse().unwrap())
    }
}
