//! DROP TABLE, which runs no foreign key action.
//!
//! SQLite deletes a table's rows before it drops the table, and with them their children. A migration
//! that rebuilds a table turns foreign keys off for that reason, but cannot inside a transaction, and
//! many clients lose the setting on the way. So the rows are not deleted, and the commit fails if a
//! child row has lost its parent. While foreign keys are off, nothing is checked, as in SQLite.

use std::collections::{BTreeMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use pagefill_hrana::{Changes, Error, Stmt};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{Connection, ffi};

use super::key::{ForeignKey, list_foreign_keys};
use crate::executor::{Executor, RowSink};
use crate::lexer::{ParsedStatement, list_tokens, starts_with_keywords, unquote_name};

/// Bounds a transaction's memory. Further missing parents fail the commit, as new ones do.
const MAX_OLDER_ORPHAN_COUNT: usize = 1 << 20;

/// For each parent table that the transaction has dropped, the hashes of the values that had no row in it
/// even then. Such orphans are common in a database that was written with foreign keys off.
#[derive(Default)]
pub(super) struct DroppedParents(BTreeMap<String, Arc<HashSet<u64>>>);

impl DroppedParents {
    /// Must precede the drop of `parent`, to which `keys` refer.
    fn record_drop(
        &mut self,
        connection: &Connection,
        parent: &str,
        keys: &[ForeignKey],
    ) -> Result<(), Error> {
        if keys.is_empty() {
            return Ok(());
        }
        let others = self.0.iter().filter(|(name, _)| *name != parent);
        let recorded_count: usize = others.map(|(_, hashes)| hashes.len()).sum();
        let mut hashes = HashSet::new();
        for key in keys {
            _ = key.visit_orphans(connection, |hash| {
                if recorded_count + hashes.len() >= MAX_OLDER_ORPHAN_COUNT {
                    return ControlFlow::Break(());
                }
                hashes.insert(hash);
                ControlFlow::Continue(())
            })?;
        }
        // The orphans at either of two drops can be new: the first leaves some, and ROLLBACK TO can undo their cause.
        if let Some(earlier_hashes) = self.0.get(parent) {
            hashes.retain(|hash| earlier_hashes.contains(hash));
        }
        self.0.insert(parent.to_owned(), hashes.into());
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Both names stay, as ROLLBACK TO can undo the rename.
    pub fn record_rename(&mut self, old_name: &str, new_name: &str) {
        if let Some(hashes) = self.0.get(old_name).cloned() {
            self.0.entry(new_name.to_owned()).or_insert(hashes);
        }
    }

    /// Returns the error for a row that has lost its parent under `key`.
    pub fn find_new_orphan(
        &self,
        connection: &Connection,
        key: &ForeignKey,
    ) -> Result<Option<Error>, Error> {
        let Some(older_orphans) = self.0.get(&key.parent) else {
            return Ok(None);
        };
        let check_orphan = |hash| match older_orphans.contains(&hash) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        };
        if key.visit_orphans(connection, check_orphan)?.is_continue() {
            return Ok(None);
        }
        let ForeignKey { child, parent, .. } = key;
        let message = format!(
            "FOREIGN KEY constraint failed: DROP TABLE leaves a row of {child} without its parent in \
             {parent}, as it runs no ON DELETE action; first run DELETE FROM {parent}, or drop {child} \
             or restore {parent} in the same transaction"
        );
        Ok(Some(Error::from_raw_code(
            ffi::SQLITE_CONSTRAINT_FOREIGNKEY,
            message,
        )))
    }
}

impl Executor {
    /// Returns whether `statement` is a DROP TABLE whose effect foreign keys would change.
    pub fn is_checked_drop(&self, statement: ParsedStatement<'_>) -> rusqlite::Result<bool> {
        Ok(statement.is_drop()
            && starts_with_keywords(statement.sql, &["DROP", "TABLE"])
            && self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?)
    }

    /// Runs `statement`, for which [`Self::is_checked_drop`] holds.
    pub fn drop_table(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        if !self.connection.is_autocommit() {
            return self.drop_table_in_transaction(statement, stmt, sink);
        }
        let no_arguments = Stmt::default();
        match self.run_in_sandbox(
            ParsedStatement::new("BEGIN IMMEDIATE"),
            &no_arguments,
            None,
            None,
        ) {
            // The statement cannot write either, but succeeds if it has nothing to drop.
            Err(error) if error.code == "SQLITE_READONLY" => {
                return self.run_in_sandbox(statement, stmt, sink, None);
            }
            result => result?,
        };
        let result = self
            .drop_table_in_transaction(statement, stmt, sink)
            .and_then(|changes| {
                self.execute_once(ParsedStatement::new("COMMIT"), &no_arguments, None)?;
                Ok(changes)
            });
        if result.is_err() {
            self.roll_back_connection()?;
        }
        result
    }

    fn drop_table_in_transaction(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let name = list_tokens(statement.sql)
            .last()
            .map(|token| unquote_name(token.text));
        let has_implicit_delete =
            self.prepare_drop(&name.unwrap_or_default().to_ascii_lowercase())?;
        let counters = self.get_counters();
        (self.connection).set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, has_implicit_delete)?;
        let result = self.run_in_sandbox(statement, stmt, sink, None);
        // This sets a flag, and fails only for an unknown option.
        _ = (self.connection).set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true);
        self.set_counters(counters);
        result
    }

    /// Records what the commit must check once `table` is dropped. Returns whether SQLite may delete its rows
    /// first, which for a table without children only subtracts their violations from the pending ones.
    fn prepare_drop(&mut self, table: &str) -> Result<bool, Error> {
        let mut keys = self.run_queries(|connection| {
            let mut statement = connection.prepare("SELECT schema FROM pragma_table_list(?)")?;
            let schemas = statement.query_map([table], |row| row.get::<_, String>(0))?;
            let schemas = schemas.collect::<Result<Vec<_>, _>>()?;
            let mut keys = list_foreign_keys(connection)?;
            keys.retain(|key| key.parent == table && schemas.contains(&key.schema));
            Ok(keys)
        })?;
        let (is_parent, is_pending) = (!keys.is_empty(), self.has_pending_violations());
        keys.retain(|key| key.child != table);
        if keys.is_empty() && self.uncounted_keys.is_none() && !(is_parent && is_pending) {
            return Ok(is_pending);
        }
        self.record_uncounted_keys(&keys)?;
        let mut uncounted = self.uncounted_keys.take().expect("the keys were recorded");
        let result = self.run_queries(|connection| {
            (uncounted.dropped_parents).record_drop(connection, table, &keys)
        });
        self.uncounted_keys = Some(uncounted);
        result.map(|()| false)
    }
}
