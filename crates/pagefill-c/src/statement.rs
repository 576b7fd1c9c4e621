//! A prepared statement of a tenant.

use std::ffi::{CStr, CString, c_int};
use std::ptr;

use libsqlite3_sys as ffi;
use pagefill_client::{Column, Description};
use pagefill_hrana::lexer::{ParsedStatement, is_any_keyword, locate_tokens, split_tokens};

use crate::connection::Connection;
use crate::error::{Error, Result};
use crate::rows::{Rows, prepare_statement, read_value};

pub struct Statement {
    /// The handle that the program has: `VALUES (NULL), (?), (:name), ...`, with the parameters of
    /// `sql`. It stays on its last row while the statement runs, so SQLite treats it as busy.
    pub handle: *mut ffi::sqlite3_stmt,
    pub sql: CString,
    /// The program's text, if that may not be UTF-8.
    pub original_sql: Option<CString>,
    pub is_read_only: bool,
    pub rows: Rows,
    /// False while the columns are those of a cached description, which can predate a schema change.
    pub has_current_columns: bool,
    /// [`Connection::get_authorizer_count`] when the statement was last authorized.
    pub authorizer_count: Option<u64>,
    /// A call that could not take effect, and that has no result or one that drivers ignore. The next
    /// step fails with it.
    pub pending_error: Option<Error>,
    /// The outcome of the last step, which the next reset reports again.
    outcome: Option<Result<()>>,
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
                original_sql: None,
                is_read_only: description.is_read_only,
                has_current_columns: false,
                authorizer_count: None,
                pending_error: None,
                outcome: None,
            })
        }
    }

    /// Must precede a use of the columns' number or names, or with `needs_types` of their declared types.
    /// A program that reads them only after a step costs no request.
    pub fn refresh_columns(&mut self, connection: &mut Connection, needs_types: bool) {
        if self.has_current_columns || self.rows.columns.is_empty() {
            return;
        }
        let sql = self.sql.to_string_lossy().into_owned();
        let has_wildcard = has_wildcard(&sql);
        if !has_wildcard && !needs_types {
            return;
        }
        self.has_current_columns = true;
        let result = connection.fetch_description(&ParsedStatement::new(&sql));
        let result = result.and_then(|description| match has_wildcard {
            true => self.replace_columns(&description.columns),
            // The program may have pointers to the names already.
            false => {
                self.rows.replace_declared_types(&description.columns);
                Ok(())
            }
        });
        self.pending_error = self.pending_error.take().or(result.err());
    }

    fn replace_columns(&mut self, columns: &[Column]) -> Result<()> {
        if columns != self.rows.columns {
            // SAFETY: the rows' database lives as long as `self`.
            unsafe {
                let database = ffi::sqlite3_db_handle(self.rows.local_statement);
                self.rows = Rows::new(database, columns.to_vec())?;
            }
        }
        Ok(())
    }

    /// Returns the text with the bound values in place of its parameters, for `sqlite3_free`.
    pub fn expand_sql(&self) -> *mut std::ffi::c_char {
        // SAFETY: the handle lives as long as `self`, and SQLite's text is copied before it is freed.
        unsafe {
            let text = ffi::sqlite3_expanded_sql(self.handle);
            if text.is_null() {
                return ptr::null_mut();
            }
            let values_sql = CStr::from_ptr(text).to_string_lossy().into_owned();
            ffi::sqlite3_free(text.cast());
            let parentheses = (locate_tokens(&values_sql))
                .filter(|token| token.depth == 0 && matches!(token.text, "(" | ")"));
            let offsets = Vec::from_iter(parentheses.map(|token| token.range.start));
            let literals = Vec::from_iter(
                offsets
                    .chunks_exact(2)
                    .map(|pair| &values_sql[pair[0] + 1..pair[1]]),
            );
            let sql = self.sql.to_string_lossy();
            let (mut expanded, mut copied_length, mut next_index) = (String::new(), 0, 1);
            for token in locate_tokens(&sql)
                .filter(|token| token.text.starts_with(['?', ':', '@', '$', '#']))
            {
                let digits = sql[token.range.end..]
                    .bytes()
                    .take_while(u8::is_ascii_digit);
                let end = token.range.end + digits.count();
                let index = match &sql[token.range.start..end] {
                    "?" => next_index,
                    name if token.text == "?" => name[1..].parse().unwrap_or(0),
                    name => {
                        let name = CString::new(name).unwrap_or_default();
                        ffi::sqlite3_bind_parameter_index(self.handle, name.as_ptr()) as usize
                    }
                };
                let literal = literals.get(index).copied().unwrap_or("NULL");
                expanded.extend([&sql[copied_length..token.range.start], literal]);
                (copied_length, next_index) = (end, next_index.max(index + 1));
            }
            let expanded = CString::new(expanded + &sql[copied_length..]).unwrap_or_default();
            ffi::sqlite3_mprintf(c"%s".as_ptr(), expanded.as_ptr())
        }
    }

    /// Returns whether there is a row. The first step fetches all of them.
    pub fn step(&mut self, connection: &mut Connection) -> Result<bool> {
        let result = self.advance_row(connection);
        if !matches!(result, Ok(true)) {
            _ = self.reset();
        }
        self.outcome = Some(result.clone().map(drop));
        result
    }

    fn advance_row(&mut self, connection: &mut Connection) -> Result<bool> {
        // SAFETY: the handle and the rows' database live as long as `self`.
        unsafe {
            if ffi::sqlite3_stmt_busy(self.handle) == 0 {
                self.pending_error.take().map_or(Ok(()), Err)?;
                let sql = self.sql.to_string_lossy();
                let statement = ParsedStatement::new(&sql);
                let read_parameter = |_: c_int| match ffi::sqlite3_step(self.handle) {
                    ffi::SQLITE_ROW => Ok(read_value(self.handle)),
                    _ => Err(Error::from_database(ffi::sqlite3_db_handle(self.handle))),
                };
                read_parameter(0)?;
                let indexes = 1..=ffi::sqlite3_bind_parameter_count(self.handle);
                let arguments = indexes.map(read_parameter).collect::<Result<_>>()?;
                let result = connection.execute_authorized_statement(
                    &statement,
                    arguments,
                    &mut self.authorizer_count,
                )?;
                self.replace_columns(&result.columns)?;
                self.has_current_columns = true;
                self.rows.replace_rows(result.rows);
            }
        }
        self.rows.advance_row()
    }

    /// Returns the outcome of the last step, or `None` if there was none since the last reset.
    pub fn reset(&mut self) -> Option<Result<()>> {
        self.rows.replace_rows(Vec::new());
        // SAFETY: the handle lives as long as `self`.
        unsafe { ffi::sqlite3_reset(self.handle) };
        self.outcome.take()
    }
}

/// Returns whether `sql` has a `*` that stands for columns. Otherwise its text names all of its own.
fn has_wildcard(sql: &str) -> bool {
    let tokens = split_tokens(sql);
    (tokens.clone().zip(tokens.skip(1))).any(|(first, second)| {
        second == "*"
            && is_any_keyword(first, &["SELECT", "DISTINCT", "ALL", "RETURNING", ",", "."])
    })
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the handle is not used again.
        unsafe { ffi::sqlite3_finalize(self.handle) };
    }
}
