//! Shutdowns without the store or without peers. Time is virtual.

use std::time::Duration;

use pagefill_cluster::ErrorKind;
use pagefill_format::Durability;
use tokio::time::Instant;

use crate::crashes::{Cluster, STALL_DURATION};

const OUTAGE_TIMEOUT: Duration = Duration::from_secs(45);

#[tokio::test(start_paused = true)]
async fn shutdown_gives_up_on_a_stalled_store_after_nine_seconds() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    (0..4).for_each(|index| cluster.set_store_delay(index, STALL_DURATION));
    let started_at = Instant::now();
    let shut_down = (cluster.get_node(owner)).shut_down_with(OUTAGE_TIMEOUT, async {});
    shut_down.await;
    assert_eq!(started_at.elapsed().as_secs(), 9);
}

#[tokio::test(start_paused = true)]
async fn replicated_owner_waits_for_a_stalled_store_until_the_timeout_and_loses_no_write() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    (0..4).for_each(|index| cluster.set_store_delay(index, STALL_DURATION));
    cluster.insert_rows(owner, 3).await;
    let started_at = Instant::now();
    let shut_down = (cluster.get_node(owner)).shut_down_with(OUTAGE_TIMEOUT, async {});
    shut_down.await;
    assert_eq!(started_at.elapsed().as_secs(), OUTAGE_TIMEOUT.as_secs());
    cluster.crash_servers(&[owner]);
    (0..4).for_each(|index| cluster.set_store_delay(index, Duration::ZERO));
    while cluster.count_rows(standby).await.is_err() {}
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn request_that_no_server_takes_delays_an_exit_by_three_seconds() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.get_node(0).shut_down().await;
    let started_at = Instant::now();
    let result = cluster.execute(0, "INSERT INTO item VALUES (1)").await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(started_at.elapsed().as_secs(), 3);
}
