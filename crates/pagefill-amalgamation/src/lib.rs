//! In a program that links this crate, `rusqlite` calls pagefill's build of SQLite. See `build.rs`.

use libsqlite3_sys as _;

#[cfg(test)]
mod tests {
    #[test]
    fn linked_sqlite_has_the_added_options() {
        for name in [c"ALLOW_ROWID_IN_VIEW", c"ENABLE_MATH_FUNCTIONS"] {
            // SAFETY: the argument is a C string.
            let is_used = unsafe { libsqlite3_sys::sqlite3_compileoption_used(name.as_ptr()) };
            assert_eq!(is_used, 1, "{name:?}");
        }
    }
}
