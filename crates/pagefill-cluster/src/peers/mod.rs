//! Calls to other servers, the leases of those calls, and the detection of failures.

pub(crate) mod failure_detector;
pub(crate) mod inbound;
mod notice_probe;
mod outage;
mod pings;
mod read_call;
pub(crate) mod request_lease;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use pagefill_format::NodeIdentity;
use pagefill_protocol::lease::Arrival;
use pagefill_runtime::SingleFlight;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    membership::registry::Registry,
    message::{
        Reply, Request,
        envelope::{Header, MessageFields, Rejection, decode_response, encode_request},
        wire::{Message, Response},
    },
    peers::{
        failure_detector::FAILURE_TIMEOUT, inbound::Dispatcher, pings::Detection,
        request_lease::LeaseTable,
    },
    process::Process,
    transport::{CallError, Lane, Transport},
};

pub(crate) struct Peers {
    process: Arc<Process>,
    dispatcher: Weak<dyn Dispatcher>,
    pub transport: Arc<dyn Transport>,
    pub registry: Arc<Registry>,
    pub leases: Arc<LeaseTable>,
    detection: Mutex<Detection>,
    /// Keyed by incarnation and threshold.
    unresponsive_waits: SingleFlight<(u64, Duration)>,
    /// The protocol version of each incarnation that does not support this server's highest.
    lower_versions: Mutex<HashMap<u64, u32>>,
}

impl Peers {
    pub fn new(
        process: Arc<Process>,
        dispatcher: Weak<dyn Dispatcher>,
        transport: Arc<dyn Transport>,
        registry: Arc<Registry>,
    ) -> Arc<Self> {
        Arc::new(Self {
            process,
            dispatcher,
            transport,
            registry,
            leases: LeaseTable::new(),
            detection: Mutex::default(),
            unresponsive_waits: SingleFlight::default(),
            lower_versions: Mutex::default(),
        })
    }

    fn is_self(&self, peer: &NodeIdentity) -> bool {
        *peer == self.process.identity
    }

    /// Returns the highest protocol version that `peer` has not rejected.
    fn get_version(&self, peer: &NodeIdentity) -> u32 {
        let lower_version = self.lower_versions.lock().get(&peer.incarnation).copied();
        lower_version.unwrap_or(self.process.options.versions.max)
    }

    /// Sends `message` to another server, in the highest version that both support.
    pub async fn exchange(
        &self,
        peer: &NodeIdentity,
        message: &Message,
        lane: Lane,
    ) -> Result<Result<Response, Rejection>, CallError> {
        self.exchange_with_fields(peer, message, lane, &MessageFields::default())
            .await
    }

    async fn exchange_with_fields(
        &self,
        peer: &NodeIdentity,
        message: &Message,
        lane: Lane,
        fields: &MessageFields,
    ) -> Result<Result<Response, Rejection>, CallError> {
        let mut header = Header {
            receiver_incarnation: peer.incarnation,
            sender_incarnation: self.process.identity.incarnation,
            version: self.get_version(peer),
        };
        loop {
            let bytes = encode_request(header, message, fields);
            let sent_at = Instant::now();
            // Every tenant of a crashed server would otherwise connect to it again and again.
            if self.get_health(peer).is_backing_off(sent_at) {
                return Err(CallError::NotSent);
            }
            let result = self.transport.call(&peer.address, lane, bytes).await;
            // A connection that has timed out has had its pause.
            if matches!(result, Err(CallError::NotSent)) && sent_at.elapsed() < FAILURE_TIMEOUT {
                self.update_health(peer, |detector, now| {
                    detector.record_refusal(peer.incarnation, now)
                });
            }
            let bytes = result?;
            let (result, lease_clock) = decode_response(&bytes).map_err(|_| CallError::Lost)?;
            match result {
                Ok(_) if let Some(time) = lease_clock => {
                    self.leases.record_peer_time(peer.incarnation, time)
                }
                Err(Rejection::UnsupportedVersion(supported))
                    if let Some(version) = self.process.options.versions.negotiate(supported)
                        && version < header.version =>
                {
                    header.version = version;
                    self.lower_versions.lock().insert(peer.incarnation, version);
                    continue;
                }
                Err(Rejection::OtherBucket) => {
                    self.registry.set_excluded(peer.incarnation, true);
                    self.update_health(peer, |detector, now| {
                        detector.record_unresponsive_duration(peer.incarnation, Duration::MAX, now)
                    });
                }
                _ => {}
            }
            return Ok(result);
        }
    }

    /// Sends `message` to `peer`, which may be this server.
    pub async fn send(&self, peer: &NodeIdentity, message: Message) -> Result<Response, CallError> {
        self.send_with_fields(peer, message, MessageFields::default())
            .await
    }

    async fn send_with_fields(
        &self,
        peer: &NodeIdentity,
        message: Message,
        fields: MessageFields,
    ) -> Result<Response, CallError> {
        if self.is_self(peer) {
            return self.send_to_self(message, fields).await;
        }
        let result = self
            .exchange_with_fields(peer, &message, Lane::Data, &fields)
            .await?;
        result.map_err(|_| CallError::NotSent)
    }

    async fn send_to_self(
        &self,
        message: Message,
        fields: MessageFields,
    ) -> Result<Response, CallError> {
        let arrival = Arrival {
            sender: self.process.identity.incarnation,
            index: self.leases.count_arrival(),
        };
        (self
            .dispatch_message(arrival, Instant::now(), message, fields)
            .await)
            .map_err(|_| CallError::NotSent)
    }

    /// Like `send`, but gives up when the peer fails.
    pub async fn send_live(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        message: Message,
    ) -> Result<Response, RequestError> {
        let response = tokio::select! {
            biased;
            response = self.send(peer, message) => response.ok(),
            () = self.wait_for_failure(peer, 2 * FAILURE_TIMEOUT) => None,
        };
        match response {
            Some(Response::Reply(Reply::Failed(error))) => Err(error),
            Some(response) => Ok(response),
            None => {
                // A refused connection ends the call before the wait has sent a ping.
                self.start_ping(peer, FAILURE_TIMEOUT / 4);
                Err(ErrorKind::Unavailable
                    .with_message(format!("server {} does not answer", peer.id)))
            }
        }
    }

    /// Calls `peer`, which may be this server. The peer finishes the request even if the call is dropped.
    pub async fn call(&self, peer: &NodeIdentity, request: Request) -> Result<Reply, CallError> {
        (self.send(peer, Message::Request(request)).await?).into_reply()
    }

    /// Like `call`, but gives up when the peer fails, and turns every failure into an error.
    pub async fn call_live(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        request: Request,
    ) -> Result<Reply, RequestError> {
        match self.send_live(peer, Message::Request(request)).await? {
            Response::Reply(reply) => Ok(reply),
            response => Err(response.report_unexpected(peer)),
        }
    }

    /// Like `call`, but gives up when the peer fails or `call_timeout` ends. The peer gets that deadline too.
    pub async fn call_with_timeout(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        request: Request,
        call_timeout: Duration,
    ) -> Option<Reply> {
        let fields = MessageFields {
            timeout: Some(call_timeout),
            ..MessageFields::default()
        };
        let call = self.send_with_fields(peer, Message::Request(request), fields);
        let response = tokio::select! {
            biased;
            response = timeout(call_timeout, call) => response.ok()?.ok()?,
            () = self.wait_for_failure(peer, 2 * FAILURE_TIMEOUT) => return None,
        };
        (response.into_reply().ok()).filter(|reply| !matches!(reply, Reply::Failed(_)))
    }
}
