//! The Rust driver of pagefill, and the core of its other drivers.
//!
//! ```no_run
//! use pagefill_client::{Client, Config, TransactionMode, params};
//!
//! # async fn run() -> pagefill_client::Result<()> {
//! let client = Client::new();
//! let config = Config::new("http://127.0.0.1:8080/t/acme/")?.with_token("TOKEN")?;
//! let mut connection = client.connect(&config);
//!
//! let mut transaction = connection.transaction(TransactionMode::Deferred).await?;
//! transaction.execute("INSERT INTO notes (body) VALUES (?)", params!["first"]).await?;
//! transaction.commit().await?;
//!
//! for row in connection.execute("SELECT id, body FROM notes", ()).await?.rows {
//!     let (id, body): (i64, String) = (row.get(0)?, row.get("body")?);
//!     println!("{id}: {body}");
//! }
//! # Ok(())
//! # }
//! ```
//!
//! [`blocking`] has the same interface for programs without an async runtime.

pub mod blocking;
mod codec;
mod config;
mod connection;
mod connection_state;
mod effects;
mod error;
mod lost_transaction;
pub mod relay;
mod request;
mod result;
mod routing;
mod session;
mod statement;
mod stream;
mod tls;
mod transaction;
mod transcript;
mod transport;
mod value;

pub use config::Config;
pub use connection::{Client, Connection};
pub use error::{Error, ErrorKind, Result};
pub use pagefill_hrana::{Col as Column, Value};
pub use result::{ColumnIndex, Description, QueryResult, Row};
pub use routing::Heartbeats;
pub use statement::{Parameters, Statement};
pub use transaction::{Transaction, TransactionMode};
pub use value::{FromValue, IntoValue};
