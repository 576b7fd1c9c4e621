//! Templates that have been imported and aged in a store, and tenants cloned from them.

use std::collections::{HashMap, HashSet};
use std::f64::consts::TAU;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_testkit::{HranaClient, Server, Statement, StoreLocation, wait_until};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::{Bucket, format_tenant_prefix};
use crate::dataset::Template;
use crate::operations::run_with_limit;
use crate::tenant::Tenant;

const DESCRIPTION_BUCKET: &str = "template-descriptions";
pub const MEDIAN_TENANT_BYTES: u64 = 1_000_000_000;
/// The standard deviation of the natural logarithm of tenant sizes.
const TENANT_SIZE_SIGMA: f64 = 1.2;
/// A compaction follows each of these shares of the aging writes, which leaves change files of
/// decreasing size.
const COMPACTION_POINTS: [f64; 4] = [0.6, 0.85, 0.95, 1.0];
/// The number of last aging writes that each get a log record and are not compacted on request.
const TAIL_WRITE_COUNT: usize = 12;
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(3600);
const AGING_CONCURRENCY: usize = 32;
/// Copies in flight, over all templates.
const COPY_CONCURRENCY: usize = 768;

#[derive(Clone, Debug, clap::Args)]
pub struct CatalogOptions {
    /// Cache of generated SQLite files
    #[arg(
        long,
        global = true,
        env = "PAGEFILL_BENCH_TEMPLATE_DIRECTORY",
        default_value = "target/bench/templates"
    )]
    pub template_directory: PathBuf,
    /// Single-row transactions applied through a server after a template's import
    #[arg(long, global = true, default_value_t = 3000)]
    pub aging_writes: u64,
    /// Use stored templates even if another build imported them
    #[arg(long, global = true)]
    pub keep_templates: bool,
    /// Create tenants with `pagefill fork` instead of copying objects
    #[arg(long, global = true)]
    pub fork: bool,
}

/// The specification of a database that can be generated. It displays as the template's name.
pub trait TemplateSource: Copy + Display + Send + 'static {
    /// The description of the generated database.
    type Template: Serialize + DeserializeOwned + Send + 'static;

    fn generate_template(self, path: &Path) -> Result<Self::Template>;

    /// Records about `write_count` updates of distinct rows in `template`, and returns the
    /// transaction of each.
    fn plan_aging(template: &mut Self::Template, write_count: u64) -> Vec<Vec<Statement>>;

    fn get_database_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.db"))
    }

    /// Returns the template cached in `directory`, generating it first if it is absent.
    fn load_or_generate(self, directory: &Path) -> Result<Self::Template> {
        let database_path = self.get_database_path(directory);
        let description_path = database_path.with_extension("json");
        std::fs::create_dir_all(directory)?;
        let lock = std::fs::File::create(database_path.with_extension("lock"))?;
        lock.lock()?;
        if description_path.exists() && database_path.exists() {
            return Ok(serde_json::from_slice(&std::fs::read(description_path)?)?);
        }
        let start = Instant::now();
        let template = self
            .generate_template(&database_path)
            .with_context(|| format!("cannot generate {}", database_path.display()))?;
        std::fs::write(description_path, serde_json::to_vec_pretty(&template)?)?;
        let size = ByteSize(database_path.metadata()?.len()).display().si();
        tracing::info!("generated {self}: {size} in {:.0?}", start.elapsed());
        Ok(template)
    }
}

#[derive(Deserialize, Serialize)]
struct StoredTemplate<T> {
    /// Identifies the binary that imported it, which determines its format and hints.
    #[serde(default)]
    binary_hash: u64,
    #[serde(flatten)]
    template: T,
}

/// The buckets of one store: the templates, their descriptions, and the tenants under test.
pub struct Catalog {
    descriptions: Bucket,
    pub tenants: Bucket,
    location: StoreLocation,
    options: CatalogOptions,
}

impl Catalog {
    pub fn new(location: &StoreLocation, options: &CatalogOptions) -> Self {
        Self {
            descriptions: Bucket::new(&location.endpoint, DESCRIPTION_BUCKET),
            tenants: Bucket::new(&location.endpoint, &location.bucket),
            location: location.clone(),
            options: options.clone(),
        }
    }

    fn open_template_bucket(&self, name: &str) -> Bucket {
        Bucket::new(&self.location.endpoint, &format_template_bucket(name))
    }

