//! Compaction of the log tail: when it is due, and when it is too large for one merge in memory.

use std::{sync::Arc, time::Duration};

use pagefill_storage::{CompactionGoal, Compactor};
use pagefill_store::Store;
use tokio::time::timeout;

use crate::support::*;

/// Returns an owner without a usable scratch directory, after a commit of 20 MB among small ones.
async fn create_owner_with_large_tail() -> Owner {
    let pages = Pages::generate(4096, 300);
    let mut owner = Owner::import(&Store::new_in_memory(), "app", pages, Duration::ZERO).await;
    owner.compactor = Compactor::new(
        owner.log.clone(),
        owner.position.epoch,
        "/nonexistent".into(),
        Arc::new(owner.get_pages().clone()),
    );
    owner.commit_small_writes(3).await;
    let pages = owner.get_pages();
    let write = pages.generate_write(1, pages.count_pages() + 5000);
    owner.commit(&write, 1).await;
    owner
}

#[tokio::test(start_paused = true)]
async fn tail_is_compacted_without_a_disk() {
    let mut owner = create_owner_with_large_tail().await;
    for _ in 0..30 {
        let pages = owner.get_pages();
        let write = pages.generate_write(190, pages.count_pages());
        owner.commit(&write, 1).await;
    }
    owner.compact(CompactionGoal::Tail).await;
    assert_eq!(owner.log.lock_head().count_tail_records(), 0);
    // The snapshot, the first small commits, the large one, and two merges of the rest.
    assert_eq!(owner.log.lock_head().stack.layers.len(), 5);
    owner.collect_garbage().await;
    owner.check_backup().await;
    assert_eq!(owner.verify().await.unwrap(), owner.get_txid());
}

#[tokio::test(start_paused = true)]
async fn collected_commit_layer_never_returns_to_the_manifest() {
    let mut owner = create_owner_with_large_tail().await;
    owner.compact(CompactionGoal::Tail).await;
    let pages = owner.get_pages();
    let write = pages.generate_write(1, pages.count_pages() + 5000);
    owner.commit(&write, 1).await;
    let late_job = owner.compactor.plan(CompactionGoal::Tail).unwrap();
    // Another compactor of the same epoch stands for a predecessor whose manifest arrives late.
    let hint = Arc::new(owner.get_pages().clone());
    owner.compactor = Compactor::new(
        owner.log.clone(),
        owner.position.epoch,
        std::env::temp_dir(),
        hint,
    );
    owner.rewrite_backup().await;
    late_job.run().await.unwrap();
    assert_eq!(owner.log.lock_head().stack.layers.len(), 1);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn tail_grows_only_while_the_tenant_writes_and_stays_within_its_hint() {
    let mut owner = Owner::create(Duration::ZERO).await;
    let mut tails = Vec::new();
    for index in 0..5 {
        if index == 4 {
            // As after an idle period.
            owner.commit_small_writes(1).await;
            owner.compact(CompactionGoal::Tail).await;
        }
        let job = loop {
            match owner.compactor.plan(CompactionGoal::DueTail) {
                Some(job) => break job,
                None => owner.commit_small_writes(1).await,
            }
        };
        let manifest = owner.log.lock_head().manifest.clone();
        let record_count = owner.log.lock_head().count_tail_records();
        tails.push((record_count, manifest.tail_length_hint));
        job.run().await.unwrap();
    }
    assert_eq!(tails, [(1, 16), (12, 16), (24, 36), (24, 36), (12, 16)]);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn first_compaction_of_an_epoch_reads_no_layer() {
    let mut owner = Owner::create(Duration::ZERO).await;
    owner.commit_small_writes(3).await;
    owner.compact(CompactionGoal::Tail).await;
    owner.commit_small_writes(10).await;
    let owner = owner.start_successor().await;
    let keys = owner.list_keys("layers/").await;
    owner.store.delete(&keys, PRIORITY).await.unwrap();
    owner.compact(CompactionGoal::DueTail).await;
    assert_eq!(owner.log.lock_head().count_tail_records(), 0);
}

#[tokio::test(start_paused = true)]
async fn layers_merge_in_pairs_when_no_tier_fits_in_memory() {
    let mut owner = create_owner_with_large_tail().await;
    owner.compact(CompactionGoal::Tail).await;
    let goal = CompactionGoal::DueLayersWithin {
        max_scratch_bytes: 0,
    };
    for _ in 0..22 {
        let pages = owner.get_pages();
        let write = pages.generate_write(1, pages.count_pages() + 1400);
        owner.commit(&write, 1).await;
        owner.compact(CompactionGoal::Tail).await;
        if let Some(job) = owner.compactor.plan(goal) {
            assert_eq!(job.get_scratch_bytes(), 0);
            job.run().await.unwrap();
        }
    }
    // The first 3 layers, 16 single commits, and 3 pairs once there are more than 20 layers.
    assert_eq!(owner.log.lock_head().stack.layers.len(), 22);
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn waiting_snapshot_neither_blocks_nor_waits_for_later_tail_jobs() {
    // A dropped job leaves the reserved txid inside the next job's input.
    for is_first_job_dropped in [false, true] {
        let mut owner = Owner::create(Duration::ZERO).await;
        let compactor = owner.compactor.clone();
        owner.commit_small_writes(2).await;
        owner.compact(CompactionGoal::Tail).await;
        owner.commit_small_writes(2).await;
        let mut expected_txid = owner.log.lock_head().manifest.state.txid;
        let long_job = compactor.plan(CompactionGoal::Snapshot).unwrap();
        let first_job = compactor.plan(CompactionGoal::Tail).unwrap();
        let mut request = Box::pin(compactor.plan_after_running_jobs(CompactionGoal::Snapshot));
        assert!(futures::poll!(&mut request).is_pending());
        if is_first_job_dropped {
            drop(first_job);
        } else {
            first_job.run().await.unwrap();
            expected_txid = owner.get_txid();
        }
        owner.commit_small_writes(8).await;
        (compactor.plan(CompactionGoal::Tail).unwrap().run().await).unwrap();
        owner.commit_small_writes(8).await;
        let last_job = compactor.plan(CompactionGoal::Tail).unwrap();
        let wait_duration = Duration::from_secs(1);
        assert!(timeout(wait_duration, &mut request).await.is_err());
        drop(long_job);
        let snapshot = timeout(wait_duration, request).await.unwrap().unwrap();
        snapshot.run().await.unwrap();
        owner.collect_garbage().await;
        last_job.run().await.unwrap();
        let snapshot_id = owner.log.lock_head().manifest.layers[0].id;
        assert_eq!(snapshot_id.last_txid, expected_txid);
        owner.check_backup().await;
        assert_eq!(owner.verify().await.unwrap(), owner.get_txid());

        // A cancelled request leaves no reservation.
        let job = compactor.plan(CompactionGoal::Snapshot).unwrap();
        let request = compactor.plan_after_running_jobs(CompactionGoal::Snapshot);
        assert!(timeout(wait_duration, request).await.is_err());
        drop(job);
        assert!(compactor.plan(CompactionGoal::Snapshot).is_some());
    }
}
