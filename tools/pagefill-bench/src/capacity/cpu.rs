//! Server CPU for each point read and commit, beside PostgreSQL on the same cores.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::postgres::Postgres;
use super::{
    ClusterOptions, PinnedCluster, REQUEST_TIMEOUT, SERVER_COUNT, count_correct, send_request,
};
use crate::environment::Options;
use crate::rack_loss::{ConnectionPool, Execute, ServerGroup};
use crate::report::{Report, StoreUsage};
use crate::tenant::{RequestKind, Tenant};
use crate::traffic::Sample;

const READ_CLIENT_COUNT: usize = 16;
/// More connections would only slow PostgreSQL, which has a process for each.
const POSTGRES_WRITE_CLIENT_COUNT: usize = 64;
const WARM_UP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Also measure the PostgreSQL in this directory, such as /usr/lib/postgresql/15/bin
    #[arg(long, value_name = "DIRECTORY")]
    postgres: Option<PathBuf>,
    /// Measure only pagefill's commits, not its reads
    #[arg(long)]
    skip_reads: bool,
    /// Connect to all tenants through one client, as one application process does
    #[arg(long)]
    share_client: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Has each client send its next request when the last one is answered.
async fn run_closed_loop<C: Execute + Send + 'static>(
    clients: &mut Vec<(Arc<Tenant>, C)>,
    kind: RequestKind,
    duration: Duration,
) -> Vec<Sample> {
    let deadline = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for (tenant, mut connection) in clients.drain(..) {
        tasks.spawn(async move {
            let mut samples = Vec::new();
            while Instant::now() < deadline {
                samples.push(send_request(&tenant, &mut connection, kind, Instant::now()).await);
            }
            ((tenant, connection), samples)
        });
    }
    let samples: Vec<_>;
    (*clients, samples) = tasks.join_all().await.into_iter().unzip();
    samples.concat()
}

/// Reports the CPU time of all servers for each correct answer.
async fn measure_phase<C: Execute + Send + 'static>(
    name: &str,
    mut clients: Vec<(Arc<Tenant>, C)>,
    kind: RequestKind,
    duration: Duration,
    sum_cpu_seconds: impl Fn() -> f64,
) -> Report {
    let mut report = Report::default();
    report.add_samples(
        "warm-up",
        run_closed_loop(&mut clients, kind, WARM_UP).await,
    );
    tracing::info!("measuring the {name} phase");
    let (start, initial_seconds) = (Instant::now(), sum_cpu_seconds());
    let samples = run_closed_loop(&mut clients, kind, duration).await;
    let (count, cpu_seconds) = (count_correct(&samples), sum_cpu_seconds() - initial_seconds);
    report.add_value(
        &format!("{name}: per second"),
        count / start.elapsed().as_secs_f64(),
    );
    match kind.is_write() {
        true => report.add_value(
            &format!("{name}: per second for each core"),
            count / cpu_seconds,
        ),
        false => report.add_value(&format!("{name}: CPU µs"), 1e6 * cpu_seconds / count),
    }
    report.add_samples(name, samples);
    report
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let cluster = PinnedCluster::start_cluster(options, &arguments.cluster).await?;
    let duration = arguments.cluster.duration;
    let mut report = measure_pagefill(&cluster, arguments).await?;
    let Some(binary_directory) = &arguments.postgres else {
        return Ok(report);
    };
    let template = cluster.tenants[0].template;
    let cores: Vec<_> = cluster
        .racks
        .iter()
        .map(|rack| rack.cores.clone())
        .collect();
    drop(cluster);

    let mut postgres =
        Postgres::start_primary(binary_directory, &options.work_directory, &cores[0]).await?;
    postgres.load_orders(&template.dataset).await?;
    let tenant = Arc::new(Tenant::new("postgres".to_owned(), 0, template));
    for (name, kind, client_count) in [
        (
            "read, PostgreSQL",
            RequestKind::RowidRead,
            READ_CLIENT_COUNT,
        ),
        (
            "commit, PostgreSQL",
            RequestKind::Write,
            POSTGRES_WRITE_CLIENT_COUNT,
        ),
    ] {
        if kind.is_write() {
            postgres.start_standbys(&cores[1..]).await?;
        }
        let connections = try_join_all((0..client_count).map(|_| postgres.connect())).await?;
        let clients = connections
            .into_iter()
            .map(|connection| (tenant.clone(), connection));
        report.merge(
            measure_phase(name, clients.collect(), kind, duration, || {
                postgres.sum_cpu_seconds()
            })
            .await,
        );
    }
    Ok(report)
}

async fn measure_pagefill(cluster: &PinnedCluster, arguments: &Arguments) -> Result<Report> {
    let (duration, shared_client) = (arguments.cluster.duration, pagefill_client::Client::new());
    let mut report = Report::default();
    let sum_cpu_seconds = || cluster.racks.iter().map(ServerGroup::sum_cpu_seconds).sum();
    let connect_core = |rank: usize, offset| {
        let (tenant, url) = (
            &cluster.tenants[rank],
            cluster.format_server_url(rank, offset),
        );
        let pool = ConnectionPool::new(
            &[url],
            &tenant.name,
            &cluster.tokens.tenants[&tenant.name],
            REQUEST_TIMEOUT,
        )?;
        let pool = match arguments.share_client {
            true => pool.with_client(&shared_client),
            false => pool,
        };
        anyhow::Ok((tenant.clone(), pool.take_connection()))
    };
    let kind = RequestKind::RowidRead;
    let routes = [("local", 0), ("forwarded", 1)];
    for (route, offset) in routes.into_iter().filter(|_| !arguments.skip_reads) {
        let clients = (0..READ_CLIENT_COUNT)
            .map(|_| connect_core(0, offset))
            .collect::<Result<_>>()?;
        report.merge(
            measure_phase(
                &format!("read, client core, {route}"),
                clients,
                kind,
                duration,
                sum_cpu_seconds,
            )
            .await,
        );
        let clients =
            vec![(cluster.tenants[0].clone(), cluster.connect_hrana(0, offset)); READ_CLIENT_COUNT];
        report.merge(
            measure_phase(
                &format!("read, Hrana, {route}"),
                clients,
                kind,
                duration,
                sum_cpu_seconds,
            )
            .await,
        );
    }
    // One client for each tenant, so that no two transactions share a commit.
    let ranks = 0..cluster.tenants.len();
    let clients = ranks
        .map(|rank| connect_core(rank, fastrand::usize(..SERVER_COUNT)))
        .collect::<Result<_>>()?;
    let commits = measure_phase(
        "commit",
        clients,
        RequestKind::Write,
        duration,
        sum_cpu_seconds,
    );
    let (commit_report, StoreUsage { put_count, .. }) =
        cluster.environment.measure_store_usage(commits).await?;
    let commit_count: f64 = commit_report
        .samples
        .values()
        .map(|samples| count_correct(samples))
        .sum();
    report.add_value("commit: PUTs", put_count / commit_count);
    report.merge(commit_report);
    report.add_samples(
        "read-back of written rows",
        cluster.servers.verify_writes(&cluster.tenants).await?,
    );
    Ok(report)
}
