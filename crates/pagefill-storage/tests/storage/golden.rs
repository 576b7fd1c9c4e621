//! Every bucket in `tests/fixtures/` was written by some release, and must open in all later ones.
//! The crate's README says how to add one. An existing fixture is never changed or regenerated.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use object_store::memory::InMemory;
use pagefill_format::{
    Durability, IdempotencyRecord, KeyArchive, KeyId, KeyLookup, KeyOrigin, KeyOutcome, LogRecord,
    RequestId, RequestKey, Seal, Successor, Txid,
    btree::{BtreePage, Column, iter_columns},
    compute_checksum,
    envelope::Envelope,
};
use pagefill_storage::{
    CompactionGoal, RestoreTarget, SectionDownload, StorageError, TenantBucket,
    collect_closed_tenant, create_empty_tenant, list_registered_tenants, purge_deleted_tenants,
    raise_retention, undelete_tenant,
};
use pagefill_store::{Store, StoreClock};
use tokio::sync::Semaphore;

use crate::support::*;

const PAGE_SIZE: usize = 512;
const KEY_TIME_MS: u64 = 1_700_000_000_000;

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Returns a line of `expected.txt`: tenant, txid, page count, and the CRC-32C of the file.
fn describe_state(name: &str, txid: Txid, pages: &Pages) -> String {
    format!(
        "{name} {txid} {} {:08x}",
        pages.count_pages(),
        compute_checksum(&[&pages.0.concat()])
    )
}

async fn load_bucket(root: &Path) -> Store {
    let store = Store::new_in_memory();
    load_objects(&store, root).await;
    store
}

async fn load_objects(store: &Store, root: &Path) {
    let mut paths = vec![root.to_owned()];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(
                fs::read_dir(&path)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            );
        } else {
            let key = path.strip_prefix(root).unwrap().to_str().unwrap();
            store
                .put(key, fs::read(&path).unwrap().into(), PRIORITY)
                .await
                .unwrap();
        }
    }
}

