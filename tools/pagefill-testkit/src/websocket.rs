//! A WebSocket that carries one Hrana stream. It never reconnects.

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use serde_json::{Value as Json, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

use crate::HranaError;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;
type Responses = Vec<Result<Json, HranaError>>;

pub(crate) struct WebSocket {
    /// `None` after a transport error.
    socket: Option<Socket>,
    timeout: Duration,
}

impl WebSocket {
    /// Connects to `url`, sends `token` and opens the stream. `timeout` applies to each exchange.
    pub async fn connect(
        url: &str,
        token: Option<&str>,
        timeout: Duration,
    ) -> Result<Self, HranaError> {
        let handshake = async {
            let request = ClientRequestBuilder::new(url.parse()?).with_sub_protocol("hrana3");
            let (mut socket, _) = connect_async_with_config(request, None, true).await?;
            let hello = json!({"type": "hello", "jwt": token});
            socket.feed(Message::text(hello.to_string())).await?;
            Ok(socket)
        };
        let socket = run_with_timeout(timeout, handshake).await;
        let socket = Some(socket.map_err(HranaError::Connect)?);
        let mut websocket = Self { socket, timeout };
        let requests = vec![json!({"type": "open_stream"})];
        websocket.send_requests(requests).await?.remove(0)?;
        Ok(websocket)
    }

    pub fn is_open(&self) -> bool {
        self.socket.is_some()
    }

    /// Sends the requests of an HTTP pipeline without awaiting each, and returns their responses in order.
    pub async fn send_requests(&mut self, requests: Vec<Json>) -> Result<Responses, HranaError> {
        let Some(mut socket) = self.socket.take() else {
            return Err(HranaError::Connect("the WebSocket is closed".into()));
        };
        let responses = run_with_timeout(self.timeout, exchange_messages(&mut socket, requests));
        let responses = responses.await.map_err(HranaError::Transport)??;
        self.socket = Some(socket);
        Ok(responses)
    }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = anyhow::Result<T>>,
) -> Result<T, String> {
    match tokio::time::timeout(timeout, future).await {
        Ok(result) => result.map_err(|error| format!("{error:#}")),
        Err(_) => Err(format!("timed out after {timeout:?}")),
    }
}

/// The outer error is that of the transport, and the inner one a refused token or a malformed message.
async fn exchange_messages(
    socket: &mut Socket,
    requests: Vec<Json>,
) -> anyhow::Result<Result<Responses, HranaError>> {
    let mut responses = vec![None; requests.len()];
    for (request_id, mut request) in requests.into_iter().enumerate() {
        request["stream_id"] = 1.into();
        if request["type"] == "close" {
            request["type"] = "close_stream".into();
        }
        let message = json!({"type": "request", "request_id": request_id, "request": request});
        socket.feed(Message::text(message.to_string())).await?;
    }
    socket.flush().await?;
    while responses.iter().any(Option::is_none) {
        let text = match socket.next().await.transpose()? {
            Some(Message::Text(text)) => text,
            Some(Message::Close(_)) | None => anyhow::bail!("the server closed the WebSocket"),
            Some(_) => continue,
        };
        let mut message: Json = serde_json::from_str(&text).unwrap_or_default();
        let pending = (message["request_id"].as_u64())
            .and_then(|request_id| responses.get_mut(request_id as usize))
            .filter(|response| response.is_none());
        let error = HranaError::from_json(&message["error"]);
        match (message["type"].as_str(), pending) {
            (Some("hello_ok"), _) => {}
            (Some("hello_error"), _) => return Ok(Err(error)),
            (Some("response_ok"), Some(pending)) => *pending = Some(Ok(message["response"].take())),
            (Some("response_error"), Some(pending)) => *pending = Some(Err(error)),
            _ => return Ok(Err(HranaError::Protocol(text.to_string()))),
        }
    }
    Ok(Ok(responses.into_iter().flatten().collect()))
}
