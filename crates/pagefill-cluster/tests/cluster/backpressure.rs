//! Writers wait for checkpoints, compactions and shipping. Time is virtual.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use pagefill_cluster::{ErrorKind, Node, Operation, RequestError};
use pagefill_format::{Durability, TenantName};
use tokio::time::{Instant, sleep};

use crate::{
    crashes::{Cluster, SETTLING_TIME, STALL_DURATION},
    small_server::{PAGE_MEMORY, start_small_server},
    streams::Stream,
    support::start_cluster,
};

#[tokio::test(start_paused = true)]
async fn writes_that_follow_a_commit_larger_than_the_page_memory_succeed() {
    const LARGE: &str = "INSERT INTO item VALUES (zeroblob(5000000))";
    const SMALL: &str = "INSERT INTO item VALUES (1)";
    let (node, tenant, _directory) = start_small_server().await;
    let mut stream = Stream::new(&node, &tenant);
    stream.execute(&[LARGE, SMALL]).await.unwrap();
    stream.execute(&[SMALL]).await.unwrap();
    // These are in the queue of writers when the large one commits.
    let execute = async |sql| Stream::new(&node, &tenant).execute(&[sql]).await;
    try_join_all([LARGE, SMALL, SMALL].map(execute))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn writer_waits_until_a_large_tail_is_compacted() {
    const ROW_BYTES: u64 = 200_000;
    let (node, tenant, _directory) = start_small_server().await;
    let sql = format!("INSERT INTO item VALUES (randomblob({ROW_BYTES}))");
    for _ in 0..30 {
        Stream::new(&node, &tenant).execute(&[&sql]).await.unwrap();
        // Each commit is a layer until it is compacted.
        let layer_count = node
            .status
            .get_tenant_status(&tenant)
            .await
            .unwrap()
            .layer_count;
        assert!(
            layer_count as u64 * ROW_BYTES < PAGE_MEMORY.as_u64() * 3 / 4,
            "{layer_count} layers"
        );
    }
}

/// Creates the tenant `name`, with two rows of `byte_count` bytes.
async fn create_tenant_with_rows(node: &Arc<Node>, name: &str, byte_count: u64) -> TenantName {
    let tenant = name.parse().unwrap();
    node.tenants.create_tenant(&tenant).await.unwrap();
    let sql = format!(
        "CREATE TABLE item AS SELECT zeroblob({byte_count}) AS body FROM (VALUES (1), (2))"
    );
    Stream::new(node, &tenant).execute(&[&sql]).await.unwrap();
    tenant
}

#[tokio::test(start_paused = true)]
async fn write_wakes_the_idle_compactor_of_a_tail_that_other_tenants_have_made_too_large() {
    let (node, tenant, _directory) = start_small_server().await;
    let mut stream = Stream::new(&node, &tenant);
    // The new epoch's first compaction is over by then.
    sleep(Duration::from_secs(2)).await;
    let insert = ["INSERT INTO item VALUES (randomblob(800000))"];
    stream.execute(&insert).await.unwrap();
    sleep(Duration::from_secs(6)).await;
    let other = create_tenant_with_rows(&node, "other", 1).await;
    sleep(Duration::from_secs(2)).await;
    let insert = ["INSERT INTO item VALUES (randomblob(400000))"];
    Stream::new(&node, &other).execute(&insert).await.unwrap();
    let started_at = Instant::now();
    (stream.execute(&["INSERT INTO item VALUES (1)"]).await).unwrap();
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(2), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn only_two_merges_that_use_the_disk_run_at_once() {
    const PUT_DURATION: Duration = Duration::from_secs(1);
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let (node, mut tenants) = (&nodes[0], Vec::new());
    for name in ["first", "second", "third"] {
        let tenant = create_tenant_with_rows(node, name, 9 << 20).await;
        // These merges include the snapshot that the tenant's size makes due.
        node.tenants
            .run_operation(&tenant, Operation::Snapshot)
            .await
            .unwrap();
        let mut stream = Stream::new(node, &tenant);
        (stream.execute(&["INSERT INTO item VALUES (1)"]).await).unwrap();
        node.tenants
            .run_operation(&tenant, Operation::Compact)
            .await
            .unwrap();
        tenants.push(tenant);
    }
    network.stores.lock()["0"].config_mut(|config| config.wait_put_per_call = PUT_DURATION);
    let started_at = Instant::now();
    let take_snapshot = async |tenant| {
        let result = node
            .tenants
            .run_operation(tenant, Operation::Snapshot)
            .await;
        result.map(|_| started_at.elapsed())
    };
    let mut durations = (try_join_all(tenants.iter().map(take_snapshot)).await).unwrap();
    durations.sort();
    // The third starts when the first ends, and then stores its layer and the manifest.
    assert!(
        durations[2] >= durations[0] + 2 * PUT_DURATION,
        "{durations:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn read_outlasts_commits_that_exceed_the_page_memory() {
    let (node, tenant, _directory) = start_small_server().await;
    let (mut reader, mut writer) = (Stream::new(&node, &tenant), Stream::new(&node, &tenant));
    // It is larger than SQLite's cache, and than half of the page memory.
    let insert = ["INSERT INTO item VALUES (zeroblob(3000000))"];
    writer.execute(&insert).await.unwrap();
    // It fails unless the table has exactly that row.
    let query = "SELECT json(iif(count(*) = 1 AND body = zeroblob(3000000), 1, '{')) FROM item";
    reader.execute(&["BEGIN", query]).await.unwrap();
    for sql in [
        "UPDATE item SET body = randomblob(3000000)",
        insert[0],
        "DELETE FROM item",
        "VACUUM",
    ] {
        writer.execute(&[sql]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        reader.execute(&[query]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn read_transaction_outlasts_the_checkpoint_command() {
    let (node, tenant, _directory) = start_small_server().await;
    let (mut reader, mut writer) = (Stream::new(&node, &tenant), Stream::new(&node, &tenant));
    // It is larger than SQLite's cache.
    let insert = ["INSERT INTO item VALUES (zeroblob(3000000))"];
    writer.execute(&insert).await.unwrap();
    reader
        .execute(&["BEGIN", "SELECT count(*) FROM item"])
        .await
        .unwrap();
    let use_stream = async {
        loop {
            reader.execute(&["SELECT 1"]).await.unwrap();
            sleep(Duration::from_millis(1500)).await;
        }
    };
    // This checkpoint passes the readers after a timeout.
    writer
        .execute(&["INSERT INTO item VALUES (1)"])
        .await
        .unwrap();
    tokio::select! {
        result = node.tenants.run_operation(&tenant, Operation::Checkpoint) => result.unwrap(),
        never = use_stream => never,
    };
    // The argument of `abs` overflows unless the snapshot has its one row.
    let check =
        "SELECT abs(-9223372036854775807 - (count(*) != 1 OR sum(instr(body, 'x')))) FROM item";
    reader.execute(&[check]).await.unwrap();
}

/// Inserts `byte_count` bytes through `router`. Returns how many commits the bucket lacks afterwards.
async fn insert_and_count_unshipped(cluster: &Cluster, router: usize, byte_count: usize) -> u64 {
    let sql = format!("INSERT INTO item VALUES (zeroblob({byte_count}))");
    cluster.execute(router, &sql).await.unwrap();
    let status = cluster.get_status(router).await;
    assert!(status.is_replicating);
    status.txid.distance_from(status.stored_txid)
}

#[tokio::test(start_paused = true)]
async fn slow_bucket_lacks_at_most_four_mebibytes_of_acknowledged_commits() {
    for has_bucket_lease in [true, false] {
        let cluster = Cluster::start(3, Durability::Replicated).await;
        let ([owner, ..], delay) = (cluster.get_group(0).await, Duration::from_secs(2));
        cluster.set_put_delay(owner, delay);
        if !has_bucket_lease {
            (0..3).for_each(|index| cluster.set_store_delay(index, delay));
        }
        for _ in 0..12 {
            assert!(insert_and_count_unshipped(&cluster, owner, 1_000_000).await <= 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commit_waits_for_a_large_record_that_takes_longer_than_the_durability_timeout() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    for index in 0..3 {
        cluster.set_store_delay(index, Duration::from_secs(2));
        cluster.set_put_delay(index, Duration::from_secs(18));
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let sql = "INSERT INTO item VALUES (randomblob(12000000))";
    cluster.execute(owner, sql).await.unwrap();
    assert_eq!(insert_and_count_unshipped(&cluster, owner, 1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_time_out_while_the_store_answers_reads_do_not_lift_the_bound_on_the_lag() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    (0..3).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
    for _ in 0..4 {
        insert_and_count_unshipped(&cluster, owner, 1_000_000).await;
    }
    let insert = cluster.execute(owner, "INSERT INTO item VALUES (zeroblob(1000000))");
    assert_eq!(insert.await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}

/// Commits 5 MB, and starts a store outage between the upload of its layer and that of its record.
async fn commit_at_start_of_outage(
    cluster: &Cluster,
    owner: usize,
) -> Result<String, RequestError> {
    cluster.set_put_delay(owner, Duration::from_secs(1));
    let start_outage = async {
        sleep(Duration::from_millis(500)).await;
        (0..3).for_each(|index| cluster.set_store_delay(index, STALL_DURATION));
    };
    let insert = cluster.execute(owner, "INSERT INTO item VALUES (randomblob(5000000))");
    tokio::join!(insert, start_outage).0
}

#[tokio::test(start_paused = true)]
async fn outage_just_after_the_upload_of_a_large_commit_does_not_stop_the_tenant() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    commit_at_start_of_outage(&cluster, owner).await.unwrap();
    for index in 0..3 {
        cluster.insert_rows(index, 1).await;
        assert_eq!(cluster.count_rows(index).await.unwrap(), 2 + index as u64);
    }
    // Only the write-ahead logs name the layer.
    cluster.crash_servers(&[0, 1, 2]);
    for index in 0..3 {
        let wal_directory = cluster.get_wal_directory(index);
        cluster.start_server(index, Some(&wal_directory)).await;
    }
    sleep(SETTLING_TIME).await;
    let sql = "SELECT sum(length(hex(body))) / 2 FROM item";
    let response = cluster.execute(0, sql).await.unwrap();
    assert!(response.contains("\"5000003\""), "{response}");
}
