//! The pacing of a busy tenant's entries, in virtual time, and the length of its batches of writers.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use pagefill_cluster::Operation;
use pagefill_format::{Durability, TenantName};
use pagefill_sql::Access;
use serde_json::{Value, json};
use tokio::{
    sync::{Notify, oneshot},
    task::{JoinSet, spawn_blocking},
    time::{Instant, advance, sleep},
};

use crate::{
    call_counts::CallCounts,
    crashes::Cluster,
    streams::Stream,
    support::{execute_sql, start_cluster},
};

const PUT_LATENCY: Duration = Duration::from_millis(50);
const COMMIT_COUNT: u64 = 300;

/// Commits once a millisecond while the witness is unresponsive. Returns each commit's latency, ascending.
async fn measure_latencies(durability: Durability) -> Vec<Duration> {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant: TenantName = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let create_table = execute_sql(&nodes[0], &tenant, "CREATE TABLE item (value)");
    create_table.await.unwrap();
    let set_level = nodes[0]
        .tenants
        .run_operation(&tenant, Operation::SetDurability(durability));
    set_level.await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let status = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
    assert_eq!(status.is_replicating, durability == Durability::Replicated);
    let owner_id = status.owner.unwrap();
    network.stores.lock()[&owner_id].config_mut(|config| config.wait_put_per_call = PUT_LATENCY);
    network
        .unresponsive_ids
        .lock()
        .insert(status.witness.unwrap());

    let mut commits = JoinSet::new();
    for _ in 0..COMMIT_COUNT {
        let (owner, tenant) = (
            nodes[owner_id.parse::<usize>().unwrap()].clone(),
            tenant.clone(),
        );
        commits.spawn(async move {
            let started_at = Instant::now();
            let response = execute_sql(&owner, &tenant, "INSERT INTO item VALUES (1)").await;
            assert!(response.unwrap().contains(r#""affected_row_count":1"#));
            started_at.elapsed()
        });
        sleep(Duration::from_millis(1)).await;
    }
    let mut latencies = commits.join_all().await;
    latencies.sort();
    latencies
}

/// Without pacing, the first 12 commits would take every record in flight, and the next would wait for them.
#[tokio::test(start_paused = true)]
async fn replicated_tenant_that_lacks_a_peer_commits_as_fast_as_a_bucket_tenant() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let latencies = measure_latencies(durability).await;
        let percentile_80 = latencies[latencies.len() * 4 / 5];
        let expected = PUT_LATENCY..=PUT_LATENCY + Duration::from_millis(10);
        assert!(
            expected.contains(&percentile_80),
            "{durability:?}: {latencies:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn page_that_one_entry_changes_many_times_counts_once_toward_the_lag() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 1).await;
    cluster.set_put_delay(owner, Duration::from_secs(5));
    // These commits write over 8 MB of page versions, of which the record holds only the last.
    let updates = ["UPDATE item SET body = body + 1"; 2000];
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    let started_at = Instant::now();
    stream.execute(&updates).await.unwrap();
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(1), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn interactive_transactions_wait_for_a_predecessor_only_if_they_read_its_rows() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 8).await;
    cluster.set_put_delay(owner, PUT_LATENCY);
    let run_transaction = async |rowid: u32| {
        let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
        for sql in [
            "BEGIN IMMEDIATE",
            &format!("SELECT body FROM item WHERE rowid = {rowid}"),
            &format!("UPDATE item SET body = body + 1 WHERE rowid = {rowid}"),
            "INSERT INTO item (body) VALUES (0) RETURNING rowid",
            "COMMIT",
        ] {
            stream.execute(&[sql]).await.unwrap();
        }
    };
    for (rowids, expected_put_count) in [([1, 2, 3, 4, 5, 6, 7, 8], 1), ([1; 8], 8)] {
        let started_at = Instant::now();
        join_all(rowids.map(&run_transaction)).await;
        let put_count = started_at.elapsed().div_duration_f64(PUT_LATENCY) as u32;
        assert_eq!(put_count, expected_put_count, "{rowids:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_stay_out_of_the_bucket_while_every_call_is_slow() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, peers @ ..] = cluster.get_group(0).await;
    for peer in peers {
        let addresses = [peer, owner].map(|index| cluster.processes[index].address.clone());
        (cluster.network.reply_delays.lock()).insert(addresses, Duration::from_millis(25));
    }
    let count_puts = async || {
        let (counts, _guard) = CallCounts::start_counting();
        for _ in 0..20 {
            cluster.insert_rows(owner, 1).await;
            sleep(Duration::from_millis(200)).await;
        }
        counts.0.lock().get("Put log").copied().unwrap_or(0)
    };
    assert!(count_puts().await > 0, "the first delays count as a stall");
    assert!(count_puts().await <= 1);
}

#[tokio::test(start_paused = true)]
async fn entries_of_many_tenants_share_a_message() {
    let mut cluster = Cluster::start(3, Durability::Replicated).await;
    let mut tenants = Vec::new();
    for index in 0..30 {
        cluster.tenant = format!("shared-{index}").parse().unwrap();
        cluster.create_tenant(Durability::Replicated).await;
        tenants.push(cluster.tenant.clone());
    }
    let list_addresses = || {
        cluster
            .processes
            .iter()
            .map(|process| process.address.clone())
    };
    let pairs =
        list_addresses().flat_map(|from| list_addresses().map(move |to| [from.clone(), to]));
    *cluster.network.reply_delays.lock() =
        pairs.map(|pair| (pair, Duration::from_millis(2))).collect();
    cluster.network.messages.lock().clear();
    let insert = |tenant| execute_sql(cluster.get_node(0), tenant, "INSERT INTO item VALUES (1)");
    for response in join_all(tenants.iter().map(insert)).await {
        assert!(response.unwrap().contains(r#""affected_row_count":1"#));
    }
    let count_tenants = |(_, message): &(_, bytes::Bytes)| {
        String::from_utf8_lossy(message).matches("shared-").count()
    };
    let max_tenant_count = cluster
        .network
        .messages
        .lock()
        .iter()
        .map(count_tenants)
        .max();
    assert!(max_tenant_count >= Some(4), "{max_tenant_count:?}");
}

/// Time is real, as virtual time stops during a statement. Only the order of the commits is asserted.
#[tokio::test]
async fn consecutive_slow_writes_release_the_write_lock_to_a_write_by_sql_id() {
    /// The writes of both clients fit into one batch of 64.
    const MAX_WRITE_COUNT_PER_CLIENT: usize = 30;
    const SLOW_WRITE: &str = "INSERT INTO item
        WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series LIMIT 300000)
        SELECT sum(x) FROM series";
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 1).await;
    let (node, tenant) = (&nodes[0], &"app".parse::<TenantName>().unwrap());
    node.tenants.create_tenant(tenant).await.unwrap();
    let create_table = execute_sql(node, tenant, "CREATE TABLE item (value)");
    create_table.await.unwrap();
    let (write_count, is_stopped, write_notification) =
        (Cell::new(0), Cell::new(false), Notify::new());
    let send_writes = async || {
        for _ in (0..MAX_WRITE_COUNT_PER_CLIENT).take_while(|_| !is_stopped.get()) {
            let response = execute_sql(node, tenant, SLOW_WRITE).await.unwrap();
            assert!(response.contains(r#""affected_row_count":1"#), "{response}");
            write_count.set(write_count.get() + 1);
            write_notification.notify_one();
        }
    };
    let write_by_sql_id = async {
        write_notification.notified().await;
        let mut baton = Value::Null;
        for request in [
            json!({"type": "store_sql", "sql_id": 1, "sql": "INSERT INTO item VALUES (0)"}),
            json!({"type": "execute", "stmt": {"sql_id": 1}}),
        ] {
            let pipeline = serde_json::from_value(json!({"baton": baton, "requests": [request]}));
            let body = node.execute(tenant, pipeline.unwrap(), Access::ReadWrite);
            let response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
            assert_eq!(response["results"][0]["type"], "ok", "{response}");
            baton = response["baton"].clone();
        }
        is_stopped.set(true);
    };
    tokio::join!(send_writes(), send_writes(), write_by_sql_id);
    assert!(
        write_count.get() < 2 * MAX_WRITE_COUNT_PER_CLIENT,
        "the write by sql_id waited for every later write"
    );
}

/// Occupies the only blocking thread, after the work that is queued, until the result is dropped.
/// `previous` is the previous result.
async fn occupy_blocking_thread(previous: Option<oneshot::Sender<()>>) -> oneshot::Sender<()> {
    let ((start_sender, started), (sender, released)) = (oneshot::channel(), oneshot::channel());
    spawn_blocking(move || {
        _ = start_sender.send(());
        _ = released.blocking_recv();
    });
    drop(previous);
    started.await.unwrap();
    sender
}

/// Its value is too large for an inline run.
const THREAD_WRITE: &str = "INSERT INTO item VALUES (length(randomblob(100000)))";

/// Each batch of 64 writers holds the write lock for 3 s, while it waits for the blocking thread.
#[test]
fn deletion_outlasts_a_write_queue_of_over_8_seconds() {
    let delete_behind_writers = async |batch_count: usize| {
        let directory = tempfile::tempdir().unwrap();
        let (_network, nodes) = start_cluster(directory.path(), 1).await;
        let (node, tenant) = (&nodes[0], &"app".parse::<TenantName>().unwrap());
        node.tenants.create_tenant(tenant).await.unwrap();
        let create_table = execute_sql(node, tenant, "CREATE TABLE item (value)");
        create_table.await.unwrap();
        let mut guard = occupy_blocking_thread(None).await;
        let mut writes = JoinSet::new();
        for _ in 0..64 * batch_count {
            let (node, tenant) = (node.clone(), tenant.clone());
            writes.spawn(async move { execute_sql(&node, &tenant, THREAD_WRITE).await });
        }
        let run_batches = async move {
            for _ in 0..batch_count {
                for _ in 0..300 {
                    advance(Duration::from_millis(10)).await;
                }
                guard = occupy_blocking_thread(Some(guard)).await;
            }
            drop(guard);
        };
        let deletion = async {
            sleep(Duration::from_millis(500)).await;
            node.tenants.delete_tenant(tenant).await
        };
        tokio::join!(deletion, run_batches, writes.join_all()).0
    };
    let [short_queue_result, long_queue_result] = [2, 3].map(|batch_count| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .enable_all()
            .start_paused(true)
            .max_blocking_threads(1);
        (builder.build().unwrap()).block_on(delete_behind_writers(batch_count))
    });
    short_queue_result.unwrap();
    long_queue_result.unwrap();
}
