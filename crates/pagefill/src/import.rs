//! `pagefill import`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::{ProgressBar, ProgressFinish};
use pagefill_format::TenantName;
use pagefill_storage::{
    BackupReport, Progress, StorageError, TenantBucket, check_not_copy, finish_deletion,
};
use pagefill_store::{Store, Tuning};
use serde_json::json;
use tokio::sync::Semaphore;

use crate::backup::BackupOptions;
use crate::import_activation::Activator;
use crate::import_discovery::{Source, SourceOptions};
use crate::import_source::StableImage;
use crate::litestream::{Follower, import_with_cutover};
use crate::output::{format_bytes, print_result};
use crate::process::run_until_signal;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll is a billed listing, so all replicas together are polled at most 100 times a second.
const POLL_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(10);

#[derive(Args)]
pub struct ImportArgs {
    /// Tenant to create: 1 to 63 letters, digits, `-` and `_`
    #[arg(required_unless_present = "all")]
    tenant: Option<TenantName>,

    /// SQLite database, with its `-wal` or `-journal` file if it has one, or a Litestream 0.5
    /// replica: a directory or s3://BUCKET/PREFIX
    #[arg(required_unless_present = "all")]
    source: Option<PathBuf>,

    /// Import each database or replica in this directory or below this prefix, as a tenant of its
    /// name; tenants that exist are skipped
    #[arg(long, value_name = "LOCATION", conflicts_with = "tenant")]
    all: Option<PathBuf>,

    /// Follow the replica, and create the tenant once `pagefill cutover` has run on its database
    #[arg(long)]
    follow: bool,

    /// Upload a WAL-mode file while it is in use, then make it refuse writes and upload the rest
    #[arg(long, conflicts_with_all = ["follow", "copy"])]
    cutover: bool,

    /// Databases to read and upload at once
    #[arg(long, value_name = "N", default_value = "16")]
    jobs: NonZeroUsize,

    /// Upload from a copy in TMPDIR, so that writers of a rollback-mode database wait only for the copy
    #[arg(long)]
    copy: bool,

    /// The servers' --max-value-size; a database with a larger row is refused
    #[arg(long, env = "PAGEFILL_MAX_VALUE_SIZE", default_value = "16MiB")]
    max_value_size: ByteSize,

    #[command(flatten)]
    source_options: SourceOptions,

    #[command(flatten)]
    options: BackupOptions,
}

/// What the imports of one command share.
struct Importer<'a> {
    arguments: &'a ImportArgs,
    store: &'a Store,
    activator: &'a Activator<'a>,
    /// An import holds a permit until it has finished, or has begun to follow.
    permits: Semaphore,
    poll_interval: Duration,
}

impl<'a> Importer<'a> {
    fn new(
        arguments: &'a ImportArgs,
        store: &'a Store,
        activator: &'a Activator<'a>,
        source_count: usize,
    ) -> Self {
        Self {
            arguments,
            store,
            activator,
            permits: Semaphore::new(arguments.jobs.get().min(source_count)),
            poll_interval: MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_REPLICA * source_count as u32),
        }
    }

    async fn import_file(
        &self,
        tenant: &TenantName,
        path: PathBuf,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        // Checking the file can take minutes.
        let bucket = TenantBucket::new(self.store, tenant);
        if self.arguments.all.is_some() && !finish_deletion(&bucket).await? {
            bail!(StorageError::TenantExists(tenant.clone()));
        }
        let (source_path, is_copy_forced) = (path.clone(), self.arguments.copy);
        let max_value_size = self.arguments.max_value_size;
        let image = tokio::task::spawn_blocking(move || {
            let mut image = StableImage::create(&source_path, is_copy_forced)?;
            image.check(max_value_size).map(|()| image)
        })
        .await?
        .with_context(|| format!("cannot import {}", path.display()))?;
        image.upload(self.store, tenant, progress).await
    }

    /// Calls `report_following` with the replica's TXID once a cutover would be quick.
    async fn import_source(
        &self,
        tenant: &TenantName,
        source: Source,
        progress: Progress<'_>,
        report_following: impl FnOnce(u64),
    ) -> Result<BackupReport> {
        let permit = self.permits.acquire().await?;
        let max_value_size = self.arguments.max_value_size;
        let replica = match source {
            Source::File(path) if self.arguments.follow => bail!(
                "--follow needs a Litestream replica, but {} is not a directory or an s3:// URL; a file takes --cutover",
                path.display()
            ),
            Source::File(path) if self.arguments.cutover => {
                return import_with_cutover(
                    self.store,
                    tenant,
                    path,
                    max_value_size,
                    self.activator,
                    progress,
                )
                .await;
            }
            Source::Replica(_) if self.arguments.cutover => {
                bail!("--cutover needs the database file; a replica takes --follow")
            }
            Source::File(path) => return self.import_file(tenant, path, progress).await,
            Source::Replica(replica) => replica,
            Source::LegacyReplica => {
                let is_absent = finish_deletion(&TenantBucket::new(self.store, tenant)).await?;
                ensure!(is_absent, StorageError::TenantExists(tenant.clone()));
                bail!(
                    "it is a replica of Litestream 0.3, which is not supported; import its database, or the file that `litestream restore` writes"
                )
            }
        };
        let awaits_cutover = self.arguments.follow;
        let mut follower = Follower::start(
            self.store,
            tenant,
            replica,
            awaits_cutover,
            max_value_size,
            progress,
        )
        .await?;
        if awaits_cutover {
            follower.write_checkpoint(progress).await?;
            drop(permit);
            (follower.wait_for_fence(self.poll_interval, report_following)).await?;
        }
        follower.activate(self.activator, progress).await
    }
}

