//! Measures this server's load, and applies `placement` to the cluster.

mod cleanup;
pub(crate) mod group_selection;
mod load;
mod rebalancing;

use std::{collections::HashMap, sync::Arc};

use derive_new::new;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    balancing::rebalancing::IncomingTenants,
    membership::registry::Registry,
    peers::Peers,
    placement::Load,
    process::Process,
    replication::{Replication, replica_table::ReplicaTable},
    routing::routes::RouteTable,
};

/// This server's load, and the moves of tenants that change it.
#[derive(new)]
pub(crate) struct Balancer {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    replication: Arc<Replication>,
    /// What pings report.
    #[new(default)]
    load: Mutex<Load>,
    /// For each rack, how many of its tenants have this server as their standby.
    #[new(default)]
    rack_standby_counts: Mutex<HashMap<String, u32>>,
    /// When a worker thread last ran `run_heartbeat`.
    #[new(default)]
    heartbeat_at: Mutex<Option<Instant>>,
    #[new(default)]
    incoming_tenants: Mutex<IncomingTenants>,
}
