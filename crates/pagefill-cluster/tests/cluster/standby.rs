//! Where a new standby gets its working set, and what a paused fill counts as. Time is virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pagefill_cluster::{Node, Operation, TenantStatus, VersionRange};
use pagefill_format::TenantName;
use tokio::time::{Instant, sleep};

use crate::{
    call_counts::CallCounts,
    fixture::Fixture,
    support::{Network, execute_sql, start_cluster},
};

/// Long enough for the replacement of a standby, and for its load.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const SCHEMA: [&str; 3] = [
    "CREATE TABLE item (id INTEGER PRIMARY KEY, code TEXT, body BLOB)",
    "CREATE UNIQUE INDEX item_by_code ON item (code)",
    "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20000)
     INSERT INTO item SELECT n, 'code-' || n, randomblob(500) FROM series",
];
const HOT_READ: &str = "SELECT 'row-' || id, length(body) FROM item WHERE code = 'code-12345'";

impl Fixture {
    /// Creates a complete tenant of 11 MB. It returns as soon as the snapshot is in the bucket.
    async fn start() -> Self {
        let fixture = Self::start_with_tenant(6, &SCHEMA).await;
        let Self { nodes, tenant, .. } = &fixture;
        sleep(SETTLING_TIME).await;
        // Without a change, a snapshot that compaction has written meanwhile would stay.
        for sql in ["DELETE FROM item WHERE id = 1", HOT_READ] {
            execute_sql(&nodes[0], tenant, sql).await.unwrap();
        }
        let snapshot = nodes[0].tenants.run_operation(tenant, Operation::Snapshot);
        snapshot.await.unwrap();
        fixture
    }

    fn get_live_node(&self) -> &Arc<Node> {
        let unresponsive_ids = self.network.unresponsive_ids.lock();
        let mut indexes = 0..self.nodes.len();
        let index = indexes.find(|index| !unresponsive_ids.contains(&index.to_string()));
        &self.nodes[index.unwrap()]
    }

    async fn get_status(&self) -> TenantStatus {
        let status = self.get_live_node().status.get_tenant_status(&self.tenant);
        status.await.unwrap()
    }

    /// Cuts a server off from its peers and from the store.
    fn silence_node(&self, id: &Option<String>) {
        let id = id.clone().unwrap();
        self.network.stores.lock()[&id].config_mut(|config| {
            config.wait_get_per_call = Duration::from_secs(3600);
            config.wait_put_per_call = Duration::from_secs(3600);
        });
        self.network.unresponsive_ids.lock().insert(id);
    }

    /// Leaves only the manifest, the boot pack and the log, so that every read of a page fails.
    async fn delete_layers(&self) {
        let bucket = &self.network.bucket;
        let mut objects: Vec<_> = bucket.list(None).try_collect().await.unwrap();
        objects.retain(|object| object.location.as_ref().contains("/layers/"));
        assert!(!objects.is_empty());
        for object in objects {
            bucket.delete(&object.location).await.unwrap();
        }
    }

    async fn replace_standby(&self, status: &TenantStatus) -> TenantStatus {
        self.silence_node(&status.standby);
        sleep(2 * SETTLING_TIME).await;
        self.get_status().await
    }

