//! Inline runs, deadlines, cancellation and CPU quotas.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_cluster::{ErrorKind, Grant, Node, RequestError};
use pagefill_format::TenantName;
use pagefill_sql::Access;
use serde_json::json;
use tokio::{
    task::{JoinSet, yield_now},
    time::{Instant, sleep, timeout},
};

use crate::{
    streams::Stream,
    support::{execute_sql, start_cluster},
};

const ENDLESS_WRITE: &str = "INSERT INTO item
    WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series) SELECT sum(x) FROM series";
const LONG_READ: &str =
    "WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series LIMIT 50000)
    SELECT sum(x) FROM series";

async fn create_tenant(node: &Node, name: &str) -> TenantName {
    let tenant = name.parse().unwrap();
    node.tenants.create_tenant(&tenant).await.unwrap();
    execute_sql(node, &tenant, "CREATE TABLE item (value)")
        .await
        .unwrap();
    tenant
}

async fn assert_row_count(node: &Node, tenant: &TenantName, expected: usize) {
    let response = execute_sql(node, tenant, "SELECT count(*) FROM item")
        .await
        .unwrap();
    assert!(
        response.contains(&format!(r#""value":"{expected}""#)),
        "{response}"
    );
}

async fn execute_with_timeout(
    node: &Node,
    tenant: &TenantName,
    statements: &[&str],
    timeout_ms: u64,
) -> Result<(), RequestError> {
    let requests = (statements
        .iter()
        .map(|sql| json!({"type": "execute", "stmt": {"sql": sql}})))
    .chain([json!({"type": "close"})]);
    let request = serde_json::from_value(json!({"requests": Vec::from_iter(requests)})).unwrap();
    let grant = Grant {
        deadline: Some(Instant::now() + Duration::from_millis(timeout_ms)),
        ..Access::ReadWrite.into()
    };
    node.execute(tenant, request, grant).await.map(drop)
}

#[tokio::test]
async fn transaction_that_outgrows_its_inline_run_is_applied_once() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 1).await;
    let insert = "INSERT INTO item VALUES (1)";
    for (index, statement) in [LONG_READ, "SELECT length(randomblob(100000))"]
        .into_iter()
        .enumerate()
    {
        let tenant = create_tenant(&nodes[0], &format!("app-{index}")).await;
        let statements = ["BEGIN", insert, statement, insert, "COMMIT"];
        Stream::new(&nodes[0], &tenant)
            .execute(&statements)
            .await
            .unwrap();
        // The aborted statement precedes the only commit.
        Stream::new(&nodes[0], &tenant)
            .execute(&[statement, insert])
            .await
            .unwrap();
        assert_row_count(&nodes[0], &tenant, 3).await;
    }
}

/// Time is real, as virtual time stops during a statement.
#[tokio::test]
async fn deadline_stops_a_statement_and_the_writes_after_it_on_any_server() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 2).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    for node in &nodes {
        let statements = [ENDLESS_WRITE, "INSERT INTO item VALUES (1)"];
        let error = execute_with_timeout(node, &tenant, &statements, 200)
            .await
            .unwrap_err();
        assert!(error.message.contains("deadline"), "{error}");
        let endless_read = ENDLESS_WRITE.trim_start_matches("INSERT INTO item");
        let error = execute_with_timeout(node, &tenant, &[endless_read], 200)
            .await
            .unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    }
    execute_sql(&nodes[0], &tenant, "INSERT INTO item VALUES (1)")
        .await
        .unwrap();
    assert_row_count(&nodes[0], &tenant, 1).await;
}

#[tokio::test]
async fn write_whose_client_has_left_releases_the_write_lock() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 2).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    for node in &nodes {
        let write = execute_sql(node, &tenant, ENDLESS_WRITE);
        timeout(Duration::from_millis(300), write)
            .await
            .unwrap_err();
        execute_sql(node, &tenant, "INSERT INTO item VALUES (1)")
            .await
            .unwrap();
    }
    assert_row_count(&nodes[0], &tenant, 2).await;
}

