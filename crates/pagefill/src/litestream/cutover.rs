//! `pagefill cutover`: ends the writes to a source database, and records its final checksum in it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::checksums::PageChecksums;
use super::fence;
use super::live_database::{LiveDatabase, open_database};
use super::replica::Replica;
use crate::import_activation::Activation;
use crate::output::print_line;

/// Litestream reads the WAL once a second by default.
const LITESTREAM_TIMEOUT: Duration = Duration::from_secs(30);
const LITESTREAM_POLL_INTERVAL: Duration = Duration::from_millis(20);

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

/// Returns once Litestream's own files beside `path` reach the end of the WAL. Until then the read
/// transaction of `database` keeps a checkpoint from resetting the WAL, after which Litestream
/// could miss the cutover.
async fn wait_for_litestream(path: &Path, database: &LiveDatabase) -> Result<()> {
    let name = path.file_name().unwrap_or_default().display();
    let directory = path.with_file_name(format!(".{name}-litestream"));
    if !Replica::is_replica_directory(&directory) {
        let directory = directory.display();
        tracing::warn!(%directory, "Litestream has no files here, so it is unknown whether it reads the cutover");
        return Ok(());
    }
    let (local_files, deadline) = (
        Replica::Directory(directory),
        Instant::now() + LITESTREAM_TIMEOUT,
    );
    let (wal_salts, wal_end_offset) = database.read_wal_position()?;
    loop {
        let files = local_files.list_files(Some(0)).await?;
        // Litestream may delete the listed file meanwhile.
        if let Some(file) = files.iter().max_by_key(|file| file.max_txid)
            && let Ok(header) = local_files.read_header(file).await
            && header.wal_salts == wal_salts
            && header.wal_end_offset >= wal_end_offset
        {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{} refuses writes, but Litestream has not read the cutover in {LITESTREAM_TIMEOUT:?}, so \
             `import --follow` may never finish; run `pagefill import TENANT FILE --cutover`, which \
             needs no replica, or stop the import and run `pagefill cutover --undo`",
            path.display()
        );
        tokio::time::sleep(LITESTREAM_POLL_INTERVAL).await;
    }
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
        let mut databases = Vec::new();
        for path in &self.files {
            let name = path.display();
            let describe_failure = || format!("cannot change {name}");
            if self.undo {
                // The last connection to close checkpoints the WAL.
                let _connection = open_database(path)?;
                fence::remove_fence(path).with_context(describe_failure)?;
                print_line(format_args!(
                    "{name} accepts writes now, on new connections; restart the application and Litestream."
                ))?;
            } else {
                databases.push(cut_over(path).with_context(describe_failure)?);
                print_line(format_args!("{name} refuses writes now."))?;
            }
        }
        for (path, database) in self.files.iter().zip(databases) {
            wait_for_litestream(path, &database).await?;
        }
        Ok(())
    }
}
