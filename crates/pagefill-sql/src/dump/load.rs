//! Runs the statements by which a dump edits the schema table, without letting a client edit it,
//! and checks the dump's text encoding.

use pagefill_hrana::Error;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::{Connection, OptionalExtension};

use super::declaration::Declaration;
use super::encoding::TextEncoding;
use super::{SCHEMA_UPDATE_PARTS, SHELL_COMMENT};
use crate::executor::{Executor, catch_allocation_failure};
use crate::lexer::split_tokens;
use crate::table::quote_name;

/// These are for the `sqlite3` shell, and are followed by [`SHELL_COMMENT`]. A tenant skips them.
pub(super) const UNLOCK_SQL: &str = "PRAGMA writable_schema=ON";
pub(super) const LOCK_SQL: &str = "PRAGMA writable_schema=RESET";
/// The server's ANALYZE creates this table, but that of a SQLite without the option STAT4 does not.
pub(super) const CREATE_STAT4_SQL: &str =
    "CREATE TABLE IF NOT EXISTS sqlite_stat4(tbl,idx,neq,nlt,ndlt,sample)";

pub(crate) enum DumpStatement<'a> {
    Skipped,
    /// Sets the encoding of a new file. A tenant cannot change its encoding, so it must have this one.
    Encoding(TextEncoding),
    /// Replaces the definition of the newest object with a name. Both fields are SQL expressions.
    SchemaUpdate {
        name: &'a str,
        sql: &'a str,
    },
}

impl<'a> DumpStatement<'a> {
    pub fn parse(statement: &'a str) -> Option<Self> {
        let statement = statement.strip_suffix(SHELL_COMMENT)?;
        if [UNLOCK_SQL, LOCK_SQL, CREATE_STAT4_SQL].contains(&statement) {
            return Some(Self::Skipped);
        }
        if let Some(encoding) =
            (TextEncoding::ALL.into_iter()).find(|encoding| encoding.format_pragma() == statement)
        {
            return Some(Self::Encoding(encoding));
        }
        let [prefix, infix, suffix] = SCHEMA_UPDATE_PARTS;
        let (sql, name) =
            (statement.strip_prefix(prefix)?.strip_suffix(suffix)?).rsplit_once(infix)?;
        Some(Self::SchemaUpdate { name, sql })
    }
}

/// Returns whether both declare the same full-text table without stored text, except for its tokenizer.
fn is_tokenizer_change(old_sql: &str, new_sql: &str) -> bool {
    let [old_sql, new_sql] = [old_sql, new_sql].map(|sql| {
        (Declaration::parse(sql).filter(Declaration::is_index_only))?.replace_tokenizer("")
    });
    old_sql.is_some() && old_sql == new_sql
}

fn count_columns(connection: &Connection, table: &str) -> Result<usize, Error> {
    let sql = format!("SELECT * FROM main.{}", quote_name(table));
    Ok(connection.prepare(&sql)?.column_count())
}

fn report_denial() -> Error {
    let message = "a dump's UPDATE of sqlite_schema must be in a transaction, and can only change the \
                   tokenizer of a contentless or external-content table";
    Error::new("SQLITE_AUTH", message)
}

impl Executor {
    /// A new tokenizer leaves an index that differs from its text, as a client's wrong INSERT can.
    /// Every structure in the shadow tables is still one that SQLite has written.
    pub fn run_dump_statement(&self, statement: &DumpStatement<'_>) -> Result<(), Error> {
        let (name, sql) = match statement {
            DumpStatement::Skipped => return Ok(()),
            DumpStatement::Encoding(encoding) => return self.check_encoding(*encoding),
            DumpStatement::SchemaUpdate { name, sql } => (name, sql),
        };
        if self.sandbox.lock().should_stop.is_some() {
            return Ok(());
        }
        self.check_write_access()?;
        // The expressions are the client's, so they must not be part of the query that reads the schema.
        let (name, new_sql): (String, String) = self.run_queries(|connection| {
            let query = format!("SELECT ({name}), ({sql})");
            Ok(catch_allocation_failure(|| {
                connection.query_one(&query, [], |row| row.try_into())
            })??)
        })?;
        let object = self.run_queries(|connection| {
            let query = "SELECT rowid, sql, type = 'table' AND rootpage = 0 FROM main.sqlite_schema
                         WHERE name = ? ORDER BY rowid DESC LIMIT 1";
            Ok(connection
                .query_one(query, [&name], |row| row.try_into())
                .optional()?)
        })?;
        let (rowid, old_sql, is_virtual): (i64, String, bool) = object.ok_or_else(report_denial)?;
        // Unlike the shell, a tenant has kept the CRLF in the definition.
        if split_tokens(&old_sql).eq(split_tokens(&new_sql)) {
            return Ok(());
        }
        if self.connection.is_autocommit()
            || !is_virtual
            || new_sql.contains('\0')
            || !is_tokenizer_change(&old_sql, &new_sql)
        {
            return Err(report_denial());
        }
        let old_column_count = self.run_queries(|connection| count_columns(connection, &name))?;
        let result = self.replace_definition(rowid, &new_sql).and_then(|()| {
            // SQLite now opens the table, which shows whether it takes the tokenizer for a column.
            let is_same_table = self.run_queries(|connection| count_columns(connection, &name))?
                == old_column_count;
            is_same_table.then_some(()).ok_or_else(report_denial)
        });
        if result.is_err() {
            self.roll_back_connection()?;
        }
        result
    }

    fn check_encoding(&self, dump_encoding: TextEncoding) -> Result<(), Error> {
        let tenant_encoding = self.run_queries(TextEncoding::read)?;
        if tenant_encoding == dump_encoding {
            return Ok(());
        }
        let message = format!(
            "the dump's text encoding is {} and the tenant's is {}, so texts would compare differently; \
             load the dump into a new file with `sqlite3`, and run `pagefill import`",
            dump_encoding.get_name(),
            tenant_encoding.get_name()
        );
        Err(Error::new("SQLITE_ERROR", message))
    }

    fn replace_definition(&self, rowid: i64, sql: &str) -> Result<(), Error> {
        self.sandbox.lock().recovery.begin_schema_write();
        // A full-text table writes its pending terms at a savepoint.
        self.run_internal_sql("SAVEPOINT pagefill_flush; RELEASE pagefill_flush")?;
        let version: i32 =
            (self.connection).query_one("PRAGMA main.schema_version", [], |row| row.get(0))?;
        self.connection
            .set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
        let result = self.run_internal_sql(&format!(
            "{UNLOCK_SQL}; PRAGMA main.schema_version = {}",
            version.wrapping_add(1)
        ));
        let result = result.and_then(|()| {
            (self.connection).execute(
                "UPDATE main.sqlite_schema SET sql = ? WHERE rowid = ?",
                (sql, rowid),
            )
        });
        let lock_result = self.run_internal_sql(LOCK_SQL);
        // Defensive mode makes the schema table read-only even if the pragma has failed.
        self.connection
            .set_db_config(SQLITE_DBCONFIG_DEFENSIVE, true)?;
        Ok(result.and(lock_result)?)
    }
}
