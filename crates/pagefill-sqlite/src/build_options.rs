//! The compile options that `.cargo/config.toml` gives the bundled SQLite.

use std::ffi::{CStr, c_int};

use rusqlite::ffi;

/// As `PRAGMA compile_options` prints them.
const REQUIRED_OPTIONS: [&CStr; 2] = [c"ALLOW_ROWID_IN_VIEW", c"ENABLE_MATH_FUNCTIONS"];

#[derive(Debug, thiserror::Error)]
#[error(
    "this binary's SQLite lacks the compile option SQLITE_{}; build it in a checkout, whose \
     .cargo/config.toml sets LIBSQLITE3_FLAGS, and do not set that variable",
    .0.to_string_lossy()
)]
pub struct MissingCompileOption(&'static CStr);

/// Cargo ignores `.cargo/config.toml` in `cargo install --git`, and the environment overrides it.
pub fn check_compile_options() -> Result<(), MissingCompileOption> {
    // SAFETY: the argument is a C string.
    let is_missing = |name: &&CStr| unsafe { ffi::sqlite3_compileoption_used(name.as_ptr()) } == 0;
    (REQUIRED_OPTIONS.into_iter().find(is_missing))
        .map_or(Ok(()), |name| Err(MissingCompileOption(name)))
}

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
