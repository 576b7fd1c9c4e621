//! Messages between servers.

pub(crate) mod baton;
pub(crate) mod deadline;
pub(crate) mod envelope;
pub(crate) mod grant;
pub(crate) mod idempotency;
pub(crate) mod route;
pub(crate) mod status;
pub(crate) mod wire;
pub(crate) mod workload;

use std::{
    ops::{Bound, Range},
    sync::Arc,
};

use bytes::Bytes;
use pagefill_format::{
    Commit, Durability, Epoch, LayerId, NodeIdentity, PageNumber, Position, RequestId, TenantName,
    Txid,
};
use pagefill_protocol::{Entry, MemberId, Tail, notices::CommitNotice};
use pagefill_storage::{LogCopy, LogSummary};
use pagefill_volume::PageBatch;
use serde::{Deserialize, Serialize};

use crate::{
    error::RequestError,
    message::{
        baton::Baton,
        grant::Grant,
        idempotency::IdempotencyKey,
        route::Route,
        status::{Failover, Restoration, TenantStatus},
        workload::PipelineRequests,
    },
    placement::Load,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Checkpoint,
    Compact,
    Snapshot,
    Gc,
    PauseFill,
    ResumeFill,
    SetDurability(Durability),
    /// Only brings every acknowledged commit to the bucket.
    Ship,
    CancelSchemaChange,
}

/// A client's pipeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "(PipelineRequests, Baton, Grant)")]
pub(crate) struct Pipeline {
    pub requests: PipelineRequests,
    pub baton: Baton,
    pub grant: Grant,
}

impl From<(PipelineRequests, Baton, Grant)> for Pipeline {
    /// Restores the fields that are encoded inside `requests`.
    fn from((requests, mut baton, mut grant): (PipelineRequests, Baton, Grant)) -> Self {
        let extension = requests.get_extension();
        (grant.profile, baton.counters.set_zeros) = (extension.profile, extension.set_zeros);
        Self {
            requests,
            baton,
            grant,
        }
    }
}

/// One delivery of a request that only the owner of `epoch` may execute.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub epoch: Epoch,
    pub request_id: RequestId,
    pub retry: Option<Retry>,
}

/// The earlier attempts of a request that may have been executed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Retry {
    /// How many attempts were sent since the first of them, which orders the attempts.
    pub attempt_count: u32,
    /// The epoch and a durable txid of the route that the first one took.
    pub first_epoch: Epoch,
    pub durable_txid: Txid,
}

