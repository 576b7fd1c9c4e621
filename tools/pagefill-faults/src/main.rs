//! The command line of the fault harness.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use pagefill_faults::{
    deployment::DeploymentOptions,
    disk_images::DiskImages,
    fault::Fault,
    harness::{OperatorCommand, RunOptions, run_with_faults},
    maintenance::Durability,
    open_burst::{BurstOptions, run_open_burst},
    record::{RecordOptions, record_histories},
    report::Report,
};
use pagefill_testkit::StoreLocation;
use strum::VariantArray;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Start clusters on loopback, inject faults under load, and check histories and files
    Run(RunArguments),
    /// Load running servers and check the histories, with no process control
    Record(RecordArguments),
    /// Open many small tenants at once on a few servers, and print a line of JSON for each phase
    Open(OpenArguments),
}

#[derive(Args)]
struct WorkloadArguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Preloaded rows of each tenant, about 450 bytes each
    #[arg(
        long,
        default_value_t = 20_000,
        value_parser = clap::value_parser!(i64).range(1..1 << 30)
    )]
    row_count: i64,
    /// Levels that the clusters of `run`, or the tenants of `record`, take in turn
    #[arg(long, value_delimiter = ',', default_value = "bucket")]
    durability: Vec<Durability>,
}

impl WorkloadArguments {
    fn get_durability(&self, index: usize) -> Durability {
        self.durability[index % self.durability.len()]
    }
}

#[derive(Args)]
struct RunArguments {
    #[arg(long, default_value = "target/release/pagefill")]
    binary: PathBuf,
    /// The binary that runs the stand-in [default: --binary]
    #[arg(long)]
    store_binary: Option<PathBuf>,
    /// Clusters that run in parallel, with consecutive seeds
    #[arg(long, default_value_t = 8)]
    cluster_count: u64,
    /// Faults in each cluster
    #[arg(long, default_value_t = 130)]
    fault_count: usize,
    /// Servers in each cluster
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    server_count: u8,
    /// Servers in each cluster that get a request only every few seconds
    #[arg(long, default_value_t = 0)]
    idle_server_count: usize,
    /// Also send requests through the Rust driver and `pagefill proxy`, and fail their links
    #[arg(long)]
    failover_clients: bool,
    /// Kinds of fault, such as kill,freeze [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Kinds of fault to leave out
    #[arg(long, value_delimiter = ',')]
    skip_faults: Vec<Fault>,
    /// Duration of one round in 25; it should exceed every lease and timeout
    #[arg(long, default_value = "18s", value_parser = humantime::parse_duration)]
    long_fault_duration: Duration,
    /// Also restore tenants in place and undelete them; needs `-- --retention 1h` or longer
    #[arg(long)]
    undo: bool,
    /// Commands to repeat and check during the faults, such as copy,cutover
    #[arg(long, value_delimiter = ',')]
    commands: Vec<OperatorCommand>,
    /// Allow 60 s for each recovery, and takeovers and `OVERLOADED` between faults, because the machine stalls servers
    #[arg(long)]
    busy_machine: bool,
    /// First-byte latency of the stand-in
    #[arg(long, default_value = "5-30")]
    first_byte_ms: String,
    /// An S3 server, as http://IP:PORT, to use in place of the stand-in. It must accept the access
    /// keys cli, server-0, server-1, ... with the secret testkit
    #[arg(long)]
    store_endpoint: Option<String>,
    /// An existing bucket of --store-endpoint
    #[arg(long, default_value = "pagefill")]
    bucket: String,
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Arguments of `pagefill serve`
    #[arg(last = true, default_values = ["--retention", "0s", "--fill-mb-per-s", "1"])]
    serve_arguments: Vec<String>,
}

#[derive(Args)]
struct RecordArguments {
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    #[arg(long, default_value_t = 4)]
    tenant_count: usize,
    /// How long to load, unless SIGINT comes first; every server must be back a minute after that
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Receives the history of each tenant that has a violation
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    output_directory: PathBuf,
    #[command(flatten)]
    workload: WorkloadArguments,
    /// For servers that require tokens, a command such as `pagefill token --key-file FILE`. It
    /// is run with `--admin` or a tenant's name appended
    #[arg(last = true)]
    token_command: Vec<String>,
}

