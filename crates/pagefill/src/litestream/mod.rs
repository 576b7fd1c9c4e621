//! Imports from the replicas of Litestream 0.5, and the cutover of a database in use. See docs/migration.md.

mod chain;
mod checksums;
mod cutover;
mod direct;
pub mod fence;
mod follower;
mod live_database;
mod ltx;
mod mirror;
mod replica;
mod source_clock;
mod source_process;
mod undo;
mod write_version;

pub use cutover::CutoverArgs;
pub use direct::import_with_cutover;
pub use follower::Follower;
pub use replica::{LEGACY_DIRECTORY, PrefixKind, Replica, list_bucket_replicas};
pub use write_version::{WAL_WRITE_VERSION, WRITE_VERSION_OFFSET};
