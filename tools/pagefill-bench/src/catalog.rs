//! Templates that have been imported and aged in a store, and tenants cloned from them.

use std::f64::consts::TAU;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_testkit::{HranaClient, Server, StoreLocation};

use crate::bucket::{Bucket, format_tenant_prefix};
use crate::dataset::{Template, TemplateSpec};
use crate::operations::run_with_limit;
use crate::tenant::Tenant;

const DESCRIPTION_BUCKET: &str = "template-descriptions";
const MEDIAN_TENANT_BYTES: u64 = 1_000_000_000;
/// The standard deviation of the natural logarithm of tenant sizes.
const TENANT_SIZE_SIGMA: f64 = 1.2;
/// A compaction follows each of these shares of the aging writes, which leaves change files of
/// decreasing size.
const COMPACTION_POINTS: [f64; 4] = [0.6, 0.85, 0.95, 1.0];
/// The number of last aging writes that each get a log record and are not compacted on request.
const TAIL_WRITE_COUNT: usize = 12;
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
    /// Import and age the templates again, as needed after a change of the stored format
    #[arg(long, global = true)]
    pub reimport: bool,
    /// Create tenants with `pagefill fork` instead of copying objects
    #[arg(long, global = true)]
    pub fork: bool,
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

    /// Returns the template of `spec` if it has been prepared.
    pub async fn find_template(&self, spec: TemplateSpec) -> Result<Option<Template>> {
        let description = self.descriptions.get_text(&format!("{spec}.json")).await?;
        Ok(description
            .as_deref()
            .map(serde_json::from_str)
            .transpose()?)
    }

    /// Generates, imports and ages those of `specs` that the store does not hold yet.
    pub async fn prepare_templates(
        &self,
        specs: &[TemplateSpec],
        serve_arguments: &[String],
        work_directory: &Path,
    ) -> Result<Vec<Template>> {
        let mut templates = Vec::new();
        for spec in specs {
            let key = format!("{spec}.json");
            let prepared = self.find_template(*spec).await?;
            templates.push(match prepared.filter(|_| !self.options.reimport) {
                Some(template) => template,
                None => {
                    self.descriptions.delete_prefix(&key).await?;
                    let template = self.import_template(*spec, serve_arguments, work_directory);
                    let template = template
                        .await
                        .with_context(|| format!("cannot prepare {spec}"))?;
                    self.descriptions
                        .put_text(&key, serde_json::to_string(&template)?)
                        .await?;
                    template
                }
            });
        }
        Ok(templates)
    }

    async fn import_template(
        &self,
        spec: TemplateSpec,
        serve_arguments: &[String],
        work_directory: &Path,
    ) -> Result<Template> {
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
        template.dataset.aged_order_count = self.options.aging_writes;
        let mut server = Server::new(&location, work_directory, &format!("aging-{name}"), "aging");
        server.arguments = serve_arguments.to_vec();
        server.start().await?;
        let result = age_backup(&server, &name, &template).await;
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

    /// Creates each tenant from its template.
    pub async fn create_tenants(&self, tenants: &[Arc<Tenant>]) -> Result<()> {
        let get_source = |tenant: &Tenant| tenant.template.spec.to_string();
        let mut sources: Vec<_> = tenants.iter().map(|tenant| get_source(tenant)).collect();
        sources.sort();
        sources.dedup();
        let concurrency = COPY_CONCURRENCY.div_ceil(sources.len().max(1));
        try_join_all(sources.iter().map(async |source| {
            let clones = tenants
                .iter()
                .filter(|tenant| get_source(tenant) == *source);
            let names: Vec<_> = clones.map(|tenant| tenant.name.as_str()).collect();
            if !self.options.fork {
                return self.copy_template(source, &names, concurrency).await;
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

/// Applies the template's aging writes, and stops `server` so that the tenant has no owner.
async fn age_backup(server: &Server, tenant: &str, template: &Template) -> Result<()> {
    let dataset = &template.dataset;
    let client = HranaClient::new(&server.url(), Duration::from_secs(60));
    let admin = server.admin();
    client
        .execute(tenant, "SELECT count(*) FROM sqlite_schema")
        .await?;
    admin.run_action(tenant, "fill/pause").await?;
    let update = async |&ordinal: &u64| {
        let statement = dataset.build_update(ordinal, dataset.get_initial_version(ordinal));
        let row_count = client.execute(tenant, statement).await?.affected_row_count;
        ensure!(
            row_count == 1,
            "update of order {ordinal} affected {row_count} rows"
        );
        Ok(())
    };
    let mut ordinals: Vec<_> = dataset
        .list_live_ordinals()
        .filter(|&o| dataset.is_aged(o))
        .collect();
    fastrand::Rng::with_seed(dataset.seed).shuffle(&mut ordinals);
    let tail = ordinals.split_off(ordinals.len().saturating_sub(TAIL_WRITE_COUNT));
    let mut start = 0;
    for share in COMPACTION_POINTS {
        let end = (ordinals.len() as f64 * share) as usize;
        let updates = stream::iter(&ordinals[start..end]).map(Ok);
        updates
            .try_for_each_concurrent(AGING_CONCURRENCY, &update)
            .await?;
        admin.run_action(tenant, "compact").await?;
        start = end;
    }
    admin.run_action(tenant, "gc").await?;
    for ordinal in &tail {
        update(ordinal).await?;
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
    describe_tenant_with_median(rank, templates, MEDIAN_TENANT_BYTES)
}

/// Like [`describe_tenant`], for a size distribution whose median is `median_bytes`.
pub fn describe_tenant_with_median(
    rank: usize,
    templates: &[Template],
    median_bytes: u64,
) -> Tenant {
    let mut random = fastrand::Rng::with_seed(rank as u64);
    let normal = (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (TAU * random.f64()).cos();
    let log_size = match rank {
        0 => 0.0,
        1 => (u64::MAX as f64).ln(),
        _ => (median_bytes as f64).ln() + TENANT_SIZE_SIGMA * normal,
    };
    let mut candidates = templates.to_vec();
    random.shuffle(&mut candidates);
    let get_distance = |template: &&Template| {
        (((template.spec.size_bytes as f64).ln() - log_size).abs() * 1e6) as u64
    };
    let template = candidates.iter().min_by_key(get_distance);
    Tenant::new(
        format!("tenant-{rank}"),
        rank,
        *template.expect("a template is given"),
    )
}
