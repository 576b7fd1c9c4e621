//! What a replica does while another server owns the tenant, or none does.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::{NodeIdentity, StandbyCachePercent, TenantName};
use pagefill_protocol::Event;
use pagefill_runtime::RetryPolicy;
use pagefill_storage::run_blocking;
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    error::RequestError,
    failover::takeover::TakeoverCause,
    message::{Reply, StandbyReport, TenantRequest, Update},
    replication::{
        follower_state::RETURN_PERIOD, replica::Replica, standby_feed::HEARTBEAT_INTERVAL,
    },
    standby::Follower,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Thousands of replicas may fail together, because they are too many for the store.
const RETRY_POLICY: RetryPolicy = RetryPolicy::Exponential {
    initial: CHECK_INTERVAL,
    max: Duration::from_secs(8),
};
/// With no write waiting, a standby waits this long without a reply, as reads are answered meanwhile.
const IDLE_FAILURE_TIMEOUT: Duration = Duration::from_millis(1500);
/// With no write waiting, a takeover leaves the store to the first reads for up to twice this.
const IDLE_TAKEOVER_DELAY: Duration = Duration::from_millis(200);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A replica with no role is closed after this long without a request.
const IDLE_REPLICA_TIMEOUT: Duration = Duration::from_secs(20);
/// Larger updates are decompressed on a blocking thread, as 4 MiB would hold a worker for 10 ms.
const MAX_INLINE_RECORD_BYTES: usize = 64 << 10;

impl Replica {
    fn needs_whole_file(&self) -> bool {
        let is_move_planned = self.follower.lock().is_move_planned();
        is_move_planned
            || self.volume.get_standby_cache_percent() == StandbyCachePercent::EVERYTHING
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
            self.maintenance_due.notify_one();
        }
        if update.is_some_and(|(_, revision, _)| revision > self.log.lock_head().manifest.revision)
        {
            self.log.refresh_manifest(Priority::Commit).await?;
            self.maintenance_due.notify_one();
        }
        Ok(())
    }
}

impl Follower {
    /// Takes missed records and a new manifest from the owner, so that `follow_bucket` need not download them.
    async fn follow_owner(&self, replica: &Replica) -> Result<(), RequestError> {
        let (position, revision) = {
            let head = replica.log.lock_head();
            (head.state.position, head.manifest.revision)
        };
        let owner = (replica.follower.lock().update.as_ref())
            .filter(|(update, _)| {
                update.route.position > position || update.manifest_revision > revision
            })
            .and_then(|(update, _)| update.route.get_owner().cloned());
        if let Some(owner) = owner
            && let Some(copy) =
                (self.read_log_copy(&replica.tenant, &owner, replica.log.create_summary())).await
        {
            replica.log.adopt_copy(copy, Priority::Commit).await?;
            replica.maintenance_due.notify_one();
        }
        Ok(())
    }

    pub async fn apply_update(
        self: &Arc<Self>,
        tenant: &TenantName,
        mut update: Update,
    ) -> Result<Reply, RequestError> {
        if !self.process.is_ready() {
            return Ok(Reply::Refused);
        }
        self.routes.learn_route(tenant, update.route.clone());
        // An idle owner that missed its succession would otherwise never act as the standby.
        let (driver, epoch) = (
            self.replication.get_driver(tenant),
            update.route.position.epoch,
        );
        driver.handle_event(Event::EpochBegun(epoch));
        let status = driver.get_status();
        if status.epoch > epoch || status.has_promised {
            return Ok(Reply::Refused);
        }
        let replica = self.open_replica(tenant).await?;
        let is_state_known = replica.follower.lock().test_update(|last| {
            last.is_owner_complete == update.is_owner_complete
                && last.manifest_revision == update.manifest_revision
        });
        let is_maintenance_due = !update.records.is_empty()
            || update.hot_pages.is_some()
            || update.is_move_planned
            || !is_state_known;
        let (records, log) = (std::mem::take(&mut update.records), replica.log.clone());
        let record_bytes: usize = records.iter().map(|(_, bytes)| bytes.len()).sum();
        let apply_records = move || log.apply_encoded_records(records);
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
        if is_maintenance_due {
            replica.maintenance_due.notify_one();
        }
        Ok(Reply::Standby(StandbyReport {
            is_current,
            is_ready,
            disk_bytes: replica.volume.measure_disk_usage(),
            missing_page_count: replica.volume.count_missing_pages(),
        }))
    }

