//! The cluster's retention.

use std::time::Duration;

use pagefill_storage::{create_empty_tenant, raise_retention, set_retention};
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

#[tokio::test(start_paused = true)]
async fn unchanged_retention_fences_a_delayed_change() {
    let (store, key) = (Store::new_in_memory(), "cluster/settings");
    set_retention(&store, DAY).await.unwrap();
    let version = store.get(key, PRIORITY).await.unwrap().unwrap().version;
    set_retention(&store, DAY).await.unwrap();
    let delayed_write = store.replace(key, "shorter".into(), Some(&version), PRIORITY);
    assert_eq!(delayed_write.await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn bucket_that_was_served_without_settings_has_an_hour_without_expiry() {
    for is_served in [false, true] {
        let store = Store::new_in_memory();
        (create_empty_tenant(&store, &parse_name("a")).await).unwrap();
        if is_served {
            Owner::import(&store, "b", Pages::generate(512, 10), DAY).await;
            let keys = ["cluster/settings".to_owned()];
            store.delete(&keys, PRIORITY).await.unwrap();
        }
        let settings = raise_retention(&store, Some(Duration::ZERO)).await.unwrap();
        assert_eq!(
            settings.expiry_start_ms > store.get_unix_time_ms(),
            is_served
        );
    }
}
