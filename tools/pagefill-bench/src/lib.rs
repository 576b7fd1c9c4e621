//! Benchmarks that drive a pagefill binary through its command line and HTTP interfaces.
//!
//! No server code is linked, so one build of this crate can time any commit.

pub mod application;
pub mod bucket;
pub mod campaign;
pub mod capacity;
pub mod catalog;
pub mod cores;
pub mod counters;
pub mod dataset;
pub mod environment;
pub mod operations;
pub mod progress;
pub mod rack_loss;
pub mod report;
pub mod scan;
pub mod scenario;
pub mod tenant;
pub mod tokens;
pub mod traffic;
pub mod workload;
