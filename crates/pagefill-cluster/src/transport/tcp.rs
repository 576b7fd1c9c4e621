//! The peer transport: multiplexed calls over TLS, where both ends prove that they hold a cluster key.
//!
//! The control lane runs on a thread of its own. The kernel wakes that idle thread promptly, so a
//! server whose workers are saturated still answers pings and is not taken for dead.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use async_trait::async_trait;
use bytes::{Buf, Bytes, BytesMut};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};
use tokio_rustls::{client::TlsStream, rustls::pki_types::ServerName};
use tokio_util::{codec::LengthDelimitedCodec, sync::CancellationToken};

use crate::{
    CallError, Lane, Node, Transport,
    peers::PING_TIMEOUT,
    transport::keys::{KeyId, KeyRing, PeerKey, SERVER_NAME},
};

/// A frame with this call id asks the client to send its further calls on a new connection.
const GO_AWAY_CALL_ID: u64 = 0;
/// Set in the id of a call whose reply may be split. An earlier release only echoes it.
const ACCEPTS_FRAGMENTS_FLAG: u64 = 1 << 62;
/// Set in the call id of each frame of a reply but the last.
const MORE_FRAGMENTS_FLAG: u64 = 1 << 63;
const FRAGMENT_BYTES: usize = 64 << 10;
/// The calls in flight on a connection whose key was retired have this long to finish.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
/// A data connection is closed once the peer's kernel has acknowledged nothing for this long.
/// It exceeds `PING_TIMEOUT` plus `DATA_KEEPALIVE_TIME`, so it ends no connection that pings would keep.
const DATA_USER_TIMEOUT: Duration = Duration::from_secs(6);
const DATA_KEEPALIVE_TIME: Duration = Duration::from_secs(2);
const DATA_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FRAME_BYTES: usize = 1 << 30;
const MAX_FRAMES_PER_FLUSH: usize = 64;
const LISTEN_BACKLOG: u32 = 4096;

type ReplySender = oneshot::Sender<Result<Bytes, CallError>>;
type Call = (Bytes, ReplySender);

struct Link {
    calls: mpsc::UnboundedSender<Call>,
    /// Cancelled when the link takes no more calls.
    draining: CancellationToken,
    closing: CancellationToken,
}

pub(crate) struct TcpTransport {
    key_ring: Arc<KeyRing>,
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
    let socket = socket2::SockRef::from(stream);
    // Both ends need it: only the accepting one can detect that replies alone are dropped.
    socket.set_tcp_user_timeout(Some(DATA_USER_TIMEOUT))?;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}

/// A ping succeeds on either lane, so its timeout never closes a connection that fails alone.
fn set_lane_timeouts(stream: &TcpStream, lane: Lane) -> io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    if lane == Lane::Control {
        return socket.set_tcp_user_timeout(Some(PING_TIMEOUT));
    }
    // While a call waits for its reply, only keepalive probes can go unacknowledged.
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(DATA_KEEPALIVE_TIME)
        .with_interval(DATA_KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive)
}

/// Sends each numbered message of `outgoing`, and passes each incoming one to `receive`, until either side ends.
async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    outgoing: impl futures::Stream<Item = (u64, Bytes)>,
    mut receive: impl FnMut(u64, Bytes),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let mut frames = LengthDelimitedCodec::builder()
        .max_frame_length(MAX_FRAME_BYTES)
        .new_read(reader);
    let send_frames = async {
        // Small messages share a TLS record. A large one bypasses the buffer, and is not copied.
        let mut writer = BufWriter::new(writer);
        let mut outgoing = std::pin::pin!(outgoing.fuse());
        while let Some(first_frame) = outgoing.next().await {
            // Each frame is chosen only once the previous one is written.
            let ready_frames = std::iter::from_fn(|| outgoing.next().now_or_never()?);
            let batch = std::iter::once(first_frame).chain(ready_frames);
            for (call_id, message) in batch.take(MAX_FRAMES_PER_FLUSH) {
                let length = size_of_val(&call_id) + message.len();
                if length > MAX_FRAME_BYTES {
                    return Err(io::Error::other(format!(
                        "a frame of {length} bytes exceeds {MAX_FRAME_BYTES}"
                    )));
                }
                let header = [&(length as u32).to_be_bytes()[..], &call_id.to_be_bytes()].concat();
                writer
                    .write_all_buf(&mut Buf::chain(&header[..], message))
                    .await?;
            }
            writer.flush().await?;
        }
        Ok(())
    };
    let receive_frames = async {
        while let Some(mut frame) = frames.next().await.transpose()? {
            receive(frame.try_get_u64()?, frame.freeze());
        }
        Ok(())
    };
    tokio::select! {
        result = send_frames => result,
        result = receive_frames => result,
    }
}

