//! Proxies and S3-compatible stores that do not behave as S3 does.

use std::time::UNIX_EPOCH;

use futures::{TryStreamExt, future::try_join_all};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_store::{CreateOutcome, Priority::*, ReadOutcome};

use crate::{KEY, start_store};

#[tokio::test]
async fn reply_of_a_proxy_proves_nothing_for_any_operation() {
    let (stand_in, store) = start_store().await;
    for status in [404, 200, 502] {
        let fault_count = stand_in.get_stats().fault_count;
        let inject_fault = || {
            let fault = Fault::new(FaultKind::BareStatus { status });
            stand_in.set_faults(vec![fault.with_count(2)]);
        };
        inject_fault();
        let outcome = store.create(KEY, "one".into(), Maintenance).await;
        assert_eq!(outcome, Ok(CreateOutcome::Created), "{status}");
        inject_fault();
        let object = store
            .get(KEY, Maintenance)
            .await
            .unwrap()
            .expect("it exists");
        assert_eq!(object.bytes, "one");
        inject_fault();
        let outcome = store.get_if_changed(KEY, Some(object.version.clone()), Maintenance);
        assert_eq!(outcome.await, Ok(ReadOutcome::Unchanged), "{status}");
        inject_fault();
        assert_eq!(store.get_range(KEY, 1..3, Maintenance).await.unwrap(), "ne");
        inject_fault();
        let version = store.replace(KEY, "two".into(), Some(&object.version), Maintenance);
        assert!(version.await.unwrap().is_some(), "{status}");
        inject_fault();
        store.put(KEY, "three".into(), Maintenance).await.unwrap();
        inject_fault();
        let entries = store.list("ab", Maintenance).await.unwrap();
        assert!(entries.iter().map(|entry| entry.size).eq([5]), "{status}");
        inject_fault();
        store.delete(&[KEY.to_owned()], Maintenance).await.unwrap();
        assert_eq!(store.get(KEY, Maintenance).await, Ok(None), "{status}");
        assert_eq!(stand_in.get_stats().fault_count, fault_count + 16);
    }
}

#[tokio::test]
async fn failed_page_is_retried_alone_while_the_caller_deletes() {
    let (stand_in, store) = start_store().await;
    let keys = Vec::from_iter((0..2501).map(|index| format!("{KEY}{index:04}")));
    let writes = keys.iter().map(|key| store.put(key, "x".into(), Bulk));
    try_join_all(writes).await.unwrap();
    let mut pages = store.list_pages("ab", Some(&keys[0]), Maintenance);
    for (page_count, expected) in (0..).zip(keys[1..].chunks(1000)) {
        assert_eq!(stand_in.get_stats().list_count, 2 * page_count);
        stand_in.set_faults(vec![Fault::new(FaultKind::CutBody).with_count(1)]);
        let page = pages.try_next().await.unwrap().unwrap();
        assert!(page.iter().map(|entry| &entry.key).eq(expected));
        store.delete(expected, Maintenance).await.unwrap();
    }
    assert_eq!(pages.try_next().await, Ok(None));
    assert_eq!(stand_in.get_stats().list_count, 6);
}

#[tokio::test]
async fn clock_follows_the_date_of_the_store() {
    let get_wall_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    for offset_s in [600, -86_400] {
        let (stand_in, store) = start_store().await;
        stand_in.set_faults(vec![Fault::new(FaultKind::ShiftDate { offset_s })]);
        let started_ms = get_wall_time_ms();
        store.synchronize_clock().await.unwrap();
        // A second call needs no request. A count would include the hedges of a late first one.
        stand_in.set_faults(vec![Fault::new(FaultKind::Down)]);
        store.synchronize_clock().await.unwrap();
        stand_in.set_faults(vec![Fault::new(FaultKind::ShiftDate { offset_s })]);
        let actual_ms = store.get_unix_time_ms() as i64 - i64::from(offset_s) * 1000;
        let tolerance_ms = 1001 + get_wall_time_ms() - started_ms;
        assert!((actual_ms - started_ms).abs() <= tolerance_ms, "{offset_s}");
        store.put(KEY, "x".into(), Commit).await.unwrap();
        let modified = store.get(KEY, Commit).await.unwrap().unwrap().modified;
        let modified_ms = modified.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        assert!(store.get_unix_time_ms().abs_diff(modified_ms) < 60_000);
    }
}

#[tokio::test]
async fn startup_check_refuses_a_store_that_ignores_conditions() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![Fault::new(FaultKind::IgnoreConditions)]);
    let error = store.check_requirements().await.unwrap_err();
    let expected = "16 of 16 concurrent writes with If-None-Match succeeded";
    assert!(error.to_string().contains(expected), "{error}");
    assert_eq!(stand_in.get_stats().object_count, 0);
}

#[tokio::test]
async fn startup_check_names_a_condition_that_the_store_always_refuses() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![Fault::new(FaultKind::Conflict)]);
    let error = store.check_requirements().await.unwrap_err();
    let expected = "If-None-Match was refused although its condition held";
    assert!(error.to_string().contains(expected), "{error}");
}

#[tokio::test]
async fn startup_check_accepts_lost_replies_and_conflicts() {
    let (stand_in, store) = start_store().await;
    for kind in [FaultKind::LoseReply, FaultKind::Conflict] {
        stand_in.set_faults(vec![Fault::new(kind).with_probability(0.3)]);
        let checks = (0..12).map(|_| store.check_requirements());
        try_join_all(checks).await.unwrap();
    }
}

#[tokio::test]
async fn store_without_bulk_delete_gets_single_deletes() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![Fault::new(FaultKind::NoBulkDelete)]);
    store.check_requirements().await.unwrap();
    let keys = Vec::from_iter((0..50).map(|index| format!("{KEY}{index}")));
    let writes = keys.iter().map(|key| store.put(key, "x".into(), Bulk));
    try_join_all(writes).await.unwrap();
    let fault_count = stand_in.get_stats().fault_count;
    store.delete(&keys, Maintenance).await.unwrap();
    let stats = stand_in.get_stats();
    assert_eq!((stats.object_count, stats.fault_count), (0, fault_count));
}

#[tokio::test]
async fn reply_of_a_proxy_does_not_prove_a_single_delete() {
    let (stand_in, store) = start_store().await;
    stand_in.set_faults(vec![Fault::new(FaultKind::NoBulkDelete)]);
    store.delete(&[KEY.to_owned()], Maintenance).await.unwrap();
    for status in [404, 200] {
        store.put(KEY, "x".into(), Maintenance).await.unwrap();
        stand_in.set_faults(vec![
            Fault::new(FaultKind::BareStatus { status }).with_count(1),
        ]);
        store.delete(&[KEY.to_owned()], Maintenance).await.unwrap();
        assert_eq!(stand_in.get_stats().object_count, 0, "{status}");
    }
}
