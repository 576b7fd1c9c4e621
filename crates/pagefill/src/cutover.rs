//! `pagefill cutover`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use pagefill_import::{CutoverToken, cut_over_databases, undo_cutovers};
use pagefill_store::StoreOptions;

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

    /// The token that the running `pagefill import --follow` has printed
    #[arg(long, required_unless_present = "undo", conflicts_with = "undo")]
    token: Option<CutoverToken>,

    /// Accept writes again, on new connections. It cancels the import, and fails if its tenant exists
    #[arg(long)]
    undo: bool,

    /// Undo after a disaster recovery, while the store of `import --cutover` is down, or for an earlier release's cutover
    #[arg(long, requires = "undo")]
    force: bool,

    #[command(flatten)]
    store: StoreOptions,
}

impl CutoverArgs {
    async fn undo_all(&self) -> Result<()> {
        let paths = &self.files;
        let results = undo_cutovers(paths, &self.store, self.force).await;
        let mut failed_count = 0;
        for (path, result) in std::iter::zip(paths, results) {
            match result {
                Ok(()) => print_line(format_args!(
                    "{} accepts writes now, on new connections; restart Litestream, and then the application.",
                    path.display()
                ))?,
                Err(error) if paths.len() == 1 => return Err(error),
                Err(error) => {
                    eprintln!("error: {error:#}");
                    failed_count += 1;
                }
            }
        }
        let total_count = paths.len();
        ensure!(
            failed_count == 0,
            "the undo failed for {failed_count} of {total_count} files"
        );
        Ok(())
    }

    pub async fn run(self) -> Result<()> {
        let Some(token) = self.token else {
            return self.undo_all().await;
        };
        let report_fence =
            |path: &Path| print_line(format_args!("{} refuses writes now.", path.display()));
        cut_over_databases(&self.files, token, report_fence).await
    }
}
