//! The store calls of reads that wait for the end of the log. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_format::Durability;
use tokio::time::sleep;

use crate::{call_counts::CallCounts, crashes::Cluster};

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_slow_store_share_their_probes() {
    let (counts, _subscriber) = CallCounts::start_counting();
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    // The owner gets no votes, and no successor's seal arrives.
    cluster.crash_servers(&[standby, witness]);
    cluster.set_store_delay(owner, Duration::from_millis(500));
    counts.0.lock().clear();
    let read = async |index| {
        sleep(index * Duration::from_millis(10)).await;
        assert_eq!(cluster.count_rows(owner).await.unwrap(), 0);
    };
    join_all((0..200).map(read)).await;
    let counts = counts.0.lock();
    assert!((1..=20).contains(&counts["Get log"]), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_make_no_probes_while_all_votes_are_slow() {
    let (counts, _subscriber) = CallCounts::start_counting();
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    for peer in [standby, witness] {
        let ids = [peer, owner].map(|index| cluster.processes[index].address.clone());
        (cluster.network.reply_delays.lock()).insert(ids, Duration::from_millis(40));
    }
    let send_reads = async || {
        for _ in 0..20 {
            assert_eq!(cluster.count_rows(owner).await.unwrap(), 0);
            sleep(Duration::from_millis(100)).await;
        }
    };
    send_reads().await;
    counts.0.lock().clear();
    send_reads().await;
    assert_eq!(counts.0.lock().get("Get log"), None);
}
