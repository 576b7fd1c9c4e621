//! Restarts with a current, old, torn, damaged or foreign disk.

use pagefill_format::{Position, Slot, Txid, compute_checksum};
use pagefill_storage::RestoreTarget;

use crate::{server::*, support::*};

async fn fill_disk(owner: &Owner) -> Disk {
    let server = Server::start_follower(owner, &Disk::new()).await;
    server.check_filled_file(owner).await;
    server.copy_disk()
}

/// Asserts that a server with `disk` reads and fills correctly. Returns how many pages it kept.
async fn check_restart(owner: &Owner, disk: &Disk) -> u64 {
    let reader = Server::start_follower(owner, disk).await;
    let kept_count = reader.volume.count_present_pages();
    reader.check_reads(owner).await;
    reader.volume.close(false).await;
    let filler = Server::start_follower(owner, disk).await;
    filler.check_filled_file(owner).await;
    filler.volume.close(false).await;
    kept_count
}

#[tokio::test(start_paused = true)]
async fn trim_frees_the_blocks_of_pages_that_a_restart_has_dropped() {
    let pages = Pages::generate(4096, 100_000);
    let store = create_slow_store(LATENCY);
    let mut owner = Owner::import(&store, "app", pages, DAY).await;
    let disk = fill_disk(&owner).await;
    owner = owner.start_successor().await;
    owner.commit_small_writes(1).await;
    owner.rewrite_backup().await;
    let standby = Server::start_follower(&owner, &disk).await;
    let volume = &standby.volume;
    volume.maintain_working_set().await.unwrap();
    assert!(volume.measure_disk_usage() > volume.get_standby_budget());
    volume.trim_to_standby_budget().await.unwrap();
    assert!(volume.measure_disk_usage() < volume.get_standby_budget() / 4);
    standby.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn current_and_old_disks_keep_their_unchanged_pages() {
    let mut owner = create_owner(3000).await;
    let (disk, page_count) = (
        fill_disk(&owner).await,
        u64::from(owner.get_pages().count_pages()),
    );
    assert_eq!(check_restart(&owner, &disk).await, page_count);

    owner = owner.start_successor().await;
    owner.commit_small_writes(10).await;
    assert!((page_count - 30..page_count).contains(&check_restart(&owner, &disk).await));
    for page_count in [100, 2000] {
        owner
            .commit(&owner.get_pages().generate_write(1, page_count), 1)
            .await;
        assert!(check_restart(&owner, &disk).await <= 100);
    }
    owner.rewrite_backup().await;
    assert_eq!(check_restart(&owner, &disk).await, 0);
}

#[tokio::test(start_paused = true)]
async fn every_mix_of_files_from_three_instants_is_safe() {
    let mut owner = create_owner(1000).await;
    // The first is from another volume, which has been synced more often.
    let other = Server::start_follower(&owner, &Disk::new()).await;
    for _ in 0..10 {
        other.check_filled_file(&owner).await;
    }
    let mut disks = vec![other.copy_disk()];
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    for _ in 0..2 {
        let write = owner
            .get_pages()
            .generate_write(50, owner.get_pages().count_pages() + 5);
        server.commit(&mut owner, &write).await;
        server.check_filled_file(&owner).await;
        disks.push(server.copy_disk());
    }
    for combination in 0..27 {
        let sources = [
            ("database.sqlite", combination % 3),
            ("checksums", combination / 3 % 3),
            ("presence", combination / 9),
        ];
        check_restart(
            &owner,
            &sources
                .map(|(name, index)| (name.into(), disks[index][name].clone()))
                .into(),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn missing_truncated_and_zeroed_files_are_safe() {
    let owner = create_owner(1000).await;
    let disk = fill_disk(&owner).await;
    for (name, bytes) in &disk {
        let mut zeroed = bytes.clone();
        zeroed[bytes.len() / 100..].fill(0);
        for replacement in [
            None,
            Some(Vec::new()),
            Some(bytes[..bytes.len() / 100].to_vec()),
            Some(zeroed),
            Some([&bytes[..], bytes].concat()),
        ] {
            let mut damaged = disk.clone();
            damaged.remove(name);
            damaged.extend(replacement.map(|bytes| (name.clone(), bytes)));
            check_restart(&owner, &damaged).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_disks_keep_no_page() {
    let mut owner = create_owner(1000).await;
    owner.commit_small_writes(2).await;
    let mut other_bucket = create_owner(1000).await;
    other_bucket.commit_small_writes(2).await;
    let fork = owner
        .fork("fork", RestoreTarget::Txid(Txid::new(2)))
        .await
        .unwrap();
    for source in [&other_bucket, &fork] {
        assert_eq!(check_restart(&owner, &fill_disk(source).await).await, 0);
    }

    let disk = fill_disk(&owner).await;
    owner.delete().await;
    let mut recreated = Owner::import(&owner.store, "app", Pages::generate(512, 1000), DAY).await;
    recreated.commit_small_writes(2).await;
    assert_eq!(check_restart(&recreated, &disk).await, 0);
}

#[tokio::test(start_paused = true)]
async fn disk_that_is_ahead_of_the_bucket_keeps_no_page() {
    let mut owner = create_owner(1000).await;
    owner.commit_small_writes(2).await;
    let disk = fill_disk(&owner).await;
    owner
        .delete_record(Position {
            slot: Slot::new(1),
            ..owner.position
        })
        .await;
    owner = owner.start_successor().await;
    owner.commit_small_writes(3).await;
    assert_eq!(check_restart(&owner, &disk).await, 0);
}

/// With its checksum recomputed, a presence file may claim any page, but no page can pass its own checksum.
#[tokio::test(start_paused = true)]
async fn mutated_presence_file_is_safe() {
    let owner = create_owner(600).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    server.volume.maintain_working_set().await.unwrap();
    server.volume.checkpoint_and_sync().await.unwrap();
    let original = server.copy_disk();
    for seed in list_seeds(300) {
        fastrand::seed(seed);
        let mut disk = original.clone();
        let presence = disk.get_mut("presence").unwrap();
        presence.truncate(presence.len() - 4);
        crate::mutation::mutate_bytes(presence);
        presence.extend(compute_checksum(&[presence]).to_le_bytes());
        let server = Server::start_follower(&owner, &disk).await;
        server.check_reads(&owner).await;
        server.volume.close(false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_that_is_ahead_of_the_log_proves_a_lost_record() {
    let mut owner = create_owner(1000).await;
    let last_position = owner.position;
    owner.commit_small_writes(1).await;
    let server = Server::start_follower(&owner, &Disk::new()).await;
    server.check_filled_file(&owner).await;
    server.volume.close(true).await;
    owner.delete_record(last_position).await;
    let log = open_log(&owner.store, &owner.name).await.unwrap();
    let result =
        pagefill_volume::Volume::open(server.directory.clone(), log.into(), Default::default())
            .await;
    let error = result.err().expect("the open fails");
    assert!(error.to_string().contains("is missing"), "{error}");
}
