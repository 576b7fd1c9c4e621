//! Starts pagefill processes on loopback and drives them through their public interfaces.
//!
//! This crate links no server code, so it can drive the binary of any commit.

mod admin;
mod cluster;
mod hrana;
mod http;
mod proxy;
mod server;
mod store;
mod value;
mod websocket;

pub use admin::{AdminClient, TenantStatus};
pub use cluster::Cluster;
pub use hrana::{HranaClient, HranaError, HranaStream, Statement, StatementResult};
pub use http::{build_authorized_client, build_http_client};
pub use pagefill_process::{Process, allocate_address, wait_until};
pub use proxy::ProxyProcess;
pub use server::Server;
pub use store::{Store, StoreClient, StoreLocation, StoreStats};
pub use value::Value;
