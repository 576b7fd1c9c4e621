//! The copy of a bucket.

use std::time::Duration;

use pagefill_storage::{
    BucketCopy, CompactionGoal, CopyError, CopyReport, RestoreTarget::Latest, StorageError,
    end_copy,
};
use pagefill_store::Store;
use tokio::time::{sleep, timeout};

use crate::support::*;

const LATENCY: Duration = Duration::from_millis(10);

pub async fn run_round(copy: &BucketCopy) -> CopyReport {
    let report = copy.run_round().await.unwrap();
    assert!(report.failures.is_empty(), "{:?}", report.failures);
    report
}

fn expect_refusal<T>(result: Result<T, StorageError>) -> CopyError {
    match result.map(drop) {
        Err(StorageError::Copy(error)) => error,
        other => panic!("expected a CopyError, actual {other:?}"),
    }
}

/// Asserts that the copy verifies, and that its latest state is one that `owner` committed.
async fn check_consistency(owner: &Owner, destination: &Store) {
    let copied = owner.read_from(destination);
    copied.verify().await.unwrap();
    let (txid, pages) = copied.restore(Latest).await.unwrap();
    assert_eq!(pages, owner.states[&txid]);
}

#[tokio::test(start_paused = true)]
async fn copy_has_every_state_and_continues_without_its_source() {
    let mut app = Owner::create(DAY).await;
    let destination = Store::new_in_memory();
    let copy = claim_copy(&app.store, &destination).await.unwrap();
    for _ in 0..3 {
        let growth = (app.get_pages()).generate_write(1, app.get_pages().count_pages() + 300);
        app.commit(&growth, 1).await;
        app.rewrite_backup().await;
        app = app.start_successor().await;
        app.commit_small_writes(3).await;
        assert_eq!(run_round(&copy).await.changed_count, 1);
    }
    let fork = app.fork("fork", Latest).await.unwrap();
    app.delete().await;
    run_round(&copy).await;
    let report = run_round(&copy).await;
    assert_eq!((report.changed_count, report.copied_bytes), (0, 0));

    end_copy(&destination).await.unwrap();
    let bucket = pagefill_storage::TenantBucket::new(&destination, &app.log.bucket.tenant);
    pagefill_storage::undelete_tenant(&bucket, None)
        .await
        .unwrap();
    let mut app = app.read_from(&destination).start_successor().await;
    app.commit_small_writes(2).await;
    app.rewrite_backup().await;
    app.check_every_state().await;
    sleep(2 * DAY).await;
    app.collect_garbage().await;
    fork.read_from(&destination).check_backup().await;
    assert!(
        app.list_keys("log/").await.len() <= 7,
        "only a seal for each epoch remains"
    );
}

