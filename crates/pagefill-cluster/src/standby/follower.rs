//! What a replica does while another server owns the tenant, or none does.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::{LogRecord, NodeIdentity, TenantName, envelope::Envelope};
use pagefill_protocol::Event;
use pagefill_storage::run_blocking;
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Node, RequestError,
    failover::takeover::TakeoverCause,
    message::{Reply, StandbyReport, TenantRequest, Update},
    replication::replica::Replica,
    standby::updates::HEARTBEAT_INTERVAL,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
/// With no write waiting, a standby tolerates this much silence, as reads are answered meanwhile.
const IDLE_FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);
/// With no write waiting, a takeover leaves the store to the first reads for up to twice this.
const IDLE_TAKEOVER_DELAY: Duration = Duration::from_millis(200);
const UPKEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A replica with no role is closed after this long without a request.
const IDLE_REPLICA_TIMEOUT: Duration = Duration::from_secs(20);
/// A former owner keeps its whole file this long, in case the tenant is passed back.
const RETURN_PERIOD: Duration = Duration::from_secs(90);
/// Larger updates are decompressed on a blocking thread, as 4 MiB would hold a worker for 10 ms.
const MAX_INLINE_RECORD_BYTES: usize = 64 << 10;

pub(crate) struct FollowerState {
    /// Whether the replica has ever been at the end of the log.
    pub has_caught_up: bool,
    /// Set by a request that this replica answered without an owner.
    pub is_owner_needed: bool,
    pub last_use: Instant,
    stepped_down_at: Option<Instant>,
    /// The owner's last update, without its records, and when it came.
    update: Option<(Update, Instant)>,
    is_ready: bool,
}

impl FollowerState {
    pub fn new() -> Self {
        Self {
            has_caught_up: false,
            is_owner_needed: false,
            last_use: Instant::now(),
            stepped_down_at: None,
            update: None,
            is_ready: false,
        }
    }

    /// `has_owned` is false for a candidate whose seal has lost.
    pub fn record_step_down(&mut self, has_owned: bool) {
        *self = Self {
            stepped_down_at: has_owned.then(Instant::now).or(self.stepped_down_at),
            ..Self::new()
        };
    }

    /// Returns whether this server stepped down within `age`, and has had no update from an owner since.
    pub fn awaits_successor(&self, age: Duration) -> bool {
        self.has_stepped_down_within(age) && self.update.is_none()
    }

    fn has_stepped_down_within(&self, age: Duration) -> bool {
        self.stepped_down_at
            .is_some_and(|time| time.elapsed() < age)
    }

    fn may_regain_ownership(&self) -> bool {
        self.has_stepped_down_within(RETURN_PERIOD)
    }

    pub fn is_move_planned(&self) -> bool {
        self.test_update(|update| update.is_move_planned)
    }

    fn test_update(&self, test: impl FnOnce(&Update) -> bool) -> bool {
        self.update.as_ref().is_some_and(|(update, _)| test(update))
    }
}

impl Replica {
    /// Returns whether the log names `identity` as the standby, as far as this replica has read it.
    pub fn is_current_standby(&self, identity: &NodeIdentity) -> bool {
        let has_caught_up = self.follower.lock().has_caught_up;
        has_caught_up && self.get_route().get_standby() == Some(identity)
    }

    /// Reads what the owner's updates could not supply: missed records and new manifests.
    async fn follow_bucket(self: &Arc<Self>, last_probe: &mut Instant) -> Result<(), RequestError> {
        if !self.follower.lock().has_caught_up {
            // A second probe would read the whole tail again.
            self.wait_for_last_probe().await;
        }
        let (has_caught_up, update) = {
            let follower = self.follower.lock();
            let update = follower
                .update
                .as_ref()
                .map(|(update, time)| (update.route.position, update.manifest_revision, *time));
            (follower.has_caught_up, update)
        };
        let last_update_at = update.map_or(*last_probe, |(_, _, time)| time.max(*last_probe));
        let is_behind = update.is_some_and(|(position, ..)| position > self.log.get_position());
        if !has_caught_up || is_behind || last_update_at.elapsed() > 3 * HEARTBEAT_INTERVAL {
            self.probe_log().await?;
            *last_probe = Instant::now();
            self.upkeep_due.notify_one();
        }
        if update.is_some_and(|(_, revision, _)| revision > self.log.lock_head().manifest.revision)
        {
            self.log.refresh_manifest(Priority::Commit).await?;
            self.upkeep_due.notify_one();
        }
        Ok(())
    }

