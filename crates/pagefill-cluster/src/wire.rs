//! The envelope of every peer message, and the receiver's checks of it.
//!
//! `Header` and `Rejection` are encoded alike in all protocol versions.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_format::{NodeIdentity, TenantName, envelope::serialize_value};
use pagefill_storage::TenantSize;
use serde::{Deserialize, Serialize};

use crate::{
    ErrorKind, KeyId, Node, RequestError, VersionRange,
    membership::Standing,
    message::{Reply, Request},
    placement::Load,
};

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
    /// The receiver's worker threads are not running.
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
}

impl Response {
    fn from_error(error: RequestError) -> Self {
        Self::Reply(Reply::Failed(error))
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
    pub async fn handle_message(self: &Arc<Self>, message: Bytes) -> Bytes {
        encode_message(&self.receive_message(&message).await)
    }

    async fn receive_message(self: &Arc<Self>, bytes: &[u8]) -> Result<Response, Rejection> {
        let (header, body) = match postcard::take_from_bytes::<Header>(bytes) {
            Ok(parts) => parts,
            Err(error) => return Ok(report_malformed_message(error)),
        };
        if header.receiver_incarnation != self.identity.incarnation {
            return Err(Rejection::WrongIncarnation);
        }
        if !self.options.versions.contains(header.version) {
            return Err(Rejection::UnsupportedVersion(self.options.versions));
        }
        let message = match postcard::from_bytes(body) {
            Ok(message) => message,
            Err(error) => return Ok(report_malformed_message(error)),
        };
        let sender = header.sender_incarnation;
        self.verify_sender(sender, &message).await?;
        // A server that turns out to be a duplicate must not have taken any tenant.
        if !matches!(message, Message::Ping | Message::Join | Message::Leave) {
            let joined = self.stopping.run_until_cancelled(self.joined.cancelled());
            if !self.joined.is_cancelled() && joined.await.is_none() {
                return Err(Rejection::WrongIncarnation);
            }
        }
        self.dispatch_message(message).await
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
        message: Message,
    ) -> Result<Response, Rejection> {
        Ok(match message {
            Message::Ping => Response::Load(self.report_load().ok_or(Rejection::Stalled)?),
            // Verifying the sender has made it a member, or has excluded it.
            Message::Join | Message::Leave => Response::Done,
            Message::Request(request) => {
                let handler = self.clone().spawn_handler(request);
                Response::Reply(handler.await.unwrap_or(Reply::Interrupted))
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
