//! Rack losses on one machine. Each rack, the store and the clients have cores of their own.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::servers::{compute_mean, measure_cpu_around_fault, measure_cpu_percentages};
use super::{
    ClientRole, Fault, LoadClient, LoadOptions, Loss, ServerGroup, configure_options,
    create_tokens, list_aging_arguments,
};
use crate::application::Template;
use crate::cores::Cores;
use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::tokens::{Tokens, create_key_file};

const SECOND: Duration = Duration::from_secs(1);
const WARM_UP: Duration = Duration::from_secs(5);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(60);
const READ_BACK_TIMEOUT: Duration = Duration::from_secs(600);
const CALIBRATION_STEP_COUNT: usize = 4;
const CALIBRATION_STEP: Duration = Duration::from_secs(3);
const INITIAL_RATE_PER_CORE: f64 = 150.0;
/// The calibration ends when the CPU use is this near to its target, as a share of the target.
const CALIBRATION_TOLERANCE: f64 = 0.08;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    load: LoadOptions,
    #[arg(long, default_value = "6", default_value_if("preset", "full", "8"))]
    racks: usize,
    #[arg(long, default_value_t = 2)]
    servers_per_rack: usize,
    /// Cores are taken in order from those that this process may use; `taskset` selects them
    #[arg(long, default_value = "1", default_value_if("preset", "full", "3"))]
    cores_per_rack: usize,
    #[arg(long, default_value = "1", default_value_if("preset", "full", "4"))]
    store_cores: usize,
    #[arg(long, default_value = "1", default_value_if("preset", "full", "4"))]
    client_cores: usize,
    /// The losses of each round, each of another rack; a later round starts one further in the list
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "crash,silent,crash,silent"
    )]
    faults: Vec<Fault>,
    /// Each round has a new cluster and new tenants; 0 only prepares the templates
    #[arg(long, default_value = "1", default_value_if("preset", "full", "3"))]
    rounds: u64,
    /// The first round's seed, which determines the tenants' templates and histories
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Requests per second, so that two builds get the same load [default: what --cpu-percent needs]
    #[arg(long)]
    rate: Option<f64>,
    /// The servers' CPU use before a fault, to which the rate is calibrated in the first round
    #[arg(long, default_value_t = 50.0, conflicts_with = "rate")]
    cpu_percent: f64,
    /// The time from a fault until its rack returns with empty disks
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    outage: Duration,
}

struct Machine<'a> {
    arguments: &'a Arguments,
    environment: Environment<Template>,
    rack_cores: Vec<Cores>,
    key_path: PathBuf,
    tokens: Tokens,
    total_mb_per_s: Option<u64>,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    ensure!(
        arguments.racks >= 4
            && arguments.servers_per_rack > 0
            && arguments.faults.len() <= arguments.racks,
        "--racks {} must be at least 4 and the number of --faults, and --servers-per-rack positive",
        arguments.racks
    );
    ensure!(
        arguments.rate.is_none_or(|rate| rate > 0.0)
            && (1.0..100.0).contains(&arguments.cpu_percent),
        "--rate must be positive, and --cpu-percent from 1 to 99"
    );
    let mut cores = Cores::list_available()?;
    let rack_cores = (0..arguments.racks)
        .map(|rack| cores.take_cores(arguments.cores_per_rack, &format!("rack {rack}")));
    let rack_cores = rack_cores.collect::<Result<_>>()?;
    let store_cores = cores.take_cores(arguments.store_cores, "the store")?;
    let client_cores = cores.take_cores(arguments.client_cores, "the client")?;

    let total_mb_per_s = options.total_mb_per_s;
    let mut options = configure_options(options, &arguments.load);
    (options.store_arguments).push(format!("--worker-threads={}", arguments.store_cores));
    let specs = arguments.load.list_specs()?;
    let environment =
        Environment::start_with_specs(&options, &specs, &list_aging_arguments()).await?;
    let key_path = create_key_file(&options, &environment.run_directory).await?;
    let tokens = create_tokens(&options, &key_path, 0..arguments.load.tenants).await?;
    store_cores.pin_process(environment.store.process.id())?;
    client_cores.pin_process(std::process::id())?;
    let machine = Machine {
        arguments,
        environment,
        rack_cores,
        key_path,
        tokens,
        total_mb_per_s,
    };

    let (mut report, mut rate) = (Report::default(), arguments.rate);
    for seed in arguments.seed..arguments.seed + arguments.rounds {
        let start = Instant::now();
        let data_directory = tempfile::tempdir_in(&machine.environment.run_directory)?;
        report.merge(
            machine
                .run_round(seed, &mut rate, data_directory.path())
                .await?,
        );
        machine
            .environment
            .catalog
            .tenants
            .delete_prefix("")
            .await?;
        tracing::info!("the round took {:.0?}", start.elapsed());
    }
    Ok(report)
}

