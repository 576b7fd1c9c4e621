//! A local store with prepared templates, and short-lived clusters on it.

use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use pagefill_testkit::{Cluster, Server, Store};

use crate::catalog::{Catalog, CatalogOptions, TemplateSource, describe_tenant};
use crate::dataset::{Template, TemplateSpec};
use crate::operations::{Durability, Servers};
use crate::report::StoreUsage;
use crate::tenant::Tenant;
use crate::tokens::Tokens;

/// Preparation is not measured, so its store has no latency and no limits.
const PREPARATION_STORE_ARGUMENTS: [&str; 4] = [
    "--first-byte-ms=0",
    "--stream-mb-per-s=0",
    "--prefix-reads-per-s=0",
    "--no-fsync",
];

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Options {
    /// The binary under test [default: `pagefill` beside this program]
    #[arg(long, global = true, value_name = "PATH")]
    pub pagefill: Option<PathBuf>,
    /// An extra argument of `pagefill serve`; repeatable
    #[arg(
        long = "serve-arg",
        global = true,
        allow_hyphen_values = true,
        value_name = "ARGUMENT"
    )]
    pub serve_arguments: Vec<String>,
    /// An extra argument of `pagefill store`; repeatable
    #[arg(
        long = "store-arg",
        global = true,
        allow_hyphen_values = true,
        value_name = "ARGUMENT"
    )]
    pub store_arguments: Vec<String>,
    /// Templates as [SCHEMA:]SIZE, such as 30GB,fts5:500MB [default: depends on the scenario]
    #[arg(long, global = true, value_delimiter = ',')]
    pub templates: Vec<TemplateSpec>,
    /// The durability level of every tenant [default: bucket; in a rack loss, each for half of them]
    #[arg(long, global = true)]
    pub durability: Option<Durability>,
    /// Each server's link to the store [default: 125; 1250 for `scan`]
    #[arg(long, global = true)]
    pub client_mb_per_s: Option<u64>,
    /// The store's egress, shared by all servers [default: 500, or one link if that is faster; in a rack loss, 0.7 for each lost tenant]
    #[arg(long, global = true)]
    pub total_mb_per_s: Option<u64>,
    /// The store's objects, which later runs reuse [default: `store` in the work directory]
    #[arg(long, global = true, env = "PAGEFILL_BENCH_STORE_DIRECTORY")]
    pub store_directory: Option<PathBuf>,
    /// Holds the servers' disks and logs
    #[arg(
        long,
        global = true,
        env = "PAGEFILL_BENCH_WORK_DIRECTORY",
        default_value = "target/bench"
    )]
    pub work_directory: PathBuf,
    /// Abort when the work directory's file system has less free space than this
    #[arg(long, global = true, default_value = "5GB")]
    pub min_free_space: ByteSize,
    /// A request that takes longer counts as an error [default: 30s; 5s in a rack loss]
    #[arg(long, global = true, value_parser = humantime::parse_duration)]
    pub request_timeout: Option<Duration>,
    /// Also write the summary and every sample to this file
    #[arg(long, global = true, value_name = "PATH")]
    pub json: Option<PathBuf>,
    #[command(flatten)]
    pub catalog: CatalogOptions,
}

impl Options {
    pub fn find_binary(&self) -> Result<PathBuf> {
        locate_binary(self.pagefill.clone())
    }

    pub fn get_template_specs(&self, defaults: &[&str]) -> Result<Vec<TemplateSpec>> {
        match self.templates.is_empty() {
            true => defaults.iter().map(|text| text.parse()).collect(),
            false => Ok(self.templates.clone()),
        }
    }

    pub fn get_client_mb_per_s(&self) -> u64 {
        self.client_mb_per_s.unwrap_or(125)
    }

    pub fn get_total_mb_per_s(&self) -> u64 {
        self.total_mb_per_s
            .unwrap_or(self.get_client_mb_per_s().max(500))
    }

    /// Returns the rate, in MB/s, at which `server_count` servers can read from the store.
    pub fn get_link_capacity(&self, server_count: usize) -> f64 {
        (self.get_client_mb_per_s() * server_count as u64).min(self.get_total_mb_per_s()) as f64
    }

