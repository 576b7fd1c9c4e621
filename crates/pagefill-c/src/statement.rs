//! A prepared statement of a tenant.

use std::ffi::{CString, c_int};

use libsqlite3_sys as ffi;
use pagefill_client::Description;
use pagefill_hrana::lexer::ParsedStatement;

use crate::connection::Connection;
use crate::error::{Error, Result};
use crate::rows::{Rows, prepare_statement, read_value};

pub struct Statement {
    /// The handle that the program has: `VALUES (NULL), (?), (:name), ...`, with the parameters of
    /// `sql`. It stays on its last row while the statement runs, so SQLite treats it as busy.
    pub handle: *mut ffi::sqlite3_stmt,
    pub sql: CString,
    pub is_read_only: bool,
    pub rows: Rows,
    /// The failure of the last step, which the next reset reports again.
    error: Option<Error>,
}

impl Statement {
    /// `database` is the program's handle, and `row_database` a local one that it cannot see.
    pub unsafe fn new(
        database: *mut ffi::sqlite3,
        row_database: *mut ffi::sqlite3,
        sql: &str,
        description: &Description,
    ) -> Result<Self> {
        let mut parameter_sql = "VALUES (NULL)".to_owned();
        for name in &description.parameter_names {
            parameter_sql.extend([",(", name.as_deref().unwrap_or("?"), ")"]);
        }
        // SAFETY: both databases are open, and are not closed while they have statements.
        unsafe {
            Ok(Self {
                rows: Rows::new(row_database, description.columns.clone())?,
                handle: prepare_statement(database, &parameter_sql)?,
                sql: CString::new(sql).unwrap_or_default(),
                is_read_only: description.is_read_only,
                error: None,
            })
        }
    }

    /// Returns whether there is a row. The first step fetches all of them.
    pub fn step(&mut self, connection: &mut Connection) -> Result<bool> {
        let result = self.advance_row(connection);
        if !matches!(result, Ok(true)) {
            _ = self.reset();
        }
        self.error = result.as_ref().err().cloned();
        result
    }

    fn advance_row(&mut self, connection: &mut Connection) -> Result<bool> {
        // SAFETY: the handle and the rows' database live as long as `self`.
        unsafe {
            if ffi::sqlite3_stmt_busy(self.handle) == 0 {
                let read_parameter = |_: c_int| match ffi::sqlite3_step(self.handle) {
                    ffi::SQLITE_ROW => Ok(read_value(self.handle)),
                    _ => Err(Error::from_database(ffi::sqlite3_db_handle(self.handle))),
                };
                read_parameter(0)?;
                let indexes = 1..=ffi::sqlite3_bind_parameter_count(self.handle);
                let arguments = indexes.map(read_parameter).collect::<Result<_>>()?;
                let sql = self.sql.to_string_lossy();
                let result =
                    connection.execute_statement(&ParsedStatement::new(&sql), arguments)?;
                if *result.columns != self.rows.columns {
                    let database = ffi::sqlite3_db_handle(self.rows.local_statement);
                    self.rows = Rows::new(database, result.columns.to_vec())?;
                }
                self.rows.replace_rows(result.rows);
            }
        }
        self.rows.advance_row()
    }

    pub fn reset(&mut self) -> Result<()> {
        self.rows.replace_rows(Vec::new());
        // SAFETY: the handle lives as long as `self`.
        unsafe { ffi::sqlite3_reset(self.handle) };
        self.error.take().map_or(Ok(()), Err)
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the handle is not used again.
        unsafe { ffi::sqlite3_finalize(self.handle) };
    }
}
