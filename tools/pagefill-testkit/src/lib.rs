//! Starts pagefill processes on loopback and drives them through their public interfaces.
//!
//! This crate links no product code, so it can drive the binary of any commit.

mod address;
mod admin;
mod cluster;
mod hrana;
mod http;
mod process;
mod server;
mod store;
mod value;

pub use address::allocate_address;
pub use admin::{AdminClient, TenantStatus};
pub use cluster::Cluster;
pub use hrana::{HranaClient, HranaError, HranaStream, Statement, StatementResult};
pub use http::{build_authorized_client, build_http_client};
pub use process::{Process, wait_until};
pub use server::Server;
pub use store::{Store, StoreClient, StoreLocation, StoreStats};
pub use value::Value;
