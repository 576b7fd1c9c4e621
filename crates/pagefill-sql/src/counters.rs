//! The counters of a SQLite connection, which follow a stream from one connection to the next.

use std::sync::Arc;

use pagefill_hrana::Error;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use serde::{Deserialize, Serialize};

use crate::lexer::{StatementKind, classify_statement};
use crate::statement::Executor;

/// The results of `last_insert_rowid()`, `changes()` and `total_changes()`; zero on a new stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    last_insert_rowid: i64,
    change_count: u64,
    total_change_count: u64,
    /// Part of the encoding. A server of `0fdca77` runs foreign key actions in DROP TABLE if it is true.
    reserved: bool,
}

impl Counters {
    fn read(connection: &Connection) -> Self {
        Self {
            last_insert_rowid: connection.last_insert_rowid(),
            change_count: connection.changes(),
            total_change_count: connection.total_changes(),
            reserved: false,
        }
    }
}

/// Translates a connection's change counts, for which SQLite has no setter, into the stream's.
#[derive(Default)]
pub(crate) struct CounterOffsets {
    /// The counters of the stream and of the connection at the last call of `set_counters`.
    stream: Counters,
    connection: Counters,
    /// Whether an INSERT, UPDATE or DELETE has finished since then, even with no changed row.
    pub has_row_write: bool,
    /// Makes `changes()` fail. Triggers set and restore the connection's count, so during a write
    /// the stream's count cannot be told from theirs unless the two began equal.
    is_count_ambiguous: bool,
    /// Whether `changes()` has failed for that reason.
    has_refused_count: bool,
}

impl CounterOffsets {
    /// Replaces the SQL functions `changes()` and `total_changes()` of `connection`.
    pub fn install(connection: &Connection) -> rusqlite::Result<Arc<Mutex<Self>>> {
        let offsets = Arc::new(Mutex::new(Self::default()));
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        let register_function = |name: &'static str, select_count: fn(Counters) -> u64| {
            let offsets = offsets.clone();
            connection.create_scalar_function(name, 0, flags, move |context| {
                // SAFETY: the borrowed connection is used only during this call, on this thread.
                let connection = unsafe { context.get_connection() }?;
                let mut offsets = offsets.lock();
                if name == "changes" && offsets.is_count_ambiguous {
                    offsets.has_refused_count = true;
                    let message = "the connection does not have the stream's change count";
                    return Err(rusqlite::Error::UserFunctionError(message.into()));
                }
                Ok(select_count(offsets.get_counters(&connection)) as i64)
            })
        };
        register_function("changes", |counters| counters.change_count)?;
        register_function("total_changes", |counters| counters.total_change_count)?;
        Ok(offsets)
    }

    pub fn get_counters(&self, connection: &Connection) -> Counters {
        let mut counters = Counters::read(connection);
        let new_change_count = counters.total_change_count - self.connection.total_change_count;
        // A trigger's statements change the counts before the outer statement has finished.
        if !self.has_row_write
            && new_change_count == 0
            && counters.change_count == self.connection.change_count
        {
            counters.change_count = self.stream.change_count;
        }
        counters.total_change_count = new_change_count.wrapping_add(self.stream.total_change_count);
        counters
    }

    pub fn set_counters(&mut self, connection: &Connection, counters: Counters) {
        // SAFETY: the handle is valid while `connection` lives, and only this thread can use it.
        unsafe {
            rusqlite::ffi::sqlite3_set_last_insert_rowid(
                connection.handle(),
                counters.last_insert_rowid,
            )
        }
        *self = Self {
            stream: counters,
            connection: Counters::read(connection),
            ..Self::default()
        };
    }
}

impl Executor {
    pub fn get_counters(&self) -> Counters {
        self.counter_offsets.lock().get_counters(&self.connection)
    }

    pub fn set_counters(&self, counters: Counters) {
        self.counter_offsets
            .lock()
            .set_counters(&self.connection, counters);
    }

    /// Calls `run`, which runs a statement of `kind`. If that is a write that `changes()` has aborted,
    /// gives the connection the stream's count and calls `run` again.
    pub fn run_with_exact_changes<T>(
        &mut self,
        kind: StatementKind<'_>,
        mut run: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if kind != StatementKind::RowWrite || self.sandbox.lock().should_stop.is_some() {
            return run(self);
        }
        let counters = self.get_counters();
        let is_count_ambiguous = counters.change_count != self.connection.changes();
        let has_pending_deferral = is_count_ambiguous && self.has_pending_deferral()?;
        self.counter_offsets.lock().is_count_ambiguous = is_count_ambiguous;
        let (was_autocommit, row_counts) = (self.connection.is_autocommit(), self.row_counts.get());
        let result = run(self);
        let has_refused_count = {
            let mut offsets = self.counter_offsets.lock();
            offsets.is_count_ambiguous = false;
            std::mem::take(&mut offsets.has_refused_count)
        };
        if !has_refused_count || result.is_ok() || was_autocommit != self.connection.is_autocommit()
        {
            return result;
        }
        let result = self.set_change_count(counters.change_count, has_pending_deferral);
        self.set_counters(counters);
        self.row_counts.set(row_counts);
        result.and_then(|()| run(self))
    }

    /// Records that `sql` has started and then failed with `error`. SQLite then sets the count of a row
    /// write, unless it did not compile again after a schema change.
    pub fn record_failed_run(&self, sql: &str, error: &Error) {
        if classify_statement(sql) == StatementKind::RowWrite
            && (error.code != "SQLITE_ERROR" || self.connection.prepare(sql).is_ok())
        {
            self.counter_offsets.lock().has_row_write = true;
        }
    }

    /// Replaces one temporary row `count` times, since only a write sets the connection's count.
    fn set_change_count(&self, count: u64, has_pending_deferral: bool) -> Result<(), Error> {
        let (was_modified, had_temporary_objects, commit_count) = {
            let sandbox = self.sandbox.lock();
            (
                sandbox.is_connection_modified,
                sandbox.has_temporary_objects,
                sandbox.commit_count,
            )
        };
        let sql = format!(
            "CREATE TEMP TABLE IF NOT EXISTS pagefill_changes (id INTEGER PRIMARY KEY);
             WITH RECURSIVE ones(id) AS (SELECT 1 UNION ALL SELECT 1 FROM ones LIMIT {count})
             INSERT OR REPLACE INTO temp.pagefill_changes SELECT id FROM ones;
             DROP TABLE temp.pagefill_changes"
        );
        let result = self.run_queries(|connection| Ok(connection.execute_batch(&sql)?));
        let mut sandbox = self.sandbox.lock();
        sandbox.is_connection_modified = was_modified || result.is_err();
        sandbox.has_temporary_objects = had_temporary_objects || result.is_err();
        sandbox.commit_count = commit_count;
        drop(sandbox);
        if has_pending_deferral {
            self.restore_deferral()?;
        }
        result
    }
}
