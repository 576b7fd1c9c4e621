//! Everything that changes the local file: checkpoints, fetched pages, eviction and syncs.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{PageNumber, Txid};
use pagefill_storage::{StorageError, Writeback, run_blocking};
use parking_lot::MutexGuard;
use roaring::RoaringBitmap;
use tokio::time::sleep;

use crate::{Volume, VolumeError};

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// Beyond this, a checkpoint expires the snapshots that hold it back.
const MAX_RETAINED_CHANGE_BYTES: u64 = 512 << 20;
const PAGES_PER_FLUSH: usize = 1024;
/// Writes touch checksums at random, so those of a larger database are unmapped between syncs too.
const MAX_MAPPED_PAGE_COUNT: u32 = 1 << 19;
/// Counts from a write, so that a server's mapped checksums follow its write rate and not its tenants' sizes.
const UNMAP_DELAY: Duration = Duration::from_millis(200);

impl Volume {
    /// Converts the result of a file operation, and keeps its error visible until one succeeds.
    fn record_disk_result(&self, result: io::Result<()>) -> Result<(), VolumeError> {
        let result = result.map_err(StorageError::for_path(&self.file.get_path()));
        *self.disk_error.lock() = result.as_ref().err().map(ToString::to_string);
        Ok(result?)
    }

    /// Resizes the file to `page_count` pages and writes `pages`. The caller holds the file lock.
    fn write_pages(
        &self,
        page_count: u32,
        pages: &[(PageNumber, Bytes)],
    ) -> Result<(), VolumeError> {
        let result = self.file.resize(page_count);
        let result = result.and_then(|()| self.file.write_pages(pages));
        if page_count > MAX_MAPPED_PAGE_COUNT {
            self.unmap_due.notify_one();
        }
        self.record_disk_result(result)
    }

