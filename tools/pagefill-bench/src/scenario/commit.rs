//! Times durable commits on one complete tenant: alone, at a fixed rate, and with many clients.

use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::environment::{Environment, Options};
use crate::report::{Report, StoreUsage};
use crate::tenant::RequestKind;
use crate::traffic::{Outcome, PlannedRequest, run_cold_requests};

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Commits per second of each open-loop phase
    #[arg(long, value_delimiter = ',', default_value = "10,100,2000")]
    rates: Vec<f64>,
    /// Clients of the closed-loop phase, each with one commit in flight
    #[arg(long, default_value_t = 256)]
    clients: usize,
    /// Duration of each phase
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

fn add_commit_cost(report: &mut Report, name: &str, usage: StoreUsage, commit_count: usize) {
    report.add_store_usage(name, usage, commit_count);
    let put_count = usage.put_count / commit_count as f64;
    report.add_value(&format!("{name}: PUTs per commit"), put_count);
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &["200MB"]).await?;
    let mut deployment = environment
        .create_deployment(&environment.templates, 1)
        .await?;
    let servers = deployment.add_servers(3, 0..3).await?;
    let tenants = &deployment.tenants;
    servers.open_tenants(tenants, false).await?;
    servers.wait_until_complete(&tenants[0]).await?;
    servers
        .wait_for_standbys(tenants, Duration::from_secs(10))
        .await?;
    let mut report = Report::default();
    for &rate in &arguments.rates {
        let name = format!("commit, {rate:>5}/s");
        let count = (rate * arguments.duration.as_secs_f64()) as usize;
        let writes = run_cold_requests(tenants, RequestKind::Write, rate, count, &servers.clients);
        let (samples, usage) = environment.measure_store_usage(writes).await?;
        report.add_samples(&name, samples);
        add_commit_cost(&mut report, &name, usage, count);
    }

    let start = Instant::now();
    let deadline = start + arguments.duration;
    let writes = async {
        let mut tasks = JoinSet::new();
        for _ in 0..arguments.clients {
            let (tenant, clients) = (tenants[0].clone(), servers.clients.clone());
            tasks.spawn(async move {
                let mut samples = Vec::new();
                while Instant::now() < deadline {
                    let request =
                        PlannedRequest::with_cold_key(Instant::now(), &tenant, RequestKind::Write);
                    samples.push(request.send(&clients).await);
                }
                samples
            });
        }
        tasks.join_all().await.concat()
    };
    let (samples, usage) = environment.measure_store_usage(writes).await?;
    let name = format!("commit, {} clients", arguments.clients);
    let commit_count = samples
        .iter()
        .filter(|sample| sample.outcome == Outcome::Correct)
        .count();
    report.add_value(
        &format!("{name}: commits/s"),
        commit_count as f64 / start.elapsed().as_secs_f64(),
    );
    add_commit_cost(&mut report, &name, usage, samples.len());
    report.add_samples(&name, samples);
    report.add_samples(
        "read-back of written rows",
        servers.verify_writes(tenants).await?,
    );
    Ok(report)
}
