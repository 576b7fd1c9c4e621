//! The protocol's error structure, with the codes that libSQL clients expect.

use std::fmt;

use serde::{Deserialize, Serialize};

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