impl Machine<'_> {
    /// Sets `rate` by calibration if it is absent.
    async fn run_round(
        &self,
        seed: u64,
        rate: &mut Option<f64>,
        data_directory: &Path,
    ) -> Result<Report> {
        let (arguments, environment) = (self.arguments, &self.environment);
        let racks: Vec<_> = (0..arguments.racks)
            .map(|rack| {
                ServerGroup::describe_local_rack(
                    environment,
                    rack,
                    arguments.servers_per_rack,
                    self.rack_cores[rack].clone(),
                    &self.key_path,
                    data_directory,
                )
            })
            .collect();
        try_join_all(racks.iter().map(ServerGroup::start_servers)).await?;
        let role = ClientRole {
            index: 0,
            client_count: 1,
            ranks: (0..arguments.load.tenants).collect(),
            plans: racks.iter().flat_map(|rack| rack.plans.clone()).collect(),
            shard_urls: vec![environment.store.location.endpoint.clone()],
            total_mb_per_s: self.total_mb_per_s,
            seed,
        };
        let (catalog, templates) = (&environment.catalog, &environment.templates);
        let client = LoadClient::start_client(
            &environment.options,
            &arguments.load,
            role,
            catalog,
            templates,
            &self.tokens,
        )
        .await?;

        let mut report = Report::default();
        let loss_count = arguments.faults.len();
        let failing_racks: Vec<_> = (0..loss_count)
            .map(|index| (index + seed as usize * loss_count) % racks.len())
            .collect();
        for (index, &rack) in failing_racks.iter().enumerate() {
            report.merge(client.load_histories(&failing_racks[index..]).await?);
            client.wait_for_standbys(&[rack], STANDBY_TIMEOUT).await?;
            let rate = match *rate {
                Some(rate) => rate,
                None => *rate.insert(self.calibrate_rate(&client, &racks, &mut report).await),
            };
            let fault_time = Instant::now() + WARM_UP;
            let loss = Loss {
                fault: arguments.faults[(index + seed as usize) % loss_count],
                number: index + 1,
                racks: vec![rack],
                fill_end: fault_time + arguments.outage,
                later_down_racks: Vec::new(),
                interval: fault_time..fault_time + arguments.outage,
                down_racks: vec![rack],
            };
            report.merge(self.run_loss(&client, &racks, &loss, rate).await?);
            client.lift_egress_limit().await?;
            let deletion = racks[rack].wipe_servers().await?;
            racks[rack].start_servers().await?;
            client.wait_for_members().await?;
            deletion.await?;
        }
        report.merge(client.verify_writes(READ_BACK_TIMEOUT).await);
        for rack in &racks {
            rack.report_processes(&mut report)?;
        }
        Ok(report)
    }

    /// Returns the rate at which the servers use `--cpu-percent` of their cores.
    async fn calibrate_rate(
        &self,
        client: &LoadClient,
        racks: &[ServerGroup],
        report: &mut Report,
    ) -> f64 {
        let target = self.arguments.cpu_percent;
        let mut rate = INITIAL_RATE_PER_CORE * (racks.len() * self.arguments.cores_per_rack) as f64;
        for _ in 0..CALIBRATION_STEP_COUNT {
            let start = Instant::now();
            let end = start + CALIBRATION_STEP;
            let (traffic_report, percentages) = tokio::join!(
                client.send_traffic(start..end, rate, Vec::new()),
                measure_cpu_percentages(racks, start + SECOND..end),
            );
            report.merge(traffic_report);
            let percentage = compute_mean(&percentages);
            tracing::info!(
                "{rate:.0} requests per second use {percentage:.0}% of the servers' cores"
            );
            rate *= (target / percentage).clamp(0.25, 4.0);
            if (percentage / target - 1.0).abs() < CALIBRATION_TOLERANCE {
                break;
            }
        }
        rate.round()
    }

    async fn run_loss(
        &self,
        client: &LoadClient,
        racks: &[ServerGroup],
        loss: &Loss,
        rate: f64,
    ) -> Result<Report> {
        let inject_fault = async { racks[loss.racks[0]].inject_fault(loss.fault) };
        let (mut report, loss_report, cpu_report) = tokio::join!(
            client.send_traffic(
                Instant::now()..loss.interval.end,
                rate,
                vec![loss.interval.clone()]
            ),
            client.measure_loss(loss, inject_fault),
            measure_cpu_around_fault(racks, &loss.racks, loss.interval.start),
        );
        report.merge(loss_report?);
        report.merge(cpu_report);
        report.add_value("requests/s of all tenants", rate);
        tracing::info!(
            "loss {} ({:?}) took {} tenants",
            loss.number,
            loss.fault,
            report.first_answers.len()
        );
        Ok(report)
    }
}
