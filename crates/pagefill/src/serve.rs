//! `pagefill serve`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use pagefill_cluster::{KeySource, Node, NodeOptions, resolve_address};
use pagefill_server::{
    AppState, Authenticator, KeyFile, RootKey, ServerKeys, build_admin_router, build_router,
};
use pagefill_store::{Store, StoreOptions};
use tokio::signal::unix::{SignalKind, signal};

use crate::listen::{TlsOptions, reload_on_hangup};
use crate::metrics::install_metrics_recorder;
use crate::process::StopSignals;

#[derive(Args)]
pub struct ServeArgs {
    #[command(flatten)]
    store: StoreOptions,

    /// Address for SQL clients, the admin API and the status page
    #[arg(
        long,
        env = "PAGEFILL_LISTEN",
        default_value = "127.0.0.1:8080",
        value_name = "ADDR",
        value_parser = resolve_address
    )]
    listen: SocketAddr,

    /// Time that handing over tenants and finishing requests may take after SIGTERM
    #[arg(
        long,
        env = "PAGEFILL_SHUTDOWN_TIMEOUT",
        default_value = "60s",
        value_name = "DURATION",
        value_parser = crate::settings::parse_duration
    )]
    shutdown_timeout: humantime::Duration,

    #[command(flatten)]
    node: NodeOptions,

    #[command(flatten)]
    security: SecurityOptions,
}

#[derive(Args)]
#[command(next_help_heading = "Security options")]
struct SecurityOptions {
    /// Cluster key from `pagefill keygen`, the same on every server; SIGHUP reloads it
    #[arg(long, env = "PAGEFILL_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,

    /// Accept requests without a token; --listen and --peer-listen must be loopback addresses
    #[arg(long, env = "PAGEFILL_NO_AUTH", value_parser = BoolishValueParser::new())]
    no_auth: bool,

    #[command(flatten)]
    tls: TlsOptions,
}

impl SecurityOptions {
    /// Returns the keys and the authenticator, unless the options leave an address exposed.
    fn load_credentials(
        &self,
        listen: SocketAddr,
        peer_listen: SocketAddr,
    ) -> Result<(Arc<dyn KeySource>, Authenticator)> {
        if self.no_auth {
            for (flag, address) in [("--listen", listen), ("--peer-listen", peer_listen)] {
                ensure!(
                    address.ip().is_loopback(),
                    "--no-auth requires loopback addresses, but {flag} is {address}"
                );
            }
        }
        let Some(file) = self.key_file.as_deref().map(KeyFile::new) else {
            ensure!(
                self.no_auth,
                "no --key-file: create one with `pagefill keygen FILE`, or pass --no-auth on loopback addresses"
            );
            let key = RootKey::from_secret(b"").derive_cluster_key();
            return Ok((Arc::new(key), Authenticator::disabled()));
        };
        let authenticator = match self.no_auth {
            true => Authenticator::disabled(),
            false => Authenticator::new(&file.read_keys()?[0]),
        };
        let keys = ServerKeys {
            file,
            authenticator: authenticator.clone(),
        };
        Ok((Arc::new(keys), authenticator))
    }
}

impl ServeArgs {
    pub async fn run(mut self) -> Result<()> {
        // With a handler, a write past the limit on file size fails as on a full disk, and does not end the process.
        drop(signal(SignalKind::from_raw(
            rustix::process::Signal::XFSZ.as_raw(),
        ))?);
        let hangups = signal(SignalKind::hangup())?;
        let (keys, authenticator) = self
            .security
            .load_credentials(self.listen, self.node.peer_listen)?;
        let listener = self.security.tls.bind_listener(self.listen)?;
        if self.node.advertise_url.is_none() {
            self.node.advertise_url =
                derive_client_url(&listener.get_url()?, self.listen, &self.node);
        }
        pagefill_sql::set_temporary_size_limit(self.node.limits.max_temporary_size);
        pagefill_sqlite::set_heap_limit(self.node.limits.max_sqlite_heap_size.as_u64());
        let metrics = install_metrics_recorder()?;
        let store = Store::connect(&self.store, self.node.get_store_tuning())?;
        let limits = self.node.limits.clone();
        let node = Node::start(store, self.node, keys).await?;
        tokio::spawn(reload_on_hangup(hangups, Some(node.clone()), &listener));
        let mut signals = StopSignals::register()?;

        let admin_router = build_admin_router(node.clone(), authenticator.clone(), metrics, limits);
        let state = AppState::new(node.clone(), authenticator);
        let router = build_router(state.clone(), admin_router);
        tracing::info!(
            url = listener.get_url()?,
            version = env!("CARGO_PKG_VERSION"),
            "serving"
        );
        let server = tokio::spawn(listener.serve(router, state.clone()));

        let eviction = tokio::select! {
            () = signals.receive() => None,
            cause = node.wait_for_eviction() => Some(cause),
        };
        tracing::info!("shutting down");
        // The listener outlives the handover, during which requests go to the new owners.
        let shut_down = async {
            let exit_due = tokio::time::sleep(*self.shutdown_timeout / 8 * 7);
            let drain_clients = async {
                // Both the drain and the listener wait for the requests that this ends.
                let node = node.clone();
                tokio::spawn(async move {
                    exit_due.await;
                    node.end_keyed_requests();
                });
                state.drain_clients().await;
            };
            // The rest of the timeout is for the last requests.
            node.shut_down_with(*self.shutdown_timeout / 4 * 3, drain_clients)
                .await;
            server.await
        };
        let timeout = self.shutdown_timeout;
        tokio::select! {
            result = shut_down => result?,
            () = signals.receive() => bail!("shutdown interrupted by a second signal"),
            () = tokio::time::sleep(*timeout) => {
                bail!("shutdown exceeded --shutdown-timeout {timeout}")
            }
        }
        tracing::info!("shut down");
        eviction.map_or(Ok(()), |cause| Err(cause.into()))
    }
}

/// Returns `listener_url`, with the host that peers use in place of a wildcard address.
fn derive_client_url(listener_url: &str, listen: SocketAddr, node: &NodeOptions) -> Option<String> {
    if !listen.ip().is_unspecified() {
        return Some(listener_url.to_owned());
    }
    let peer_address = (node.advertise.clone()).unwrap_or_else(|| node.peer_listen.to_string());
    let host = match peer_address.rsplit_once(':') {
        Some((host, port)) if port.parse::<u16>().is_ok() => host,
        _ => &peer_address,
    };
    let ((scheme, _), (_, port)) = (
        listener_url.split_once("://")?,
        listener_url.rsplit_once(':')?,
    );
    Some(format!("{scheme}://{host}:{port}"))
}
