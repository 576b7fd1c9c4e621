//! A server with little page memory.

use std::sync::Arc;

use bytesize::ByteSize;
use pagefill_cluster::Node;
use pagefill_format::TenantName;
use tempfile::TempDir;

use crate::support::{execute_sql, start_cluster};

pub const PAGE_MEMORY: ByteSize = ByteSize::mib(4);

/// Starts one server with `PAGE_MEMORY`, and a tenant with the table `item`.
pub async fn start_small_server() -> (Arc<Node>, TenantName, TempDir) {
    let (directory, tenant) = (tempfile::tempdir().unwrap(), "app".parse().unwrap());
    let (network, _) = start_cluster(directory.path(), 0).await;
    *network.page_memory.lock() = Some(PAGE_MEMORY);
    let node = (network
        .start_node(directory.path(), "0", Default::default())
        .await)
        .unwrap();
    node.tenants.create_tenant(&tenant).await.unwrap();
    execute_sql(&node, &tenant, "CREATE TABLE item (body)")
        .await
        .unwrap();
    (node, tenant, directory)
}
