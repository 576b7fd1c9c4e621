//! Compares the latency of page misses on idle links and on links that the fill saturates.

use anyhow::Result;
use tokio::time::{Duration, Instant, sleep};

use crate::environment::{Environment, Options};
use crate::report::{Report, Summary};
use crate::tenant::RequestKind;
use crate::traffic::run_cold_requests;

/// Lets the fill reach its steady rate, or lets its last reads finish.
const SETTLING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// With more servers than the store's egress can feed, the shared link is the bottleneck
    #[arg(long, default_value = "1")]
    servers: std::num::NonZeroUsize,
    /// Tenants for each server that fill; as many again stay paused and take the reads
    #[arg(long, default_value = "8")]
    tenants_per_server: std::num::NonZeroUsize,
    /// Reads in each of the two phases
    #[arg(long, default_value_t = 1000)]
    samples: usize,
    /// Reads per second for each server
    #[arg(long, default_value_t = 40.0)]
    rate: f64,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &["1GB"]).await?;
    let server_count = arguments.servers.get();
    let group_size = server_count * arguments.tenants_per_server.get();
    let mut deployment = environment
        .create_deployment(&environment.templates, 2 * group_size)
        .await?;
    let servers = deployment.add_servers(server_count, 0..1).await?;
    let (probed_tenants, filling_tenants) = deployment.tenants.split_at(group_size);
    servers.open_tenants(&deployment.tenants, true).await?;
    let mut report = Report::default();
    let measure_phase = async |name: &str, report: &mut Report| {
        sleep(SETTLING_TIME).await;
        let start = Instant::now();
        let reads = run_cold_requests(
            probed_tenants,
            RequestKind::RowidRead,
            arguments.rate * server_count as f64,
            arguments.samples,
            &servers.clients,
        );
        let (samples, usage) = environment.measure_store_usage(reads).await?;
        let capacity = options.get_link_capacity(server_count) * start.elapsed().as_secs_f64();
        let p99_ms = Summary::from_samples(&samples).p99_ms;
        report.add_samples(name, samples);
        report.add_value(
            &format!("{name}: link use %"),
            100.0 * usage.megabytes / capacity,
        );
        report.add_store_usage(name, usage, arguments.samples);
        anyhow::Ok(p99_ms)
    };
    // Cold reads leave page indexes and interior pages behind. The first phase loads those, so
    // that the two phases that are compared start from a similar state.
    measure_phase("1 warm-up", &mut report).await?;
    let idle_p99_ms = measure_phase("2 idle", &mut report).await?;
    servers.run_action(filling_tenants, "fill/resume").await?;
    let loaded_p99_ms = measure_phase("3 under fill", &mut report).await?;
    report.add_value("p99 under fill / p99 idle", loaded_p99_ms / idle_p99_ms);
    Ok(report)
}
