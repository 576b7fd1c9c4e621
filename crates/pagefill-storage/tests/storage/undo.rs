//! Restores in place, undeletion, purges and the listing of restore points.

use std::{sync::Arc, time::Duration};

use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{LogRecord, Seal, Successor, Txid, envelope::Envelope};
use pagefill_storage::{
    CompactionGoal,
    RestoreTarget::{self, Latest},
    StorageError, TenantBucket, list_restore_points, purge_deleted_tenants, undelete_tenant,
};
use pagefill_store::{Store, Tuning};
use tokio::time::sleep;

use crate::support::*;

fn at_txid(txid: u64) -> RestoreTarget {
    RestoreTarget::Txid(Txid::new(txid))
}

#[tokio::test(start_paused = true)]
async fn restore_in_place_can_be_undone_and_keeps_every_state() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(5).await;
    let growth = owner.get_pages().generate_write(1, 600);
    owner.commit(&growth, 1).await;
    owner.commit_small_writes(3).await;
    owner.rewrite_backup().await;
    for (txid, expected_txid) in [(3, 11), (10, 14), (1, 17), (7, 20), (11, 23)] {
        owner.restore_in_place(at_txid(txid)).await.unwrap();
        assert_eq!(owner.verify().await.unwrap(), Txid::new(expected_txid));
        assert_eq!(owner.get_pages(), &owner.states[&Txid::new(txid)]);
        owner.commit_small_writes(2).await;
        owner.rewrite_backup().await;
    }
    owner.check_every_state().await;

    sleep(2 * DAY).await;
    owner.collect_garbage().await;
    assert_eq!(owner.list_keys("layers/").await.len(), 1);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_the_uploads_of_an_abandoned_undeletion() {
    let backend = Arc::new(InMemory::new());
    let store = Store::from_object_store(backend.clone(), Tuning::default());
    let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), DAY).await;
    owner.commit_small_writes(3).await;
    owner.delete().await;
    let config = ThrottleConfig {
        wait_put_per_call: Duration::from_millis(100),
        ..ThrottleConfig::default()
    };
    let slow_store = Store::from_object_store(
        Arc::new(ThrottledStore::new(backend, config)),
        Tuning::default(),
    );
    let slow_bucket = TenantBucket::new(&slow_store, &owner.log.bucket.tenant);
    let wait_for_boot_pack = async {
        while owner.list_keys("boot").await.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = undelete_tenant(&slow_bucket, None) => panic!("the undeletion ended: {result:?}"),
        () = wait_for_boot_pack => {}
    }
    purge_deleted_tenants(&owner.log.bucket).await.unwrap();
    assert_eq!(
        [
            owner.list_keys("layers/").await,
            owner.list_keys("boot").await
        ]
        .concat(),
        [""; 0]
    );
}

