//! A server whose disk stalls or has no scratch space.

use std::{fs, path::Path, sync::Arc, time::Duration};

use pagefill_cluster::{Node, Operation};
use pagefill_format::TenantName;
use tokio::time::{sleep, timeout};

use crate::{
    faulty_disk::{DiskFault, inject_fault},
    support::{Network, execute_sql},
};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Starts one server in `directory`, and creates a tenant.
async fn start_server(directory: &Path) -> (Arc<Node>, TenantName) {
    let (network, tenant) = (Arc::new(Network::default()), "app".parse().unwrap());
    let start = network.start_process(directory, "0", "0", Default::default());
    let node = start.await.unwrap();
    node.tenants.create_tenant(&tenant).await.unwrap();
    (node, tenant)
}

#[tokio::test(start_paused = true)]
async fn tenant_opens_while_the_deletion_of_its_unused_directory_stalls() {
    let directory = tempfile::tempdir().unwrap();
    let (node, _) = start_server(directory.path()).await;
    let tenant_directory = directory
        .path()
        .canonicalize()
        .unwrap()
        .join("tenants/shop");
    let old_path = tenant_directory.join("old");
    fs::create_dir(&tenant_directory).unwrap();
    fs::write(&old_path, "").unwrap();
    let fault = inject_fault(&tenant_directory, DiskFault::StallUnlink);
    // The cleanup is due after 600 s. Virtual time would not advance during a stalled call.
    sleep(Duration::from_secs(599)).await;
    tokio::time::resume();
    (timeout(TIMEOUT, fault.wait_for_stalled_call()).await).unwrap();

    let tenant = "shop".parse().unwrap();
    let write = async {
        node.tenants.create_tenant(&tenant).await?;
        execute_sql(&node, &tenant, "CREATE TABLE item AS SELECT 1 AS body").await
    };
    let result = timeout(TIMEOUT, write).await;
    result.expect("the open has waited for the disk").unwrap();
    // The deletion could remove whatever the new volume wrote.
    assert!(
        (node
            .tenants
            .run_operation(&tenant, Operation::Checkpoint)
            .await)
            .is_err()
    );

    drop(fault);
    let wait_for_file = async {
        while (node
            .tenants
            .run_operation(&tenant, Operation::Checkpoint)
            .await)
            .is_err()
        {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, wait_for_file).await.unwrap();
    let status = node.status.get_tenant_status(&tenant).await.unwrap();
    assert!(status.database_path.unwrap().exists() && !old_path.exists());
}

#[tokio::test(start_paused = true)]
async fn merge_without_scratch_space_is_reported_and_stops_no_merge_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (node, tenant) = start_server(directory.path()).await;
    let insert_rows = async |row_count: u64, byte_count: u64| {
        let sql = format!(
            "WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series LIMIT {row_count}) \
             INSERT INTO item SELECT randomblob({byte_count}) FROM series"
        );
        let response = execute_sql(&node, &tenant, &sql).await.unwrap();
        assert!(!response.contains("error"), "{response}");
        sleep(Duration::from_secs(5)).await;
        node.status.get_tenant_status(&tenant).await.unwrap()
    };
    (execute_sql(&node, &tenant, "CREATE TABLE item (body)").await).unwrap();
    (node
        .tenants
        .run_operation(&tenant, Operation::Compact)
        .await)
        .unwrap();
    let scratch_directory = directory.path().join("scratch");
    fs::remove_dir(&scratch_directory).unwrap();
    let blocked = insert_rows(18, 1 << 20).await;
    insert_rows(1, 1).await;
    // This compacts the tail, and then fails to merge all change files.
    assert!(
        (node
            .tenants
            .run_operation(&tenant, Operation::Compact)
            .await)
            .is_err()
    );
    // A merge of this commit with the previous one is due, and fits in memory.
    let status = insert_rows(9, 1 << 20).await;
    assert_eq!(status.layer_count, blocked.layer_count + 1);
    let error = status.fill_error.unwrap();
    assert!(error.contains("scratch space"), "{error}");

    fs::create_dir(&scratch_directory).unwrap();
    sleep(Duration::from_secs(16)).await;
    let status = node.status.get_tenant_status(&tenant).await.unwrap();
    assert_eq!((status.layer_count, status.fill_error), (1, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_on_a_stalled_disk_fails_and_stops_no_merge_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (node, tenant) = start_server(directory.path()).await;
    let take_snapshot = async |tenant: &TenantName, sql: &str| {
        let response = execute_sql(&node, tenant, sql).await.unwrap();
        assert!(!response.contains("error"), "{response}");
        let snapshot = node.tenants.run_operation(tenant, Operation::Snapshot);
        (timeout(TIMEOUT, snapshot).await).expect("the merge has waited for the disk")
    };
    let small_tenant = "small".parse().unwrap();
    node.tenants.create_tenant(&small_tenant).await.unwrap();
    for (tenant, byte_count) in [(&tenant, 1 << 20), (&small_tenant, 1)] {
        let sql = format!(
            "CREATE TABLE item AS WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series LIMIT 20) \
             SELECT randomblob({byte_count}) AS body FROM series"
        );
        take_snapshot(tenant, &sql).await.unwrap();
    }
    let fault = inject_fault(&directory.path().canonicalize().unwrap(), DiskFault::Stall);
    let insert = "INSERT INTO item VALUES (1)";
    // Its checkpoint stalls, with the lock that a merge takes to read local pages.
    execute_sql(&node, &small_tenant, insert).await.unwrap();
    let error = take_snapshot(&tenant, insert).await.unwrap_err();
    assert!(error.to_string().contains("has stalled"), "{error}");
    take_snapshot(&small_tenant, insert).await.unwrap();
    drop(fault);
    let wait_for_snapshot = async {
        while take_snapshot(&tenant, insert).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(TIMEOUT, wait_for_snapshot).await.unwrap();
}

/// The database has only 18 MiB, so two layers would hold it.
#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_190_layers_grow_with_the_writes_without_scratch_space() {
    const UPDATE_COUNT: usize = 6;
    let directory = tempfile::tempdir().unwrap();
    let (node, tenant) = start_server(directory.path()).await;
    let create_table =
        "CREATE TABLE item AS SELECT randomblob(9 << 20) AS body FROM json_each('[0, 1]')";
    execute_sql(&node, &tenant, create_table).await.unwrap();
    (node
        .tenants
        .run_operation(&tenant, Operation::Snapshot)
        .await)
        .unwrap();
    fs::remove_dir(directory.path().join("scratch")).unwrap();
    for index in 0..UPDATE_COUNT {
        let sql =
            format!("UPDATE item SET body = randomblob(9 << 20) WHERE rowid = {index} % 2 + 1");
        let response = execute_sql(&node, &tenant, &sql).await.unwrap();
        assert!(!response.contains("error"), "{response}");
        sleep(Duration::from_secs(20)).await;
    }
    let status = node.status.get_tenant_status(&tenant).await.unwrap();
    assert!(
        status.layer_count > UPDATE_COUNT,
        "bug 190 is fixed; make this test require a bound: {status:?}"
    );
}
