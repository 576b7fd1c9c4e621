//! The idempotency records of the last seconds, for retries. A busy tenant's `LogState` holds only a fraction
//! of a second of them, and no response.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use pagefill_format::{LogRecord, Position, RequestId, Txid};
use tokio::time::Instant;

/// Longer than a failover takes.
const RETENTION: Duration = Duration::from_secs(10);
const MAX_IDEMPOTENCY_RECORD_COUNT: usize = 1 << 18;
const MAX_RESPONSE_BYTES: usize = 32 << 20;
/// This much of the newest responses outlasts `RETENTION`.
const MIN_RESPONSE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct RecentRequests {
    /// Each has the last txid of its record, and the time at which that was applied.
    idempotency_records: VecDeque<(RequestId, Txid, Instant)>,
    /// `idempotency_records` has every commit after `floor_txid` and before `end`.
    floor_txid: Txid,
    end: Option<Position>,
    responses: VecDeque<(RequestId, Bytes, Instant)>,
    response_bytes: usize,
}

impl RecentRequests {
    /// Adds `record`, which has moved the log from the position and txid `start` to `end`.
    pub fn add_record(
        &mut self,
        record: &LogRecord,
        start: (Position, Txid),
        end: (Position, Txid),
    ) {
        // The head skips records when it adopts a manifest.
        if self.end.replace(end.0) != Some(start.0) {
            self.floor_txid = start.1;
        }
        let now = Instant::now();
        let records = (record.get_commits().iter()).flat_map(|commit| &commit.idempotency_records);
        for idempotency_record in records.filter(|record| !record.has_key()) {
            self.idempotency_records
                .push_back((idempotency_record.request_id, end.1, now));
            if let Some(response) = idempotency_record.response.clone() {
                self.response_bytes += response.len();
                self.responses
                    .push_back((idempotency_record.request_id, response, now));
            }
        }
    }

    pub fn remove_expired_idempotency_records(&mut self) {
        let now = Instant::now();
        while let Some(&(_, txid, applied_at)) = self.idempotency_records.front()
            && (self.idempotency_records.len() > MAX_IDEMPOTENCY_RECORD_COUNT
                || applied_at + RETENTION < now)
        {
            self.floor_txid = self.floor_txid.max(txid);
            self.idempotency_records.pop_front();
        }
        while let Some((_, response, applied_at)) = self.responses.front()
            && self.response_bytes > MIN_RESPONSE_BYTES
            && (self.response_bytes > MAX_RESPONSE_BYTES || *applied_at + RETENTION < now)
        {
            self.response_bytes -= response.len();
            self.responses.pop_front();
        }
        self.idempotency_records
            .shrink_to(4 * self.idempotency_records.len());
        self.responses.shrink_to(4 * self.responses.len());
    }

    /// Returns whether a commit after `min_txid` is known to have the idempotency record of `request_id`.
    pub fn has_idempotency_record(&self, request_id: RequestId, min_txid: Txid) -> bool {
        let newest_first = self.idempotency_records.iter().rev();
        (newest_first.take_while(|(_, txid, _)| *txid > min_txid)).any(|(id, ..)| *id == request_id)
    }

    /// Returns whether every commit after `min_txid` and before `position` is known.
    pub fn is_complete(&self, min_txid: Txid, position: Position) -> bool {
        self.floor_txid <= min_txid && self.end == Some(position)
    }

    pub fn find_response(&self, request_id: RequestId) -> Option<Bytes> {
        let response = self.responses.iter().rfind(|(id, ..)| *id == request_id);
        response.map(|(_, response, _)| response.clone())
    }
}
