//! The notices of ended processes, and a process that returns after they are deleted. Time is virtual.

use std::time::Duration;

use futures::FutureExt;
use object_store::{ObjectStoreExt, path::Path};
use pagefill_cluster::StartError;
use tokio::time::{advance, sleep};

use crate::support::{execute_sql, start_cluster};

/// No task runs meanwhile, as in a frozen process.
async fn skip_days(day_count: u64) {
    advance(Duration::from_secs(day_count * 86_400)).await;
    sleep(Duration::from_secs(5)).await;
}

#[tokio::test(start_paused = true)]
async fn revocation_is_deleted_only_after_its_process_would_have_ended_itself() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 1).await;
    let tenant = "app".parse().unwrap();
    nodes[0].tenants.create_tenant(&tenant).await.unwrap();
    let bucket = network.stores.lock()["0"].clone();
    let key = Path::parse("revocations/0000000000000001/app,1").unwrap();
    bucket.put(&key, Default::default()).await.unwrap();
    for is_expected_to_exist in [true, true, false] {
        skip_days(6).await;
        assert_eq!(bucket.head(&key).await.is_ok(), is_expected_to_exist);
        assert!(nodes[0].wait_for_eviction().now_or_never().is_none());
        execute_sql(&nodes[0], &tenant, "SELECT 1").await.unwrap();
    }
    skip_days(8).await;
    let cause = nodes[0].wait_for_eviction().now_or_never().unwrap();
    assert!(matches!(*cause, StartError::LeaseLapsed { .. }), "{cause}");
}
