//! The client listener: TCP, optional TLS, and HTTP/1.1 with upgrades.

mod certificate;
mod connection_table;

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Body;
use futures::FutureExt;
use futures::future::Either;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use pagefill_cluster::bind_listener;
use pagefill_runtime::panic_scope::catch_future_panic;
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use self::certificate::CertificateFiles;
pub(crate) use self::connection_table::ConnectionUsage;
use self::connection_table::{ConnectionTable, CountedStream, compute_max_connection_count};
use crate::AppState;
use crate::client_socket::{ClientSocket, ReadLimit};
use crate::client_stall::{ClientBody, SHUTDOWN_STALL_TIMEOUT, StallLimit};
use crate::direct::DirectRoute;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the idle timeout of common clients and load balancers, so that they close first.
/// It also limits a client's pauses within a request or a response.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How long an idle connection stays open after shutdown begins. A request that is already on its
/// way then gets a response with `Connection: close` instead of a reset.
pub(crate) const SHUTDOWN_DELAY: Duration = Duration::from_millis(250);
/// How long a closing listener waits for the TCP handshakes that have begun.
const TCP_HANDSHAKE_DELAY: Duration = Duration::from_millis(10);
/// A classic BPF program, whose input starts at the TCP header.
const DROP_SYN_FILTER: [SockFilter; 4] = [
    SockFilter::new(0x30, 0, 0, 13),       // ldb [13], the flags
    SockFilter::new(0x45, 0, 1, 0x02),     // jset SYN
    SockFilter::new(0x06, 0, 0, 0),        // ret: drop
    SockFilter::new(0x06, 0, 0, u32::MAX), // ret: keep
];

pub struct Listener {
    socket: TcpListener,
    tls: Option<Arc<CertificateFiles>>,
}

impl Listener {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let socket =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { socket, tls: None })
    }

    /// Requires TLS, with a PEM certificate chain and a PEM private key.
    pub fn with_tls(self, certificate_path: &Path, key_path: &Path) -> Result<Self> {
        let tls = Some(CertificateFiles::load(certificate_path, key_path)?.into());
        Ok(Self { tls, ..self })
    }

    pub fn get_certificate_files(&self) -> Option<Arc<CertificateFiles>> {
        self.tls.clone()
    }

    pub fn get_url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.socket.local_addr()?))
    }

    /// Serves `router` until `state.shutdown` is cancelled and all of `state.tasks` have finished.
    pub async fn serve(self, router: Router, state: AppState) {
        let connections = ConnectionTable::new(compute_max_connection_count());
        let spawn_connection = |stream: TcpStream| {
            if let Err(error) = stream.set_nodelay(true) {
                return tracing::debug!(%error, "client connection failed");
            }
            let stream = connections.add_connection(stream);
            let usage = stream.usage.clone();
            // A connection that is accepted during the drain may be idle until the listener closes.
            let shutdown = match state.http_drain.started.is_cancelled() {
                true => &state.shutdown,
                false => &state.http_drain.started,
            };
            let tls = self.tls.as_deref().map(CertificateFiles::get_acceptor);
            let shutdown = shutdown.clone();
            let connection = serve_connection(stream, tls, router.clone(), state.clone(), shutdown);
            state.tasks.spawn(async {
                if let Some(Err(error)) = catch_future_panic(usage.enter_scope(connection)).await {
                    tracing::debug!(error = format!("{error:#}"), "client connection failed");
                }
            });
        };
        loop {
            let accepted = tokio::select! {
                biased;
                accepted = self.socket.accept() => accepted,
                () = state.shutdown.cancelled() => break,
            };
            match accepted {
                Ok((stream, _)) => {
                    connections.make_room().await;
                    spawn_connection(stream);
                }
                Err(_) if state.shutdown.is_cancelled() => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        if let Err(error) = close_listener(self.socket, spawn_connection).await {
            tracing::warn!(%error, "cannot accept the last client connections");
        }
        state.http_drain.listener_closed.cancel();
        state.tasks.close();
        state.tasks.wait().await;
    }
}

/// Passes the backlog of `socket` to `spawn_connection`, since closing it would reset those connections.
/// New SYNs are dropped meanwhile, so that the backlog stays empty. Their retransmissions are refused.
async fn close_listener(
    socket: TcpListener,
    spawn_connection: impl Fn(TcpStream),
) -> io::Result<()> {
    let socket = socket.into_std()?;
    match SockRef::from(&socket).attach_filter(&DROP_SYN_FILTER) {
        Ok(()) => sleep(TCP_HANDSHAKE_DELAY).await,
        Err(error) => tracing::debug!(%error, "cannot filter new client connections"),
    }
    loop {
        match socket.accept() {
            Ok((stream, _)) => {
                stream.set_nonblocking(true)?;
                spawn_connection(TcpStream::from_std(stream)?);
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}

async fn serve_connection(
    stream: CountedStream<TcpStream>,
    tls: Option<TlsAcceptor>,
    router: Router,
    state: AppState,
    shutdown: CancellationToken,
) -> Result<()> {
    match tls {
        Some(tls) => {
            let stream = timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
            serve_http(stream, router, state, shutdown).await
        }
        None => serve_http(stream, router, state, shutdown).await,
    }
}

pub(crate) async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    state: AppState,
    shutdown: CancellationToken,
) -> Result<()> {
    let read_limit = ReadLimit::default();
    let stall_limit = StallLimit {
        timeout: IDLE_TIMEOUT,
        shutdown: state.shutdown.clone().into(),
    };
    let socket = ClientSocket::new(stream, read_limit.clone(), stall_limit.clone());
    let has_request = AtomicBool::new(false);
    let usage = ConnectionUsage::find_current();
    let service = service_fn(|request: Request<Incoming>| {
        usage.iter().for_each(|usage| usage.record_request());
        has_request.store(true, Relaxed);
        let mut request = request.map(|body| Body::new(ClientBody::new(body, stall_limit.clone())));
        match DirectRoute::match_request(&state, &request) {
            Some(route) => Either::Left(route.serve_request(&state, request).map(Ok)),
            None => {
                request.extensions_mut().insert(read_limit.clone());
                Either::Right(router.clone().oneshot(request))
            }
        }
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(socket), service)
            .with_upgrades()
    );
    let shutdown_delay = async {
        shutdown.cancelled().await;
        sleep(SHUTDOWN_DELAY).await;
    };
    tokio::select! {
        biased;
        result = connection.as_mut() => return Ok(result?),
        () = shutdown_delay => connection.as_mut().graceful_shutdown(),
    }
    // hyper waits for the rest of a connection's first header, though not for that of a later one.
    match timeout(SHUTDOWN_STALL_TIMEOUT, connection.as_mut()).await {
        Ok(result) => Ok(result?),
        Err(_) if has_request.load(Relaxed) => Ok(connection.await?),
        Err(error) => Err(error.into()),
    }
}
