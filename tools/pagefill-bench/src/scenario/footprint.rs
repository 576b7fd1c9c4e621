//! What servers consume: memory with many large tenants, and CPU and store requests when idle.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use pagefill_testkit::Process;
use tokio::time::sleep;

use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::tenant::RequestKind;
use crate::traffic::run_cold_requests;

const STANDBY_TIMEOUT: Duration = Duration::from_secs(300);
/// All servers share one address, whose ports bound their connections to the store.
const MAX_OPEN_COUNT: usize = 64;
const STALL_DURATION: Duration = Duration::from_secs(1);
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
pub struct MemoryArguments {
    /// Tenants that each of two servers owns on average; it is the standby of as many
    #[arg(long, default_value = "70")]
    tenants_per_server: NonZeroUsize,
    /// Duration of the fill and of the cold reads that run with it
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub async fn measure_memory(options: &Options, arguments: &MemoryArguments) -> Result<Report> {
    const READ_RATE: f64 = 200.0;
    let environment = Environment::start(options, &["1GB"]).await?;
    let tenant_count = 2 * arguments.tenants_per_server.get();
    let mut deployment = environment
        .create_deployment(&environment.templates, tenant_count)
        .await?;
    let servers = deployment.add_servers(2, 0..2).await?;
    let tenants = &deployment.tenants;
    servers.open_tenants(tenants, true).await?;
    servers.wait_for_standbys(tenants, STANDBY_TIMEOUT).await?;
    let mut report = Report::default();
    for server in &deployment.cluster.servers {
        report.add_value(
            "resident MiB, fill paused",
            read_memory_mib(server.process()?, "VmRSS")?,
        );
    }
    servers.run_action(tenants, "fill/resume").await?;
    let count = (READ_RATE * arguments.duration.as_secs_f64()) as usize;
    let reads = run_cold_requests(
        tenants,
        RequestKind::IndexedRead,
        READ_RATE,
        count,
        &servers.clients,
    );
    report.add_samples("cold read under fill", reads.await);
    let statuses = servers.get_statuses(tenants).await?;
    for server in &deployment.cluster.servers {
        report.add_value(
            "resident MiB, filling",
            read_memory_mib(server.process()?, "VmRSS")?,
        );
        report.add_value(
            "resident MiB, peak",
            read_memory_mib(server.process()?, "VmHWM")?,
        );
        let node_id = Some(server.node_id.clone());
        let owned_count = statuses
            .iter()
            .filter(|status| status.owner == node_id)
            .count();
        let standby_count = statuses
            .iter()
            .filter(|status| status.standby == node_id)
            .count();
        report.add_value("owned tenants", owned_count as f64);
        report.add_value("standby tenants", standby_count as f64);
    }
    for bytes in statuses.iter().filter_map(|status| status.standby_bytes) {
        report.add_value("standby MB", bytes as f64 / 1e6);
    }
    Ok(report)
}

#[derive(Clone, Debug, clap::Args)]
pub struct IdleArguments {
    #[arg(long, default_value = "12")]
    servers: NonZeroUsize,
    #[arg(long, default_value = "4")]
    racks: NonZeroUsize,
    #[arg(long, default_value = "67")]
    tenants_per_server: NonZeroUsize,
    /// Duration of the measurement
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// Tenants are tiny by default and complete, so that no fill is pending.
pub async fn measure_idle(options: &Options, arguments: &IdleArguments) -> Result<Report> {
    let environment = Environment::start(options, &["1MB"]).await?;
    let server_count = arguments.servers.get();
    let tenant_count = server_count * arguments.tenants_per_server.get();
    let mut deployment = environment
        .create_deployment(&environment.templates, tenant_count)
        .await?;
    let servers = deployment
        .add_servers(server_count, 0..arguments.racks.get())
        .await?
        .with_max_concurrency(MAX_OPEN_COUNT);
    let (tenants, processes) = (&deployment.tenants, &deployment.cluster.servers);
    servers.open_tenants(tenants, false).await?;
    for tenant in tenants {
        servers.wait_until_complete(tenant).await?;
    }
    servers.wait_for_standbys(tenants, STANDBY_TIMEOUT).await?;
    sleep(SETTLING_TIME).await;

    let mut report = Report::default();
    let seconds = arguments.duration.as_secs_f64();
    let cpu_seconds: Vec<_> = processes
        .iter()
        .map(|server| read_cpu_seconds(server.process()?))
        .collect::<Result<_>>()?;
    let ((), usage) = environment
        .measure_store_usage(sleep(arguments.duration))
        .await?;
    for (server, before) in processes.iter().zip(cpu_seconds) {
        report.add_value(
            "CPU % of a core",
            100.0 * (read_cpu_seconds(server.process()?)? - before) / seconds,
        );
        report.add_value("resident MiB", read_memory_mib(server.process()?, "VmRSS")?);
    }
    let server_seconds = seconds * server_count as f64;
    report.add_value(
        "store requests/s per server",
        usage.request_count / server_seconds,
    );
    report.add_value("store PUTs/s per server", usage.put_count / server_seconds);

    let before = servers.get_statuses(tenants).await?;
    let stall = async {
        processes[0].freeze()?;
        sleep(STALL_DURATION).await;
        processes[0].thaw()?;
        sleep(SETTLING_TIME).await;
        anyhow::Ok(())
    };
    let (result, usage) = environment.measure_store_usage(stall).await?;
    result?;
    let after = servers.get_statuses(tenants).await?;
    let moved_count = before
        .iter()
        .zip(&after)
        .filter(|(old, new)| old.owner != new.owner)
        .count();
    report.add_count("tenants moved by a 1 s stall", moved_count);
    report.add_value("store MB fetched after a 1 s stall", usage.megabytes);
    let reads = run_cold_requests(
        tenants,
        RequestKind::IndexedRead,
        500.0,
        1000,
        &servers.clients,
    );
    report.add_samples("read after the stall", reads.await);
    Ok(report)
}

fn read_process_file(process: &Process, name: &str) -> Result<String> {
    let path = format!("/proc/{}/{name}", process.id());
    std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))
}

pub fn read_memory_mib(process: &Process, field: &str) -> Result<f64> {
    let status = read_process_file(process, "status")?;
    let line = status.lines().find(|line| line.starts_with(field));
    let kibibytes = line.and_then(|line| line.split_whitespace().nth(1));
    Ok(kibibytes
        .with_context(|| format!("process {} has no {field}", process.id()))?
        .parse::<f64>()?
        / 1024.0)
}

/// Returns the CPU time of a process, with that of its running and reaped children.
pub fn read_tree_cpu_seconds(process_id: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    let (_, fields) = stat.rsplit_once(')').context("malformed stat file")?;
    // Fields 14 to 17 are `utime`, `stime`, `cutime` and `cstime`, in units of 10 ms.
    let ticks = fields
        .split_whitespace()
        .skip(11)
        .take(4)
        .map(str::parse::<f64>);
    let children =
        std::fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children"))?;
    let child_seconds = children
        .split_whitespace()
        .flat_map(str::parse)
        .flat_map(read_tree_cpu_seconds);
    Ok(ticks.sum::<Result<f64, _>>()? / 100.0 + child_seconds.sum::<f64>())
}

pub fn read_cpu_seconds(process: &Process) -> Result<f64> {
    read_tree_cpu_seconds(process.id())
}
