//! Refuses a foreign key that SQLite cannot enforce. It has no effect under SQLite's default,
//! `foreign_keys = OFF`, but servers enforce foreign keys, and would fail the writes to its table.

use anyhow::{Result, ensure};
use rusqlite::Connection;

use crate::sql::{query_texts, quote_identifier};

const TABLES_QUERY: &str = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0
    AND sql LIKE '%REFERENCES%'";
const MISSING_PARENTS_QUERY: &str = r#"SELECT DISTINCT "table" FROM pragma_foreign_key_list(?)
    WHERE "table" COLLATE NOCASE NOT IN (SELECT name FROM sqlite_schema WHERE type IN ('table', 'view'))"#;
/// Starts SQLite's error for a parent key that is neither a primary key nor unique.
const MISMATCH_MESSAGE: &str = "foreign key mismatch";

pub fn check_foreign_keys(connection: &Connection) -> Result<()> {
    let mut problems = Vec::new();
    for table in query_texts(connection, TABLES_QUERY, [])? {
        for parent in query_texts(connection, MISSING_PARENTS_QUERY, [&table])? {
            problems.push(format!(
                "\n  table {table}: the parent table {parent} does not exist"
            ));
        }
        // Compiling the pragma resolves each parent key, and reads no row.
        let sql = format!("PRAGMA foreign_key_check({})", quote_identifier(&table));
        if let Err(error) = connection.prepare(&sql)
            && error.to_string().starts_with(MISMATCH_MESSAGE)
        {
            problems.push(format!("\n  table {table}: {error}"));
        }
    }
    ensure!(
        problems.is_empty(),
        "servers enforce foreign keys, and writes fail if a parent key is missing or not unique; \
         create the parent table or a unique index, remove the REFERENCES clause, or pass \
         --accept-server-semantics if the application sets PRAGMA foreign_keys = OFF:{}",
        problems.concat()
    );
    Ok(())
}
