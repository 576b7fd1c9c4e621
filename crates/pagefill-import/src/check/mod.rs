//! Refuses a database that the servers could not serve, or for which they would give other answers
//! than the application's SQLite.

mod column_defaults;
mod computed_indexes;
mod extensions;
mod foreign_keys;
mod full_text;
mod join_scopes;
mod pages;
mod row_sizes;
mod semantics;
mod view_rowids;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use pagefill_sql::{list_false_shadow_tables, register_stoppable_functions};
use rusqlite::Connection;

pub use computed_indexes::rebuild_stale_indexes;
use full_text::{Baseline, check_full_text_indexes};
pub use full_text::{FullTextPolicy, rebuild_full_text_indexes};
pub use row_sizes::{check_row_sizes, find_max_payload_size};
pub use view_rowids::{EXPLAIN_SUBCOMMAND, explain_standard_input};

/// What the operator accepts, or wants repaired.
#[derive(Clone, Copy, Default)]
pub struct CheckPolicy {
    pub full_text: FullTextPolicy,
    /// Skips `check_semantics` and `check_foreign_keys`.
    pub accepts_server_semantics: bool,
}

#[derive(Clone, Copy)]
pub struct CheckOptions {
    /// The servers' limit on the size of a row.
    pub max_value_size: ByteSize,
    pub policy: CheckPolicy,
}

/// The context of an error of `check_pages`.
#[derive(Debug, thiserror::Error)]
#[error("the integrity check failed")]
pub struct IntegrityCheckFailure;

fn check_shadow_names(connection: &Connection) -> Result<()> {
    let tables = list_false_shadow_tables(connection)?;
    ensure!(
        tables.is_empty(),
        "servers refuse writes to a table with a name that a virtual table reserves; recreate the \
         virtual table under another name, or rename the other with ALTER TABLE:\n  table {}",
        tables.join("\n  table ")
    );
    Ok(())
}

/// Leaves the servers' functions registered on `connection`, for the checks and repairs that follow.
fn check_schema(connection: &Connection, policy: CheckPolicy) -> Result<()> {
    register_stoppable_functions(connection)?;
    extensions::check_extensions(connection)?;
    check_shadow_names(connection)?;
    if !policy.accepts_server_semantics {
        semantics::check_semantics(connection)?;
        foreign_keys::check_foreign_keys(connection)?;
    }
    view_rowids::check_view_rowids(connection)
}

/// Runs every check, which reads all pages. Returns the full-text indexes that the tenant's copy must rebuild.
pub fn check_database(connection: &Connection, options: CheckOptions) -> Result<Vec<String>> {
    check_schema(connection, options.policy)?;
    let has_finding = pages::check_pages(connection).context(IntegrityCheckFailure)?;
    check_row_sizes(connection, options.max_value_size)?;
    column_defaults::check_column_defaults(connection)?;
    let baseline = Baseline::PageCheck { has_finding };
    check_full_text_indexes(connection, options.policy.full_text, baseline)
}

/// Checks what the application can have changed since `check_database` returned `stale_indexes`, and
/// returns the new list. It runs just before a cutover's fence, so that a refusal leaves the source
/// writable, and again behind it.
pub fn check_late_changes(
    connection: &Connection,
    policy: CheckPolicy,
    stale_indexes: &[String],
) -> Result<Vec<String>> {
    check_schema(connection, policy)?;
    column_defaults::check_column_defaults(connection)?;
    check_full_text_indexes(
        connection,
        policy.full_text,
        Baseline::EarlierState(stale_indexes),
    )
}
