//! The Hrana protocol (versions 1 to 3, JSON) and a sandboxed SQLite session that executes it.
//!
//! The crate is synchronous and knows nothing about transports, batons or storage: a [`Session`]
//! wraps any [`rusqlite::Connection`].

mod counters;
mod cursor;
mod error;
mod intent;
mod lexer;
mod limits;
mod math;
mod pacing;
mod pragma;
mod protocol;
mod sandbox;
mod session;
mod statement;
mod stored_sql;
mod temporary_file;
mod value;

pub use counters::Counters;
pub use error::Error;
pub use intent::{Intent, classify_requests};
pub use limits::Limits;
pub use protocol::*;
pub use sandbox::Access;
pub use session::Session;
pub use stored_sql::StoredSql;
pub use temporary_file::{TemporaryFile, TemporarySpace, set_temporary_size_limit};
pub use value::Value;
