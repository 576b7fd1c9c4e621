//! The [main benchmark](crate::rack_loss) on several hosts, as one unattended command.
//!
//! Every host runs the same command line and follows the same timetable. Each starts, kills and
//! freezes only its own processes. Hosts exchange no commands, only their progress and readings of one clock.

pub mod breakdown;
mod client;
mod coordinator;
mod hosts;
pub mod machine;
pub mod server_log;
mod standbys;
mod timetable;

use std::net::IpAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, try_join_all};
use rustix::process::{Resource, getrlimit};

use self::coordinator::{Coordinator, Stage, start_coordinator};
use self::timetable::ScheduledLoss;
use crate::environment::Options;
use crate::rack_loss::{LoadOptions, ServerPlan, configure_options};
use crate::report::Report;

const BUCKET: &str = "pagefill";
/// A tenant's client keeps about 5 sockets, and had over 12 after the loss of a zone.
const DESCRIPTORS_PER_TENANT: u64 = 24;
/// The other hosts learn of the end in this time.
const COORDINATOR_EXIT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// This host's name in the lists; it takes every role that lists it
    #[arg(long)]
    host: String,
    /// Keeps the clock, and reads the fleet's statistics [default: the first store host]
    #[arg(long)]
    coordinator_host: Option<String>,
    /// Each runs one shard of the store
    #[arg(long, required = true, value_delimiter = ',')]
    store_hosts: Vec<String>,
    /// Each runs --servers-per-host servers and a store gateway
    #[arg(long, required = true, value_delimiter = ',')]
    server_hosts: Vec<String>,
    /// Each sends the requests of an equal share of the tenants
    #[arg(long, required = true, value_delimiter = ',')]
    client_hosts: Vec<String>,
    #[arg(long, default_value_t = 1)]
    servers_per_host: u16,
    /// Server host number N is in rack N modulo this
    #[arg(long, default_value_t = 6)]
    racks: usize,
    /// Rack number N is in zone N modulo this; with 1, the servers have no --zone
    #[arg(long, default_value_t = 1)]
    zones: usize,
    /// The first of the 3 + 2 x --servers-per-host ports that each host uses
    #[arg(long, default_value_t = 7000)]
    base_port: u16,
    /// Cluster key from `pagefill keygen`, the same on every host
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Receives the processes' logs [default: the work directory]
    #[arg(long)]
    log_directory: Option<PathBuf>,
    /// All hosts exit if the setup takes longer
    #[arg(long, default_value = "20m", value_parser = humantime::parse_duration)]
    setup_timeout: Duration,
    /// The setup's limit on waiting for the standbys of the racks that will fail
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    standby_timeout: Duration,
    /// Losses as FAULT:START-END[:zone], in seconds after the setup, such as crash:20-32,silent:60-90:zone
    ///
    /// The racks, or zones, fail in turn. Each returns with empty disks at END, unless the traffic
    /// ends then. Losses may overlap.
    #[arg(long, value_delimiter = ',', required = true)]
    losses: Vec<ScheduledLoss>,
    /// Requests per second of all tenants; `rack-loss` finds the rate for a share of the CPU
    #[arg(long)]
    rate: f64,
    /// The lost tenants fill and draw new keys for this long after START, or until END if that is later
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    fill_duration: Duration,
    /// The limit on reading every write back, after the last loss
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    read_back_timeout: Duration,
    /// Holds the first requests back to allow for clock error; they are still timed from the fault
    #[arg(long, default_value = "3ms", value_parser = humantime::parse_duration)]
    first_request_delay: Duration,
    /// Times the new standbys after each loss by listing all tenants this often, which loads a large fleet
    #[arg(long, value_parser = humantime::parse_duration)]
    standby_poll_interval: Option<Duration>,
    /// Has the servers log every request, from which `merge` divides the first answers' time
    #[arg(long)]
    log_requests: bool,
    #[command(flatten)]
    load: LoadOptions,
}

impl Arguments {
    fn format_shard_url(&self, index: usize) -> String {
        let host = &self.store_hosts[index % self.store_hosts.len()];
        format!("http://{host}:{}", self.base_port)
    }

    fn get_gateway_port(&self) -> u16 {
        self.base_port + 1
    }

    fn get_coordinator_address(&self) -> (String, u16) {
        let host = self
            .coordinator_host
            .as_ref()
            .unwrap_or(&self.store_hosts[0]);
        (host.clone(), self.base_port + 2)
    }

    /// Returns the IP address to listen on. Loopback hosts share a machine, so each uses its own.
    fn get_listen_address(&self) -> IpAddr {
        let address = self.host.parse().ok().filter(IpAddr::is_loopback);
        address.unwrap_or([0, 0, 0, 0].into())
    }

