//! The copy of a bucket whose source goes back, and whose writer stops or is late.

use std::{collections::HashMap, pin::pin, time::Duration};

use bytes::Bytes;
use pagefill_format::{
    Commit, IdempotencyRecord, LogRecord, Manifest, Position, RequestId, Txid, envelope::Envelope,
};
use pagefill_storage::{
    BucketCopy, CompactionGoal, Log, RestoreTarget::Latest, StorageError, TenantBucket, end_copy,
    list_restore_points, purge_deleted_tenants, raise_retention, read_cluster_settings,
    set_retention,
};
use pagefill_store::Store;
use tokio::time::{sleep, timeout};

use crate::{copy::run_round, support::*};

const LATENCY: Duration = Duration::from_millis(10);

async fn expect_failure(copy: &BucketCopy, expected: &str) {
    let failures = copy.run_round().await.unwrap().failures;
    let is_expected = |(_, error): &(_, StorageError)| error.to_string().contains(expected);
    assert!(failures.iter().any(is_expected), "{expected}: {failures:?}");
}

async fn read_bytes(store: &Store, key: &str) -> Bytes {
    store.get(key, PRIORITY).await.unwrap().unwrap().bytes
}

/// Deletes the last `count` records of the owner's log, and returns the owner as it was before them.
async fn lose_last_records(owner: &Owner, count: u64) -> Owner {
    for index in 1..=count {
        let slot = owner.position.slot.checked_sub(index).unwrap();
        owner
            .delete_record(Position {
                slot,
                ..owner.position
            })
            .await;
    }
    let mut earlier = owner.clone();
    (earlier.states).split_off(&Txid::new(owner.get_txid().get() - count + 1));
    earlier
}

#[tokio::test(start_paused = true)]
async fn copy_is_kept_when_its_source_has_lost_its_last_records() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    app.commit_small_writes(5).await;
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    let earlier = lose_last_records(&app, 2).await;
    expect_failure(&copy, "does not continue").await;
    earlier.start_successor().await.commit_small_writes(9).await;
    expect_failure(&copy, "does not continue").await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn records_of_an_abandoned_history_are_copied_again() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.commit_small_writes(3).await;
    // An interrupted round has copied these records, and not the manifest.
    for key in app.list_keys("log/").await {
        let bytes = read_bytes(&app.store, &key).await;
        destination.put(&key, bytes, PRIORITY).await.unwrap();
    }
    let mut app = lose_last_records(&app, 2).await.start_successor().await;
    app.commit_small_writes(2).await;
    run_round(&copy).await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn lost_record_below_the_floor_fails_the_tenant_until_it_is_back() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    app.commit_small_writes(4).await;
    app.compact(CompactionGoal::Tail).await;
    for key in app.list_keys("log/00000001").await {
        let bytes = read_bytes(&app.store, &key).await;
        (app.store.delete(std::slice::from_ref(&key), PRIORITY).await).unwrap();
        expect_failure(&copy, &key).await;
        app.store.put(&key, bytes, PRIORITY).await.unwrap();
    }
    run_round(&copy).await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn gap_after_the_seal_of_an_epoch_that_the_history_has_dropped_is_no_loss() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    app.commit_small_writes(2).await;
    // The successor seals the first two free slots, and leaves the third as a gap.
    for is_stored in [false, true, false, true, false, true] {
        let (position, record) = app.prepare_small_record().await;
        if is_stored {
            (app.log
                .create_record(position, &record.encode(), PRIORITY)
                .await)
                .unwrap();
        }
    }
    let log = app.start_successor().await.log;
    for _ in 0..pagefill_format::MAX_HISTORY_LENGTH {
        let seal = log.seal(log.get_position().epoch, generate_seal(), 3);
        assert!(seal.await.unwrap());
    }
    let app = app.start_successor().await;
    app.compact(CompactionGoal::Tail).await;
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    // The loss of the epoch's end leaves no gap within the epoch.
    let (keys, mut records) = (app.list_keys("log/00000001").await, Vec::new());
    for key in &keys[1..] {
        records.push((key, read_bytes(&app.store, key).await));
    }
    app.store.delete(&keys[1..], PRIORITY).await.unwrap();
    expect_failure(&copy, "does not exist").await;
    for (key, bytes) in records {
        app.store.put(key, bytes, PRIORITY).await.unwrap();
    }
    // The loss of either commit, or of the seal, is still a failure.
    for key in app.list_keys("log/00000001").await.into_iter().take(3) {
        let bytes = read_bytes(&app.store, &key).await;
        (app.store.delete(std::slice::from_ref(&key), PRIORITY).await).unwrap();
        expect_failure(&copy, "does not exist").await;
        app.store.put(&key, bytes, PRIORITY).await.unwrap();
    }
    run_round(&copy).await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn retention_of_a_copy_is_shortened_only_by_an_intact_source() {
    let (app, destination) = (Owner::create(30 * DAY).await, Store::new_in_memory());
    let (source, copy) = (
        &app.store,
        claim_copy(&app.store, &destination).await.unwrap(),
    );
    let read_retention = async || {
        let settings = read_cluster_settings(&destination, PRIORITY).await;
        Duration::from_millis(settings.unwrap().retention_ms.unwrap())
    };
    run_round(&copy).await;
    set_retention(source, 20 * DAY).await.unwrap();
    run_round(&copy).await;
    assert_eq!(read_retention().await, 20 * DAY);

    (source.delete(&list_keys(source, "").await, PRIORITY).await).unwrap();
    raise_retention(source, None).await.unwrap();
    expect_failure(&copy, "manifest").await;
    set_retention(source, DAY).await.unwrap();
    expect_failure(&copy, "manifest").await;
    assert_eq!(read_retention().await, 20 * DAY);
}

