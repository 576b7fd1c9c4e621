//! `pagefill cutover`: ends the writes to a source database, and records its final checksum in it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_storage::run_blocking;

use super::fence;
use super::litestream_process::{cancel_preparation, prepare_litestream, wait_for_litestream};
use super::live_database::{
    LiveDatabase, begin_read_transaction, check_no_page_checksums, open_database,
};
use super::token::CutoverToken;
use crate::check::check_late_changes;
use crate::checksums::PageChecksums;

const CHECK_CONCURRENCY: usize = 4;

fn cut_over(path: &Path, token: CutoverToken) -> Result<LiveDatabase> {
    let mut checksums = PageChecksums::default();
    let database = LiveDatabase::read_file(path, &mut checksums)?;
    fence::install_fence(path, Some(token))?;
    database.read_wal(&mut checksums)?;
    let checksum = fence::compute_checksum(&open_database(path)?, &checksums)?;
    fence::write_checksum(path, &checksum)?;
    Ok(database)
}

async fn cut_over_all(
    paths: &[PathBuf],
    token: CutoverToken,
    report_fence: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    try_join_all(paths.iter().map(async |path| {
        (prepare_litestream(path).await).with_context(|| describe_failure(path))
    }))
    .await?;
    let mut waits = Vec::new();
    for path in paths {
        let database = cut_over(path, token).with_context(|| describe_failure(path))?;
        report_fence(path)?;
        let path = path.clone();
        // Litestream's checkpoint would be over once the other files have been read.
        let task = tokio::spawn(async move { wait_for_litestream(&path).await });
        waits.push((database, task));
    }
    let mut failures = Vec::new();
    // The read transaction of `_database` keeps the WAL for Litestream.
    for (_database, task) in waits {
        failures.extend(task.await?.err().map(|error| format!("{error:#}")));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

pub fn describe_failure(path: &Path) -> String {
    format!("cannot change {}", path.display())
}

fn check_source(path: &Path, token: CutoverToken) -> Result<()> {
    let connection = open_database(path)?;
    check_no_page_checksums(path, &connection)?;
    ensure!(
        fence::is_replicated(&connection)?,
        "Litestream has never replicated it; `pagefill import --cutover` needs no replica"
    );
    if !fence::is_fenced(&connection)? {
        check_late_changes(&begin_read_transaction(path)?, token.get_policy(), &[])
            .context("it still accepts writes, because its import would fail")?;
    }
    Ok(())
}

/// Fences the databases at `paths` for the follower that has printed `token`, and calls `report_fence`
/// for each. Returns once Litestream has read the fences. If one fails its checks, none is changed.
pub async fn cut_over_databases(
    paths: &[PathBuf],
    token: CutoverToken,
    report_fence: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    let check = |path: PathBuf| {
        run_blocking(move || {
            check_source(&path, token).with_context(|| format!("cannot use {}", path.display()))
        })
    };
    let checks = stream::iter(paths.to_vec()).map(check);
    checks
        .buffered(CHECK_CONCURRENCY)
        .try_collect::<()>()
        .await?;
    cut_over_all(paths, token, report_fence).await.inspect_err(|_| {
        for path in paths {
            if let Err(error) = cancel_preparation(path) {
                tracing::warn!(path = %path.display(), %error, "cannot drop the cutover's trigger; run `pagefill cutover --undo`");
            }
        }
    })
}
