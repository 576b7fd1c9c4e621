//! A transaction that the application expects, and that can no longer commit.

use crate::{Error, ErrorKind};

pub(crate) struct LostTransaction {
    /// The error of every statement until the application rolls back.
    pub error: Error,
    /// Whether the server has kept the stream for a ROLLBACK.
    pub is_stream_intact: bool,
}

impl LostTransaction {
    pub fn new(cause: &Error, is_stream_intact: bool) -> Self {
        let error = match cause.kind() {
            ErrorKind::OutcomeUnknown => Error::new(
                "OUTCOME_UNKNOWN",
                format!(
                    "the transaction may have committed; roll back to continue. The cause: {}",
                    cause.message()
                ),
            ),
            _ => Error::new(
                "TRANSACTION_ABORTED",
                format!("the transaction cannot commit; roll back to continue. The cause: {cause}"),
            ),
        };
        Self {
            error,
            is_stream_intact,
        }
    }
}
