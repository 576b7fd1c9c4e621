//! Hrana over WebSocket: the connection, with its authentication and flow control.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::response::Response;
use futures::stream::SplitStream;
use futures::{Sink, SinkExt, StreamExt};
use pagefill_format::TenantName;
use pagefill_hrana::Error;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::MAX_REQUEST_BYTES;
use super::json::parse_json;
use super::tenant::Tenant;
use super::websocket_drain::{Drain, QUIET_INTERVAL};
use super::websocket_router::{Request, Route, Router};
use super::websocket_stream::Job;
use crate::{ApiError, AppState};

/// Unanswered requests hold permits for their size, and at least this many, out of
/// `MAX_REQUEST_BYTES`. Reading pauses while none are left.
const MIN_REQUEST_PERMITS: usize = MAX_REQUEST_BYTES / 4096;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings keep proxies from closing an idle connection, and make TCP notice a dead client.
const PING_INTERVAL: Duration = Duration::from_secs(30);
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_PING: &str = "drain";
/// The limit of RFC 6455.
const MAX_CLOSE_REASON_BYTES: usize = 123;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ClientMessage {
    Hello { jwt: Option<String> },
    Request { request_id: i32, request: Request },
}

/// A message for the client, with the permits that are released once it has been sent.
type Outgoing = (Message, Option<OwnedSemaphorePermit>);

/// Sends the response to one request.
pub(super) struct Responder {
    request_id: i32,
    permit: Option<OwnedSemaphorePermit>,
    outgoing: mpsc::Sender<Outgoing>,
}

impl Responder {
    /// Sends a JSON response or an error. Waits while the client is not reading.
    pub async fn send_result(self, result: Result<&str, &Error>) {
        let request_id = self.request_id;
        let text = match result {
            Ok(json) => {
                format!(r#"{{"type":"response_ok","request_id":{request_id},"response":{json}}}"#)
            }
            Err(error) => {
                json!({"type": "response_error", "request_id": request_id, "error": error})
                    .to_string()
            }
        };
        let _is_disconnected = self.outgoing.send((text.into(), self.permit)).await;
    }
}

pub(super) async fn accept_upgrade(
    State(state): State<AppState>,
    Tenant(tenant): Tenant,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    let upgrade = upgrade.map_err(|rejection| {
        ApiError::invalid_request(format!(
            "expected a WebSocket handshake, or a POST to v2/pipeline: {rejection}"
        ))
    })?;
    let upgrade = upgrade.protocols(["hrana3", "hrana2", "hrana1"]);
    if upgrade.selected_protocol().is_none()
        && (upgrade.requested_protocols()).any(|protocol| protocol == "hrana3-protobuf")
    {
        return Err(super::reject_protobuf().await);
    }
    let task_token = state.tasks.token();
    Ok(upgrade
        .read_buffer_size(16 << 10)
        .max_message_size(MAX_REQUEST_BYTES)
        .max_frame_size(MAX_REQUEST_BYTES)
        .on_upgrade(|socket| async move {
            serve_socket(socket, state, tenant).await;
            drop(task_token);
        }))
}

async fn serve_socket(socket: WebSocket, state: AppState, tenant: TenantName) {
    let (mut sink, mut source) = socket.split();
    let drain = Drain::default();
    let (outgoing, mut outgoing_receiver) = mpsc::channel(16);
    let connection = Connection {
        router: Router::new(state.clone(), tenant.clone(), drain.get_transactions()),
        state,
        tenant,
        token: None,
        has_hello: false,
        permits: Arc::new(Semaphore::new(MAX_REQUEST_BYTES)),
        outgoing,
    };
    // The channel closes once reading has stopped and every accepted request has been answered.
    let write_messages = async {
        loop {
            let (message, _permit) = match timeout(PING_INTERVAL, outgoing_receiver.recv()).await {
                Ok(Some(outgoing)) => outgoing,
                Ok(None) => return Ok(()),
                Err(_) => (Message::Ping(Default::default()), None),
            };
            let should_flush = !drain.holds_responses() || matches!(message, Message::Ping(_));
            write_message(&mut sink, message, should_flush).await?;
        }
    };
    let read_messages = async { Ok::<_, ()>(connection.read_messages(&mut source, &drain).await) };
    let Ok(((code, reason), ())) = tokio::try_join!(read_messages, write_messages) else {
        return;
    };
    if code == close_code::AWAY {
        // `@libsql/client` keeps using a socket until its closing handshake has finished, but
        // gives it up at once on this message, and reconnects for its next request.
        let error = Error::new("UNAVAILABLE", &reason);
        let message = json!({"type": "hello_error", "error": error}).to_string();
        let _is_disconnected = write_message(&mut sink, message.into(), false).await;
    }
    let reason = reason[..reason.floor_char_boundary(MAX_CLOSE_REASON_BYTES)].into();
    let message = Message::Close(Some(CloseFrame { code, reason }));
    let _is_disconnected = write_message(&mut sink, message, true).await;
    let _is_disconnected = timeout(SEND_TIMEOUT, sink.close()).await;
    // Closing a socket with unread input resets it, which can destroy the last responses.
    let wait_for_close = async { while let Some(Ok(_)) = source.next().await {} };
    _ = timeout(CLOSE_TIMEOUT, wait_for_close).await;
}

async fn write_message(
    sink: &mut (impl Sink<Message> + Unpin),
    message: Message,
    should_flush: bool,
) -> Result<(), ()> {
    let write = async {
        match should_flush {
            true => sink.send(message).await,
            false => sink.feed(message).await,
        }
    };
    timeout(SEND_TIMEOUT, write)
        .await
        .map_err(drop)?
        .map_err(drop)
}

struct Connection {
    state: AppState,
    tenant: TenantName,
    token: Option<String>,
    has_hello: bool,
    router: Router,
    permits: Arc<Semaphore>,
    outgoing: mpsc::Sender<Outgoing>,
}

impl Connection {
    /// Returns the code and reason with which to close the connection.
    async fn read_messages(
        mut self,
        source: &mut SplitStream<WebSocket>,
        drain: &Drain,
    ) -> (u16, String) {
        let mut hello_timeout = std::pin::pin!(sleep(HELLO_TIMEOUT));
        let mut has_seen_drain = false;
        while !drain.is_timed_out() {
            let message = tokio::select! {
                biased;
                () = self.state.shutdown.cancelled(), if !drain.is_started() => {
                    drain.start();
                    // A slow client answers this only after it has seen every earlier response.
                    _ = self.outgoing.send((Message::Ping(DRAIN_PING.into()), None)).await;
                    continue;
                }
                message = source.next() => message,
                () = async { sleep(QUIET_INTERVAL).await }, if has_seen_drain => {
                    let is_answered = self.permits.available_permits() == MAX_REQUEST_BYTES;
                    if is_answered && drain.holds_responses() {
                        break;
                    }
                    continue;
                }
                () = &mut hello_timeout, if !self.has_hello => {
                    return (close_code::POLICY, "no hello message was received".into());
                }
            };
            let text = match message {
                Some(Ok(Message::Text(text))) => text,
                Some(Ok(Message::Ping(_))) => continue,
                Some(Ok(Message::Pong(payload))) => {
                    has_seen_drain |= drain.is_started() && payload == DRAIN_PING;
                    continue;
                }
                Some(Ok(Message::Binary(_))) => {
                    return (
                        close_code::UNSUPPORTED,
                        "only JSON text frames are supported".into(),
                    );
                }
                Some(Ok(Message::Close(_))) | None => return (close_code::NORMAL, String::new()),
                Some(Err(error)) => return (close_code::PROTOCOL, error.to_string()),
            };
            let message_bytes = text.len();
            match parse_json(text.into()).await {
                Ok(ClientMessage::Hello { jwt }) => {
                    if let Err(error) = self.handle_hello(jwt).await {
                        return (close_code::POLICY, error.message);
                    }
                }
                Ok(ClientMessage::Request {
                    request_id,
                    request,
                }) if self.has_hello => {
                    self.handle_request(request_id, request, message_bytes)
                        .await;
                }
                Ok(_) => {
                    return (
                        close_code::PROTOCOL,
                        "the first message must be hello".into(),
                    );
                }
                Err(error) => return (close_code::PROTOCOL, error.message),
            }
        }
        (close_code::AWAY, "the server is shutting down".into())
    }

