use pagefill_sqlite::FileError;
use pagefill_storage::StorageError;
use pagefill_volume::VolumeError;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    InvalidRequest,
    TenantNotFound,
    TenantExists,
    StreamExpired,
    Overloaded,
    Unavailable,
    /// The only kind after which the request's writes may have been applied.
    OutcomeUnknown,
    Internal,
    TokenRejected,
}

/// The failure of a whole request, as opposed to that of one statement in it.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct RequestError {
    pub kind: ErrorKind,
    pub message: String,
}

impl ErrorKind {
    pub(crate) fn with_message(self, message: impl ToString) -> RequestError {
        RequestError {
            kind: self,
            message: message.to_string(),
        }
    }
}

impl From<StorageError> for RequestError {
    fn from(error: StorageError) -> Self {
        let kind = match error {
            StorageError::TenantNotFound(_) => ErrorKind::TenantNotFound,
            StorageError::DeletedTenantNotFound { .. } => ErrorKind::TenantNotFound,
            StorageError::NoRestorePoint { .. } => ErrorKind::InvalidRequest,
            StorageError::CreationUnknown { .. } => ErrorKind::OutcomeUnknown,
            StorageError::TenantExists(_) | StorageError::ImportInProgress(_) => {
                ErrorKind::TenantExists
            }
            _ => ErrorKind::Unavailable,
        };
        kind.with_message(error)
    }
}

impl From<VolumeError> for RequestError {
    fn from(error: VolumeError) -> Self {
        match error {
            VolumeError::Storage(error) => error.into(),
            _ => ErrorKind::Unavailable.with_message(error),
        }
    }
}

impl From<FileError> for RequestError {
    fn from(error: FileError) -> Self {
        match error {
            FileError::LockTimeout(_) | FileError::HeapFull => {
                ErrorKind::Overloaded.with_message(error)
            }
            _ => ErrorKind::Unavailable.with_message(error),
        }
    }
}
