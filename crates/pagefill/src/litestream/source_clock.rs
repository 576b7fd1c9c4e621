//! Reads the clock of a source's machine through its replica.
//!
//! An LTX header has the source's time, and the replica stores the file after that time.

use std::cmp::Reverse;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use futures::future::join_all;

use super::fence::get_unix_time_ms;
use super::replica::{FileDeleted, Replica};

const MAX_SAMPLE_COUNT: usize = 32;

/// Returns the source's Unix time at `instant`, or 0 if the replica has no files. It is too low by
/// the shortest upload delay of the sampled files, and a bucket's times have a resolution of 1 s.
pub async fn estimate_source_time_ms(replica: &Replica, instant: Instant) -> Result<u64> {
    let mut files = replica.list_files(None).await?;
    let now_ms = match replica {
        Replica::Directory(_) => get_unix_time_ms(),
        Replica::Bucket { store, .. } => store.get_unix_time_ms(),
    };
    let replica_time_ms = now_ms.saturating_sub(instant.elapsed().as_millis() as u64);
    files.sort_by_key(|file| Reverse(file.stored_at));
    // After an outage, all of the newest files are late.
    let step = files.len().div_ceil(MAX_SAMPLE_COUNT).max(1);
    let estimates = files.iter().step_by(step).map(async |file| {
        let timestamp_ms = replica.read_header(file).await?.timestamp_ms;
        let stored_at = file.stored_at.duration_since(SystemTime::UNIX_EPOCH)?;
        anyhow::Ok(
            (timestamp_ms.saturating_add(replica_time_ms))
                .saturating_sub(stored_at.as_millis() as u64),
        )
    });
    let mut source_time_ms = 0;
    for estimate in join_all(estimates).await {
        match estimate {
            Err(error) if error.is::<FileDeleted>() => {}
            estimate => source_time_ms = source_time_ms.max(estimate?),
        }
    }
    Ok(source_time_ms)
}