    fn list_servers(&self) -> Vec<ServerPlan> {
        let hosts = self.server_hosts.iter().enumerate();
        let plan_servers = |(host_index, host): (usize, &String)| {
            let plan_server = |index| ServerPlan {
                node_id: format!("server-{host_index}-{index}"),
                host: host.clone(),
                rack: host_index % self.racks,
                zone: (self.zones > 1).then_some(host_index % self.racks % self.zones),
                port: self.base_port + 3 + 2 * index,
                peer_port: self.base_port + 4 + 2 * index,
            };
            (0..self.servers_per_host)
                .map(plan_server)
                .collect::<Vec<_>>()
        };
        hosts.flat_map(plan_servers).collect()
    }

    /// Lists the racks that are down, or still starting, at any time of `interval`.
    fn list_down_racks(&self, interval: Range<Duration>) -> Vec<usize> {
        let losses = self.losses.iter().filter(|loss| loss.is_down(&interval));
        losses.flat_map(|loss| loss.racks.clone()).collect()
    }

    /// Returns the offset at which the traffic ends.
    fn get_traffic_end(&self) -> Duration {
        let last_end = self.losses.iter().map(|loss| loss.end).max();
        last_end.unwrap_or_default()
    }
}

/// Runs this host's roles, with their files in the empty `data_directory`.
pub async fn run(
    options: &Options,
    arguments: &Arguments,
    data_directory: &Path,
) -> Result<Report> {
    ensure!(
        (2..=arguments.server_hosts.len()).contains(&arguments.racks),
        "--racks {} must be from 2 to the number of --server-hosts",
        arguments.racks
    );
    ensure!(
        (1..=arguments.racks).contains(&arguments.zones),
        "--zones {} must be from 1 to --racks",
        arguments.zones
    );
    let client_tenant_count = arguments
        .load
        .tenants
        .div_ceil(arguments.client_hosts.len()) as u64;
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        client_tenant_count * DESCRIPTORS_PER_TENANT <= descriptor_limit,
        "each of the --client-hosts has {client_tenant_count} tenants, which need up to {DESCRIPTORS_PER_TENANT} file descriptors each; the limit is {descriptor_limit}"
    );
    let mut arguments = arguments.clone();
    timetable::assign_racks(&mut arguments.losses, arguments.racks, arguments.zones)?;
    let total_mb_per_s = options.total_mb_per_s;
    let mut options = configure_options(options, &arguments.load);
    (options.serve_arguments).push(server_log::JSON_LOG_ARGUMENT.to_owned());
    if arguments.log_requests {
        (options.serve_arguments).push(server_log::REQUEST_LOG_ARGUMENT.to_owned());
    }
    let log_directory = (arguments.log_directory.clone()).unwrap_or(options.work_directory);
    std::fs::create_dir_all(&log_directory)?;
    options.work_directory = data_directory.to_owned();
    let (options, arguments) = (&options, &arguments);

    let find_index = |hosts: &[String]| hosts.iter().position(|host| *host == arguments.host);
    let (coordinator_host, port) = arguments.get_coordinator_address();
    let is_coordinator = coordinator_host == arguments.host;
    let hosts = [
        &arguments.store_hosts,
        &arguments.server_hosts,
        &arguments.client_hosts,
    ];
    let hosts = hosts.into_iter().flatten().chain([&coordinator_host]);
    ensure!(
        hosts.clone().any(|host| *host == arguments.host),
        "--host {} is in no list of hosts",
        arguments.host
    );
    let address = (arguments.get_listen_address(), port).into();
    let _server = is_coordinator
        .then(|| start_coordinator(address, hosts.cloned(), arguments.setup_timeout))
        .transpose()?;
    let client_index = find_index(&arguments.client_hosts);
    let stage = client_index.map_or(Stage::Finished, |_| Stage::Preparing);
    let coordinator = &Coordinator::new((coordinator_host, port), &arguments.host, stage);
    let host = hosts::Host {
        options,
        arguments,
        coordinator,
        log_directory: &log_directory,
        report: Default::default(),
    };
    let mut roles: Vec<LocalBoxFuture<Result<()>>> = Vec::new();
    if is_coordinator {
        roles.push(client::run_observer(&host, total_mb_per_s).boxed_local());
    }
    if let Some(index) = find_index(&arguments.store_hosts) {
        roles.push(host.run_shard(index).boxed_local());
    }
    if find_index(&arguments.server_hosts).is_some() {
        roles.push(host.run_servers().boxed_local());
    }
    if let Some(index) = client_index {
        roles.push(client::run_client(&host, index).boxed_local());
    }
    let result = tokio::select! {
        result = try_join_all(roles) => result,
        Err(error) = coordinator.send_heartbeats() => Err(error),
        never = host.log_machine_load() => match never {},
    };
    if let Err(error) = &result {
        coordinator.report_failure(error).await;
    }
    if is_coordinator {
        tokio::time::sleep(COORDINATOR_EXIT_DELAY).await;
    }
    result?;
    Ok(host.report.into_inner())
}
