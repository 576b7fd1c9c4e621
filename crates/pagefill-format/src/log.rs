//! Records of the commit log, and the state that results from applying them in order.

use std::{
    collections::VecDeque,
    fmt,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, FormatError, LayerImage, Slot, Txid, envelope::Envelope, version1};

pub(crate) const MAX_IDEMPOTENCY_RECORD_COUNT: usize = 2048;
pub const MAX_HISTORY_LENGTH: usize = 1024;
/// The entries that a commit merges are dated between the same two multiples of this.
pub const MERGE_INTERVAL_MS: u64 = 250;

/// The address of a log record.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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

/// Where a tenant's commits must be before they are acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Durability {
    #[default]
    Bucket,
    /// On the disks of the whole replica group, or else in the bucket.
    Replicated,
}

impl fmt::Display for Durability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The replica group of an epoch. It changes only by a seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    pub owner: NodeIdentity,
    pub standby: Option<NodeIdentity>,
    /// Present only if `standby` is.
    pub witness: Option<NodeIdentity>,
    /// Whether the members' disks may hold acknowledged commits that are not in the bucket yet.
    pub is_replicated: bool,
}

impl Ownership {
    /// Returns a group of one.
    pub fn new(owner: NodeIdentity) -> Self {
        Self {
            owner,
            standby: None,
            witness: None,
            is_replicated: false,
        }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &NodeIdentity> + Clone {
        std::iter::once(&self.owner)
            .chain(&self.standby)
            .chain(&self.witness)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub(crate) [u8; 12]);

impl RequestId {
    /// Identifies no request.
    pub const NIL: Self = Self([0; 12]);

    /// Batons hold these, so they come from a hash that the operating system has keyed.
    pub fn generate() -> Self {
        let hasher = RandomState::new();
        let words = [0u8, 1].map(|input| hasher.hash_one(input).to_le_bytes());
        Self(std::array::from_fn(|index| words.as_flattened()[index]))
    }
}

/// Proof that a request's writes are in the commit that carries it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdempotencyRecord {
    pub request_id: RequestId,
    /// `None` when the response was too large to record. With a key, it has a header; see `KeyOutcome`.
    pub response: Option<Bytes>,
}

/// A group of transactions, which may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub timestamp_ms: u64,
    /// How many slots of this epoch held durable commits when this record was sent. It tells a
    /// lost record from the gap that an owner leaves when it fails with several in flight.
    pub durable_slot_count: u64,
    /// How many entries, the units that the owner announces to its group, this record merges.
    pub entry_count: u64,
    pub layer: Option<LayerImage>,
    pub idempotency_records: Vec<IdempotencyRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Successor {
    Owned(Box<Ownership>),
    /// Written by an owner that has given up its leases.
    Released,
    /// Written by an owner that has given up its leases. The log ends here.
    Deleted,
    /// Like `Released`, and transaction `txid` restores an earlier state. Its layers are in the manifest.
    Restored {
        txid: Txid,
    },
}

/// Ends an epoch. The log continues at slot 0 of the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Random; identifies the next epoch among all copies of this log.
    pub nonce: u64,
    pub successor: Successor,
    /// Applied before the epoch ends: a tail that its owner did not ship, or the successor's first commit.
    pub commits: Vec<Commit>,
    /// `Some` changes the tenant's level.
    pub durability: Option<Durability>,
}

