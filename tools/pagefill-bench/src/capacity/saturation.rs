//! Goodput and refusals beyond capacity, and the neighbours of a tenant with many busy clients.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use pagefill_testkit::{HranaClient, Statement, Value, build_http_client};
use tokio::runtime::Builder;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;

use super::{
    ClusterOptions, HranaConnection, PinnedCluster, REQUEST_TIMEOUT, SERVER_COUNT, count_correct,
    send_request,
};
use crate::environment::Options;
use crate::report::Report;
use crate::tenant::RequestKind;
use crate::traffic::{Outcome, Sample, generate_arrivals, sleep_until_precisely};

/// A statement that counts this far takes several milliseconds, so one client can offer ten times the capacity.
const ITERATION_COUNT: i64 = 50_000;
const CAPACITY_CLIENTS_PER_SERVER: usize = 3;
const WARM_UP_REQUEST_COUNT: usize = 5;
const NOISY_CLIENT_COUNT: usize = 64;
const NEIGHBOUR_READ_RATE: f64 = 200.0;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Offered loads, as multiples of the capacity
    #[arg(long, value_delimiter = ',', default_value = "0.5,1,2,5,10")]
    multiples: Vec<f64>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Returns the sample, and whether the server refused the request with `OVERLOADED`.
async fn send_busy_request(connection: &HranaConnection, start: Instant) -> (Sample, bool) {
    let sql = "WITH RECURSIVE numbers(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers WHERE n < ?) \
               SELECT sum(n) FROM numbers";
    let limit = ITERATION_COUNT + fastrand::i64(0..100);
    let result = connection
        .client
        .execute(&connection.tenant, Statement::new(sql, [limit.into()]))
        .await;
    let is_refused = (result.as_ref().err())
        .is_some_and(|error| error.get_code().as_deref() == Some("OVERLOADED"));
    let outcome = match result {
        Ok(result) if result.rows == [[Value::Integer(limit * (limit + 1) / 2)]] => {
            Outcome::Correct
        }
        Ok(result) => Outcome::Wrong(format!("the sum up to {limit} is {:?}", result.rows)),
        Err(error) => Outcome::Error(error.to_string()),
    };
    (Sample::finish(start, outcome), is_refused)
}

/// Has each client call `send` in a closed loop. A refused client sends again at once.
async fn run_closed_loop<F: Future<Output = (Sample, bool)> + Send>(
    client_count: usize,
    duration: Duration,
    send: impl Fn() -> F + Clone + Send + 'static,
) -> Vec<(Sample, bool)> {
    let deadline = Instant::now() + duration;
    let mut tasks = JoinSet::new();
    for _ in 0..client_count {
        let send = send.clone();
        tasks.spawn(async move {
            let mut results = Vec::new();
            while Instant::now() < deadline {
                let request = send();
                results.push(request.await);
            }
            results
        });
    }
    tasks.join_all().await.into_iter().flatten().collect()
}

/// Adds the rows of the refused and of the other requests. Returns the number of correct answers.
fn add_results(report: &mut Report, name: &str, results: Vec<(Sample, bool)>) -> f64 {
    let mut accepted = Vec::new();
    for (mut sample, is_refused) in results {
        if is_refused {
            // The row shows the time to a refusal, which an error would make infinite.
            sample.outcome = Outcome::Correct;
            report.add_samples(&format!("{name}, refused"), [sample]);
        } else {
            accepted.push(sample);
        }
    }
    let correct_count = count_correct(&accepted);
    report.add_samples(&format!("{name}, not refused"), accepted);
    correct_count
}

