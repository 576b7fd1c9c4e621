//! The options of a listener for clients.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::Args;
use clap::builder::BoolishValueParser;
use pagefill_cluster::Node;
use pagefill_server::Listener;
use tokio::signal::unix::Signal;

#[derive(Args)]
pub struct TlsOptions {
    /// PEM certificate chain for --listen
    #[arg(
        long,
        env = "PAGEFILL_TLS_CERT",
        value_name = "FILE",
        requires = "tls_key"
    )]
    tls_cert: Option<PathBuf>,

    /// PEM private key of --tls-cert
    #[arg(
        long,
        env = "PAGEFILL_TLS_KEY",
        value_name = "FILE",
        requires = "tls_cert"
    )]
    tls_key: Option<PathBuf>,

    /// Allow plain HTTP on a non-loopback --listen, behind a proxy that terminates TLS
    #[arg(long, env = "PAGEFILL_NO_TLS", value_parser = BoolishValueParser::new())]
    no_tls: bool,
}

impl TlsOptions {
    pub fn bind_listener(&self, listen: SocketAddr) -> Result<Listener> {
        match self.tls_cert.as_deref().zip(self.tls_key.as_deref()) {
            Some((certificate_path, key_path)) => {
                Listener::bind(listen)?.with_tls(certificate_path, key_path)
            }
            None if self.no_tls || listen.ip().is_loopback() => Listener::bind(listen),
            None => bail!(
                "--listen {listen} would carry tokens and data in plain text: pass --tls-cert and \
                 --tls-key, or --no-tls behind a proxy that terminates TLS"
            ),
        }
    }
}

/// At each of `hangups`, reloads the certificate of `listener`, and the keys of `node`.
pub fn reload_on_hangup(
    mut hangups: Signal,
    node: Option<Arc<Node>>,
    listener: &Listener,
) -> impl Future<Output = ()> + use<> {
    let certificate_files = listener.get_certificate_files();
    async move {
        while hangups.recv().await.is_some() {
            match certificate_files.as_ref().map(|files| files.reload_files()) {
                Some(Ok(())) => tracing::info!("reloaded the certificate"),
                Some(Err(error)) => {
                    let error = format!("{error:#}");
                    tracing::error!(
                        error,
                        "cannot reload the certificate; the previous one stays in effect"
                    );
                }
                None => {}
            }
            if let Some(node) = &node
                && let Err(error) = node.keys.reload_keys().await
            {
                tracing::error!(%error, "cannot reload the keys; the previous ones stay in effect");
            }
        }
    }
}