#[derive(Args)]
struct OpenArguments {
    #[arg(long, default_value = "target/release/pagefill")]
    binary: PathBuf,
    #[arg(long, default_value_t = 2500)]
    tenant_count: usize,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..))]
    server_count: u8,
    /// The most requests in progress, each of which takes a connection
    #[arg(long, default_value_t = 10_000)]
    concurrency: usize,
    /// End after the first writes
    #[arg(long)]
    no_restarts: bool,
    /// How long one phase may take
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// First-byte latency of the stand-in
    #[arg(long, default_value = "30-80")]
    first_byte_ms: String,
    /// Arguments of `pagefill serve`
    #[arg(last = true)]
    serve_arguments: Vec<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let report = match Command::parse() {
        Command::Run(arguments) => run_clusters(arguments).await?,
        Command::Record(arguments) => record_servers(arguments).await?,
        Command::Open(arguments) => return open_tenants(arguments).await,
    };
    println!("{}", serde_json::to_string_pretty(&report)?);
    report.require_success()
}

async fn open_tenants(arguments: OpenArguments) -> Result<()> {
    let options = BurstOptions {
        binary: arguments.binary,
        tenant_count: arguments.tenant_count,
        server_count: arguments.server_count.into(),
        concurrency: arguments.concurrency,
        includes_restarts: !arguments.no_restarts,
        timeout: arguments.timeout,
        store_arguments: vec!["--first-byte-ms".into(), arguments.first_byte_ms],
        serve_arguments: arguments.serve_arguments,
    };
    run_open_burst(&options, |report| println!("{}", serde_json::json!(report))).await
}

async fn record_servers(arguments: RecordArguments) -> Result<Report> {
    let (run_id, workload) = (fastrand::u32(..), arguments.workload);
    let describe_tenant = |index| {
        (
            format!("faults-{run_id:08x}-{index}"),
            workload.get_durability(index),
        )
    };
    let options = RecordOptions {
        urls: arguments.urls,
        token_command: arguments.token_command,
        tenants: (0..arguments.tenant_count).map(describe_tenant).collect(),
        row_count: workload.row_count,
        seed: workload.seed,
        output_directory: arguments.output_directory,
    };
    let load_period = async {
        eprintln!(
            "recording {:?} for {:?}",
            options.tenants, arguments.duration
        );
        _ = tokio::time::timeout(arguments.duration, tokio::signal::ctrl_c()).await;
    };
    record_histories(&options, load_period).await
}

async fn run_clusters(arguments: RunArguments) -> Result<Report> {
    let mut faults = if arguments.faults.is_empty() {
        Fault::VARIANTS.to_vec()
    } else {
        arguments.faults
    };
    faults.retain(|fault| !arguments.skip_faults.contains(fault));
    ensure!(!faults.is_empty(), "--skip-faults leaves no fault");
    ensure!(
        !(arguments.undo && arguments.commands.contains(&OperatorCommand::Revoke)),
        "--undo sends no tokens, so it cannot run with --commands revoke"
    );
    let binary = arguments.binary;
    let options = RunOptions {
        deployment: DeploymentOptions {
            binary: binary.clone(),
            store_binary: arguments.store_binary.unwrap_or(binary.clone()),
            server_count: arguments.server_count.into(),
            external_store: arguments.store_endpoint.map(|endpoint| StoreLocation {
                binary,
                endpoint,
                bucket: arguments.bucket,
            }),
            store_arguments: vec!["--first-byte-ms".into(), arguments.first_byte_ms],
            serve_arguments: arguments.serve_arguments,
        },
        seed: arguments.workload.seed,
        faults,
        fault_count: arguments.fault_count,
        row_count: arguments.workload.row_count,
        durability: Durability::Bucket,
        is_machine_busy: arguments.busy_machine,
        has_large_batches: true,
        has_failover_clients: arguments.failover_clients,
        checks_undo: arguments.undo,
        commands: arguments.commands,
        idle_server_count: arguments.idle_server_count,
        long_fault_duration: arguments.long_fault_duration,
        disk_images: DiskImages::default(),
    };
    let runs = (0..arguments.cluster_count).map(|index| {
        run_with_faults(RunOptions {
            seed: options.seed + index,
            durability: arguments.workload.get_durability(index as usize),
            ..options.clone()
        })
    });
    let mut total_report = Report::default();
    for result in tokio::task::JoinSet::from_iter(runs).join_all().await {
        let report = total_report.record_result("start", result);
        total_report.merge_report(report.unwrap_or_default());
    }
    Ok(total_report)
}
