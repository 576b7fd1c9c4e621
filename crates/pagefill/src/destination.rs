//! The options of the commands that work either on the bucket or through a server.

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use pagefill_store::StoreOptions;

use crate::admin_client::AdminOptions;
use crate::backup::BackupOptions;

/// An argument takes precedence over a variable, and `PAGEFILL_STORE` over `PAGEFILL_URL`.
pub enum Destination {
    Store(BackupOptions),
    Server(AdminOptions),
}

impl Args for Destination {
    fn augment_args(command: Command) -> Command {
        AdminOptions::augment_args(StoreOptions::augment_args(command))
            .mut_arg("store", |arg| {
                arg.required(false).required_unless_present("url")
            })
            .mut_arg("url", |arg| {
                arg.hide_default_value(true)
                    .help("URL of any server, to use its admin API in place of --store")
            })
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for Destination {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let admin = AdminOptions::from_arg_matches(matches)?;
        match (matches.value_source("store"), matches.value_source("url")) {
            (Some(ValueSource::CommandLine), Some(ValueSource::CommandLine)) => {
                Err(clap::Error::raw(
                    ErrorKind::ArgumentConflict,
                    "--store and --url exclude each other\n",
                ))
            }
            (store_source, url_source) if store_source < url_source => Ok(Self::Server(admin)),
            _ => Ok(Self::Store(BackupOptions {
                store: StoreOptions::from_arg_matches(matches)?,
                json: admin.json,
            })),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|destination| *self = destination)
    }
}
