//! Conversions from and to the types of `rusqlite`.

use rusqlite::types::ValueRef;

use crate::{Error, Value};

impl Value {
    pub fn as_sqlite_value(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer { value } => ValueRef::Integer(*value),
            Self::Float { value } => ValueRef::Real(*value),
            Self::Text { value } => ValueRef::Text(value.as_bytes()),
            Self::RawText { value } => ValueRef::Text(value),
            Self::Blob { value } => ValueRef::Blob(value),
        }
    }
}

impl From<ValueRef<'_>> for Value {
    fn from(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(value) => Self::Integer { value },
            ValueRef::Real(value) => Self::Float { value },
            ValueRef::Text(bytes) => match String::from_utf8(bytes.to_vec()) {
                Ok(value) => Self::Text { value },
                Err(error) => Self::RawText {
                    value: error.into_bytes(),
                },
            },
            ValueRef::Blob(bytes) => Self::Blob {
                value: bytes.to_vec(),
            },
        }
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
        Self::from_raw_code(extended_code.get(), message)
    }
}
