//! Writes a database as SQL text that a tenant and the `sqlite3` shell can load.

mod declaration;
mod encoding;
mod index_only;
mod literal;
mod load;
mod postings;
mod virtual_table;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Write;

use pagefill_hrana::Error;
use rusqlite::Connection;

use self::encoding::TextEncoding;
use self::literal::append_literal;
pub(crate) use self::load::DumpStatement;
use self::load::{CREATE_STAT4_SQL, LOCK_SQL, UNLOCK_SQL};
use self::virtual_table::VirtualTable;
pub use self::virtual_table::list_false_shadow_tables;
use crate::cursor::SpoolWriter;
use crate::executor::{Executor, RowCounts, catch_allocation_failure};
use crate::lexer::{DUMPED_INDEX_MARKER, is_any_keyword, split_tokens, unquote_name};
use crate::table::{TableColumns, is_autoincrement, quote_name};

/// Each object, with the stage in which it is created. An FTS4 table can take its columns from a table or a view.
const SCHEMA_SQL: &str = "SELECT name, sql, CASE
        WHEN type = 'view' THEN 1 WHEN type != 'table' THEN 4 WHEN rootpage = 0 THEN 2
        WHEN name LIKE 'sqlite\\_%' ESCAPE '\\' THEN 3 ELSE 0 END AS stage
    FROM main.sqlite_schema WHERE sql NOT NULL ORDER BY stage, rowid";
/// Ends each statement that a tenant does not give to SQLite. See [`DumpStatement`].
const SHELL_COMMENT: &str = " /* dump */";
/// The text around an object's definition and its name. A trigger can have the name of a table.
const SCHEMA_UPDATE_PARTS: [&str; 3] = [
    "UPDATE sqlite_schema SET sql=",
    " WHERE rowid=(SELECT max(rowid) FROM sqlite_schema WHERE name=",
    ")",
];

/// The values of `stage` in [`SCHEMA_SQL`] for the kinds of table.
const TABLE_STAGE: u8 = 0;
const VIRTUAL_TABLE_STAGE: u8 = 2;
const INTERNAL_TABLE_STAGE: u8 = 3;
/// The value of `stage` for indexes and triggers.
const INDEX_STAGE: u8 = 4;

/// Returns the statements that replace the definition of the object `name`, which was just created, by `sql`.
fn format_schema_update(name: &str, sql: &str, encoding: TextEncoding) -> String {
    let [prefix, infix, suffix] = SCHEMA_UPDATE_PARTS;
    let mut text = format!("{UNLOCK_SQL}{SHELL_COMMENT};\n{prefix}");
    append_literal(&mut text, sql.into(), encoding);
    text += infix;
    append_literal(&mut text, name.into(), encoding);
    format!("{text}{suffix}{SHELL_COMMENT};\n{LOCK_SQL}{SHELL_COMMENT};")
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
fn format_definition(name: &str, sql: &str, encoding: TextEncoding) -> String {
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
        _ = write!(text, "\n{}", format_schema_update(name, sql, encoding));
        if split_tokens(sql)
            .take(3)
            .any(|token| is_any_keyword(token, &["INDEX"]))
        {
            _ = write!(text, "\nREINDEX main.{};", quote_name(name));
        }
    }
    text
}

/// Returns whether `sql` defines an index with a double-quoted token that names no column.
fn is_index_with_string(connection: &Connection, sql: &str) -> Result<bool, Error> {
    let is_index = sql.starts_with("CREATE INDEX ") || sql.starts_with("CREATE UNIQUE INDEX ");
    if !is_index || !sql.contains('"') {
        return Ok(false);
    }
    let mut tokens = split_tokens(sql);
    let table = tokens.by_ref().take_while(|token| *token != "(").last();
    let table = unquote_name(table.unwrap_or_default());
    let mut columns = BTreeSet::new();
    connection.pragma(Some("main"), "table_xinfo", &*table, |row| {
        columns.insert(row.get_ref("name")?.as_bytes()?.to_ascii_lowercase());
        Ok(())
    })?;
    let is_column = |token| columns.contains(unquote_name(token).to_ascii_lowercase().as_bytes());
    Ok(tokens.any(|token| token.starts_with('"') && !is_column(token)))
}

