//! The S3 request bill: every store request of a steady state by kind, priced for a fleet.
//!
//! Requests for a tenant's objects are scaled by commits, and all others by servers. That
//! overstates the listings of the members, which a larger cluster repeats less often.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep_until};

use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::tenant::RequestKind;
use crate::traffic::{PlannedRequest, generate_arrivals, run_schedule};

const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Tenants, on three servers
    #[arg(long, default_value_t = 200)]
    tenants: usize,
    /// Writes per second of each tenant, as a Poisson process
    #[arg(long, default_value_t = 1.0)]
    write_rate: f64,
    /// Time before the count. Tenants start evenly over it, so their compactions are out of phase
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Duration of the count. Collection runs about once an hour
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Servers of the priced fleet
    #[arg(long, default_value_t = 600)]
    fleet_servers: u32,
    /// Tenants of the priced fleet
    #[arg(long, default_value_t = 40_000)]
    fleet_tenants: u32,
}

/// Returns S3 Standard's price of one request in dollars.
fn get_request_price(method: &str) -> f64 {
    match method {
        "PUT" | "LIST" => 5e-6,
        "DELETE" => 0.0,
        _ => 4e-7,
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ObjectKind<'a> {
    /// The first key segment after the tenant's name.
    Tenant(&'a str),
    /// The first key segment.
    Server(&'a str),
}

/// A tenant's keys are `HASH/TENANT/KIND...`, with a hash of two hexadecimal digits.
fn classify_key(key: &str) -> ObjectKind<'_> {
    match key.split('/').collect::<Vec<_>>()[..] {
        [hash, _, kind, ..] if hash.len() == 2 => ObjectKind::Tenant(kind),
        [kind, ..] if kind.starts_with("leases-") => ObjectKind::Server("leases"),
        [kind, ..] if kind.len() > 2 => ObjectKind::Server(kind),
        _ => ObjectKind::Server("other"),
    }
}

/// Prices `access_log`, in which `server_count` servers made `commit_count` commits.
fn price_requests(
    arguments: &Arguments,
    access_log: &str,
    server_count: usize,
    commit_count: usize,
) -> Report {
    let mut counts = BTreeMap::<_, u64>::new();
    for (method, key) in access_log.lines().filter_map(|line| line.split_once(' ')) {
        *counts.entry((classify_key(key), method)).or_default() += 1;
    }
    let server_seconds = server_count as f64 * arguments.duration.as_secs_f64();
    let (mut report, mut total_dollars) = (Report::default(), 0.0);
    for ((kind, method), count) in counts {
        let (name, unit, rate, fleet_rate) = match kind {
            ObjectKind::Tenant(name) => {
                let rate = count as f64 / commit_count as f64;
                let commit_rate = f64::from(arguments.fleet_tenants) * arguments.write_rate;
                (name, "1,000 commits", rate, rate * commit_rate)
            }
            ObjectKind::Server(name) => {
                let rate = count as f64 / server_seconds;
                let fleet_rate = rate * f64::from(arguments.fleet_servers);
                (name, "1,000 s of a server", rate, fleet_rate)
            }
        };
        let dollars = fleet_rate * SECONDS_PER_MONTH * get_request_price(method);
        report.add_value(&format!("in {unit}: {method} {name}"), 1000.0 * rate);
        report.add_value(&format!("$ a month: {method} {name}"), dollars);
        total_dollars += dollars;
    }
    report.add_value("$ a month, all requests", total_dollars);
    report
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let log_file = tempfile::NamedTempFile::new_in(&options.work_directory)?;
    let (mut options, log_path) = (options.clone(), log_file.path());
    (options.store_arguments).push(format!("--access-log={}", log_path.display()));
    let environment = Environment::start(&options, &["20MB"]).await?;
    let mut deployment = environment
        .create_deployment(&environment.templates, arguments.tenants)
        .await?;
    let servers = deployment.add_servers(3, 0..3).await?;
    let tenants = &deployment.tenants;
    servers.open_tenants(tenants, false).await?;
    for tenant in tenants {
        servers.wait_until_complete(tenant).await?;
    }
    (servers.wait_for_standbys(tenants, Duration::from_secs(60))).await?;

    let warm_up_start = Instant::now();
    let start = warm_up_start + arguments.warm_up;
    let end = start + arguments.duration;
    let mut schedule = Vec::new();
    for (index, tenant) in tenants.iter().enumerate() {
        let delay = (arguments.warm_up).mul_f64(index as f64 / tenants.len() as f64);
        let times = generate_arrivals(warm_up_start + delay, arguments.write_rate);
        let plan_write = |time| PlannedRequest::with_cold_key(time, tenant, RequestKind::Write);
        schedule.extend(times.take_while(|time| *time < end).map(plan_write));
    }
    let measure_log_length = async |time| {
        sleep_until(time).await;
        std::fs::metadata(log_path).map(|metadata| metadata.len() as usize)
    };
    let (results, start_offset, end_offset) = tokio::join!(
        run_schedule(schedule, servers.clients.clone()),
        measure_log_length(start),
        measure_log_length(end),
    );
    let access_log = std::fs::read(log_path)
        .with_context(|| format!("cannot read the access log {}", log_path.display()))?;
    let access_log = String::from_utf8_lossy(&access_log[start_offset?..end_offset?]);
    let samples: Vec<_> = (results.into_iter())
        .filter_map(|(request, sample)| (request.send_time >= start).then_some(sample))
        .collect();
    ensure!(
        !samples.is_empty(),
        "no write was due in --duration {:?} with --tenants {} and --write-rate {}",
        arguments.duration,
        arguments.tenants,
        arguments.write_rate
    );
    let mut report = price_requests(arguments, &access_log, servers.clients.len(), samples.len());
    report.add_samples("commit", samples);
    report.add_samples(
        "read-back of written rows",
        servers.verify_writes(tenants).await?,
    );
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenant_requests_scale_by_commits_and_the_others_by_servers() {
        let arguments = Arguments {
            tenants: 2,
            write_rate: 0.5,
            warm_up: Duration::ZERO,
            duration: Duration::from_secs(10),
            fleet_servers: 100,
            fleet_tenants: 1000,
        };
        let access_log = "PUT 4f/app/log/1-1\nGET 4f/app/manifest\nLIST nodes/\nDELETE \n";
        let report = price_requests(&arguments, access_log, 2, 10);
        // 50 PUTs, 50 GETs and 5 LISTs a second.
        for (name, expected) in [
            ("$ a month: PUT log", 648.0),
            ("$ a month: GET manifest", 51.84),
            ("$ a month: LIST nodes", 64.8),
            ("$ a month, all requests", 764.64),
        ] {
            let actual = report.values[name][0];
            assert!((actual - expected).abs() < 1e-6, "{name}: {actual}");
        }
    }
}
