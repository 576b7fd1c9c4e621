//! The write-ahead log that one process has written.

use pagefill_format::{Epoch, Txid};
use pagefill_protocol::{Entry, Tail};

use crate::bucket::{Write, WriteId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriteAheadLog {
    epoch: Epoch,
    /// The entries before this index are in the bucket, and have been dropped.
    first_index: u64,
    entries: Vec<Entry<Write>>,
    /// The entries before this index survive a power loss.
    synced_count: u64,
}

impl WriteAheadLog {
    pub fn release_entries(&mut self, epoch: Epoch, entry_count: u64) {
        if epoch > self.epoch {
            *self = Self {
                epoch,
                ..Self::default()
            };
        }
        if epoch == self.epoch && entry_count > self.first_index {
            let count = (entry_count - self.first_index) as usize;
            self.entries.drain(..count.min(self.entries.len()));
            self.first_index = entry_count;
        }
    }

    pub fn write_entries(&mut self, epoch: Epoch, first_index: u64, entries: Vec<Entry<Write>>) {
        if epoch != self.epoch || first_index != self.first_index + self.entries.len() as u64 {
            self.release_entries(epoch, first_index);
        }
        self.entries.extend(entries);
    }

    pub fn sync_entries(&mut self, epoch: Epoch, entry_count: u64) {
        if epoch == self.epoch {
            self.synced_count = self.synced_count.max(entry_count);
        }
    }

    fn count_synced_entries(&self) -> usize {
        (self.synced_count.saturating_sub(self.first_index) as usize).min(self.entries.len())
    }

    pub fn drop_unsynced_entries(&mut self) {
        self.entries.truncate(self.count_synced_entries());
    }

    pub fn has_synced(&self, write_id: WriteId) -> bool {
        let synced = &self.entries[..self.count_synced_entries()];
        synced.iter().any(|entry| entry.payload.id == write_id)
    }

    /// Returns what a later process supplies for `epoch`, or `None` if that has ended.
    pub fn read_tail(&self, epoch: Epoch) -> Option<Tail<Write>> {
        let mut log = self.clone();
        log.release_entries(epoch, 0);
        (log.epoch == epoch).then_some(Tail {
            first_index: log.first_index,
            entries: log.entries,
            stored_count: log.first_index,
            durable_txid: Txid::ZERO,
        })
    }
}

/// What a host's disk holds of the log of one of its earlier processes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecoveredLog {
    Intact(WriteAheadLog),
    /// An earlier copy, which nothing tells from an intact log.
    Old(WriteAheadLog),
}