/// What an owner tells its standby.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub route: Route,
    /// Durable log records, which save the standby from reading them in the bucket.
    pub records: Vec<(Position, Bytes)>,
    pub in_flight_count: u64,
    pub manifest_revision: u64,
    pub hot_pages: Option<PageBatch>,
    /// The standby is to become the owner, and so fills its whole file.
    pub is_move_planned: bool,
    pub is_owner_complete: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandbyReport {
    /// It has the route's position, so it can check hot pages.
    pub is_current: bool,
    /// It has loaded the indexes, interior pages and hints.
    pub is_ready: bool,
    pub disk_bytes: u64,
    pub missing_page_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WorkingSetRead {
    /// A byte range of a layer, within its index or its hints.
    Blocks(LayerId, Range<u64>),
    Pages(Vec<PageNumber>),
    Log(LogSummary),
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
    /// Asks for a route to a live owner, and takes over if there is none.
    /// The pages that `prefetch` needs are fetched meanwhile.
    Acquire {
        prefetch: Option<PipelineRequests>,
        known_route: Option<Route>,
    },
    /// The owner of `epoch` asks the receiver to succeed it.
    TakeOver {
        epoch: Epoch,
    },
    /// No server sends it. It keeps the indexes of the later variants.
    Unused,
    Group(MemberId, GroupRequest),
    /// Asks for the entries that `member`, an earlier process of the receiver, logged in `epoch`.
    ReadRecoveredLog {
        epoch: Epoch,
        member: MemberId,
    },
    Follow(Update),
    AnnounceRoute(Route),
    CountLocalPages,
    GetStatus,
    Operate(Operation),
    /// It is valid in one epoch, so a late message cannot delete a later tenant of that name.
    Delete(Attempt),
    Restore(Attempt, pagefill_storage::RestoreTarget),
    GetRoute,
    ReadWorkingSet(WorkingSetRead),
    /// Asks whether the store takes the receiver's writes to the tenant's prefix promptly.
    ProbeWrite,
    /// Asks the target of a move to load the working set, before it replaces the standby.
    LoadWorkingSet {
        hot_pages: Vec<PageNumber>,
    },
    /// Whether the owner's peers may confirm reads.
    CommitNotice(CommitNotice),
    /// Like `ProbeWrite`, for a GET and a listing.
    ProbePrefixReads,
    /// Like `ProbeWrite`, below `layers/`.
    ProbeLayerWrite,
    /// Gives a standby its owner's encoded profile.
    AdoptProfile(Bytes),
    /// A server that would ignore the key cannot decode this.
    ExecuteWithKey {
        pipeline: Pipeline,
        attempt: Attempt,
        key: IdempotencyKey,
    },
    /// The client of the stream with this id is alive.
    Heartbeat(RequestId),
    /// With the notice's `expires_at_ms`. A server that would ignore that cannot decode this.
    ExpiringCommitNotice(CommitNotice, u64),
    /// Raises the deadline of the running copy of the key `name`. It is refused if none is running.
    RenewKey {
        name: u64,
        deadline_ms: u64,
    },
    /// Asks how far the receiver, or an earlier process with its disk, has seen the log reach.
    ReadLogEnd,
    /// Asks the target of a move to fill its file for a while, before it replaces the standby.
    /// `Reply::Interrupted` means that more than this many pages are still missing.
    FillFile {
        max_missing_page_count: u64,
    },
    /// Like `Heartbeat`, while the client receives the response with the stream's baton.
    ReceiptHeartbeat(RequestId),
}

pub(crate) type NameRange = (Bound<TenantName>, Bound<TenantName>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a request to be passed to a server that the sender cannot reach.
    Relay(NodeIdentity, TenantName, Box<TenantRequest>),
    DescribeNode,
    ListOwnedTenants,
    Drain,
    /// Asks the receiver to take a draining server out of the groups that it owns.
    ReplacePeer(NodeIdentity),
    Tenant(TenantName, Box<TenantRequest>),
    /// Asks for the routes of the tenants that the receiver owns.
    ListRoutes,
    /// Asks whether the store promptly answers a GET of the receiver.
    ProbeRead,
    /// No server sends it. It keeps the index of the next variant.
    Unused,
    /// Like `ListOwnedTenants`, for a range of names.
    ListOwnedRange(NameRange),
}

impl Request {
    /// Returns whether a late or abandoned delivery could undo what clients or operators did since.
    pub fn needs_lease(&self) -> bool {
        use TenantRequest::{Delete, Execute, ExecuteWithKey, Operate, Restore};
        match self {
            Self::Tenant(_, request) => {
                matches!(
                    **request,
                    Execute { .. } | ExecuteWithKey { .. } | Operate(_) | Restore(..) | Delete(_)
                )
            }
            _ => matches!(self, Self::Drain),
        }
    }
}

impl TenantRequest {
    pub fn address(self, tenant: &TenantName) -> Request {
        Request::Tenant(tenant.clone(), Box::new(self))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// The receiver does not do this: it is draining, lacks the store, or does not own the tenant.
    Refused,
    Failed(RequestError),
    /// The JSON encoding of a pipeline response.
    Response {
        body: Bytes,
        route: Route,
    },
    /// Nothing was executed.
    Route(Route),
    /// The owner stepped down after it submitted the request's commit, which may be in the log.
    Interrupted,
    /// The read left stream state, or depends on a commit that is not known to be durable.
    NeedsOwner,
    Group(GroupReply),
    RecoveredLog(Tail<Payload>),
    Standby(StandbyReport),
    PageCount(u64),
    Restored(Restoration),
    Tenants(Vec<TenantStatus>),
    Node {
        load: Load,
        failover_count: u64,
        recent_failovers: Vec<Failover>,
    },
    Routes(Vec<(TenantName, Route)>),
    Blocks(Bytes),
    Pages(PageBatch),
    Log(LogCopy),
    LogEnd(Option<pagefill_storage::KnownEnd>),
}

pub(crate) type Payload = Arc<Commit>;

pub(crate) type LogEntry = Entry<Payload>;

pub(crate) type GroupRequest = pagefill_protocol::Request<Payload>;

pub(crate) type GroupReply = pagefill_protocol::Reply<Payload>;
