//! Disks that lose or stall writes, and crashes between two syncs.

use std::{fs, sync::Arc, time::Duration};

use pagefill_format::{Position, Slot};
use pagefill_volume::{BackgroundLimits, ResourceBudget, Volume, VolumeError};
use tokio::time::{sleep, timeout};

use crate::{faulty_disk::*, server::*, support::*};

const TIMEOUT: Duration = Duration::from_secs(60);

fn generate_overwrite(owner: &Owner) -> Write {
    (owner.get_pages()).generate_write(20, owner.get_pages().count_pages())
}

/// Commits `write` and waits for its checkpoint, but not for the next sync.
async fn commit_without_sync(server: &Server, owner: &mut Owner, write: &Write) {
    owner.commit(write, 1).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    while server.volume.get_change_bytes() > 0 {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Puts the contents of `disk` back in the pages and the checksums, as failed writebacks do.
fn revert_files(server: &Server, disk: &Disk) {
    for name in server.copy_disk().keys() {
        let contents = match name.as_str() {
            "checksums" => &disk["checksums"],
            "database.sqlite" | "pages.incomplete" => &disk["database.sqlite"],
            _ => continue,
        };
        fs::write(server.directory.join(name), contents).unwrap();
    }
}

async fn start_filled_follower(owner: &Owner, limits: &Arc<BackgroundLimits>) -> Server {
    let server = Server::start_with_limits(owner, limits).await;
    server.check_filled_file(owner).await;
    server
}

#[tokio::test(start_paused = true)]
async fn older_page_with_its_older_checksum_is_never_returned() {
    for is_synced in [false, true] {
        let mut owner = create_owner(1000).await;
        let server = start_filled_follower(&owner, &Arc::default()).await;
        let (old_disk, write) = (server.copy_disk(), generate_overwrite(&owner));
        commit_without_sync(&server, &mut owner, &write).await;
        if is_synced {
            server.volume.checkpoint_and_sync().await.unwrap();
        }
        revert_files(&server, &old_disk);
        server.check_reads(&owner).await;
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_is_lost_while_the_file_is_closed_fails_the_sync() {
    let limits = Arc::new(BackgroundLimits::new(ResourceBudget {
        open_volume_count: 1,
        ..ResourceBudget::default()
    }));
    let mut owner = create_owner(1000).await;
    let other = start_filled_follower(&owner, &limits).await;
    let server = start_filled_follower(&owner, &limits).await;
    let (old_disk, write) = (server.copy_disk(), generate_overwrite(&owner));
    commit_without_sync(&server, &mut owner, &write).await;
    (other.volume.begin_snapshot().read_page(2, &mut [0; 512])).unwrap();
    revert_files(&server, &old_disk);
    assert!(server.volume.checkpoint_and_sync().await.is_err());
    assert!(!server.copy_disk().contains_key("database.sqlite"));
    server.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_no_page_of_an_unsynced_commit_that_the_bucket_lacks() {
    let mut owner = create_owner(1000).await;
    owner.commit_small_writes(1).await;
    let server = start_filled_follower(&owner, &Arc::default()).await;
    let (write, slot) = (generate_overwrite(&owner), owner.position.slot);
    assert_eq!(slot, Slot::new(1));
    commit_without_sync(&server, &mut owner, &write).await;
    let disk = server.copy_disk();
    owner
        .delete_record(Position {
            slot,
            ..owner.position
        })
        .await;
    owner.states.pop_last();
    let restarted = Server::start_owner(&mut owner, &disk).await;
    restarted.check_reads(&owner).await;
    let missing_count = restarted.volume.count_missing_pages();
    assert!(missing_count <= write.pages.len() as u64, "{missing_count}");
    restarted.check_filled_file(&owner).await;
}

#[tokio::test]
async fn file_is_named_incomplete_from_its_first_write_until_its_sync() {
    for added_page_count in [0, 50] {
        let mut owner = create_owner(1000).await;
        let server = start_filled_follower(&owner, &Arc::default()).await;
        let fault = inject_fault(&server.directory, DiskFault::Stall);
        let page_count = owner.get_pages().count_pages() + added_page_count;
        owner
            .commit(&owner.get_pages().generate_write(20, page_count), 1)
            .await;
        server.log.catch_up(4, PRIORITY).await.unwrap();
        timeout(TIMEOUT, fault.wait_for_stalled_call())
            .await
            .unwrap();
        assert!(!server.directory.join("database.sqlite").exists());
        assert!(server.volume.is_complete());
        drop(fault);
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test]
async fn stalled_rename_blocks_no_read() {
    let (owner, limits) = (
        create_owner(10_000).await,
        Arc::<BackgroundLimits>::default(),
    );
    let server = start_filled_follower(&owner, &limits).await;
    let fault = inject_fault(&server.directory, DiskFault::StallRename);
    let eviction = tokio::task::spawn_blocking(move || limits.evict_cold_pages(512));
    timeout(TIMEOUT, fault.wait_for_stalled_call())
        .await
        .unwrap();
    let (snapshot, page_number) = (
        server.volume.begin_snapshot(),
        owner.get_pages().count_pages(),
    );
    let read = tokio::task::spawn_blocking(move || snapshot.read_page(page_number, &mut [0; 512]));
    let result = timeout(TIMEOUT, read).await;
    drop(fault);
    assert!(
        result
            .expect("the read has waited")
            .unwrap()
            .unwrap()
            .is_some()
    );
    assert_eq!(eviction.await.unwrap(), 1);
}

#[tokio::test]
async fn stalled_write_blocks_no_miss_of_a_collected_layer() {
    let mut owner = create_owner(1000).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    let fault = inject_fault(&server.directory, DiskFault::Stall);
    owner.commit_small_writes(1).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    timeout(TIMEOUT, fault.wait_for_stalled_call())
        .await
        .unwrap();
    owner.rewrite_backup().await;
    timeout(TIMEOUT, server.check_reads(&owner))
        .await
        .expect("a miss has waited for the disk");
    drop(fault);
    server.check_filled_file(&owner).await;
}

#[tokio::test]
async fn stalled_write_blocks_no_peer_and_no_later_volume_of_the_directory() {
    let (mut owner, limits) = (create_owner(1000).await, Arc::default());
    let mut server = start_filled_follower(&owner, &limits).await;
    let fault = inject_fault(&server.directory, DiskFault::Stall);
    owner.commit(&generate_overwrite(&owner), 1).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    timeout(TIMEOUT, fault.wait_for_stalled_call())
        .await
        .unwrap();
    let volume = server.volume.clone();
    let read = tokio::task::spawn_blocking(move || volume.read_page_batch(vec![2]));
    assert_eq!(
        timeout(TIMEOUT, read).await.unwrap().unwrap().count_bytes(),
        0
    );

    timeout(TIMEOUT, server.volume.close(false)).await.unwrap();
    owner.commit(&generate_overwrite(&owner), 1).await;
    server.log = open_log(&owner.store, &owner.name).await.unwrap().into();
    let reopen = Volume::open(server.directory.clone(), server.log.clone(), limits);
    server.volume = reopen.await.unwrap();
    let snapshot = server.volume.begin_snapshot();
    let page = server.read_page(&snapshot, 50).await.unwrap();
    assert!(page == owner.get_pages().0[49]);
    assert!(server.volume.checkpoint_and_sync().await.is_err());
    drop(fault);
    let wait_for_directory = async {
        while server.volume.checkpoint_and_sync().await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, wait_for_directory).await.unwrap();
    server.check_filled_file(&owner).await;
}

#[tokio::test]
async fn stalled_write_fails_a_full_checkpoint_and_blocks_no_closure() {
    let mut owner = create_owner(1000).await;
    let server = start_filled_follower(&owner, &Arc::default()).await;
    let fault = inject_fault(&server.directory, DiskFault::Stall);
    owner.commit(&generate_overwrite(&owner), 1).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    (timeout(TIMEOUT, fault.wait_for_stalled_call()).await).unwrap();
    tokio::time::pause();
    // Virtual time does not advance by itself during a stalled call.
    let advance_time = async {
        for _ in 0..100 {
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    };
    let run_operations = async {
        let result = server.volume.checkpoint_fully(Duration::ZERO).await;
        assert!(matches!(result, Err(VolumeError::DiskStalled(_))));
        server.volume.close(true).await;
    };
    tokio::select! {
        () = run_operations => {}
        () = advance_time => panic!("an operation has waited for the disk"),
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_cannot_be_opened_are_discarded() {
    let owner = create_owner(1000).await;
    let mut server = start_filled_follower(&owner, &Arc::default()).await;
    server.volume.close(true).await;
    let path = server.directory.join("database.sqlite");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    let reopen = Volume::open(server.directory.clone(), server.log.clone(), Arc::default());
    server.volume = reopen.await.unwrap();
    server.check_reads(&owner).await;
    server.check_filled_file(&owner).await;
}
