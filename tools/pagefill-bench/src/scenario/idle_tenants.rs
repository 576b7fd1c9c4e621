//! What thousands of idle tenants cost a server, also when another server is lost.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagefill_testkit::{HranaClient, Server};
use tokio::time::sleep;

use crate::environment::{Environment, Options};
use crate::operations::run_with_limit;
use crate::report::{Report, compute_quantiles};
use crate::scenario::footprint::{read_cpu_seconds, read_memory_mib};

const SERVER_COUNT: usize = 4;
const CREATION_CONCURRENCY: usize = 96;
const MEASUREMENT_DURATION: Duration = Duration::from_secs(15);
const READ_COUNT: usize = 100;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Tenants in each batch, on four servers
    #[arg(long, default_value = "1000")]
    batch_size: NonZeroUsize,
    /// Memory is measured from the end of the first batch to the end of the last
    #[arg(long, default_value = "4", value_parser = clap::value_parser!(u16).range(2..))]
    batches: u16,
    /// Pause after each batch; pass a shorter --serve-arg=--tenant-idle-timeout
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pause: Duration,
}

fn sum_over_servers(
    servers: &[Server],
    read_value: impl Fn(&pagefill_testkit::Process) -> Result<f64>,
) -> Result<f64> {
    (servers.iter())
        .map(|server| read_value(server.process()?))
        .sum()
}

/// Returns the milliseconds that a read of the tenant with `index` takes.
async fn time_read(client: &HranaClient, index: usize) -> Result<f64> {
    let (sql, started_at) = (
        format!("SELECT 1 FROM item WHERE id = {index}"),
        Instant::now(),
    );
    let result = client.execute(&format!("t{index}"), sql.as_str()).await?;
    ensure!(result.rows.len() == 1, "tenant t{index} has lost its row");
    Ok(started_at.elapsed().as_secs_f64() * 1000.0)
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &[]).await?;
    let mut deployment = environment.create_deployment(&[], 0).await?;
    let clients = (deployment
        .add_servers(SERVER_COUNT, 0..SERVER_COUNT)
        .await?)
        .clients;
    let (servers, batch_size) = (&deployment.cluster.servers, arguments.batch_size.get());
    let admin = servers[0].admin();
    let create_tenant = async |index: usize| {
        let (tenant, sql) = (
            format!("t{index}"),
            format!("CREATE TABLE item AS SELECT {index} AS id"),
        );
        admin.create_tenant(&tenant).await?;
        Ok(clients[index % SERVER_COUNT]
            .execute(&tenant, sql.as_str())
            .await?)
    };
    let mut resident_mib = Vec::new();
    for batch_index in 0..usize::from(arguments.batches) {
        let indexes = batch_index * batch_size..(batch_index + 1) * batch_size;
        run_with_limit(CREATION_CONCURRENCY, indexes, create_tenant).await?;
        sleep(arguments.pause).await;
        resident_mib.push(sum_over_servers(servers, |process| {
            read_memory_mib(process, "VmRSS")
        })?);
    }
    let mut report = Report::default();
    let growth_kb = (resident_mib[resident_mib.len() - 1] - resident_mib[0]) * 1.024 * 1024.0;
    let added_count = (resident_mib.len() - 1) * batch_size;
    report.add_value(
        "kB for each tenant, on all servers",
        growth_kb / added_count as f64,
    );

    for (phase, first_index) in [("idle", 0), ("after the loss of a server", READ_COUNT)] {
        if first_index > 0 {
            servers[0].kill()?;
        }
        let cpu_seconds = sum_over_servers(&servers[1..], read_cpu_seconds)?;
        let ((), usage) = (environment.measure_store_usage(sleep(MEASUREMENT_DURATION))).await?;
        let cpu_seconds = sum_over_servers(&servers[1..], read_cpu_seconds)? - cpu_seconds;
        report.add_value(
            &format!("{phase}: CPU seconds of three servers in 15 s"),
            cpu_seconds,
        );
        report.add_value(
            &format!("{phase}: store requests in 15 s"),
            usage.request_count,
        );
        let indexes = (first_index..first_index + READ_COUNT).map(|index| index % batch_size);
        let durations = run_with_limit(4, indexes, |index| time_read(&clients[1], index)).await?;
        let [median, max] = compute_quantiles(&durations, [0.5, 1.0]);
        report.add_value(&format!("{phase}: first read ms, median"), median);
        report.add_value(&format!("{phase}: first read ms, maximum"), max);
        sleep(arguments.pause).await;
    }
    Ok(report)
}
