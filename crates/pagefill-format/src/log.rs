//! Records of the commit log, and the state that results from applying them in order.

use std::{
    collections::VecDeque,
    fmt,
    hash::{BuildHasher, RandomState},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, FormatError, LayerImage, Slot, Txid, envelope::Envelope};

const MAX_RECEIPT_COUNT: usize = 2048;
const MAX_HISTORY_LENGTH: usize = 1024;

/// The address of a log record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub slot: Slot,
}

impl Position {
    pub fn add_slots(self, slot_count: u64) -> Self {
        Self {
            slot: self.slot + slot_count,
            ..self
        }
    }

    /// Returns the first position of the next epoch.
    pub fn get_next_epoch(self) -> Self {
        Self {
            epoch: self.epoch.next(),
            slot: Slot::ZERO,
        }
    }

    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (epoch, slot) = text.split_once('-')?;
        Some(Self {
            epoch: epoch.parse().ok()?,
            slot: slot.parse().ok()?,
        })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08}-{:012}", self.epoch, self.slot)
    }
}

/// One run of one server process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub id: String,
    /// Random for each start.
    pub incarnation: u64,
    pub rack: String,
    /// Host and port of the peer listener.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    pub owner: NodeIdentity,
    /// The only incarnation that may grant the owner short read leases.
    pub standby: Option<NodeIdentity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId([u8; 12]);

impl RequestId {
    /// Batons hold these, so they come from a hash that the operating system has keyed.
    pub fn generate() -> Self {
        let hasher = RandomState::new();
        let words = [0u8, 1].map(|input| hasher.hash_one(input).to_le_bytes());
        Self(std::array::from_fn(|index| words.as_flattened()[index]))
    }
}

/// Proof that a request's writes are in the commit that carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub request_id: RequestId,
    /// `None` when the response was too large to record.
    pub response: Option<Bytes>,
}

/// A group of transactions, a change of standby, or neither.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub timestamp_ms: u64,
    /// How many slots of this epoch held durable commits when this record was sent. It tells a
    /// lost record from the gap that an owner leaves when it fails with several in flight.
    pub durable_slot_count: u64,
    pub layer: Option<LayerImage>,
    pub receipts: Vec<Receipt>,
    /// `Some` replaces the standby.
    pub standby: Option<Option<NodeIdentity>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Successor {
    Owned(Ownership),
    /// Written by an owner that has given up its leases.
    Released,
    /// Written by an owner that has given up its leases. The log ends here.
    Deleted,
}

/// Ends an epoch. The log continues at slot 0 of the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Random; identifies the next epoch among all copies of this log.
    pub nonce: u64,
    pub successor: Successor,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    Commit(Commit),
    Seal(Seal),
}

impl Envelope for LogRecord {
    const NAME: &'static str = "log record";
    const MAGIC: [u8; 4] = *b"PFLR";
    const VERSION: u8 = 1;
}

/// Identifies a durable state of a database, to prove later that it is an ancestor of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryMark {
    pub epoch_nonce: u64,
    pub txid: Txid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochEnd {
    pub seal_position: Position,
    pub mark: HistoryMark,
}

/// The result of applying every record before `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub position: Position,
    pub epoch_nonce: u64,
    /// Earlier epochs belong to a deleted tenant of the same name.
    pub first_epoch: Epoch,
    pub txid: Txid,
    /// When `txid` was committed; never decreases.
    pub timestamp_ms: u64,
    pub is_deleted: bool,
    pub ownership: Option<Ownership>,
    /// Earlier owners that may still hold a read lease. No commit is submitted before they are settled.
    pub unsettled: Vec<(Epoch, Ownership)>,
    pub history: VecDeque<EpochEnd>,
    /// Holds the request of every commit after `receipt_floor_txid`.
    pub receipts: VecDeque<(RequestId, Txid)>,
    pub receipt_floor_txid: Txid,
}

impl LogState {
    /// Applies the record at `self.position`. An error leaves the state unchanged.
    pub fn apply(&mut self, record: &LogRecord) -> Result<(), FormatError> {
        match record {
            LogRecord::Commit(commit) => self.apply_commit(commit)?,
            LogRecord::Seal(seal) => self.apply_seal(seal),
        }
        Ok(())
    }

    fn apply_commit(&mut self, commit: &Commit) -> Result<(), FormatError> {
        if let Some(LayerImage { descriptor, .. }) = &commit.layer {
            let (first_txid, last_txid) = (descriptor.first_txid, descriptor.id.last_txid);
            if first_txid.checked_sub(1) != Some(self.txid) || last_txid < first_txid {
                let reason = format!(
                    "txids {first_txid}..={last_txid} do not follow txid {}",
                    self.txid
                );
                return Err(FormatError::malformed(LogRecord::NAME, reason));
            }
            self.txid = last_txid;
            self.timestamp_ms = self.timestamp_ms.max(commit.timestamp_ms);
        }
        self.receipts.extend(
            commit
                .receipts
                .iter()
                .map(|receipt| (receipt.request_id, self.txid)),
        );
        let excess_count = self.receipts.len().saturating_sub(MAX_RECEIPT_COUNT);
        if let Some((_, txid)) = self.receipts.drain(..excess_count).next_back() {
            self.receipt_floor_txid = txid;
        }
        if let (Some(standby), Some(ownership)) = (&commit.standby, &mut self.ownership) {
            ownership.standby.clone_from(standby);
        }
        self.unsettled.clear();
        self.position = self.position.add_slots(1);
        Ok(())
    }

    fn apply_seal(&mut self, seal: &Seal) {
        if self.history.len() >= MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(EpochEnd {
            seal_position: self.position,
            mark: self.get_mark(),
        });
        let previous = self.ownership.take();
        match &seal.successor {
            Successor::Owned(ownership) => {
                self.unsettled
                    .extend(previous.map(|previous| (self.position.epoch, previous)));
                self.ownership = Some(ownership.clone());
            }
            Successor::Released => {}
            Successor::Deleted => self.is_deleted = true,
        }
        self.position = self.position.get_next_epoch();
        self.epoch_nonce = seal.nonce;
    }

    pub fn get_mark(&self) -> HistoryMark {
        HistoryMark {
            epoch_nonce: self.epoch_nonce,
            txid: self.txid,
        }
    }

    /// Returns whether the database passed through the state that `mark` identifies.
    pub fn descends_from(&self, mark: HistoryMark) -> bool {
        let ends = self
            .history
            .iter()
            .filter(|end| end.seal_position.epoch >= self.first_epoch);
        ends.map(|end| end.mark)
            .chain([self.get_mark()])
            .any(|end| end.epoch_nonce == mark.epoch_nonce && mark.txid <= end.txid)
    }
}