    /// Keeps the working set local, and the file within a standby's budget unless the tenant is coming here.
    async fn run_standby_upkeep(self: Arc<Self>, node: Arc<Node>) {
        loop {
            let (is_move_planned, may_trim) = {
                let follower = self.follower.lock();
                let may_trim = follower.test_update(|update| update.is_owner_complete)
                    || !follower.may_regain_ownership();
                (follower.is_move_planned(), may_trim)
            };
            let upkeep = async {
                self.maintain_working_set(&node).await?;
                self.follower.lock().is_ready = true;
                let is_move_cancelled = async {
                    while self.follower.lock().is_move_planned() {
                        sleep(CHECK_INTERVAL).await;
                    }
                };
                match (is_move_planned, may_trim) {
                    (true, _) => {
                        tokio::select! {
                            biased;
                            result = self.volume.fill() => result,
                            () = is_move_cancelled => Ok(()),
                        }
                    }
                    // This task outlives a takeover until the follower's next check.
                    (false, true) if self.get_owner().is_none() => {
                        self.volume.trim_to_standby_budget().await
                    }
                    (false, _) => Ok(()),
                }
            };
            match upkeep.await {
                Ok(()) => {
                    _ = timeout(RETURN_PERIOD, self.upkeep_due.notified()).await;
                    // Meanwhile more updates arrive, and a checkpoint moves the volume onto them.
                    sleep(UPKEEP_INTERVAL).await;
                }
                Err(error) => {
                    tracing::warn!(tenant = %self.tenant, %error, "standby upkeep failed");
                    sleep(CHECK_INTERVAL).await;
                }
            }
        }
    }
}

impl Node {
    pub(crate) async fn apply_update(
        self: &Arc<Self>,
        tenant: &TenantName,
        mut update: Update,
    ) -> Result<Reply, RequestError> {
        if !self.is_ready() {
            return Ok(Reply::Refused);
        }
        self.learn_route(tenant, update.route.clone());
        // An idle owner that missed its succession would otherwise never act as the standby.
        let (driver, epoch) = (self.get_driver(tenant), update.route.position.epoch);
        driver.handle_event(Event::EpochBegun(epoch));
        let status = driver.get_status();
        if status.epoch > epoch || status.has_promised {
            return Ok(Reply::Refused);
        }
        let replica = self.open_replica(tenant, Priority::Commit).await?;
        let is_completeness_known = replica
            .follower
            .lock()
            .test_update(|last| last.is_owner_complete == update.is_owner_complete);
        let is_upkeep_due = !update.records.is_empty()
            || update.hot_pages.is_some()
            || update.is_move_planned
            || !is_completeness_known;
        let (records, log) = (std::mem::take(&mut update.records), replica.log.clone());
        let record_bytes: usize = records.iter().map(|(_, bytes)| bytes.len()).sum();
        let apply_records = move || {
            records.into_iter().try_for_each(|(position, bytes)| {
                log.apply(position, LogRecord::decode(&bytes)?).map(drop)
            })
        };
        match record_bytes > MAX_INLINE_RECORD_BYTES {
            true => run_blocking(apply_records).await?,
            false => apply_records()?,
        }
        if let Some(batch) = update.hot_pages.take() {
            replica.volume.accept_hot_pages(batch);
        }
        let is_current = replica.log.get_position() >= update.route.position;
        let needs_bucket =
            !is_current || update.manifest_revision > replica.log.lock_head().manifest.revision;
        let position = replica.log.get_position();
        // The owner may submit as many again as it has in flight before it fails.
        let missing_count = match position.epoch == update.route.position.epoch {
            true => update.route.position.slot.distance_from(position.slot),
            false => update.route.position.slot.get().saturating_add(1),
        };
        let window = missing_count.saturating_add(update.in_flight_count.saturating_mul(2));
        replica
            .probe_window
            .store(window.saturating_add(1), Relaxed);
        let mut follower = replica.follower.lock();
        // A new epoch may have made this server the standby.
        if needs_bucket || !follower.test_update(|last| last.route.position.epoch == epoch) {
            replica.follower_wakeup.notify_one();
        }
        (follower.update, follower.last_use) = (Some((update, Instant::now())), Instant::now());
        let is_ready = follower.is_ready;
        drop(follower);
        if is_upkeep_due {
            replica.upkeep_due.notify_one();
        }
        Ok(Reply::Standby(StandbyReport {
            is_current,
            is_ready,
            disk_bytes: replica.volume.measure_disk_usage(),
            missing_page_count: replica.volume.count_missing_pages(),
        }))
    }

