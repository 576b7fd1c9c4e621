//! Counts the store round trips and bytes of a tenant's next request, after its owner has served a
//! history and passed its profile to the standby. It runs in virtual time, so load changes little.
//!
//! The store sends no duplicates, writes are rolled back, and every answer is checked.

#[path = "round_trips/aging.rs"]
mod aging;
#[path = "round_trips/store.rs"]
mod store;

use std::{collections::BTreeMap, convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use object_store::memory::InMemory;
use pagefill_bench::{
    application::{Template, TemplateSpec},
    catalog::TemplateSource,
    operations::Durability,
    rack_loss::{Class, Execute, Tenant, draw_request},
    traffic::Outcome,
};
use pagefill_format::StandbyCachePercent;
use pagefill_sql::{Access, Limits};
use pagefill_sqlite::{Database, DatabaseOptions, Workload, WriteAccess};
use pagefill_storage::{Log, TenantBucket, run_blocking};
use pagefill_store::{Priority, Store, Tuning};
use pagefill_testkit::{Statement, StatementResult};
use pagefill_volume::Volume;
use serde_json::{from_value, json};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::store::{Cost, TracingStore};

/// The mean tenant of the rack-loss benchmark gets five requests a second.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const STATEMENT_INTERVAL: Duration = Duration::from_millis(1);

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
        default_value = "read,list,join,write,orm-page"
    )]
    classes: Vec<Class>,
    #[arg(long, value_delimiter = ',', default_value = "0,2,5,25")]
    percents: Vec<StandbyCachePercent>,
    /// The requests that the owner has served
    #[arg(long, default_value_t = 1000)]
    history: u64,
    /// Tenants of each template, each with a history of its own
    #[arg(long, default_value_t = 2)]
    tenants: u64,
    /// Requests of each class and tenant, each on a new standby
    #[arg(long, default_value_t = 12)]
    samples: u64,
    /// Give the standby only recent pages, and no selection
    #[arg(long)]
    no_selection: bool,
    /// Give the standby no sequences of statements
    #[arg(long)]
    no_prediction: bool,
    /// Single-row transactions that are applied after the import
    #[arg(long, default_value_t = 1000)]
    aging_writes: u64,
    /// Cache of generated SQLite files
    #[arg(
        long,
        env = "PAGEFILL_BENCH_TEMPLATE_DIRECTORY",
        default_value = "target/bench/templates"
    )]
    template_directory: PathBuf,
}

/// The tenant as one server has it open.
struct Replica {
    database: Arc<Database>,
    backend: Arc<TracingStore>,
    _directory: TempDir,
}

impl Replica {
    async fn open_replica(objects: &Arc<InMemory>) -> Result<Self> {
        let (backend, directory) = (TracingStore::new(objects.clone()), tempfile::tempdir()?);
        let tuning = Tuning {
            duplicates_disabled: true,
            // It would take the latency of the measured reads for congestion.
            scheduler_disabled: true,
            ..Tuning::default()
        };
        let store = Store::from_object_store(backend.clone(), tuning);
        let log =
            Log::open_current(TenantBucket::new(&store, &"app".parse()?), Priority::Urgent).await?;
        let volume = Volume::open(directory.path().join("app"), log.into(), Arc::default()).await?;
        let options = DatabaseOptions {
            limits: Limits::default(),
            max_transaction_bytes: 1 << 30,
            is_run_ahead_disabled: false,
            shared: Default::default(),
        };
        Ok(Self {
            database: Database::new(volume, options),
            backend,
            _directory: directory,
        })
    }

    async fn send_request(
        &mut self,
        name: &str,
        template: Template,
        (class, seed): (Class, u64),
    ) -> Result<()> {
        // A new checker, as no write is committed.
        let tenant = Tenant::new(name.to_owned(), template, Durability::Bucket);
        let outcome = tenant.send_request(self, class, seed).await;
        ensure!(
            matches!(outcome, Outcome::Correct),
            "seed {seed}: {outcome:?}"
        );
        Ok(())
    }
}

/// Virtual time stands still while a blocking thread runs, even if that waits for the store.
async fn advance_stalled_clock() -> Infallible {
    const STEP: Duration = Duration::from_millis(10);
    loop {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| (std::thread::sleep(STEP), sender.send(())));
        _ = receiver.await;
        tokio::time::advance(STEP).await;
    }
}

impl Execute for Replica {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        sleep(STATEMENT_INTERVAL).await;
        let begin = Statement::from("BEGIN");
        let requests = [&begin].into_iter().chain(statements);
        let requests = from_value(
            requests
                .map(|stmt| json!({"type": "execute", "stmt": stmt}))
                .collect(),
        )?;
        let workload = Arc::new(Workload::new(
            requests,
            Default::default(),
            Default::default(),
        ));
        let database = self.database.clone();
        let observation = database.predictor.observe_request(&workload);
        let has_missed = database.prefetch(&workload).await.wait_count > 0;
        let execution = run_blocking(move || {
            let (mut connection, access) = (
                database.acquire_connection()?,
                WriteAccess::new(&database.volume),
            );
            let execution = database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                Some(access),
                None,
            );
            database.release_connection(connection);
            anyhow::Ok(execution.results)
        });
        let results = tokio::select! { biased; results = execution => results?, never = advance_stalled_clock() => match never {} };
        let response = json!({"baton": null, "base_url": null, "results": results});
        (self.database.predictor).observe_response(
            observation,
            response.to_string().as_bytes(),
            has_missed,
        );
        let results = response["results"].as_array().into_iter().flatten().skip(1);
        results
            .map(|result| {
                from_value(result["response"]["result"].clone()).with_context(|| result.to_string())
            })
            .collect()
    }
}

