use std::{os::unix::fs::FileExt, sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{SEGMENT_BYTES, Txid};
use pagefill_scratch::VerifiedFile;
use pagefill_storage::{
    ChangedFile, CompactionGoal, IncrementalImport, LayerStack, RestoreTarget, StorageError,
    TenantBucket, create_empty_tenant, import_database, import_temporary_file, restore_database,
    undelete_tenant, undo_activation,
};
use pagefill_store::{Priority, Store, Tuning};

use crate::support::*;

async fn import_bytes(store: &Store, bytes: &[u8]) -> Result<(), StorageError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), bytes).unwrap();
    import_database(store, &parse_name("app"), file.path(), &|_, _| {})
        .await
        .map(drop)
}

#[tokio::test(start_paused = true)]
async fn temporary_file_with_a_zeroed_page_is_not_uploaded() {
    let (store, file) = (
        Store::new_in_memory(),
        VerifiedFile::create_unlinked().unwrap(),
    );
    file.append(&Pages::generate(4096, 3000).0.concat())
        .unwrap();
    (file
        .get_unverified_file()
        .write_all_at(&[0; 4096], 5 * 4096))
    .unwrap();
    let tenant = parse_name("app");
    let result =
        import_temporary_file(&store, &tenant, file.into(), Default::default(), &|_, _| {}).await;
    assert!(
        result
            .err()
            .unwrap()
            .to_string()
            .contains("lost or damaged")
    );
    assert!(open_log(&store, "app").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn every_page_size_round_trips() {
    for page_size in (9..=16).map(|exponent| 1 << exponent) {
        let pages = Pages::generate(page_size, (20_000_000 / page_size).min(30_000));
        let mut owner = Owner::import(&Store::new_in_memory(), "app", pages, DAY).await;
        owner.check_backup().await;
        owner.commit_small_writes(3).await;
        owner.check_backup().await;
        owner.rewrite_backup().await;
        owner.check_backup().await;
        assert_eq!(owner.verify().await.unwrap(), Txid::new(4));
    }
}

#[tokio::test(start_paused = true)]
async fn layer_of_several_segments_round_trips() {
    let mut owner = Owner::import(
        &Store::new_in_memory(),
        "app",
        Pages::generate(4096, 300),
        DAY,
    )
    .await;
    let mut write = owner
        .get_pages()
        .generate_write(0, (SEGMENT_BYTES / 4096) as u32 * 9 / 4);
    for page in write.pages.values_mut() {
        let mut bytes = vec![0; 4096];
        fastrand::fill(&mut bytes);
        *page = Bytes::from(bytes);
    }
    owner.commit(&write, 1).await;
    assert_eq!(owner.list_keys("layers/commit").await.len(), 3);
    owner.check_backup().await;
    owner.rewrite_backup().await;
    owner.check_backup().await;
    owner.verify().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_read_of_empty_pages_decodes_in_bounded_parts() {
    let mut owner = Owner::import(
        &Store::new_in_memory(),
        "app",
        Pages::generate(4096, 10),
        DAY,
    )
    .await;
    let empty_page = Bytes::from(vec![0; 4096]);
    let page_count = owner.get_pages().count_pages() + 10_000;
    let pages = (page_count - 9999..=page_count)
        .map(|page_number| (page_number, empty_page.clone()))
        .collect();
    owner.commit(&Write { pages, page_count }, 1).await;
    let layer = owner.log.lock_head().stack.layers[1].clone();
    let frames = layer
        .read_frames(layer.get_frame_range(), 0, PRIORITY)
        .await
        .unwrap();
    let page_counts: Vec<_> = frames
        .split()
        .unwrap()
        .iter()
        .map(|part| part.decode(|_| true).unwrap().len())
        .collect();
    assert_eq!(
        (page_counts.iter().sum(), page_counts.iter().max()),
        (10_000, Some(&1024))
    );
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn bad_files_are_refused_and_leave_no_object() {
    let database = Pages::generate(4096, 300).0.concat();
    let mut bad_page_size = database.clone();
    bad_page_size[16..18].copy_from_slice(&3000u16.to_be_bytes());
    let cases: [(&[u8], &str); 5] = [
        (b"id,name\n1,example\n", "SQLite format 3"),
        (&database[..50], "truncated"),
        (&database[..database.len() - 1], "truncated"),
        (&database[..database.len() - 4096], "truncated"),
        (&bad_page_size, "page size 3000"),
    ];
    let store = Store::new_in_memory();
    for (bytes, expected) in cases {
        let message = import_bytes(&store, bytes).await.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let directory = tempfile::tempdir().unwrap();
    for path in [directory.path(), &directory.path().join("absent.db")] {
        let result = import_database(&store, &parse_name("app"), path, &|_, _| {}).await;
        assert!(
            matches!(result, Err(StorageError::File { .. })),
            "{result:?}"
        );
    }
    assert_eq!(list_keys(&store, "").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn size_comes_from_the_header_unless_the_header_is_stale() {
    let mut pages = Pages::generate(4096, 300);
    let (store, mut padded) = (
        Store::new_in_memory(),
        [pages.0.concat(), vec![0; 4096]].concat(),
    );
    import_bytes(&store, &padded).await.unwrap();
    assert_eq!(
        restore_pages(&store, "app", RestoreTarget::Latest)
            .await
            .unwrap()
            .1,
        pages
    );

    // The version-valid-for field no longer equals the change counter.
    padded[95] ^= 1;
    pages = Pages(padded.chunks(4096).map(Bytes::copy_from_slice).collect());
    let store = Store::new_in_memory();
    import_bytes(&store, &padded).await.unwrap();
    assert_eq!(
        restore_pages(&store, "app", RestoreTarget::Latest)
            .await
            .unwrap()
            .1,
        pages
    );
}

#[tokio::test(start_paused = true)]
async fn empty_file_becomes_a_database_that_sqlite_accepts() {
    let (store, directory) = (Store::new_in_memory(), tempfile::tempdir().unwrap());
    import_bytes(&store, b"").await.unwrap();
    let path = directory.path().join("app.db");
    restore_database(
        &store,
        &parse_name("app"),
        &path,
        RestoreTarget::Latest,
        &|_, _| {},
    )
    .await
    .unwrap();
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection.execute_batch("CREATE TABLE item (id)").unwrap();
    let result: String = connection
        .query_row("PRAGMA integrity_check", [], |row| row.get(0))
        .unwrap();
    assert_eq!(result, "ok");
}

#[tokio::test(start_paused = true)]
async fn existing_tenant_and_existing_output_are_not_replaced() {
    let owner = Owner::create(DAY).await;
    let name = parse_name("app");
    assert!(matches!(
        create_empty_tenant(&owner.store, &name).await,
        Err(StorageError::TenantExists(_))
    ));
    owner.check_backup().await;

    let output = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(output.path(), "contents").unwrap();
    let result = restore_database(
        &owner.store,
        &name,
        output.path(),
        RestoreTarget::Latest,
        &|_, _| {},
    )
    .await;
    assert!(result.unwrap_err().to_string().contains("already exists"));
    assert_eq!(std::fs::read(output.path()).unwrap(), b"contents");
}

#[tokio::test(start_paused = true)]
async fn one_of_two_concurrent_imports_succeeds() {
    for delay_ms in (0..120).step_by(7) {
        let store = create_slow_store(std::time::Duration::from_millis(10));
        let candidates = [Pages::generate(512, 100), Pages::generate(1024, 100)];
        let import = async |index: usize| {
            tokio::time::sleep(std::time::Duration::from_millis(delay_ms * index as u64)).await;
            import_bytes(&store, &candidates[index].0.concat()).await
        };
        let (first, second) = tokio::join!(import(0), import(1));
        assert_ne!(first.is_ok(), second.is_ok(), "delay {delay_ms}");
        let actual = restore_pages(&store, "app", RestoreTarget::Latest)
            .await
            .unwrap()
            .1;
        assert_eq!(actual, candidates[usize::from(second.is_ok())]);
    }
}

#[tokio::test(start_paused = true)]
async fn superseded_creation_reports_an_existing_tenant_only_if_there_is_one() {
    let mut superseded_count = 0;
    for delay_ms in (0..120).step_by(7) {
        let store = create_slow_store(std::time::Duration::from_millis(10));
        let name = parse_name("app");
        // This import reserves the name, and then does nothing.
        let reserve_name = async {
            tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
            pagefill_storage::IncrementalImport::start(&store, &name).await
        };
        match tokio::join!(create_empty_tenant(&store, &name), reserve_name).0 {
            Ok(_) => {}
            Err(StorageError::CreationSuperseded(_)) => superseded_count += 1,
            Err(error) => panic!("delay {delay_ms}: {error}"),
        }
    }
    assert!(superseded_count > 0);
}

/// Takes over the import of `app`, and uploads `pages`.
async fn prepare_import(store: &Store, pages: &Pages) -> (IncrementalImport, LayerStack) {
    let file = Arc::new(VerifiedFile::create_unlinked().unwrap());
    file.append(&pages.0.concat()).unwrap();
    let changes = ChangedFile {
        file: &file,
        page_size: (pages.0[0].len() as u32).try_into().unwrap(),
        page_count: pages.count_pages(),
        changed_pages: &(1..=pages.count_pages()).collect(),
    };
    let mut import = IncrementalImport::start(store, &parse_name("app"))
        .await
        .unwrap();
    (import
        .write_checkpoint(&changes, Vec::new(), &|_, _| {})
        .await)
        .unwrap();
    let stack = import.prepare_activation(&changes, &|_, _| {}).await;
    (import, stack.unwrap())
}

#[tokio::test(start_paused = true)]
async fn import_does_not_take_the_activation_of_its_successor_for_its_own() {
    for is_served in [false, true] {
        let (objects, latency) = (Arc::new(InMemory::new()), Duration::from_millis(100));
        let store = Store::from_object_store(objects.clone(), Tuning::default());
        let config = ThrottleConfig {
            wait_put_per_call: latency,
            ..Default::default()
        };
        let slow_objects = Arc::new(ThrottledStore::new(objects, config));
        let slow_store = Store::from_object_store(slow_objects, Tuning::default());
        let (first, first_stack) = prepare_import(&slow_store, &Pages::generate(512, 10)).await;
        // This reads the manifest, and is suspended in its compare-and-swap.
        let mut activation = std::pin::pin!(first.activate(&first_stack));
        let result = tokio::time::timeout(latency / 2, &mut activation).await;
        assert!(result.is_err());
        let (second, second_stack) = prepare_import(&store, &Pages::generate(512, 20)).await;
        second.activate(&second_stack).await.unwrap();
        let log = open_log(&store, "app").await.unwrap();
        if is_served {
            let states = [(second_stack.get_txid(), Pages::generate(512, 20))].into();
            let mut owner = Owner::acquire(&store, "app", states, DAY).await;
            owner.commit_small_writes(1).await;
            owner.compact(CompactionGoal::Tail).await;
        }
        let result = activation.await.map(drop);
        assert!(
            matches!(result, Err(StorageError::Superseded(_))),
            "{result:?}"
        );
        let cancel = |import: &IncrementalImport| {
            IncrementalImport::cancel_activation(&log.bucket, import.get_reservation())
        };
        assert!(matches!(
            cancel(&first).await,
            Err(StorageError::TenantExists(_))
        ));
        assert!(cancel(&second).await.unwrap());
        assert!((undo_activation(&log.bucket, first.get_reservation()).await).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn cancellation_of_an_activation_reports_the_undeleted_tenant() {
    let (store, pages) = (Store::new_in_memory(), Pages::generate(512, 10));
    let (import, stack) = prepare_import(&store, &pages).await;
    import.activate(&stack).await.unwrap();
    let owner = Owner::acquire(&store, "app", [(stack.get_txid(), pages)].into(), DAY).await;
    owner.delete().await;
    let bucket = &owner.log.bucket;
    undelete_tenant(bucket, None).await.unwrap();
    let result = IncrementalImport::cancel_activation(bucket, import.get_reservation()).await;
    assert!(
        matches!(result, Err(StorageError::TenantExists(_))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn creation_refuses_orphan_records_without_the_first_seal() {
    let app = Owner::create(DAY).await;
    let orphan = TenantBucket::new(&app.store, &parse_name("orphan"));
    let key = orphan.format_key(format_args!("log/{}", app.position));
    app.store
        .put(&key, "record".into(), PRIORITY)
        .await
        .unwrap();
    let result = create_empty_tenant(&app.store, &orphan.tenant).await;
    assert!(matches!(result, Err(StorageError::ManifestMissing { .. })));
}

#[tokio::test(start_paused = true)]
async fn creation_writes_nothing_beside_servers_of_version_1() {
    let (store, name) = (Store::new_in_memory(), parse_name("app"));
    let key = format!("{}01/a,1,AA", pagefill_storage::MEMBER_RECORD_PREFIX);
    (store.put(&key, Bytes::new(), Priority::Commit).await).unwrap();
    let result = create_empty_tenant(&store, &name).await;
    assert!(matches!(result, Err(StorageError::Version1Cluster)));
    assert_eq!(store.list("", Priority::Commit).await.unwrap().len(), 1);
    (store
        .put("cluster/version", Bytes::new(), Priority::Commit)
        .await)
        .unwrap();
    create_empty_tenant(&store, &name).await.unwrap();
}
