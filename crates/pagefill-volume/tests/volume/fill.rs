use std::time::Duration;

use pagefill_volume::VolumeError;
use tokio::time::{sleep, timeout};

use crate::{server::*, support::*};

/// Runs the fill until it has copied the interior pages and requested the rest. Its responses are
/// held until the result is polled again.
async fn start_fill(server: &Server) -> impl Future<Output = Result<(), VolumeError>> {
    let mut fill = Box::pin(server.volume.fill());
    while server.volume.count_present_pages() == 0 {
        assert!(timeout(LATENCY / 5, &mut fill).await.is_err());
    }
    assert!(timeout(LATENCY / 2, &mut fill).await.is_err());
    assert!(server.volume.count_missing_pages() > 10 * server.volume.count_present_pages());
    fill
}

#[tokio::test(start_paused = true)]
async fn late_fill_response_never_replaces_a_write() {
    let mut owner = create_owner(30_000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let fill = start_fill(&server).await;
    let write = owner
        .get_pages()
        .generate_write(2000, owner.get_pages().count_pages() + 10);
    server.commit(&mut owner, &write).await;
    server.volume.checkpoint_and_sync().await.unwrap();
    fill.await.unwrap();
    server.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn page_from_before_a_truncation_never_returns() {
    let mut owner = create_owner(30_000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let fill = start_fill(&server).await;
    let page_count = owner.get_pages().count_pages();
    let write = owner.get_pages().generate_write(1, page_count / 4);
    server.commit(&mut owner, &write).await;
    server.volume.checkpoint_and_sync().await.unwrap();

    // SQLite may grow a file without writing the new pages, which then read as zeros.
    let snapshot = server.volume.begin_snapshot();
    let change = snapshot.create_change(Default::default(), page_count + 100);
    snapshot.append_change(change.clone()).unwrap();
    drop(snapshot);
    assert!(
        change
            .pages
            .iter()
            .all(|(_, page)| page.iter().all(|byte| *byte == 0))
    );
    owner
        .commit(
            &Write {
                pages: change.pages.iter().cloned().collect(),
                page_count: page_count + 100,
            },
            1,
        )
        .await;
    fill.await.unwrap();
    server.check_reads(&owner).await;
    server.check_filled_file(&owner).await;
    owner.rewrite_backup().await;
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn follower_survives_collection_at_retention_zero() {
    let mut owner = create_owner(30_000).await;
    let follower = Server::start_follower(&owner, &Disk::new()).await;
    let fill = start_fill(&follower).await;
    for _ in 0..3 {
        owner.commit_small_writes(20).await;
        owner.rewrite_backup().await;
    }
    fill.await.unwrap();
    follower.log.catch_up(1, PRIORITY).await.unwrap();
    follower.check_reads(&owner).await;
    follower.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn fill_that_meets_a_collected_layer_expires_no_reader() {
    for begins_after_merge in [true, false] {
        let mut owner = create_owner(30_000).await;
        let server = Server::start_owner(&mut owner, &Disk::new()).await;
        let mut fill = Box::pin(server.volume.fill());
        assert!(timeout(LATENCY / 5, &mut fill).await.is_err());
        let commit = async |owner: &mut Owner| {
            let pages = owner.get_pages();
            let write = pages.generate_write(1, pages.count_pages());
            server.commit(owner, &write).await;
        };
        let mut snapshot = server.volume.begin_snapshot();
        commit(&mut owner).await;
        owner.rewrite_backup().await;
        if begins_after_merge {
            snapshot = server.volume.begin_snapshot();
        }
        commit(&mut owner).await;
        // Only a reader from before the merge delays the fill.
        let result = timeout(Duration::from_secs(60), &mut fill).await;
        assert_eq!(result.map(Result::unwrap).is_ok(), begins_after_merge);
        let page = server.read_page(&snapshot, 1).await;
        assert_eq!(page.unwrap(), owner.states[&snapshot.txid].0[0]);
        drop((snapshot, fill));
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn page_of_a_lost_layer_is_an_error_and_the_file_stays_incomplete() {
    let mut owner = create_owner(5000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    owner
        .store
        .delete(&owner.list_keys("layers/").await, PRIORITY)
        .await
        .unwrap();
    let result = server.read_page(&server.volume.begin_snapshot(), 700).await;
    assert!(
        matches!(
            result,
            Err(VolumeError::Fetch {
                page_number: 700,
                ..
            })
        ),
        "{result:?}"
    );
    assert!(server.volume.fill().await.is_err());
    server.volume.checkpoint_and_sync().await.unwrap();
    assert!(!server.copy_disk().contains_key("database.sqlite"));
}

#[tokio::test(start_paused = true)]
async fn snapshot_keeps_its_state_across_commits_and_compaction() {
    let mut owner = create_owner(5000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let (snapshot, expected) = (server.volume.begin_snapshot(), owner.get_pages().clone());
    let write = expected.generate_write(500, expected.count_pages() / 2);
    server.commit(&mut owner, &write).await;
    owner.compact(pagefill_storage::CompactionGoal::Tail).await;
    sleep(Duration::from_secs(10)).await;
    for (page_number, page) in (1..).zip(&expected.0) {
        assert_eq!(
            server.read_page(&snapshot, page_number).await.unwrap(),
            page
        );
    }
    assert!(matches!(
        snapshot.append_change(snapshot.create_change(write.pages.into(), write.page_count)),
        Err(VolumeError::SnapshotExpired)
    ));
}

#[tokio::test(start_paused = true)]
async fn undurable_change_never_reaches_the_file() {
    let mut owner = create_owner(5000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    server.submit(&owner.get_pages().generate_write(500, 3000));
    let snapshot = server.volume.begin_snapshot();
    server.check_filled_file(&owner).await;
    server.volume.discard_undurable_changes();
    assert!(matches!(
        server.read_page(&snapshot, 1).await,
        Err(VolumeError::SnapshotExpired)
    ));
    server.check_reads(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn eviction_wakes_a_finished_fill() {
    let pages = Pages::generate(4096, 100_000);
    let owner = Owner::import(&create_slow_store(LATENCY), "app", pages, DAY).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    server.check_filled_file(&owner).await;
    server.volume.trim_to_standby_budget().await.unwrap();
    assert!(server.volume.count_missing_pages() > 0);
    let wakeup = tokio::time::timeout(LATENCY, server.volume.wait_for_page_loss());
    assert!(wakeup.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn standby_fetches_no_hot_page_that_a_commit_will_bring() {
    let mut owner = create_owner(3000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let standby = Server::start_follower(&owner, &Disk::new()).await;
    server.check_filled_file(&owner).await;
    standby.volume.maintain_working_set().await.unwrap();
    let present_count = standby.volume.count_present_pages();
    let report_hot_pages = async || {
        assert!(server.volume.has_unreported_hot_pages());
        (standby.volume).accept_hot_pages(server.volume.take_hot_page_batch().0);
        standby.volume.maintain_working_set().await.unwrap();
    };

    let write = (owner.get_pages()).generate_write(20, owner.get_pages().count_pages());
    server.submit(&write);
    server.volume.record_hot_pages(write.pages.keys().copied());
    report_hot_pages().await;
    assert_eq!(standby.volume.count_present_pages(), present_count);
    assert!(!server.volume.has_unreported_hot_pages());

    owner.commit(&write, 1).await;
    server.volume.checkpoint_and_sync().await.unwrap();
    standby.log.catch_up(4, PRIORITY).await.unwrap();
    report_hot_pages().await;
    assert_eq!(standby.volume.count_present_pages(), present_count);
}

#[tokio::test(start_paused = true)]
async fn fill_copies_the_tree_that_is_read_first() {
    const ROW_COUNT: u32 = 3000;
    let file = tempfile::NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(file.path()).unwrap();
    for name in ["first", "second", "third", "fourth"] {
        let sql = format!(
            "CREATE TABLE {name} AS WITH RECURSIVE ids (id) AS
                 (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ROW_COUNT})
             SELECT randomblob(3000) FROM ids"
        );
        connection.execute_batch(&sql).unwrap();
    }
    let pages = Pages::read(file.path(), 4096);
    let mut owner = Owner::import(&create_slow_store(LATENCY), "app", pages, DAY).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    // Each row has a page, so these are in the third table.
    let used_pages = (2 * ROW_COUNT + 100..3 * ROW_COUNT).step_by(50);
    server.volume.record_page_reads(&Vec::from_iter(used_pages));

    let mut fill = Box::pin(server.volume.fill());
    while server.volume.count_present_pages() < u64::from(ROW_COUNT) {
        assert!(timeout(LATENCY / 10, &mut fill).await.is_err());
    }
    let presence_map = server.volume.get_status().presence_map;
    let percentages = Vec::from_iter(
        presence_map
            .chunks(32)
            .map(|quarter| quarter.iter().map(|value| u32::from(*value)).sum::<u32>() / 32),
    );
    assert!(percentages[2] > 75, "{percentages:?}");
    fill.await.unwrap();
    server.check_filled_file(&owner).await;
}
