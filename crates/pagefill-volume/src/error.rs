use pagefill_format::{FormatError, PageNumber};
use pagefill_storage::StorageError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VolumeError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("page {page_number} is not on this server and cannot be fetched: {cause}")]
    Fetch {
        page_number: PageNumber,
        cause: String,
    },
    #[error("the transaction's snapshot is no longer available; run it again")]
    SnapshotExpired,
    #[error(
        "the disk has {available_bytes} bytes free, and background work leaves {reserved_bytes}"
    )]
    DiskFull {
        available_bytes: u64,
        reserved_bytes: u64,
    },
    #[error("no space is left for the temporary files of a large transaction in {0}")]
    ScratchFull(String),
    #[error("cannot use a temporary file of a large transaction in {0}")]
    ScratchFile(String),
    #[error("the data disk has stalled for {0:.0?}")]
    DiskStalled(std::time::Duration),
    #[error("the tenant was closed on this server")]
    Closed,
}

impl From<FormatError> for VolumeError {
    fn from(error: FormatError) -> Self {
        Self::Storage(error.into())
    }
}
