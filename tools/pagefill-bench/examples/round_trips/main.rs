//! Counts the store round trips, requests and bytes of one request on a new standby, in one process.
//!
//! The standby has no hot pages, the store sends no duplicates, and every answer is checked. A
//! write's figures leave out its PUT.

mod aging;
mod store;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use pagefill_bench::{
    application::{Template, TemplateSpec},
    catalog::TemplateSource,
    operations::Durability,
    rack_loss::{Class, Execute, Tenant},
    traffic::Outcome,
};
use pagefill_sql::{Access, Limits};
use pagefill_sqlite::{Database, DatabaseOptions, Workload, WriteAccess};
use pagefill_storage::{Log, TenantBucket, import_database, run_blocking};
use pagefill_store::{Priority, Store, Tuning};
use pagefill_testkit::{Statement, StatementResult};
use pagefill_volume::Volume;
use serde_json::{from_value, json};

use crate::store::{Cost, TracingStore};

#[derive(Parser)]
struct Arguments {
    /// Templates as SCHEMA:SIZE
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "tracker:200MB,shop:200MB,chat:200MB,mail:200MB"
    )]
    applications: Vec<TemplateSpec>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "read,list,join,write,search,read-transaction"
    )]
    classes: Vec<Class>,
    /// Measure this SQLite file instead, unaged and unchecked. A file beside it with the extension
    /// `tsv` has a line for each request: its class, a tab, and its statements with tabs between them
    #[arg(long)]
    database: Option<PathBuf>,
    /// Requests of each class and template
    #[arg(long, default_value_t = 100)]
    samples: usize,
    /// The seed of the first sample
    #[arg(long, default_value_t = 0)]
    seed: usize,
    /// Single-row transactions that are applied after the import
    #[arg(long, default_value_t = 3000)]
    aging_writes: u64,
    /// Leave out the working set, as a server does that opens a tenant from the bucket
    #[arg(long)]
    bucket_only: bool,
    #[arg(long, default_value_t = 6)]
    concurrency: usize,
    /// Cache of generated SQLite files
    #[arg(
        long,
        env = "PAGEFILL_BENCH_TEMPLATE_DIRECTORY",
        default_value = "target/bench/templates"
    )]
    template_directory: PathBuf,
}

struct Connection {
    database: Arc<Database>,
    run_ahead_time: Duration,
}

impl Execute for Connection {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        let begin = Statement::from("BEGIN");
        let requests = [&begin].into_iter().chain(statements);
        let requests = requests.map(|stmt| json!({"type": "execute", "stmt": stmt}));
        let requests = from_value(requests.collect())?;
        let workload = Arc::new(Workload::new(
            requests,
            Default::default(),
            Default::default(),
        ));
        let database = self.database.clone();
        self.run_ahead_time += database.prefetch(&workload).await.run_ahead_time;
        let execution = run_blocking(move || {
            let (mut connection, access) = (
                database.acquire_connection()?,
                WriteAccess::new(&database.volume),
            );
            anyhow::Ok(database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                Some(access),
                None,
            ))
        });
        let execution = execution.await?;
        self.run_ahead_time += execution.misses.run_ahead_time;
        let decode_result = |result| {
            let result = serde_json::to_value(result)?;
            from_value(result["response"]["result"].clone()).with_context(|| result.to_string())
        };
        execution
            .results
            .iter()
            .skip(1)
            .map(decode_result)
            .collect()
    }
}

enum Request {
    Generated(Template, Class),
    Listed(Vec<Statement>),
}

struct Sample {
    seed: u64,
    cost: Cost,
    run_ahead_time: Duration,
    standby_bytes: u64,
}

