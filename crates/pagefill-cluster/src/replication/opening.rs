//! Opens and closes replicas.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use pagefill_format::{Position, TenantName};
use pagefill_protocol::Event;
use pagefill_sqlite::Database;
use pagefill_storage::{Log, LogCopy, LogObserver, StorageError, TenantBucket};
use pagefill_store::Priority;
use pagefill_volume::{Volume, VolumeError};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    error::RequestError,
    extensions::Extensions,
    message::route::Route,
    replication::{
        Replication, follower_state::FollowerState, probes::create_probes, replica::Replica,
        replica_table::FailedOpen, shipping::MAX_LOG_END_AGE,
    },
};

impl Replication {
    /// Returns the replica, opening it in one round trip if needed. It may be behind the log.
    pub async fn open_replica(
        self: &Arc<Self>,
        tenant: &TenantName,
        priority: Priority,
    ) -> Result<Arc<Replica>, RequestError> {
        self.open_replica_from(tenant, priority, async { None })
            .await
    }

    /// Like `open_replica`. For a tenant that is known to be closed, the same round trip finds the
    /// end of the log, so that a seal can follow at once.
    pub async fn open_for_takeover(
        self: &Arc<Self>,
        tenant: &TenantName,
    ) -> Result<Arc<Replica>, RequestError> {
        let route = (self.routes.get_route(tenant)).filter(|route| route.ownership.is_none());
        let expected_end = route.map(|route| route.position);
        self.open_replica_with(tenant, Priority::Urgent, async { None }, expected_end)
            .await
    }

    /// Like `open_replica`, and downloads only what the result of `read_copy` lacks.
    pub async fn open_replica_from(
        self: &Arc<Self>,
        tenant: &TenantName,
        priority: Priority,
        read_copy: impl Future<Output = Option<LogCopy>>,
    ) -> Result<Arc<Replica>, RequestError> {
        self.open_replica_with(tenant, priority, read_copy, None)
            .await
    }

    async fn open_replica_with(
        self: &Arc<Self>,
        tenant: &TenantName,
        priority: Priority,
        read_copy: impl Future<Output = Option<LogCopy>>,
        expected_end: Option<Position>,
    ) -> Result<Arc<Replica>, RequestError> {
        match self.replicas.find_replica(tenant) {
            Some(replica) if replica.is_deleted() => self.close_replica(&replica, false).await,
            Some(replica) => return Ok(replica),
            None => {}
        }
        // Only an urgent open has a client waiting.
        let _permit = match priority {
            Priority::Urgent => None,
            _ => self.process.repair_budget.admit_background_work().await,
        };
        // Before the lock, so that an urgent open never waits for a failed peer.
        let copy = read_copy.await;
        let arrived_at = Instant::now();
        let mut last_failure = self.replicas.lock_directory(tenant).await;
        if let Some(replica) = self.replicas.find_replica(tenant) {
            return Ok(replica);
        }
        if let Some(failure) =
            (last_failure.as_ref()).filter(|failure| failure.applies_to(arrived_at))
        {
            return Err(failure.error.clone());
        }
        let started_at = Instant::now();
        let result = Box::pin(self.create_replica(tenant, priority, copy, expected_end)).await;
        *last_failure = result.clone().err().map(|error| FailedOpen {
            error,
            started_at,
            ended_at: Instant::now(),
        });
        result
    }

