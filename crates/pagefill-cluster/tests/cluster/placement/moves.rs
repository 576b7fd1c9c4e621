//! Moves between servers in one process. Time is virtual.

use std::time::Duration;

use pagefill_cluster::VersionRange;
use tokio::time::sleep;

use crate::support::{execute_sql, start_cluster};

/// Longer than the longest rebalancing interval and the moves that follow it.
const SETTLING_TIME: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn previous_owner_is_the_standby_of_a_tenant_that_moved_for_balance() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 6).await;
    for index in 0..35 {
        let tenant = format!("tenant-{index}").parse().unwrap();
        nodes[0].tenants.create_tenant(&tenant).await.unwrap();
        execute_sql(&nodes[0], &tenant, "CREATE TABLE item (body)")
            .await
            .unwrap();
    }
    sleep(SETTLING_TIME).await;
    let before = nodes[0].status.list_tenants().await.unwrap();

    let added = network.start_node(directory.path(), "added", VersionRange::default());
    let added = added.await.unwrap();
    sleep(SETTLING_TIME).await;
    let after = added.status.list_tenants().await.unwrap();
    let moved: Vec<_> = (before.iter().zip(&after))
        .map(|(before, after)| (before.get_status().unwrap(), after.get_status().unwrap()))
        .filter(|(_, after)| after.owner.as_deref() == Some("added"))
        .collect();
    assert!(moved.len() >= 4, "only {} tenants moved", moved.len());
    for (before, after) in moved {
        assert_eq!(after.standby, before.owner, "{}", after.name);
    }
}
