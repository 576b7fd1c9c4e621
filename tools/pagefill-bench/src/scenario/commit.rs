//! The steady state of complete tenants: commits, transactions, reads beside writes, and the bill.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefill_testkit::{HranaClient, Statement, StoreClient};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::environment::{Environment, Options};
use crate::operations::Servers;
use crate::rack_loss::{ConnectionPool, Execute};
use crate::report::{Report, StoreUsage};
use crate::tenant::{RequestKind, Tenant};
use crate::traffic::{Outcome, PlannedRequest, Sample, run_cold_requests};

/// Requests per second of the reader and of the writer in the phase that runs both.
const CONCURRENT_RATE: f64 = 100.0;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const CREATE_EVENTS: &str =
    "CREATE TABLE order_events (id INTEGER PRIMARY KEY AUTOINCREMENT, ordinal INTEGER NOT NULL)";
const INSERT_EVENT: &str = "INSERT INTO order_events (ordinal) VALUES (?) RETURNING id";

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Tenants that each write once a second in the last phase, which counts store requests
    #[arg(long, default_value_t = 30)]
    tenants: usize,
    #[command(flatten)]
    phases: PhaseOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Phase {
    Reads,
    OpenLoop,
    Interactive,
    ClosedLoop,
    /// An ORM's transactions and then the closed loop, through `pagefill-client`.
    ClientCore,
    Bill,
}

#[derive(Clone, Debug, clap::Args)]
struct PhaseOptions {
    /// Phases to leave out
    #[arg(long, value_delimiter = ',')]
    skip_phases: Vec<Phase>,
    /// Commits per second of each open-loop phase
    #[arg(long, value_delimiter = ',', default_value = "10,100,2000")]
    rates: Vec<f64>,
    /// Clients of the closed-loop phase, each with one commit in flight
    #[arg(long, default_value_t = 256)]
    clients: usize,
    /// Clients that run interactive read-then-write transactions
    #[arg(long, default_value_t = 16)]
    interactive_clients: usize,
    /// Duration of each phase on one tenant
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Duration of the last phase; it must span several batches and compactions
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    bill_duration: Duration,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &["20MB"]).await?;
    let mut deployment = environment
        .create_deployment(&environment.templates, arguments.tenants.max(1))
        .await?;
    let servers = deployment.add_servers(3, 0..3).await?;
    let store = &environment.store.client;
    run_phases(&arguments.phases, &servers, &deployment.tenants, store).await
}

/// Runs `client_count` clients that each send their next request when the last one is answered.
async fn run_closed_loop(
    tenant: &Arc<Tenant>,
    kind: RequestKind,
    client_count: usize,
    duration: Duration,
    servers: &Arc<[HranaClient]>,
) -> Vec<Sample> {
    let deadline = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for _ in 0..client_count {
        let (tenant, servers) = (tenant.clone(), servers.clone());
        tasks.spawn(async move {
            let mut samples = Vec::new();
            while Instant::now() < deadline {
                let request = PlannedRequest::with_cold_key(Instant::now(), &tenant, kind);
                samples.push(request.send(&servers).await);
            }
            samples
        });
    }
    tasks.join_all().await.concat()
}

/// Updates an order in one statement or, after `begin`, as an ORM does: it reads the order, updates
/// it, inserts a row and commits, with a request for each.
async fn write_order(
    tenant: &Tenant,
    connection: &mut impl Execute,
    begin: Option<&str>,
    ordinal: u64,
) -> Result<Outcome> {
    let kind = begin.map_or(RequestKind::Write, |_| RequestKind::InteractiveWrite);
    let request = tenant.build_request(kind, ordinal);
    let mut execute = async |statement: Statement| {
        anyhow::Ok(connection.execute_statements(&[statement]).await?.remove(0))
    };
    if let Some(begin) = begin {
        execute(begin.into()).await?;
    }
    let mut results = Vec::new();
    for statement in &request.statements {
        results.push(execute(statement.clone()).await?);
    }
    if begin.is_some() {
        let event = execute(Statement::new(INSERT_EVENT, [(ordinal as i64).into()])).await?;
        ensure!(
            event.rows.len() == 1,
            "the INSERT returned {:?}",
            event.rows
        );
        execute("COMMIT".into()).await?;
    }
    let result = tenant.check_results(&request, &results);
    Ok(result.map_or_else(
        |error| Outcome::Wrong(format!("{error:#}")),
        |()| Outcome::Correct,
    ))
}

/// Like `run_closed_loop`, for `write_order`. No two clients write the same order.
async fn run_core_clients(
    tenant: &Arc<Tenant>,
    pool: &ConnectionPool,
    begin: Option<&'static str>,
    client_count: usize,
    duration: Duration,
) -> Vec<Sample> {
    let deadline = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for client_index in 0..client_count {
        let (tenant, mut connection) = (tenant.clone(), pool.take_connection());
        tasks.spawn(async move {
            let mut samples = Vec::new();
            while Instant::now() < deadline {
                let ordinal = (tenant.template.dataset).select_live_ordinal(fastrand::u64(..));
                if ordinal as usize % client_count == client_index {
                    let start = Instant::now();
                    let result = write_order(&tenant, &mut connection, begin, ordinal).await;
                    let outcome =
                        result.unwrap_or_else(|error| Outcome::Error(format!("{error:#}")));
                    samples.push(Sample::finish(start, outcome));
                }
            }
            samples
        });
    }
    tasks.join_all().await.concat()
}

