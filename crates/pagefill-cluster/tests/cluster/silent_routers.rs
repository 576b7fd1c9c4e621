//! Nobody waits long for a router or a client that has fallen silent. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{Baton, CopyKind, ErrorKind};
use pagefill_format::Durability;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::{Cluster, SETTLING_TIME},
    keyed::KeyedRequest,
    streams::Stream,
};

const INSERT: &str = "INSERT INTO item VALUES (1)";
const MILLISECOND: Duration = Duration::from_millis(1);
const MAX_WAIT: Duration = Duration::from_millis(130);

/// Returns a cluster, its tenant's owner, and a server outside the group.
async fn start_cluster() -> (Cluster, usize, usize) {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let group = cluster.get_group(0).await;
    let router = (0..4).find(|index| !group.contains(index)).unwrap();
    assert_eq!(cluster.count_rows(router).await.unwrap(), 0);
    (cluster, group[0], router)
}

fn open_stream(cluster: &Cluster, index: usize) -> Stream<'_> {
    Stream::new(cluster.get_node(index), &cluster.tenant)
}

/// Delays every call to and from the server until `duration` has passed.
fn stall_server(cluster: &Cluster, index: usize, duration: Duration) {
    let address = cluster.processes[index].address.clone();
    (cluster.network.stall_ends.lock()).insert(address, Instant::now() + duration);
}

