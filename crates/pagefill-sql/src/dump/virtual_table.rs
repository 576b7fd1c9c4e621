//! Dumps a virtual table as the statements that create and fill it, so that no load writes a shadow table.

use std::cell::Cell;

use pagefill_hrana::Error;
use rusqlite::Connection;

use super::declaration::{Declaration, Module};
use super::encoding::TextEncoding;
use super::index_only::write_index_only_table;
use super::literal::append_literal;
use super::postings::DROP_SQL;
use super::{check_name, format_definition, write_rows};
use crate::cursor::SpoolWriter;
use crate::executor::{RowCounts, catch_allocation_failure};
use crate::table::quote_name;

/// Returns a row if the table has the definition that FTS3 gives its own. A rename changes the quotes.
const STAT_TABLE_SQL: &str = "SELECT 1 FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE
    AND sql GLOB 'CREATE TABLE [''\"]*[''\"](id INTEGER PRIMARY KEY, value BLOB)'";

/// Sorting the entries of a larger index by document would take minutes.
const MAX_SORTED_INDEX_BYTES: i64 = 64 << 20;

pub(super) struct VirtualTable<'a> {
    pub name: &'a str,
    pub sql: &'a str,
    pub declaration: Declaration<'a>,
    pub encoding: TextEncoding,
    /// Without the hidden ones.
    pub columns: Vec<String>,
    /// The hidden column of FTS4's option `languageid`.
    pub language_column: Option<String>,
    /// A name of the rowid that no column has. An R-Tree's first column is its rowid.
    rowid_name: Option<&'static str>,
    /// The names of its shadow tables, in lower case.
    pub shadow_tables: Vec<String>,
}

/// Returns the lowercase names of the tables in which the virtual table `name` keeps its data.
fn list_shadow_tables(
    connection: &Connection,
    name: &str,
    declaration: &Declaration<'_>,
) -> rusqlite::Result<Vec<String>> {
    let mut shadow_tables = Vec::new();
    for suffix in declaration.list_shadow_suffixes() {
        let shadow_table = format!("{name}_{suffix}").to_ascii_lowercase();
        let exists = match (declaration.module, suffix) {
            // FTS3 creates this one on demand, so an application may have taken its name.
            (Module::Fts3, "stat") => connection
                .prepare(STAT_TABLE_SQL)?
                .exists([&shadow_table])?,
            _ => connection.table_exists(Some("main"), shadow_table.as_str())?,
        };
        if exists {
            shadow_tables.push(shadow_table);
        }
    }
    Ok(shadow_tables)
}

/// Returns the ordinary tables that SQLite takes for shadow tables by their names, and so protects from writes.
pub fn list_false_shadow_tables(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut statement = connection.prepare(
        "SELECT shadow.name, virtual_table.name, virtual_table.sql
         FROM pragma_table_list AS shadow JOIN main.sqlite_schema AS virtual_table
         ON virtual_table.name || '_' = rtrim(lower(shadow.name), 'abcdefghijklmnopqrstuvwxyz') COLLATE NOCASE
         WHERE shadow.schema = 'main' AND shadow.type = 'shadow' AND virtual_table.type = 'table'",
    )?;
    let mut false_tables = Vec::new();
    for row in statement.query_map([], |row| <(String, String, String)>::try_from(row))? {
        let (table, name, sql) = row?;
        if let Some(declaration) = Declaration::parse(&sql)
            && !list_shadow_tables(connection, &name, &declaration)?
                .contains(&table.to_ascii_lowercase())
        {
            false_tables.push(table);
        }
    }
    Ok(false_tables)
}

