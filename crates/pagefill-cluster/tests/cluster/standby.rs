//! Where a new standby gets its working set, and what a paused fill counts as. Time is virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pagefill_cluster::{Node, Operation, TenantStatus};
use tokio::time::{Instant, sleep};

use crate::{
    fixture::Fixture,
    support::{execute_sql, start_cluster},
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
