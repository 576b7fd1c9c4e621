//! The peer transport: multiplexed calls over TLS, where both ends prove that they hold the cluster key.
//!
//! The control lane runs on a thread of its own. The kernel wakes that idle thread promptly, so a
//! server whose workers are saturated still answers pings and is not taken for dead.

use std::{collections::HashMap, error::Error, io, net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::timeout,
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig, crypto,
        pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer, ServerName},
        server::WebPkiClientVerifier,
        version::TLS13,
    },
};
use tokio_util::{
    codec::{Framed, LengthDelimitedCodec},
    task::AbortOnDropHandle,
};

use crate::{CallError, Lane, Node, Transport, peers::PING_TIMEOUT};

/// Names the framing and the envelope. The version of the messages is negotiated inside it.
const PROTOCOL: &[u8] = b"pagefill/2";
const SERVER_NAME: &str = "pagefill";
/// The DER that precedes the seed in an Ed25519 private key (RFC 8410).
const ED25519_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const MAX_FRAME_BYTES: usize = 1 << 30;
const LISTEN_BACKLOG: u32 = 4096;

type ReplySender = oneshot::Sender<Result<Bytes, CallError>>;
type Call = (Bytes, ReplySender);

struct Link {
    calls: mpsc::UnboundedSender<Call>,
    _task: AbortOnDropHandle<()>,
}

pub(crate) struct TcpTransport {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    control_runtime: Handle,
    links: Mutex<HashMap<(String, Lane), Link>>,
}

/// Binds `address` with a backlog that holds the connections of a rack's failover.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(stream)
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}

/// Sends each numbered message of `outgoing`, and passes each incoming one to `receive`, until either side ends.
async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    outgoing: impl futures::Stream<Item = (u64, Bytes)>,
    mut receive: impl FnMut(u64, Bytes),
) -> io::Result<()> {
    let codec = LengthDelimitedCodec::builder()
        .max_frame_length(MAX_FRAME_BYTES)
        .new_codec();
    let (mut sink, mut frames) = Framed::new(stream, codec).split();
    let mut outgoing = std::pin::pin!(outgoing.map(|(call_id, message)| {
        let mut frame = BytesMut::with_capacity(8 + message.len());
        frame.put_u64(call_id);
        frame.put(message);
        Ok(frame.freeze())
    }));
    let receive_frames = async {
        while let Some(mut frame) = frames.next().await.transpose()? {
            receive(frame.try_get_u64()?, frame.freeze());
        }
        Ok(())
    };
    tokio::select! {
        result = sink.send_all(&mut outgoing) => result,
        result = receive_frames => result,
    }
}

async fn run_link(
    connector: TlsConnector,
    address: String,
    lane: Lane,
    mut calls: mpsc::UnboundedReceiver<Call>,
) {
    let connect = async {
        let mut stream = TcpStream::connect(&address).await?;
        configure_stream(&stream)?;
        // Pings also use the data lane, so their timeout would never close a stuck control connection.
        socket2::SockRef::from(&stream)
            .set_tcp_user_timeout((lane == Lane::Control).then_some(PING_TIMEOUT))?;
        stream.write_u8(lane as u8).await?;
        connector
            .connect(
                ServerName::try_from(SERVER_NAME).expect("the name is valid"),
                stream,
            )
            .await
    };
    let pending = Mutex::new(HashMap::<u64, ReplySender>::new());
    let result = async {
        let stream = timeout(CONNECT_TIMEOUT, connect).await??;
        let mut call_id = 0;
        let outgoing = futures::stream::poll_fn(|context| calls.poll_recv(context)).filter_map(
            |(message, reply)| {
                call_id += 1;
                let is_awaited = !reply.is_closed();
                pending
                    .lock()
                    .extend(is_awaited.then_some((call_id, reply)));
                std::future::ready(is_awaited.then_some((call_id, message)))
            },
        );
        exchange_frames(stream, outgoing, |call_id, reply| {
            _ = pending
                .lock()
                .remove(&call_id)
                .map(|sender| sender.send(Ok(reply)))
        })
        .await
    };
    match result.await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(
                address,
                %error,
                "a peer was rejected; check that both servers have the same key file"
            );
        }
        result => tracing::debug!(address, ?result, "a peer connection ended"),
    }
    calls.close();
    while let Ok((_, reply)) = calls.try_recv() {
        _ = reply.send(Err(CallError::NotSent));
    }
}

