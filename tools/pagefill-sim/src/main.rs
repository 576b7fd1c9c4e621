//! Seeded deterministic simulation of a cluster: the real routing, ownership, storage, volume and
//! SQLite code, over a simulated network, bucket, disks and clocks. See `journal/simulation.md`.

mod attribution;
mod audit;
mod availability;
mod blocking;
mod bucket;
mod checker;
mod client;
mod cluster;
mod database;
mod disk;
mod durability;
mod failover;
mod faults;
mod keyed;
mod lifecycle;
mod liveness;
mod lost_router;
mod memory;
mod network;
mod overload;
mod process;
mod profile;
mod random;
mod rebuild;
mod restart;
mod schedule;
mod system_calls;
mod trace;
mod transaction;
mod undo;
mod workload;

use std::{
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, ValueEnum};
use parking_lot::Mutex;

use crate::{profile::Profile, trace::Summary};

/// Real seconds after which a schedule counts as deadlocked or spinning.
const SCHEDULE_TIMEOUT_S: u32 = 300;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// Kind of schedule [default: drawn from the seed]
    #[arg(long, global = true)]
    profile: Option<Profile>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Runs the schedules of a range of seeds, and lists those that fail
    Run(RunOptions),
    /// Runs the schedule of one seed, and prints its event log
    Replay {
        seed: u64,
        /// Log filter, such as `warn` or `pagefill_cluster=debug`
        #[arg(long, default_value = "info")]
        log: String,
    },
    /// Runs one schedule in this process, and prints its summary as JSON
    #[command(hide = true)]
    Worker {
        seed: u64,
        directory: PathBuf,
        log: Option<String>,
    },
}

#[derive(Args)]
struct RunOptions {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of schedules
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Number of schedules that run at once
    #[arg(long, default_value_t = 2)]
    jobs: usize,
    /// Stop after this many failures
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
}

/// Runs a schedule in a child process, which gives it fresh global state and contains its crashes.
fn spawn_worker(seed: u64, profile: Option<Profile>, log: Option<&str>) -> Result<Summary> {
    let directory = tempfile::Builder::new()
        .prefix("pagefill-sim-")
        .tempdir_in(Path::new("/dev/shm"))?;
    let output = Command::new("/proc/self/exe")
        .env_clear()
        .envs(
            log.and(std::env::var("RUST_BACKTRACE").ok())
                .map(|value| ("RUST_BACKTRACE", value)),
        )
        .args(["worker", &seed.to_string()])
        .arg(directory.path())
        .args(log)
        .args(
            profile
                .and_then(|profile| profile.to_possible_value())
                .map(|value| format!("--profile={}", value.get_name())),
        )
        .stderr(if log.is_some() {
            Stdio::inherit()
        } else {
            Stdio::piped()
        })
        .output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} ({})",
        message.trim().replace('\n', " "),
        output.status
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn run_worker(
    seed: u64,
    profile: Option<Profile>,
    directory: PathBuf,
    log: Option<String>,
) -> Result<()> {
    // SAFETY: `alarm` takes no pointer, and its signal ends the process.
    unsafe { libc::alarm(SCHEDULE_TIMEOUT_S) };
    log.as_deref().into_iter().for_each(trace::enable_log);
    // tokio would contain the panic of a task, and any panic is a failure.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(1);
    }));
    // A new thread has drawn no hash map keys yet, whether or not the log is enabled.
    let thread = std::thread::Builder::new().stack_size(16 << 20);
    let summary = thread
        .spawn(move || schedule::run_schedule(seed, profile, directory))?
        .join();
    println!(
        "{}",
        serde_json::to_string(&summary.expect("a panic ends the process")?)?
    );
    Ok(())
}

fn run_seeds(options: RunOptions, profile: Option<Profile>) -> Result<()> {
    let (next_index, total, failed_seeds) = (
        AtomicU64::new(0),
        Mutex::new(Summary::default()),
        Mutex::new(Vec::new()),
    );
    let run_job = || {
        while failed_seeds.lock().len() < options.max_failures
            && let index = next_index.fetch_add(1, Relaxed)
            && index < options.count
        {
            let seed = options.first_seed + index;
            match spawn_worker(seed, profile, None) {
                Ok(summary) => total.lock().merge(summary),
                Err(error) => {
                    println!("seed {seed} failed: {error:#}");
                    failed_seeds.lock().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..options.jobs).for_each(|_| drop(scope.spawn(run_job))));
    let total = total.into_inner();
    for (kind, count) in total.counts {
        println!("{count:>12} {kind}");
    }
    for (kind, value) in total.maxima {
        println!("{value:>12} at most: {kind}");
    }
    let mut failed_seeds = failed_seeds.into_inner();
    failed_seeds.sort();
    ensure!(
        failed_seeds.is_empty(),
        "seeds {failed_seeds:?} failed; run `pagefill-sim replay SEED`"
    );
    println!("{} schedules passed", options.count);
    Ok(())
}

fn main() -> ExitCode {
    let Arguments { action, profile } = Arguments::parse();
    let result = match action {
        Action::Run(options) => run_seeds(options, profile),
        Action::Replay { seed, log } => spawn_worker(seed, profile, Some(&log))
            .map(|summary| {
                println!(
                    "seed {seed} passed with trace digest {:016x}",
                    summary.digest
                )
            })
            .with_context(|| format!("seed {seed} failed")),
        Action::Worker {
            seed,
            directory,
            log,
        } => run_worker(seed, profile, directory, log),
    };
    result.map_or_else(
        |error| {
            eprintln!("{error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
