//! SQLite's C API on pagefill's tenants, and on local files.
//!
//! The library contains SQLite, which handles local files alone. A connection to a tenant is an
//! empty in-memory database with a `Connection` attached, and each of its statements is a local one
//! that only holds the parameters. So SQLite itself does the binding, type conversion, locking and
//! error reporting, and `exports` intercepts only what depends on the database.
//!
//! Safety: every unsafe function here has the contract that SQLite documents for its arguments.

mod authorizer;
mod connection;
mod definitions;
mod error;
mod executor;
mod exports;
mod forward;
mod handle;
mod handlers;
mod location;
mod options;
mod quoting;
mod raw_sql;
mod rows;
mod script;
mod statement;
mod temporary_schema;
