//! `pagefill cutover`: ends the writes to a source database, and records its final checksum in it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::try_join_all;

use super::checksums::PageChecksums;
use super::fence;
use super::live_database::{LiveDatabase, open_database};
use super::source_process::{cancel_preparation, prepare_litestream, wait_for_litestream};
use crate::import_activation::Activation;
use crate::output::print_line;

#[derive(Args)]
pub struct CutoverArgs {
    /// The application's SQLite databases, which Litestream replicates
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    /// Accept writes again, on new connections. They do not reach a tenant whose import has finished
    #[arg(long)]
    undo: bool,

    /// Undo although the tenant of an interrupted `import --cutover` exists or may yet appear
    #[arg(long, requires = "undo")]
    force: bool,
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

fn describe_failure(path: &Path) -> String {
    format!("cannot change {}", path.display())
}

impl CutoverArgs {
    async fn check_source(&self, path: &Path) -> Result<()> {
        let connection = open_database(path)?;
        ensure!(
            fence::is_replicated(&connection)? || self.undo,
            "Litestream has never replicated it; `pagefill import --cutover` needs no replica"
        );
        if self.undo && !self.force {
            for text in fence::list_activations(&connection)? {
                let activation: Activation = serde_json::from_str(&text)?;
                let tenant = &activation.tenant;
                let is_active = activation.cancel().await.with_context(|| {
                    format!(
                        "an interrupted import may yet create tenant {tenant}; repeat this with the \
                         store's credentials once it answers, or pass --force and delete the tenant if it appears"
                    )
                })?;
                ensure!(
                    !is_active,
                    "an interrupted import has created tenant {tenant}; point the application at it, or delete it and repeat this"
                );
            }
        }
        Ok(())
    }

    pub async fn run(self) -> Result<()> {
        // A wrong argument changes no database.
        for path in &self.files {
            (self.check_source(path).await)
                .with_context(|| format!("cannot use {}", path.display()))?;
        }
        if self.undo {
            for path in &self.files {
                // The last connection to close checkpoints the WAL.
                let _connection = open_database(path)?;
                fence::remove_fence(path).with_context(|| describe_failure(path))?;
                print_line(format_args!(
                    "{} accepts writes now, on new connections; restart Litestream, and then the application.",
                    path.display()
                ))?;
            }
            return Ok(());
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
