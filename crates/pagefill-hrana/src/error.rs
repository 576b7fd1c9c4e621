//! The protocol's error structure, with the codes that libSQL clients expect.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::result_code::{find_primary_code, format_extended_code, format_primary_code};

/// SQLite quotes values in its messages, and a value can have max-value-size.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub message: String,
    /// The name of a primary SQLite result code, or a code of the server.
    pub code: String,
    /// The name of SQLite's extended result code, such as `SQLITE_CONSTRAINT_UNIQUE`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub extended_code: Option<String>,
    /// The value of `extended_code`. Both are present if and only if `code` is one of SQLite's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raw_code: Option<i32>,
}

/// Returns whether a server's `json` has an error with the code `SQLITE_INTERRUPT`, without decoding
/// it. No value matches, as the quotes would be escaped inside a string.
pub fn has_interrupt_error(json: &[u8]) -> bool {
    memchr::memmem::find(json, br#""code":"SQLITE_INTERRUPT""#).is_some()
}

impl Error {
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        let code = code.into();
        let raw_code = find_primary_code(&code);
        Self {
            message: message.into(),
            extended_code: raw_code.map(|_| code.clone()),
            raw_code,
            code,
        }
        .truncate_message(MAX_MESSAGE_BYTES)
    }

    /// `raw_code` is a primary or an extended result code of SQLite.
    pub fn from_raw_code(raw_code: i32, message: impl Into<String>) -> Self {
        Self {
            extended_code: Some(format_extended_code(raw_code)),
            raw_code: Some(raw_code),
            ..Self::new(format_primary_code(raw_code), message)
        }
    }

    /// Appends `cause` to the message, and keeps the codes.
    pub fn with_cause(mut self, cause: &str) -> Self {
        self.message.extend([": ", cause]);
        self.truncate_message(MAX_MESSAGE_BYTES)
    }

    /// Replaces the part of the message after `max_bytes` with an ellipsis.
    pub fn truncate_message(mut self, max_bytes: usize) -> Self {
        if self.message.len() > max_bytes {
            let end = self.message.floor_char_boundary(max_bytes);
            self.message = format!("{}...", &self.message[..end]);
        }
        self
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Error {}

/// Whether a request has committed. After that, no error may claim that it was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitState {
    NotCommitted,
    Committed,
}
