//! Rebuilds the indexes in which rows that followed an import's check have entries that the servers'
//! SQLite computes differently.
//!
//! The source refuses writes meanwhile, so only the tables that can have such entries are read.

use anyhow::{Context, Result};
use rusqlite::Connection;

use crate::sql::quote_identifier;

/// Selects the table's row in `sqlite_schema` and the name of each index whose entries depend on an
/// expression or a collation. Those can differ between versions of SQLite, or be the application's own.
/// The third column says that a collation may be named: `BINARY` then means the application's too.
pub const COMPUTED_INDEXES_QUERY: &str = "SELECT DISTINCT tables.rowid, indexes.name,
        EXISTS (SELECT 1 FROM sqlite_schema WHERE name IN (tables.name, indexes.name)
            AND sql LIKE '%COLLATE%BINARY%') AS has_named_collation
    FROM sqlite_schema AS tables, pragma_index_list(tables.name) AS indexes,
        pragma_index_xinfo(indexes.name) AS columns
    WHERE tables.type = 'table' AND tables.rootpage > 0 AND (has_named_collation OR indexes.partial OR columns.cid = -2
        OR columns.coll != 'BINARY' COLLATE NOCASE
        OR columns.cid IN (SELECT cid FROM pragma_table_xinfo(tables.name) WHERE hidden = 2))";

/// The opcodes of a `REINDEX` that only copies columns, and compares them with each other, `NULL`, integers
/// or text. Any other may call a function, or convert between REAL and text.
const STABLE_OPCODES: &str = "And BitAnd Clear Close Column Eq Ge Goto Gt Halt IdxInsert If IfNot \
    Init Int64 Integer IsNull IsTrue Le Lt MakeRecord Ne Next Noop Not NotNull Null OpenRead \
    OpenWrite Or RealAffinity ReleaseReg Rewind Rowid SeekEnd SorterCompare SorterData SorterInsert \
    SorterNext SorterOpen SorterSort String8 TableLock Transaction";

/// An application can replace them, as with one that ignores the case of all letters.
const COLLATIONS: [&str; 2] = ["NOCASE", "RTRIM"];

struct ComputedIndex {
    /// The table's row in `sqlite_schema`.
    table_rowid: i64,
    reindex_sql: String,
}

fn is_real(text: &str) -> bool {
    text.parse::<f64>().is_ok() && text.parse::<i64>().is_err()
}

fn may_differ_in_source(connection: &Connection, reindex_sql: &str) -> Result<bool> {
    let mut statement = connection.prepare(&format!("EXPLAIN {reindex_sql}"))?;
    let mut instructions = statement.query([])?;
    while let Some(instruction) = instructions.next()? {
        let opcode = instruction.get_ref("opcode")?.as_str()?;
        let operand = instruction.get_ref("p4")?.as_bytes_or_null()?;
        let operand = String::from_utf8_lossy(operand.unwrap_or_default());
        if !STABLE_OPCODES.split(' ').any(|stable| stable == opcode)
            // An affinity can convert such a string to a REAL.
            || (opcode == "String8" && is_real(operand.trim()))
            || COLLATIONS.iter().any(|name| operand.contains(name))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Those of one table are adjacent.
fn list_possibly_stale_indexes(connection: &Connection) -> Result<Vec<ComputedIndex>> {
    let mut statement = connection.prepare(&format!("{COMPUTED_INDEXES_QUERY} ORDER BY 1"))?;
    let (mut rows, mut indexes) = (statement.query([])?, Vec::new());
    while let Some(row) = rows.next()? {
        let reindex_sql = match row.get_ref(1)?.as_str() {
            Ok(name) => format!("REINDEX main.{}", quote_identifier(name)),
            // A statement cannot hold a name that is not UTF-8.
            Err(_) => "REINDEX".to_owned(),
        };
        if row.get(2)? || may_differ_in_source(connection, &reindex_sql)? {
            indexes.push(ComputedIndex {
                table_rowid: row.get(0)?,
                reindex_sql,
            });
        }
    }
    Ok(indexes)
}

/// `connection` must be that of a copy, which has passed `check_pages` in an earlier state.
pub fn rebuild_stale_indexes(connection: &Connection) -> Result<()> {
    connection.pragma_update(None, "ignore_check_constraints", true)?;
    let indexes = list_possibly_stale_indexes(connection)?;
    for indexes in indexes.chunk_by(|left, right| left.table_rowid == right.table_rowid) {
        // Any finding counts, since the check stops after 100.
        let sql =
            "SELECT 1 FROM sqlite_schema AS tables, pragma_integrity_check(tables.name) AS findings
            WHERE tables.rowid = ? AND findings.integrity_check != 'ok'";
        if !connection.prepare(sql)?.exists([indexes[0].table_rowid])? {
            continue;
        }
        for ComputedIndex { reindex_sql, .. } in indexes {
            let version = rusqlite::version();
            tracing::warn!(
                "running `{reindex_sql}` for the tenant, since the servers' SQLite {version} may compute its entries differently"
            );
            (connection.execute_batch(reindex_sql)).with_context(|| {
                format!("`{reindex_sql}` fails in the servers' SQLite {version}; undo the cutover, and change the rows or the index")
            })?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_indexes_with_a_function_a_conversion_or_a_collation_delay_a_cutover() {
        let connection = Connection::open_in_memory().unwrap();
        let schema = "CREATE TABLE t (a REAL, b TEXT, c TEXT AS (a));
            CREATE INDEX plain ON t (a);
            CREATE UNIQUE INDEX live ON t (a, b) WHERE b IS NULL;
            CREATE INDEX open ON t (a) WHERE b IN ('new', 'open') AND NOT a > 5;
            CREATE INDEX collated ON t (b COLLATE nocase);
            CREATE INDEX virtual_text ON t (c);
            CREATE INDEX concatenated ON t ('EUR ' || a);
            CREATE INDEX named_binary ON t (b COLLATE binary);
            CREATE INDEX real_text ON t (b) WHERE a > '35.433643';
            CREATE INDEX rounded ON t (b) WHERE round(a, 2) > 1";
        connection.execute_batch(schema).unwrap();
        let indexes = list_possibly_stale_indexes(&connection).unwrap();
        let mut statements = Vec::from_iter(indexes.into_iter().map(|index| index.reindex_sql));
        statements.sort();
        let expected = [
            "collated",
            "concatenated",
            "named_binary",
            "real_text",
            "rounded",
            "virtual_text",
        ];
        assert_eq!(
            statements,
            expected.map(|name| format!("REINDEX main.\"{name}\""))
        );
    }
}
