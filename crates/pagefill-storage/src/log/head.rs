//! What a reader of the log knows, as state without I/O.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_format::{LogState, Manifest, Position, RequestId, Txid};

use super::{lost_records::Proofs, recent_receipts::RecentReceipts};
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
    pub(super) recent_receipts: RecentReceipts,
}

pub enum ReceiptLookup {
    /// Holds the response if it is still known.
    Applied(Option<Bytes>),
    NotApplied,
    /// Receipts no longer reach back to the first attempt.
    Unknown,
}

impl LogHead {
    /// Returns the head at the floor of `manifest`.
    pub(super) fn new(manifest: Manifest, manifest_read_at: LeaseStart, stack: LayerStack) -> Self {
        Self {
            state: manifest.state.clone(),
            stack: stack.into(),
            manifest: manifest.into(),
            manifest_read_at,
            proofs: Proofs::default(),
            end_found_at: None,
            has_stopped_early: false,
            recent_receipts: RecentReceipts::default(),
        }
    }

    /// Finds out whether a request that was first sent after `min_txid` is in the log.
    pub fn find_receipt(&self, request_id: RequestId, min_txid: Txid) -> ReceiptLookup {
        let (state, recent) = (&self.state, &self.recent_receipts);
        if state.receipts.iter().any(|(id, _)| *id == request_id)
            || recent.has_receipt(request_id, min_txid)
        {
            ReceiptLookup::Applied(recent.find_response(request_id))
        } else if state.receipt_floor_txid <= min_txid
            || recent.is_complete(min_txid, state.position)
        {
            ReceiptLookup::NotApplied
        } else {
            ReceiptLookup::Unknown
        }
    }

    /// Frees the receipts and responses that no retry needs any more. Applying a record does so too.
    pub fn remove_expired_receipts(&mut self) {
        self.recent_receipts.remove_expired_receipts();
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
