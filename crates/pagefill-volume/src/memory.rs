//! The server's one budget for page data in memory.
//!
//! | Use | Share of the budget | Past it |
//! |---|---|---|
//! | Staged pages | 1/8 | Large reads wait for their volume's flush |
//! | Staged pages | 1/4 | The oldest are dropped. The bucket has them |
//! | Changes | 1/2 | Checkpoints expire the snapshots that hold them back |
//! | Changes | 3/4 | Writes are refused, and a stalled checkpoint is skipped |
//!
//! A limit on changes applies only to volumes that hold at least the mean.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{BackgroundLimits, Volume};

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
}

impl PageMemory {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes,
            staged: Arc::default(),
            changes: Arc::default(),
        }
    }

    fn count_staged_bytes(&self) -> u64 {
        self.staged.byte_count.load(Relaxed)
    }

    pub fn count_bytes(&self) -> u64 {
        self.count_staged_bytes() + self.changes.byte_count.load(Relaxed)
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
    /// Returns the memory that commits occupy until they are checkpointed.
    pub fn get_change_bytes(&self) -> u64 {
        self.state.read().change_charge.get_bytes()
    }

    pub(crate) fn is_flush_overdue(&self) -> bool {
        let max_bytes = self.limits.memory.budget_bytes / 8;
        (self.state.read().staged.charge).is_cause_of_excess(max_bytes)
    }

    pub(crate) fn must_expire_readers(&self) -> bool {
        let max_bytes = self.limits.memory.budget_bytes / 2;
        (self.state.read().change_charge).is_cause_of_excess(max_bytes)
    }

    /// Returns whether this volume must take no more writes until its changes are checkpointed.
    pub fn is_over_memory_budget(&self) -> bool {
        let max_bytes = self.limits.memory.budget_bytes / 4 * 3;
        (self.state.read().change_charge).is_cause_of_excess(max_bytes)
    }
}
