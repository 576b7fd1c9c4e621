//! The commands that need no server: `restore`, `fork` and `verify`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use pagefill_format::TenantName;
use pagefill_import::{FILE_SUFFIXES, append_suffix};
use pagefill_storage::{
    BackupReport, Progress, StorageError, TenantBucket, check_not_copy, fork_tenant,
    list_all_names, restore_database, verify_shipped_state, verify_tenant,
};
use pagefill_store::{Priority, Store, StoreOptions, Tuning};
use serde_json::json;

use crate::destination::Destination;
use crate::output::{create_progress_bar, format_bytes, print_result};
use crate::provision;
use crate::target::BackupTargetOptions;

const VERIFY_CONCURRENCY: usize = 16;

#[derive(Args)]
pub struct BackupOptions {
    #[command(flatten)]
    pub store: StoreOptions,

    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl BackupOptions {
    /// Runs `operation` with a progress bar, and prints its report after `past_tense_verb`.
    pub async fn run_operation(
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
pub struct RestoreArgs {
    /// Tenant to read
    tenant: TenantName,

    /// SQLite file to create; it must not exist
    file: PathBuf,

    #[command(flatten)]
    target: BackupTargetOptions,

    #[command(flatten)]
    destination: Destination,
}

impl RestoreArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            file,
            target,
            destination,
        } = self;
        // SQLite would apply a stale log or journal to the restored file and corrupt it.
        for path in FILE_SUFFIXES.map(|suffix| append_suffix(&file, suffix)) {
            ensure!(
                path.symlink_metadata().is_err(),
                "{} already exists; remove it or choose another FILE",
                path.display()
            );
        }
        let options = match destination {
            Destination::Store(options) => options,
            Destination::Server(admin) => {
                let target = target.list_parameters()?;
                return provision::download_database(&admin, &tenant, &file, &target).await;
            }
        };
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
    target: BackupTargetOptions,

    #[command(flatten)]
    destination: Destination,
}

impl ForkArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            source,
            tenant,
            target,
            destination,
        } = self;
        let options = match destination {
            Destination::Store(options) => options,
            Destination::Server(admin) => {
                let target = target.list_parameters()?;
                return provision::fork_tenant(&admin, &source, &tenant, &target).await;
            }
        };
        let fork = async |store: &Store, _: Progress<'_>| {
            check_not_copy(store).await?;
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
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    tenant: Option<TenantName>,

    /// Check every tenant
    #[arg(long)]
    all: bool,

    /// Accept that a replicated tenant's servers may hold later commits than the bucket
    #[arg(long)]
    shipped: bool,

    #[command(flatten)]
    options: BackupOptions,
}

impl VerifyArgs {
    async fn verify(
        &self,
        store: &Store,
        tenant: &TenantName,
        progress: Progress<'_>,
    ) -> Result<BackupReport, StorageError> {
        match self.shipped {
            true => verify_shipped_state(store, tenant, progress).await,
            false => verify_tenant(store, tenant, progress).await,
        }
    }

    async fn verify_all(&self) -> Result<()> {
        let start_time = Instant::now();
        let store = &Store::connect(&self.options.store, Tuning::default())?;
        let tenants = list_all_names(store).await?;
        ensure!(
            !tenants.is_empty(),
            "{} has no tenants",
            self.options.store.store
        );
        let verify = async |tenant| {
            match self.verify(store, tenant, &|_, _| {}).await {
                // It was deleted, or its creation has not finished.
                Err(StorageError::TenantNotFound(_)) => {
                    let bucket = TenantBucket::new(store, tenant);
                    bucket
                        .read_existing_manifest(Priority::Bulk)
                        .await
                        .map(|_| None)
                }
                result => result.map(Some),
            }
        };
        let mut results = stream::iter(&tenants)
            .map(async |tenant| (tenant, verify(tenant).await))
            .buffer_unordered(VERIFY_CONCURRENCY);
        let bar = ProgressBar::new(tenants.len() as u64).with_finish(ProgressFinish::AndClear);
        let (mut verified_count, mut stored_bytes, mut failures) = (0, 0, BTreeMap::new());
        while let Some((tenant, result)) = results.next().await {
            match result {
                Ok(None) => {}
                Ok(Some(report)) => {
                    verified_count += 1;
                    stored_bytes += report.stored_bytes;
                }
                Err(error) => {
                    bar.suspend(|| eprintln!("error: tenant {tenant}: {error}"));
                    failures.insert(tenant, error.to_string());
                }
            }
            bar.inc(1);
        }
        drop(bar);
        let (seconds, size) = (
            start_time.elapsed().as_secs_f64(),
            format_bytes(stored_bytes),
        );
        let json = json!({
            "verified_count": verified_count, "stored_bytes": stored_bytes, "failures": failures,
            "seconds": seconds,
        });
        let text =
            format!("Verified {verified_count} tenants in {seconds:.1} s, stored as {size}.");
        print_result(self.options.json, json, text)?;
        ensure!(
            failures.is_empty(),
            "{} of {} tenants failed",
            failures.len(),
            tenants.len()
        );
        Ok(())
    }

    pub async fn run(self) -> Result<()> {
        let Some(tenant) = &self.tenant else {
            return self.verify_all().await;
        };
        let verify = async |store: &Store, progress: Progress<'_>| {
            Ok(self.verify(store, tenant, progress).await?)
        };
        self.options.run_operation("Verified", tenant, verify).await
    }
}
