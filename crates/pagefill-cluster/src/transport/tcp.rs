//! The peer transport: multiplexed calls over TLS, where both ends prove that they hold a cluster key.
//!
//! The control lane runs on a thread of its own. The kernel wakes that idle thread promptly, so a
//! server whose workers are saturated still answers pings and is not taken for dead.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};
use tokio_rustls::{client::TlsStream, rustls::pki_types::ServerName};
use tokio_util::sync::CancellationToken;

use crate::transport::{
    CallError, Lane, Transport,
    framing::{ACCEPTS_FRAGMENTS_FLAG, GO_AWAY_CALL_ID, PartialReplies, exchange_frames},
    socket::{configure_stream, set_lane_timeouts},
    tls::{KeyProvider, PeerKey, SERVER_NAME},
};

pub(super) const FRAGMENT_BYTES: usize = 64 << 10;
/// The calls in flight on a connection whose key was retired have this long to finish.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

type ReplySender = oneshot::Sender<Result<Bytes, CallError>>;
type Call = (Bytes, ReplySender);

struct Link {
    calls: mpsc::UnboundedSender<Call>,
    /// Cancelled when the link takes no more calls.
    draining: CancellationToken,
    closing: CancellationToken,
}

pub(crate) struct TcpTransport {
    pub(super) keys: Arc<dyn KeyProvider>,
    pub(super) control_runtime: Handle,
    links: Mutex<HashMap<(String, Lane), Link>>,
}

/// Connects with the newest key that the peer has too.
async fn connect(
    keys: &dyn KeyProvider,
    address: &str,
    lane: Lane,
) -> io::Result<(TlsStream<TcpStream>, PeerKey)> {
    let mut keys = keys.list_keys().into_iter();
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
pub(crate) async fn has_common_key(keys: &dyn KeyProvider, address: &str) -> Option<bool> {
    match timeout(CONNECT_TIMEOUT, connect(keys, address, Lane::Control))
        .await
        .ok()?
    {
        Ok(_) => Some(true),
        Err(error) => (error.kind() == io::ErrorKind::InvalidData).then_some(false),
    }
}

async fn run_link(
    keys: Arc<dyn KeyProvider>,
    address: String,
    lane: Lane,
    mut calls: mpsc::UnboundedReceiver<Call>,
    draining: CancellationToken,
) {
    let pending = Mutex::new(HashMap::<u64, ReplySender>::new());
    let result = async {
        let (stream, key) = timeout(CONNECT_TIMEOUT, connect(&*keys, &address, lane)).await??;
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
    pub fn new(keys: Arc<dyn KeyProvider>) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let control_runtime = runtime.handle().clone();
        std::thread::Builder::new()
            .name("peer-control".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self {
            keys,
            control_runtime,
            links: Mutex::default(),
        })
    }

    fn open_link(&self, address: &str, lane: Lane) -> Link {
        let (calls, receiver) = mpsc::unbounded_channel();
        let (draining, closing) = (CancellationToken::new(), CancellationToken::new());
        let runtime = match lane {
            Lane::Control => self.control_runtime.clone(),
            Lane::Data => Handle::current(),
        };
        let (keys, address) = (self.keys.clone(), address.to_owned());
        let task = run_link(keys, address, lane, receiver, draining.clone());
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
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;
    use crate::transport::tls::{ClusterKey, KeyId};

    impl KeyProvider for PeerKey {
        fn list_keys(&self) -> Vec<PeerKey> {
            vec![self.clone()]
        }
    }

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
        let key = Arc::new(PeerKey::new(&key).unwrap());
        let acceptor = key.acceptor.clone();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = TcpTransport::new(key).unwrap();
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

    #[tokio::test]
    async fn slow_call_succeeds_on_a_working_connection() {
        assert_eq!(call_slow_server(PacketLoss::None).await, Ok(Bytes::new()));
    }
}
