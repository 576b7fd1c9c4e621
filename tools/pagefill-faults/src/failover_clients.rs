//! Clients with failover, the Rust driver and `pagefill proxy`, and faults of their links to the servers.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use fastrand::Rng;
use pagefill_client::{Client, Config};
use pagefill_testkit::{HranaClient, ProxyProcess};
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    deployment::Deployment,
    network::{Endpoint, Network, Proxy},
    report::SharedReport,
    transaction::{Entry, run_transaction},
    workload::{LONG_REQUEST_TIMEOUT, MAX_THINK_TIME_MS, Recorder},
};

/// Of each kind, for each tenant.
const CLIENT_COUNT: usize = 2;
const MAX_LINK_FAULT_MS: u64 = 400;

pub struct FailoverClients {
    /// The servers, through links that can fail. They advertise the same URLs.
    urls: Vec<String>,
    network: Arc<Network>,
    proxy: ProxyProcess,
    _links: Vec<Proxy>,
}

impl FailoverClients {
    /// No server of `deployment` may have started yet.
    pub async fn start(deployment: &mut Deployment) -> Result<Self> {
        let (network, mut urls, mut links) = (deployment.network.clone(), Vec::new(), Vec::new());
        for (index, server) in deployment.servers.iter_mut().enumerate() {
            let link = (network.start_proxy(Endpoint::Server(index), server.address)).await?;
            let url = format!("http://{}", link.address);
            (server.environment).push(("PAGEFILL_ADVERTISE_URL".into(), url.clone().into()));
            urls.push(url);
            links.push(link);
        }
        let (binary, log_path) = (
            &deployment.location.binary,
            deployment.build_path("proxy.log"),
        );
        Ok(Self {
            proxy: ProxyProcess::start(binary, &urls, &[], &log_path).await?,
            urls,
            network,
            _links: links,
        })
    }

    /// Starts clients of the recorder's tenant that run until `stop`.
    pub fn spawn_clients(
        &self,
        recorder: &Arc<Recorder>,
        tasks: &mut JoinSet<()>,
        rng: &mut Rng,
        stop: &CancellationToken,
    ) -> Result<()> {
        let (tenant, tokens) = (&recorder.tenant, &recorder.endpoints.tenant_tokens);
        let urls: Vec<_> = (self.urls.iter().map(|url| format!("{url}/t/{tenant}/"))).collect();
        let config = Config::new(&urls.join(","))?;
        let config = config.with_token(tokens.get(tenant).map_or("", String::as_str))?;
        for index in 0..2 * CLIENT_COUNT {
            let (recorder, mut rng, stop) = (recorder.clone(), rng.fork(), stop.clone());
            let http = HranaClient::new(&self.proxy.url, 2 * LONG_REQUEST_TIMEOUT);
            let (http, config) = (http.with_tokens(tokens.clone()), config.clone());
            tasks.spawn(async move {
                let mut driver = Client::new();
                while !stop.is_cancelled() {
                    // A new client has no route, and knows of no failure.
                    if rng.usize(..20) == 0 {
                        driver = Client::new();
                    }
                    let entry = match index < CLIENT_COUNT {
                        true => Entry::Proxy(&http),
                        false => Entry::Driver(driver.connect(&config).into()),
                    };
                    let kind = recorder.get_traffic().choose_request_kind(true, &mut rng);
                    run_transaction(&recorder, entry, kind, &mut rng).await;
                    sleep(Duration::from_millis(rng.u64(..MAX_THINK_TIME_MS))).await;
                }
            });
        }
        Ok(())
    }

    /// Holds the requests or the responses of random servers for a while, and then delivers or drops them.
    pub async fn inject_link_fault(&self, rng: &mut Rng, report: &SharedReport) {
        let (started_at, holds_responses) = (Instant::now(), rng.bool());
        let servers = (0..self.urls.len())
            .filter(|_| rng.bool())
            .map(Endpoint::Server);
        let links = servers.map(|server| match holds_responses {
            true => (server, Endpoint::Client),
            false => (Endpoint::Client, server),
        });
        let links: Vec<_> = links.collect();
        self.network.block_links(&links);
        sleep(Duration::from_millis(rng.u64(..MAX_LINK_FAULT_MS))).await;
        if rng.bool() {
            self.network.reset_blocked_connections();
        }
        self.network.unblock_links(&links);
        report.lock().add_count("fault/client-links", 1);
        (report.lock().timeline).record_link_fault(started_at, Instant::now());
    }

    pub async fn run_link_faults(
        &self,
        mut rng: Rng,
        report: &SharedReport,
        stop: &CancellationToken,
    ) {
        while !stop.is_cancelled() {
            self.inject_link_fault(&mut rng, report).await;
            sleep(Duration::from_millis(rng.u64(..2 * MAX_LINK_FAULT_MS))).await;
        }
    }
}
