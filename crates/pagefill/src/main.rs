//! The `pagefill` command.

mod backup;
mod import_source;
mod output;
mod process;
mod timestamp;
mod token;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::process::ProcessOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    #[command(flatten)]
    process: ProcessOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Run the stand-in for S3, with its latency and rate limits
    Store(pagefill_s3sim::StoreArgs),
    /// Make a tenant from a SQLite file, which may be in use
    Import(backup::ImportArgs),
    /// Download a tenant to a plain SQLite file, without a server
    Restore(backup::RestoreArgs),
    /// Make a writable tenant from a restore point, in time independent of its size
    Fork(backup::ForkArgs),
    /// Check the chain, checksums and page coverage of a tenant's backup
    Verify(backup::VerifyArgs),
    /// Write a new cluster key file
    Keygen(token::KeygenArgs),
    /// Print a token for a tenant or for the admin API
    Token(token::TokenArgs),
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Store(args) => pagefill_s3sim::run(args).await,
            Self::Import(args) => process::run_until_signal(args.run()).await,
            Self::Restore(args) => process::run_until_signal(args.run()).await,
            Self::Fork(args) => args.run().await,
            Self::Verify(args) => args.run().await,
            Self::Keygen(args) => args.run(),
            Self::Token(args) => args.run(),
        }
    }
}

fn main() -> ExitCode {
    let Cli { command, process } = Cli::parse();
    let is_daemon = matches!(command, Command::Store(_));
    match process.run(is_daemon, command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[test]
fn command_definition_is_consistent() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
