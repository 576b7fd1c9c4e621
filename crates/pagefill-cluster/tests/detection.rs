//! What is and is not taken for the failure of an owner. Time is virtual.

mod support;

use std::time::Duration;

use support::{execute_sql, start_cluster};
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn stalled_control_connection_causes_no_failover() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 4).await;
    let tenant = "app".parse().unwrap();
    nodes[0].create_tenant(&tenant).await.unwrap();
    execute_sql(&nodes[0], &tenant, "CREATE TABLE item (body)")
        .await
        .unwrap();
    sleep(Duration::from_secs(5)).await;
    let before = nodes[0].get_tenant_status(&tenant).await.unwrap();
    assert!(before.standby.is_some());

    // A commit outlasts the takeover timeout, and a ping takes TCP's minimum retransmission timeout.
    for store in network.stores.lock().values() {
        store.config_mut(|config| config.wait_put_per_call = Duration::from_millis(80));
    }
    *network.control_delay.lock() = Duration::from_millis(200);
    for node in &nodes {
        execute_sql(node, &tenant, "INSERT INTO item VALUES (0)")
            .await
            .unwrap();
    }
    let after = nodes[0].get_tenant_status(&tenant).await.unwrap();
    assert_eq!((after.owner, after.epoch), (before.owner, before.epoch));
}
