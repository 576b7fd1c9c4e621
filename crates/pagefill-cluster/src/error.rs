use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use pagefill_sqlite::FileError;
use pagefill_storage::StorageError;
use pagefill_store::StoreError;
use pagefill_volume::VolumeError;
use serde::{Deserialize, Serialize};

use crate::version::VersionError;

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
    /// The idempotency key belongs to another request.
    KeyReused,
    /// This copy did not run, and the key cannot tell whether another has.
    KeyRefused,
    /// The key was settled before any copy committed.
    NotApplied,
    /// No server sends it. It keeps the index of the next variant.
    Unused,
    /// Like `KeyRefused`, and no copy runs any more: the tenant was deleted or restored in place.
    KeyObsolete,
}

/// Why a request failed, where a caller acts on more than the `ErrorKind`. The order of the variants
/// is their encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ErrorCause {
    /// A retry did not run, because it found an idempotency record without a response.
    ResponseLost,
    /// The request's lease ended before its first commit.
    LeaseExpired,
}

/// The failure of a whole request, as opposed to that of one statement in it.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct RequestError {
    pub kind: ErrorKind,
    /// For people. No code branches on it.
    pub message: String,
    /// It is sent as a field of the envelope.
    #[serde(skip)]
    pub(crate) cause: Option<ErrorCause>,
    /// When a refused request is likely to be admitted. It is a field of the envelope too.
    #[serde(skip)]
    pub retry_after: Option<Duration>,
}

impl RequestError {
    /// Returns whether the request was applied, and its record has no response.
    pub fn is_response_lost(&self) -> bool {
        self.cause == Some(ErrorCause::ResponseLost)
    }
}

impl ErrorKind {
    pub fn with_message(self, message: impl ToString) -> RequestError {
        RequestError {
            kind: self,
            message: message.to_string(),
            cause: None,
            retry_after: None,
        }
    }
}

impl From<ErrorCause> for RequestError {
    fn from(cause: ErrorCause) -> Self {
        let (kind, message) = match cause {
            ErrorCause::ResponseLost => (
                ErrorKind::OutcomeUnknown,
                "the write was applied, but its response was lost",
            ),
            ErrorCause::LeaseExpired => (
                ErrorKind::Unavailable,
                "the request was not applied: its client or the server that forwarded it had stopped waiting",
            ),
        };
        Self {
            cause: Some(cause),
            ..kind.with_message(message)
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
            StorageError::TenantExists(_) => ErrorKind::TenantExists,
            StorageError::TransferSpaceBusy(_) => ErrorKind::Overloaded,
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

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use --data-dir {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: String },
    #[error("cannot use --wal-dir {path}: {cause}")]
    WalDirectory {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("cannot serve peers on --peer-listen {address}: {cause}")]
    PeerListener {
        address: std::net::SocketAddr,
        cause: String,
    },
    #[error("{0}")]
    Keys(String),
    #[error("--node-id {node_id} is in use by the running server at {address}")]
    DuplicateNodeId { node_id: String, address: String },
    #[error(
        "server {node_id} runs on this bucket with the cluster name {expected}, but this server has {actual}; give all servers the same --store and --store-endpoint, or pass --cluster-name {expected}"
    )]
    OtherClusterName {
        node_id: String,
        expected: String,
        actual: String,
    },
    #[error(
        "servers {node_ids:?} are running an earlier release (protocol version 1) on this bucket, and cannot share a cluster with this one; stop all of them first"
    )]
    Version1Running { node_ids: BTreeSet<String> },
    #[error(
        "servers of an earlier release (protocol version 1) are registered in this bucket, and may be frozen or cut off; stop them or, if they no longer run on this bucket, delete the objects {record_keys:?} below --store"
    )]
    Version1Unresponsive { record_keys: Vec<String> },
    #[error(
        "this process had no bucket lease for {lapse:.0?} and may have missed a revocation; start it again"
    )]
    LeaseLapsed { lapse: Duration },
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("object {key} is malformed: {cause}")]
    MalformedObject {
        key: &'static str,
        cause: serde_json::Error,
    },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Follows the cause in the message of an unknown outcome. A router removes it for a query, which applies nothing.
pub(crate) const UNKNOWN_OUTCOME_CLAUSE: &str = ", and it may or may not have been applied";

/// Returns the error of a request whose handler or SQL has panicked.
pub(crate) fn report_panic() -> RequestError {
    ErrorKind::OutcomeUnknown.with_message("the server failed while it ran the request")
}
