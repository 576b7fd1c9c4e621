//! Operations on an idle tenant that has lost its owner and its standby. Time is virtual.
//!
//! A witness without unshipped entries does not watch the owner, so only the operation can cause a takeover.

use std::{path::Path, sync::Arc, time::Duration};

use pagefill_cluster::{ErrorKind, Grant, Node, Operation, TenantStatus};
use pagefill_format::Durability;
use pagefill_sql::Access;
use pagefill_storage::verify_tenant;
use pagefill_store::Store;
use serde_json::json;
use tokio::time::sleep;

use crate::support::{Network, execute_sql, start_cluster};

/// Returns the servers with the witness first, and the tenant's status before the loss.
async fn lose_owner_and_standby(
    directory: &Path,
    durability: Durability,
) -> (Arc<Network>, Vec<Arc<Node>>, TenantStatus) {
    let (network, mut nodes) = start_cluster(directory, 4).await;
    let (node, tenant) = (&nodes[0], &"app".parse().unwrap());
    node.tenants.create_tenant(tenant).await.unwrap();
    let operation = Operation::SetDurability(durability);
    node.tenants.run_operation(tenant, operation).await.unwrap();
    execute_sql(node, tenant, "CREATE TABLE item (body)")
        .await
        .unwrap();
    sleep(Duration::from_secs(15)).await;
    let status = node.status.get_tenant_status(tenant).await.unwrap();
    for id in [&status.owner, &status.standby].into_iter().flatten() {
        network.stores.lock()[id].config_mut(|config| {
            config.wait_list_per_call = Duration::from_secs(3600);
            config.wait_put_per_call = config.wait_list_per_call;
        });
        network.unresponsive_ids.lock().insert(id.clone());
    }
    sleep(Duration::from_secs(30)).await;
    nodes.swap(0, status.witness.as_ref().unwrap().parse().unwrap());
    (network, nodes, status)
}

#[tokio::test(start_paused = true)]
async fn replicated_tenant_is_verified() {
    let directory = tempfile::tempdir().unwrap();
    let (network, _nodes, status) =
        lose_owner_and_standby(directory.path(), Durability::Replicated).await;
    assert!(status.is_replicating);
    let backend = network.stores.lock()[&status.witness.unwrap()].clone();
    let store = Store::from_object_store(backend, Default::default());
    let report = verify_tenant(&store, &status.name, &|_, _| {}).await;
    assert_eq!(report.unwrap().txid, status.txid);
}

#[tokio::test(start_paused = true)]
async fn tokens_are_revoked_at_both_levels() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let directory = tempfile::tempdir().unwrap();
        let (_network, nodes, before) = lose_owner_and_standby(directory.path(), durability).await;
        let (node, tenant) = (&nodes[0], &before.name);
        let revoked_at_ms = node.tenants.revoke_tokens(tenant, None).await.unwrap();
        let after = node.status.get_tenant_status(tenant).await.unwrap();
        assert_eq!(after.owner, before.witness);
        let grant = Grant {
            deadline: None,
            key_id: None,
            profile: pagefill_sql::ClientProfile::Hrana,
            access: Access::ReadOnly,
            issued_at_ms: Some(revoked_at_ms - 1),
        };
        let request = json!({"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}]});
        let result = node.execute(tenant, serde_json::from_value(request).unwrap(), grant);
        assert_eq!(result.await.unwrap_err().kind, ErrorKind::TokenRejected);
    }
}
