//! Computes which of a tenant's objects a manifest keeps.

use std::{collections::BTreeSet, ops::Range};

use pagefill_format::{
    Epoch, LayerId, LayerKind, LogState, Manifest, Position, Slot, TenantLifecycle, Timeline, Txid,
};
use pagefill_store::StoreError;

use crate::{StorageError, TenantBucket};

pub(crate) const END_OF_LOG: Position = Position {
    epoch: Epoch::MAX,
    slot: Slot::ZERO,
};

/// Consecutive log records that are retained.
struct LogSpan {
    positions: Range<Position>,
    /// The first epoch in which one of its commits can have been uploaded. An upload can outlive
    /// any number of its owner's epochs.
    first_epoch: Epoch,
    /// The last transaction before it.
    previous_txid: Txid,
}

pub(crate) struct Reachability {
    layer_ids: BTreeSet<LayerId>,
    /// In order, and disjoint.
    spans: Vec<LogSpan>,
    /// No record at or after this position is ever collected.
    floor: Position,
}

/// Returns the first epoch of the tenant to which `epoch` belongs, or else an earlier one.
///
/// The epoch after a deletion has no seal, so each tenant of a name is one run of epochs in `history`.
fn find_first_epoch(state: &LogState, epoch: Epoch) -> Epoch {
    if epoch >= state.first_epoch {
        return state.first_epoch;
    }
    let sealed_epochs = state.history.iter().map(|end| end.seal_position.epoch);
    let mut first_epoch = epoch;
    for previous in sealed_epochs.rev().filter(|previous| *previous < epoch) {
        if previous.next() != first_epoch {
            return first_epoch;
        }
        first_epoch = previous;
    }
    // `history` may have dropped earlier epochs of the run.
    Epoch::ZERO
}

fn list_spans(timeline: &Timeline, state: &LogState) -> impl Iterator<Item = LogSpan> {
    (timeline.restore_points.iter().enumerate())
        .filter(|(index, point)| *index == 0 || point.discontinuity.is_some())
        .map(move |(index, point)| LogSpan {
            positions: point.position..timeline.find_replay_end(index),
            first_epoch: find_first_epoch(state, point.position.epoch),
            previous_txid: point.txid,
        })
}

impl Reachability {
    pub fn new(manifest: &Manifest) -> Self {
        let mut spans: Vec<_> = (manifest.deleted_tenants.iter())
            .flat_map(|deleted| list_spans(&deleted.timeline, &manifest.state))
            .collect();
        if manifest.lifecycle == TenantLifecycle::Active {
            let timeline = Timeline {
                end: END_OF_LOG,
                ..manifest.get_timeline(&manifest.state)
            };
            spans.extend(list_spans(&timeline, &manifest.state));
        }
        spans.sort_by_key(|span| span.positions.start);
        let pinned_ids = manifest.pins.iter().flat_map(|pin| &pin.layer_ids);
        let retained_ids = manifest.iter_retained_layers().map(|layer| &layer.id);
        Self {
            layer_ids: retained_ids.chain(pinned_ids).copied().collect(),
            spans,
            floor: manifest.state.position,
        }
    }

    /// Returns whether the manifest lists the layer, or a retained or future log record may.
    pub fn keeps_layer(&self, id: LayerId) -> bool {
        let may_be_in_span = |span: &LogSpan| {
            (span.first_epoch..=span.positions.end.epoch).contains(&id.epoch)
                && id.last_txid > span.previous_txid
        };
        self.layer_ids.contains(&id)
            || (id.kind == LayerKind::Commit && self.spans.iter().any(may_be_in_span))
    }

    /// Fails if one of the layers has been released, and so may be deleted at any time.
    pub fn check_layers(
        &self,
        bucket: &TenantBucket,
        mut ids: impl Iterator<Item = LayerId>,
    ) -> Result<(), StorageError> {
        ids.find(|id| !self.keeps_layer(*id)).map_or(Ok(()), |id| {
            let key = bucket.format_segment_key(id, 0);
            Err(StoreError::NotFound { key }.into())
        })
    }

    /// Returns the ranges of the log before the floor that restore points need.
    pub fn list_retained_ranges(&self) -> Vec<Range<Position>> {
        (self.spans.iter())
            .map(|span| span.positions.start..span.positions.end.min(self.floor))
            .filter(|range| !range.is_empty())
            .collect()
    }

    /// Returns the ranges of the log before the floor that nothing needs.
    pub fn list_released_ranges(&self) -> Vec<Range<Position>> {
        let mut start = Position::default();
        let mut ranges = Vec::new();
        let retained = self.list_retained_ranges().into_iter();
        for range in retained.chain([self.floor..END_OF_LOG]) {
            ranges.push(start..range.start);
            start = start.max(range.end);
        }
        ranges.retain(|range| !range.is_empty());
        ranges
    }
}
