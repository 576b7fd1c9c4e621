//! A full-text table reads its external content table with a statement that it prepares while it runs.
//! A scan of the empty copy makes it prepare that statement, so that SQLite reports its actions.

use std::ffi::{c_int, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{split_tokens, starts_with_keywords, unquote_name};

use super::{Authorizer, Text, forward_action};
use crate::error::{Error, Result};
use crate::handle::read_sql;
use crate::rows::prepare_statement;

/// It calls no function, since the copy has stubs in place of those that the server defines.
const VIRTUAL_TABLE_SQL: &str = "
    SELECT 'main', name, sql FROM main.sqlite_schema WHERE rootpage = 0 AND type = 'table'
    UNION ALL SELECT 'temp', name, sql FROM temp.sqlite_schema WHERE rootpage = 0 AND type = 'table'";
/// A content view can be endless even without rows. The module compiles it before that.
const MAX_SCAN_INSTRUCTION_COUNT: c_int = 10_000;

struct Scan {
    authorizer: *mut Authorizer,
    is_running: bool,
    has_denied_action: bool,
}

unsafe extern "C" fn forward_module_action(
    scan: *mut c_void,
    action: c_int,
    first_name: Text,
    second_name: Text,
    schema: Text,
    accessor: Text,
) -> c_int {
    // SAFETY: `authorize_scan` has registered its scan, whose authorizer outlives it.
    unsafe {
        let scan = &mut *scan.cast::<Scan>();
        if !scan.is_running || action == ffi::SQLITE_PRAGMA {
            return ffi::SQLITE_OK;
        }
        let data = scan.authorizer.cast();
        let code = forward_action(data, action, first_name, second_name, schema, accessor);
        scan.has_denied_action |= ![ffi::SQLITE_OK, ffi::SQLITE_IGNORE].contains(&code);
        code
    }
}

unsafe extern "C" fn interrupt_scan(_: *mut c_void) -> c_int {
    1
}

/// FTS5 accepts any prefix of an option's name, so each `=` after a name that begins with `c` counts.
fn may_have_content_option(sql: &str) -> bool {
    let tokens = Vec::from_iter(split_tokens(sql));
    (tokens.windows(2)).any(|pair| pair[0].starts_with(['c', 'C']) && pair[1].starts_with('='))
}

/// An INSERT reads the content only with a command such as `rebuild`, whose column has the name of `table`.
fn may_be_command(sql: &str, table: &str) -> bool {
    let mut names =
        split_tokens(sql).filter(|token| unquote_name(token).eq_ignore_ascii_case(table));
    names.nth(1).is_some()
}

impl Authorizer {
    /// Authorizes the reads by the full-text tables that `sql` uses. `database` must be open.
    pub(super) unsafe fn authorize_content_tables(
        &mut self,
        database: *mut ffi::sqlite3,
        sql: &str,
    ) -> Result<()> {
        // DROP TABLE is also reported as a deletion.
        let is_drop = starts_with_keywords(sql, &["DROP"]);
        if is_drop || self.used_tables.is_empty() {
            return Ok(());
        }
        let mut scans = Vec::new();
        // SAFETY: the database is open, and a text is used before the next step.
        unsafe {
            let statement = prepare_statement(database, VIRTUAL_TABLE_SQL)?;
            while ffi::sqlite3_step(statement) == ffi::SQLITE_ROW {
                let [schema, name, definition] = [0, 1, 2].map(|index| {
                    let text = ffi::sqlite3_column_text(statement, index);
                    String::from_utf8_lossy(read_sql(text.cast(), -1))
                });
                let is_direct_insert = self.used_tables.get(name.to_ascii_lowercase().as_bytes());
                if is_direct_insert
                    .is_some_and(|is_insert| !is_insert || may_be_command(sql, &name))
                    && may_have_content_option(&definition)
                {
                    let name = name.replace('"', "\"\"");
                    scans.push(format!("SELECT * FROM {schema}.\"{name}\""));
                }
            }
            if ffi::sqlite3_finalize(statement) != ffi::SQLITE_OK {
                return Err(Error::from_database(database));
            }
            (scans.iter()).try_for_each(|sql| self.authorize_scan(database, sql))
        }
    }

    /// Any other error than a denial is left to the server.
    unsafe fn authorize_scan(&mut self, database: *mut ffi::sqlite3, sql: &str) -> Result<()> {
        let mut state = Scan {
            authorizer: self,
            is_running: false,
            has_denied_action: false,
        };
        let (scan, null) = (&raw mut state, ptr::null_mut());
        // SAFETY: the database is open, and both callbacks are removed before `state` is dropped.
        unsafe {
            // This expires the statements that the module has cached.
            ffi::sqlite3_set_authorizer(database, Some(forward_module_action), scan.cast());
            if let Ok(statement) = prepare_statement(database, sql) {
                let count = MAX_SCAN_INSTRUCTION_COUNT;
                ffi::sqlite3_progress_handler(database, count, Some(interrupt_scan), null);
                (*scan).is_running = true;
                ffi::sqlite3_step(statement);
                ffi::sqlite3_finalize(statement);
                ffi::sqlite3_progress_handler(database, 0, None, null);
            }
            ffi::sqlite3_set_authorizer(database, None, null);
        }
        match state.has_denied_action {
            true => {
                let message = "not authorized to read the content table of a full-text table";
                Err(Error::new(ffi::SQLITE_AUTH, message))
            }
            false => Ok(()),
        }
    }
}
