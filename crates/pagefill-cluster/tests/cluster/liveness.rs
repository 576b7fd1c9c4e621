//! A server that is busy does not look dead. Time is virtual.

use std::time::Duration;

use pagefill_format::Durability;
use tokio::time::{advance, sleep};

use crate::crashes::{Cluster, SETTLING_TIME};

#[test]
fn servers_answer_pings_while_their_sweeps_wait_for_a_thread() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let builder = builder.enable_time().start_paused(true);
    let runtime = builder.max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let cluster = Cluster::start(4, Durability::Bucket).await;
        let expected = cluster.get_status(0).await;
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let blocked_task = tokio::task::spawn_blocking(move || receiver.recv());
        // The clock does not advance by itself while a blocking task runs.
        for _ in 0..90_000 {
            advance(Duration::from_millis(1)).await;
        }
        drop(sender);
        blocked_task.await.unwrap().unwrap_err();
        sleep(SETTLING_TIME).await;
        let actual = cluster.get_status(0).await;
        assert_eq!(
            (actual.owner, actual.epoch),
            (expected.owner, expected.epoch)
        );
    });
}
