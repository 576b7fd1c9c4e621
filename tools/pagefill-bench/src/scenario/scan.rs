//! Times range queries over missing pages, each on a new tenant whose fill is paused.

use std::{fs::File, os::unix::fs::FileExt, path::Path, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use rusqlite::{Connection, OpenFlags};
use tokio::time::{Instant, sleep};

use crate::catalog::TemplateSource;
use crate::environment::{Environment, Options};
use crate::report::Report;
use crate::scan::{ScanKind, build_scan};
use crate::traffic::{Outcome, Sample};

/// Lets reads in flight finish, so that they are counted for the step that started them.
const SETTLING_TIME: Duration = Duration::from_millis(400);
const SAMPLE_PAGE_COUNT: u32 = 10_000;
const FRAME_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "forward,backward,index-range,index-driven,limit10,first-match,index-first-match"
    )]
    kinds: Vec<ScanKind>,
    /// Pages in the range, or the whole tree if it is smaller
    #[arg(long, default_value_t = 50_000)]
    pages: u64,
    /// Scans for each template and kind
    #[arg(long, default_value = "3")]
    samples: std::num::NonZeroUsize,
}

/// Estimates the stored size of one page of a tree, by compressing a sample as a layer does.
fn measure_stored_page_bytes(path: &Path, tree_name: &str) -> Result<f64> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let sql = "SELECT pgoffset, pgsize FROM dbstat WHERE name = ? LIMIT ?";
    let mut statement = connection.prepare(sql)?;
    let pages = statement.query_map((tree_name, SAMPLE_PAGE_COUNT), |row| row.try_into())?;
    let pages = pages.collect::<Result<Vec<(i64, u32)>, _>>()?;
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    for (offset, size) in &pages {
        let mut page = vec![0; *size as usize];
        file.read_exact_at(&mut page, *offset as u64)?;
        bytes.extend(page);
    }
    let frames = bytes.chunks(FRAME_BYTES.max(bytes.len() / pages.len()));
    let lengths = frames.map(|frame| Ok(zstd::bulk::compress(frame, 1)?.len()));
    Ok(lengths.sum::<Result<usize>>()? as f64 / pages.len() as f64)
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
        let path = template
            .spec
            .get_database_path(&options.catalog.template_directory);
        for &kind in &arguments.kinds {
            let kind_name = kind.to_possible_value().expect("no variant is skipped");
            let name = format!("{}, {}", kind_name.get_name(), template.spec);
            let mut deployment = environment
                .create_deployment(&[*template], arguments.samples.get())
                .await?;
            let server = deployment.add_servers(1, 0..1).await?;
            let page_bytes = measure_stored_page_bytes(&path, kind.get_tree_name())?;
            for tenant in deployment.tenants.chunks(1) {
                let scan = build_scan(template, kind, arguments.pages, &mut random);
                server.open_tenants(tenant, true).await?;
                sleep(SETTLING_TIME).await;
                let run_query = async || {
                    let (start, statement) = (Instant::now(), scan.statement.clone());
                    let outcome = match server.clients[0].execute(&tenant[0].name, statement).await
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
                let (sample, usage) = environment.measure_store_usage(run_query()).await?;
                report.add_samples(&name, [sample]);
                // SQLite's own time, which no read-ahead can hide.
                report.add_samples(&format!("{name}, again"), [run_query().await]);
                report.add_store_usage(&name, usage, 1);
                let range_megabytes = page_bytes * scan.page_count as f64 / 1e6;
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
