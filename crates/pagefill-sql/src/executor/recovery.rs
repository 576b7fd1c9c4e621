//! Decides what a connection may still do after a [`Fault`], or a failed or undone schema change.
//!
//! SQLite ignores faults in nested statements, and keeps the damage: dirty pages without a journal,
//! an uncommitted schema, a half-initialized virtual table. So a fault is harmless only with evidence
//! that the work was **plain**: one program on ordinary tables, under a committed schema that was
//! already loaded, in a transaction that has had no other work. Only the page cache is dropped then.
//!
//! After any other fault the connection serves no further stream. Its own stream gets a new schema,
//! statement cache and virtual tables, or ends if pages may be damaged. Since that is expensive, a run
//! that can be aborted is aborted before any work that is not plain. See `journal/connection-reuse.md`.

use std::collections::HashMap;
use std::ffi::c_int;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefill_hrana::Error;
use pagefill_runtime::inline;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{PrepFlags, TransactionState, ffi};

use super::Executor;
use crate::fault::{Fault, get_fault, take_fault};
use crate::lexer::{ParsedStatement, StatementKind, starts_with_keywords};
use crate::pragma::PragmaKind;
use crate::sandbox::Activity;

const MAX_CLASSIFIED_STATEMENT_COUNT: usize = 1024;

/// The part of the database file in stopping a run, and in recovering from a fault.
pub trait FileRecovery: Send {
    /// Aborts the run if it would be aborted at a missing page, so that it is repeated as one that waits.
    fn abort_if_abortable(&mut self);
    fn is_aborted(&self) -> bool;
    /// Makes SQLite drop its cached pages before the next transaction. Unless `is_clean`, the file
    /// continues to refuse every commit after a failed read.
    fn discard_cached_pages(&mut self, is_clean: bool);
}

#[derive(Default)]
pub(crate) struct RecoveryState {
    /// The committed version of the parsed schema. `None` if SQLite may have to parse it again.
    loaded_version: Option<u32>,
    /// Whether that schema has a virtual table.
    has_virtual_tables: bool,
    /// Whether a statement is plain under that schema, by the hash of its text and of `foreign_keys`.
    classified_statements: HashMap<u64, bool>,
    /// Set by the authorizer, for a function that runs statements.
    has_nested_statement: bool,
    /// Whether the open transaction, or the running statement outside one, has work that is not plain.
    has_complex_work: bool,
    /// Whether that work may have changed the schema.
    has_schema_write: bool,
    /// Whether it may have changed the planner's statistics. The file reads this at a commit.
    pub has_statistics_write: Arc<AtomicBool>,
    /// Whether the running statement changes the schema or a setting, which a failure may not undo.
    changes_connection: bool,
    /// Whether the running statement has rolled back a transaction or a savepoint.
    pub has_undone_work: bool,
    /// Whether the running statement went on after a fault.
    has_ignored_fault: bool,
    /// Whether the next statement first calls [`Executor::reset_caches`].
    pub needs_reset: bool,
    /// Whether the connection must serve no other stream.
    pub is_retired: bool,
    /// Whether it must not even serve its own.
    pub is_damaged: bool,
    /// How many more statements an inline run has. Once it has committed, it cannot be aborted.
    pub remaining_statement_count: usize,
}

impl RecoveryState {
    /// `action` is a code of SQLite's authorizer, and `names` are its first two arguments.
    pub fn record_action(&mut self, action: c_int, names: [Option<&str>; 2], activity: Activity) {
        match (action, names) {
            // Any statement can run a nested one that changes the schema, as FTS3's `merge` does.
            (
                ffi::SQLITE_CREATE_INDEX..=ffi::SQLITE_CREATE_VIEW
                | ffi::SQLITE_DROP_INDEX..=ffi::SQLITE_DROP_VIEW
                | ffi::SQLITE_CREATE_VTABLE
                | ffi::SQLITE_DROP_VTABLE
                | ffi::SQLITE_ALTER_TABLE,
                _,
            ) if activity != Activity::Describe => {
                self.begin_schema_write();
                self.changes_connection = true;
            }
            (ffi::SQLITE_FUNCTION, [_, Some("rtreecheck")]) => self.has_nested_statement = true,
            (ffi::SQLITE_ANALYZE, _)
            | (
                ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE,
                [Some("sqlite_stat1" | "sqlite_stat4"), _],
            ) => self.has_statistics_write.store(true, Relaxed),
            _ => {}
        }
    }

