//! Everything that changes the local file: checkpoints, fetched pages, eviction and syncs.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{LayerId, PageNumber};
use pagefill_storage::{StorageError, Writeback, run_blocking};
use parking_lot::MutexGuard;
use roaring::RoaringBitmap;
use tokio::time::sleep;

use crate::{
    MergedChanges, Volume, VolumeError,
    checksums::KnownChecksums,
    disk_task::CHECKPOINT_INTERVAL,
    state::{Checkpoint, State},
};

/// One sync of a large file can take many seconds on a healthy disk.
const COMMAND_STALL_TIMEOUT: Duration = Duration::from_secs(30);
const PAGES_PER_FLUSH: usize = 1024;
/// One small read restores a database of this size, so a restart keeps none of its pages.
const MAX_TRANSIENT_BYTES: u64 = 64 << 10;

impl Volume {
    /// Converts the result of a file operation. An error stays in the status until pages are written
    /// again or, if it began with a sync, until one succeeds.
    fn record_disk_result<T>(&self, result: io::Result<T>) -> Result<T, VolumeError> {
        result.map_err(|error| {
            let error = StorageError::for_path(&self.file.get_path())(error);
            if self.disk_error.lock().replace(error.to_string()).is_none() {
                tracing::warn!(tenant = %self.get_tenant(), %error, "a disk write failed");
            }
            // `probe_page_write` follows that sync.
            self.sync_due.notify_one();
            error.into()
        })
    }

    /// Resizes the file to `page_count` pages and writes `pages`. The caller holds the file lock.
    fn write_pages(
        &self,
        page_count: u32,
        pages: &[(PageNumber, Bytes)],
        checksums: &KnownChecksums,
    ) -> Result<(), VolumeError> {
        let result = self.file.resize(page_count);
        let write_chunk = |chunk| {
            self.file.write_pages(chunk, checksums)?;
            self.write_progress.notify_waiters();
            Ok(())
        };
        let result = result.and_then(|()| pages.chunks(PAGES_PER_FLUSH).try_for_each(write_chunk));
        if result.is_err() {
            // A successful sync must not clear this error, even if a failed one had the same text.
            *self.sync_error.lock() = None;
        }
        self.record_disk_result(result)?;
        self.disk_error.lock().take_if(|_| !pages.is_empty());
        Ok(())
    }

    /// Writes one present page again if the volume has a disk error, which success clears. An idle
    /// volume has no other write. This one needs no free space, so it must follow a successful sync.
    pub(crate) fn probe_page_write(&self) -> Result<(), VolumeError> {
        if !self.has_disk_error() {
            return Ok(());
        }
        let _file = self.lock_file()?;
        let page_number = {
            let state = self.state.read();
            // The flush of staged pages is retried, and is the better test.
            let has_staged_pages = state.staged.iter_from(0).next().is_some();
            state.present.min().filter(|_| !has_staged_pages)
        };
        let mut page = vec![0; self.page_size.get()];
        if let Some(page_number) = page_number
            && self.file.read_page(page_number, &mut page)
        {
            // The file lock excludes other writes, so no byte of the file changes.
            self.record_disk_result(
                self.file
                    .write_pages(&[(page_number, page.into())], &KnownChecksums::default()),
            )?;
            *self.disk_error.lock() = None;
            self.sync_due.notify_one();
        }
        Ok(())
    }

    /// Fails unless the directory is this volume's, and marks a file with holes as incomplete. The caller holds the file lock.
    fn prepare_file(&self) -> Result<(), VolumeError> {
        if self.closing.is_cancelled() {
            return Err(VolumeError::Closed);
        }
        if !self
            .earlier_closures
            .iter()
            .all(|closure| closure.is_cancelled())
        {
            let message = "a write of the tenant's earlier volume has stalled";
            self.record_disk_result::<()>(Err(io::Error::new(io::ErrorKind::TimedOut, message)))?;
        }
        if self.count_missing_pages() > 0 {
            self.is_filled.store(false, Relaxed);
            self.record_disk_result(self.file.set_incomplete_marker())?;
        }
        Ok(())
    }

