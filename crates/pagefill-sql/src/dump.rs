//! Writes a database as SQL text that the `sqlite3` shell can load.

use std::cell::Cell;
use std::fmt::Write;

use pagefill_hrana::Error;
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::cursor::SpoolWriter;
use crate::lexer::{is_any_keyword, split_tokens};
use crate::statement::{Executor, RowCounts, catch_allocation_failure};
use crate::table::{TableColumns, is_autoincrement, quote_name};

/// Tables come first, and SQLite's own after those that create them.
const SCHEMA_SQL: &str = "SELECT name, sql, type = 'table', rootpage = 0 FROM main.sqlite_schema
    WHERE sql NOT NULL ORDER BY type != 'table', name LIKE 'sqlite\\_%' ESCAPE '\\', rowid";

fn append_blob(text: &mut String, bytes: &[u8]) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    text.push_str("X'");
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
    text.push('\'');
}

/// Older versions of SQLite round some of the shortest forms to a neighbor, so a fraction gets 18 digits.
fn append_float(text: &mut String, value: f64) {
    match value.fract() == 0.0 && value.abs() < 1e15 {
        true => _ = write!(text, "{value:?}"),
        false => _ = write!(text, "{value:.17e}"),
    }
}

/// Appends a literal that SQLite reads back as exactly `value`.
fn append_literal(text: &mut String, value: ValueRef<'_>) {
    match value {
        ValueRef::Null => text.push_str("NULL"),
        ValueRef::Integer(value) => _ = write!(text, "{value}"),
        ValueRef::Real(value) if value.is_finite() => append_float(text, value),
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

/// The shell reads CRLF as LF, and a name has no escape sequences.
fn check_name(name: &str) -> Result<(), Error> {
    if name.contains("\r\n") {
        let message = format!("cannot dump {name:?}, which contains CRLF; use `pagefill restore`");
        return Err(Error::new("SQLITE_ERROR", message));
    }
    Ok(())
}

/// Returns the statements by which the shell creates the object `name`, whose definition is `sql`.
fn format_definition(name: &str, sql: &str) -> String {
    let (mut text, mut copied_length) = (String::new(), 0);
    // The shell takes either token for a semicolon if it begins a line that has no other.
    for token in split_tokens(sql).filter(|token| is_any_keyword(token, &["/", "GO"])) {
        let start = token.as_ptr().addr() - sql.as_ptr().addr();
        if sql[..start]
            .trim_end_matches([' ', '\t', '\r', '\x0c'])
            .ends_with('\n')
        {
            _ = write!(text, "{}/**/", &sql[copied_length..start]);
            copied_length = start;
        }
    }
    text += &sql[copied_length..];
    // The text of a view or an index can end inside a comment of either kind.
    let is_terminated =
        |terminator: &&str| split_tokens(&format!("{sql}{terminator}")).last() == Some(";");
    text += [";", "\n;"]
        .into_iter()
        .find(is_terminated)
        .unwrap_or("*/;");
    if split_tokens(sql).any(|token| token.contains("\r\n")) {
        text += "\nPRAGMA writable_schema=ON;\nUPDATE sqlite_schema SET sql=";
        append_literal(&mut text, sql.into());
        // A trigger can have the name of a table, so the name does not identify the new row.
        text += " WHERE rowid=(SELECT max(rowid) FROM sqlite_schema WHERE name=";
        append_literal(&mut text, name.into());
        text += ");\nPRAGMA writable_schema=RESET;";
        if split_tokens(sql)
            .take(3)
            .any(|token| is_any_keyword(token, &["INDEX"]))
        {
            _ = write!(text, "\nREINDEX main.{};", quote_name(name));
        }
    }
    text
}

fn write_rows(
    connection: &Connection,
    table: &str,
    writer: &mut SpoolWriter,
    row_counts: &Cell<RowCounts>,
) -> Result<(), Error> {
    let columns = TableColumns::read(connection, table)?.into_copied_names();
    let (name, list) = (quote_name(table), columns.join(","));
    check_name(&list)?;
    let mut statement = connection.prepare(&format!("SELECT {list} FROM main.{name}"))?;
    let (mut rows, mut line) = (
        statement.raw_query(),
        format!("INSERT INTO {name}({list}) VALUES("),
    );
    let prefix_length = line.len();
    while let Some(row) = rows.next()? {
        let mut counts = row_counts.get();
        counts.read_row_count += 1;
        row_counts.set(counts);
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
            check_name(name)?;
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
                _ => writer.write_line(&format_definition(name, sql)),
            }
            has_sequence_table |= is_autoincrement(sql);
            if *is_table {
                self.run_queries(|connection| {
                    write_rows(connection, name, writer, &self.row_counts)
                })?;
            }
        }
        writer.write_line("COMMIT;");
        Ok(())
    }
}