    fn hash_binary(&self) -> Result<u64> {
        Ok(xxh3_64(&std::fs::read(&self.location.binary)?))
    }

    async fn load_template<S: TemplateSource>(
        &self,
        spec: S,
        binary_hash: u64,
    ) -> Result<Option<S::Template>> {
        let Some(text) = self.descriptions.get_text(&format!("{spec}.json")).await? else {
            return Ok(None);
        };
        let stored: StoredTemplate<S::Template> = serde_json::from_str(&text)?;
        Ok(
            (stored.binary_hash == binary_hash || self.options.keep_templates)
                .then_some(stored.template),
        )
    }

    /// Waits until some process has prepared each of `specs`.
    pub async fn wait_for_templates<S: TemplateSource>(
        &self,
        specs: &[S],
    ) -> Result<Vec<S::Template>> {
        let binary_hash = self.hash_binary()?;
        try_join_all(specs.iter().map(async |&spec| {
            let description = format!("template {spec} is prepared");
            wait_until(&description, PREPARATION_TIMEOUT, || {
                self.load_template(spec, binary_hash)
            })
            .await
        }))
        .await
    }

    /// Generates, imports and ages those of `specs` that the store does not hold yet, all at once.
    pub async fn prepare_templates<S: TemplateSource>(
        &self,
        specs: &[S],
        serve_arguments: &[String],
        work_directory: &Path,
    ) -> Result<Vec<S::Template>> {
        let names: HashSet<_> = specs.iter().map(S::to_string).collect();
        ensure!(
            names.len() == specs.len(),
            "a template of {names:?} is listed twice"
        );
        let binary_hash = self.hash_binary()?;
        try_join_all(specs.iter().map(async |&spec| {
            if let Some(template) = self.load_template(spec, binary_hash).await? {
                return Ok(template);
            }
            let key = format!("{spec}.json");
            self.descriptions.delete_prefix(&key).await?;
            let template = self.import_template(spec, serve_arguments, work_directory);
            let template = template
                .await
                .with_context(|| format!("cannot prepare {spec}"))?;
            let stored = StoredTemplate {
                binary_hash,
                template,
            };
            self.descriptions
                .put_text(&key, serde_json::to_string(&stored)?)
                .await?;
            Ok(stored.template)
        }))
        .await
    }

    async fn import_template<S: TemplateSource>(
        &self,
        spec: S,
        serve_arguments: &[String],
        work_directory: &Path,
    ) -> Result<S::Template> {
        let directory = self.options.template_directory.clone();
        let path = spec.get_database_path(&directory);
        let generation = tokio::task::spawn_blocking(move || spec.load_or_generate(&directory));
        let mut template = generation.await??;
        let name = spec.to_string();
        let location = StoreLocation {
            bucket: format_template_bucket(&name),
            ..self.location.clone()
        };
        let start = Instant::now();
        self.open_template_bucket(&name).delete_prefix("").await?;
        location.import_tenant(&name, &path).await?;
        tracing::info!("imported {name} in {:.1?}", start.elapsed());

        if self.options.aging_writes == 0 {
            return Ok(template);
        }
        let transactions = S::plan_aging(&mut template, self.options.aging_writes);
        let mut server = Server::new(&location, work_directory, &format!("aging-{name}"), "aging");
        server.arguments = serve_arguments.to_vec();
        server.start().await?;
        let result = age_backup(&server, &name, transactions).await;
        server.wipe().await?;
        result?;
        tracing::info!("prepared {name} in {:.1?}", start.elapsed());
        Ok(template)
    }

    /// Returns the size of the objects of `template`, which each clone also has.
    pub async fn measure_stored_bytes(&self, template: &Template) -> Result<u64> {
        let name = template.spec.to_string();
        let prefix = format_tenant_prefix(&name);
        let objects = self
            .open_template_bucket(&name)
            .list_objects(&prefix)
            .await?;
        Ok(objects.iter().map(|object| object.size).sum())
    }

    /// Creates tenants, each given as its name and its template's.
    pub async fn create_tenants(
        &self,
        tenants: impl Iterator<Item = (&str, String)>,
    ) -> Result<()> {
        let mut sources = HashMap::<_, Vec<_>>::new();
        for (name, source) in tenants {
            sources.entry(source).or_default().push(name);
        }
        let concurrency = COPY_CONCURRENCY.div_ceil(sources.len().max(1));
        try_join_all(sources.iter().map(async |(source, names)| {
            if !self.options.fork {
                return self.copy_template(source, names, concurrency).await;
            }
            self.copy_template(source, &[source], concurrency).await?;
            for name in names {
                self.location.fork_tenant(source, name).await?;
            }
            Ok(())
        }))
        .await
        .map(drop)
    }