/// Runs `commits`, and reports their latency, rate and store requests under `name`.
async fn measure_commits(
    name: &str,
    store: &StoreClient,
    commits: impl Future<Output = Vec<Sample>>,
) -> Result<Report> {
    let before = store.get_stats().await?;
    let start = Instant::now();
    let samples = commits.await;
    let seconds = start.elapsed().as_secs_f64();
    let after = store.get_stats().await?;
    let is_correct = |sample: &&Sample| sample.outcome == Outcome::Correct;
    let commit_count = samples.iter().filter(is_correct).count();
    let mut report = Report::default();
    report.add_value(&format!("{name}: commits/s"), commit_count as f64 / seconds);
    report.add_store_usage(name, StoreUsage::between(&before, &after), commit_count);
    for (method, count) in [
        ("PUTs", after.put_count - before.put_count),
        ("GETs", after.get_count - before.get_count),
        ("LISTs", after.list_count - before.list_count),
    ] {
        let name = format!("{name}: {method} per commit");
        report.add_value(&name, count as f64 / commit_count as f64);
    }
    report.add_samples(name, samples);
    Ok(report)
}

/// Opens and fills `tenants`, runs all phases but the last on the first one, and the last on all.
async fn run_phases(
    options: &PhaseOptions,
    servers: &Servers,
    tenants: &[Arc<Tenant>],
    store: &StoreClient,
) -> Result<Report> {
    servers.open_tenants(tenants, false).await?;
    for tenant in tenants {
        servers.wait_until_complete(tenant).await?;
    }
    servers
        .wait_for_standbys(tenants, Duration::from_secs(10))
        .await?;
    let (clients, duration) = (&servers.clients, options.duration);
    let run_open_loop = |tenants, kind, rate: f64, duration: Duration| {
        let count = (rate * duration.as_secs_f64()) as usize;
        run_cold_requests(tenants, kind, rate, count, clients)
    };
    let first_tenant = &tenants[..1];
    let mut report = Report::default();

    let run_reads = || {
        run_open_loop(
            first_tenant,
            RequestKind::CustomerRead,
            CONCURRENT_RATE,
            duration,
        )
    };
    let is_enabled = |phase| !options.skip_phases.contains(&phase);
    if is_enabled(Phase::Reads) {
        report.add_samples("read, idle", run_reads().await);
        let writes = run_open_loop(first_tenant, RequestKind::Write, CONCURRENT_RATE, duration);
        let (reads, writes) = tokio::join!(run_reads(), writes);
        report.add_samples("read, while another table is written", reads);
        report.add_samples("commit, while another table is read", writes);
    }
    for &rate in options.rates.iter().filter(|_| is_enabled(Phase::OpenLoop)) {
        let commits = run_open_loop(first_tenant, RequestKind::Write, rate, duration);
        report.merge(measure_commits(&format!("commit, {rate:>5}/s"), store, commits).await?);
    }
    for (phase, name, kind, client_count) in [
        (
            Phase::Interactive,
            "interactive transaction",
            RequestKind::InteractiveWrite,
            options.interactive_clients,
        ),
        (
            Phase::ClosedLoop,
            "commit",
            RequestKind::Write,
            options.clients,
        ),
    ] {
        if is_enabled(phase) {
            let commits = run_closed_loop(&tenants[0], kind, client_count, duration, clients);
            let name = format!("{name}, {client_count} clients");
            report.merge(measure_commits(&name, store, commits).await?);
        }
    }
    if is_enabled(Phase::ClientCore) {
        let urls = Vec::from_iter(clients.iter().map(|client| client.server_url.clone()));
        let pool = ConnectionPool::new(&urls, &tenants[0].name, "unused", REQUEST_TIMEOUT)?;
        (pool
            .take_connection()
            .execute_statements(&[CREATE_EVENTS.into()]))
        .await?;
        for (begin, client_count) in [
            (Some("BEGIN"), options.interactive_clients),
            (Some("BEGIN IMMEDIATE"), options.interactive_clients),
            (None, options.clients),
        ] {
            let commits = run_core_clients(&tenants[0], &pool, begin, client_count, duration);
            let name = format!(
                "client core, {}, {client_count} clients",
                begin.unwrap_or("commit")
            );
            report.merge(measure_commits(&name, store, commits).await?);
        }
    }
    if is_enabled(Phase::Bill) {
        // The first tenant may still be compacting, which the count must not include for long.
        tokio::time::sleep(duration).await;
        let rate = tenants.len() as f64;
        let commits = run_open_loop(tenants, RequestKind::Write, rate, options.bill_duration);
        report.merge(measure_commits("commit, each tenant once a second", store, commits).await?);
    }
    report.add_samples(
        "read-back of written rows",
        servers.verify_writes(tenants).await?,
    );
    Ok(report)
}