    /// Returns whether an unresponsive owner is to be replaced although no write needs it.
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
                timeout(self.peers.get_peer_takeover_timeout(owner), call).await,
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
            && self.peers.get_unresponsive_duration(owner).is_zero()
            && !self.registry.has_other_process(owner)
            && last_update_at
                .is_some_and(|time| time.elapsed() < HEARTBEAT_INTERVAL + CHECK_INTERVAL);
        let has_failed = !is_known_alive
            && match self.peers.probe(owner, IDLE_FAILURE_TIMEOUT).await {
                // Without outgoing connections it cannot transfer the tenant by itself.
                Some(load) => load.is_store_unreachable,
                None => self.confirm_owner_failure(replica, owner).await,
            };
        has_failed.then_some(TakeoverCause::Demand { has_request: false })
    }

    /// Follows the log, stands by or takes over as the log's ownership calls for, and closes an unused replica.
    pub async fn run_follower(self: Arc<Self>, replica: Arc<Replica>) {
        let mut maintenance = None;
        let (mut last_probe, mut backoff) = (Instant::now(), RETRY_POLICY.start_backoff());
        loop {
            _ = timeout_at(
                self.process.get_next_tick(CHECK_INTERVAL),
                replica.follower_wakeup.notified(),
            )
            .await;
            while replica.get_owner().is_some() {
                maintenance = None;
                // Stepping down sends this.
                replica.follower_wakeup.notified().await;
            }
            let result = match self.follow_owner(&replica).await {
                Ok(()) => replica.follow_bucket(&mut last_probe).await,
                error => error,
            };
            // Read before the route, which names this server until its release seal has landed.
            let is_sealing = replica.driver.get_status().is_sealing;
            let route = replica.get_route();
            let is_standby = route.get_standby() == Some(&self.process.identity);
            let (is_owner_needed, is_unused) = {
                let mut follower = replica.follower.lock();
                let is_idle = follower.last_use.elapsed() > IDLE_REPLICA_TIMEOUT
                    && !follower.may_regain_ownership()
                    && !replica.has_running_operation();
                (
                    std::mem::take(&mut follower.is_owner_needed),
                    is_idle && !is_standby && route.get_owner() != Some(&self.process.identity),
                )
            };
            if replica.is_deleted() || is_unused {
                return self.replication.spawn_closure(replica);
            }
            maintenance = is_standby.then(|| {
                maintenance.take().unwrap_or_else(|| {
                    let (follower, replica) = (self.clone(), replica.clone());
                    AbortOnDropHandle::new(tokio::spawn(async move {
                        tokio::join!(
                            biased;
                            follower.run_standby_maintenance(&replica),
                            follower.run_selection_loads(&replica),
                        );
                    }))
                })
            });
            let cause = match route.get_owner() {
                Some(owner) if is_standby => {
                    self.watch_owner(&replica, owner, is_owner_needed).await
                }
                owner => (is_owner_needed || !is_sealing && owner == Some(&self.process.identity))
                    .then_some(TakeoverCause::Demand { has_request: false }),
            };
            let result = match cause.filter(|_| result.is_ok() && self.process.is_ready()) {
                Some(cause) => {
                    let _permit = self.process.repair_budget.admit_background_work().await;
                    (self.takeovers.acquire_ownership(&replica, cause).await).map(drop)
                }
                None => result,
            };
            match result {
                Ok(()) => backoff = RETRY_POLICY.start_backoff(),
                Err(error) => {
                    tracing::warn!(tenant = %replica.tenant, %error, "cannot follow the log");
                    sleep(backoff.next_delay()).await;
                }
            }
        }
    }

    /// Keeps the working set local, and the file within a standby's budget unless the tenant is coming here.
    async fn run_standby_maintenance(&self, replica: &Replica) {
        let mut loaded_percent = None;
        loop {
            if replica.follower.lock().is_ready {
                (self.process.store.get_cpu_pressure().wait_for_spare_cpu()).await;
            }
            let percent = replica.volume.get_standby_cache_percent();
            let may_trim = {
                let follower = replica.follower.lock();
                follower.test_update(|update| update.is_owner_complete)
                    || !follower.may_regain_ownership()
            };
            let needs_whole_file = replica.needs_whole_file();
            let maintenance = async {
                self.maintain_working_set(replica).await?;
                replica.follower.lock().is_ready = true;
                replica.database.open_spare_connections().await;
                if loaded_percent.replace(percent) != Some(percent) {
                    replica.get_profile_state().selection_changed.notify_one();
                }
                let fill_cancellation = async {
                    while replica.needs_whole_file() {
                        sleep(CHECK_INTERVAL).await;
                    }
                };
                match (needs_whole_file, may_trim) {
                    (true, _) => {
                        tokio::select! {
                            biased;
                            result = replica.volume.fill() => result,
                            () = fill_cancellation => Ok(()),
                        }
                    }
                    // This task outlives a takeover until the follower's next check.
                    (false, true) if replica.get_owner().is_none() => {
                        replica.volume.trim_to_standby_budget().await
                    }
                    (false, _) => Ok(()),
                }
            };
            match maintenance.await {
                Ok(()) => {
                    _ = timeout(RETURN_PERIOD, replica.maintenance_due.notified()).await;
                    // Meanwhile more updates arrive, and a checkpoint moves the volume onto them.
                    sleep(MAINTENANCE_INTERVAL).await;
                }
                Err(error) => {
                    tracing::warn!(tenant = %replica.tenant, %error, "standby maintenance failed");
                    sleep(CHECK_INTERVAL).await;
                }
            }
        }
    }
}