    /// Returns false if the commit that SQLite is about to begin must become a rollback.
    pub fn allows_commit(&self) -> bool {
        self.find_harmful_fault().is_none()
            && (self.remaining_statement_count == 0 || !inline::deny_blocking())
    }

    pub fn find_harmful_fault(&self) -> Option<Fault> {
        get_fault().filter(|_| self.has_complex_work)
    }

    /// Must precede a change of the schema, also of the temporary one.
    pub fn begin_schema_write(&mut self) {
        (self.has_complex_work, self.has_schema_write) = (true, true);
        self.loaded_version = None;
    }

    /// Ends the use of everything that the connection has cached, and its use by other streams.
    pub fn retire_connection(&mut self) {
        (self.is_retired, self.needs_reset) = (true, true);
        self.loaded_version = None;
    }
}

impl Executor {
    /// Must precede all work for a client. `statement` is `None` for the server's own queries.
    pub(super) fn begin_work(&self, statement: Option<ParsedStatement<'_>>) -> Result<(), Error> {
        use StatementKind::*;
        let kind = statement.map(|statement| statement.kind);
        if statement.is_some_and(|statement| statement.is_full_rollback()) {
            return Ok(());
        }
        if self.sandbox.lock().recovery.is_damaged && !self.is_speculating() {
            let cause = "an earlier statement of the stream could not use its file, which has ended the stream";
            return Err(Fault::Read.create_error().with_cause(cause));
        }
        // These use no schema, and the file refuses the commit of a stopped run.
        if matches!(kind, Some(End | Release | RollbackTo)) {
            self.sandbox.lock().recovery.has_undone_work |= kind == Some(RollbackTo);
            return Ok(());
        }
        self.check_stop()?;
        let is_loaded = match self.connection.is_autocommit() {
            true => self.has_current_schema(),
            false => self.has_loaded_schema(),
        };
        let is_plain = match statement.filter(|_| is_loaded) {
            Some(statement) => self.is_plain(statement)?,
            None => false,
        };
        if !is_plain {
            inline::deny_blocking();
            (self.file_recovery.iter()).for_each(|file| file.lock().abort_if_abortable());
            self.check_stop()?;
            self.sandbox.lock().recovery.has_complex_work = true;
            self.reset_caches()?;
        }
        let is_running = self.sandbox.lock().activity != Activity::Describe;
        match kind {
            Some(SchemaWrite | Vacuum)
            | Some(Pragma {
                kind: PragmaKind::Write,
                ..
            }) if is_running => {
                let recovery = &mut self.sandbox.lock().recovery;
                recovery.begin_schema_write();
                recovery.changes_connection = true;
            }
            Some(Pragma {
                kind: PragmaKind::Setting,
                ..
            }) => {
                let recovery = &mut self.sandbox.lock().recovery;
                // It can decide which triggers a statement fires.
                recovery.classified_statements.clear();
                recovery.changes_connection = true;
            }
            Some(_) if !is_loaded && self.connection.is_autocommit() => self.load_schema()?,
            _ => {}
        }
        Ok(())
    }

    pub fn is_speculating(&self) -> bool {
        self.sandbox.lock().should_stop.is_some()
    }

    /// Fails if the run has been stopped or aborted.
    fn check_stop(&self) -> Result<(), Error> {
        let is_stopped = self.sandbox.lock().progress.is_stopped();
        match is_stopped
            || !inline::check_budget()
            || (self.file_recovery.as_ref()).is_some_and(|file| file.lock().is_aborted())
        {
            true => Err(Fault::Interrupt.create_error()),
            false => Ok(()),
        }
    }

    /// Returns whether the connection itself has kept the schema of [`Self::load_schema`].
    pub(super) fn has_loaded_schema(&self) -> bool {
        self.sandbox.lock().recovery.loaded_version.is_some()
    }

    /// Returns whether no commit has changed the schema since [`Self::load_schema`].
    pub fn has_current_schema(&self) -> bool {
        let loaded_version = self.sandbox.lock().recovery.loaded_version;
        loaded_version.is_some() && loaded_version == self.read_schema_version()
    }