impl<'a> VirtualTable<'a> {
    /// Returns `None` if only a copy of the table's shadow tables can reproduce it.
    pub fn open(
        connection: &Connection,
        name: &'a str,
        sql: &'a str,
    ) -> Result<Option<Self>, Error> {
        let Some(declaration) = Declaration::parse(sql) else {
            return Ok(None);
        };
        let mut statement = connection
            .prepare("SELECT name FROM pragma_table_xinfo(?, 'main') WHERE NOT hidden")?;
        let columns: Vec<String> = statement
            .query_map([name], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        let shadow_tables = list_shadow_tables(connection, name, &declaration)?;
        // FTS3 refuses a value for `rowid` if a column has that name, and FTS5 refuses such a column.
        let rowid_name = match declaration.module {
            Module::Fts3 | Module::Fts4 => Some("docid"),
            Module::Fts5 => Some("rowid"),
            Module::RTree | Module::Stateless => None,
        };
        let table = Self {
            name,
            sql,
            language_column: declaration.get_value("languageid").map(str::to_owned),
            declaration,
            encoding: TextEncoding::read(connection)?,
            columns,
            rowid_name,
            shadow_tables,
        };
        if table.declaration.module == Module::Fts5 && !table.declaration.is_index_only() {
            // FTS5 notices a missing tokenizer only when it needs one.
            let sql = format!("SELECT 1 FROM {}('a') WHERE rowid = 0", table.format_name());
            connection.prepare(&sql)?.exists([])?;
        }
        // A query does not return the locale of a value.
        let has_locales = table.declaration.get_value("locale") == Some("1")
            && !table.declaration.is_index_only();
        let needs_copy = has_locales
            || table.is_too_large(connection)?
            || table.has_byte_order_mark(connection)?;
        Ok((!needs_copy).then_some(table))
    }

    /// SQLite 3.40.1 takes such a prefix of a text for its byte order, and drops it, when a virtual table stores it.
    fn has_byte_order_mark(&self, connection: &Connection) -> rusqlite::Result<bool> {
        let has_texts =
            self.declaration.module != Module::Stateless && !self.declaration.is_index_only();
        if !has_texts || self.encoding == TextEncoding::Utf8 {
            return Ok(false);
        }
        let conditions = Vec::from_iter(self.columns.iter().map(|name| {
            let name = quote_name(name);
            format!("substr(CAST({name} AS BLOB), 1, 2) IN (x'feff', x'fffe')")
        }));
        let (name, conditions) = (self.format_name(), conditions.join(", "));
        let sql = format!("SELECT 1 FROM {name} WHERE 1 IN ({conditions})");
        connection.prepare(&sql)?.exists([])
    }

    fn is_too_large(&self, connection: &Connection) -> rusqlite::Result<bool> {
        let suffix = match self.declaration.module {
            _ if !self.declaration.is_index_only() => return Ok(false),
            Module::Fts5 => "data",
            _ => "segments",
        };
        let sql = format!(
            "SELECT total(length(block)) > {MAX_SORTED_INDEX_BYTES} FROM {}",
            self.format_shadow_name(suffix)
        );
        connection.query_one(&sql, [], |row| row.get(0))
    }

    pub fn format_name(&self) -> String {
        format!("main.{}", quote_name(self.name))
    }

    pub fn format_shadow_name(&self, suffix: &str) -> String {
        format!("main.{}", quote_name(&format!("{}_{suffix}", self.name)))
    }

    pub fn has_shadow_table(&self, suffix: &str) -> bool {
        (self.shadow_tables).contains(&format!("{}_{suffix}", self.name).to_ascii_lowercase())
    }

    /// Returns the quoted names by which a row is copied whole.
    fn list_copied_names(&self) -> Vec<String> {
        let names = (self.columns.iter().chain(&self.language_column)).map(|name| quote_name(name));
        (self.rowid_name.map(str::to_owned).into_iter().chain(names)).collect()
    }

    /// Returns an INSERT statement up to its first value.
    pub fn format_insert(&self) -> String {
        format!(
            "INSERT INTO {}({}) VALUES(",
            quote_name(self.name),
            self.list_copied_names().join(",")
        )
    }

    pub fn write(
        &self,
        connection: &Connection,
        writer: &mut SpoolWriter,
        row_counts: &Cell<RowCounts>,
    ) -> Result<(), Error> {
        check_name(&self.columns.join(","))?;
        if self.declaration.is_index_only() {
            connection.execute_batch(DROP_SQL)?;
            return write_index_only_table(connection, self, writer);
        }
        writer.write_line(&format_definition(self.name, self.sql, self.encoding));
        if self.declaration.module != Module::Stateless {
            write_rows(
                connection,
                self.name,
                &self.list_copied_names(),
                writer,
                row_counts,
            )?;
        }
        self.write_settings(connection, writer)
    }

    /// Writes the commands that restore a full-text table's stored options.
    pub fn write_settings(
        &self,
        connection: &Connection,
        writer: &mut SpoolWriter,
    ) -> Result<(), Error> {
        let name = quote_name(self.name);
        let (columns, sql) = if self.has_shadow_table("config") {
            (
                format!("{name},rank"),
                format!(
                    "SELECT k, v FROM {} WHERE k != 'version'",
                    self.format_shadow_name("config")
                ),
            )
        } else if self.has_shadow_table("stat") {
            (
                name.clone(),
                format!(
                    "SELECT 'automerge=' || value FROM {} WHERE id = 2",
                    self.format_shadow_name("stat")
                ),
            )
        } else {
            return Ok(());
        };
        let mut statement = connection.prepare(&sql)?;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            let mut line = format!("INSERT INTO {name}({columns}) VALUES");
            for index in 0..row.as_ref().column_count() {
                line.push(if index == 0 { '(' } else { ',' });
                let value = catch_allocation_failure(|| row.get_ref(index))??;
                append_literal(&mut line, value, self.encoding);
            }
            writer.write_line(&(line + ");"));
        }
        Ok(())
    }
}
