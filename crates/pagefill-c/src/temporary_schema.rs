//! An empty local copy of a connection's temporary objects, without those of the tenant.
//!
//! A statement that needs no more is authorized on it, and has no guard. A read of the tenant's schema
//! would give its transaction a snapshot, and outside one would reset `defer_foreign_keys`.

use std::ffi::CStr;
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_client::Row;

use crate::authorizer::{define_functions, execute_locally, may_have_content_option};
use crate::error::Result;
use crate::handle::open_memory_database;
use crate::options::configure_option;
use crate::rows::prepare_statement;

/// Each definition, and whether it may be missing from the copy, as a trigger on a table of the tenant is.
/// A virtual table creates its own shadow tables.
pub const TEMPORARY_SCHEMA_SQL: &str = "
    SELECT CASE WHEN type = 'index' THEN sql
        WHEN type <> 'table' THEN 'CREATE TEMP' || substr(sql, 7)
        WHEN rootpage = 0 THEN 'CREATE VIRTUAL TABLE temp.' || substr(sql, 22)
        ELSE 'CREATE TEMP TABLE IF NOT EXISTS' || substr(sql, 13) END, type = 'trigger'
    FROM temp.sqlite_schema WHERE substr(name, 1, 7) <> 'sqlite_' ORDER BY rowid";

pub struct TemporarySchema {
    pub database: *mut ffi::sqlite3,
    is_complete: bool,
    /// Whether a full-text table may take its content from a view, which can read the tenant's tables.
    may_have_content_view: bool,
}

impl TemporarySchema {
    /// `rows` is the result of [`TEMPORARY_SCHEMA_SQL`], and `functions` are as for [`define_functions`].
    pub fn new(rows: &[Row], functions: &[Row]) -> Result<Self> {
        let mut schema = Self {
            database: ptr::null_mut(),
            is_complete: true,
            may_have_content_view: false,
        };
        let (mut has_view, mut has_content_option) = (false, false);
        // SAFETY: the field is writable, and the database is open afterwards.
        unsafe {
            open_memory_database(&mut schema.database, 0)?;
            ffi::sqlite3_set_authorizer(schema.database, None, ptr::null_mut());
            define_functions(schema.database, functions)?;
            for row in rows {
                let (sql, is_optional): (String, bool) = (row.get(0)?, row.get(1)?);
                schema.is_complete &= execute_locally(schema.database, &sql) || is_optional;
                has_view |= sql.starts_with("CREATE TEMP VIEW");
                has_content_option |=
                    sql.starts_with("CREATE VIRTUAL TABLE") && may_have_content_option(&sql);
            }
        }
        schema.may_have_content_view = has_view && has_content_option;
        Ok(schema)
    }

    /// Returns whether `sql` compiles to a program that does not open `main`, even through a content view.
    pub fn covers_statement(&self, sql: &str) -> bool {
        // SAFETY: the database is open, and a text is used before the next step.
        unsafe {
            // A foreign key's action can fire a trigger that uses the tenant.
            configure_option(self.database, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, 1);
            let Ok(program) = prepare_statement(self.database, format!("EXPLAIN {sql}")) else {
                return false;
            };
            let opens_main = || {
                let opcode = ffi::sqlite3_column_text(program, 1);
                opcode.is_null()
                    || (CStr::from_ptr(opcode.cast()) == c"Transaction"
                        && ffi::sqlite3_column_int(program, 2) == 0)
                    || (self.may_have_content_view
                        && [c"VOpen", c"VUpdate"].contains(&CStr::from_ptr(opcode.cast())))
            };
            let code = loop {
                match ffi::sqlite3_step(program) {
                    ffi::SQLITE_ROW if !opens_main() => {}
                    code => break code,
                }
            };
            ffi::sqlite3_finalize(program);
            self.is_complete && code == ffi::SQLITE_DONE
        }
    }
}

impl Drop for TemporarySchema {
    fn drop(&mut self) {
        // SAFETY: the database is null or open, and has no statement.
        unsafe { ffi::sqlite3_close(self.database) };
    }
}
