//! Refuses a schema that needs an extension which the servers lack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use pagefill_sql::{Access, Limits, Session};
use rusqlite::Connection;
use serde_json::{Value, json};

use crate::sql::{query_texts, quote_identifier};

/// The parts of SQLite's messages that name something which an application has registered.
const MISSING_EXTENSION_MESSAGES: [&str; 6] = [
    "no such collation sequence",
    "no such module",
    "no such function",
    "unknown function",
    "no such tokenizer",
    "unknown tokenizer",
];

/// A table-valued function of a missing module is reported as a table.
pub const MISSING_TABLE_PREFIX: &str = "no such table: main.";

/// Returns statements that use every default and fire every trigger of `table`.
pub fn list_writes(connection: &Connection, table: &str) -> [String; 3] {
    // This fails for a virtual table of an unknown module, which has no triggers.
    let columns = query_texts(connection, "SELECT name FROM pragma_table_info(?)", [table]);
    let assignments: Vec<_> = (columns.unwrap_or_default().iter())
        .map(|column| format!("{} = NULL", quote_identifier(column)))
        .collect();
    let table = quote_identifier(table);
    [
        format!("INSERT INTO {table} DEFAULT VALUES"),
        format!("UPDATE {table} SET {}", assignments.join(", ")),
        format!("DELETE FROM {table}"),
    ]
}

/// Runs `request`, and returns its error if that names a missing extension, or a table that is not in `names`.
fn find_missing_extension(
    session: &mut Session,
    request: Value,
    names: &BTreeSet<String>,
) -> Result<Option<String>> {
    let results = session.execute(&[serde_json::from_value(request)?], Access::ReadWrite);
    let results = serde_json::to_value(results)?;
    let message = results[0]["error"]["message"].as_str().unwrap_or_default();
    ensure!(
        results[0]["error"]["code"] != "SQLITE_NOMEM",
        "the schema needs too much memory to compile; simplify its views and triggers"
    );
    let is_missing = (MISSING_EXTENSION_MESSAGES.iter()).any(|part| message.contains(part))
        || (message.split_once(MISSING_TABLE_PREFIX))
            .is_some_and(|(_, name)| !names.contains(&name.to_lowercase()));
    Ok(is_missing.then(|| message.to_owned()))
}

/// Fails if a table depends on a collation, function, module or tokenizer that a server's session lacks.
///
/// The schema is created again in an empty database, because a read-only connection parses neither
/// triggers nor CHECK constraints.
pub fn check_extensions(connection: &Connection) -> Result<()> {
    let empty_database = Connection::open_in_memory()?;
    // A foreign key may name a table that does not exist.
    empty_database.pragma_update(None, "foreign_keys", false)?;
    // A session sets the process's heap limit, which in a server must stay as it is.
    // SAFETY: the function takes no pointer, and a negative argument only reads the limit.
    let heap_bytes = unsafe { rusqlite::ffi::sqlite3_hard_heap_limit64(-1) };
    let limits = Limits {
        max_sqlite_heap_size: bytesize::ByteSize(heap_bytes.cast_unsigned()),
        ..Limits::default()
    };
    let mut session = Session::new(empty_database, limits, Box::new(|| None))?;
    // Virtual tables come first, since they create their shadow tables.
    let query_schema = |column| {
        let sql = format!(
            "SELECT {column} FROM sqlite_schema WHERE sql NOT NULL
             ORDER BY type != 'table', type = 'trigger', rootpage, rowid"
        );
        query_texts(connection, &sql, [])
    };
    let names = &BTreeSet::from_iter(query_schema("name")?.iter().map(|name| name.to_lowercase()));
    let (mut problems, mut tables) = (BTreeMap::new(), BTreeSet::new());
    for (table, sql) in std::iter::zip(query_schema("tbl_name")?, query_schema("sql")?) {
        let request = json!({"type": "execute", "stmt": {"sql": sql}});
        let problem = find_missing_extension(&mut session, request, names)?;
        problems.extend(problem.map(|message| (table.clone(), message)));
        let is_written = sql.starts_with("CREATE TABLE") || sql.starts_with("CREATE TRIGGER");
        tables.extend(is_written.then_some(table));
    }
    for table in &tables {
        for sql in list_writes(connection, table) {
            let request = json!({"type": "describe", "sql": sql});
            let problem = find_missing_extension(&mut session, request, names)?;
            problems.extend(problem.map(|message| (table.clone(), message)));
        }
    }
    let problems: Vec<_> = (problems.iter())
        .map(|(table, message)| format!("\n  table {table}: {message}"))
        .collect();
    ensure!(
        problems.is_empty(),
        "the schema needs extensions that servers do not have; in a copy of the file, drop or \
         redefine what uses them:{}",
        problems.concat()
    );
    Ok(())
}
