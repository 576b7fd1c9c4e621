//! The owner's side of a standby: keeping it current, and moving the tenant to it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagefill_format::{NodeIdentity, Position};
use pagefill_protocol::MAX_IN_FLIGHT_COUNT;
use pagefill_storage::run_blocking;
use pagefill_volume::HotPageBatch;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

use crate::{
    Liveness, Node,
    message::{Reply, StandbyReport, TenantRequest, Update},
    owner::Owner,
    replica::Replica,
};

/// A failover's first requests go before those of the new standby.
const REBUILD_DELAY: Duration = Duration::from_millis(500);
const HOT_PAGE_INTERVAL: Duration = Duration::from_millis(100);
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The standby hears from its owner at least this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
const STANDBY_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

/// A standby that lags by more than this reads the records from the bucket.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// A plan to pass the tenant to `target` once that has at most `max_missing_page_count` pages left to fill.
#[derive(Clone)]
pub(crate) struct PlannedMove {
    pub target: NodeIdentity,
    pub max_missing_page_count: u64,
}

#[derive(Default)]
pub(crate) struct Replication {
    records: Mutex<(Vec<(Position, Bytes)>, usize)>,
    pub update_due: Notify,
    /// The standby and its last reply.
    pub report: Mutex<Option<(NodeIdentity, StandbyReport)>>,
    pub planned_move: Mutex<Option<PlannedMove>>,
}

impl Replication {
    pub fn queue_record(&self, position: Position, bytes: Bytes) {
        let (records, byte_count) = &mut *self.records.lock();
        *byte_count += bytes.len();
        records.extend((*byte_count <= MAX_QUEUED_BYTES).then_some((position, bytes)));
        self.update_due.notify_one();
    }

    fn is_standby_ready(&self) -> bool {
        self.report
            .lock()
            .as_ref()
            .is_some_and(|(_, report)| report.is_ready)
    }

    pub fn is_move_planned(&self) -> bool {
        self.planned_move.lock().is_some()
    }

    pub fn plan_move(&self, target: NodeIdentity, max_missing_page_count: u64) {
        *self.planned_move.lock() = Some(PlannedMove {
            target,
            max_missing_page_count,
        });
        self.update_due.notify_one();
    }
}

/// What the owner knows about its current standby.
struct StandbyLink {
    standby: Option<NodeIdentity>,
    /// The manifest revision and time of the last update that it acknowledged.
    last_update: Option<(u64, Instant)>,
    last_batch: Instant,
    /// Until then a standby only votes, which needs no open tenant.
    load_due_at: Instant,
}

impl Owner {
    /// Returns the next batch of hot pages, if one is due.
    async fn take_hot_pages(
        &self,
        replica: &Replica,
        link: &mut StandbyLink,
    ) -> Option<HotPageBatch> {
        if link.last_update.is_none() {
            replica.volume.reset_hot_page_reports();
        }
        // Hot pages wait for a standby that has caught up and can check them.
        let is_batch_due =
            link.last_batch.elapsed() >= HOT_PAGE_INTERVAL && self.replication.is_standby_ready();
        if !(is_batch_due && replica.volume.has_unreported_hot_pages()) {
            return None;
        }
        let volume = replica.volume.clone();
        let batch = run_blocking(move || volume.take_hot_page_batch()).await;
        link.last_batch = Instant::now();
        Some(batch)
    }

    async fn update_standby(
        &self,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
        link: &mut StandbyLink,
    ) {
        let (mut records, _) = std::mem::take(&mut *self.replication.records.lock());
        let Some(standby) = link.standby.clone() else {
            return;
        };
        records.sort_by_key(|(position, _)| *position);
        let (planned_move, manifest_revision) = (
            self.replication
                .planned_move
                .lock()
                .clone()
                .filter(|planned| planned.target == standby),
            replica.log.lock_head().manifest.revision,
        );
        let is_answering = node.peers.get_silence(&standby).is_zero();
        if Instant::now() < link.load_due_at && is_answering && planned_move.is_none() {
            return;
        }
        let in_flight_count = replica
            .driver
            .get_status()
            .unstored_count
            .min(MAX_IN_FLIGHT_COUNT);
        let hot_pages = self.take_hot_pages(replica, link).await;
        let is_ready = self.replication.is_standby_ready();
        let is_current = is_answering
            && link.last_update.is_some_and(|(revision, time)| {
                revision == manifest_revision && time.elapsed() < HEARTBEAT_INTERVAL
            });
        if is_ready
            && is_current
            && records.is_empty()
            && hot_pages.is_none()
            && planned_move.is_none()
        {
            return;
        }
        let update = Update {
            route: replica.get_route(),
            records,
            in_flight_count,
            manifest_revision,
            hot_pages,
            is_move_planned: planned_move.is_some(),
            is_owner_complete: replica.volume.is_complete(),
        };
        let request = TenantRequest::Follow(update).address(&replica.tenant);
        let reply = tokio::select! {
            biased;
            reply = node.peers.call(&standby, request) => reply.ok(),
            () = node.peers.wait_for_failure(&standby, STANDBY_FAILURE_TIMEOUT) => None,
        };
        let Some(Reply::Standby(report)) = reply else {
            link.last_update = None;
            if let Some(Reply::Refused) = reply {
                // It is draining, lacks the store, or has promised a successor.
                self.replication
                    .planned_move
                    .lock()
                    .take_if(|planned| planned.target == standby);
                node.peers.start_ping(&standby, UPDATE_INTERVAL);
                replica.driver.confirm_read(replica).await.ok();
            }
            return;
        };
        link.last_update = Some((manifest_revision, Instant::now()));
        *self.replication.report.lock() = Some((standby.clone(), report));
        let is_move_due = planned_move.is_some_and(|planned| {
            report.is_ready && report.missing_page_count <= planned.max_missing_page_count
        });
        if is_move_due && let Err(error) = self.hand_over(node, replica, &standby).await {
            tracing::warn!(tenant = %replica.tenant, %error, "abandoning a move");
            *self.replication.planned_move.lock() = None;
        }
    }

    pub async fn run_replication(self: Arc<Self>, node: Arc<Node>, replica: Arc<Replica>) {
        let mut link = StandbyLink {
            standby: None,
            last_update: None,
            last_batch: Instant::now(),
            load_due_at: Instant::now(),
        };
        let mut is_after_failure = self.predecessor.is_some();
        loop {
            let standby = replica.get_peers().standby;
            if standby != link.standby {
                is_after_failure |= (link.standby.as_ref())
                    .is_some_and(|old| node.peers.get_liveness(old) == Liveness::Dead);
                if std::mem::take(&mut is_after_failure) {
                    link.load_due_at = Instant::now() + REBUILD_DELAY + node.draw_spread_delay();
                }
                *self.replication.report.lock() = None;
                (link.standby, link.last_update) = (standby, None);
            }
            if self.replication.is_move_planned() {
                self.group_check_due.notify_one();
            }
            self.update_standby(&node, &replica, &mut link).await;
            let is_busy = link.standby.is_some()
                && (replica.volume.has_unreported_hot_pages()
                    || !self.replication.is_standby_ready());
            let interval = match is_busy {
                true => HOT_PAGE_INTERVAL,
                false => UPDATE_INTERVAL,
            };
            _ = timeout_at(
                node.get_next_tick(interval),
                self.replication.update_due.notified(),
            )
            .await;
        }
    }
}
