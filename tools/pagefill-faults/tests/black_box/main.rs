//! Tests of the `pagefill` binary through its public interfaces, with stock SQLite as the reference.

mod availability;
mod backup_chain;
mod client_failover;
mod cold_descents;
mod crashes;
mod differential;
mod fencing;
mod file_format;
mod fill;
mod loaded_cluster;
mod lost_replies;
mod random_sql;
mod replica_groups;
mod resources;
mod scenario;
mod unspecified_bytes;