fn write_rows(
    connection: &Connection,
    table: &str,
    columns: &[String],
    writer: &mut SpoolWriter,
    row_counts: &Cell<RowCounts>,
) -> Result<(), Error> {
    let (name, list) = (quote_name(table), columns.join(","));
    check_name(&list)?;
    let encoding = TextEncoding::read(connection)?;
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
            let value = catch_allocation_failure(|| row.get_ref(index))??;
            append_literal(&mut line, value, encoding);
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
        let flags = {
            let sandbox = self.sandbox.lock();
            (
                sandbox.is_connection_modified,
                sandbox.has_temporary_objects,
            )
        };
        let counters = self.get_counters();
        let result = self.write_objects(writer);
        // The rollback removes any temporary tables, but their file keeps its size.
        self.sandbox.lock().recovery.retire_connection();
        self.roll_back_connection()?;
        self.set_counters(counters);
        let mut sandbox = self.sandbox.lock();
        (
            sandbox.is_connection_modified,
            sandbox.has_temporary_objects,
        ) = flags;
        result
    }

    fn write_objects(&mut self, writer: &mut SpoolWriter) -> Result<(), Error> {
        let encoding = self.run_queries(TextEncoding::read)?;
        writer.write_line(&format!("{}{SHELL_COMMENT};", encoding.format_pragma()));
        writer.write_line("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;");
        let objects: Vec<(String, String, u8)> = self.run_queries(|connection| {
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
        objects.iter().try_for_each(|(name, ..)| check_name(name))?;
        let mut shadow_tables = BTreeSet::new();
        let mut virtual_tables = Vec::new();
        for (name, sql, _) in objects
            .iter()
            .filter(|(.., stage)| *stage == VIRTUAL_TABLE_STAGE)
        {
            let table = ignore_unreadable(
                self.run_queries(|connection| VirtualTable::open(connection, name, sql)),
            )?
            .flatten();
            shadow_tables.extend(table.iter().flat_map(|table| table.shadow_tables.clone()));
            virtual_tables.push(table);
        }
        let (mut virtual_tables, mut has_sequence_table) = (virtual_tables.into_iter(), false);
        for (name, sql, stage) in &objects {
            match (*stage, name.as_str()) {
                (TABLE_STAGE, _) if shadow_tables.contains(&name.to_ascii_lowercase()) => continue,
                (VIRTUAL_TABLE_STAGE, _) => {
                    self.write_virtual_table(
                        name,
                        sql,
                        virtual_tables.next().flatten(),
                        &objects,
                        encoding,
                        writer,
                    )?;
                    continue;
                }
                (INTERNAL_TABLE_STAGE, "sqlite_sequence") if has_sequence_table => {
                    writer.write_line("DELETE FROM sqlite_sequence;")
                }
                (INTERNAL_TABLE_STAGE, "sqlite_stat1") => {
                    writer.write_line("ANALYZE sqlite_schema;")
                }
                (INTERNAL_TABLE_STAGE, "sqlite_stat4") => writer.write_line(&format!(
                    "ANALYZE sqlite_schema;\n{}",
                    [UNLOCK_SQL, CREATE_STAT4_SQL, LOCK_SQL]
                        .map(|sql| format!("{sql}{SHELL_COMMENT};"))
                        .join("\n")
                )),
                (INTERNAL_TABLE_STAGE, _) => continue,
                (INDEX_STAGE, _)
                    if self.run_queries(|connection| is_index_with_string(connection, sql))? =>
                {
                    let keyword = format!("INDEX{DUMPED_INDEX_MARKER}");
                    writer.write_line(
                        &format_definition(name, sql, encoding).replacen("INDEX", &keyword, 1),
                    )
                }
                _ => writer.write_line(&format_definition(name, sql, encoding)),
            }
            has_sequence_table |= *stage == TABLE_STAGE && is_autoincrement(sql);
            if matches!(*stage, TABLE_STAGE | INTERNAL_TABLE_STAGE) {
                self.write_table_rows(name, writer)?;
            }
        }
        if objects.iter().any(|(name, ..)| name == "sqlite_stat1") {
            // The connection that loads the dump would not read the statistics otherwise.
            writer.write_line("ANALYZE sqlite_schema;");
        }
        writer.write_line("COMMIT;");
        Ok(())
    }

    fn write_table_rows(&self, name: &str, writer: &mut SpoolWriter) -> Result<(), Error> {
        self.run_queries(|connection| {
            let columns = TableColumns::read(connection, name)?.into_copied_names();
            write_rows(connection, name, &columns, writer, &self.row_counts)
        })
    }

    /// Without a `table` that can be read, copies its row of the schema table and its shadow tables among
    /// `objects`. Only the shell can load those.
    fn write_virtual_table(
        &mut self,
        name: &str,
        sql: &str,
        table: Option<VirtualTable<'_>>,
        objects: &[(String, String, u8)],
        encoding: TextEncoding,
        writer: &mut SpoolWriter,
    ) -> Result<(), Error> {
        if let Some(table) = &table {
            // Reading an index is slower than reading a table of its size, and the dump has its own limit.
            let (offset, statement_timeout) = (writer.get_length(), self.limits.statement_timeout);
            self.limits.statement_timeout = statement_timeout.max(self.limits.transaction_timeout);
            let result =
                self.run_queries(|connection| table.write(connection, writer, &self.row_counts));
            self.limits.statement_timeout = statement_timeout;
            // Without the transaction, the rest of the dump would be of another state.
            if self.connection.is_autocommit() {
                return result;
            }
            if ignore_unreadable(result)?.is_some() {
                return Ok(());
            }
            writer.discard_from(offset);
        }
        let mut line = format!(
            "{UNLOCK_SQL};\nINSERT INTO sqlite_schema(rootpage,type,name,tbl_name,sql) VALUES(0"
        );
        for text in ["table", name, name, sql] {
            line.push(',');
            append_literal(&mut line, text.into(), encoding);
        }
        writer.write_line(&format!("{line});\n{LOCK_SQL};"));
        let shadow_tables = table.map(|table| table.shadow_tables).unwrap_or_default();
        for (name, sql, stage) in objects {
            if *stage == TABLE_STAGE && shadow_tables.contains(&name.to_ascii_lowercase()) {
                writer.write_line(&format_definition(name, sql, encoding));
                self.write_table_rows(name, writer)?;
            }
        }
        Ok(())
    }
}

/// Returns `None` if a virtual table lacks a tokenizer, a function or its content, or its index is inconsistent.
fn ignore_unreadable<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if matches!(error.code.as_str(), "SQLITE_ERROR" | "SQLITE_CORRUPT") => Ok(None),
        result => result.map(Some),
    }
}
