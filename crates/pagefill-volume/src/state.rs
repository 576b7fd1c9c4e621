//! What a volume holds, as a state machine without I/O.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use pagefill_format::{HistoryMark, LayerId, PageNumber, Txid};
use pagefill_storage::{Layer, LayerStack, LogHead};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use crate::{
    Change, MergedChanges,
    memory::{Charge, PageMemory},
    staging::StagedPages,
};

/// A state of the database that is in the bucket.
#[derive(Clone)]
pub(crate) struct DurableState {
    pub stack: Arc<LayerStack>,
    pub mark: HistoryMark,
    /// The last transaction that restored an earlier state. Its layer does not hold what it changed.
    pub restored_txid: Txid,
}

impl From<&LogHead> for DurableState {
    fn from(head: &LogHead) -> Self {
        Self {
            stack: head.stack.clone(),
            mark: head.state.get_mark(),
            restored_txid: head.state.restored_txid,
        }
    }
}

/// A durable state that a checkpoint can move the base to.
pub(crate) struct CheckpointTarget {
    state: DurableState,
    /// The memory of its layers that compaction has replaced in the next target.
    replaced_layer_bytes: u64,
}

/// A move of the base that has begun. Valid snapshots find its pages in memory until it is finished.
pub(crate) struct Checkpoint {
    /// The index of its target in `State::checkpoints`.
    index: usize,
    base_revision: u64,
    pub page_count: u32,
    changes: Vec<Arc<Change>>,
}

impl Checkpoint {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn merge_changes(&self) -> MergedChanges {
        MergedChanges::new(&self.changes)
    }
}

pub(crate) struct State {
    pub base: DurableState,
    /// Pages whose base version is in the file.
    pub present: RoaringBitmap,
    /// The pages that may have disk blocks: the present ones, and those dropped since without a hole.
    pub allocated: RoaringBitmap,
    /// Pages that were written since the last sync began.
    pub unsynced: RoaringBitmap,
    /// Base versions that are not in the file yet. Readers never wait for the disk.
    pub staged: StagedPages,
    /// Increases whenever the base moves.
    pub base_revision: u64,
    /// Durable states from the base on, oldest first, that a checkpoint can move the base to.
    pub checkpoints: VecDeque<CheckpointTarget>,
    /// Every change after the base, oldest first.
    pub changes: VecDeque<Arc<Change>>,
    /// For `changes`, and for the replaced layers that `checkpoints` keep in memory.
    pub change_charge: Charge,
    /// For the layers of the log's tail, which stay in memory until they are compacted.
    pub tail_charge: Charge,
    /// Those of `changes` that have spilled.
    spilled_changes: Vec<Arc<Change>>,
    /// For each page, the changes that hold it in memory, oldest first.
    versions: HashMap<PageNumber, VecDeque<(Txid, Bytes)>>,
    /// The last txid that changed more of page 1 than its counters.
    pub header_txid: Txid,
    /// The last txid that changed the page count or the freelist's head or length.
    pub allocation_txid: Txid,
    /// The number of snapshots at each txid.
    pub readers: Mutex<BTreeMap<Txid, usize>>,
    pub min_readable_txid: Txid,
    /// Snapshots before this txid find the pages that it has replaced in `Volume::replaced_pages`.
    pub saved_txid: Txid,
    /// Checkpoints pass the readers until the base has reached this txid.
    pub required_txid: Txid,
    /// The head after each withdrawal of changes, ascending. A snapshot that began earlier at a later txid has expired.
    pub withdrawal_txids: Vec<Txid>,
    /// Increases when an owner is deposed or the base is reset, which expires every snapshot.
    pub generation: u64,
}

