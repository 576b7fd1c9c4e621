//! The cluster's retention.

use std::time::Duration;

use pagefill_storage::{raise_retention, set_retention};
use pagefill_store::Store;

use crate::support::*;

async fn start_server(store: &Store, retention_seconds: Option<u64>) -> u64 {
    let settings = raise_retention(store, retention_seconds.map(Duration::from_secs)).await;
    settings.unwrap().retention_ms.unwrap() / 1000
}

#[tokio::test(start_paused = true)]
async fn servers_raise_the_retention_and_only_an_operator_lowers_it() {
    let store = create_slow_store(Duration::from_millis(10));
    assert_eq!(start_server(&store, Some(0)).await, 0);
    assert_eq!(start_server(&store, None).await, DAY.as_secs());
    tokio::join!(
        start_server(&store, Some(100_000)),
        start_server(&store, Some(300_000)),
        start_server(&store, Some(200_000)),
    );
    assert_eq!(start_server(&store, Some(5)).await, 300_000);

    set_retention(&store, Duration::from_secs(60))
        .await
        .unwrap();
    assert_eq!(start_server(&store, None).await, 60);
    assert_eq!(start_server(&store, Some(61)).await, 61);
}
