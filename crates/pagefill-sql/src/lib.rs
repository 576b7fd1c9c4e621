//! A sandboxed SQLite session that executes Hrana requests.
//!
//! The crate is synchronous and knows nothing about transports, batons or storage: a [`Session`]
//! wraps any [`rusqlite::Connection`].

mod allocation_guard;
mod alter_column;
mod client_patterns;
mod counters;
mod cursor;
mod dump;
mod executor;
mod expected_transaction;
mod failure;
mod fault;
mod foreign_keys;
mod generated_rowids;
mod intent;
mod limits;
mod pacing;
mod profile;
mod sandbox;
mod schema_cache;
mod session;
mod statement_costs;
mod statement_log;
mod statement_shape;
mod stored_sql;
mod stream_effects;
mod string_functions;
mod table;
mod temporary_file;
mod temporary_tables;
mod transaction;
mod verification;

use pagefill_hrana::{lexer, pragma};

pub use allocation_guard::{
    HeapReserveScope, SQL_THREAD_STACK_BYTES, StopCondition, admit_allocation, is_thread_stopped,
    may_use_heap_reserve, run_until_stopped,
};
pub use client_patterns::{
    DiscardedState, answer_rollback, answer_savepoint_rollback, find_discarded_state,
    find_lone_auto_vacuum, is_object_call, make_transaction_atomic, track_transaction_object,
};
pub use counters::{Counters, SetZeros};
pub use dump::list_false_shadow_tables;
pub use executor::{FileRecovery, RowCounts};
pub use expected_transaction::{Boundary, ExpectedTransaction};
pub use failure::{FileFailure, LostResult};
pub use fault::{Fault, FaultScope, record_fault};
pub use intent::{
    Intent, classify_requests, has_schema_change, has_write_statement, may_commit,
    may_read_after_commit, needs_write_lock,
};
pub use limits::Limits;
pub use pacing::{CANCELLATION_CAUSE, Pacer, PageAccess};
pub use pagefill_scratch::{TemporarySpace, set_temporary_file_tenant, set_temporary_size_limit};
pub use profile::ClientProfile;
pub use sandbox::Access;
pub use schema_cache::SchemaSource;
pub use session::Session;
pub use statement_costs::{StatementCost, StatementCosts};
pub use stored_sql::StoredSql;
pub use stream_effects::StreamEffects;
pub use string_functions::register_stoppable_functions;
pub use temporary_file::{TemporaryFile, record_temporary_file_error};
pub use temporary_tables::TemporaryTables;
pub use verification::Verifier;