    async fn handle_hello(&mut self, token: Option<String>) -> Result<(), ApiError> {
        let result = self
            .state
            .authenticator
            .authorize_tenant(token.as_deref(), &self.tenant);
        let response = match &result {
            Ok(_) => json!({"type": "hello_ok"}),
            Err(error) => json!({"type": "hello_error", "error": error}),
        };
        (self.token, self.has_hello) = (token, true);
        let _is_disconnected = self
            .outgoing
            .send((response.to_string().into(), None))
            .await;
        result.map(drop)
    }

    async fn handle_request(
        &mut self,
        request_id: i32,
        request: Request,
        mut request_bytes: usize,
    ) {
        let mut responder = Responder {
            request_id,
            permit: None,
            outgoing: self.outgoing.clone(),
        };
        // The token is checked for every request, because it may have expired since `hello`.
        let grant = self
            .state
            .authenticator
            .authorize_tenant(self.token.as_deref(), &self.tenant);
        let routed = grant.map_err(Error::from).and_then(|grant| {
            Ok((
                self.router.route_request(request, &mut request_bytes)?,
                grant,
            ))
        });
        match routed {
            Ok((Route::Stream(stream, operation), grant)) => {
                let permit_count = request_bytes.max(MIN_REQUEST_PERMITS) as u32;
                responder.permit = self
                    .permits
                    .clone()
                    .acquire_many_owned(permit_count)
                    .await
                    .ok();
                if let Err(error) = stream.send(Job {
                    operation,
                    grant,
                    responder,
                }) {
                    error
                        .0
                        .responder
                        .send_result(Err(&Error::new("STREAM_CLOSED", "the stream is closed")))
                        .await;
                }
            }
            Ok((Route::Response(response_type), _)) => {
                responder
                    .send_result(Ok(&json!({"type": response_type}).to_string()))
                    .await;
            }
            Err(error) => responder.send_result(Err(&error)).await,
        }
    }
}