impl TcpTransport {
    /// Every server derives the same key pair from `cluster_key`, and trusts that key alone.
    pub fn new(cluster_key: [u8; 32]) -> Result<Self, Box<dyn Error>> {
        let key = PrivatePkcs8KeyDer::from([ED25519_KEY_PREFIX, &cluster_key].concat());
        let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
        let chain = vec![
            rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?
                .self_signed(&key_pair)?
                .der()
                .clone(),
        ];
        let mut roots = RootCertStore::empty();
        roots.add(chain[0].clone())?;
        let (roots, key, provider) = (
            Arc::new(roots),
            PrivateKeyDer::from(key),
            Arc::new(crypto::aws_lc_rs::default_provider()),
        );

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?;
        let mut server = server
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client =
            ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut client = client
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        (server.alpn_protocols, client.alpn_protocols) =
            (vec![PROTOCOL.into()], vec![PROTOCOL.into()]);
        server.send_tls13_tickets = 0;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let control_runtime = runtime.handle().clone();
        std::thread::Builder::new()
            .name("peer-control".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            control_runtime,
            links: Mutex::default(),
        })
    }

    pub fn serve(self: Arc<Self>, listener: TcpListener, node: Arc<Node>) -> io::Result<()> {
        let (listener, data_runtime, control_runtime) = (
            listener.into_std()?,
            Handle::current(),
            self.control_runtime.clone(),
        );
        let _context = control_runtime.enter();
        tokio::spawn(self.accept_connections(TcpListener::from_std(listener)?, node, data_runtime));
        Ok(())
    }

    /// The first byte of a connection names its lane, which decides the runtime that serves it.
    async fn dispatch_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        node: Arc<Node>,
        data_runtime: Handle,
    ) -> io::Result<()> {
        let is_control = timeout(CONNECT_TIMEOUT, stream.read_u8()).await?? == Lane::Control as u8;
        let runtime = match is_control {
            true => self.control_runtime.clone(),
            false => data_runtime,
        };
        runtime
            .spawn(self.serve_connection(stream.into_std()?, node))
            .await?
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        node: Arc<Node>,
        data_runtime: Handle,
    ) {
        loop {
            match listener.accept().await {
                Ok((stream, address)) => {
                    let connection = self.clone().dispatch_connection(
                        stream,
                        node.clone(),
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
        node: Arc<Node>,
    ) -> io::Result<()> {
        let stream = TcpStream::from_std(stream)?;
        configure_stream(&stream)?;
        let stream = timeout(CONNECT_TIMEOUT, self.acceptor.accept(stream)).await??;
        let (reply_sender, mut replies) = mpsc::unbounded_channel();
        let handle_message = |call_id, message| {
            let (node, reply_sender) = (node.clone(), reply_sender.clone());
            tokio::spawn(async move {
                _ = reply_sender.send((call_id, node.handle_message(message).await))
            });
        };
        exchange_frames(
            stream,
            futures::stream::poll_fn(|context| replies.poll_recv(context)),
            handle_message,
        )
        .await
    }
}

#[async_trait]
impl Transport for TcpTransport {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError> {
        let (reply_sender, reply) = oneshot::channel();
        {
            let mut links = self.links.lock();
            let key = (address.to_owned(), lane);
            if links.get(&key).is_none_or(|link| link.calls.is_closed()) {
                let (calls, receiver) = mpsc::unbounded_channel();
                let runtime = match lane {
                    Lane::Control => self.control_runtime.clone(),
                    Lane::Data => Handle::current(),
                };
                let task = runtime.spawn(run_link(
                    self.connector.clone(),
                    address.to_owned(),
                    lane,
                    receiver,
                ));
                links.insert(
                    key.clone(),
                    Link {
                        calls,
                        _task: AbortOnDropHandle::new(task),
                    },
                );
            }
            links[&key]
                .calls
                .send((message, reply_sender))
                .map_err(|_| CallError::NotSent)?;
        }
        reply.await.unwrap_or(Err(CallError::Lost))
    }

    fn disconnect(&self, address: &str) {
        self.links
            .lock()
            .retain(|(link_address, _), _| link_address != address);
    }
}
