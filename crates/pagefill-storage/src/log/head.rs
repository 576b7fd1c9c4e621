//! What a reader of the log knows, as state without I/O.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use pagefill_format::{LogState, Manifest, Position, Receipt, RequestId, Txid};

use super::lost_records::Proofs;
use crate::{COLLECTION_GRACE, LayerStack, LeaseStart};

const MAX_RESPONSE_BYTES: usize = 256 << 10;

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
    responses: VecDeque<(RequestId, Bytes)>,
    response_bytes: usize,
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
            responses: VecDeque::new(),
            response_bytes: 0,
        }
    }

    /// Finds out whether a request that was first sent after `min_txid` is in the log.
    pub fn find_receipt(&self, request_id: RequestId, min_txid: Txid) -> ReceiptLookup {
        if self.state.receipts.iter().any(|(id, _)| *id == request_id) {
            let response = self.responses.iter().find(|(id, _)| *id == request_id);
            ReceiptLookup::Applied(response.map(|(_, response)| response.clone()))
        } else if self.state.receipt_floor_txid <= min_txid {
            ReceiptLookup::NotApplied
        } else {
            ReceiptLookup::Unknown
        }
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

    pub(super) fn keep_responses(&mut self, receipts: Vec<Receipt>) {
        for Receipt {
            request_id,
            response,
        } in receipts
        {
            self.response_bytes += response.as_ref().map_or(0, Bytes::len);
            self.responses
                .extend(response.map(|response| (request_id, response)));
        }
        while self.response_bytes > MAX_RESPONSE_BYTES {
            self.response_bytes -= self
                .responses
                .pop_front()
                .map_or(0, |(_, response)| response.len());
        }
    }
}
