//! The functions of SQLite's API that differ for a tenant. The build script forwards all others.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{is_any_keyword, starts_with_keywords};

use crate::authorizer::{Authorizer, AuthorizerCallback};
use crate::connection::COMMIT_HOOK;
use crate::definitions::DefinitionKind::{self, Collation, Function, Module};
use crate::error::Error;
use crate::handle::{
    Tenant, attach_opening_tenant, decode_utf16, open_tenant, report_result, with_statement,
    with_tenant,
};
use crate::handlers::{BusyHandler, ProgressHandler};
use crate::rows::Rows;
use crate::script::{RowCallback, execute_script};

type Database = *mut ffi::sqlite3;
type Stmt = *mut ffi::sqlite3_stmt;
type Text = *const c_char;
type Text16 = *const u16;
/// Any pointer that only SQLite uses, such as a callback.
type Opaque = *mut c_void;

/// Exports each function. Its body returns `None` to leave the call to SQLite.
macro_rules! intercept {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $output {
            unsafe extern "C" {
                #[link_name = concat!("local_", stringify!($name))]
                fn local($($argument: $type),*) -> $output;
            }
            // SAFETY: the caller follows the contract that SQLite documents for this function.
            unsafe { Option::unwrap_or_else($body, || local($($argument),*)) }
        }
    )*};
}

/// Exports functions that read the current row.
macro_rules! intercept_row {
    ($(fn $name:ident($($index:ident)?) -> $output:ty;)*) => {$(
        intercept! {
            fn $name(handle: Stmt $(, $index: c_int)?) -> $output {
                with_statement(handle, |statement, _| $name(statement.rows.local_statement $(, $index)?))
            }
        }
    )*};
}

intercept_row! {
    fn sqlite3_data_count() -> c_int;
    fn sqlite3_column_blob(index) -> Opaque;
    fn sqlite3_column_bytes(index) -> c_int;
    fn sqlite3_column_bytes16(index) -> c_int;
    fn sqlite3_column_double(index) -> f64;
    fn sqlite3_column_int(index) -> c_int;
    fn sqlite3_column_int64(index) -> i64;
    fn sqlite3_column_text(index) -> Text;
    fn sqlite3_column_text16(index) -> Text16;
    fn sqlite3_column_type(index) -> c_int;
    fn sqlite3_column_value(index) -> Opaque;
}

// Connections.
intercept! {
    fn sqlite3_open(name: Text, output: *mut Database) -> c_int {
        open_tenant(read_bytes(name), output, 0)
    }
    fn sqlite3_open16(name: Text16, output: *mut Database) -> c_int {
        open_tenant(decode_utf16(name, -1).as_bytes(), output, 0)
    }
    fn sqlite3_open_v2(name: Text, output: *mut Database, flags: c_int, vfs: Text) -> c_int {
        open_tenant(read_bytes(name), output, flags)
    }
    fn sqlite3_auto_extension(entry_point: Opaque) -> c_int {
        unsafe extern "C" {
            fn local_sqlite3_auto_extension(entry_point: Opaque) -> c_int;
        }
        // SQLite keeps the order of registration, and ignores a repeated one.
        Some(local_sqlite3_auto_extension(attach_opening_tenant as Opaque)).filter(|code| *code != ffi::SQLITE_OK)
    }
    fn sqlite3_set_authorizer(database: Database, callback: Option<AuthorizerCallback>, data: Opaque) -> c_int {
        let authorizer = callback.map(|callback| Authorizer::new(callback, data));
        with_tenant(database, |tenant| tenant.connection.set_authorizer(authorizer)).map(|()| ffi::SQLITE_OK)
    }
    fn sqlite3_busy_handler(database: Database, handler: Option<BusyHandler>, data: Opaque) -> c_int {
        with_tenant(database, |tenant| tenant.connection.handlers.busy_handler = handler.zip(Some(data))).map(|()| ffi::SQLITE_OK)
    }
    fn sqlite3_busy_timeout(database: Database, milliseconds: c_int) -> c_int {
        with_tenant(database, |tenant| tenant.connection.handlers.busy_handler = None).and(None)
    }
    fn sqlite3_progress_handler(database: Database, interval: c_int, handler: Option<ProgressHandler>, data: Opaque) -> () {
        let handler = handler.filter(|_| interval > 0).zip(Some(data));
        with_tenant(database, |tenant| tenant.connection.handlers.progress_handler = handler)
    }
    fn sqlite3_close_v2(database: Database) -> c_int {
        defer_close(database)
    }
    fn sqlite3_exec(database: Database, sql: Text, callback: Option<RowCallback>, context: Opaque, message: *mut *mut c_char) -> c_int {
        with_tenant(database, |_| ()).map(|()| execute_script(database, sql, (callback, context), message))
    }
    fn sqlite3_changes(database: Database) -> c_int {
        with_tenant(database, |tenant| tenant.connection.get_changes() as c_int)
    }
    fn sqlite3_changes64(database: Database) -> i64 {
        with_tenant(database, |tenant| tenant.connection.get_changes())
    }
    fn sqlite3_total_changes(database: Database) -> c_int {
        with_tenant(database, |tenant| tenant.connection.get_total_changes() as c_int)
    }
    fn sqlite3_total_changes64(database: Database) -> i64 {
        with_tenant(database, |tenant| tenant.connection.get_total_changes())
    }
    fn sqlite3_last_insert_rowid(database: Database) -> i64 {
        with_tenant(database, |tenant| tenant.connection.refresh_last_insert_rowid()).and(None)
    }
    fn sqlite3_get_autocommit(database: Database) -> c_int {
        with_tenant(database, |tenant| (!tenant.connection.is_in_transaction()).into())
    }
    fn sqlite3_txn_state(database: Database, schema: Text) -> c_int {
        with_tenant(database, |tenant| ffi::SQLITE_TXN_WRITE * c_int::from(tenant.connection.is_in_transaction()))
    }
    fn sqlite3_db_readonly(database: Database, schema: Text) -> c_int {
        with_tenant(database, |tenant| tenant.connection.is_read_only.into())
    }
}

