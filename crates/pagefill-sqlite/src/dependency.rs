//! Computes the newest txid on which the results of a request depend.
//!
//! Invariant: every page that SQLite uses was either read through the VFS since the request or its
//! open transaction began, or is in a page cache whose newest page is already accounted for. The VFS
//! cannot see cache hits, so it empties any other cache when a transaction begins.

use pagefill_format::{PageNumber, Txid};
use pagefill_volume::Snapshot;

#[derive(Default)]
pub(crate) struct Dependency {
    /// The newest version of any page that the request, or the transaction it continues, has used.
    txid: Txid,
    /// The version of page 1 against which SQLite last checked its parsed schema. A statement can
    /// fail to compile, or be explained, without reading any page.
    schema_txid: Txid,
    /// The state whose pages SQLite's cache holds, and the newest version among them.
    cache_snapshot_txid: Txid,
    cache_txid: Txid,
    allocation_txid: Txid,
    /// The commit that has made the snapshot stale, while a write is failing for that reason.
    pub conflict_txid: Txid,
}

impl Dependency {
    pub fn start_request(&mut self, has_snapshot: bool) {
        self.conflict_txid = Txid::ZERO;
        if !has_snapshot {
            self.txid = self.schema_txid;
        }
    }

    /// Returns whether SQLite may keep its page cache for a transaction on `snapshot`.
    /// `durable_txid` may be later than the snapshot's, which counts only the bucket.
    pub fn start_transaction(&mut self, snapshot: &Snapshot, durable_txid: Txid) -> bool {
        // A dependency on a durable commit delays nobody.
        let keeps_cache = snapshot.txid == self.cache_snapshot_txid
            && self.cache_txid <= self.txid.max(snapshot.durable_txid).max(durable_txid);
        if !keeps_cache {
            self.cache_txid = Txid::ZERO;
        }
        self.txid = self.txid.max(self.cache_txid);
        self.cache_snapshot_txid = snapshot.txid;
        self.allocation_txid = snapshot.allocation_txid;
        keeps_cache
    }

    pub fn record_read(&mut self, page_number: PageNumber, txid: Txid) {
        self.txid = self.txid.max(txid);
        self.cache_txid = self.cache_txid.max(txid);
        if page_number == 1 {
            self.schema_txid = txid;
        }
    }

    /// `snapshot` began after the connection's own commit of `txid`.
    pub fn record_commit(&mut self, txid: Txid, snapshot: &Snapshot) {
        (self.txid, self.cache_snapshot_txid, self.cache_txid) = (txid, txid, txid);
        self.schema_txid = snapshot.header_txid;
    }

    /// Returns the txid of the latest snapshot, on which the request then depends.
    pub fn reveal_snapshot_txid(&mut self) -> Txid {
        self.txid = self.txid.max(self.cache_snapshot_txid);
        self.cache_snapshot_txid
    }

    /// `depends_on_allocation` adds the database size and the freelist.
    pub fn finish_request(&mut self, depends_on_allocation: bool) -> Txid {
        if depends_on_allocation {
            self.txid = self.txid.max(self.allocation_txid);
        }
        self.txid.max(self.conflict_txid)
    }
}
