//! Times range queries over missing pages, each on a new tenant whose fill is paused.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use tokio::time::{Instant, sleep};

use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::scan::{ScanKind, build_scan};
use crate::traffic::{Outcome, Sample};

/// Lets reads in flight finish, so that they are counted for the step that started them.
const SETTLING_TIME: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "forward,backward,index-range,index-driven,limit10"
    )]
    kinds: Vec<ScanKind>,
    /// Pages in the range, or the whole tree if it is smaller; a tenth of it for index-driven
    #[arg(long, default_value_t = 50_000)]
    pages: u64,
    /// Scans for each template and kind
    #[arg(long, default_value = "3")]
    samples: std::num::NonZeroUsize,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let mut options = options.clone();
    options.client_mb_per_s.get_or_insert(1250);
    // Keeps the pages missing between the open and the pause.
    options.serve_arguments.push("--fill-mb-per-s=1".to_owned());
    let environment = Environment::start(&options, &["1GB", "overflow:500MB"]).await?;
    let mut report = Report::default();
    let mut random = fastrand::Rng::new();
    for template in &environment.templates {
        let file_page_count = template.file_bytes / template.spec.schema.page_size();
        for &kind in &arguments.kinds {
            let kind_name = kind.to_possible_value().expect("no variant is skipped");
            let name = format!("{}, {}", kind_name.get_name(), template.spec);
            let mut deployment = environment
                .create_deployment(&[*template], arguments.samples.get())
                .await?;
            let server = deployment.add_servers(1, 0..1).await?;
            let stored_megabytes = environment
                .get_stored_megabytes(&server, &deployment.tenants[0])
                .await?;
            for tenant in deployment.tenants.chunks(1) {
                let scan = build_scan(template, kind, arguments.pages, &mut random);
                server.open_tenants(tenant, true).await?;
                sleep(SETTLING_TIME).await;
                let query = async {
                    let start = Instant::now();
                    let outcome = match server.clients[0]
                        .execute(&tenant[0].name, scan.statement)
                        .await
                    {
                        Ok(result) if result.rows == [scan.expected_row.clone()] => {
                            Outcome::Correct
                        }
                        Ok(result) => Outcome::Wrong(format!(
                            "{name}: {:?}, expected {:?}",
                            result.rows, scan.expected_row
                        )),
                        Err(error) => Outcome::Error(format!("{name}: {error}")),
                    };
                    let sample = Sample::finish(start, outcome);
                    sleep(SETTLING_TIME).await;
                    sample
                };
                let (sample, usage) = environment.measure_store_usage(query).await?;
                report.add_samples(&name, [sample]);
                report.add_store_usage(&name, usage, 1);
                // The range's stored size is estimated from the tenant's mean compression ratio.
                let range_megabytes =
                    stored_megabytes * scan.page_count as f64 / file_page_count as f64;
                report.add_value(&format!("{name}: pages in range"), scan.page_count as f64);
                report.add_value(
                    &format!("{name}: fetched / stored bytes"),
                    usage.megabytes / range_megabytes,
                );
            }
        }
    }
    Ok(report)
}
