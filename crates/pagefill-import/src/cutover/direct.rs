//! `pagefill import --cutover`: moves a WAL-mode database from its own file, without a replica.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagefill_format::TenantName;
use pagefill_storage::{BackupReport, IncrementalImport, Progress, StorageError, run_blocking};
use pagefill_store::Store;

use super::fence::{add_activation, install_fence, is_fenced, read_pending_imports};
use super::live_database::{
    LiveDatabase, begin_read_transaction, check_no_page_checksums, open_database,
};
use crate::activation::Activator;
use crate::check::{CheckOptions, check_late_changes};
use crate::mirror::Mirror;

/// Uploads the database at `path` while it is in use, fences it, and uploads what has changed. After
/// an unfinished import of `tenant`, only the pages that differ from that are uploaded.
pub async fn import_with_cutover(
    store: &Store,
    tenant: &TenantName,
    path: PathBuf,
    options: CheckOptions,
    activator: &Activator<'_>,
    progress: Progress<'_>,
) -> Result<BackupReport> {
    let name = path.display().to_string();
    // A wrong path does not supersede a running import.
    let was_fenced = (open_database(&path).and_then(|connection| {
        check_no_page_checksums(&path, &connection)?;
        is_fenced(&connection)
    }))
    .with_context(|| format!("cannot import {name}"))?;
    let result = IncrementalImport::start(store, tenant).await;
    ensure!(
        was_fenced || !matches!(result, Err(StorageError::TenantExists(_))),
        "tenant {tenant} already exists, but {name} has not been cut over and accepts writes"
    );
    let mut import = result?;
    let (mut mirror, _) = Mirror::download(&import, progress).await?;
    let source_path = path.clone();
    let read_file = move || {
        let database = LiveDatabase::read_file(&source_path, &mut mirror)?;
        mirror.check_contents(Some(&database.reader), options)?;
        anyhow::Ok((database, mirror))
    };
    let (database, mut mirror) =
        (run_blocking(read_file).await).with_context(|| format!("cannot import {name}"))?;
    (import.write_checkpoint(&mirror.get_changes(), Vec::new(), progress)).await?;
    mirror.changed_pages.clear();
    if !was_fenced {
        let (source_path, stale_indexes) = (path.clone(), mirror.stale_indexes.clone());
        let check_source = move || {
            let reader = begin_read_transaction(&source_path)?;
            check_late_changes(&reader, options.policy, &stale_indexes)
        };
        mirror.stale_indexes = (run_blocking(check_source).await)
            .with_context(|| format!("cannot import {name}, which still accepts writes"))?;
    }
    let activation = serde_json::to_string(&activator.describe_activation(&import))?;
    tracing::info!(%tenant, "stopping the writes to {name}");
    let cut_over = async {
        let source_path = path.clone();
        let read_wal = move || {
            install_fence(&source_path, None)?;
            database.read_wal(&mut mirror)?;
            mirror.remove_fence(options).map(|()| (database, mirror))
        };
        // Closing the database can start a checkpoint, which the activation must not wait for.
        let (_database, mirror) = run_blocking(read_wal).await?;
        let stack = (import.prepare_activation(&mirror.get_changes(), progress)).await?;
        // However this process ends, `cutover --undo` first settles what the source lists.
        // The entry always stays: after a lost reply, even `Superseded` can follow an applied activation.
        let (source_path, activation) = (path.clone(), activation.clone());
        run_blocking(move || add_activation(&source_path, &activation)).await?;
        anyhow::Ok(activator.activate_tenant(&import, &stack).await?)
    };
    let report = cut_over.await.with_context(|| {
        format!("{name} may refuse writes; run this command again, or `pagefill cutover --undo`")
    })?;
    let imports = run_blocking(move || read_pending_imports(&open_database(&path)?)).await?;
    ensure!(
        imports.activations.contains(&activation),
        "tenant {tenant} has been created, but the cutover of {name} has been undone with --force; delete the tenant"
    );
    Ok(report)
}