// Statements.
intercept! {
    fn sqlite3_prepare(database: Database, sql: Text, length: c_int, output: *mut Stmt, tail: *mut Text) -> c_int {
        with_tenant(database, |tenant| tenant.prepare_utf8((sql, length), output, tail))
    }
    fn sqlite3_prepare_v2(database: Database, sql: Text, length: c_int, output: *mut Stmt, tail: *mut Text) -> c_int {
        with_tenant(database, |tenant| tenant.prepare_utf8((sql, length), output, tail))
    }
    fn sqlite3_prepare_v3(database: Database, sql: Text, length: c_int, flags: c_uint, output: *mut Stmt, tail: *mut Text) -> c_int {
        refuse_flags(database, flags, output).or_else(|| with_tenant(database, |tenant| tenant.prepare_utf8((sql, length), output, tail)))
    }
    fn sqlite3_prepare16(database: Database, sql: Text16, length: c_int, output: *mut Stmt, tail: *mut Text16) -> c_int {
        with_tenant(database, |tenant| tenant.prepare_utf16((sql, length), output, tail))
    }
    fn sqlite3_prepare16_v2(database: Database, sql: Text16, length: c_int, output: *mut Stmt, tail: *mut Text16) -> c_int {
        with_tenant(database, |tenant| tenant.prepare_utf16((sql, length), output, tail))
    }
    fn sqlite3_prepare16_v3(database: Database, sql: Text16, length: c_int, flags: c_uint, output: *mut Stmt, tail: *mut Text16) -> c_int {
        refuse_flags(database, flags, output).or_else(|| with_tenant(database, |tenant| tenant.prepare_utf16((sql, length), output, tail)))
    }
    fn sqlite3_step(handle: Stmt) -> c_int {
        with_statement(handle, |statement, connection| {
            let result = statement.step(connection);
            let result = result.map(|has_row| if has_row { ffi::SQLITE_ROW } else { ffi::SQLITE_DONE });
            report_result(ffi::sqlite3_db_handle(handle), result)
        })
    }
    fn sqlite3_reset(handle: Stmt) -> c_int {
        with_statement(handle, |statement, _| {
            report_reset(ffi::sqlite3_db_handle(handle), statement.reset())
        })
    }
    fn sqlite3_finalize(handle: Stmt) -> c_int {
        finalize_statement(handle)
    }
    fn sqlite3_column_count(handle: Stmt) -> c_int {
        with_columns(handle, false, |rows| sqlite3_column_count(rows.local_statement))
    }
    fn sqlite3_column_name(handle: Stmt, index: c_int) -> Text {
        with_columns(handle, false, |rows| sqlite3_column_name(rows.local_statement, index))
    }
    fn sqlite3_column_name16(handle: Stmt, index: c_int) -> Text16 {
        with_columns(handle, false, |rows| sqlite3_column_name16(rows.local_statement, index))
    }
    fn sqlite3_column_decltype(handle: Stmt, index: c_int) -> Text {
        with_columns(handle, true, |rows| rows.get_declared_type(index).0)
    }
    fn sqlite3_column_decltype16(handle: Stmt, index: c_int) -> Text16 {
        with_columns(handle, true, |rows| rows.get_declared_type(index).1)
    }
    fn sqlite3_stmt_explain(handle: Stmt, mode: c_int) -> c_int {
        let is_changed = mode != sqlite3_stmt_isexplain(handle);
        with_statement(handle, |statement, _| {
            statement.pending_error = is_changed.then(|| Error::unsupported("sqlite3_stmt_explain"));
            if is_changed { ffi::SQLITE_ERROR } else { ffi::SQLITE_OK }
        })
    }
    fn sqlite3_sql(handle: Stmt) -> Text {
        with_statement(handle, |statement, _| statement.original_sql.as_ref().unwrap_or(&statement.sql).as_ptr())
    }
    fn sqlite3_expanded_sql(handle: Stmt) -> Text {
        with_statement(handle, |statement, _| statement.expand_sql().cast_const())
    }
    fn sqlite3_stmt_readonly(handle: Stmt) -> c_int {
        with_statement(handle, |statement, _| statement.is_read_only.into())
    }
    fn sqlite3_stmt_isexplain(handle: Stmt) -> c_int {
        with_statement(handle, |statement, _| {
            let starts_with = |keywords| starts_with_keywords(&statement.sql.to_string_lossy(), keywords);
            c_int::from(starts_with(&["EXPLAIN"])) + c_int::from(starts_with(&["EXPLAIN", "QUERY"]))
        })
    }
}

