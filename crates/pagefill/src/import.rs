//! `pagefill import`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::{ProgressBar, ProgressFinish};
use pagefill_format::TenantName;
use pagefill_import::{
    ActivationOutcome, Activator, CheckOptions, CheckPolicy, CutoverToken, FullTextPolicy,
    ImportMethod, Importer, ReplicaAccess, Source,
};
use pagefill_storage::{Progress, StorageError, check_not_copy};
use pagefill_store::{Credentials, Store, Tuning};
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::backup::BackupOptions;
use crate::destination::Destination;
use crate::output::{format_bytes, print_result};
use crate::process::run_until_signal;
use crate::provision::upload_database;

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
    /// name; a tenant that exists is skipped if it holds its source's data, and is a failure otherwise
    #[arg(long, value_name = "LOCATION", conflicts_with = "tenant")]
    all: Option<PathBuf>,

    /// Follow the replica, and create the tenant once `pagefill cutover` has run on its database
    /// with the token that this prints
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

    /// Import a file that is written meanwhile, or a replica without --follow, although the tenant
    /// may then lack commits
    #[arg(long, conflicts_with_all = ["follow", "cutover"])]
    accept_missing_commits: bool,

    /// Import a schema with a function, a decimal number or a foreign key that the servers may evaluate differently
    #[arg(long)]
    accept_server_semantics: bool,

    /// The servers' --max-value-size; a database with a larger row is refused
    #[arg(long, env = "PAGEFILL_MAX_VALUE_SIZE", default_value = "16MiB")]
    max_value_size: ByteSize,

    /// Rebuild for the tenant each full-text index that differs from its content
    #[arg(long)]
    rebuild_fts: bool,

    /// Import full-text indexes as they are, although they have no content or differ from it; with
    /// --rebuild-fts, only those without content
    #[arg(long)]
    accept_unverified_fts: bool,

    #[command(flatten)]
    source_options: SourceOptions,

    #[command(flatten)]
    destination: Destination,
}

#[derive(Args)]
struct SourceOptions {
    /// URL of the replica's S3-compatible service [default: that of --store]
    #[arg(long, env = "PAGEFILL_SOURCE_ENDPOINT", value_name = "URL")]
    source_endpoint: Option<String>,

    /// Region of the replica [default: that of --store]
    #[arg(long, env = "PAGEFILL_SOURCE_REGION", value_name = "NAME")]
    source_region: Option<String>,

    /// Access key for the replica [default: that of --store]
    #[arg(long, env = "PAGEFILL_SOURCE_ACCESS_KEY_ID", value_name = "ID")]
    #[arg(requires = "source_secret_access_key")]
    source_access_key_id: Option<String>,

    /// Its secret; the variable keeps it out of the process list
    #[arg(long, env = "PAGEFILL_SOURCE_SECRET_ACCESS_KEY", value_name = "SECRET")]
    #[arg(requires = "source_access_key_id")]
    source_secret_access_key: Option<String>,
}

impl SourceOptions {
    fn to_replica_access(&self) -> ReplicaAccess {
        let key = (self.source_access_key_id.clone()).zip(self.source_secret_access_key.clone());
        ReplicaAccess {
            endpoint: self.source_endpoint.clone(),
            region: self.source_region.clone(),
            credentials: key.map(|(access_key_id, secret_access_key)| Credentials {
                access_key_id,
                secret_access_key,
            }),
        }
    }
}

fn format_following(tenant: &TenantName, txid: u64, token: CutoverToken) -> String {
    format!(
        "Following {tenant} from TXID {txid:016x}; it is ready for `pagefill cutover --token {token} FILE`."
    )
}

fn print_activation_outcome(tenant: &TenantName, outcome: ActivationOutcome) {
    match outcome {
        ActivationOutcome::Created => eprintln!("Tenant {tenant} has been created."),
        ActivationOutcome::Cancelled => {
            eprintln!("Tenant {tenant} has not been created, and will not appear.")
        }
        ActivationOutcome::CreatorUnknown => eprintln!(
            "error: tenant {tenant} exists, but another import or an undeletion may have created it"
        ),
        ActivationOutcome::Unknown(error) => eprintln!(
            "error: tenant {tenant} may yet appear ({error:#}); run this import again, or \
             `pagefill cutover --undo`, which cancels it"
        ),
    }
}