#[tokio::test(start_paused = true)]
async fn deletion_is_copied_before_its_tombstone_exists() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.commit_small_writes(2).await;
    app.seal_deleted().await;
    assert_eq!(run_round(&copy).await.changed_count, 1);
    let copied = app.read_from(&destination);
    assert!(matches!(
        copied.restore(Latest).await,
        Err(StorageError::TenantNotFound(_))
    ));
    let bucket = TenantBucket::new(&destination, &parse_name("app"));
    (pagefill_storage::undelete_tenant(&bucket, None).await).unwrap();
    copied.check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn new_copy_keeps_the_token_revocation_of_a_purged_tenant() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    app.delete().await;
    purge_deleted_tenants(&app.log.bucket).await.unwrap();
    run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
    let read_revocation = async |store| {
        let bucket = TenantBucket::new(store, &parse_name("app"));
        let manifest = bucket.read_existing_manifest(PRIORITY).await;
        manifest.unwrap().tokens_valid_from_ms
    };
    let expected = read_revocation(&app.store).await;
    assert_eq!(
        (read_revocation(&destination).await, expected > 0),
        (expected, true)
    );
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_copy_follows_every_change() {
    let mut app = Owner::create(DAY).await;
    let (second, third) = (Store::new_in_memory(), Store::new_in_memory());
    let first_copy = claim_copy(&app.store, &second).await.unwrap();
    run_round(&first_copy).await;
    let second_copy = claim_copy(&second, &third).await.unwrap();
    for round in 0..4 {
        if round == 2 {
            app = app.start_successor().await;
        }
        app.commit_small_writes(2).await;
        run_round(&first_copy).await;
        assert_eq!(run_round(&second_copy).await.changed_count, 1);
        app.read_from(&third).check_every_state().await;
    }
}

