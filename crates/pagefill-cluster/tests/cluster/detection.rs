//! What is and is not taken for the failure of an owner. Time is virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefill_cluster::{Node, Operation};
use pagefill_format::{Durability, TenantName};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::Cluster,
    support::{Network, execute_sql, start_cluster},
};

const INSERT: &str = "INSERT INTO item VALUES (0)";
const MILLISECOND: Duration = Duration::from_millis(1);
const STORE_DELAY: Duration = Duration::from_millis(40);

/// Four racks, of two servers by default, and one tenant with a whole group.
struct Fixture {
    network: Arc<Network>,
    nodes: BTreeMap<String, Arc<Node>>,
    tenant: TenantName,
    owner: String,
    standby: String,
    _directory: TempDir,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_racks(2, Network::default()).await
    }

    async fn start_with_racks(rack_size: usize, network: Network) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (network, mut nodes) = (Arc::new(network), BTreeMap::new());
        for index in 0..4 * rack_size {
            let id = format!("{}.{}", index / rack_size, index % rack_size);
            let node = network.start_node(directory.path(), &id, Default::default());
            nodes.insert(id.clone(), node.await.unwrap());
        }
        let (node, tenant) = (&nodes["0.0"], "app".parse().unwrap());
        node.tenants.create_tenant(&tenant).await.unwrap();
        let creation = execute_sql(node, &tenant, "CREATE TABLE item (body)");
        creation.await.unwrap();
        sleep(Duration::from_secs(14)).await;
        let status = node.status.get_tenant_status(&tenant).await.unwrap();
        // Faults begin at 15 s, before the pings that every server sends each second.
        sleep(Duration::from_secs(1)).await;
        Self {
            network,
            nodes,
            tenant,
            owner: status.owner.unwrap(),
            standby: status.standby.unwrap(),
            _directory: directory,
        }
    }

    /// Cuts the racks of the servers `ids` off from their peers and the store, and returns a server of another rack.
    fn silence_racks(&self, ids: &[&str]) -> &Node {
        let is_lost = |id: &str| ids.iter().any(|lost_id| lost_id[..1] == id[..1]);
        for id in self.nodes.keys().filter(|id| is_lost(id)) {
            self.network.unresponsive_ids.lock().insert(id.clone());
            self.network.stores.lock()[id].config_mut(|config| {
                let delay = Duration::from_secs(3600);
                (config.wait_get_per_call, config.wait_put_per_call) = (delay, delay);
                config.wait_list_per_call = delay;
            });
        }
        self.nodes.iter().find(|(id, _)| !is_lost(id)).unwrap().1
    }

    fn stall_server(&self, id: &str, duration: Duration) {
        (self.network.stall_ends.lock()).insert(id.to_owned(), Instant::now() + duration);
    }

    async fn time_statement(&self, node: &Node, sql: &str) -> Duration {
        let started_at = Instant::now();
        execute_sql(node, &self.tenant, sql).await.unwrap();
        started_at.elapsed()
    }

    async fn get_owner(&self) -> String {
        let status = self.nodes[&self.standby]
            .status
            .get_tenant_status(&self.tenant);
        status.await.unwrap().owner.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn crashed_server_gets_few_connection_attempts() {
    let cluster = crate::crashes::Cluster::start(6, pagefill_format::Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.crash_servers(&[owner]);
    (cluster.network.nodes.lock()).remove(&cluster.processes[owner].address);
    let servers = &cluster.get_node((owner + 1) % 6).servers;
    let count_refusals =
        || (cluster.network.refusal_count).load(std::sync::atomic::Ordering::Relaxed);
    let mut counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..500 {
            servers.list_nodes().await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
        counts.push(count_refusals());
    }
    // Five servers make at most one attempt a second each.
    assert!((1..=30).contains(&(counts[1] - counts[0])), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn standby_whose_own_link_stalls_leaves_the_tenant_with_its_owner() {
    for stall_ms in [40, 60, 150, 380] {
        let fixture = Fixture::start().await;
        fixture.stall_server(&fixture.standby, Duration::from_millis(stall_ms));
        let standby = &fixture.nodes[&fixture.standby];
        fixture.time_statement(standby, INSERT).await;
        assert_eq!(fixture.get_owner().await, fixture.owner, "{stall_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn owner_that_stalls_under_a_write_is_replaced() {
    let fixture = Fixture::start().await;
    fixture.stall_server(&fixture.owner, Duration::from_millis(300));
    let standby = &fixture.nodes[&fixture.standby];
    let duration = fixture.time_statement(standby, INSERT).await;
    assert!(duration < Duration::from_millis(100), "{duration:?}");
    assert_eq!(fixture.get_owner().await, fixture.standby);
}

#[tokio::test(start_paused = true)]
async fn unresponsive_rack_is_replaced_sooner_than_an_unresponsive_server() {
    let fixture = Fixture::start().await;
    let router = fixture.silence_racks(&[&fixture.owner]);
    let duration = fixture.time_statement(router, INSERT).await;
    assert!(duration < Duration::from_millis(45), "{duration:?}");
}

/// Stalls the rack of a replicated tenant's owner for 600 ms, `delay` after the start of a store
/// outage. Returns whether a write that is sent during the stall succeeds within 5 s.
async fn is_writable_after_rack_stall_in_outage(delay: Duration) -> bool {
    let fixture = Fixture::start().await;
    let (standby, tenant) = (&fixture.nodes[&fixture.standby], &fixture.tenant);
    let operation = Operation::SetDurability(Durability::Replicated);
    (standby.tenants.run_operation(tenant, operation).await).unwrap();
    sleep(Duration::from_secs(5)).await;
    // The creation of a tenant gives the successor a recent write.
    let other_tenant = "other".parse().unwrap();
    standby.tenants.create_tenant(&other_tenant).await.unwrap();
    for store in fixture.network.stores.lock().values() {
        store.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3600));
    }
    sleep(delay).await;
    for id in (fixture.nodes.keys()).filter(|id| id[..1] == fixture.owner[..1]) {
        fixture.stall_server(id, 600 * MILLISECOND);
    }
    let write = timeout(Duration::from_secs(5), execute_sql(standby, tenant, INSERT));
    matches!(write.await, Ok(Ok(_)))
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_477_rack_stall_at_the_start_of_an_outage_stops_writes() {
    assert!(is_writable_after_rack_stall_in_outage(Duration::from_secs(3)).await);
    let is_writable = is_writable_after_rack_stall_in_outage(Duration::ZERO).await;
    assert!(
        !is_writable,
        "bug 477 is fixed; require the write to succeed"
    );
}

#[tokio::test(start_paused = true)]
async fn rack_has_failed_only_once_all_sampled_hosts_are_unresponsive() {
    for has_late_failure in [false, true] {
        let network = Network::default();
        *network.takeover_timeout.lock() = Some(Duration::from_secs(1));
        let fixture = Fixture::start_with_racks(4, network).await;
        let is_neighbour = |id: &&String| id[..1] == fixture.owner[..1] && **id != fixture.owner;
        let neighbours = Vec::from_iter(fixture.nodes.keys().filter(is_neighbour));
        for id in [&fixture.owner, neighbours[0], neighbours[1]] {
            fixture.stall_server(id, 300 * MILLISECOND);
        }
        let fail_last_host = async {
            sleep(20 * MILLISECOND).await;
            if has_late_failure {
                fixture.stall_server(neighbours[2], 280 * MILLISECOND);
            }
        };
        let write = fixture.time_statement(&fixture.nodes[&fixture.standby], INSERT);
        let (duration, ()) = tokio::join!(write, fail_last_host);
        assert_eq!(
            duration < 100 * MILLISECOND,
            has_late_failure,
            "{duration:?}"
        );
        assert_eq!(fixture.get_owner().await != fixture.owner, has_late_failure);
    }
}

#[tokio::test(start_paused = true)]
async fn witness_answers_soon_after_the_racks_of_owner_and_standby_become_unresponsive() {
    for (sql, limit_ms) in [("SELECT * FROM item", 50), (INSERT, 2180)] {
        let fixture = Fixture::start().await;
        let router = fixture.silence_racks(&[&fixture.owner, &fixture.standby]);
        let duration = fixture.time_statement(router, sql).await;
        assert!(duration.as_millis() < limit_ms, "{sql}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_control_connection_causes_no_failover() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 4).await;
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    execute_sql(&nodes[0], &tenant, "CREATE TABLE item (body)")
        .await
        .unwrap();
    sleep(Duration::from_secs(5)).await;
    let before = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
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
    let after = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
    assert_eq!((after.owner, after.epoch), (before.owner, before.epoch));
}

#[tokio::test(start_paused = true)]
async fn first_write_after_a_rack_loss_waits_for_one_store_request() {
    const STORE_LATENCY: Duration = Duration::from_millis(55);
    let fixture = Fixture::start().await;
    for store in fixture.network.stores.lock().values() {
        store.config_mut(|config| {
            (config.wait_get_per_call, config.wait_put_per_call) = (STORE_LATENCY, STORE_LATENCY)
        });
    }
    let router = fixture.silence_racks(&[&fixture.owner]);
    let duration = fixture.time_statement(router, INSERT).await;
    assert!(
        (STORE_LATENCY..2 * STORE_LATENCY).contains(&duration),
        "{duration:?}"
    );
    for (destination, message) in fixture.network.messages.lock().iter() {
        let is_expected = [&fixture.owner, &fixture.standby].contains(&destination);
        assert!(
            is_expected || !String::from_utf8_lossy(message).contains(INSERT),
            "{destination}"
        );
    }
}

/// Returns a cluster with a store of `STORE_DELAY`, and the indexes of its tenant's group.
async fn start_with_slow_store(durability: Durability) -> (Cluster, [usize; 3]) {
    let cluster = Cluster::start(4, durability).await;
    let group = cluster.get_group(0).await;
    (0..4).for_each(|index| cluster.set_store_delay(index, STORE_DELAY));
    (cluster, group)
}

#[tokio::test(start_paused = true)]
async fn replicated_takeover_tests_the_store_while_it_waits_for_the_owner() {
    let (cluster, [owner, standby, _]) = start_with_slow_store(Durability::Replicated).await;
    cluster.crash_servers(&[owner]);
    let started_at = Instant::now();
    cluster.insert_rows(standby, 1).await;
    // The takeover timeout is 45 ms, and the seal follows it.
    let duration = started_at.elapsed();
    assert!(duration < 60 * MILLISECOND + STORE_DELAY, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn takeover_for_a_read_finds_the_end_of_the_log_while_it_waits_for_the_owner() {
    let (cluster, [owner, standby, _]) = start_with_slow_store(Durability::Bucket).await;
    // The peers confirm no read while the owner runs a write.
    let write = cluster.execute(owner, INSERT);
    timeout(MILLISECOND, write).await.unwrap_err();
    cluster.crash_servers(&[owner]);
    let started_at = Instant::now();
    cluster.count_rows(standby).await.unwrap();
    let duration = started_at.elapsed();
    let new_owner = cluster.get_status(standby).await.owner;
    assert_eq!(new_owner, Some(standby.to_string()));
    assert!(
        duration < 45 * MILLISECOND + 2 * STORE_DELAY,
        "{duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn late_vote_of_the_witness_does_not_make_a_read_wait_for_a_takeover() {
    let (cluster, [owner, standby, witness]) = start_with_slow_store(Durability::Bucket).await;
    let addresses = [witness, standby].map(|index| cluster.processes[index].address.clone());
    (cluster.network.reply_delays.lock()).insert(addresses, 35 * MILLISECOND);
    cluster.crash_servers(&[owner]);
    let started_at = Instant::now();
    cluster.count_rows(standby).await.unwrap();
    let duration = started_at.elapsed();
    assert!(duration < 50 * MILLISECOND, "{duration:?}");
}

/// Cuts a server outside a replicated group off while it has a request, and restores its link to the
/// witness `head_start` before the others. Returns whether the group and its epoch are unchanged.
async fn is_group_unchanged_after_partition(head_start: Duration) -> bool {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    let router = (0..4).find(|index| !group.contains(index)).unwrap();
    cluster.insert_rows(router, 1).await;
    let epoch = cluster.get_status(group[0]).await.epoch;
    let links = group.map(|member| {
        [member, router]
            .map(|index| cluster.processes[index].address.clone())
            .into()
    });
    cluster.network.cut_links.lock().extend(links.clone());
    cluster.count_rows(router).await.unwrap_err();
    sleep(Duration::from_secs(10)).await;
    cluster.network.cut_links.lock().remove(&links[2]);
    sleep(head_start).await;
    cluster.network.cut_links.lock().clear();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.count_rows(router).await.unwrap(), 1);
    cluster.get_group(router).await == group && cluster.get_status(group[0]).await.epoch == epoch
}

#[tokio::test(start_paused = true)]
async fn server_that_was_cut_off_leaves_a_replicated_group_alone_when_the_partition_ends() {
    for head_start in [Duration::ZERO, Duration::from_secs(2)] {
        let is_unchanged = is_group_unchanged_after_partition(head_start).await;
        assert!(is_unchanged, "{head_start:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_428_server_that_reaches_only_the_witness_deposes_the_owner() {
    let is_unchanged = is_group_unchanged_after_partition(Duration::from_secs(8)).await;
    assert!(
        !is_unchanged,
        "bug 428 is fixed; require an unchanged group"
    );
}