    async fn copy_template(&self, source: &str, names: &[&str], concurrency: usize) -> Result<()> {
        let source_prefix = format_tenant_prefix(source);
        let source_bucket = self.open_template_bucket(source);
        let objects = source_bucket.list_objects(&source_prefix).await?;
        ensure!(!objects.is_empty(), "no objects under {source_prefix}");
        let copies = objects
            .iter()
            .flat_map(|object| names.iter().map(move |name| (object, name)));
        let copies = run_with_limit(concurrency, copies, async |(object, name)| {
            let key = format_tenant_prefix(name) + &object.key[source_prefix.len()..];
            self.tenants
                .copy_object(&source_bucket, &object.key, &key)
                .await
        });
        copies.await.map(drop)
    }
}

/// Each template has its own bucket, so that servers which age them concurrently form no cluster.
fn format_template_bucket(name: &str) -> String {
    format!("template-{name}")
}

/// Applies `transactions`, and stops `server` so that the tenant has no owner.
async fn age_backup(
    server: &Server,
    tenant: &str,
    mut transactions: Vec<Vec<Statement>>,
) -> Result<()> {
    let client = HranaClient::new(&server.url(), Duration::from_secs(60));
    let admin = server.admin();
    client
        .execute(tenant, "SELECT count(*) FROM sqlite_schema")
        .await?;
    admin.run_action(tenant, "fill/pause").await?;
    let update = async |statements: &Vec<Statement>| {
        let results = client.execute_transaction(tenant, statements).await?;
        let row_count = results[0].affected_row_count;
        ensure!(
            row_count == 1,
            "{:?} affected {row_count} rows",
            statements[0].sql
        );
        Ok(())
    };
    fastrand::Rng::with_seed(0).shuffle(&mut transactions);
    let tail = transactions.split_off(transactions.len().saturating_sub(TAIL_WRITE_COUNT));
    let mut start = 0;
    for share in COMPACTION_POINTS {
        let end = (transactions.len() as f64 * share) as usize;
        let updates = stream::iter(&transactions[start..end]).map(Ok);
        updates
            .try_for_each_concurrent(AGING_CONCURRENCY, &update)
            .await?;
        admin.run_action(tenant, "compact").await?;
        start = end;
    }
    admin.run_action(tenant, "gc").await?;
    for statements in &tail {
        update(statements).await?;
    }
    let status = server.terminate().await?;
    ensure!(
        status.success(),
        "after SIGTERM the server ended with {status}"
    );
    Ok(())
}

/// Describes the tenant of `rank` in a fleet whose sizes are log-normal, rounded to `templates`.
///
/// The hottest tenant has the smallest template and the second one the largest, so that every
/// fleet includes both.
pub fn describe_tenant(rank: usize, templates: &[Template]) -> Tenant {
    let mut random = fastrand::Rng::with_seed(rank as u64);
    let size = match rank {
        0 => 1.0,
        1 => u64::MAX as f64,
        _ => draw_tenant_size(MEDIAN_TENANT_BYTES, &mut random),
    };
    let template = select_nearest(
        templates,
        size,
        |template| template.spec.size_bytes,
        &mut random,
    );
    Tenant::new(format!("tenant-{rank}"), rank, template)
}

/// Draws a size in bytes from the log-normal distribution.
pub fn draw_tenant_size(median_bytes: u64, random: &mut fastrand::Rng) -> f64 {
    let normal = (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (TAU * random.f64()).cos();
    median_bytes as f64 * (TENANT_SIZE_SIGMA * normal).exp()
}

/// Returns a random one of the `templates` whose size has the ratio to `size` that is nearest to 1.
pub fn select_nearest<T: Copy>(
    templates: &[T],
    size: f64,
    get_size: impl Fn(&T) -> u64,
    random: &mut fastrand::Rng,
) -> T {
    let mut candidates = templates.to_vec();
    random.shuffle(&mut candidates);
    let get_distance = |template: &T| ((get_size(template) as f64 / size).ln().abs() * 1e6) as u64;
    let template = candidates.into_iter().min_by_key(get_distance);
    template.expect("a template is given")
}
