//! `pagefill import --cutover`: moves a WAL-mode database from its own file, without a replica.

use std::path::PathBuf;

use anyhow::{Context, Result};
use pagefill_format::TenantName;
use pagefill_storage::{BackupReport, IncrementalImport, Progress, run_blocking};
use pagefill_store::Store;

use super::fence::install_fence;
use super::live_database::{LiveDatabase, open_database};
use super::mirror::Mirror;
use crate::import_check::check_database;

/// Uploads the database at `path` while it is in use, fences it, and uploads what has changed. After
/// an unfinished import of `tenant`, only the pages that differ from that are uploaded.
pub async fn import_with_cutover(
    store: &Store,
    tenant: &TenantName,
    path: PathBuf,
    progress: Progress<'_>,
) -> Result<BackupReport> {
    let name = path.display().to_string();
    // A wrong path does not supersede a running import.
    open_database(&path).with_context(|| format!("cannot import {name}"))?;
    let mut import = IncrementalImport::start(store, tenant).await?;
    let (mut mirror, _) = Mirror::download(&import, progress).await?;
    let read_file = move || {
        let database = LiveDatabase::read_file(&path, &mut mirror)?;
        check_database(&database.reader)?;
        anyhow::Ok((database, mirror))
    };
    let (mut database, mut mirror) =
        (run_blocking(read_file).await).with_context(|| format!("cannot import {name}"))?;
    (import.write_checkpoint(&mirror.get_changes(), Vec::new(), progress)).await?;
    mirror.changed_pages.clear();
    let cut_over = async {
        let read_wal = move || {
            install_fence(&mut database.writer)?;
            database.read_wal(&mut mirror)?;
            mirror.remove_fence().map(|()| (database, mirror))
        };
        // Closing the database can start a checkpoint, which the activation must not wait for.
        let (_database, mirror) = run_blocking(read_wal).await?;
        anyhow::Ok(import.activate(&mirror.get_changes(), progress).await?)
    };
    cut_over.await.with_context(|| {
        format!("{name} may refuse writes; run this command again, or `pagefill cutover --undo`")
    })
}
