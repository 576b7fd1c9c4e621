//! A series of rack losses on several hosts, as one unattended command.
//!
//! Every host runs the same command line and follows the same timetable. Each starts, kills and
//! freezes only its own processes. Hosts exchange no commands, only readings of one clock.

mod client;
mod clock;
mod hosts;
mod loss;
mod standbys;
mod timetable;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, try_join_all};

use self::clock::Clock;
use self::timetable::Loss;
use crate::environment::Options;
use crate::report::Report;
use crate::scenario::commit::PhaseOptions;
use crate::workload::TrafficOptions;

const BUCKET: &str = "pagefill";
const DEFAULT_HOT_KEY_COUNT: u64 = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// This host's name in the three lists; it takes every role that lists it
    #[arg(long)]
    host: String,
    /// Each runs one shard of the store; the first one's clock is the reference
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
    /// The first of the 3 + 2 x --servers-per-host ports that each host uses
    #[arg(long, default_value_t = 7000)]
    base_port: u16,
    /// Cluster key from `pagefill keygen`, the same on every host
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Receives the processes' logs [default: the work directory]
    #[arg(long)]
    log_directory: Option<PathBuf>,
    /// Second 0 of the timetable; a loss is measured only if the setup ends 12 s before it
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u64,
    /// Losses as FAULT:START-END[:KIND+KIND...], in seconds, such as crash:60-80,silent:110-130
    ///
    /// The racks fail in turn, and each returns with empty disks at END. Losses may overlap. The
    /// kinds are those of `failover --kinds`, and default to `ordinary`.
    #[arg(long, value_delimiter = ',', required_unless_present = "steady_state")]
    losses: Vec<Loss>,
    /// Instead of losses, the first client runs the phases of `commit`, which must fit this duration
    #[arg(long, conflicts_with = "losses", value_parser = humantime::parse_duration)]
    steady_state: Option<Duration>,
    /// Time after the last loss for reading every written row back
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    read_back_duration: Duration,
    #[arg(long, default_value_t = 1680)]
    tenants: usize,
    /// Median of the log-normal tenant sizes, before they are rounded to the templates
    #[arg(long, default_value = "1GB")]
    median_size: ByteSize,
    /// Cold reads per second on surviving, mostly missing tenants, which measure miss latency
    #[arg(long, default_value_t = 100.0)]
    miss_rate: f64,
    /// Holds the first requests back to allow for clock error; they are still timed from the fault
    #[arg(long, default_value = "3ms", value_parser = humantime::parse_duration)]
    first_request_delay: Duration,
    /// Untimed requests in flight over all clients, or one for each server if that is more
    #[arg(long, default_value_t = 512)]
    setup_concurrency: usize,
    /// Times the new standbys after each loss by listing all tenants this often, which loads a large fleet
    #[arg(long, value_parser = humantime::parse_duration)]
    standby_poll_interval: Option<Duration>,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten, next_help_heading = "Phases of --steady-state")]
    phases: PhaseOptions,
}

/// One `pagefill serve` process of the cluster.
struct ServerPlan {
    node_id: String,
    host: String,
    rack: usize,
    port: u16,
    peer_port: u16,
}

impl Arguments {
    fn format_shard_url(&self, index: usize) -> String {
        let host = &self.store_hosts[index % self.store_hosts.len()];
        format!("http://{host}:{}", self.base_port)
    }

    fn get_gateway_port(&self) -> u16 {
        self.base_port + 1
    }

    fn get_clock_port(&self) -> u16 {
        self.base_port + 2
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
                port: self.base_port + 3 + 2 * index,
                peer_port: self.base_port + 4 + 2 * index,
            };
            (0..self.servers_per_host)
                .map(plan_server)
                .collect::<Vec<_>>()
        };
        hosts.flat_map(plan_servers).collect()
    }

    /// Returns the offset at which the traffic ends.
    fn get_traffic_end(&self) -> Duration {
        let last_end = self.losses.iter().map(|loss| loss.end).max();
        last_end.or(self.steady_state).unwrap_or_default()
    }

    /// Returns the offset at which the store and the servers stop.
    fn get_end(&self) -> Duration {
        self.get_traffic_end() + self.read_back_duration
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
    let mut arguments = arguments.clone();
    timetable::assign_racks(&mut arguments.losses, arguments.racks)?;
    (arguments.traffic.hot_keys).get_or_insert(DEFAULT_HOT_KEY_COUNT);
    let mut options = options.clone();
    let log_directory = (arguments.log_directory.clone()).unwrap_or(options.work_directory);
    std::fs::create_dir_all(&log_directory)?;
    options.work_directory = data_directory.to_owned();
    let (options, arguments) = (&options, &arguments);

    let find_index = |hosts: &[String]| hosts.iter().position(|host| *host == arguments.host);
    let _time_server = match find_index(&arguments.store_hosts) {
        Some(0) => Some(clock::serve_time(
            (arguments.get_listen_address(), arguments.get_clock_port()).into(),
        )?),
        _ => None,
    };
    let clock = Clock {
        reference: (arguments.store_hosts[0].clone(), arguments.get_clock_port()),
        start_unix_seconds: arguments.start_at,
    };
    let host = hosts::Host {
        options,
        arguments,
        clock: &clock,
        log_directory: &log_directory,
    };
    let mut roles: Vec<LocalBoxFuture<Result<Report>>> = Vec::new();
    if let Some(index) = find_index(&arguments.store_hosts) {
        roles.push(host.run_shard(index).boxed_local());
    }
    if find_index(&arguments.server_hosts).is_some() {
        roles.push(host.run_servers().boxed_local());
    }
    if let Some(index) = find_index(&arguments.client_hosts) {
        roles.push(client::run(options, arguments, &clock, index).boxed_local());
    }
    ensure!(
        !roles.is_empty(),
        "--host {} is in no list of hosts",
        arguments.host
    );
    let mut report = Report::default();
    for role_report in try_join_all(roles).await? {
        report.merge(role_report);
    }
    Ok(report)
}
