//! Relates the log positions of a copy to those of its source.

use pagefill_format::{
    EpochEnd, LogState, MAX_HISTORY_LENGTH, Manifest, Position, Slot, TenantLifecycle,
};

/// More than the number of epochs through which a source passes between two rounds.
const EPOCH_OFFSET: u64 = 100_000;

/// Returns the copy's floor for a source whose log ends at `end`. It increases with every change of
/// the source, so it also identifies what has been copied.
pub(super) fn compute_floor(source: &Manifest, end: Position) -> Position {
    Position {
        epoch: end.epoch + EPOCH_OFFSET,
        slot: Slot::new(source.revision) + end.slot.get(),
    }
}

/// Returns whether `state` is the floor that `copy` gave to an active tenant.
pub(crate) fn is_copied_floor(state: &LogState) -> bool {
    (state.history.back())
        .is_some_and(|end| end.seal_position.epoch + EPOCH_OFFSET == state.position.epoch)
}

/// Returns whether `manifest` may be a tombstone that `copy` wrote, and is about to replace.
pub(crate) fn may_be_copied_tombstone(manifest: &Manifest) -> bool {
    manifest.lifecycle == TenantLifecycle::Deleted
        && manifest.state.position.epoch >= manifest.state.first_epoch + EPOCH_OFFSET
}

/// Returns where the original's log ended when `copied` was taken. The epochs of the floors of
/// intermediate copies hold no commit, and are replaced in every round.
fn find_original_end(copied: &LogState) -> Option<&EpochEnd> {
    let mut ends = copied.history.iter().rev().peekable();
    while let Some(end) = ends.next() {
        let epoch = end.seal_position.epoch;
        if (ends.peek()).is_none_or(|previous| previous.seal_position.epoch + EPOCH_OFFSET != epoch)
        {
            return Some(end);
        }
    }
    None
}

/// Returns the first position at which a later round may need a record that `copied` does not retain.
pub(super) fn find_copied_end(copied: &Manifest) -> Position {
    match (find_original_end(&copied.state), copied.lifecycle) {
        (None, _) => Position::default(),
        (Some(end), TenantLifecycle::Active) => end.seal_position,
        (Some(end), _) => end.seal_position.get_next_epoch(),
    }
}

/// Returns whether the source's log, which has led to `next`, passed through the state of `copied`.
/// It has not if the source has gone back, or is another bucket's tenant of the same name.
pub(super) fn is_continuation(next: &LogState, copied: &LogState) -> bool {
    let Some(last) = find_original_end(copied) else {
        // No tenant of this name has been copied.
        return true;
    };
    let epoch = last.seal_position.epoch;
    let has_passed = match (next.history.iter()).position(|end| end.seal_position.epoch >= epoch) {
        // So many epochs have begun since that `history` has dropped this one.
        Some(0) if next.history[0].seal_position.epoch > epoch => {
            next.history.len() >= MAX_HISTORY_LENGTH
        }
        Some(index) => {
            let EpochEnd {
                seal_position,
                mark,
            } = next.history[index];
            mark.epoch_nonce == last.mark.epoch_nonce
                && mark.txid >= last.mark.txid
                && seal_position >= last.seal_position
        }
        None => false,
    };
    has_passed && next.position >= copied.position
}

/// Returns the position of the record after the one at `position`, if `state` tells.
pub(super) fn find_next_position(state: &LogState, position: Position) -> Option<Position> {
    let ends = &state.history;
    let index = ends.binary_search_by_key(&position.epoch, |end| end.seal_position.epoch);
    Some(match ends[index.ok()?].seal_position == position {
        true => position.get_next_epoch(),
        false => position.add_slots(1),
    })
}

/// Returns the position of the record before `position`, if `state` tells.
pub(super) fn find_previous_position(state: &LogState, position: Position) -> Option<Position> {
    match position.slot.checked_sub(1) {
        Some(slot) => Some(Position { slot, ..position }),
        None => (state.history.iter().map(|end| end.seal_position))
            .find(|seal| seal.get_next_epoch() == position),
    }
}
