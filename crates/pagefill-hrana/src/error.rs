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

/// SQLite quotes values in its messages, and a value can have max-value-size.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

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
        .truncate_message(MAX_MESSAGE_BYTES)
    }

    /// Replaces the part of the message after `max_bytes` with an ellipsis.
    pub(crate) fn truncate_message(mut self, max_bytes: usize) -> Self {
        if self.message.len() > max_bytes {
            let end = self.message.floor_char_boundary(max_bytes);
            self.message = format!("{}...", &self.message[..end]);
        }
        self
    }
}

/// Why a running statement must give up the write lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverdueCause {
    StatementTimeout,
    /// A call on a file in `TMPDIR` has stalled.
    TemporaryFile,
}

/// Why an operation on the database file failed, which SQLite reduces to a result code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileFailure {
    /// A page could not be read. The file must refuse to commit until this failure is taken.
    Read(String),
    /// A write found that another transaction has committed since the snapshot began. The
    /// connection holds the write lock for the rest of the request.
    StaleSnapshot(String),
    /// The write lock was not available in time.
    LockTimeout(String),
    /// A page could not be written because of a limit, so the transaction cannot commit.
    Full(String),
    /// The statement was overdue and has lost the write lock, so the transaction cannot commit.
    Overdue(String),
    Other(String),
}

impl FileFailure {
    pub(crate) fn into_cause(self) -> String {
        let (Self::Read(cause)
        | Self::StaleSnapshot(cause)
        | Self::LockTimeout(cause)
        | Self::Full(cause)
        | Self::Overdue(cause)
        | Self::Other(cause)) = self;
        cause
    }
}

/// Whether a request has committed. After that, no error may claim that it was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitState {
    NotCommitted,
    Committed,
}

/// A failure to keep or deliver the results of statements that have already run. Only
/// [`LostResult::into_error`] makes it a client's error, so no caller can forget a commit.
#[derive(Debug)]
pub struct LostResult(Error);

impl LostResult {
    /// `error` is what the client gets if nothing was committed.
    pub fn new(error: Error) -> Self {
        Self(error)
    }

    pub fn into_error(self, commit_state: CommitState) -> Error {
        match commit_state {
            CommitState::NotCommitted => self.0,
            CommitState::Committed => Error::new(
                "OUTCOME_UNKNOWN",
                format!(
                    "the request has committed a write, but its results were lost: {}",
                    self.0.message.split(';').next().unwrap_or_default()
                ),
            ),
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
