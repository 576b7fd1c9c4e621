//! The tenants that this server has open, and the groups that make their commits durable.

mod append_batches;
pub(crate) mod commit;
mod commit_notice;
pub(crate) mod follower_state;
pub(crate) mod group;
pub(crate) mod lease_renewal;
pub(crate) mod log_ends;
mod opening;
pub(crate) mod owner;
mod probes;
mod redirects;
pub(crate) mod replica;
pub(crate) mod replica_table;
pub(crate) mod seal_batch;
mod shipping;
pub(crate) mod standby_feed;
mod suspension;
mod upload;
pub(crate) mod wal;

use std::{
    collections::HashMap,
    fs::File,
    sync::{Arc, Weak},
};

use derive_new::new;
use pagefill_format::TenantName;
use pagefill_sqlite::SharedResources;
use pagefill_volume::BackgroundLimits;
use parking_lot::Mutex;

use crate::{
    keys::ring::KeyRing,
    membership::registry::Registry,
    peers::Peers,
    process::Process,
    replication::{
        append_batches::AppendBatches,
        group::{GroupDriver, timers::Timers},
        log_ends::LogEnds,
        owner::Owner,
        replica::Replica,
        replica_table::ReplicaTable,
        suspension::Suspensions,
        wal::WriteAheadLog,
    },
    routing::{Router, routes::RouteTable},
};

/// Starts the background work of higher layers for a tenant.
pub(crate) trait TenantTasks: Send + Sync {
    fn spawn_replica_tasks(&self, replica: &Arc<Replica>);

    /// Called once the seal of `owner` has won.
    fn spawn_owner_tasks(&self, replica: &Arc<Replica>, owner: &Arc<Owner>);
}

/// Opens replicas, and runs each tenant's replica group.
#[derive(new)]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub(crate) struct Replication {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    router: Arc<Router>,
    tasks: Weak<dyn TenantTasks>,
    key_ring: Option<Arc<KeyRing>>,
    pub background_limits: Arc<BackgroundLimits>,
    /// Held here, since whatever uses a tenant's files holds this.
    _data_directory_lock: File,
    #[new(default)]
    pub wal: WriteAheadLog,
    #[new(default)]
    pub log_ends: Arc<LogEnds>,
    #[new(default)]
    drivers: Mutex<HashMap<TenantName, Arc<GroupDriver>>>,
    #[new(default)]
    timers: Timers,
    #[new(default)]
    append_batches: AppendBatches,
    #[new(default)]
    suspensions: Suspensions,
    #[new(default)]
    database_resources: Arc<SharedResources>,
}
