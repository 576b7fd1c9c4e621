//! HTTP/1.1 on pooled sockets.
//!
//! Connecting and sending are separate steps, so a caller knows whether a failed request can have
//! left. A request runs entirely on its caller's task, and dropping it closes its socket.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Frame};
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::TokioIo;
use pagefill_hrana::route::CLUSTER_HEADER;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::config::Origin;
use crate::tls::Tls;

/// Shorter than the 60 s after which common load balancers close a connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
/// For all servers together, so that a client of a large cluster holds no socket to most of them.
const MAX_IDLE_SOCKET_COUNT: usize = 256;
/// A smaller response fits in the first packets of a connection, and so arrives at once.
const MIN_LARGE_BODY_BYTES: u64 = 8 << 10;
/// Contains the response's baton.
const PREFIX_BYTES: usize = 512;

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    fn get_tcp_stream(&self) -> &TcpStream;

    /// Asks the kernel, because no runtime polls an idle socket. A write that is sent on a closed
    /// socket would have an unknown outcome.
    fn is_open(&self) -> bool {
        let result = SockRef::from(self.get_tcp_stream()).peek(&mut [MaybeUninit::uninit()]);
        result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

impl Socket for TcpStream {
    fn get_tcp_stream(&self) -> &TcpStream {
        self
    }
}

impl Socket for TlsStream<TcpStream> {
    fn get_tcp_stream(&self) -> &TcpStream {
        self.get_ref().0
    }
}

/// A socket, and the cluster that its peer has last named on it.
pub(crate) struct Connection {
    socket: Box<dyn Socket>,
    pub cluster_id: Option<u64>,
}

pub(crate) fn parse_cluster_id(headers: &HeaderMap) -> Option<u64> {
    u64::from_str_radix(headers.get(CLUSTER_HEADER)?.to_str().ok()?, 16).ok()
}

struct IdleSocket {
    /// A client has one allocation for each origin.
    origin: Arc<Origin>,
    connection: Connection,
    released_at: Instant,
}

impl IdleSocket {
    fn is_expired(&self) -> bool {
        self.released_at.elapsed() > IDLE_TIMEOUT
    }

    fn matches(&self, origin: &Arc<Origin>, cluster_id: Option<u64>) -> bool {
        Arc::ptr_eq(&self.origin, origin)
            && (cluster_id.is_none() || self.connection.cluster_id == cluster_id)
    }
}

#[derive(Default)]
pub(crate) struct Transport {
    tls: Tls,
    /// The most recently used socket is last.
    idle_sockets: Mutex<VecDeque<IdleSocket>>,
}

impl Transport {
    pub fn new(tls: Tls) -> Self {
        Self {
            tls,
            idle_sockets: Mutex::default(),
        }
    }

    /// With `cluster_id`, returns only a connection that has shown that cluster.
    pub fn take_idle_socket(
        &self,
        origin: &Arc<Origin>,
        cluster_id: Option<u64>,
    ) -> Option<Connection> {
        let is_match = |idle: &IdleSocket| idle.matches(origin, cluster_id);
        loop {
            let mut sockets = self.idle_sockets.lock().unwrap();
            let index = sockets.iter().rposition(is_match)?;
            let idle = sockets.remove(index)?;
            drop(sockets);
            if !idle.is_expired() && idle.connection.socket.is_open() {
                return Some(idle.connection);
            }
        }
    }

    pub fn has_idle_socket(&self, origin: &Arc<Origin>) -> bool {
        let sockets = self.idle_sockets.lock().unwrap();
        (sockets.iter().rfind(|idle| idle.matches(origin, None)))
            .is_some_and(|idle| !idle.is_expired())
    }

    pub fn release_socket(&self, origin: &Arc<Origin>, connection: Connection) {
        let mut sockets = self.idle_sockets.lock().unwrap();
        while sockets.len() == MAX_IDLE_SOCKET_COUNT
            || sockets.front().is_some_and(IdleSocket::is_expired)
        {
            sockets.pop_front();
        }
        sockets.push_back(IdleSocket {
            origin: origin.clone(),
            connection,
            released_at: Instant::now(),
        });
    }

    /// Calls `record_round_trip` with the duration of the TCP handshake.
    pub async fn connect(
        &self,
        origin: &Origin,
        record_round_trip: impl FnOnce(Duration),
    ) -> io::Result<Connection> {
        let started_at = Instant::now();
        let stream = TcpStream::connect((origin.host.as_str(), origin.port)).await?;
        record_round_trip(started_at.elapsed());
        stream.set_nodelay(true)?;
        let socket: Box<dyn Socket> = match &origin.tls_name {
            Some(name) => Box::new(self.tls.connect(name, stream).await?),
            None => Box::new(stream),
        };
        Ok(Connection {
            socket,
            cluster_id: None,
        })
    }
}

impl Connection {
    /// Returns the whole response, and the connection if it is reusable. After an error, the server
    /// may have received the request. `observe_prefix` gets the start of a large body before the rest arrives.
    pub async fn send_request(
        mut self,
        request: Request<Full<Bytes>>,
        mut observe_prefix: impl FnMut(Bytes),
    ) -> hyper::Result<(Response<Bytes>, Option<Self>)> {
        let (response, is_reusable) = {
            let io = TokioIo::new(&mut self.socket);
            let (mut sender, connection) = hyper::client::conn::http1::handshake(io).await?;
            let mut connection = Box::pin(connection);
            let response = sender.send_request(request);
            let mut receive = pin!(async {
                let (head, body) = response.await?.into_parts();
                let is_large =
                    (body.size_hint().exact()).is_none_or(|length| length >= MIN_LARGE_BODY_BYTES);
                let mut prefix = is_large.then(Vec::new);
                let body = body.map_frame(|frame: Frame<Bytes>| {
                    if let Some((prefix, data)) = prefix.as_mut().zip(frame.data_ref()) {
                        prefix.extend(data.iter().take(PREFIX_BYTES));
                    }
                    if let Some(prefix) = prefix.take_if(|prefix| prefix.len() >= PREFIX_BYTES) {
                        observe_prefix(prefix.into());
                    }
                    frame
                });
                let body = body.collect().await?.to_bytes();
                hyper::Result::Ok(Response::from_parts(head, body))
            });
            tokio::select! {
                biased;
                result = &mut connection => {
                    result?;
                    drop(connection);
                    (receive.await?, false)
                }
                response = &mut receive => {
                    let state = connection.as_mut().poll(&mut Context::from_waker(Waker::noop()));
                    (response?, state.is_pending() && sender.is_ready())
                }
            }
        };
        self.cluster_id = parse_cluster_id(response.headers()).or(self.cluster_id);
        Ok((response, is_reusable.then_some(self)))
    }
}
