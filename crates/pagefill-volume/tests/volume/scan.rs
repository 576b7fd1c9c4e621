//! Read-ahead along a `WITHOUT ROWID` table, whose subtrees are small and whose interior pages are absent.

use std::time::Duration;

use pagefill_format::{PageNumber, btree::BtreePage};
use pagefill_storage::CompactionGoal;
use pagefill_volume::{Scan, ScanDirection};
use tokio::time::Instant;

use crate::{server::*, support::*};

const PAGE_SIZE: usize = 4096;
const ROOT: PageNumber = 2;

/// Imports 50 MB, and changes some leaves in a layer that lacks their parents.
async fn create_aged_owner() -> Owner {
    let file = tempfile::NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(&file).unwrap();
    let sql = "PRAGMA synchronous = OFF;
        CREATE TABLE item (id INTEGER PRIMARY KEY, version INTEGER, body BLOB) WITHOUT ROWID;
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 100000)
        INSERT INTO item SELECT n, 2, randomblob(400) FROM series;";
    connection.execute_batch(sql).unwrap();
    let (store, pages) = (
        create_slow_store(LATENCY),
        Pages::read(file.path(), PAGE_SIZE),
    );
    let mut owner = Owner::import(&store, "app", pages, Duration::ZERO).await;
    (connection.execute_batch("UPDATE item SET version = 3 WHERE id % 37 = 0")).unwrap();
    let write = owner.get_pages().diff(Pages::read(file.path(), PAGE_SIZE));
    owner.commit(&write, 1).await;
    owner.compact(CompactionGoal::Tail).await;
    owner
}

fn list_children(
    owner: &Owner,
    page_number: PageNumber,
    direction: ScanDirection,
) -> Vec<PageNumber> {
    let page = &owner.get_pages().0[page_number as usize - 1];
    let mut children = BtreePage::parse(page_number, page, PAGE_SIZE)
        .unwrap()
        .list_children();
    if direction == ScanDirection::Backward {
        children.reverse();
    }
    children
}

/// Reads up to `subtree_count` subtrees as SQLite would, and asserts that the scan requests every
/// page. Returns the round trips taken and the pages that are present afterwards.
async fn run_scan(owner: &Owner, direction: ScanDirection, subtree_count: usize) -> (u32, u64) {
    let server = Server::start_follower(owner, &Disk::new()).await;
    server.volume.download_indexes().await.unwrap();
    let list_children = |page_number: &PageNumber| list_children(owner, *page_number, direction);
    let (mut level, mut path) = (vec![ROOT], vec![ROOT]);
    while !list_children(&list_children(&level[0])[0]).is_empty() {
        let fetch = server.volume.fetch_pages(level.clone(), Default::default());
        fetch.await.unwrap();
        level = level.iter().flat_map(list_children).collect();
        path.push(level[0]);
    }
    let (snapshot, started_at) = (server.volume.begin_snapshot(), Instant::now());
    let mut scan = Scan::start(&server.volume, PAGE_SIZE, &path, direction).unwrap();
    for root in level.iter().take(subtree_count) {
        for page_number in [*root].into_iter().chain(list_children(root)) {
            scan.observe_read(page_number);
            assert!(
                scan.wait_for_page(page_number).await,
                "page {page_number} was not requested"
            );
            let actual = server.read_page(&snapshot, page_number).await.unwrap();
            assert!(actual == owner.get_pages().0[page_number as usize - 1]);
        }
    }
    let round_trip_count = started_at.elapsed().div_duration_f64(LATENCY) as u32;
    tokio::time::sleep(10 * LATENCY).await;
    server.volume.checkpoint_and_sync().await.unwrap();
    (round_trip_count, server.volume.count_present_pages())
}

#[tokio::test(start_paused = true)]
async fn scan_reads_ahead_in_proportion_to_its_progress() {
    let owner = create_aged_owner().await;
    let page_count = u64::from(owner.get_pages().count_pages());
    for direction in [ScanDirection::Forward, ScanDirection::Backward] {
        let (round_trip_count, _) = run_scan(&owner, direction, usize::MAX).await;
        assert!(
            round_trip_count <= 30,
            "{round_trip_count} round trips, {direction:?}"
        );
        let (_, present_count) = run_scan(&owner, direction, 2).await;
        assert!(
            present_count < page_count / 2,
            "{present_count} of {page_count} pages"
        );
    }
}