#[tokio::test(start_paused = true)]
async fn copy_is_consistent_when_a_round_is_interrupted_at_any_instant() {
    let source = create_slow_store(LATENCY);
    let destination = create_slow_store(LATENCY);
    let mut app = Owner::import(&source, "app", Pages::generate(512, 300), Duration::ZERO).await;
    let mut fork = app.fork("fork", Latest).await.unwrap();
    run_round(&claim_copy(&source, &destination).await.unwrap()).await;
    for delay_ms in (5..500).step_by(15) {
        for owner in [&mut app, &mut fork] {
            owner.commit_small_writes(2).await;
            owner.compact(CompactionGoal::Tail).await;
            owner.commit_small_writes(2).await;
        }
        app.rewrite_backup().await;
        let copy = claim_copy(&source, &destination).await.unwrap();
        _ = timeout(Duration::from_millis(delay_ms), run_round(&copy)).await;
        check_consistency(&app, &destination).await;
        check_consistency(&fork, &destination).await;
    }
    run_round(&claim_copy(&source, &destination).await.unwrap()).await;
    app.read_from(&destination).check_backup().await;
    fork.read_from(&destination).check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn round_starts_again_when_the_source_collects_its_input() {
    for delay_ms in (5..300).step_by(20) {
        let (source, destination) = (create_slow_store(LATENCY), create_slow_store(LATENCY));
        let mut app =
            Owner::import(&source, "app", Pages::generate(512, 300), Duration::ZERO).await;
        app.commit_small_writes(3).await;
        let copy = claim_copy(&source, &destination).await.unwrap();
        let mut round = std::pin::pin!(run_round(&copy));
        if timeout(Duration::from_millis(delay_ms), &mut round)
            .await
            .is_err()
        {
            app.rewrite_backup().await;
            round.await;
        }
        let copied = app.read_from(&destination);
        copied.check_backup().await;
        for (txid, pages) in &app.states {
            match copied
                .restore(pagefill_storage::RestoreTarget::Txid(*txid))
                .await
            {
                Err(StorageError::NoRestorePoint { .. }) => {}
                result => assert_eq!(&result.unwrap().1, pages),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_kept_when_its_source_is_damaged_lost_or_older() {
    let mut app = Owner::create(DAY).await;
    let (source, destination) = (app.store.clone(), Store::new_in_memory());
    let copy = claim_copy(&source, &destination).await.unwrap();
    app.commit_small_writes(2).await;
    run_round(&copy).await;
    let copied = app.read_from(&destination);
    let expect_failure = async |expected: &str| {
        let failures = copy.run_round().await.unwrap().failures;
        let is_expected = |(_, error): &(_, StorageError)| error.to_string().contains(expected);
        assert!(failures.iter().any(is_expected), "{expected}: {failures:?}");
        copied.check_every_state().await;
    };

    let growth = app.get_pages().generate_write(1, 5000);
    app.commit(&growth, 1).await;
    let key = &app.list_keys("layers/commit").await[0];
    let mut bytes = source
        .get(key, PRIORITY)
        .await
        .unwrap()
        .unwrap()
        .bytes
        .to_vec();
    bytes[100] ^= 1;
    source.put(key, bytes.into(), PRIORITY).await.unwrap();
    expect_failure("is corrupt").await;

    source
        .delete(&list_keys(&source, "").await, PRIORITY)
        .await
        .unwrap();
    expect_failure("manifest").await;
    let mut unrelated = Owner::import(&source, "app", Pages::generate(512, 10), DAY).await;
    expect_failure("does not continue").await;
    unrelated.commit_small_writes(9).await;
    expect_failure("does not continue").await;
}

#[tokio::test(start_paused = true)]
async fn copy_never_writes_to_a_bucket_that_is_not_its_own() {
    let (mut app, other) = (Owner::create(DAY).await, Owner::create(DAY).await);
    let (source, destination) = (&app.store.clone(), &Store::new_in_memory());
    for occupied in [source, &other.store] {
        assert_eq!(
            expect_refusal(claim_copy(source, occupied).await),
            CopyError::NotACopy
        );
    }
    assert_eq!(
        expect_refusal(claim_copy(destination, source).await),
        CopyError::EmptySource
    );
    let first = claim_copy(source, destination).await.unwrap();
    let result = BucketCopy::claim(
        other.store.clone(),
        "s3://other",
        destination.clone(),
        Latest,
    );
    assert!(matches!(
        expect_refusal(result.await),
        CopyError::OtherSource { .. }
    ));
    let second = claim_copy(source, destination).await.unwrap();
    assert_eq!(
        expect_refusal(first.run_round().await),
        CopyError::OtherWriter
    );
    run_round(&second).await;

    end_copy(destination).await.unwrap();
    let mut promoted = app.read_from(destination).start_successor().await;
    promoted.commit_small_writes(1).await;
    app.commit_small_writes(2).await;
    assert_eq!(
        expect_refusal(second.run_round().await),
        CopyError::NotACopy
    );
    assert_eq!(
        expect_refusal(claim_copy(source, destination).await),
        CopyError::NotACopy
    );
    promoted.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn copy_has_the_record_of_retired_keys() {
    let (app, destination) = (Owner::create(DAY).await, Store::new_in_memory());
    let (key, record) = ("cluster/keys", r#"{"retired": ["0000abcd"]}"#);
    app.store.put(key, record.into(), PRIORITY).await.unwrap();
    run_round(&claim_copy(&app.store, &destination).await.unwrap()).await;
    let copied = destination.get(key, PRIORITY).await.unwrap();
    assert_eq!(copied.unwrap().bytes, record);
}
