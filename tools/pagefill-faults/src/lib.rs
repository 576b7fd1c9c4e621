//! Checks pagefill's promises from outside: real processes, public interfaces, no server code.
//!
//! [`workload`] records a [`history`] while [`injector`] breaks a [`deployment`]; [`checker`] judges
//! the history and [`audit`] the files. [`harness`] runs all of it.

mod attribution;
pub mod audit;
pub mod checker;
mod cluster_key;
mod copies;
mod cutovers;
pub mod deployment;
pub mod disk;
pub mod disk_images;
pub mod endpoints;
pub mod failover_clients;
pub mod fault;
mod fault_timeline;
mod fork_chain;
pub mod harness;
pub mod history;
pub mod injector;
pub mod interposer;
pub mod liveness;
pub mod maintenance;
pub mod network;
pub mod open_burst;
pub mod record;
pub mod recreation;
pub mod report;
mod restores;
mod revocations;
mod rounds;
pub mod schema;
mod transaction;
mod undo;
pub mod workload;
