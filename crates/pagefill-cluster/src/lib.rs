//! A server's part in the cluster.
//!
//! Any server accepts any request and routes it (`router`) to the tenant's owner, or to a follower
//! when the owner does not answer. The tenant's replica group (`group`) and the bucket decide who
//! may answer and commit, so failure detection (`peers`) and `takeover` affect only speed.
//! `docs/guarantees.md` states the protocol.

mod admin;
mod balancing;
mod error;
mod execution;
mod failover;
mod maintenance;
mod membership;
mod message;
mod node;
mod options;
mod peers;
pub mod placement;
mod registration;
mod replication;
mod request_log;
mod routing;
mod shared_wait;
mod standby;
mod transport;
mod workload;

pub use admin::{
    undo::Restoration,
    usage::{TenantUsage, UsageOrder, UsageQuery, UsageReport},
};
pub use error::{ErrorKind, RequestError};
pub use execution::{
    baton::{Baton, TransactionState},
    grant::Grant,
};
pub use membership::version::{VersionError, VersionRange, VersionStatus};
pub use message::{
    Operation,
    status::{Failover, NodeState, NodeStatus, TenantListEntry, TenantState, TenantStatus},
};
pub use node::{Node, StartError};
pub use options::{Mechanism, NodeOptions, resolve_address};
pub use peers::{CallError, Lane, Transport, failure_detector::Liveness};
pub use transport::{
    keys::{ClusterKey, KeyId, KeySource, KeyStatus},
    tcp::bind_listener,
};
pub use workload::{MAX_INLINE_PARSE_BYTES, ParsedPipeline, run_parser};
