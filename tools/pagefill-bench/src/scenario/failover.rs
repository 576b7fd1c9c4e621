//! Loses a server or a rack under load, and times each lost tenant's first answer from the fault.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefill_testkit::Server;
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::fault_load::{FaultLoad, LoadOptions};
use crate::environment::{Environment, Options};
use crate::report::{Report, Summary};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL; the disk is never used again.
    Crash,
    /// SIGSTOP; connections stay open.
    Silent,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "crash")]
    fault: Fault,
    /// Tenants on the lost servers
    #[arg(long, default_value_t = 70)]
    tenants: usize,
    /// Servers in the lost rack
    #[arg(long, default_value_t = 1)]
    lost_servers: usize,
    /// Surviving servers
    #[arg(long, default_value_t = 6)]
    survivors: usize,
    /// Surviving racks
    #[arg(long, default_value_t = 3)]
    racks: usize,
    /// Further tenants, opened once the survivors run, which reveal false failovers
    #[arg(long, default_value_t = 12)]
    other_tenants: usize,
    /// Fill the further tenants from before the fault, so that it meets saturated links
    #[arg(long)]
    fill_other_tenants: bool,
    /// Repeat with a new cluster until there are this many first requests for each kind
    #[arg(long, default_value_t = 1000)]
    samples: u64,
    /// The longest wait for the standbys before the warm-up
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    standby_timeout: Duration,
    #[command(flatten)]
    load: LoadOptions,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let counts = [
        arguments.tenants,
        arguments.lost_servers,
        arguments.survivors,
        arguments.racks,
    ];
    ensure!(
        !counts.contains(&0),
        "--tenants, --lost-servers, --survivors and --racks must be positive"
    );
    let environment = Environment::start(options, &["200MB", "500MB", "1GB"]).await?;
    let mut report = Report::default();
    let sample_count = arguments.samples * arguments.load.kinds.len() as u64;
    while report
        .counts
        .get("lost tenants")
        .is_none_or(|&count| count < sample_count)
    {
        let start = Instant::now();
        let round = run_round(&environment, arguments).await?;
        let labels = arguments.load.kinds.iter().map(|kind| kind.format_label());
        let samples: Vec<_> = labels
            .filter_map(|label| round.samples.get(&label))
            .flatten()
            .cloned()
            .collect();
        ensure!(!samples.is_empty(), "every tenant moved before the fault");
        let summary = Summary::from_samples(&samples);
        tracing::info!("round took {:.1?}: {summary:.1?}", start.elapsed());
        report.merge(round);
    }
    Ok(report)
}

/// Times the end of a killed server's sockets. Linux frees a process's memory first, and peers
/// see only silence until then.
async fn measure_reset_delay(address: SocketAddr) -> f64 {
    let start = Instant::now();
    if let Ok(stream) = TcpStream::connect(address).await {
        let _ = stream.readable().await;
    }
    start.elapsed().as_secs_f64() * 1e3
}

async fn run_round(environment: &Environment, arguments: &Arguments) -> Result<Report> {
    let tenant_count = arguments.tenants + arguments.other_tenants;
    let mut deployment = environment
        .create_deployment(&environment.templates, tenant_count)
        .await?;
    tracing::debug!("tenants created");
    // The lost rack starts alone, so its servers become the owners. Their fill is paused, because
    // one disk cannot hold every tenant; only the hottest tenant becomes complete.
    let victims = deployment.add_servers(arguments.lost_servers, 0..1).await?;
    let tenants = deployment.tenants.clone();
    victims
        .open_tenants(&tenants[1..arguments.tenants], true)
        .await?;
    victims.open_tenants(&tenants[..1], false).await?;
    tracing::debug!("tenants opened");
    let survivors = deployment
        .add_servers(arguments.survivors, 1..arguments.racks + 1)
        .await?;
    victims.wait_until_complete(&tenants[0]).await?;
    survivors
        .open_tenants(&tenants[arguments.tenants..], true)
        .await?;
    tracing::debug!("survivors started");
    survivors
        .wait_for_standbys(&tenants, arguments.standby_timeout)
        .await?;
    tracing::debug!("standbys ready");
    if arguments.fill_other_tenants {
        survivors
            .run_action(&tenants[arguments.tenants..], "fill/resume")
            .await?;
    }

    let lost_servers = &deployment.cluster.servers[..arguments.lost_servers];
    let load = FaultLoad {
        options: &arguments.load,
        tenants: &tenants,
        statuses: survivors.get_statuses(&tenants).await?,
        survivors: &survivors,
        lost_node_ids: lost_servers
            .iter()
            .map(|server| server.node_id.clone())
            .collect(),
        store: &environment.store.client,
        link_capacity: environment.options.get_link_capacity(arguments.survivors),
        fault_time: Instant::now() + arguments.load.warm_up,
    };
    let mut reset_timer = None;
    let inject_fault = async {
        if matches!(arguments.fault, Fault::Silent) {
            return lost_servers.iter().try_for_each(Server::freeze);
        }
        lost_servers.iter().try_for_each(Server::kill)?;
        reset_timer = Some(tokio::spawn(measure_reset_delay(lost_servers[0].address)));
        Ok(())
    };
    let mut report = load.run(inject_fault).await?;
    tracing::debug!("load finished");
    if let Some(timer) = reset_timer {
        report.add_value("ms from SIGKILL until the sockets close", timer.await?);
    }
    for server in &deployment.cluster.servers[arguments.lost_servers..] {
        ensure!(
            server.is_running(),
            "a survivor exited; see {}",
            server.log_path.display()
        );
    }
    Ok(report)
}
