//! What a reader of the log knows, as state without I/O.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_format::{KeyHistory, LogState, Manifest, Position, RequestId, Txid};

use super::{lost_records::Proofs, recent_requests::RecentRequests};
use crate::{COLLECTION_GRACE, LayerStack, LeaseStart};

/// The newest known durable state.
pub struct LogHead {
    pub state: LogState,
    pub stack: Arc<LayerStack>,
    /// Without its trailers.
    pub manifest: Arc<Manifest>,
    /// When the latest request that returned the manifest was sent.
    pub(super) manifest_read_at: LeaseStart,
    pub(super) proofs: Proofs,
    /// When `Log::catch_up` last found the end of the log.
    pub(super) end_found_at: Option<LeaseStart>,
    /// Whether the last `Log::catch_up` returned before it had found the end of the log.
    pub(super) has_stopped_early: bool,
    pub(super) recent_requests: RecentRequests,
    pub keys: KeyHistory,
}

pub enum IdempotencyLookup {
    /// Holds the response if it is still known.
    Applied(Option<Bytes>),
    NotApplied,
    /// Idempotency records no longer reach back to the first attempt, or a restore in place may
    /// have undone its commit.
    Unknown,
}

impl LogHead {
    /// Returns the head at the floor of `manifest`.
    pub(super) fn new(
        manifest: Manifest,
        manifest_read_at: LeaseStart,
        stack: LayerStack,
        now_ms: u64,
    ) -> Self {
        let mut keys = KeyHistory::default();
        keys.skip_records(&manifest.state, now_ms);
        Self {
            keys,
            state: manifest.state.clone(),
            stack: stack.into(),
            manifest: manifest.into(),
            manifest_read_at,
            proofs: Proofs::default(),
            end_found_at: None,
            has_stopped_early: false,
            recent_requests: RecentRequests::default(),
        }
    }

    /// Finds out whether a request that was first sent after `min_txid` is in the log.
    pub fn find_idempotency_record(
        &self,
        request_id: RequestId,
        min_txid: Txid,
    ) -> IdempotencyLookup {
        let (state, recent) = (&self.state, &self.recent_requests);
        if state
            .idempotency_records
            .iter()
            .any(|(id, _)| *id == request_id)
            || recent.has_idempotency_record(request_id, min_txid)
        {
            match state.restored_txid > min_txid {
                true => IdempotencyLookup::Unknown,
                false => IdempotencyLookup::Applied(recent.find_response(request_id)),
            }
        } else if state.idempotency_floor_txid <= min_txid
            || recent.is_complete(min_txid, state.position)
        {
            IdempotencyLookup::NotApplied
        } else {
            IdempotencyLookup::Unknown
        }
    }

    /// Frees the idempotency records and responses that no retry needs any more. Applying a record does so too.
    pub fn remove_expired_idempotency_records(&mut self, now_ms: u64) {
        self.recent_requests.remove_expired_idempotency_records();
        (self.keys).remove_expired_keys(self.manifest.state.position, now_ms);
    }

    /// Returns the size of the recorded responses that stay in memory until the tail is compacted.
    pub fn count_tail_response_bytes(&self) -> u64 {
        (self.keys).count_unarchived_bytes(self.manifest.state.position)
    }

    /// Returns the number of records after the manifest's floor.
    pub fn count_tail_records(&self) -> u64 {
        let floor = self.manifest.state.position;
        let sealed = self
            .state
            .history
            .iter()
            .rev()
            .take_while(|end| end.seal_position >= floor);
        sealed
            .map(|end| end.seal_position.add_slots(1).slot.get())
            .fold(self.state.position.slot.get(), u64::saturating_add)
            .saturating_sub(floor.slot.get())
    }

    pub(super) fn can_trust_slot(&self, position: Position) -> bool {
        self.manifest.state.position <= position
            && self.manifest_read_at.get_age() < COLLECTION_GRACE
    }

    pub(super) fn is_commit_proven(&self, position: Position) -> bool {
        self.proofs.position.epoch == position.epoch && self.proofs.position.slot > position.slot
    }
}
