//! Checks the messages of other servers, and answers those that concern no tenant or command.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use pagefill_protocol::lease::Arrival;
use tokio::{
    task::JoinHandle,
    time::{Instant, timeout_at},
};

use crate::{
    error::ErrorKind,
    membership::records::MembershipStatus,
    message::{
        Reply, Request,
        envelope::{Header, MessageFields, Rejection, decode_request, encode_response},
        wire::{Message, Response, encode_message},
    },
    peers::{Peers, request_lease::RequestLease},
    placement::Load,
};

/// For this long after its start, a server holds messages until it has joined. Then it rejects them.
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);

/// What a handler knows about the caller of its request.
pub(crate) struct RequestContext {
    pub lease: Arc<RequestLease>,
    /// By then the caller has stopped waiting. It counts from the message's arrival.
    deadline: Option<Instant>,
}

impl RequestContext {
    /// Returns `Duration::MAX` if the request has no deadline.
    pub fn get_remaining_time(&self) -> Duration {
        (self.deadline).map_or(Duration::MAX, |deadline| deadline - Instant::now())
    }
}

/// The layers above `Peers`, which answer the other messages.
pub(crate) trait Dispatcher: Send + Sync {
    /// Returns the answer to a ping of the incarnation `sender`, or `None` if this server is stalled.
    fn report_load(&self, sender: u64) -> Option<Load>;

    /// A handler is a task of its own, so that no caller can cancel it halfway.
    fn spawn_handler(
        self: Arc<Self>,
        request: Request,
        context: RequestContext,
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
        let arrived_at = Instant::now();
        async move {
            peers
                .answer_message(message, arrival_index, arrived_at)
                .await
        }
    }

    async fn answer_message(
        &self,
        message: Bytes,
        arrival_index: u64,
        arrived_at: Instant,
    ) -> Bytes {
        let (header, body) = match postcard::take_from_bytes::<Header>(&message) {
            Ok(parts) => parts,
            Err(error) => {
                return encode_message(&Ok::<_, Rejection>(report_malformed_message(error)));
            }
        };
        let result = self
            .receive_message(header, body, arrival_index, arrived_at)
            .await;
        encode_response(result, self.leases.read_time())
    }

    async fn receive_message(
        &self,
        header: Header,
        body: &[u8],
        arrival_index: u64,
        arrived_at: Instant,
    ) -> Result<Response, Rejection> {
        if header.receiver_incarnation != self.process.identity.incarnation {
            return Err(Rejection::WrongIncarnation);
        }
        if !self.process.options.versions.contains(header.version) {
            return Err(Rejection::UnsupportedVersion(self.process.options.versions));
        }
        let (message, fields) = match decode_request(body) {
            Ok(parts) => parts,
            Err(error) => return Ok(report_malformed_message(error)),
        };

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
        self.dispatch_message(arrival, arrived_at, message, fields)
            .await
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
        arrived_at: Instant,
        message: Message,
        fields: MessageFields,
    ) -> Result<Response, Rejection> {
        let dispatcher = (self.dispatcher.upgrade()).ok_or(Rejection::WrongIncarnation)?;
        Ok(match message {
            Message::Ping => {
                let mut load = dispatcher
                    .report_load(arrival.sender)
                    .ok_or(Rejection::Stalled)?;
                // It must answer, or a duplicate would take its node id, but no group may choose it.
                load.is_store_unreachable |= !self.process.joined.is_cancelled()
                    && self.process.started_at.elapsed() > JOIN_TIMEOUT;
                Response::Load(load)
            }
            // Verifying the sender has made it a member, or has excluded it.
            Message::Join | Message::Leave => Response::Done,
            Message::Request(request) => {
                let deadline = fields
                    .timeout
                    .and_then(|timeout| arrived_at.checked_add(timeout));
                if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                    let error = ErrorKind::Unavailable
                        .with_message("the request's deadline passed before it began");
                    return Ok(Response::from_error(error));
                }
                // The handler outlives a call that is dropped, but the delivery does not.
                let delivery = self.leases.begin_delivery(arrival, fields.lease_term);
                let lease = delivery.0.clone();
                let handler = dispatcher.spawn_handler(request, RequestContext { lease, deadline });
                Response::Reply(handler.await.unwrap_or(Reply::Interrupted))
            }
            Message::RenewLease => {
                if let Some(term) = fields.lease_term {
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
            Message::CheckSpeed(slowness) => {
                let is_healthy = self.process.speed_probe.history.lock().is_healthy(slowness);
                match is_healthy && self.process.is_ready() {
                    true => Response::Done,
                    false => Response::Reply(Reply::Refused),
                }
            }
            message => dispatcher.answer_command(message).await,
        })
    }
}
