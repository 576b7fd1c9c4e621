//! The columns of a prepared statement, whose names SQLite does not require to be UTF-8.

use std::borrow::Cow;
use std::ffi::{CStr, c_char};
use std::ptr;

use pagefill_hrana::Col;
use rusqlite::{Connection, Statement, ffi};

use crate::lexer::restore_column_name;

/// Returns an empty text for null, and replaces bytes that are not UTF-8.
///
/// # Safety
/// `text` must be null or a C string that is valid for `'a`.
pub(crate) unsafe fn decode_text<'a>(text: *const c_char) -> Cow<'a, str> {
    match text.is_null() {
        true => Cow::Borrowed(""),
        // SAFETY: guaranteed by the caller.
        false => unsafe { CStr::from_ptr(text) }.to_string_lossy(),
    }
}

/// Returns the columns of `statement`, which was prepared from `sql` on `connection`.
///
/// `rusqlite` panics on a name that is not UTF-8 and does not expose a statement's handle, so the
/// handle is looked up by its text. SQLite lists the most recently prepared statement first.
pub(crate) fn get_columns(
    connection: &Connection,
    statement: &Statement<'_>,
    sql: &str,
) -> Vec<Col> {
    let column_count = statement.column_count();
    if column_count == 0 {
        return Vec::new();
    }
    let sql = sql.split('\0').next().unwrap_or_default().trim();
    let mut handle = ptr::null_mut();
    // SAFETY: only this thread uses the connection, and it finalizes no statement meanwhile. The
    // text functions accept a null handle, and each result is copied before the next call.
    unsafe {
        loop {
            handle = ffi::sqlite3_next_stmt(connection.handle(), handle);
            if handle.is_null()
                || (ffi::sqlite3_column_count(handle) as usize == column_count
                    && decode_text(ffi::sqlite3_sql(handle)).trim() == sql)
            {
                break;
            }
        }
        debug_assert!(!handle.is_null(), "no statement has the text {sql:?}");
        let get_column = |index| {
            let name = decode_text(ffi::sqlite3_column_name(handle, index));
            let decltype = ffi::sqlite3_column_decltype(handle, index);
            Col {
                name: restore_column_name(&name).into_owned(),
                decltype: (!decltype.is_null()).then(|| decode_text(decltype).into_owned()),
            }
        };
        (0..column_count as i32).map(get_column).collect()
    }
}
