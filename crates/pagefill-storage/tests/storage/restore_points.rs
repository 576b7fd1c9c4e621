use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{LogRecord, MERGE_INTERVAL_MS, Txid};
use pagefill_storage::{
    CompactionGoal, PinBatches, RestoreTarget, TenantBucket, fork_tenant,
    fork_tenant_with_settings, list_registered_tenants,
};
use pagefill_store::{Priority, Store, StoreClock, Tuning};

use crate::support::*;

fn at_unix_ms(timestamp_ms: u64) -> RestoreTarget {
    RestoreTarget::Timestamp(UNIX_EPOCH + Duration::from_millis(timestamp_ms))
}

async fn assert_refused(owner: &Owner, target: RestoreTarget, expected: &[&str]) {
    for error in [
        owner.restore(target).await.err(),
        owner.fork("refused", target).await.err(),
    ] {
        let message = error.unwrap().to_string();
        assert!(
            expected.iter().all(|part| message.contains(part)),
            "{message}"
        );
    }
    assert_eq!(
        list_registered_tenants(&owner.store).await.unwrap(),
        [parse_name(&owner.name)]
    );
}

#[tokio::test(start_paused = true)]
async fn every_retained_txid_and_timestamp_restores_exactly() {
    let mut owner = Owner::create(DAY).await;
    let created_ms = owner.timestamp_ms;
    for round in 0..8 {
        owner.commit_small_writes(45).await;
        match round % 3 {
            0 => owner.rewrite_backup().await,
            1 => owner.compact(CompactionGoal::Tail).await,
            _ => owner = owner.start_successor().await,
        }
    }
    owner.commit_small_writes(5).await;
    owner.collect_garbage().await;
    assert!(owner.log.lock_head().manifest.restore_points.len() > 1);
    for (&txid, pages) in owner
        .states
        .iter()
        .filter(|(txid, _)| txid.get() % 45 < 3 || txid.get() > 360)
    {
        let timestamp_ms = created_ms + 2 * (txid.get() - 1);
        for target in [
            RestoreTarget::Txid(txid),
            at_unix_ms(timestamp_ms),
            at_unix_ms(timestamp_ms + 1),
        ] {
            assert_eq!(
                owner.restore(target).await.unwrap(),
                (txid, pages.clone()),
                "{target}"
            );
        }
        let fork = owner
            .fork(&format!("fork-{txid}"), at_unix_ms(timestamp_ms))
            .await
            .unwrap();
        assert_eq!(fork.get_txid(), txid);
        fork.check_backup().await;
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_name_the_nearest_points() {
    let mut owner = Owner::create(Duration::ZERO).await;
    owner.commit_small_writes(4).await;
    owner.rewrite_backup().await;
    let write = owner.get_pages().generate_write(5, 50);
    owner.commit(&write, 3).await;

    assert_refused(
        &owner,
        RestoreTarget::Txid(Txid::ZERO),
        &["oldest is txid 5"],
    )
    .await;
    assert_refused(
        &owner,
        RestoreTarget::Txid(Txid::new(4)),
        &["oldest is txid 5"],
    )
    .await;
    assert_refused(
        &owner,
        RestoreTarget::Txid(Txid::new(7)),
        &["group", "txid 5 at", "txid 8 at"],
    )
    .await;
    assert_refused(
        &owner,
        RestoreTarget::Txid(Txid::new(9)),
        &["newest is txid 8"],
    )
    .await;
    assert_refused(
        &owner,
        RestoreTarget::Timestamp(UNIX_EPOCH - DAY),
        &["oldest is txid 5"],
    )
    .await;
    assert_refused(
        &owner,
        RestoreTarget::Timestamp(SystemTime::now() + DAY),
        &["newest is txid 8"],
    )
    .await;
    assert_refused(&owner, at_unix_ms(u64::MAX), &["newest is txid 8"]).await;
}

#[tokio::test(start_paused = true)]
async fn restore_points_are_bounded_and_keep_the_oldest() {
    let mut owner = Owner::create(DAY).await;
    for _ in 0..50 {
        let write = owner
            .get_pages()
            .generate_write(3, owner.get_pages().count_pages());
        owner.commit(&write, 300).await;
        owner.rewrite_backup().await;
    }
    assert_eq!(owner.log.lock_head().manifest.restore_points.len(), 32);
    assert_eq!(owner.list_keys("layers/").await.len(), 33);
    for (txid, pages) in &owner.states {
        assert_eq!(
            &owner.restore(RestoreTarget::Txid(*txid)).await.unwrap().1,
            pages
        );
    }
}

#[tokio::test(start_paused = true)]
async fn restore_starts_again_when_its_layers_are_collected() {
    let store = create_slow_store(Duration::from_millis(10));
    let mut owner =
        Owner::import(&store, "app", Pages::generate(512, 30_000), Duration::ZERO).await;
    owner.commit_small_writes(2).await;
    let reference = owner.clone();
    let mut restore = std::pin::pin!(reference.check_backup());
    // The restore reads the manifest, and is not polled again until the layers in it are gone.
    assert!(
        tokio::time::timeout(Duration::from_millis(35), &mut restore)
            .await
            .is_err()
    );
    owner.rewrite_backup().await;
    restore.await;
}

#[tokio::test(start_paused = true)]
async fn record_from_a_fast_clock_does_not_hide_later_commits() {
    for (retention, is_compacted) in [(DAY, false), (DAY, true), (Duration::ZERO, true)] {
        let mut owner = Owner::create(retention).await;
        owner.timestamp_ms += 600_000;
        owner.commit_small_writes(1).await;
        owner.timestamp_ms -= 600_000;
        if is_compacted {
            owner.rewrite_backup().await;
        }
        owner.commit_small_writes(20).await;
        // The in-memory store dates its objects by the system's clock, which is not paused.
        let target = RestoreTarget::Timestamp(SystemTime::now() + Duration::from_millis(500));
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(owner.restore(target).await.unwrap().0, owner.get_txid());
    }
}

#[tokio::test(start_paused = true)]
async fn restore_point_from_a_fast_clock_expires() {
    let mut owner = Owner::create(DAY).await;
    owner.timestamp_ms += 365 * DAY.as_millis() as u64;
    owner.commit_small_writes(1).await;
    owner.rewrite_backup().await;
    assert_eq!(owner.list_keys("layers/").await.len(), 2);
    tokio::time::sleep(2 * DAY).await;
    owner.collect_garbage().await;
    assert_eq!(owner.list_keys("layers/").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn time_among_merged_entries_is_refused_unless_it_is_exact() {
    let mut owner = Owner::create(DAY).await;
    let start_ms = (owner.store.get_unix_time_ms() + 1).next_multiple_of(MERGE_INTERVAL_MS);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (position, LogRecord::Commit(mut commit)) = owner.prepare_small_record().await else {
        panic!("expected a commit");
    };
    (commit.timestamp_ms, commit.entry_count) = (start_ms + 200, 100);
    assert!(
        owner
            .append_record((position, LogRecord::Commit(commit)))
            .await
    );
    for (offset_ms, expected) in [(0, 1), (200, 2)] {
        let (txid, _) = owner
            .restore(at_unix_ms(start_ms + offset_ms))
            .await
            .unwrap();
        assert_eq!(txid, Txid::new(expected));
    }
    let expected = ["multiples of 250 ms", "txid 1 at", "txid 2 at"];
    assert_refused(&owner, at_unix_ms(start_ms + 100), &expected).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_date_of_the_store_expires_nothing() {
    for offset_ms in [2, -2].map(|day_count| day_count * DAY.as_millis() as i64) {
        let clock = Arc::new(StoreClock::default());
        let backend = Arc::new(InMemory::new());
        let store = Store::from_object_store_with_clock(backend, clock.clone(), Tuning::default());
        let true_time_ms = store.get_unix_time_ms();
        let set_offset = |offset_ms| {
            let date_ms = true_time_ms.saturating_add_signed(offset_ms);
            (0..8).for_each(|_| clock.record_date(date_ms, tokio::time::Instant::now()));
        };
        let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), DAY).await;
        owner.timestamp_ms = true_time_ms;
        owner.commit_small_writes(2).await;
        set_offset(offset_ms);
        owner.rewrite_backup().await;
        set_offset(0);
        owner.collect_garbage().await;
        owner.check_every_state().await;

        set_offset(offset_ms);
        owner.delete().await;
        sweep_all(&store).await;
        set_offset(0);
        sweep_all(&store).await;
        owner.undelete().await.unwrap().check_backup().await;
    }
}

/// Returns a client of `backend` whose replies have had the dates at `day_offsets` from the host's clock.
fn connect_with_dates(backend: &Arc<InMemory>, day_offsets: &[i64]) -> Store {
    let clock = Arc::new(StoreClock::default());
    let host_time_ms = clock.get_unix_time_ms();
    for day_count in day_offsets {
        let date_ms = host_time_ms.saturating_add_signed(day_count * DAY.as_millis() as i64);
        (0..8).for_each(|_| clock.record_date(date_ms, tokio::time::Instant::now()));
    }
    Store::from_object_store_with_clock(backend.clone(), clock, Tuning::default())
}

/// Replaces the state of txid 1 by a commit of `store`'s date.
async fn replace_first_state(store: &Store) -> Owner {
    let mut owner = Owner::import(store, "app", Pages::generate(512, 300), DAY).await;
    owner.timestamp_ms = store.get_event_time_ms();
    owner.commit_small_writes(1).await;
    owner
}

#[tokio::test(start_paused = true)]
async fn commit_of_a_server_that_has_seen_only_wrong_dates_expires_nothing_early() {
    for day_offsets in [&[-2][..], &[2, -2]] {
        for collector_offset in [0, -1] {
            let backend = Arc::new(InMemory::new());
            let owner = replace_first_state(&connect_with_dates(&backend, day_offsets)).await;
            let store = connect_with_dates(&backend, &[collector_offset]);
            let successor = owner.read_from(&store).start_successor().await;
            successor.rewrite_backup().await;
            successor.check_every_state().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fast_host_delays_no_expiry() {
    let backend = Arc::new(InMemory::new());
    let owner = replace_first_state(&connect_with_dates(&backend, &[-30])).await;
    owner.rewrite_backup().await;
    owner.check_every_state().await;
    // The store's clock advances by two days, and the host's wall clock stays 28 days ahead of it.
    tokio::time::sleep(2 * DAY).await;
    // The fast host's lead is in the future for a server whose clocks agree with the store.
    let clock = Arc::new(StoreClock::new(owner.store.get_unix_time_ms()));
    let store = Store::from_object_store_with_clock(backend, clock, Tuning::default());
    let successor = owner.read_from(&store).start_successor().await;
    successor.collect_garbage().await;
    assert_refused(
        &successor,
        RestoreTarget::Txid(Txid::FIRST),
        &["no restore point"],
    )
    .await;
    assert_eq!(list_keys(&store, "clock-leads").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn history_of_a_tenant_that_writes_rarely_expires_on_time() {
    let mut owner = Owner::create(DAY).await;
    for _ in 0..10 {
        tokio::time::sleep(DAY * 2 / 5).await;
        owner.timestamp_ms = owner.store.get_unix_time_ms();
        owner.commit_small_writes(1).await;
        owner.compact(CompactionGoal::Tail).await;
        owner.collect_garbage().await;
    }
    // Txid 8 was replaced 0.8 days ago, and txid 7 1.2 days ago.
    owner.states = owner.states.split_off(&Txid::new(8));
    owner.check_every_state().await;
    let expired = RestoreTarget::Txid(Txid::new(7));
    assert_refused(&owner, expired, &["no restore point"]).await;
}

#[tokio::test(start_paused = true)]
async fn fork_succeeds_although_compactions_keep_releasing_the_layers_of_the_head() {
    const LATENCY: Duration = Duration::from_millis(100);
    for (target, retention) in [
        (RestoreTarget::Latest, DAY),
        (RestoreTarget::Shipped, DAY),
        (RestoreTarget::Latest, Duration::ZERO),
    ] {
        let backend = Arc::new(InMemory::new());
        let store = Store::from_object_store(backend.clone(), Tuning::default());
        let config = ThrottleConfig {
            wait_get_per_call: LATENCY,
            wait_put_per_call: LATENCY,
            ..Default::default()
        };
        let slow_backend = Arc::new(ThrottledStore::new(backend, config));
        let slow_store = Store::from_object_store(slow_backend, Tuning::default());
        let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), retention).await;
        owner.commit_small_writes(3).await;
        let (initial_txid, is_finished) = (owner.get_txid(), Cell::new(false));
        let fork = async {
            let [source, tenant] = ["app", "fork"].map(parse_name);
            let result = fork_tenant(&slow_store, &source, &tenant, target).await;
            is_finished.set(true);
            result
        };
        let write_and_compact = async {
            while !is_finished.get() {
                owner.compact(CompactionGoal::Tail).await;
                owner.compact(CompactionGoal::Snapshot).await;
                tokio::spawn(owner.compactor.find_garbage().await.unwrap().delete());
                owner.commit_small_writes(1).await;
                tokio::time::sleep(2 * LATENCY).await;
            }
        };
        let (result, ()) = tokio::join!(biased; fork, write_and_compact);
        let txid = result.unwrap().txid;
        assert!(txid >= initial_txid, "{txid} precedes {initial_txid}");
        owner.rewrite_backup().await;
        let restored = restore_pages(&store, "fork", RestoreTarget::Latest).await;
        assert_eq!(restored.unwrap(), (txid, owner.states[&txid].clone()));
    }
}

const ROUND_TRIP: Duration = Duration::from_millis(50);

/// Returns two clients of one bucket. Each request of the second takes `ROUND_TRIP`.
fn create_fast_and_slow_stores() -> (Store, Store) {
    let backend = Arc::new(InMemory::new());
    let config = ThrottleConfig {
        wait_get_per_call: ROUND_TRIP,
        wait_put_per_call: ROUND_TRIP,
        wait_list_per_call: ROUND_TRIP,
        wait_delete_per_call: ROUND_TRIP,
        ..Default::default()
    };
    let slow_backend = Arc::new(ThrottledStore::new(backend.clone(), config));
    (
        Store::from_object_store(backend, Tuning::default()),
        Store::from_object_store(slow_backend, Tuning::default()),
    )
}

/// Counts in virtual time. Beyond the usual six, a bucket without servers takes a listing, and the
/// source's change of epoch one more read of its log.
async fn count_fork_round_trips(
    store: &Store,
    source: &str,
    tenant: &str,
    pins: &PinBatches,
) -> f64 {
    let [source, tenant] = [source, tenant].map(parse_name);
    let (start_time, target) = (tokio::time::Instant::now(), RestoreTarget::Latest);
    let fork = fork_tenant_with_settings(
        store,
        &source,
        &tenant,
        target,
        Default::default(),
        None,
        pins,
    );
    let _created = fork.await.unwrap();
    start_time.elapsed().div_duration_f64(ROUND_TRIP).round()
}

#[tokio::test(start_paused = true)]
async fn fork_takes_as_few_round_trips_at_any_depth() {
    let ((store, slow_store), pins) = (create_fast_and_slow_stores(), PinBatches::default());
    let mut owner = Owner::import(&store, "depth-0", Pages::generate(512, 300), DAY).await;
    for depth in 1..=20 {
        owner.commit_small_writes(2).await;
        let (name, target) = (format!("timed-{depth}"), RestoreTarget::Latest);
        let count = count_fork_round_trips(&slow_store, &owner.name, &name, &pins).await;
        assert!(count <= 8.0, "{count} round trips at depth {depth}");
        let restored = restore_pages(&store, &name, target).await.unwrap();
        assert_eq!(restored, (owner.get_txid(), owner.get_pages().clone()));
        owner = owner.fork(&format!("depth-{depth}"), target).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_forks_share_writes_and_each_keeps_its_layers() {
    let ((store, slow_store), pins) = (create_fast_and_slow_stores(), PinBatches::default());
    let mut owner = Owner::import(&store, "app", Pages::generate(512, 300), Duration::ZERO).await;
    let expected = (owner.get_txid(), owner.get_pages().clone());
    let names = Vec::from_iter((0..12).map(|index| format!("fork-{index}")));
    let forks = (names.iter()).map(|name| count_fork_round_trips(&slow_store, "app", name, &pins));
    let counts = futures::future::join_all(forks).await;
    assert!(counts.iter().all(|count| *count <= 9.0), "{counts:?}");
    let bucket = TenantBucket::new(&store, &parse_name("app"));
    let (manifest, _) = bucket.read_active_manifest(Priority::Commit).await.unwrap();
    assert_eq!(manifest.pins.len(), names.len());
    owner.commit_small_writes(1).await;
    owner.rewrite_backup().await;
    for name in &names {
        let restored = restore_pages(&store, name, RestoreTarget::Latest).await;
        assert_eq!(restored.unwrap(), expected);
    }
}
