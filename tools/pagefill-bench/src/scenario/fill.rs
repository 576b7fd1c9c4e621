//! Times the fill and the eager restore of one tenant, and compares the resulting files.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3;

use crate::environment::{Environment, Options};
use crate::report::{Report, StoreUsage};
use crate::traffic::{Outcome, Sample};

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Fills and restores for each template
    #[arg(long, default_value_t = 3)]
    samples: usize,
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    let environment = Environment::start(options, &["1GB"]).await?;
    let mut report = Report::default();
    for template in &environment.templates {
        let mut record = |step: &str, sample: Sample, usage: StoreUsage, stored_megabytes: f64| {
            let name = format!("{step}, {}", template.spec);
            let seconds = sample.latency_ms / 1e3;
            let link_use = usage.megabytes / seconds / options.get_link_capacity(1);
            report.add_value(&format!("{name}: link use %"), 100.0 * link_use);
            report.add_value(
                &format!("{name}: file MB/s"),
                template.file_bytes as f64 / 1e6 / seconds,
            );
            report.add_value(
                &format!("{name}: fetched / stored bytes"),
                usage.megabytes / stored_megabytes,
            );
            report.add_store_usage(&name, usage, 1);
            report.add_samples(&name, [sample]);
        };
        for _ in 0..arguments.samples {
            let mut deployment = environment.create_deployment(&[*template], 1).await?;
            let server = deployment.add_servers(1, 0..1).await?;
            let tenant = deployment.tenants[0].clone();
            let stored_megabytes = environment.get_stored_megabytes(&server, &tenant).await?;
            let start = Instant::now();
            let fill = async {
                server.open_tenants(&deployment.tenants, false).await?;
                server.wait_until_complete(&tenant).await
            };
            let (status, usage) = environment.measure_store_usage(fill).await?;
            record(
                "fill",
                Sample::finish(start, Outcome::Correct),
                usage,
                stored_megabytes,
            );
            let filled_path = status?
                .database_path
                .context("the status has no database_path")?;
            server.run_action(&deployment.tenants, "checkpoint").await?;
            let filled_hash = hash_file(&filled_path)?;
            drop(deployment);

            let directory = tempfile::tempdir_in(&options.work_directory)?;
            let restored_path = directory.path().join("restored.db");
            let start = Instant::now();
            let restore = environment
                .store
                .location
                .restore_tenant(&tenant.name, &restored_path);
            let (output, usage) = environment.measure_store_usage(restore).await?;
            output?;
            record(
                "restore",
                Sample::finish(start, Outcome::Correct),
                usage,
                stored_megabytes,
            );
            let is_identical = hash_file(&restored_path)? == filled_hash;
            ensure!(
                is_identical,
                "the filled file of {} differs from its restore",
                template.spec
            );
        }
    }
    Ok(report)
}

fn hash_file(path: &Path) -> Result<u128> {
    let mut file =
        std::fs::File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; 1 << 20]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(hasher.digest128()),
            length => hasher.update(&buffer[..length]),
        }
    }
}
