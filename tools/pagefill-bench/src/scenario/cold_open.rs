//! Times the first read of tenants that exist only in the bucket, on a server with no standby.

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};

use crate::dataset::Template;
use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::tenant::RequestKind;
use crate::traffic::{PlannedRequest, generate_arrivals};

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Opens for each template and kind of read
    #[arg(long, default_value_t = 200)]
    samples: usize,
    /// Opens per second
    #[arg(long, default_value_t = 10.0)]
    rate: f64,
    /// Opens after which the server is replaced by an empty one
    #[arg(long, default_value = "100")]
    tenants_per_server: std::num::NonZeroUsize,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &["200MB", "1GB"]).await?;
    let mut report = Report::default();
    let batch_size = arguments.tenants_per_server.get();
    for template in &environment.templates {
        for (label, kind) in [
            ("rowid read", RequestKind::RowidRead),
            ("indexed read", RequestKind::IndexedRead),
        ] {
            for first_index in (0..arguments.samples).step_by(batch_size) {
                let count = batch_size.min(arguments.samples - first_index);
                report.merge(
                    run_batch(&environment, template, (label, kind), count, arguments.rate).await?,
                );
            }
        }
    }
    Ok(report)
}

/// Each tenant's fill runs from its open until its answer, and counts toward the store's usage.
async fn run_batch(
    environment: &Environment,
    template: &Template,
    (label, kind): (&str, RequestKind),
    count: usize,
    rate: f64,
) -> Result<Report> {
    let mut deployment = environment.create_deployment(&[*template], count).await?;
    let server = deployment.add_servers(1, 0..1).await?;
    let arrivals = deployment
        .tenants
        .iter()
        .zip(generate_arrivals(Instant::now(), rate));
    let opens = try_join_all(arrivals.map(async |(tenant, time)| {
        let request = PlannedRequest::with_cold_key(time, tenant, kind);
        sleep_until(time).await;
        let sample = request.send(&server.clients).await;
        server
            .select_admin()
            .run_action(&tenant.name, "fill/pause")
            .await?;
        anyhow::Ok(sample)
    }));
    let (samples, usage) = environment.measure_store_usage(opens).await?;
    let samples = samples?;
    let mut report = Report::default();
    let name = format!("{label}, {}", template.spec);
    report.add_samples(label, samples.clone());
    report.add_samples(&name, samples);
    report.add_store_usage(&name, usage, count);
    Ok(report)
}
