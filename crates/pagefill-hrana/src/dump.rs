//! Writes a database as SQL text that the `sqlite3` shell can load.

use std::fmt::Write;

use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::Error;
use crate::cursor::SpoolWriter;
use crate::statement::{Executor, catch_allocation_failure};
use crate::table::{is_autoincrement, list_copied_columns, quote_name};

/// Tables come first, and SQLite's own after those that create them.
const SCHEMA_SQL: &str = "SELECT name, sql, type = 'table', rootpage = 0 FROM main.sqlite_schema
    WHERE sql NOT NULL ORDER BY type != 'table', name LIKE 'sqlite\\_%' ESCAPE '\\', rowid";

fn append_blob(text: &mut String, bytes: &[u8]) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    text.push_str("X'");
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
    text.push('\'');
}

/// Appends a literal that SQLite reads back as exactly `value`.
fn append_literal(text: &mut String, value: ValueRef<'_>) {
    match value {
        ValueRef::Null => text.push_str("NULL"),
        ValueRef::Integer(value) => _ = write!(text, "{value}"),
        ValueRef::Real(value) if value.is_finite() => _ = write!(text, "{value:?}"),
        ValueRef::Real(value) => text.push_str(if value > 0.0 { "9e999" } else { "-9e999" }),
        ValueRef::Blob(bytes) => append_blob(text, bytes),
        ValueRef::Text(bytes) => match str::from_utf8(bytes) {
            // The shell drops a carriage return at the end of a line.
            Ok(value) if !value.contains(['\0', '\r']) => {
                _ = write!(text, "'{}'", value.replace('\'', "''"))
            }
            _ => {
                text.push_str("CAST(");
                append_blob(text, bytes);
                text.push_str(" AS TEXT)");
            }
        },
    }
}

fn write_rows(connection: &Connection, table: &str, writer: &mut SpoolWriter) -> Result<(), Error> {
    let (name, columns) = (quote_name(table), list_copied_columns(connection, table)?);
    let list = columns.join(",");
    let mut statement = connection.prepare(&format!("SELECT {list} FROM main.{name}"))?;
    let (mut rows, mut line) = (
        statement.raw_query(),
        format!("INSERT INTO {name}({list}) VALUES("),
    );
    let prefix_length = line.len();
    while let Some(row) = rows.next()? {
        line.truncate(prefix_length);
        for index in 0..columns.len() {
            append_literal(&mut line, catch_allocation_failure(|| row.get_ref(index))??);
            line.push(if index + 1 < columns.len() { ',' } else { ')' });
            writer.check_space(line.len())?;
        }
        line.push(';');
        writer.write_line(&line);
    }
    Ok(())
}

impl Executor {
    pub fn write_dump(&mut self, writer: &mut SpoolWriter) -> Result<(), Error> {
        self.run_internal_sql("BEGIN")?;
        let result = self.write_objects(writer);
        self.roll_back_connection()?;
        result
    }

    fn write_objects(&self, writer: &mut SpoolWriter) -> Result<(), Error> {
        writer.write_line("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;");
        let objects: Vec<(String, String, bool, bool)> = self.run_queries(|connection| {
            for pragma in ["application_id", "user_version"] {
                let value: i64 = connection.pragma_query_value(None, pragma, |row| row.get(0))?;
                if value != 0 {
                    writer.write_line(&format!("PRAGMA {pragma}={value};"));
                }
            }
            let mut statement = connection.prepare(SCHEMA_SQL)?;
            let objects = statement.query_map([], |row| row.try_into())?;
            Ok(objects.collect::<Result<_, _>>()?)
        })?;
        let mut has_sequence_table = false;
        for (name, sql, is_table, is_virtual) in &objects {
            match name.as_str() {
                "sqlite_sequence" if has_sequence_table => {
                    writer.write_line("DELETE FROM sqlite_sequence;")
                }
                "sqlite_stat1" => writer.write_line("ANALYZE sqlite_schema;"),
                _ if name.starts_with("sqlite_") => continue,
                // CREATE VIRTUAL TABLE would create and fill the shadow tables, which follow.
                _ if *is_table && *is_virtual => {
                    let mut line = "PRAGMA writable_schema=ON;\nINSERT INTO sqlite_schema(rootpage,type,name,tbl_name,sql) VALUES(0".to_owned();
                    for text in ["table", name, name, sql] {
                        line.push(',');
                        append_literal(&mut line, text.into());
                    }
                    writer.write_line(&(line + ");\nPRAGMA writable_schema=RESET;"));
                    continue;
                }
                // The text of a view or an index can end in a comment.
                _ => writer.write_line(&format!(
                    "{sql}{};",
                    if sql.contains("--") { "\n" } else { "" }
                )),
            }
            has_sequence_table |= is_autoincrement(sql);
            if *is_table {
                self.run_queries(|connection| write_rows(connection, name, writer))?;
            }
        }
        writer.write_line("COMMIT;");
        Ok(())
    }
}
