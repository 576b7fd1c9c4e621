//! The simulated hosts, and the servers that run on them.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use bytesize::ByteSize;
use clap::Parser;
use futures::future::join_all;
use pagefill_cluster::{Mechanism, Node, NodeOptions};
use pagefill_format::TenantName;
use pagefill_server::{AppState, Authenticator, build_router};
use pagefill_store::{Store, StoreClock, Tuning};
use parking_lot::Mutex;

use crate::{
    bucket::{Bucket, BucketClient},
    checker::Contents,
    disk::{Disk, Image},
    network::{HostTransport, Network},
    process::Process,
    profile::Profile,
    random::{choose, draw_chance},
    trace::record_event,
    workload::Tenant,
};

/// The extremes differ by just under the 10% that leases tolerate.
const CLOCK_RATES: [f64; 4] = [0.955, 1.0, 1.0, 1.05];

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: NodeOptions,
}

#[derive(Clone)]
pub struct Server {
    pub process: &'static Process,
    pub router: Router,
    node: Arc<Node>,
}

impl Server {
    /// Runs a task in the server's process. Returns `None` if that is killed first.
    pub async fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        create_task: impl FnOnce(Arc<Node>) -> F,
    ) -> Option<T> {
        self.process.run(create_task(self.node.clone())).await
    }

    pub fn get_disk(&self) -> &'static Mutex<Disk> {
        self.process.disk.as_ref().expect("a server has a disk")
    }
}

#[derive(Default)]
pub struct Host {
    server: Mutex<Option<Server>>,
    /// It outlasts a restart.
    pub wall_clock_offset_ms: AtomicI64,
    /// The ascending times at which it started with a wiped or damaged write-ahead log.
    pub log_loss_times: Mutex<Vec<Duration>>,
    /// A log was wiped before its last batches had a mark, so an older copy of it would pass as intact.
    pub has_lost_unmarked_log: Mutex<bool>,
    /// Earlier states of the disk, oldest first.
    pub images: Mutex<Vec<Image>>,
    /// Held from the decision to stop the server until its successor has joined.
    pub restart_lock: tokio::sync::Mutex<()>,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub tenants: Mutex<Vec<Arc<Tenant>>>,
    /// Each with the contents of its backup just before the deletion.
    pub deleted_tenants: Mutex<Vec<(Arc<Tenant>, Contents)>>,
    pub fork_sources: Mutex<BTreeSet<TenantName>>,
    pub unaudited_tenant_count: AtomicUsize,
    pub bucket: Arc<Bucket>,
    pub network: Network,
    pub directory: PathBuf,
    /// Whether tenants start at the `replicated` level.
    pub is_replicated: bool,
    /// Whether a tenant may lose the write-ahead logs of all its members.
    pub may_lose_all_logs: bool,
    /// The one host that may get an old log which its mark does not show to be old.
    pub undetected_log_host: std::sync::OnceLock<usize>,
    options: NodeOptions,
    rack_count: usize,
    start_count: AtomicUsize,
}

impl Cluster {
    /// Draws a cluster's size and options. No server is running yet.
    pub fn generate(directory: PathBuf, profile: Profile) -> Arc<Self> {
        let mut options =
            Arguments::parse_from(["", "--data-dir=unset", "--node-id=unset"]).options;
        options.retention = Some(Duration::from_secs(choose(&[0, 0, 0, 0, 10, 3600])));
        options.snapshot_interval = Duration::from_secs(choose(&[2, 10, 3600, 3600]));
        options.rebalance_interval = Duration::from_secs(choose(&[0, 2]));
        options.fill_mb_per_s = choose(&[None, Some(0.05)]);
        options.page_memory = ByteSize::mib(choose(&[1, 1024, 1024]));
        options.wal_size = ByteSize::kib(choose(&[32, 256]));
        let is_replicated = matches!(profile, Profile::PowerFailures | Profile::GroupRebuild)
            || profile != Profile::OpenBurst && draw_chance(0.4);
        let (mut host_count, mut rack_count) = (choose(&[2, 3, 3, 3, 4]), fastrand::usize(1..=3));
        options.disable = vec![Mechanism::Duplicates, Mechanism::RunAhead];
        if is_replicated {
            (host_count, rack_count) = (choose(&[3, 3, 4, 5]), fastrand::usize(3..=5));
        } else {
            options
                .disable
                .extend([Mechanism::Standby, Mechanism::Witness]);
        }
        options.disable.push(Mechanism::Inline);
        options.disable.retain(|_| draw_chance(0.1));
        match profile {
            Profile::MissingPages => options.fill_mb_per_s = Some(0.03),
            Profile::SkewedClocks | Profile::Undo => {
                options.retention = Some(Duration::from_secs(3600))
            }
            Profile::DiskOutage => options.page_memory = ByteSize::mib(32),
            Profile::StoreCutoff | Profile::ServerLoss => host_count = host_count.max(3),
            // The owner's peers are two of the other servers when the router is lost.
            Profile::LostRouters => host_count = host_count.max(choose(&[3, 4, 4, 4])),
            Profile::Mixed | Profile::Keys if draw_chance(0.2) => {
                options.tenant_idle_timeout = Duration::from_secs(choose(&[1, 2]))
            }
            Profile::OpenBurst => options.retention = None,
            Profile::StoreOverload => {
                (host_count, options.rebalance_interval) = (host_count + 2, Duration::ZERO)
            }
            _ => {}
        }
        let max_latency = Duration::from_millis(choose(&[3, 15, 50]));
        record_event(
            &format!("schedule {profile:?}"),
            format_args!(
                "{host_count} hosts, {rack_count} racks, is_replicated {is_replicated}, store latency {max_latency:?}, retention {:?}, disabled {:?}",
                options.retention, options.disable
            ),
        );
        Arc::new(Self {
            hosts: (0..host_count).map(|_| Host::default()).collect(),
            tenants: Mutex::default(),
            deleted_tenants: Mutex::default(),
            fork_sources: Mutex::default(),
            unaudited_tenant_count: 0.into(),
            bucket: Bucket::new(max_latency).into(),
            network: Network::default(),
            is_replicated,
            may_lose_all_logs: profile == Profile::PowerFailures,
            undetected_log_host: Default::default(),
            directory,
            options,
            rack_count,
            start_count: 0.into(),
        })
    }

