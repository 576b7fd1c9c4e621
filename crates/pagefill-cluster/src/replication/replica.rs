//! A tenant as one server has it open: its log, volume and connections, as owner or as follower.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::future::BoxFuture;
use pagefill_format::{NodeIdentity, Position, Slot, TenantName};
use pagefill_runtime::NextFlight;
use pagefill_sqlite::{Database, Workload};
use pagefill_storage::{KnownEnd, Log, LogHead, LogObserver, StorageError};
use pagefill_volume::Volume;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    extensions::Extensions,
    keys::ring::KeyRing,
    message::route::Route,
    placement::GroupPeers,
    replication::{
        follower_state::FollowerState, group::GroupDriver, log_ends::LogEnds, owner::Owner,
        seal_batch::WriteLookups,
    },
};

pub(crate) struct Replica {
    pub tenant: TenantName,
    pub log: Arc<Log>,
    pub volume: Arc<Volume>,
    pub database: Arc<Database>,
    pub key_ring: Option<Arc<KeyRing>>,
    pub driver: Arc<GroupDriver>,
    pub(super) log_ends: Arc<LogEnds>,
    /// Changed only by the driver.
    pub(super) owner: Mutex<Option<Arc<Owner>>>,
    pub follower: Mutex<FollowerState>,
    /// Wakes the task that does a follower's background work.
    pub follower_wakeup: Notify,
    pub maintenance_due: Notify,
    /// Notified when a seal of this server ends, or it becomes the owner.
    pub role_changed: Notify,
    pub write_lookups: WriteLookups,
    /// Why the last write to the log failed, if it did.
    pub last_store_error: Mutex<Option<String>>,
    /// How many slots the first round of a probe or a seal covers.
    pub probe_window: AtomicU64,
    pub(super) probes: NextFlight<(), StorageError>,
    pub request_count: AtomicU64,
    pub requests_per_second: AtomicU64,
    /// When `request_count` was last reset from above zero, or this server became the owner.
    pub active_at: Mutex<Instant>,
    /// Each running operation of an operator holds a clone.
    pub(super) operations: Arc<()>,
    pub extensions: Extensions,
    pub closing: CancellationToken,
}

impl LogObserver for Replica {
    fn observe_head(&self, head: &LogHead) {
        self.driver.observe_head(self, head);
        // An end is removed once the manifest has reached it, and otherwise only moves forward.
        let end = head.get_known_end();
        self.log_ends
            .replace_end(&self.tenant, end, |known| match end {
                _ if head.state.is_deleted => false,
                Some(_) => known.position >= head.state.position,
                None => known.position > head.state.position,
            });
    }

    fn persist_known_end(&self, end: KnownEnd) -> BoxFuture<'_, ()> {
        Box::pin(self.log_ends.persist_end(&self.tenant, end))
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

    /// Keeps the tenant from being closed as idle, until the result is dropped.
    pub fn keep_active(&self) -> Arc<()> {
        *self.active_at.lock() = Instant::now();
        self.operations.clone()
    }

    pub fn has_running_operation(&self) -> bool {
        Arc::strong_count(&self.operations) > 1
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
        *self.active_at.lock() = Instant::now();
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

    pub fn get_peers(&self) -> GroupPeers {
        (self.log.lock_head().state.ownership.as_deref())
            .map_or_else(GroupPeers::default, GroupPeers::from)
    }

    pub fn has_store_error(&self) -> bool {
        self.last_store_error.lock().is_some()
    }

    /// Returns whether the log names `identity` as the standby, as far as this replica has read it.
    pub fn is_current_standby(&self, identity: &NodeIdentity) -> bool {
        let has_caught_up = self.follower.lock().has_caught_up;
        has_caught_up && self.get_route().get_standby() == Some(identity)
    }

    /// Runs `step`, a round trip to the group or the log, and meanwhile fetches the pages that `workload` needs.
    pub(crate) async fn overlap_prefetch<T>(
        &self,

        workload: Option<&Arc<Workload>>,
        step: impl Future<Output = T>,
    ) -> T {
        let prefetch = async {
            if let Some(workload) = workload
                && self.database.admits_optional_prefetch(workload)
            {
                self.database.prefetch(workload).await;
            }
            std::future::pending().await
        };
        // Reads that the prefetch has started go on, and the request joins them.
        tokio::select! { biased; output = step => output, never = prefetch => never }
    }
}
