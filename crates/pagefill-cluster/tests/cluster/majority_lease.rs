//! The loss of two members of a group, and the majority lease that bounds its cost. Time is virtual.

use std::time::Duration;

use pagefill_format::Durability;
use pagefill_protocol::BUCKET_LEASE;
use pagefill_store::{Priority, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::crashes::{Cluster, SETTLING_TIME};

const SERVER_COUNT: usize = 6;
const STORE_LATENCY: Duration = Duration::from_millis(55);
const LEVELS: [Durability; 2] = [Durability::Bucket, Durability::Replicated];
/// Indexes into a group: the owner, the standby and the witness.
const ROLE_PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

/// Gives the store its latency. Returns the members of `roles`, and a server outside the group.
async fn select_members(cluster: &Cluster, roles: [usize; 2]) -> ([usize; 2], usize) {
    (0..SERVER_COUNT).for_each(|index| cluster.set_store_delay(index, STORE_LATENCY));
    let group = cluster.get_group(0).await;
    let router = (0..SERVER_COUNT).find(|index| !group.contains(index));
    cluster.insert_rows(router.unwrap(), 1).await;
    sleep(Duration::from_millis(100)).await;
    (roles.map(|role| group[role]), router.unwrap())
}

async fn measure_duration(future: impl Future) -> Duration {
    let started_at = Instant::now();
    future.await;
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn request_waits_less_than_a_bucket_lease_for_any_two_members() {
    for (durability, roles) in LEVELS
        .into_iter()
        .flat_map(|level| ROLE_PAIRS.map(|roles| (level, roles)))
    {
        for (sql, limit_ms) in [
            ("SELECT * FROM item", 400),
            ("INSERT INTO item VALUES (1)", 800),
        ] {
            let cluster = Cluster::start(SERVER_COUNT, durability).await;
            let (members, router) = select_members(&cluster, roles).await;
            cluster.crash_servers(&members);
            let duration = measure_duration(async { cluster.execute(router, sql).await.unwrap() });
            let duration = duration.await;
            assert!(
                duration.as_millis() < limit_ms,
                "{durability:?}, roles {roles:?}, {sql}: {duration:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn owner_notices_at_once_that_both_peers_refuse_connections() {
    // The periodic checks of a group have any phase.
    for delay_ms in [0, 200, 400] {
        let cluster = Cluster::start(SERVER_COUNT, Durability::Bucket).await;
        let (peers, router) = select_members(&cluster, [1, 2]).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.crash_servers(&peers);
        for peer in peers {
            (cluster.network.nodes.lock()).remove(&cluster.processes[peer].address);
        }
        let duration = measure_duration(cluster.insert_rows(router, 1)).await;
        assert!(duration.as_millis() < 800, "{delay_ms} ms: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_members_that_reach_only_each_other_and_the_store_answer_no_stale_read() {
    for (durability, roles) in LEVELS
        .into_iter()
        .flat_map(|level| ROLE_PAIRS.map(|roles| (level, roles)))
    {
        let cluster = Cluster::start(SERVER_COUNT, durability).await;
        let (members, router) = select_members(&cluster, roles).await;
        for member in members {
            // They learn of no revocation, and their bucket leases outlast the write.
            let store = cluster.network.stores.lock()[&cluster.processes[member].address].clone();
            store.config_mut(|config| config.wait_list_per_call = BUCKET_LEASE);
            for other in (0..SERVER_COUNT).filter(|index| !members.contains(index)) {
                let link = [member, other].map(|index| cluster.processes[index].address.clone());
                cluster.network.cut_links.lock().insert(link.into());
            }
        }
        cluster.insert_rows(router, 1).await;
        let count_rows = |member| timeout(SETTLING_TIME, cluster.count_rows(member));
        let results = tokio::join!(count_rows(members[0]), count_rows(members[1]));
        for result in [results.0, results.1] {
            assert!(
                !matches!(result, Ok(Ok(1))),
                "{durability:?}, roles {roles:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lapsed_majority_leases_neither_move_nor_slow_a_healthy_group() {
    for durability in LEVELS {
        let cluster = Cluster::start(SERVER_COUNT, durability).await;
        let before = cluster.get_status(0).await;
        for store in cluster.network.stores.lock().values() {
            store.config_mut(|config| config.wait_get_per_call = Duration::from_millis(600));
        }
        let [owner, ..] = cluster.get_group(0).await;
        for _ in 0..50 {
            sleep(Duration::from_millis(100)).await;
            let duration = measure_duration(async { cluster.count_rows(owner).await.unwrap() });
            assert!(duration.await < STORE_LATENCY, "{durability:?}");
        }
        let after = cluster.get_status(0).await;
        assert_eq!((after.owner, after.epoch), (before.owner, before.epoch));
    }
}

#[tokio::test(start_paused = true)]
async fn majority_leases_do_not_lapse_while_the_store_takes_over_half_their_duration() {
    const GET_LATENCY: Duration = Duration::from_millis(240);
    let cluster = Cluster::start(SERVER_COUNT, Durability::Bucket).await;
    let ([_, witness], router) = select_members(&cluster, [0, 2]).await;
    for store in cluster.network.stores.lock().values() {
        store.config_mut(|config| config.wait_get_per_call = GET_LATENCY);
    }
    sleep(SETTLING_TIME).await;
    cluster.crash_servers(&[witness]);
    // Until the witness is replaced, each read needs the leases of the other two.
    for _ in 0..25 {
        let duration = measure_duration(async { cluster.count_rows(router).await.unwrap() }).await;
        assert!(duration < STORE_LATENCY, "{duration:?}");
        sleep(Duration::from_millis(40)).await;
    }
}

async fn list_token_keys(store: &Store) -> Vec<String> {
    let mut keys = Vec::new();
    for prefix_index in 0..16 {
        let entries = store
            .list(&format!("leases-{prefix_index:x}/"), Priority::Commit)
            .await;
        keys.extend(entries.unwrap().into_iter().map(|entry| entry.key));
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn token_has_16_bytes_and_is_empty_once_suspended() {
    let cluster = Cluster::start(SERVER_COUNT, Durability::Bucket).await;
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let (members, router) = select_members(&cluster, [0, 1]).await;
    cluster.crash_servers(&members);
    cluster.insert_rows(router, 1).await;
    let mut byte_counts = Vec::new();
    for key in list_token_keys(&store).await {
        let object = store.get(&key, Priority::Commit).await.unwrap().unwrap();
        byte_counts.push(object.bytes.len());
    }
    byte_counts.sort_unstable();
    assert_eq!(byte_counts, [0, 0, 16, 16, 16, 16]);
}

#[tokio::test(start_paused = true)]
async fn suspended_members_regain_their_majority_leases() {
    let cluster = Cluster::start(SERVER_COUNT, Durability::Bucket).await;
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let keys = list_token_keys(&store).await;
    assert_eq!(keys.len(), SERVER_COUNT);
    for key in keys {
        store
            .put(&key, Default::default(), Priority::Commit)
            .await
            .unwrap();
    }
    sleep(SETTLING_TIME).await;
    let ([owner, _], router) = select_members(&cluster, [0, 1]).await;
    cluster.crash_servers(&[owner]);
    // The standby and the witness confirm it, which needs both leases.
    let duration = measure_duration(async { cluster.count_rows(router).await.unwrap() }).await;
    assert!(duration < STORE_LATENCY, "{duration:?}");
}
