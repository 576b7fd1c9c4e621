//! The client over HTTP against a stand-in store that injects faults.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagefill_s3sim::{Config, Fault, FaultKind};
use pagefill_store::{CreateOutcome, Priority::*, Store, StoreError, StoreOptions, Tuning};

use crate::{KEY, start_store};

#[tokio::test]
async fn keys_round_trip_below_the_store_prefix() {
    let (_stand_in, store) = start_store().await;
    let mut keys = Vec::from_iter((0..1100).map(|index| format!("{KEY}{index:04}")));
    for result in join_all(keys.iter().map(|key| store.put(key, "x".into(), Bulk))).await {
        result.unwrap();
    }
    for prefix in ["", "ab/tenant", "ab/tenant/"] {
        let entries = store.list(prefix, Urgent).await.unwrap();
        assert!(entries.iter().map(|entry| &entry.key).eq(&keys));
    }
    keys.push("absent".to_owned());
    store.delete(&keys, Maintenance).await.unwrap();
    assert_eq!(store.list("", Maintenance).await, Ok(Vec::new()));
}

#[tokio::test]
async fn conditional_writes_recognize_their_own_object() {
    use FaultKind::*;
    let (stand_in, store) = start_store().await;
    for kind in [
        LoseReply,
        ApplyLate { delay_ms: 20 },
        Conflict,
        Down,
        InternalError,
        Unavailable,
    ] {
        for priority in [Urgent, Commit] {
            let key = format!("{KEY}{}", fastrand::u64(..));
            let inject_faults =
                || stand_in.set_faults(vec![Fault::new(kind).with_method("PUT").with_count(2)]);
            inject_faults();
            let outcome = store.create(&key, "one".into(), priority).await;
            assert_eq!(outcome, Ok(CreateOutcome::Created), "{kind:?}");
            inject_faults();
            let outcome = store.create(&key, "other".into(), priority).await;
            assert_eq!(outcome, Ok(CreateOutcome::Exists("one".into())), "{kind:?}");

            let first = store.get(&key, Commit).await.unwrap().unwrap().version;
            inject_faults();
            let second = store
                .replace(&key, "two".into(), Some(&first), priority)
                .await
                .unwrap();
            let object = store.get(&key, Commit).await.unwrap().unwrap();
            assert_eq!(
                (object.bytes, Some(object.version)),
                ("two".into(), second),
                "{kind:?}"
            );
        }
    }
    assert!(stand_in.get_stats().fault_count >= 48);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_creates_have_exactly_one_winner() {
    let (_stand_in, store) = start_store().await;
    for round in 0..20 {
        let key = format!("{KEY}{round}");
        let creates = (0..8u8).map(|writer| store.create(&key, vec![writer].into(), Urgent));
        let outcomes = join_all(creates).await;
        let winner = store.get(&key, Urgent).await.unwrap().unwrap().bytes;
        for (writer, outcome) in (0..).zip(outcomes) {
            let expected = if winner[0] == writer {
                CreateOutcome::Created
            } else {
                CreateOutcome::Exists(winner.clone())
            };
            assert_eq!(outcome, Ok(expected));
        }
    }
}

#[tokio::test]
async fn damaged_replies_are_retried() {
    use FaultKind::*;
    let (stand_in, store) = start_store().await;
    let contents = Bytes::from_iter((0..600_000).map(|_| fastrand::u8(..)));
    store.put(KEY, contents.clone(), Bulk).await.unwrap();
    for kind in [
        ShortBody,
        OverlongBody,
        CutBody,
        StallBody,
        Stall,
        Down,
        Unavailable,
    ] {
        for priority in [Commit, Prefetch, Fill] {
            let fault_count = stand_in.get_stats().fault_count;
            stand_in.set_faults(vec![Fault::new(kind).with_count(1)]);
            let actual = store.get_range(KEY, 10..500_000, priority).await.unwrap();
            assert!(
                actual == contents.slice(10..500_000),
                "{kind:?} {priority:?}"
            );
            assert_eq!(stand_in.get_stats().fault_count, fault_count + 1);
        }
    }
    for range in [599_999..600_001, 600_000..600_001] {
        let result = store.get_range(KEY, range, Urgent).await;
        assert!(
            matches!(result, Err(StoreError::Rejected { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn persistent_throttling_fails_with_its_cause_and_without_a_retry_storm() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![Fault::new(FaultKind::Unavailable)]);
    for result in join_all((0..400).map(|_| store.get(KEY, Urgent))).await {
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains(KEY) && message.contains("HTTP 503 SlowDown"),
            "{message}"
        );
    }
    // 400 requests, 128 hedges, and a retry budget of 64 + 50 a second.
    let request_count = stand_in.get_stats().fault_count;
    assert!(request_count < 1500, "{request_count} requests");
    stand_in.clear_faults();
    assert_eq!(store.get(KEY, Urgent).await, Ok(None));
}

#[tokio::test]
async fn unconditional_writes_are_never_duplicated() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![
        Fault::new(FaultKind::Slow { delay_ms: 400 }).with_count(1),
    ]);
    store.put(KEY, "old".into(), Urgent).await.unwrap();
    store.put(KEY, "new".into(), Urgent).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(store.get(KEY, Urgent).await.unwrap().unwrap().bytes, "new");
}

#[tokio::test]
async fn hedge_of_a_conditional_write_succeeds_while_the_first_attempt_stalls() {
    let (stand_in, store) = start_store().await;
    for priority in [Urgent, Commit] {
        stand_in.set_faults(vec![Fault::new(FaultKind::Stall).with_count(1)]);
        let key = format!("{KEY}{priority:?}");
        let outcome = store.create(&key, "record".into(), priority).await;
        assert_eq!(outcome, Ok(CreateOutcome::Created));
    }
    assert_eq!(stand_in.get_stats().fault_count, 2);
}

#[test]
fn invalid_options_name_the_flag() {
    for (store, endpoint, fill_mb_per_s, expected) in [
        ("bucket", "http://127.0.0.1:1", None, "--store must"),
        ("s3:///prefix", "http://127.0.0.1:1", None, "--store must"),
        (
            "s3://bucket/a//b",
            "http://127.0.0.1:1",
            None,
            "--store must",
        ),
        ("s3://bucket", "127.0.0.1:1", None, "--store-endpoint"),
        ("s3://bucket", "http://a b", None, "--store-endpoint"),
        (
            "s3://bucket",
            "http://127.0.0.1:1",
            Some(0.0),
            "--fill-mb-per-s",
        ),
    ] {
        let tuning = Tuning {
            fill_mb_per_s,
            ..Tuning::default()
        };
        let error =
            Store::connect(&StoreOptions::for_stand_in(store, endpoint), tuning).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn connect_requires_an_access_key() {
    let mut options = StoreOptions::for_stand_in("s3://bucket", "http://127.0.0.1:1");
    options.credentials = None;
    // `connect` sends no request, whatever its result.
    let error = Store::connect(&options, Tuning::default()).err();
    let names_the_flag =
        error.is_some_and(|error| error.to_string().contains("--store-instance-credentials"));
    assert_eq!(
        names_the_flag,
        std::env::var_os("AWS_ACCESS_KEY_ID").is_none()
    );
}

#[tokio::test]
async fn error_omits_the_password_of_the_endpoint() {
    let (stand_in, _) = start_store().await;
    let endpoint = stand_in.url().replace("://", "://user:hunter2@");
    let options = StoreOptions::for_stand_in("s3://bucket", &endpoint);
    let store = Store::connect(&options, Tuning::default()).unwrap();
    store.put(KEY, "x".into(), Commit).await.unwrap();
    // Unlike an HTTP status, a transport error has the URL.
    stand_in.set_faults(vec![Fault::new(FaultKind::Down)]);
    let error = store.get(KEY, Commit).await.unwrap_err().to_string();
    assert!(error.contains("http://"), "{error}");
    assert!(!error.contains("hunter2"), "{error}");
}

#[tokio::test]
async fn overlapping_conditional_writes_have_one_winner() {
    let config = Config {
        write_conflicts: true,
        ..Config::zero_latency().with_first_byte_ms(5, 40)
    };
    let (_stand_in, store) = crate::start_configured_store(config).await;
    let race_writers = async |index| {
        let key = format!("{KEY}{index}");
        let create = |contents: &'static str| store.create(&key, contents.into(), Urgent);
        let outcomes = join_all(["one", "two"].map(create)).await;
        let stored = store.get(&key, Commit).await.unwrap().unwrap().bytes;
        let expected = ["one", "two"].map(|contents| match contents == stored {
            true => Ok(CreateOutcome::Created),
            false => Ok(CreateOutcome::Exists(stored.clone())),
        });
        assert_eq!(outcomes, expected);
    };
    join_all((0..50).map(race_writers)).await;
}