    /// The caller holds the lock of the tenant's directory.
    async fn create_replica(
        self: &Arc<Self>,
        tenant: &TenantName,
        priority: Priority,
        copy: Option<LogCopy>,
        expected_end: Option<Position>,
    ) -> Result<Arc<Replica>, RequestError> {
        let bucket = TenantBucket::new(&self.process.store, tenant);
        let open_log = async {
            match copy {
                Some(copy) => Log::open_from_copy(bucket.clone(), copy, priority).await,
                None => (Log::open_settled(bucket.clone(), priority).await).map(Arc::new),
            }
        };
        let find_end = async {
            let find = Log::find_free_end(&bucket, expected_end?, priority);
            timeout(MAX_LOG_END_AGE, find).await.ok()?
        };
        let (log, free_end) = tokio::try_join!(biased; open_log, find_end.map(Ok))?;
        if let Some(end) = self.log_ends.find_end(tenant) {
            log.record_known_end(end);
        }
        let driver = self.get_driver(tenant);
        let has_found_end = free_end.is_some_and(|end| {
            driver.record_peer_progress(&log);
            log.adopt_free_end(end)
        });
        let volume = Volume::open(
            self.process.get_tenant_directory(tenant),
            log.clone(),
            self.background_limits.clone(),
        )
        .await;
        if let Err(VolumeError::Storage(StorageError::LogGap { .. })) = volume {
            self.announce_gap(&log).await;
        }
        let volume = volume?;
        let probe_window = match has_found_end {
            true => 1,
            false => log.lock_head().manifest.tail_length_hint,
        };
        let replica = Arc::new(Replica {
            tenant: tenant.clone(),
            log,
            database: Database::new(
                volume.clone(),
                self.process
                    .options
                    .get_database_options(self.database_resources.clone()),
            ),
            volume,
            key_ring: self.key_ring.clone(),
            driver,
            log_ends: self.log_ends.clone(),
            owner: Mutex::default(),
            follower: FollowerState::new().into(),
            follower_wakeup: Notify::new(),
            maintenance_due: Notify::new(),
            role_changed: Notify::new(),
            write_lookups: Default::default(),
            last_store_error: Mutex::default(),
            probe_window: u64::from(probe_window).into(),
            probes: create_probes(),

            request_count: 0.into(),
            requests_per_second: 0.into(),
            operations: Arc::default(),
            active_at: Instant::now().into(),
            extensions: Extensions::default(),
            closing: self.process.stopping.child_token(),
        });
        replica.follower.lock().has_caught_up = has_found_end;
        replica
            .log
            .set_observer(Arc::downgrade(&replica) as Weak<dyn LogObserver>);
        replica
            .driver
            .attach_replica(&replica, &replica.log.lock_head());
        self.replicas.insert_replica(replica.clone());
        if let Some(tasks) = self.tasks.upgrade() {
            tasks.spawn_replica_tasks(&replica);
        }
        Ok(replica)
    }

    /// Closes `replica` in the background, and deletes its files.
    pub fn spawn_closure(self: &Arc<Self>, replica: Arc<Replica>) {
        let replication = self.clone();
        self.process
            .spawn(async move { replication.close_replica(&replica, false).await });
    }

    /// Ends this server's part in the last group of `tenant`, if `route` names no owner.
    pub fn observe_release(self: &Arc<Self>, tenant: &TenantName, route: &Route) {
        if route.ownership.is_some()
            || !self.routes.is_former_member(tenant, &self.process.identity)
        {
            return;
        }
        (self.get_driver(tenant)).handle_event(Event::EpochBegun(route.position.epoch));
        if let Some(replica) = self.replicas.find_replica(tenant)
            && replica.is_current_standby(&self.process.identity)
        {
            let replication = self.clone();
            (self.process).spawn(async move { replication.close_released_replica(&replica).await });
        }
    }

    /// Closes `replica` and keeps its files, unless the tenant has an owner again or is about to.
    pub async fn close_released_replica(&self, replica: &Arc<Replica>) {
        let _directory = self.replicas.lock_directory(&replica.tenant).await;
        let route = self.routes.get_route(&replica.tenant);
        if route.is_some_and(|route| route.ownership.is_none())
            && !replica.driver.get_status().is_sealing
        {
            self.close_locked_replica(replica, true).await;
        }
    }

    pub async fn close_replica(&self, replica: &Arc<Replica>, keeps_files: bool) {
        let _directory = self.replicas.lock_directory(&replica.tenant).await;
        self.close_locked_replica(replica, keeps_files).await;
    }

    /// The caller holds the lock of the tenant's directory.
    async fn close_locked_replica(&self, replica: &Arc<Replica>, keeps_files: bool) {
        if self
            .replicas
            .find_replica(&replica.tenant)
            .is_some_and(|current| Arc::ptr_eq(&current, replica))
        {
            replica.closing.cancel();
            replica.driver.detach_replica(replica);
            self.replicas.remove_replica(&replica.tenant);
            // The route table may lack the log's last seal, and still name this server as the owner.
            let route = Route::from(&replica.log.lock_head().state);
            if route.supersedes(self.routes.get_route(&replica.tenant).as_ref()) {
                self.routes.learn_route(&replica.tenant, route);
            }
            replica.volume.close(keeps_files).await;
        }
    }
}
