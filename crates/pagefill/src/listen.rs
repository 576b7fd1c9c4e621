//! The options of a listener for clients.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use clap::builder::BoolishValueParser;
use pagefill_server::Listener;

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