#[tokio::test(start_paused = true)]
async fn cpu_quota_returns_with_an_undeletion_and_passes_to_no_other_tenant() {
    let first = Owner::create(DAY).await;
    let (bucket, quota) = (&first.log.bucket.clone(), Some("0.5".parse().unwrap()));
    let read_quota = async || {
        bucket
            .read_existing_manifest(PRIORITY)
            .await
            .unwrap()
            .cpu_quota
    };
    bucket.set_cpu_quota(quota).await.unwrap();
    first.delete().await;
    let first = first.undelete().await.unwrap();
    assert_eq!(read_quota().await, quota);

    first.delete().await;
    let second = Owner::import(&first.store, "app", Pages::generate(512, 300), DAY).await;
    assert_eq!(read_quota().await, None);
    bucket.set_cpu_quota(quota).await.unwrap();
    second.delete().await;
    first.undelete().await.unwrap();
    assert_eq!(read_quota().await, None);
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_495_cpu_quota_is_lost_after_another_tenant_of_the_name() {
    let first = Owner::create(DAY).await;
    let bucket = &first.log.bucket.clone();
    bucket.set_cpu_quota("0.5".parse().ok()).await.unwrap();
    first.delete().await;
    let second = Owner::import(&first.store, "app", Pages::generate(512, 300), DAY).await;
    second.delete().await;
    first.undelete().await.unwrap();
    let manifest = bucket.read_existing_manifest(PRIORITY).await.unwrap();
    assert_eq!(manifest.cpu_quota, None, "bug 495 is fixed; expect 0.5");
}

#[tokio::test(start_paused = true)]
async fn restore_in_place_and_fork_copy_no_large_commit() {
    let mut owner = Owner::create(DAY).await;
    let growth = owner.get_pages().generate_write(1, 5000);
    owner.commit(&growth, 1).await;
    owner.commit_small_writes(2).await;
    let count_bytes = async |owner: &Owner| {
        let entries = owner.store.list("", PRIORITY).await.unwrap().into_iter();
        let segments = entries.filter(|entry| entry.key.contains("/layers/"));
        segments.map(|entry| entry.size).sum::<u64>()
    };
    let byte_count = count_bytes(&owner).await;
    let fork = owner.fork("fork", at_txid(3)).await.unwrap();
    owner.restore_in_place(at_txid(3)).await.unwrap();
    assert!(count_bytes(&owner).await < byte_count + byte_count / 10);

    owner.delete().await;
    purge_deleted_tenants(&owner.log.bucket).await.unwrap();
    fork.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn restore_takes_effect_exactly_if_its_seal_is_in_the_log() {
    for is_sealed in [false, true] {
        let mut owner = Owner::create(Duration::ZERO).await;
        owner.commit_small_writes(4).await;
        let reader = open_log(&owner.store, "app").await.unwrap();
        let seal = LogRecord::Seal(owner.stage_restore(at_txid(2)).await.unwrap());
        // A collection releases the restore point, and then the owner fails.
        owner.rewrite_backup().await;
        if is_sealed {
            let bytes = seal.encode();
            let creation = owner.log.create_record(owner.position, &bytes, PRIORITY);
            assert_eq!(creation.await.unwrap(), None);
        }
        reader.catch_up(1, PRIORITY).await.unwrap();
        let expected_txid = Txid::new(5 + u64::from(is_sealed));
        assert_eq!(reader.lock_head().stack.get_txid(), expected_txid);
        let successor = owner.start_successor().await;
        assert_eq!(successor.get_txid(), expected_txid);
        successor.check_backup().await;
        successor.rewrite_backup().await;
        assert_eq!(successor.list_keys("layers/").await.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_owner_cannot_replace_a_staged_restore() {
    let mut earlier = Owner::create(DAY).await;
    earlier.commit_small_writes(4).await;
    let mut owner = earlier.start_successor().await;
    let seal = owner.stage_restore(at_txid(2)).await.unwrap();
    let result = earlier.stage_restore(at_txid(3)).await;
    assert!(
        matches!(result, Err(StorageError::Superseded(_))),
        "{result:?}"
    );
    assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
    owner.start_successor().await.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn deleted_tenant_returns_with_its_history_until_retention_ends() {
    let mut first = Owner::create(DAY).await;
    let store = first.store.clone();
    first.commit_small_writes(3).await;
    first.compact(CompactionGoal::Tail).await;
    first.commit_small_writes(3).await;
    first.delete().await;
    let mut second = Owner::import(&store, "app", Pages::generate(1024, 50), DAY).await;
    second.commit_small_writes(2).await;
    second.rewrite_backup().await;
    sleep(DAY / 2).await;
    sweep_all(&store).await;
    assert!(matches!(
        first.undelete().await,
        Err(StorageError::TenantExists(_))
    ));

    second.delete().await;
    let mut first = first.undelete().await.unwrap();
    first.commit_small_writes(2).await;
    first.rewrite_backup().await;
    assert_eq!(first.get_txid(), Txid::new(9));
    first.check_backup().await;
    first.check_every_state().await;
    let tokens_valid_from_ms = first.log.lock_head().manifest.tokens_valid_from_ms;
    assert!(
        tokens_valid_from_ms > second.timestamp_ms,
        "the second tenant's tokens are refused"
    );

    first.delete().await;
    sleep(DAY).await;
    sweep_all(&store).await;
    for deleted in [first, second] {
        let result = deleted.undelete().await;
        assert!(matches!(
            result,
            Err(StorageError::DeletedTenantNotFound { .. })
        ));
    }
    for pattern in ["/layers/", "deleted/"] {
        assert_eq!(list_keys(&store, pattern).await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_leaves_no_page_of_the_deleted_tenant_and_spares_the_active_one() {
    let mut deleted = Owner::create(DAY).await;
    let (store, bucket) = (deleted.store.clone(), deleted.log.bucket.clone());
    let result = purge_deleted_tenants(&bucket).await;
    assert!(matches!(
        result,
        Err(StorageError::DeletedTenantNotFound { .. })
    ));
    deleted.commit_small_writes(3).await;
    let (_, last_record) = deleted.prepare_small_record().await;
    let seal = Seal {
        commits: last_record.get_commits().to_vec(),
        ..Seal::new(Successor::Deleted)
    };
    assert!(
        deleted
            .log
            .seal(deleted.position.epoch, seal, 1)
            .await
            .unwrap()
    );
    let old_keys = deleted.list_keys("l").await;
    let mut active = Owner::import(&store, "app", Pages::generate(1024, 50), DAY).await;
    active.commit_small_writes(2).await;

    purge_deleted_tenants(&bucket).await.unwrap();
    for key in old_keys {
        if let Some(object) = store.get(&key, PRIORITY).await.unwrap() {
            assert_eq!(
                LogRecord::decode(&object.bytes).unwrap().get_commits(),
                [],
                "{key}"
            );
        }
    }
    active.check_every_state().await;
    assert_eq!(list_keys(&store, "deleted/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn listing_has_each_commit_and_restore_once() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(3).await;
    owner.compact(CompactionGoal::Tail).await;
    let group = owner.get_pages().generate_write(1, 300);
    owner.commit(&group, 2).await;
    owner.restore_in_place(at_txid(2)).await.unwrap();
    owner.commit_small_writes(1).await;
    owner.delete().await;
    let bucket = owner.log.bucket.clone();
    let listing = list_restore_points(&bucket, Latest, 9).await.unwrap();
    assert!(listing.states.is_empty());
    assert_eq!(listing.deleted_tenants[0].timeline.txid, Txid::new(8));
    owner.undelete().await.unwrap().commit_small_writes(1).await;

    let list = async |target, limit| {
        let states = list_restore_points(&bucket, target, limit)
            .await
            .unwrap()
            .states;
        let txids: Vec<_> = states.iter().map(|state| state.txid.get()).collect();
        (txids, states)
    };
    let (txids, states) = list(Latest, 100).await;
    assert_eq!(txids, [1, 2, 3, 4, 6, 7, 8, 9]);
    assert_eq!(states[4].changed_page_count, Some(group.pages.len() as u64));
    assert_eq!(states[5].restored_txid, Some(Txid::new(2)));
    assert_eq!(list(Latest, 3).await.0, [7, 8, 9]);
    assert_eq!(list(at_txid(5), 2).await.0, [3, 4]);
}

#[tokio::test(start_paused = true)]
async fn state_that_may_precede_an_unshipped_tail_is_never_the_latest() {
    let mut owner = Owner::create(DAY).await;
    let mut seal = generate_seal();
    if let Successor::Owned(ownership) = &mut seal.successor {
        ownership.is_replicated = true;
    }
    assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
    owner.position = owner.log.get_position();
    owner.commit_small_writes(2).await;
    let at_time = RestoreTarget::from_unix_time_ms;
    for target in [Latest, at_txid(4), at_time(owner.timestamp_ms)] {
        for error in [
            owner.restore(target).await.err(),
            owner.fork("fork", target).await.err(),
        ] {
            assert!(
                matches!(error, Some(StorageError::UnshippedTail { .. })),
                "{target}"
            );
        }
    }
    assert!(matches!(
        owner.verify().await,
        Err(StorageError::UnshippedTail { .. })
    ));
    for (target, txid) in [
        (RestoreTarget::Shipped, 3),
        (at_txid(3), 3),
        (at_time(owner.timestamp_ms - 1), 2),
    ] {
        assert_eq!(owner.restore(target).await.unwrap().0, Txid::new(txid));
    }
}

#[tokio::test(start_paused = true)]
async fn restore_in_place_takes_a_fixed_number_of_round_trips() {
    const LATENCY: Duration = Duration::from_millis(50);
    for row_count in [300, 30_000] {
        let store = create_slow_store(LATENCY);
        let mut owner = Owner::import(&store, "app", Pages::generate(512, row_count), DAY).await;
        owner.commit_small_writes(100).await;
        owner.rewrite_backup().await;
        let start = tokio::time::Instant::now();
        let seal = owner.stage_restore(at_txid(90)).await.unwrap();
        assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
        // The clock is paused, so this counts serial requests.
        assert!(start.elapsed().as_millis() / LATENCY.as_millis() <= 9);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_in_place_after_a_bulk_load_copies_only_its_last_commits() {
    let store = pagefill_store::Store::new_in_memory();
    let mut owner = Owner::import(&store, "app", Pages::generate(4096, 10), DAY).await;
    for _ in 0..20 {
        let mut growth =
            (owner.get_pages()).generate_write(0, owner.get_pages().count_pages() + 128);
        for page in growth.pages.values_mut() {
            *page = (0..page.len()).map(|_| fastrand::u8(..)).collect();
        }
        owner.commit(&growth, 1).await;
        owner.compact(CompactionGoal::Tail).await;
    }
    owner.restore_in_place(at_txid(20)).await.unwrap();
    owner.check_backup().await;
    let stack = owner.log.lock_head().stack.clone();
    assert!(stack.layers.last().unwrap().descriptor.length < 3 << 20);
}

#[tokio::test(start_paused = true)]
async fn purge_of_the_last_fork_deletes_the_layers_of_its_purged_origins() {
    let mut source = Owner::create(DAY).await;
    source.commit_small_writes(3).await;
    let mut fork = source.fork("fork", RestoreTarget::Latest).await.unwrap();
    fork.commit_small_writes(3).await;
    let nested_fork = fork.fork("nested", RestoreTarget::Latest).await.unwrap();
    for owner in [&source, &fork, &nested_fork] {
        nested_fork.check_backup().await;
        owner.delete().await;
        purge_deleted_tenants(&owner.log.bucket).await.unwrap();
    }
    assert_eq!(list_keys(&source.store, "/layers/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn repeated_fork_of_a_deleted_source_reports_that_it_exists() {
    let source = Owner::create(DAY).await;
    let fork = source.fork("fork", RestoreTarget::Latest).await.unwrap();
    source.delete().await;
    let error = source.fork("fork", RestoreTarget::Latest).await.err();
    assert!(matches!(error, Some(StorageError::TenantExists(_))));
    fork.seal_deleted().await;
    let error = source.fork("fork", RestoreTarget::Latest).await.err();
    assert!(matches!(error, Some(StorageError::TenantNotFound(name)) if name.as_str() == "app"));
}
