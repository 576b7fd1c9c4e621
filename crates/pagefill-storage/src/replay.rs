//! Reads the commits that follow a restore point.

use std::{collections::VecDeque, sync::Arc};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pagefill_format::{
    LayerImage, LogRecord, LogState, MERGE_INTERVAL_MS, Position, envelope::Envelope,
};
use pagefill_store::{Priority, StoreError};

use crate::{
    StorageError, TenantBucket,
    bucket::{report_corruption, retry_corrupt_read},
    history::History,
    task::to_unix_time_ms,
};

const READ_CONCURRENCY: usize = 256;
/// The most by which a correct timestamp can exceed the store's: `Date` and `Last-Modified` have
/// a resolution of one second each.
pub(crate) const MAX_CLOCK_ERROR_MS: u64 = 2000;

/// Returns `timestamp_ms`, or `bound_ms` if that proves it to come from a fast clock.
pub(crate) fn correct_timestamp(timestamp_ms: u64, bound_ms: u64) -> u64 {
    match timestamp_ms > bound_ms.saturating_add(MAX_CLOCK_ERROR_MS) {
        true => bound_ms,
        false => timestamp_ms,
    }
}

/// A group of transactions.
pub(crate) struct ReplayedCommit {
    pub layer: LayerImage,
    /// Never less than that of an earlier commit of the same replay.
    pub timestamp_ms: u64,
    /// If it merges several entries, a time before which none of them was acknowledged.
    pub merge_start_ms: Option<u64>,
}

/// Reads a record that must exist. Its commits are dated no later than the store received it.
pub(crate) async fn read_corrected_record(
    bucket: TenantBucket,
    position: Position,
) -> Result<LogRecord, StorageError> {
    let key = bucket.format_record_key(position);
    retry_corrupt_read(|| async {
        let object = bucket.store.get(&key, Priority::Bulk).await?;
        let object = object.ok_or_else(|| StoreError::NotFound { key: key.clone() })?;
        let mut record = LogRecord::decode(&object.bytes).map_err(report_corruption(&key))?;
        let commits = match &mut record {
            LogRecord::Commit(commit) => std::slice::from_mut(commit),
            LogRecord::Seal(seal) => &mut seal.commits,
            LogRecord::Batch(commits) => commits,
        };
        // The time is 0 if the store sent no `Last-Modified`.
        let modified_ms = to_unix_time_ms(object.modified);
        for commit in commits.iter_mut().filter(|_| modified_ms > 0) {
            commit.timestamp_ms = correct_timestamp(commit.timestamp_ms, modified_ms);
        }
        Ok(record)
    })
    .await
}

pub(crate) struct Replay {
    history: Arc<History>,
    state: LogState,
    end: Position,
    /// The most records that the caller can need, which limits the read-ahead.
    window: usize,
    /// The rest of the current epoch. The mutex only makes the stream `Sync`.
    records: Option<parking_lot::Mutex<BoxStream<'static, Result<LogRecord, StorageError>>>>,
    commits: VecDeque<ReplayedCommit>,
}

impl Replay {
    /// Starts at the restore point with `point_index`. The caller expects to read `commit_count` commits.
    pub fn new(history: Arc<History>, point_index: usize, commit_count: u64) -> Self {
        let point = &history.timeline.restore_points[point_index];
        Self {
            state: LogState {
                position: point.position,
                txid: point.txid,
                ..LogState::default()
            },
            end: history.timeline.find_replay_end(point_index),
            window: commit_count.saturating_add(4).min(READ_CONCURRENCY as u64) as usize,
            history,
            records: None,
            commits: VecDeque::new(),
        }
    }

    /// Like `new`, and ends at the next restore point.
    pub fn until_next_point(history: Arc<History>, point_index: usize) -> Self {
        let next_point = history.timeline.restore_points.get(point_index + 1);
        let end = next_point.map_or(history.timeline.end, |point| point.position);
        let mut replay = Self::new(history, point_index, u64::MAX);
        replay.end = replay.end.min(end);
        replay
    }

    async fn read_record(&mut self) -> Result<LogRecord, StorageError> {
        let (start, end, history) = (self.state.position, self.end, &self.history);
        let records = self.records.get_or_insert_with(|| {
            let seal_position = (history.epoch_ends.iter().map(|end| end.seal_position))
                .find(|position| position.epoch == start.epoch && *position >= start);
            let end = seal_position.map_or(end, |position| end.min(position.add_slots(1)));
            let positions = (0..).map(move |index| start.add_slots(index));
            let bucket = history.bucket.clone();
            stream::iter(positions.take_while(move |position| *position < end))
                .map(move |position| read_corrected_record(bucket.clone(), position))
                .buffered(self.window)
                .boxed()
                .into()
        });
        match records.get_mut().try_next().await? {
            Some(LogRecord::Seal(_)) if history.is_stale_seal(start) => None,
            record => record,
        }
        .ok_or_else(|| {
            let key = history.bucket.format_record_key(start);
            StoreError::NotFound { key }.into()
        })
    }

    /// Returns `None` at the end of the log, or at the next discontinuity.
    pub async fn read_commit(&mut self) -> Result<Option<ReplayedCommit>, StorageError> {
        self.fill_buffer().await.map(|()| self.commits.pop_front())
    }

    /// Returns once `read_commit` would not wait.
    pub async fn fill_buffer(&mut self) -> Result<(), StorageError> {
        while self.commits.is_empty() && self.state.position < self.end {
            let record = self.read_record().await?;
            for commit in record.get_commits() {
                self.state.apply_transactions(commit)?;
                let timestamp_ms = self.state.timestamp_ms;
                (self.commits).extend(commit.layer.clone().map(|layer| {
                    ReplayedCommit {
                        layer,
                        timestamp_ms,
                        merge_start_ms: (commit.entry_count > 1)
                            .then_some(timestamp_ms - timestamp_ms % MERGE_INTERVAL_MS),
                    }
                }));
            }
            self.state.position = match record {
                LogRecord::Commit(_) | LogRecord::Batch(_) => self.state.position.add_slots(1),
                LogRecord::Seal(_) => {
                    self.records = None;
                    self.state.position.get_next_epoch()
                }
            };
        }
        Ok(())
    }
}
