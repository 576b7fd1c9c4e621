//! `sqlite3_exec` on a tenant.

use std::ffi::{c_char, c_int, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{StatementKind, parse_statements};

use crate::error::{Error, Result};
use crate::handle::{read_sql, report_result, with_tenant};

pub type RowCallback =
    unsafe extern "C" fn(*mut c_void, c_int, *mut *mut c_char, *mut *mut c_char) -> c_int;

/// The callback can use the connection, so the tenant is not borrowed while it runs.
pub unsafe fn execute_script(
    database: *mut ffi::sqlite3,
    sql: *const c_char,
    (callback, context): (Option<RowCallback>, *mut c_void),
    message: *mut *mut c_char,
) -> c_int {
    // SAFETY: the pointers are those of `sqlite3_exec`.
    unsafe {
        let mutex = ffi::sqlite3_db_mutex(database);
        ffi::sqlite3_mutex_enter(mutex);
        let result = read_sql(sql, -1).and_then(|sql| {
            let needs_steps = with_tenant(database, |tenant| {
                let needs_preparation = |statement| tenant.connection.needs_preparation(&statement);
                callback.is_some() || parse_statements(sql).any(needs_preparation)
            });
            match needs_steps {
                Some(true) => step_statements(database, sql, callback, context),
                _ => execute_without_rows(database, sql),
            }
        });
        let code = report_result(database, result.map(|()| ffi::SQLITE_OK));
        if let Some(message) = message.as_mut() {
            *message = match code {
                ffi::SQLITE_OK => ptr::null_mut(),
                _ => ffi::sqlite3_mprintf(c"%s".as_ptr(), ffi::sqlite3_errmsg(database)),
            };
        }
        ffi::sqlite3_mutex_leave(mutex);
        code
    }
}

unsafe fn execute_without_rows(database: *mut ffi::sqlite3, sql: &str) -> Result<()> {
    let statements = Vec::from_iter(parse_statements(sql).take(2));
    // SAFETY: `database` is open.
    let result = unsafe {
        with_tenant(database, |tenant| match statements.as_slice() {
            [] => Ok(()),
            _ if let Err(error) = clear_interrupt(database) => Err(error),
            // This gets `changes()` at once, and ends a lost transaction without a server.
            [statement]
                if statement.kind == StatementKind::RowWrite
                    || statement.kind.is_transaction_control() =>
            {
                (tenant.connection.execute_statement(statement, Vec::new())).map(drop)
            }
            _ => tenant.connection.execute_script(sql),
        })
    };
    result.unwrap_or(Ok(()))
}

/// SQLite forgets an interrupt when a statement starts while no other runs, and otherwise fails it.
unsafe fn clear_interrupt(database: *mut ffi::sqlite3) -> Result<()> {
    // SAFETY: `database` is open, and within `with_tenant` the statement is local.
    unsafe {
        let (sql, null) = (c"SELECT 1".as_ptr(), ptr::null_mut());
        match ffi::sqlite3_is_interrupted(database) != 0
            && ffi::sqlite3_exec(database, sql, None, null, null.cast()) != ffi::SQLITE_OK
        {
            true => Err(Error::from_database(database)),
            false => Ok(()),
        }
    }
}

unsafe fn step_statements(
    database: *mut ffi::sqlite3,
    sql: &str,
    callback: Option<RowCallback>,
    context: *mut c_void,
) -> Result<()> {
    // SAFETY: `database` is open.
    let is_autocommit = || unsafe { ffi::sqlite3_get_autocommit(database) } != 0;
    let (mut has_write, mut has_committed) = (!is_autocommit(), false);
    for statement in parse_statements(sql) {
        // SAFETY: as above.
        match unsafe { report_rows(database, statement.sql, callback, context) } {
            Err(error) if has_committed => return Err(error.after_possible_commit()),
            result => result?,
        }
        has_write = (has_write || statement.kind.is_write()) && !statement.is_full_rollback();
        has_committed |= has_write && is_autocommit();
    }
    Ok(())
}

unsafe fn report_rows(
    database: *mut ffi::sqlite3,
    sql: &str,
    callback: Option<RowCallback>,
    context: *mut c_void,
) -> Result<()> {
    // SAFETY: `database` is open, and the strings stay valid until the next step.
    unsafe {
        let statement = crate::rows::prepare_statement(database, sql)?;
        let result = loop {
            match ffi::sqlite3_step(statement) {
                ffi::SQLITE_ROW => {}
                ffi::SQLITE_DONE => break Ok(()),
                _ => break Err(Error::from_database(database)),
            }
            let Some(callback) = callback else {
                continue;
            };
            let count = ffi::sqlite3_column_count(statement);
            let list_texts = |get_text: &dyn Fn(c_int) -> *const c_char| {
                let texts = (0..count).map(|index| get_text(index).cast_mut());
                Vec::from_iter(texts.chain([ptr::null_mut()]))
            };
            let mut values = list_texts(&|index| ffi::sqlite3_column_text(statement, index).cast());
            let mut names = list_texts(&|index| ffi::sqlite3_column_name(statement, index));
            if callback(context, count, values.as_mut_ptr(), names.as_mut_ptr()) != 0 {
                break Err(Error::new(ffi::SQLITE_ABORT, "query aborted"));
            }
        };
        ffi::sqlite3_finalize(statement);
        result
    }
}
