//! Closing idle tenants, and opening them again. Time is virtual.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pagefill_cluster::TenantState;
use pagefill_format::{Durability, Position};
use tokio::time::{Instant, sleep};

use crate::{call_counts::CallCounts, crashes::Cluster, streams::Stream};

/// The default idle timeout of 5 minutes, and the checks that follow it.
const CLOSURE_TIME: Duration = Duration::from_secs(400);
const LEVELS: [Durability; 2] = [Durability::Bucket, Durability::Replicated];

async fn is_closed(cluster: &Cluster, index: usize) -> bool {
    cluster.get_status(index).await.state == TenantState::Closed
}

#[tokio::test(start_paused = true)]
async fn closed_tenant_costs_nothing_even_when_its_owner_is_lost() {
    for durability in LEVELS {
        let cluster = Cluster::start(4, durability).await;
        // The owner's follower task then runs while the final seal is in flight.
        (0..4).for_each(|index| cluster.set_put_delay(index, Duration::from_millis(50)));
        cluster.insert_rows(0, 3).await;
        let [owner, standby, witness] = cluster.get_group(0).await;
        sleep(CLOSURE_TIME).await;
        assert!(is_closed(&cluster, 0).await);

        cluster.network.messages.lock().clear();
        let (counts, guard) = CallCounts::start_counting();
        sleep(Duration::from_secs(30)).await;
        cluster.crash_servers(&[owner]);
        sleep(Duration::from_secs(30)).await;
        drop(guard);
        assert_eq!(*counts.0.lock(), Default::default());
        let messages = std::mem::take(&mut *cluster.network.messages.lock());
        let names_tenant = |bytes: &[u8]| bytes.windows(4).any(|window| window == b"\x03app");
        assert!(!messages.iter().any(|(_, bytes)| names_tenant(bytes)));

        cluster.insert_rows(witness, 1).await;
        assert_eq!(cluster.count_rows(witness).await.unwrap(), 4);
        let expected = standby.to_string();
        assert_eq!(cluster.get_status(witness).await.owner, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn reopening_write_finds_the_end_of_the_log_while_it_reads_the_manifest() {
    const STORE_DELAY: Duration = Duration::from_millis(100);
    for (durability, expected_count) in LEVELS.into_iter().zip([3, 2]) {
        let cluster = Cluster::start(3, durability).await;
        let [owner, ..] = cluster.get_group(0).await;
        sleep(CLOSURE_TIME).await;
        assert!(is_closed(&cluster, 0).await);
        (0..3).for_each(|index| cluster.set_store_delay(index, STORE_DELAY));
        let started_at = Instant::now();
        cluster.insert_rows(owner, 1).await;
        let round_trip_count = started_at.elapsed().as_millis() / STORE_DELAY.as_millis();
        assert_eq!(round_trip_count, expected_count, "{durability:?}");
    }
}

/// A restarted server has no route of the closed tenant. Three round trips are expected.
#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_401_reopening_write_takes_four_round_trips_after_a_restart() {
    const STORE_DELAY: Duration = Duration::from_millis(100);
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    sleep(CLOSURE_TIME).await;
    assert!(is_closed(&cluster, 0).await);
    cluster.crash_servers(&[0]);
    sleep(CLOSURE_TIME).await;
    cluster.start_server(0, None).await;
    cluster.set_store_delay(0, STORE_DELAY);
    let started_at = Instant::now();
    cluster.insert_rows(0, 1).await;
    let round_trip_count = started_at.elapsed().as_millis() / STORE_DELAY.as_millis();
    assert_eq!(round_trip_count, 4, "bug 401 has changed; require 3");
}

#[tokio::test(start_paused = true)]
async fn reopening_write_does_not_seal_the_slot_of_a_lost_record() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, ..] = cluster.get_group(0).await;
    sleep(CLOSURE_TIME).await;
    // The bucket gets a record two epochs after the release, as if the seal between them were lost.
    let bucket = &cluster.network.bucket;
    let objects: Vec<_> = bucket.list(None).try_collect().await.unwrap();
    let keys = objects.iter().map(|object| object.location.to_string());
    let release_key = keys.filter(|key| key.contains("/log/")).max().unwrap();
    let (prefix, name) = release_key.rsplit_once('/').unwrap();
    let later_position = (Position::parse(name).unwrap().get_next_epoch()).get_next_epoch();
    let (source, destination) = (
        release_key.as_str().into(),
        format!("{prefix}/{later_position}").into(),
    );
    bucket.copy(&source, &destination).await.unwrap();

    let result = cluster.execute(owner, "INSERT INTO item VALUES (1)").await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("is missing"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn closed_tenant_opens_on_its_files_through_a_new_server() {
    let mut cluster = Cluster::start(5, Durability::Bucket).await;
    let insert = "INSERT INTO item VALUES (randomblob(3000000))";
    cluster.execute(0, insert).await.unwrap();
    // The tenant leaves the server that ranks first for it.
    let [first_owner, owner, _] = cluster.get_group(0).await;
    cluster.crash_servers(&[first_owner]);
    cluster.insert_rows(owner, 1).await;
    cluster.start_server(first_owner, None).await;
    sleep(Duration::from_secs(100)).await;
    let [owner, ..] = cluster.get_group(owner).await;
    assert_ne!(owner, first_owner);
    // Past the expiry of other routes, and the deletion of unused files.
    sleep(Duration::from_secs(5000)).await;
    cluster.start_server(5, None).await;
    assert!(is_closed(&cluster, 5).await);

    let (counts, _guard) = CallCounts::start_counting();
    let response = cluster.execute(5, "SELECT sum(length(hex(body))) FROM item");
    assert!(response.await.unwrap().contains("6000002"));
    assert_eq!(counts.0.lock().get("Get layers"), None);
    assert!(
        counts.0.lock().contains_key("Get manifest"),
        "{:?}",
        counts.0
    );
    cluster.insert_rows(5, 1).await;
    assert_eq!(cluster.get_status(5).await.owner, Some(owner.to_string()));
}

#[tokio::test(start_paused = true)]
async fn large_or_active_tenant_stays_open() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let epoch = cluster.get_status(0).await.epoch;
    for _ in 0..3 {
        sleep(Duration::from_secs(280)).await;
        cluster.count_rows(0).await.unwrap();
    }
    let insert = "INSERT INTO item VALUES (randomblob(9000000))";
    cluster.execute(0, insert).await.unwrap();
    sleep(2 * CLOSURE_TIME).await;
    assert_eq!(cluster.get_status(0).await.epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn requests_during_a_closure_succeed() {
    for durability in LEVELS {
        let cluster = Cluster::start(3, durability).await;
        (0..3).for_each(|index| cluster.set_store_delay(index, Duration::from_millis(50)));
        // The closure takes a few store round trips from its first request.
        for (index, delay_ms) in (0..400).step_by(40).enumerate() {
            sleep(Duration::from_secs(290)).await;
            let (counts, guard) = CallCounts::start_counting();
            while !counts.0.lock().keys().any(|call| call.ends_with(" log")) {
                sleep(Duration::from_millis(10)).await;
            }
            drop(guard);
            sleep(Duration::from_millis(delay_ms)).await;
            let mut stream = Stream::new(cluster.get_node(index % 3), &cluster.tenant);
            let write = async {
                stream
                    .execute(&["BEGIN", "INSERT INTO item VALUES (1)"])
                    .await?;
                sleep(Duration::from_secs(1)).await;
                stream.execute(&["COMMIT"]).await
            };
            let (row_count, result) = tokio::join!(cluster.count_rows(1), write);
            assert_eq!(row_count.unwrap(), index as u64);
            result.unwrap();
        }
        assert_eq!(cluster.count_rows(2).await.unwrap(), 10);
    }
}
