//! Attaches a tenant's connection and statements to the handle that the program has.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{ptr, slice};

use libsqlite3_sys as ffi;
use pagefill_hrana::lexer::{ParsedStatement, StatementKind, parse_statements};
use pagefill_hrana::pragma::PragmaKind;

use crate::connection::Connection;
use crate::error::{Error, Result};
use crate::location::Location;
use crate::raw_sql::{check_column_names, mask_invalid_bytes, rewrite_literals};
use crate::statement::Statement;

const CLIENT_DATA_KEY: &CStr = c"pagefill";

pub struct Tenant {
    pub database: *mut ffi::sqlite3,
    pub connection: Connection,
    pub statements: HashMap<*mut ffi::sqlite3_stmt, Statement>,
    /// Holds the statements of `Rows`, which `sqlite3_next_stmt` must not list.
    row_database: *mut ffi::sqlite3,
    /// Whether `sqlite3_close_v2` waits for the last statement.
    pub is_closing: bool,
}

/// Runs `operation` under the mutex of `database`. Returns `None` for a local database, and for the
/// calls that `operation` itself makes on the handle.
pub unsafe fn with_tenant<T>(
    database: *mut ffi::sqlite3,
    operation: impl FnOnce(&mut Tenant) -> T,
) -> Option<T> {
    if database.is_null() {
        return None;
    }
    // SAFETY: only `open_tenant` sets this key, and the mutex serializes access to its value.
    unsafe {
        let data = ffi::sqlite3_get_clientdata(database, CLIENT_DATA_KEY.as_ptr());
        let tenant = data.cast::<RefCell<Tenant>>().as_ref()?;
        let mutex = ffi::sqlite3_db_mutex(database);
        ffi::sqlite3_mutex_enter(mutex);
        let output = (tenant.try_borrow_mut().ok()).map(|mut tenant| operation(&mut tenant));
        ffi::sqlite3_mutex_leave(mutex);
        output
    }
}

/// Like [`with_tenant`], for a statement.
pub unsafe fn with_statement<T>(
    handle: *mut ffi::sqlite3_stmt,
    operation: impl FnOnce(&mut Statement, &mut Connection) -> T,
) -> Option<T> {
    // SAFETY: `handle` is null or a statement, whose database is open.
    unsafe {
        with_tenant(ffi::sqlite3_db_handle(handle), |tenant| {
            let statement = tenant.statements.get_mut(&handle)?;
            Some(operation(statement, &mut tenant.connection))
        })?
    }
}

/// Returns `code` for a success, and records either outcome for `sqlite3_errcode`.
pub unsafe fn report_result(database: *mut ffi::sqlite3, result: Result<c_int>) -> c_int {
    // SAFETY: `database` is open.
    unsafe {
        match result {
            Ok(code) => {
                ffi::sqlite3_set_errmsg(database, code, ptr::null());
                code
            }
            Err(error) => error.report(database),
        }
    }
}

/// Stops SQLite's own callers of `sqlite3_prepare`, such as extensions, from using the empty database.
unsafe extern "C" fn deny_local_access(
    database: *mut c_void,
    _: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    // SAFETY: SQLite passes the handle with which this was registered.
    match unsafe { with_tenant(database.cast(), |_| ()) } {
        Some(()) => ffi::SQLITE_DENY,
        None => ffi::SQLITE_OK,
    }
}

/// Calls code of the program while the tenant is borrowed. SQLite forbids that code to use the
/// connection, and here its statements would reach the empty database, so they are denied.
pub unsafe fn run_without_access<T>(database: *mut ffi::sqlite3, call: impl FnOnce() -> T) -> T {
    // SAFETY: `database` is open, and the borrow leaves these calls to SQLite.
    unsafe {
        ffi::sqlite3_set_authorizer(database, Some(deny_all_access), ptr::null_mut());
        let output = call();
        ffi::sqlite3_set_authorizer(database, Some(deny_local_access), database.cast());
        output
    }
}

unsafe extern "C" fn drop_tenant(data: *mut c_void) {
    // SAFETY: `data` is the box of `open_tenant`. SQLite closes no handle that has statements
    // unless `sqlite3_close_v2` is called, which waits for them.
    unsafe {
        let tenant = Box::from_raw(data.cast::<RefCell<Tenant>>());
        ffi::sqlite3_close(tenant.borrow().row_database);
    }
}

