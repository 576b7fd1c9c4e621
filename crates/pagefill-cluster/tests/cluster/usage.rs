//! What usage reports count, and what they and quotas do when a server becomes unresponsive. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{ErrorKind, UsageOrder, UsageQuery};
use pagefill_format::Durability;
use pagefill_hrana::{CursorChunk, PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use pagefill_store::{Priority, Store};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    crashes::Cluster,
    support::{execute_sql, start_cluster},
};

#[tokio::test(start_paused = true)]
async fn counts_older_than_a_minute_outlive_their_server() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    for sql in ["CREATE TABLE item (x)", "INSERT INTO item VALUES (1), (2)"] {
        execute_sql(&nodes[0], &tenant, sql).await.unwrap();
    }
    let send_statement = async |baton: &Value, sql: &str| {
        let request =
            json!({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]});
        let request = serde_json::from_value(request).unwrap();
        nodes[0].execute(&tenant, request, Access::ReadWrite).await
    };
    let response = send_statement(&Value::Null, "BEGIN IMMEDIATE")
        .await
        .unwrap();
    let response: Value = serde_json::from_slice(&response).unwrap();
    sleep(Duration::from_secs(30)).await;
    let error = send_statement(&response["baton"], "COMMIT")
        .await
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::StreamExpired, "{error}");
    sleep(Duration::from_secs(61)).await;
    let status = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
    let owner = status.owner.unwrap();
    let survivor = &nodes[(owner.parse::<usize>().unwrap() + 1) % 3];
    network.unresponsive_ids.lock().insert(owner.clone());

    // The unresponsive owner could still commit, so the quota is reported as enforced only after a takeover.
    survivor
        .tenants
        .set_size_quota(&tenant, Some(1))
        .await
        .unwrap();
    let status = survivor.status.get_tenant_status(&tenant).await.unwrap();
    assert!(status.owner.is_some_and(|successor| successor != owner));
    let response = execute_sql(survivor, &tenant, "CREATE TABLE other (x)").await;
    assert!(response.unwrap().contains("size quota of 1 bytes"));

    let query = UsageQuery {
        tenant: None,
        includes_statements: true,
        range_ms: 0..u64::MAX,
        order: UsageOrder::Cpu,
        limit: 1,
    };
    let report = survivor.usage.query_usage(query).await.unwrap();
    assert_eq!(report.unreported_servers, [owner]);
    let usage = &report.tenants[0];
    assert_eq!((usage.request_count, usage.written_row_count), (5, 2));
    assert_eq!(usage.failed_request_count, 1);
}

