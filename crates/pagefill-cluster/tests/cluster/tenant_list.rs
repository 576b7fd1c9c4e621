//! The list of tenants states only what an owner has confirmed. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{Node, TenantListEntry};
use pagefill_format::Durability;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    crashes::{Cluster, STALL_DURATION},
    support::execute_sql,
};

/// Returns each entry's name, state, owner and durability, as the admin API encodes them.
async fn list_entries(node: &Node) -> Value {
    let encoded = serde_json::to_string(&node.status.list_tenants().await.unwrap()).unwrap();
    let decoded: Vec<TenantListEntry> = serde_json::from_str(&encoded).unwrap();
    assert_eq!(serde_json::to_string(&decoded).unwrap(), encoded);
    let select_fields = |entry: Value| {
        json!(["name", "state", "owner", "durability"].map(|field| entry[field].clone()))
    };
    let entries: Vec<Value> = serde_json::from_str(&encoded).unwrap();
    entries.into_iter().map(select_fields).collect()
}

fn create_unreported_entry(name: &str) -> Value {
    json!([name, "no_owner_reported", null, null])
}

#[tokio::test(start_paused = true)]
async fn each_side_of_a_partition_describes_only_its_own_tenants() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, _, witness] = cluster.get_group(0).await;
    let (node, tenant) = (cluster.get_node(witness), "other".parse().unwrap());
    cluster.isolate_server(witness);
    node.tenants.create_tenant(&tenant).await.unwrap();
    (execute_sql(node, &tenant, "CREATE TABLE item (body)").await).unwrap();
    let entry = json!(["app", "complete", owner.to_string(), "bucket"]);
    let expected = json!([entry, create_unreported_entry("other")]);
    assert_eq!(list_entries(cluster.get_node(owner)).await, expected);
    let entry = json!(["other", "complete", witness.to_string(), "bucket"]);
    let expected = json!([create_unreported_entry("app"), entry]);
    assert_eq!(list_entries(node).await, expected);
}

#[tokio::test(start_paused = true)]
async fn replaced_owner_does_not_list_its_old_status() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    cluster.isolate_server(owner);
    cluster.network.stores.lock()[&cluster.processes[owner].address]
        .config_mut(|config| config.wait_get_per_call = STALL_DURATION);
    cluster.insert_rows(standby, 1).await;
    let entries = list_entries(cluster.get_node(owner)).await;
    assert_eq!(entries, json!([create_unreported_entry("app")]));
}

#[tokio::test(start_paused = true)]
async fn tenant_of_a_lost_group_is_listed_without_a_read_of_its_log() {
    let cluster = Cluster::start(4, Durability::Replicated).await;
    let group = cluster.get_group(0).await;
    let outsider = (0..4).find(|index| !group.contains(index)).unwrap();
    cluster.insert_rows(outsider, 1).await;
    cluster.crash_servers(&group);
    cluster.network.stores.lock()[&cluster.processes[outsider].address]
        .config_mut(|config| config.wait_get_per_call = STALL_DURATION);
    let entries = list_entries(cluster.get_node(outsider));
    let entries = timeout(Duration::from_secs(2), entries).await.unwrap();
    assert_eq!(entries, json!([create_unreported_entry("app")]));
}

#[tokio::test(start_paused = true)]
async fn owner_without_group_confirms_its_list_on_a_slow_store() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.set_store_delay(0, Duration::from_millis(2200));
    let expected = json!([["app", "complete", "0", "bucket"]]);
    assert_eq!(list_entries(cluster.get_node(0)).await, expected);
}

#[tokio::test(start_paused = true)]
async fn pages_cover_every_tenant_once() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let node = cluster.get_node(0);
    for name in ["a", "a-b", "a0", "b", "c", "d"] {
        let tenant = name.parse().unwrap();
        node.tenants.create_tenant(&tenant).await.unwrap();
        if name != "c" {
            execute_sql(node, &tenant, "CREATE TABLE item (body)")
                .await
                .unwrap();
        }
    }
    // A name that is used again has another form of key.
    let tenant = "a".parse().unwrap();
    node.tenants.delete_tenant(&tenant).await.unwrap();
    node.tenants.create_tenant(&tenant).await.unwrap();
    let summarize_entries = |entries: Vec<TenantListEntry>| {
        let entries = entries.iter().map(|entry| json!(entry));
        Vec::from_iter(entries.map(|entry| json!([entry["name"], entry["owner"]])))
    };
    let expected = summarize_entries(node.status.list_tenants().await.unwrap());
    assert_eq!(expected.len(), 7);
    for limit in [1, 2, 7, 8] {
        let (mut pages, mut after) = (Vec::new(), None);
        while pages.is_empty() || after.is_some() {
            let entries;
            (entries, after) = node.status.list_tenant_page(after, limit).await.unwrap();
            pages.push(summarize_entries(entries));
        }
        assert_eq!(pages, Vec::from_iter(expected.chunks(limit)), "{limit}");
    }
}