async fn measure_request(
    objects: Arc<InMemory>,
    (seed, request): (u64, Request),
    is_bucket_only: bool,
) -> Result<Sample> {
    let backend = TracingStore::new(objects);
    let tuning = Tuning {
        duplicates_disabled: true,
        // It would take the latency of the measured reads for congestion.
        scheduler_disabled: true,
        ..Tuning::default()
    };
    let store = Store::from_object_store(backend.clone(), tuning);
    let bucket = TenantBucket::new(&store, &"app".parse()?);
    let (log, directory) = (
        Log::open_current(bucket, Priority::Urgent).await?,
        tempfile::tempdir()?,
    );
    let volume = Volume::open(directory.path().join("app"), log.into(), Arc::default()).await?;
    if !is_bucket_only {
        volume.maintain_working_set().await?;
    }
    let standby_bytes = volume.measure_disk_usage();
    let options = DatabaseOptions {
        limits: Limits::default(),
        max_transaction_bytes: 1 << 30,
        is_run_ahead_disabled: false,
        shared: Default::default(),
    };
    let mut connection = Connection {
        database: Database::new(volume.clone(), options),
        run_ahead_time: Duration::ZERO,
    };
    *backend.cost.lock() = Some(Cost::default());
    match request {
        Request::Generated(template, class) => {
            // Each name has other popular rows.
            let tenant = Tenant::new(format!("tenant-{seed}"), template, Durability::Bucket);
            let outcome = tenant.send_request(&mut connection, class, seed).await;
            ensure!(
                matches!(outcome, Outcome::Correct),
                "seed {seed}: {outcome:?}"
            );
        }
        Request::Listed(statements) => drop(connection.execute_statements(&statements).await?),
    }
    let cost = backend.cost.lock().take().unwrap_or_default();
    volume.close(false).await;
    Ok(Sample {
        seed,
        cost,
        run_ahead_time: connection.run_ahead_time,
        standby_bytes,
    })
}

/// Measures `requests`, and prints their row of the table.
async fn measure_class(
    arguments: &Arguments,
    objects: &Arc<InMemory>,
    label: &str,
    requests: impl Iterator<Item = Request>,
) -> Result<()> {
    let requests = (0..)
        .zip(requests)
        .skip(arguments.seed)
        .take(arguments.samples);
    let measure = async |request| {
        tokio::spawn(measure_request(
            objects.clone(),
            request,
            arguments.bucket_only,
        ))
        .await?
    };
    let samples = stream::iter(requests)
        .map(measure)
        .buffered(arguments.concurrency);
    let samples: Vec<_> = samples.try_collect().await?;
    let summarize = |get_value: &dyn Fn(&Sample) -> f64| {
        let values = samples.iter().map(get_value);
        let mean = values.clone().sum::<f64>() / samples.len() as f64;
        format!("{mean:.2} / {:.0}", values.fold(0.0, f64::max))
    };
    let worst = samples
        .iter()
        .max_by_key(|sample| (sample.cost.round_trip_count, sample.cost.byte_count));
    println!(
        "| {label} | {} | {} | {} | {} | {:.1} | {} |",
        summarize(&|sample| sample.cost.round_trip_count as f64),
        summarize(&|sample| sample.cost.request_count as f64),
        summarize(&|sample| sample.cost.byte_count as f64 / 1e3),
        summarize(&|sample| sample.run_ahead_time.as_secs_f64() * 1e3),
        worst.map_or(0.0, |sample| sample.standby_bytes as f64 / 1e6),
        worst.map_or(0, |sample| sample.seed),
    );
    Ok(())
}

async fn measure_database(arguments: &Arguments, path: &Path) -> Result<()> {
    let objects = Arc::new(InMemory::new());
    let store = Store::from_object_store(objects.clone(), Tuning::default());
    import_database(&store, &"app".parse()?, path, &|_, _| {}).await?;
    let text = std::fs::read_to_string(path.with_extension("tsv"))?;
    let lines = Vec::from_iter(text.lines().filter_map(|line| line.split_once('\t')));
    for lines in lines.chunk_by(|left, right| left.0 == right.0) {
        let requests = (lines.iter())
            .map(|(_, sql)| Request::Listed(sql.split('\t').map(Statement::from).collect()));
        let label = format!("{} | {}", path.display(), lines[0].0);
        measure_class(arguments, &objects, &label, requests).await?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .init();
    let arguments = Arguments::parse();
    println!("Figures are mean / maximum.");
    println!(
        "| Template | Class | Round trips | Requests | kB | Run-ahead ms | Standby MB | Worst seed |"
    );
    if let Some(path) = &arguments.database {
        return measure_database(&arguments, path).await;
    }
    for &spec in &arguments.applications {
        let directory = &arguments.template_directory;
        let (mut template, path) = (
            spec.load_or_generate(directory)?,
            spec.get_database_path(directory),
        );
        let objects = Arc::new(InMemory::new());
        let store = Store::from_object_store(objects.clone(), Tuning::default());
        let (tenant, write_count) = ("app".parse()?, arguments.aging_writes);
        aging::import_aged_template(&store, &tenant, &path, &mut template, write_count).await?;
        for &class in &arguments.classes {
            if class == Class::Search && template.dataset.get_definition().search_options.is_none()
            {
                continue;
            }
            let requests = std::iter::repeat_with(|| Request::Generated(template, class));
            measure_class(
                &arguments,
                &objects,
                &format!("{spec} | {class:?}"),
                requests,
            )
            .await?;
        }
    }
    Ok(())
}
