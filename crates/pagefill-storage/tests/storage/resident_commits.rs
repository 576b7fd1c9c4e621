//! Large commits whose pages are in their log records, as in a store outage.

use std::{sync::Arc, time::Duration};

use pagefill_storage::{CompactionGoal, Compactor};
use pagefill_store::Store;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn large_resident_commit_is_compacted_without_a_disk() {
    let pages = Pages::generate(4096, 300);
    let mut owner = Owner::import(&Store::new_in_memory(), "app", pages, Duration::ZERO).await;
    owner.max_resident_page_count = usize::MAX;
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
    owner.commit_small_writes(3).await;

    let job = owner.compactor.plan(CompactionGoal::Tail).unwrap();
    assert_eq!(job.get_scratch_bytes(), 0);
    job.run().await.unwrap();
    assert_eq!(owner.log.lock_head().count_tail_records(), 0);
    owner.collect_garbage().await;
    owner.check_backup().await;

    // A later merge of the same pages uses the disk.
    let job = owner.compactor.plan(CompactionGoal::Snapshot).unwrap();
    assert!(job.get_scratch_bytes() >= 5000 * 4096);
}
