//! This server process: its identity, options, store and life cycle. Every subsystem has it.

pub(crate) mod bucket_lease;
pub(crate) mod data_directory;
pub(crate) mod repair_budget;
pub(crate) mod speed_probe;
mod stall_probe;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_format::{NodeIdentity, TenantName};
use pagefill_store::Store;
use tokio::{sync::SetOnce, task::JoinHandle, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    error::StartError,
    options::NodeOptions,
    placement::domains::format_location,
    process::{
        bucket_lease::BucketLease, repair_budget::RepairBudget, speed_probe::SpeedProbe,
        stall_probe::StallHistory,
    },
};

pub(crate) struct Process {
    pub identity: NodeIdentity,
    pub options: NodeOptions,
    pub store: Store,
    pub bucket_lease: BucketLease,
    pub repair_budget: RepairBudget,
    pub speed_probe: SpeedProbe,
    pub stall_history: parking_lot::Mutex<StallHistory>,
    /// While set, this server acts as a draining one.
    pub is_slow: AtomicBool,
    /// A drain has succeeded, so the disk may be discarded at any time, and counts for no commit.
    pub is_drained: AtomicBool,
    pub started_at: Instant,
    pub joined: CancellationToken,
    pub draining: CancellationToken,
    pub stopping: CancellationToken,
    /// Why this server had to leave the cluster.
    pub eviction: SetOnce<Arc<StartError>>,
}

impl Process {
    pub fn new(store: Store, options: NodeOptions, address: String) -> Result<Self, StartError> {
        Ok(Self {
            identity: NodeIdentity {
                id: options.node_id.clone(),
                incarnation: fastrand::u64(..),
                rack: format_location(options.zone.as_deref(), &options.rack),
                address,
            },
            options,
            bucket_lease: BucketLease::new(&store)?,
            store,
            repair_budget: RepairBudget::default(),
            speed_probe: SpeedProbe::default(),
            stall_history: Default::default(),
            is_slow: false.into(),
            is_drained: false.into(),
            started_at: Instant::now(),
            joined: CancellationToken::new(),
            draining: CancellationToken::new(),
            stopping: CancellationToken::new(),
            eviction: SetOnce::new(),
        })
    }

    pub fn is_ready(&self) -> bool {
        !self.is_draining() && !self.is_store_unreachable()
    }

    pub fn is_draining(&self) -> bool {
        self.draining.is_cancelled() || self.is_slow.load(Relaxed)
    }

    pub fn is_store_unreachable(&self) -> bool {
        *self.bucket_lease.is_store_unreachable.borrow()
    }

    pub fn has_store_access(&self) -> bool {
        self.bucket_lease.is_live() && !self.is_store_unreachable()
    }

    /// Runs `task` until the server stops.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        // Unboxed, the wrapper would be three times the size of `task`, and a spawn copies it ten times.
        let task = Box::pin(task);
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(task))
    }

    /// Returns the next multiple of `interval` since the server's start. Periodic checks that wait for
    /// it share one wakeup, and wakeups are most of an idle server's CPU time.
    pub fn get_next_tick(&self, interval: Duration) -> Instant {
        let tick_count = self.started_at.elapsed().as_nanos() / interval.as_nanos() + 1;
        self.started_at + Duration::from_nanos((tick_count * interval.as_nanos()) as u64)
    }

    pub fn get_tenants_directory(&self) -> PathBuf {
        self.options.data_dir.join("tenants")
    }

    pub fn get_tenant_directory(&self, tenant: &TenantName) -> PathBuf {
        self.get_tenants_directory().join(tenant.as_str())
    }

    pub fn get_scratch_directory(&self) -> PathBuf {
        self.options.data_dir.join("scratch")
    }
}
