//! The counters of a SQLite connection, which follow a stream from one connection to the next.

use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use serde::{Deserialize, Serialize};

/// The results of `last_insert_rowid()`, `changes()` and `total_changes()`; zero on a new stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    last_insert_rowid: i64,
    change_count: u64,
    total_change_count: u64,
    /// Whether the stream has set `PRAGMA foreign_keys`, even to its default.
    has_set_foreign_keys: bool,
}

impl Counters {
    fn read(connection: &Connection) -> Self {
        Self {
            last_insert_rowid: connection.last_insert_rowid(),
            change_count: connection.changes(),
            total_change_count: connection.total_changes(),
            has_set_foreign_keys: false,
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
}

impl CounterOffsets {
    /// Replaces the SQL functions `changes()` and `total_changes()` of `connection`.
    pub fn install(connection: &Connection) -> rusqlite::Result<Arc<Mutex<Self>>> {
        let offsets = Arc::new(Mutex::new(Self::default()));
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        let register_function = |name: &str, select_count: fn(Counters) -> u64| {
            let offsets = offsets.clone();
            connection.create_scalar_function(name, 0, flags, move |context| {
                // SAFETY: the borrowed connection is used only during this call, on this thread.
                let connection = unsafe { context.get_connection() }?;
                Ok(select_count(offsets.lock().get_counters(&connection)) as i64)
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
        counters.has_set_foreign_keys = self.stream.has_set_foreign_keys;
        counters
    }

    pub fn has_set_foreign_keys(&self) -> bool {
        self.stream.has_set_foreign_keys
    }

    pub fn record_foreign_keys_pragma(&mut self) {
        self.stream.has_set_foreign_keys = true;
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
            has_row_write: false,
        };
    }
}
