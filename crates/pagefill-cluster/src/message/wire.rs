//! The envelope of every peer message, and the receiver's checks of it.
//!
//! `Header` and `Rejection` are encoded alike in all protocol versions. From `LEASE_VERSION` on, a
//! message is followed by an `Option<LeaseTerm>` and its `Grant::key_id`, and a response by a reading
//! of the lease clock.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pagefill_format::{NodeIdentity, RequestId, TenantName, envelope::serialize_value};
use pagefill_storage::TenantSize;
use serde::{Deserialize, Serialize};
use tokio::time::timeout_at;

use crate::{
    CallError, ErrorKind, KeyId, Node, RequestError, VersionRange,
    membership::records::Standing,
    message::{Reply, Request, TenantRequest},
    peers::request_lease::{Arrival, LeaseTerm},
    placement::Load,
};

/// The first protocol version in which requests have leases.
pub(crate) const LEASE_VERSION: u32 = 3;
/// For this long after its start, a server holds messages until it has joined. Then it rejects them.
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub receiver_incarnation: u64,
    pub sender_incarnation: u64,
    /// The protocol version of the message and of its response.
    pub version: u32,
}

/// Why the receiver did nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rejection {
    /// The addressed incarnation has ended.
    WrongIncarnation,
    /// The receiver supports only these versions.
    UnsupportedVersion(VersionRange),
    /// The sender has no record in the receiver's bucket.
    OtherBucket,
    /// The receiver cannot read its bucket to find the sender's record.
    Unverified,
    /// The receiver's worker threads are not running, or its start has not ended.
    Stalled,
}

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
}

impl Message {
    pub fn get_token_key_id(&self) -> Option<KeyId> {
        let Self::Request(Request::Tenant(_, request) | Request::Relay(_, _, request)) = self
        else {
            return None;
        };
        match &**request {
            TenantRequest::Read { pipeline, .. } | TenantRequest::Execute { pipeline, .. } => {
                pipeline.grant.key_id
            }
            _ => None,
        }
    }

    fn set_token_key_id(&mut self, key_id: Option<KeyId>) {
        if let Self::Request(Request::Tenant(_, request) | Request::Relay(_, _, request)) = self
            && let TenantRequest::Read { pipeline, .. } | TenantRequest::Execute { pipeline, .. } =
                &mut **request
        {
            pipeline.grant.key_id = key_id;
        }
    }
}