/// The round stops at each of its steps, a cluster starts on the copy, and then the round goes on.
#[tokio::test(start_paused = true)]
async fn late_round_never_changes_the_tenants_of_a_recovered_cluster() {
    for (delay_ms, is_copied) in (5..400)
        .step_by(10)
        .flat_map(|ms| [(ms, false), (ms, true)])
    {
        let (source, destination) = (create_slow_store(LATENCY), create_slow_store(LATENCY));
        let mut app = Owner::import(&source, "app", Pages::generate(512, 30), DAY).await;
        app.commit_small_writes(3).await;
        app.fork("fork", Latest).await.unwrap();
        let copy = claim_copy(&source, &destination).await.unwrap();
        if is_copied {
            run_round(&copy).await;
            app.commit_small_writes(3).await;
        }
        let mut round = pin!(copy.run_round());
        let is_finished = (timeout(Duration::from_millis(delay_ms), &mut round).await).is_ok();
        end_copy(&destination).await.unwrap();
        let mut recovered = match open_log(&destination, "app").await {
            Ok(_) => app.read_from(&destination).start_successor().await,
            Err(_) => Owner::import(&destination, "app", Pages::generate(512, 20), DAY).await,
        };
        recovered.commit_small_writes(2).await;
        if !is_finished {
            _ = round.await;
        }
        recovered.check_every_state().await;
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_opens_a_copied_tenant_fences_a_delayed_write_of_its_manifest() {
    for operation in ["open", "list restore points", "fork"] {
        let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
        run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
        let bucket = TenantBucket::new(&destination, &parse_name("app"));
        let (_, version) = bucket.read_active_manifest(PRIORITY).await.unwrap();
        let key = bucket.format_key("manifest");
        match operation {
            "open" => drop(Log::open_settled(bucket, PRIORITY).await.unwrap()),
            "fork" => drop(
                app.read_from(&destination)
                    .fork("fork", Latest)
                    .await
                    .unwrap(),
            ),
            _ => drop(list_restore_points(&bucket, Latest, 1).await.unwrap()),
        }
        let delayed_write = destination.replace(&key, "later".into(), Some(&version), PRIORITY);
        assert_eq!(delayed_write.await.unwrap(), None, "{operation}");
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_writer_deletes_nothing_that_its_successor_has_copied() {
    let (mut app, destination) = (Owner::create(Duration::ZERO).await, Store::new_in_memory());
    app.commit_small_writes(2).await;
    let first = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&first).await;
    app.rewrite_backup().await;
    app.commit_small_writes(1).await;
    // The round is suspended in the grace period before its deletions.
    let mut round = pin!(first.run_round());
    assert!(timeout(Duration::from_secs(2), &mut round).await.is_err());
    app.states = app.states.split_off(&app.get_txid());
    app.commit_small_writes(5).await;
    run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
    _ = round.await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn purge_is_finished_after_a_round_that_stopped_before_its_deletions() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.delete().await;
    purge_deleted_tenants(&app.log.bucket).await.unwrap();
    assert!(
        timeout(Duration::from_secs(2), copy.run_round())
            .await
            .is_err()
    );
    sleep(LATENCY).await;
    run_round(&copy).await;
    assert_eq!(list_keys(&destination, "/layers/").await, [""; 0]);
    assert_eq!(list_keys(&destination, "/boot").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn records_in_flight_are_bounded_in_bytes() {
    let source = Store::new_in_memory();
    let owner = Owner::import(&source, "app", Pages::generate(512, 10), DAY).await;
    let idempotency_record = IdempotencyRecord {
        request_id: RequestId::generate(),
        response: Some(vec![0; 4 << 20].into()),
    };
    for _ in 0..48 {
        let record = LogRecord::Commit(Commit {
            idempotency_records: vec![idempotency_record.clone()],
            ..Commit::default()
        });
        assert!(
            owner
                .append_record((owner.log.get_position(), record))
                .await
        );
    }
    owner.compact(CompactionGoal::Tail).await;
    let destination = create_slow_store(Duration::from_millis(100));
    let copy = claim_copy(&source, &destination).await.unwrap();
    let mut round = pin!(copy.run_round());
    while list_keys(&destination, "log/00000001").await.is_empty() {
        assert!(timeout(LATENCY, &mut round).await.is_err());
    }
    // A round that had read all 192 MiB by now would not notice their loss.
    let keys = owner.list_keys("log/00000001").await;
    source.delete(&keys, PRIORITY).await.unwrap();
    assert_eq!(round.await.unwrap().failures.len(), 1);
}

async fn invert_bit(store: &Store, key: &str) {
    let mut bytes = read_bytes(store, key).await.to_vec();
    bytes[100] ^= 1;
    store.put(key, bytes.into(), PRIORITY).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_commit_that_only_the_log_names_is_verified() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    app.commit(&app.get_pages().generate_write(1, 500), 1).await;
    app.rewrite_backup().await;
    let key = &app.list_keys("layers/commit").await[0];
    invert_bit(&app.store, key).await;
    expect_failure(&copy, "is corrupt").await;
    invert_bit(&app.store, key).await;
    run_round(&copy).await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn failed_read_back_for_a_fork_keeps_the_layer_of_its_origin() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.fork("fork", Latest).await.unwrap();
    // For one round, both stores answer with a damaged layer.
    let key = &app.list_keys("layers/").await[0];
    invert_bit(&app.store, key).await;
    invert_bit(&destination, key).await;
    expect_failure(&copy, "is corrupt").await;
    invert_bit(&destination, key).await;
    app.read_from(&destination).check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn lost_record_after_the_copied_end_fails_the_tenant() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    app.commit_small_writes(1).await;
    run_round(&copy).await;
    let position = app.position;
    app.commit_small_writes(3).await;
    app.delete_record(position).await;
    expect_failure(&copy, "is missing").await;
}

#[tokio::test(start_paused = true)]
async fn truncated_segment_in_the_copy_is_replaced() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    let key = &app.list_keys("layers/").await[0];
    let bytes = read_bytes(&app.store, key).await.slice(..10);
    destination.put(key, bytes, PRIORITY).await.unwrap();
    run_round(&copy).await;
    app.read_from(&destination).check_backup().await;
}

/// A round reads a damaged segment and is suspended, and its successor copies the intact one.
#[tokio::test(start_paused = true)]
async fn late_upload_never_replaces_a_verified_segment() {
    for delay_ms in (5..300).step_by(10) {
        let (source, destination) = (create_slow_store(LATENCY), create_slow_store(LATENCY));
        let app = Owner::import(&source, "app", Pages::generate(512, 30), DAY).await;
        let key = &app.list_keys("layers/").await[0];
        invert_bit(&source, key).await;
        let first = claim_copy(&source, &destination).await.unwrap();
        let mut round = pin!(first.run_round());
        let is_finished = (timeout(Duration::from_millis(delay_ms), &mut round).await).is_ok();
        sleep(LATENCY * 2).await;
        invert_bit(&source, key).await;
        run_round(&claim_copy(&source, &destination).await.unwrap()).await;
        if !is_finished {
            // Its upload arrives, and it stops before its own read-back.
            _ = timeout(LATENCY * 3 / 2, round).await;
        }
        app.read_from(&destination).check_backup().await;
    }
}

#[tokio::test(start_paused = true)]
async fn unlisted_records_without_a_manifest_are_no_tenant() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let bytes = read_bytes(&app.store, &app.list_keys("log/").await[0]).await;
    let orphan = TenantBucket::new(&app.store, &parse_name("orphan"));
    let key = orphan.format_key(format_args!("log/{}", Position::default()));
    app.store.put(&key, bytes, PRIORITY).await.unwrap();
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    assert_eq!(run_round(&copy).await.tenant_count, 1);
}

#[tokio::test(start_paused = true)]
async fn failing_tenant_leaves_no_layer_in_each_round() {
    let (mut app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    let position = app.position;
    app.commit_small_writes(2).await;
    app.compact(CompactionGoal::Tail).await;
    app.commit_small_writes(1).await;
    app.delete_record(position).await;
    expect_failure(&copy, "does not exist").await;
    let expected = list_keys(&destination, "/layers/").await;
    expect_failure(&copy, "does not exist").await;
    assert_eq!(list_keys(&destination, "/layers/").await, expected);
}

#[tokio::test(start_paused = true)]
async fn late_manifest_of_a_fork_is_refused_once_its_pin_is_released() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    app.fork("fork", Latest).await.unwrap();
    run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
    // The round has reserved the fork's name, and the PUT of its manifest is still in flight.
    let key = TenantBucket::new(&destination, &parse_name("fork")).format_key("manifest");
    let late_bytes = read_bytes(&destination, &key).await;
    let mut reserved = Manifest::new_tombstone();
    reserved.state.position.epoch = Manifest::decode(&late_bytes).unwrap().state.position.epoch;
    (destination.put(&key, reserved.encode(), PRIORITY).await).unwrap();
    let object = destination.get(&key, PRIORITY).await.unwrap().unwrap();

    end_copy(&destination).await.unwrap();
    let origin = app.read_from(&destination).start_successor().await;
    origin.delete().await;
    let origin_bucket = TenantBucket::new(&destination, &parse_name("app"));
    purge_deleted_tenants(&origin_bucket).await.unwrap();
    assert_eq!(list_keys(&destination, "/app/layers/").await, [""; 0]);

    let late_put = destination.replace(&key, late_bytes, Some(&object.version), PRIORITY);
    assert!(
        late_put.await.unwrap().is_none(),
        "the fork exists without its layers"
    );
}

async fn read_records(owner: &Owner) -> Vec<(String, Bytes)> {
    let mut records = Vec::new();
    for key in owner.list_keys("log/").await {
        records.push((key.clone(), read_bytes(&owner.store, &key).await));
    }
    records
}

/// Applies the PUTs of an interrupted round more than twice `MAX_CLOCK_ERROR_MS` after this call.
async fn put_records_late(destination: &Store, records: Vec<(String, Bytes)>) {
    // The in-memory store takes modification times from the wall clock.
    std::thread::sleep(Duration::from_millis(4100));
    for (key, bytes) in records {
        destination.put(&key, bytes, PRIORITY).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn late_put_of_an_abandoned_commit_is_replaced_by_the_seal_in_its_slot() {
    let (destination, mut app) = (Store::new_in_memory(), Owner::create(DAY).await);
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.commit_small_writes(3).await;
    let abandoned_records = read_records(&app).await;
    let mut app = lose_last_records(&app, 2).await.start_successor().await;
    app.commit_small_writes(2).await;
    put_records_late(&destination, abandoned_records).await;
    run_round(&copy).await;
    app.read_from(&destination).check_every_state().await;
}

#[tokio::test(start_paused = true)]
async fn late_put_of_an_abandoned_commit_of_equal_length_is_replaced() {
    let (destination, app) = (Store::new_in_memory(), Owner::create(DAY).await);
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    let common_count = app.list_keys("log/").await.len();
    // The source loses a seal and a commit until a commit has the length of a lost one.
    let mut lost_commits = HashMap::new();
    let (mut app, lost_record) = loop {
        let lost_keys = app.list_keys("log/").await.split_off(common_count);
        app.store.delete(&lost_keys, PRIORITY).await.unwrap();
        let mut successor = app.start_successor().await;
        let pages = successor.get_pages();
        let write = pages.generate_write(1, pages.count_pages());
        successor.commit(&write, 1).await;
        let record = read_records(&successor).await.pop().unwrap();
        if let Some(lost_commit) = lost_commits.insert(record.1.len(), record) {
            break (successor, lost_commit);
        }
    };
    let target = pagefill_storage::RestoreTarget::Txid(app.get_txid());
    let expected = app.get_pages().clone();
    app.commit_small_writes(1).await;
    put_records_late(&destination, vec![lost_record]).await;
    run_round(&copy).await;
    let copied = app.read_from(&destination);
    assert_eq!(&copied.restore(Latest).await.unwrap().1, app.get_pages());
    assert_eq!(copied.restore(target).await.unwrap().1, expected);
}

#[tokio::test(start_paused = true)]
async fn late_put_never_replaces_a_record_of_a_later_round() {
    for delay_ms in (5..300).step_by(10) {
        let (source, destination) = (create_slow_store(LATENCY), create_slow_store(LATENCY));
        let mut app = Owner::import(&source, "app", Pages::generate(512, 30), DAY).await;
        let copy = claim_copy(&app.store, &destination).await.unwrap();
        run_round(&copy).await;
        app.commit_small_writes(3).await;
        let mut paused_round = pin!(copy.run_round());
        let is_paused = timeout(Duration::from_millis(delay_ms), &mut paused_round)
            .await
            .is_err();
        sleep(LATENCY * 2).await;
        let copied_state = app.read_from(&destination).restore(Latest).await.unwrap();
        if !is_paused || &copied_state.1 == app.get_pages() {
            break;
        }
        let mut app = lose_last_records(&app, 2).await.start_successor().await;
        app.commit_small_writes(2).await;
        run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
        _ = paused_round.await;
        app.read_from(&destination).check_every_state().await;
    }
}

#[tokio::test(start_paused = true)]
async fn records_of_an_interrupted_round_are_not_uploaded_again() {
    let (destination, mut app) = (Store::new_in_memory(), Owner::create(DAY).await);
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    run_round(&copy).await;
    app.commit_small_writes(3).await;
    let (key, bytes) = read_records(&app).await.pop().unwrap();
    put_records_late(&destination, vec![(key.clone(), bytes)]).await;
    let read_version = async || {
        destination
            .get(&key, PRIORITY)
            .await
            .unwrap()
            .unwrap()
            .version
    };
    let expected = read_version().await;
    run_round(&copy).await;
    assert_eq!(read_version().await, expected);
    app.read_from(&destination).check_every_state().await;
}
