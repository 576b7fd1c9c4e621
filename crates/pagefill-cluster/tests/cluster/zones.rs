//! Groups across zones, through the loss and return of one. Time is virtual.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_cluster::{Node, Operation, VersionRange};
use pagefill_format::{Durability, TenantName};
use tokio::time::{Instant, sleep};

use crate::{
    crashes::STALL_DURATION,
    support::{Network, execute_sql},
};

const ZONES: [&str; 3] = ["zone1", "zone2", "zone3"];

/// Returns the number of zones in the group of each of `tenants`, which must all be replicating.
async fn count_group_zones(node: &Node, tenants: &[TenantName]) -> BTreeSet<usize> {
    let mut counts = BTreeSet::new();
    for tenant in tenants {
        let status = node.status.get_tenant_status(tenant).await.unwrap();
        assert!(status.is_replicating, "{tenant}");
        let members = [status.owner, status.standby, status.witness].map(Option::unwrap);
        counts.insert(BTreeSet::from(members.each_ref().map(|id| &id[..5])).len());
    }
    counts
}

#[tokio::test(start_paused = true)]
async fn every_tenant_survives_the_loss_of_a_zone_and_its_group_returns_to_it() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let list_ids = |zone: &'static str| (1..=3).map(move |rack| format!("{zone}-rack{rack}"));
    let mut nodes = Vec::new();
    for id in ZONES.into_iter().flat_map(list_ids) {
        let start = network.start_node(directory.path(), &id, VersionRange::default());
        nodes.push(start.await.unwrap());
    }
    let node = nodes[0].clone();
    let tenants = Vec::from_iter((0..24).map(|index| format!("t{index}").parse().unwrap()));
    for tenant in &tenants {
        node.tenants.create_tenant(tenant).await.unwrap();
        let operation = Operation::SetDurability(Durability::Replicated);
        node.tenants.run_operation(tenant, operation).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(count_group_zones(&node, &tenants).await, [3].into());
    for tenant in &tenants {
        let create_table =
            execute_sql(&node, tenant, "CREATE TABLE item AS SELECT 'first' AS body");
        create_table.await.unwrap();
    }

    for id in list_ids("zone3") {
        network.stores.lock()[&id].config_mut(|config| {
            (config.wait_list_per_call, config.wait_put_per_call) = (STALL_DURATION, STALL_DURATION)
        });
        network.unresponsive_ids.lock().insert(id);
    }
    let lost_at = Instant::now();
    let sql = "INSERT INTO item SELECT body FROM item RETURNING body";
    let writes = tenants.iter().map(|tenant| execute_sql(&node, tenant, sql));
    for response in join_all(writes).await {
        assert!(response.unwrap().contains("first"));
    }
    // No tenant has waited for a bucket lease.
    assert!(
        lost_at.elapsed() < Duration::from_millis(200),
        "{:?}",
        lost_at.elapsed()
    );
    sleep(Duration::from_secs(15)).await;
    assert_eq!(count_group_zones(&node, &tenants).await, [2].into());

    for id in list_ids("zone3") {
        let (data_directory, address) = (directory.path().join(&id), format!("{id}-restarted"));
        let start = network.start_process(&data_directory, &id, &address, VersionRange::default());
        nodes.push(start.await.unwrap());
    }
    sleep(Duration::from_secs(20)).await;
    assert_eq!(count_group_zones(&node, &tenants).await, [3].into());
}

#[tokio::test(start_paused = true)]
async fn replicated_group_spreads_to_a_new_zone() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let start_node = async |id: &str| {
        let start = network.start_node(directory.path(), id, VersionRange::default());
        start.await.unwrap()
    };
    let nodes = join_all(["zone1-rack1", "zone1-rack2", "zone2-rack1"].map(&start_node)).await;
    let (node, tenants) = (&nodes[0], ["app".parse().unwrap()]);
    node.tenants.create_tenant(&tenants[0]).await.unwrap();
    let operation = Operation::SetDurability(Durability::Replicated);
    (node.tenants.run_operation(&tenants[0], operation).await).unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(count_group_zones(node, &tenants).await, [2].into());
    let _added = start_node("zone3-rack1").await;
    // A group that was complete is checked once a minute.
    sleep(Duration::from_secs(70)).await;
    assert_eq!(count_group_zones(node, &tenants).await, [3].into());
}

#[tokio::test(start_paused = true)]
async fn target_in_the_owners_zone_fills_before_it_joins_the_group() {
    const GET_LATENCY: Duration = Duration::from_millis(500);
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let start_node = async |id: &str| {
        let start = network.start_node(directory.path(), id, VersionRange::default());
        start.await.unwrap()
    };
    let node = start_node("zone1-rack1").await;
    let tenants =
        Vec::<TenantName>::from_iter((0..4).map(|index| format!("t{index}").parse().unwrap()));
    for tenant in &tenants {
        node.tenants.create_tenant(tenant).await.unwrap();
        let sql = "CREATE TABLE item AS SELECT randomblob(2000000) AS body";
        execute_sql(&node, tenant, sql).await.unwrap();
        let snapshot = node.tenants.run_operation(tenant, Operation::Snapshot);
        snapshot.await.unwrap();
    }
    // It starts first, so that it is the first to ask for a tenant.
    let _target = start_node("zone1-rack2").await;
    sleep(Duration::from_secs(16)).await;
    let _others = [
        start_node("zone2-rack1").await,
        start_node("zone3-rack1").await,
    ];
    sleep(Duration::from_secs(10)).await;
    network.stores.lock()["zone1-rack2"]
        .config_mut(|config| config.wait_get_per_call = GET_LATENCY);

    for _ in 0..1200 {
        for tenant in &tenants {
            let status = node.status.get_tenant_status(tenant).await.unwrap();
            if status.owner.as_deref() == Some("zone1-rack2") {
                return;
            }
            if status.standby.as_deref() == Some("zone1-rack2") {
                assert!(status.standby_bytes >= 2_000_000, "{status:?}");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
    panic!("no tenant has moved to the target");
}
