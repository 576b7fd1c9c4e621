//! Chooses which restore points a manifest keeps.

use pagefill_format::{ClusterSettings, Manifest, RestorePoint};

const MAX_POINT_COUNT: usize = 32;
/// Replaying this many transactions is cheaper than retaining one more set of layers.
const MIN_TXID_DISTANCE: u64 = 256;

/// Keeps the floor as a restore point, before the floor advances.
pub(crate) fn add_restore_point(manifest: &mut Manifest) {
    let floor = manifest.get_floor_point();
    let (floor_txid, points) = (floor.txid, &mut manifest.restore_points);
    if points
        .last()
        .is_none_or(|last| floor_txid >= last.txid + MIN_TXID_DISTANCE)
    {
        points.push(floor);
    }
    // Points thin out with age: the one to go leaves the smallest gap relative to its age.
    let get_relative_gap = |[before, point, after]: &[RestorePoint; 3]| {
        after.txid.distance_from(before.txid) * 1000 / (floor_txid.distance_from(point.txid) + 1)
    };
    if points.len() > MAX_POINT_COUNT
        && let Some((index, _)) = points
            .array_windows()
            .enumerate()
            .min_by_key(|(_, window)| get_relative_gap(window))
    {
        points.remove(index + 1);
    }
}

/// Returns the time at or before which a state that has been replaced is no longer retained.
pub(crate) fn get_expiry_cutoff_ms(settings: &ClusterSettings, now_ms: u64) -> Option<u64> {
    match settings.retention_ms? {
        _ if now_ms < settings.expiry_start_ms => None,
        0 => Some(u64::MAX),
        retention_ms => now_ms.checked_sub(retention_ms),
    }
}

/// Returns how many of the oldest restore points no state after `cutoff_ms` needs.
pub(crate) fn count_expired_points(manifest: &Manifest, cutoff_ms: Option<u64>) -> usize {
    let timestamps = manifest
        .restore_points
        .iter()
        .map(|point| point.timestamp_ms)
        .chain([manifest.state.timestamp_ms]);
    timestamps
        .skip(1)
        .take_while(|next_timestamp_ms| Some(*next_timestamp_ms) <= cutoff_ms)
        .count()
}
