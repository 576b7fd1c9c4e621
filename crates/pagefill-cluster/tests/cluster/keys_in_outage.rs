//! Requests with an application's key, to a `replicated` tenant in a store outage. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{
    CopyKind::{First, Repeat},
    ErrorKind, Operation,
};
use pagefill_format::Durability;
use serde_json::Value;
use tokio::time::sleep;

use crate::{
    crashes::{Cluster, SETTLING_TIME},
    keyed::KeyedRequest,
};

const INSERT: &str = "INSERT INTO item VALUES (1)";

/// Ships more commits than the log state has idempotency records.
async fn ship_many_commits(cluster: &Cluster) {
    join_all((0..16).map(|_| cluster.insert_rows(0, 130))).await;
    sleep(SETTLING_TIME).await;
}

/// Sends a request with a new key in a store outage that follows a failover.
/// Unless `are_archives_loaded`, the outage has already stalled the successor's listing of them.
async fn send_new_key(are_archives_loaded: bool) -> Result<Value, ErrorKind> {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    ship_many_commits(&cluster).await;
    if !are_archives_loaded {
        cluster.stall_listings(standby);
    }
    cluster.crash_servers(&[owner]);
    cluster.insert_rows(standby, 1).await;
    sleep(Duration::from_secs(1)).await;
    cluster.stop_store().await;
    cluster.insert_rows(standby, 1).await;
    let request = KeyedRequest::new_opaque(INSERT);
    request.send(&cluster, standby, First).await
}

#[tokio::test(start_paused = true)]
async fn new_key_needs_no_store_one_second_after_a_failover() {
    send_new_key(true).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_399_new_key_fails_directly_after_a_failover() {
    let result = send_new_key(false).await;
    let error_kind = result.expect_err("bug 399 is fixed; make this test require success");
    assert_eq!(error_kind, ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_399_repetition_fails_if_its_response_has_left_memory() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    // Only the second exceeds the old responses that a tenant keeps in memory.
    let [small_request, large_request] = [10, 200_000].map(|length| {
        KeyedRequest::new_opaque(&format!("{INSERT} RETURNING hex(randomblob({length}))"))
    });
    large_request.send(&cluster, 0, First).await.unwrap();
    let expected = small_request.send(&cluster, 0, First).await.unwrap();
    ship_many_commits(&cluster).await;
    let tenants = &cluster.get_node(0).tenants;
    let compaction = tenants.run_operation(&cluster.tenant, Operation::Compact);
    compaction.await.unwrap();
    sleep(3 * SETTLING_TIME).await;
    cluster.insert_rows(0, 1).await;
    sleep(3 * SETTLING_TIME).await;
    cluster.stop_store().await;
    assert_eq!(small_request.send(&cluster, 0, Repeat).await, Ok(expected));
    let result = large_request.send(&cluster, 0, Repeat).await.map(drop);
    let error_kind = result.expect_err("bug 399 is fixed; make this test require success");
    assert_eq!(error_kind, ErrorKind::OutcomeUnknown);
}
