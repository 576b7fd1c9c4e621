//! Misses after a peer's failure, while the link from the store has a queue.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::{memory::InMemory, throttle::ThrottledStore};
use pagefill_format::{PageNumber, PageSource, StandbyCachePercent, btree::BtreePage};
use pagefill_store::{Priority, Store};
use tokio::time::{sleep, timeout};

use crate::{server::*, support::*};

const PAGE_SIZE: usize = 4096;
const ROOT: PageNumber = 2;
const SECOND: Duration = Duration::from_secs(1);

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

fn list_children(owner: &Owner, page_number: PageNumber) -> Vec<PageNumber> {
    let page = &owner.get_pages().0[page_number as usize - 1];
    (BtreePage::parse(page_number, page, PAGE_SIZE).unwrap()).list_children()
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
    let fetch_page = async |page_number| {
        let fetch = volume.fetch_pages(vec![page_number], Default::default());
        fetch.await.unwrap();
    };
    let is_last_leaf_local = |parent| {
        volume
            .read_page(*list_children(&owner, parent).last().unwrap())
            .is_ok()
    };
    let parents = list_children(&owner, ROOT);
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
    let leaves = list_children(&owner, parents[1])
        .into_iter()
        .skip(10)
        .step_by(20);
    let sample_backlog = async {
        sleep(Duration::from_millis(500)).await;
        let has_early_backlog = volume.has_miss_backlog(SECOND);
        sleep(SECOND).await;
        let [has_backlog, has_long_backlog] =
            [SECOND, 2 * SECOND].map(|delay| volume.has_miss_backlog(delay));
        [has_early_backlog, has_backlog, has_long_backlog]
    };
    let (_, samples) = tokio::join!(join_all(leaves.take(8).map(&fetch_page)), sample_backlog);
    assert_eq!(samples, [false, true, false]);
    sleep(Duration::from_millis(100)).await;
    assert!(store.is_link_scarce() && !volume.has_miss_backlog(SECOND));
}

#[tokio::test(start_paused = true)]
async fn queued_misses_without_a_waiter_are_cancelled_and_sent_ones_arrive() {
    let backend = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
    let store = Store::from_object_store(backend.clone(), Default::default());
    let owner = import_table(&store).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    let volume = &server.volume;
    volume.download_indexes().await.unwrap();
    // After one such reply, the tenant may have 16 small reads in flight.
    backend.config_mut(|config| config.wait_get_per_call = 3 * SECOND);
    let manifest_key = server.log.bucket.format_key("manifest");
    store.get(&manifest_key, Priority::Commit).await.unwrap();

    let parents = list_children(&owner, ROOT).into_iter();
    let leaves = parents.flat_map(|parent| list_children(&owner, parent));
    let leaves = Vec::from_iter(leaves.step_by(40).take(40));
    let fetch_page = |page: &PageNumber| volume.fetch_pages(vec![*page], Default::default());
    let abandoned_fetches = timeout(SECOND, join_all(leaves.iter().map(fetch_page)));
    let (abandoned, awaited) = tokio::join!(biased; abandoned_fetches, fetch_page(&leaves[39]));
    assert!(abandoned.is_err() && awaited.is_ok());
    sleep(30 * SECOND).await;
    let local_leaves = leaves
        .iter()
        .filter(|leaf| volume.read_page(**leaf).is_ok());
    assert_eq!(local_leaves.count(), 16 + 1);
    fetch_page(&leaves[30]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn miss_of_a_tenant_without_a_standby_cache_reads_no_subtree() {
    let store = Store::from_object_store(Arc::new(InMemory::new()), Default::default());
    let owner = import_table(&store).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    let volume = &server.volume;
    for (percent, parent) in [5, 0].into_iter().zip(list_children(&owner, ROOT)) {
        Arc::make_mut(&mut server.log.lock_head().manifest).standby_cache_percent =
            StandbyCachePercent::try_from(percent).ok();
        (volume.fetch_pages(vec![parent], Default::default()).await).unwrap();
        sleep(SECOND).await;
        let last_leaf = *list_children(&owner, parent).last().unwrap();
        assert_eq!(volume.read_page(last_leaf).is_ok(), percent > 0);
    }
}
