//! A tenant as one server has it open: its log, volume and connections, as owner or as follower.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use pagefill_format::{Position, Slot, TenantName};
use pagefill_sqlite::Database;
use pagefill_storage::{Log, LogHead, LogObserver, StorageError, TenantBucket};
use pagefill_store::Priority;
use pagefill_volume::Volume;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    ErrorKind, Node, RequestError,
    execution::admission::RequestLimits,
    message::Route,
    replication::{group::GroupDriver, owner::Owner},
    shared_wait::SharedWaits,
    standby::follower::FollowerState,
    transport::keys::KeyRing,
};

/// The least time between the starts of two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(8);
const MAX_PROBED_GROWTH: u64 = 16;

type Probe = Shared<BoxFuture<'static, Result<(), StorageError>>>;

/// One probe runs at a time, and all requests that arrive meanwhile share the next. So a slow store
/// gets no more requests from a tenant, however many of its clients wait.
#[derive(Default)]
struct Probes {
    /// Has not sent a request yet.
    next: Option<Probe>,
    last: Option<Probe>,
    last_start: Option<Instant>,
}

pub(crate) struct FailedOpen {
    error: RequestError,
    started_at: Instant,
    ended_at: Instant,
}

/// Holds the last failed open, for the requests that wait for the lock.
pub(crate) type DirectoryLock = tokio::sync::Mutex<Option<FailedOpen>>;

impl FailedOpen {
    /// Returns whether it answers a request that arrived at `arrived_at`. That a tenant does not
    /// exist must have been read after that time.
    fn applies_to(&self, arrived_at: Instant) -> bool {
        match self.error.kind {
            ErrorKind::Unavailable => self.ended_at > arrived_at,
            _ => self.started_at > arrived_at,
        }
    }
}

pub(crate) struct Replica {
    pub tenant: TenantName,
    pub log: Arc<Log>,
    pub volume: Arc<Volume>,
    pub database: Arc<Database>,
    pub key_ring: Option<Arc<KeyRing>>,
    pub driver: Arc<GroupDriver>,
    /// Changed only by the driver.
    owner: Mutex<Option<Arc<Owner>>>,
    pub follower: Mutex<FollowerState>,
    /// Wakes the task that does a follower's background work.
    pub follower_wakeup: Notify,
    pub upkeep_due: Notify,
    /// Notified when a seal of this server ends, or it becomes the owner.
    pub role_changed: Notify,
    /// Why the last write to the log failed, if it did.
    pub last_store_error: Mutex<Option<String>>,
    /// How many slots the first round of a probe or a seal covers.
    pub probe_window: AtomicU64,
    probes: Mutex<Probes>,
    pub last_slow_request_log: Mutex<Option<Instant>>,
    pub request_count: AtomicU64,
    pub requests_per_second: AtomicU64,
    pub limits: RequestLimits,
    /// The running owner lookups, by `has_request`.
    pub owner_lookups: SharedWaits<bool, Result<Route, RequestError>>,
    pub closing: CancellationToken,
}

impl LogObserver for Replica {
    fn observe_head(&self, head: &LogHead) {
        self.driver.observe_head(self, head);
    }
}

impl Replica {
    pub fn get_owner(&self) -> Option<Arc<Owner>> {
        self.owner.lock().clone()
    }

    pub fn get_route(&self) -> Route {
        let mut route = Route::from(&self.log.lock_head().state);
        if let Some(owner) = self.get_owner() {
            route.txid = route.txid.max(*owner.durable_txid.borrow());
            if route.position.epoch < owner.first_epoch {
                route.position = Position {
                    slot: Slot::MAX,
                    ..route.position
                };
                route.ownership.clone_from(&owner.first_ownership);
            }
        }
        route
    }

    /// Runs `task` until the replica closes.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.closing.clone().run_until_cancelled_owned(task));
    }

    pub fn is_deleted(&self) -> bool {
        self.log.lock_head().state.is_deleted
    }

    pub fn get_size(&self) -> u64 {
        self.volume
            .page_size
            .to_byte_count(self.log.lock_head().stack.get_page_count())
    }

    pub fn set_owner(&self, owner: Arc<Owner>) {
        *self.owner.lock() = Some(owner);
        self.probe_window.store(1, Relaxed);
        self.follower_wakeup.notify_one();
        self.role_changed.notify_waiters();
    }

    pub fn remove_owner(&self) {
        let Some(owner) = self.owner.lock().take() else {
            return;
        };
        owner.stepped_down.cancel();
        let has_owned = owner.stored.borrow().0 >= owner.first_epoch;
        self.follower.lock().record_step_down(has_owned);
        self.follower_wakeup.notify_one();
        tracing::info!(tenant = %self.tenant, epoch = %owner.get_epoch(), "no longer the owner");
    }

    /// Starts a probe, after which the replica holds every commit that was durable when the call began.
    pub fn probe_log(self: &Arc<Self>) -> Probe {
        let mut probes = self.probes.lock();
        let earliest_start = probes
            .last_start
            .map(|start| start + PROBE_INTERVAL)
            .filter(|start| *start > Instant::now());
        let running = (probes.last.clone()).filter(|probe| probe.clone().now_or_never().is_none());
        probes
            .next
            .get_or_insert_with(|| self.clone().spawn_probe(running, earliest_start))
            .clone()
    }

    /// Returns once the newest probe, if there is one, has ended.
    pub async fn wait_for_last_probe(&self) {
        let probe = {
            let probes = self.probes.lock();
            probes.next.clone().or_else(|| probes.last.clone())
        };
        OptionFuture::from(probe).await;
    }

    fn spawn_probe(
        self: Arc<Self>,
        running: Option<Probe>,
        earliest_start: Option<Instant>,
    ) -> Probe {
        let task = tokio::spawn(async move {
            // Its waiters have waited through the same failure of the store.
            if let Some(Err(error @ StorageError::Store(_))) = OptionFuture::from(running).await {
                self.probes.lock().next = None;
                return Err(error);
            }
            if let Some(start) = earliest_start {
                tokio::time::sleep_until(start).await;
            }
            {
                let mut probes = self.probes.lock();
                (probes.last, probes.last_start) = (probes.next.take(), Some(Instant::now()));
            }
            self.driver.record_peer_progress(&self.log);
            let start = self.log.get_position();
            self.log
                .catch_up(self.probe_window.load(Relaxed), Priority::Urgent)
                .await?;
            // The first probe reads the whole tail, which says nothing about how fast the log grows.
            let is_first = !std::mem::replace(&mut self.follower.lock().has_caught_up, true);
            let growth = self.log.get_position().slot.distance_from(start.slot);
            self.probe_window.store(
                1 + growth.min(if is_first { 1 } else { MAX_PROBED_GROWTH }),
                Relaxed,
            );
            Ok(())
        });
        task.map(|result| result.expect("a probe does not panic"))
            .boxed()
            .shared()
    }
}

