//! A working set that is copied from another volume.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, ready};
use pagefill_format::{LayerId, PageNumber};
use pagefill_storage::{BlockSource, CompactionGoal, Layer, RestoreTarget};
use pagefill_volume::{PageBatch, Volume, WorkingSetPeer};

use crate::{server::*, support::*};

type Damage = fn(&mut Vec<u8>);

struct LocalPeer<'a> {
    volume: &'a Volume,
    damage_blocks: Damage,
    block_read_count: AtomicUsize,
    page_bytes: AtomicUsize,
}

impl<'a> LocalPeer<'a> {
    fn new(server: &'a Server, damage_blocks: Damage) -> Self {
        Self {
            volume: &server.volume,
            damage_blocks,
            block_read_count: 0.into(),
            page_bytes: 0.into(),
        }
    }
}

impl BlockSource for LocalPeer<'_> {
    fn read_blocks(&self, layer_id: LayerId, range: Range<u64>) -> BoxFuture<'_, Option<Bytes>> {
        let bytes = self.volume.read_local_blocks(layer_id, range).map(|bytes| {
            self.block_read_count.fetch_add(1, Relaxed);
            let mut bytes = bytes.to_vec();
            (self.damage_blocks)(&mut bytes);
            bytes.into()
        });
        ready(bytes).boxed()
    }
}

impl WorkingSetPeer for LocalPeer<'_> {
    fn read_pages(&self, page_numbers: Vec<PageNumber>) -> BoxFuture<'_, Option<PageBatch>> {
        let batch = self.volume.read_page_batch(page_numbers);
        self.page_bytes.fetch_add(batch.count_bytes(), Relaxed);
        ready(Some(batch)).boxed()
    }
}

async fn start_loaded_follower(owner: &Owner) -> Server {
    let server = Server::start_follower(owner, &Disk::new()).await;
    server.volume.maintain_working_set().await.unwrap();
    server
}

#[tokio::test(start_paused = true)]
async fn damaged_blocks_of_a_peer_are_read_from_the_bucket() {
    let owner = create_owner(100_000).await;
    let source = start_loaded_follower(&owner).await;
    let snapshot = source.log.lock_head().stack.layers[0].clone();
    let damages: [Damage; 3] = [
        |bytes| bytes[100] ^= 1,
        |bytes| bytes.truncate(4096),
        Vec::clear,
    ];
    for damage in damages {
        let standby = Server::start_follower(&owner, &Disk::new()).await;
        let peer = LocalPeer::new(&source, damage);
        let load = standby.volume.maintain_working_set_from(Some(&peer));
        load.await.unwrap();
        assert!(peer.block_read_count.load(Relaxed) > 0);
        let copy = standby.log.lock_head().stack.layers[0].clone();
        // `locate_page` reads only the local index, and skips a damaged block.
        let locate_pages = |layer: &Layer| {
            Vec::from_iter(
                layer
                    .pages
                    .iter()
                    .filter_map(|page| layer.locate_page(page)),
            )
        };
        assert!(!locate_pages(&snapshot).is_empty());
        assert!(locate_pages(&copy) == locate_pages(&snapshot));
    }
}

#[tokio::test(start_paused = true)]
async fn peer_at_an_earlier_transaction_supplies_no_page_that_has_changed_since() {
    let mut owner = create_owner(20_000).await;
    let source = start_loaded_follower(&owner).await;
    let page_count = owner.get_pages().count_pages();
    let write = (owner.get_pages()).generate_write(page_count as usize / 2, page_count);
    owner.commit(&write, 1).await;
    owner.compact(CompactionGoal::Tail).await;

    let standby = Server::start_follower(&owner, &Disk::new()).await;
    let peer = LocalPeer::new(&source, |_| ());
    let load = standby.volume.maintain_working_set_from(Some(&peer));
    load.await.unwrap();
    assert!(peer.page_bytes.load(Relaxed) > 0);
    standby.check_reads(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn volume_that_has_not_applied_a_restore_in_place_takes_no_page_from_after_it() {
    let (store, pages) = (create_slow_store(LATENCY), Pages::generate(512, 20_000));
    let mut owner = Owner::import(&store, "app", pages, DAY).await;
    let (restored_txid, page_count) = (owner.get_txid(), owner.get_pages().count_pages());
    let write = (owner.get_pages()).generate_write(page_count as usize / 2, page_count);
    owner.commit(&write, 1).await;
    owner.compact(CompactionGoal::Tail).await;
    // This volume is not its log's observer, so it stays at the state before the restore.
    let mut standby = Server::start_follower(&owner, &Disk::new()).await;
    standby.volume.close(false).await;
    let open = Volume::open(
        standby.directory.clone(),
        standby.log.clone(),
        Arc::default(),
    );
    standby.volume = open.await.unwrap();
    let expected = owner.get_pages().clone();

    let seal = owner
        .stage_restore(RestoreTarget::Txid(restored_txid))
        .await
        .unwrap();
    assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
    standby.log.catch_up(4, PRIORITY).await.unwrap();
    let source = start_loaded_follower(&owner).await;
    let peer = LocalPeer::new(&source, |_| ());
    standby
        .volume
        .maintain_working_set_from(Some(&peer))
        .await
        .unwrap();
    assert!(peer.page_bytes.load(Relaxed) > 0);
    let snapshot = standby.volume.begin_snapshot();
    for (page_number, page) in (1..).zip(&expected.0) {
        let actual = standby.read_page(&snapshot, page_number).await.unwrap();
        assert!(actual == page, "page {page_number} differs");
    }
}

#[tokio::test(start_paused = true)]
async fn read_outside_the_local_sections_and_pages_returns_nothing() {
    let owner = create_owner(20_000).await;
    let server = start_loaded_follower(&owner).await;
    let layer_id = server.log.lock_head().stack.layers[0].get_id();
    for (start, end) in [
        (0, 4096),
        (0, u64::MAX),
        (u64::MAX, 0),
        (u64::MAX, u64::MAX),
    ] {
        assert_eq!(server.volume.read_local_blocks(layer_id, start..end), None);
    }
    let read_pages = |page_numbers| server.volume.read_page_batch(page_numbers).count_bytes();
    assert_eq!(read_pages(vec![0, PageNumber::MAX]), 0);
    assert_eq!(read_pages(vec![1; 10_000]), 1 << 20);
}

#[tokio::test(start_paused = true)]
async fn page_that_stays_hot_is_sent_once_to_each_standby() {
    // More than one generation of the hot set, and less than two.
    const HOT_PAGE_COUNT: u32 = 600;
    let pages = Pages::generate(4096, 100_000);
    let owner = Owner::import(&create_slow_store(LATENCY), "app", pages, DAY).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    server.check_filled_file(&owner).await;
    let volume = &server.volume;
    let count_sent_pages = || {
        assert!(volume.has_unreported_hot_pages());
        let mut byte_count = 0;
        while volume.has_unreported_hot_pages() {
            byte_count += volume.take_hot_page_batch().0.count_bytes();
        }
        byte_count as u32 / 4096
    };
    for expected_count in [HOT_PAGE_COUNT, 0, 0, 0] {
        volume.record_hot_pages(1..=HOT_PAGE_COUNT);
        assert_eq!(count_sent_pages(), expected_count);
    }
    volume.reset_hot_page_reports();
    assert_eq!(count_sent_pages(), HOT_PAGE_COUNT);
}
