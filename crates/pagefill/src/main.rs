//! The `pagefill` command.

mod admin_client;
mod allocator;
mod backup;
mod blocking_pool;
mod copy;
mod cutover;
mod demo;
mod destination;
mod dev;
mod durability;
mod import;
mod line_ends;
mod listen;
mod local_cluster;
mod log_queue;
mod metrics;
mod migrate;
mod operate;
mod output;
mod panic_hook;
mod process;
mod provision;
mod proxy;
mod serve;
mod settings;
mod shell;
mod sql_client;
mod standby_cache;
mod target;
mod token;
mod undo;
mod usage;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::process::ProcessOptions;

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
    /// Kill a server of a local cluster and watch its tenants come back
    Demo(demo::DemoArgs),
    /// Run a stand-in store and several servers on this machine
    Dev(dev::DevArgs),
    /// Run one server
    Serve(Box<serve::ServeArgs>),
    /// Give the clients on this host failover, by forwarding their SQL to a cluster
    Proxy(proxy::ProxyArgs),
    /// Run the stand-in for S3, with its latency and rate limits
    Store(pagefill_s3sim::StoreArgs),
    /// Make tenants from SQLite files, which may be in use, or from Litestream replicas
    Import(import::ImportArgs),
    /// End the writes to a SQLite file, which completes the `import --follow` of its replica
    Cutover(cutover::CutoverArgs),
    /// Download a tenant to a plain SQLite file
    Restore(backup::RestoreArgs),
    /// Make a writable tenant from a restore point, in time independent of its size
    Fork(backup::ForkArgs),
    /// Check the chain, checksums and page coverage of one tenant's backup, or of all
    Verify(backup::VerifyArgs),
    /// Keep a consistent copy of all backups in a second bucket
    Copy(copy::CopyArgs),
    /// Show the servers, the fills in progress and recent failovers
    Status(operate::StatusArgs),
    /// List the tenants with their fill progress
    Tenants(operate::TenantsArgs),
    /// Create an empty tenant
    Create(operate::CreateArgs),
    /// Run SQL on a tenant, interactively or from a script
    Shell(shell::ShellArgs),
    /// Apply numbered SQL files to all or some tenants, once each
    Migrate(migrate::MigrateArgs),
    /// Delete a tenant, which can be undeleted until retention ends
    Delete(operate::DeleteArgs),
    /// Bring back a deleted tenant with its restore points
    Undelete(undo::UndeleteArgs),
    /// Remove a deleted tenant's backup before retention ends
    Purge(undo::PurgeArgs),
    /// List the states to which a tenant can be restored
    RestorePoints(undo::RestorePointsArgs),
    /// Restore a running tenant to an earlier state; this can be undone
    RestoreInPlace(undo::RestoreInPlaceArgs),
    /// Show or set where a tenant's commits must be before they are acknowledged
    Durability(durability::DurabilityArgs),
    /// Open a replicated tenant that has lost two or three of its logs, from what remains
    AcceptDataLoss(durability::AcceptDataLossArgs),
    /// Show or set a tenant's quotas of size and CPU
    Quota(usage::QuotaArgs),
    /// Show or set how much of a tenant its standby keeps on disk
    StandbyCache(standby_cache::StandbyCacheArgs),
    /// Rank the tenants by CPU time, requests, latency, rows or size
    Usage(usage::UsageArgs),
    /// Move every tenant off a server
    Drain(operate::DrainArgs),
    /// Show or change the cluster's retention
    Settings(settings::SettingsArgs),
    /// Write a new cluster key file
    Keygen(token::KeygenArgs),
    /// Print a token for a tenant or for the admin API
    Token(token::TokenArgs),
    /// Revoke the tokens of a tenant
    Revoke(token::RevokeArgs),
    /// Rotate the cluster key
    #[command(subcommand)]
    Key(token::KeyCommand),
    /// The child process of an import's schema check
    #[command(name = pagefill_import::EXPLAIN_SUBCOMMAND, hide = true)]
    ExplainWithViewRowids,
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Demo(args) => process::run_until_signal(args.run()).await,
            Self::Dev(args) => args.run().await,
            Self::Serve(args) => args.run().await,
            Self::Proxy(args) => args.run().await,
            Self::Store(args) => pagefill_s3sim::run(args).await,
            Self::Import(args) => args.run().await,
            Self::Cutover(args) => args.run().await,
            Self::Restore(args) => process::run_until_signal(args.run()).await,
            Self::Fork(args) => args.run().await,
            Self::Verify(args) => args.run().await,
            Self::Copy(args) => args.run().await,
            Self::Undelete(args) => args.run().await,
            Self::Purge(args) => args.run().await,
            Self::RestorePoints(args) => args.run().await,
            Self::RestoreInPlace(args) => args.run().await,
            Self::Status(args) => args.run().await,
            Self::Tenants(args) => args.run().await,
            Self::Create(args) => args.run().await,
            Self::Shell(args) => args.run().await,
            Self::Migrate(args) => args.run().await,
            Self::Delete(args) => args.run().await,
            Self::Durability(args) => args.run().await,
            Self::AcceptDataLoss(args) => args.run().await,
            Self::Quota(args) => args.run().await,
            Self::StandbyCache(args) => args.run().await,
            Self::Usage(args) => args.run().await,
            Self::Drain(args) => args.run().await,
            Self::Settings(args) => args.run().await,
            Self::Keygen(args) => args.run(),
            Self::Token(args) => args.run().await,
            Self::Revoke(args) => args.run().await,
            Self::Key(command) => command.run().await,
            Self::ExplainWithViewRowids => {
                tokio::task::spawn_blocking(pagefill_import::explain_standard_input).await?
            }
        }
    }
}

/// A variable can hold a secret, so `--help` shows no variable's value.
fn hide_variable_values(command: clap::Command) -> clap::Command {
    command
        .mut_args(|arg| arg.hide_env_values(true))
        .mut_subcommands(hide_variable_values)
}

fn main() -> ExitCode {
    let matches = hide_variable_values(Cli::command()).get_matches();
    let Cli { command, process } =
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    // SAFETY: no other thread exists yet.
    unsafe {
        pagefill_sqlite::set_view_rowids_enabled(matches!(command, Command::ExplainWithViewRowids));
        pagefill_sqlite::install_allocator().expect("SQLite is not initialized yet");
    }
    let is_daemon = matches!(
        command,
        Command::Serve(_) | Command::Proxy(_) | Command::Store(_)
    );
    let may_run_sql = !matches!(
        command,
        Command::Store(_)
            | Command::Proxy(_)
            | Command::Restore(_)
            | Command::Fork(_)
            | Command::Verify(_)
            | Command::Copy(_)
    );
    match process.run(is_daemon, may_run_sql, command.run()) {
        Ok(exit_code) => exit_code,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

#[test]
fn command_definition_is_consistent() {
    Cli::command().debug_assert();
}
