//! The messages that a WebSocket sends, and the responses that it holds back during a drain.

use std::cmp::Reverse;
use std::time::Duration;

use axum::extract::ws::Message;
use futures::{Sink, SinkExt};
use pagefill_hrana::Error;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::drain::Drain;
use super::flow::Admission;
use crate::buffer_budget::Reservation;

/// Pings keep proxies from closing an idle connection, and make TCP notice a dead client.
const PING_INTERVAL: Duration = Duration::from_secs(30);
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_HELD_BYTES: usize = 32 << 20;

pub(super) enum Outgoing {
    /// Is never held.
    Control(Message),
    Response {
        text: String,
        is_in_transaction: bool,
        admission: Option<Admission>,
        reservation: Option<Reservation>,
    },
    ReleaseHeld,
}

/// Sends the response to one request.
pub(super) struct Responder {
    request_id: i32,
    pub admission: Option<Admission>,
    /// Covers the response.
    pub reservation: Option<Reservation>,
    /// Whether the client must send more on this socket to finish its transaction or cursor.
    pub is_in_transaction: bool,
    outgoing: mpsc::Sender<Outgoing>,
}

impl Responder {
    pub fn new(request_id: i32, outgoing: mpsc::Sender<Outgoing>) -> Self {
        Self {
            request_id,
            admission: None,
            reservation: None,
            is_in_transaction: false,
            outgoing,
        }
    }

    pub async fn send_ping(&self, payload: Vec<u8>) {
        let ping = Outgoing::Control(Message::Ping(payload.into()));
        let _is_disconnected = self.outgoing.send(ping).await;
    }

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
        let response = Outgoing::Response {
            text,
            is_in_transaction: self.is_in_transaction,
            admission: self.admission,
            reservation: self.reservation,
        };
        let _is_disconnected = self.outgoing.send(response).await;
    }
}

/// Writes `outgoing` until it closes. The responses that were held until then are not flushed.
pub(super) async fn write_messages(
    sink: &mut (impl Sink<Message> + Unpin),
    mut outgoing: mpsc::Receiver<Outgoing>,
    drain: &Drain,
) -> Result<(), ()> {
    let (mut held_responses, mut held_bytes) = (Vec::<(String, _)>::new(), 0);
    let mut needs_flush = false;
    loop {
        // Responses that are ready together share a system call.
        if outgoing.is_empty() && std::mem::take(&mut needs_flush) {
            limit_write(sink.flush()).await?;
        }
        let ping = Some(Outgoing::Control(Message::Ping(Default::default())));
        let item = timeout(PING_INTERVAL, outgoing.recv())
            .await
            .unwrap_or(ping);
        let is_closed = item.is_none();
        match item {
            Some(Outgoing::Control(message)) => write_message(sink, message, true).await?,
            Some(Outgoing::Response {
                text,
                is_in_transaction,
                admission: _admission,
                reservation,
            }) => {
                if drain.holds_response(is_in_transaction) && held_bytes < MAX_HELD_BYTES {
                    held_bytes += text.len();
                    held_responses.push((text, reservation));
                } else {
                    // A reservation must last until its response has left this process.
                    needs_flush = reservation.is_none();
                    write_message(sink, text.into(), !needs_flush).await?;
                }
            }
            Some(Outgoing::ReleaseHeld) | None => {
                // A task that gets its response in an earlier read than the closure can send again.
                held_responses.sort_by_key(|(text, _)| Reverse(text.len()));
                for (text, _reservation) in held_responses.drain(..) {
                    write_message(sink, text.into(), !is_closed).await?;
                }
                held_bytes = 0;
            }
        }
        if is_closed {
            return Ok(());
        }
    }
}

pub(super) async fn write_message(
    sink: &mut (impl Sink<Message> + Unpin),
    message: Message,
    should_flush: bool,
) -> Result<(), ()> {
    match should_flush {
        true => limit_write(sink.send(message)).await,
        false => limit_write(sink.feed(message)).await,
    }
}

async fn limit_write<E>(write: impl Future<Output = Result<(), E>>) -> Result<(), ()> {
    (timeout(SEND_TIMEOUT, write).await.map_err(drop)?).map_err(drop)
}