#[tokio::test(start_paused = true)]
async fn read_revokes_a_queued_write_and_a_live_router_still_applies_it_once() {
    for is_crashed in [true, false] {
        let (cluster, owner, router) = start_cluster().await;
        let mut holder = open_stream(&cluster, owner);
        holder.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
        let write = timeout(SETTLING_TIME, cluster.execute(router, INSERT));
        let read = async {
            sleep(100 * MILLISECOND).await;
            match is_crashed {
                true => cluster.crash_servers(&[router]),
                false => stall_server(&cluster, router, 300 * MILLISECOND),
            }
            // Only the first read waits for the router.
            for limit in [MAX_WAIT, MILLISECOND] {
                let read = timeout(limit, cluster.count_rows(owner));
                assert_eq!(read.await.unwrap().unwrap(), 0);
            }
            holder.execute(&["COMMIT"]).await.unwrap();
        };
        let (result, ()) = tokio::join!(write, read);
        assert_eq!(matches!(result, Ok(Ok(_))), !is_crashed);
        assert_eq!(
            cluster.count_rows(owner).await.unwrap(),
            u64::from(!is_crashed)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn idle_transaction_of_a_silent_router_loses_the_write_lock_only_to_a_writer() {
    for has_writer in [true, false] {
        let (cluster, owner, router) = start_cluster().await;
        let mut stream = open_stream(&cluster, router);
        stream.execute(&["BEGIN", INSERT]).await.unwrap();
        stall_server(&cluster, router, 1000 * MILLISECOND);
        if has_writer {
            (timeout(MAX_WAIT, cluster.insert_rows(owner, 1)).await).unwrap();
        }
        sleep(1100 * MILLISECOND).await;
        let result = stream.execute(&["COMMIT"]).await;
        let expected = has_writer.then_some(ErrorKind::StreamExpired);
        assert_eq!(result.err().map(|error| error.kind), expected);
        assert_eq!(cluster.count_rows(owner).await.unwrap(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn queued_transactions_of_a_dead_router_do_not_take_the_write_lock_in_turn() {
    let (cluster, owner, router) = start_cluster().await;
    let begin = async || {
        open_stream(&cluster, router)
            .execute(&["BEGIN IMMEDIATE"])
            .await
    };
    let write = async {
        sleep(100 * MILLISECOND).await;
        cluster.crash_servers(&[router]);
        (timeout(MAX_WAIT, cluster.insert_rows(owner, 1)).await).unwrap();
    };
    _ = tokio::join!(
        timeout(SETTLING_TIME, join_all((0..10).map(|_| begin()))),
        write
    );
}

#[tokio::test(start_paused = true)]
async fn commit_whose_router_falls_silent_releases_the_write_lock() {
    let (cluster, owner, router) = start_cluster().await;
    let mut stream = open_stream(&cluster, router);
    stream.execute(&["BEGIN", INSERT]).await.unwrap();
    // The COMMIT arrives, and the router dies before the owner's ping does.
    *cluster.network.control_delay.lock() = 2 * MILLISECOND;
    let write = async {
        sleep(MILLISECOND).await;
        cluster.crash_servers(&[router]);
        let address = cluster.processes[router].address.clone();
        cluster.network.nodes.lock().remove(&address);
        (timeout(MAX_WAIT, cluster.insert_rows(owner, 1)).await).unwrap();
    };
    _ = tokio::join!(timeout(SETTLING_TIME, stream.execute(&["COMMIT"])), write);
}

#[tokio::test(start_paused = true)]
async fn slow_client_of_a_live_router_keeps_the_write_lock() {
    let (cluster, owner, router) = start_cluster().await;
    let mut stream = open_stream(&cluster, router);
    stream.execute(&["BEGIN", INSERT]).await.unwrap();
    let commit = async {
        sleep(3000 * MILLISECOND).await;
        stream.execute(&["COMMIT"]).await.unwrap();
    };
    tokio::join!(commit, cluster.insert_rows(owner, 1));
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn transaction_keeps_the_write_lock_until_its_heartbeats_stop() {
    let (cluster, owner, router) = start_cluster().await;
    let mut begin =
        KeyedRequest::new_timed(&cluster, owner, "BEGIN IMMEDIATE").in_stream(&Value::Null);
    begin.heartbeat_timeout = Some(100 * MILLISECOND);
    let response = begin.send(&cluster, owner, CopyKind::First).await.unwrap();
    let baton = Baton::decode(response["baton"].as_str().unwrap()).unwrap();
    let send_heartbeats = async {
        for _ in 0..30 {
            sleep(30 * MILLISECOND).await;
            (cluster
                .get_node(router)
                .send_heartbeat(&cluster.tenant, baton, false))
            .await
            .unwrap();
        }
        Instant::now()
    };
    let write = async {
        cluster.insert_rows(owner, 1).await;
        Instant::now()
    };
    let (stopped_at, written_at) = tokio::join!(send_heartbeats, write);
    let wait = written_at - stopped_at;
    assert!((100 * MILLISECOND..MAX_WAIT).contains(&wait), "{wait:?}");
    for index in [owner, router] {
        let result = cluster
            .get_node(index)
            .send_heartbeat(&cluster.tenant, baton, false)
            .await;
        assert_eq!(
            result.unwrap_err().kind,
            pagefill_cluster::ErrorKind::StreamExpired
        );
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_is_not_idle_while_its_response_arrives() {
    let (cluster, owner, router) = start_cluster().await;
    // The idle timeout is 5 s, and the transaction timeout 5 minutes.
    for (second_count, is_receiving, expected) in
        [(20, true, true), (20, false, false), (320, true, false)]
    {
        let begin = KeyedRequest::new_timed(&cluster, owner, "BEGIN IMMEDIATE");
        let mut begin = begin.in_stream(&Value::Null);
        begin.heartbeat_timeout = Some(600 * MILLISECOND);
        let response = begin.send(&cluster, owner, CopyKind::First).await.unwrap();
        let baton = Baton::decode(response["baton"].as_str().unwrap()).unwrap();
        for _ in 0..second_count {
            sleep(1000 * MILLISECOND).await;
            _ = (cluster
                .get_node(router)
                .send_heartbeat(&cluster.tenant, baton, is_receiving))
            .await;
        }
        let commit = KeyedRequest::new_timed(&cluster, owner, "COMMIT").in_stream(&response);
        let result = commit.send(&cluster, owner, CopyKind::First).await;
        assert_eq!(
            result.is_ok(),
            expected,
            "{second_count} s, {is_receiving}: {result:?}"
        );
    }
}