/// Runs `send` for each arrival of a Poisson process.
async fn run_open_loop<F: Future<Output: Send> + Send + 'static>(
    rate: f64,
    duration: Duration,
    send: impl Fn(Instant) -> F,
) -> Vec<F::Output> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for time in generate_arrivals(start, rate).take_while(|&time| time < start + duration) {
        sleep_until_precisely(time).await;
        tasks.spawn(send(time));
    }
    tasks.join_all().await
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let cluster = PinnedCluster::start_cluster(options, &arguments.cluster).await?;
    let duration = arguments.cluster.duration;
    let mut report = measure_neighbours(&cluster, duration).await;

    let connect = |rank| cluster.connect_hrana(rank, fastrand::usize(..SERVER_COUNT));
    let connections: Vec<_> = (0..cluster.tenants.len()).map(connect).collect();
    // A tenant's first requests open its connections, and teach its server what they cost.
    let warm_up = connections.iter().map(async |connection| {
        for _ in 0..WARM_UP_REQUEST_COUNT {
            send_busy_request(connection, Instant::now()).await;
        }
    });
    stream::iter(warm_up)
        .buffer_unordered(CAPACITY_CLIENTS_PER_SERVER)
        .count()
        .await;
    let start = Instant::now();
    // Each owner has its own clients, as common ones would collect at the slowest and leave the others idle.
    let loops = (0..SERVER_COUNT).map(|index| {
        let owned =
            (connections.iter().zip(&cluster.owner_indexes)).filter(|entry| *entry.1 == index);
        let owned: Arc<[_]> = owned.map(|entry| entry.0.clone()).collect();
        run_closed_loop(CAPACITY_CLIENTS_PER_SERVER, duration, move || {
            let connection = owned[fastrand::usize(..owned.len())].clone();
            async move { send_busy_request(&connection, Instant::now()).await }
        })
    });
    let results = join_all(loops).await.into_iter().flatten().collect();
    let capacity = add_results(&mut report, "closed loop", results) / start.elapsed().as_secs_f64();
    report.add_value("capacity, requests/s", capacity);
    let mut goodputs = Vec::new();
    for multiple in &arguments.multiples {
        let (name, start) = (format!("{multiple:>4}x capacity"), Instant::now());
        let results = run_open_loop(multiple * capacity, duration, |time| {
            let connection = connections[fastrand::usize(..connections.len())].clone();
            async move { send_busy_request(&connection, time).await }
        });
        let goodput =
            add_results(&mut report, &name, results.await) / start.elapsed().as_secs_f64();
        goodputs.push((name, goodput));
    }
    let peak = (goodputs.iter().map(|(_, goodput)| *goodput)).fold(capacity, f64::max);
    for (name, goodput) in goodputs {
        report.add_value(
            &format!("{name}: goodput, % of the peak"),
            100.0 * goodput / peak,
        );
    }
    Ok(report)
}

/// Keeps `clients` from delaying the measured requests inside this process.
async fn run_on_own_runtime<T: Send + 'static>(
    clients: impl Future<Output = T> + Send + 'static,
) -> T {
    let run = || {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build();
        runtime.expect("cannot start a runtime").block_on(clients)
    };
    spawn_blocking(run).await.expect("the clients do not panic")
}

/// Times point reads of the tenants that share the first one's owner, without and with its busy clients.
async fn measure_neighbours(cluster: &PinnedCluster, duration: Duration) -> Report {
    let is_neighbour = |&rank: &usize| cluster.owner_indexes[rank] == cluster.owner_indexes[0];
    let ranks: Vec<_> = (1..cluster.tenants.len()).filter(is_neighbour).collect();
    let run_reads = || {
        run_open_loop(NEIGHBOUR_READ_RATE, duration, |time| {
            let rank = ranks[fastrand::usize(..ranks.len())];
            let (tenant, mut connection) = (
                cluster.tenants[rank].clone(),
                cluster.connect_hrana(rank, 0),
            );
            async move { send_request(&tenant, &mut connection, RequestKind::RowidRead, time).await }
        })
    };
    let mut report = Report::default();
    report.add_samples("neighbours, idle", run_reads().await);
    let busy_loads = [
        ("point reads", Some(RequestKind::RowidRead)),
        ("long statements", None),
        ("writes", Some(RequestKind::Write)),
    ];
    for (name, kind) in busy_loads {
        let (tenant, mut connection) = (cluster.tenants[0].clone(), cluster.connect_hrana(0, 0));
        let client = HranaClient::with_http_client(
            build_http_client(REQUEST_TIMEOUT),
            &cluster.format_server_url(0, 0),
        );
        connection.client = client.with_tokens(cluster.tokens.tenants.clone());
        let busy_clients = run_closed_loop(NOISY_CLIENT_COUNT, duration, move || {
            let (tenant, mut connection) = (tenant.clone(), connection.clone());
            async move {
                let Some(kind) = kind else {
                    return send_busy_request(&connection, Instant::now()).await;
                };
                (
                    send_request(&tenant, &mut connection, kind, Instant::now()).await,
                    false,
                )
            }
        });
        let (reads, busy_results) = tokio::join!(run_reads(), run_on_own_runtime(busy_clients));
        report.add_samples(&format!("neighbours, beside {name}"), reads);
        add_results(
            &mut report,
            &format!("64 clients with {name}"),
            busy_results,
        );
    }
    report
}
