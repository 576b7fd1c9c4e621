//! Runs the `pagefill` binary as a user does.

mod admin_input;
mod backup;
mod credentials;
mod dev;
mod disaster_recovery;
mod driver;
mod fixture;
mod http_drain;
mod import;
mod limits;
mod membership;
mod migrate;
mod migration;
mod openapi;
mod operate;
mod provisioning;
mod proxy;
mod replica_writer;
mod retention;
mod security;
mod shell;
mod temporary_files;
mod undo;
mod usage;
mod writers;
