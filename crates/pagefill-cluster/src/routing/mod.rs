//! Takes a request to a server that can answer it.

mod attempts;
pub(crate) mod candidates;
pub(crate) mod client_routes;
mod crash_limit;
mod false_suspicions;
mod keys;
pub(crate) mod rounds;
pub(crate) mod router;
pub(crate) mod routes;
mod sweeps;

use std::sync::{Arc, atomic::AtomicBool};

use derive_new::new;
use tokio_util::sync::CancellationToken;

use crate::{
    membership::registry::Registry, peers::Peers, process::Process, routing::routes::RouteTable,
};

/// Calls the servers of a tenant for a client, an operator or another subsystem.
#[derive(new)]
pub(crate) struct Router {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    routes: Arc<RouteTable>,
    #[new(default)]
    pub false_suspicions: false_suspicions::FalseSuspicions,
    #[new(default)]
    pub has_stopped_without_store: AtomicBool,
    /// See `Node::end_keyed_requests`.
    #[new(default)]
    pub exit_due: CancellationToken,
}
