//! Asks the program's authorizer about a statement, by compiling it on an empty local copy of the
//! tenant's schema. SQLite itself then reports each action, those of views and triggers included.

use std::ffi::{CString, c_char, c_int, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_client::Row;

use crate::error::{Error, Result};
use crate::handle::open_memory_database;
use crate::options::configure_option;
use crate::rows::prepare_statement;

/// The version alone can repeat with another schema, after a restore in place.
const VERSION_SQL: &str = "SELECT (SELECT schema_version FROM pragma_schema_version) || ' ' || total(length(sql)) \
                           FROM main.sqlite_schema";
const FUNCTION_SQL: &str =
    "SELECT name, narg, type = 's' FROM pragma_function_list WHERE NOT builtin";
/// A virtual table creates its own shadow tables, so it precedes them.
const SCHEMA_SQL: &str = "
    SELECT iif(name = 'sqlite_stat1', 'ANALYZE sqlite_schema', sql) FROM (
        SELECT 0 AS is_temporary, rowid AS position, * FROM main.sqlite_schema
        UNION ALL SELECT 1, rowid, type, name, tbl_name, rootpage,
            CASE WHEN type = 'index' THEN sql
                WHEN sql LIKE 'CREATE VIRTUAL TABLE %' THEN 'CREATE VIRTUAL TABLE temp.' || substr(sql, 22)
                ELSE 'CREATE TEMP' || substr(sql, 7) END
        FROM temp.sqlite_schema)
    WHERE sql LIKE 'CREATE %'
    ORDER BY is_temporary, type IN ('index', 'trigger'), rootpage != 0, position";

type Text = *const c_char;
pub type AuthorizerCallback =
    unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

pub struct Authorizer {
    callback: AuthorizerCallback,
    data: *mut c_void,
    /// The copy of the schema, or null.
    database: *mut ffi::sqlite3,
    /// The result of [`VERSION_SQL`] before the copy was made.
    version: Option<String>,
    /// Whether the callback has returned `SQLITE_IGNORE` for the current statement.
    has_ignored_action: bool,
}

unsafe extern "C" fn forward_action(
    authorizer: *mut c_void,
    action: c_int,
    first_name: Text,
    second_name: Text,
    schema: Text,
    accessor: Text,
) -> c_int {
    // SAFETY: `authorize_statement` has registered its authorizer, and the program the callback.
    let (authorizer, code) = unsafe {
        let authorizer = &mut *authorizer.cast::<Authorizer>();
        let code = (authorizer.callback)(
            authorizer.data,
            action,
            first_name,
            second_name,
            schema,
            accessor,
        );
        (authorizer, code)
    };
    authorizer.has_ignored_action |= code == ffi::SQLITE_IGNORE;
    match code {
        // SQLite applies many pragmas while it compiles them.
        ffi::SQLITE_OK if action == ffi::SQLITE_PRAGMA => ffi::SQLITE_IGNORE,
        code => code,
    }
}

unsafe extern "C" fn skip_call(
    _: *mut ffi::sqlite3_context,
    _: c_int,
    _: *mut *mut ffi::sqlite3_value,
) {
}
unsafe extern "C" fn skip_result(_: *mut ffi::sqlite3_context) {}

impl Authorizer {
    pub fn new(callback: AuthorizerCallback, data: *mut c_void) -> Self {
        Self {
            callback,
            data,
            database: ptr::null_mut(),
            version: None,
            has_ignored_action: false,
        }
    }

    /// Must follow a change of the temporary schema, and a rollback.
    pub fn invalidate_schema(&mut self) {
        self.version = None;
    }

    /// Copies the schema again if it has changed. `query` runs SQL on the tenant.
    pub fn refresh_schema(
        &mut self,
        mut query: impl FnMut(&str) -> Result<Vec<Row>>,
    ) -> Result<()> {
        let version = query(VERSION_SQL)?
            .first()
            .map(|row| row.get(0))
            .transpose()?;
        if version == self.version {
            return Ok(());
        }
        let (functions, objects) = (query(FUNCTION_SQL)?, query(SCHEMA_SQL)?);
        self.reset_schema()?;
        for row in functions {
            let name = CString::new(row.get::<String>(0)?).unwrap_or_default();
            let (count, is_scalar) = (row.get(1)?, row.get(2)?);
            let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
            let (database, name, data) = (self.database, name.as_ptr(), ptr::null_mut());
            let (call, result) = (Some(skip_call as _), Some(skip_result as _));
            // SAFETY: the database is open, and the functions use no argument.
            unsafe {
                match is_scalar {
                    true => ffi::sqlite3_create_function_v2(
                        database, name, count, flags, data, call, None, None, None,
                    ),
                    false => ffi::sqlite3_create_window_function(
                        database, name, count, flags, data, call, result, result, call, None,
                    ),
                }
            };
        }
        for row in objects {
            // Shadow tables and SQLite's own exist already. Without any other table, its statements fail.
            // SAFETY: the database is open.
            unsafe {
                if let Ok(statement) = prepare_statement(self.database, &row.get::<String>(0)?) {
                    ffi::sqlite3_step(statement);
                    ffi::sqlite3_finalize(statement);
                }
            }
        }
        self.version = version;
        Ok(())
    }

    fn reset_schema(&mut self) -> Result<()> {
        self.version = None;
        // SAFETY: the database is null or open, and has no statement.
        unsafe {
            ffi::sqlite3_close(self.database);
            open_memory_database(&mut self.database, 0)?;
            ffi::sqlite3_set_authorizer(self.database, None, ptr::null_mut());
        }
        Ok(())
    }

    pub fn authorize_statement(&mut self, sql: &str, has_foreign_keys: bool) -> Result<()> {
        if self.database.is_null() {
            self.reset_schema()?;
        }
        let database = self.database;
        self.has_ignored_action = false;
        // SAFETY: the database is open, and only `forward_action` uses `self` during the compilation.
        unsafe {
            configure_option(
                database,
                ffi::SQLITE_DBCONFIG_ENABLE_FKEY,
                has_foreign_keys.into(),
            );
            ffi::sqlite3_set_authorizer(database, Some(forward_action), ptr::from_mut(self).cast());
            let result = prepare_statement(database, sql);
            ffi::sqlite3_set_authorizer(database, None, ptr::null_mut());
            ffi::sqlite3_finalize(result?);
        }
        match self.has_ignored_action {
            true => Err(Error::unsupported("SQLITE_IGNORE from an authorizer")),
            false => Ok(()),
        }
    }
}

impl Drop for Authorizer {
    fn drop(&mut self) {
        // SAFETY: the database is null or open, and has no statement.
        unsafe { ffi::sqlite3_close(self.database) };
    }
}
