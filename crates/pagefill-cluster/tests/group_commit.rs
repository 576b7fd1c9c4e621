//! The pacing of a busy tenant's entries. Time is virtual.

#[path = "support/crashes.rs"]
#[allow(dead_code, reason = "no server crashes here")]
mod crashes;
#[path = "support/streams.rs"]
mod streams;
mod support;

use std::time::Duration;

use crashes::Cluster;
use pagefill_cluster::Operation;
use pagefill_format::{Durability, TenantName};
use streams::Stream;
use support::{execute_sql, start_cluster};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

const PUT_LATENCY: Duration = Duration::from_millis(50);
const COMMIT_COUNT: u64 = 300;

/// Commits once a millisecond while the witness is silent. Returns each commit's latency, ascending.
async fn measure_latencies(durability: Durability) -> Vec<Duration> {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let tenant: TenantName = "app".parse().unwrap();
    nodes[0].create_tenant(&tenant).await.unwrap();
    let create_table = execute_sql(&nodes[0], &tenant, "CREATE TABLE item (value)");
    create_table.await.unwrap();
    let set_level = nodes[0].run_operation(&tenant, Operation::SetDurability(durability));
    set_level.await.unwrap();
    sleep(Duration::from_secs(5)).await;
    let status = nodes[0].get_tenant_status(&tenant).await.unwrap();
    assert_eq!(status.is_replicating, durability == Durability::Replicated);
    let owner_id = status.owner.unwrap();
    network.stores.lock()[&owner_id].config_mut(|config| config.wait_put_per_call = PUT_LATENCY);
    network.silent_ids.lock().insert(status.witness.unwrap());

    let mut commits = JoinSet::new();
    for _ in 0..COMMIT_COUNT {
        let (owner, tenant) = (
            nodes[owner_id.parse::<usize>().unwrap()].clone(),
            tenant.clone(),
        );
        commits.spawn(async move {
            let started_at = Instant::now();
            let response = execute_sql(&owner, &tenant, "INSERT INTO item VALUES (1)").await;
            assert!(response.unwrap().contains(r#""affected_row_count":1"#));
            started_at.elapsed()
        });
        sleep(Duration::from_millis(1)).await;
    }
    let mut latencies = commits.join_all().await;
    latencies.sort();
    latencies
}

/// Without pacing, the first 12 commits would take every record in flight, and the next would wait for them.
#[tokio::test(start_paused = true)]
async fn replicated_tenant_that_lacks_a_peer_commits_as_fast_as_a_bucket_tenant() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let latencies = measure_latencies(durability).await;
        let percentile_80 = latencies[latencies.len() * 4 / 5];
        let expected = PUT_LATENCY..=PUT_LATENCY + Duration::from_millis(10);
        assert!(
            expected.contains(&percentile_80),
            "{durability:?}: {latencies:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn page_that_one_entry_changes_many_times_counts_once_toward_the_lag() {
    let cluster = Cluster::start(3, Durability::Replicated).await;
    let [owner, ..] = cluster.get_group(0).await;
    cluster.insert_rows(owner, 1).await;
    cluster.set_put_delay(owner, Duration::from_secs(5));
    // These commits write over 8 MB of page versions, of which the record holds only the last.
    let updates = ["UPDATE item SET body = body + 1"; 2000];
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    let started_at = Instant::now();
    stream.execute(&updates).await.unwrap();
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(1), "{duration:?}");
}