    /// Returns an error once free space falls below `min_free_space`.
    pub async fn guard_free_space(&self) -> Result<Infallible> {
        std::fs::create_dir_all(&self.work_directory)?;
        loop {
            let stats = rustix::fs::statvfs(&self.work_directory)?;
            let free_space = ByteSize(stats.f_bavail * stats.f_frsize);
            ensure!(
                free_space >= self.min_free_space,
                "{} has {free_space} free, which is below --min-free-space {}",
                self.work_directory.display(),
                self.min_free_space
            );
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

/// Returns `path`, or else the `pagefill` beside this program.
pub fn locate_binary(path: Option<PathBuf>) -> Result<PathBuf> {
    let path = path.unwrap_or(std::env::current_exe()?.with_file_name("pagefill"));
    ensure!(
        path.is_file(),
        "{} does not exist; run `cargo build --release`",
        path.display()
    );
    Ok(path)
}

/// Creates `directory` and keeps other benchmarks out of it until the returned file is closed.
fn lock_directory(directory: &Path) -> Result<File> {
    std::fs::create_dir_all(directory)?;
    let lock = File::create(directory.join("bench.lock"))?;
    lock.try_lock()
        .with_context(|| format!("another benchmark uses {}", directory.display()))?;
    Ok(lock)
}

pub struct Environment<T = Template> {
    pub options: Options,
    pub store: Store,
    pub catalog: Catalog,
    pub templates: Vec<T>,
    pub run_directory: PathBuf,
    _locks: [File; 2],
}

impl<T> Environment<T> {
    /// Prepares `specs` with a server that has `aging_arguments`, then starts the store with the
    /// limits of the measurement.
    pub async fn start_with_specs(
        options: &Options,
        specs: &[impl TemplateSource<Template = T>],
        aging_arguments: &[String],
    ) -> Result<Self> {
        let work_directory = &options.work_directory;
        let store_directory = options
            .store_directory
            .clone()
            .unwrap_or(work_directory.join("store"));
        let locks = [
            lock_directory(work_directory)?,
            lock_directory(&store_directory)?,
        ];
        let run_directory = work_directory.join("run");
        if run_directory.exists() {
            std::fs::remove_dir_all(&run_directory)?;
        }

        // Every build under test gets the same stand-in.
        let start_store = async |arguments: &[String]| {
            let mut store =
                Store::start(&locate_binary(None)?, &store_directory, arguments).await?;
            store.location.binary = options.find_binary()?;
            anyhow::Ok(store)
        };
        let arguments = PREPARATION_STORE_ARGUMENTS.map(String::from);
        let store = start_store(&arguments).await?;
        let catalog = Catalog::new(&store.location, &options.catalog);
        catalog.tenants.delete_prefix("").await?;
        let templates = catalog.prepare_templates(specs, aging_arguments, &run_directory);
        let templates = templates.await?;
        drop(store);

        let mut arguments = options.store_arguments.clone();
        arguments.push(format!(
            "--client-mb-per-s={}",
            options.get_client_mb_per_s()
        ));
        arguments.push(format!("--total-mb-per-s={}", options.get_total_mb_per_s()));
        let store = start_store(&arguments).await?;
        tracing::info!(
            "store runs with {arguments:?}; logs are in {}",
            run_directory.display()
        );
        Ok(Self {
            options: options.clone(),
            catalog: Catalog::new(&store.location, &options.catalog),
            store,
            templates,
            run_directory,
            _locks: locks,
        })
    }
}

impl Environment {
    /// Starts with the templates of `--templates`, or else `default_templates`.
    pub async fn start(options: &Options, default_templates: &[&str]) -> Result<Self> {
        let specs = options.get_template_specs(default_templates)?;
        Self::start_with_specs(options, &specs, &options.serve_arguments).await
    }

    /// Creates `tenant_count` tenants from `templates`.
    pub async fn create_tenants(
        &self,
        templates: &[Template],
        tenant_count: usize,
    ) -> Result<Vec<Arc<Tenant>>> {
        let ranks = 0..tenant_count;
        let tenants: Vec<_> = ranks
            .map(|rank| Arc::new(describe_tenant(rank, templates)))
            .collect();
        let sources = tenants
            .iter()
            .map(|tenant| (tenant.name.as_str(), tenant.template.spec.to_string()));
        self.catalog.create_tenants(sources).await?;
        Ok(tenants)
    }

    /// Empties the bucket and creates `tenant_count` tenants from `templates`, with no server.
    pub async fn create_deployment(
        &self,
        templates: &[Template],
        tenant_count: usize,
    ) -> Result<Deployment> {
        self.catalog.tenants.delete_prefix("").await?;
        let tenants = self.create_tenants(templates, tenant_count).await?;
        let arguments = &self.options.serve_arguments;
        Ok(Deployment {
            cluster: Cluster::new(&self.store.location, &self.run_directory, arguments),
            tenants,
            options: self.options.clone(),
        })
    }

    /// Returns the size of the tenant's current layers. If the server does not report it, returns
    /// that of all its objects, which include restore points.
    pub async fn get_stored_megabytes(&self, servers: &Servers, tenant: &Tenant) -> Result<f64> {
        let status = servers.select_admin().get_tenant(&tenant.name).await?;
        let bytes = match status
            .other_fields
            .get("stored_bytes")
            .and_then(|value| value.as_u64())
        {
            Some(bytes) => bytes,
            None => self.catalog.measure_stored_bytes(&tenant.template).await?,
        };
        Ok(bytes as f64 / 1e6)
    }

    /// Runs `future` and returns its output with what the store served meanwhile.
    pub async fn measure_store_usage<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Result<(T, StoreUsage)> {
        let before = self.store.client.get_stats().await?;
        let output = future.await;
        let after = self.store.client.get_stats().await?;
        Ok((output, StoreUsage::between(&before, &after)))
    }
}

/// Tenants and their servers. Dropping it kills the servers and deletes their data.
pub struct Deployment {
    pub cluster: Cluster,
    pub tenants: Vec<Arc<Tenant>>,
    options: Options,
}

impl Deployment {
    /// Starts `server_count` more servers, spread over the racks numbered `racks`, and returns
    /// clients of these.
    pub async fn add_servers(
        &mut self,
        server_count: usize,
        racks: std::ops::Range<usize>,
    ) -> Result<Servers> {
        let racks = racks.cycle().take(server_count);
        let rack_names: Vec<_> = racks.map(|rack| format!("rack-{rack}")).collect();
        let first_index = self.cluster.servers.len();
        self.cluster.add_servers(&rack_names).await?;
        let urls = self.cluster.servers[first_index..].iter().map(Server::url);
        Servers::new(urls, &self.options, &Tokens::default())
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for server in &self.cluster.servers {
            let _ = server.kill();
        }
        for server in self.cluster.servers.drain(..) {
            let directory = server.data_directory.clone();
            drop(server);
            let _ = std::fs::remove_dir_all(directory);
        }
    }
}
