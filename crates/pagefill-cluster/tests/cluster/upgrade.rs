//! Rolling upgrades between a release of version 2 and one of versions 2 and 3. Time is virtual.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::throttle::ThrottleConfig;
use pagefill_cluster::{Node, Operation, StartError, VersionError, VersionRange};
use pagefill_format::{Durability, TenantName};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::support::{Network, execute_sql, start_cluster};

const OLD: VersionRange = VersionRange { min: 2, max: 2 };
const NEW: VersionRange = VersionRange { min: 2, max: 3 };
/// Several refreshes of the membership.
const SETTLING_TIME: Duration = Duration::from_secs(20);

/// Returns the versions of the messages sent since the last call.
fn take_message_versions(network: &Network) -> BTreeSet<u32> {
    let messages = std::mem::take(&mut *network.messages.lock());
    let parse = |bytes: &[u8]| postcard::from_bytes::<(u64, u64, u32)>(bytes).unwrap().2;
    messages.iter().map(|(_, bytes)| parse(bytes)).collect()
}

/// Inserts rows through random servers of `nodes` until `stopping`, and checks the count after each.
async fn run_writer(
    nodes: &Mutex<Vec<Arc<Node>>>,
    tenant: &TenantName,
    stopping: &CancellationToken,
) {
    let execute = async |sql| {
        let node = fastrand::choice(nodes.lock().clone()).unwrap();
        execute_sql(&node, tenant, sql).await.unwrap()
    };
    execute("CREATE TABLE item (body)").await;
    for row_count in 1.. {
        execute("INSERT INTO item VALUES (0)").await;
        let response = execute("SELECT count(*) FROM item").await;
        assert!(
            response.contains(&format!(r#""value":"{row_count}""#)),
            "{row_count}: {response}"
        );
        if stopping.is_cancelled() {
            return assert!(row_count > 100, "only {row_count} rows");
        }
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn write_version_rises_after_the_last_upgrade_and_no_request_fails() {
    let directory = tempfile::tempdir().unwrap();
    let (network, mut nodes) = start_cluster(directory.path(), 0).await;
    for id in ["0", "1", "2", "3"] {
        nodes.push(network.start_node(directory.path(), id, OLD).await.unwrap());
    }
    let tenants: Vec<TenantName> = (0..6)
        .map(|index| format!("t{index}").parse().unwrap())
        .collect();
    for tenant in &tenants {
        nodes[0].tenants.create_tenant(tenant).await.unwrap();
    }
    let (nodes, stopping) = (Mutex::new(nodes), CancellationToken::new());
    let list_write_versions = || {
        BTreeSet::from_iter(
            nodes
                .lock()
                .iter()
                .map(|node| node.versions.get_write_version()),
        )
    };
    let restart = async |index: usize, id: &str, versions| {
        let node = nodes.lock().remove(index);
        node.shut_down().await;
        let node = network.start_node(directory.path(), id, versions).await;
        nodes.lock().insert(index, node.unwrap());
        sleep(SETTLING_TIME).await;
    };
    let upgrade = async {
        restart(0, "0", NEW).await;
        restart(1, "1", NEW).await;
        // Until the write version rises, a server can be rolled back.
        restart(0, "0", OLD).await;
        restart(0, "0", NEW).await;
        restart(2, "2", NEW).await;
        take_message_versions(&network);
        sleep(SETTLING_TIME).await;
        assert_eq!(take_message_versions(&network), [2, 3].into());
        assert_eq!(list_write_versions(), [2].into());

        restart(3, "3", NEW).await;
        take_message_versions(&network);
        sleep(SETTLING_TIME).await;
        assert_eq!(take_message_versions(&network), [3].into());
        assert_eq!(list_write_versions(), [3].into());

        let error = network.start_node(directory.path(), "4", OLD).await.err();
        let message = error.unwrap().to_string();
        assert!(
            message.contains("too old for the cluster: the write version is 3"),
            "{message}"
        );
        let too_new = VersionRange { min: 4, max: 5 };
        let error = network
            .start_node(directory.path(), "4", too_new)
            .await
            .err();
        assert!(matches!(
            error,
            Some(StartError::Version(VersionError::TooNew { .. }))
        ));
        let node = nodes.lock()[0].clone();
        assert_eq!(
            node.versions
                .get_version_status()
                .await
                .unwrap()
                .nodes
                .len(),
            4
        );
        stopping.cancel();
    };
    let writers = tenants
        .iter()
        .map(|tenant| run_writer(&nodes, tenant, &stopping));
    tokio::join!(upgrade, join_all(writers));
}

#[tokio::test(start_paused = true)]
async fn old_server_that_joins_during_a_raise_is_refused_or_prevents_it() {
    let mut outcomes = BTreeSet::new();
    for delay_ms in (0..10_000).step_by(125) {
        let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
        let new = network
            .start_node(directory.path(), "new", NEW)
            .await
            .unwrap();
        let latency = Duration::from_millis(500);
        network.stores.lock()["new"].config_mut(|config| {
            *config = ThrottleConfig {
                wait_put_per_call: latency,
                wait_get_per_call: latency,
                ..ThrottleConfig::default()
            }
        });
        sleep(Duration::from_millis(delay_ms)).await;
        let old = network.start_node(directory.path(), "old", OLD).await;
        sleep(SETTLING_TIME).await;
        outcomes.insert((old.is_ok(), new.versions.get_write_version()));
        for node in old.iter().chain([&new]) {
            node.shut_down().await;
        }
    }
    assert_eq!(outcomes, [(false, 3), (true, 2)].into());
}

#[tokio::test(start_paused = true)]
async fn read_probe_is_not_sent_to_a_peer_of_version_2() {
    // A message of version 2 ends with the tenant's name and the index of its `TenantRequest` variant.
    const PROBE_WRITE: &[u8] = b"app\x10";
    const PROBE_PREFIX_READS: &[u8] = b"app\x13";
    let directory = tempfile::tempdir().unwrap();
    let (network, mut nodes) = start_cluster(directory.path(), 1).await;
    let (owner, tenant) = (nodes[0].clone(), "app".parse().unwrap());
    owner.tenants.create_tenant(&tenant).await.unwrap();
    (execute_sql(&owner, &tenant, "CREATE TABLE item (body)").await).unwrap();
    for id in ["1", "2"] {
        nodes.push(network.start_node(directory.path(), id, OLD).await.unwrap());
    }
    let operation = Operation::SetDurability(Durability::Replicated);
    owner
        .tenants
        .run_operation(&tenant, operation)
        .await
        .unwrap();
    sleep(SETTLING_TIME).await;
    network.stores.lock()["0"].config_mut(|config| config.wait_list_per_call = 100 * SETTLING_TIME);
    tokio::spawn(async move { owner.shut_down().await });
    sleep(SETTLING_TIME).await;
    let was_sent =
        |suffix| (network.messages.lock().iter()).any(|(_, bytes)| bytes.ends_with(suffix));
    assert_eq!(
        [PROBE_WRITE, PROBE_PREFIX_READS].map(was_sent),
        [true, false]
    );
    let status = nodes[1].status.get_tenant_status(&tenant).await.unwrap();
    assert_ne!(status.owner.unwrap(), "0");
}