impl State {
    pub fn new(base: DurableState, present: RoaringBitmap, memory: &PageMemory) -> Self {
        Self {
            base,
            allocated: present.clone(),
            present,
            unsynced: RoaringBitmap::new(),
            staged: StagedPages::new(Charge::new(&memory.staged)),
            base_revision: 0,
            checkpoints: VecDeque::new(),
            changes: VecDeque::new(),
            change_charge: Charge::new(&memory.changes),
            tail_charge: Charge::new(&memory.tails),
            spilled_changes: Vec::new(),
            versions: HashMap::new(),
            header_txid: Txid::ZERO,
            allocation_txid: Txid::ZERO,
            readers: Mutex::default(),
            min_readable_txid: Txid::ZERO,
            saved_txid: Txid::ZERO,
            required_txid: Txid::ZERO,
            withdrawal_txids: Vec::new(),
            generation: 0,
        }
    }

    /// Returns the newest txid, durable or not, and the page count at it.
    pub fn get_head(&self) -> (Txid, u32) {
        let base = (self.base.mark.txid, self.base.stack.get_page_count());
        self.changes
            .back()
            .map_or(base, |change| (change.txid, change.page_count))
    }

    /// Like `get_head`, for the newest state that is the base or is at or before `txid`.
    pub fn find_state(&self, txid: Txid) -> (Txid, u32) {
        let base = (self.base.mark.txid, self.base.stack.get_page_count());
        (self.changes.iter().rfind(|change| change.txid <= txid))
            .map_or(base, |change| (change.txid, change.page_count))
    }

    pub fn get_durable_state(&self) -> &DurableState {
        (self.checkpoints.back()).map_or(&self.base, |target| &target.state)
    }

    pub fn get_durable_txid(&self) -> Txid {
        self.get_durable_state().mark.txid
    }

    pub fn count_missing_pages(&self) -> u64 {
        u64::from(self.base.stack.get_page_count()) - self.present.len()
    }

    /// Returns the newest version in memory of a page after the base and at or before `txid`.
    pub fn find_version(&self, page_number: PageNumber, txid: Txid) -> Option<&(Txid, Bytes)> {
        self.versions
            .get(&page_number)?
            .iter()
            .rfind(|(version_txid, _)| *version_txid <= txid)
    }

    /// Returns the newest change after `previous_txid` and at or before `txid` that has spilled the page.
    pub fn find_spilled_version(
        &self,
        page_number: PageNumber,
        previous_txid: Txid,
        txid: Txid,
    ) -> Option<Arc<Change>> {
        let has_version = |change: &&Arc<Change>| {
            previous_txid < change.txid
                && change.txid <= txid
                && change.has_spilled_page(page_number)
        };
        self.spilled_changes.iter().rfind(has_version).cloned()
    }

    /// Returns the layer from which the version of a page at `txid` can be fetched, unless that version
    /// is in a change or in the layer's trailer.
    pub fn find_remote_source(&self, page_number: PageNumber, txid: Txid) -> Option<Arc<Layer>> {
        let is_changed = self.find_version(page_number, txid).is_some()
            || (self.find_spilled_version(page_number, Txid::ZERO, txid)).is_some();
        let layer = self.base.stack.find_layer(page_number);
        (layer.filter(|layer| !is_changed && !layer.is_boot_page(page_number))).cloned()
    }

    fn is_absent(&self, page_number: PageNumber) -> bool {
        !self.present.contains(page_number) && self.staged.get_page(page_number).is_none()
    }

    /// Returns whether reading the base version of a page takes a request.
    pub fn needs_fetch(&self, page_number: PageNumber) -> bool {
        let stack = &self.base.stack;
        (1..=stack.get_page_count()).contains(&page_number)
            && self.is_absent(page_number)
            && stack
                .find_layer(page_number)
                .is_none_or(|layer| !layer.is_boot_page(page_number))
    }

    /// Returns whether the page is absent and its base version is the one in layer `layer_id`.
    pub fn accepts_page(&self, layer_id: LayerId, page_number: PageNumber) -> bool {
        self.is_absent(page_number)
            && self
                .base
                .stack
                .find_layer(page_number)
                .is_some_and(|layer| layer.get_id() == layer_id)
    }

