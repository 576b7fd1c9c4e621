//! The counters of a SQLite connection, which follow a stream from one connection to the next.
//!
//! A third-party client may open a new stream for each statement, while its program expects the counters
//! of the previous one. So for such a client, a counter that no statement of the stream has set is an error.

use std::sync::Arc;

use pagefill_hrana::Error;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use serde::{Deserialize, Serialize};

use crate::executor::Executor;
use crate::lexer::{ParsedStatement, StatementKind};
use crate::sandbox::Sandbox;

/// Counts that stand for a stream's unset one while a write runs. A statement of a trigger can change
/// as many rows as the first, and then the write runs again with the second.
const UNSET_COUNTS: [u64; 2] = [251, 257];

/// The results of `last_insert_rowid()`, `changes()` and `total_changes()`; zero on a new stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    last_insert_rowid: i64,
    change_count: u64,
    total_change_count: u64,
    /// Part of the encoding. A server of `0fdca77` runs foreign key actions in DROP TABLE if it is true.
    reserved: bool,
    /// The encoding of `0fdca77` has no room for this, so it is sent separately.
    #[serde(skip)]
    pub set_zeros: SetZeros,
}

/// The counters that are zero although a statement has set them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetZeros {
    /// The last inserted row has rowid 0.
    pub rowid: bool,
    /// The stream has written, but has changed no row.
    pub change_counts: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Counter {
    LastInsertRowid,
    Changes,
    TotalChanges,
}

impl Counter {
    fn get_function_name(self) -> &'static str {
        match self {
            Self::LastInsertRowid => "last_insert_rowid",
            Self::Changes => "changes",
            Self::TotalChanges => "total_changes",
        }
    }

    fn report_unset(self) -> Error {
        let (action, advice) = match self {
            Self::LastInsertRowid => (
                "inserted a row",
                "RETURNING or the rowid in the INSERT's result",
            ),
            _ => ("written", "the row count in the write's result"),
        };
        let message = format!(
            "{}() has no value, because its stream has not {action}, and the client may use a new stream \
             for each statement; use {advice}, or one batch or transaction for both statements",
            self.get_function_name()
        );
        Error::new("STREAM_STATE_DISCARDED", message)
    }
}

impl Counters {
    fn read(connection: &Connection) -> Self {
        Self {
            last_insert_rowid: connection.last_insert_rowid(),
            change_count: connection.changes(),
            total_change_count: connection.total_changes(),
            ..Self::default()
        }
    }

    fn has_changed_rows(&self) -> bool {
        self.change_count != 0 || self.total_change_count != 0
    }

