//! Merges that take their pages from the owner's volume.

use std::{os::unix::fs::FileExt, time::Duration};

use pagefill_storage::{CompactionGoal, Compactor, RestoreTarget};

use crate::{server::*, support::*};

/// Returns a complete owner whose backup is a snapshot and a change file.
async fn start_complete_owner() -> (Owner, Server) {
    let mut owner = create_owner(3000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let (epoch, directory) = (owner.position.epoch, std::env::temp_dir());
    owner.compactor = Compactor::new(owner.log.clone(), epoch, directory, server.volume.clone());
    owner.commit_small_writes(20).await;
    owner.compact(CompactionGoal::Tail).await;
    server.check_filled_file(&owner).await;
    (owner, server)
}

#[tokio::test(start_paused = true)]
async fn snapshot_of_a_complete_volume_reads_no_layer() {
    let (owner, _server) = start_complete_owner().await;
    let entries = owner.store.list("", PRIORITY).await.unwrap();
    let mut keys = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
    keys.retain(|key| key.contains("/layers/"));
    assert_eq!(keys.len(), 2);
    owner.store.delete(&keys, PRIORITY).await.unwrap();
    owner.compact(CompactionGoal::Snapshot).await;
    let restored = restore_pages(&owner.store, "app", RestoreTarget::Latest).await;
    assert_eq!(&restored.unwrap().1, owner.get_pages());
}

#[tokio::test(start_paused = true)]
async fn snapshot_takes_no_newer_or_damaged_page_from_the_volume() {
    // Few changed pages are read frame by frame, and many in bulk.
    for changed_page_count in [3, 300] {
        let (mut owner, server) = start_complete_owner().await;
        let (txid, expected) = (owner.get_txid(), owner.get_pages().clone());
        let job = owner.compactor.plan(CompactionGoal::Snapshot).unwrap();
        let generate_write = || expected.generate_write(changed_page_count, expected.count_pages());
        server.commit(&mut owner, &generate_write()).await;
        (server.volume.checkpoint_fully(Duration::ZERO).await).unwrap();
        server.submit(&generate_write());
        let path = server.volume.get_status().path;
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xAA; 5 * 512], 100 * 512).unwrap();
        job.run().await.unwrap();
        assert_eq!(owner.log.lock_head().manifest.layers.len(), 1);
        let restored = restore_pages(&owner.store, "app", RestoreTarget::Txid(txid)).await;
        assert_eq!(restored.unwrap().1, expected);
    }
}
