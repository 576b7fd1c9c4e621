//! The store calls of tenants that write once a second, in virtual time and on a store without latency.

use std::{collections::BTreeMap, time::Duration};

use pagefill_cluster::Operation;
use pagefill_format::{Durability, TenantName};
use pagefill_storage::{RestoreTarget, fork_tenant, list_deleted_tenants};
use pagefill_store::Store;
use tokio::time::{interval, sleep};

use crate::{
    call_counts::CallCounts,
    support::{execute_sql, start_cluster},
};

/// Updates one row and three indexes each second in a table of `row_count` rows of about 450 bytes.
/// Returns the calls of `commit_count` commits that follow a tenth as many.
async fn count_calls(
    durability: Durability,
    row_count: u64,
    commit_count: u64,
) -> BTreeMap<String, u64> {
    let (counts, _subscriber) = CallCounts::start_counting();
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 3).await;
    let (node, tenant): (_, TenantName) = (&nodes[0], "app".parse().unwrap());
    node.tenants.create_tenant(&tenant).await.unwrap();
    let execute = async |sql: &str| {
        let response = execute_sql(node, &tenant, sql).await.unwrap();
        assert!(!response.contains("error"), "{sql}: {response}");
    };
    for sql in [
        "CREATE TABLE item (id INTEGER PRIMARY KEY, customer, amount, updated_at, body)",
        &format!(
            "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count}) \
             INSERT INTO item SELECT id, id * 7919 % 10007, id * 104729 % 100003, id, hex(randomblob(190)) FROM ids"
        ),
        "CREATE INDEX by_customer ON item (customer, updated_at)",
        "CREATE INDEX by_amount ON item (amount)",
        "CREATE INDEX by_time ON item (updated_at)",
    ] {
        execute(sql).await;
    }
    for operation in [Operation::Snapshot, Operation::SetDurability(durability)] {
        node.tenants
            .run_operation(&tenant, operation)
            .await
            .unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    let (mut ticks, mut random) = (
        interval(Duration::from_secs(1)),
        fastrand::Rng::with_seed(1),
    );
    for index in 0..commit_count / 10 + commit_count {
        if index == commit_count / 10 {
            counts.0.lock().clear();
        }
        ticks.tick().await;
        network.messages.lock().clear();
        let (id, amount) = (random.u64(1..=row_count), random.u64(..100_003));
        let time = row_count + index;
        execute(&format!(
            "UPDATE item SET amount = {amount}, updated_at = {time} WHERE id = {id}"
        ))
        .await;
    }
    std::mem::take(&mut counts.0.lock())
}

#[tokio::test(start_paused = true)]
async fn compaction_adds_few_calls_to_those_of_shipping() {
    let mut counts = count_calls(Durability::Replicated, 20_000, 1200).await;
    assert_eq!(counts.remove("Put log"), Some(120), "{counts:?}");
    let sum_calls = |method| -> u64 {
        let counts = counts.iter().filter(|(name, _)| name.starts_with(method));
        counts.map(|(_, count)| count).sum()
    };
    // Five compactions of the tail, and one or two snapshots.
    assert!((12..=16).contains(&sum_calls("Put")), "{counts:?}");
    assert!(sum_calls("Get") <= 30, "{counts:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "prints the calls of 5 hours for journal/store-bill.md, and takes minutes"]
async fn print_calls_of_five_hours() {
    for (durability, row_count) in [
        (Durability::Replicated, 40_000),
        (Durability::Replicated, 400_000),
        (Durability::Bucket, 400_000),
    ] {
        let counts = count_calls(durability, row_count, 18_000).await;
        println!("{durability:?}, {row_count} rows, 18,000 commits: {counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_source_of_a_fork_is_swept_rarely_until_the_fork_is_deleted() {
    let (counts, _subscriber) = CallCounts::start_counting();
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let store = Store::from_object_store(network.bucket.clone(), Default::default());
    let [source, fork] = ["app", "fork"].map(|name| name.parse::<TenantName>().unwrap());
    let node = &nodes[0];
    node.settings.set_retention(Duration::ZERO).await.unwrap();
    node.tenants.create_tenant(&source).await.unwrap();
    fork_tenant(&store, &source, &fork, RestoreTarget::Latest)
        .await
        .unwrap();
    node.tenants.delete_tenant(&source).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    counts.0.lock().clear();
    sleep(Duration::from_secs(600)).await;
    // One for each sweep, of which the shortest interval would give about 60.
    let listing_count = counts.0.lock()["List layers"];
    assert!(listing_count <= 2, "{:?}", counts.0.lock());

    assert_eq!(list_deleted_tenants(&store).await.unwrap(), [source]);
    node.tenants.delete_tenant(&fork).await.unwrap();
    sleep(Duration::from_secs(360)).await;
    assert_eq!(list_deleted_tenants(&store).await.unwrap(), []);
}