    pub fn push_change(&mut self, change: Arc<Change>) {
        for (page_number, page) in &change.pages {
            self.versions
                .entry(*page_number)
                .or_default()
                .push_back((change.txid, page.clone()));
        }
        let byte_count = self.change_charge.get_bytes() + change.count_memory_bytes();
        self.change_charge.set_bytes(byte_count);
        (self.spilled_changes).extend(change.has_spilled().then(|| change.clone()));
        self.changes.push_back(change);
    }

    /// Makes `state` the newest durable state.
    pub fn push_checkpoint_target(&mut self, state: DurableState) {
        if let Some(previous) = self.checkpoints.back_mut() {
            previous.replaced_layer_bytes =
                count_replaced_bytes(&previous.state.stack, &state.stack);
            let byte_count = self.change_charge.get_bytes() + previous.replaced_layer_bytes;
            self.change_charge.set_bytes(byte_count);
        }
        self.checkpoints.push_back(CheckpointTarget {
            state,
            replaced_layer_bytes: 0,
        });
    }

    /// `is_retained` holds for one range of txids.
    fn retain_changes(&mut self, is_retained: impl Fn(Txid) -> bool) {
        let (retained, dropped): (VecDeque<_>, _) = self
            .changes
            .drain(..)
            .partition(|change| is_retained(change.txid));
        self.changes = retained;
        (self.spilled_changes).retain(|change| is_retained(change.txid));
        for (page_number, _) in dropped.iter().flat_map(|change| &change.pages) {
            if self.versions.get_mut(page_number).is_some_and(|versions| {
                let is_dropped = |(txid, _): &mut (Txid, Bytes)| !is_retained(*txid);
                while versions.pop_front_if(is_dropped).is_some() {}
                while versions.pop_back_if(is_dropped).is_some() {}
                versions.is_empty()
            }) {
                self.versions.remove(page_number);
            }
        }
        let byte_count = (self
            .changes
            .iter()
            .map(|change| change.count_memory_bytes()))
        .chain((self.checkpoints.iter()).map(|target| target.replaced_layer_bytes))
        .sum();
        self.change_charge.set_bytes(byte_count);
        self.versions.shrink_to(2 * self.versions.len());
    }

    fn drop_changes_after(&mut self, last_txid: Txid) {
        self.retain_changes(|txid| txid <= last_txid);
        self.header_txid = self.header_txid.min(last_txid);
        self.allocation_txid = self.allocation_txid.min(last_txid);
    }

    pub fn discard_undurable_changes(&mut self) {
        self.drop_changes_after(self.get_durable_txid());
        self.generation += 1;
    }

    pub fn withdraw_changes_after(&mut self, last_txid: Txid) {
        self.drop_changes_after(last_txid);
        self.withdrawal_txids.push(last_txid);
    }

    /// Returns the lowest txid of a snapshot that no checkpoint has expired.
    pub fn find_oldest_reader(&self) -> Option<Txid> {
        let readers = self.readers.lock();
        (readers.range(self.min_readable_txid..).next()).map(|(txid, _)| *txid)
    }

    /// Chooses the newest durable state that readers allow, or with `expires_readers` the newest
    /// of all. Older snapshots expire, unless their pages are saved.
    pub fn begin_checkpoint(&mut self, expires_readers: bool) -> Option<Checkpoint> {
        let oldest_reader = self.find_oldest_reader().filter(|_| !expires_readers);
        let max_txid = oldest_reader.map_or(Txid::MAX, |txid| txid.max(self.saved_txid));
        let index =
            (self.checkpoints.iter()).rposition(|target| target.state.mark.txid <= max_txid)?;
        let target = &self.checkpoints[index].state;
        if target.mark.txid > self.saved_txid {
            self.min_readable_txid = target.mark.txid;
        }
        let changes = self.changes.iter().cloned();
        Some(Checkpoint {
            index,
            base_revision: self.base_revision,
            page_count: target.stack.get_page_count(),
            changes: (changes.take_while(|change| change.txid <= target.mark.txid)).collect(),
        })
    }

