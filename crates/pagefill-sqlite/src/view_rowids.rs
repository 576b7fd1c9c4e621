//! SQLite's mode in which views have a rowid.

use std::ffi::c_int;

use rusqlite::ffi;

/// Sets whether views and subqueries have a rowid, as in SQLite before 3.36 and in Debian's 3.40.1.
///
/// Only the import's comparison of the two modes enables it. In a server it would change results: a
/// `rowid` that means an outer table's or an alias would be NULL. See journal/bugs/274-import-accepts-rowid-of-view.md.
///
/// # Safety
/// No other thread may call SQLite during this call.
///
/// # Panics
/// If SQLite is already initialized.
pub unsafe fn set_view_rowids_enabled(is_enabled: bool) {
    let mut setting = c_int::from(is_enabled);
    // SAFETY: the option takes a pointer to an `int`, and the caller excludes concurrent calls.
    let code = unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_ROWID_IN_VIEW, &raw mut setting) };
    assert_eq!(code, ffi::SQLITE_OK, "SQLite is already initialized");
}
