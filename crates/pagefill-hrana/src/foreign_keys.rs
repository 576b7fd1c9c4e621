//! DROP TABLE without foreign key actions, and the check that this makes necessary at a commit.
//!
//! SQLite only counts deferred violations. Rows that were orphaned without being counted are still
//! subtracted when their parent returns, which can cancel a real violation.

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{Connection, OptionalExtension, ffi};

use crate::Error;
use crate::alter_column::{list_tokens, unquote_name};
use crate::lexer::{StatementKind, is_full_rollback, starts_with_keywords};
use crate::statement::Executor;

/// What the open transaction has done to SQLite's count of deferred violations.
#[derive(Default)]
pub(crate) struct ViolationCount {
    /// Whether a statement may have orphaned rows without counting them.
    pub has_uncounted_orphans: bool,
    /// Whether a counted violation was pending between two statements since then.
    is_unreliable: bool,
    dropped_tables: Vec<String>,
    /// Whether a row write followed a drop. One that reloads a table can add and cancel a violation.
    has_later_write: bool,
    /// `total_changes()` before the previous statement, if that was such a write.
    change_count: Option<u64>,
    /// Whether such a write has changed rows through a trigger or a foreign key action, by which it
    /// can add a violation to any table and cancel it.
    has_indirect_write: bool,
}

/// Returns the child and the parent of a violation in `table`. With `needs_parent`, its parent table
/// must exist. A foreign key that names no unique columns cannot be checked, nor be violated by a write.
fn find_violation(
    connection: &Connection,
    [schema, table]: &[String; 2],
    needs_parent: bool,
) -> Result<Option<(String, String)>, Error> {
    let query = r#"SELECT "table", parent FROM pragma_foreign_key_check(?2, ?1)
                   WHERE NOT ?3 OR EXISTS (SELECT 1 FROM pragma_table_list(parent) WHERE schema = ?1) LIMIT 1"#;
    let result = connection.query_one(query, (schema, table, needs_parent), |row| row.try_into());
    match result.optional().map_err(Error::from) {
        Err(error) if error.message.starts_with("foreign key mismatch") => Ok(None),
        result => result,
    }
}

impl Executor {
    fn has_pending_violations(&self) -> bool {
        let (mut current, mut highest) = (0, 0);
        // SAFETY: the handle and both pointers are valid during the call.
        unsafe {
            let option = ffi::SQLITE_DBSTATUS_DEFERRED_FKS;
            ffi::sqlite3_db_status(
                self.connection.handle(),
                option,
                &mut current,
                &mut highest,
                0,
            );
        }
        current != 0
    }

    /// Returns whether foreign keys must be off while `sql` runs, which is then recorded.
    ///
    /// DROP TABLE deletes the table's rows first, and with them their children. Migrations that
    /// rebuild a table turn foreign keys off, but many clients lose that setting on the way.
    pub fn should_suspend_foreign_keys(&mut self, sql: &str) -> Result<bool, Error> {
        if !starts_with_keywords(sql, &["DROP", "TABLE"])
            || self.counter_offsets.lock().has_set_foreign_keys()
            || !self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?
        {
            return Ok(false);
        }
        let table =
            (list_tokens(sql).last()).map_or_else(String::new, |token| unquote_name(token.text));
        let query = r#"SELECT 1 FROM pragma_table_list AS child, pragma_foreign_key_list(child.name, child.schema)
                       WHERE "table" = ?1 COLLATE NOCASE AND child.name != ?1 COLLATE NOCASE
                           AND EXISTS (SELECT 1 FROM pragma_table_list(?1) WHERE schema = child.schema)"#;
        if !self.run_queries(|connection| Ok(connection.prepare(query)?.exists([&table])?))? {
            // No row is orphaned, and the implicit DELETE only subtracts the table's own violations.
            return Ok(!self.has_pending_violations());
        }
        self.violation_count.has_uncounted_orphans = true;
        self.violation_count.dropped_tables.push(table);
        Ok(true)
    }

    /// Must precede every statement. If `sql` may commit, returns the error for a violation that
    /// SQLite's count may have lost.
    pub fn find_lost_violation(
        &mut self,
        sql: &str,
        kind: StatementKind<'_>,
    ) -> Result<Option<Error>, Error> {
        if self.connection.is_autocommit() {
            self.violation_count = ViolationCount::default();
        }
        if !self.violation_count.has_uncounted_orphans {
            return Ok(None);
        }
        self.violation_count.is_unreliable |= self.has_pending_violations();
        self.violation_count.has_later_write |= kind == StatementKind::RowWrite;
        let (change_count, count) = (self.connection.total_changes(), &mut self.violation_count);
        count.has_indirect_write |= (count.change_count)
            .is_some_and(|previous| change_count - previous > self.connection.changes());
        count.change_count = (kind == StatementKind::RowWrite).then_some(change_count);
        let may_commit = match kind {
            StatementKind::End => !is_full_rollback(sql),
            StatementKind::Release => !self.transaction.has_begin,
            _ => false,
        };
        let count = &self.violation_count;
        if !may_commit || !(count.is_unreliable || count.has_later_write) {
            return Ok(None);
        }
        let violation: Option<(String, String)> = self.run_queries(|connection| {
            let query = "SELECT schema, name FROM pragma_table_list WHERE type = 'table'";
            let mut statement = connection.prepare(query)?;
            let tables = statement.query_map([], |row| Ok([row.get(0)?, row.get(1)?]))?;
            let tables: Vec<[String; 2]> = tables.collect::<Result<_, _>>()?;
            let is_recreated = |[_, table]: &&[String; 2]| {
                (count.dropped_tables.iter()).any(|dropped| dropped.eq_ignore_ascii_case(table))
            };
            // Only a table that exists again can return an orphan's parent.
            let checks_all = count.is_unreliable
                || (count.has_indirect_write && tables.iter().any(|table| is_recreated(&table)));
            (tables
                .iter()
                .filter(|table| checks_all || is_recreated(table)))
            .find_map(|table| find_violation(connection, table, !count.is_unreliable).transpose())
            .transpose()
        })?;
        Ok(violation.map(|(child, parent)| {
            let message = format!(
                "FOREIGN KEY constraint failed: a row of {child} has no parent in {parent}"
            );
            Error::new("SQLITE_CONSTRAINT", message)
        }))
    }
}