impl Node {
    pub(crate) fn find_replica(&self, tenant: &TenantName) -> Option<Arc<Replica>> {
        self.replicas.lock().get(tenant).cloned()
    }

    pub(crate) fn list_replicas(&self) -> Vec<Arc<Replica>> {
        self.replicas.lock().values().cloned().collect()
    }

    /// Serializes whatever opens, closes or deletes the tenant's directory.
    pub(crate) async fn lock_directory(
        &self,
        tenant: &TenantName,
    ) -> tokio::sync::OwnedMutexGuard<Option<FailedOpen>> {
        let lock = {
            let mut locks = self.directory_locks.lock();
            // Often enough to bound the table, and rarely enough for a burst of opens.
            if locks.len().is_power_of_two() {
                locks.retain(|_, lock| lock.strong_count() > 0);
            }
            let lock = locks
                .get(tenant)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            locks.insert(tenant.clone(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Returns the replica, opening it in one round trip if needed. It may be behind the log.
    pub(crate) async fn open_replica(
        self: &Arc<Self>,
        tenant: &TenantName,
        priority: Priority,
    ) -> Result<Arc<Replica>, RequestError> {
        match self.find_replica(tenant) {
            Some(replica) if replica.is_deleted() => self.close_replica(&replica, false).await,
            Some(replica) => return Ok(replica),
            None => {}
        }
        let arrived_at = Instant::now();
        let mut last_failure = self.lock_directory(tenant).await;
        if let Some(replica) = self.find_replica(tenant) {
            return Ok(replica);
        }
        if let Some(failure) =
            (last_failure.as_ref()).filter(|failure| failure.applies_to(arrived_at))
        {
            return Err(failure.error.clone());
        }
        let started_at = Instant::now();
        let result = self.create_replica(tenant, priority).await;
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
    ) -> Result<Arc<Replica>, RequestError> {
        let log = Arc::new(
            Log::open_for_serving(TenantBucket::new(&self.store, tenant), priority).await?,
        );
        let volume = Volume::open(
            self.get_tenant_directory(tenant),
            log.clone(),
            self.background_limits.clone(),
        )
        .await?;
        let tail_length_hint = log.lock_head().manifest.tail_length_hint;
        let replica = Arc::new(Replica {
            tenant: tenant.clone(),
            log,
            database: Database::new(volume.clone(), self.options.get_database_options()),
            volume,
            key_ring: self.key_ring.get().cloned(),
            driver: self.get_driver(tenant),
            owner: Mutex::default(),
            follower: FollowerState::new().into(),
            follower_wakeup: Notify::new(),
            upkeep_due: Notify::new(),
            role_changed: Notify::new(),
            last_store_error: Mutex::default(),
            probe_window: u64::from(tail_length_hint).into(),
            probes: Mutex::default(),
            last_slow_request_log: Mutex::default(),
            request_count: 0.into(),
            requests_per_second: 0.into(),
            limits: RequestLimits::for_tenant(),
            owner_lookups: SharedWaits::default(),
            closing: self.stopping.child_token(),
        });
        replica
            .log
            .set_observer(Arc::downgrade(&replica) as Weak<dyn LogObserver>);
        replica
            .driver
            .attach_replica(&replica, &replica.log.lock_head());
        self.replicas.lock().insert(tenant.clone(), replica.clone());
        replica.spawn(self.clone().run_follower(replica.clone()));
        Ok(replica)
    }

    /// Closes `replica` in the background, and deletes its files.
    pub(crate) fn spawn_closure(self: &Arc<Self>, replica: Arc<Replica>) {
        let node = self.clone();
        self.spawn(async move { node.close_replica(&replica, false).await });
    }

    pub(crate) async fn close_replica(&self, replica: &Arc<Replica>, keeps_files: bool) {
        let _directory = self.lock_directory(&replica.tenant).await;
        if self
            .find_replica(&replica.tenant)
            .is_some_and(|current| Arc::ptr_eq(&current, replica))
        {
            replica.closing.cancel();
            replica.driver.detach_replica(replica);
            self.replicas.lock().remove(&replica.tenant);
            // The route table may lack the log's last seal, and still name this server as the owner.
            let route = Route::from(&replica.log.lock_head().state);
            if route.supersedes(self.get_route(&replica.tenant).as_ref()) {
                self.learn_route(&replica.tenant, route);
            }
            replica.volume.close(keeps_files).await;
        }
    }
}
