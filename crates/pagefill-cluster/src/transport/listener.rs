//! Accepts peer connections, and answers their calls.

use std::{io, sync::Arc, time::Duration};

use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::transport::{
    Lane, MessageHandler,
    framing::{ABORT_FLAG, GO_AWAY_HEADER, Incoming, exchange_frames},
    send_queue::SendQueue,
    socket::{add_read_buffer, configure_stream},
    tcp::{CONNECT_TIMEOUT, DRAIN_TIMEOUT, TcpTransport},
    tls::KeyId,
};

impl TcpTransport {
    pub fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        handler: Arc<impl MessageHandler>,
    ) -> io::Result<()> {
        let (listener, data_runtime, control_runtime) = (
            listener.into_std()?,
            Handle::current(),
            self.control_runtime.clone(),
        );
        let _context = control_runtime.enter();
        tokio::spawn(self.accept_connections(
            TcpListener::from_std(listener)?,
            handler,
            data_runtime,
        ));
        Ok(())
    }

    /// The first byte of a connection names its lane, which decides the runtime that serves it.
    /// The next four name the client's key.
    async fn dispatch_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        handler: Arc<impl MessageHandler>,
        data_runtime: Handle,
    ) -> io::Result<()> {
        let is_control = timeout(CONNECT_TIMEOUT, stream.read_u8()).await?? == Lane::Control as u8;
        let (lane, runtime) = match is_control {
            true => (Lane::Control, self.control_runtime.clone()),
            false => (Lane::Data, data_runtime),
        };
        runtime
            .spawn(self.serve_connection(stream.into_std()?, lane, handler))
            .await?
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        handler: Arc<impl MessageHandler>,
        data_runtime: Handle,
    ) {
        loop {
            match listener.accept().await {
                Ok((stream, address)) => {
                    let connection = self.clone().dispatch_connection(
                        stream,
                        handler.clone(),
                        data_runtime.clone(),
                    );
                    tokio::spawn(async move {
                        connection.await.inspect_err(
                            |error| tracing::debug!(%address, %error, "a peer connection ended"),
                        )
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: std::net::TcpStream,
        lane: Lane,
        handler: Arc<impl MessageHandler>,
    ) -> io::Result<()> {
        let mut stream = TcpStream::from_std(stream)?;
        configure_stream(&stream)?;
        let key_id = KeyId(timeout(CONNECT_TIMEOUT, stream.read_u32()).await??);
        let keys = self.keys.list_keys();
        // With any other key the handshake fails, which tells the client to try its next one.
        let key = keys.iter().find(|key| key.id == key_id).unwrap_or(&keys[0]);
        let handshake = key.acceptor.accept(add_read_buffer(stream, lane));
        let stream = timeout(CONNECT_TIMEOUT, handshake).await??;
        let replies = Arc::<SendQueue>::default();
        // Dropping a call ends its lease, so the requests of a killed server commit nothing more.
        let closed = CancellationToken::new();
        let _close_guard = closed.clone().drop_guard();
        let receive = |incoming| match incoming {
            Incoming::Message(call_id, message) => {
                // Unboxed, the task would be six times its size, and a spawn copies that ten times.
                let reply = Box::pin(handler.answer_message(message));
                let replies = replies.clone();
                tokio::spawn(closed.child_token().run_until_cancelled_owned(async move {
                    if replies.push_message(call_id, reply.await).is_err() {
                        replies.push_signal(call_id | ABORT_FLAG);
                    }
                }));
            }
            Incoming::Abort(call_id) => _ = replies.remove_message(call_id),
            Incoming::Fragment(_) | Incoming::GoAway => {}
        };
        let drain = async {
            key.retired.cancelled().await;
            replies.push_signal(GO_AWAY_HEADER);
            sleep(DRAIN_TIMEOUT).await;
        };
        tokio::select! {
            result = exchange_frames(stream, &replies, receive) => result,
            _ = closed.run_until_cancelled(drain) => Ok(()),
        }
    }
}
