//! The command line of the fault harness.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, Parser};
use pagefill_faults::{
    deployment::DeploymentOptions,
    harness::{Report, RunOptions, run_against_urls, run_with_faults},
    injector::{DiskImages, Fault},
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
}

#[derive(Args)]
struct RunArguments {
    #[arg(long, default_value = "target/release/pagefill")]
    binary: PathBuf,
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
    /// Kinds of fault, such as kill,freeze [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Kinds of fault to leave out
    #[arg(long, value_delimiter = ',')]
    skip_faults: Vec<Fault>,
    /// Duration of one round in 25; it should exceed every lease
    #[arg(long, default_value = "12s", value_parser = humantime::parse_duration)]
    long_fault_duration: Duration,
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
    /// Servers that run with --no-auth or behind an authenticating proxy
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    #[arg(long, default_value_t = 4)]
    tenant_count: usize,
    /// How long to load; faults must end within a minute after that
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    workload: WorkloadArguments,
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(arguments) => run_clusters(arguments).await,
        Command::Record(RecordArguments {
            urls,
            tenant_count,
            duration,
            workload,
        }) => {
            let run_id = fastrand::u32(..);
            let tenants: Vec<_> = (0..tenant_count)
                .map(|index| format!("faults-{run_id:08x}-{index}"))
                .collect();
            print_report(
                &run_against_urls(&urls, &tenants, workload.row_count, duration, workload.seed)
                    .await?,
            )
        }
    }
}

fn print_report(report: &Report) -> Result<()> {
    println!("{}", serde_json::to_string_pretty(report)?);
    Ok(())
}

async fn run_clusters(arguments: RunArguments) -> Result<()> {
    let mut faults = if arguments.faults.is_empty() {
        Fault::VARIANTS.to_vec()
    } else {
        arguments.faults
    };
    faults.retain(|fault| !arguments.skip_faults.contains(fault));
    ensure!(!faults.is_empty(), "--skip-faults leaves no fault");
    let binary = arguments.binary;
    let options = RunOptions {
        deployment: DeploymentOptions {
            binary: binary.clone(),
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
        idle_server_count: arguments.idle_server_count,
        long_fault_duration: arguments.long_fault_duration,
        disk_images: DiskImages::default(),
    };
    let runs = (0..arguments.cluster_count).map(|index| {
        run_with_faults(RunOptions {
            seed: options.seed + index,
            ..options.clone()
        })
    });
    let (mut runs, mut total_report, mut failure_count) =
        (tokio::task::JoinSet::from_iter(runs), Report::default(), 0);
    while let Some(result) = runs.join_next().await {
        match result? {
            Ok(report) => total_report.merge_report(report),
            Err(error) => {
                eprintln!("{error:?}\n");
                failure_count += 1;
            }
        }
    }
    print_report(&total_report)?;
    ensure!(
        failure_count == 0,
        "{failure_count} of {} clusters failed",
        arguments.cluster_count
    );
    Ok(())
}