pub unsafe fn open_memory_database(output: *mut *mut ffi::sqlite3, flags: c_int) -> Result<()> {
    let flags = flags | ffi::SQLITE_OPEN_READWRITE;
    // SAFETY: `output` is writable, and `from_database` accepts the handle of a failed open.
    unsafe {
        match ffi::sqlite3_open_v2(c":memory:".as_ptr(), output, flags, ptr::null()) {
            ffi::SQLITE_OK => Ok(()),
            _ => Err(Error::from_database(*output)),
        }
    }
}

/// The tenant of the handle that this thread is opening.
struct Opening {
    location: Option<Result<Location>>,
    result: Result<()>,
}

thread_local! {
    /// A pointer needs no destructor, so an exit handler can use it.
    static OPENING: Cell<*mut Opening> = const { Cell::new(ptr::null_mut()) };
}

/// Attaches the tenant of [`OPENING`], if there is one. As the first automatic extension, it makes the
/// calls of the others reach the tenant.
pub unsafe extern "C" fn attach_opening_tenant(
    database: *mut ffi::sqlite3,
    _: *mut *mut c_char,
    _: *const ffi::sqlite3_api_routines,
) -> c_int {
    // SAFETY: the pointer is null or that of `open_tenant`, which is opening `database`.
    unsafe {
        if let Some(opening) = OPENING.take().as_mut()
            && let Some(location) = opening.location.take()
        {
            opening.result = location.and_then(|location| attach_tenant(database, location));
            // A program that ignores a failure must not write to the empty database.
            if opening.result.is_err() {
                ffi::sqlite3_set_authorizer(database, Some(deny_all_access), ptr::null_mut());
            }
        }
    }
    ffi::SQLITE_OK
}

unsafe fn attach_tenant(database: *mut ffi::sqlite3, location: Location) -> Result<()> {
    // SAFETY: `database` is open, and owns the tenant until it is closed.
    unsafe {
        let (connection, mut row_database) =
            (Connection::open(database, location)?, ptr::null_mut());
        open_memory_database(&mut row_database, ffi::SQLITE_OPEN_FULLMUTEX)?;
        // An automatic extension may have set one.
        ffi::sqlite3_set_authorizer(row_database, None, ptr::null_mut());
        let tenant = Box::new(RefCell::new(Tenant {
            database,
            connection,
            statements: HashMap::new(),
            row_database,
            is_closing: false,
        }));
        ffi::sqlite3_set_authorizer(database, Some(deny_local_access), database.cast());
        let (key, data) = (CLIENT_DATA_KEY.as_ptr(), Box::into_raw(tenant).cast());
        ffi::sqlite3_set_clientdata(database, key, data, Some(drop_tenant));
    }
    Ok(())
}

/// Returns `None` if `name` is a local database. Like SQLite, it does not read the database yet.
pub unsafe fn open_tenant(
    name: &[u8],
    output: *mut *mut ffi::sqlite3,
    flags: c_int,
) -> Option<c_int> {
    if flags & ffi::SQLITE_OPEN_MEMORY != 0 {
        return None;
    }
    let mut location = Location::find(name)?;
    if let Ok(location) = &mut location {
        location.is_read_only |= flags & ffi::SQLITE_OPEN_READONLY != 0;
    }
    let (location, result) = (Some(location), Ok(()));
    let mut opening = Opening { location, result };
    let handle_flags = flags & ffi::SQLITE_OPEN_EXRESCODE | ffi::SQLITE_OPEN_FULLMUTEX;
    OPENING.set(&raw mut opening);
    // SAFETY: `output` is writable, and `OPENING` is null again before `opening` is read.
    unsafe {
        if open_memory_database(output, handle_flags).is_err() {
            OPENING.take();
            return Some(ffi::sqlite3_errcode(*output));
        }
        attach_opening_tenant(*output, ptr::null_mut(), ptr::null());
        Some(report_result(
            *output,
            opening.result.map(|()| ffi::SQLITE_OK),
        ))
    }
}

unsafe extern "C" fn deny_all_access(
    _: *mut c_void,
    _: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    ffi::SQLITE_DENY
}

/// Returns the text that ends at its terminator, or after `length` bytes unless that is negative.
pub unsafe fn read_sql<'a>(sql: *const c_char, length: c_int) -> &'a [u8] {
    if sql.is_null() {
        return &[];
    }
    // SAFETY: `strnlen` stops at either end.
    unsafe {
        let max_length = usize::try_from(length).unwrap_or(isize::MAX as usize);
        slice::from_raw_parts(sql.cast(), libc::strnlen(sql, max_length))
    }
}

