//! Detects that a WebSocket's client has disconnected, also while its requests are not being read.

use std::error::Error as _;
use std::time::Duration;

use axum::extract::ws::{Message, WebSocket};
use futures::StreamExt;
use futures::stream::SplitStream;
use tokio::sync::mpsc::WeakSender;
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::error::{Error, ProtocolError};
use tokio_util::sync::CancellationToken;

use super::output::Outgoing;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the next message, and cancels `disconnect` if the client can receive no response any more.
/// After any error, `source` has ended.
pub(super) async fn read_message(
    source: &mut SplitStream<WebSocket>,
    disconnect: &CancellationToken,
) -> Option<Result<Message, axum::Error>> {
    let message = source.next().await?;
    let is_disconnected = match &message {
        Ok(message) => matches!(message, Message::Close(_)),
        Err(error) => matches!(
            error.source().and_then(|source| source.downcast_ref()),
            Some(Error::Io(_) | Error::Protocol(ProtocolError::ResetWithoutClosingHandshake))
        ),
    };
    if is_disconnected {
        disconnect.cancel();
    }
    Some(message)
}

/// Sends pings until it is dropped. A closed socket answers the first with a reset, and so fails the
/// write of the second.
pub(super) async fn probe_client(outgoing: &WeakSender<Outgoing>) -> ! {
    loop {
        sleep(PROBE_INTERVAL).await;
        if let Some(outgoing) = outgoing.upgrade() {
            let _is_writing =
                outgoing.try_send(Outgoing::Control(Message::Ping(Default::default())));
        }
    }
}