    /// Returns a client of the bucket that meets the faults of `host_index`, or none.
    pub fn connect_store(&self, host_index: Option<usize>, tuning: Tuning) -> Store {
        let bucket = self.bucket.clone();
        let clock = Arc::new(StoreClock::default());
        let client = BucketClient {
            bucket,
            host_index,
            clock: clock.clone(),
        };
        Store::from_object_store_with_clock(Arc::new(client), clock, tuning)
    }

    pub fn connect_reliable_store(&self) -> Store {
        self.connect_store(None, Tuning::default())
    }

    pub fn get_start_count(&self) -> usize {
        self.start_count.load(Relaxed)
    }

    pub fn draw_host_index(&self) -> usize {
        fastrand::usize(..self.hosts.len())
    }

    pub fn find_server(&self, host_index: usize) -> Option<Server> {
        let server = self.hosts[host_index].server.lock().clone();
        server.filter(|server| !server.process.is_killed())
    }

    pub fn list_servers(&self) -> Vec<Server> {
        (0..self.hosts.len())
            .filter_map(|index| self.find_server(index))
            .collect()
    }

    /// Returns whether one read of a large tenant could exceed the page memory budget.
    pub fn has_tiny_page_memory(&self) -> bool {
        self.options.page_memory < ByteSize::mib(32)
    }

    pub fn get_idle_timeout(&self) -> Duration {
        self.options.tenant_idle_timeout
    }

    pub fn get_retention(&self) -> Duration {
        self.options.retention.unwrap_or(Duration::MAX)
    }

    /// Returns the host indexes of the owner and the standby of `name`, as a random server reports them.
    pub async fn find_roles(&self, name: &TenantName) -> (Option<usize>, Option<usize>) {
        let [owner_index, standby_index, _] = self.find_members(name).await;
        (owner_index, standby_index)
    }

    /// Returns the hosts of the owner, the standby and the witness, as a random server reports them.
    pub async fn find_members(&self, name: &TenantName) -> [Option<usize>; 3] {
        let (name, Some(server)) = (name.clone(), self.find_server(self.draw_host_index())) else {
            return [None; 3];
        };
        let parse_index = |id: Option<String>| id?.strip_prefix("host-")?.parse().ok();
        match server
            .run(|node| async move { node.status.get_tenant_status(&name).await })
            .await
        {
            Some(Ok(status)) => [status.owner, status.standby, status.witness].map(parse_index),
            _ => [None; 3],
        }
    }

    /// Starts a server on an empty disk on every host.
    pub async fn start_servers(self: &Arc<Self>) {
        let image = Image::default();
        join_all((0..self.hosts.len()).map(|index| self.start_server(index, &image))).await;
    }

    /// Starts a server on a disk that holds `image`, and restarts it until it joins the cluster.
    pub async fn start_server(self: &Arc<Self>, host_index: usize, image: &Image) {
        loop {
            let start_index = self.start_count.fetch_add(1, Relaxed);
            let options = NodeOptions {
                data_dir: self.directory.join(format!("disk-{start_index}")),
                node_id: format!("host-{host_index}"),
                rack: format!("rack-{}", host_index % self.rack_count),
                ..self.options.clone()
            };
            let disk = Disk::create(options.data_dir.clone(), image).expect("cannot create a disk");
            let process = Process::start(options.node_id.clone(), choose(&CLOCK_RATES), Some(disk));
            process
                .set_wall_clock_offset(self.hosts[host_index].wall_clock_offset_ms.load(Relaxed));
            let cluster = self.clone();
            let join = async move {
                let store = cluster.connect_store(Some(host_index), options.get_store_tuning());
                let transport = Arc::new(HostTransport::new(cluster.clone(), host_index));
                let node = Node::new(store, options, host_index.to_string(), transport)?;
                let state = AppState::new(node.clone(), Authenticator::disabled());
                *cluster.hosts[host_index].server.lock() = Some(Server {
                    process,
                    router: build_router(state, Router::new()),
                    node: node.clone(),
                });
                node.join().await
            };
            let result = process.run(join).await;
            record_event(
                "server start",
                format_args!("host {host_index}: {result:?}"),
            );
            if let Some(Ok(())) = result {
                return;
            }
            process.kill();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
