//! Counts the store round trips in series of a lost tenant's first requests. Time is virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_cluster::{Node, Operation};
use pagefill_format::{Durability, TenantName};
use pagefill_storage::{Log, TenantBucket, import_database};
use pagefill_store::{Priority, Store};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::STALL_DURATION,
    support::{Network, execute_sql},
};

/// Detection takes less than half of this.
const STORE_LATENCY: Duration = Duration::from_millis(150);
const HOT_WRITE: &str = "UPDATE item SET version = version + 1 WHERE id = 1";
const HOT_READ: &str = "SELECT version FROM item WHERE id = 1";
const COLD_WRITE: &str = "UPDATE item SET version = version + 1 WHERE id = 9000";

/// A tenant whose standby has only the row of `HOT_WRITE`.
struct Fixture {
    network: Arc<Network>,
    nodes: BTreeMap<String, Arc<Node>>,
    tenant: TenantName,
    owner: String,
    standby: String,
    _directory: TempDir,
}

impl Fixture {
    async fn start(durability: Durability, rack_count: usize, servers_per_rack: usize) -> Self {
        Self::start_on(Arc::default(), durability, rack_count, servers_per_rack).await
    }

    /// Returns a `bucket` tenant whose takeover begins after two thirds of a store round trip.
    async fn start_with_late_takeover() -> Self {
        let network = Arc::new(Network::default());
        *network.takeover_timeout.lock() = Some(STORE_LATENCY * 2 / 3);
        Self::start_on(network, Durability::Bucket, 4, 1).await
    }

    async fn start_on(
        network: Arc<Network>,
        durability: Durability,
        rack_count: usize,
        servers_per_rack: usize,
    ) -> Self {
        let (directory, mut nodes) = (tempfile::tempdir().unwrap(), BTreeMap::new());
        for index in 0..rack_count * servers_per_rack {
            let id = format!("{}.{}", index % rack_count, index / rack_count);
            let node = network.start_node(directory.path(), &id, Default::default());
            nodes.insert(id.clone(), node.await.unwrap());
        }
        let (tenant, path) = ("app".parse().unwrap(), directory.path().join("source.db"));
        let schema = "CREATE TABLE item (id INTEGER PRIMARY KEY, version INTEGER, body BLOB);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
            INSERT INTO item SELECT n, 2, zeroblob(500) FROM series;";
        let connection = rusqlite::Connection::open(&path).unwrap();
        connection.execute_batch(schema).unwrap();
        let store = Store::from_object_store(network.bucket.clone(), Default::default());
        (import_database(&store, &tenant, &path, &|_, _| {}).await).unwrap();
        let node = &nodes["0.0"];
        let set_level = (node.tenants).run_operation(&tenant, Operation::SetDurability(durability));
        set_level.await.unwrap();
        sleep(Duration::from_secs(5)).await;
        for store in network.stores.lock().values() {
            store.config_mut(|config| {
                config.wait_get_per_call = STORE_LATENCY;
                config.wait_put_per_call = STORE_LATENCY;
                config.wait_list_per_call = STORE_LATENCY;
            });
        }
        for _ in 0..2 {
            execute_sql(node, &tenant, HOT_WRITE).await.unwrap();
            sleep(Duration::from_millis(6200)).await;
        }
        let status = node.status.get_tenant_status(&tenant).await.unwrap();
        // Like any server under load, the standby has just written to the store.
        let (standby, other_tenant) = (status.standby.unwrap(), "other".parse().unwrap());
        (nodes[&standby].tenants.create_tenant(&other_tenant).await).unwrap();
        Self {
            network,
            nodes,
            tenant,
            owner: status.owner.unwrap(),
            standby,
            _directory: directory,
        }
    }

    /// Cuts every server of the owner's rack off from its peers and the store.
    fn lose_rack(&self, is_crash: bool) {
        for id in self.nodes.keys().filter(|id| id[..1] == self.owner[..1]) {
            self.network.unresponsive_ids.lock().insert(id.clone());
            self.network.stores.lock()[id].config_mut(|config| {
                config.wait_get_per_call = STALL_DURATION;
                config.wait_put_per_call = STALL_DURATION;
                config.wait_list_per_call = STALL_DURATION;
            });
            if is_crash {
                self.network.nodes.lock().remove(id);
            }
        }
    }

