//! The operations on a store without faults.

use pagefill_store::{CreateOutcome, Priority::*, ReadOutcome, Store, StoreError};

#[tokio::test(start_paused = true)]
async fn conditional_writes_report_the_current_object() {
    let store = Store::new_in_memory();
    store.check_requirements().await.unwrap();
    assert_eq!(store.list("", Maintenance).await.unwrap(), []);
    for _ in 0..2 {
        let outcome = store.create("a/b/c", "one".into(), Urgent).await;
        assert_eq!(outcome, Ok(CreateOutcome::Created));
    }
    let outcome = store.create("a/b/c", "two".into(), Urgent).await;
    assert_eq!(outcome, Ok(CreateOutcome::Exists("one".into())));

    let first = store.get("a/b/c", Urgent).await.unwrap().unwrap().version;
    let second = store.replace("a/b/c", "two".into(), Some(&first), Urgent);
    let second = second.await.unwrap().unwrap();
    assert_eq!(
        store.get("a/b/c", Fill).await.unwrap().unwrap().version,
        second
    );
    for (key, expected) in [
        ("a/b/c", Some(&first)),
        ("a/b/c", None),
        ("a/b/d", Some(&second)),
    ] {
        assert_eq!(
            store.replace(key, "three".into(), expected, Commit).await,
            Ok(None)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn get_range_returns_exact_bytes_or_an_error() {
    let store = Store::new_in_memory();
    let contents: Vec<u8> = (0..3_000_000).map(|index| (index % 251) as u8).collect();
    store
        .put("a/b/c", contents.clone().into(), Maintenance)
        .await
        .unwrap();
    for priority in [Urgent, Commit, Prefetch, Maintenance, Fill, Bulk] {
        for range in [0..0, 7..8, 5..3_000_000] {
            let actual = store
                .get_range("a/b/c", range.clone(), priority)
                .await
                .unwrap();
            assert!(actual == contents[range.start as usize..range.end as usize]);
        }
        let result = store
            .get_range("a/b/c", 2_999_999..3_000_001, priority)
            .await;
        assert!(matches!(result, Err(StoreError::Rejected { .. })));
        let result = store.get_range("a/b/d", 0..1_000_000, priority).await;
        assert_eq!(
            result,
            Err(StoreError::NotFound {
                key: "a/b/d".into()
            })
        );
    }
}

#[tokio::test(start_paused = true)]
async fn keys_round_trip_through_list_and_delete() {
    let store = Store::new_in_memory();
    let key = "a/Az09._,=+@:-/c".to_owned();
    store.put(&key, "x".into(), Commit).await.unwrap();
    store.put("ab/c", "x".into(), Commit).await.unwrap();
    let entries = store.list("a/", Urgent).await.unwrap();
    assert_eq!(
        Vec::from_iter(entries.iter().map(|e| (&e.key, e.size))),
        [(&key, 1)]
    );
    store
        .delete(&[key.clone(), "absent".into()], Maintenance)
        .await
        .unwrap();
    assert_eq!(store.get(&key, Urgent).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn get_if_changed_transfers_only_another_version() {
    let store = Store::new_in_memory();
    let read = async |version| {
        store
            .get_if_changed("a/b/c", version, Urgent)
            .await
            .unwrap()
    };
    assert_eq!(read(None).await, ReadOutcome::Missing);
    let mut known_version = None;
    for contents in ["one", "two"] {
        store.put("a/b/c", contents.into(), Commit).await.unwrap();
        let object = store.get("a/b/c", Urgent).await.unwrap().unwrap();
        assert_eq!(
            read(known_version).await,
            ReadOutcome::Changed(object.clone())
        );
        known_version = Some(object.version);
        assert_eq!(read(known_version.clone()).await, ReadOutcome::Unchanged);
    }
}
