//! Reads the clock of a source's machine through its replica.
//!
//! An LTX header has the source's time, and the replica stores the file after that time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::BufReader;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pagefill_storage::run_blocking;

use super::fence::get_unix_time_ms;
use super::ltx::Decoder;
use super::replica::{FileDeleted, FileEntry, Replica};

const MAX_SAMPLE_COUNT: usize = 32;
const MAX_VERIFIED_FILE_BYTES: u64 = 1 << 20;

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

/// Only the checksum of the whole file covers its header. For a large file, two reads of the header must agree.
async fn read_timestamp(replica: &Replica, entry: &FileEntry) -> Result<u64> {
    if entry.size > MAX_VERIFIED_FILE_BYTES {
        let (header, confirmation) =
            tokio::try_join!(replica.read_header(entry), replica.read_header(entry))?;
        ensure!(header == confirmation, "two reads of its header differ");
        return Ok(header.timestamp_ms);
    }
    let file = replica.open_file(entry, entry.size).await?;
    run_blocking(move || {
        let mut decoder = Decoder::new(BufReader::new(file))?;
        let mut page = vec![0; decoder.header.page_size.get()];
        while decoder.read_page(&mut page)?.is_some() {}
        Ok(decoder.header.timestamp_ms)
    })
    .await
}

/// Estimates the source's time at `instant`. Fails if a sampled file is unreadable, since omitting it
/// could lower the estimate, and the follower would then accept an undone cutover.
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
        let timestamp_ms = read_timestamp(replica, file).await?;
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
    // After an outage, all of the newest files are late.
    let step = files.len().div_ceil(MAX_SAMPLE_COUNT).max(1);
    let indexes: BTreeSet<_> = (0..files.len()).step_by(step).chain(last_index).collect();
    let estimates = join_all(indexes.iter().map(read_estimate)).await;
    let (mut max_time_ms, mut last_time_ms) = (0, None);
    for (index, estimate) in std::iter::zip(indexes, estimates) {
        let time_ms = match estimate {
            Err(error) if error.is::<FileDeleted>() => continue,
            estimate => estimate.with_context(|| {
                format!("cannot read the source's clock from {}", files[index].name)
            })?,
        };
        max_time_ms = time_ms.max(max_time_ms);
        if Some(index) == last_index {
            last_time_ms = Some(time_ms);
        }
    }
    Ok(SourceTime {
        max_time_ms,
        disagreement_ms: last_time_ms.map_or(0, |time_ms| max_time_ms - time_ms),
    })
}
