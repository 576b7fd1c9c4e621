//! Reads and follows the replicas of Litestream 0.5.

mod chain;
mod follower;
pub mod ltx;
mod reader;
pub mod replica;

pub use follower::Follower;
pub use reader::ReplicaReader;
