//! A full-text table reads its external content table with a statement that it prepares while it runs.
//! A scan of the empty copy makes it prepare that statement, so that SQLite reports its actions.

use std::ffi::{c_int, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{is_any_keyword, split_tokens, starts_with_keywords, unquote_name};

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

/// FTS5 accepts any prefix of the option's name, and has no content table if its value is empty.
/// FTS4 takes the blanks before such a value as part of a name.
pub fn may_have_content_option(sql: &str) -> bool {
    let tokens = split_tokens(sql).skip_while(|token| !is_any_keyword(token, &["USING"]));
    let tokens = Vec::from_iter(tokens);
    let is_fts5 = (tokens.get(1)).is_some_and(|module| module.eq_ignore_ascii_case("fts5"));
    (1..tokens.len()).any(|index| {
        let is_empty = matches!(tokens[index..], ["=", "''" | "\"\"", "," | ")", ..]);
        tokens[index].starts_with('=')
            && "content".starts_with(&tokens[index - 1].to_ascii_lowercase())
            && !(is_fts5 && is_empty)
    })
}

/// An INSERT reads the content only with a command such as `rebuild`, whose column has the name of `table`.
fn may_be_command(sql: &str, table: &str) -> bool {
    let mut names = split_tokens(sql)
        .skip_while(|token| !is_any_keyword(token, &["INTO"]))
        .take_while(|token| !is_any_keyword(token, &["VALUES", "SELECT"]))
        .filter(|token| unquote_name(token).eq_ignore_ascii_case(table));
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
        let mut tables = Vec::new();
        // SAFETY: the database is open, and a text is used before the next step.
        unsafe {
            let statement = prepare_statement(database, VIRTUAL_TABLE_SQL)?;
            while ffi::sqlite3_step(statement) == ffi::SQLITE_ROW {
                tables.push([0, 1, 2].map(|index| {
                    let text = ffi::sqlite3_column_text(statement, index);
                    String::from_utf8_lossy(read_sql(text.cast(), -1)).into_owned()
                }));
            }
            if ffi::sqlite3_finalize(statement) != ffi::SQLITE_OK {
                return Err(Error::from_database(database));
            }
            // A scan adds the tables of a content view to `used_tables`.
            while let Some(index) = tables.iter().position(|[_, name, definition]| {
                let is_direct_insert = self.used_tables.get(name.to_ascii_lowercase().as_bytes());
                is_direct_insert.is_some_and(|is_insert| !is_insert || may_be_command(sql, name))
                    && may_have_content_option(definition)
            }) {
                let [schema, name, _] = tables.remove(index);
                let name = name.replace('"', "\"\"");
                self.authorize_scan(database, &format!("SELECT * FROM {schema}.\"{name}\""))?;
            }
        }
        Ok(())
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
