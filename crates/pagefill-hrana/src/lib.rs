//! The messages, values and errors of the Hrana protocol in JSON, for servers and clients.

mod error;
mod protocol;
#[cfg(feature = "rusqlite")]
mod sqlite;
mod value;

pub use error::{CommitState, Error};
pub use protocol::*;
pub use value::Value;
