//! Overloads the store for a while under traffic, and measures whether the cluster recovers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use pagefill_testkit::{Server, Store};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::environment::{Environment, Options};
use crate::report::{Report, StoreUsage, Summary};
use crate::traffic::{Sample, run_schedule};
use crate::workload::{TrafficOptions, plan_misses};

const WARM_UP: Duration = Duration::from_secs(5);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(120);
const REPORT_INTERVAL_S: u64 = 5;
/// The cluster has recovered after the last second whose requests have a higher p99.
const RECOVERED_P99_MS: f64 = 1000.0;
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// What the report counts in the logs of the servers that are not killed.
const LOG_MESSAGES: [(&str, &str); 2] = [
    ("tenants that left a live server", "no longer the owner"),
    (
        "servers that gave up their tenants",
        "giving up its tenants",
    ),
];

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Servers that are not killed
    #[arg(long, default_value_t = 24)]
    servers: usize,
    #[arg(long, default_value_t = 6)]
    racks: usize,
    #[arg(long, default_value_t = 600)]
    tenants: usize,
    /// Servers of a further rack. They are killed when the overload begins, and restarted on empty disks until they are healthy
    #[arg(long, default_value_t = 0)]
    restarted_servers: usize,
    /// The stand-in's faults during the overload, as the body of `PUT /_faults`
    #[arg(long, default_value = "[]", value_parser = |text: &str| text.parse::<serde_json::Value>())]
    faults: serde_json::Value,
    /// The stand-in's limit on open files, from the warm-up to the end
    #[arg(long)]
    descriptor_limit: Option<u64>,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    overload_duration: Duration,
    /// Duration of the traffic after the overload
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    recovery_duration: Duration,
    /// Cold rowid reads per second
    #[arg(long, default_value_t = 200.0)]
    miss_rate: f64,
    #[command(flatten)]
    traffic: TrafficOptions,
}

fn format_interval(second: u64) -> String {
    format!("from second {:03}", second - second % REPORT_INTERVAL_S)
}

fn count_log_messages(servers: &[Server], message: &str) -> Result<usize> {
    let count = |server: &Server| {
        let log = std::fs::read_to_string(&server.log_path)?;
        Ok(log.matches(message).count())
    };
    servers.iter().map(count).sum()
}

/// Records the stand-in's load in each second from `start` to `end`.
async fn sample_store(store: &Store, start: Instant, end: Instant) -> Result<Report> {
    let mut report = Report::default();
    let mut previous = store.client.get_stats().await?;
    for second in 0..(end - start).as_secs() {
        sleep_until(start + Duration::from_secs(second + 1)).await;
        let current = store.client.get_stats().await?;
        let usage = StoreUsage::between(&previous, &current);
        let queues = current.total_links.iter().map(|link| link.queue_seconds);
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", store.process.id()))?;
        for (name, value) in [
            ("requests/s", usage.request_count),
            ("MB/s", usage.megabytes),
            ("descriptors", descriptors.count() as f64),
            ("longest queue in ms", 1e3 * queues.fold(0.0, f64::max)),
        ] {
            report.add_value(&format!("store {name}, {}", format_interval(second)), value);
        }
        previous = current;
    }
    Ok(report)
}

/// Restarts `server` as a supervisor would, until it is healthy or `deadline` has passed.
async fn restart_server(server: &mut Server, deadline: Instant) -> Result<Report> {
    let (mut report, killed_at) = (Report::default(), Instant::now());
    server.wipe().await?;
    let restart = async {
        sleep(RESTART_DELAY).await;
        while server.start().await.is_err() {
            report.add_count("failed starts", 1);
            sleep(RESTART_DELAY).await;
        }
    };
    match timeout_at(deadline, restart).await {
        Ok(()) => report.add_value("seconds to restart", killed_at.elapsed().as_secs_f64()),
        Err(_) => report.add_count("servers that never restarted", 1),
    }
    Ok(report)
}

/// Seconds count from the start of the warm-up.
pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    ensure!(
        ![arguments.servers, arguments.racks, arguments.tenants].contains(&0),
        "--servers, --racks and --tenants must be positive"
    );
    let environment = Environment::start(options, &["20MB"]).await?;
    let store = &environment.store;
    let mut deployment = environment
        .create_deployment(&environment.templates, arguments.tenants)
        .await?;
    let servers = (deployment.add_servers(arguments.servers, 1..arguments.racks + 1)).await?;
    if arguments.restarted_servers > 0 {
        (deployment.add_servers(arguments.restarted_servers, 0..1)).await?;
    }
    let tenants = deployment.tenants.clone();
    servers.open_tenants(&tenants, true).await?;
    servers.wait_for_standbys(&tenants, STANDBY_TIMEOUT).await?;
    // Its idle connections would count against the limit.
    drop(environment.catalog);
    let statuses = servers.get_statuses(&tenants).await?;
    if let Some(limit) = arguments.descriptor_limit {
        let (current, maximum) = (Some(limit), Some(limit));
        let process_id = Pid::from_raw(store.process.id() as i32);
        ensure!(process_id.is_some(), "the stand-in has no process id");
        prlimit(process_id, Resource::Nofile, Rlimit { current, maximum })?;
    }

    let (live_servers, restarted_servers) =
        deployment.cluster.servers.split_at_mut(arguments.servers);
    let count_messages = || LOG_MESSAGES.map(|(_, text)| count_log_messages(live_servers, text));
    let (initial_counts, start) = (count_messages(), Instant::now());
    let overload_end = start + WARM_UP + arguments.overload_duration;
    let end = overload_end + arguments.recovery_duration;
    let mut schedule = arguments.traffic.plan_background(&tenants, start, end);
    let tenant_statuses = tenants.iter().zip(&statuses);
    schedule.extend(plan_misses(
        tenant_statuses,
        start..end,
        arguments.miss_rate,
    ));
    let traffic = tokio::spawn(run_schedule(schedule, servers.clients.clone()));
    let inject_faults = async {
        sleep_until(start + WARM_UP).await;
        store.client.set_faults(&arguments.faults).await?;
        sleep_until(overload_end).await;
        store.client.set_faults(&serde_json::json!([])).await
    };
    let restarts = restarted_servers.iter_mut().map(async |server| {
        sleep_until(start + WARM_UP).await;
        restart_server(server, end).await
    });
    let (report, injection, restart_reports) = tokio::join!(
        sample_store(store, start, end),
        inject_faults,
        join_all(restarts)
    );
    let mut report = injection.and(report)?;
    for restart_report in restart_reports {
        report.merge(restart_report?);
    }

    let mut samples_by_second = BTreeMap::<u64, Vec<Sample>>::new();
    for (request, sample) in traffic.await? {
        let second = (request.send_time - start).as_secs();
        samples_by_second.entry(second).or_default().push(sample);
    }
    let mut recovered_at = overload_end;
    for (second, samples) in samples_by_second {
        if Summary::from_samples(&samples).p99_ms > RECOVERED_P99_MS {
            recovered_at = recovered_at.max(start + Duration::from_secs(second + 1));
        }
        report.add_samples(&format!("requests, {}", format_interval(second)), samples);
    }
    let recovery_s = (recovered_at - overload_end).as_secs_f64();
    report.add_value("seconds from the overload's end to recovery", recovery_s);
    let counts = initial_counts.into_iter().zip(count_messages());
    for ((name, _), (initial_count, final_count)) in LOG_MESSAGES.iter().zip(counts) {
        report.add_count(name, final_count? - initial_count?);
    }
    Ok(report)
}
