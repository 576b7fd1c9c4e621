//! What a handover does to open transactions. Time is virtual.

use std::time::Duration;

use pagefill_cluster::ErrorKind;
use pagefill_format::Durability;
use pagefill_hrana::{CursorChunk, PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{crashes::Cluster, streams::Stream};

const INSERT: &str = "INSERT INTO item VALUES (1)";
const INTERVAL: Duration = Duration::from_millis(100);

#[tokio::test(start_paused = true)]
async fn write_transaction_that_stays_active_expires_after_five_seconds() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    let mut stream = Stream::new(cluster.get_node(witness), &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let started_at = Instant::now();
    let run_transaction = async {
        while started_at.elapsed() < Duration::from_secs(6) {
            stream.execute(&[INSERT]).await?;
            sleep(INTERVAL).await;
        }
        stream.execute(&["ROLLBACK"]).await
    };
    let owner_id = owner.to_string();
    let (result, drain) = tokio::join!(
        run_transaction,
        cluster.get_node(witness).servers.drain_node(&owner_id)
    );
    drain.unwrap();
    assert_eq!(result.unwrap_err().kind, ErrorKind::StreamExpired);
    assert_eq!(started_at.elapsed().as_secs(), 5);
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 0);
}

/// The transaction's read waits for another client's commit when the drain begins.
#[tokio::test(start_paused = true)]
async fn transaction_whose_statement_is_running_may_commit_before_the_handover() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    let (node, owner_id) = (cluster.get_node(owner), owner.to_string());
    let store = cluster.network.stores.lock()[&cluster.processes[owner].address].clone();
    store.config_mut(|config| config.wait_put_per_call = 10 * INTERVAL);
    let run_transaction = async {
        let mut stream = Stream::new(node, &cluster.tenant);
        stream.execute(&["BEGIN"]).await?;
        sleep(INTERVAL).await;
        stream.execute(&["SELECT * FROM item"]).await?;
        sleep(INTERVAL).await;
        stream.execute(&[INSERT, "COMMIT"]).await
    };
    let drain = async {
        sleep(2 * INTERVAL).await;
        node.servers.drain_node(&owner_id).await.unwrap();
    };
    tokio::join!(run_transaction, cluster.insert_rows(owner, 1), drain)
        .0
        .unwrap();
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 2);
}

/// Some transaction is always open, and another one always waits for the write lock.
#[tokio::test(start_paused = true)]
async fn overlapping_transactions_each_get_five_seconds() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    let (node, owner_id) = (cluster.get_node(witness), owner.to_string());
    let run_transactions = async || {
        for _ in 0..3 {
            let mut stream = Stream::new(node, &cluster.tenant);
            stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
            sleep(20 * INTERVAL).await;
            stream.execute(&[INSERT, "COMMIT"]).await.unwrap();
        }
    };
    let drain = async {
        sleep(INTERVAL).await;
        node.servers.drain_node(&owner_id).await.unwrap();
    };
    // This one covers the instants between the others, and must not prevent the handover.
    let run_long_read = async {
        let mut stream = Stream::new(node, &cluster.tenant);
        stream.execute(&["BEGIN"]).await?;
        for _ in 0..100 {
            stream.execute(&["SELECT 1"]).await?;
            sleep(INTERVAL).await;
        }
        stream.execute(&["COMMIT"]).await
    };
    let (result, ..) = tokio::join!(run_long_read, run_transactions(), run_transactions(), drain);
    assert_eq!(result.unwrap_err().kind, ErrorKind::StreamExpired);
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 6);
}

/// The handover waits for a transaction that is queued behind others, and then for a slow store.
#[tokio::test(start_paused = true)]
async fn transaction_that_waits_out_a_long_handover_runs_on_the_successor() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    let (node, owner_id) = (cluster.get_node(witness), owner.to_string());
    let run_transaction = async |start_ms, duration_ms| {
        sleep(Duration::from_millis(start_ms)).await;
        let mut stream = Stream::new(node, &cluster.tenant);
        stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
        sleep(Duration::from_millis(duration_ms)).await;
        stream.execute(&[INSERT, "COMMIT"]).await.unwrap();
    };
    let drain = async {
        sleep(INTERVAL).await;
        node.servers.drain_node(&owner_id).await.unwrap();
    };
    let delay_store = async {
        sleep(Duration::from_secs(15)).await;
        for index in [owner, standby] {
            cluster.set_put_delay(index, Duration::from_millis(1500));
        }
    };
    tokio::join!(
        drain,
        delay_store,
        run_transaction(0, 4000),
        run_transaction(3900, 4000),
        run_transaction(4400, 4200),
        run_transaction(4500, 4800),
        run_transaction(4700, 0),
    );
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 5);
}