    /// Returns whether a silent owner is to be replaced although no write needs it.
    ///
    /// If this server is the one that is cut off, its seal would land when the partition ends and
    /// depose a healthy owner. So it first reaches the bucket, and then calls the owner on the data
    /// lane, since the ping's connection may still be waiting to retransmit.
    async fn confirm_owner_failure(&self, replica: &Arc<Replica>, owner: &NodeIdentity) -> bool {
        sleep(IDLE_TAKEOVER_DELAY.mul_f64(1.0 + fastrand::f64())).await;
        let call = self
            .peers
            .call(owner, TenantRequest::GetRoute.address(&replica.tenant));
        replica.probe_log().await.is_ok()
            && !matches!(
                timeout(self.peers.get_takeover_timeout(), call).await,
                Ok(Ok(_))
            )
    }

    /// Returns why the standby should take over now, if it should.
    async fn watch_owner(
        &self,
        replica: &Arc<Replica>,
        owner: &NodeIdentity,
        is_owner_needed: bool,
    ) -> Option<TakeoverCause> {
        let last_update_at = replica
            .follower
            .lock()
            .update
            .as_ref()
            .map(|(_, time)| *time);
        let is_known_alive = !is_owner_needed
            && self.peers.get_silence(owner).is_zero()
            && !self.has_other_process(owner)
            && last_update_at
                .is_some_and(|time| time.elapsed() < HEARTBEAT_INTERVAL + CHECK_INTERVAL);
        let has_failed = !is_known_alive
            && match self.peers.probe(owner, IDLE_FAILURE_TIMEOUT).await {
                // Without outgoing connections it cannot pass the tenant on by itself.
                Some(load) => load.is_cut_off,
                None => self.confirm_owner_failure(replica, owner).await,
            };
        has_failed.then_some(TakeoverCause::Demand { has_request: false })
    }

    /// Follows the log, stands by or takes over as the log's ownership calls for, and closes an unused replica.
    pub(crate) async fn run_follower(self: Arc<Self>, replica: Arc<Replica>) {
        let mut upkeep = None;
        let (mut last_probe, mut retry_delay) = (Instant::now(), CHECK_INTERVAL);
        loop {
            _ = timeout_at(
                self.get_next_tick(CHECK_INTERVAL),
                replica.follower_wakeup.notified(),
            )
            .await;
            while replica.get_owner().is_some() {
                upkeep = None;
                // Stepping down sends this.
                replica.follower_wakeup.notified().await;
            }
            let result = replica.follow_bucket(&mut last_probe).await;
            let route = replica.get_route();
            let is_standby = route.get_standby() == Some(&self.identity);
            let (is_owner_needed, is_unused) = {
                let mut follower = replica.follower.lock();
                let is_idle = follower.last_use.elapsed() > IDLE_REPLICA_TIMEOUT
                    && !follower.may_regain_ownership();
                (
                    std::mem::take(&mut follower.is_owner_needed),
                    is_idle && !is_standby && route.get_owner() != Some(&self.identity),
                )
            };
            if replica.is_deleted() || is_unused {
                return self.spawn_closure(replica);
            }
            upkeep = is_standby.then(|| {
                upkeep.take().unwrap_or_else(|| {
                    AbortOnDropHandle::new(tokio::spawn(
                        replica.clone().run_standby_upkeep(self.clone()),
                    ))
                })
            });
            let cause = match route.get_owner() {
                Some(owner) if is_standby => {
                    self.watch_owner(&replica, owner, is_owner_needed).await
                }
                owner => (is_owner_needed || owner == Some(&self.identity))
                    .then_some(TakeoverCause::Demand { has_request: false }),
            };
            let result = match cause.filter(|_| result.is_ok() && self.is_ready()) {
                Some(cause) => self.acquire_ownership(&replica, cause).await.map(drop),
                None => result,
            };
            retry_delay = match result {
                Ok(()) => CHECK_INTERVAL,
                Err(error) => {
                    tracing::warn!(tenant = %replica.tenant, %error, "cannot follow the log");
                    // Thousands of replicas may have failed together, because they were too many for the store.
                    sleep(retry_delay.mul_f64(0.5 + fastrand::f64())).await;
                    MAX_RETRY_DELAY.min(2 * retry_delay)
                }
            };
        }
    }
}