impl Seal {
    /// Returns a seal with a random nonce and no commits.
    pub fn new(successor: Successor) -> Self {
        Self {
            nonce: fastrand::u64(..),
            successor,
            commits: Vec::new(),
            durability: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    Commit(Commit),
    Seal(Seal),
    /// Consecutive commits that a replicated epoch ships together. Each is a restore point.
    Batch(Vec<Commit>),
}

impl LogRecord {
    /// Returns how many slots the owner knew to be durable when it sent this record, unless it is a seal.
    pub fn get_durable_slot_count(&self) -> Option<u64> {
        match self {
            Self::Seal(_) => None,
            _ => Some(self.get_commits().last()?.durable_slot_count),
        }
    }

    pub fn get_commits(&self) -> &[Commit] {
        match self {
            Self::Commit(commit) => std::slice::from_ref(commit),
            Self::Seal(seal) => &seal.commits,
            Self::Batch(commits) => commits,
        }
    }
}

impl Envelope for LogRecord {
    const NAME: &'static str = "log record";
    const MAGIC: [u8; 4] = *b"PFLR";
    const VERSION: u8 = 2;

    fn upgrade_body(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        version1::upgrade_body::<version1::LogRecord, Self>(version, body)
    }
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
    /// Shared, since each request takes several routes from it.
    pub ownership: Option<Arc<Ownership>>,
    /// Earlier owners that may still hold a read lease. No commit is submitted before they are settled.
    pub unfenced_groups: Vec<(Epoch, Ownership)>,
    pub history: VecDeque<EpochEnd>,
    /// Holds the request of every commit after `idempotency_floor_txid`.
    pub idempotency_records: VecDeque<(RequestId, Txid)>,
    pub idempotency_floor_txid: Txid,
    /// The sum of `entry_count` over this epoch's records.
    pub entry_count: u64,
    pub durability: Durability,
    /// The last transaction that restored an earlier state. No state before it is an ancestor.
    pub restored_txid: Txid,
}

/// Returns the last txid of `commit`, or an error unless it follows `txid`.
fn get_txid_after(txid: Txid, commit: &Commit) -> Result<Txid, FormatError> {
    let Some(LayerImage { descriptor, .. }) = &commit.layer else {
        return Ok(txid);
    };
    let (first_txid, last_txid) = (descriptor.first_txid, descriptor.id.last_txid);
    if first_txid.checked_sub(1) != Some(txid) || last_txid < first_txid {
        let reason = format!("txids {first_txid}..={last_txid} do not follow txid {txid}");
        return Err(FormatError::malformed(LogRecord::NAME, reason));
    }
    Ok(last_txid)
}

impl LogState {
    /// Applies the record at `self.position`. An error leaves the state unchanged.
    pub fn apply(&mut self, record: &LogRecord) -> Result<(), FormatError> {
        let commits = record.get_commits();
        commits.iter().try_fold(self.txid, get_txid_after)?;
        commits
            .iter()
            .try_for_each(|commit| self.apply_transactions(commit))?;
        match record {
            LogRecord::Commit(_) | LogRecord::Batch(_) => {
                let entry_counts = commits.iter().map(|commit| commit.entry_count);
                self.entry_count = entry_counts.fold(self.entry_count, u64::saturating_add);
                self.unfenced_groups.clear();
                self.position = self.position.add_slots(1);
            }
            LogRecord::Seal(seal) => self.apply_seal(seal),
        }
        Ok(())
    }

    /// Applies the transactions of one of a record's commits, and leaves `position` unchanged.
    pub fn apply_transactions(&mut self, commit: &Commit) -> Result<(), FormatError> {
        self.txid = get_txid_after(self.txid, commit)?;
        if commit.layer.is_some() {
            self.timestamp_ms = self.timestamp_ms.max(commit.timestamp_ms);
        }
        self.idempotency_records.extend(
            commit
                .idempotency_records
                .iter()
                .map(|idempotency_record| (idempotency_record.request_id, self.txid)),
        );
        let excess_count = self
            .idempotency_records
            .len()
            .saturating_sub(MAX_IDEMPOTENCY_RECORD_COUNT);
        if let Some((_, txid)) = self.idempotency_records.drain(..excess_count).next_back() {
            self.idempotency_floor_txid = txid;
        }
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
                self.unfenced_groups.extend(
                    previous.map(|previous| (self.position.epoch, Arc::unwrap_or_clone(previous))),
                );
                self.ownership = Some(Ownership::clone(ownership).into());
            }
            Successor::Released => {}
            Successor::Deleted => self.is_deleted = true,
            Successor::Restored { txid } if *txid == self.txid.next() => {
                (self.txid, self.restored_txid) = (*txid, *txid);
            }
            Successor::Restored { .. } => {}
        }
        self.position = self.position.get_next_epoch();
        self.entry_count = 0;
        self.durability = seal.durability.unwrap_or(self.durability);
        self.epoch_nonce = seal.nonce;
    }

    /// Returns whether `record`, at `self.position`, commits a restore in place.
    pub fn is_restored_by(&self, record: &LogRecord) -> bool {
        let LogRecord::Seal(seal) = record else {
            return false;
        };
        let last_txid = seal.commits.iter().try_fold(self.txid, get_txid_after);
        last_txid.is_ok_and(|last| seal.successor == Successor::Restored { txid: last.next() })
    }

    /// Returns whether acknowledged commits may exist that are not in the bucket.
    pub fn may_have_unshipped_tail(&self) -> bool {
        (self.ownership.as_ref()).is_some_and(|ownership| ownership.is_replicated)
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
        mark.txid >= self.restored_txid
            && ends
                .map(|end| end.mark)
                .chain([self.get_mark()])
                .any(|end| end.epoch_nonce == mark.epoch_nonce && mark.txid <= end.txid)
    }
}
