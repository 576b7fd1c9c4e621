//! Reading and committing at one txid.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pagefill_format::{PageNumber, TenantName, Txid};
use pagefill_runtime::inline;
use parking_lot::RwLockReadGuard;

use crate::{
    Change, Volume, VolumeError, WrittenPages, replaced_pages::ReplacedPage, state::State,
};

/// Bytes of page 1 that change without changing any query's result: the change counter, the page
/// count and the freelist, and then the two version fields.
const HEADER_COUNTER_RANGES: [std::ops::Range<usize>; 2] = [24..40, 92..100];
/// The page count and the freelist's head and length, in page 1.
const ALLOCATION_RANGE: std::ops::Range<usize> = 28..40;

/// A fixed state of the database. It holds back checkpoints until it is dropped.
pub struct Snapshot {
    volume: Arc<Volume>,
    pub txid: Txid,
    pub page_count: u32,
    /// Together with `txid`, identifies the state: a txid is reused once its change was discarded.
    pub generation: u64,
    /// The txid on which page 1 depends, apart from its counters.
    pub header_txid: Txid,
    /// The txid on which the database size and the freelist's head and length depend.
    pub allocation_txid: Txid,
    /// A txid that was already in the bucket when the snapshot began.
    pub durable_txid: Txid,
    /// The length of `State::withdrawal_txids` when the snapshot began.
    withdrawal_count: usize,
}

impl Volume {
    pub fn get_tenant(&self) -> &TenantName {
        &self.log.bucket.tenant
    }

    /// Returns the newest state, which includes commits that are not durable yet.
    pub fn begin_snapshot(self: &Arc<Self>) -> Snapshot {
        let state = self.state.read();
        self.register_snapshot(&state, state.get_head())
    }

    /// Returns the state at `txid`, or the newest one in the bucket if that is later.
    pub fn begin_earlier_snapshot(self: &Arc<Self>, txid: Txid) -> Snapshot {
        let state = self.state.read();
        let txid = txid.max(state.get_durable_txid());
        self.register_snapshot(&state, state.find_state(txid))
    }

    fn register_snapshot(
        self: &Arc<Self>,
        state: &State,
        (txid, page_count): (Txid, u32),
    ) -> Snapshot {
        *state.readers.lock().entry(txid).or_default() += 1;
        Snapshot {
            volume: self.clone(),
            txid,
            page_count,
            generation: state.generation,
            header_txid: state.header_txid.min(txid),
            allocation_txid: state.allocation_txid.min(txid),
            durable_txid: state.get_durable_txid(),
            withdrawal_count: state.withdrawal_txids.len(),
        }
    }

    /// Returns the txid that wrote the page, or 0 for a base version; `None` if it must be fetched.
    /// The lock is released before the disk is read, so the caller checks its snapshot afterwards.
    pub(crate) fn read_local_page(
        &self,
        state: RwLockReadGuard<State>,
        page_number: PageNumber,
        txid: Txid,
        page: &mut [u8],
    ) -> Result<Option<Txid>, VolumeError> {
        let version = state.find_version(page_number, txid);
        let version_txid = version.map_or(Txid::ZERO, |(txid, _)| *txid);
        if let Some(change) = state.find_spilled_version(page_number, version_txid, txid) {
            drop(state);
            if inline::is_abortable() && inline::deny_blocking() {
                return Ok(None);
            }
            return (change.read_spilled_page(page_number, page)).map(|()| Some(change.txid));
        }
        if let Some((version_txid, version)) = version {
            page.copy_from_slice(version);
            return Ok(Some(*version_txid));
        }
        if state.present.contains(page_number) {
            drop(state);
            return Ok(self.file.read_page(page_number, page).then_some(Txid::ZERO));
        }
        let version = match state.staged.get_page(page_number) {
            Some(version) => Some(version.clone()),
            None => match state
                .base
                .stack
                .find_layer(page_number)
                .and_then(|layer| layer.get_boot_frame(page_number))
            {
                Some(frame) => frame
                    .decode(|number| number == page_number)?
                    .pop()
                    .map(|(_, version)| version),
                None => None,
            },
        };
        Ok(version
            .map(|version| page.copy_from_slice(&version))
            .map(|()| Txid::ZERO))
    }
}

fn has_same_header(old: &[u8], new: &[u8]) -> bool {
    let [first, second] = HEADER_COUNTER_RANGES;
    [
        0..first.start,
        first.end..second.start,
        second.end..old.len(),
    ]
    .into_iter()
    .all(|range| old[range.clone()] == new[range])
}

impl Snapshot {
    fn check_validity(&self, state: &State) -> Result<(), VolumeError> {
        let next_withdrawal_txid = state.withdrawal_txids.get(self.withdrawal_count);
        let is_valid = self.generation == state.generation
            && self.txid >= state.min_readable_txid
            && next_withdrawal_txid.is_none_or(|txid| self.txid <= *txid);
        is_valid.then_some(()).ok_or(VolumeError::SnapshotExpired)
    }

    /// Returns whether no transaction has committed since the snapshot began.
    pub fn is_newest(&self) -> bool {
        let state = self.volume.state.read();
        self.check_validity(&state).is_ok() && self.txid == state.get_head().0
    }

