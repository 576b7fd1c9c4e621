//! A server's part in the cluster.
//!
//! Any server accepts any request and routes it (`router`) to the tenant's owner, or to a follower
//! when the owner does not answer. The tenant's replica group (`group`) and the bucket decide who
//! may answer and commit, so failure detection (`peers`) and `takeover` affect only speed.
//! `docs/guarantees.md` states the protocol.

mod abandoned_transaction;
mod admin;
mod admission;
mod backpressure;
mod collection;
mod commit;
mod commit_notice;
mod crash_limit;
mod error;
mod execution;
mod failure_detector;
mod follower;
mod grant;
mod group;
mod group_change;
mod group_selection;
mod housekeeping;
mod idempotency;
mod job;
mod keys;
mod leases;
mod maintenance;
mod membership;
mod message;
mod metering;
mod node;
mod options;
mod outage;
mod overload;
mod owner;
mod owner_lookup;
mod peers;
pub mod placement;
mod rebalancing;
mod registration;
mod registry;
mod replica;
mod replication;
mod request_handlers;
mod request_lease;
mod request_log;
mod router;
mod routes;
mod settings;
mod shared_wait;
mod shipping;
mod status;
mod store_access;
mod streams;
mod takeover;
mod tcp;
mod tenant_list;
mod tenant_settings;
mod undo;
mod usage;
mod version;
mod wal;
mod wire;
mod working_set;
mod workload;
mod write_admission;

pub use abandoned_transaction::BatonIssuer;
pub use error::{ErrorKind, RequestError};
pub use failure_detector::Liveness;
pub use grant::Grant;
pub use keys::{ClusterKey, KeyId, KeySource, KeyStatus};
pub use message::Operation;
pub use node::{Node, StartError};
pub use options::{Mechanism, NodeOptions, resolve_address};
pub use peers::{CallError, Lane, Transport};
pub use status::{Failover, NodeState, NodeStatus, TenantState, TenantStatus};
pub use streams::{create_expired_baton, has_autocommit_flag, may_have_transaction};
pub use tcp::bind_listener;
pub use undo::Restoration;
pub use usage::{TenantUsage, UsageOrder, UsageQuery, UsageReport};
pub use version::{VersionError, VersionRange, VersionStatus};
pub use workload::{MAX_INLINE_PARSE_BYTES, run_parser};
