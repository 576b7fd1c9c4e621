//! The messages, values and errors of the Hrana protocol in JSON, and the classification of
//! SQL text, for servers and clients.

mod decode;
mod error;
pub mod keys;
pub mod lexer;
pub mod pragma;
mod protocol;
mod result_code;
pub mod route;
mod sql_text;
#[cfg(feature = "rusqlite")]
mod sqlite;
mod value;

pub use error::{CommitState, Error, has_interrupt_error};
pub use protocol::*;
pub use sql_text::SqlText;
pub use value::Value;

/// Ends a transaction whose only write is one INSERT, UPDATE or DELETE, and leaves `changes()` and
/// `total_changes()` as that statement would outside a transaction.
pub const AUTOCOMMIT_SQL: &str = "COMMIT /* pagefill: autocommit */";
