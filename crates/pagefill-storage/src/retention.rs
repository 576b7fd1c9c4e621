//! Chooses which restore points and deleted tenants a manifest keeps.

use pagefill_format::{ClusterSettings, Manifest, RestorePoint};
use pagefill_store::{Priority, Store};

use crate::{
    StorageError, clock_leads::read_max_clock_lead_ms, read_cluster_settings,
    replay::correct_timestamp,
};

const MAX_POINT_COUNT: usize = 32;
/// Replaying this many transactions is cheaper than retaining one more set of layers.
const MIN_TXID_DISTANCE: u64 = 256;
/// The same for stored bytes, which a fork or a restore in place would copy.
const MIN_BYTE_DISTANCE: u64 = 2 << 20;
/// A point expires with the one after it, so this bounds how long an expired state stays.
const MIN_TIME_DISTANCE_MS: u64 = 3600 * 1000;

/// Keeps the floor as a restore point, before it advances to a state of `next_timestamp_ms`.
pub(crate) fn add_restore_point(manifest: &mut Manifest, next_timestamp_ms: u64) {
    let floor = manifest.get_floor_point();
    let (floor_txid, points) = (floor.txid, &mut manifest.restore_points);
    let is_distant = |last: &RestorePoint| {
        let newer_layers = floor
            .layers
            .iter()
            .filter(|layer| layer.id.last_txid > last.txid);
        floor_txid >= last.txid + MIN_TXID_DISTANCE
            || (floor_txid > last.txid
                && next_timestamp_ms.saturating_sub(last.timestamp_ms) >= MIN_TIME_DISTANCE_MS)
            || newer_layers.map(|layer| layer.length).sum::<u64>() >= MIN_BYTE_DISTANCE
    };
    if points.last().is_none_or(is_distant) {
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
            .filter(|(_, [_, point, _])| point.discontinuity.is_none())
            .min_by_key(|(_, window)| get_relative_gap(window))
    {
        points.remove(index + 1);
    }
}

/// The cluster's retention, applied to one moment. Nothing expires unless the store's clock and
/// this host's agree that it has.
#[derive(Clone, Copy)]
pub(crate) struct Expiry {
    /// A later timestamp is in the future by both clocks.
    latest_ms: u64,
    /// A state that was replaced or deleted at or before this time has expired.
    cutoff_ms: Option<u64>,
}

impl Expiry {
    /// A state may have been replaced up to `clock_lead_ms` after its successor's date.
    pub fn new(settings: &ClusterSettings, store: &Store, clock_lead_ms: u64) -> Self {
        let bounds = store.get_time_bounds();
        let latest_ms = bounds.latest_ms;
        let now_ms = (bounds.earliest_ms).min(latest_ms.saturating_sub(clock_lead_ms));
        let cutoff_ms = match settings.retention_ms {
            _ if now_ms < settings.expiry_start_ms => None,
            Some(0) => Some(u64::MAX),
            retention_ms => retention_ms.and_then(|retention_ms| now_ms.checked_sub(retention_ms)),
        };
        Self {
            latest_ms,
            cutoff_ms,
        }
    }

    /// Uses the settings that are in the bucket now. Nothing expires unless something in `manifest`
    /// is due, which saves most collections the listing of the clock leads.
    pub async fn read(store: &Store, manifest: &Manifest) -> Result<Self, StorageError> {
        let settings = read_cluster_settings(store, Priority::Maintenance).await?;
        store.confirm_clock().await?;
        let expiry = Self::new(&settings, store, 0);
        match settings.retention_ms {
            None | Some(0) => Ok(expiry),
            Some(retention_ms) if expiry.would_change(manifest) => {
                let clock_lead_ms = read_max_clock_lead_ms(store, retention_ms).await?;
                Ok(Self::new(&settings, store, clock_lead_ms))
            }
            Some(_) => Ok(Self {
                cutoff_ms: None,
                ..expiry
            }),
        }
    }

    fn has_expired(self, replaced_at_ms: u64) -> bool {
        Some(replaced_at_ms) <= self.cutoff_ms
    }

    /// Drops the oldest of `points` that no retained state needs. `last_ms` is the time of a point after them.
    fn expire_points(self, points: &mut Vec<RestorePoint>, last_ms: Option<u64>) {
        for point in &mut *points {
            point.timestamp_ms = correct_timestamp(point.timestamp_ms, self.latest_ms);
        }
        let timestamps = points.iter().map(|point| point.timestamp_ms).chain(last_ms);
        let next_timestamps = timestamps.skip(1);
        let count = next_timestamps
            .take_while(|ms| self.has_expired(*ms))
            .count();
        points.drain(..count);
    }

    /// Drops what has expired. A time in the future, which would never expire, becomes the present.
    pub fn apply(self, manifest: &mut Manifest) {
        let floor_ms = &mut manifest.state.timestamp_ms;
        *floor_ms = correct_timestamp(*floor_ms, self.latest_ms);
        self.expire_points(&mut manifest.restore_points, Some(*floor_ms));
        manifest.deleted_tenants.retain_mut(|deleted| {
            self.expire_points(&mut deleted.timeline.restore_points, None);
            deleted.deleted_at_ms = correct_timestamp(deleted.deleted_at_ms, self.latest_ms);
            !self.has_expired(deleted.deleted_at_ms)
        });
    }

    pub fn would_change(self, manifest: &Manifest) -> bool {
        let mut changed = manifest.clone();
        self.apply(&mut changed);
        changed != *manifest
    }
}
