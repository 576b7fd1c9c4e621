use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::FormatError;

/// One-based SQLite page number.
pub type PageNumber = u32;

/// A SQLite page size in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct PageSize(u32);

impl PageSize {
    pub const DEFAULT: Self = Self(4096);

    pub fn get(self) -> usize {
        self.0 as usize
    }

    /// Returns the length of `page_count` pages.
    pub fn to_byte_count(self, page_count: impl Into<u64>) -> u64 {
        page_count.into() * u64::from(self.0)
    }

    /// Returns the offset of the page's first byte in the database file.
    pub fn to_byte_offset(self, page_number: PageNumber) -> u64 {
        self.to_byte_count(page_number - 1)
    }
}

impl TryFrom<u32> for PageSize {
    type Error = FormatError;

    fn try_from(byte_count: u32) -> Result<Self, FormatError> {
        let is_valid = byte_count.is_power_of_two() && (512..=65536).contains(&byte_count);
        is_valid
            .then_some(Self(byte_count))
            .ok_or(FormatError::InvalidPageSize(byte_count))
    }
}

impl From<PageSize> for u32 {
    fn from(page_size: PageSize) -> u32 {
        page_size.0
    }
}

/// A tenant name, safe as an object key segment, a directory name and a URL path segment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TenantName(Arc<str>);

impl TenantName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for TenantName {
    type Err = FormatError;

    fn from_str(name: &str) -> Result<Self, FormatError> {
        let is_valid = (1..=63).contains(&name.len())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        is_valid
            .then(|| Self(name.into()))
            .ok_or_else(|| FormatError::InvalidTenantName(name.into()))
    }
}

impl TryFrom<String> for TenantName {
    type Error = FormatError;

    fn try_from(name: String) -> Result<Self, FormatError> {
        name.parse()
    }
}

impl fmt::Display for TenantName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns the CRC-32C of the concatenation of `parts`.
pub fn compute_checksum(parts: &[&[u8]]) -> u32 {
    if let [part] = parts {
        return crc_fast::crc32_iscsi(part);
    }
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}