// Drivers define functions for every connection, so only their use fails.
intercept! {
    fn sqlite3_create_function(database: Database, name: Text, count: c_int, flags: c_int, data: Opaque, scalar: Opaque, step: Opaque, finish: Opaque) -> c_int {
        record_definition(database, &read_name(name), Function { argument_count: count }, [scalar, step])
    }
    fn sqlite3_create_function16(database: Database, name: Text16, count: c_int, flags: c_int, data: Opaque, scalar: Opaque, step: Opaque, finish: Opaque) -> c_int {
        record_definition(database, &decode_utf16(name, -1), Function { argument_count: count }, [scalar, step])
    }
    fn sqlite3_create_function_v2(database: Database, name: Text, count: c_int, flags: c_int, data: Opaque, scalar: Opaque, step: Opaque, finish: Opaque, destroy: Opaque) -> c_int {
        record_definition(database, &read_name(name), Function { argument_count: count }, [scalar, step])
    }
    fn sqlite3_create_window_function(database: Database, name: Text, count: c_int, flags: c_int, data: Opaque, step: Opaque, finish: Opaque, value: Opaque, inverse: Opaque, destroy: Opaque) -> c_int {
        record_definition(database, &read_name(name), Function { argument_count: count }, [step])
    }
    fn sqlite3_create_collation(database: Database, name: Text, encoding: c_int, data: Opaque, compare: Opaque) -> c_int {
        record_definition(database, &read_name(name), Collation, [compare])
    }
    fn sqlite3_create_collation16(database: Database, name: Text16, encoding: c_int, data: Opaque, compare: Opaque) -> c_int {
        record_definition(database, &decode_utf16(name, -1), Collation, [compare])
    }
    fn sqlite3_create_collation_v2(database: Database, name: Text, encoding: c_int, data: Opaque, compare: Opaque, destroy: Opaque) -> c_int {
        record_definition(database, &read_name(name), Collation, [compare])
    }
    fn sqlite3_create_module(database: Database, name: Text, module: Opaque, data: Opaque) -> c_int {
        record_definition(database, &read_name(name), Module, [module])
    }
    fn sqlite3_create_module_v2(database: Database, name: Text, module: Opaque, data: Opaque, destroy: Opaque) -> c_int {
        record_definition(database, &read_name(name), Module, [module])
    }
    fn sqlite3_wal_hook(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        record_hook(database, "a WAL hook", callback)
    }
    fn sqlite3_commit_hook(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        record_hook(database, COMMIT_HOOK, callback)
    }
    fn sqlite3_rollback_hook(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        record_hook(database, "a rollback hook", callback)
    }
    fn sqlite3_update_hook(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        record_hook(database, "an update hook", callback)
    }
    fn sqlite3_preupdate_hook(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        record_hook(database, "a preupdate hook", callback)
    }
}

