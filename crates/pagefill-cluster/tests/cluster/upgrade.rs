//! Rolling upgrades between a release of version 4 and one of versions 4 and 5. Time is virtual.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::throttle::ThrottleConfig;
use pagefill_cluster::{Node, StartError, VersionError, VersionRange};
use pagefill_format::{Durability, TenantName};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    crashes::{Cluster, Process},
    support::{Network, execute_sql, start_cluster},
};

const OBSOLETE: VersionRange = VersionRange { min: 3, max: 3 };
const OLD: VersionRange = VersionRange { min: 4, max: 4 };
const NEW: VersionRange = VersionRange { min: 4, max: 5 };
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
        assert_eq!(take_message_versions(&network), [4, 5].into());
        assert_eq!(list_write_versions(), [4].into());

        restart(3, "3", NEW).await;
        take_message_versions(&network);
        sleep(SETTLING_TIME).await;
        assert_eq!(take_message_versions(&network), [5].into());
        assert_eq!(list_write_versions(), [5].into());

        let error = network.start_node(directory.path(), "4", OLD).await.err();
        let message = error.unwrap().to_string();
        assert!(
            message.contains("too old for the cluster: the write version is 5"),
            "{message}"
        );
        let too_new = VersionRange { min: 6, max: 7 };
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
    assert_eq!(outcomes, [(false, 5), (true, 4)].into());
}

#[tokio::test(start_paused = true)]
async fn bucket_of_an_unsupported_write_version_opens_once_its_servers_have_stopped() {
    for is_crash in [false, true] {
        let cluster = Cluster::start_with_versions(OBSOLETE).await;
        cluster.insert_rows(0, 2).await;
        let (network, directory) = (cluster.network.clone(), cluster.directory.path().to_owned());
        let error = network.start_node(&directory, "new", NEW).await.err();
        assert!(
            matches!(
                error,
                Some(StartError::Version(VersionError::TooNew { .. }))
            ),
            "{error:?}"
        );
        cluster.insert_rows(0, 1).await;

        match is_crash {
            true => cluster.crash_servers(&[0]),
            false => cluster.processes[0].node.shut_down().await,
        }
        let node = network.start_node(&directory, "new", NEW).await.unwrap();
        assert_eq!(node.versions.get_write_version(), NEW.min);
        let response = execute_sql(&node, &cluster.tenant, "SELECT count(*) FROM item").await;
        assert!(response.unwrap().contains(r#""value":"3""#));
        let error = network.start_node(&directory, "old", OBSOLETE).await.err();
        assert!(
            matches!(
                error,
                Some(StartError::Version(VersionError::TooOld { .. }))
            ),
            "{error:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn server_joins_a_release_that_has_not_raised_its_initial_write_version() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let released = VersionRange { min: 3, max: 4 };
    let old = network
        .start_node(directory.path(), "old", released)
        .await
        .unwrap();
    assert_eq!(old.versions.get_write_version(), 3);
    let new = network
        .start_node(directory.path(), "new", NEW)
        .await
        .unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(
        [old, new].map(|node| node.versions.get_write_version()),
        [4, 4]
    );
}

#[tokio::test(start_paused = true)]
async fn request_of_version_4_does_not_begin_after_its_deadline() {
    // `Request::DescribeNode`, and one field: a timeout of 1 s.
    const BODY: &[u8] = b"\x03\x01\x01\x03\x02\x01\0";
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 2).await;
    let messages = network.messages.lock().clone();
    let (_, recorded) = messages.iter().find(|(address, _)| address == "0").unwrap();
    let header = postcard::from_bytes::<(u64, u64, u32)>(recorded).unwrap();
    let message = [&postcard::to_stdvec(&header).unwrap(), BODY].concat();
    // `Ok(Response::Reply(_))` with `Reply::Node`, and with `Reply::Failed`.
    for (delay_ms, expected) in [(999, [0, 2, 13]), (1000, [0, 2, 2])] {
        let response = nodes[0].handle_message(message.clone().into());
        sleep(Duration::from_millis(delay_ms)).await;
        assert_eq!(response.await[..3], expected, "{delay_ms}");
    }
}

impl Cluster {
    /// Starts one server, and creates a tenant.
    async fn start_with_versions(versions: VersionRange) -> Self {
        let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
        let process = Process {
            node: network
                .start_node(directory.path(), "0", versions)
                .await
                .unwrap(),
            address: "0".to_owned(),
            data_directory: Default::default(),
        };
        let cluster = Self {
            network,
            processes: vec![process],
            tenant: "app".parse().unwrap(),
            directory,
        };
        cluster.create_tenant(Durability::Bucket).await;
        cluster
    }
}
