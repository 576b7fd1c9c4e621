use std::{io, path::Path};

use pagefill_format::{Epoch, FormatError, TenantName, Txid};
use pagefill_store::StoreError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("object {key} is corrupt: {cause}")]
    Corrupt { key: String, cause: FormatError },
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Copy(#[from] crate::CopyError),
    #[error("{path}: {cause}")]
    File { path: String, cause: String },
    #[error("{0}")]
    TransferSpaceBusy(String),
    #[error("tenant {0} does not exist")]
    TenantNotFound(TenantName),
    #[error("tenant {0} already exists")]
    TenantExists(TenantName),
    #[error(
        "tenant {0} is being imported from a replica or a file; the name is free {timeout} after that `import` has stopped",
        timeout = humantime::format_duration(crate::IMPORT_RESERVATION_TIMEOUT)
    )]
    ImportInProgress(TenantName),
    #[error("tenant {tenant} may or may not have been created: {cause}")]
    CreationUnknown {
        tenant: TenantName,
        cause: Box<Self>,
    },
    #[error("another creation of tenant {0} has superseded this one, and has not finished")]
    CreationSuperseded(TenantName),
    #[error(
        "servers of release 0.1.0 are registered in the bucket, and cannot read what this release writes; use their binary, or upgrade them first"
    )]
    Version1Cluster,
    #[error("another writer has changed the manifest of tenant {0}")]
    Superseded(TenantName),
    #[error(
        "log record {key} is missing although later records or a server show that it was stored; the log is readable up to txid {txid}"
    )]
    LogGap { key: String, txid: Txid },
    #[error("manifest {key} is missing although other objects show that it was written")]
    ManifestMissing { key: String },
    #[error("no deleted tenant {tenant} is retained{}", epoch.map(|epoch| format!(" with epoch {epoch}")).unwrap_or_default())]
    DeletedTenantNotFound {
        tenant: TenantName,
        epoch: Option<Epoch>,
    },
    #[error(
        "tenant {tenant} has durability `replicated`, and no server has shipped the acknowledged commits that may follow txid {txid}, the last in the bucket; --shipped accepts that state"
    )]
    UnshippedTail { tenant: TenantName, txid: Txid },
    #[error(
        "tenant {tenant} refuses all tokens until Unix time {}, since they were revoked under a wrong clock; fork it to another name, or wait",
        valid_from_ms / 1000
    )]
    FutureRevocation {
        tenant: TenantName,
        valid_from_ms: u64,
    },
    #[error("cannot read the restore points from txid {txid} of {}: {cause}", deleted_epoch.map_or("the tenant".to_owned(), |epoch| format!("the deleted tenant with epoch {epoch}")))]
    RestorePointsUnreadable {
        txid: Txid,
        deleted_epoch: Option<Epoch>,
        cause: Box<Self>,
    },
    #[error("no restore point at {target}; {nearest}")]
    NoRestorePoint { target: String, nearest: String },
}

impl StorageError {
    /// Returns a converter from an I/O error on `path`.
    pub fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File {
            path: path.display().to_string(),
            cause: error.to_string(),
        }
    }

    /// Returns whether an object was absent, as a layer is once it has been compacted and collected.
    pub fn is_object_missing(&self) -> bool {
        matches!(self, Self::Store(StoreError::NotFound { .. }))
    }
}