impl ImportArgs {
    fn create_importer<'a>(
        &self,
        store: &'a Store,
        activator: &'a Activator<'a>,
        source_count: usize,
    ) -> Importer<'a> {
        let policy = CheckPolicy {
            full_text: FullTextPolicy {
                rebuilds_stale: self.rebuild_fts,
                accepts_unverified: self.accept_unverified_fts,
            },
            accepts_server_semantics: self.accept_server_semantics,
        };
        let method = if self.follow {
            ImportMethod::Follow(CutoverToken::generate(policy))
        } else if self.cutover {
            ImportMethod::Cutover
        } else {
            ImportMethod::Snapshot {
                is_copy_forced: self.copy,
                accepts_missing_commits: self.accept_missing_commits,
            }
        };
        // A small schema can take any amount of memory to compile, and would fail on a server too.
        let max_heap_size = pagefill_sql::Limits::default().max_sqlite_heap_size;
        pagefill_sqlite::set_heap_limit(max_heap_size.as_u64());
        let options = CheckOptions {
            max_value_size: self.max_value_size,
            policy,
        };
        Importer::new(store, activator, method, options, self.jobs, source_count)
    }

    async fn import_all(
        &self,
        options: &BackupOptions,
        location: &Path,
        activator: &Activator<'_>,
    ) -> Result<()> {
        let start_time = Instant::now();
        let store = Store::connect(&options.store, Tuning::default())?;
        check_not_copy(&store).await?;
        let (access, print_warning) = (self.source_options.to_replica_access(), |message| {
            eprintln!("warning: {message}")
        });
        let sources = (access
            .list_sources(location, &options.store, &print_warning)
            .await)
            .with_context(|| format!("cannot import {}", location.display()))?;
        let total_count = sources.len();
        let importer = &self.create_importer(&store, activator, total_count);
        let bar = &ProgressBar::new(total_count as u64).with_finish(ProgressFinish::AndClear);
        let print_progress = |line: String| bar.suspend(|| eprintln!("{line}"));
        let import = async |(tenant, source): (TenantName, Source)| {
            let report_following =
                |txid, token| print_progress(format_following(&tenant, txid, token));
            let result =
                importer.import_source(&tenant, source.clone(), &|_, _| {}, report_following);
            let result = match result.await {
                Err(error)
                    if matches!(error.downcast_ref(), Some(StorageError::TenantExists(_))) =>
                {
                    (importer.verify_existing_tenant(&tenant, source).await).map(|()| None)
                }
                result => result.map(Some),
            };
            (tenant, result)
        };
        let mut results: FuturesUnordered<_> = sources.into_iter().map(import).collect();
        let (mut imported_count, mut stored_bytes) = (0, 0);
        let (mut skipped_tenants, mut failures) = (Vec::new(), BTreeMap::new());
        while let Some((tenant, result)) = results.next().await {
            let line = match result {
                Ok(Some(report)) => {
                    imported_count += 1;
                    stored_bytes += report.stored_bytes;
                    format!("Imported {tenant}.")
                }
                Ok(None) => {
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
        print_result(options.json, json, text)?;
        let failed_count = failures.len();
        ensure!(
            failed_count == 0,
            "{failed_count} of {total_count} tenants failed"
        );
        Ok(())
    }

    async fn upload_file(&self, admin: &AdminOptions) -> Result<()> {
        let (Some(tenant), Some(path)) = (&self.tenant, &self.source) else {
            bail!("--all needs --store");
        };
        ensure!(
            !(self.follow || self.cutover || path.is_dir() || path.starts_with("s3:")),
            "--follow, --cutover and a Litestream replica need --store"
        );
        let mut query = vec![
            ("rebuild_fts", json!(self.rebuild_fts)),
            ("accept_unverified_fts", json!(self.accept_unverified_fts)),
        ];
        // A server of `0059abb1` refuses this parameter.
        if self.accept_server_semantics {
            query.push(("accept_server_semantics", json!(true)));
        }
        upload_database(
            admin,
            tenant,
            path,
            self.copy,
            self.accept_missing_commits,
            &query,
        )
        .await
    }

    pub async fn run(self) -> Result<()> {
        let options = match &self.destination {
            Destination::Store(options) => options,
            Destination::Server(admin) => return run_until_signal(self.upload_file(admin)).await,
        };
        let activator = Activator::new(&options.store);
        let result = run_until_signal(self.import_sources(options, &activator)).await;
        for (tenant, outcome) in activator.settle_activations().await {
            print_activation_outcome(&tenant, outcome);
        }
        result
    }

    async fn import_sources(
        &self,
        options: &BackupOptions,
        activator: &Activator<'_>,
    ) -> Result<()> {
        let (Some(tenant), Some(location)) = (&self.tenant, &self.source) else {
            let location = self.all.as_ref().expect("clap requires --all");
            return self.import_all(options, location, activator).await;
        };
        let source =
            (self.source_options.to_replica_access()).resolve_source(location, &options.store)?;
        let import = async |store: &Store, progress: Progress<'_>| {
            check_not_copy(store).await?;
            let report_following =
                |txid, token| eprintln!("\n{}", format_following(tenant, txid, token));
            let importer = self.create_importer(store, activator, 1);
            (importer.import_source(tenant, source, progress, report_following)).await
        };
        options.run_operation("Imported", tenant, import).await
    }
}
