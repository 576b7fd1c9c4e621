//! `pagefill proxy`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use pagefill_client::Config;
use pagefill_cluster::resolve_address;
use pagefill_server::{AppState, Proxy, build_proxy_router};
use tokio::signal::unix::{SignalKind, signal};

use crate::admin_client::normalize_url;
use crate::listen::{TlsOptions, reload_on_hangup};
use crate::process::StopSignals;
use crate::sql_client::{create_client, create_config};

#[derive(Args)]
pub struct ProxyArgs {
    /// Address for SQL clients
    #[arg(
        long,
        env = "PAGEFILL_LISTEN",
        default_value = "127.0.0.1:8000",
        value_name = "ADDR",
        value_parser = resolve_address
    )]
    listen: SocketAddr,

    /// Some of the cluster's servers or its load balancer, separated by commas
    #[arg(long, env = "PAGEFILL_URL", required = true, value_delimiter = ',')]
    url: Vec<String>,

    /// Time limit of one request, including its attempts on other servers; pagefill's drivers set their own
    #[arg(
        long,
        env = "PAGEFILL_TIMEOUT",
        default_value = "60s",
        value_name = "DURATION",
        value_parser = crate::settings::parse_duration
    )]
    timeout: humantime::Duration,

    /// Connect only to --url, and never to the addresses that servers advertise
    #[arg(long, env = "PAGEFILL_SEEDS_ONLY", value_parser = BoolishValueParser::new())]
    seeds_only: bool,

    /// PEM certificates to trust for --url instead of the system's
    #[arg(long, env = "PAGEFILL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,

    #[command(flatten)]
    tls: TlsOptions,
}

impl ProxyArgs {
    pub async fn run(self) -> Result<()> {
        let urls = self.url.iter().map(|url| normalize_url(url));
        let urls = urls.collect::<Result<Vec<_>>>()?;
        let is_cluster_local = Config::new(&urls.join(","))
            .context("invalid --url")?
            .has_loopback_url();
        let client = create_client(self.tls_ca.as_deref())?;
        let hangups = signal(SignalKind::hangup())?;
        let listener = self.tls.bind_listener(self.listen)?;
        tokio::spawn(reload_on_hangup(hangups, None, &listener));
        ensure!(
            !urls.contains(&listener.get_url()?),
            "--url must not include the proxy's own --listen {}",
            self.listen
        );
        let proxy = Proxy::new(client, move |tenant| {
            let config = create_config(&urls, tenant.as_str())?.with_timeout(*self.timeout);
            Ok(if self.seeds_only {
                config.with_seeds_only()
            } else {
                config
            })
        });
        let state = AppState::for_proxy(proxy, is_cluster_local);
        let mut signals = StopSignals::register()?;
        tracing::info!(
            url = listener.get_url()?,
            version = env!("CARGO_PKG_VERSION"),
            "serving"
        );
        let server = tokio::spawn(listener.serve(build_proxy_router(state.clone()), state.clone()));
        signals.receive().await;
        let shut_down = async {
            state.drain_clients().await;
            server.await
        };
        tokio::select! {
            result = shut_down => Ok(result?),
            () = signals.receive() => bail!("shutdown interrupted by a second signal"),
        }
    }
}
