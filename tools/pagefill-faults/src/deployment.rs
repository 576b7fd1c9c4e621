//! A store and servers as processes, with a proxy on every link between them.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use pagefill_testkit::{
    AdminClient, HranaClient, Server, Store, StoreLocation, TenantStatus, build_http_client,
    wait_until,
};
use tempfile::TempDir;

use crate::{
    network::{Endpoint, Network, Proxy},
    workload::RECOVERY_TIMEOUT,
};

/// What to start.
#[derive(Clone, Debug)]
pub struct DeploymentOptions {
    pub binary: PathBuf,
    pub server_count: usize,
    /// An S3 endpoint and bucket to use in place of the stand-in.
    pub external_store: Option<StoreLocation>,
    pub store_arguments: Vec<String>,
    pub serve_arguments: Vec<String>,
}

/// Running processes. Dropping it kills them and deletes their files.
pub struct Deployment {
    pub servers: Vec<Server>,
    pub network: Arc<Network>,
    /// The bucket, reached without a proxy.
    pub location: StoreLocation,
    pub stand_in: Option<Store>,
    _proxies: Vec<Proxy>,
    pub directory: TempDir,
}

impl Deployment {
    /// Starts the store and prepares the servers, each in its own rack, without starting them.
    pub async fn create(options: &DeploymentOptions) -> Result<Self> {
        let directory = TempDir::with_prefix("pagefill-faults-")?;
        let (location, stand_in) = match &options.external_store {
            Some(location) => {
                let prefix = directory.path().file_name().unwrap_or_default().display();
                (
                    StoreLocation {
                        bucket: format!("{}/{prefix}", location.bucket),
                        ..location.clone()
                    },
                    None,
                )
            }
            None => {
                let store = Store::start(
                    &options.binary,
                    &directory.path().join("store"),
                    &options.store_arguments,
                )
                .await?;
                (store.location.clone(), Some(store))
            }
        };
        let store_address = (location
            .endpoint
            .trim_start_matches("http://")
            .trim_end_matches('/')
            .parse())
        .with_context(|| {
            format!(
                "store endpoint {} is not of the form http://IP:PORT",
                location.endpoint
            )
        })?;
        let network = Arc::<Network>::default();
        let (mut servers, mut proxies) = (Vec::new(), Vec::new());
        for index in 0..options.server_count {
            let mut server = Server::new(
                &location,
                directory.path(),
                &format!("server-{index}"),
                &format!("rack-{index}"),
            );
            let store_proxy = network
                .start_proxy(
                    Some(Endpoint::Server(index)),
                    Endpoint::Store,
                    store_address,
                )
                .await?;
            let peer_proxy = network
                .start_proxy(None, Endpoint::Server(index), server.peer_address)
                .await?;
            server.store.endpoint = format!("http://{}", store_proxy.address);
            server.arguments = vec!["--advertise".into(), peer_proxy.address.to_string()];
            server.arguments.extend(options.serve_arguments.clone());
            servers.push(server);
            proxies.extend([store_proxy, peer_proxy]);
        }
        Ok(Self {
            servers,
            network,
            location,
            stand_in,
            _proxies: proxies,
            directory,
        })
    }

    /// Starts every server that is not running and waits until these are healthy.
    pub async fn start_stopped_servers(&mut self) -> Result<()> {
        let network = &self.network;
        let stopped_servers = self
            .servers
            .iter_mut()
            .enumerate()
            .filter(|(_, server)| !server.is_running());
        try_join_all(stopped_servers.map(async |(index, server)| {
            server.start().await?;
            network.register_process(index, server.process()?.id());
            anyhow::Ok(())
        }))
        .await
        .map(drop)
    }

    /// Kills a server and waits for its exit.
    pub async fn kill_server(&self, index: usize) -> Result<()> {
        self.servers[index].kill()?;
        self.servers[index]
            .process()?
            .wait_for_exit(RECOVERY_TIMEOUT)
            .await
            .map(drop)
    }

    pub fn build_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.servers.iter().map(Server::url).collect()
    }

    pub fn build_client(&self, index: usize) -> HranaClient {
        HranaClient::new(&self.servers[index].url(), RECOVERY_TIMEOUT)
    }

    pub fn find_server_index(&self, node_id: Option<&str>) -> Option<usize> {
        self.servers
            .iter()
            .position(|server| Some(server.node_id.as_str()) == node_id)
    }

    fn build_admin_client(&self) -> Result<AdminClient> {
        let server = self
            .servers
            .iter()
            .find(|server| server.is_running())
            .context("no server is running")?;
        Ok(AdminClient::with_http_client(
            build_http_client(RECOVERY_TIMEOUT),
            &server.url(),
        ))
    }

    /// Returns the tenant's status from the first running server.
    pub async fn get_status(&self, tenant: &str) -> Result<TenantStatus> {
        self.build_admin_client()?.get_tenant(tenant).await
    }

    /// Runs admin actions in order through the first running server.
    pub async fn run_actions(&self, tenant: &str, actions: &[&str]) -> Result<()> {
        for action in actions {
            self.build_admin_client()?
                .run_action(tenant, action)
                .await?;
        }
        Ok(())
    }

    /// Replaces the stand-in's fault rules.
    pub async fn set_store_faults(&self, rules: &[pagefill_s3sim::Fault]) -> Result<()> {
        match &self.stand_in {
            Some(store) => store.client.set_faults(&serde_json::to_value(rules)?).await,
            None => Ok(()),
        }
    }

    /// Completes the fill, checkpoints, and returns the status that names the owner's file.
    pub async fn complete_fill(&self, tenant: &str, timeout: Duration) -> Result<TenantStatus> {
        wait_until(
            &format!("the fill of {tenant} completes"),
            timeout,
            || async {
                self.run_actions(tenant, &["fill/resume", "checkpoint"])
                    .await?;
                let status = self.get_status(tenant).await?;
                ensure!(status.state == "complete", "{status:?}");
                Ok(Some(status))
            },
        )
        .await
    }

    /// Fails if any process logged a panic.
    pub fn check_logs(&self) -> Result<()> {
        self.servers
            .iter()
            .try_for_each(|server| check_log(&server.log_path))
    }
}

fn check_log(path: &Path) -> Result<()> {
    let log = std::fs::read_to_string(path).unwrap_or_default();
    let panic_lines: Vec<_> = log
        .lines()
        .skip_while(|line| !line.contains("panicked"))
        .take(2)
        .collect();
    ensure!(
        panic_lines.is_empty(),
        "{} contains a panic: {panic_lines:?}",
        path.display()
    );
    Ok(())
}
