//! Lets a checkpoint pass long readers, by first copying the versions that they need to a temporary file.
//!
//! Invariant: if a change up to `State::saved_txid` has replaced a page of a valid snapshot, the first
//! entry for that page after the snapshot's txid holds the snapshot's version. A version is copied at
//! most once, however many snapshots need it, so readers at most double the work of a checkpoint.

use std::{
    collections::BTreeMap, io, ops::Bound::*, os::unix::fs::FileExt, sync::Arc, time::Duration,
};

use pagefill_format::{PageNumber, Txid};
use pagefill_scratch::{TemporarySpace, VerifiedFile};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    FetchOptions, Volume,
    disk_task::{CHECKPOINT_INTERVAL, CHECKPOINT_TIMEOUT},
    state::State,
};

/// How long one checkpoint copies truncated pages and those of spilled changes, whose number the page memory does not bound.
/// Writers may be waiting for that checkpoint.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The reads of a fetch continue after its timeout, so it requests at most this much at once.
const MAX_FETCH_BYTES: usize = 32 << 20;

/// No disk is used under the lock of this index, which the end of a snapshot takes.
#[derive(Default)]
pub(crate) struct ReplacedPages {
    /// The offset of each version in `file`, by its page and the txid that replaced it.
    offsets: BTreeMap<(PageNumber, Txid), u64>,
    free_offsets: Vec<u64>,
    file: Option<Arc<Mutex<(VerifiedFile, TemporarySpace)>>>,
}

/// Returns the txids of the valid snapshots before the durable state, ascending. A snapshot that
/// begins later is at that state or after it.
fn list_readers(state: &State) -> Vec<Txid> {
    let (readers, durable_txid) = (state.readers.lock(), state.get_durable_txid());
    let txids = readers
        .range(state.min_readable_txid..)
        .map(|(txid, _)| *txid);
    txids.filter(|txid| *txid < durable_txid).collect()
}

/// Returns up to `max_count` pages that need a fetch before the changes up to `max_txid` can be saved.
fn list_missing_pages(state: &State, max_txid: Txid, max_count: usize) -> Vec<PageNumber> {
    let Some(reader_txid) = state.find_oldest_reader() else {
        return Vec::new();
    };
    let (mut replaced, mut in_memory) = (RoaringBitmap::new(), RoaringBitmap::new());
    for change in (state.changes.iter()).take_while(|change| change.txid <= max_txid) {
        let pages = match change.txid > reader_txid.max(state.saved_txid) {
            true => &mut replaced,
            false => &mut in_memory,
        };
        *pages |= change.list_page_numbers();
        pages.insert_range(change.page_count + 1..=state.base.stack.get_page_count());
    }
    ((replaced - in_memory - &state.present).into_iter())
        .filter(|page_number| state.needs_fetch(*page_number))
        .take(max_count)
        .collect()
}

impl ReplacedPages {
    /// Frees each version up to `durable_txid` that `find_offset` returns for none of `readers`.
    fn free_unused_versions(&mut self, readers: &[Txid], durable_txid: Txid) {
        let mut previous = (0, Txid::ZERO);
        let unused = self.offsets.extract_if(.., |&(page_number, txid), _| {
            let (previous_page, previous_txid) =
                std::mem::replace(&mut previous, (page_number, txid));
            let newest_reader = readers[..readers.partition_point(|reader| *reader < txid)].last();
            txid <= durable_txid
                && newest_reader
                    .is_none_or(|reader| previous_page == page_number && *reader < previous_txid)
        });
        self.free_offsets.extend(unused.map(|(_, offset)| offset));
    }

    pub fn has_unused_file(&self) -> bool {
        self.file.is_some() && self.offsets.is_empty()
    }

    /// Returns the offset of the version that a page had at `txid`, if a later change has replaced it.
    fn find_offset(&self, page_number: PageNumber, txid: Txid) -> Option<u64> {
        let range = (
            Excluded((page_number, txid)),
            Included((page_number, Txid::MAX)),
        );
        self.offsets.range(range).next().map(|(_, offset)| *offset)
    }
}

impl Volume {
    /// Reads the version that `find_offset` finds. Returns false if there is none. The caller checks
    /// its snapshot afterwards, since the offsets of an expired one are used again.
    pub(crate) fn read_replaced_page(
        &self,
        page_number: PageNumber,
        txid: Txid,
        page: &mut [u8],
    ) -> io::Result<bool> {
        let pages = self.replaced_pages.lock();
        let Some((file, offset)) = pages.file.clone().zip(pages.find_offset(page_number, txid))
        else {
            return Ok(false);
        };
        drop(pages);
        let file = (file.try_lock_for(CHECKPOINT_TIMEOUT)).ok_or(io::ErrorKind::TimedOut)?;
        file.0.read_exact_at(page, offset).map(|()| true)
    }

    /// Only the disk task calls this and `close_unused_page_file`, so the file stays the volume's.
    fn insert_replaced_page(&self, key: (PageNumber, Txid), page: &[u8]) -> io::Result<()> {
        let mut pages = self.replaced_pages.lock();
        let (file, free_offset) = (pages.file.clone(), pages.free_offsets.pop());
        drop(pages);
        let shared_file = match file {
            Some(file) => file,
            None => Arc::new(Mutex::new((
                VerifiedFile::create_unlinked()?,
                TemporarySpace::new(self.get_tenant().as_str().into()),
            ))),
        };
        let offset = {
            let (file, space) = &mut *shared_file.lock();
            let offset = free_offset.unwrap_or(file.get_length());
            space.extend_to(offset + page.len() as u64)?;
            file.write_all_at(page, offset)?;
            offset
        };
        let mut pages = self.replaced_pages.lock();
        pages.file = Some(shared_file);
        pages.offsets.insert(key, offset);
        Ok(())
    }

