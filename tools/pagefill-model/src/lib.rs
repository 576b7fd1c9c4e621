//! Exhaustive model checks of pagefill's replication protocol.
//!
//! - [`log`]: pipelined commits, seal windows, probe reads, compaction and slot deletion.
//! - [`lease`]: lease reads, standby changes and settlement after a takeover.
//! - [`retry`]: at-most-once execution of a forwarded write.
//!
//! The last two assume the property that the first checks: the log is one sequence of commits and
//! seals. Each model has a `Mutation` enum whose variants remove one rule each; the tests require a
//! counterexample for every variant. The models share no code with the implementation.

mod bit_set;
mod check;
pub mod lease;
pub mod log;
pub mod retry;

pub use check::{Report, check_model, find_counterexample};
