//! Hrana over WebSocket: the connection, with its authentication.

mod barrier;
mod disconnect;
pub(super) mod drain;
mod flow;
mod output;
mod router;
mod stream;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures::stream::SplitStream;
use futures::{SinkExt, StreamExt};
use pagefill_cluster::{Grant, run_parser};
use pagefill_format::TenantName;
use pagefill_hrana::Error;
use pagefill_hrana::keys::{DEADLINE_HEADER, KEY_HEADER};
use pagefill_runtime::panic_scope::catch_future_panic;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc::{self, error::SendError};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::barrier::Barrier;
use self::disconnect::{probe_client, read_message};
use self::drain::{Drain, QUIET_INTERVAL};
use self::flow::FlowControl;
use self::output::{Outgoing, Responder, SEND_TIMEOUT, write_message, write_messages};
use self::router::{Request, Route, Router};
use self::stream::{Job, Operation};
use super::token_confirmation::CONFIRMATION_TIMEOUT;
use crate::client_socket::ReadLimit;
use crate::listener::ConnectionUsage;
use crate::sql::MAX_REQUEST_BYTES;
use crate::sql::client_state::ClientState;
use crate::sql::json::parse_json;
use crate::sql::tenant::Tenant;
use crate::{ApiError, AppState};

/// The limit on the bytes that are read before the tenant has confirmed the token of `hello`.
const MAX_UNCONFIRMED_BYTES: usize = 128 << 10;
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(250);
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

/// What a connection shares with the tasks of its streams.
struct SocketState {
    pub state: AppState,
    pub tenant: TenantName,
    pub barrier: Barrier,
    /// Cancelled once no response can reach the client, which withdraws its requests. A closure
    /// by the server does not cancel it before the accepted requests are answered.
    pub disconnect: CancellationToken,
    pub drain: Drain,
    pub flow: FlowControl,
    /// The token of the last `hello` that succeeded.
    token: Mutex<Option<String>>,
    /// The grant of `token`, also once that has expired.
    pub latest_grant: Mutex<Option<Grant>>,
    /// Whether the tenant has accepted the token of any request.
    pub has_accepted_request: AtomicBool,
}

impl SocketState {
    /// Fails if the token has expired since `hello`, or its key has been retired.
    pub fn check_token(&self) -> Result<(), ApiError> {
        let token = self.token.lock();
        (self.state.authenticator).authorize_tenant(token.as_deref(), &self.tenant)?;
        Ok(())
    }
}

struct Closure {
    code: u16,
    reason: String,
    /// Sent after every response, because a client fails its pending requests with this error.
    hello_error: Option<Error>,
}

impl Closure {
    fn new(code: u16, reason: impl ToString) -> Self {
        Self {
            code,
            reason: reason.to_string(),
            hello_error: None,
        }
    }

    fn with_hello_error(code: u16, error: Error) -> Self {
        Self {
            code,
            reason: error.message.clone(),
            hello_error: Some(error),
        }
    }
}

