//! Checks the messages of other servers, and answers those that concern no tenant or command.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::{task::JoinHandle, time::timeout_at};

use crate::{
    error::ErrorKind,
    membership::records::MembershipStatus,
    message::{
        Reply, Request,
        wire::{Header, LeaseTerm, Message, Rejection, Response, encode_message},
    },
    peers::{
        Peers,
        request_lease::{Arrival, RequestLease},
    },
    placement::Load,
};

/// The first protocol version in which requests have leases.
pub(crate) const LEASE_VERSION: u32 = 3;
/// For this long after its start, a server holds messages until it has joined. Then it rejects them.
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);

/// The layers above `Peers`, which answer the other messages.
pub(crate) trait Dispatcher: Send + Sync {
    /// Returns the answer to a ping, or `None` if this server is stalled.
    fn report_load(&self) -> Option<Load>;

    /// A handler is a task of its own, so that no caller can cancel it halfway.
    fn spawn_handler(
        self: Arc<Self>,
        request: Request,
        lease: Arc<RequestLease>,
    ) -> JoinHandle<Reply>;

    fn answer_command(self: Arc<Self>, message: Message) -> BoxFuture<'static, Response>;
}

fn report_malformed_message(error: postcard::Error) -> Response {
    let message = format!("a peer message is malformed: {error}");
    Response::from_error(ErrorKind::Internal.with_message(message))
}

impl Peers {
    /// Answers a message from another server's `Transport::call`.
    pub fn handle_message(
        self: &Arc<Self>,
        message: Bytes,
    ) -> impl Future<Output = Bytes> + Send + use<> {
        let (peers, arrival_index) = (self.clone(), self.leases.count_arrival());
        async move { peers.answer_message(message, arrival_index).await }
    }

    async fn answer_message(&self, message: Bytes, arrival_index: u64) -> Bytes {
        let (header, body) = match postcard::take_from_bytes::<Header>(&message) {
            Ok(parts) => parts,
            Err(error) => {
                return encode_message(&Ok::<_, Rejection>(report_malformed_message(error)));
            }
        };
        let result = self.receive_message(header, body, arrival_index).await;
        match result.is_ok() && header.version >= LEASE_VERSION {
            true => encode_message(&(result, self.leases.read_time())),
            false => encode_message(&result),
        }
    }

    async fn receive_message(
        &self,
        header: Header,
        body: &[u8],
        arrival_index: u64,
    ) -> Result<Response, Rejection> {
        if header.receiver_incarnation != self.process.identity.incarnation {
            return Err(Rejection::WrongIncarnation);
        }
        if !self.process.options.versions.contains(header.version) {
            return Err(Rejection::UnsupportedVersion(self.process.options.versions));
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
        if !self.process.joined.is_cancelled()
            && !matches!(message, Message::Ping | Message::Join | Message::Leave)
        {
            let joined = timeout_at(
                self.process.started_at + JOIN_TIMEOUT,
                self.process.joined.cancelled(),
            );
            let result = self.process.stopping.run_until_cancelled(joined).await;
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
        let registry = &self.registry;
        if let Message::Leave = message {
            // Otherwise the verification would make it a member.
            registry.set_excluded(sender, true);
        }
        match (registry.get_membership_status(sender), message) {
            (_, Message::Join) => registry.verify_sender(sender, true).await,
            (MembershipStatus::Verified, _) => Ok(()),
            // A ping changes nothing, and delaying it would make a new member suspect this server.
            (MembershipStatus::Unknown, Message::Ping) => {
                let registry = registry.clone();
                self.process
                    .spawn(async move { registry.verify_sender(sender, false).await });
                Ok(())
            }
            (MembershipStatus::Unknown, _) => registry.verify_sender(sender, false).await,
            (MembershipStatus::Foreign, _) => Err(Rejection::OtherBucket),
        }
    }

    pub(super) async fn dispatch_message(
        &self,
        arrival: Arrival,
        message: Message,
        term: Option<LeaseTerm>,
    ) -> Result<Response, Rejection> {
        let dispatcher = (self.dispatcher.upgrade()).ok_or(Rejection::WrongIncarnation)?;
        Ok(match message {
            Message::Ping => {
                let mut load = dispatcher.report_load().ok_or(Rejection::Stalled)?;
                // It must answer, or a duplicate would take its node id, but no group may choose it.
                load.is_store_unreachable |= !self.process.joined.is_cancelled()
                    && self.process.started_at.elapsed() > JOIN_TIMEOUT;
                Response::Load(load)
            }
            // Verifying the sender has made it a member, or has excluded it.
            Message::Join | Message::Leave => Response::Done,
            Message::Request(request) => {
                // The handler outlives a call that is dropped, but the delivery does not.
                let delivery = self.leases.begin_delivery(arrival, term);
                let handler = dispatcher.spawn_handler(request, delivery.0.clone());
                Response::Reply(handler.await.unwrap_or(Reply::Interrupted))
            }
            Message::RenewLease => {
                if let Some(term) = term {
                    self.leases.renew_lease(term);
                }
                Response::Done
            }
            Message::CancelLease(request_id) => {
                self.leases.cancel_lease(request_id);
                Response::Done
            }
            Message::EndDeliveries(request_id) => {
                self.leases.end_deliveries(arrival, request_id);
                Response::Done
            }
            Message::PingRouter(router) => match self.ping_router(&router).await {
                true => Response::Done,
                false => Response::Reply(Reply::Refused),
            },
            Message::PollChallenge { echoed } => {
                (self.leases.challenges.answer_poll(arrival.sender, echoed)).await
            }
            message => dispatcher.answer_command(message).await,
        })
    }
}