/// Splits large replies. Fragments come in turn from the oldest and from the shortest of them.
/// Up to `FRAGMENT_BYTES` of whole replies precede each fragment.
fn interleave_replies(
    mut replies: mpsc::UnboundedReceiver<(u64, Bytes)>,
) -> impl futures::Stream<Item = (u64, Bytes)> {
    let (mut large_replies, mut bytes_since_fragment) = (VecDeque::<(u64, Bytes)>::new(), 0);
    let mut selects_oldest = false;
    futures::stream::poll_fn(move |context| {
        while large_replies.is_empty() || bytes_since_fragment < FRAGMENT_BYTES {
            match replies.poll_recv(context) {
                Poll::Ready(Some((call_id, reply))) => {
                    if reply.len() <= FRAGMENT_BYTES || call_id & ACCEPTS_FRAGMENTS_FLAG == 0 {
                        bytes_since_fragment += reply.len();
                        return Poll::Ready(Some((call_id, reply)));
                    }
                    large_replies.push_back((call_id, reply));
                }
                poll if large_replies.is_empty() => return poll,
                _ => break,
            }
        }
        bytes_since_fragment = 0;
        selects_oldest = !selects_oldest;
        let shortest = (0..large_replies.len()).min_by_key(|index| large_replies[*index].1.len());
        let index = shortest.filter(|_| !selects_oldest).unwrap_or(0);
        let (call_id, reply) = &mut large_replies[index];
        if reply.len() <= FRAGMENT_BYTES {
            return Poll::Ready(large_replies.remove(index));
        }
        let fragment = reply.split_to(FRAGMENT_BYTES);
        Poll::Ready(Some((*call_id | MORE_FRAGMENTS_FLAG, fragment)))
    })
}

/// The received fragments of a connection's unfinished replies, by call id.
#[derive(Default)]
struct PartialReplies(HashMap<u64, BytesMut>);

impl PartialReplies {
    /// Returns the whole reply if `frame` is its last.
    fn add_frame(&mut self, call_id: u64, frame: Bytes) -> Option<Bytes> {
        if call_id & MORE_FRAGMENTS_FLAG != 0 {
            let reply = self.0.entry(call_id & !MORE_FRAGMENTS_FLAG).or_default();
            reply.extend_from_slice(&frame);
            return None;
        }
        let Some(mut reply) = self.0.remove(&call_id) else {
            return Some(frame);
        };
        reply.extend_from_slice(&frame);
        Some(reply.freeze())
    }
}

/// Connects with the newest key that the peer has too.
async fn connect(
    key_ring: &KeyRing,
    address: &str,
    lane: Lane,
) -> io::Result<(TlsStream<TcpStream>, PeerKey)> {
    let mut keys = key_ring.list_keys().into_iter();
    loop {
        let key = keys.next().ok_or(io::ErrorKind::InvalidData)?;
        let mut stream = TcpStream::connect(address).await?;
        configure_stream(&stream)?;
        // The kernel would otherwise go on sending the requests of a connection that was given up.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        set_lane_timeouts(&stream, lane)?;
        let preamble = [&[lane as u8][..], &key.id.0.to_be_bytes()].concat();
        stream.write_all(&preamble).await?;
        let name = ServerName::try_from(SERVER_NAME).expect("the name is valid");
        match key.connector.connect(name, stream).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && keys.len() > 0 => {}
            result => return Ok((result?, key)),
        }
    }
}

/// Returns whether the server at `address` has one of the keys, or `None` if it does not answer.
pub(crate) async fn has_common_key(key_ring: &KeyRing, address: &str) -> Option<bool> {
    match timeout(CONNECT_TIMEOUT, connect(key_ring, address, Lane::Control))
        .await
        .ok()?
    {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == io::ErrorKind::InvalidData).then_some(false),
    }
}

