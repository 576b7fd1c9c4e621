//! Messages between servers.

use bytes::Bytes;
use pagefill_format::{
    Epoch, LogState, NodeIdentity, Ownership, Position, RequestId, TenantName, Txid,
};
use pagefill_volume::HotPageBatch;
use serde::{Deserialize, Serialize};

use crate::{Failover, Grant, Lane, RequestError, TenantStatus, placement::Load, streams::Baton};

/// Who owned a tenant at a durable position of its log. It is a hint, and may be out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub position: Position,
    pub txid: Txid,
    pub ownership: Option<Ownership>,
}

impl From<&LogState> for Route {
    fn from(state: &LogState) -> Self {
        Self {
            position: state.position,
            txid: state.txid,
            ownership: state.ownership.clone(),
        }
    }
}

impl Route {
    pub fn get_owner(&self) -> Option<&NodeIdentity> {
        self.ownership.as_ref().map(|ownership| &ownership.owner)
    }

    pub fn get_standby(&self) -> Option<&NodeIdentity> {
        self.ownership.as_ref()?.standby.as_ref()
    }

    /// Returns whether this route is newer than `other` and sends requests elsewhere.
    pub fn supersedes(&self, other: Option<&Self>) -> bool {
        other.is_none_or(|other| {
            self.position > other.position
                && (self.position.epoch > other.position.epoch || self.ownership != other.ownership)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Checkpoint,
    Compact,
    Snapshot,
    Gc,
    PauseFill,
    ResumeFill,
}

/// A client's pipeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pipeline {
    /// The JSON encoding of its stream requests.
    pub requests: Bytes,
    pub baton: Baton,
    pub grant: Grant,
}

/// One delivery of a request that only the owner of `epoch` may execute.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub epoch: Epoch,
    pub request_id: RequestId,
    /// Set when an attempt in an earlier epoch may have been executed: a durable txid before the first.
    pub retry_after_txid: Option<Txid>,
}

/// What an owner tells its standby.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub route: Route,
    /// Durable log records, which save the standby from reading them in the bucket.
    pub records: Vec<(Position, Bytes)>,
    pub in_flight_count: u64,
    pub manifest_revision: u64,
    pub hot_pages: Option<HotPageBatch>,
    /// The standby is to become the owner, and so fills its whole file.
    pub is_move_planned: bool,
    pub is_owner_complete: bool,
    /// The owner cannot reach the bucket.
    pub is_owner_stalled: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandbyReport {
    pub is_ready: bool,
    pub disk_bytes: u64,
    pub missing_page_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TenantRequest {
    /// Any server may answer this, or name a route that supersedes `known_route`.
    Read {
        pipeline: Pipeline,
        known_route: Option<Route>,
    },
    Execute {
        pipeline: Pipeline,
        attempt: Attempt,
    },
    /// Asks for a route to a live owner of at least `min_epoch`, taking over if there is none.
    /// The pages that `prefetch` needs are fetched meanwhile.
    Acquire {
        min_epoch: Epoch,
        prefetch: Option<Bytes>,
        known_route: Option<Route>,
    },
    /// The owner of `epoch` asks its standby to succeed it.
    TakeOver {
        epoch: Epoch,
    },
    GrantLease {
        epoch: Epoch,
    },
    /// The reply confirms that the receiver will never use a lease of `epoch` or an earlier one.
    RetireEpoch {
        epoch: Epoch,
    },
    Follow(Update),
    AnnounceRoute(Route),
    CountLocalPages,
    GetStatus,
    Operate(Operation),
    /// Only the owner of `epoch` executes this, so a late message cannot delete a later tenant of that name.
    Delete {
        epoch: Epoch,
        /// The epoch of the earliest attempt that may have been executed.
        first_attempt_epoch: Epoch,
    },
    GetRoute,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a request to be passed to a server that the sender cannot reach.
    Relay(NodeIdentity, TenantName, Box<TenantRequest>),
    DescribeNode,
    ListOwnedTenants,
    Drain,
    Tenant(TenantName, Box<TenantRequest>),
    /// Asks for the routes of the tenants that the receiver owns.
    ListRoutes,
}

impl TenantRequest {
    pub fn address(self, tenant: &TenantName) -> Request {
        Request::Tenant(tenant.clone(), Box::new(self))
    }
}

impl Request {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Tenant(_, request) if matches!(**request, TenantRequest::GrantLease { .. }) => {
                Lane::Control
            }
            _ => Lane::Data,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// The receiver does not do this: it is draining, does not own the tenant, or grants no lease.
    Refused,
    Failed(RequestError),
    /// The JSON encoding of a pipeline response.
    Response {
        body: Bytes,
        route: Route,
    },
    /// Nothing was executed.
    Route(Route),
    /// The owner was deposed after it submitted the request's commit, which may be in the log.
    Interrupted,
    /// The read left stream state, which only an owner keeps.
    NeedsOwner,
    Standby(StandbyReport),
    PageCount(u64),
    Tenants(Vec<TenantStatus>),
    Node {
        load: Load,
        failover_count: u64,
        recent_failovers: Vec<Failover>,
    },
    Routes(Vec<(TenantName, Route)>),
}
