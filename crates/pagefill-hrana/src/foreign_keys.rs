//! DROP TABLE without foreign key actions, and the check that this makes necessary at a commit.
//!
//! SQLite only counts deferred violations. Rows that were orphaned without being counted are still
//! subtracted when their parent returns, which can cancel a real violation.

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{OptionalExtension, ffi};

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
        // Without children, the implicit DELETE only subtracts the table's own violations.
        let query = r#"SELECT 1 FROM pragma_table_list AS child, pragma_foreign_key_list(child.name, child.schema)
                       WHERE "table" = ?1 COLLATE NOCASE AND child.name != ?1 COLLATE NOCASE"#;
        if self.has_pending_violations()
            && !self.run_queries(|connection| Ok(connection.prepare(query)?.exists([&table])?))?
        {
            return Ok(false);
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
            if count.is_unreliable {
                let query = r#"SELECT "table", parent FROM pragma_foreign_key_check LIMIT 1"#;
                return Ok(connection.query_one(query, [], |row| row.try_into()).optional()?);
            }
            let query = "SELECT name, parent FROM main.sqlite_schema, pragma_foreign_key_check(name, 'main')
                WHERE type = 'table' AND name = ? COLLATE NOCASE
                    AND parent COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema) LIMIT 1";
            let mut statement = connection.prepare(query)?;
            let mut violations = (count.dropped_tables.iter())
                .filter_map(|table| statement.query_one([table], |row| row.try_into()).optional().transpose());
            Ok(violations.next().transpose()?)
        })?;
        Ok(violation.map(|(child, parent)| {
            let message = format!(
                "FOREIGN KEY constraint failed: a row of {child} has no parent in {parent}"
            );
            Error::new("SQLITE_CONSTRAINT", message)
        }))
    }
}