pub(super) async fn accept_upgrade(
    State(state): State<AppState>,
    Tenant(tenant): Tenant,
    Extension(read_limit): Extension<ReadLimit>,
    headers: HeaderMap,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, ApiError> {
    let mut unsupported_names = [KEY_HEADER, DEADLINE_HEADER].into_iter();
    if let Some(name) = unsupported_names.find(|name| headers.contains_key(*name)) {
        return Err(ApiError::invalid_request(format!(
            "a WebSocket does not support the header {name}; POST the request to v2/pipeline or v3/pipeline"
        )));
    }
    let upgrade = upgrade.map_err(|rejection| {
        ApiError::invalid_request(format!(
            "expected a WebSocket handshake, or a POST to v2/pipeline: {rejection}"
        ))
    })?;
    let upgrade = upgrade.protocols(["hrana3", "hrana2", "hrana1"]);
    if upgrade.selected_protocol().is_none()
        && (upgrade.requested_protocols()).any(|protocol| protocol == "hrana3-protobuf")
    {
        return Err(crate::sql::http::reject_protobuf().await);
    }
    // Its token arrives in `hello`.
    let ClientState(state) = ClientState::new(state, &Default::default());
    let (task_token, usage) = (state.tasks.token(), ConnectionUsage::find_current());
    Ok(upgrade
        .read_buffer_size(16 << 10)
        .max_message_size(MAX_REQUEST_BYTES)
        .max_frame_size(MAX_REQUEST_BYTES)
        .on_upgrade(|socket| async move {
            read_limit.set(MAX_UNCONFIRMED_BYTES);
            catch_future_panic(serve_socket(socket, state, tenant, read_limit, usage)).await;
            drop(task_token);
        }))
}

async fn serve_socket(
    socket: WebSocket,
    state: AppState,
    tenant: TenantName,
    read_limit: ReadLimit,
    usage: Option<Arc<ConnectionUsage>>,
) {
    let (mut sink, mut source) = socket.split();
    let socket = Arc::new(SocketState {
        barrier: Barrier::default(),
        disconnect: CancellationToken::new(),
        drain: Drain::default(),
        flow: FlowControl::new(state.backend.buffers.clone(), tenant.clone()),
        latest_grant: Mutex::default(),
        has_accepted_request: AtomicBool::new(false),
        token: Mutex::default(),
        state,
        tenant,
    });
    let drain = &socket.drain;
    let _disconnect_guard = socket.disconnect.drop_guard_ref();
    let (outgoing, outgoing_receiver) = mpsc::channel(16);
    let weak_outgoing = outgoing.downgrade();
    let connection = Connection {
        router: Router::new(socket.clone()),
        socket: socket.clone(),
        grant: None,
        is_confirmed: false,
        read_limit,
        usage,
        outgoing,
    };
    // The channel closes once reading has stopped and every accepted request has been answered.
    let write_messages = write_messages(&mut sink, outgoing_receiver, drain);
    let mut closure = None;
    let read_messages = async {
        closure = Some(connection.read_messages(&mut source, drain).await);
        // Later requests are not accepted, but a disconnect still withdraws the earlier ones.
        while (read_message(&mut source, &socket.disconnect).await).is_some() {}
        probe_client(&weak_outgoing).await
    };
    let write_result = tokio::select! {
        biased;
        result = write_messages => result,
        never = read_messages => never,
    };
    let (Ok(()), Some(closure)) = (write_result, closure) else {
        return;
    };
    let (code, reason) = (closure.code, closure.reason);
    if let Some(error) = closure.hello_error {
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

struct Connection {
    socket: Arc<SocketState>,
    /// The grant of the last `hello` that succeeded.
    grant: Option<Grant>,
    is_confirmed: bool,
    read_limit: ReadLimit,
    usage: Option<Arc<ConnectionUsage>>,
    router: Router,
    outgoing: mpsc::Sender<Outgoing>,
}

impl Connection {
    async fn read_messages(
        mut self,
        source: &mut SplitStream<WebSocket>,
        drain: &Drain,
    ) -> Closure {
        let mut hello_timeout = std::pin::pin!(sleep(HELLO_TIMEOUT));
        let (mut has_seen_drain, mut last_message_at) = (false, Instant::now());
        while !drain.is_timed_out() {
            let message = tokio::select! {
                biased;
                () = self.socket.state.shutdown.cancelled(), if !drain.is_started() => {
                    drain.start();
                    // A slow client answers this only after it has seen every earlier response.
                    _ = self.outgoing.send(Outgoing::Control(Message::Ping(DRAIN_PING.into()))).await;
                    continue;
                }
                message = read_message(source, &self.socket.disconnect) => message,
                () = self.read_limit.wait_for_pause(), if !self.is_confirmed => {
                    let Some(grant) = self.grant else {
                        let reason = "the client has sent too many bytes before its token was accepted";
                        return Closure::new(close_code::PROTOCOL, reason);
                    };
                    if let Err(error) = self.confirm_token(grant).await {
                        self.read_limit.discard_input();
                        return Closure::with_hello_error(close_code::POLICY, error.into());
                    }
                    continue;
                }
                () = async { sleep(drain.get_quiet_interval()).await }, if drain.is_started() => {
                    // A client that never answers the ping is closed when the drain times out.
                    if !has_seen_drain {
                        continue;
                    }
                    if !drain.waits_for_transactions() && !self.socket.flow.has_unanswered_request() {
                        break;
                    }
                    // A silent transaction may be waiting for a response of another stream.
                    if last_message_at.elapsed() >= QUIET_INTERVAL
                        && self.socket.flow.has_idle_transaction()
                        && drain.waits_for_transactions()
                        && drain.may_release_responses()
                    {
                        drain.record_release();
                        _ = self.outgoing.send(Outgoing::ReleaseHeld).await;
                    }
                    continue;
                }
                () = &mut hello_timeout, if self.grant.is_none() => {
                    return Closure::new(close_code::POLICY, "no hello message was received");
                }
            };
            last_message_at = Instant::now();
            let text = match message {
                Some(Ok(Message::Text(text))) => text,
                Some(Ok(Message::Ping(_))) => continue,
                Some(Ok(Message::Pong(payload))) => {
                    self.socket.barrier.record_pong(&payload);
                    has_seen_drain |= drain.is_started() && payload == DRAIN_PING;
                    continue;
                }
                Some(Ok(Message::Binary(_))) => {
                    return Closure::new(
                        close_code::UNSUPPORTED,
                        "only JSON text frames are supported",
                    );
                }
                Some(Ok(Message::Close(_))) | None => return Closure::new(close_code::NORMAL, ""),
                Some(Err(error)) => return Closure::new(close_code::PROTOCOL, error),
            };
            let message_bytes = text.len();
            match parse_json(text.into()).await {
                Ok(ClientMessage::Hello { jwt }) => {
                    if let Err(error) = self.handle_hello(jwt).await {
                        return Closure::with_hello_error(close_code::POLICY, error.into());
                    }
                }
                Ok(ClientMessage::Request {
                    request_id,
                    request,
                }) if let Some(grant) = self.grant => {
                    self.handle_request(request_id, request, message_bytes, grant)
                        .await;
                }
                Ok(_) => {
                    return Closure::new(close_code::PROTOCOL, "the first message must be hello");
                }
                Err(error) => return Closure::new(close_code::PROTOCOL, error.message),
            }
        }
        // `@libsql/client` keeps using a socket until its closing handshake has finished, but
        // gives it up at once on `hello_error`, and reconnects for its next request.
        let error = Error::new("UNAVAILABLE", "the server is shutting down");
        Closure::with_hello_error(close_code::AWAY, error)
    }

    /// Removes the limit on reads, once the tenant has accepted the token of `grant`.
    async fn confirm_token(&mut self, grant: Grant) -> Result<(), ApiError> {
        if !self.is_confirmed {
            let SocketState { state, tenant, .. } = &*self.socket;
            let token = self.socket.token.lock().clone();
            let has_accepted_request = self.socket.has_accepted_request.load(Relaxed);
            let (backend, started_at) = (&state.backend, Instant::now());
            let confirm = async {
                while let Err(error) =
                    (backend.confirm_token(tenant, token.as_deref(), grant, has_accepted_request))
                        .await
                {
                    // Clients take a second hello response for a protocol error, so an overload is waited for.
                    if error.status != StatusCode::TOO_MANY_REQUESTS
                        || started_at.elapsed() >= CONFIRMATION_TIMEOUT
                        || state.shutdown.is_cancelled()
                        || self.socket.disconnect.is_cancelled()
                    {
                        return Err(error);
                    }
                    sleep(CONFIRMATION_RETRY_DELAY).await;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                result = confirm => result?,
                // The end of the client's input is behind the requests that are not being read.
                never = async { probe_client(&self.outgoing.downgrade()).await } => never,
            }
            self.is_confirmed = true;
            self.read_limit.remove();
        }
        Ok(())
    }

    /// An error ends the connection, after the responses to the requests that were accepted.
    async fn handle_hello(&mut self, token: Option<String>) -> Result<(), ApiError> {
        let SocketState { state, tenant, .. } = &*self.socket;
        let grant = (state.authenticator).authorize_tenant(token.as_deref(), tenant)?;
        self.grant = Some(grant);
        self.usage.iter().for_each(|usage| usage.set_tenant(tenant));
        state.backend.set_token(&token);
        *self.socket.token.lock() = token;
        *self.socket.latest_grant.lock() = self.grant;
        if !state.backend.may_refuse_grant(grant) {
            self.confirm_token(grant).await?;
        }
        let response = json!({"type": "hello_ok"}).to_string();
        let _is_disconnected = self.outgoing.send(Outgoing::Control(response.into())).await;
        Ok(())
    }

    async fn handle_request(
        &mut self,
        request_id: i32,
        request: Request,
        mut request_bytes: usize,
        grant: Grant,
    ) {
        let mut responder = Responder::new(request_id, self.outgoing.clone());
        let (stream, mut operation) = match self.router.route_request(request, &mut request_bytes) {
            Ok(Route::Stream(stream, operation)) => (stream, operation),
            Ok(Route::Response(response_type)) => {
                let response = json!({"type": response_type}).to_string();
                return responder.send_result(Ok(&response)).await;
            }
            Err(error) => return responder.send_result(Err(&error)).await,
        };
        let (arrived_at, token_error) = (Instant::now(), self.socket.check_token().err());
        // Stored SQL makes a small message a large request.
        if request_bytes > MAX_UNCONFIRMED_BYTES
            && let Err(error) = self.confirm_token(grant).await
        {
            (operation, request_bytes) = (Operation::Refuse(error.into()), 0);
        }
        let (admission, refusal) = tokio::select! {
            biased;
            admission = self.socket.flow.admit_request(request_bytes) => admission,
            // The end of the client's input may be behind requests that are not being read.
            never = async { probe_client(&self.outgoing.downgrade()).await } => never,
        };
        responder.admission = Some(admission);
        if let Some(error) = refusal.filter(|_| !operation.is_close()) {
            operation = Operation::Refuse(error.into());
        }
        let predict = move || (operation.predict_effects(), operation);
        let (effects, operation) = run_parser(request_bytes, predict).await;
        let job = Job {
            operation,
            effects,
            grant,
            arrived_at,
            token_error,
            responder,
        };
        if let Err(SendError(job)) = stream.send(job) {
            let error = Error::new("STREAM_CLOSED", "the stream is closed");
            job.responder.send_result(Err(&error)).await;
        }
    }
}