async fn run_link(
    key_ring: Arc<KeyRing>,
    address: String,
    lane: Lane,
    mut calls: mpsc::UnboundedReceiver<Call>,
    draining: CancellationToken,
) {
    let pending = Mutex::new(HashMap::<u64, ReplySender>::new());
    let result = async {
        let (stream, key) = timeout(CONNECT_TIMEOUT, connect(&key_ring, &address, lane)).await??;
        let (mut call_id, mut partial_replies) =
            (ACCEPTS_FRAGMENTS_FLAG, PartialReplies::default());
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
        let outgoing = outgoing.chain(futures::stream::pending());
        let exchange = exchange_frames(stream, outgoing, |call_id, frame| {
            if call_id == GO_AWAY_CALL_ID {
                draining.cancel();
            } else if let Some(reply) = partial_replies.add_frame(call_id, frame)
                && let Some(sender) = pending.lock().remove(&call_id)
            {
                _ = sender.send(Ok(reply));
            }
        });
        let drain = async {
            draining.run_until_cancelled(key.retired.cancelled()).await;
            draining.cancel();
            sleep(DRAIN_TIMEOUT).await;
        };
        tokio::select! { result = exchange => result, () = drain => Ok(()) }
    };
    match result.await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(
                address,
                %error,
                "a peer was rejected; check that both servers have a key in common"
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
    pub fn new(key_ring: Arc<KeyRing>) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let control_runtime = runtime.handle().clone();
        std::thread::Builder::new()
            .name("peer-control".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self {
            key_ring,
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
    /// The next four name the client's key.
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
        let mut stream = TcpStream::from_std(stream)?;
        configure_stream(&stream)?;
        let key_id = KeyId(timeout(CONNECT_TIMEOUT, stream.read_u32()).await??);
        let keys = self.key_ring.list_keys();
        // With any other key the handshake fails, which tells the client to try its next one.
        let key = keys.iter().find(|key| key.id == key_id).unwrap_or(&keys[0]);
        let stream = timeout(CONNECT_TIMEOUT, key.acceptor.accept(stream)).await??;
        let (reply_sender, replies) = mpsc::unbounded_channel();
        // Dropping a call ends its lease, so the requests of a killed server commit nothing more.
        let closed = CancellationToken::new();
        let _close_guard = closed.clone().drop_guard();
        let handle_message = |call_id, message| {
            let (reply, reply_sender) = (node.handle_message(message), reply_sender.clone());
            tokio::spawn(closed.child_token().run_until_cancelled_owned(async move {
                _ = reply_sender.send((call_id, reply.await))
            }));
        };
        let outgoing = interleave_replies(replies);
        let drain = async {
            key.retired.cancelled().await;
            _ = reply_sender.send((GO_AWAY_CALL_ID, Bytes::new()));
            sleep(DRAIN_TIMEOUT).await;
        };
        tokio::select! {
            result = exchange_frames(stream, outgoing, handle_message) => result,
            () = drain => Ok(()),
        }
    }

    fn open_link(&self, address: &str, lane: Lane) -> Link {
        let (calls, receiver) = mpsc::unbounded_channel();
        let (draining, closing) = (CancellationToken::new(), CancellationToken::new());
        let runtime = match lane {
            Lane::Control => self.control_runtime.clone(),
            Lane::Data => Handle::current(),
        };
        let (key_ring, address) = (self.key_ring.clone(), address.to_owned());
        let task = run_link(key_ring, address, lane, receiver, draining.clone());
        runtime.spawn(closing.clone().run_until_cancelled_owned(task));
        Link {
            calls,
            draining,
            closing,
        }
    }
}

#[async_trait]
impl Transport for TcpTransport {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError> {
        let (reply_sender, reply) = oneshot::channel();
        {
            let mut links = self.links.lock();
            let key = (address.to_owned(), lane);
            let is_ending = |link: &Link| link.calls.is_closed() || link.draining.is_cancelled();
            if links.get(&key).is_none_or(is_ending) {
                links.insert(key.clone(), self.open_link(address, lane));
            }
            links[&key]
                .calls
                .send((message, reply_sender))
                .map_err(|_| CallError::NotSent)?;
        }
        reply.await.unwrap_or(Err(CallError::Lost))
    }

    fn disconnect(&self, address: &str) {
        for lane in [Lane::Control, Lane::Data] {
            if let Some(link) = self.links.lock().remove(&(address.to_owned(), lane)) {
                link.closing.cancel();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::keys::ClusterKey;

    #[derive(Clone, Copy, PartialEq)]
    enum PacketLoss {
        None,
        BeforeRequest,
        AfterRequest,
    }

    fn drop_incoming_packets(stream: &TcpStream) {
        // `BPF_RET | BPF_K` with 0 accepts no byte of a packet.
        let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
        (socket2::SockRef::from(stream).attach_filter(&filter)).unwrap();
    }

    /// Calls, on the data lane, a server that echoes the request after 9 s.
    async fn call_slow_server(loss: PacketLoss) -> Result<Bytes, CallError> {
        let key = ClusterKey {
            id: KeyId(1),
            peer_secret: [1; 32],
            token_public_key: Vec::new(),
        };
        let key_ring = Arc::new(KeyRing::load(Arc::new(key)).unwrap());
        let acceptor = key_ring.list_keys().remove(0).acceptor;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = TcpTransport::new(key_ring).unwrap();
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.read_exact(&mut [0; 5]).await.unwrap();
            let mut stream = acceptor.accept(stream).await.unwrap();
            // A frame with an empty message has only its length and its call id.
            let mut frame = [0; 12];
            stream.read_exact(&mut frame).await.unwrap();
            if loss == PacketLoss::BeforeRequest {
                drop_incoming_packets(stream.get_ref().0);
            }
            stream.write_all(&frame).await.unwrap();
            stream.flush().await.unwrap();
            stream.read_exact(&mut frame).await.unwrap();
            if loss == PacketLoss::AfterRequest {
                drop_incoming_packets(stream.get_ref().0);
            } else {
                sleep(Duration::from_secs(9)).await;
                stream.write_all(&frame).await.unwrap();
                stream.flush().await.unwrap();
            }
            std::future::pending::<()>().await
        });
        let call = || transport.call(&address, Lane::Data, Bytes::new());
        call().await.expect("the first call opens the connection");
        (timeout(Duration::from_secs(30), call()).await).expect("the call hangs")
    }

    #[tokio::test]
    async fn call_is_lost_if_its_connection_drops_the_request() {
        assert_eq!(
            call_slow_server(PacketLoss::BeforeRequest).await,
            Err(CallError::Lost)
        );
    }

    #[tokio::test]
    async fn call_is_lost_if_its_connection_fails_before_the_reply() {
        assert_eq!(
            call_slow_server(PacketLoss::AfterRequest).await,
            Err(CallError::Lost)
        );
    }

    #[tokio::test]
    async fn accepted_connection_ends_if_its_reply_is_not_acknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let (mut stream, _) = listener.accept().await.unwrap();
        configure_stream(&stream).unwrap();
        drop_incoming_packets(&caller);
        stream.write_all(b"reply").await.unwrap();
        let result = timeout(Duration::from_secs(30), stream.read_u8()).await;
        let error = result.expect("the connection stays open").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    /// Sends replies of `sizes`, each once the earlier ones have filled the connection's buffer.
    /// Returns their indexes in order of arrival, and the frame count.
    async fn transfer_replies(sizes: &[usize], flag: u64) -> (Vec<usize>, usize) {
        let create_reply = |size| Bytes::from_iter((0..size).map(|_| fastrand::u8(..)));
        let expected: Vec<_> = sizes.iter().copied().map(create_reply).collect();
        let (server, client) = tokio::io::duplex(1024);
        let (sender, replies) = mpsc::unbounded_channel();
        let mut send = Box::pin(exchange_frames(
            server,
            interleave_replies(replies),
            |_, _| {},
        ));
        for (call_id, reply) in (flag..).zip(&expected) {
            sender.send((call_id, reply.clone())).unwrap();
            assert!(futures::poll!(&mut send).is_pending());
        }
        drop(sender);
        let (mut indexes, mut frame_count) = (Vec::new(), 0);
        let mut partial_replies = PartialReplies::default();
        let receive = exchange_frames(client, futures::stream::pending(), |call_id, frame| {
            frame_count += 1;
            if let Some(reply) = partial_replies.add_frame(call_id, frame) {
                let index = (call_id - flag) as usize;
                assert!(reply == expected[index]);
                indexes.push(index);
            }
        });
        tokio::try_join!(send, receive).unwrap();
        (indexes, frame_count)
    }

    #[tokio::test]
    async fn smaller_replies_overtake_a_large_one() {
        let sizes = [10 * FRAGMENT_BYTES, FRAGMENT_BYTES + 1, 0, FRAGMENT_BYTES];
        let (indexes, _) = transfer_replies(&sizes, ACCEPTS_FRAGMENTS_FLAG).await;
        assert_eq!(indexes, [2, 3, 1, 0]);
    }

    #[tokio::test]
    async fn small_replies_do_not_starve_a_large_one() {
        let sizes = [3, 1, 1, 1].map(|count| count * FRAGMENT_BYTES);
        let (indexes, _) = transfer_replies(&sizes, ACCEPTS_FRAGMENTS_FLAG).await;
        assert_eq!(indexes, [1, 2, 0, 3]);
    }

    #[tokio::test]
    async fn replies_to_an_earlier_release_are_whole() {
        let result = transfer_replies(&[3 * FRAGMENT_BYTES, 1], 0).await;
        assert_eq!(result, (vec![0, 1], 2));
    }

    #[tokio::test]
    async fn slow_call_succeeds_on_a_working_connection() {
        assert_eq!(call_slow_server(PacketLoss::None).await, Ok(Bytes::new()));
    }
}
