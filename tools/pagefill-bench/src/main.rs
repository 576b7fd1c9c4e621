//! The command line of the benchmarks.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, Subcommand};
use pagefill_bench::campaign::breakdown::Breakdown;
use pagefill_bench::capacity::{cpu, saturation};
use pagefill_bench::catalog::TemplateSource;
use pagefill_bench::environment::{Environment, Options};
use pagefill_bench::report::Report;
use pagefill_bench::scenario::{
    bill, cold_open, commit, fill, footprint, idle_tenants, miss_under_fill, overload, scan,
};
use pagefill_bench::{campaign, rack_loss};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Times a pagefill binary from outside and checks every answer. With no command, runs `rack-loss`.
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: Options,
}

#[derive(Parser)]
struct DefaultCommand {
    #[command(flatten)]
    arguments: rack_loss::Arguments,
}

#[derive(Subcommand)]
enum Command {
    /// The main benchmark: loses racks of busy servers, and times each lost tenant's next request
    RackLoss(Box<rack_loss::Arguments>),
    /// Measures server CPU for each point read and commit, beside PostgreSQL on the same cores
    Cpu(cpu::Arguments),
    /// Measures goodput and refusals beyond capacity, and the neighbours of a busy tenant
    Saturation(saturation::Arguments),
    /// Times the first read of tenants that exist only in the bucket
    ColdOpen(cold_open::Arguments),
    /// Times range queries over missing pages
    Scan(scan::Arguments),
    /// Compares miss latency on idle links and under the fill
    MissUnderFill(miss_under_fill::Arguments),
    /// Overloads the store for a while under traffic, and times the recovery
    Overload(overload::Arguments),
    /// Times the fill and the eager restore of one tenant
    Fill(fill::Arguments),
    /// Measures how a tenant's misses fall as its fill advances
    FillOrder(rack_loss::fill_order::Arguments),
    /// Times commits, interactive transactions and reads beside writes, and counts store requests
    Commit(commit::Arguments),
    /// Counts the store requests of tenants that each write once a second, and prices them for a fleet
    Bill(bill::Arguments),
    /// Measures the memory of servers that own many tenants and are standbys for as many
    Memory(footprint::MemoryArguments),
    /// Measures the CPU and store requests of idle servers, and the effect of a stall
    Idle(footprint::IdleArguments),
    /// Measures the memory and CPU of thousands of idle tenants, also when a server is lost
    IdleTenants(idle_tenants::Arguments),
    /// Runs `rack-loss` on several hosts; start it on each of them with the same arguments
    Campaign(Box<campaign::Arguments>),
    /// Generates the SQLite files of --templates
    Generate,
    /// Generates, imports and ages --templates, for later runs
    Prepare,
    /// Pools the --json files of several runs or clients
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Prints where the time went in these losses of a campaign, such as 1,2,3, in place of the report
        #[arg(long, value_delimiter = ',', value_name = "LOSSES")]
        breakdown: Vec<usize>,
    },
}

async fn run_command(
    command: Command,
    options: &Options,
    scratch_directory: &Path,
) -> Result<Report> {
    let mut report = Report::default();
    match command {
        Command::RackLoss(arguments) => return rack_loss::run(options, &arguments).await,
        Command::Cpu(arguments) => return cpu::run(options, &arguments).await,
        Command::Saturation(arguments) => return saturation::run(options, &arguments).await,
        Command::ColdOpen(arguments) => return cold_open::run(options, &arguments).await,
        Command::Scan(arguments) => return scan::run(options, &arguments).await,
        Command::MissUnderFill(arguments) => {
            return miss_under_fill::run(options, &arguments).await;
        }
        Command::Overload(arguments) => return overload::run(options, &arguments).await,
        Command::Fill(arguments) => return fill::run(options, &arguments).await,
        Command::FillOrder(arguments) => {
            return rack_loss::fill_order::measure_fill_order(options, &arguments).await;
        }
        Command::Commit(arguments) => return commit::run(options, &arguments).await,
        Command::Bill(arguments) => return bill::run(options, &arguments).await,
        Command::Memory(arguments) => return footprint::measure_memory(options, &arguments).await,
        Command::Idle(arguments) => return footprint::measure_idle(options, &arguments).await,
        Command::IdleTenants(arguments) => return idle_tenants::run(options, &arguments).await,
        Command::Campaign(arguments) => {
            return campaign::run(options, &arguments, scratch_directory).await;
        }
        Command::Generate => {
            ensure!(!options.templates.is_empty(), "--templates is required");
            for &spec in &options.templates {
                let directory = options.catalog.template_directory.clone();
                let template =
                    tokio::task::spawn_blocking(move || spec.load_or_generate(&directory));
                report.add_value(
                    &format!("{spec}: file MB"),
                    template.await??.file_bytes as f64 / 1e6,
                );
            }
        }
        Command::Prepare => {
            ensure!(!options.templates.is_empty(), "--templates is required");
            let environment = Environment::start(options, &[]).await?;
            for template in &environment.templates {
                let stored_bytes = environment.catalog.measure_stored_bytes(template).await?;
                report.add_value(
                    &format!("{}: stored MB", template.spec),
                    stored_bytes as f64 / 1e6,
                );
            }
        }
        Command::Merge { files, .. } => {
            for path in files {
                let context = || format!("cannot read {}", path.display());
                let bytes = std::fs::read(&path).with_context(context)?;
                report.merge(serde_json::from_slice(&bytes).with_context(context)?);
            }
            campaign::server_log::remove_departed_tenants(&mut report);
        }
    }
    Ok(report)
}

/// Cancels the command on a signal or a nearly full disk, which ends its child processes.
async fn run_guarded(
    command: Command,
    options: &Options,
    scratch_directory: &Path,
) -> Result<Report> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        report = run_command(command, options, scratch_directory) => report,
        Err(error) = options.guard_free_space() => Err(error),
        _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
        _ = terminate.recv() => bail!("interrupted by SIGTERM"),
    }
}

fn main() -> Result<()> {
    let Cli { command, options } = Cli::parse();
    let command = command
        .unwrap_or_else(|| Command::RackLoss(DefaultCommand::parse_from([""]).arguments.into()));
    let breakdown_losses = match &command {
        Command::Merge { breakdown, .. } => breakdown.clone(),
        _ => Vec::new(),
    };
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_env("PAGEFILL_BENCH_LOG").unwrap_or_else(|_| "info".into()),
        )
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .init();
    let mut descriptor_limit = getrlimit(Resource::Nofile);
    descriptor_limit.current = descriptor_limit.maximum;
    setrlimit(Resource::Nofile, descriptor_limit)?;
    // Growing the descriptor table later would stall the client's connections for 20 to 40 ms.
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), 16_383));

    // It outlives the report, because deleting sparse files can take minutes.
    std::fs::create_dir_all(&options.work_directory)?;
    let scratch_directory = tempfile::tempdir_in(&options.work_directory)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_guarded(command, &options, scratch_directory.path()));
    // An interrupted generation must not delay the exit.
    runtime.shutdown_background();
    let mut report = result?;
    report
        .commands
        .push(std::env::args().collect::<Vec<_>>().join(" "));
    match &breakdown_losses[..] {
        [] => print!("{report}"),
        losses => print!("{}", Breakdown::new(&report, losses)),
    }
    if let Some(path) = &options.json {
        report.save_json(path)?;
    }
    ensure!(!report.has_wrong_answers(), "some answers were wrong");
    Ok(())
}