    fn has_written(&self) -> bool {
        self.has_changed_rows() || self.set_zeros.change_counts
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
    /// Whether a statement has inserted rowid 0 into its own table since then.
    pub has_zero_rowid: bool,
    /// The connection's counts for which `changes()` fails. Triggers set and restore that count, so
    /// during a write the stream's count cannot be told from theirs unless the two began equal.
    refused_count: Option<RefusedCount>,
    /// Whether `changes()` has failed for that reason.
    has_refused_count: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RefusedCount {
    Any,
    /// One of [`UNSET_COUNTS`].
    Unset(u64),
}

impl CounterOffsets {
    /// Replaces the three SQL functions of `connection`.
    pub fn install(
        connection: &Connection,
        sandbox: &Arc<Mutex<Sandbox>>,
    ) -> rusqlite::Result<Arc<Mutex<Self>>> {
        let offsets = Arc::new(Mutex::new(Self::default()));
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        for counter in [
            Counter::LastInsertRowid,
            Counter::Changes,
            Counter::TotalChanges,
        ] {
            let (offsets, sandbox) = (offsets.clone(), sandbox.clone());
            connection.create_scalar_function(
                counter.get_function_name(),
                0,
                flags,
                move |context| {
                    // SAFETY: the borrowed connection is used only during this call, on this thread.
                    let connection = unsafe { context.get_connection() }?;
                    let mut sandbox = sandbox.lock();
                    let value = offsets.lock().read_counter(counter, &connection, &sandbox);
                    value.ok_or_else(|| {
                        let error = sandbox.denial.insert(counter.report_unset());
                        rusqlite::Error::UserFunctionError(error.clone().into())
                    })
                },
            )?;
        }
        Ok(offsets)
    }

    /// Returns `None` if the running statement must fail.
    fn read_counter(
        &mut self,
        counter: Counter,
        connection: &Connection,
        sandbox: &Sandbox,
    ) -> Option<i64> {
        let counters = self.get_counters(connection);
        let (value, is_set) = match (counter, self.refused_count) {
            (Counter::LastInsertRowid, _) => {
                let is_zero_set = counters.set_zeros.rowid || !sandbox.rowid_zero_tables.is_empty();
                (counters.last_insert_rowid, is_zero_set)
            }
            (Counter::TotalChanges, _) => {
                (counters.total_change_count as i64, counters.has_written())
            }
            (Counter::Changes, None) => (counters.change_count as i64, counters.has_written()),
            (Counter::Changes, Some(RefusedCount::Unset(count)))
                if connection.changes() != count =>
            {
                return Some(connection.changes() as i64);
            }
            (Counter::Changes, Some(_)) => {
                self.has_refused_count = true;
                return None;
            }
        };
        (value != 0 || is_set || !sandbox.requires_set_counters()).then_some(value)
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
        counters.set_zeros = SetZeros {
            rowid: counters.last_insert_rowid == 0
                && (self.has_zero_rowid || self.stream.set_zeros.rowid),
            change_counts: !counters.has_changed_rows()
                && (self.has_row_write || self.stream.set_zeros.change_counts),
        };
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

    /// Calls `run`, and hides its effect on the counters from the stream and from the running statement.
    pub fn preserve_counters<T>(&self, run: impl FnOnce() -> T) -> T {
        let counters = self.get_counters();
        let result = run();
        let mut offsets = self.counter_offsets.lock();
        let refused_count = offsets.refused_count;
        offsets.set_counters(&self.connection, counters);
        offsets.refused_count = refused_count;
        result
    }

    /// Must follow [`pagefill_hrana::AUTOCOMMIT_SQL`], before which the stream had `earlier`. In autocommit
    /// mode SQLite sets a write's count after its commit, in which a full-text index runs writes of its own.
    pub fn set_autocommit_counters(&self, earlier: Counters, error: Option<&Error>) {
        let mut counters = self.get_counters();
        counters.change_count = earlier.change_count;
        // The changes of its triggers still count.
        if error.is_some_and(|error| error.code == "SQLITE_CONSTRAINT") {
            let count = std::mem::take(&mut counters.change_count);
            counters.total_change_count = counters.total_change_count.saturating_sub(count);
        }
        self.set_counters(counters);
    }

    /// Calls `run`, which runs a statement of `kind`. If that is a write that `changes()` has aborted,
    /// gives the connection the stream's count, or one that stands for an unset count, and calls `run` again.
    pub fn run_with_exact_changes<T>(
        &mut self,
        kind: StatementKind,
        mut run: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if kind != StatementKind::RowWrite || self.sandbox.lock().should_stop.is_some() {
            return run(self);
        }
        let counters = self.get_counters();
        // A reset before the statement can overwrite the connection's count.
        let is_count_exact = counters.change_count == self.connection.changes()
            && !self.sandbox.lock().recovery.needs_reset;
        let (counts, to_refusal): (_, fn(u64) -> _) =
            match !counters.has_written() && self.sandbox.lock().requires_set_counters() {
                true => (&UNSET_COUNTS[..], |count| Some(RefusedCount::Unset(count))),
                false if is_count_exact => return run(self),
                false => (&[counters.change_count][..], |_| None),
            };
        let has_pending_deferral = self.has_pending_deferral()?;
        let (was_autocommit, row_counts) = (self.connection.is_autocommit(), self.row_counts.get());
        let (mut counts, mut refused_count) = (counts.iter(), Some(RefusedCount::Any));
        loop {
            self.counter_offsets.lock().refused_count = refused_count;
            let result = run(self);
            let has_refused_count = {
                let mut offsets = self.counter_offsets.lock();
                offsets.refused_count = None;
                std::mem::take(&mut offsets.has_refused_count)
            };
            if !has_refused_count
                || result.is_ok()
                || was_autocommit != self.connection.is_autocommit()
            {
                return result;
            }
            let Some(&count) = counts.next() else {
                self.set_counters(counters);
                return result;
            };
            let result = self.set_change_count(count, has_pending_deferral);
            self.set_counters(counters);
            self.row_counts.set(row_counts);
            result?;
            refused_count = to_refusal(count);
        }
    }

    /// Records that `statement` has started and then failed with `error`. SQLite then sets the count of a row
    /// write, unless it did not compile again after a schema change.
    pub fn record_failed_run(&self, statement: ParsedStatement<'_>, error: &Error) {
        if statement.kind == StatementKind::RowWrite
            && (error.code != "SQLITE_ERROR" || self.connection.prepare(statement.sql).is_ok())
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
        let result = self.run_queries(|connection| {
            self.sandbox.lock().recovery.begin_schema_write();
            Ok(connection.execute_batch(&sql)?)
        });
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
