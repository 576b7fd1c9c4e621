//! The workload's schema, in SQL for the servers and in Rust for the checker.
//!
//! Every write appends one row to `event`, and a trigger folds its id into one row of `register`.
//! The final `event` table therefore names the only order in which the writes can have happened,
//! and `register` is a function of a prefix of that order.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    path::Path,
};

use anyhow::Result;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

const VALUE_MODULUS: i64 = 1_000_000_007;
/// A prime above every row count, so that multiplication by it permutes the keys.
const LOOKUP_MULTIPLIER: i64 = 2_147_483_647;

/// Appends a write and returns its position in the tenant's order.
pub const INSERT_EVENT: &str = "INSERT INTO event(write_id, key) VALUES (?, ?) RETURNING sequence";
/// Reads a range of the order of writes.
pub const SELECT_EVENTS: &str =
    "SELECT sequence, write_id, key FROM event WHERE sequence > ? ORDER BY sequence LIMIT 20000";

/// The column by which a read selects rows of `register`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessPath {
    /// The rowid: neighbouring rows share pages.
    Key,
    /// A secondary index on a permutation of the keys: neighbouring rows are on distant pages.
    Lookup,
}

impl AccessPath {
    /// Returns one statement that reads a range of registers, and optionally the newest event.
    /// Without the event it does not depend on the newest commit, which a server may exploit.
    pub fn build_select(self, reads_newest_event: bool) -> String {
        let column = match self {
            Self::Key => "key",
            Self::Lookup => "lookup",
        };
        let event_columns = if reads_newest_event {
            "coalesce((SELECT max(sequence) FROM event), 0),
             coalesce((SELECT write_id FROM event ORDER BY sequence DESC LIMIT 1), 0)"
        } else {
            "NULL, NULL"
        };
        format!(
            "SELECT {event_columns}, key, value, payload
             FROM register WHERE {column} >= ? AND {column} < ? ORDER BY {column}"
        )
    }
}

/// Returns the `lookup` column of the row `key`.
pub fn compute_lookup(key: i64, row_count: i64) -> i64 {
    key * LOOKUP_MULTIPLIER % row_count
}

/// Returns the `value` column after `write_id` is applied to `value`. Row `key` starts at `key`.
pub fn apply_write(value: i64, write_id: i64) -> i64 {
    (value * 31 + write_id) % VALUE_MODULUS
}

/// Returns the `payload` column that goes with `value`. One in 37 needs overflow pages.
pub fn compute_payload(value: i64) -> String {
    let repeat_count = if value % 37 == 0 { 900 } else { 5 + value % 40 };
    format!("{:08x}", value * 2_654_435_761 % 4_294_967_291).repeat(repeat_count as usize)
}

/// Returns the digest under which a history records `payload`.
pub fn hash_payload(payload: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    payload.hash(&mut hasher);
    hasher.finish()
}

fn build_payload_expression(value: &str) -> String {
    format!(
        "replace(hex(zeroblob(iif({value} % 37 = 0, 900, 5 + {value} % 40))), '00',
                 printf('%08x', {value} * 2654435761 % 4294967291))"
    )
}

/// Returns the statements that create the schema and preload `row_count` registers.
pub fn build_setup_statements(row_count: i64) -> Vec<String> {
    let (initial_payload, payload) = (
        build_payload_expression("n"),
        build_payload_expression("value"),
    );
    vec![
        "CREATE TABLE register(key INTEGER PRIMARY KEY, lookup INTEGER NOT NULL,
                               value INTEGER NOT NULL, payload TEXT NOT NULL)"
            .into(),
        "CREATE UNIQUE INDEX register_by_lookup ON register(lookup)".into(),
        "CREATE INDEX register_by_value ON register(value)".into(),
        // `write_id` is not unique: a constraint would hide a write that is applied twice.
        "CREATE TABLE event(sequence INTEGER PRIMARY KEY, write_id INTEGER NOT NULL,
                            key INTEGER NOT NULL CHECK (key >= 0))"
            .into(),
        "CREATE TABLE padding(key INTEGER PRIMARY KEY, body BLOB)".into(),
        "CREATE INDEX event_by_key ON event(key)".into(),
        format!(
            "CREATE TRIGGER apply_event AFTER INSERT ON event BEGIN
               UPDATE register SET value = (value * 31 + new.write_id) % {VALUE_MODULUS} WHERE key = new.key;
               UPDATE register SET payload = {payload} WHERE key = new.key;
             END"
        ),
        format!(
            "WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n + 1 < {row_count})
             INSERT INTO register SELECT n, n * {LOOKUP_MULTIPLIER} % {row_count}, n, {initial_payload} FROM series"
        ),
    ]
}

/// Creates the preloaded database at `path` with stock SQLite, after running `pragmas`.
pub fn create_database(path: &Path, pragmas: &str, row_count: i64) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(pragmas)?;
    connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")?;
    connection.execute_batch(&build_setup_statements(row_count).join(";"))?;
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rust_model_matches_stock_sqlite() -> Result<()> {
        let connection = create_database(Path::new(":memory:"), "", 500)?;
        connection.query_row(INSERT_EVENT, [77, 5], |_| Ok(()))?;
        let mut statement =
            connection.prepare("SELECT key, lookup, value, payload FROM register")?;
        let rows: Vec<(i64, i64, i64, String)> = statement
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let expected_rows: Vec<_> = (0..500)
            .map(|key| {
                let value = if key == 5 { apply_write(key, 77) } else { key };
                (key, compute_lookup(key, 500), value, compute_payload(value))
            })
            .collect();
        assert_eq!(rows, expected_rows);
        Ok(())
    }
}
