//! The messages that the envelope carries.

use std::time::Duration;

use bytes::Bytes;
use pagefill_format::{NodeIdentity, RequestId, TenantName, envelope::serialize_value};
use pagefill_protocol::MemberId;
use pagefill_sql::StatementCost;
use pagefill_storage::TenantSize;
use serde::{Deserialize, Serialize};

use crate::{
    error::{ErrorKind, RequestError},
    message::{GroupReply, GroupRequest, Reply, Request, TenantRequest, grant::Grant},
    placement::{Load, slowness::Slowness},
    transport::{CallError, tls::KeyId},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every message is a `Request`"
)]
pub(crate) enum Message {
    Ping,
    /// The sender has written its record.
    Join,
    Leave,
    Request(Request),
    /// Asks the receiver to move a tenant to `target`. Without `mean_cost`, only for lack of disk space.
    RequestTenant {
        target: NodeIdentity,
        load: Load,
        mean_cost: Option<u64>,
    },
    ListKeys,
    ReloadKeys,
    /// The tenant's tokens were revoked, or its quota has changed.
    RefreshManifest(TenantName),
    /// Asks the receiver to store its usage, and for the size of this tenant, or of all that it owns.
    ReportUsage(Option<TenantName>),
    /// Extends the lease of a running request to the term that follows the message.
    RenewLease,
    /// The sender no longer waits for this request.
    CancelLease(RequestId),
    /// The sender, a relay, can no longer answer for its attempts of this request. Other attempts may follow.
    EndDeliveries(RequestId),
    /// Asks a relay to ping this router. `Response::Done` confirms it.
    PingRouter(NodeIdentity),
    /// Echoes the receiver's last challenge, or 0, and waits for the next.
    PollChallenge {
        echoed: u64,
    },
    /// `Response::Done` says that the receiver is fast and has room for a slow server's tenants.
    CheckSpeed(Slowness),
    /// The requests of one member for several tenants.
    GroupBatch(MemberId, Vec<(TenantName, GroupRequest)>),
    /// `Response::Done` says that the receiver has no statement of this tenant.
    ReportStatements(TenantName),
    /// The sender is about to change the manifest, and may fail before its `RefreshManifest`.
    WatchManifest(TenantName),
    /// The deleted tenants of this name were purged, and the receiver may still have their files.
    EraseFiles(TenantName),
    /// The tenant's log has reached this end, and has lost records before it.
    RecordLogEnd(TenantName, pagefill_storage::KnownEnd),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every response is a `Reply`"
)]
pub(crate) enum Response {
    Done,
    Load(Load),
    Reply(Reply),
    MovePlanned(TenantName, Load),
    Keys(Vec<KeyId>),
    TenantSizes(Vec<(TenantName, TenantSize)>),
    Challenge(u64),
    /// `None` for a request that failed.
    GroupBatch(Vec<Option<GroupReply>>),
    /// With the Unix time of the first statement, in milliseconds.
    StatementCosts(u64, Vec<StatementCost>),
}

impl Message {
    pub fn get_grant(&self) -> Option<&Grant> {
        let Self::Request(Request::Tenant(_, request) | Request::Relay(_, _, request)) = self
        else {
            return None;
        };
        match &**request {
            TenantRequest::Read { pipeline, .. }
            | TenantRequest::Execute { pipeline, .. }
            | TenantRequest::ExecuteWithKey { pipeline, .. } => Some(&pipeline.grant),
            _ => None,
        }
    }

    pub fn get_grant_mut(&mut self) -> Option<&mut Grant> {
        if let Self::Request(Request::Tenant(_, request) | Request::Relay(_, _, request)) = self
            && let TenantRequest::Read { pipeline, .. }
            | TenantRequest::Execute { pipeline, .. }
            | TenantRequest::ExecuteWithKey { pipeline, .. } = &mut **request
        {
            return Some(&mut pipeline.grant);
        }
        None
    }
}

impl Response {
    pub fn from_error(error: RequestError) -> Self {
        Self::Reply(Reply::Failed(error))
    }

    pub fn get_error_mut(&mut self) -> Option<&mut RequestError> {
        match self {
            Self::Reply(Reply::Failed(error)) => Some(error),
            _ => None,
        }
    }

    pub fn into_reply(self) -> Result<Reply, CallError> {
        match self {
            Self::Reply(reply) => Ok(reply),
            _ => Err(CallError::Lost),
        }
    }

    pub fn report_unexpected(&self, peer: &NodeIdentity) -> RequestError {
        ErrorKind::Internal.with_message(format!("unexpected response {self:?} from {}", peer.id))
    }
}

pub(crate) fn encode_message(message: &impl Serialize) -> Bytes {
    serialize_value(message, 0).into()
}

/// A request lease as it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseTerm {
    pub request_id: RequestId,
    /// On the receiver's `LeaseClock`.
    pub deadline: Duration,
    /// Absent in a call of a server to itself.
    pub return_path: Option<ReturnPath>,
}

/// How the receiver of a request reaches the server to which the client sent it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReturnPath {
    pub router: NodeIdentity,
    pub relay: Option<NodeIdentity>,
}
