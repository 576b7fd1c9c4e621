//! The driver's one error type.

use std::{fmt, io};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong. [`Error::code`] is more specific.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The statement violates a constraint.
    Constraint,
    /// Another transaction holds the write lock, or has changed what this one has read.
    Busy,
    /// Any other error of SQLite, such as a syntax error.
    Sql,
    /// The call is invalid, such as one with a malformed URL or too few parameters.
    Misuse,
    /// The token is missing, invalid, expired or for another tenant.
    Unauthorized,
    TenantNotFound,
    /// No server, or not the object store, could serve the request.
    Unavailable,
    /// No response arrived within the timeout, and the request cannot have committed.
    Timeout,
    /// The transaction was rolled back.
    TransactionAborted,
    /// A commit may have been applied. Read before repeating it.
    OutcomeUnknown,
    /// The server has lost state of the connection that cannot be restored. Open a new connection.
    StateLost,
    /// Any other refusal, such as one for a limit.
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Details {
    cause: pagefill_hrana::Error,
    statement_index: Option<usize>,
    may_follow_commit: bool,
}

/// Unless its kind is [`ErrorKind::OutcomeUnknown`], the failed statement has committed nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(Box<Details>);

impl Error {
    pub(crate) fn new(code: &str, message: impl Into<String>) -> Self {
        pagefill_hrana::Error::new(code, message).into()
    }

    pub(crate) fn misuse(message: impl Into<String>) -> Self {
        Self::new("MISUSE", message)
    }

    pub fn kind(&self) -> ErrorKind {
        match self.code() {
            "SQLITE_CONSTRAINT" => ErrorKind::Constraint,
            "SQLITE_BUSY" => ErrorKind::Busy,
            "MISUSE" | "ARGS_INVALID" | "SQL_NO_STATEMENT" | "SQL_MANY_STATEMENTS" => {
                ErrorKind::Misuse
            }
            "TENANT_NOT_FOUND" => ErrorKind::TenantNotFound,
            "UNAVAILABLE" | "KEYS_UNAVAILABLE" | "OVERLOADED" | "CURSOR_FAILED"
            | "SQLITE_IOERR" => ErrorKind::Unavailable,
            "TIMEOUT" => ErrorKind::Timeout,
            "TRANSACTION_ABORTED" | "TRANSACTION_TIMEOUT" | "STREAM_EXPIRED" => {
                ErrorKind::TransactionAborted
            }
            "OUTCOME_UNKNOWN" => ErrorKind::OutcomeUnknown,
            "STATE_LOST" => ErrorKind::StateLost,
            code if code == "FORBIDDEN" || code.starts_with("AUTH_") => ErrorKind::Unauthorized,
            code if code.starts_with("SQLITE_") => ErrorKind::Sql,
            _ => ErrorKind::Other,
        }
    }

    /// Returns a primary SQLite code such as `SQLITE_CONSTRAINT`, or one of pagefill's such as
    /// `OUTCOME_UNKNOWN`.
    pub fn code(&self) -> &str {
        &self.0.cause.code
    }

    /// Returns SQLite's extended code, such as `SQLITE_CONSTRAINT_UNIQUE`.
    pub fn extended_code(&self) -> Option<&str> {
        self.0.cause.extended_code.as_deref()
    }

    /// Returns the number of SQLite's extended code. Its low 8 bits are the primary code.
    pub fn raw_code(&self) -> Option<i32> {
        self.0.cause.raw_code
    }

    pub fn message(&self) -> &str {
        &self.0.cause.message
    }

    /// Returns the index of the failed statement of `execute_batch`, or of the first parameter set
    /// that `execute_many` has not completed.
    pub fn statement_index(&self) -> Option<usize> {
        self.0.statement_index
    }

    /// Returns whether it is safe, and may succeed, to roll back and run the whole transaction
    /// again, or outside a transaction to repeat the call.
    pub fn is_retryable(&self) -> bool {
        use ErrorKind::{Busy, Timeout, TransactionAborted, Unavailable};
        matches!(
            self.kind(),
            Busy | Timeout | TransactionAborted | Unavailable
        ) && !self.0.may_follow_commit
    }

    /// Accounts for `statement_count` statements of the same call that preceded the failed request.
    /// `have_committed` means that they ran outside a transaction. For drivers that split a call.
    pub fn after_statements(mut self, statement_count: usize, have_committed: bool) -> Self {
        let index = self.0.statement_index.unwrap_or(0) + statement_count;
        self.0.statement_index = Some(index);
        self.0.may_follow_commit |= have_committed && index > 0;
        self
    }

    /// Accounts for an earlier commit of the same call. For drivers that split a call.
    pub fn after_possible_commit(mut self) -> Self {
        self.0.may_follow_commit = true;
        self
    }
}

impl From<pagefill_hrana::Error> for Error {
    fn from(mut cause: pagefill_hrana::Error) -> Self {
        if cause.raw_code.is_none() {
            cause.message = replace_system_texts(cause.message);
        }
        Self(Box::new(Details {
            cause,
            statement_index: None,
            may_follow_commit: false,
        }))
    }
}

/// Replaces each text of the operating system or its resolver by the name of its kind. Frameworks
/// search a message for those, such as "reset by peer", and then reconnect and repeat a statement.
fn replace_system_texts(mut message: String) -> String {
    const RESOLVER_PREFIX: &str = "failed to lookup address information";
    let parse_error = |suffix: &str| {
        let number = suffix.split_once(')')?.0.parse().ok()?;
        Some(io::Error::from_raw_os_error(number))
    };
    for error in Vec::from_iter(message.split("(os error ").skip(1).filter_map(parse_error)) {
        message = message.replace(&error.to_string(), &format!("{:?}", error.kind()));
    }
    if let Some(index) = message.find(RESOLVER_PREFIX) {
        message.truncate(index + RESOLVER_PREFIX.len());
    }
    message
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let code = self.extended_code().unwrap_or(self.code());
        write!(formatter, "{code}: {}", self.message())
    }
}

impl std::error::Error for Error {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_has_no_text_of_the_operating_system() {
        let [reset, broken_pipe] = [104, 32].map(io::Error::from_raw_os_error);
        for (message, expected) in [
            (
                format!("a: {reset}; b: {broken_pipe}"),
                "a: ConnectionReset; b: BrokenPipe",
            ),
            (
                "a: failed to lookup address information: Temporary failure in name resolution"
                    .to_owned(),
                "a: failed to lookup address information",
            ),
        ] {
            assert_eq!(Error::new("UNAVAILABLE", message).message(), expected);
        }
    }
}
