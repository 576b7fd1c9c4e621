use std::{sync::Arc, time::Duration};

use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{LogRecord, Position, Slot, Txid};
use pagefill_storage::{COLLECTION_GRACE, CompactionGoal, Log, RestoreTarget, StorageError};
use pagefill_store::{Store, Tuning};
use tokio::time::{sleep, timeout};

use crate::support::*;

async fn open_at_floor(owner: &Owner) -> Log {
    Log::open(owner.log.bucket.clone(), PRIORITY).await.unwrap()
}

async fn create_slow_owner() -> Owner {
    Owner::import(
        &create_slow_store(Duration::from_millis(10)),
        "app",
        Pages::generate(512, 300),
        Duration::ZERO,
    )
    .await
}

#[tokio::test(start_paused = true)]
async fn reader_catches_up_across_epochs_with_any_window() {
    let mut owner = Owner::create(DAY).await;
    for commit_count in [5, 0, 300, 1] {
        owner = owner.start_successor().await;
        owner.commit_small_writes(commit_count).await;
    }
    for window in [0, 1, 2, 16, u64::MAX] {
        let reader = open_at_floor(&owner).await;
        reader.catch_up(window, PRIORITY).await.unwrap();
        assert_eq!(reader.lock_head().state, owner.log.lock_head().state);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_reader_catches_up_while_the_owner_keeps_committing() {
    for (latency_ms, interval_ms) in [(1300, 80), (2500, 8)] {
        let objects = Arc::new(InMemory::new());
        let store = Store::from_object_store(objects.clone(), Tuning::default());
        let config = ThrottleConfig {
            wait_get_per_call: Duration::from_millis(latency_ms),
            wait_list_per_call: Duration::from_millis(latency_ms),
            ..ThrottleConfig::default()
        };
        let slow_objects = Arc::new(ThrottledStore::new(objects, config));
        let slow_store = Store::from_object_store(slow_objects, Tuning::default());
        let mut owner = Owner::import(&store, "app", Pages::generate(512, 3), DAY).await;
        owner.commit_small_writes(400).await;
        let durable_txid = owner.get_txid();
        let commit_writes = async {
            loop {
                owner.commit_small_writes(1).await;
                sleep(Duration::from_millis(interval_ms)).await;
            }
        };
        let result = tokio::select! {
            result = timeout(Duration::from_secs(300), open_log(&slow_store, "app")) => result,
            result = commit_writes => result,
        };
        let log =
            result.unwrap_or_else(|_| panic!("no result in 300 s at latency_ms {latency_ms}"));
        assert!(log.unwrap().lock_head().state.txid >= durable_txid);
    }
}

/// Returns an owner, and a store whose reads of the same objects take `latency`.
async fn create_owner_and_slow_store(latency: Duration) -> (Owner, Store) {
    let objects = Arc::new(InMemory::new());
    let store = Store::from_object_store(objects.clone(), Tuning::default());
    let config = ThrottleConfig {
        wait_get_per_call: latency,
        wait_list_per_call: latency,
        ..ThrottleConfig::default()
    };
    let slow_objects = Arc::new(ThrottledStore::new(objects, config));
    let owner = Owner::import(&store, "app", Pages::generate(512, 3), DAY).await;
    (
        owner,
        Store::from_object_store(slow_objects, Tuning::default()),
    )
}

#[tokio::test(start_paused = true)]
async fn slow_reader_catches_up_while_each_manifest_has_a_floor_past_its_head() {
    // No manifest is recent enough to be trusted when it arrives.
    let latency = COLLECTION_GRACE + Duration::from_millis(200);
    let (mut owner, slow_store) = create_owner_and_slow_store(latency).await;
    owner.commit_small_writes(5).await;
    let durable_txid = owner.get_txid();
    let commit_and_compact = async {
        loop {
            sleep(Duration::from_secs(2)).await;
            owner.commit_small_writes(20).await;
            owner.compact(CompactionGoal::Tail).await;
        }
    };
    let result = tokio::select! {
        result = timeout(Duration::from_secs(120), open_log(&slow_store, "app")) => result,
        result = commit_and_compact => result,
    };
    let log = result.expect("no result in 120 s").unwrap();
    assert!(log.lock_head().state.txid >= durable_txid);
}

#[tokio::test(start_paused = true)]
async fn probe_before_a_seal_detects_a_record_that_was_lost_after_the_listing() {
    let (mut owner, slow_store) = create_owner_and_slow_store(Duration::from_millis(100)).await;
    let reader = open_log(&slow_store, "app").await.unwrap();
    owner.commit_small_writes(5).await;
    let lose_record = async {
        sleep(Duration::from_millis(150)).await;
        owner.commit_small_writes(400).await;
        let lost_position = owner.position;
        owner.commit_small_writes(3).await;
        owner.delete_record(lost_position).await;
    };
    let probe = reader.probe_until_end(|| reader.catch_up(1, PRIORITY));
    let (result, ()) = tokio::join!(probe, lose_record);
    assert!(
        matches!(result, Err(StorageError::LogGap { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn reader_of_a_long_tail_detects_a_lost_record() {
    for earlier_count in [127, 128, 191, 192, 320] {
        let mut owner = Owner::create(DAY).await;
        owner.commit_small_writes(earlier_count).await;
        let lost_position = owner.position;
        owner.commit_small_writes(3).await;
        owner.delete_record(lost_position).await;
        let result = open_log(&owner.store, "app").await.map(drop);
        assert!(
            matches!(result, Err(StorageError::LogGap { .. })),
            "{result:?} after {earlier_count} records"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn exactly_one_of_several_successors_owns_the_next_epoch() {
    let mut owner = create_slow_owner().await;
    for _ in 0..20 {
        let mut logs = Vec::new();
        for _ in 0..4 {
            logs.push(open_log(&owner.store, "app").await.unwrap());
            owner.commit_small_writes(fastrand::usize(..3)).await;
        }
        let seal = async |log: &Log| {
            sleep(Duration::from_millis(fastrand::u64(..30))).await;
            log.seal(owner.position.epoch, generate_seal(), fastrand::u64(1..5))
                .await
                .unwrap()
        };
        let outcomes = futures::future::join_all(logs.iter().map(seal)).await;
        assert_eq!(outcomes.iter().filter(|is_owner| **is_owner).count(), 1);
        for log in &logs[1..] {
            assert_eq!(log.lock_head().state, logs[0].lock_head().state);
        }
        assert_eq!(logs[0].lock_head().state.txid, owner.get_txid());
        owner = owner.start_successor().await;
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_from_a_busy_owner_keeps_every_acknowledged_commit() {
    let mut owner = create_slow_owner().await;
    let successor = open_at_floor(&owner).await;
    successor.catch_up(1, PRIORITY).await.unwrap();
    let epoch = owner.position.epoch;
    let write_until_deposed = async {
        for _ in 0..1000 {
            let (acknowledged_txid, record) =
                (owner.get_txid(), owner.prepare_small_record().await);
            if !owner.append_record(record).await {
                return acknowledged_txid;
            }
        }
        panic!("the owner was never deposed");
    };
    let seal = async {
        sleep(Duration::from_millis(500)).await;
        assert!(successor.seal(epoch, generate_seal(), 1).await.unwrap());
    };
    let (acknowledged_txid, ()) = tokio::join!(write_until_deposed, seal);
    assert!(acknowledged_txid > Txid::new(20));
    assert_eq!(successor.lock_head().state.txid, acknowledged_txid);
}

#[tokio::test(start_paused = true)]
async fn stale_reader_and_successor_do_not_trust_collected_slots() {
    let mut owner = Owner::create(Duration::ZERO).await;
    owner.commit_small_writes(2).await;
    let (reader, successor) = (
        open_log(&owner.store, "app").await.unwrap(),
        open_log(&owner.store, "app").await.unwrap(),
    );
    owner.commit_small_writes(10).await;
    owner.rewrite_backup().await;
    owner.commit_small_writes(1).await;

    reader.catch_up(1, PRIORITY).await.unwrap();
    assert_eq!(reader.lock_head().state.txid, owner.get_txid());
    assert!(
        successor
            .seal(owner.position.epoch, generate_seal(), 3)
            .await
            .unwrap()
    );
    assert_eq!(successor.lock_head().state.txid, owner.get_txid());
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn deposed_owner_can_neither_commit_nor_compact_nor_collect() {
    let mut deposed = Owner::create(Duration::ZERO).await;
    deposed.commit_small_writes(5).await;
    let job = deposed.compactor.plan(CompactionGoal::Tail).unwrap();
    let mut owner = deposed.start_successor().await;
    owner.commit_small_writes(5).await;
    owner.rewrite_backup().await;

    let record = deposed.prepare_small_record().await;
    assert!(!deposed.append_record(record).await);
    assert!(matches!(job.run().await, Err(StorageError::Superseded(_))));
    assert!(matches!(
        deposed.compactor.find_garbage().await,
        Err(StorageError::Superseded(_))
    ));
    owner.check_backup().await;
    assert_eq!(
        owner.collect_garbage().await,
        1,
        "the deposed owner's upload is an orphan"
    );
}

#[tokio::test(start_paused = true)]
async fn gap_in_a_failed_pipeline_ends_the_log() {
    let mut crashed = Owner::create(DAY).await;
    crashed.commit_small_writes(3).await;
    let delayed_record = crashed.prepare_small_record().await;
    for _ in 0..5 {
        let record = crashed.prepare_small_record().await;
        assert!(!crashed.append_record(record).await);
    }
    assert_eq!(crashed.verify().await.unwrap(), Txid::new(4));
    let mut owner = crashed.start_successor().await;
    assert!(!crashed.append_record(delayed_record).await);
    owner.commit_small_writes(2).await;
    assert_eq!(owner.verify().await.unwrap(), Txid::new(6));
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn lost_record_is_an_error_and_never_an_older_state() {
    for (first_slot, lost_count) in (0..19).map(|slot| (slot, 1)).chain([(2, 10)]) {
        let mut owner = Owner::create(DAY).await;
        owner.commit_small_writes(20).await;
        for slot in first_slot..first_slot + lost_count {
            owner
                .delete_record(Position {
                    slot: Slot::new(slot),
                    ..owner.position
                })
                .await;
        }
        let reader = open_at_floor(&owner).await;
        let errors = [
            owner.verify().await.err(),
            owner.restore(RestoreTarget::Latest).await.err(),
            owner.fork("fork", RestoreTarget::Latest).await.err(),
            reader.catch_up(16, PRIORITY).await.err(),
            reader.catch_up(1, PRIORITY).await.err(),
            reader
                .seal(owner.position.epoch, generate_seal(), 1)
                .await
                .err(),
        ];
        let readable_txid = Txid::new(first_slot + 1);
        for error in errors {
            assert!(
                matches!(error, Some(StorageError::LogGap { txid, .. }) if txid == readable_txid),
                "slot {first_slot}: {error:?}"
            );
        }
        assert_eq!(
            owner.list_keys("log/00000001-").await.len() as u64,
            20 - lost_count
        );
        assert_eq!(
            owner
                .restore(RestoreTarget::Txid(readable_txid))
                .await
                .unwrap()
                .1,
            owner.states[&readable_txid]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lost_records_beyond_any_window_fail_a_new_reader_and_a_follower() {
    for lost_count in [1, 2, 200] {
        let mut owner = Owner::create(DAY).await;
        owner.commit_small_writes(14).await;
        let (follower, first_lost) = (open_log(&owner.store, "app").await.unwrap(), owner.position);
        owner.commit_small_writes(lost_count as usize + 1).await;
        for index in 0..lost_count {
            owner.delete_record(first_lost.add_slots(index)).await;
        }
        for (log, window) in [(follower, 1), (open_at_floor(&owner).await, 16)] {
            let result = log.catch_up(window, PRIORITY).await;
            assert!(
                matches!(result, Err(StorageError::LogGap { txid, .. }) if txid == Txid::new(15)),
                "{lost_count} lost records, window {window}: {result:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lost_last_record_fails_a_reader_that_knows_a_peers_progress() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(2).await;
    let last_position = owner.position;
    owner.commit_small_writes(1).await;
    owner.delete_record(last_position).await;
    let readers = [open_at_floor(&owner).await, open_at_floor(&owner).await];
    readers[0].record_proof(owner.position);
    readers[1].catch_up(1, PRIORITY).await.unwrap();
    let entry_count = readers[1].lock_head().state.entry_count + 1;
    readers[1].record_stored_entries(owner.position.epoch, entry_count);
    for reader in readers {
        let result = reader.catch_up(1, PRIORITY).await;
        assert!(
            matches!(result, Err(StorageError::LogGap { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn purged_record_is_no_gap_for_a_reader_that_knows_a_peers_progress() {
    let mut owner = Owner::create(DAY).await;
    owner.commit_small_writes(2).await;
    let reader = open_log(&owner.store, "app").await.unwrap();
    owner.commit_small_writes(2).await;
    reader.record_proof(owner.position);
    owner.delete().await;
    (pagefill_storage::purge_deleted_tenants(&owner.log.bucket).await).unwrap();
    reader.catch_up(1, PRIORITY).await.unwrap();
    assert!(reader.lock_head().state.is_deleted);
}

#[tokio::test(start_paused = true)]
async fn lost_seal_is_an_error() {
    let mut first = Owner::create(DAY).await;
    first.commit_small_writes(3).await;
    let mut second = first.start_successor().await;
    second.commit_small_writes(1).await;
    first.delete_record(first.position).await;
    assert!(matches!(
        second.verify().await,
        Err(StorageError::LogGap { txid, .. }) if txid == Txid::new(4)
    ));
}

#[tokio::test(start_paused = true)]
async fn seal_in_the_slot_of_a_lost_record_does_not_count() {
    let mut owner = Owner::create(DAY).await;
    let (successor, position) = (open_log(&owner.store, "app").await.unwrap(), owner.position);
    owner.commit_small_writes(3).await;
    owner.delete_record(position).await;
    let result = successor.seal(position.epoch, generate_seal(), 3).await;
    assert!(
        matches!(
            result,
            Err(StorageError::LogGap {
                txid: Txid::FIRST,
                ..
            })
        ),
        "{result:?}"
    );
    assert!(matches!(
        owner.verify().await,
        Err(StorageError::LogGap {
            txid: Txid::FIRST,
            ..
        })
    ));
}

#[tokio::test(start_paused = true)]
async fn reader_that_races_a_live_owner_reports_no_gap() {
    for seed in list_seeds(30) {
        fastrand::seed(seed);
        let mut owner = Owner::create(DAY).await;
        let (reader, store) = (open_at_floor(&owner).await, owner.store.clone());
        let write = async {
            for _ in 0..60 {
                owner.commit_small_writes(1).await;
                if fastrand::bool() {
                    tokio::task::yield_now().await;
                }
            }
        };
        let read = async {
            for _ in 0..20 {
                reader
                    .catch_up(fastrand::u64(..256), PRIORITY)
                    .await
                    .unwrap();
                open_log(&store, "app").await.unwrap();
            }
        };
        tokio::join!(write, read);
    }
}

#[tokio::test(start_paused = true)]
async fn commit_that_skips_a_txid_is_refused() {
    let mut owner = Owner::create(DAY).await;
    let (position, _) = owner.prepare_small_record().await;
    let (_, record @ LogRecord::Commit(_)) = owner.prepare_small_record().await else {
        unreachable!()
    };
    assert!(
        owner
            .log
            .apply(position, record)
            .unwrap_err()
            .to_string()
            .contains("do not follow txid 1")
    );
    assert_eq!(owner.log.get_position(), position);
}

#[tokio::test(start_paused = true)]
async fn log_is_read_and_sealed_while_every_request_outlasts_the_collection_grace() {
    let store = create_slow_store(COLLECTION_GRACE.mul_f64(1.2));
    let owner = Owner::import(&store, "app", Pages::generate(512, 10), DAY);
    let take_over = async { owner.await.start_successor().await.position };
    let position = timeout(100 * COLLECTION_GRACE, take_over).await.unwrap();
    assert_eq!(position.epoch.get(), 2);
}
