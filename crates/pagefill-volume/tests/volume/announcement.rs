//! A follower that accepts commits before they are durable.

use std::sync::Arc;

use pagefill_format::{LogRecord, Position};
use pagefill_storage::{CompactionGoal, Layer};

use crate::{server::*, support::*};

fn open_layer(server: &Server, (_, record): &(Position, LogRecord)) -> Arc<Layer> {
    let LogRecord::Commit(commit) = record else {
        panic!("the record is not a commit");
    };
    let image = commit.layer.clone().unwrap();
    Layer::new(&server.log.bucket, server.volume.page_size, image).unwrap()
}

fn announce_record(server: &Server, record: &(Position, LogRecord)) -> bool {
    (server.volume).accept_announced_layer(&open_layer(server, record))
}

/// Returns a write that flips one byte of a page.
fn flip_byte(owner: &Owner, page_number: u32, offset: usize) -> Write {
    let mut page = owner.get_pages().0[page_number as usize - 1].to_vec();
    page[offset] ^= 1;
    Write {
        pages: [(page_number, page.into())].into(),
        page_count: owner.get_pages().count_pages(),
    }
}

async fn start_servers() -> (Owner, Server) {
    let owner = create_owner(1000).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    (owner, server)
}

#[tokio::test(start_paused = true)]
async fn announced_commit_is_a_dependency_of_its_own_pages_only() {
    let (mut owner, server) = start_servers().await;
    server.check_reads(&owner).await;
    let find_dependency = |page_number| {
        let snapshot = server.volume.begin_snapshot();
        snapshot.read_page(page_number, &mut [0; 512]).unwrap()
    };
    let base_dependency = find_dependency(1);
    // A leaf, the change counter and the schema cookie.
    for (page_number, offset, is_dependency) in [(20, 100, true), (1, 27, false), (1, 43, true)] {
        let write = flip_byte(&owner, page_number, offset);
        let record = owner.prepare_record(&write, 2).await;
        assert!(announce_record(&server, &record) && !announce_record(&server, &record));
        let expected = is_dependency.then(|| owner.get_txid()).or(base_dependency);
        assert_eq!(find_dependency(page_number), expected);
        assert_eq!(find_dependency(21), base_dependency);
        server.check_reads(&owner).await;
    }
    server.volume.discard_undurable_changes();
    owner
        .states
        .retain(|txid, _| *txid == server.log.lock_head().state.txid);
    server.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn layer_after_a_gap_or_without_its_pages_is_refused() {
    let (mut owner, server) = start_servers().await;
    let pages = owner.get_pages();
    let large_write = pages.generate_write(1, pages.count_pages() + 300);
    let large_record = owner.prepare_record(&large_write, 1).await;
    let later_record = owner.prepare_small_record().await;
    assert!(!announce_record(&server, &large_record) && !announce_record(&server, &later_record));
}

#[tokio::test(start_paused = true)]
async fn bucket_may_group_announced_commits_differently() {
    // How many of three commits are announced, and whether the bucket merges them.
    for (announced_count, is_compacted) in [(3, false), (2, false), (3, true), (2, true)] {
        let (mut owner, server) = start_servers().await;
        let (mut announcer, old_pages) = (owner.clone(), owner.get_pages().clone());
        for index in 0..3 {
            let record = announcer.prepare_small_record().await;
            assert!(index >= announced_count || announce_record(&server, &record));
        }
        let generation = server.volume.get_generation();
        (owner.commit(&old_pages.diff(announcer.get_pages().clone()), 3)).await;
        if is_compacted {
            owner.compact(CompactionGoal::Tail).await;
            server.log.refresh_manifest(PRIORITY).await.unwrap();
        }
        server.log.catch_up(4, PRIORITY).await.unwrap();
        let is_reset = is_compacted && announced_count < 3;
        assert_eq!(server.volume.get_generation() != generation, is_reset);
        server.volume.discard_undurable_changes();
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn announced_commit_survives_a_seal_until_it_is_discarded() {
    let (mut owner, server) = start_servers().await;
    let mut announcer = owner.clone();
    let record = announcer
        .prepare_record(&flip_byte(&owner, 20, 100), 1)
        .await;
    assert!(announce_record(&server, &record));
    owner = owner.start_successor().await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    server.check_reads(&announcer).await;

    server.volume.discard_undurable_changes();
    assert_eq!(server.volume.get_head_txid(), owner.get_txid());
    owner.commit(&flip_byte(&owner, 21, 100), 1).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    server.check_filled_file(&owner).await;
}
