//! Transactions that spill to the disk, here beyond 4 MiB. Time is real, as SQL waits for uploads.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use object_store::ObjectStore;
use pagefill_cluster::{Operation, SchemaChangeStatus};
use pagefill_format::Durability;
use pagefill_storage::{RestoreTarget, restore_database, verify_tenant};
use pagefill_store::Store;
use tokio::time::{sleep, timeout};

use crate::{
    crashes::{Cluster, STALL_DURATION},
    faulty_disk::{DiskFault, inject_fault},
    small_server::PAGE_MEMORY,
    streams::Stream,
    support::{Network, execute_sql},
};

const ROW_COUNT: u64 = 6000;
/// About 6 MB, which is more than `PAGE_MEMORY` and than SQLite's cache.
const INSERT_ROWS: &str =
    "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 6000)
    INSERT INTO item SELECT printf('%0900d', i * 7919 % 6007) FROM n";
const CREATE_INDEX: &str = "CREATE INDEX item_body ON item (body)";
const COUNT_INDEXES: &str = "SELECT count(*) FROM sqlite_schema WHERE type = 'index'";
const TIMEOUT: Duration = Duration::from_secs(60);

async fn wait_until<T>(description: &str, find: impl AsyncFn() -> Option<T>) -> T {
    let poll = async {
        loop {
            match find().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(TIMEOUT, poll).await.expect(description)
}

/// Returns a cluster whose table `item` has `ROW_COUNT` rows, and the index of its owner.
async fn start_with_rows(server_count: usize, durability: Durability) -> (Cluster, usize) {
    let network = Arc::new(Network::default());
    *network.page_memory.lock() = Some(PAGE_MEMORY);
    // A takeover after a short stall of the machine would run a statement on another server.
    *network.takeover_timeout.lock() = Some(Duration::from_secs(2));
    let mut cluster = Cluster {
        network,
        processes: Vec::new(),
        tenant: "app".parse().unwrap(),
        directory: tempfile::tempdir().unwrap(),
    };
    for index in 0..server_count {
        cluster.start_server(index, None).await;
    }
    let (tenants, tenant) = (&cluster.get_node(0).tenants, &cluster.tenant);
    tenants.create_tenant(tenant).await.unwrap();
    cluster
        .execute(0, "CREATE TABLE item (body)")
        .await
        .unwrap();
    run_operation(&cluster, Operation::SetDurability(durability)).await;
    wait_until("the group is whole", async || {
        let status = cluster.get_status(0).await;
        let is_at_level = status.is_replicating == (durability == Durability::Replicated);
        (server_count == 1 || (status.standby.is_some() && is_at_level)).then_some(())
    })
    .await;
    cluster.execute(0, INSERT_ROWS).await.unwrap();
    // No merge is under way afterwards.
    run_operation(&cluster, Operation::Snapshot).await;
    let owner = cluster.get_status(0).await.owner.unwrap().parse().unwrap();
    (cluster, owner)
}

async fn run_operation(cluster: &Cluster, operation: Operation) {
    let tenants = &cluster.get_node(0).tenants;
    (tenants.run_operation(&cluster.tenant, operation).await).unwrap();
}

async fn query_value(cluster: &Cluster, index: usize, sql: &str) -> String {
    let response: serde_json::Value =
        serde_json::from_str(&cluster.execute(index, sql).await.unwrap()).unwrap();
    let value = &response["results"][0]["response"]["result"]["rows"][0][0]["value"];
    value.as_str().unwrap().to_owned()
}

async fn wait_for_upload(cluster: &Cluster, index: usize) -> SchemaChangeStatus {
    wait_until("an upload begins", async || {
        (cluster.get_status(index).await.schema_change)
            .filter(|change| change.upload_page_count.is_some())
    })
    .await
}

/// Checks the server `index`, and a restore from the bucket.
async fn check_database(cluster: &Cluster, index: usize, row_count: u64, index_count: u64) {
    assert_eq!(
        query_value(cluster, index, "PRAGMA integrity_check").await,
        "ok"
    );
    assert_eq!(cluster.count_rows(index).await.unwrap(), row_count);
    assert_eq!(
        query_value(cluster, index, COUNT_INDEXES).await,
        index_count.to_string()
    );

    let (tenants, tenant) = (&cluster.get_node(index).tenants, &cluster.tenant);
    (tenants.run_operation(tenant, Operation::Checkpoint).await).unwrap();
    assert_eq!(
        query_value(cluster, index, "PRAGMA integrity_check").await,
        "ok"
    );
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    verify_tenant(&store, tenant, &|_, _| {}).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("restored.sqlite");
    (restore_database(&store, tenant, &path, RestoreTarget::Latest, &|_, _| {}).await).unwrap();
    let sql = format!(
        "SELECT *, (SELECT count(*) FROM item), ({COUNT_INDEXES}) FROM pragma_integrity_check"
    );
    let connection = rusqlite::Connection::open(path).unwrap();
    let restored = connection.query_one(&sql, [], |row| <(String, i64, i64)>::try_from(row));
    assert_eq!(
        restored,
        Ok(("ok".to_owned(), row_count as i64, index_count as i64))
    );
}

async fn count_commit_segments(cluster: &Cluster) -> usize {
    let objects: Vec<_> = cluster
        .network
        .bucket
        .list(None)
        .try_collect()
        .await
        .unwrap();
    let is_segment = |key: &str| key.contains("/layers/commit-");
    (objects
        .iter()
        .filter(|object| is_segment(object.location.as_ref())))
    .count()
}

async fn check_changes_through_failover(durability: Durability) {
    let (cluster, owner) = start_with_rows(3, durability).await;
    for sql in [
        CREATE_INDEX,
        "DELETE FROM item WHERE rowid % 2 = 0",
        "VACUUM",
    ] {
        cluster.execute(0, sql).await.unwrap();
    }
    cluster.crash_servers(&[owner]);
    // The successor has few of the pages.
    let survivor = (owner + 1) % 3;
    for sql in ["INSERT INTO item VALUES (1)", "VACUUM", "REINDEX"] {
        cluster.execute(survivor, sql).await.unwrap();
    }
    check_database(&cluster, survivor, ROW_COUNT / 2 + 1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn index_and_vacuum_survive_a_failover_at_bucket_level() {
    check_changes_through_failover(Durability::Bucket).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn index_and_vacuum_survive_a_failover_at_replicated_level() {
    check_changes_through_failover(Durability::Replicated).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_go_on_during_an_upload_and_its_cancellation_applies_nothing() {
    let (cluster, owner) = start_with_rows(1, Durability::Bucket).await;
    for sql in [CREATE_INDEX, "VACUUM"] {
        let txid = cluster.get_status(owner).await.txid;
        cluster.set_put_delay(owner, STALL_DURATION);
        let cancel = async {
            let change = wait_for_upload(&cluster, owner).await;
            assert_eq!(change.sql, sql);
            assert!(
                change.read_page_count > 500 && change.written_page_count > 1000,
                "{change:?}"
            );
            assert_eq!(cluster.count_rows(owner).await.unwrap(), ROW_COUNT);
            assert_eq!(query_value(&cluster, owner, COUNT_INDEXES).await, "0");
            run_operation(&cluster, Operation::CancelSchemaChange).await;
        };
        let change = execute_sql(cluster.get_node(owner), &cluster.tenant, sql);
        let response = tokio::join!(change, cancel).0.unwrap();
        assert!(response.contains("SQLITE_INTERRUPT"), "{response}");
        assert!(response.contains("an operator has cancelled"), "{response}");
        let status = cluster.get_status(owner).await;
        assert!(
            status.txid == txid && status.schema_change.is_none(),
            "{status:?}"
        );
    }
    cluster.set_put_delay(owner, Duration::ZERO);
    cluster.insert_rows(owner, 1).await;
    check_database(&cluster, owner, ROW_COUNT + 1, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_fails_during_an_upload_leaves_the_statement_to_its_successor() {
    let (cluster, owner) = start_with_rows(3, Durability::Bucket).await;
    let router = (owner + 1) % 3;
    cluster.set_put_delay(owner, STALL_DURATION);
    let crash = async {
        wait_for_upload(&cluster, router).await;
        cluster.crash_servers(&[owner]);
    };
    // A second run after a commit would fail, as the index would exist.
    tokio::join!(cluster.execute(router, CREATE_INDEX), crash)
        .0
        .unwrap();
    check_database(&cluster, router, ROW_COUNT, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn spilled_transaction_before_a_query_does_not_commit_in_a_store_outage() {
    let (cluster, owner) = start_with_rows(3, Durability::Replicated).await;
    (0..3).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    let request = stream.execute(&[INSERT_ROWS, "SELECT count(*) FROM item"]);
    // The client gives up, which stops a request that has not committed.
    timeout(Duration::from_secs(3), request).await.unwrap_err();
    cluster.insert_rows(owner, 1).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), ROW_COUNT + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_script_that_waits_for_the_store_keeps_only_its_earlier_commit() {
    let (cluster, owner) = start_with_rows(3, Durability::Replicated).await;
    (0..3).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    let request = stream.execute(&["INSERT INTO item VALUES (1)", INSERT_ROWS]);
    timeout(Duration::from_secs(3), request).await.unwrap_err();
    assert_eq!(cluster.count_rows(owner).await.unwrap(), ROW_COUNT + 1);
    cluster.insert_rows(owner, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_with_several_commits_uploads_one_layer() {
    let (cluster, owner) = start_with_rows(1, Durability::Bucket).await;
    let segment_count = count_commit_segments(&cluster).await;
    let statements = [
        "INSERT INTO item VALUES (1)",
        CREATE_INDEX,
        "DELETE FROM item WHERE rowid <= 3000",
        "VACUUM",
        "INSERT INTO item VALUES (2)",
    ];
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    stream.execute(&statements).await.unwrap();
    assert_eq!(count_commit_segments(&cluster).await, segment_count + 1);
    check_database(&cluster, owner, ROW_COUNT - 3000 + 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn savepoint_restores_spilled_pages_and_older_reader_keeps_its_state() {
    const CHECK_LENGTHS: &str = "SELECT iif(min(length(body)) = 900 AND max(length(body)) = 900, 1, abs(-9223372036854775807 - (count(*) > 0))) FROM item";
    let (cluster, owner) = start_with_rows(1, Durability::Bucket).await;
    let [mut reader, mut writer] =
        [(); 2].map(|()| Stream::new(cluster.get_node(owner), &cluster.tenant));
    reader
        .execute(&["BEGIN", "SELECT * FROM item LIMIT 1"])
        .await
        .unwrap();
    let statements = [
        "BEGIN IMMEDIATE",
        "UPDATE item SET body = body || 'a'",
        "SAVEPOINT s",
        "UPDATE item SET body = body || body",
        CREATE_INDEX,
        "ROLLBACK TO s",
        "COMMIT",
    ];
    writer.execute(&statements).await.unwrap();
    reader.execute(&[CHECK_LENGTHS, "COMMIT"]).await.unwrap();
    let length = query_value(&cluster, owner, "SELECT sum(length(body)) FROM item").await;
    assert_eq!(length, (901 * ROW_COUNT).to_string());
    check_database(&cluster, owner, ROW_COUNT, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disk_fails_a_large_transaction_and_loses_nothing() {
    let (cluster, owner) = start_with_rows(1, Durability::Bucket).await;
    let directory = &cluster.processes[owner].data_directory;
    let fault = inject_fault(&directory.join("tenants"), DiskFault::Write(libc::ENOSPC));
    for sql in [INSERT_ROWS, CREATE_INDEX, "VACUUM"] {
        let response = execute_sql(cluster.get_node(owner), &cluster.tenant, sql)
            .await
            .unwrap();
        assert!(response.contains("SQLITE_FULL"), "{response}");
        assert!(
            response.contains("no space is left for the temporary files"),
            "{response}"
        );
        cluster.insert_rows(owner, 1).await;
    }
    drop(fault);
    cluster.execute(owner, CREATE_INDEX).await.unwrap();
    check_database(&cluster, owner, ROW_COUNT + 3, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_data_disk_fails_a_spilled_transaction_and_releases_the_write_lock() {
    let (cluster, owner) = start_with_rows(1, Durability::Bucket).await;
    let (node, tenant) = (cluster.get_node(owner), &cluster.tenant);
    node.tenants
        .run_operation(tenant, Operation::Checkpoint)
        .await
        .unwrap();
    let directory = cluster.processes[owner].data_directory.join("tenants");
    let fault = inject_fault(&directory, DiskFault::Stall);
    let other_write = async {
        // The first call is the probe of the disk, or the journal's or the spill's write.
        fault.wait_for_stalled_call().await;
        cluster.insert_rows(owner, 1).await;
    };
    let requests = async { tokio::join!(execute_sql(node, tenant, INSERT_ROWS), other_write) };
    let response = timeout(TIMEOUT, requests).await.unwrap().0.unwrap();
    let expected = format!("{}: the disk has stalled", directory.display());
    assert!(response.contains(&expected), "{response}");
    drop(fault);
    check_database(&cluster, owner, ROW_COUNT + 1, 0).await;
}
