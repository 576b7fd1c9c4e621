//! `pagefill cutover`: ends the writes to a source database, and records its final checksum in it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::try_join_all;
use pagefill_store::StoreOptions;

use super::checksums::PageChecksums;
use super::fence;
use super::live_database::{LiveDatabase, check_no_page_checksums, open_database};
use super::source_process::{cancel_preparation, prepare_litestream, wait_for_litestream};
use super::undo::undo_all;
use crate::output::print_line;

#[derive(Args)]
#[command(mut_arg("store", |argument| argument
    .required(false)
    .default_value("")
    .hide_default_value(true)
    .help("The import's bucket and optional key prefix, which only --undo needs")))]
pub struct CutoverArgs {
    /// The application's SQLite databases, which Litestream replicates
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    /// Accept writes again, on new connections. It cancels the import, and fails if its tenant exists
    #[arg(long)]
    undo: bool,

    /// Undo although the tenant exists or may yet appear, as when the store is down
    #[arg(long, requires = "undo")]
    force: bool,

    #[command(flatten)]
    store: StoreOptions,
}

fn cut_over(path: &Path) -> Result<LiveDatabase> {
    let mut checksums = PageChecksums::default();
    let database = LiveDatabase::read_file(path, &mut checksums)?;
    fence::install_fence(path, true)?;
    database.read_wal(&mut checksums)?;
    let checksum = fence::compute_checksum(&open_database(path)?, &checksums)?;
    fence::write_checksum(path, &checksum)?;
    Ok(database)
}

async fn cut_over_all(paths: &[PathBuf]) -> Result<()> {
    try_join_all(paths.iter().map(async |path| {
        (prepare_litestream(path).await).with_context(|| describe_failure(path))
    }))
    .await?;
    let mut waits = Vec::new();
    for path in paths {
        let database = cut_over(path).with_context(|| describe_failure(path))?;
        print_line(format_args!("{} refuses writes now.", path.display()))?;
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

impl CutoverArgs {
    fn check_source(path: &Path) -> Result<()> {
        let connection = open_database(path)?;
        check_no_page_checksums(path, &connection)?;
        ensure!(
            fence::is_replicated(&connection)?,
            "Litestream has never replicated it; `pagefill import --cutover` needs no replica"
        );
        Ok(())
    }

    pub async fn run(self) -> Result<()> {
        if self.undo {
            return undo_all(&self.files, &self.store, self.force).await;
        }
        // A wrong argument changes no database.
        for path in &self.files {
            Self::check_source(path).with_context(|| format!("cannot use {}", path.display()))?;
        }
        cut_over_all(&self.files).await.inspect_err(|_| {
            for path in &self.files {
                if let Err(error) = cancel_preparation(path) {
                    tracing::warn!(path = %path.display(), %error, "cannot drop the cutover's trigger; run `pagefill cutover --undo`");
                }
            }
        })
    }
}
