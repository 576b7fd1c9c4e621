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
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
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

struct IdleSocket {
    /// A client has one allocation for each origin.
    origin: Arc<Origin>,
    socket: Box<dyn Socket>,
    released_at: Instant,
}

impl IdleSocket {
    fn is_expired(&self) -> bool {
        self.released_at.elapsed() > IDLE_TIMEOUT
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

    pub fn take_idle_socket(&self, origin: &Arc<Origin>) -> Option<Box<dyn Socket>> {
        loop {
            let mut sockets = self.idle_sockets.lock().unwrap();
            let index = (sockets.iter()).rposition(|idle| Arc::ptr_eq(&idle.origin, origin))?;
            let idle = sockets.remove(index)?;
            drop(sockets);
            if !idle.is_expired() && idle.socket.is_open() {
                return Some(idle.socket);
            }
        }
    }

    fn release_socket(&self, origin: &Arc<Origin>, socket: Box<dyn Socket>) {
        let mut sockets = self.idle_sockets.lock().unwrap();
        while sockets.len() == MAX_IDLE_SOCKET_COUNT
            || sockets.front().is_some_and(IdleSocket::is_expired)
        {
            sockets.pop_front();
        }
        sockets.push_back(IdleSocket {
            origin: origin.clone(),
            socket,
            released_at: Instant::now(),
        });
    }

    /// Calls `record_round_trip` with the duration of the TCP handshake.
    pub async fn connect(
        &self,
        origin: &Origin,
        record_round_trip: impl FnOnce(Duration),
    ) -> io::Result<Box<dyn Socket>> {
        let started_at = Instant::now();
        let stream = TcpStream::connect((origin.host.as_str(), origin.port)).await?;
        record_round_trip(started_at.elapsed());
        stream.set_nodelay(true)?;
        Ok(match &origin.tls_name {
            Some(name) => Box::new(self.tls.connect(name, stream).await?),
            None => Box::new(stream),
        })
    }

    /// Returns the whole response. After an error, the server may have received the request.
    pub async fn send_request(
        &self,
        origin: &Arc<Origin>,
        mut socket: Box<dyn Socket>,
        request: Request<Full<Bytes>>,
    ) -> hyper::Result<Response<Bytes>> {
        let (response, is_reusable) = {
            let io = TokioIo::new(&mut socket);
            let (mut sender, connection) = hyper::client::conn::http1::handshake(io).await?;
            let mut connection = Box::pin(connection);
            let response = sender.send_request(request);
            let mut receive = pin!(async {
                let (head, body) = response.await?.into_parts();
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
        if is_reusable {
            self.release_socket(origin, socket);
        }
        Ok(response)
    }
}