fn format_following(tenant: &TenantName, txid: u64) -> String {
    format!("Following {tenant} from TXID {txid:016x}; it is ready for `pagefill cutover`.")
}

impl ImportArgs {
    async fn import_all(&self, location: &Path, activator: &Activator<'_>) -> Result<()> {
        let start_time = Instant::now();
        let store = Store::connect(&self.options.store, Tuning::default())?;
        check_not_copy(&store).await?;
        let sources = (self
            .source_options
            .list_sources(location, &self.options.store)
            .await)
            .with_context(|| format!("cannot import {}", location.display()))?;
        let total_count = sources.len();
        let importer = &Importer::new(self, &store, activator, total_count);
        let bar = &ProgressBar::new(total_count as u64).with_finish(ProgressFinish::AndClear);
        let print_progress = |line: String| bar.suspend(|| eprintln!("{line}"));
        let import = async |(tenant, source)| {
            let report_following = |txid| print_progress(format_following(&tenant, txid));
            let result = importer.import_source(&tenant, source, &|_, _| {}, report_following);
            let result = result.await;
            (tenant, result)
        };
        let mut results: FuturesUnordered<_> = sources.into_iter().map(import).collect();
        let (mut imported_count, mut stored_bytes) = (0, 0);
        let (mut skipped_tenants, mut failures) = (Vec::new(), BTreeMap::new());
        while let Some((tenant, result)) = results.next().await {
            let line = match result {
                Ok(report) => {
                    imported_count += 1;
                    stored_bytes += report.stored_bytes;
                    format!("Imported {tenant}.")
                }
                Err(error)
                    if matches!(error.downcast_ref(), Some(StorageError::TenantExists(_))) =>
                {
                    skipped_tenants.push(tenant.clone());
                    format!("Skipped {tenant}, which already exists.")
                }
                Err(error) => {
                    failures.insert(tenant.clone(), format!("{error:#}"));
                    format!("error: tenant {tenant}: {error:#}")
                }
            };
            bar.inc(1);
            print_progress(format!("[{}/{total_count}] {line}", bar.position()));
        }
        bar.finish_and_clear();
        skipped_tenants.sort();
        let seconds = start_time.elapsed().as_secs_f64();
        let text = format!(
            "Imported {imported_count} tenants in {seconds:.1} s, stored as {}. Skipped {} that already exist.",
            format_bytes(stored_bytes),
            skipped_tenants.len()
        );
        let json = json!({
            "imported_count": imported_count, "stored_bytes": stored_bytes,
            "skipped_tenants": skipped_tenants, "failures": failures, "seconds": seconds,
        });
        print_result(self.options.json, json, text)?;
        let failed_count = failures.len();
        ensure!(
            failed_count == 0,
            "{failed_count} of {total_count} tenants failed"
        );
        Ok(())
    }

    pub async fn run(self) -> Result<()> {
        let activator = Activator::new(&self.options.store);
        let result = run_until_signal(self.import_sources(&activator)).await;
        activator.settle_activations().await;
        result
    }

    async fn import_sources(&self, activator: &Activator<'_>) -> Result<()> {
        let (Some(tenant), Some(location)) = (&self.tenant, &self.source) else {
            let location = self.all.as_ref().expect("clap requires --all");
            return self.import_all(location, activator).await;
        };
        let source = (self.source_options).resolve_source(location, &self.options.store)?;
        let import = async |store: &Store, progress: Progress<'_>| {
            check_not_copy(store).await?;
            let report_following = |txid| eprintln!("\n{}", format_following(tenant, txid));
            let importer = Importer::new(self, store, activator, 1);
            (importer.import_source(tenant, source, progress, report_following)).await
        };
        self.options.run_operation("Imported", tenant, import).await
    }
}
