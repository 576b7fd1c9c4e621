//! A volume in a temporary directory, which follows a log.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefill_format::PageNumber;
use pagefill_storage::{Log, LogObserver};
use pagefill_volume::{BackgroundLimits, FetchOptions, Snapshot, Volume, VolumeError};
use tempfile::TempDir;

use crate::support::*;

pub const LATENCY: Duration = Duration::from_millis(10);

/// The files of a volume's directory, by name.
pub type Disk = BTreeMap<String, Vec<u8>>;

pub async fn create_owner(row_count: usize) -> Owner {
    Owner::import(
        &create_slow_store(LATENCY),
        "app",
        Pages::generate(512, row_count),
        Duration::ZERO,
    )
    .await
}

pub struct Server {
    pub volume: Arc<Volume>,
    pub log: Arc<Log>,
    pub directory: PathBuf,
    _root: TempDir,
}

impl Server {
    async fn open(log: Arc<Log>, disk: &Disk, limits: Arc<BackgroundLimits>) -> Self {
        // Tests that seed `fastrand` draw the same names, and another process may still write to one.
        let root = TempDir::with_prefix(format!("{}-", std::process::id())).unwrap();
        let directory = root.path().join("app");
        std::fs::create_dir(&directory).unwrap();
        for (name, bytes) in disk {
            std::fs::write(directory.join(name), bytes).unwrap();
        }
        let volume = Volume::open(directory.clone(), log.clone(), limits)
            .await
            .unwrap();
        log.set_observer(Arc::downgrade(&(volume.clone() as Arc<dyn LogObserver>)));
        Self {
            volume,
            log,
            directory,
            _root: root,
        }
    }

    /// Starts a server with `disk`, and makes it the successor of `owner`.
    pub async fn start_owner(owner: &mut Owner, disk: &Disk) -> Self {
        *owner = owner.start_successor().await;
        Self::open(owner.log.clone(), disk, Arc::default()).await
    }

    pub async fn start_follower(owner: &Owner, disk: &Disk) -> Self {
        let log = open_log(&owner.store, &owner.name).await.unwrap();
        Self::open(log.into(), disk, Arc::default()).await
    }

    /// Starts a follower with an empty disk, which shares `limits` with others.
    pub async fn start_with_limits(owner: &Owner, limits: &Arc<BackgroundLimits>) -> Self {
        let log = open_log(&owner.store, &owner.name).await.unwrap();
        Self::open(log.into(), &Disk::new(), limits.clone()).await
    }

    pub fn copy_disk(&self) -> Disk {
        let paths = std::fs::read_dir(&self.directory)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths
            .map(|path| {
                (
                    path.file_name().unwrap().to_str().unwrap().into(),
                    std::fs::read(&path).unwrap(),
                )
            })
            .collect()
    }

    /// Makes `write` visible in the volume, and not durable.
    pub fn submit(&self, write: &Write) {
        let snapshot = self.volume.begin_snapshot();
        let change = snapshot.create_change(write.pages.clone().into(), write.page_count);
        snapshot.append_change(change).unwrap();
    }

    /// Like `commit`, with a random part of the pages spilled. Some were spilled in another version.
    pub async fn commit_spilled(&self, owner: &mut Owner, write: &Write) {
        let mut pages = pagefill_volume::WrittenPages::from(write.pages.clone());
        let rewritten = Vec::from_iter(write.pages.iter().filter(|_| fastrand::bool()));
        for (page_number, page) in &rewritten {
            pages.insert_page(**page_number, vec![7; page.len()].into());
        }
        pages.spill_pages(&self.volume).unwrap();
        for (page_number, page) in rewritten {
            pages.insert_page(*page_number, page.clone());
        }
        let snapshot = self.volume.begin_snapshot();
        let change = snapshot.create_change(pages, write.page_count);
        snapshot.append_change(change).unwrap();
        drop(snapshot);
        owner.commit(write, 1).await;
    }

    pub async fn commit(&self, owner: &mut Owner, write: &Write) {
        self.submit(write);
        owner.commit(write, 1).await;
    }

    pub async fn read_page(
        &self,
        snapshot: &Snapshot,
        page_number: PageNumber,
    ) -> Result<Bytes, VolumeError> {
        let mut page = vec![0; self.volume.page_size.get()];
        for _ in 0..3 {
            if snapshot.read_page(page_number, &mut page)?.is_some() {
                return Ok(page.into());
            }
            if !self.volume.wait_for_replaced_page(page_number).await {
                (self
                    .volume
                    .fetch_pages(vec![page_number], FetchOptions::default()))
                .await?;
            }
        }
        panic!("page {page_number} is still absent after its fetches");
    }

    /// Asserts that every page reads as in the newest reference state.
    pub async fn check_reads(&self, owner: &Owner) {
        let (snapshot, expected) = (self.volume.begin_snapshot(), owner.get_pages());
        assert_eq!(
            (snapshot.txid, snapshot.page_count),
            (owner.get_txid(), expected.count_pages())
        );
        for (page_number, page) in (1..).zip(&expected.0) {
            assert!(
                self.read_page(&snapshot, page_number).await.unwrap() == page,
                "page {page_number} differs"
            );
        }
    }

    /// Fills the file, and asserts that it equals the newest reference state.
    pub async fn check_filled_file(&self, owner: &Owner) {
        self.volume.checkpoint_fully(Duration::ZERO).await.unwrap();
        tokio::time::timeout(DAY / 24, self.volume.fill())
            .await
            .unwrap()
            .unwrap();
        let status = self.volume.get_status();
        assert!(status.is_complete && status.path.ends_with("database.sqlite"));
        assert_eq!(
            &Pages::read(&status.path, self.volume.page_size.get()),
            owner.get_pages()
        );
    }
}