    fn lock_file(&self) -> Result<MutexGuard<'_, ()>, VolumeError> {
        let guard = self.file_lock.lock();
        self.prepare_file().map(|()| guard)
    }

    /// Writes durable changes to the file, as far as readers allow or with `expires_readers` all of them.
    ///
    /// The base moves even if the write fails. The pages are then staged, and may be evicted from
    /// memory like any page that the bucket has.
    pub(crate) fn checkpoint(&self, expires_readers: bool) -> Result<(), VolumeError> {
        let _file = self.file_lock.lock();
        let Some(checkpoint) = self.state.write().begin_checkpoint(expires_readers) else {
            return Ok(());
        };
        let pages = checkpoint.merge_changes();
        let write_pages = |pages: &[(PageNumber, Bytes)]| {
            self.prepare_file()?;
            self.write_pages(checkpoint.page_count, pages, &KnownChecksums::default())
        };
        let result =
            write_pages(&pages.in_memory).and_then(|()| pages.copy_spilled_pages(write_pages));
        self.finish_checkpoint(&checkpoint, pages, result.is_ok());
        result.or_else(|error| self.prepare_file().and(Err(error)))
    }

    /// Like `checkpoint`, but passes the readers if `must_pass_readers` holds.
    /// They expire only if their pages cannot be saved.
    pub(crate) fn checkpoint_within_budget(&self) -> Result<(), VolumeError> {
        self.close_unused_page_file();
        if !self.must_pass_readers() {
            return self.checkpoint(false);
        }
        let saved = self.save_replaced_pages().inspect_err(|error| {
            tracing::warn!(tenant = %self.get_tenant(), %error, "long reads expire, as their pages cannot be saved");
        });
        let result = self.checkpoint(saved.is_err());
        self.free_replaced_pages();
        result
    }

    /// Moves the base to the newest durable state without the file, whose lock a stalled write may hold.
    pub(crate) fn skip_checkpoints(&self) {
        let Some(checkpoint) = self.state.write().begin_checkpoint(true) else {
            return;
        };
        _ = self.record_disk_result::<()>(Err(io::ErrorKind::TimedOut.into()));
        self.finish_checkpoint(&checkpoint, checkpoint.merge_changes(), false);
    }

    fn finish_checkpoint(&self, checkpoint: &Checkpoint, pages: MergedChanges, is_written: bool) {
        (self.state.write()).finish_checkpoint(checkpoint, pages, is_written);
        if !checkpoint.is_empty() {
            self.hot_set.lock().resume_deferred_pages();
        }
        if is_written {
            self.page_waiters.notify_waiters();
        } else {
            self.announce_staged_pages();
            self.pages_lost.notify_one();
        }
        self.sync_due.notify_one();
    }

    /// Writes the base versions that `select_pages` returns in ascending order, and marks them present.
    /// Returns them, so that they are freed outside the locks.
    ///
    /// Invariant: a backup page never overwrites a local write. The pages are selected under the
    /// lock that a checkpoint holds, which unstages the pages that it writes and makes them present.
    fn write_base_pages(
        &self,
        checksums: &KnownChecksums,
        select_pages: impl FnOnce(&State) -> Vec<(PageNumber, Bytes)>,
    ) -> Result<Vec<(PageNumber, Bytes)>, VolumeError> {
        let file = self.lock_file()?;
        let state = self.state.read();
        let pages = select_pages(&state);
        let (base_revision, page_count) = (state.base_revision, state.base.stack.get_page_count());
        drop(state);
        if pages.is_empty() {
            return Ok(pages);
        }
        let result = self.write_pages(page_count, &pages, checksums);
        let page_numbers = pages.iter().map(|(page_number, _)| *page_number).collect();

        let mut state = self.state.write();
        if result.is_ok() && state.base_revision == base_revision {
            state.record_written_pages(&page_numbers);
        }
        drop(state);
        MutexGuard::unlock_fair(file);
        self.pages_flushed.notify_waiters();
        result?;
        self.sync_due.notify_one();
        Ok(pages)
    }

    /// Writes the staged pages to the file.
    pub(crate) fn flush_staged_pages(&self) -> Result<(), VolumeError> {
        let mut next_page_number = 0;
        loop {
            let pages = self.write_base_pages(&KnownChecksums::default(), |state| {
                let staged = state.staged.iter_from(next_page_number);
                Vec::from_iter(
                    (staged.take(PAGES_PER_FLUSH)).map(|(number, page)| (number, page.clone())),
                )
            })?;
            let Some((last_page_number, _)) = pages.last() else {
                return Ok(());
            };
            next_page_number = last_page_number + 1;
        }
    }

    /// Writes each of `pages`, which ascend, that is absent and whose base version is in layer `layer_id`.
    pub(crate) fn install_pages(
        &self,
        layer_id: LayerId,
        mut pages: Vec<(PageNumber, Bytes)>,
    ) -> Result<(), VolumeError> {
        let checksums = KnownChecksums::compute_checksums(&pages);
        let pages = self.write_base_pages(&checksums, |state| {
            pages.retain(|(page_number, _)| state.accepts_page(layer_id, *page_number));
            pages
        })?;
        let page_numbers = Vec::from_iter(pages.iter().map(|(page_number, _)| *page_number));
        self.page_waiters.notify_pages(&page_numbers);
        Ok(())
    }

    /// Takes the file lock, since it may create the file.
    pub(crate) fn create_writeback(&self) -> Result<Writeback, VolumeError> {
        let _file = self.lock_file()?;
        self.record_disk_result(self.file.create_writeback())
    }

    /// Frees the disk space of up to `max_count` pages outside the working set, lowest first,
    /// and of all absent pages. Returns the number of the former.
    pub(crate) fn evict_cold_pages(&self, max_count: u64) -> Result<u64, VolumeError> {
        let hot_pages = self.hot_set.lock().list_pages();
        let retained_pages = self.list_essential_pages(&self.get_base_stack()) | hot_pages;
        let evicted: RoaringBitmap = {
            let mut state = self.state.write();
            let mut evicted = &state.present - retained_pages;
            evicted.remove_biggest(evicted.len().saturating_sub(max_count));
            state.present -= &evicted;
            evicted
        };
        if !evicted.is_empty() {
            self.pages_lost.notify_one();
        }
        self.free_absent_pages()?;
        Ok(evicted.len())
    }

    /// Frees the disk blocks of the pages that are not present.
    fn free_absent_pages(&self) -> Result<(), VolumeError> {
        let absent_pages = {
            let state = self.state.read();
            &state.allocated - &state.present
        };
        let mut ranges = absent_pages.iter();
        while let Some(range) = ranges.next_range() {
            let _file = self.file_lock.lock();
            // Some may have been written again. No other becomes present under the file lock.
            let mut pages = RoaringBitmap::new();
            pages.insert_range(range);
            pages -= &self.state.read().present;
            self.prepare_file()?;
            let mut holes = pages.iter();
            while let Some(hole) = holes.next_range() {
                self.record_disk_result(self.file.punch_hole(hole))?;
            }
            self.state.write().allocated -= pages;
        }
        if !absent_pages.is_empty() {
            self.sync_due.notify_one();
        }
        Ok(())
    }

    /// Returns an upper bound of the pages that have disk blocks. It may read the file's metadata.
    pub(crate) fn count_allocated_pages(&self) -> u64 {
        let (present_count, max_count) = {
            let state = self.state.read();
            (state.present.len(), state.allocated.len())
        };
        if max_count <= present_count {
            return present_count;
        }
        (self.file.measure_disk_usage() / self.page_size.get() as u64)
            .clamp(present_count, max_count)
    }

    /// Fails if one of `pages` is present and does not have the contents of its last write.
    fn verify_pages(&self, pages: &RoaringBitmap) -> io::Result<()> {
        let mut page = vec![0; self.page_size.get()];
        let is_lost = |page_number: &PageNumber| {
            let _file = self.file_lock.lock();
            let is_present = self.state.read().present.contains(*page_number);
            is_present && !self.file.read_page(*page_number, &mut page)
        };
        pages.iter().find(is_lost).map_or(Ok(()), |page_number| {
            let message = format!("the disk has lost the write of page {page_number}");
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        })
    }

    /// Makes the present pages durable, and clears the incomplete marker once they are all present.
    pub(crate) fn sync(&self) -> Result<(), VolumeError> {
        let _syncing = self.sync_lock.lock();
        let had_error = self.has_disk_error();
        let result = self.sync_file();
        let (mut disk_error, mut sync_error) = (self.disk_error.lock(), self.sync_error.lock());
        match result {
            // An idle standby writes no page that would clear the error.
            Ok(()) => {
                self.limits.sync_count.fetch_add(1, Relaxed);
                let sync_error = sync_error.take();
                disk_error.take_if(|error| sync_error.as_ref() == Some(error));
            }
            Err(_) if !had_error || sync_error.is_some() => sync_error.clone_from(&disk_error),
            Err(_) => {}
        }
        result
    }

    /// The caller holds the sync lock.
    fn sync_file(&self) -> Result<(), VolumeError> {
        let file = self.lock_file()?;
        let page_count = self.get_base_stack().get_page_count();
        self.record_disk_result(self.file.resize(page_count))?;
        let sync = self.record_disk_result(self.file.begin_sync())?;
        let mut state = self.state.write();
        let is_whole = state.count_missing_pages() == 0;
        if is_whole {
            state.present = state.base.stack.list_pages();
        }
        let (mark, pages) = (state.base.mark, state.present.clone());
        let unsynced = std::mem::take(&mut state.unsynced);
        drop((state, file));

        let is_transient = self.page_size.to_byte_count(page_count) <= MAX_TRANSIENT_BYTES;
        let result = sync.sync_pages().and_then(|()| match sync.may_miss_errors {
            true => self.verify_pages(&unsynced),
            false => Ok(()),
        });
        if let Err(error) = result {
            // Whatever the error, the kernel may have dropped the writes, and reports that only once.
            let _file = self.file_lock.lock();
            let mut state = self.state.write();
            let lost_pages = std::mem::take(&mut state.unsynced) | unsynced;
            state.present -= lost_pages;
            drop(state);
            self.pages_lost.notify_one();
            self.prepare_file()?;
            return self.record_disk_result(Err(error));
        }
        if !is_transient {
            let tenant = self.get_tenant().clone();
            self.record_disk_result(self.file.write_presence(&sync, tenant, mark, pages))?;
        }
        let _file = self.lock_file()?;
        if is_whole && self.count_missing_pages() == 0 && !self.needs_scrub.load(Relaxed) {
            self.record_disk_result(self.file.clear_incomplete_marker())?;
            self.is_filled.store(true, Relaxed);
            *self.disk_error.lock() = None;
        }
        Ok(())
    }

    /// On return the file durably holds every durable change that no open snapshot holds back.
    pub async fn checkpoint_and_sync(self: &Arc<Self>) -> Result<(), VolumeError> {
        let (thread, volume) = (
            self.limits.syncs.clone().acquire_owned().await,
            self.clone(),
        );
        run_blocking(move || {
            let _thread = thread;
            volume
                .checkpoint(false)
                .and_then(|()| volume.flush_staged_pages())
                .and_then(|()| volume.sync())
        })
        .await
    }

    /// Like `checkpoint_and_sync`, but first waits up to `timeout` for older snapshots, and then passes them.
    /// It fails if the disk stalls.
    pub async fn checkpoint_fully(self: &Arc<Self>, timeout: Duration) -> Result<(), VolumeError> {
        (self.run_until_stall(COMMAND_STALL_TIMEOUT, self.checkpoint_past_readers(timeout))).await
    }

    async fn checkpoint_past_readers(
        self: &Arc<Self>,
        timeout: Duration,
    ) -> Result<(), VolumeError> {
        let (txid, deadline) = (
            self.state.read().get_durable_txid(),
            tokio::time::Instant::now() + timeout,
        );
        loop {
            let volume = self.clone();
            run_blocking(move || volume.checkpoint(false)).await?;
            if self.state.read().base.mark.txid >= txid {
                return self.checkpoint_and_sync().await;
            }
            if self.closing.is_cancelled() {
                return Err(VolumeError::Closed);
            }
            if tokio::time::Instant::now() >= deadline {
                let mut state = self.state.write();
                state.required_txid = state.required_txid.max(txid);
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
}
