//! An object that is absent, although it must exist, never causes a deletion or a shorter restore.

use std::time::Duration;

use pagefill_storage::{
    RestoreTarget::Latest, StorageError, create_empty_tenant, list_deleted_tenants,
    list_registered_tenants, sweep_deleted_tenant,
};
use pagefill_store::Store;

use crate::support::*;

/// Runs `operation` while the one object whose key contains `pattern` is absent.
async fn hide_object<T>(store: &Store, pattern: &str, operation: impl Future<Output = T>) -> T {
    let keys = list_keys(store, pattern).await;
    assert_eq!(keys.len(), 1);
    let object = store.get(&keys[0], PRIORITY).await.unwrap().unwrap();
    store.delete(&keys, PRIORITY).await.unwrap();
    let output = operation.await;
    store.put(&keys[0], object.bytes, PRIORITY).await.unwrap();
    output
}

#[tokio::test(start_paused = true)]
async fn pin_is_kept_while_the_forks_manifest_is_absent() {
    let mut source = Owner::create(Duration::ZERO).await;
    let store = source.store.clone();
    let fork = source.fork("fork", Latest).await.unwrap();
    source.commit_small_writes(1).await;
    hide_object(&store, "/fork/manifest", source.rewrite_backup()).await;
    fork.verify().await.unwrap();

    source.delete().await;
    let sweep = sweep_deleted_tenant(&source.log.bucket);
    hide_object(&store, "/fork/manifest", sweep).await.unwrap();
    fork.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sweep_without_a_manifest_fails_and_changes_nothing() {
    let owner = Owner::create(Duration::ZERO).await;
    let (store, bucket) = (&owner.store, &owner.log.bucket);
    bucket.request_sweep().await.unwrap();
    let result = hide_object(store, "/app/manifest", sweep_deleted_tenant(bucket)).await;
    assert!(result.unwrap_err().to_string().contains("app/manifest"));
    assert_eq!(list_deleted_tenants(store).await.unwrap().len(), 1);
    assert_eq!(list_registered_tenants(store).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn creation_refuses_a_name_that_has_a_log_and_no_manifest() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(2).await;
    let creation = create_empty_tenant(&owner.store, &owner.log.bucket.tenant);
    let result = hide_object(&owner.store, "/app/manifest", creation).await;
    assert!(result.unwrap_err().to_string().contains("app/manifest"));
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_more_records_than_one_window_fails_restore_fork_and_verify() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(2).await;
    let first_lost = owner.position;
    owner.commit_small_writes(300).await;
    for index in 0..299 {
        owner.delete_record(first_lost.add_slots(index)).await;
    }
    for error in [
        owner.restore(Latest).await.err(),
        owner.fork("fork", Latest).await.err(),
        owner.verify().await.err(),
    ] {
        assert!(
            matches!(error, Some(StorageError::LogGap { .. })),
            "{error:?}"
        );
    }
}
