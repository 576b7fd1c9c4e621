//! A follower's sketches have the keys of the current leaves, whichever layer holds them.

use std::collections::BTreeSet;

use pagefill_format::btree::{BtreePage, iter_columns};
use pagefill_storage::CompactionGoal;

use crate::{server::*, support::*};

/// Returns the rowid and the integer columns of each cell.
fn list_keys(page: BtreePage) -> Vec<(i64, Vec<i64>)> {
    let list_integers = |record| {
        iter_columns(record)
            .filter_map(|column| column.to_integer())
            .collect()
    };
    (page
        .iter_cells()
        .map(|cell| (cell.rowid, list_integers(cell.local_payload))))
    .collect()
}

/// Commits and compacts `sql`, and returns the pages that it changed.
async fn compact_sql(owner: &mut Owner, sql: &str) -> BTreeSet<u32> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), owner.get_pages().0.concat()).unwrap();
    (rusqlite::Connection::open(file.path())
        .unwrap()
        .execute_batch(sql))
    .unwrap();
    let write = owner.get_pages().diff(Pages::read(file.path(), 512));
    owner.commit(&write, 1).await;
    owner.compact(CompactionGoal::Tail).await;
    write.pages.into_keys().collect()
}

#[tokio::test(start_paused = true)]
async fn change_files_have_sketches_unless_they_are_small() {
    let mut owner = create_owner(20_000).await;
    let large_change = compact_sql(
        &mut owner,
        "UPDATE item SET key = key + 3 WHERE id % 40 = 0",
    )
    .await;
    let small_change =
        compact_sql(&mut owner, "UPDATE item SET key = key + 1 WHERE id = 7777").await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    server.volume.maintain_working_set().await.unwrap();
    let mut sketched_pages = BTreeSet::new();
    for (page_number, page) in (1..).zip(&owner.get_pages().0) {
        let Some(found) = server.volume.read_sketch(page_number, 512) else {
            continue;
        };
        sketched_pages.insert(page_number);
        assert_eq!(
            found.is_stale,
            small_change.contains(&page_number),
            "page {page_number}"
        );
        let [actual, expected] = [&found.sketch.page[..], page]
            .map(|page| BtreePage::parse(page_number, page, 512).unwrap());
        assert!(
            found.is_stale || list_keys(actual) == list_keys(expected),
            "page {page_number}"
        );
    }
    assert!(sketched_pages.len() > owner.get_pages().0.len() * 2 / 3);
    assert!((&sketched_pages & &large_change).len() > large_change.len() * 3 / 4);
    assert!(!sketched_pages.is_disjoint(&small_change));
}