#[tokio::test(start_paused = true)]
async fn cursor_or_dump_of_several_chunks_counts_as_one_request_with_its_rows() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let sql = "CREATE TABLE item AS SELECT zeroblob(900000) FROM (VALUES (1), (2), (3))";
    execute_sql(&nodes[0], &tenant, sql).await.unwrap();
    let read_counts = async || {
        let query = UsageQuery {
            tenant: None,
            includes_statements: true,
            range_ms: 0..u64::MAX,
            order: UsageOrder::Cpu,
            limit: 1,
        };
        let usage = &nodes[0].usage.query_usage(query).await.unwrap().tenants[0];
        (usage.request_count, usage.read_row_count)
    };
    let batch = json!({"steps": [{"stmt": {"sql": "SELECT * FROM item"}}]});
    let batch = serde_json::from_value(batch).unwrap();
    for first_request in [
        StreamRequest::SpoolBatch { batch },
        StreamRequest::SpoolDump,
    ] {
        for node in &nodes {
            let (request_count, row_count) = read_counts().await;
            let (mut baton, mut request) = (None, first_request.clone());
            for chunk_count in 1.. {
                let requests = vec![std::mem::replace(&mut request, StreamRequest::ReadSpool)];
                let body = node.execute(
                    &tenant,
                    PipelineRequest { baton, requests },
                    Access::ReadOnly,
                );
                let response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
                let chunk = response["results"][0]["response"].clone();
                let chunk: CursorChunk = serde_json::from_value(chunk).unwrap();
                if chunk.is_last {
                    assert!(chunk_count >= 3, "{chunk_count} chunks");
                    break;
                }
                baton = response["baton"].as_str().map(str::to_owned);
            }
            let expected = (request_count + 1, row_count + 3);
            assert_eq!(read_counts().await, expected, "{first_request:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_count_once_if_the_tenant_has_no_owner() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let store =
        pagefill_store::Store::from_object_store(network.bucket.clone(), Default::default());
    let path = directory.path().join("source.db");
    let sql = "CREATE TABLE item AS SELECT zeroblob(900000) FROM (VALUES (1), (2), (3))";
    (rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch(sql))
    .unwrap();
    for name in ["query", "dump"] {
        let tenant = name.parse().unwrap();
        (pagefill_storage::import_database(&store, &tenant, &path, &|_, _| {}).await).unwrap();
        if name == "query" {
            (execute_sql(&nodes[0], &tenant, "SELECT 1 FROM item").await).unwrap();
        } else {
            let (baton, requests) = (None, vec![StreamRequest::SpoolDump]);
            let request = PipelineRequest { baton, requests };
            (nodes[0].execute(&tenant, request, Access::ReadOnly).await).unwrap();
        }
        let query = UsageQuery {
            tenant: Some(tenant),
            includes_statements: true,
            range_ms: 0..u64::MAX,
            order: UsageOrder::Cpu,
            limit: 1,
        };
        let report = nodes[0].usage.query_usage(query).await.unwrap();
        assert_eq!(report.tenants[0].read_row_count, 3, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn list_and_usage_keep_a_recreated_tenant_after_a_late_delete() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let (node, tenant) = (&nodes[0], "app".parse().unwrap());
    node.tenants.create_tenant(&tenant).await.unwrap();
    node.tenants.delete_tenant(&tenant).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    node.tenants.create_tenant(&tenant).await.unwrap();
    // The DELETE of the first tenant's entry arrives again.
    let store = Store::from_object_store(network.bucket.clone(), Default::default());
    let keys = ["tenants/app".to_owned()];
    store.delete(&keys, Priority::Commit).await.unwrap();
    let query = UsageQuery {
        tenant: None,
        includes_statements: true,
        range_ms: 0..u64::MAX,
        order: UsageOrder::Cpu,
        limit: 1,
    };
    assert_eq!(node.usage.query_usage(query).await.unwrap().tenant_count, 1);
    assert_eq!(node.status.list_tenants().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_534_counts_of_the_last_minute_are_lost_with_their_server() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let sql = "CREATE TABLE item (x)";
    execute_sql(&nodes[0], &tenant, sql).await.unwrap();
    sleep(Duration::from_secs(61)).await;
    let sql = "INSERT INTO item VALUES (1), (2)";
    execute_sql(&nodes[0], &tenant, sql).await.unwrap();
    let status = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
    let owner = status.owner.unwrap();
    let survivor = &nodes[(owner.parse::<usize>().unwrap() + 1) % 3];
    network.unresponsive_ids.lock().insert(owner);
    let query = UsageQuery {
        tenant: None,
        includes_statements: false,
        range_ms: 0..u64::MAX,
        order: UsageOrder::Cpu,
        limit: 1,
    };
    let report = survivor.usage.query_usage(query).await.unwrap();
    let row_count = report.tenants[0].written_row_count;
    assert_eq!(row_count, 0, "bug 534 is fixed; expect 2 rows");
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_534_request_counts_twice_in_a_failover() {
    for sql in ["INSERT INTO item VALUES (1)", "SELECT * FROM item"] {
        let cluster = Cluster::start(4, Durability::Replicated).await;
        let group @ [owner, ..] = cluster.get_group(0).await;
        let router = (0..4).find(|index| !group.contains(index)).unwrap();
        let count_requests = async || {
            let query = UsageQuery {
                tenant: None,
                includes_statements: false,
                range_ms: 0..u64::MAX,
                order: UsageOrder::Cpu,
                limit: 1,
            };
            let report = cluster.get_node(router).usage.query_usage(query).await;
            report.unwrap().tenants[0].request_count
        };
        cluster.execute(router, sql).await.unwrap();
        let previous_count = count_requests().await;
        // The owner answers, and is cut off before its reply arrives.
        let link = [owner, router].map(|index| cluster.processes[index].address.clone());
        (cluster.network.reply_delays.lock()).insert(link, Duration::from_secs(60));
        let isolate_owner = async {
            sleep(Duration::from_millis(5)).await;
            cluster.isolate_server(owner);
        };
        let (result, ()) = tokio::join!(cluster.execute(router, sql), isolate_owner);
        result.unwrap();
        cluster.network.reply_delays.lock().clear();
        cluster.network.unresponsive_ids.lock().clear();
        sleep(Duration::from_secs(61)).await;
        let request_count = count_requests().await - previous_count;
        assert_eq!(request_count, 2, "bug 534 is fixed for {sql}; expect 1");
    }
}
