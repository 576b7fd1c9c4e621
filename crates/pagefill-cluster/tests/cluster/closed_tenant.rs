//! The collection of tenants that no server has open. Time is virtual.

use std::time::Duration;

use pagefill_format::{Durability, Txid};
use pagefill_storage::{RestoreTarget, TenantBucket, list_restore_points};
use pagefill_store::Store;
use tokio::time::sleep;

use crate::crashes::Cluster;

const HOUR: Duration = Duration::from_secs(3600);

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
