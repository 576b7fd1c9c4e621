//! A layer holds the newest version of every page written in a range of transactions.
//!
//! Commits, compacted change files and snapshots share this one format. A layer is a byte
//! stream, in this order: subtree frames, other frames, interior frames, leaf sketches, page index,
//! boot frames, summary. Its *trailer* is the suffix that readers keep in memory.

use std::fmt;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Divisions, Epoch, FormatError, PageNumber, TenantName, Txid, envelope::Envelope};

/// A layer is stored as objects of this size, the last one shorter.
pub const SEGMENT_BYTES: u64 = 16 << 20;
/// SQLite's limit on the size of a database.
const MAX_PAGE_COUNT: u32 = u32::MAX - 1;
/// An index entry has 44 bits for an offset.
const MAX_LAYER_BYTES: u64 = 1 << 44;
const MAX_TRAILER_BYTES: u64 = 1 << 30;
/// Counters stay far enough below `u64::MAX` that arithmetic on them cannot overflow.
pub(crate) const MAX_COUNTER: u64 = 1 << 53;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LayerKind {
    /// Referenced by a log record.
    Commit,
    /// Referenced by a manifest.
    Merge,
}

/// Names a layer. It holds everything that garbage collection must know about an unreferenced one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayerId {
    pub kind: LayerKind,
    /// The epoch of the writer.
    pub epoch: Epoch,
    pub last_txid: Txid,
    /// Random; seeds the checksums of the layer's frames and index blocks.
    pub nonce: u64,
}

impl LayerId {
    pub fn generate(kind: LayerKind, epoch: Epoch, last_txid: Txid) -> Self {
        Self {
            kind,
            epoch,
            last_txid,
            nonce: fastrand::u64(..),
        }
    }

    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let [kind, epoch, last_txid, nonce] = text.split('-').collect::<Vec<_>>()[..] else {
            return None;
        };
        Some(Self {
            kind: match kind {
                "commit" => LayerKind::Commit,
                "merge" => LayerKind::Merge,
                _ => return None,
            },
            epoch: epoch.parse().ok()?,
            last_txid: last_txid.parse().ok()?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        })
    }
}

impl fmt::Display for LayerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            LayerKind::Commit => "commit",
            LayerKind::Merge => "merge",
        };
        write!(
            formatter,
            "{kind}-{}-{}-{:016x}",
            self.epoch, self.last_txid, self.nonce
        )
    }
}

/// What a manifest or log record says about a layer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerDescriptor {
    pub id: LayerId,
    /// The tenant that stores the segments, when this tenant is a fork of it.
    pub origin: Option<TenantName>,
    pub first_txid: Txid,
    /// The size of the database after the last transaction.
    pub database_page_count: u32,
    /// Zero when the trailer is the whole layer.
    pub trailer_offset: u64,
    pub summary_offset: u64,
    pub length: u64,
}

impl LayerDescriptor {
    pub fn validate(&self) -> Result<(), FormatError> {
        let is_valid = [
            Txid::FIRST,
            self.first_txid,
            self.id.last_txid,
            Txid::new(MAX_COUNTER),
        ]
        .is_sorted()
            && [
                self.trailer_offset,
                self.summary_offset,
                self.length,
                MAX_LAYER_BYTES,
            ]
            .is_sorted()
            && self.length - self.trailer_offset <= MAX_TRAILER_BYTES
            && self.database_page_count <= MAX_PAGE_COUNT;
        let reject = || {
            FormatError::malformed(
                "layer descriptor",
                format!("a field of {self:?} is out of range"),
            )
        };
        is_valid.then_some(()).ok_or_else(reject)
    }
}

/// A layer's descriptor and trailer: all that a reader needs before its first ranged read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerImage {
    pub descriptor: LayerDescriptor,
    pub trailer: Bytes,
}

/// The frames of one lowest interior page and its leaves, and then those of their overflow pages.
/// The upper pages whose first descendant it is come first, unless they are boot pages.
/// Subtrees are contiguous from offset 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtree {
    pub root: PageNumber,
    pub leaf_length: u64,
    pub overflow_length: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LayerSummary {
    pub nonce: u64,
    pub pages: RoaringBitmap,
    /// Interior pages, boot pages, pointer maps, edge leaves and small trees: what a standby keeps regardless of traffic.
    pub skeleton_pages: RoaringBitmap,
    pub subtrees: Vec<Subtree>,
    /// The index ends at `boot_offset`. It is empty when every page is a boot page.
    pub index_offset: u64,
    pub boot_offset: u64,
    pub divisions: Divisions,
    /// The leaf sketches end at `index_offset`.
    pub sketch_length: u64,
}

impl Envelope for LayerSummary {
    const NAME: &'static str = "layer summary";
    const MAGIC: [u8; 4] = *b"PFLS";
    const VERSION: u8 = 3;

    /// Version 2 lacks `sketch_length`, and version 1 also the three lists of `divisions`.
    fn upgrade_body(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        let empty_fields: &[u8] = match version {
            1 => &[0; 4],
            2 => &[0],
            _ => return None,
        };
        Some([body, empty_fields].concat())
    }
}
