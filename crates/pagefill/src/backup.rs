//! The commands that work on the bucket alone: `import`, `restore`, `fork` and `verify`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pagefill_format::{TenantName, Txid};
use pagefill_server::TimeArgument;
use pagefill_storage::{
    BackupReport, Progress, RestoreTarget, fork_tenant, import_database, restore_database,
    verify_tenant,
};
use pagefill_store::{Store, StoreOptions, Tuning};
use serde_json::json;

use crate::import_source::{FILE_SUFFIXES, StableImage, append_suffix};
use crate::output::{create_progress_bar, format_bytes, print_result};

#[derive(Args)]
struct BackupOptions {
    #[command(flatten)]
    store: StoreOptions,

    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl BackupOptions {
    /// Runs `operation` with a progress bar, and prints its report after `past_tense_verb`.
    async fn run_operation(
        &self,
        past_tense_verb: &str,
        tenant: &TenantName,
        operation: impl AsyncFnOnce(&Store, Progress<'_>) -> Result<BackupReport>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let store = Store::connect(&self.store, Tuning::default())?;
        let bar = create_progress_bar(tenant.as_str());
        let update_bar = |done_bytes, total_bytes| {
            bar.set_length(total_bytes);
            bar.set_position(done_bytes);
        };
        let BackupReport {
            txid,
            page_size,
            page_count,
            layer_count,
            stored_bytes,
        } = operation(&store, &update_bar).await?;
        drop(bar);
        let seconds = start_time.elapsed().as_secs_f64();
        let json = json!({
            "tenant": tenant, "txid": txid, "page_size": page_size, "page_count": page_count,
            "layer_count": layer_count, "stored_bytes": stored_bytes, "seconds": seconds,
        });
        let (size, stored_size) = (
            format_bytes(page_size.to_byte_count(page_count)),
            format_bytes(stored_bytes),
        );
        let text = format!(
            "{past_tense_verb} {tenant} at txid {txid} in {seconds:.1} s: {size}, stored as {stored_size}."
        );
        print_result(self.json, json, text)
    }
}

#[derive(Args)]
#[group(multiple = false)]
struct TargetOptions {
    /// State after this transaction [default: the latest]
    #[arg(long, value_name = "N")]
    txid: Option<Txid>,

    /// State at this time, such as `2027-01-07T13:05:00Z`, `1799327100` or `10m ago`
    #[arg(long, value_name = "TIME")]
    timestamp: Option<TimeArgument>,
}

impl TargetOptions {
    async fn resolve_target(&self, store: &Store) -> Result<RestoreTarget> {
        Ok(match (self.txid, self.timestamp) {
            (Some(txid), _) => RestoreTarget::Txid(txid),
            (None, Some(time)) => {
                store.synchronize_clock().await?;
                RestoreTarget::Timestamp(time.resolve(store.get_unix_time_ms()))
            }
            (None, None) => RestoreTarget::Latest,
        })
    }
}

#[derive(Args)]
pub struct ImportArgs {
    /// Tenant to create: 1 to 63 letters, digits, `-` and `_`
    tenant: TenantName,

    /// SQLite database; a `-wal` or `-journal` file beside it is taken into account
    file: PathBuf,

    /// Upload from a copy in TMPDIR, so that writers of a rollback-mode database wait only for the copy
    #[arg(long)]
    copy: bool,

    #[command(flatten)]
    options: BackupOptions,
}

impl ImportArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            file,
            copy,
            options,
        } = self;
        let import = async |store: &Store, progress: Progress<'_>| {
            let directory = tempfile::Builder::new()
                .prefix("pagefill-import-")
                .tempdir()?;
            let (source_path, copy_path) = (file.clone(), directory.path().join("copy.db"));
            let image = tokio::task::spawn_blocking(move || {
                let image = StableImage::create(&source_path, &copy_path, copy)?;
                image.check().map(|()| image)
            })
            .await?
            .with_context(|| format!("cannot import {}", file.display()))?;
            Ok(import_database(store, &tenant, &image.path, progress).await?)
        };
        options.run_operation("Imported", &tenant, import).await
    }
}

#[derive(Args)]
pub struct RestoreArgs {
    /// Tenant to read
    tenant: TenantName,

    /// SQLite file to create; it must not exist
    file: PathBuf,

    #[command(flatten)]
    target: TargetOptions,

    #[command(flatten)]
    options: BackupOptions,
}

impl RestoreArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            file,
            target,
            options,
        } = self;
        // SQLite would apply a stale log or journal to the restored file and corrupt it.
        for path in FILE_SUFFIXES.map(|suffix| append_suffix(&file, suffix)) {
            ensure!(
                path.symlink_metadata().is_err(),
                "{} already exists; remove it or choose another FILE",
                path.display()
            );
        }
        let restore = async |store: &Store, progress: Progress<'_>| {
            Ok(restore_database(
                store,
                &tenant,
                &file,
                target.resolve_target(store).await?,
                progress,
            )
            .await?)
        };
        options.run_operation("Restored", &tenant, restore).await
    }
}

#[derive(Args)]
pub struct ForkArgs {
    /// Tenant to read
    source: TenantName,

    /// Tenant to create
    tenant: TenantName,

    #[command(flatten)]
    target: TargetOptions,

    #[command(flatten)]
    options: BackupOptions,
}

impl ForkArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            source,
            tenant,
            target,
            options,
        } = self;
        let fork = async |store: &Store, _: Progress<'_>| {
            Ok(fork_tenant(store, &source, &tenant, target.resolve_target(store).await?).await?)
        };
        options
            .run_operation(&format!("Forked {source} as"), &tenant, fork)
            .await
    }
}

#[derive(Args)]
pub struct VerifyArgs {
    /// Tenant to check
    tenant: TenantName,

    #[command(flatten)]
    options: BackupOptions,
}

impl VerifyArgs {
    pub async fn run(self) -> Result<()> {
        let Self { tenant, options } = self;
        let verify = async |store: &Store, progress: Progress<'_>| {
            Ok(verify_tenant(store, &tenant, progress).await?)
        };
        options.run_operation("Verified", &tenant, verify).await
    }
}
