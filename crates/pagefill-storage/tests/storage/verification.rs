use std::time::Duration;

use pagefill_storage::{CompactionGoal, RestoreTarget, StorageError, purge_deleted_tenants};
use pagefill_store::Store;

use crate::support::*;

/// Returns a tenant with a snapshot, a change file, and a tail with a small and a large commit.
async fn create_layered_tenant() -> Owner {
    let mut owner = Owner::import(
        &Store::new_in_memory(),
        "app",
        Pages::generate(512, 30_000),
        DAY,
    )
    .await;
    owner.commit_small_writes(5).await;
    owner.compact(CompactionGoal::Tail).await;
    let write = owner
        .get_pages()
        .generate_write(400, owner.get_pages().count_pages());
    owner.commit(&write, 1).await;
    owner.commit_small_writes(1).await;
    owner
}

/// Asserts that `verify` names `key`, and that a restore fails or is exact.
async fn assert_damage_is_found(owner: &Owner, key: &str, description: &str) {
    let message = owner.verify().await.expect_err(description).to_string();
    assert!(message.contains(key), "{description}: {message}");
    if let Ok((_, pages)) = owner.restore(RestoreTarget::Latest).await {
        assert_eq!(&pages, owner.get_pages(), "{description}");
    }
}

#[tokio::test(start_paused = true)]
async fn missing_truncated_and_corrupt_objects_are_named() {
    let owner = create_layered_tenant().await;
    let mut keys = owner.list_keys("layers/").await;
    assert_eq!(keys.len(), 3);
    keys.extend(owner.list_keys("log/00000001-000000000005").await);
    for key in &keys {
        let bytes = owner.store.get(key, PRIORITY).await.unwrap().unwrap().bytes;
        owner
            .store
            .delete(std::slice::from_ref(key), PRIORITY)
            .await
            .unwrap();
        assert_damage_is_found(&owner, key, &format!("{key} is missing")).await;
        owner
            .store
            .put(key, bytes.slice(..bytes.len() - 1), PRIORITY)
            .await
            .unwrap();
        assert_damage_is_found(&owner, key, &format!("{key} is truncated")).await;
        for offset in (0..=24).map(|index| index * (bytes.len() - 1) / 24) {
            let mut damaged = bytes.to_vec();
            damaged[offset] ^= 0x10;
            owner
                .store
                .put(key, damaged.into(), PRIORITY)
                .await
                .unwrap();
            assert_damage_is_found(&owner, key, &format!("{key} differs at {offset}")).await;
        }
        owner.store.put(key, bytes, PRIORITY).await.unwrap();
    }
    owner.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn boot_pack_is_only_a_cache() {
    let owner = create_layered_tenant().await;
    let keys = owner.list_keys("boot").await;
    owner
        .store
        .put(&keys[0], "damaged".into(), PRIORITY)
        .await
        .unwrap();
    owner.check_backup().await;
    owner.store.delete(&keys, PRIORITY).await.unwrap();
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn page_that_no_layer_holds_fails_verify_restore_and_snapshot() {
    let mut owner = Owner::create(DAY).await;
    let mut write = owner.get_pages().generate_write(0, 200);
    write.pages.remove(&199);
    owner.commit(&write, 1).await;
    owner.compact(CompactionGoal::Tail).await;
    let snapshot = owner.compactor.plan(CompactionGoal::Snapshot).unwrap();
    for error in [
        owner.verify().await.err(),
        owner.restore(RestoreTarget::Latest).await.err(),
        snapshot.run().await.err(),
    ] {
        assert!(error.unwrap().to_string().contains("page 199"));
    }
}

/// Asserts that `verify` names each of `keys` while it is missing.
async fn assert_losses_are_found(owner: &Owner, keys: &[String]) {
    for key in keys {
        let bytes = owner.store.get(key, PRIORITY).await.unwrap().unwrap().bytes;
        let deletion = owner.store.delete(std::slice::from_ref(key), PRIORITY);
        deletion.await.unwrap();
        let message = owner.verify().await.expect_err(key).to_string();
        assert!(message.contains(key), "{key}: {message}");
        owner.store.put(key, bytes, PRIORITY).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn lost_objects_of_restore_points_and_deleted_tenants_are_named() {
    let owner = create_layered_tenant().await;
    owner.compact(CompactionGoal::Tail).await;
    owner.compact(CompactionGoal::Snapshot).await;
    owner.collect_garbage().await;
    let keys = [
        owner.list_keys("layers/").await,
        owner.list_keys("log/00000001-").await,
    ]
    .concat();
    owner.verify().await.unwrap();
    assert_losses_are_found(&owner, &keys).await;

    owner.delete().await;
    let result = owner.verify().await;
    assert!(matches!(result, Err(StorageError::TenantNotFound(_))));
    assert_losses_are_found(&owner, &keys).await;

    let successor = Owner::import(&owner.store, "app", Pages::generate(512, 10), DAY).await;
    successor.verify().await.unwrap();
    assert_losses_are_found(&successor, &keys).await;
}

#[tokio::test(start_paused = true)]
async fn tenant_that_is_purged_during_a_verification_is_skipped() {
    for poll_count in 1.. {
        let store = create_slow_store(Duration::from_millis(1));
        let mut deleted = Owner::import(&store, "app", Pages::generate(512, 300), DAY).await;
        deleted.commit_small_writes(3).await;
        deleted.delete().await;
        let active = Owner::import(&store, "app", Pages::generate(512, 10), DAY).await;
        // The verification is suspended for the whole purge.
        let mut verification = Box::pin(active.verify());
        for _ in 0..poll_count {
            if let std::task::Poll::Ready(result) = futures::poll!(&mut verification) {
                assert!(result.is_ok() && poll_count > 3, "{poll_count}: {result:?}");
                return;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        purge_deleted_tenants(&active.log.bucket).await.unwrap();
        verification.await.unwrap();
    }
}