impl Response {
    fn from_error(error: RequestError) -> Self {
        Self::Reply(Reply::Failed(error))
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

fn report_malformed_message(error: postcard::Error) -> Response {
    let message = format!("a peer message is malformed: {error}");
    Response::from_error(ErrorKind::Internal.with_message(message))
}

impl Node {
    /// Answers a message from another server's `Transport::call`.
    ///
    /// A transport calls this in the order in which messages arrive, and may poll the futures in any order.
    pub fn handle_message(
        self: &Arc<Self>,
        message: Bytes,
    ) -> impl Future<Output = Bytes> + Send + use<> {
        let (node, arrival_index) = (self.clone(), self.peers.leases.count_arrival());
        async move { node.answer_message(message, arrival_index).await }
    }

    async fn answer_message(self: &Arc<Self>, message: Bytes, arrival_index: u64) -> Bytes {
        let (header, body) = match postcard::take_from_bytes::<Header>(&message) {
            Ok(parts) => parts,
            Err(error) => {
                return encode_message(&Ok::<_, Rejection>(report_malformed_message(error)));
            }
        };
        let result = self.receive_message(header, body, arrival_index).await;
        match result.is_ok() && header.version >= LEASE_VERSION {
            true => encode_message(&(result, self.peers.leases.read_time())),
            false => encode_message(&result),
        }
    }

    async fn receive_message(
        self: &Arc<Self>,
        header: Header,
        body: &[u8],
        arrival_index: u64,
    ) -> Result<Response, Rejection> {
        if header.receiver_incarnation != self.identity.incarnation {
            return Err(Rejection::WrongIncarnation);
        }
        if !self.options.versions.contains(header.version) {
            return Err(Rejection::UnsupportedVersion(self.options.versions));
        }
        let parts = match header.version >= LEASE_VERSION {
            true => postcard::from_bytes(body),
            false => postcard::from_bytes::<Message>(body).map(|message| (message, None, None)),
        };
        let (mut message, term, key_id) = match parts {
            Ok(parts) => parts,
            Err(error) => return Ok(report_malformed_message(error)),
        };
        message.set_token_key_id(key_id);
        let sender = header.sender_incarnation;
        self.verify_sender(sender, &message).await?;
        // A server that turns out to be a duplicate must not have taken any tenant.
        if !self.joined.is_cancelled()
            && !matches!(message, Message::Ping | Message::Join | Message::Leave)
        {
            let joined = timeout_at(self.started_at + JOIN_TIMEOUT, self.joined.cancelled());
            let result = self.stopping.run_until_cancelled(joined).await;
            (result.ok_or(Rejection::WrongIncarnation)?).map_err(|_| Rejection::Stalled)?;
        }
        let arrival = Arrival {
            sender,
            index: arrival_index,
        };
        self.dispatch_message(arrival, message, term).await
    }

    /// Fails unless `sender` has a record in this server's bucket.
    ///
    /// Its incarnation is random and was stored only in its own bucket, so a copy of that bucket
    /// cannot have put it into the original.
    async fn verify_sender(&self, sender: u64, message: &Message) -> Result<(), Rejection> {
        let registry = &self.peers.registry;
        if let Message::Leave = message {
            // Otherwise the verification would make it a member.
            registry.set_excluded(sender, true);
        }
        match (registry.get_standing(sender), message) {
            (_, Message::Join) => registry.verify_sender(sender, true).await,
            (Standing::Verified, _) => Ok(()),
            // A ping changes nothing, and delaying it would make a new member suspect this server.
            (Standing::Unknown, Message::Ping) => {
                let registry = registry.clone();
                self.spawn(async move { registry.verify_sender(sender, false).await });
                Ok(())
            }
            (Standing::Unknown, _) => registry.verify_sender(sender, false).await,
            (Standing::Foreign, _) => Err(Rejection::OtherBucket),
        }
    }

    pub(crate) async fn dispatch_message(
        self: &Arc<Self>,
        arrival: Arrival,
        message: Message,
        term: Option<LeaseTerm>,
    ) -> Result<Response, Rejection> {
        Ok(match message {
            Message::Ping => {
                let mut load = self.report_load().ok_or(Rejection::Stalled)?;
                // It must answer, or a duplicate would take its node id, but no group may choose it.
                load.is_cut_off |=
                    !self.joined.is_cancelled() && self.started_at.elapsed() > JOIN_TIMEOUT;
                Response::Load(load)
            }
            // Verifying the sender has made it a member, or has excluded it.
            Message::Join | Message::Leave => Response::Done,
            Message::Request(request) => {
                // The handler outlives a call that is dropped, but the delivery does not.
                let delivery = self.peers.leases.begin_delivery(arrival, term);
                let handler = self.clone().spawn_handler(request, delivery.0.clone());
                Response::Reply(handler.await.unwrap_or(Reply::Interrupted))
            }
            Message::RenewLease => {
                if let Some(term) = term {
                    self.peers.leases.renew_lease(term);
                }
                Response::Done
            }
            Message::CancelLease(request_id) => {
                self.peers.leases.cancel_lease(request_id);
                Response::Done
            }
            Message::EndDeliveries(request_id) => {
                self.peers.leases.end_deliveries(arrival, request_id);
                Response::Done
            }
            Message::PingRouter(router) => match self.peers.ping_router(&router).await {
                true => Response::Done,
                false => Response::Reply(Reply::Refused),
            },
            Message::PollChallenge { echoed } => {
                (self
                    .peers
                    .leases
                    .challenges
                    .answer_poll(arrival.sender, echoed))
                .await
            }
            Message::ListKeys => Response::Keys(self.list_key_ids()),
            Message::ReloadKeys => match self.reload_keys().await {
                Ok(()) => Response::Keys(self.list_key_ids()),
                Err(error) => Response::from_error(error),
            },
            Message::RefreshManifest(tenant) => (self.refresh_manifest(&tenant).await)
                .map_or_else(Response::from_error, |()| Response::Done),
            Message::ReportUsage(tenant) => (self.report_usage(tenant.as_ref()).await)
                .map_or_else(Response::from_error, Response::TenantSizes),
            Message::RequestTenant {
                target,
                load,
                mean_cost,
            } => (self.offer_tenant(target, load, mean_cost))
                .map_or(Response::Done, |(tenant, load)| {
                    Response::MovePlanned(tenant, load)
                }),
        })
    }
}