    /// Reads a page without waiting for the network. Returns `None` if it must be fetched first,
    /// and otherwise a txid that must be durable before anything derived from the page is revealed.
    pub fn read_page(
        &self,
        page_number: PageNumber,
        page: &mut [u8],
    ) -> Result<Option<Txid>, VolumeError> {
        let mut has_failed = false;
        loop {
            let state = self.volume.state.read();
            let mut version = self
                .volume
                .read_local_page(state, page_number, self.txid, page)?;
            let state = self.volume.state.read();
            self.check_validity(&state)?;
            let (is_present, is_behind) = (
                state.present.contains(page_number),
                self.txid < state.saved_txid,
            );
            drop(state);
            // The page may only be uncached, or in `TMPDIR`. A blocking thread reads it again.
            if (is_behind || (is_present && version.is_none())) && inline::is_abortable() {
                inline::deny_blocking();
                return Ok(None);
            }
            // A checkpoint saves a page before it writes it, so this must follow the read of the file.
            match is_behind
                .then(|| self.read_replaced_page(page_number, page))
                .transpose()?
            {
                Some(ReplacedPage::Read) => version = Some(Txid::ZERO),
                Some(ReplacedPage::Remote) if self.volume.closing.is_cancelled() => {
                    return Err(VolumeError::Closed);
                }
                Some(ReplacedPage::Remote) => return Ok(None),
                Some(ReplacedPage::Unchanged) | None => {}
            }
            if version.is_some() || !is_present {
                return Ok(version.map(|txid| {
                    if page_number == 1 {
                        self.header_txid
                    } else {
                        txid
                    }
                }));
            }
            if self.volume.closing.is_cancelled() {
                return Err(VolumeError::Closed);
            }
            // The page may have arrived since it was looked up, so only a second failure shows damage.
            if !std::mem::replace(&mut has_failed, true) {
                continue;
            }
            // An earlier run may have evicted the page after its last sync.
            let may_be_evicted = self.volume.needs_scrub.load(Relaxed)
                && self.volume.file.is_page_zeroed(page_number);
            if !may_be_evicted {
                let tenant = self.volume.get_tenant();
                tracing::warn!(%tenant, page_number, "a local page is damaged and will be fetched again");
                metrics::counter!("pagefill_damaged_local_pages_total").increment(1);
            }
            let damaged_pages = self.volume.file.find_damaged_pages(page_number);
            (self.volume.state.write().present).remove_range(damaged_pages);
            self.volume.pages_lost.notify_one();
        }
    }

    /// Leaves `page` alone, unless a checkpoint has saved this snapshot's version.
    fn read_replaced_page(
        &self,
        page_number: PageNumber,
        page: &mut [u8],
    ) -> Result<ReplacedPage, VolumeError> {
        let result = (self.volume).read_replaced_page(page_number, self.txid, page);
        // The versions of an expired snapshot may have been freed.
        self.check_validity(&self.volume.state.read())?;
        result.map_err(|error| {
            let tenant = self.volume.get_tenant();
            tracing::warn!(%tenant, page_number, %error, "cannot read a long reader's page in TMPDIR");
            VolumeError::SnapshotExpired
        })
    }

    /// Returns the transaction that follows this snapshot with `pages`, for `append_change`.
    pub fn create_change(&self, pages: WrittenPages, page_count: u32) -> Arc<Change> {
        let change = pages.into_change(
            self.txid + 1,
            self.volume.page_size,
            self.page_count,
            page_count,
        );
        change.into()
    }

    /// Drops the changes after this snapshot, and expires the snapshots that include one. Their txids are
    /// used again, so none may have been submitted, and no connection that has read one may be used again.
    pub fn withdraw_later_changes(&self) {
        let mut state = self.volume.state.write();
        if self.generation == state.generation {
            state.withdraw_changes_after(self.txid);
        }
    }

    /// Makes `change` visible to later snapshots, but not yet durable. Fails unless this snapshot is the newest.
    pub fn append_change(&self, change: Arc<Change>) -> Result<(), VolumeError> {
        let mut old_header = vec![0; self.volume.page_size.get()];
        let is_header_known = self.read_page(1, &mut old_header)?.is_some();
        let header = change
            .pages
            .first()
            .filter(|(page_number, _)| *page_number == 1);
        let changes_header = header
            .is_some_and(|(_, header)| !(is_header_known && has_same_header(&old_header, header)));
        let changes_allocation = change.page_count != self.page_count
            || header.is_some_and(|(_, header)| {
                !is_header_known || header[ALLOCATION_RANGE] != old_header[ALLOCATION_RANGE]
            });

        let mut state = self.volume.state.write();
        self.check_validity(&state)?;
        if state.get_head().0 != self.txid {
            return Err(VolumeError::SnapshotExpired);
        }
        if changes_header {
            state.header_txid = change.txid;
        }
        if changes_allocation {
            state.allocation_txid = change.txid;
        }
        state.push_change(change);
        Ok(())
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        let state = self.volume.state.read();
        let mut readers = state.readers.lock();
        if let Some(reader_count) = readers
            .remove(&self.txid)
            .filter(|reader_count| *reader_count > 1)
        {
            readers.insert(self.txid, reader_count - 1);
        }
        drop(readers);
        let frees_pages = self.txid < state.saved_txid
            && state
                .find_oldest_reader()
                .is_none_or(|txid| txid > self.txid);
        drop(state);
        if frees_pages {
            self.volume.free_replaced_pages();
        }
    }
}
