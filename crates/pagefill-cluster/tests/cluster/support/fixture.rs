//! A cluster with one tenant.

use std::sync::Arc;

use pagefill_cluster::Node;
use pagefill_format::TenantName;
use tempfile::TempDir;

use crate::support::{Network, execute_sql, start_cluster};

pub struct Fixture {
    pub network: Arc<Network>,
    pub nodes: Vec<Arc<Node>>,
    pub tenant: TenantName,
    _directory: TempDir,
}

impl Fixture {
    /// Starts `server_count` servers, creates the tenant and executes `statements` in it.
    pub async fn start_with_tenant(server_count: usize, statements: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (network, nodes) = start_cluster(directory.path(), server_count).await;
        let tenant = "app".parse().unwrap();
        nodes[0].tenants.create_tenant(&tenant).await.unwrap();
        for sql in statements {
            execute_sql(&nodes[0], &tenant, sql).await.unwrap();
        }
        Self {
            network,
            nodes,
            tenant,
            _directory: directory,
        }
    }
}
