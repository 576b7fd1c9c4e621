//! Imports from the replicas of Litestream 0.5, and the cutover of a database in use. See docs/migration.md.

mod chain;
mod checksums;
mod direct;
pub mod fence;
mod follower;
mod live_database;
mod ltx;
mod mirror;
mod replica;

pub use direct::import_with_cutover;
pub use follower::Follower;
pub use replica::{Replica, list_bucket_replicas};