    async fn check_hot_read_without_owner(&self, status: &TenantStatus) {
        self.silence_node(&status.owner);
        let response = execute_sql(self.get_live_node(), &self.tenant, HOT_READ).await;
        let response = response.unwrap();
        assert!(response.contains("row-12345"), "{response}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_standby_of_a_complete_owner_reads_no_layer_from_the_bucket() {
    let fixture = Fixture::start().await;
    sleep(SETTLING_TIME).await;
    let old_status = fixture.get_status().await;
    fixture.delete_layers().await;
    let status = fixture.replace_standby(&old_status).await;
    assert!(
        status.standby.is_some() && status.standby != old_status.standby,
        "{status:?}"
    );
    fixture.check_hot_read_without_owner(&status).await;
}

#[tokio::test(start_paused = true)]
async fn new_standby_does_not_queue_behind_routine_work_under_cpu_pressure() {
    let fixture = Fixture::start().await;
    sleep(SETTLING_TIME).await;
    let old_status = fixture.get_status().await;
    let mut tasks = tokio::task::JoinSet::new();
    for pressure in fixture.network.cpu_pressures.lock().iter() {
        // Each wait in this queue takes 4 s.
        for _ in 0..200 {
            let pressure = pressure.clone();
            tasks.spawn(async move {
                loop {
                    pressure.record_delay(Duration::from_millis(250));
                    pressure.wait_for_spare_cpu().await;
                }
            });
        }
    }
    let status = fixture.replace_standby(&old_status).await;
    assert!(
        status.standby.is_some() && status.standby != old_status.standby,
        "{status:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn new_standby_and_compactions_download_no_manifest_boot_pack_or_record() {
    let (counts, _subscriber) = CallCounts::start_counting_downloads();
    let fixture = Fixture::start().await;
    let (tenant, old_status) = (&fixture.tenant, fixture.get_status().await);
    let update_row = async |id: u32| {
        let sql = format!("UPDATE item SET body = 'new-{id}' WHERE id = {id}");
        let response = execute_sql(fixture.get_live_node(), tenant, &sql).await;
        assert!(!response.unwrap().contains("error"));
    };
    for id in 2..6 {
        update_row(id).await;
    }
    sleep(SETTLING_TIME).await;
    assert!(counts.0.lock().contains_key("Get manifest"));
    counts.0.lock().clear();
    let status = fixture.replace_standby(&old_status).await;
    assert!(status.standby.is_some() && status.standby != old_status.standby);
    for id in 6..100 {
        update_row(id).await;
        sleep(Duration::from_millis(200)).await;
    }
    let mut downloads = counts.0.lock().clone();
    // A merge may read a change file.
    downloads.remove("Get layers");
    assert_eq!(downloads, BTreeMap::new());
    fixture.silence_node(&status.owner);
    let sql = "SELECT 'count-' || count(*) FROM item WHERE id < 100 AND body = 'new-' || id";
    let response = execute_sql(fixture.get_live_node(), tenant, sql).await;
    assert!(response.unwrap().contains("count-98"));
}

#[tokio::test(start_paused = true)]
async fn hot_pages_do_not_wait_for_the_index_and_the_hints() {
    let fixture = Fixture::start().await;
    // No server has downloaded the new snapshot's index yet.
    fixture.delete_layers().await;
    let status = fixture.replace_standby(&fixture.get_status().await).await;
    assert!(
        status.standby.is_none() && status.standby_has_hot_pages,
        "{status:?}"
    );
    fixture.check_hot_read_without_owner(&status).await;
}

#[tokio::test(start_paused = true)]
async fn standby_waits_for_what_its_owner_is_downloading() {
    const GET_LATENCY: Duration = Duration::from_secs(2);
    let (counts, _subscriber) = CallCounts::start_counting_downloads();
    let fixture = Fixture::start().await;
    futures::future::join_all(fixture.nodes.iter().map(Node::shut_down)).await;
    let (directory, mut nodes) = (tempfile::tempdir().unwrap(), BTreeMap::new());
    for id in ["new0", "new1", "new2"] {
        let node = (fixture.network).start_node(directory.path(), id, Default::default());
        nodes.insert(id, node.await.unwrap());
    }
    sleep(SETTLING_TIME).await;
    let (node, tenant) = (&nodes["new0"], &fixture.tenant);
    // The owner begins its download 100 ms after its takeover.
    node.tenants
        .run_operation(tenant, Operation::Ship)
        .await
        .unwrap();
    let get_status = async || node.status.get_tenant_status(tenant).await.unwrap();
    let owner = get_status().await.owner.unwrap();
    fixture.network.stores.lock()[&owner]
        .config_mut(|config| config.wait_get_per_call = GET_LATENCY);
    counts.0.lock().clear();
    sleep(GET_LATENCY * 7 / 8).await;
    assert_eq!(counts.0.lock().get("Get layers"), None);
    sleep(6 * SETTLING_TIME).await;
    assert!(get_status().await.standby.is_some());
}

/// A table of 40 MB, with one row in each leaf, and one of 2 MB.
const LARGE_SCHEMA: [&str; 4] = [
    "CREATE TABLE item (id INTEGER PRIMARY KEY, body BLOB)",
    "CREATE TABLE label (id INTEGER PRIMARY KEY, body BLOB)",
    "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 10000)
     INSERT INTO item SELECT n, zeroblob(3000) FROM series",
    "INSERT INTO label SELECT * FROM item WHERE id <= 500",
];

impl Fixture {
    async fn start_large() -> Self {
        let fixture = Self::start_with_tenant(6, &LARGE_SCHEMA).await;
        sleep(SETTLING_TIME).await;
        let snapshot =
            (fixture.nodes[0].tenants).run_operation(&fixture.tenant, Operation::Snapshot);
        snapshot.await.unwrap();
        sleep(SETTLING_TIME).await;
        fixture
    }

    /// Returns whether the row could be read.
    async fn read_row(&self, table: &str, id: u32) -> bool {
        let sql =
            format!("SELECT 'row-' || id, hex(substr(body, 1, 1)) FROM {table} WHERE id = {id}");
        let response = execute_sql(self.get_live_node(), &self.tenant, &sql).await;
        response.is_ok_and(|response| response.contains(&format!("row-{id}")))
    }

    /// Reads item 5000 in several lifetimes of the page cache, and then more other rows than a standby keeps.
    async fn read_frequent_and_recent_rows(&self) {
        for _ in 0..4 {
            assert!(self.read_row("item", 5000).await);
            sleep(Duration::from_secs(6)).await;
        }
        for id in 6000..9000 {
            assert!(self.read_row("item", id).await);
        }
        sleep(2 * SETTLING_TIME).await;
    }

    async fn set_percent(&self, percent: &str) -> TenantStatus {
        let tenants = &self.get_live_node().tenants;
        let change = tenants.set_standby_cache_percent(&self.tenant, percent.parse().unwrap());
        change.await.unwrap();
        sleep(4 * SETTLING_TIME).await;
        self.get_status().await
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_page_outlasts_recent_ones_and_reaches_the_standby_of_the_next_owner() {
    let fixture = Fixture::start_large().await;
    fixture.read_frequent_and_recent_rows().await;
    fixture.silence_node(&fixture.get_status().await.owner);
    sleep(6 * SETTLING_TIME).await;
    let status = fixture.get_status().await;
    assert!(status.standby_bytes < 9 << 20, "{status:?}");
    fixture.delete_layers().await;
    fixture.silence_node(&status.owner);
    assert!(fixture.read_row("item", 5000).await);
    assert!(fixture.read_row("item", 8999).await);
    assert!(!fixture.read_row("item", 6100).await);
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_a_whole_tree_whose_leaves_are_read_evenly() {
    let fixture = Fixture::start_large().await;
    fixture.read_frequent_and_recent_rows().await;
    for id in (1..500).step_by(3) {
        assert!(fixture.read_row("label", id).await);
    }
    sleep(Duration::from_secs(70)).await;
    let status = fixture.replace_standby(&fixture.get_status().await).await;
    fixture.delete_layers().await;
    fixture.silence_node(&status.owner);
    for id in (2..500).step_by(3) {
        assert!(fixture.read_row("label", id).await, "{id}");
    }
}

#[tokio::test(start_paused = true)]
async fn standby_follows_its_cache_percent() {
    let fixture = Fixture::start_large().await;
    fixture.read_frequent_and_recent_rows().await;
    for (percent, expected_megabytes) in [("100", 42..45), ("25", 4..11), ("0", 0..1), ("5", 1..9)]
    {
        let status = fixture.set_percent(percent).await;
        assert!(
            expected_megabytes.contains(&(status.standby_bytes / 1_000_000)),
            "{percent}: {status:?}"
        );
        for node in &fixture.nodes {
            let status = node.status.get_tenant_status(&fixture.tenant).await;
            assert_eq!(
                status.unwrap().standby_cache_percent,
                percent.parse().unwrap()
            );
        }
    }
    let status = fixture.set_percent("0").await;
    fixture.silence_node(&status.owner);
    assert!(fixture.read_row("item", 5000).await);
}

/// Reads a row and then ten others, each by a statement of its own that has its key from the first.
async fn read_related_rows(node: &Node, tenant: &TenantName, id: u32) {
    let related_ids = (1..=10).map(|index| id + 700 * index);
    let columns = Vec::from_iter((1..=10).map(|index| format!("id + 700 * {index}")));
    let sql = format!("SELECT {} FROM item WHERE id = {id}", columns.join(", "));
    execute_sql(node, tenant, &sql).await.unwrap();
    for id in related_ids {
        let sql = format!("SELECT 'row-' || id, length(body) FROM item WHERE id = {id}");
        let response = execute_sql(node, tenant, &sql).await.unwrap();
        assert!(response.contains(&format!("row-{id}")), "{response}");
    }
}

#[tokio::test(start_paused = true)]
async fn sequence_is_predicted_after_a_restart_of_every_server_and_a_failover() {
    const GET_LATENCY: Duration = Duration::from_millis(200);
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::default()));
    let start_nodes = async || {
        let mut nodes = BTreeMap::new();
        for id in ["0", "1", "2"] {
            let path = directory.path().join(id);
            let node = network.start_process(&path, id, id, VersionRange::default());
            nodes.insert(id.to_owned(), node.await.unwrap());
        }
        nodes
    };
    let (nodes, tenant) = (start_nodes().await, "app".parse().unwrap());
    nodes["0"].tenants.create_tenant(&tenant).await.unwrap();
    for sql in LARGE_SCHEMA {
        execute_sql(&nodes["0"], &tenant, sql).await.unwrap();
    }
    read_related_rows(&nodes["0"], &tenant, 100).await;
    sleep(4 * SETTLING_TIME).await;
    futures::future::join_all(nodes.values().map(Node::shut_down)).await;
    drop(nodes);
    sleep(SETTLING_TIME).await;

    let nodes = start_nodes().await;
    execute_sql(&nodes["0"], &tenant, "SELECT 1").await.unwrap();
    sleep(Duration::from_secs(200)).await;
    let status = nodes["0"].status.get_tenant_status(&tenant).await.unwrap();
    let standby = status.standby.unwrap();
    network.stores.lock()[&standby].config_mut(|config| config.wait_get_per_call = GET_LATENCY);
    (network.unresponsive_ids.lock()).insert(status.owner.unwrap());
    let started_at = Instant::now();
    read_related_rows(&nodes[&standby], &tenant, 2345).await;
    let elapsed = started_at.elapsed();
    assert!(
        (GET_LATENCY..4 * GET_LATENCY).contains(&elapsed),
        "{elapsed:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn paused_fill_needs_no_disk_space() {
    let fixture = Fixture::start().await;
    sleep(SETTLING_TIME).await;
    let old_status = fixture.get_status().await;
    // The next owner can never finish its fill.
    fixture.delete_layers().await;
    fixture.silence_node(&old_status.standby);
    sleep(2 * SETTLING_TIME).await;
    fixture.silence_node(&old_status.owner);
    sleep(2 * SETTLING_TIME).await;
    let node = fixture.get_live_node();
    let count_missing_bytes = async || {
        let nodes = node.servers.list_nodes().await.unwrap();
        nodes.iter().map(|node| node.missing_bytes).sum::<u64>()
    };
    assert!(count_missing_bytes().await > 1_000_000);
    let pause = node
        .tenants
        .run_operation(&fixture.tenant, Operation::PauseFill);
    pause.await.unwrap();
    assert_eq!(count_missing_bytes().await, 0);
}

#[tokio::test(start_paused = true)]
async fn standby_stays_until_the_target_of_a_move_has_loaded() {
    const GET_LATENCY: Duration = Duration::from_millis(500);
    const POLL_INTERVAL: Duration = Duration::from_millis(50);
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    for index in 0..12 {
        let tenant = format!("tenant-{index}").parse().unwrap();
        nodes[0].tenants.create_tenant(&tenant).await.unwrap();
        execute_sql(&nodes[0], &tenant, SCHEMA[0]).await.unwrap();
    }
    let target = network.start_node(directory.path(), "target", Default::default());
    let _target = target.await.unwrap();
    sleep(SETTLING_TIME).await;
    network.stores.lock()["target"].config_mut(|config| config.wait_get_per_call = GET_LATENCY);

    // For each tenant, the time for which it has had no loaded standby.
    let mut unprotected_times = BTreeMap::<_, Duration>::new();
    let started_at = Instant::now();
    loop {
        let entries = nodes[0].status.list_tenants().await.unwrap();
        let mut statuses = entries.iter().filter_map(|entry| entry.get_status());
        if statuses.any(|status| status.owner.as_deref() == Some("target")) {
            break;
        }
        for entry in entries {
            if (entry.get_status()).is_none_or(|status| status.standby.is_none()) {
                *unprotected_times
                    .entry(entry.get_name().clone())
                    .or_default() += POLL_INTERVAL;
            }
        }
        assert!(
            started_at.elapsed() < Duration::from_secs(120),
            "no tenant moved"
        );
        sleep(POLL_INTERVAL).await;
    }
    let is_shorter_than_a_read = |time: &Duration| *time < GET_LATENCY;
    assert!(
        unprotected_times.values().all(is_shorter_than_a_read),
        "{unprotected_times:?}"
    );
}
