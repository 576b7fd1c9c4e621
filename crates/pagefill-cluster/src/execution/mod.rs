//! Admits and runs the SQL that reaches this server.

pub(crate) mod admission;
mod attempt_handler;
mod backpressure;
pub(crate) mod cancellation;
mod grant;
mod idempotency;
mod inline;
mod job;
mod keys;
mod lock_holder;
pub(crate) mod metering;
mod pipeline;
mod request_handlers;
mod scheduler;
mod schema_change;
mod sessions;
mod statement_history;
mod stream_connection;
pub(crate) mod streams;
mod waiter_limit;
mod write_admission;

use std::sync::Arc;

use derive_new::new;

use crate::{
    execution::{admission::Admission, metering::UsageMeter},
    peers::Peers,
    process::Process,
    replication::{Replication, replica_table::ReplicaTable},
    routing::routes::RouteTable,
};

/// Answers the reads and the attempts of writes that routers send.
#[derive(new)]
pub(crate) struct Executor {
    process: Arc<Process>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    replication: Arc<Replication>,
    pub admission: Arc<Admission>,
    meter: Arc<UsageMeter>,
}