// What needs the database in this process.
intercept! {
    fn sqlite3_drop_modules(database: Database, kept_names: Opaque) -> c_int {
        with_tenant(database, |tenant| defer_refusal(tenant, "sqlite3_drop_modules"))
    }
    fn sqlite3_trace_v2(database: Database, mask: c_uint, callback: Opaque, data: Opaque) -> c_int {
        refuse_callback(database, "tracing", callback)
    }
    fn sqlite3_trace(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        refuse_callback(database, "tracing", callback).map(|_| ptr::null_mut())
    }
    fn sqlite3_profile(database: Database, callback: Opaque, data: Opaque) -> Opaque {
        refuse_callback(database, "tracing", callback).map(|_| ptr::null_mut())
    }
    fn sqlite3_backup_init(target: Database, target_schema: Text, source: Database, source_schema: Text) -> Opaque {
        // JDBC reads the error of the source only.
        (with_tenant(target, |tenant| _ = defer_refusal(tenant, "the backup API")).or(with_tenant(source, |_| ())))
            .map(|()| [source, target].map(|database| Error::unsupported("the backup API").report(database)))
            .map(|_| ptr::null_mut())
    }
    fn sqlite3_serialize(database: Database, schema: Text, size: *mut i64, flags: c_uint) -> Opaque {
        refuse_feature(database, "sqlite3_serialize", size, -1).map(|_| ptr::null_mut())
    }
    fn sqlite3_deserialize(database: Database, schema: Text, data: Opaque, size: i64, capacity: i64, flags: c_uint) -> c_int {
        refuse_feature(database, "sqlite3_deserialize", ptr::null_mut(), ())
            .inspect(|_| if flags & ffi::SQLITE_DESERIALIZE_FREEONCLOSE != 0 { ffi::sqlite3_free(data) })
    }
    fn sqlite3_blob_open(database: Database, schema: Text, table: Text, column: Text, rowid: i64, flags: c_int, output: *mut Opaque) -> c_int {
        refuse_feature(database, "incremental blob I/O", output, ptr::null_mut())
    }
    fn sqlite3_load_extension(database: Database, path: Text, entry_point: Text, message: *mut Text) -> c_int {
        refuse_with_message(database, "loading an extension", message)
    }
    fn sqlite3_get_table(database: Database, sql: Text, output: *mut Opaque, row_count: Opaque, column_count: Opaque, message: *mut Text) -> c_int {
        refuse_with_message(database, "sqlite3_get_table", message).inspect(|_| *output = ptr::null_mut())
    }
    fn sqlite3_table_column_metadata(database: Database, schema: Text, table: Text, column: Text, declared_type: Opaque, collation: Opaque, is_not_null: Opaque, is_primary_key: Opaque, is_autoincrement: Opaque) -> c_int {
        refuse_feature(database, "sqlite3_table_column_metadata", ptr::null_mut(), ())
    }
    fn sqlite3session_create(database: Database, schema: Text, output: *mut Opaque) -> c_int {
        refuse_feature(database, "the session extension", output, ptr::null_mut())
    }
}

unsafe fn read_bytes<'a>(text: Text) -> &'a [u8] {
    match text.is_null() {
        true => &[],
        // SAFETY: `text` is a C string.
        false => unsafe { CStr::from_ptr(text) }.to_bytes(),
    }
}

unsafe fn read_name(text: Text) -> String {
    // SAFETY: `text` is null or a C string.
    String::from_utf8_lossy(unsafe { read_bytes(text) }).into_owned()
}

/// SQLite would drop the tenant at once, although its statements may still run.
unsafe fn defer_close(database: Database) -> Option<c_int> {
    // SAFETY: `database` is null or open.
    unsafe {
        with_tenant(database, |tenant| {
            tenant.is_closing = !tenant.statements.is_empty();
            tenant.is_closing.then_some(ffi::SQLITE_OK)
        })?
    }
}

