//! Requests that wait for the store must not delay or displace those whose pages are local. Time is virtual.

use std::{sync::Arc, time::Duration};

use pagefill_cluster::{ErrorKind, Node, Operation};
use pagefill_format::TenantName;
use pagefill_sql::Access;
use pagefill_storage::import_database;
use pagefill_store::Store;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::support::{Network, execute_sql, start_cluster};

const HOT_READ: &str = "SELECT length(body) FROM item WHERE id = 1";
const HOT_WRITE: &str = "UPDATE item SET version = version + 1 WHERE id = 1";

fn set_read_latency(network: &Network, latency: Duration) {
    for store in network.stores.lock().values() {
        store.config_mut(|config| config.wait_get_per_call = latency);
    }
}

/// Imports a tenant with one row in each page, and opens it with only the row of `HOT_READ` local.
async fn open_sparse_tenant(
    directory: &std::path::Path,
    network: &Network,
    node: &Node,
) -> TenantName {
    let (tenant, path) = ("app".parse().unwrap(), directory.join("source.db"));
    let schema = "PRAGMA page_size = 512;
        CREATE TABLE item (id INTEGER PRIMARY KEY, version INTEGER, body BLOB);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
        INSERT INTO item SELECT n, 2, randomblob(400) FROM series;";
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute_batch(schema).unwrap();
    let store = Store::from_object_store(network.stores.lock()["0"].clone(), Default::default());
    import_database(&store, &tenant, &path, &|_, _| {})
        .await
        .unwrap();
    // The fill must be paused before its first read ends.
    set_read_latency(network, Duration::from_millis(50));
    node.tenants
        .run_operation(&tenant, Operation::PauseFill)
        .await
        .unwrap();
    set_read_latency(network, Duration::ZERO);
    tokio::time::sleep(Duration::from_secs(5)).await;
    execute_sql(node, &tenant, HOT_WRITE).await.unwrap();
    tenant
}

#[tokio::test(start_paused = true)]
async fn hot_requests_are_answered_while_cold_ones_fill_their_limit() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = open_sparse_tenant(directory.path(), &network, &nodes[0]).await;
    let owner = nodes[0]
        .status
        .get_tenant_status(&tenant)
        .await
        .unwrap()
        .owner;
    let owner: &Arc<Node> = &nodes[owner.unwrap().parse::<usize>().unwrap()];

    // Virtual time stands still while a thread is blocked, so no request may block one on a page.
    let latency = Duration::from_secs(2);
    set_read_latency(&network, latency);
    let (started_at, mut requests) = (tokio::time::Instant::now(), JoinSet::new());
    for index in 0..1000 {
        let (owner, tenant, id) = (owner.clone(), tenant.clone(), 1000 + 15 * index);
        let sql = match index % 5 {
            0 => format!("UPDATE item SET version = 3 WHERE id = {id}"),
            _ => format!("SELECT version FROM item WHERE id = {id}"),
        };
        requests.spawn(async move { execute_sql(&owner, &tenant, &sql).await });
    }
    for _ in 768..1000 {
        let error = requests.join_next().await.unwrap().unwrap().unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
        assert!(
            error.to_string().contains("waiting for the object store"),
            "{error}"
        );
    }
    for sql in [HOT_READ, HOT_WRITE, HOT_READ] {
        let response = execute_sql(owner, &tenant, sql).await.unwrap();
        assert!(!response.contains("error"), "{response}");
    }
    assert!(started_at.elapsed() < latency && requests.try_join_next().is_none());

    set_read_latency(&network, Duration::ZERO);
    for response in requests.join_all().await {
        assert!(!response.unwrap().contains("error"));
    }
}

