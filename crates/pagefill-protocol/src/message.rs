//! What the members of a group, and a candidate to succeed them, send to each other.

use std::time::Duration;

use pagefill_format::{Epoch, Txid};
use serde::{Deserialize, Serialize};

/// The incarnation of a server process. A restarted process is a member of none of its old groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u64);

/// Transactions that an owner commits together. An epoch's entries are indexed from 0.
///
/// In an epoch that is not replicated, the entry with index `i` is the record in slot `i`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry<P> {
    /// The tenant's txid after this entry.
    pub txid: Txid,
    /// The memory that its pages and responses occupy.
    pub byte_count: u64,
    /// Whether `payload` holds the pages, rather than naming a layer in the bucket.
    pub is_resident: bool,
    pub payload: P,
}

/// The end of an epoch's entries, as one member knows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tail<P> {
    pub first_index: u64,
    pub entries: Vec<Entry<P>>,
    /// This many entries are in the bucket, contiguous and before any seal.
    pub stored_count: u64,
    pub durable_txid: Txid,
}

impl<P> Tail<P> {
    /// Returns the index after the last entry.
    pub fn get_end_index(&self) -> u64 {
        self.first_index.saturating_add(self.entries.len() as u64)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request<P> {
    /// From the owner: announces entries, and asks for a read lease.
    Append {
        epoch: Epoch,
        is_replicated: bool,
        tail: Tail<P>,
    },
    /// From one peer to the other: asks for the end of the log, to answer a read.
    Query { epoch: Epoch, first_index: u64 },
    /// From a candidate: asks for a promise to take no more part in `epoch`.
    Fence { epoch: Epoch, first_index: u64 },
}

/// The read lease in a peer's answer. The first two variants have the encoding of a `bool`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Grant {
    None,
    /// Made under a majority lease. It counts together with one other member's.
    Majority,
    /// Made under a bucket lease alone. It counts only if every member has voted.
    Unanimous,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply<P> {
    Appended {
        entry_count: u64,
        /// This many entries are on the member's disk or in the bucket.
        persisted_count: u64,
        grant: Grant,
    },
    /// Answers a `Query`.
    Tail(Tail<P>),
    Promised {
        /// The time left of the member's last grant.
        lease_duration: Duration,
        /// `None` if the member knows that the epoch has ended.
        tail: Option<Tail<P>>,
    },
    /// Answers a `Fence` for a member that has restarted, from its intact write-ahead log.
    RecoveredLog(Tail<P>),
    Refused,
    /// Answers a `Fence` for a member that has restarted without an intact log of the epoch.
    /// Like `RecoveredLog`, it is never sent: the caller derives it from the later process's reply.
    LogMissing,
}

impl<P> Request<P> {
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::Append { epoch, .. } | Self::Query { epoch, .. } | Self::Fence { epoch, .. } => {
                *epoch
            }
        }
    }
}
