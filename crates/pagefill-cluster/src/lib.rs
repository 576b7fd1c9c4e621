//! A server's part in the cluster.
//!
//! Any server accepts any request and routes it (`routing`) to the tenant's owner, or to a follower
//! when the owner does not answer. The tenant's replica group (`replication`) and the bucket decide
//! who may answer and commit, so failure detection (`peers`) and `failover` affect only speed.
//! The README of `pagefill-protocol` states the protocol, and that of this crate the order of the modules.

mod admin;
mod balancing;
mod error;
mod execution;
mod extensions;
mod failover;
mod keys;
mod maintenance;
mod membership;
mod message;
mod node;
mod options;
mod peers;
pub mod placement;
mod process;
mod registration;
mod replication;
mod request_log;
mod routing;

mod standby;
mod transport;
mod version;

pub use admin::{
    servers::ServerCommands,
    statement_usage::{StatementReport, StatementUsage},
    tenant_status::StatusReports,
    tenants::TenantCommands,
    usage::{TenantUsage, UsageOrder, UsageQuery, UsageReport, UsageReports},
};
pub use error::{ErrorKind, RequestError, StartError};
pub use failover::takeover::Takeovers;
pub use keys::{KeyRotation, ring::KeySource, rotation::KeyStatus};
pub use membership::{
    settings::Settings,
    version::{VersionStatus, WriteVersion},
};
pub use message::{
    Operation,
    baton::{Baton, TransactionState},
    grant::Grant,
    idempotency::{ClientAttempt, IdempotencyKey},
    status::{
        Failover, NodeState, NodeStatus, Restoration, SchemaChangeStatus, TenantListEntry,
        TenantState, TenantStatus,
    },
    workload::{MAX_INLINE_PARSE_BYTES, ParsedPipeline, run_parser},
};
pub use node::{Node, suspicion::Suspicion};
pub use options::{Mechanism, NodeOptions, resolve_address};
pub use pagefill_protocol::keys::CopyKind;
pub use placement::Liveness;
pub use routing::client_routes::ClientRoutes;
pub use transport::{
    CallError, Lane, Transport,
    socket::bind_listener,
    tls::{ClusterKey, KeyId},
};
pub use version::{VersionError, VersionRange};
