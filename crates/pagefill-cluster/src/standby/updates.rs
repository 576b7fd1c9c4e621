//! The owner's side of a standby: keeping it current, and moving the tenant to it.

use std::{sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::NodeIdentity;
use pagefill_protocol::MAX_IN_FLIGHT_COUNT;
use pagefill_storage::run_blocking;
use pagefill_volume::PageBatch;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    failover::handover::Handovers,
    membership::registry::Registry,
    message::{Reply, TenantRequest, Update},
    peers::Peers,
    placement::domains::find_shared_domain,
    process::Process,
    replication::{
        owner::Owner,
        replica::Replica,
        standby_feed::{HEARTBEAT_INTERVAL, PlannedMove, StandbyState},
    },
    standby::{load_pacer::LoadPacer, profile::ProfileSender, working_set::record_sent_bytes},
};

/// A failover's first requests go before those of the new standby.
const REBUILD_DELAY: Duration = Duration::from_millis(500);
/// The new standbys of a failover start within the cluster's spread delay divided by this.
const REBUILD_SPREAD_DIVISOR: u32 = 3;
/// The update that makes a standby open the tenant is charged as this many bytes.
const OPEN_COST_BYTES: usize = 256 << 10;
const HOT_PAGE_INTERVAL: Duration = Duration::from_millis(100);
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const STANDBY_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the owner knows about its current standby.
struct StandbyLink {
    standby: Option<NodeIdentity>,
    /// The manifest revision and time of the last update that it acknowledged.
    last_update: Option<(u64, Instant)>,
    last_batch: Instant,
    /// Until then a standby only votes, which needs no open tenant.
    load_due_at: Instant,
    /// A task, since the updates that carry records must not wait for it.
    cpu_wait: Option<AbortOnDropHandle<()>>,
    /// Shared by all tenants that this server owns.
    pacer: Arc<LoadPacer>,
}

impl StandbyLink {
    /// Returns whether the standby's load may take a step now. Otherwise the step of a loaded standby
    /// queues for spare CPU.
    fn try_admit_load(&mut self, owner: &Owner, replica: &Replica) -> bool {
        if !owner.standby_feed.is_standby_loaded() {
            self.cpu_wait = None;
            return self.pacer.is_call_due();
        }
        let pressure = replica.log.bucket.store.get_cpu_pressure();
        let is_admitted = match &self.cpu_wait {
            Some(task) => task.is_finished(),
            None => !pressure.is_high(),
        };
        if is_admitted {
            self.cpu_wait = None;
        } else if self.cpu_wait.is_none() {
            let pressure = pressure.clone();
            let task = tokio::spawn(async move { pressure.wait_for_spare_cpu().await });
            self.cpu_wait = Some(AbortOnDropHandle::new(task));
        }
        is_admitted
    }

    fn charge_step(&self, replica: &Replica, byte_count: usize) {
        (self.pacer).charge_call(byte_count, replica.log.bucket.store.get_cpu_pressure());
    }
}

impl Owner {
    /// Returns the next batch of hot pages, if one is due, and whether the standby then has every
    /// page that was hot when it was named.
    async fn take_hot_pages(
        &self,
        replica: &Replica,
        link: &mut StandbyLink,
    ) -> (Option<PageBatch>, bool) {
        if link.last_update.is_none() {
            replica.volume.reset_hot_page_reports();
        }
        let can_check_pages =
            |state: &StandbyState| state.report.is_current || state.report.is_ready;
        if link.last_batch.elapsed() < HOT_PAGE_INTERVAL
            || !self.standby_feed.test_standby(can_check_pages)
        {
            return (None, false);
        }
        if !replica.volume.has_unreported_hot_pages() {
            return (None, true);
        }
        if !link.try_admit_load(self, replica) {
            return (None, false);
        }
        let volume = replica.volume.clone();
        let (batch, has_more) = run_blocking(move || volume.take_hot_page_batch()).await;
        record_sent_bytes(batch.count_bytes());
        if !self.standby_feed.is_standby_loaded() {
            link.charge_step(replica, batch.count_bytes());
        }
        link.last_batch = Instant::now();
        (Some(batch), !has_more)
    }
}

#[derive(new)]
pub(crate) struct StandbyUpdates {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    handovers: Arc<Handovers>,
    #[new(default)]
    pacer: Arc<LoadPacer>,
}

