//! The protocol's error structure, with the codes that libSQL clients expect.

use std::fmt;

use serde::{Deserialize, Serialize};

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub message: String,
    pub code: String,
}

impl Error {
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self {
            message: message.into(),
            code: code.into(),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Error {}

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