    /// Fetches the missing pages that `save_replaced_pages` must copy, for at most `CHECKPOINT_TIMEOUT`.
    /// Returns its `max_txid`, as the changes that arrive meanwhile may replace other missing pages.
    pub(crate) async fn fetch_replaced_pages(self: &Arc<Self>) -> Txid {
        if self.count_missing_pages() == 0 {
            return Txid::MAX;
        }
        if !self.must_pass_readers() {
            return Txid::ZERO;
        }
        let max_txid = self.state.read().get_durable_txid();
        let max_count = MAX_FETCH_BYTES / self.page_size.get();
        let fetch = async {
            loop {
                let pages = list_missing_pages(&self.state.read(), max_txid, max_count);
                if pages.is_empty() {
                    return;
                }
                let result = self.fetch_pages(pages, FetchOptions::default()).await;
                // Staged pages can be evicted before they are copied, and even before the fetch ends.
                _ = self.run_write(Self::flush_staged_pages).await;
                if result.is_err() {
                    sleep(CHECKPOINT_INTERVAL).await;
                }
            }
        };
        // After a timeout, `save_replaced_pages` reports the page that is still missing.
        _ = timeout(CHECKPOINT_TIMEOUT, fetch).await;
        max_txid
    }

    /// Saves what older snapshots need, so that a checkpoint can reach the newest durable state up
    /// to `max_txid`. After an error, that checkpoint must expire them.
    pub(crate) fn save_replaced_pages(&self, max_txid: Txid) -> io::Result<()> {
        let _file = self.file_lock.lock();
        let state = self.state.read();
        let saved_txid = state.saved_txid;
        let durable_txid = state.get_durable_txid().min(max_txid.max(saved_txid));
        let readers = list_readers(&state);
        if readers.is_empty() {
            return Ok(());
        }
        let mut previous = (state.base.mark.txid, state.base.stack.get_page_count());
        let changes = (state.changes.iter()).take_while(|change| change.txid <= durable_txid);
        let changes = Vec::from_iter(changes.cloned());
        drop(state);

        let (mut page, mut truncation_time) = (vec![0; self.page_size.get()], Duration::ZERO);
        for change in changes {
            let (old_txid, old_page_count) =
                std::mem::replace(&mut previous, (change.txid, change.page_count));
            // If the newest reader before the change has its version of a page, so have the older ones.
            let reader_txid = readers.iter().rfind(|txid| **txid < change.txid);
            let Some(&reader_txid) = reader_txid.filter(|_| change.txid > saved_txid) else {
                continue;
            };
            let page_numbers = (change.list_page_numbers().into_iter())
                .take_while(|page_number| *page_number <= old_page_count)
                .chain(change.page_count + 1..=old_page_count);
            for page_number in page_numbers {
                if self
                    .replaced_pages
                    .lock()
                    .find_offset(page_number, reader_txid)
                    .is_some()
                {
                    continue;
                }
                if truncation_time > TRUNCATION_TIMEOUT {
                    return Err(io::Error::other(format!(
                        "the pages that a commit has truncated or spilled were not copied within {TRUNCATION_TIMEOUT:?}"
                    )));
                }
                let started_at =
                    (page_number > change.page_count || change.has_spilled()).then(Instant::now);
                let version =
                    self.read_local_page(self.state.read(), page_number, old_txid, &mut page);
                (version.map_err(io::Error::other)?)
                    .ok_or_else(|| io::Error::other(format!("page {page_number} is not local")))?;
                self.insert_replaced_page((page_number, change.txid), &page)?;
                self.write_progress.notify_waiters();
                truncation_time += started_at.map_or(Duration::ZERO, |time| time.elapsed());
            }
        }
        self.state.write().saved_txid = durable_txid;
        Ok(())
    }

    /// Frees the versions that no valid snapshot needs. The disk task closes the file.
    pub(crate) fn free_replaced_pages(&self) {
        let state = self.state.read();
        let (readers, durable_txid) = (list_readers(&state), state.get_durable_txid());
        drop(state);
        let pages = &mut *self.replaced_pages.lock();
        pages.free_unused_versions(&readers, durable_txid);
        if pages.has_unused_file() {
            self.checkpoint_due.notify_one();
        }
    }

    /// Closing an unlinked file waits for a stalled disk too.
    pub(crate) fn close_unused_page_file(&self) {
        let mut pages = self.replaced_pages.lock();
        let unused = pages.has_unused_file().then(|| std::mem::take(&mut *pages));
        drop(pages);
        drop(unused);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_of_an_ended_reader_is_freed_although_an_older_reader_is_open() {
        let keys = [(1, 2), (1, 4), (1, 6), (1, 8), (1, 11), (2, 8)];
        let keys = keys.map(|(page_number, txid)| (page_number, Txid::new(txid)));
        let mut pages = ReplacedPages {
            offsets: keys.into_iter().zip(0..).collect(),
            ..ReplacedPages::default()
        };
        pages.free_unused_versions(&[1, 4].map(Txid::new), Txid::new(10));
        assert_eq!(pages.free_offsets, [1, 3]);
    }
}
