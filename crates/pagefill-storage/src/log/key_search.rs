//! Reads the log backward for the keys and responses that have left memory, or that the head has skipped.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{LogRecord, LogState, Position, RequestId, Slot};
use pagefill_store::Priority;

use crate::{Log, StorageError};

/// A search reads this many log records at once.
const SEARCH_CONCURRENCY: usize = 32;
/// A search for a response ends after this many.
const MAX_SEARCHED_RECORD_COUNT: usize = 512;

/// Returns the positions of the tenant's records before `end`, newest first.
fn iter_positions_before(state: &LogState, end: Position) -> impl Iterator<Item = Position> {
    let epoch_ends = (state.history.iter().rev())
        .map(|epoch_end| epoch_end.seal_position.add_slots(1))
        .filter(move |epoch_end| epoch_end.epoch < end.epoch);
    let list_positions = |end: Position| {
        let slots = (0..end.slot.get()).rev().map(Slot::new);
        slots.map(move |slot| Position { slot, ..end })
    };
    (std::iter::once(end).chain(epoch_ends))
        .take_while(|end| end.epoch >= state.first_epoch)
        .flat_map(list_positions)
}

fn find_response(record: &LogRecord, request_id: RequestId) -> Option<Option<Bytes>> {
    let mut records = (record.get_commits().iter()).flat_map(|commit| &commit.idempotency_records);
    Some(
        records
            .find(|record| record.request_id == request_id)?
            .response
            .clone(),
    )
}

impl Log {
    /// Adds the timed keys of some earlier records to the head. Returns false if no later call can add more.
    pub async fn search_earlier_keys(&self) -> Result<bool, StorageError> {
        let now_ms = self.bucket.store.get_unix_time_ms();
        let (end, positions): (_, Vec<_>) = {
            let head = &mut *self.lock_head();
            let Some(end) = head.keys.begin_search(now_ms) else {
                return Ok(false);
            };
            let positions = iter_positions_before(&head.state, end);
            (end, positions.take(SEARCH_CONCURRENCY).collect())
        };
        let read_record = async |position| {
            let record = Self::read_record(&self.bucket, position, Priority::Commit).await?;
            Ok::<_, StorageError>(record.map(|record| (position, record)))
        };
        let records = futures::future::try_join_all(positions.into_iter().map(read_record)).await?;
        let head = &mut *self.lock_head();
        // Before the first restore point, collection may have emptied a seal of its commits.
        let first_point = head.manifest.restore_points.first();
        let start = first_point.map_or(head.manifest.state.position, |point| point.position);
        let records: Vec<_> = (records.into_iter())
            .map_while(|record| record.filter(|(position, _)| *position >= start))
            .collect();
        let is_adopted = (head.keys).add_searched_records(end, &records, &head.state);
        Ok(!is_adopted || !records.is_empty())
    }

    /// Returns the response of `request_id` in the record at `position`, or else in one of the newest records.
    pub(super) async fn read_logged_response(
        &self,
        request_id: RequestId,
        position: Option<Position>,
    ) -> Result<Option<Bytes>, StorageError> {
        let positions: Vec<_> = match position {
            Some(position) => vec![position],
            None => {
                let state = &self.lock_head().state;
                let positions = iter_positions_before(state, state.position);
                positions.take(MAX_SEARCHED_RECORD_COUNT).collect()
            }
        };
        let mut records = stream::iter(positions)
            .map(|position| Self::read_record(&self.bucket, position, Priority::Commit))
            .buffered(SEARCH_CONCURRENCY);
        while let Some(Some(record)) = records.try_next().await? {
            if let Some(response) = find_response(&record, request_id) {
                return Ok(response);
            }
        }
        Ok(None)
    }
}