impl Tenant {
    /// Prepares the first statement of `bytes`. Returns its handle, which is null if there is none,
    /// and the offset of the rest.
    pub fn prepare_statement(&mut self, bytes: &[u8]) -> Result<(*mut ffi::sqlite3_stmt, usize)> {
        let sql = mask_invalid_bytes(bytes);
        let Some(parsed) = parse_statements(&sql).next() else {
            return Ok((ptr::null_mut(), sql.len()));
        };
        let start = parsed.sql.as_ptr().addr() - sql.as_ptr().addr();
        let end = sql.len().min(start + parsed.sql.len() + ";".len());
        let original = &bytes[start..start + parsed.sql.len()];
        let rewritten_sql = (original != parsed.sql.as_bytes())
            .then(|| {
                let sql = rewrite_literals(original)?;
                self.connection.check_utf8_encoding().map(|()| sql)
            })
            .transpose()?;
        let parsed = rewritten_sql
            .as_deref()
            .map_or(parsed, ParsedStatement::new);
        let (description, is_current) = self.connection.describe_statement(&parsed)?;
        if rewritten_sql.is_some() {
            check_column_names(&description.columns)?;
        }
        self.connection.authorize_statement(&parsed)?;
        // SQLite applies a setting when it prepares the pragma, and some programs never step it.
        if let StatementKind::Pragma {
            kind: PragmaKind::Setting,
            ..
        } = parsed.kind
        {
            self.connection
                .execute_statement(&parsed, Vec::new(), None)?;
        }
        let executed_sql = rewritten_sql.as_deref().unwrap_or(&sql[..end]);
        // SAFETY: both databases are open until the tenant is dropped.
        let mut statement = unsafe {
            Statement::new(self.database, self.row_database, executed_sql, &description)
        }?;
        statement.original_sql =
            matches!(sql, Cow::Owned(_)).then(|| CString::new(&bytes[..end]).unwrap_or_default());
        statement.has_current_columns = is_current;
        statement.authorizer_count = Some(self.connection.get_authorizer_count());
        let handle = statement.handle;
        self.statements.insert(handle, statement);
        Ok((handle, end))
    }

    pub unsafe fn prepare_utf8(
        &mut self,
        (sql, length): (*const c_char, c_int),
        output: *mut *mut ffi::sqlite3_stmt,
        tail: *mut *const c_char,
    ) -> c_int {
        // SAFETY: the pointers are those of `sqlite3_prepare`, and the offset is within `sql`.
        unsafe {
            let result = self.prepare_statement(read_sql(sql, length));
            self.report_prepared(result, sql, output, tail)
        }
    }

    pub unsafe fn prepare_utf16(
        &mut self,
        (sql, byte_count): (*const u16, c_int),
        output: *mut *mut ffi::sqlite3_stmt,
        tail: *mut *const u16,
    ) -> c_int {
        // SAFETY: the pointers are those of `sqlite3_prepare16`, and the offset is within `sql`.
        unsafe {
            let text = decode_utf16(sql, byte_count);
            let result = (self.prepare_statement(text.as_bytes()))
                .map(|(handle, offset)| (handle, text[..offset].encode_utf16().count()));
            self.report_prepared(result, sql, output, tail)
        }
    }

    unsafe fn report_prepared<Unit>(
        &self,
        result: Result<(*mut ffi::sqlite3_stmt, usize)>,
        sql: *const Unit,
        output: *mut *mut ffi::sqlite3_stmt,
        tail: *mut *const Unit,
    ) -> c_int {
        let (handle, offset) = *result.as_ref().unwrap_or(&(ptr::null_mut(), 0));
        // SAFETY: `output` is writable, and so is `tail` unless it is null.
        unsafe {
            *output = handle;
            if let Some(tail) = tail.as_mut() {
                *tail = sql.add(offset);
            }
            report_result(self.database, result.map(|_| ffi::SQLITE_OK))
        }
    }
}

/// Like [`read_sql`], for UTF-16 in the machine's byte order.
pub unsafe fn decode_utf16(text: *const u16, byte_count: c_int) -> String {
    let max_length = usize::try_from(byte_count).unwrap_or(usize::MAX) / 2;
    let indexes = 0..if text.is_null() { 0 } else { max_length };
    // SAFETY: reading stops at either end.
    let units = indexes.map(|index| unsafe { text.add(index).read_unaligned() });
    String::from_utf16_lossy(&Vec::from_iter(units.take_while(|unit| *unit != 0)))
}