/// The read's call lasts 16 s and fails. By then the standby is a former owner too, and redirects it.
#[tokio::test(start_paused = true)]
async fn long_read_that_loses_its_owner_runs_on_the_successor() {
    let cluster = Cluster::start(6, Durability::Bucket).await;
    let group = cluster.get_group(0).await;
    let router = (0..6).find(|index| !group.contains(index)).unwrap();
    cluster.insert_rows(router, 1).await;
    let held_ids = &cluster.network.held_reply_ids;
    held_ids.send_replace([cluster.processes[router].address.clone()].into());
    let replace_owner = async {
        sleep(Duration::from_secs(16)).await;
        for index in &group[..2] {
            let (node, id) = (cluster.get_node(*index), index.to_string());
            node.servers.drain_node(&id).await.unwrap();
        }
        held_ids.send_replace([].into());
    };
    let (row_count, ()) = tokio::join!(cluster.count_rows(router), replace_owner);
    assert_eq!(row_count.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn transaction_that_begins_in_the_request_of_a_commit_gets_five_seconds() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    let (node, owner_id) = (cluster.get_node(witness), owner.to_string());
    let mut stream = Stream::new(node, &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let started_at = Instant::now();
    let run_transactions = async {
        for commit_count in 0..10 {
            sleep(40 * INTERVAL).await;
            if let Err(error) = stream.execute(&[INSERT, "COMMIT", "BEGIN IMMEDIATE"]).await {
                return (commit_count, error.kind);
            }
        }
        panic!("the transactions have prevented the handover");
    };
    let drain = async {
        node.servers.drain_node(&owner_id).await.unwrap();
        started_at.elapsed()
    };
    let (result, drain_duration) = tokio::join!(run_transactions, drain);
    assert_eq!(result, (2, ErrorKind::StreamExpired));
    assert_eq!(drain_duration.as_secs(), 9);
}

#[tokio::test(start_paused = true)]
async fn lost_request_of_a_transaction_has_an_unknown_outcome_only_if_it_may_commit() {
    for (statements, expected) in [
        (&["SELECT * FROM item"][..], ErrorKind::Unavailable),
        (&["COMMIT"], ErrorKind::OutcomeUnknown),
    ] {
        let cluster = Cluster::start(4, Durability::Bucket).await;
        let [owner, _, witness] = cluster.get_group(0).await;
        let mut stream = Stream::new(cluster.get_node(witness), &cluster.tenant);
        stream.execute(&["BEGIN IMMEDIATE", INSERT]).await.unwrap();
        cluster.crash_servers(&[owner]);
        (0..4).for_each(|index| cluster.set_store_delay(index, crate::crashes::STALL_DURATION));
        let error = stream.execute(statements).await.unwrap_err();
        assert_eq!(error.kind, expected, "{statements:?}: {error}");
    }
}

/// The cursor's write waits for a transaction that ends after the gate for new ones has closed.
#[tokio::test(start_paused = true)]
async fn cursor_that_has_committed_is_read_to_its_end_before_the_handover() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    let (node, owner_id) = (cluster.get_node(witness), owner.to_string());
    let mut stream = Stream::new(node, &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let commit = async {
        sleep(48 * INTERVAL).await;
        stream.execute(&["COMMIT"]).await.unwrap();
    };
    let read_cursor = async {
        let sql = "INSERT INTO item VALUES (1), (2), (3) RETURNING zeroblob(1000000)";
        let batch = serde_json::from_value(json!({"steps": [{"stmt": {"sql": sql}}]})).unwrap();
        let (mut baton, mut request) = (None, StreamRequest::SpoolBatch { batch });
        for chunk_count in 1.. {
            let requests = vec![std::mem::replace(&mut request, StreamRequest::ReadSpool)];
            let body = node.execute(
                &cluster.tenant,
                PipelineRequest { baton, requests },
                Access::ReadWrite,
            );
            let response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
            let chunk = response["results"][0]["response"].clone();
            if serde_json::from_value::<CursorChunk>(chunk)
                .unwrap()
                .is_last
            {
                return assert!(chunk_count > 1);
            }
            baton = response["baton"].as_str().map(str::to_owned);
            sleep(3 * INTERVAL).await;
        }
    };
    let wait_for_lock = async {
        sleep(10 * INTERVAL).await;
        read_cursor.await
    };
    let (drain, ..) = tokio::join!(node.servers.drain_node(&owner_id), commit, wait_for_lock);
    drain.unwrap();
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn tenant_that_opens_just_after_a_drain_does_not_choose_the_drained_server() {
    let directory = tempfile::tempdir().unwrap();
    let (_network, nodes) = crate::support::start_cluster(directory.path(), 5).await;
    sleep(Duration::from_secs(20)).await;
    nodes[0].servers.drain_node("4").await.unwrap();
    for index in 0..20 {
        let tenant = format!("t{index}").parse().unwrap();
        nodes[0].tenants.create_tenant(&tenant).await.unwrap();
        let write = crate::support::execute_sql(&nodes[0], &tenant, "CREATE TABLE t (a)");
        write.await.unwrap();
        let status = nodes[0].status.get_tenant_status(&tenant).await.unwrap();
        let members = [status.owner, status.standby, status.witness];
        assert!(!members.contains(&Some("4".to_owned())), "{members:?}");
    }
}
