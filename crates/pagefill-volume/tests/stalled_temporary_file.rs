//! A stall of `TMPDIR`. It has its own process, because it stalls the files of every other test too.

#![allow(dead_code, reason = "the modules are those of the other tests")]

#[path = "volume/faulty_disk.rs"]
mod faulty_disk;
#[path = "volume/server.rs"]
mod server;
#[path = "../../pagefill-storage/tests/storage/support.rs"]
mod support;

use std::{sync::Arc, time::Duration};

use faulty_disk::{DiskFault, inject_fault};
use pagefill_volume::{BackgroundLimits, ResourceBudget, VolumeError};
use server::{Server, create_owner};
use support::{Owner, PRIORITY};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

const MEMORY_BYTES: u64 = 256 << 10;
const TIMEOUT: Duration = Duration::from_secs(30);

async fn commit_past_budget(owner: &mut Owner, server: &Server) {
    for _ in 0..4 {
        let pages = owner.get_pages();
        let write = pages.generate_write(80, pages.count_pages());
        owner.commit(&write, 1).await;
    }
    server.log.catch_up(4, PRIORITY).await.unwrap();
}

#[tokio::test]
async fn stalled_copy_of_a_page_blocks_neither_the_reads_nor_the_end_of_a_snapshot() {
    let mut owner = create_owner(5000).await;
    let limits = Arc::new(BackgroundLimits::new(ResourceBudget {
        page_memory_bytes: MEMORY_BYTES,
        ..ResourceBudget::default()
    }));
    let server = Server::start_with_limits(&owner, &limits).await;
    server.check_filled_file(&owner).await;
    let snapshot = server.volume.begin_snapshot();
    commit_past_budget(&mut owner, &server).await;
    while server.volume.get_change_bytes() > MEMORY_BYTES / 2 {
        sleep(Duration::from_millis(10)).await;
    }
    snapshot.read_page(1, &mut [0; 512]).unwrap();
    let fault = inject_fault(&std::env::temp_dir(), DiskFault::Stall);
    commit_past_budget(&mut owner, &server).await;
    (timeout(TIMEOUT, fault.wait_for_stalled_call()).await).unwrap();
    let read_and_drop = spawn_blocking(move || {
        (1..=snapshot.page_count)
            .try_for_each(|page_number| snapshot.read_page(page_number, &mut [0; 512]).map(drop))
    });
    let result = timeout(TIMEOUT, read_and_drop).await;
    drop(fault);
    let result = result
        .expect("the snapshot has waited for the disk")
        .unwrap();
    assert!(matches!(result, Err(VolumeError::SnapshotExpired)));
    server.check_filled_file(&owner).await;
}
