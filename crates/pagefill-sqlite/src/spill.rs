//! Tells a spill of SQLite's page cache from the writes of a commit or a rollback.

use rusqlite::{Connection, ffi};

pub(crate) struct SpillCounter(*mut ffi::sqlite3);

// SAFETY: the pointer is used only inside a call from its connection, on the thread that has it.
unsafe impl Send for SpillCounter {}

impl SpillCounter {
    /// # Safety
    /// `take_count` must be called only from the `xWrite` of the main file of `connection`.
    pub unsafe fn new(connection: &Connection) -> Self {
        // SAFETY: the handle is only stored here.
        Self(unsafe { connection.handle() })
    }

    /// Returns the number of spills since the last call. It includes one that is being written, and
    /// those of the connection's other databases.
    pub fn take_count(&self) -> i32 {
        let (mut count, mut peak) = (0, 0);
        // SAFETY: by the contract of `new` the connection is running on this thread, so its pagers
        // exist. This status reads and resets only their counters.
        unsafe {
            ffi::sqlite3_db_status(
                self.0,
                ffi::SQLITE_DBSTATUS_CACHE_SPILL,
                &mut count,
                &mut peak,
                1,
            )
        };
        count
    }
}