#[tokio::test]
async fn cancelled_query_keeps_its_stream_and_cancelled_write_ends_it() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 2).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    let endless_read = ENDLESS_WRITE.trim_start_matches("INSERT INTO item");
    for node in &nodes {
        let mut stream = Stream::new(node, &tenant);
        let create_table = ["CREATE TEMP TABLE selection (id)"];
        stream.execute(&create_table).await.unwrap();
        for (sql, expected) in [
            (endless_read, None),
            (ENDLESS_WRITE, Some(ErrorKind::StreamExpired)),
        ] {
            let statements = [sql];
            let request = timeout(Duration::from_secs(2), stream.execute(&statements));
            request.await.unwrap_err();
            let result = stream.execute(&["INSERT INTO selection VALUES (1)"]).await;
            assert_eq!(result.err().map(|error| error.kind), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_for_the_lock_is_known_to_have_failed_at_its_deadline() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    let mut holder = Stream::new(&nodes[0], &tenant);
    holder.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    for node in &nodes {
        let started_at = Instant::now();
        let write = execute_with_timeout(node, &tenant, &["INSERT INTO item VALUES (1)"], 500);
        assert_eq!(write.await.unwrap_err().kind, ErrorKind::Unavailable);
        assert!((500..550).contains(&started_at.elapsed().as_millis()));
    }
    holder.execute(&["COMMIT"]).await.unwrap();
    assert_row_count(&nodes[0], &tenant, 0).await;
}

#[tokio::test(start_paused = true)]
async fn responses_of_a_group_commit_are_spread_over_turns() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    // Commits accumulate during each PUT.
    let put_latency = Duration::from_millis(50);
    network.stores.lock()["0"].config_mut(|config| config.wait_put_per_call = put_latency);
    let (response_count, mut writers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for _ in 0..64 {
        let (node, tenant, response_count) =
            (nodes[0].clone(), tenant.clone(), response_count.clone());
        writers.spawn(async move {
            let write = execute_sql(&node, &tenant, "INSERT INTO item VALUES (1)");
            write.await.unwrap();
            // Returns the number of responses that a neighbour's socket would now wait for.
            let initial_count = response_count.fetch_add(1, Relaxed);
            yield_now().await;
            response_count.load(Relaxed) - initial_count
        });
    }
    let max_burst_length = writers.join_all().await.into_iter().max().unwrap();
    assert!(max_burst_length <= 16, "{max_burst_length} responses");
    assert_row_count(&nodes[0], &tenant, 64).await;
}

/// Each refusal takes 8 ms, so a tenant that is barely over its quota would not stay over it.
async fn send_reads_until_refusal(nodes: &[Arc<Node>], tenant: &TenantName) -> RequestError {
    for node in nodes.iter().cycle().take(100) {
        if let Err(error) = execute_sql(node, tenant, &LONG_READ.replace("50000", "5000")).await
            && error.retry_after > Some(Duration::from_millis(200))
        {
            return error;
        }
    }
    panic!("no read was refused");
}

#[tokio::test(start_paused = true)]
async fn cpu_quota_refuses_only_its_tenant_and_spares_the_lock_holder() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant = create_tenant(&nodes[0], "app").await;
    let neighbour = create_tenant(&nodes[0], "neighbour").await;
    let quota = "1m".parse().ok();
    // The write version rises once every member is known.
    while nodes[0]
        .tenants
        .set_cpu_quota(&tenant, quota)
        .await
        .is_err()
    {
        sleep(Duration::from_secs(1)).await;
    }
    let status = nodes[1].status.get_tenant_status(&tenant).await.unwrap();
    assert_eq!(status.cpu_quota, quota);
    let mut holder = Stream::new(&nodes[0], &tenant);
    holder
        .execute(&["BEGIN", "INSERT INTO item VALUES (1)"])
        .await
        .unwrap();
    send_reads_until_refusal(&nodes, &tenant).await;
    for node in &nodes {
        let error = execute_sql(node, &tenant, "SELECT 1").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        assert!(
            error.message.contains("CPU quota of 0.001 cores") && error.retry_after.is_some(),
            "{error}"
        );
        execute_sql(node, &neighbour, LONG_READ).await.unwrap();
    }
    holder.execute(&["COMMIT"]).await.unwrap();
    nodes[0].tenants.set_cpu_quota(&tenant, None).await.unwrap();
    assert_row_count(&nodes[0], &tenant, 1).await;
}

/// Otherwise the read would keep the only blocking thread until the statement timeout of 30 s.
#[test]
fn forwarded_read_whose_client_has_left_frees_its_thread() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder
        .enable_all()
        .max_blocking_threads(1)
        .build()
        .unwrap();
    runtime.block_on(async {
        let directory = tempfile::tempdir().unwrap();
        let (_network, nodes) = start_cluster(directory.path(), 2).await;
        let tenant = create_tenant(&nodes[0], "app").await;
        for node in &nodes {
            let endless_read = ENDLESS_WRITE.trim_start_matches("INSERT INTO item");
            let read = execute_sql(node, &tenant, endless_read);
            timeout(Duration::from_millis(500), read).await.unwrap_err();
            let next_job = tokio::task::spawn_blocking(|| ());
            timeout(Duration::from_secs(20), next_job)
                .await
                .unwrap()
                .unwrap();
        }
    });
}