    /// Asks SQLite whether it has dropped the parsed schema. Takes time linear in the schema's size.
    fn has_dropped_schema(&self) -> bool {
        let (mut byte_count, mut peak_byte_count) = (0, 0);
        // SAFETY: the handle is valid, only this thread uses it, and both pointers outlive the call.
        unsafe {
            ffi::sqlite3_db_status(
                self.connection.handle(),
                ffi::SQLITE_DBSTATUS_SCHEMA_USED,
                &mut byte_count,
                &mut peak_byte_count,
                0,
            )
        };
        byte_count == 0
    }

    fn read_schema_version(&self) -> Option<u32> {
        self.schema_source.as_ref()?.lock().get_version(false)
    }

    /// Does all that the first statement on a schema would do. No transaction may be open.
    pub fn load_schema(&self) -> rusqlite::Result<()> {
        {
            let recovery = &mut self.sandbox.lock().recovery;
            (recovery.has_complex_work, recovery.loaded_version) = (true, None);
        }
        // The version is read first, so the schema is at least as new.
        let Some(version) = self.read_schema_version() else {
            return Ok(());
        };
        let has_pending_deferral = self.has_pending_deferral()?;
        self.refresh_schema()?;
        self.enable_pattern_indexes()?;
        self.replace_full_text_functions()?;
        let sql = "SELECT 1 FROM main.sqlite_schema
                   WHERE type = 'table' COLLATE NOCASE AND NOT ifnull(rootpage, 0)";
        let has_virtual_tables = self.connection.prepare(sql)?.exists([])?;
        if has_pending_deferral {
            self.restore_deferral()?;
        }
        self.checked_schema_version.set(Some(version));
        let recovery = &mut self.sandbox.lock().recovery;
        recovery.classified_statements.clear();
        (recovery.loaded_version, recovery.has_virtual_tables) =
            (Some(version), has_virtual_tables);
        Ok(())
    }

    /// Returns whether `statement` neither changes the loaded schema nor uses a stored virtual table.
    fn is_plain(&self, statement: ParsedStatement<'_>) -> Result<bool, Error> {
        let may_use_virtual_table = {
            let sandbox = self.sandbox.lock();
            sandbox.recovery.has_virtual_tables || sandbox.has_temporary_objects
        };
        Ok(match statement.kind {
            StatementKind::Read | StatementKind::RowWrite => {
                !may_use_virtual_table || self.compiles_without_virtual_tables(statement.sql)?
            }
            StatementKind::Pragma { kind, .. } => match kind {
                PragmaKind::Read => !may_use_virtual_table,
                kind => kind != PragmaKind::Write,
            },
            kind => kind.is_transaction_control(),
        })
    }

    /// Asks SQLite, which follows views, triggers and foreign key actions, and connects no table.
    fn compiles_without_virtual_tables(&self, sql: &str) -> Result<bool, Error> {
        let has_foreign_keys = self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?;
        let key = {
            let recovery = &mut self.sandbox.lock().recovery;
            let statements = &recovery.classified_statements;
            let key = statements.hasher().hash_one((sql, has_foreign_keys));
            if let Some(is_plain) = statements.get(&key) {
                return Ok(*is_plain);
            }
            recovery.has_nested_statement = false;
            key
        };
        // `EXPLAIN DROP TABLE IF EXISTS` would compile, as if its virtual table did not exist.
        let is_compiled = !starts_with_keywords(sql, &["EXPLAIN"])
            && (self.connection)
                .prepare_with_flags(sql, PrepFlags::SQLITE_PREPARE_NO_VTAB)
                .is_ok();
        if let Some(fault) = get_fault().filter(|_| !is_compiled) {
            return Err(fault.create_error());
        }
        let recovery = &mut self.sandbox.lock().recovery;
        if recovery.classified_statements.len() >= MAX_CLASSIFIED_STATEMENT_COUNT {
            recovery.classified_statements.clear();
        }
        let is_plain = is_compiled && !recovery.has_nested_statement;
        recovery.classified_statements.insert(key, is_plain);
        Ok(is_plain)
    }

