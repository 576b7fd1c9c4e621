//! `pagefill import --cutover`: moves a WAL-mode database from its own file, without a replica.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use pagefill_format::TenantName;
use pagefill_storage::{BackupReport, IncrementalImport, Progress, StorageError, run_blocking};
use pagefill_store::Store;

use super::fence::{add_activation, install_fence, is_fenced};
use super::live_database::{LiveDatabase, check_no_page_checksums, open_database};
use super::mirror::Mirror;
use crate::import_activation::Activator;
use crate::import_check::check_database;

/// Uploads the database at `path` while it is in use, fences it, and uploads what has changed. After
/// an unfinished import of `tenant`, only the pages that differ from that are uploaded.
pub async fn import_with_cutover(
    store: &Store,
    tenant: &TenantName,
    path: PathBuf,
    max_value_size: ByteSize,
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
    // `--all` would report it as done.
    ensure!(
        was_fenced || !matches!(result, Err(StorageError::TenantExists(_))),
        "tenant {tenant} already exists, but {name} has not been cut over and accepts writes"
    );
    let mut import = result?;
    let (mut mirror, _) = Mirror::download(&import, progress).await?;
    let source_path = path.clone();
    let read_file = move || {
        let database = LiveDatabase::read_file(&source_path, &mut mirror)?;
        check_database(&database.reader, max_value_size, &mut mirror.intact_rows)?;
        mirror.max_unchecked_row_bytes = 0;
        anyhow::Ok((database, mirror))
    };
    let (database, mut mirror) =
        (run_blocking(read_file).await).with_context(|| format!("cannot import {name}"))?;
    (import.write_checkpoint(&mirror.get_changes(), Vec::new(), progress)).await?;
    mirror.changed_pages.clear();
    let activation = serde_json::to_string(&activator.describe_activation(&import))?;
    let cut_over = async {
        let source_path = path.clone();
        let read_wal = move || {
            install_fence(&source_path, false)?;
            database.read_wal(&mut mirror)?;
            mirror
                .remove_fence(max_value_size)
                .map(|()| (database, mirror))
        };
        // Closing the database can start a checkpoint, which the activation must not wait for.
        let (_database, mirror) = run_blocking(read_wal).await?;
        let stack = (import.prepare_activation(&mirror.get_changes(), progress)).await?;
        // However this process ends, `cutover --undo` first settles what the source lists.
        // The entry always stays: after a lost reply, even `Superseded` can follow an applied activation.
        run_blocking(move || add_activation(&path, &activation)).await?;
        anyhow::Ok(activator.activate_tenant(&import, &stack).await?)
    };
    cut_over.await.with_context(|| {
        format!("{name} may refuse writes; run this command again, or `pagefill cutover --undo`")
    })
}
