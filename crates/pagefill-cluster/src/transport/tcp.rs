//! The peer transport: multiplexed calls over TLS, where both ends prove that they hold a cluster key.
//!
//! The control lane runs on a thread of its own. The kernel wakes that idle thread promptly, so a
//! server whose workers are saturated still answers pings and is not taken for dead.

use std::{
    collections::HashMap,
    io,
    os::fd::{AsRawFd, BorrowedFd},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::TcpStream,
    runtime::Handle,
    time::{sleep, timeout},
};
use tokio_rustls::{client::TlsStream, rustls::pki_types::ServerName};

use crate::transport::{
    CallError, Lane, Transport,
    link::Link,
    socket::{add_read_buffer, configure_stream, probe_during_calls, set_lane_timeouts},
    tls::{KeyProvider, PeerKey, SERVER_NAME},
};

/// The calls in flight on a connection whose key was retired have this long to finish.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct TcpTransport {
    pub(super) keys: Arc<dyn KeyProvider>,
    pub(super) control_runtime: Handle,
    data_runtime: Handle,
    /// By lane and address.
    links: [Mutex<HashMap<String, Arc<Link>>>; 2],
}

/// Connects with the newest key that the peer has too.
async fn connect(
    keys: &dyn KeyProvider,
    address: &str,
    lane: Lane,
) -> io::Result<(TlsStream<BufReader<TcpStream>>, PeerKey)> {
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
        match key
            .connector
            .connect(name, add_read_buffer(stream, lane))
            .await
        {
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

async fn run_link(keys: Arc<dyn KeyProvider>, address: String, lane: Lane, link: Arc<Link>) {
    let result = async {
        let (mut stream, key) = timeout(CONNECT_TIMEOUT, connect(&*keys, &address, lane)).await??;
        let drain = async {
            (link.draining.run_until_cancelled(key.retired.cancelled())).await;
            link.draining.cancel();
            sleep(DRAIN_TIMEOUT).await;
        };
        // SAFETY: `stream` keeps the descriptor open until this block ends.
        let socket = unsafe { BorrowedFd::borrow_raw(stream.get_ref().0.get_ref().as_raw_fd()) };
        tokio::select! {
            result = link.exchange_calls(&mut stream) => result,
            result = probe_during_calls(socket, &link), if lane == Lane::Data => result,
            () = drain => Ok(()),
        }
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
}

impl TcpTransport {
    pub fn new(keys: Arc<dyn KeyProvider>) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let control_runtime = runtime.handle().clone();
        std::thread::Builder::new()
            .name("peer-control".into())
            .spawn(move || {
                pagefill_runtime::request_short_slice();
                runtime.block_on(std::future::pending::<()>())
            })?;
        Ok(Self {
            keys,
            control_runtime,
            data_runtime: Handle::current(),
            links: Default::default(),
        })
    }

    /// Returns the link that takes new calls, and opens one if there is none.
    fn get_link(&self, address: &str, lane: Lane) -> Arc<Link> {
        let mut links = self.links[lane as usize].lock();
        if let Some(link) = (links.get(address)).filter(|link| !link.draining.is_cancelled()) {
            return link.clone();
        }
        let runtime = match lane {
            Lane::Control => &self.control_runtime,
            Lane::Data => &self.data_runtime,
        };
        let link = Arc::new(Link::default());
        let task = run_link(self.keys.clone(), address.to_owned(), lane, link.clone());
        runtime.spawn(link.clone().run_until_closed(task));
        links.insert(address.to_owned(), link.clone());
        link
    }
}

#[async_trait]
impl Transport for TcpTransport {
    async fn call(&self, address: &str, lane: Lane, message: Bytes) -> Result<Bytes, CallError> {
        self.get_link(address, lane).call(message).await
    }

    fn get_control_runtime(&self) -> Handle {
        self.control_runtime.clone()
    }

    fn disconnect(&self, address: &str) {
        for links in &self.links {
            if let Some(link) = links.lock().remove(address) {
                link.closing.cancel();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::{io::AsyncReadExt, net::TcpListener, sync::mpsc};

    use super::*;
    use crate::transport::{
        MessageHandler,
        tls::{ClusterKey, KeyId},
    };

    impl KeyProvider for PeerKey {
        fn list_keys(&self) -> Vec<PeerKey> {
            vec![self.clone()]
        }
    }

    fn create_key() -> Arc<PeerKey> {
        let key = ClusterKey {
            id: KeyId(1),
            peer_secret: [1; 32],
            token_public_key: Vec::new(),
        };
        Arc::new(PeerKey::new(&key).unwrap())
    }

    /// Echoes each message, and reports its length on arrival.
    struct EchoHandler(mpsc::UnboundedSender<usize>);

    impl MessageHandler for EchoHandler {
        fn answer_message(&self, message: Bytes) -> impl Future<Output = Bytes> + Send + use<> {
            self.0.send(message.len()).unwrap();
            std::future::ready(message)
        }
    }

    /// Starts calls with messages of `lengths` in order. Returns the lengths in order of arrival.
    async fn echo_messages(lengths: &[usize]) -> Vec<usize> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, mut arrivals) = mpsc::unbounded_channel();
        let server = Arc::new(TcpTransport::new(create_key()).unwrap());
        server.serve(listener, EchoHandler(sender).into()).unwrap();
        let client = TcpTransport::new(create_key()).unwrap();
        let create_message =
            |length: &usize| Bytes::from_iter((0..*length).map(|_| fastrand::u8(..)));
        let messages = Vec::from_iter(lengths.iter().map(create_message));
        let calls =
            (messages.iter()).map(|message| client.call(&address, Lane::Data, message.clone()));
        assert!(try_join_all(calls).await.unwrap() == messages);
        std::iter::from_fn(|| arrivals.try_recv().ok()).collect()
    }

    #[tokio::test]
    async fn small_requests_overtake_a_large_one() {
        let arrivals = echo_messages(&[3_000_000, 200_000, 10]).await;
        assert_eq!(arrivals, [10, 200_000, 3_000_000]);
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
        let key = create_key();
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
