//! Results that hold only if no other process stalls. The black-box tests of the same faults
//! cannot require them on a busy machine. Time is virtual.

use std::{pin::pin, time::Duration};

use pagefill_format::Durability;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    crashes::{Cluster, SETTLING_TIME, STALL_DURATION},
    streams::Stream,
};

const INSERT: &str = "INSERT INTO item VALUES (1)";
const SECOND: Duration = Duration::from_secs(1);
/// Longer than a commit may take before its owner refuses new writes.
const COMMIT_STALL: Duration = Duration::from_secs(9);

/// Sends a write to `owner`, whose upload takes `COMMIT_STALL`, and runs `interlude`. A second
/// write arrives 900 ms before the end of the stall. Both must succeed.
async fn write_behind_stall(cluster: &Cluster, owner: usize, interlude: impl Future) {
    let stall_end = Instant::now() + COMMIT_STALL;
    let stall_store = async {
        while Instant::now() < stall_end {
            cluster.set_store_delay(owner, stall_end - Instant::now());
            sleep(SECOND / 100).await;
        }
        cluster.set_store_delay(owner, Duration::ZERO);
    };
    let write_first = async {
        cluster.insert_rows(owner, 1).await;
        assert!(Instant::now() >= stall_end, "the first write did not stall");
    };
    let write_second = async {
        interlude.await;
        sleep_until(stall_end - SECOND * 9 / 10).await;
        assert!(
            Instant::now() < stall_end,
            "the interlude outlasted the stall"
        );
        cluster.insert_rows(owner, 1).await;
    };
    tokio::join!(biased; stall_store, write_first, write_second);
}

#[tokio::test(start_paused = true)]
async fn write_succeeds_if_the_stall_ends_within_a_second() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let require_refusal = async {
        sleep(6 * SECOND).await;
        let error = cluster.execute(0, INSERT).await.unwrap_err();
        assert!(error.message.contains("the write was refused"), "{error}");
    };
    write_behind_stall(&cluster, 0, require_refusal).await;
    assert_eq!(cluster.count_rows(0).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn write_behind_a_deposed_owners_stall_reaches_the_successor() {
    let cluster = Cluster::start(2, Durability::Bucket).await;
    let owner: usize = cluster.get_status(0).await.owner.unwrap().parse().unwrap();
    let address = cluster.processes[owner].address.clone();
    (cluster.network.stall_ends.lock()).insert(address, Instant::now() + COMMIT_STALL);
    let take_over = async {
        sleep(SECOND).await;
        cluster.insert_rows(1 - owner, 1).await;
    };
    write_behind_stall(&cluster, owner, take_over).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn lost_reply_keeps_the_epoch_and_open_transactions() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let group @ [owner, ..] = cluster.get_group(0).await;
    let router = (0..4).find(|index| !group.contains(index)).unwrap();
    let epoch = cluster.get_status(router).await.epoch;
    cluster.insert_rows(router, 1).await;
    let held_ids = &cluster.network.held_reply_ids;
    held_ids.send_replace([cluster.processes[router].address.clone()].into());
    let mut write = pin!(cluster.insert_rows(router, 1));
    timeout(SECOND, &mut write).await.unwrap_err();
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 2);
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    stream
        .execute(&["BEGIN", "SELECT * FROM item"])
        .await
        .unwrap();
    held_ids.send_replace([].into());
    write.await;
    stream.execute(&["COMMIT"]).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 2);
    assert_eq!(cluster.get_status(owner).await.epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn hot_read_after_a_failure_needs_no_store_request() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        for refuses_connections in [false, true] {
            let cluster = Cluster::start(3, durability).await;
            let [owner, _, witness] = cluster.get_group(0).await;
            cluster.insert_rows(witness, 1).await;
            assert_eq!(cluster.count_rows(witness).await.unwrap(), 1);
            sleep(SECOND / 2).await;
            (0..3).for_each(|index| cluster.set_store_delay(index, STALL_DURATION));
            cluster.crash_servers(&[owner]);
            if refuses_connections {
                (cluster.network.nodes.lock()).remove(&cluster.processes[owner].address);
            }
            let result = timeout(SECOND / 5, cluster.count_rows(witness)).await;
            assert!(
                matches!(result, Ok(Ok(1))),
                "{durability:?}, refuses_connections {refuses_connections}: {result:?}"
            );
        }
    }
}

/// Crashes the owner in a store outage, and reads while the witness's vote takes `vote_delay`.
async fn read_with_late_vote(vote_delay: Duration) -> Option<u64> {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    cluster.insert_rows(witness, 1).await;
    assert_eq!(cluster.count_rows(witness).await.unwrap(), 1);
    sleep(SECOND / 2).await;
    (0..3).for_each(|index| cluster.set_store_delay(index, STALL_DURATION));
    cluster.crash_servers(&[owner]);
    let link = [witness, standby].map(|index| cluster.processes[index].address.clone());
    (cluster.network.reply_delays.lock()).insert(link, vote_delay);
    let result = timeout(2 * SECOND, cluster.count_rows(standby)).await;
    result.ok().map(Result::unwrap)
}

#[tokio::test(start_paused = true)]
async fn expected_failure_hot_read_waits_for_the_store_after_a_late_vote() {
    assert_eq!(read_with_late_vote(SECOND / 20).await, Some(1));
    // The standby revokes a witness that does not promise within 100 ms.
    let row_count = read_with_late_vote(SECOND / 5).await;
    assert_eq!(row_count, None, "make this test require the answer");
}
