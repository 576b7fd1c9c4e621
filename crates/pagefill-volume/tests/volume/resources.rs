//! Memory, descriptors and disk space, on healthy and failing disks.

use std::{sync::Arc, time::Duration};

use object_store::{memory::InMemory, throttle::ThrottledStore};
use pagefill_storage::CompactionGoal;
use pagefill_store::Store;
use pagefill_volume::{BackgroundLimits, ResourceBudget, Snapshot, VolumeError};

use crate::{faulty_disk::*, server::*, support::*};

const MEMORY_BYTES: u64 = 256 << 10;
/// By then the store client has given up a read that gets no answer.
const FETCH_FAILURE_DELAY: Duration = Duration::from_secs(15);

fn create_limits(budget: ResourceBudget) -> Arc<BackgroundLimits> {
    Arc::new(BackgroundLimits::new(budget))
}

fn limit_memory() -> Arc<BackgroundLimits> {
    create_limits(ResourceBudget {
        page_memory_bytes: MEMORY_BYTES,
        ..ResourceBudget::default()
    })
}

async fn create_throttled_owner() -> (Owner, Arc<ThrottledStore<InMemory>>) {
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), Default::default()));
    let store = Store::from_object_store(objects.clone(), Default::default());
    let owner = Owner::import(&store, "app", Pages::generate(512, 5000), Duration::ZERO).await;
    (owner, objects)
}

async fn commit_pages(owner: &mut Owner, page_count: usize) {
    let pages = owner.get_pages();
    let write = pages.generate_write(page_count, pages.count_pages());
    owner.commit(&write, 1).await;
}

