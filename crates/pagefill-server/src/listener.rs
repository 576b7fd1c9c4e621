//! The client listener: TCP, optional TLS, and HTTP/1.1 with upgrades.

use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use pagefill_cluster::bind_listener;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::AppState;
use crate::client_socket::{ClientSocket, ReadLimit};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the idle timeout of common clients and load balancers, so that they close first.
/// It also limits a client's pauses within a request or a response.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// How long an idle connection stays open after shutdown begins. A request that is already on its
/// way then gets a response with `Connection: close` instead of a reset.
pub(crate) const SHUTDOWN_DELAY: Duration = Duration::from_millis(250);

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let socket =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { socket, tls: None })
    }

    /// Requires TLS, with a PEM certificate chain and a PEM private key.
    pub fn with_tls(self, certificate_path: &Path, key_path: &Path) -> Result<Self> {
        let chain = CertificateDer::pem_file_iter(certificate_path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(|| {
                format!(
                    "cannot read certificates from {}",
                    certificate_path.display()
                )
            })?;
        ensure!(
            !chain.is_empty(),
            "{} holds no PEM certificate",
            certificate_path.display()
        );
        let key = PrivateKeyDer::from_pem_file(key_path)
            .with_context(|| format!("cannot read a private key from {}", key_path.display()))?;
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| {
                format!(
                    "cannot use {} with {}",
                    key_path.display(),
                    certificate_path.display()
                )
            })?;
        Ok(Self {
            tls: Some(Arc::new(config).into()),
            ..self
        })
    }

    pub fn get_url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.socket.local_addr()?))
    }

    /// Serves `router` until `state.shutdown` is cancelled and all of `state.tasks` have finished.
    pub async fn serve(self, router: Router, state: AppState) {
        // Connections are accepted before shutdown is checked: closing the socket resets its backlog.
        loop {
            let accepted = tokio::select! {
                biased;
                accepted = self.socket.accept() => accepted,
                () = state.shutdown.cancelled() => break,
            };
            match accepted {
                Ok((stream, _)) => {
                    let (tls, shutdown) = (self.tls.clone(), state.http_drain.started.clone());
                    let connection = serve_connection(stream, tls, router.clone(), shutdown);
                    state.tasks.spawn(async {
                        if let Err(error) = connection.await {
                            tracing::debug!(
                                error = format!("{error:#}"),
                                "client connection failed"
                            );
                        }
                    });
                }
                Err(_) if state.shutdown.is_cancelled() => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        drop(self);
        state.http_drain.listener_closed.cancel();
        state.tasks.close();
        state.tasks.wait().await;
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    shutdown: CancellationToken,
) -> Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        Some(tls) => {
            let stream = timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
            serve_http(stream, router, shutdown).await
        }
        None => serve_http(stream, router, shutdown).await,
    }
}

pub(crate) async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    shutdown: CancellationToken,
) -> Result<()> {
    let read_limit = ReadLimit::default();
    let socket = ClientSocket::new(stream, read_limit.clone(), IDLE_TIMEOUT);
    let service = router.map_request(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(read_limit.clone());
        request
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(service))
            .with_upgrades()
    );
    let shutdown_delay = async {
        shutdown.cancelled().await;
        sleep(SHUTDOWN_DELAY).await;
    };
    tokio::select! {
        result = connection.as_mut() => return Ok(result?),
        () = shutdown_delay => connection.as_mut().graceful_shutdown(),
    }
    Ok(connection.await?)
}
