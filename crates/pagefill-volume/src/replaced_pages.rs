//! Lets a checkpoint pass long readers, by first copying the versions that they need to a temporary file.
//!
//! Invariant: if a change up to `State::saved_txid` has replaced a page of a valid snapshot, the first
//! entry for that page after the snapshot's txid holds the snapshot's version. A version is copied at
//! most once, however many snapshots need it, so readers at most double the work of a checkpoint.
//! An entry may name the layer that holds its version instead, so that no checkpoint waits for the store.

mod fetch;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Bound::*,
    os::unix::fs::FileExt,
    sync::Arc,
    time::Duration,
};

use pagefill_format::{PageNumber, Txid};
use pagefill_scratch::{TemporarySpace, VerifiedFile};
use pagefill_storage::Layer;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Volume, disk_task::CHECKPOINT_TIMEOUT, state::State};

/// How long one checkpoint copies truncated pages and those of spilled changes, whose number the page memory does not bound.
/// Writers may be waiting for that checkpoint, so the rest are fetched from the bucket afterwards.
const TRUNCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A page, and the txid that replaced a version of it.
type VersionKey = (PageNumber, Txid);

enum SavedVersion {
    /// Its offset in the file.
    Local(u64),
    /// The layer that holds it.
    Remote(Arc<Layer>),
}

/// What a snapshot finds for one page.
#[derive(PartialEq, Eq)]
pub(crate) enum ReplacedPage {
    Unchanged,
    Read,
    /// `wait_for_replaced_page` must precede another attempt.
    Remote,
}

/// No disk is used under the lock of this index, which the end of a snapshot takes.
#[derive(Default)]
pub(crate) struct ReplacedPages {
    versions: BTreeMap<VersionKey, SavedVersion>,
    /// The keys of the remote ones.
    remote_keys: BTreeSet<VersionKey>,
    /// Where the next fetch begins: at the page that a reader last waited for.
    next_page_number: PageNumber,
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

impl ReplacedPages {
    /// Frees each version up to `durable_txid` that `find_version` returns for none of `readers`.
    fn free_unused_versions(&mut self, readers: &[Txid], durable_txid: Txid) {
        let mut previous = (0, Txid::ZERO);
        let unused = self.versions.extract_if(.., |&(page_number, txid), _| {
            let (previous_page, previous_txid) =
                std::mem::replace(&mut previous, (page_number, txid));
            let newest_reader = readers[..readers.partition_point(|reader| *reader < txid)].last();
            txid <= durable_txid
                && newest_reader
                    .is_none_or(|reader| previous_page == page_number && *reader < previous_txid)
        });
        for (key, version) in unused {
            match version {
                SavedVersion::Local(offset) => self.free_offsets.push(offset),
                SavedVersion::Remote(_) => _ = self.remote_keys.remove(&key),
            }
        }
    }

    pub fn has_unused_file(&self) -> bool {
        self.file.is_some() && self.versions.is_empty()
    }

    /// Returns the version that a page had at `txid`, if a later change has replaced it.
    fn find_version(&self, page_number: PageNumber, txid: Txid) -> Option<&SavedVersion> {
        let range = (
            Excluded((page_number, txid)),
            Included((page_number, Txid::MAX)),
        );
        self.versions
            .range(range)
            .next()
            .map(|(_, version)| version)
    }
}

impl Volume {
    /// Reads the version that `find_version` finds. The caller checks
    /// its snapshot afterwards, since the offsets of an expired one are used again.
    pub(crate) fn read_replaced_page(
        &self,
        page_number: PageNumber,
        txid: Txid,
        page: &mut [u8],
    ) -> io::Result<ReplacedPage> {
        let pages = self.replaced_pages.lock();
        let (file, offset) = match pages.find_version(page_number, txid) {
            None => return Ok(ReplacedPage::Unchanged),
            Some(SavedVersion::Remote(_)) => return Ok(ReplacedPage::Remote),
            Some(SavedVersion::Local(offset)) => (pages.file.clone(), *offset),
        };
        let file = file.expect("a local version has a file");
        drop(pages);
        let file = (file.try_lock_for(CHECKPOINT_TIMEOUT)).ok_or(io::ErrorKind::TimedOut)?;
        file.0
            .read_exact_at(page, offset)
            .map(|()| ReplacedPage::Read)
    }

    /// The caller holds the file lock, which `close_unused_page_file` takes too.
    fn insert_replaced_page(&self, key: VersionKey, page: &[u8]) -> io::Result<()> {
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
        pages.versions.insert(key, SavedVersion::Local(offset));
        pages.remote_keys.remove(&key);
        Ok(())
    }

    /// Saves what older snapshots need, so that a checkpoint can reach the newest durable state.
    /// After an error, that checkpoint must expire them.
    pub(crate) fn save_replaced_pages(&self) -> io::Result<()> {
        let _file = self.file_lock.lock();
        let state = self.state.read();
        let saved_txid = state.saved_txid;
        let durable_txid = state.get_durable_txid();
        let readers = list_readers(&state);
        if readers.is_empty() {
            return Ok(());
        }
        let mut previous = (state.base.mark.txid, state.base.stack.get_page_count());
        let changes = (state.changes.iter()).take_while(|change| change.txid <= durable_txid);
        let changes = Vec::from_iter(changes.cloned());
        drop(state);

        let (mut page, mut truncation_time) = (vec![0; self.page_size.get()], Duration::ZERO);
        // The remote versions must fit in the file too, which bounds their index.
        let mut remote_space = TemporarySpace::new(self.get_tenant().as_str().into());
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
                    .find_version(page_number, reader_txid)
                    .is_some()
                {
                    continue;
                }
                let started_at =
                    (page_number > change.page_count || change.has_spilled()).then(Instant::now);
                let (key, state) = ((page_number, change.txid), self.state.read());
                let layer = state.find_remote_source(page_number, old_txid);
                let is_late = started_at.is_some() && truncation_time > TRUNCATION_TIMEOUT;
                let version = match layer.is_some() && is_late {
                    true => (drop(state), None).1,
                    false => (self.read_local_page(state, page_number, old_txid, &mut page))
                        .map_err(io::Error::other)?,
                };
                match (version, layer) {
                    (Some(_), _) => self.insert_replaced_page(key, &page)?,
                    (None, Some(layer)) => {
                        let mut pages = self.replaced_pages.lock();
                        remote_space
                            .extend_to(((pages.remote_keys.len() + 1) * page.len()) as u64)?;
                        pages.versions.insert(key, SavedVersion::Remote(layer));
                        pages.remote_keys.insert(key);
                    }
                    (None, None) => {
                        return Err(io::Error::other(format!("page {page_number} is not local")));
                    }
                }
                self.write_progress.notify_waiters();
                truncation_time += started_at.map_or(Duration::ZERO, |time| time.elapsed());
            }
        }
        self.state.write().saved_txid = durable_txid;
        self.replaced_fetch_due.notify_one();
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
        self.replaced_pages_fetched.notify_waiters();
    }

    /// Closing an unlinked file waits for a stalled disk too.
    pub(crate) fn close_unused_page_file(&self) {
        let _file = self.file_lock.lock();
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
            versions: keys
                .into_iter()
                .zip((0..).map(SavedVersion::Local))
                .collect(),
            ..ReplacedPages::default()
        };
        pages.free_unused_versions(&[1, 4].map(Txid::new), Txid::new(10));
        assert_eq!(pages.free_offsets, [1, 3]);
    }
}
