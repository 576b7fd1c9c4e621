//! Random schedules of commits, reads, fills, compactions and restarts, checked against every state.

use std::time::Duration;

use pagefill_storage::{CompactionGoal::*, RestoreTarget};
use pagefill_volume::{Snapshot, VolumeError};
use tokio::time::{sleep, timeout};

use crate::{server::*, support::*};

const STEP_COUNT: usize = 100;

async fn check_random_pages(
    server: &Server,
    snapshot: &Snapshot,
    owner: &Owner,
) -> Result<(), VolumeError> {
    let expected = &owner.states[&snapshot.txid];
    assert_eq!(snapshot.page_count, expected.count_pages());
    for _ in 0..20 {
        let page_number = fastrand::u32(1..=snapshot.page_count);
        let page = server.read_page(snapshot, page_number).await?;
        assert!(
            page == expected.0[page_number as usize - 1],
            "page {page_number} differs at txid {}",
            snapshot.txid
        );
    }
    Ok(())
}

async fn run_step(
    servers: &[Server; 2],
    snapshots: &mut Vec<(usize, Snapshot)>,
    owner: &mut Owner,
) {
    let index = fastrand::usize(..2);
    let server = &servers[index];
    sleep(Duration::from_millis(fastrand::u64(..30))).await;
    match fastrand::u8(..100) {
        0..12 => {
            let write = owner.get_pages().generate_any_write();
            servers[0].commit_spilled(owner, &write).await
        }
        12..35 => {
            servers[0]
                .commit(owner, &owner.get_pages().generate_any_write())
                .await
        }
        35..45 => servers[1].log.catch_up(4, PRIORITY).await.unwrap(),
        45..57 => {
            owner
                .compact(fastrand::choice([Tail, Tail, DueLayers, ChangeFiles, Snapshot]).unwrap())
                .await
        }
        57..61 => _ = owner.collect_garbage().await,
        61..66 => server.volume.checkpoint_and_sync().await.unwrap(),
        66..70 => snapshots.push((index, server.volume.begin_snapshot())),
        70..74 => snapshots.clear(),
        74..77 => {
            servers[0].submit(&owner.get_pages().generate_any_write());
            sleep(Duration::from_millis(200)).await;
            servers[0].volume.discard_undurable_changes();
        }
        _ => {
            let newest = (index, server.volume.begin_snapshot());
            for (index, snapshot) in snapshots.iter().chain([&newest]) {
                match check_random_pages(&servers[*index], snapshot, owner).await {
                    Err(VolumeError::SnapshotExpired) => {
                        assert!(*index == 1 || !std::ptr::eq(snapshot, &newest.1))
                    }
                    result => result.unwrap(),
                }
            }
        }
    }
}

/// Ends the owner's epoch in a restore of a random state. Returns false if that state has expired.
async fn restore_in_place(servers: &[Server; 2], owner: &mut Owner) -> bool {
    let txid = *fastrand::choice(owner.states.keys()).unwrap();
    let Ok(seal) = owner.stage_restore(RestoreTarget::Txid(txid)).await else {
        return false;
    };
    assert!(owner.log.seal(owner.position.epoch, seal, 1).await.unwrap());
    servers[0].check_reads(owner).await;
    true
}

async fn run_schedule(initial: Pages) {
    let mut owner =
        Owner::import(&create_slow_store(LATENCY), "app", initial, Duration::ZERO).await;
    let mut disks = vec![Disk::new()];
    let mut servers = [
        Server::start_owner(&mut owner, &disks[0]).await,
        Server::start_follower(&owner, &disks[0]).await,
    ];
    let mut snapshots = Vec::new();
    for _ in 0..STEP_COUNT {
        let is_restored = fastrand::u8(..15) == 0 && restore_in_place(&servers, &mut owner).await;
        let index = if is_restored { 0 } else { fastrand::usize(..2) };
        if is_restored || fastrand::u8(..12) == 0 {
            disks.extend([servers[index].copy_disk(), Disk::new()]);
            servers[index].volume.close(false).await;
            snapshots.retain(|(other, _)| *other != index);
            let disk = fastrand::choice(&disks).unwrap();
            servers[index] = match index {
                0 => Server::start_owner(&mut owner, disk).await,
                _ => Server::start_follower(&owner, disk).await,
            };
        }
        let fill = async {
            if fastrand::u8(..4) == 0 {
                let duration = Duration::from_millis(fastrand::u64(..300));
                timeout(duration, servers[index].volume.fill())
                    .await
                    .unwrap_or(Ok(()))
                    .unwrap();
            }
        };
        tokio::join!(biased; fill, run_step(&servers, &mut snapshots, &mut owner));
    }
    for server in &servers {
        server.log.catch_up(4, PRIORITY).await.unwrap();
        server.check_filled_file(&owner).await;
        server.volume.close(false).await;
    }
    owner.check_backup().await;
}

#[tokio::test(start_paused = true)]
async fn random_schedules_match_the_reference() {
    let databases = [Pages::generate(512, 3000), Pages::generate(512, 30_000)];
    for seed in list_seeds(8) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        run_schedule(databases[seed as usize % 2].clone()).await;
    }
}