    /// After [`RecoveryState::retire_connection`], drops the parsed schema with its virtual tables, and
    /// the cached statements. The transaction and the temporary objects stay.
    fn reset_caches(&self) -> rusqlite::Result<()> {
        let activity = {
            let mut sandbox = self.sandbox.lock();
            if sandbox.should_stop.is_some() || !std::mem::take(&mut sandbox.recovery.needs_reset) {
                return Ok(());
            }
            sandbox.recovery.loaded_version = None;
            sandbox.activity
        };
        self.checked_schema_version.set(None);
        self.connection.flush_prepared_statement_cache();
        let result = (|| {
            if self.connection.transaction_state(None::<&str>)? == TransactionState::Write {
                // A full-text table writes its pending terms, which its next instance would not see.
                let sql = "SAVEPOINT pagefill_flush; RELEASE pagefill_flush";
                self.preserve_counters(|| self.run_internal_sql(sql))
                    .inspect_err(|_| _ = self.roll_back_connection())?;
            }
            self.run_internal_sql("PRAGMA writable_schema = RESET")
        })();
        let mut sandbox = self.sandbox.lock();
        sandbox.activity = activity;
        sandbox.recovery.needs_reset |= result.is_err();
        result
    }

    /// Makes work that is not plain fail, if SQLite has ignored a fault in it or has reported another error.
    pub(super) fn report_ignored_fault<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if get_fault().is_none() || self.is_speculating() {
            return result;
        }
        let is_schema_current = self.has_current_schema();
        let mut sandbox = self.sandbox.lock();
        sandbox.recovery.has_complex_work |= !is_schema_current;
        let is_final = match &result {
            // VACUUM commits without the commit hook.
            Ok(_) => {
                sandbox.is_committing
                    || matches!(
                        sandbox.activity,
                        Activity::Vacuum | Activity::TransactionControl
                    )
            }
            Err(error) => Fault::from_error(error).is_some() || error.code == "SQLITE_BUSY",
        };
        match sandbox.recovery.find_harmful_fault().filter(|_| !is_final) {
            Some(fault) => {
                sandbox.recovery.has_ignored_fault = true;
                Err(fault.create_error())
            }
            None => result,
        }
    }

    /// Must follow all work, with its `error`. Decides what the faults since the last call have cost.
    pub fn end_work(&self, error: Option<&Error>) {
        // SQLite's own heap limit records no fault.
        let is_heap_full = error.is_some_and(|error| error.code == "SQLITE_NOMEM");
        let fault = take_fault().or(is_heap_full.then_some(Fault::Allocation));
        // Another connection's commit may have made SQLite parse the schema within the work.
        let is_schema_stale = fault.is_some() && !self.has_current_schema();
        let is_autocommit = self.connection.is_autocommit();
        let mut sandbox = self.sandbox.lock();
        let (is_speculating, recovery) = (sandbox.should_stop.is_some(), &mut sandbox.recovery);
        let harmful_fault = fault.filter(|_| recovery.has_complex_work || is_schema_stale);
        let is_undone =
            std::mem::take(&mut recovery.has_undone_work) || (error.is_some() && is_autocommit);
        let has_failed_change = std::mem::take(&mut recovery.changes_connection) && error.is_some();
        if harmful_fault.is_some() || has_failed_change || (recovery.has_schema_write && is_undone)
        {
            recovery.retire_connection();
        }
        // The next statement would then parse the schema, so it is not plain.
        if recovery.has_complex_work && (is_undone || error.is_some()) {
            (recovery.loaded_version).take_if(|_| self.has_dropped_schema());
        }
        // SQLite may have rolled back in a nested statement, and then have changed pages without a journal.
        let has_ignored_fault = std::mem::take(&mut recovery.has_ignored_fault);
        let is_damaging = harmful_fault == Some(Fault::Read)
            || (harmful_fault == Some(Fault::Write) && has_ignored_fault);
        recovery.is_damaged |= is_damaging;
        let is_clean = !recovery.is_damaged;
        let mut has_statistics_write = false;
        if is_autocommit {
            (recovery.has_complex_work, recovery.has_schema_write) = (false, false);
            has_statistics_write = recovery.has_statistics_write.swap(false, Relaxed);
        }
        drop(sandbox);
        if has_statistics_write {
            // The authorizer must see the next such write too.
            self.connection.flush_prepared_statement_cache();
        }
        if let Some(file) = self.file_recovery.as_ref().filter(|_| fault.is_some()) {
            file.lock().discard_cached_pages(is_clean);
        }
        if is_damaging && !is_speculating {
            // If this fails, the connection still runs nothing more, and its file refuses a commit.
            _ = self.roll_back_connection();
        }
    }
}
