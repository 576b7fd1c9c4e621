//! Chooses the files to apply, and checks that they have no gap and are of one lineage.
//!
//! Litestream's files name neither their database nor their predecessor. A replica has two lineages
//! if Litestream began again at TXID 1, or if two databases share it. What identifies a TXID is its
//! timestamp, which compaction preserves.

use std::cmp::Reverse;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::ltx::Header;
use super::replica::{FileEntry, Replica, SNAPSHOT_LEVEL};

/// The listing has no usable chain. A later one may, since a listing is not atomic.
#[derive(Debug, thiserror::Error)]
pub enum ChainError {
    #[error(
        "the replica has no LTX files; it must be the path that Litestream 0.5 writes one database to"
    )]
    NoFiles,
    #[error(
        "the replica has a gap: no file holds TXID {missing_txid:016x}, but it reaches {last_txid:016x}"
    )]
    Gap { missing_txid: u64, last_txid: u64 },
    #[error("the replica's files end at TXID {0:016x}, before the state of its snapshot")]
    BehindSnapshot(u64),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the replica mixes two lineages: {name} was written after TXID {txid:016x} of another; replicate the database to an empty path"
)]
pub struct MixedLineages {
    name: String,
    txid: u64,
}

/// The files that have been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub snapshot: Header,
    pub last: Header,
}

/// Returns the fewest files that lead from `txid` to the end of `files`. Only a chain from 0 has a snapshot.
pub fn plan_chain(files: &[FileEntry], mut txid: u64) -> Result<Vec<FileEntry>, ChainError> {
    let last_txid = (files.iter().map(|file| file.max_txid).max()).ok_or(ChainError::NoFiles)?;
    let mut chain = Vec::new();
    while txid < last_txid {
        let missing_txid = txid + 1;
        let next = (files.iter())
            .filter(|file| (file.min_txid..=file.max_txid).contains(&missing_txid))
            .filter(|file| txid == 0 || file.min_txid > 1)
            .max_by_key(|file| (file.max_txid, Reverse(file.level)))
            .ok_or(ChainError::Gap {
                missing_txid,
                last_txid,
            })?;
        txid = next.max_txid;
        chain.push(next.clone());
    }
    Ok(chain)
}

impl Cursor {
    /// Returns whether `files` reach the cursor, and still include its last TXID or its snapshot.
    pub async fn is_in_replica(&self, replica: &Replica, files: &[FileEntry]) -> Result<bool> {
        if files.iter().all(|file| file.max_txid < self.last.max_txid) {
            return Ok(false);
        }
        for expected in [self.last, self.snapshot] {
            for file in files
                .iter()
                .filter(|file| file.max_txid == expected.max_txid)
            {
                let actual = replica.read_header(file).await?;
                // Litestream writes the files of many databases in one millisecond. Compaction drops the salts.
                let salts = [actual.wal_salts, expected.wal_salts];
                if (actual.timestamp_ms, actual.page_count)
                    == (expected.timestamp_ms, expected.page_count)
                    && (salts[0] == salts[1] || salts.contains(&0))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Fails if `file`, which ends at or before the cursor, was written after it.
    pub async fn check_predecessor(&self, replica: &Replica, file: &FileEntry) -> Result<()> {
        // A snapshot has the time at which it was taken, not that of its TXID.
        if file.level != SNAPSHOT_LEVEL
            && replica.read_header(file).await?.timestamp_ms > self.last.timestamp_ms
        {
            let (name, txid) = (file.name.clone(), self.last.max_txid);
            return Err(MixedLineages { name, txid }.into());
        }
        Ok(())
    }

    /// A snapshot can hold commits beyond its TXID. A file that ends before those takes some pages
    /// back, and the database is inconsistent until a later file arrives.
    pub fn check_consistency(&self) -> Result<(), ChainError> {
        let (last, snapshot) = (self.last, self.snapshot);
        if last.wal_salts == snapshot.wal_salts && last.wal_end_offset < snapshot.wal_end_offset {
            return Err(ChainError::BehindSnapshot(last.max_txid));
        }
        Ok(())
    }
}
