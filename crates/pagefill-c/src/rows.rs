//! Presents a tenant's rows as those of a local statement, which converts their values on request.

use std::ffi::{CString, c_char, c_int};
use std::{ptr, slice, vec};

use libsqlite3_sys as ffi;
use pagefill_client::{Column, Row, Value};

use crate::error::{Error, Result};

/// Calls `sqlite3_prepare_v2`. Within `with_tenant`, the statement is local.
pub unsafe fn prepare_statement(
    database: *mut ffi::sqlite3,
    sql: impl AsRef<[u8]>,
) -> Result<*mut ffi::sqlite3_stmt> {
    let sql = sql.as_ref();
    let (mut statement, length) = (ptr::null_mut(), sql.len() as c_int);
    // SAFETY: `database` is open, and `length` bytes are readable.
    unsafe {
        let text = sql.as_ptr().cast();
        match ffi::sqlite3_prepare_v2(database, text, length, &mut statement, ptr::null_mut()) {
            ffi::SQLITE_OK => Ok(statement),
            _ => Err(Error::from_database(database)),
        }
    }
}

/// Copies the first column of the current row of a local statement.
pub unsafe fn read_value(statement: *mut ffi::sqlite3_stmt) -> Value {
    // SAFETY: the statement has a row, and its bytes are copied before the next call on it.
    unsafe {
        let copy_bytes = |bytes: *const u8| match ffi::sqlite3_column_bytes(statement, 0) {
            0 => Vec::new(),
            length => slice::from_raw_parts(bytes, length as usize).to_vec(),
        };
        match ffi::sqlite3_column_type(statement, 0) {
            ffi::SQLITE_INTEGER => Value::Integer {
                value: ffi::sqlite3_column_int64(statement, 0),
            },
            ffi::SQLITE_FLOAT => Value::Float {
                value: ffi::sqlite3_column_double(statement, 0),
            },
            ffi::SQLITE_TEXT => {
                match String::from_utf8(copy_bytes(ffi::sqlite3_column_text(statement, 0))) {
                    Ok(value) => Value::Text { value },
                    Err(error) => Value::RawText {
                        value: error.into_bytes(),
                    },
                }
            }
            ffi::SQLITE_BLOB => Value::Blob {
                value: copy_bytes(ffi::sqlite3_column_blob(statement, 0).cast()),
            },
            _ => Value::Null,
        }
    }
}

unsafe fn bind_value(statement: *mut ffi::sqlite3_stmt, index: c_int, value: &Value) -> c_int {
    let copy = ffi::SQLITE_TRANSIENT();
    // SAFETY: SQLite copies the bytes. An empty slice's pointer is not null, which would bind NULL.
    unsafe {
        let bind_text = |text: &[u8]| {
            let length = text.len() as c_int;
            ffi::sqlite3_bind_text(statement, index, text.as_ptr().cast(), length, copy)
        };
        match value {
            Value::Null => ffi::sqlite3_bind_null(statement, index),
            Value::Integer { value } => ffi::sqlite3_bind_int64(statement, index, *value),
            Value::Float { value } => ffi::sqlite3_bind_double(statement, index, *value),
            Value::Text { value } => bind_text(value.as_bytes()),
            Value::RawText { value } => bind_text(value),
            Value::Blob { value } => {
                let length = value.len() as c_int;
                ffi::sqlite3_bind_blob(statement, index, value.as_ptr().cast(), length, copy)
            }
        }
    }
}

fn copy_declared_type(column: &Column) -> Option<(CString, Vec<u16>)> {
    let text = column.decltype.as_deref()?;
    Some((
        CString::new(text).ok()?,
        text.encode_utf16().chain([0]).collect(),
    ))
}

pub struct Rows {
    pub columns: Vec<Column>,
    /// In UTF-8, and in UTF-16 with a terminator.
    declared_types: Vec<Option<(CString, Vec<u16>)>>,
    /// `SELECT ? AS name, ...`, or a statement without columns.
    pub local_statement: *mut ffi::sqlite3_stmt,
    remaining_rows: vec::IntoIter<Row>,
}

impl Rows {
    /// `database` is local, and must outlive the rows.
    pub unsafe fn new(database: *mut ffi::sqlite3, columns: Vec<Column>) -> Result<Self> {
        let format_term =
            |column: &Column| format!("? AS \"{}\"", column.name.replace('"', "\"\""));
        let sql = match Vec::from_iter(columns.iter().map(format_term)).as_slice() {
            [] => "BEGIN".to_owned(),
            terms => format!("SELECT {}", terms.join(",")),
        };
        Ok(Self {
            declared_types: columns.iter().map(copy_declared_type).collect(),
            columns,
            // SAFETY: `database` is open.
            local_statement: unsafe { prepare_statement(database, &sql) }?,
            remaining_rows: vec::IntoIter::default(),
        })
    }

    /// Returns the text in UTF-8 and in UTF-16, or null twice.
    pub fn get_declared_type(&self, index: c_int) -> (*const c_char, *const u16) {
        match self.declared_types.get(index as usize) {
            Some(Some((text, text16))) => (text.as_ptr(), text16.as_ptr()),
            _ => (ptr::null(), ptr::null()),
        }
    }

    pub fn replace_declared_types(&mut self, columns: &[Column]) {
        self.declared_types = columns.iter().map(copy_declared_type).collect();
        for (column, new_column) in self.columns.iter_mut().zip(columns) {
            column.decltype.clone_from(&new_column.decltype);
        }
    }

    pub fn replace_rows(&mut self, rows: Vec<Row>) {
        self.remaining_rows = rows.into_iter();
        // SAFETY: the statement lives as long as `self`.
        unsafe { ffi::sqlite3_reset(self.local_statement) };
    }

    /// Makes the next row current, and returns whether there was one.
    pub fn advance_row(&mut self) -> Result<bool> {
        let statement = self.local_statement;
        // SAFETY: the statement lives as long as `self`.
        unsafe {
            ffi::sqlite3_reset(statement);
            let Some(row) = self.remaining_rows.next() else {
                return Ok(false);
            };
            let is_bound = ((1..).zip(row.values()))
                .all(|(index, value)| bind_value(statement, index, value) == ffi::SQLITE_OK);
            match is_bound && ffi::sqlite3_step(statement) == ffi::SQLITE_ROW {
                true => Ok(true),
                false => Err(Error::from_database(ffi::sqlite3_db_handle(statement))),
            }
        }
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        // SAFETY: the statement is not used again.
        unsafe { ffi::sqlite3_finalize(self.local_statement) };
    }
}
