//! Measures how a tenant's misses fall as its fill advances, under the traffic of a rack loss.
//!
//! The fill is paused at each step. New Zipf draws then run, whose own misses also fill the file.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use pagefill_testkit::{Cluster, wait_until};
use tokio::time::Instant;

use super::{Class, ConnectionPool, Tenant, list_aging_arguments};
use crate::application::{Template, TemplateSpec};
use crate::counters::Counters;
use crate::environment::{Environment, Options};
use crate::operations::{Durability, Servers};
use crate::report::Report;
use crate::tokens::Tokens;
use crate::traffic::Sample;

const TIMEOUT: Duration = Duration::from_secs(120);
const CONCURRENT_REQUEST_COUNT: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Templates as SCHEMA:SIZE, as in `rack-loss`
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "tracker:200MB,shop:200MB,chat:200MB,mail:200MB"
    )]
    applications: Vec<TemplateSpec>,
    /// The percentages of a tenant's pages that are local when the requests of a step start
    #[arg(long, value_delimiter = ',', default_value = "0,15,30,50")]
    steps: Vec<u64>,
    /// Requests of the mix in each step
    #[arg(long, default_value_t = 200)]
    requests: u64,
}

pub async fn measure_fill_order(options: &Options, arguments: &Arguments) -> Result<Report> {
    ensure!(
        arguments.requests > 0 && arguments.steps.iter().all(|step| *step <= 100),
        "--requests must be positive, and each of --steps at most 100"
    );
    let (specs, aging_arguments) = (&arguments.applications, list_aging_arguments());
    let environment = Environment::start_with_specs(options, specs, &aging_arguments).await?;
    let mut report = Report::default();
    for template in &environment.templates {
        report.merge(measure_tenant(&environment, template, arguments).await?);
    }
    Ok(report)
}

async fn measure_tenant(
    environment: &Environment<Template>,
    template: &Template,
    arguments: &Arguments,
) -> Result<Report> {
    let (options, catalog) = (&environment.options, &environment.catalog);
    let tenant = Tenant::new("tenant-0".to_owned(), *template, Durability::Bucket);
    let name = tenant.name.as_str();
    catalog.tenants.delete_prefix("").await?;
    (catalog.create_tenants([(name, template.spec.to_string())].into_iter())).await?;
    // The cap keeps the fill from passing a step between two polls.
    let mut serve_arguments = options.serve_arguments.clone();
    let fill_mb_per_s = template.file_bytes as f64 / 1e6 / 25.0;
    serve_arguments.push(format!("--fill-mb-per-s={fill_mb_per_s}"));
    let (location, run_directory) = (&environment.store.location, &environment.run_directory);
    let mut cluster = Cluster::new(location, run_directory, &serve_arguments);
    cluster.add_servers(&["rack-0".to_owned()]).await?;
    let urls = [cluster.servers[0].url()];
    let servers = Servers::new(urls.clone(), options, &Tokens::default())?;
    let connections = ConnectionPool::new(&urls, name, "unused", TIMEOUT)?;
    servers.open_tenant(name, true, tenant.durability).await?;

    let admin = servers.select_admin();
    let measure_percentage = async || {
        let status = admin.get_tenant(name).await?;
        let missing_page_count = status.missing_page_count.unwrap_or(status.page_count);
        anyhow::Ok(100.0 - 100.0 * missing_page_count as f64 / status.page_count as f64)
    };
    let send_request = async |seed| {
        let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(seed));
        let (class, mut connection) = (
            Class::draw_class(&mut random, 0.0),
            connections.take_connection(),
        );
        let outcome = tenant.send_request(&mut connection, class, random.u64(..));
        Sample::finish(start, outcome.await)
    };
    let mut report = Report::default();
    for &step in &arguments.steps {
        if measure_percentage().await? < step as f64 {
            admin.run_action(name, "fill/resume").await?;
            let is_reached =
                || async { Ok((measure_percentage().await? >= step as f64).then_some(())) };
            wait_until("the fill has reached the step", TIMEOUT, is_reached).await?;
            admin.run_action(name, "fill/pause").await?;
        }
        let label = format!("{}, step {step:02}", template.spec);
        report.add_value(&format!("{label}: local %"), measure_percentage().await?);
        let before = Counters::fetch_counters(&servers).await?;
        let seeds = step * arguments.requests..(step + 1) * arguments.requests;
        let requests = stream::iter(seeds).map(&send_request);
        let samples: Vec<_> = (requests.buffer_unordered(CONCURRENT_REQUEST_COUNT))
            .collect()
            .await;
        let after = Counters::fetch_counters(&servers).await?;
        let request_count = samples.len() as f64;
        report.add_value(
            &format!("{label}: missed pages per request"),
            after.compute_increase(&before, "pagefill_missed_pages_total", "") / request_count,
        );
        report.add_value(
            &format!("{label}: mean ms"),
            samples.iter().map(|sample| sample.latency_ms).sum::<f64>() / request_count,
        );
        report.add_samples(&label, samples);
    }
    let data_directory = cluster.servers[0].data_directory.clone();
    drop(cluster);
    std::fs::remove_dir_all(data_directory)?;
    Ok(report)
}
