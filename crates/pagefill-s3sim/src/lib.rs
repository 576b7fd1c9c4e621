//! A durable stand-in for S3 with its latency, rate limits, link caps and faults.
//!
//! ```
//! # #[tokio::main] async fn main() -> anyhow::Result<()> {
//! use pagefill_s3sim::{Config, Fault, FaultKind};
//!
//! let store = pagefill_s3sim::start(Config::zero_latency()).await?;
//! let endpoint = store.url(); // Path-style S3; every bucket and credential is accepted.
//! store.set_faults(vec![Fault::new(FaultKind::LoseReply).with_method("PUT").with_count(1)]);
//! assert_eq!(store.get_stats().put_count, 0);
//! store.shutdown().await;
//! # Ok(()) }
//! ```

mod config;
mod conflicts;
mod control;
mod faults;
mod link;
mod reply;
mod s3;
mod server;
mod service;
mod shards;
mod stats;
mod storage;
mod throttle;
mod trace;

pub use config::{Config, LatencyProfile, LatencyRange, StoreArgs};
pub use faults::{Fault, FaultKind};
pub use link::LinkStats;
pub use server::{Handle, run, start};
pub use stats::{ClientStats, Stats};
pub use trace::TraceEntry;