/// Each turn of the runtime takes 3 ms and brings one cold list, whose pass and reads need several turns.
#[tokio::test(start_paused = true)]
async fn cold_reads_beyond_the_capacity_are_refused_and_hot_ones_are_not() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let tenant = open_sparse_tenant(directory.path(), &network, &nodes[0]).await;
    set_read_latency(&network, Duration::from_secs(8));
    let mut requests = JoinSet::new();
    let mut first_ids = (100..19_000).step_by(30);
    let error = loop {
        let first_id = first_ids.next().expect("a read is refused");
        let ids = Vec::from_iter((first_id..first_id + 30).map(|id| id.to_string())).join(", ");
        let sql = format!("SELECT version FROM item WHERE id IN ({ids})");
        let (node, tenant) = (nodes[0].clone(), tenant.clone());
        requests.spawn(async move { execute_sql(&node, &tenant, &sql).await });
        tokio::time::advance(Duration::from_millis(3)).await;
        if let Some(result) = requests.try_join_next() {
            break result.unwrap().unwrap_err();
        }
    };
    assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
    assert!(
        error.message.contains("requests for missing pages wait"),
        "{error}"
    );
    execute_sql(&nodes[0], &tenant, HOT_READ).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cold_write_leaves_an_owner_that_has_lost_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = open_sparse_tenant(directory.path(), &network, &nodes[0]).await;
    let owner_id = nodes[0]
        .status
        .get_tenant_status(&tenant)
        .await
        .unwrap()
        .owner
        .unwrap();
    network.stores.lock()[&owner_id].config_mut(|config| {
        let delay = Duration::from_secs(3600);
        (config.wait_get_per_call, config.wait_put_per_call) = (delay, delay);
        config.wait_list_per_call = delay;
    });
    let router = &nodes[(owner_id.parse::<usize>().unwrap() + 1) % nodes.len()];

    // The owner's own read of the page fails after 10 s.
    let sql = "UPDATE item SET version = version + 1 WHERE id = 9000";
    let write = tokio::time::timeout(Duration::from_secs(9), execute_sql(router, &tenant, sql));
    write
        .await
        .expect("the write is sent to the successor")
        .unwrap();
    let sql = "SELECT version FROM item WHERE id = 9000";
    let response = execute_sql(router, &tenant, sql).await.unwrap();
    assert!(response.contains(r#""value":"3""#), "{response}");
}

/// Runs `statements` on one stream, each in a request of its own.
async fn execute_on_stream(node: &Node, tenant: &TenantName, statements: &[&str]) {
    let requests = (statements.iter()).map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
    send_on_stream(node, tenant, requests.collect()).await
}

/// Like `execute_on_stream`, but stores each statement in an earlier request.
async fn execute_stored_sql(node: &Node, tenant: &TenantName, statements: &[&str]) {
    let requests = statements.iter().enumerate().flat_map(|(sql_id, sql)| {
        [
            json!({"type": "store_sql", "sql_id": sql_id, "sql": sql}),
            json!({"type": "execute", "stmt": {"sql_id": sql_id}}),
        ]
    });
    send_on_stream(node, tenant, requests.collect()).await
}

async fn send_on_stream(node: &Node, tenant: &TenantName, requests: Vec<Value>) {
    let mut baton = Value::Null;
    for request in requests {
        let request = json!({"baton": baton, "requests": [request]});
        let request = serde_json::from_value(request).unwrap();
        let body = node.execute(tenant, request, Access::ReadWrite).await;
        let mut response: Value = serde_json::from_slice(&body.unwrap()).unwrap();
        assert_eq!(response["results"][0]["type"], "ok", "{response}");
        baton = response["baton"].take();
    }
}

#[tokio::test(start_paused = true)]
async fn local_transaction_runs_while_misses_hold_every_cold_thread() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let tenant = open_sparse_tenant(directory.path(), &network, &nodes[0]).await;
    // Virtual time would not advance while the threads are blocked.
    tokio::time::resume();
    set_read_latency(&network, Duration::from_secs(8));
    let mut cold_streams = JoinSet::new();
    for index in 0..120 {
        let (node, tenant) = (nodes[0].clone(), tenant.clone());
        let sql = format!("SELECT version FROM item WHERE id = {}", 1000 + 150 * index);
        cold_streams
            .spawn(async move { execute_on_stream(&node, &tenant, &["BEGIN", &sql]).await });
    }
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        execute_on_stream(&nodes[0], &tenant, &["BEGIN", HOT_READ, "COMMIT"]).await;
    }
    assert!(cold_streams.try_join_next().is_none());
    set_read_latency(&network, Duration::ZERO);
    cold_streams.join_all().await;
}

#[tokio::test(start_paused = true)]
async fn local_transaction_runs_while_writers_wait_for_the_lock_behind_misses() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let tenant = open_sparse_tenant(directory.path(), &network, &nodes[0]).await;
    // Virtual time would not advance while the threads are blocked.
    tokio::time::resume();
    set_read_latency(&network, Duration::from_secs(8));
    let mut streams = JoinSet::new();
    let mut spawn_transaction = |begin_sql: &'static str, sql: String| {
        let (node, tenant) = (nodes[0].clone(), tenant.clone());
        streams.spawn(async move {
            execute_on_stream(&node, &tenant, &[begin_sql, &sql, "ROLLBACK"]).await
        });
    };
    let create_cold_read = |id: usize| format!("SELECT version FROM item WHERE id = {id}");
    spawn_transaction("BEGIN IMMEDIATE", create_cold_read(19_900));
    tokio::time::sleep(Duration::from_millis(200)).await;
    (0..120).for_each(|index| spawn_transaction("BEGIN", create_cold_read(1000 + 150 * index)));
    tokio::time::sleep(Duration::from_millis(500)).await;
    for _ in 0..20 {
        spawn_transaction("BEGIN", HOT_WRITE.into());
        spawn_transaction("BEGIN IMMEDIATE", HOT_WRITE.into());
    }
    for _ in 0..20 {
        let (node, tenant) = (nodes[0].clone(), tenant.clone());
        streams.spawn(async move {
            execute_stored_sql(&node, &tenant, &["BEGIN", HOT_WRITE, "ROLLBACK"]).await
        });
    }
    for _ in 0..5 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        execute_on_stream(&nodes[0], &tenant, &["BEGIN", HOT_READ, "COMMIT"]).await;
        execute_stored_sql(&nodes[0], &tenant, &["BEGIN", HOT_READ, "COMMIT"]).await;
    }
    assert!(streams.try_join_next().is_none());
    set_read_latency(&network, Duration::ZERO);
    // A writer may reach the lock's timeout before the stalled reads end.
    while streams.join_next().await.is_some() {}
}
