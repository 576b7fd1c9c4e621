//! Keeps what a pooled connection has cached from outliving a change by another connection.
//!
//! SQLite checks its parsed schema only in programs that open a table. Schema pragmas that find
//! nothing, EXPLAIN, and a view of constants open none.
//!
//! Rule: a deferred transaction's first statement that can use the schema pins it. Its first use of a
//! table takes the newest state as its snapshot or, if that has another schema, the state of its last
//! such statement before the change.

use pagefill_hrana::Error;
use rusqlite::{StatementStatus, TransactionState};

use crate::executor::{Executor, catch_allocation_failure};
use crate::lexer::ParsedStatement;
use crate::table::quote_name;

/// The committed schema, as the database file sees it without opening a snapshot for SQLite.
pub trait SchemaSource: Send {
    /// Returns the schema version of the snapshot that SQLite would get now, if it is known. With
    /// `should_pin`, every snapshot has that version until [`Self::unpin_version`].
    fn get_version(&mut self, should_pin: bool) -> Option<u32>;
    fn unpin_version(&mut self);
}

impl Executor {
    /// Returns whether `query` is in a transaction and names no table or view, so must pin no schema.
    pub fn can_skip_refresh(&self, query: ParsedStatement<'_>) -> bool {
        !self.connection.is_autocommit() && !query.may_use_schema()
    }

    /// Like [`Self::refresh_schema`], but opens no snapshot while the schema is unchanged. In a
    /// deferred transaction, a snapshot makes the first write conflict with other commits.
    pub fn refresh_changed_schema(&self) -> rusqlite::Result<()> {
        let has_snapshot =
            self.connection.transaction_state(Some("main"))? != TransactionState::None;
        let source = self.schema_source.as_ref().filter(|_| !has_snapshot);
        let should_pin = !self.connection.is_autocommit();
        let version = source.and_then(|source| source.lock().get_version(should_pin));
        if version.is_none() || version != self.checked_schema_version.get() {
            self.refresh_schema()?;
            // The version was read first, so the refreshed schema is at least as new.
            self.checked_schema_version
                .set(version.or(self.checked_schema_version.get()));
        }
        Ok(())
    }

    /// Must follow every statement that can end a transaction.
    pub fn unpin_schema_after_transaction(&self) {
        if let Some(source) = &self.schema_source
            && self.connection.is_autocommit()
        {
            source.lock().unpin_version();
        }
    }

    /// Reads the schema again if it has changed, and then drops the cached statements.
    pub fn refresh_schema(&self) -> rusqlite::Result<()> {
        let sql = "SELECT 1 FROM main.sqlite_schema LIMIT 0";
        let has_pending_deferral = self.has_pending_deferral()?;
        let mut probe = self.connection.prepare_cached(sql)?;
        let is_new = probe.get_status(StatementStatus::Run) == 0;
        let result = probe.exists([]);
        // A new probe cannot tell from which schema the other statements were compiled.
        if probe.reset_status(StatementStatus::RePrepare) > 0 || is_new {
            self.connection.flush_prepared_statement_cache();
        }
        if has_pending_deferral {
            self.restore_deferral()?;
        }
        result.map(drop)
    }

    /// Calls `check` on a snapshot on which every FTS5 table has validated its cached structure.
    /// FTS5 does that when a cursor opens, but not in an integrity check.
    pub fn run_integrity_check(
        &self,
        check: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        // The statement holds the snapshot while it stays on its last row.
        let sql = "SELECT 1, name FROM main.sqlite_schema
                   WHERE type = 'table' AND rootpage = 0 AND instr(lower(sql), 'fts5')
                   UNION ALL SELECT 0, NULL";
        let mut tables = self.connection.prepare(sql)?;
        let mut rows = tables.raw_query();
        while let Some(row) = rows.next()?
            && row.get(0)?
        {
            // The check itself reports a table that cannot be read.
            _ = catch_allocation_failure(|| row.get(1))?.and_then(|name: String| {
                let sql = format!("SELECT 1 FROM main.{} WHERE rowid = 0", quote_name(&name));
                self.connection.prepare(&sql)?.exists([])
            });
        }
        check()
    }
}
