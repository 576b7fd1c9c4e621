//! What an owner has queued for its standby, and what it knows about that standby.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{NodeIdentity, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::message::StandbyReport;

/// A standby that lags by more than this reads the records from the bucket.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The standby hears from its owner at least this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);

/// A plan to pass the tenant to `target` once that has at most `max_missing_page_count` pages left to fill.
#[derive(Clone)]
pub(crate) struct PlannedMove {
    pub target: NodeIdentity,
    pub max_missing_page_count: u64,
    /// Until then the group keeps its standby, which has the working set.
    pub is_target_loaded: bool,
}

/// A standby that has answered an update.
#[derive(Clone)]
pub(crate) struct StandbyState {
    pub identity: NodeIdentity,
    pub report: StandbyReport,
    /// It has acknowledged every page that was hot when it became the standby.
    pub has_hot_pages: bool,
}

impl StandbyState {
    pub fn is_loaded(&self) -> bool {
        self.report.is_ready && self.has_hot_pages
    }
}

#[derive(Default)]
pub(crate) struct StandbyFeed {
    records: Mutex<(Vec<(Position, Bytes)>, usize)>,
    manifest_revision: AtomicU64,
    pub update_due: Notify,
    pub standby: Mutex<Option<StandbyState>>,
    pub planned_move: Mutex<Option<PlannedMove>>,
}

impl StandbyFeed {
    pub fn queue_record(&self, position: Position, bytes: Bytes) {
        let (records, byte_count) = &mut *self.records.lock();
        *byte_count += bytes.len();
        records.extend((*byte_count <= MAX_QUEUED_BYTES).then_some((position, bytes)));
        self.update_due.notify_one();
    }

    pub fn observe_manifest(&self, revision: u64) {
        if self.manifest_revision.swap(revision, Relaxed) != revision {
            self.update_due.notify_one();
        }
    }

    pub fn test_standby(&self, test: impl FnOnce(&StandbyState) -> bool) -> bool {
        self.standby.lock().as_ref().is_some_and(test)
    }

    pub fn is_standby_loaded(&self) -> bool {
        self.test_standby(StandbyState::is_loaded)
    }

    pub fn is_move_planned(&self) -> bool {
        self.planned_move.lock().is_some()
    }

    pub fn plan_move(&self, target: NodeIdentity, max_missing_page_count: u64) {
        *self.planned_move.lock() = Some(PlannedMove {
            target,
            max_missing_page_count,
            is_target_loaded: false,
        });
        self.update_due.notify_one();
    }

    pub fn take_records(&self) -> Vec<(Position, Bytes)> {
        std::mem::take(&mut *self.records.lock()).0
    }
}
