//! Lets a checkpoint pass long readers, by first copying the versions that they need to a temporary file.
//!
//! Invariant: if a change up to `State::saved_txid` has replaced a page of a valid snapshot, the first
//! entry for that page after the snapshot's txid holds the snapshot's version. A version is copied at
//! most once, however many snapshots need it, so readers at most double the work of a checkpoint.

use std::{collections::BTreeMap, io, ops::Bound::*, os::unix::fs::FileExt};

use pagefill_format::{PageNumber, Txid};
use pagefill_scratch::{TemporarySpace, VerifiedFile};

use crate::Volume;

/// Copying more than this for a database that has shrunk would hold up the checkpoint, and so writers.
const MAX_TRUNCATED_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct ReplacedPages {
    /// The offset of each version in `file`, by its page and the txid that replaced it.
    offsets: BTreeMap<(PageNumber, Txid), u64>,
    free_offsets: Vec<u64>,
    file: Option<(VerifiedFile, TemporarySpace)>,
}

impl ReplacedPages {
    /// Returns the offset of the version that a page had at `txid`, if a later change has replaced it.
    fn find_offset(&self, page_number: PageNumber, txid: Txid) -> Option<u64> {
        let range = (
            Excluded((page_number, txid)),
            Included((page_number, Txid::MAX)),
        );
        self.offsets.range(range).next().map(|(_, offset)| *offset)
    }

    /// Reads the version that `find_offset` finds. Returns false if there is none.
    pub fn read_page(
        &self,
        page_number: PageNumber,
        txid: Txid,
        page: &mut [u8],
    ) -> io::Result<bool> {
        match self.file.as_ref().zip(self.find_offset(page_number, txid)) {
            Some(((file, _), offset)) => file.read_exact_at(page, offset).map(|()| true),
            None => Ok(false),
        }
    }

    fn insert_page(
        &mut self,
        tenant: &str,
        key: (PageNumber, Txid),
        page: &[u8],
    ) -> io::Result<()> {
        let (file, space) = match &mut self.file {
            Some(file) => file,
            file => file.insert((
                VerifiedFile::create_unlinked()?,
                TemporarySpace::new(tenant.into()),
            )),
        };
        let offset = self.free_offsets.pop().unwrap_or(file.get_length());
        space.extend_to(offset + page.len() as u64)?;
        file.write_all_at(page, offset)?;
        self.offsets.insert(key, offset);
        Ok(())
    }
}

impl Volume {
    /// Saves what older snapshots need, so that a checkpoint can reach the newest durable state.
    /// After an error, that checkpoint must expire them.
    pub(crate) fn save_replaced_pages(&self) -> io::Result<()> {
        let _file = self.file_lock.lock();
        let state = self.state.read();
        let (saved_txid, durable_txid) = (state.saved_txid, state.get_durable_txid());
        // A snapshot that begins later is at `durable_txid` or after it.
        let readers = state
            .readers
            .lock()
            .range(state.min_readable_txid..)
            .map(|(txid, _)| *txid)
            .filter(|txid| *txid < durable_txid)
            .collect::<Vec<_>>();
        if readers.is_empty() {
            return Ok(());
        }
        let mut previous = (state.base.mark.txid, state.base.stack.get_page_count());
        let changes = (state.changes.iter()).take_while(|change| change.txid <= durable_txid);
        let changes = Vec::from_iter(changes.cloned());
        drop(state);

        let (mut page, mut truncated_bytes) = (vec![0; self.page_size.get()], 0);
        for change in changes {
            let (old_txid, old_page_count) =
                std::mem::replace(&mut previous, (change.txid, change.page_count));
            // If the newest reader before the change has its version of a page, so have the older ones.
            let reader_txid = readers.iter().rfind(|txid| **txid < change.txid);
            let Some(&reader_txid) = reader_txid.filter(|_| change.txid > saved_txid) else {
                continue;
            };
            truncated_bytes += self
                .page_size
                .to_byte_count(old_page_count.saturating_sub(change.page_count));
            if truncated_bytes > MAX_TRUNCATED_BYTES {
                let message =
                    format!("the database has shrunk by over {MAX_TRUNCATED_BYTES} bytes");
                return Err(io::Error::other(message));
            }
            let page_numbers = (change.pages.iter().map(|(page_number, _)| *page_number))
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
                let version =
                    self.read_local_page(self.state.read(), page_number, old_txid, &mut page);
                (version.map_err(io::Error::other)?)
                    .ok_or_else(|| io::Error::other(format!("page {page_number} is not local")))?;
                let (tenant, key) = (self.get_tenant().as_str(), (page_number, change.txid));
                self.replaced_pages.lock().insert_page(tenant, key, &page)?;
                self.write_progress.notify_waiters();
            }
        }
        self.state.write().saved_txid = durable_txid;
        Ok(())
    }

    /// Frees the versions that are older than every valid snapshot, and the file with the last of them.
    pub(crate) fn free_replaced_pages(&self) {
        let state = self.state.read();
        let min_txid = (state.find_oldest_reader()).unwrap_or(state.get_durable_txid());
        drop(state);
        let pages = &mut *self.replaced_pages.lock();
        let unused = pages
            .offsets
            .extract_if(.., |(_, txid), _| *txid <= min_txid);
        pages.free_offsets.extend(unused.map(|(_, offset)| offset));
        if pages.offsets.is_empty() {
            *pages = ReplacedPages::default();
        }
    }
}