struct Sample {
    percent: StandbyCachePercent,
    class: Class,
    /// Its bytes and requests include predictions that end after the answer.
    cost: Cost,
    standby_bytes: u64,
}

async fn measure_tenant(
    arguments: &Arguments,
    objects: &Arc<InMemory>,
    template: Template,
    (percent, tenant_index): (StandbyCachePercent, u64),
) -> Result<Vec<Sample>> {
    let (mut owner, name) = (
        Replica::open_replica(objects).await?,
        format!("tenant-{tenant_index}"),
    );
    let owner_volume = owner.database.volume.clone();
    owner_volume.maintain_working_set().await?;
    let select_pages = || (!arguments.no_selection).then(|| owner_volume.update_page_profile());
    for index in 0..arguments.history {
        (owner.send_request(&name, template, draw_request(tenant_index << 32 | index))).await?;
        sleep(REQUEST_INTERVAL).await;
        if owner_volume.is_page_profile_stale() {
            select_pages();
        }
    }
    select_pages();
    owner_volume.maintain_working_set().await?;
    let (pages, statements) = (select_pages(), owner.database.predictor.encode_profile());
    let mut samples = Vec::new();
    for (&class, index) in (arguments.classes.iter())
        .flat_map(|class| (0..arguments.samples).map(move |index| (class, index)))
    {
        let mut standby = Replica::open_replica(objects).await?;
        let volume = standby.database.volume.clone();
        if !arguments.no_prediction {
            standby.database.predictor.adopt_profile(&statements);
        }
        if percent != StandbyCachePercent::NOTHING {
            volume.adopt_page_profile(pages.clone().unwrap_or_default());
            volume.maintain_working_set().await?;
            let selected_pages = volume
                .list_absent_selected_pages(usize::MAX / 2)
                .into_iter()
                .flatten();
            (volume.copy_stored_pages(
                selected_pages
                    .chain(owner_volume.list_hot_pages())
                    .collect(),
            ))
            .await?;
        }
        let standby_bytes = volume.measure_disk_usage();
        *standby.backend.cost.lock() = Some(Cost::default());
        (standby.send_request(&name, template, (class, tenant_index << 32 | index))).await?;
        let round_trip_count = standby
            .backend
            .cost
            .lock()
            .unwrap_or_default()
            .round_trip_count;
        sleep(Duration::from_secs(1)).await;
        let cost = Cost {
            round_trip_count,
            ..standby.backend.cost.lock().take().unwrap_or_default()
        };
        volume.close(false).await;
        samples.push(Sample {
            percent,
            class,
            cost,
            standby_bytes,
        });
    }
    owner_volume.close(false).await;
    Ok(samples)
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn measure_template(arguments: &Arguments, spec: TemplateSpec) -> Result<Vec<Sample>> {
    let directory = &arguments.template_directory;
    let (mut template, path) = (
        spec.load_or_generate(directory)?,
        spec.get_database_path(directory),
    );
    let (objects, tenant) = (Arc::new(InMemory::new()), "app".parse()?);
    let store = Store::from_object_store(objects.clone(), Tuning::default());
    aging::import_aged_template(
        &store,
        &tenant,
        &path,
        &mut template,
        arguments.aging_writes,
    )
    .await?;
    let mut samples = Vec::new();
    for &percent in &arguments.percents {
        (TenantBucket::new(&store, &tenant).set_standby_cache_percent(percent)).await?;
        for tenant_index in 0..arguments.tenants {
            samples.extend(
                measure_tenant(arguments, &objects, template, (percent, tenant_index)).await?,
            );
        }
    }
    Ok(samples)
}

fn main() -> Result<()> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .init();
    let arguments = &Arguments::parse();
    let results = std::thread::scope(|scope| {
        let threads = (arguments.applications.iter())
            .map(|&spec| scope.spawn(move || measure_template(arguments, spec)));
        let threads = Vec::from_iter(threads).into_iter();
        threads
            .map(|thread| thread.join().expect("no measurement panics"))
            .collect::<Result<Vec<_>>>()
    })?;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for sample in results.iter().flatten() {
        groups
            .entry((sample.percent, sample.class as u8))
            .or_default()
            .push(sample);
    }
    println!(
        "| Budget | Class | Samples | Hits | Round trips, mean / maximum | Requests | kB | Standby MB |"
    );
    for samples in groups.values() {
        let compute_mean = |get_value: fn(&Sample) -> u64| {
            samples.iter().map(|sample| get_value(sample)).sum::<u64>() as f64
                / samples.len() as f64
        };
        let max_count = samples
            .iter()
            .map(|sample| sample.cost.round_trip_count)
            .max();
        println!(
            "| {} | {:?} | {} | {:.0}% | {:.2} / {} | {:.1} | {:.0} | {:.1} |",
            samples[0].percent,
            samples[0].class,
            samples.len(),
            100.0 * compute_mean(|sample| (sample.cost.round_trip_count == 0).into()),
            compute_mean(|sample| sample.cost.round_trip_count),
            max_count.unwrap_or_default(),
            compute_mean(|sample| sample.cost.request_count),
            compute_mean(|sample| sample.cost.byte_count) / 1e3,
            compute_mean(|sample| sample.standby_bytes) / 1e6,
        );
    }
    Ok(())
}
