//! The server's one budget for page data in memory.
//!
//! | Use | Share of the budget | Past it |
//! |---|---|---|
//! | Staged pages | 1/8 | Large reads wait for their volume's flush |
//! | Staged pages | 1/4 | The oldest are dropped. The bucket has them |
//! | Changes | 1/2 | Checkpoints copy the pages of the snapshots that hold them back, or else expire them |
//! | Changes | 3/4 | Writes wait and are then refused, and a stalled checkpoint is skipped |
//! | Log tails | 1/4 | Writes wait for a compaction |
//! | Log tails | 1/2 | Writes are refused |
//! | Uncommitted pages and changes | 1/2 | Large transactions spill to the disk |
//! | One transaction | 1/8 | It spills. If the disk has failed or stalled, it waits with that until all uncommitted pages take 1/2 |
//!
//! A limit on changes or tails applies only to volumes that hold at least the mean. A commit's layer
//! counts toward the tails until it is compacted, and then toward the changes until its checkpoint.
//! The recorded response of a request with an application's key counts toward the tails too.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use pagefill_scratch::is_directory_writable;

use crate::{BackgroundLimits, Change, Volume, WrittenPages};

/// A tail or a transaction that takes less than one part in this many of the budget never waits or spills.
const SMALL_SHARE_DIVISOR: u64 = 128;
/// A transaction that fits in a log record never spills either.
const MIN_SPILL_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(crate) struct Account {
    byte_count: AtomicU64,
    /// The number of charges that are not zero.
    holder_count: AtomicU64,
}

/// One volume's part of an account, which it returns when it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    byte_count: u64,
}

impl Charge {
    pub fn new(account: &Arc<Account>) -> Self {
        Self {
            account: account.clone(),
            byte_count: 0,
        }
    }

    pub fn get_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn set_bytes(&mut self, byte_count: u64) {
        let old_count = std::mem::replace(&mut self.byte_count, byte_count);
        let holder_difference = u64::from(byte_count > 0).wrapping_sub((old_count > 0).into());
        (self.account.byte_count).fetch_add(byte_count.wrapping_sub(old_count), Relaxed);
        (self.account.holder_count).fetch_add(holder_difference, Relaxed);
    }

    /// Returns whether the account exceeds `max_bytes`, and this charge is at least the mean.
    fn is_cause_of_excess(&self, max_bytes: u64) -> bool {
        let total_bytes = self.account.byte_count.load(Relaxed);
        total_bytes > max_bytes
            && self.byte_count * self.account.holder_count.load(Relaxed) >= total_bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

pub(crate) struct PageMemory {
    budget_bytes: u64,
    pub staged: Arc<Account>,
    pub changes: Arc<Account>,
    pub tails: Arc<Account>,
    uncommitted: Arc<Account>,
}

impl PageMemory {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes,
            staged: Arc::default(),
            changes: Arc::default(),
            tails: Arc::default(),
            uncommitted: Arc::default(),
        }
    }

    fn count_staged_bytes(&self) -> u64 {
        self.staged.byte_count.load(Relaxed)
    }

    pub fn count_bytes(&self) -> u64 {
        self.count_staged_bytes() + self.changes.byte_count.load(Relaxed)
    }
}

/// The share of one connection's uncommitted pages in the budget.
pub struct TransactionMemory {
    volume: Arc<Volume>,
    charge: Charge,
    /// For the request's commits, which stay in memory until it ends.
    committed_bytes: u64,
    /// Whether the disk took a write when the transaction first had to spill.
    is_disk_writable: Option<bool>,
}

