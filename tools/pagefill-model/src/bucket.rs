//! The bucket: create-if-absent log slots, revocations and tokens. Nothing is collected.

use std::collections::{BTreeMap, BTreeSet};

use pagefill_format::{Epoch, Position, Txid};
use pagefill_protocol::{Entry, Group, Head, MemberId};

use crate::Violation;

/// Unique in an execution, and positive.
pub type WriteId = u8;
/// The last element of a deleted database.
pub const DELETION: WriteId = WriteId::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub id: WriteId,
    /// The last write of the state that it was executed on, or zero.
    pub parent_id: WriteId,
    /// An entry without pages has the txid of the one before it, and is in no database.
    pub has_pages: bool,
}

/// Appends the write of `entry` to `database`, whose state it must have been executed on.
pub fn append_entry(database: &mut Vec<WriteId>, entry: &Entry<Write>) -> Result<(), Violation> {
    let is_next = entry.txid.get() == database.len() as u64 + u64::from(entry.payload.has_pages)
        && entry.payload.parent_id == database.last().copied().unwrap_or(0);
    if !is_next {
        return Err(Violation::BrokenChain {
            database: database.clone(),
            write_id: entry.payload.id,
        });
    }
    database.extend(entry.payload.has_pages.then_some(entry.payload.id));
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Successor {
    Owned(Group),
    Released,
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub entries: Vec<Entry<Write>>,
    /// The nonce and successor of a seal.
    pub seal: Option<(u64, Successor)>,
}

/// The result of applying a prefix of the log, as `pagefill_format::LogState` computes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogPrefix {
    pub head: Head,
    pub database: Vec<WriteId>,
    /// Its entries without pages.
    pub pageless_ids: BTreeSet<WriteId>,
}

impl LogPrefix {
    fn apply_record(&mut self, record: &Record) -> Result<(), Violation> {
        for entry in &record.entries {
            append_entry(&mut self.database, entry)?;
            let write_id = entry.payload.id;
            if !entry.payload.has_pages && !self.pageless_ids.insert(write_id) {
                return Err(Violation::RepeatedEntry { write_id });
            }
        }
        let head = &mut self.head;
        head.txid = Txid::new(self.database.len() as u64);
        let Some((nonce, successor)) = record.seal else {
            head.entry_count += record.entries.len() as u64;
            head.position = head.position.add_slots(1);
            head.unfenced_groups.clear();
            return Ok(());
        };
        let previous = head.group.take().map(|group| (head.position.epoch, group));
        match successor {
            Successor::Owned(group) => {
                head.unfenced_groups.extend(previous);
                head.group = Some(group);
            }
            Successor::Released => {}
            Successor::Deleted => {
                head.is_deleted = true;
                self.database.push(DELETION);
            }
        }
        (head.position, head.entry_count) = (head.position.get_next_epoch(), 0);
        head.epoch_nonce = nonce;
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bucket {
    /// The state after each number of records.
    prefixes: Vec<std::sync::Arc<LogPrefix>>,
    /// The records at later positions than the end of the log.
    later_records: BTreeMap<Position, Record>,
    pub revocations: BTreeSet<(MemberId, Epoch)>,
    /// The members whose last token has been overwritten.
    pub suspensions: BTreeSet<MemberId>,
}

impl Default for Bucket {
    fn default() -> Self {
        let head = Head {
            position: Position::default(),
            epoch_nonce: 0,
            entry_count: 0,
            txid: Txid::ZERO,
            is_deleted: false,
            group: None,
            unfenced_groups: Vec::new(),
        };
        let prefix = LogPrefix {
            head,
            database: Vec::new(),
            pageless_ids: BTreeSet::new(),
        };
        Self {
            prefixes: vec![prefix.into()],
            later_records: BTreeMap::new(),
            revocations: BTreeSet::new(),
            suspensions: BTreeSet::new(),
        }
    }
}

impl Bucket {
    pub fn count_records(&self) -> usize {
        self.prefixes.len() - 1
    }

    pub fn get_prefix(&self, record_count: usize) -> &LogPrefix {
        &self.prefixes[record_count]
    }

    pub fn get_log(&self) -> &LogPrefix {
        self.get_prefix(self.count_records())
    }

    /// Returns whether a record at `position` could never become part of the log.
    pub fn is_taken(&self, position: Position) -> bool {
        let head = &self.get_log().head;
        head.is_deleted || position < head.position || self.later_records.contains_key(&position)
    }

    pub fn create_record(&mut self, position: Position, record: Record) -> Result<(), Violation> {
        if self.is_taken(position) {
            return Ok(());
        }
        self.later_records.insert(position, record);
        while let position = self.get_log().head.position
            && let Some(record) = self.later_records.remove(&position)
        {
            let mut log = self.get_log().clone();
            log.apply_record(&record)?;
            self.later_records = self.later_records.split_off(&log.head.position);
            self.prefixes.push(log.into());
        }
        Ok(())
    }
}
