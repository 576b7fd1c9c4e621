//! Collection, forks and deletion.

use std::{sync::Arc, time::Duration};

use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{LogRecord, Manifest, Seal, Successor, Txid, envelope::Envelope};
use pagefill_storage::{
    CompactionGoal, RestoreTarget::Latest, StorageError, TenantBucket, collect_closed_tenant,
    create_empty_tenant, fork_tenant, list_all_names, list_deleted_tenants,
    list_registered_tenants, list_restore_points, purge_deleted_tenants, repair_listings,
    sweep_deleted_tenant,
};
use pagefill_store::{Store, Tuning};
use tokio::time::{sleep, timeout};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn collection_leaves_one_snapshot_and_the_first_seals() {
    let mut owner = Owner::create(Duration::ZERO).await;
    for _ in 0..3 {
        owner = owner.start_successor().await;
        let write = owner
            .get_pages()
            .generate_write(1, owner.get_pages().count_pages() + 300);
        owner.commit(&write, 1).await;
        owner.commit_small_writes(4).await;
    }
    owner.rewrite_backup().await;
    assert_eq!(owner.list_keys("layers/").await.len(), 1);
    assert_eq!(owner.list_keys("log/").await.len(), 4);
    assert_eq!(owner.collect_garbage().await, 0);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn upload_of_a_commit_is_kept_until_its_txid_has_passed() {
    let mut crashed = Owner::create(Duration::ZERO).await;
    let write = crashed.get_pages().generate_write(1, 500);
    crashed.prepare_record(&write, 1).await;
    crashed.collect_garbage().await;
    assert_eq!(crashed.list_keys("layers/commit").await.len(), 1);

    let mut owner = crashed.start_successor().await;
    owner.commit_small_writes(1).await;
    owner.rewrite_backup().await;
    assert_eq!(owner.list_keys("layers/commit").await.len(), 0);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn collection_spares_a_job_between_its_upload_and_its_publication() {
    let store = create_slow_store(Duration::from_millis(10));
    let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), Duration::ZERO).await;
    owner.commit_small_writes(3).await;
    let mut job = std::pin::pin!(owner.compactor.plan(CompactionGoal::Tail).unwrap().run());
    assert!(timeout(Duration::from_millis(5), &mut job).await.is_err());
    sleep(Duration::from_millis(100)).await;
    assert_eq!(owner.list_keys("layers/").await.len(), 2);
    owner.collect_garbage().await;
    job.await.unwrap();
    owner.collect_garbage().await;
    owner.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn fork_of_a_fork_outlives_both_sources() {
    let mut source = Owner::create(Duration::ZERO).await;
    let store = source.store.clone();
    source.commit_small_writes(3).await;
    source.compact(CompactionGoal::Tail).await;
    source.commit_small_writes(3).await;
    let mut child = source.fork("child", Latest).await.unwrap();
    child.commit_small_writes(3).await;
    source.rewrite_backup().await;
    source.delete().await;
    sweep_all(&store).await;
    child.check_backup().await;

    let mut grandchild = child.fork("grandchild", Latest).await.unwrap();
    child.rewrite_backup().await;
    child.delete().await;
    sweep_all(&store).await;
    grandchild.check_backup().await;
    grandchild.verify().await.unwrap();
    assert_eq!(list_deleted_tenants(&store).await.unwrap().len(), 2);

    grandchild.commit_small_writes(1).await;
    grandchild.rewrite_backup().await;
    sweep_all(&store).await;
    assert_eq!(
        list_keys(&store, "/layers/").await,
        grandchild.list_keys("layers/").await
    );
    assert_eq!(list_deleted_tenants(&store).await.unwrap(), []);
    grandchild.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn tenant_can_be_replaced_by_a_fork_of_its_own_fork() {
    let mut original = Owner::create(Duration::ZERO).await;
    original.commit_small_writes(3).await;
    let copy = original.fork("copy", Latest).await.unwrap();
    original.delete().await;
    let replacement = copy.fork("app", Latest).await.unwrap();
    copy.delete().await;
    sweep_all(&copy.store).await;
    replacement.collect_garbage().await;
    replacement.check_backup().await;
    replacement.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restore_points_list_a_tenant_whose_tombstone_is_missing() {
    let deleted = Owner::create(Duration::ZERO).await;
    deleted.seal_deleted().await;
    let listing = list_restore_points(&deleted.log.bucket, Latest, 1).await;
    assert_eq!(listing.unwrap().deleted_tenants.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn recreated_tenant_shares_nothing_with_the_deleted_one() {
    for is_swept in [false, true] {
        let mut deleted = Owner::create(Duration::ZERO).await;
        let store = deleted.store.clone();
        deleted.commit_small_writes(5).await;
        let reader = open_log(&store, "app").await.unwrap();
        // The server fails before it writes the tombstone.
        deleted.log.bucket.request_sweep().await.unwrap();
        deleted.seal_deleted().await;
        assert!(matches!(
            deleted.restore(Latest).await,
            Err(StorageError::TenantNotFound(_))
        ));
        if is_swept {
            sweep_all(&store).await;
            assert_eq!(
                list_keys(&store, "app").await.len(),
                3,
                "the tombstone and two seals remain"
            );
        }

        let mut owner =
            Owner::import(&store, "app", Pages::generate(1024, 100), Duration::ZERO).await;
        owner.commit_small_writes(2).await;
        sweep_all(&store).await;
        reader.catch_up(1, PRIORITY).await.unwrap();
        assert!(reader.lock_head().state.is_deleted);
        assert!(
            !owner
                .log
                .lock_head()
                .state
                .descends_from(reader.lock_head().state.get_mark())
        );
        owner.rewrite_backup().await;
        owner.check_backup().await;
        assert_eq!(owner.list_keys("layers/").await.len(), 1);
        assert_eq!(
            list_registered_tenants(&store).await.unwrap(),
            [parse_name("app")]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_that_fails_at_any_instant_is_finished_by_a_sweep() {
    for delay_ms in (5..120).step_by(10) {
        let store = create_slow_store(Duration::from_millis(10));
        let owner = Owner::import(&store, "app", Pages::generate(512, 100), Duration::ZERO).await;
        owner.log.bucket.request_sweep().await.unwrap();
        owner.seal_deleted().await;
        _ = timeout(
            Duration::from_millis(delay_ms),
            pagefill_storage::finish_deletion(&owner.log.bucket),
        )
        .await;
        sleep(Duration::from_secs(1)).await;
        sweep_all(&store).await;
        assert_eq!(list_keys(&store, "app").await.len(), 3, "delay {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_before_the_seal_does_not_lose_the_deletion() {
    let owner = Owner::create(Duration::ZERO).await;
    owner.log.bucket.request_sweep().await.unwrap();
    sweep_all(&owner.store).await;
    owner.check_backup().await;
    owner.delete().await;
    sweep_all(&owner.store).await;
    assert_eq!(owner.list_keys("layers/").await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn sweep_that_races_a_recreation_leaves_the_tenant_registered() {
    for delay_ms in (0..200).step_by(5) {
        let store = create_slow_store(Duration::from_millis(10));
        let owner = Owner::import(&store, "app", Pages::generate(512, 100), DAY).await;
        owner.delete().await;
        let sweep = async {
            sleep(Duration::from_millis(delay_ms)).await;
            _ = sweep_deleted_tenant(&owner.log.bucket).await;
        };
        let create = async {
            sleep(Duration::from_millis(100)).await;
            create_empty_tenant(&store, &parse_name("app"))
                .await
                .unwrap();
        };
        tokio::join!(sweep, create);
        assert_eq!(
            list_registered_tenants(&store).await.unwrap().len(),
            1,
            "delay {delay_ms}"
        );
        assert_eq!(owner.verify().await.unwrap(), Txid::FIRST);
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_fork_is_swept_after_its_timeout() {
    let store = create_slow_store(Duration::from_millis(10));
    let mut source = Owner::import(&store, "app", Pages::generate(512, 100), Duration::ZERO).await;
    source.commit_small_writes(2).await;
    let names = ["app", "fork"].map(parse_name);
    let mut fork = std::pin::pin!(fork_tenant(&store, &names[0], &names[1], Latest));
    while list_keys(&store, "tenants/fork").await.is_empty() {
        assert!(timeout(Duration::from_millis(1), &mut fork).await.is_err());
    }
    sweep_all(&store).await;
    source.rewrite_backup().await;
    assert_eq!(
        list_keys(&store, "/layers/").await.len(),
        3,
        "a recent creation keeps its upload and its pin"
    );

    let key = &list_keys(&store, "/fork/manifest").await[0];
    let mut manifest =
        Manifest::decode(&store.get(key, PRIORITY).await.unwrap().unwrap().bytes).unwrap();
    manifest.state.timestamp_ms -= 2 * DAY.as_millis() as u64;
    store.put(key, manifest.encode(), PRIORITY).await.unwrap();
    sweep_all(&store).await;
    sweep_all(&store).await;
    source.collect_garbage().await;
    assert_eq!(list_keys(&store, "/layers/").await.len(), 1);
    assert!(matches!(fork.await, Err(StorageError::Superseded(_))));
    assert_eq!(
        list_registered_tenants(&store).await.unwrap(),
        [parse_name("app")]
    );
}

#[tokio::test(start_paused = true)]
async fn interrupted_collection_has_deleted_the_records_that_it_listed() {
    let config = ThrottleConfig {
        wait_list_per_entry: Duration::from_millis(5),
        ..Default::default()
    };
    let backend = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let store = Store::from_object_store(backend, Tuning::default());
    let owner = Owner::import(&store, "app", Pages::generate(512, 10), Duration::ZERO).await;
    for _ in 0..8000 {
        let position = owner.log.get_position();
        let record = LogRecord::Commit(Default::default());
        assert!(owner.append_record((position, record)).await);
    }
    owner.compact(CompactionGoal::Tail).await;
    // The whole listing takes 40 s.
    let collection = timeout(Duration::from_secs(25), owner.collect_garbage());
    assert!(collection.await.is_err());
    assert!(owner.list_keys("log/").await.len() <= 7001);
    owner.collect_garbage().await;
    assert_eq!(owner.list_keys("log/").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn creations_that_race_a_deletion_succeed_or_report_an_existing_tenant() {
    for delay_ms in (0..150).step_by(5) {
        let store = create_slow_store(Duration::from_millis(10));
        let owner = Owner::import(&store, "app", Pages::generate(512, 100), DAY).await;
        let bucket = &owner.log.bucket;
        owner.seal_deleted().await;
        let delete = async {
            sleep(Duration::from_millis(delay_ms)).await;
            pagefill_storage::finish_deletion(bucket).await.unwrap();
        };
        let create = async |delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            match create_empty_tenant(&store, &bucket.tenant).await {
                Ok(_) => 1,
                Err(StorageError::TenantExists(_)) => 0,
                Err(error) => panic!("delay {delay_ms}: {error}"),
            }
        };
        let ((), first, second) = tokio::join!(delete, create(20), create(delay_ms));
        assert_eq!(first + second, 1, "delay {delay_ms}");
        assert_eq!(owner.verify().await.unwrap(), Txid::FIRST);
    }
}

#[tokio::test(start_paused = true)]
async fn tenant_without_an_owner_loses_its_expired_restore_points_and_pins() {
    let mut source = Owner::create(DAY).await;
    source.fork("fork", Latest).await.unwrap().delete().await;
    source.commit_small_writes(3).await;
    source.rewrite_backup().await;
    let bucket = &source.log.bucket;
    assert_eq!(
        collect_closed_tenant(bucket, None)
            .await
            .unwrap()
            .deleted_count,
        0
    );

    sleep(2 * DAY).await;
    sweep_all(&source.store).await;
    collect_closed_tenant(bucket, None).await.unwrap();
    assert_eq!(source.list_keys("layers/").await.len(), 1);
    assert_eq!(source.list_keys("log/").await.len(), 1);
    source.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn collection_by_another_server_spares_a_job_that_outlives_its_epoch() {
    let store = create_slow_store(Duration::from_millis(10));
    let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), DAY).await;
    owner.fork("fork", Latest).await.unwrap().delete().await;
    purge_deleted_tenants(&TenantBucket::new(&store, &parse_name("fork")))
        .await
        .unwrap();
    owner.commit_small_writes(3).await;
    owner.compact(CompactionGoal::Tail).await;
    let mut job = std::pin::pin!((owner.compactor.plan(CompactionGoal::Snapshot).unwrap()).run());
    let layer_count = owner.list_keys("layers/").await.len();
    while owner.list_keys("layers/").await.len() == layer_count {
        assert!(timeout(Duration::from_millis(1), &mut job).await.is_err());
    }
    // The job is suspended before its publication, and holds the lock that orders publications.
    // So the change of the manifest in the owner's next epoch comes from another `Compactor`.
    let mut next = owner.start_successor().await;
    next.commit_small_writes(1).await;
    next.compact(CompactionGoal::DueTail).await;
    owner.compactor.set_epoch(next.position.epoch);
    collect_closed_tenant(&owner.log.bucket, None)
        .await
        .unwrap();
    job.await.unwrap();
    next.verify().await.unwrap();
}

impl Owner {
    /// Ends the epoch without a successor and compacts the tail, as an idle closure does.
    pub async fn release(&self) {
        let seal = Seal::new(Successor::Released);
        assert!(self.log.seal(self.position.epoch, seal, 1).await.unwrap());
        self.compact(CompactionGoal::Tail).await;
    }
}

#[tokio::test(start_paused = true)]
async fn released_tenant_loses_the_layers_that_its_last_owner_replaced() {
    let mut owner = Owner::create(DAY).await;
    for _ in 0..3 {
        owner.commit_small_writes(3).await;
        owner.compact(CompactionGoal::Tail).await;
        owner.compact(CompactionGoal::Snapshot).await;
    }
    sleep(2 * DAY).await;
    let bucket = &owner.log.bucket;
    let report = collect_closed_tenant(bucket, None).await.unwrap();
    assert!(report.has_unpublished_layers && report.clean_revision.is_none());

    owner.release().await;
    let report = collect_closed_tenant(bucket, None).await.unwrap();
    assert_eq!(owner.list_keys("layers/").await.len(), 1);
    let repeat = collect_closed_tenant(bucket, report.clean_revision).await;
    assert_eq!(repeat.unwrap().manifest, report.manifest);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn collection_of_a_released_tenant_fences_the_jobs_of_its_last_owner() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(3).await;
    owner.compact(CompactionGoal::Tail).await;
    let job = owner.compactor.plan(CompactionGoal::Snapshot).unwrap();
    owner.release().await;
    collect_closed_tenant(&owner.log.bucket, None)
        .await
        .unwrap();
    assert!(matches!(job.run().await, Err(StorageError::Superseded(_))));
    owner.check_backup().await;
}

/// Returns the owner of a tenant whose oldest restore point is followed by a large commit that was
/// uploaded in the epoch before that of the point.
async fn commit_across_epochs() -> Owner {
    let mut previous = Owner::create(DAY).await;
    previous.commit_small_writes(1).await;
    let mut owner = previous.start_successor().await;
    owner.compact(CompactionGoal::DueTail).await;
    sleep(2 * DAY).await;
    owner.collect_garbage().await;
    let write = owner.get_pages().generate_write(1, 500);
    previous.timestamp_ms = owner.store.get_unix_time_ms();
    let (_, record) = previous.prepare_record(&write, 1).await;
    assert!(owner.append_record((owner.position, record)).await);
    (owner.position, owner.timestamp_ms) = (owner.position.add_slots(1), previous.timestamp_ms);
    owner.states = previous.states.split_off(&owner.get_txid());
    owner.commit_small_writes(1).await;
    owner
}

#[tokio::test(start_paused = true)]
async fn large_commit_that_spans_epochs_survives_deletion_copy_and_undeletion() {
    let owner = commit_across_epochs().await;
    owner.delete().await;
    let destination = Store::new_in_memory();
    let copy = claim_copy(&owner.store, &destination).await.unwrap();
    assert!(copy.run_round().await.unwrap().failures.is_empty());
    assert_eq!(list_keys(&destination, "layers/commit").await.len(), 1);

    let undeleted = owner.undelete().await.unwrap();
    undeleted.rewrite_backup().await;
    undeleted.check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn expired_tenant_loses_its_large_commits_while_a_later_one_is_retained() {
    let first = commit_across_epochs().await;
    first.delete().await;
    sleep(2 * DAY).await;
    let second = Owner::import(&first.store, "app", Pages::generate(512, 10), DAY).await;
    second.delete().await;
    sweep_all(&first.store).await;
    assert_eq!(first.list_keys("layers/commit").await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn late_delete_of_an_entry_keeps_later_tenants_listed() {
    let mut owner = Owner::create(DAY).await;
    let store = &owner.store.clone();
    let names = ["app", "app-2"].map(parse_name);
    create_empty_tenant(store, &names[1]).await.unwrap();
    let mut deleted_keys = Vec::new();
    for generation in 0..12 {
        let mut keys = list_keys(store, "tenants/").await;
        owner.delete().await;
        assert_eq!(list_keys(store, "tenants/").await, ["tenants/app-2"]);
        keys.retain(|key| key != "tenants/app-2");
        deleted_keys.extend(keys);
        owner = match generation % 2 {
            0 => owner.undelete().await.unwrap(),
            _ => Owner::import(store, "app", Pages::generate(512, 10), DAY).await,
        };
        store.delete(&deleted_keys, PRIORITY).await.unwrap();
        assert_eq!(list_registered_tenants(store).await.unwrap(), names);
    }
}

#[tokio::test(start_paused = true)]
async fn name_with_an_entry_of_an_earlier_release_is_listed_once_and_unlisted_by_its_deletion() {
    let first = Owner::create(DAY).await;
    first.delete().await;
    let (store, second) = (&first.store, first.undelete().await.unwrap());
    (store.put("tenants/app", Default::default(), PRIORITY).await).unwrap();
    let names = list_registered_tenants(store).await.unwrap();
    assert_eq!(names, [parse_name("app")]);
    second.delete().await;
    assert_eq!(list_keys(store, "tenants/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn listings_are_repaired_after_late_requests() {
    let active = Owner::create(DAY).await;
    let store = &active.store;
    let deleted = Owner::import(store, "deleted", Pages::generate(512, 10), DAY).await;
    deleted.delete().await;
    let keys = ["tenants/app", "deleted/deleted"].map(String::from);
    store.delete(&keys, PRIORITY).await.unwrap();
    let names = ["app", "deleted"].map(parse_name);
    assert_eq!(list_all_names(store).await.unwrap(), names.clone().into());

    repair_listings(store, |_| true).await.unwrap();
    sweep_all(store).await;
    assert_eq!(list_registered_tenants(store).await.unwrap(), names[..1]);
    assert_eq!(list_deleted_tenants(store).await.unwrap(), names[1..]);

    sleep(2 * DAY).await;
    sweep_all(store).await;
    (store
        .put("tenants/deleted", Default::default(), PRIORITY)
        .await)
        .unwrap();
    collect_closed_tenant(&deleted.log.bucket, None)
        .await
        .unwrap();
    sweep_all(store).await;
    assert_eq!(list_registered_tenants(store).await.unwrap(), names[..1]);
    assert_eq!(deleted.list_keys("layers/").await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn upload_that_arrives_after_a_purge_is_deleted() {
    for has_server_died in [false, true] {
        let mut owner = Owner::create(DAY).await;
        owner.delete().await;
        let purge = purge_deleted_tenants(&owner.log.bucket).await.unwrap();
        let write = owner.get_pages().generate_write(1, 500);
        owner.prepare_record(&write, 1).await;
        assert_eq!(owner.list_keys("layers/").await.len(), 1);
        if has_server_died {
            repair_listings(&owner.store, |_| true).await.unwrap();
            sweep_all(&owner.store).await;
        } else {
            purge.delete_late_layers().await;
        }
        assert_eq!(owner.list_keys("layers/").await.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_releases_the_pin_of_a_name_on_its_own_layers() {
    let original = Owner::create(DAY).await;
    let copy = original.fork("copy", Latest).await.unwrap();
    original.delete().await;
    copy.fork("app", Latest).await.unwrap().delete().await;
    copy.delete().await;
    for owner in [&copy, &original] {
        purge_deleted_tenants(&owner.log.bucket).await.unwrap();
    }
    assert_eq!(list_keys(&copy.store, "/layers/").await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn interrupted_purge_of_a_reused_name_can_be_repeated() {
    let deleted = Owner::create(DAY).await;
    deleted.delete().await;
    let owner = Owner::import(&deleted.store, "app", Pages::generate(512, 10), DAY).await;
    let purge = || purge_deleted_tenants(&owner.log.bucket);
    assert!(timeout(Duration::from_secs(1), purge()).await.is_err());
    purge().await.unwrap();
    assert_eq!(owner.list_keys("layers/").await.len(), 1);
    assert!(matches!(
        purge().await,
        Err(StorageError::DeletedTenantNotFound { .. })
    ));
}
