//! Failures that become a client's error only once their effect on the request is known.

use pagefill_hrana::{CommitState, Error};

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