#[tokio::test(start_paused = true)]
async fn successful_sync_of_an_incomplete_file_clears_the_error_of_a_failed_one() {
    let mut owner = create_owner(1000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let write = (owner.get_pages()).generate_write(20, owner.get_pages().count_pages());
    server.commit(&mut owner, &write).await;
    server.volume.checkpoint_and_sync().await.unwrap();
    let fault = inject_fault(&server.directory, DiskFault::Sync(libc::ENOSPC));
    assert!(server.volume.checkpoint_and_sync().await.is_err());
    assert!(server.volume.has_disk_error());
    drop(fault);
    server.volume.checkpoint_and_sync().await.unwrap();
    assert!(!server.volume.is_complete());
    assert_eq!(server.volume.get_status().disk_error, None);
}

#[tokio::test(start_paused = true)]
async fn failed_sync_drops_exactly_the_unsynced_pages() {
    for error_number in [libc::ENOSPC, libc::EIO] {
        let mut owner = create_owner(1000).await;
        let server = Server::start_owner(&mut owner, &Disk::new()).await;
        server.check_filled_file(&owner).await;
        let old_disk = server.copy_disk();
        let write = (owner.get_pages()).generate_write(20, owner.get_pages().count_pages());
        server.commit(&mut owner, &write).await;
        let fault = inject_fault(&server.directory, DiskFault::Sync(error_number));
        assert!(server.volume.checkpoint_and_sync().await.is_err());
        drop(fault);
        // The kernel has dropped the writes to both files.
        let path = server.volume.get_status().path;
        std::fs::write(path, &old_disk["database.sqlite"]).unwrap();
        std::fs::write(server.directory.join("checksums"), &old_disk["checksums"]).unwrap();
        server.check_reads(&owner).await;
        assert_eq!(
            server.volume.count_missing_pages(),
            write.pages.len() as u64
        );
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn followers_on_a_failed_disk_stay_within_one_budget_and_serve_misses() {
    let (mut owner, limits) = (create_owner(5000).await, limit_memory());
    let (mut servers, mut faults) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        let server = Server::start_with_limits(&owner, &limits).await;
        server.volume.maintain_working_set().await.unwrap();
        faults.push(inject_fault(&server.directory, DiskFault::Write(libc::EIO)));
        servers.push(server);
    }
    for _ in 0..20 {
        commit_pages(&mut owner, 50).await;
        for server in &servers {
            server.log.catch_up(4, PRIORITY).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(limits.count_page_bytes() <= MEMORY_BYTES);
    }
    assert!(u64::from(owner.get_pages().count_pages()) * 512 > 2 * MEMORY_BYTES);
    for server in &servers {
        server.check_reads(&owner).await;
        assert!(limits.count_page_bytes() <= MEMORY_BYTES);
        assert!(server.volume.fill().await.is_err());
        assert!(server.volume.get_status().disk_error.is_some());
    }
    drop(faults);
    for server in &servers {
        server.check_filled_file(&owner).await;
        assert_eq!(server.volume.get_status().disk_error, None);
    }
    assert_eq!(limits.count_page_bytes(), 0);
}

#[tokio::test]
async fn long_checkpoint_on_a_working_disk_is_not_skipped() {
    const PAGE_COUNT: u32 = 8192;
    let (mut owner, limits) = (create_owner(100).await, limit_memory());
    let server = Server::start_with_limits(&owner, &limits).await;
    server.check_filled_file(&owner).await;
    for _ in 0..PAGE_COUNT / 64 {
        let pages = owner.get_pages();
        let write = pages.generate_write(0, pages.count_pages() + 64);
        owner.commit(&write, 1).await;
    }
    // The whole checkpoint takes 4 s.
    let nanoseconds = 4_000_000_000 / server.volume.page_size.to_byte_count(PAGE_COUNT);
    let _fault = inject_fault(&server.directory, DiskFault::Slow(nanoseconds));
    server.log.catch_up(128, PRIORITY).await.unwrap();
    assert!(server.volume.is_over_memory_budget());
    while server.volume.is_over_memory_budget() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(server.volume.get_status().disk_error, None);
}

#[tokio::test]
async fn follower_on_a_stalled_disk_returns_to_its_budget() {
    let (mut owner, limits) = (create_owner(5000).await, limit_memory());
    let server = Server::start_with_limits(&owner, &limits).await;
    server.check_filled_file(&owner).await;
    let fault = inject_fault(&server.directory, DiskFault::Stall);
    for _ in 0..10 {
        commit_pages(&mut owner, 100).await;
    }
    server.log.catch_up(16, PRIORITY).await.unwrap();
    assert!(limits.count_page_bytes() > MEMORY_BYTES && server.volume.is_over_memory_budget());
    let wait_for_budget = async {
        while limits.count_page_bytes() > MEMORY_BYTES {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), wait_for_budget).await;
    result.expect("the changes are still in memory");
    commit_pages(&mut owner, 100).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    drop(fault);
    server.check_filled_file(&owner).await;
}

#[tokio::test]
async fn compacted_commit_layers_that_a_stalled_disk_retains_count_toward_the_budget() {
    let (mut owner, limits) = (create_owner(5000).await, limit_memory());
    let server = Server::start_with_limits(&owner, &limits).await;
    server.check_filled_file(&owner).await;
    let fault = inject_fault(&server.directory, DiskFault::Stall);
    let mut commit_layers = Vec::new();
    // The decoded pages alone stay below the limit of three quarters.
    while server.volume.get_change_bytes() < MEMORY_BYTES * 5 / 8 {
        let mut write = (owner.get_pages()).generate_write(40, owner.get_pages().count_pages());
        for (_, page) in (write.pages.iter_mut()).filter(|(page_number, _)| **page_number > 1) {
            *page = page.iter().map(|_| fastrand::u8(..)).collect();
        }
        owner.commit(&write, 1).await;
        server.log.catch_up(4, PRIORITY).await.unwrap();
        let stack = server.log.lock_head().stack.clone();
        commit_layers.push(Arc::downgrade(stack.layers.last().unwrap()));
    }
    fault.wait_for_stalled_call().await;
    assert!(!server.volume.is_over_memory_budget());
    owner.compact(CompactionGoal::Tail).await;
    server.log.refresh_manifest(PRIORITY).await.unwrap();
    let wait_for_release = async {
        while commit_layers.iter().any(|layer| layer.strong_count() > 0) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), wait_for_release).await;
    result.expect("the commit layers are still in memory");
    assert_eq!(server.volume.get_change_bytes(), 0);
    drop(fault);
    server.check_filled_file(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn memory_pressure_expires_only_the_readers_that_cause_it() {
    let ((mut owner, objects), limits) = (create_throttled_owner().await, limit_memory());
    let quiet = Server::start_with_limits(&owner, &limits).await;
    let busy = Server::start_with_limits(&owner, &limits).await;
    let snapshots = [&quiet, &busy].map(|server| server.volume.begin_snapshot());
    commit_pages(&mut owner, 3).await;
    quiet.log.catch_up(4, PRIORITY).await.unwrap();
    for _ in 0..5 {
        commit_pages(&mut owner, 100).await;
    }
    busy.log.catch_up(8, PRIORITY).await.unwrap();
    objects.config_mut(|config| config.wait_get_per_call = DAY);
    tokio::time::sleep(FETCH_FAILURE_DELAY).await;
    let is_valid = snapshots.map(|snapshot| snapshot.read_page(1, &mut [0; 512]).is_ok());
    assert_eq!(is_valid, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn volumes_share_a_bounded_set_of_descriptors_and_map_no_file() {
    let mut owner = create_owner(100).await;
    let limits = create_limits(ResourceBudget {
        open_volume_count: 3,
        ..ResourceBudget::default()
    });
    let mut servers = Vec::new();
    for _ in 0..12 {
        servers.push(Server::start_with_limits(&owner, &limits).await);
    }
    for _ in 0..2 {
        commit_pages(&mut owner, 3).await;
        for server in &servers {
            server.log.catch_up(4, PRIORITY).await.unwrap();
            server.check_filled_file(&owner).await;
        }
        for server in &servers {
            server.check_reads(&owner).await;
            assert!(server.volume.is_complete() && server.volume.measure_disk_usage() > 0);
        }
    }
    let count_uses = |text: &str| -> usize {
        let directories = servers
            .iter()
            .map(|server| server.directory.to_str().unwrap());
        directories.map(|path| text.matches(path).count()).sum()
    };
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let paths = descriptors.flat_map(|entry| std::fs::read_link(entry.path()));
    assert_eq!(count_uses(&format!("{:?}", Vec::from_iter(paths))), 2 * 3);
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap();
    // An access to a mapping raises SIGBUS if the disk is full or fails.
    assert_eq!(count_uses(&mappings), 0);
}

#[tokio::test(start_paused = true)]
async fn full_disk_evicts_cold_pages_of_the_largest_volume() {
    let (small_owner, large_owner) = (create_owner(1000).await, create_owner(10_000).await);
    let limits = Arc::<BackgroundLimits>::default();
    let small = Server::start_with_limits(&small_owner, &limits).await;
    let large = Server::start_with_limits(&large_owner, &limits).await;
    small.check_filled_file(&small_owner).await;
    large.check_filled_file(&large_owner).await;
    let hot_page = large_owner.get_pages().count_pages() - 1;
    large.volume.record_hot_pages([hot_page]);
    let used_bytes = large.volume.measure_disk_usage();

    assert_eq!(
        limits.evict_cold_pages(used_bytes / 2),
        used_bytes / 2 / 512
    );
    assert!(large.volume.measure_disk_usage() < used_bytes * 2 / 3);
    assert!(large.volume.get_status().path.ends_with("pages.incomplete"));
    let hot_read = (large.volume.begin_snapshot()).read_page(hot_page, &mut [0; 512]);
    assert!(hot_read.unwrap().is_some() && small.volume.is_complete());
    large.check_reads(&large_owner).await;
    large.check_filled_file(&large_owner).await;
}

/// Applies the owner's commits, and waits until their checkpoint has passed any reader that it must.
async fn follow_within_budget(server: &Server) {
    server.log.catch_up(4, PRIORITY).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(server.volume.get_change_bytes() <= MEMORY_BYTES / 2);
}

fn check_snapshot(snapshot: &Snapshot, owner: &Owner) {
    for (page_number, expected) in (1..).zip(&owner.states[&snapshot.txid].0) {
        let mut page = vec![0; expected.len()];
        assert!(
            snapshot
                .read_page(page_number, &mut page)
                .unwrap()
                .is_some()
        );
        assert!(
            page == *expected,
            "page {page_number} differs at txid {}",
            snapshot.txid
        );
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_readers_outlast_commits_that_exceed_the_budget() {
    for seed in list_seeds(3) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        let (mut owner, limits) = (create_owner(1000).await, limit_memory());
        let server = Server::start_with_limits(&owner, &limits).await;
        server.check_filled_file(&owner).await;
        let mut snapshots = vec![server.volume.begin_snapshot()];
        for _ in 0..60 {
            // The database grows and shrinks.
            let pages = owner.get_pages();
            let page_count = fastrand::u32(100..=pages.count_pages() + 100);
            let write = pages.generate_write(fastrand::usize(1..150), page_count);
            owner.commit(&write, 1).await;
            follow_within_budget(&server).await;
            snapshots
                .iter()
                .for_each(|snapshot| check_snapshot(snapshot, &owner));
            match fastrand::u8(..4) {
                0 => snapshots.push(server.volume.begin_snapshot()),
                1 if snapshots.len() > 2 => {
                    _ = snapshots.remove(fastrand::usize(..snapshots.len()))
                }
                _ => {}
            }
        }
        server.check_filled_file(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reader_on_another_thread_sees_its_snapshot_during_checkpoints() {
    let (mut owner, limits) = (create_owner(1000).await, limit_memory());
    let server = Server::start_with_limits(&owner, &limits).await;
    server.check_filled_file(&owner).await;
    for _ in 0..20 {
        let (snapshot, expected) = (server.volume.begin_snapshot(), owner.get_pages().clone());
        let (stop_sender, stop) = std::sync::mpsc::channel::<()>();
        let reader = std::thread::spawn(move || {
            let mut page = vec![0; 512];
            while stop.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                let page_number = fastrand::u32(1..=snapshot.page_count);
                assert!(
                    snapshot
                        .read_page(page_number, &mut page)
                        .unwrap()
                        .is_some()
                );
                assert!(
                    page == expected.0[page_number as usize - 1],
                    "page {page_number} differs"
                );
            }
        });
        for _ in 0..4 {
            commit_pages(&mut owner, 200).await;
            follow_within_budget(&server).await;
        }
        drop(stop_sender);
        reader.join().unwrap();
    }
    assert_eq!(server.volume.count_missing_pages(), 0);
}

#[tokio::test(start_paused = true)]
async fn reader_outlasts_a_large_truncation() {
    let (store, pages) = (create_slow_store(LATENCY), Pages::generate(65536, 27_000));
    assert!(pages.count_pages() > 1024 + 20);
    let mut owner = Owner::import(&store, "app", pages, Duration::ZERO).await;
    let server = Server::start_with_limits(&owner, &limit_memory()).await;
    server.check_filled_file(&owner).await;
    let snapshot = server.volume.begin_snapshot();
    let write = owner.get_pages().generate_write(100, 20);
    server.submit(&write);
    owner.commit(&write, 1).await;
    follow_within_budget(&server).await;
    check_snapshot(&snapshot, &owner);
}

#[tokio::test(start_paused = true)]
async fn readers_outlast_commits_that_replace_missing_pages() {
    for seed in list_seeds(3) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        let (mut owner, limits) = (create_owner(5000).await, limit_memory());
        let server = Server::start_with_limits(&owner, &limits).await;
        let mut snapshots = Vec::new();
        // Commits also arrive during the fetches.
        for index in 0..40 {
            if index % 10 == 0 {
                snapshots.push(server.volume.begin_snapshot());
            }
            let pages = owner.get_pages();
            let write = pages.generate_write(30, pages.count_pages() - 20);
            owner.commit(&write, 1).await;
            server.log.catch_up(4, PRIORITY).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        follow_within_budget(&server).await;
        for snapshot in &snapshots {
            check_fetched_snapshot(&server, snapshot, &owner).await;
        }
        server.check_reads(&owner).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reader_expires_if_a_replaced_page_cannot_be_fetched() {
    for seed in list_seeds(3) {
        eprintln!("PAGEFILL_TEST_SEED={seed}");
        fastrand::seed(seed);
        let (mut owner, objects) = create_throttled_owner().await;
        let server = Server::start_with_limits(&owner, &limit_memory()).await;
        let snapshot = server.volume.begin_snapshot();
        for _ in 0..4 {
            let write = (owner.get_pages()).generate_write(100, owner.get_pages().count_pages());
            owner.commit(&write, 1).await;
            server.log.catch_up(4, PRIORITY).await.unwrap();
            objects.config_mut(|config| config.wait_get_per_call = DAY);
            tokio::time::sleep(Duration::from_millis(3300)).await;
            assert!(server.volume.get_change_bytes() <= MEMORY_BYTES / 2);
            // The written pages need no fetch, although their old versions are still being read.
            let (new_snapshot, mut page) = (server.volume.begin_snapshot(), vec![0; 512]);
            for (page_number, expected) in &write.pages {
                let version = new_snapshot.read_page(*page_number, &mut page).unwrap();
                assert!(version.is_some() && page == *expected, "page {page_number}");
            }
            tokio::time::sleep(FETCH_FAILURE_DELAY).await;
            objects.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
        }
        let result = server.read_page(&snapshot, 1).await;
        assert!(matches!(result, Err(VolumeError::SnapshotExpired)));
        server.check_reads(&owner).await;
    }
}

async fn check_fetched_snapshot(server: &Server, snapshot: &Snapshot, owner: &Owner) {
    for (page_number, expected) in (1..).zip(&owner.states[&snapshot.txid].0) {
        let page = server.read_page(snapshot, page_number).await.unwrap();
        assert!(page == expected, "page {page_number} differs");
    }
}

#[tokio::test(start_paused = true)]
async fn reader_outlasts_a_full_checkpoint() {
    let mut owner = create_owner(1000).await;
    let server = Server::start_with_limits(&owner, &Arc::default()).await;
    let snapshot = server.volume.begin_snapshot();
    commit_pages(&mut owner, 50).await;
    server.log.catch_up(4, PRIORITY).await.unwrap();
    server
        .volume
        .checkpoint_fully(Duration::from_secs(10))
        .await
        .unwrap();
    assert_eq!(server.volume.get_change_bytes(), 0);
    check_fetched_snapshot(&server, &snapshot, &owner).await;
}

#[tokio::test(start_paused = true)]
async fn reader_outlasts_a_fetch_of_4_seconds_which_delays_no_checkpoint() {
    let (mut owner, objects) = create_throttled_owner().await;
    let server = Server::start_with_limits(&owner, &limit_memory()).await;
    let snapshot = server.volume.begin_snapshot();
    for _ in 0..4 {
        commit_pages(&mut owner, 100).await;
    }
    server.log.catch_up(4, PRIORITY).await.unwrap();
    objects.config_mut(|config| config.wait_get_per_call = Duration::from_secs(4));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(server.volume.get_change_bytes(), 0);
    check_fetched_snapshot(&server, &snapshot, &owner).await;
    objects.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    server.check_reads(&owner).await;
}

/// Also requires that the copy delays neither the tenant's new reads nor another volume's checkpoint.
#[test]
fn reader_outlasts_a_copy_of_truncated_pages_that_takes_6_seconds() {
    let thread_path = "/truncation-copy";
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().thread_name(thread_path).build();
    runtime
        .unwrap()
        .block_on(check_slow_truncation_copy(thread_path.as_ref()));
}

async fn check_slow_truncation_copy(thread_path: &std::path::Path) {
    let (mut owner, mut other_owner) = (create_owner(5000).await, create_owner(100).await);
    let limits = limit_memory();
    let server = Server::start_with_limits(&owner, &limits).await;
    let other_server = Server::start_with_limits(&other_owner, &limits).await;
    server.check_filled_file(&owner).await;
    other_server.check_filled_file(&other_owner).await;
    let snapshot = server.volume.begin_snapshot();
    // The first commit only truncates. The second exceeds half of the page memory.
    for page_count in [20, 320] {
        let write = owner.get_pages().generate_write(0, page_count);
        server.submit(&write);
        owner.commit(&write, 1).await;
    }
    let fault = inject_fault(thread_path, DiskFault::Stall);
    server.log.catch_up(4, PRIORITY).await.unwrap();
    let check_other_requests = async {
        fault.wait_for_stalled_call().await;
        let new_snapshot = server.volume.begin_snapshot();
        server.read_page(&new_snapshot, 320).await.unwrap();
        commit_pages(&mut other_owner, 3).await;
        other_server.log.catch_up(4, PRIORITY).await.unwrap();
        assert!(!other_server.volume.is_over_memory_budget());
        while other_server.volume.get_change_bytes() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(30), check_other_requests).await;
    result.expect("the copy has not begun, or another request waits for it");
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(server.volume.get_change_bytes() > MEMORY_BYTES / 2);
    drop(fault);
    while server.volume.get_change_bytes() > MEMORY_BYTES / 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    check_fetched_snapshot(&server, &snapshot, &owner).await;
    assert_eq!(server.volume.get_status().disk_error, None);
    server.check_reads(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn idle_volume_keeps_the_error_of_a_page_write_only_until_the_disk_recovers() {
    let owner = create_owner(5000).await;
    let server = Server::start_with_limits(&owner, &Arc::default()).await;
    server.volume.maintain_working_set().await.unwrap();
    server.volume.checkpoint_and_sync().await.unwrap();
    let fault = inject_fault(&server.directory, DiskFault::Write(libc::ENOSPC));
    assert!(server.volume.fill().await.is_err());
    tokio::time::sleep(Duration::from_secs(30)).await;
    let error = server.volume.get_status().disk_error.unwrap();
    assert!(error.contains("No space left on device"), "{error}");
    drop(fault);
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(server.volume.get_status().disk_error, None);
    assert!(server.volume.count_missing_pages() > 0);
    server.check_filled_file(&owner).await;
    assert_eq!(server.volume.get_status().disk_error, None);
}

#[tokio::test(start_paused = true)]
async fn successful_sync_keeps_the_error_of_a_page_write_that_follows_a_failed_sync() {
    let mut owner = create_owner(1000).await;
    let server = Server::start_owner(&mut owner, &Disk::new()).await;
    let write = (owner.get_pages()).generate_write(20, owner.get_pages().count_pages());
    server.commit(&mut owner, &write).await;
    server.volume.checkpoint_and_sync().await.unwrap();
    let sync_fault = inject_fault(&server.directory, DiskFault::Sync(libc::ENOSPC));
    assert!(server.volume.checkpoint_and_sync().await.is_err());
    let expected = server.volume.get_status().disk_error;
    // This fault replaces the first one.
    let write_fault = inject_fault(&server.directory, DiskFault::Write(libc::ENOSPC));
    assert!(server.volume.fill().await.is_err());
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(server.volume.get_status().disk_error, expected);
    drop((sync_fault, write_fault));
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(server.volume.get_status().disk_error, None);
}
