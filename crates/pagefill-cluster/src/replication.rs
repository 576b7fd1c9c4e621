//! The owner's side of a standby: choosing one, keeping it current, and moving the tenant to it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagefill_format::{NodeIdentity, Position};
use pagefill_storage::run_blocking;
use pagefill_volume::HotPageBatch;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

use crate::{
    Mechanism, Node,
    message::{Reply, StandbyReport, TenantRequest, Update},
    owner::Owner,
    placement::GroupPeers,
    replica::Replica,
};

/// A failover's first requests go before the new standby's, by up to twice this.
const REBUILD_DELAY: Duration = Duration::from_millis(400);
/// The standbys that a failure took are loaded at random times within this much for each member,
/// since the tenants of a rack are more in a larger cluster. That is 9 s for 600 servers.
const REBUILD_SPREAD_PER_MEMBER: Duration = Duration::from_millis(15);
const HOT_PAGE_INTERVAL: Duration = Duration::from_millis(100);
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The standby hears from its owner at least this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
const STANDBY_FAILURE_SILENCE: Duration = Duration::from_secs(2);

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

    pub fn plan_move(&self, target: NodeIdentity, max_missing_page_count: u64) {
        *self.planned_move.lock() = Some(PlannedMove {
            target,
            max_missing_page_count,
        });
        self.update_due.notify_one();
    }
}

impl Node {
    /// Returns a live server for the standby.
    pub(crate) async fn find_standby(&self, replica: &Replica) -> Option<NodeIdentity> {
        let (tenant, kept) = (&replica.tenant, GroupPeers::default());
        (self.find_group(tenant, replica.get_size(), &kept).await).standby
    }
}

/// What the owner knows about its current standby.
struct StandbyLink {
    standby: Option<NodeIdentity>,
    is_usable: bool,
    /// The manifest revision and time of the last update that it acknowledged.
    last_update: Option<(u64, Instant)>,
    last_batch: Instant,
    /// Until then a standby only grants leases, which needs no open tenant.
    load_due_at: Instant,
}

impl Owner {
    /// Returns the server that should be the standby now.
    async fn select_standby(
        &self,
        node: &Node,
        replica: &Replica,
        link: &StandbyLink,
    ) -> Option<NodeIdentity> {
        let current = link.standby.clone().filter(|_| link.is_usable);
        let planned = self
            .replication
            .planned_move
            .lock()
            .as_ref()
            .map(|planned| planned.target.clone());
        if planned.is_some() || node.options.is_disabled(Mechanism::Standby) {
            return planned;
        }
        match current {
            Some(current) if current.rack != node.identity.rack => Some(current),
            Some(current) => {
                let group = GroupPeers {
                    standby: Some(current.clone()),
                    witness: None,
                };
                let better = node
                    .find_better_group(&replica.tenant, replica.get_size(), &group)
                    .await;
                let mut members = better.iter().flat_map(GroupPeers::iter);
                Some(
                    members
                        .find(|member| member.rack != current.rack)
                        .unwrap_or(&current)
                        .clone(),
                )
            }
            None => node.find_standby(replica).await,
        }
    }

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
        let (in_flight_count, is_owner_stalled) = {
            let commits = self.commits.lock();
            (commits.count_in_flight(), commits.is_stalled())
        };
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
            && !is_owner_stalled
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
            is_owner_stalled,
        };
        let request = TenantRequest::Follow(update).address(&replica.tenant);
        let reply = tokio::select! {
            biased;
            reply = node.peers.call(&standby, request) => reply.ok(),
            () = node.peers.wait_for_failure(&standby, STANDBY_FAILURE_SILENCE) => None,
        };
        let Some(Reply::Standby(report)) = reply else {
            link.last_update = None;
            // A standby that failed to open the tenant, as during an outage of the store, is tried again.
            link.is_usable = !matches!(reply, Some(Reply::Refused))
                && node
                    .peers
                    .probe(&standby, STANDBY_FAILURE_SILENCE)
                    .await
                    .is_some();
            if !link.is_usable {
                self.replication
                    .planned_move
                    .lock()
                    .take_if(|planned| planned.target == standby);
                self.replication.update_due.notify_one();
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
            is_usable: false,
            last_update: None,
            last_batch: Instant::now(),
            load_due_at: Instant::now(),
        };
        let mut members = node.members.subscribe();
        let mut selected_at = None::<Instant>;
        node.announce_route(&replica);
        if self.predecessor.is_some() {
            tokio::time::sleep(REBUILD_DELAY.mul_f64(1.0 + fastrand::f64())).await;
        }
        loop {
            let has_new_members = members.has_changed().unwrap_or(false);
            members.mark_unchanged();
            let is_lost = link.standby.is_some() && !link.is_usable;
            if is_lost
                || has_new_members
                || selected_at.is_none_or(|time| time.elapsed() >= UPDATE_INTERVAL / 2)
            {
                let standby = self.select_standby(&node, &replica, &link).await;
                // The first record of an epoch also tells successors that earlier owners are settled.
                if standby != link.standby || selected_at.is_none() {
                    *self.replication.report.lock() = None;
                    self.replace_standby(standby.clone()).await;
                    (link.standby, link.last_update) = (standby, None);
                    node.announce_route(&replica);
                    if is_lost || (selected_at.is_none() && self.predecessor.is_some()) {
                        let spread = REBUILD_SPREAD_PER_MEMBER * node.get_members().len() as u32;
                        link.load_due_at = Instant::now() + spread.mul_f64(fastrand::f64());
                    }
                }
                (link.is_usable, selected_at) = (true, Some(Instant::now()));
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
