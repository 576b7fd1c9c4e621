//! Checks pagefill's promises from outside: real processes, public interfaces, no product code.
//!
//! [`workload`] records a [`history`] while [`injector`] breaks a [`deployment`]; [`checker`] judges
//! the history and [`audit`] the files. [`harness`] runs all of it.

pub mod audit;
pub mod checker;
pub mod deployment;
pub mod disk;
pub mod harness;
pub mod history;
pub mod injector;
pub mod network;
pub mod schema;
pub mod workload;