    /// Takes the file lock, and sets the incomplete marker before a file with holes can be changed.
    fn lock_file(&self) -> Result<MutexGuard<'_, ()>, VolumeError> {
        let guard = self.file_lock.lock();
        if self.closing.is_cancelled() {
            return Err(VolumeError::Closed);
        }
        if self.count_missing_pages() > 0 && self.file.is_named_complete() {
            self.record_disk_result(self.file.rename(false))?;
        }
        Ok(guard)
    }

    /// Writes durable changes to the file, as far as readers allow or with `expires_readers` all of them.
    pub(crate) fn checkpoint(&self, expires_readers: bool) -> Result<(), VolumeError> {
        let _file = self.lock_file()?;
        let mut state = self.state.write();
        let oldest_reader = state
            .readers
            .lock()
            .range(state.min_readable_txid..)
            .next()
            .map(|(txid, _)| *txid);
        let max_txid = oldest_reader
            .filter(|_| !expires_readers)
            .unwrap_or(Txid::MAX);
        let Some(index) = state
            .checkpoints
            .iter()
            .rposition(|target| target.mark.txid <= max_txid)
        else {
            return Ok(());
        };
        let (txid, page_count) = (
            state.checkpoints[index].mark.txid,
            state.checkpoints[index].stack.get_page_count(),
        );
        let changes: Vec<_> = state
            .changes
            .iter()
            .take_while(|change| change.txid <= txid)
            .cloned()
            .collect();
        let generation = state.generation;
        state.min_readable_txid = txid;
        drop(state);

        // Every valid snapshot finds these pages in memory until `finish_checkpoint`.
        let mut pages = BTreeMap::new();
        changes
            .iter()
            .for_each(|change| pages.extend(change.pages.iter().cloned()));
        let pages: Vec<_> = pages
            .into_iter()
            .take_while(|(page_number, _)| *page_number <= page_count)
            .collect();
        self.write_pages(page_count, &pages)?;

        let mut state = self.state.write();
        if state.generation == generation {
            state.finish_checkpoint(index, pages.iter().map(|(page_number, _)| *page_number));
            self.pages_arrived.notify_waiters();
            self.sync_due.notify_one();
        }
        Ok(())
    }

    /// Writes the staged pages to the file.
    ///
    /// Invariant: a backup page never overwrites a local write. A checkpoint holds the same lock,
    /// and unstages the pages that it writes.
    pub(crate) fn flush_staged_pages(&self) -> Result<(), VolumeError> {
        let mut next_page_number = 0;
        loop {
            let file = self.lock_file()?;
            let state = self.state.read();
            let staged = state.staged.range(next_page_number..).take(PAGES_PER_FLUSH);
            let pages: Vec<_> = staged
                .map(|(page_number, page)| (*page_number, page.clone()))
                .collect();
            let (generation, page_count) = (state.generation, state.base.stack.get_page_count());
            drop(state);
            let Some((last_page_number, _)) = pages.last() else {
                return Ok(());
            };
            next_page_number = last_page_number + 1;
            self.write_pages(page_count, &pages)?;

            let mut state = self.state.write();
            if state.generation == generation {
                for (page_number, _) in &pages {
                    state.staged.remove(page_number);
                    state.present.insert(*page_number);
                }
            }
            drop(state);
            self.sync_due.notify_one();
            MutexGuard::unlock_fair(file);
        }
    }

    /// Takes the file lock, since it may create the file.
    pub(crate) fn create_writeback(&self) -> Result<Writeback, VolumeError> {
        let _file = self.lock_file()?;
        let writeback = self.file.create_writeback();
        Ok(writeback.map_err(StorageError::for_path(&self.file.get_path()))?)
    }

    /// Frees the disk space of every page outside `retained_pages`.
    pub(crate) fn evict_pages(&self, retained_pages: &RoaringBitmap) -> Result<(), VolumeError> {
        let evicted = {
            let mut state = self.state.write();
            let evicted = &state.present - retained_pages;
            state.present -= &evicted;
            evicted
        };
        self.pages_lost.notify_one();
        let mut ranges = evicted.iter();
        while let Some(range) = ranges.next_range() {
            let _file = self.lock_file()?;
            // A page that was written again since its eviction keeps its whole range.
            if self.state.read().present.range_cardinality(range.clone()) == 0 {
                self.record_disk_result(self.file.punch_hole(range))?;
            }
        }
        self.sync_due.notify_one();
        Ok(())
    }

    /// Makes the present pages durable, and clears the incomplete marker once they are all present.
    fn sync(&self) -> Result<(), VolumeError> {
        let _syncing = self.sync_lock.lock();
        let (mark, pages, is_whole) = {
            let _file = self.lock_file()?;
            let mut state = self.state.write();
            let page_count = state.base.stack.get_page_count();
            if state.count_missing_pages() == 0 {
                state.present = state.base.stack.list_pages();
            }
            let presence = (
                state.base.mark,
                state.present.clone(),
                state.count_missing_pages() == 0,
            );
            drop(state);
            self.record_disk_result(self.file.resize(page_count))?;
            presence
        };
        if let Err(error) = self.file.sync(self.log.bucket.tenant.clone(), mark, pages) {
            if error.kind() != io::ErrorKind::StorageFull {
                // After a failed sync the kernel may have dropped the writes.
                self.state.write().present.clear();
                self.pages_lost.notify_one();
            }
            return self.record_disk_result(Err(error));
        }
        let _file = self.lock_file()?;
        if is_whole && self.count_missing_pages() == 0 && !self.needs_scrub.load(Relaxed) {
            self.record_disk_result(self.file.rename(true))?;
        }
        Ok(())
    }

    /// On return the file durably holds every durable change that no open snapshot holds back.
    pub async fn checkpoint_and_sync(self: &Arc<Self>) -> Result<(), VolumeError> {
        let volume = self.clone();
        run_blocking(move || {
            volume
                .checkpoint(false)
                .and_then(|()| volume.flush_staged_pages())
                .and_then(|()| volume.sync())
        })
        .await
    }

    /// Like `checkpoint_and_sync`, but first waits up to `timeout` for older snapshots, and then expires them.
    pub async fn checkpoint_fully(self: &Arc<Self>, timeout: Duration) -> Result<(), VolumeError> {
        let (txid, deadline) = (
            self.state.read().get_durable_txid(),
            tokio::time::Instant::now() + timeout,
        );
        loop {
            let (volume, is_late) = (self.clone(), tokio::time::Instant::now() >= deadline);
            run_blocking(move || volume.checkpoint(is_late)).await?;
            if self.state.read().base.mark.txid >= txid {
                return self.checkpoint_and_sync().await;
            }
            sleep(CHECKPOINT_INTERVAL).await;
        }
    }

    /// Reads `pages`, so that those which fail their checksums become absent.
    pub(crate) fn scrub_pages(
        self: &Arc<Self>,
        pages: impl Iterator<Item = PageNumber>,
    ) -> Result<(), VolumeError> {
        let (snapshot, mut page) = (self.begin_snapshot(), vec![0; self.page_size.get()]);
        pages
            .into_iter()
            .try_for_each(|page_number| snapshot.read_page(page_number, &mut page).map(drop))
    }

    pub(crate) async fn run_disk_maintenance(self: Arc<Self>) {
        let log_failure = |result: Result<(), VolumeError>| {
            if let Err(error) = &result {
                tracing::warn!(tenant = %self.log.bucket.tenant, %error, "disk write failed");
            }
            result.is_err()
        };
        let run_checkpoints = async {
            loop {
                self.checkpoint_due.notified().await;
                while !self.state.read().checkpoints.is_empty() {
                    sleep(CHECKPOINT_INTERVAL).await;
                    let (volume, expires_readers) = (
                        self.clone(),
                        self.get_change_bytes() > MAX_RETAINED_CHANGE_BYTES,
                    );
                    if log_failure(run_blocking(move || volume.checkpoint(expires_readers)).await) {
                        sleep(10 * CHECKPOINT_INTERVAL).await;
                    }
                }
            }
        };
        let run_flushes = async {
            loop {
                self.flush_due.notified().await;
                sleep(CHECKPOINT_INTERVAL).await;
                let volume = self.clone();
                if log_failure(run_blocking(move || volume.flush_staged_pages()).await) {
                    sleep(10 * CHECKPOINT_INTERVAL).await;
                    self.flush_due.notify_one();
                }
            }
        };
        let run_syncs = async {
            loop {
                self.sync_due.notified().await;
                sleep(SYNC_INTERVAL).await;
                self.resize_hot_set();
                let volume = self.clone();
                if log_failure(run_blocking(move || volume.sync()).await) {
                    self.sync_due.notify_one();
                }
            }
        };
        let run_unmaps = async {
            loop {
                self.unmap_due.notified().await;
                sleep(UNMAP_DELAY).await;
                let volume = self.clone();
                // A failure costs only memory, and the next sync repeats the call and reports it.
                _ = run_blocking(move || volume.file.unmap_checksums()).await;
            }
        };
        tokio::join!(biased; run_checkpoints, run_flushes, run_syncs, run_unmaps);
    }
}
