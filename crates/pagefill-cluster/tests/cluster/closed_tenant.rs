//! The collection of tenants that no server has open. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{CopyKind, Operation, TenantState};
use pagefill_format::{Durability, Txid};
use pagefill_storage::{RestoreTarget, TenantBucket, list_restore_points, set_retention};
use pagefill_store::{Priority, Store};
use tokio::time::sleep;

use crate::{
    crashes::{Cluster, copy_files},
    keyed::KeyedRequest,
};

const HOUR: Duration = Duration::from_secs(3600);
/// The default idle timeout of 5 minutes, and the checks that follow it.
const CLOSURE_TIME: Duration = Duration::from_secs(400);

async fn count_objects(cluster: &Cluster, directory: &str) -> usize {
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let prefix = TenantBucket::new(&store, &cluster.tenant).format_key(directory);
    store.list(&prefix, Priority::Commit).await.unwrap().len()
}

fn list_servers_with_files(cluster: &Cluster) -> Vec<usize> {
    let has_files = |index: &usize| {
        let data_directory = &cluster.processes[*index].data_directory;
        data_directory.join("tenants/app").exists()
    };
    (0..cluster.processes.len()).filter(has_files).collect()
}

/// Returns a cluster whose tenant has closed, and was then deleted, and a server that has its files.
async fn delete_closed_tenant() -> (Cluster, usize) {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    cluster.insert_rows(0, 2).await;
    sleep(CLOSURE_TIME).await;
    let [first, second] = list_servers_with_files(&cluster)[..] else {
        panic!("the owner and the standby keep their files");
    };
    let directory = cluster.processes[first].data_directory.join("tenants/app");
    copy_files(&directory, &cluster.directory.path().join("files"));
    let tenants = &cluster.get_node(second).tenants;
    tenants.delete_tenant(&cluster.tenant).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    // As on a former member that the deletion's group did not include.
    copy_files(&cluster.directory.path().join("files"), &directory);
    (cluster, first)
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_the_files_on_every_server() {
    for is_name_reused in [false, true] {
        let (cluster, index) = delete_closed_tenant().await;
        let tenants = &cluster.get_node((index + 1) % 4).tenants;
        if is_name_reused {
            tenants.create_tenant(&cluster.tenant).await.unwrap();
        }
        tenants.purge_tenant(&cluster.tenant).await.unwrap();
        assert_eq!(list_servers_with_files(&cluster), [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn files_of_a_deleted_tenant_are_deleted_without_a_message() {
    let (cluster, _) = delete_closed_tenant().await;
    sleep(Duration::from_secs(610)).await;
    assert_eq!(list_servers_with_files(&cluster), [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn replaced_layers_and_key_archives_of_a_closed_tenant_expire() {
    for has_owner_died in [false, true] {
        let mut cluster = Cluster::start(1, Durability::Bucket).await;
        let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
        set_retention(&store, HOUR).await.unwrap();
        for _ in 0..3 {
            let request = KeyedRequest::new_opaque("INSERT INTO item VALUES (1)");
            request.send(&cluster, 0, CopyKind::First).await.unwrap();
            let tenants = &cluster.get_node(0).tenants;
            let snapshot = tenants.run_operation(&cluster.tenant, Operation::Snapshot);
            snapshot.await.unwrap();
        }
        assert!(count_objects(&cluster, "keys/").await > 0);
        if has_owner_died {
            cluster.crash_servers(&[0]);
            cluster.start_server(0, None).await;
        }
        // The retention, two collections, and the closure between them.
        sleep(9 * HOUR / 2).await;
        assert_eq!(count_objects(&cluster, "keys/").await, 0);
        assert_eq!(count_objects(&cluster, "layers/").await, 1);
        assert_eq!(cluster.get_status(0).await.state, TenantState::Closed);
        assert_eq!(cluster.count_rows(0).await.unwrap(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn closed_tenant_gets_its_periodic_snapshot() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    *cluster.network.snapshot_interval.lock() = Some(2 * HOUR);
    cluster.insert_rows(0, 2).await;
    sleep(CLOSURE_TIME).await;
    cluster.crash_servers(&[0]);
    cluster.start_server(0, None).await;
    sleep(4 * HOUR).await;
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let bucket = TenantBucket::new(&store, &cluster.tenant);
    let manifest = bucket.read_existing_manifest(Priority::Commit).await;
    assert_eq!(manifest.unwrap().layers.len(), 1);
    assert_eq!(cluster.get_status(0).await.state, TenantState::Closed);
}

async fn get_oldest_restorable_txid(cluster: &Cluster) -> Txid {
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let bucket = TenantBucket::new(&store, &cluster.tenant);
    let listing = list_restore_points(&bucket, RestoreTarget::Latest, 1).await;
    listing.unwrap().oldest.unwrap().txid
}

#[tokio::test(start_paused = true)]
async fn states_in_the_tail_of_a_dead_owner_expire_without_a_request() {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.insert_rows(0, 2).await;
    let last_txid = cluster.get_status(0).await.txid;
    cluster.crash_servers(&[0]);
    cluster.start_server(0, None).await;
    assert!(get_oldest_restorable_txid(&cluster).await < last_txid);
    // The retention is 24 hours.
    sleep(27 * HOUR).await;
    assert_eq!(get_oldest_restorable_txid(&cluster).await, last_txid);
    assert_eq!(cluster.count_rows(0).await.unwrap(), 2);
}