unsafe fn finalize_statement(handle: Stmt) -> Option<c_int> {
    // SAFETY: `handle` is null or a statement, and neither it nor a closed database is used again.
    unsafe {
        let database = ffi::sqlite3_db_handle(handle);
        let (code, must_close) = with_tenant(database, |tenant| {
            let outcome = tenant.statements.remove(&handle)?.reset();
            let code = report_reset(database, outcome);
            Some((code, tenant.is_closing && tenant.statements.is_empty()))
        })??;
        if must_close {
            sqlite3_close_v2(database);
        }
        Some(code)
    }
}

/// As in SQLite, only the reset of a statement that has run replaces the error code of `database`.
unsafe fn report_reset(database: Database, outcome: Option<crate::error::Result<()>>) -> c_int {
    // SAFETY: `database` is open.
    outcome.map_or(ffi::SQLITE_OK, |result| unsafe {
        report_result(database, result.map(|()| ffi::SQLITE_OK))
    })
}

/// Leaves the call to SQLite, which owns the program's data, unless it cannot take effect.
unsafe fn record_definition<const N: usize>(
    database: Database,
    name: &str,
    kind: DefinitionKind,
    callbacks: [Opaque; N],
) -> Option<c_int> {
    // SAFETY: `database` is null or open.
    unsafe {
        with_tenant(database, |tenant| {
            // Columns use these without a statement naming them.
            if kind == Collation && is_any_keyword(name, &["BINARY", "NOCASE", "RTRIM"]) {
                return Some(defer_refusal(tenant, &format!("redefining {name}")));
            }
            let is_defined = callbacks.iter().any(|callback| !callback.is_null());
            tenant
                .connection
                .definitions
                .set_defined(name, kind, is_defined);
            None
        })?
    }
}

/// Fails the call and the next statement, since not every driver reads the call's result.
fn defer_refusal(tenant: &mut Tenant, feature: &str) -> c_int {
    let error = tenant
        .connection
        .pending_error
        .insert(Error::unsupported(feature));
    // SAFETY: the database is open while it has a tenant.
    unsafe { error.clone().report(tenant.database) }
}

unsafe fn with_columns<T>(
    handle: Stmt,
    needs_types: bool,
    read: impl FnOnce(&Rows) -> T,
) -> Option<T> {
    // SAFETY: `handle` is null or a statement.
    unsafe {
        with_statement(handle, |statement, connection| {
            statement.refresh_columns(connection, needs_types);
            read(&statement.rows)
        })
    }
}

unsafe fn refuse_flags(database: Database, flags: c_uint, output: *mut Stmt) -> Option<c_int> {
    let is_restricted = flags & (ffi::SQLITE_PREPARE_NO_VTAB as c_uint) != 0;
    // SAFETY: `database` is null or open, and `output` is writable.
    is_restricted.then(|| unsafe {
        refuse_feature(database, "SQLITE_PREPARE_NO_VTAB", output, ptr::null_mut())
    })?
}

unsafe fn record_hook(database: Database, name: &'static str, callback: Opaque) -> Option<Opaque> {
    // SAFETY: `database` is null or open.
    unsafe {
        with_tenant(database, |tenant| match callback.is_null() {
            true => tenant.connection.hook_names.remove(name),
            false => tenant.connection.hook_names.insert(name),
        })
    };
    None
}

unsafe fn refuse_callback(database: Database, feature: &str, callback: Opaque) -> Option<c_int> {
    // SAFETY: `database` is null or open.
    unsafe {
        with_tenant(database, |_| match callback.is_null() {
            true => ffi::SQLITE_OK,
            false => Error::unsupported(feature).report(database),
        })
    }
}

/// Stores `value` in `output` unless that is null.
unsafe fn refuse_feature<T>(
    database: Database,
    feature: &str,
    output: *mut T,
    value: T,
) -> Option<c_int> {
    // SAFETY: `database` is null or open, and `output` null or writable.
    unsafe {
        let code = with_tenant(database, |_| Error::unsupported(feature).report(database))?;
        if !output.is_null() {
            output.write(value);
        }
        Some(code)
    }
}

unsafe fn refuse_with_message(
    database: Database,
    feature: &str,
    message: *mut Text,
) -> Option<c_int> {
    // SAFETY: `database` is null or open, and `message` null or writable.
    unsafe {
        let code = refuse_feature(database, feature, ptr::null_mut(), ())?;
        if let Some(message) = message.as_mut() {
            *message = ffi::sqlite3_mprintf(c"%s".as_ptr(), ffi::sqlite3_errmsg(database));
        }
        Some(code)
    }
}
