//! `sqlite3_exec` on a tenant.

use std::borrow::Cow;
use std::ffi::{c_char, c_int, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{ParsedStatement, StatementKind, parse_statements};

use crate::authorizer::is_stale_schema;
use crate::connection::{
    Connection, MAX_SCHEMA_RETRY_COUNT, ScriptAuthorization, report_changed_schema,
};
use crate::error::{Error, Result};
use crate::handle::{read_sql, report_result, with_tenant};
use crate::raw_sql::mask_invalid_bytes;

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
        let bytes = read_sql(sql, -1);
        let sql = mask_invalid_bytes(bytes);
        let needs_steps = with_tenant(database, |tenant| {
            let needs_preparation = |statement| tenant.connection.needs_preparation(&statement);
            callback.is_some()
                || matches!(sql, Cow::Owned(_))
                || parse_statements(&sql).any(needs_preparation)
        });
        let result = match needs_steps {
            Some(true) => step_statements(database, (&sql, bytes), callback, context),
            _ => execute_without_rows(database, &sql),
        };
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
    let statements = Vec::from_iter(parse_statements(sql));
    // SAFETY: `database` is open.
    let result = unsafe {
        with_tenant(database, |tenant| match statements.as_slice() {
            [] => Ok(()),
            _ if let Err(error) = clear_interrupt(database) => Err(error),
            [statement] if runs_alone(statement) => (tenant
                .connection
                .execute_authorized_statement(statement, Vec::new(), &mut None))
            .map(drop),
            statements => execute_batches(&mut tenant.connection, sql, statements),
        })
    };
    result.unwrap_or(Ok(()))
}

/// Outside a script, such a statement gets `changes()` at once, or ends a lost transaction without a server.
fn runs_alone(statement: &ParsedStatement) -> bool {
    statement.kind == StatementKind::RowWrite || statement.kind.is_transaction_control()
}

/// Sends the `statements` of `sql` in as few requests as the authorizer permits: without one, in one.
fn execute_batches(
    connection: &mut Connection,
    sql: &str,
    mut statements: &[ParsedStatement],
) -> Result<()> {
    let get_offset =
        |statement: &ParsedStatement| statement.sql.as_ptr().addr() - sql.as_ptr().addr();
    let (mut has_write, mut may_have_committed) = (connection.is_in_transaction(), false);
    let mark_error = |error: Error, may_have_committed| match may_have_committed {
        true => error.after_possible_commit(),
        false => error,
    };
    let mut retry_count = 0;
    while let Some(first) = statements.first() {
        let needs_own_guard = connection.needs_own_guard(first);
        let ScriptAuthorization {
            statement_count,
            guard,
            error,
        } = match needs_own_guard {
            true => ScriptAuthorization {
                statement_count: 1,
                guard: None,
                error: None,
            },
            false => connection.authorize_script(statements),
        };
        let (batch, rest) = statements.split_at(statement_count);
        let batch_sql = &sql[get_offset(first)..rest.first().map_or(sql.len(), get_offset)];
        let mut is_autocommit = !connection.is_in_transaction();
        let result = match batch {
            [] => Ok(()),
            [statement] if needs_own_guard => connection
                .execute_authorized_statement(statement, Vec::new(), &mut None)
                .map(drop),
            [statement] if runs_alone(statement) => connection
                .execute_statement(statement, Vec::new(), guard)
                .map(drop),
            _ => connection.execute_script(batch_sql, guard),
        };
        if result.as_ref().is_err_and(is_stale_schema) {
            retry_count += 1;
            if retry_count < MAX_SCHEMA_RETRY_COUNT {
                continue;
            }
            return Err(mark_error(report_changed_schema(), may_have_committed));
        }
        result.map_err(|error| mark_error(error, may_have_committed))?;
        for statement in batch {
            let kind = statement.kind;
            is_autocommit = matches!(kind, StatementKind::End | StatementKind::Release)
                || (is_autocommit && !kind.is_transaction_control());
            has_write = (has_write || kind.is_write()) && !statement.is_full_rollback();
            may_have_committed |= has_write && is_autocommit;
        }
        if let Some(error) = error {
            return Err(mark_error(error, may_have_committed));
        }
        (statements, retry_count) = (rest, 0);
    }
    Ok(())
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

/// `sql` is the masked text of `bytes`.
unsafe fn step_statements(
    database: *mut ffi::sqlite3,
    (sql, bytes): (&str, &[u8]),
    callback: Option<RowCallback>,
    context: *mut c_void,
) -> Result<()> {
    // SAFETY: `database` is open.
    let is_autocommit = || unsafe { ffi::sqlite3_get_autocommit(database) } != 0;
    let (mut has_write, mut has_committed) = (!is_autocommit(), false);
    for statement in parse_statements(sql) {
        let offset = statement.sql.as_ptr().addr() - sql.as_ptr().addr();
        let original = &bytes[offset..offset + statement.sql.len()];
        // SAFETY: as above.
        match unsafe { report_rows(database, original, callback, context) } {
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
    sql: &[u8],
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
