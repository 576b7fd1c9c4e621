use crate::PageNumber;

/// Bytes or a value that the stored formats do not allow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{structure} is truncated: expected {expected} bytes, actual {actual}")]
    Truncated {
        structure: &'static str,
        expected: usize,
        actual: usize,
    },
    #[error("checksum mismatch in {structure}: expected {expected:#010x}, actual {actual:#010x}")]
    ChecksumMismatch {
        structure: &'static str,
        expected: u32,
        actual: u32,
    },
    #[error("{structure} has format version {actual}, and this release reads version {supported}")]
    UnsupportedVersion {
        structure: &'static str,
        supported: u8,
        actual: u8,
    },
    #[error("{structure} is malformed: {reason}")]
    Malformed {
        structure: &'static str,
        reason: String,
    },
    #[error("page {page_number} is unreadable: {reason}")]
    UnreadablePage {
        page_number: PageNumber,
        reason: String,
    },
    #[error("invalid page size {0}: expected a power of two from 512 to 65536")]
    InvalidPageSize(u32),
    #[error("invalid tenant name {0:?}: expected 1 to 63 letters, digits, '-' or '_'")]
    InvalidTenantName(String),
}

impl FormatError {
    pub fn malformed(structure: &'static str, reason: impl ToString) -> Self {
        Self::Malformed {
            structure,
            reason: reason.to_string(),
        }
    }

    pub(crate) fn check_checksum(
        structure: &'static str,
        expected: u32,
        actual: u32,
    ) -> Result<(), Self> {
        if expected == actual {
            Ok(())
        } else {
            Err(Self::ChecksumMismatch {
                structure,
                expected,
                actual,
            })
        }
    }

    /// Splits `bytes` at `length`, or reports that `structure` is truncated.
    pub(crate) fn split_checked<'a>(
        structure: &'static str,
        bytes: &'a [u8],
        length: usize,
    ) -> Result<(&'a [u8], &'a [u8]), Self> {
        bytes.split_at_checked(length).ok_or(Self::Truncated {
            structure,
            expected: length,
            actual: bytes.len(),
        })
    }
}
