//! Finds the names that older versions of SQLite resolve to a view's rowid.
//!
//! The servers' SQLite can take such a name as an outer table's rowid or as a string, without an error.
//! So the names are resolved in an empty database in which each view is a table, and has a rowid.

use std::{collections::BTreeSet, sync::mpsc};

use anyhow::Result;
use pagefill_sql::register_math_functions;
use rusqlite::{
    Connection,
    hooks::{AuthAction, AuthContext, Authorization},
};

use crate::import_check::{list_writes, query_texts, quote_identifier};

/// Returns the name, the table's name and the SQL of each object of `object_type`.
/// Virtual tables come first, since they create their shadow tables.
fn list_objects(connection: &Connection, object_type: &str) -> Result<Vec<[String; 3]>> {
    let mut statement = connection.prepare(
        "SELECT name, tbl_name, sql FROM sqlite_schema WHERE type = ? AND sql NOT NULL
         ORDER BY rootpage, rowid",
    )?;
    let rows = statement.query_map([object_type], |row| {
        Ok([0, 1, 2].map(|index| {
            let bytes = row.get_ref_unwrap(index).as_bytes().unwrap_or_default();
            String::from_utf8_lossy(bytes).into_owned()
        }))
    })?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Creates the trigger of `sql`, with `BEFORE` for `INSTEAD OF`. Returns whether that succeeded.
fn create_table_trigger(database: &Connection, sql: &str) -> bool {
    let lowercase_sql = sql.to_ascii_lowercase();
    let matches = lowercase_sql.match_indices("instead");
    let variants = matches.filter_map(|(start, keyword)| {
        let suffix = lowercase_sql[start + keyword.len()..].trim_start();
        let end = sql.len() - suffix.strip_prefix("of")?.len();
        Some(format!("{}BEFORE{}", &sql[..start], &sql[end..]))
    });
    (std::iter::once(sql.to_owned()).chain(variants)).any(|sql| database.execute(&sql, []).is_ok())
}

/// Returns a description of each view and trigger that reads a view's rowid.
/// An object that cannot be created or prepared is left to the other checks.
pub fn find_view_rowid_references(connection: &Connection) -> Result<Vec<String>> {
    let views = list_objects(connection, "view")?;
    if views.is_empty() {
        return Ok(Vec::new());
    }
    let mut database = Connection::open_in_memory()?;
    database.execute_batch("PRAGMA foreign_keys = OFF; PRAGMA temp_store = MEMORY")?;
    register_math_functions(&database)?;
    // Listing a view's columns resolves its functions.
    register_math_functions(connection)?;
    let mut failed_virtual_tables = Vec::new();
    for [name, _, sql] in list_objects(connection, "table")? {
        if database.execute(&sql, []).is_err() && sql.starts_with("CREATE VIRTUAL TABLE") {
            failed_virtual_tables.push((name, sql));
        }
    }
    for [name, ..] in &views {
        // In lower case, a column named `rowid` differs from the authorizer's `ROWID`.
        let sql = "SELECT format('\"%w\"', lower(name)) FROM pragma_table_info(?)";
        if let Ok(columns) = query_texts(connection, sql, [name]) {
            let (name, columns) = (quote_identifier(name), columns.join(", "));
            _ = database.execute(&format!("CREATE TABLE {name} ({columns})"), []);
        }
    }
    // FTS4 can take its columns from its content table, which exists only now.
    // Its creation fails if one of these shadow tables exists.
    for (name, sql) in failed_virtual_tables {
        for suffix in ["segments", "segdir", "docsize"] {
            let shadow_table = quote_identifier(&format!("{name}_{suffix}"));
            _ = database.execute(&format!("DROP TABLE {shadow_table}"), []);
        }
        _ = database.execute(&sql, []);
    }
    // `ON CONFLICT` and `INDEXED BY` fail to prepare without their index.
    for [_, _, sql] in list_objects(connection, "index")? {
        _ = database.execute(&sql, []);
    }
    let view_names = BTreeSet::from_iter(views.iter().map(|[name, ..]| name.clone()));
    let (sender, receiver) = mpsc::channel();
    database.authorizer(Some(move |context: AuthContext<'_>| {
        if let AuthAction::Read {
            table_name,
            column_name: "ROWID",
        } = context.action
            && context.database_name == Some("main")
            && view_names.contains(table_name)
        {
            _ = sender.send(table_name.to_owned());
        }
        Authorization::Allow
    }))?;
    let mut references = Vec::new();
    let mut collect_references = |object: &str, sql: &str| {
        _ = database.prepare(sql);
        references.extend(receiver.try_iter().map(|view| {
            format!("{object}: older versions of SQLite resolve a name to the rowid of view {view}")
        }));
    };
    let may_name_rowid = |[_, _, sql]: &&[String; 3]| {
        let sql = sql.to_ascii_lowercase();
        sql.contains("rowid") || sql.contains("oid")
    };
    for [name, _, sql] in views.iter().filter(may_name_rowid) {
        if let Some(definition) = sql.strip_prefix("CREATE ")
            && (database.execute(&format!("CREATE TEMP {definition}"), [])).is_ok()
        {
            let view = format!("temp.{}", quote_identifier(name));
            collect_references(&format!("view {name}"), &format!("SELECT * FROM {view}"));
            database.execute(&format!("DROP VIEW IF EXISTS {view}"), [])?;
        }
    }
    let triggers = list_objects(connection, "trigger")?;
    for [name, table, sql] in triggers.iter().filter(may_name_rowid) {
        if create_table_trigger(&database, sql) {
            let rowid_update = format!(
                "UPDATE {} SET rowid = 0, oid = 0, _rowid_ = 0",
                quote_identifier(table)
            );
            for sql in list_writes(&database, table).iter().chain([&rowid_update]) {
                collect_references(&format!("a trigger of {table}"), sql);
            }
            let name = quote_identifier(name);
            database.execute(&format!("DROP TRIGGER IF EXISTS {name}"), [])?;
        }
    }
    Ok(references)
}