    /// Leaves the owner with a write that its peers have, and that is not durable.
    async fn interrupt_write(&self) {
        let store = self.network.stores.lock()[&self.owner].clone();
        store.config_mut(|config| config.wait_put_per_call = STALL_DURATION);
        let write = execute_sql(&self.nodes[&self.owner], &self.tenant, HOT_WRITE);
        _ = timeout(Duration::from_millis(3), write).await;
    }

    /// Sends `statements` to the standby at once, and returns the latency of each, rounded to store round trips.
    async fn count_round_trips(&self, statements: &[&str]) -> Vec<u128> {
        let started_at = Instant::now();
        let run_statement = async |sql: &&str| {
            let response = execute_sql(&self.nodes[&self.standby], &self.tenant, sql).await;
            let response = response.unwrap();
            assert!(!response.contains("error"), "{sql}: {response}");
            (started_at.elapsed() + STORE_LATENCY / 2).as_millis() / STORE_LATENCY.as_millis()
        };
        join_all(statements.iter().map(run_statement)).await
    }
}

#[tokio::test(start_paused = true)]
async fn early_seal_does_not_wait_for_a_cold_write() {
    let fixture = Fixture::start(Durability::Bucket, 4, 1).await;
    fixture.lose_rack(false);
    let counts = fixture.count_round_trips(&[HOT_WRITE, COLD_WRITE]).await;
    assert_eq!(counts, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn late_seal_waits_for_the_pages_of_a_cold_write() {
    for sql in [HOT_WRITE, HOT_READ] {
        let fixture = Fixture::start_with_late_takeover().await;
        fixture.interrupt_write().await;
        fixture.lose_rack(false);
        let counts = fixture.count_round_trips(&[sql, COLD_WRITE]).await;
        assert_eq!(counts, [2, 2], "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn first_write_does_not_wait_for_the_pages_of_a_later_one() {
    let fixture = Fixture::start_with_late_takeover().await;
    fixture.lose_rack(false);
    let send_later_write = async {
        sleep(STORE_LATENCY / 2).await;
        fixture.count_round_trips(&[COLD_WRITE]).await
    };
    let time_first_write = async {
        let started_at = Instant::now();
        fixture.count_round_trips(&[HOT_WRITE]).await;
        started_at.elapsed()
    };
    let (latency, _) = tokio::join!(time_first_write, send_later_write);
    assert!(latency < 2 * STORE_LATENCY, "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn read_that_needs_a_takeover_waits_only_for_the_seal() {
    let fixture = Fixture::start(Durability::Bucket, 4, 1).await;
    fixture.interrupt_write().await;
    fixture.lose_rack(false);
    assert_eq!(fixture.count_round_trips(&[HOT_READ]).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn replicated_writes_seal_beside_their_reads_after_a_rack_loss() {
    for is_crash in [false, true] {
        let fixture = Fixture::start(Durability::Replicated, 4, 2).await;
        fixture.lose_rack(is_crash);
        let counts = fixture.count_round_trips(&[HOT_WRITE, COLD_WRITE]).await;
        assert_eq!(counts, [1, 1], "is_crash: {is_crash}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_group_has_no_member_in_the_lost_rack() {
    let fixture = Fixture::start(Durability::Bucket, 3, 6).await;
    fixture.lose_rack(false);
    fixture.count_round_trips(&[HOT_WRITE]).await;
    let store = Store::from_object_store(fixture.network.bucket.clone(), Default::default());
    let bucket = TenantBucket::new(&store, &fixture.tenant);
    let log = Log::open_current(bucket, Priority::Commit).await.unwrap();
    let group = log.lock_head().state.ownership.clone().unwrap();
    assert_eq!(group.iter_members().count(), 3);
    for member in group.iter_members() {
        assert_ne!(member.id[..1], fixture.owner[..1], "{group:?}");
    }
}
