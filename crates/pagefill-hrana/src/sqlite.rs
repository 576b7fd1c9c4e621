//! Conversions from and to the types of `rusqlite`.

use rusqlite::types::ValueRef;

use crate::{Error, Value};

/// Names of SQLite's primary result codes, indexed by code.
const SQLITE_CODE_NAMES: [&str; 27] = [
    "OK",
    "ERROR",
    "INTERNAL",
    "PERM",
    "ABORT",
    "BUSY",
    "LOCKED",
    "NOMEM",
    "READONLY",
    "INTERRUPT",
    "IOERR",
    "CORRUPT",
    "NOTFOUND",
    "FULL",
    "CANTOPEN",
    "PROTOCOL",
    "EMPTY",
    "SCHEMA",
    "TOOBIG",
    "CONSTRAINT",
    "MISMATCH",
    "MISUSE",
    "NOLFS",
    "AUTH",
    "FORMAT",
    "RANGE",
    "NOTADB",
];

impl Value {
    pub fn as_sqlite_value(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer { value } => ValueRef::Integer(*value),
            Self::Float { value } => ValueRef::Real(*value),
            Self::Text { value } => ValueRef::Text(value.as_bytes()),
            Self::Blob { value } => ValueRef::Blob(value),
        }
    }
}

impl TryFrom<ValueRef<'_>> for Value {
    type Error = Error;

    fn try_from(value: ValueRef<'_>) -> Result<Self, Error> {
        Ok(match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(value) => Self::Integer { value },
            ValueRef::Real(value) if value.is_finite() => Self::Float { value },
            ValueRef::Real(value) => {
                let message = format!("JSON cannot represent the float {value}; cast it to TEXT");
                return Err(Error::new("VALUE_NOT_REPRESENTABLE", message));
            }
            ValueRef::Text(bytes) => Self::Text {
                value: String::from_utf8_lossy(bytes).into_owned(),
            },
            ValueRef::Blob(bytes) => Self::Blob {
                value: bytes.to_vec(),
            },
        })
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let (extended_code, message) = match error {
            rusqlite::Error::SqliteFailure(error, message) => (
                error.extended_code,
                message.unwrap_or_else(|| error.to_string()),
            ),
            rusqlite::Error::SqlInputError { error, msg, .. } => (error.extended_code, msg),
            other => return Self::new("SQLITE_ERROR", other.to_string()),
        };
        let name = SQLITE_CODE_NAMES
            .get(extended_code.get() as usize & 0xff)
            .unwrap_or(&"UNKNOWN");
        Self::new(format!("SQLITE_{name}"), message)
    }
}