async fn check_fixture(directory: &Path) {
    let store = load_bucket(&directory.join("bucket")).await;
    // Since version 2 of the manifest, a deleted tenant is retained.
    let deleted = TenantBucket::new(&store, &parse_name("deleted"));
    match undelete_tenant(&deleted, None).await {
        Ok(_) => {}
        Err(StorageError::DeletedTenantNotFound { .. }) => {
            create_empty_tenant(&store, &deleted.tenant).await.unwrap();
        }
        Err(error) => panic!("{error}"),
    }
    for line in fs::read_to_string(directory.join("expected.txt"))
        .unwrap()
        .lines()
    {
        let [name, txid, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("malformed line {line:?}")
        };
        let (txid, pages) = restore_pages(&store, name, RestoreTarget::Txid(txid.parse().unwrap()))
            .await
            .unwrap();
        assert_eq!(describe_state(name, txid, &pages), line);
    }

    // This release can also extend, compact and collect the backup.
    let tenants = list_registered_tenants(&store).await.unwrap();
    assert!(!tenants.is_empty());
    for tenant in tenants {
        let newest = restore_pages(&store, tenant.as_str(), RestoreTarget::Latest)
            .await
            .unwrap();
        let mut owner =
            Owner::acquire(&store, tenant.as_str(), [newest].into(), Default::default()).await;
        owner.verify().await.unwrap();
        owner.commit_small_writes(1).await;
        owner.rewrite_backup().await;
        owner.check_backup().await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_fixture_opens() {
    let directories: Vec<_> = fs::read_dir(get_fixtures_directory())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!directories.is_empty());
    for directory in directories {
        check_fixture(&directory).await;
    }
}

/// Commits the pages that `sql` changes, with an idempotency record.
async fn commit_sql(owner: &mut Owner, sql: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(file.path(), owner.get_pages().0.concat()).unwrap();
    rusqlite::Connection::open(file.path())
        .unwrap()
        .execute_batch(sql)
        .unwrap();
    let write = owner.get_pages().diff(Pages::read(file.path(), PAGE_SIZE));
    let (position, LogRecord::Commit(mut commit)) = owner.prepare_record(&write, 1).await else {
        unreachable!()
    };
    commit.idempotency_records.push(IdempotencyRecord {
        request_id: RequestId::generate(),
        response: Some("{}".into()),
    });
    assert!(
        owner
            .append_record((position, LogRecord::Commit(commit)))
            .await
    );
}

/// Begins a replicated epoch, ships a batch, and ends the epoch with a seal that carries its unshipped commit.
async fn seal_replicated_tail(owner: &mut Owner) {
    let mut seal = generate_seal();
    if let Successor::Owned(ownership) = &mut seal.successor {
        ownership.standby = Some(ownership.owner.clone());
        (ownership.witness, ownership.is_replicated) = (ownership.standby.clone(), true);
    }
    seal.durability = Some(Durability::Replicated);
    assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
    owner.position = owner.log.get_position();
    let (position, first) = owner.prepare_small_record().await;
    let (_, second) = owner.prepare_small_record().await;
    let batch = LogRecord::Batch([first.get_commits(), second.get_commits()].concat());
    assert!(owner.append_record((position, batch)).await);
    let (position, record) = owner.prepare_small_record().await;
    let seal = Seal {
        commits: record.get_commits().to_vec(),
        ..generate_seal()
    };
    assert!(owner.log.seal(position.epoch, seal, 1).await.unwrap());
    owner.position = owner.log.get_position();
}

#[tokio::test(start_paused = true)]
#[ignore = "writes tests/fixtures/$PAGEFILL_FIXTURE_NAME"]
async fn write_fixture() {
    let directory = get_fixtures_directory().join(std::env::var("PAGEFILL_FIXTURE_NAME").unwrap());
    fs::create_dir(&directory).expect("a fixture is never replaced");
    let store = Store::new_in_memory();
    // The snapshot has subtrees, overflow pages, and an index that is too large for its trailer.
    let mut app = Owner::import(&store, "app", Pages::generate(PAGE_SIZE, 26_000), DAY).await;
    for sql in [
        "UPDATE item SET key = -key WHERE id % 997 = 0",
        "DELETE FROM item WHERE id BETWEEN 10 AND 20",
    ] {
        commit_sql(&mut app, sql).await;
        app.compact(CompactionGoal::Tail).await;
    }
    commit_sql(
        &mut app,
        "INSERT INTO item (body) VALUES (zeroblob(150000))",
    )
    .await;
    let mut fork = app.fork("fork", RestoreTarget::Latest).await.unwrap();
    commit_sql(&mut fork, "UPDATE item SET body = 'fork' WHERE id = 1").await;
    let release = Seal {
        successor: Successor::Released,
        ..generate_seal()
    };
    assert!(
        fork.log
            .seal(fork.position.epoch, release, 1)
            .await
            .unwrap()
    );
    app = app.start_successor().await;
    commit_sql(&mut app, "CREATE TABLE note (body)").await;
    app.restore_in_place(RestoreTarget::Txid(Txid::new(2)))
        .await
        .unwrap();
    seal_replicated_tail(&mut app).await;
    // A restore that was staged and never committed.
    app.clone()
        .stage_restore(RestoreTarget::Txid(Txid::FIRST))
        .await
        .unwrap();
    let mut deleted = Owner::import(&store, "deleted", Pages::generate(4096, 10), DAY).await;
    deleted.commit_small_writes(1).await;
    for owner in [&app, &deleted] {
        let bucket = &owner.log.bucket;
        bucket.set_size_quota(Some(1 << 30)).await.unwrap();
        (bucket
            .set_standby_cache_percent("25".parse().unwrap())
            .await)
            .unwrap();
        bucket
            .revoke_tokens(Some(owner.timestamp_ms))
            .await
            .unwrap();
    }
    deleted.delete().await;

    save_fixture(&directory, &[&app, &fork, &deleted]).await;
}

async fn save_fixture(directory: &Path, owners: &[&Owner]) {
    let store = &owners[0].store;
    let states = owners.iter().flat_map(|owner| {
        owner
            .states
            .iter()
            .map(|(txid, pages)| describe_state(&owner.name, *txid, pages) + "\n")
    });
    fs::write(directory.join("expected.txt"), states.collect::<String>()).unwrap();
    for key in list_keys(store, "").await {
        let path = directory.join("bucket").join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(
            path,
            store.get(&key, PRIORITY).await.unwrap().unwrap().bytes,
        )
        .unwrap();
    }
    check_fixture(directory).await;
}

/// Returns an empty store whose clock shows the time at which `keys-v1` was written.
fn create_store_at_key_time() -> Store {
    let (backend, clock) = (Arc::new(InMemory::new()), StoreClock::new(KEY_TIME_MS));
    Store::from_object_store_with_clock(backend, clock.into(), Default::default())
}

/// Returns the keys of `keys-v1`, in the order of their records. The last one is timed.
fn list_fixture_keys() -> impl Iterator<Item = (RequestKey, KeyOutcome)> {
    let outcomes = [
        KeyOutcome::Response("deleted tenant".into()),
        KeyOutcome::Response("plain".into()),
        KeyOutcome::Response("compressed".repeat(1000).into()),
        KeyOutcome::ResponseLost,
        KeyOutcome::NotApplied,
        KeyOutcome::Response("timed".into()),
    ];
    (1..).zip(outcomes).map(|(name, outcome)| {
        let origin = KeyOrigin {
            time_ms: KEY_TIME_MS,
            position: None,
        };
        let id = KeyId {
            name,
            content: 100 + name as u32,
        };
        (
            RequestKey {
                id,
                origin: (name == 6).then_some(origin),
            },
            outcome,
        )
    })
}

#[tokio::test(start_paused = true)]
#[ignore = "writes tests/fixtures/$PAGEFILL_FIXTURE_NAME"]
async fn write_key_fixture() {
    let directory = get_fixtures_directory().join(std::env::var("PAGEFILL_FIXTURE_NAME").unwrap());
    fs::create_dir(&directory).expect("a fixture is never replaced");
    let store = create_store_at_key_time();
    let import_tenant = || Owner::import(&store, "app", Pages::generate(PAGE_SIZE, 10), DAY);
    let mut app = import_tenant().await;
    for (key, outcome) in list_fixture_keys() {
        if key.origin.is_some() {
            app.compact(CompactionGoal::Tail).await;
        }
        app.commit_idempotency_record(key.create_record(&outcome))
            .await;
        if key.id.name == 1 {
            app.delete().await;
            app = import_tenant().await;
        }
    }
    save_fixture(&directory, &[&app]).await;
}

#[tokio::test(start_paused = true)]
async fn keys_of_archives_and_records_are_found_in_a_later_tenant_of_a_name() {
    let store = create_store_at_key_time();
    load_objects(&store, &get_fixtures_directory().join("keys-v1/bucket")).await;
    assert_eq!(list_keys(&store, "tenants/").await, ["tenants/app,3"]);
    assert_eq!(
        list_registered_tenants(&store).await.unwrap(),
        [parse_name("app")]
    );
    let log = open_log(&store, "app").await.unwrap();
    log.load_key_archives().await.unwrap();
    let head = log.lock_head();
    for (key, expected) in list_fixture_keys() {
        match head.keys.look_up_key(&key, &head.state) {
            lookup if key.id.name == 1 => assert_eq!(lookup, KeyLookup::Obsolete),
            KeyLookup::Found {
                content,
                response: Some(response),
                ..
            } => {
                assert_eq!(
                    (content, KeyOutcome::decode(&response).unwrap()),
                    (key.id.content, expected)
                )
            }
            lookup => panic!("{key:?}: {lookup:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "writes tests/fixtures/$PAGEFILL_FIXTURE_NAME"]
async fn write_purged_key_fixture() {
    let directory = get_fixtures_directory().join(std::env::var("PAGEFILL_FIXTURE_NAME").unwrap());
    fs::create_dir(&directory).expect("a fixture is never replaced");
    let store = create_store_at_key_time();
    let import_tenant = |name| Owner::import(&store, name, Pages::generate(PAGE_SIZE, 10), DAY);
    let mut app = import_tenant("app").await;
    for (key, outcome) in list_fixture_keys().take(2) {
        app.commit_idempotency_record(key.create_record(&outcome))
            .await;
        // The purge rewrites this archive. The deletion writes that of the second key.
        if key.id.name == 1 {
            app.compact(CompactionGoal::Tail).await;
        }
    }
    app.delete().await;
    purge_deleted_tenants(&app.log.bucket).await.unwrap();
    save_fixture(&directory, &[&import_tenant("other").await]).await;
}

#[tokio::test(start_paused = true)]
async fn keys_of_a_purged_tenant_have_no_responses_and_are_obsolete_in_its_successor() {
    let store = create_store_at_key_time();
    load_objects(
        &store,
        &get_fixtures_directory().join("purged-keys-v1/bucket"),
    )
    .await;
    let keys = Vec::from_iter(list_fixture_keys().take(2).map(|(key, _)| key));
    let mut actual = Vec::new();
    for object_key in list_keys(&store, "43/app/keys/").await {
        let object = store.get(&object_key, PRIORITY).await.unwrap().unwrap();
        let archived_keys = KeyArchive::decode(&object.bytes)
            .unwrap()
            .decode_keys()
            .unwrap();
        actual.extend(archived_keys.into_iter().map(|key| (key.id, key.response)));
    }
    assert_eq!(actual, [(keys[0].id, None), (keys[1].id, None)]);

    create_empty_tenant(&store, &parse_name("app"))
        .await
        .unwrap();
    let log = open_log(&store, "app").await.unwrap();
    log.load_key_archives().await.unwrap();
    let head = log.lock_head();
    for key in keys {
        assert_eq!(
            head.keys.look_up_key(&key, &head.state),
            KeyLookup::Obsolete
        );
    }
}

#[tokio::test(start_paused = true)]
async fn sketches_are_read_and_lookup_hints_are_ignored() {
    for (name, expected_tree_count) in [("v3", 0), ("v4", 2)] {
        let store = load_bucket(&get_fixtures_directory().join(name).join("bucket")).await;
        let snapshot = open_log(&store, "app")
            .await
            .unwrap()
            .lock_head()
            .stack
            .layers[0]
            .clone();
        let directory = tempfile::tempdir().unwrap();
        let download = SectionDownload {
            directory: directory.path(),
            peer: None,
            read_limit: &Semaphore::new(1 << 20),
            priority: PRIORITY,
        };
        snapshot.download_index(download).await.unwrap();
        snapshot.download_sketch_directory(download).await.unwrap();
        let roots = BTreeSet::from_iter(snapshot.iter_sketched_trees().map(|tree| tree.root));
        assert_eq!(roots.len(), expected_tree_count, "{name}");
        snapshot.keep_sketches(&roots, download).await.unwrap();
        let (_, pages) = restore_pages(&store, "app", RestoreTarget::Txid(Txid::FIRST))
            .await
            .unwrap();
        let mut sketch_count = 0;
        for (page_number, page) in (1..).zip(&pages.0) {
            let list_keys = |page| {
                let cells = BtreePage::parse(page_number, page, PAGE_SIZE)
                    .unwrap()
                    .iter_cells();
                let list_integers = |record| iter_columns(record).map(Column::to_integer).collect();
                Vec::<(_, Vec<_>)>::from_iter(
                    cells.map(|cell| (cell.rowid, list_integers(cell.local_payload))),
                )
            };
            if let Some(sketch) = snapshot.read_sketch(page_number, PAGE_SIZE) {
                assert_eq!(
                    list_keys(&sketch.page),
                    list_keys(page),
                    "page {page_number}"
                );
                sketch_count += 1;
            }
        }
        assert_eq!(
            sketch_count > pages.0.len() / 2,
            expected_tree_count > 0,
            "{name}"
        );
        snapshot
            .keep_sketches(&BTreeSet::new(), download)
            .await
            .unwrap();
        assert_eq!(snapshot.measure_local_sketches(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn upgraded_bucket_loses_no_restore_point_to_its_first_server() {
    let store = load_bucket(&get_fixtures_directory().join("v2/bucket")).await;
    raise_retention(&store, Some(Duration::ZERO)).await.unwrap();
    let bucket = TenantBucket::new(&store, &parse_name("app"));
    assert_eq!(
        collect_closed_tenant(&bucket, None)
            .await
            .unwrap()
            .deleted_count,
        0
    );
    tokio::time::sleep(DAY / 24).await;
    assert!(
        collect_closed_tenant(&bucket, None)
            .await
            .unwrap()
            .deleted_count
            > 0
    );
}
