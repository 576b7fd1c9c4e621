use pagefill_storage::{CompactionGoal, RestoreTarget};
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