impl StandbyUpdates {
    async fn update_standby(
        self: &Arc<Self>,
        owner: &Owner,
        replica: &Arc<Replica>,
        link: &mut StandbyLink,
    ) {
        let mut records = owner.standby_feed.take_records();
        let Some(standby) = link.standby.clone() else {
            return;
        };
        records.sort_by_key(|(position, _)| *position);
        let (planned_move, manifest_revision) = (
            owner
                .standby_feed
                .planned_move
                .lock()
                .clone()
                .filter(|planned| planned.target == standby),
            replica.log.lock_head().manifest.revision,
        );
        let is_answering = self.peers.get_unresponsive_duration(&standby).is_zero();
        // The first update makes the standby open the tenant.
        if is_answering
            && planned_move.is_none()
            && (Instant::now() < link.load_due_at
                || link.last_update.is_none() && !link.try_admit_load(owner, replica))
        {
            return;
        }
        if is_answering && link.last_update.is_none() {
            link.charge_step(replica, OPEN_COST_BYTES);
        }
        // The unstored entries of a replicated epoch share a record.
        let max_record_count = match replica.log.lock_head().state.may_have_unshipped_tail() {
            true => 1,
            false => MAX_IN_FLIGHT_COUNT,
        };
        let in_flight_count = (replica.driver.get_status().unstored_count).min(max_record_count);
        let (hot_pages, is_hot_set_sent) = owner.take_hot_pages(replica, link).await;
        let is_current = is_answering
            && link.last_update.is_some_and(|(revision, time)| {
                revision == manifest_revision && time.elapsed() < HEARTBEAT_INTERVAL
            });
        if owner.standby_feed.is_standby_loaded()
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
            reply = self.peers.call(&standby, request) => reply.ok(),
            () = self.peers.wait_for_failure(&standby, STANDBY_FAILURE_TIMEOUT) => None,
        };
        let Some(Reply::Standby(report)) = reply else {
            link.last_update = None;
            if let Some(Reply::Refused) = reply {
                // It is draining, lacks the store, or has promised a successor.
                owner
                    .standby_feed
                    .planned_move
                    .lock()
                    .take_if(|planned| planned.target == standby);
                self.peers.start_ping(&standby, UPDATE_INTERVAL);
                replica.driver.confirm_read(replica).await.ok();
            }
            return;
        };
        link.last_update = Some((manifest_revision, Instant::now()));
        let state = StandbyState {
            identity: standby.clone(),
            report,
            has_hot_pages: is_hot_set_sent
                || owner.standby_feed.test_standby(|state| state.has_hot_pages),
        };
        let is_move_due = planned_move.is_some_and(|planned| {
            state.is_loaded() && report.missing_page_count <= planned.max_missing_page_count
        });
        *owner.standby_feed.standby.lock() = Some(state);
        // Without the store, a handover would stop the writes of a replicated tenant and then fail.
        if is_move_due
            && self.process.has_store_access()
            && let Err(error) = self.handovers.hand_over(owner, replica, &standby).await
        {
            tracing::warn!(tenant = %replica.tenant, %error, "abandoning a move");
            *owner.standby_feed.planned_move.lock() = None;
        }
    }

    /// Has the target of the planned move load the working set, and then lets it replace the standby.
    /// A target that would narrow the group, as one in the owner's rack does, also fills before that.
    async fn prepare_move(
        self: Arc<Self>,
        owner: Arc<Owner>,
        replica: Arc<Replica>,
        target: NodeIdentity,
        max_missing_page_count: u64,
    ) {
        let hot_pages = replica.volume.list_hot_pages();
        let request = TenantRequest::LoadWorkingSet { hot_pages }.address(&replica.tenant);
        // After a failure, the target loads the rest as the standby.
        _ = self.peers.call_live(&target, request).await;
        let get_domain = |peer: &NodeIdentity| find_shared_domain(peer, &self.process.identity);
        let narrows_group = |peer: &NodeIdentity| get_domain(&target) > get_domain(peer);
        let request = TenantRequest::FillFile {
            max_missing_page_count,
        }
        .address(&replica.tenant);
        while replica
            .get_peers()
            .standby
            .as_ref()
            .is_some_and(narrows_group)
            && let Ok(Reply::Interrupted) = self.peers.call_live(&target, request.clone()).await
        {
        }
        if let Some(planned) = &mut *owner.standby_feed.planned_move.lock() {
            planned.is_target_loaded |= planned.target == target;
        }
        owner.group_check_due.notify_one();
    }

    /// Returns when the standby may need an update.
    async fn wait_for_update(&self, owner: &Owner, replica: &Replica, link: &StandbyLink) {
        let wait_for_timer = async {
            if link.standby.is_none() {
                return std::future::pending().await;
            }
            let last_update = link.last_update.map(|(_, time)| time);
            let is_busy = replica.volume.has_unreported_hot_pages()
                || !owner.standby_feed.is_standby_loaded();
            if !is_busy
                && !owner.standby_feed.is_move_planned()
                && let Some(time) = last_update
            {
                // A whole number of ticks, so that the heartbeats of all tenants share wakeups.
                let remaining_time = HEARTBEAT_INTERVAL.saturating_sub(time.elapsed());
                let tick_count = remaining_time.div_duration_f64(UPDATE_INTERVAL) as u32;
                let due_at =
                    self.process.get_next_tick(UPDATE_INTERVAL) + UPDATE_INTERVAL * tick_count;
                let hot_pages = replica.volume.wait_for_unreported_hot_pages();
                if timeout_at(due_at, hot_pages).await.is_err() {
                    return;
                }
            }
            // Thousands of standbys may be loading, and frequent polls would delay them all.
            // Hot pages are not delayed, as each batch restarts the backoff.
            if !owner.standby_feed.is_standby_loaded() {
                let poll_time = link.last_batch.max(link.load_due_at).elapsed();
                sleep_until(Instant::now() + (poll_time / 8).min(HEARTBEAT_INTERVAL)).await;
            }
            let interval = match is_busy && link.cpu_wait.is_none() {
                true => HOT_PAGE_INTERVAL,
                false => UPDATE_INTERVAL,
            };
            sleep_until(self.process.get_next_tick(interval)).await
        };
        tokio::select! {
            biased;
            () = owner.standby_feed.update_due.notified() => {}
            () = wait_for_timer => {}
        }
    }

    pub async fn run_updates(self: Arc<Self>, owner: Arc<Owner>, replica: Arc<Replica>) {
        let mut link = StandbyLink {
            standby: replica.get_peers().standby,
            last_update: None,
            last_batch: Instant::now(),
            load_due_at: Instant::now(),
            cpu_wait: None,
            pacer: self.pacer.clone(),
        };
        // The source of a move has nothing to load, and a failed standby's replacement has had its delay.
        if owner.predecessor.is_some() && owner.predecessor != link.standby {
            link.load_due_at +=
                REBUILD_DELAY + self.registry.draw_spread_delay() / REBUILD_SPREAD_DIVISOR;
        }
        let (mut download, mut preparation) = (None, None);
        let mut profiles = ProfileSender::default();
        loop {
            let standby = replica.get_peers().standby;
            if standby != link.standby {
                *owner.standby_feed.standby.lock() = None;
                (link.standby, link.last_update) = (standby, None);
                link.load_due_at = link.load_due_at.max(Instant::now());
            }
            let planned_move = owner.standby_feed.planned_move.lock().clone();
            preparation = match planned_move {
                Some(planned) if planned.is_target_loaded => {
                    owner.group_check_due.notify_one();
                    None
                }
                Some(PlannedMove {
                    target,
                    max_missing_page_count,
                    ..
                }) => {
                    let is_running = |(loading, task): &(_, AbortOnDropHandle<()>)| {
                        *loading == target && !task.is_finished()
                    };
                    preparation.filter(is_running).or_else(|| {
                        let task = self.clone().prepare_move(
                            owner.clone(),
                            replica.clone(),
                            target.clone(),
                            max_missing_page_count,
                        );
                        Some((target, AbortOnDropHandle::new(tokio::spawn(task))))
                    })
                }
                None => None,
            };
            if link.standby.is_some() {
                replica.keep_snapshot_sections(&mut download);
            }
            self.update_standby(&owner, &replica, &mut link).await;
            if let Some(standby) = link.standby.as_ref().filter(|_| link.last_update.is_some()) {
                (profiles.start_due_update(&self.peers, &owner, &replica, standby)).await;
            }
            self.wait_for_update(&owner, &replica, &link).await;
        }
    }
}
