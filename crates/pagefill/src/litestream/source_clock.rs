//! Reads the clock of a source's machine through its replica.
//!
//! An LTX header has the source's time, and the replica stores the file after that time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::time::{Instant, SystemTime};

use anyhow::{Error, Result};
use futures::future::join_all;
use pagefill_store::StoreError;

use super::fence::get_unix_time_ms;
use super::replica::{CorruptHeader, FileDeleted, Replica};

const MAX_SAMPLE_COUNT: usize = 32;

/// Estimates of the source's Unix time. A bucket's times have a resolution of 1 s.
#[derive(Default)]
pub struct SourceTime {
    /// The highest estimate, or 0 if the replica has no files. It is too low by the shortest upload
    /// delay of the sampled files, and too high if a clock has been corrected since one of them.
    pub max_time_ms: u64,
    /// How far `max_time_ms` exceeds the estimate from the last file of level 0. That is either the
    /// upload delay of this file or the correction of a clock; the replica looks the same for both.
    pub disagreement_ms: u64,
}

/// Returns whether every read of the file would fail with `error`, as for an archived object.
fn is_unreadable(error: &Error) -> bool {
    error.is::<CorruptHeader>()
        || matches!(error.downcast_ref(), Some(StoreError::Rejected { .. }))
        || error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::PermissionDenied)
}

/// Estimates the source's time at `instant`. Unreadable files are an error only if all sampled ones are.
pub async fn estimate_source_time(replica: &Replica, instant: Instant) -> Result<SourceTime> {
    let mut files = replica.list_files(None).await?;
    let now_ms = match replica {
        Replica::Directory(_) => get_unix_time_ms(),
        Replica::Bucket { store, .. } => store.get_unix_time_ms(),
    };
    let replica_time_ms = now_ms.saturating_sub(instant.elapsed().as_millis() as u64);
    files.sort_by_key(|file| Reverse((file.stored_at, file.max_txid)));
    let read_estimate = async |index: &usize| {
        let file = &files[*index];
        let timestamp_ms = replica.read_header(file).await?.timestamp_ms;
        let stored_at = file.stored_at.duration_since(SystemTime::UNIX_EPOCH)?;
        anyhow::Ok(
            (timestamp_ms.saturating_add(replica_time_ms))
                .saturating_sub(stored_at.as_millis() as u64),
        )
    };
    // A compaction is stored long after the time in its header.
    let last_index = (0..files.len())
        .filter(|index| files[*index].level == 0)
        .max_by_key(|index| files[*index].max_txid);
    let (mut max_time_ms, mut last_time_ms, mut read_error) = (None, None, None);
    let mut candidate_count = Some(files.len());
    // Each further round samples the files that are newer than every unreadable one.
    while let Some(file_count) = candidate_count.take() {
        // After an outage, all of the newest files are late.
        let step = file_count.div_ceil(MAX_SAMPLE_COUNT).max(1);
        let indexes: BTreeSet<_> = (0..file_count).step_by(step).chain(last_index).collect();
        let estimates = join_all(indexes.iter().map(read_estimate)).await;
        for (index, estimate) in std::iter::zip(indexes, estimates) {
            match estimate {
                Ok(time_ms) => {
                    max_time_ms = max_time_ms.max(Some(time_ms));
                    if Some(index) == last_index {
                        last_time_ms = Some(time_ms);
                    }
                }
                Err(error) if error.is::<FileDeleted>() => {}
                Err(error) if is_unreadable(&error) => {
                    if step > 1 && index < file_count {
                        candidate_count.get_or_insert(index);
                    }
                    read_error = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
    }
    let Some(max_time_ms) = max_time_ms else {
        return read_error.map_or(Ok(SourceTime::default()), Err);
    };
    Ok(SourceTime {
        max_time_ms,
        disagreement_ms: last_time_ms.map_or(0, |time_ms| max_time_ms - time_ms),
    })
}
