//! Requests share their waits for the store, and no wait outlasts its server. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{ErrorKind, NodeState, Operation};
use pagefill_format::{Durability, Txid};
use pagefill_storage::{Log, TenantBucket};
use pagefill_store::{Priority, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::{Cluster, STALL_DURATION},
    support::{execute_sql, start_cluster},
};

const READ: &str = "SELECT count(*) FROM sqlite_schema";
const SECOND: Duration = Duration::from_secs(1);

/// Calls `request` every 10 ms, `count` times. Returns each result and how long it took.
async fn send_requests<T>(count: u32, request: impl AsyncFn() -> T) -> Vec<(T, Duration)> {
    let send = async |index| {
        sleep(index * Duration::from_millis(10)).await;
        let started_at = Instant::now();
        (request().await, started_at.elapsed())
    };
    join_all((0..count).map(send)).await
}

#[tokio::test(start_paused = true)]
async fn requests_for_an_absent_tenant_share_their_opens() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let (node, tenant) = (cluster.get_node(0), "absent".parse().unwrap());
    let latency = SECOND / 5;
    cluster.set_store_delay(0, latency);
    for (result, time) in send_requests(100, async || execute_sql(node, &tenant, READ).await).await
    {
        assert_eq!(result.unwrap_err().kind, ErrorKind::TenantNotFound);
        assert!(time < 5 * latency, "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_the_same_open_or_listing_share_its_failure() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let (node, tenant) = (cluster.get_node(0), "closed".parse().unwrap());
    node.tenants.create_tenant(&tenant).await.unwrap();
    cluster.set_store_delay(0, STALL_DURATION);
    let (reads, listings) = tokio::join!(
        send_requests(8, async || execute_sql(node, &tenant, READ).await.is_err()),
        send_requests(8, async || node
            .versions
            .get_version_status()
            .await
            .is_err()),
    );
    for (has_failed, time) in reads.into_iter().chain(listings) {
        assert!(has_failed && time < 15 * SECOND, "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_is_stuck_in_its_start_holds_up_no_other() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let (network, node) = (&cluster.network, cluster.get_node(0));
    let start = network.start_node(cluster.directory.path(), "stuck", Default::default());
    let set_put_delay = |delay| {
        network.stores.lock()["stuck"].config_mut(|config| config.wait_put_per_call = delay)
    };
    let check_others = async {
        set_put_delay(SECOND / 10);
        while node
            .versions
            .get_version_status()
            .await
            .unwrap()
            .nodes
            .len()
            < 4
        {
            sleep(SECOND / 100).await;
        }
        set_put_delay(STALL_DURATION);
        let nodes = timeout(3 * SECOND, node.servers.list_nodes())
            .await
            .unwrap()
            .unwrap();
        let stuck = nodes.iter().find(|node| node.id == "stuck").unwrap();
        assert_eq!(stuck.state, NodeState::Unreachable);
        timeout(15 * SECOND, node.shut_down()).await.unwrap();
    };
    tokio::select! {
        biased;
        result = start => panic!("the start ended with {:?}", result.err()),
        () = check_others => {}
    }
}

#[tokio::test(start_paused = true)]
async fn read_is_answered_if_its_server_shuts_down_while_it_opens_the_tenant() {
    for index in 0..3 {
        let directory = tempfile::tempdir().unwrap();
        let (network, nodes) = start_cluster(directory.path(), 3).await;
        let (node, tenant) = (&nodes[index], "app".parse().unwrap());
        node.tenants.create_tenant(&tenant).await.unwrap();
        let store = network.stores.lock()[&index.to_string()].clone();
        store.config_mut(|config| config.wait_get_per_call = 2 * SECOND);
        let shut_down = async {
            sleep(SECOND / 4).await;
            node.shut_down().await;
        };
        let read = timeout(5 * SECOND, execute_sql(node, &tenant, READ));
        tokio::join!(read, shut_down).0.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn refusing_owner_does_not_prolong_the_wait_for_an_unresponsive_fallback() {
    let cluster = Cluster::start(7, Durability::Replicated).await;
    let group @ [owner, standby, witness] = cluster.get_group(0).await;
    let outsiders = Vec::from_iter((0..7).filter(|index| !group.contains(index)));
    let router = outsiders[0];
    cluster.insert_rows(router, 1).await;
    // No seal is stored, and a fallback keeps the read while it opens the tenant.
    for &index in &outsiders {
        cluster.set_put_delay(index, STALL_DURATION);
        cluster.network.stores.lock()[&cluster.processes[index].address]
            .config_mut(|config| config.wait_get_per_call = STALL_DURATION);
    }
    // Without the store and its group, the owner refuses reads.
    cluster.set_store_delay(owner, STALL_DURATION);
    cluster.crash_servers(&[standby, witness]);
    sleep(7 * SECOND).await;
    let count_reads = |index: usize| {
        let messages = cluster.network.messages.lock();
        let reads = messages.iter().filter(|(address, message)| {
            *address == cluster.processes[index].address
                && String::from_utf8_lossy(message).contains(READ)
        });
        reads.count()
    };
    let iter_fallbacks = || (outsiders.iter().copied()).filter(|index| count_reads(*index) > 0);
    let check_fallbacks = async {
        // The owner refuses every 600 ms, and next at 2500 ms.
        sleep(Duration::from_millis(2450)).await;
        assert!(count_reads(owner) >= 3, "the owner was not called again");
        assert_eq!(iter_fallbacks().count(), 1);
        cluster.isolate_server(iter_fallbacks().next().unwrap());
        // Confirming the unresponsive duration takes two such delays, so the refusal arrives meanwhile.
        for process in &cluster.processes {
            let link = [&process.address, &cluster.processes[router].address].map(String::clone);
            (cluster.network.reply_delays.lock()).insert(link, Duration::from_millis(80));
        }
        let isolated_at = Instant::now();
        while iter_fallbacks().count() == 1 {
            sleep(Duration::from_millis(5)).await;
        }
        let wait_ms = isolated_at.elapsed().as_millis();
        assert!(
            wait_ms < 200,
            "the next fallback got the read after {wait_ms} ms"
        );
    };
    tokio::select! {
        result = cluster.execute(router, READ) => panic!("the read has ended: {result:?}"),
        () = check_fallbacks => {}
    }
}

fn open_bucket(cluster: &Cluster) -> TenantBucket {
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    TenantBucket::new(&store, &cluster.tenant)
}

/// Returns the last txid of the layer at `index` in the stored manifest.
async fn read_layer_txid(cluster: &Cluster, index: usize) -> Txid {
    let log = (Log::open(open_bucket(cluster), Priority::Commit).await).unwrap();
    log.lock_head().manifest.layers[index].id.last_txid
}

/// Runs `check` while a client inserts a row every `write_interval`.
async fn run_beside_writes(cluster: &Cluster, write_interval: Duration, check: impl AsyncFnOnce()) {
    let send_writes = async {
        loop {
            cluster.insert_rows(0, 1).await;
            sleep(write_interval).await;
        }
    };
    let check = async {
        sleep(5 * SECOND).await;
        timeout(30 * SECOND, check()).await.unwrap();
    };
    tokio::select! {
        biased;
        () = check => {}
        () = send_writes => {}
    }
}

/// Starts a server whose manifest updates are so slow that a busy tenant's tail is due again before its compaction ends.
async fn start_cluster_with_slow_gets(snapshot_interval: Option<Duration>) -> Cluster {
    let mut cluster = Cluster {
        network: Default::default(),
        processes: Vec::new(),
        tenant: "app".parse().unwrap(),
        directory: tempfile::tempdir().unwrap(),
    };
    *cluster.network.snapshot_interval.lock() = snapshot_interval;
    cluster.start_server(0, None).await;
    cluster.create_tenant(Durability::Bucket).await;
    cluster.network.stores.lock()[&cluster.processes[0].address]
        .config_mut(|config| config.wait_get_per_call = SECOND * 6 / 5);
    cluster
}

#[tokio::test(start_paused = true)]
async fn continuous_writes_do_not_starve_requested_merges() {
    for (operation, layer_index) in [(Operation::Snapshot, 0), (Operation::Compact, 1)] {
        let cluster = start_cluster_with_slow_gets(None).await;
        let check = async || {
            let txid = cluster.get_status(0).await.txid;
            let node = cluster.get_node(0);
            (node.tenants.run_operation(&cluster.tenant, operation).await).unwrap();
            assert!(read_layer_txid(&cluster, layer_index).await >= txid);
        };
        run_beside_writes(&cluster, SECOND / 50, check).await;
    }
}

#[tokio::test(start_paused = true)]
async fn continuous_writes_do_not_starve_periodic_snapshots() {
    let cluster = start_cluster_with_slow_gets(Some(4 * SECOND)).await;
    let check = async || {
        let txid = cluster.get_status(0).await.txid;
        while read_layer_txid(&cluster, 0).await < txid {
            sleep(SECOND).await;
        }
    };
    run_beside_writes(&cluster, SECOND / 50, check).await;
}

#[tokio::test(start_paused = true)]
async fn busy_owner_answers_a_shipping_request_despite_slow_puts() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let check = async || {
        let txid = cluster.get_status(0).await.txid;
        let log = (Log::open(open_bucket(&cluster), Priority::Commit).await).unwrap();
        log.catch_up(2, Priority::Commit).await.unwrap();
        assert!(log.request_shipping().await.unwrap());
        assert!(log.lock_head().state.txid >= txid);
    };
    (0..3).for_each(|index| cluster.set_put_delay(index, 2 * SECOND));
    run_beside_writes(&cluster, SECOND / 20, check).await;
}