impl TransactionMemory {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self {
            charge: Charge::new(&volume.limits.memory.uncommitted),
            volume,
            committed_bytes: 0,
            is_disk_writable: None,
        }
    }

    /// Records that the transaction holds `pages`. Returns false if it must spill them.
    pub fn try_reserve(&mut self, pages: &WrittenPages) -> bool {
        let byte_count = (self.volume.page_size).to_byte_count(pages.count_pages_in_memory());
        self.charge.set_bytes(byte_count);
        let memory = &self.volume.limits.memory;
        let count_shared_bytes = || {
            memory.uncommitted.byte_count.load(Relaxed) + memory.changes.byte_count.load(Relaxed)
        };
        byte_count <= MIN_SPILL_BYTES.max(memory.budget_bytes / SMALL_SHARE_DIVISOR)
            || (!pages.has_spilled()
                && byte_count <= self.volume.get_spill_threshold()
                && count_shared_bytes() <= memory.budget_bytes / 2)
    }

    /// Returns whether a transaction that must spill goes on in memory, because of its disk. It can block.
    pub fn postpone_spill(&mut self) -> bool {
        let probe_disk = || is_directory_writable(self.volume.get_scratch_directory());
        let memory = &self.volume.limits.memory;
        !*self.is_disk_writable.get_or_insert_with(probe_disk)
            && memory.uncommitted.byte_count.load(Relaxed) <= memory.budget_bytes / 2
    }

    /// Ends the transaction.
    pub fn release(&mut self) {
        self.is_disk_writable = None;
        self.charge.set_bytes(0);
    }

    /// A change that has spilled counts as a full buffer, which bounds the files of a request.
    pub fn add_commit(&mut self, change: &Change) {
        self.committed_bytes += match change.has_spilled() {
            true => self.volume.limits.memory.budget_bytes / SMALL_SHARE_DIVISOR,
            false => change.count_memory_bytes(),
        };
    }

    /// Returns the limit on the memory of one request's commits, if they have reached it.
    pub fn find_exceeded_limit(&self) -> Option<u64> {
        let max_bytes = 2 * self.volume.limits.memory.budget_bytes;
        (self.committed_bytes >= max_bytes).then_some(max_bytes)
    }

    pub fn end_request(&mut self) {
        self.committed_bytes = 0;
    }
}

impl BackgroundLimits {
    /// Halves the staged pages of the volumes that have most, if they exceed their share.
    /// The caller holds no volume's state lock.
    pub(crate) fn evict_staged_pages(&self) {
        let max_bytes = self.memory.budget_bytes / 4;
        while self.memory.count_staged_bytes() > max_bytes {
            let volumes = self.rank_volumes(|volume| volume.state.read().staged.charge.get_bytes());
            if volumes.is_empty() {
                return;
            }
            for volume in volumes {
                volume.state.write().staged.remove_older_half();
                if self.memory.count_staged_bytes() <= max_bytes * 7 / 8 {
                    return;
                }
            }
        }
    }
}

impl Volume {
    /// Returns the size beyond which a transaction spills, however much memory is free.
    pub fn get_spill_threshold(&self) -> u64 {
        MIN_SPILL_BYTES.max(self.limits.memory.budget_bytes / 8)
    }

    /// Returns the memory that commits occupy until they are checkpointed.
    pub fn get_change_bytes(&self) -> u64 {
        self.state.read().change_charge.get_bytes()
    }

    pub(crate) fn is_flush_overdue(&self) -> bool {
        let max_bytes = self.limits.memory.budget_bytes / 8;
        (self.state.read().staged.charge).is_cause_of_excess(max_bytes)
    }

    pub(crate) fn must_pass_readers(&self) -> bool {
        let (state, max_bytes) = (self.state.read(), self.limits.memory.budget_bytes / 2);
        state.change_charge.is_cause_of_excess(max_bytes)
            || state.base.mark.txid < state.required_txid
    }

    fn is_tail_cause_of_excess(&self, max_bytes: u64) -> bool {
        let charge = &self.state.read().tail_charge;
        charge.get_bytes() >= self.limits.memory.budget_bytes / SMALL_SHARE_DIVISOR
            && charge.is_cause_of_excess(max_bytes)
    }

    /// Returns whether writes should wait until the log's tail is compacted.
    pub fn is_tail_large(&self) -> bool {
        self.is_tail_cause_of_excess(self.limits.memory.budget_bytes / 4)
    }

    /// Returns whether this volume must take no more writes until the log's tail is compacted.
    pub fn is_tail_over_memory_budget(&self) -> bool {
        self.is_tail_cause_of_excess(self.limits.memory.budget_bytes / 2)
    }

    /// Returns whether this volume must take no more writes until its changes are checkpointed.
    pub fn is_over_memory_budget(&self) -> bool {
        let max_bytes = self.limits.memory.budget_bytes / 4 * 3;
        (self.state.read().change_charge).is_cause_of_excess(max_bytes)
    }
}