    /// Moves the base to the target of `checkpoint`, unless it has moved since that began.
    /// `pages`, those of the checkpoint, are in the file if `is_written`. Otherwise those in memory
    /// are staged, and the spilled ones become absent.
    pub fn finish_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        pages: MergedChanges,
        is_written: bool,
    ) {
        if checkpoint.base_revision != self.base_revision {
            return;
        }
        let target = self.checkpoints.drain(..=checkpoint.index).next_back();
        self.base = target.expect("the range is not empty").state;
        self.base_revision += 1;
        let txid = self.base.mark.txid;
        self.retain_changes(|change_txid| change_txid > txid);
        let page_numbers = pages.list_page_numbers();
        if is_written {
            self.record_written_pages(&page_numbers);
        } else {
            self.staged.remove_pages(&page_numbers);
            self.present -= page_numbers;
            self.staged.insert_pages(pages.in_memory);
        }
        self.present.remove_range(checkpoint.page_count + 1..);
        self.staged.truncate(checkpoint.page_count);
    }

    /// Records that the base versions of `pages` are in the file.
    pub fn record_written_pages(&mut self, pages: &RoaringBitmap) {
        self.present |= pages;
        self.allocated |= pages;
        self.unsynced |= pages;
        self.staged.remove_pages(pages);
    }

    /// Moves the base to `target` without its pages: every page that may have changed becomes absent.
    pub fn reset_base(&mut self, target: DurableState) {
        if target.restored_txid > self.base.mark.txid {
            // A running checkpoint may already have applied these changes to the file.
            for change in &self.changes {
                self.present.remove_range(change.page_count + 1..);
                self.present -= change.list_page_numbers();
            }
            retain_shared_pages(&mut self.present, &self.base.stack, &target.stack);
        } else {
            drop_changed_pages(&mut self.present, &target.stack, self.base.mark.txid);
        }
        self.checkpoints.clear();
        self.retain_changes(|_| false);
        self.staged.truncate(0);
        self.base_revision += 1;
        self.base = target;
        (self.header_txid, self.allocation_txid) = (Txid::ZERO, Txid::ZERO);
        self.generation += 1;
    }
}

/// Returns the size of the layer's trailer, which is in memory and holds all pages of a small commit.
pub(crate) fn count_resident_bytes(layer: &Layer) -> u64 {
    layer.descriptor.length - layer.descriptor.trailer_offset
}

/// Returns the memory of the layers of `old` that are not in `new`.
fn count_replaced_bytes(old: &LayerStack, new: &LayerStack) -> u64 {
    let shared_count = (old.layers.iter().zip(&new.layers))
        .take_while(|(old, new)| Arc::ptr_eq(old, new))
        .count();
    let new_layers = &new.layers[shared_count..];
    (old.layers[shared_count..].iter())
        .filter(|old| !new_layers.iter().any(|new| Arc::ptr_eq(old, new)))
        .map(|layer| count_resident_bytes(layer))
        .sum()
}

/// Keeps in `present` only the pages that both stacks read from the same layer.
fn retain_shared_pages(present: &mut RoaringBitmap, old: &LayerStack, new: &LayerStack) {
    let (old_assignments, _) = old.assign_pages(std::mem::take(present));
    for (layer, pages) in new.assign_pages(new.list_pages()).0 {
        let mut old_layers = old_assignments.iter();
        if let Some((_, old_pages)) = old_layers.find(|(old, _)| old.get_id() == layer.get_id()) {
            *present |= pages & old_pages;
        }
    }
}

/// Removes from `present` every page that `stack` may have changed or truncated after `txid`.
pub(crate) fn drop_changed_pages(present: &mut RoaringBitmap, stack: &LayerStack, txid: Txid) {
    stack
        .get_layers_after(txid)
        .iter()
        .for_each(|layer| *present -= &layer.pages);
    *present &= stack.list_pages();
}
