//! Keeps a tenant's standby current.

mod follower;
mod load_pacer;
mod profile;
pub(crate) mod updates;
mod working_set;

use std::sync::Arc;

use derive_new::new;
use tokio::sync::Semaphore;

use crate::{
    balancing::Balancer,
    failover::takeover::Takeovers,
    membership::registry::Registry,
    peers::Peers,
    process::Process,
    replication::{Replication, replica_table::ReplicaTable},
    routing::routes::RouteTable,
    standby::load_pacer::LoadPacer,
};

/// How many reads of 256 KiB a server has in flight, for all its standbys. They keep up the rate
/// of its `LoadPacer` under CPU pressure while a call takes up to 60 ms.
pub(crate) const MAX_PEER_READ_COUNT: usize = 8;

/// This server's part in the tenants that it has open and does not own.
#[derive(new)]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub(crate) struct Follower {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    replication: Arc<Replication>,
    balancer: Arc<Balancer>,
    takeovers: Arc<Takeovers>,
    #[new(value = "Semaphore::new(MAX_PEER_READ_COUNT)")]
    peer_reads: Semaphore,
    /// Precedes `peer_reads` for all but a standby's first reads, which thus wait for only this many others.
    #[new(value = "Semaphore::new(MAX_PEER_READ_COUNT)")]
    late_peer_reads: Semaphore,
    #[new(default)]
    read_pacer: LoadPacer,
    /// Held for each read of selected pages and the pause after it.
    #[new(default)]
    selection_reads: tokio::sync::Mutex<()>,
}
