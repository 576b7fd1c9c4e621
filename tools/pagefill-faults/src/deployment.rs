//! A store and servers as processes, with a proxy on every link between them.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{TryStreamExt, future::try_join_all};
use object_store::{ObjectMeta, ObjectStore, aws::AmazonS3Builder, prefix::PrefixStore};
use pagefill_testkit::{
    AdminClient, HranaClient, Server, Store, StoreLocation, TenantStatus, build_authorized_client,
    wait_until,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::{
    endpoints::Endpoints,
    interposer::Interposer,
    network::{Endpoint, Network, Proxy, get_source_ip},
    workload::RECOVERY_TIMEOUT,
};

/// What to start.
#[derive(Clone, Debug)]
pub struct DeploymentOptions {
    pub binary: PathBuf,
    /// The binary that runs the stand-in, which may be newer than the one under test.
    pub store_binary: PathBuf,
    pub server_count: usize,
    /// An S3 endpoint and bucket to use in place of the stand-in.
    pub external_store: Option<StoreLocation>,
    pub store_arguments: Vec<String>,
    pub serve_arguments: Vec<String>,
}

/// Running processes. Dropping it kills them and deletes their files.
pub struct Deployment {
    pub servers: Vec<Server>,
    /// The clock and the disk of each server.
    pub interposers: Vec<Interposer>,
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
        raise_descriptor_limit()?;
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
                    &options.store_binary,
                    &directory.path().join("store"),
                    &options.store_arguments,
                )
                .await?;
                (
                    StoreLocation {
                        binary: options.binary.clone(),
                        ..store.location.clone()
                    },
                    Some(store),
                )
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
        let (mut servers, mut interposers, mut proxies) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..options.server_count {
            let mut server = Server::new(
                &location,
                directory.path(),
                &format!("server-{index}"),
                &format!("rack-{index}"),
            );
            let store_proxy = network.start_proxy(Endpoint::Store, store_address).await?;
            let peer_proxy = network
                .start_proxy(Endpoint::Server(index), server.peer_address)
                .await?;
            server.store.endpoint = format!("http://{}", store_proxy.address);
            server.arguments = vec!["--advertise".into(), peer_proxy.address.to_string()];
            server.arguments.extend(options.serve_arguments.clone());
            let interposer = Interposer::create(&server.data_directory)?;
            server.environment = interposer.build_environment(get_source_ip(index));
            // Each server reaches the store through a proxy of its own. Earlier releases lack the flag.
            (server.environment).push(("PAGEFILL_CLUSTER_NAME".into(), "faults".into()));
            interposers.push(interposer);
            servers.push(server);
            proxies.extend([store_proxy, peer_proxy]);
        }
        Ok(Self {
            servers,
            interposers,
            network,
            location,
            stand_in,
            _proxies: proxies,
            directory,
        })
    }

    /// Starts every server that is not running and waits until these are healthy.
    pub async fn start_stopped_servers(&mut self) -> Result<()> {
        let stopped_servers = self
            .servers
            .iter_mut()
            .filter(|server| !server.is_running());
        try_join_all(stopped_servers.map(Server::start))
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

    pub fn list_endpoints(&self) -> Endpoints {
        Endpoints {
            admin_token: self.servers[0].admin_token.clone(),
            ..Endpoints::from_urls(self.servers.iter().map(Server::url).collect())
        }
    }

    pub fn open_bucket(&self) -> Result<impl ObjectStore + use<>> {
        let (bucket, prefix) =
            (self.location.bucket.split_once('/')).unwrap_or((&self.location.bucket, ""));
        let builder = AmazonS3Builder::new()
            .with_endpoint(&self.location.endpoint)
            .with_bucket_name(bucket)
            .with_access_key_id("cli")
            .with_secret_access_key("testkit")
            .with_allow_http(true);
        Ok(PrefixStore::new(builder.build()?, prefix))
    }

    /// Lists the objects whose key contains `key_part`, in key order.
    pub async fn list_objects(&self, key_part: &str) -> Result<Vec<ObjectMeta>> {
        let mut objects: Vec<_> = self.open_bucket()?.list(None).try_collect().await?;
        objects.retain(|object| object.location.as_ref().contains(key_part));
        Ok(objects)
    }

    /// Kills every server at once and deletes the disks.
    pub async fn wipe_servers(&self) -> Result<()> {
        self.servers.iter().try_for_each(Server::kill)?;
        try_join_all(self.servers.iter().map(Server::wipe))
            .await
            .map(drop)
    }

    /// Returns the servers that are the owner, the standby and the witness.
    pub fn find_member_indexes(&self, status: &TenantStatus) -> [Option<usize>; 3] {
        [&status.owner, &status.standby, &status.witness]
            .map(|node_id| self.find_server_index(node_id.as_deref()))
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
            build_authorized_client(RECOVERY_TIMEOUT, server.admin_token.as_deref())?,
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

    /// Waits until a request has met `rule`, which must be set and have a `count`.
    pub async fn wait_until_rule_is_hit(&self, rule: &pagefill_s3sim::Fault) -> Result<()> {
        let store = self.stand_in.as_ref().context("no stand-in is running")?;
        wait_until(
            &format!("a request meets {rule:?}"),
            RECOVERY_TIMEOUT,
            || async {
                let rules: Vec<pagefill_s3sim::Fault> =
                    serde_json::from_value(store.client.get_faults().await?)?;
                let is_hit = |current: pagefill_s3sim::Fault| {
                    current.count < rule.count
                        && pagefill_s3sim::Fault {
                            count: rule.count,
                            ..current
                        } == *rule
                };
                Ok(rules.into_iter().any(is_hit).then_some(()))
            },
        )
        .await
    }

    /// Waits until `tenant` has an owner and a standby, and returns their indexes. Both come from one
    /// status, because the tenant may move between two.
    pub async fn wait_for_owner_and_standby(&self, tenant: &str) -> Result<(usize, usize)> {
        wait_until(
            &format!("{tenant} has a standby"),
            RECOVERY_TIMEOUT,
            || async {
                let [owner, standby, _] = self.find_member_indexes(&self.get_status(tenant).await?);
                Ok(owner.zip(standby))
            },
        )
        .await
    }

    /// Completes the fill, checkpoints, and returns the status that names the owner's file.
    pub async fn complete_fill(&self, tenant: &str, timeout: Duration) -> Result<TenantStatus> {
        wait_until(
            &format!("the fill of {tenant} completes"),
            timeout,
            || async {
                let epoch = self.get_status(tenant).await?.epoch;
                self.run_actions(tenant, &["fill/resume", "checkpoint"])
                    .await?;
                let status = self.get_status(tenant).await?;
                // After a handover, the checkpoint may have been that of the previous owner.
                ensure!(
                    status.state == "complete" && status.epoch == epoch,
                    "{status:?}"
                );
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

impl Drop for Deployment {
    /// Reports a stand-in that has exited, which its clients cannot tell from an injected outage.
    fn drop(&mut self) {
        let stand_in = self.stand_in.as_ref();
        if let Some(status) = stand_in.and_then(|store| store.process.get_exit_status()) {
            eprintln!("the stand-in store ended early with {status}");
        }
    }
}

/// Lets this process have as many connections as the hard limit allows.
pub fn raise_descriptor_limit() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )?)
}

/// Fails if the log at `path` contains a panic.
pub fn check_log(path: &Path) -> Result<()> {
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
