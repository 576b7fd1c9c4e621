//! Misses after a peer's failure, while the link from the store has a queue.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::{memory::InMemory, throttle::ThrottledStore};
use pagefill_format::{PageNumber, PageSource, btree::BtreePage};
use pagefill_store::{Priority, Store};
use tokio::time::sleep;

use crate::{server::*, support::*};

const PAGE_SIZE: usize = 4096;
const ROOT: PageNumber = 2;

/// Imports a table whose root has five children, each above about 2 MB of leaves.
async fn import_table(store: &Store) -> Owner {
    let file = tempfile::NamedTempFile::new().unwrap();
    let sql = "PRAGMA synchronous = OFF;
        CREATE TABLE item (id INTEGER PRIMARY KEY, body BLOB);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
        INSERT INTO item SELECT n, randomblob(20) || zeroblob(380) FROM series;";
    let connection = rusqlite::Connection::open(&file).unwrap();
    connection.execute_batch(sql).unwrap();
    let pages = Pages::read(file.path(), PAGE_SIZE);
    Owner::import(store, "app", pages, Duration::ZERO).await
}

#[tokio::test(start_paused = true)]
async fn queue_after_a_failure_ends_descents_and_overdue_misses_are_a_backlog() {
    let backend = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
    let set_latency_ms = |milliseconds| {
        backend.config_mut(|config| config.wait_get_per_call = Duration::from_millis(milliseconds))
    };
    set_latency_ms(50);
    let store = Store::from_object_store(backend.clone(), Default::default());
    let owner = import_table(&store).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    let (volume, manifest_key) = (&server.volume, server.log.bucket.format_key("manifest"));
    let sample_latency = async |count| {
        for _ in 0..count {
            store.get(&manifest_key, Priority::Commit).await.unwrap();
        }
    };
    let list_children = |page_number: PageNumber| {
        let page = &owner.get_pages().0[page_number as usize - 1];
        (BtreePage::parse(page_number, page, PAGE_SIZE).unwrap()).list_children()
    };
    let fetch_page = async |page_number| {
        let fetch = volume.fetch_pages(vec![page_number], Default::default());
        fetch.await.unwrap();
    };
    let is_last_leaf_local = |parent| {
        volume
            .read_page(*list_children(parent).last().unwrap())
            .is_ok()
    };
    let parents = list_children(ROOT);
    volume.download_indexes().await.unwrap();
    sample_latency(100).await;

    store.yield_background();
    fetch_page(parents[0]).await;
    sleep(Duration::from_millis(200)).await;
    assert!(is_last_leaf_local(parents[0]));

    set_latency_ms(150);
    sample_latency(8).await;
    fetch_page(parents[1]).await;
    sleep(Duration::from_millis(500)).await;
    assert!(!is_last_leaf_local(parents[1]));

    set_latency_ms(2000);
    let leaves = list_children(parents[1]).into_iter().skip(10).step_by(20);
    let sample_backlog = async {
        sleep(Duration::from_millis(500)).await;
        let has_early_backlog = volume.has_miss_backlog();
        sleep(Duration::from_secs(1)).await;
        [has_early_backlog, volume.has_miss_backlog()]
    };
    let (_, samples) = tokio::join!(join_all(leaves.take(8).map(&fetch_page)), sample_backlog);
    assert_eq!(samples, [false, true]);
    sleep(Duration::from_millis(100)).await;
    assert!(store.is_link_scarce() && !volume.has_miss_backlog());
}
