//! How the members learn of a new server. Time is virtual.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::support::start_cluster;

/// The member's next listing is at least 3.75 s away, and would fail if it lost the store.
#[tokio::test(start_paused = true)]
async fn member_that_stalls_during_a_join_learns_of_it_when_the_stall_ends() {
    const STALL_DURATION: Duration = Duration::from_secs(2);
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let stall_end = Instant::now() + STALL_DURATION;
    network.stall_ends.lock().insert("0".to_owned(), stall_end);
    let new_node = network.start_node(directory.path(), "1", Default::default());
    let _new_node = new_node.await.unwrap();
    assert!(Instant::now() < stall_end, "the join waited for the member");
    sleep(STALL_DURATION).await;
    assert_eq!(nodes[0].servers.list_nodes().await.unwrap().len(), 2);
}
